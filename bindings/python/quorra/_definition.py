"""How an import or a Study gives its keys and its rows to the servers.

The study's published definition is the only one. It gets the new rows, and whatever the caller has
changed since it last gave them, so an edit that was made in another way stands.
"""

from __future__ import annotations

import fcntl
import json
import os
from pathlib import Path
from typing import Any, Mapping, NamedTuple

import numpy as np

from quorra._api import Api
from quorra._command import run_program
from quorra._samples import Table
from quorra.errors import BadInput, QuorraError


class Published(NamedTuple):
    columns: list[str]  # of the study's table
    weights: list[str]  # those of them that are weights


def lock_folder(folder: Path, use: str) -> int:
    """Makes and checks it, and the study's directory above it. Call it before using either.

    Closing the result frees the lock.
    """
    run_program(folder.parent, "take-folder", folder.name, refusal=BadInput)
    lock = os.open(folder / "lock", os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # which no forked worker inherits
    except OSError:
        os.close(lock)
        raise QuorraError(
            f"another process has {use} in {folder.parent}. Close that one first."
        ) from None
    return lock


def give_table(folder: Path, keys: str, table: Table, first_keys: str | None = None) -> Published:
    """Starts or extends the study above `folder`, with a run for each row.

    `keys` are a study file's, but for its runs. An import gives `first_keys`, which stand for the
    last ones given if there is no record of those.
    """
    rows = [dict(zip(table.names, map(str, row))) for row in table.rows]
    given, file = folder / "given.json", folder / "study.toml"
    last = json.loads(given.read_text()) if given.exists() else {"keys": first_keys, "rows": rows}
    design = f'design.table = "samples.csv"\ndesign.text = {_toml_value(table.text_columns())}'
    edit = {"before": last["keys"] or "", "now": f"{keys}runs.count = {len(rows)}\n{design}\n"}
    replace_text(folder / "edit.json", json.dumps(edit))
    try:
        study = json.loads(
            run_program(folder.parent, "merge-edit", folder / "edit.json", refusal=BadInput)
        )
    finally:
        (folder / "edit.json").unlink()
    names, *published = study["table"] or [table.names]
    if first_keys is not None and len(rows) > len(published) and study["weights_table"]:
        _check_names_the_files(study["weights_table"], rows, study["weights"])
    merged = [dict(zip(names, row)) for row in published] + rows[len(published) :]
    for ours, was, theirs in zip(rows, last["rows"], merged):
        theirs |= {name: text for name, text in ours.items() if text != was.get(name, "")}
    if lacking := next((it for row in merged for it in names if it not in row), None):
        raise BadInput(f"the study's table has the column {lacking}, which the new runs lack.")
    replace_text(
        folder / "samples.csv", Table(names, [[it[n] for n in names] for it in merged]).as_csv()
    )
    replace_text(file, study["text"])
    run_program(folder.parent, "up", file, refusal=BadInput)
    replace_text(given, json.dumps({"keys": keys, "rows": rows}))
    return Published(names, [] if study["weights_table"] else study["weights"])


def _check_names_the_files(theirs: list[str], rows: list[dict[str, str]], but: list[str]) -> None:
    """The servers then check that its rows are in the runs' order."""
    shared = [name for name in theirs if name in rows[0] and name not in but]
    if not shared or len({tuple(row[name] for name in shared) for row in rows}) < len(rows):
        raise BadInput(
            "nothing says which row of weights.table is which file's, since the import numbers "
            "the runs itself.\n  Nothing was imported. Leave out weights.table, and give the "
            "weights as a column of --table. Or add the column file, with each file's name."
        )


def export_and_stop(directory: Path) -> None:
    try:
        if Api.of_directory(directory, None).json("/v1/status")["committed"]:
            run_program(directory, "export")
    finally:
        run_program(directory, "down")


def replace_text(file: Path, text: str) -> None:
    draft = file.with_suffix(".new")
    draft.unlink(missing_ok=True)
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
    with open(descriptor, "w", encoding="utf-8") as stream:
        stream.write(text)
        stream.flush()
        os.fsync(stream.fileno())
    draft.replace(file)


def as_toml(keys: Mapping[str, Any], above: str = "") -> str:
    """A line for each value, with its whole dotted key. A value of None is left out."""
    lines = []
    for key, value in keys.items():
        name = above + _toml_value(str(key))
        if isinstance(value, Mapping) and value:
            lines.append(as_toml(value, name + "."))
        elif value is not None:
            is_path = key in ("file", "table") and isinstance(value, str)
            lines.append(f"{name} = {_toml_value(Path(str(value)) if is_path else value)}\n")
    return "".join(lines)


def _toml_value(value: Any) -> str:
    value = value.tolist() if isinstance(value, (np.ndarray, np.generic)) else value
    if isinstance(value, os.PathLike):
        value = os.path.abspath(value)
    if isinstance(value, (bool, str)):
        return json.dumps(value, ensure_ascii=False)
    if isinstance(value, (int, float)):
        return repr(value)
    if isinstance(value, Mapping):
        return "{" + ", ".join(as_toml(value).split("\n")[:-1]) + "}"
    if isinstance(value, (list, tuple, range)):
        return "[" + ", ".join(map(_toml_value, value)) + "]"
    raise BadInput(f"a study's keys take numbers, texts, lists and dictionaries, not {value!r}.")
