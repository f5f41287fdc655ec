"""Keeps a continued run from counting if one of its jobs has written over another's output.

The count of steps would show that, unless the run may end early or is sent by time. So each job
notes how the files begin, and holds them to the note of the job before it.
"""

from __future__ import annotations

import contextlib
import itertools
import os
from pathlib import Path
from typing import Any, Iterator

from quorra.errors import BadInput
from quorra.feed import continued
from quorra.feed.order import in_order
from quorra.feed.ownership import with_run
from quorra.feed.patterns import matches
from quorra.feed.series import open_output
from quorra.feed.source import Source

_SAVES, _REFUSED = ".quorra-saves", "refused"  # as in src/study/directory/saves.h
_STEPS = 2  # every job may write the initial state


def _lines(source: Source, ids: str) -> Iterator[str]:
    """One for each step, up to the first that a killed job has left torn."""
    pattern = with_run(source.files)
    written = {path: path.stat().st_mtime_ns for path in map(Path, matches(pattern))}
    with contextlib.suppress(Exception):  # each format's library has its own
        for path in in_order(pattern, written):
            with contextlib.closing(open_output(path, ids)) as output:
                for values in source.steps_in(output):
                    yield f"{source.time} {continued.digest_of(values)}"


def check_beginning(source: Source, job: dict[str, Any]) -> None:
    """Call before the solver starts, and once it has ended. It uses `source` up."""
    if not job["command"]:
        raise BadInput(
            f"nothing would show if a later job wrote over {source.files}, since '{source.field}' "
            "may have any number of steps.\n  Let the feed start the solver, after --."
        )
    folder = continued.restart_dir()
    assert folder
    note = folder / _SAVES / f"fed-{source.field}"
    earlier = note.read_text().splitlines() if note.exists() else []
    now = list(itertools.islice(_lines(source, job["ids"]), _STEPS + 1))
    if not (now or earlier):
        return  # a solver may know its first job by an empty folder
    note.parent.mkdir(exist_ok=True)
    if now[: len(earlier)] != earlier:
        (note.parent / _REFUSED).touch()
        raise BadInput(
            f"{source.files} no longer begins as an earlier job left it, so part of the run may be "
            "lost.\n  Let a solver that restarts add to its output, or write a new file."
        )
    draft = note.with_name("fed")
    draft.write_text("\n".join(now[:-1] or now))  # the last may be half written
    os.replace(draft, note)
