"""Runs the solver, and sends its steps as they become whole."""

from __future__ import annotations

import contextlib
import functools
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

from quorra.errors import BadInput, QuorraError
from quorra.feed import continued
from quorra.feed.array_files import HDF5_SUFFIXES, NETCDF_SUFFIXES
from quorra.feed.beginning import check_beginning
from quorra.feed.child import STOP_SIGNALS, Child, SolverFailed
from quorra.feed.ending import Ending
from quorra.feed.ownership import Afterwards, Ownership, Reserved, with_run
from quorra.feed.patterns import matches
from quorra.feed.preview import Preview
from quorra.feed.sender import Sender, misfit_of
from quorra.feed.series import Series
from quorra.feed.sharing import time_on_disk
from quorra.feed.source import Source

_REFUSED = 2  # as for the other commands
_TIME_FOR_A_CHECKPOINT_S = 3600  # a launcher or a scheduler kills us both sooner
_PAUSES_S = (0.05, 2.0)  # between two looks at the files, which may be on a shared disk


class Stopped(BaseException):
    """By the signal whose number is the argument."""


def read_sources(job: dict[str, Any]) -> list[Source]:
    """The first is the one to attach with, since only its centres are compared with other runs'."""
    misfit, any_mesh = functools.partial(misfit_of, job["dir"]), not job["check_mesh"]
    for place, file in job.pop("positions", {}).items():
        with open(file, "rb") as stream:
            positions = np.frombuffer(stream.read()).reshape(-1, 5)
        for field in (one for one in job["fields"].values() if one["place"] == place):
            field["positions"] = positions[:, :3]
            field["longitudes"] = positions if field["in_degrees"] else None
    sources = [
        Source(text, job["fields"], any_mesh, misfit, formula)
        for text, formula in zip(job["sources"], job["formulas"])
    ]
    for source in sources:
        source.files = job.get("only_file") or source.files
    sources.sort(
        key=lambda source: (
            source.place != job["own_place"]["name"],
            source.only_last,
            source.files.lower().endswith(HDF5_SUFFIXES),  # which seldom has centres
            source.files.lower().endswith(NETCDF_SUFFIXES),
        )
    )
    for field in job["fields"]:
        if sum(source.field == field for source in sources) != 1:
            raise BadInput(f"'{field}' needs exactly one --field {field}=FILES:ARRAY.")
    return sources


def _send_whole(series: Series, sources: list[Source], sender: Sender, ended: bool) -> bool:
    """Returns whether any step had become whole."""
    found = False
    try:
        for output in series.whole_outputs(ended):
            found = True
            sender.send_from(sources, output)
        for source in sources if series.exhausted else []:
            for values in source.steps_at_end():
                sender.send(source, values)
        return found
    except QuorraError:
        raise
    except ImportError as error:
        raise BadInput(
            f"{sys.executable} cannot read {series.pattern}: {error}.\n  Install that package, or "
            "set QUORRA_PYTHON to a Python that has it."
        ) from None
    except (OSError, EOFError, LookupError, RuntimeError, ValueError) as error:
        raise BadInput(f"cannot read a file of {series.pattern}: {error}") from None


class Patience:
    """Ends the waits that nothing else would: until the run attaches, the study sets no limit."""

    def __init__(self, job: dict[str, Any]) -> None:
        self._job = job
        self._began = self._progressed = time.monotonic()
        self._ended: float | None = None

    def pause(self) -> float:
        return float(np.clip((time.monotonic() - self._began) / 50, *_PAUSES_S))

    def note_progress(self) -> None:
        self._progressed = time.monotonic()

    def check_solver(self, sender: Sender) -> None:
        """Call while it runs, and the run has not attached."""
        limit, between_steps = self._job["start_timeout"], self._job["step_timeout"]
        if sender.is_part_way():
            limit = between_steps
        elif limit and sender.has_begun():
            limit = max(limit, between_steps)
        if 0 < limit < time.monotonic() - self._progressed:
            raise BadInput(
                f"no step was whole within {limit:g} s, so the solver was ended.\n  If it needs "
                "longer, give --start-timeout, or raise runs.step_timeout."
            )

    def check_leftovers(self, all_series: list[Series]) -> None:
        """Call once it has ended."""
        self._ended = self._ended or time.monotonic()
        waited = time.monotonic() - max(self._ended, self._progressed)
        for series in all_series:
            if series.held_by and waited > self._job["close_timeout"]:
                raise BadInput(
                    f"{waited:.0f} s after the solver had ended, {series.held_by}.\n  Let the "
                    "solver's script wait for that process, or start it without the file."
                )


