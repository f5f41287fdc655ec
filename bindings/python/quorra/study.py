"""A whole study from Python: its servers, its runs and its maps."""

from __future__ import annotations

import fcntl
import json
import os
from concurrent.futures import Executor, Future
from pathlib import Path
from typing import TYPE_CHECKING, Any, Callable, Mapping, Sequence

import numpy as np
import numpy.typing as npt

from quorra import results
from quorra._api import Api
from quorra._attempts import Attempts
from quorra._calls import Call
from quorra._command import run_program
from quorra._digests import digest_of
from quorra._samples import Samples, Table
from quorra.errors import BadInput, QuorraError

if TYPE_CHECKING:
    import xarray

_SET_BY_MAP = "runs.count", "runs.command", "runs.stop_at", "design", "parameters", "scenarios"


class Study:
    """A study whose runs are calls of a Python function. docs/guide/python.md has an example.

    `directory` is made if need be, and an existing study there goes on. The other arguments are
    the keys of a study file, with a dictionary for each table. The first `map` starts the servers.
    Leaving a `with` block, or `close`, writes the directory's maps.nc and stops them.
    Not thread-safe. One process at a time may use a directory.
    """

    def __init__(self, directory: str | os.PathLike[str], **keys: Any) -> None:
        self.directory = Path(directory).absolute()
        for key in _SET_BY_MAP:
            table, _, name = key.rpartition(".")
            if name in (keys.get(table, {}) if table else keys):
                raise BadInput(f"a Study takes its runs from map(), so leave out {key}.")
        if "cells" not in keys and "nodes" not in keys:
            raise BadInput("a Study needs the number of cells, as in cells=4000.")
        self._keys: dict[str, Any] = {"name": self.directory.name, "steps": 1, **keys}
        # A function that returns all its steps at once sends nothing until then.
        self._keys["runs"] = {"step_timeout": "1000h", **keys.get("runs", {})}
        self._definition = as_toml(self._keys)  # now, since paths go by the present directory
        self._folder = self.directory / "python"
        self._lock: int | None = None
        self._given: Table | None = None  # to the servers, if this object has started them

    def map(
        self,
        function: Callable[..., Any],
        samples: Any,
        *,
        executor: Executor | None = None,
        names: Sequence[str] | None = None,
        cell_ids: npt.ArrayLike | None = None,
        same_model: bool = False,
    ) -> list[int]:
        """Counts one run for each sample, and returns their ids, in the samples' order.

        Samples that an earlier call was given are not counted again, so the same call resumes.

        Args:
            function: returns a run's values as [step, cell], or yields one step at a time. With
                several fields, it gives a dictionary of them.
            samples: an array with a row for each run, which `function` gets as its one argument.
                Or a DataFrame, or dictionaries of inputs, which it gets by name.
            executor: makes the calls, which otherwise are made here, one after another.
            names: of an array's columns; by default x0, x1 and so on.
            cell_ids: the id of each value in a step, if they are not simply in order.
            same_model: declares that a change of `function` alters no result.

        Raises RunsFailed, once all the others have counted, if some runs failed in every attempt.
        """
        if not callable(function):
            raise BadInput(f"map() takes a function first, and was given {type(function)}.")
        given = Samples.of(samples, names)
        before, table = self._table(), self._table()
        runs = table.runs_of(given)
        # A function that is refused must add no runs, since the study would wait for them.
        self._define(before if before.rows else table)
        api = Api.of_directory(self.directory, None)
        if cell_ids is None:
            cell_ids = self._keys.get("cells", self._keys.get("nodes"))
        _offer(api, function, cell_ids, same_model)
        self._define(table)
        call = Call(self.directory, function, cell_ids)
        attempts = Attempts(api, executor or _Here(), self._keys["runs"].get("stop_early", True))
        attempts.make(call, runs, given.arguments)
        return runs

    @property
    def maps(self) -> xarray.Dataset:
        """The maps of all the runs that have counted, as `quorra.open` gives them."""
        return results.open(self.directory)

    def close(self) -> None:
        """Writes maps.nc and stops the servers. A later `map` starts them again."""
        try:
            if self._given is not None:
                export_and_stop(self.directory)
        finally:
            self._given = None
            if self._lock is not None:
                os.close(self._lock)
                self._lock = None

    def __enter__(self) -> Study:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _table(self) -> Table:
        if self._lock is None:
            if (self.directory / "secret").exists() and not self._folder.exists():
                raise BadInput(
                    f"{self.directory} holds a study that has a study file of its own.\n"
                    "  Read it with quorra.open, or give this Study a new directory."
                )
            self._lock = lock_folder(self._folder, "a Study open")
        return Table.read(self._folder / "table.json")

    def _define(self, table: Table) -> None:
        """Gives the servers this table. It is saved first, so that no run's id is given twice."""
        if table == self._given:
            return
        saved = self._folder / "table.json"
        before = saved.read_text() if saved.exists() else None
        replace_text(saved, table.as_json())
        try:
            give_table(self._folder, self._definition, table)
        except BadInput:
            saved.unlink() if before is None else replace_text(saved, before)
            raise
        self._given = table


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


def give_table(folder: Path, definition: str, table: Table) -> None:
    """Starts or extends the study above `folder`, with a run for each row."""
    file = folder / "study.toml"
    replace_text(folder / "samples.csv", table.as_csv())
    design = f'design.table = "samples.csv"\ndesign.text = {_toml_value(table.text_columns())}'
    replace_text(file, f"{definition}runs.count = {len(table.rows)}\n{design}\n")
    run_program(folder.parent, "up", file, refusal=BadInput)


def export_and_stop(directory: Path) -> None:
    try:
        if Api.of_directory(directory, None).json("/v1/status")["committed"]:
            run_program(directory, "export")
    finally:
        run_program(directory, "down")


def _offer(api: Api, function: Callable[..., Any], cell_ids: Any, same_model: bool) -> None:
    ids = np.arange(cell_ids) if np.ndim(cell_ids) == 0 else np.ravel(cell_ids)
    parts = {"the function": digest_of(function), "cell_ids": digest_of(ids.astype(np.int64))}
    counted = api.json("/v1/models", {"parts": parts, "same": same_model})["parts"]
    if counted != parts:
        what = "function" if counted.get("cell_ids") == parts["cell_ids"] else "call's cell_ids"
        raise BadInput(
            f"this {what} differs from the one whose runs have counted, so no run was started.\n"
            "  A map must hold the runs of one model. Give the Study a new directory, or, if the "
            "change alters no result, call map with same_model=True."
        )


class _Here(Executor):
    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        future: Future[Any] = Future()
        try:
            future.set_result(function(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)
        return future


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