def _watch(
    job: dict[str, Any],
    sources: dict[Series, list[Source]],
    child: Child,
    sender: Sender,
    ownership: Ownership,
) -> None:
    """Sends each step as it becomes whole, until there are no more."""
    patience, ended = Patience(job), False
    while not all(series.exhausted for series in sources):
        time.sleep(patience.pause() * ended)
        ended = child.has_ended(patience.pause())
        ownership.look_for_rivals()
        for series in (one for one in sources if not one.exhausted):
            if _send_whole(series, sources[series], sender, ended):
                patience.note_progress()
            may_go_on = sender.has_begun() or series.exhausted
            if not may_go_on and sender.is_on_own_place(sources[series][0]):
                break  # or the next would attach without that place's centres
        for series in sources if job["command"] else ():
            series.empty_spent([other for other in sources if other is not series])
        if ended:
            patience.check_leftovers(list(sources))
        elif not sender.has_attached():
            patience.check_solver(sender)


def _check_solver_is_over(job: dict[str, Any], all_series: list[Series], child: Child) -> None:
    """No count of steps shows that a script has ended before its solver, if any may be the last."""
    is_busy = child.leaves_work_behind(job["close_timeout"] / 2)  # well within step_timeout
    if is_busy or any(series.unread() for series in all_series):
        raise BadInput(
            "a process that the solver's script left behind went on working, so the last step is "
            "not known.\n  Let the script wait for that process, and pass its exit code on."
        )


def _ownership(job: dict[str, Any], patterns: dict[str, str], since: float) -> Ownership:
    if job["command"]:
        return Reserved(job, patterns, since)
    return Ownership() if job["own_files"] else Afterwards(job, patterns)


def _spare_unsent(sources: dict[Series, list[Source]]) -> None:
    """Keeps each file in which an array has a step that no field took, whichever pattern has it."""
    whole: set[tuple[Path, object]] = set()
    partly: set[tuple[Path, object]] = set()
    for one in (one for its_own in sources.values() for one in its_own):
        for path in {*one.taken, *one.left_out}:
            found = partly if path in one.left_out else whole
            found.update((path.resolve(), (name, one.component)) for name in one.arrays)
    sent = {path for path, _ in whole} - {path for path, _ in partly - whole}
    unsent = {file for series in sources for file in series.files_but(sent)}
    for series in sources:
        series.spare(unsent)


def _run_to_its_end(job: dict[str, Any], child: Child, sender: Sender) -> None:
    patience, written = Patience(job), 0.0
    try:
        child.start(job["command"])
        while not child.has_ended(patience.pause()):
            if written < (written := continued.last_write()):
                patience.note_progress()
            patience.check_solver(sender)
    except Stopped:
        child.end(_TIME_FOR_A_CHECKPOINT_S)
        raise
    except BaseException:
        child.end()
        raise


def _check_beginnings(job: dict[str, Any]) -> None:
    for source in read_sources(job):
        if source.may_end_early or source.by_time:
            check_beginning(source, job)


def feed(job: dict[str, Any], sender: Sender, at_exit: contextlib.ExitStack) -> None:
    """An import adds to `job` the `run`, its `only_file` if it has one, and the known `writers`."""
    all_sources = read_sources(job)
    child, ending = Child(), Ending(job)
    for source in (one for one in all_sources if not one.only_last):
        continued.check_lasts(with_run(source.files))
    if any(continued.lasts(with_run(source.files)) for source in all_sources):
        _check_beginnings(job)
        _run_to_its_end(job, child, sender)
        _check_beginnings(job)
        job["command"] = []  # and so it is like a job that never had one
    since = time_on_disk() if job["command"] else 0
    ownership = _ownership(job, {source.field: source.files for source in all_sources}, since)
    for source in all_sources:
        source.files = with_run(source.files)
    sender.begin(all_sources)
    options = {"delete": job["delete"], "ids": job["ids"], "ownership": ownership}
    sources = {}
    for pattern in dict.fromkeys(source.files for source in all_sources):
        its_own = [source for source in all_sources if source.files == pattern]
        arrays = {name for source in its_own for name in source.arrays}
        series = Series(pattern, since=since, arrays=arrays, writers=job.get("writers"), **options)
        sources[series] = its_own
        at_exit.callback(series.stubs.remove)
    if job["command"] and (stale := [path for series in sources for path in series.unread()]):
        raise BadInput(f"{stale[0]} is there before the solver has begun. Remove it.")
    try:
        child.start(job["command"])
        # Our locks could stop the solver from opening its own files. It keeps its own setting.
        os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
        os.environ["NCRCENV_IGNORE"] = "1"  # or NetCDF takes settings from the current folder
        _watch(job, sources, child, sender, ownership)
        if any(it.only_last or (it.may_end_early and sender.is_short(it)) for it in all_sources):
            _check_solver_is_over(job, list(sources), child)
    except BadInput:
        child.has_ended()  # if it has failed, that is the cause
        raise
    finally:
        child.end()
        ownership.look_for_rivals()  # a solver that failed may have written their files too
    for series, its_own in sources.items():
        series.check_unchanged()
        for source in its_own:
            series.check_are_new(source.taken)
        if not job["by_name"]:
            taken = {path for source in its_own for path in source.taken}
            series.check_order(taken, any(one.is_in_order_by_own_times() for one in its_own))
    sender.finish(all_sources, ending)
    # Files that were there already may be the only copy of a run, so they stay until it counts.
    if job["delete"] and not job["command"]:
        _spare_unsent(sources)
        outputs = {Path(it).resolve() for one in job["outputs"] for it in matches(with_run(one))}
        for series in sources:
            series.spare_inputs(outputs)
    for series in sources:
        try:
            why = series.delete_spent()
        except (BadInput, OSError) as error:
            why = str(error)
        if why:
            print(f"quorra feed: not all of {series.pattern} was deleted: {why}", file=sys.stderr)


def _stop(number: int, _: object) -> None:
    raise Stopped(number)


def decoded(value: Any) -> Any:
    """Each letter of its texts stands for a byte."""
    if isinstance(value, dict):
        return {key: decoded(one) for key, one in value.items()}
    if isinstance(value, list):
        return [*map(decoded, value)]
    return os.fsdecode(value.encode("latin-1")) if isinstance(value, str) else value


def main(job_text: str) -> int:
    """`job_text` is the JSON that src/cli/feed.cpp makes. Returns the exit code."""
    for number in STOP_SIGNALS:
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, _stop)
    job = decoded(json.loads(job_text))
    if job["preview"]:
        # A trial is no run, so nothing can show whose its files are.
        is_trial = "QUORRA_RUN" not in os.environ and not job["command"]
        job |= {"delete": False, "own_files": job["own_files"] or is_trial}
    sender = Preview(job) if job["preview"] else Sender(job)

    try:
        with contextlib.ExitStack() as at_exit:
            if job["dir_is_scratch"]:
                at_exit.callback(shutil.rmtree, job["dir"], ignore_errors=True)
            feed(job, sender, at_exit)
        return 0
    except Stopped as stop:
        # As a linked solver would die, so that the launcher alone decides who is to blame.
        signal.signal(stop.args[0], signal.SIG_DFL)
        signal.raise_signal(stop.args[0])
        raise
    except (QuorraError, SolverFailed) as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        sender.abandon(str(error))
        return error.code if isinstance(error, SolverFailed) else _REFUSED
