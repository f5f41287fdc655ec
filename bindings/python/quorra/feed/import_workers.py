"""The processes that read the runs' files and send them. Each takes one run after another."""

from __future__ import annotations

import collections
import contextlib
import ctypes
import dataclasses
import gc
import importlib
import multiprocessing
import os
import signal
import warnings
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

import quorra
from quorra.errors import BadInput, QuorraError
from quorra.feed import import_watch, vtk_files
from quorra.feed.child import PR_SET_PDEATHSIG
from quorra.feed.import_contents import contents_of
from quorra.feed.import_files import Contents, Finished, as_pattern
from quorra.feed.import_record import note_attempt
from quorra.feed.main import feed
from quorra.feed.sender import Sender

_FOR_EACH_CORE = 6  # a small run spends most of its time waiting for its acknowledgment
_MOST_WORKERS = 64
_HELD_BYTES = 1 << 30  # by all of them, since each keeps its run until then
_BYTES_OF_A_CELL = 200  # for its id, its centre, and the copies of a step
_CRASHED = "its reader crashed, ran out of memory, or never ended."
_VTK_MODULES = "vtkmodules.vtkIOXML", "vtkmodules.vtkFiltersCore", "vtkmodules.util.numpy_support"

_job: dict[str, Any] = {}  # the feed's; a fork hands it on


def usual_workers(fields: Iterable[dict[str, Any]]) -> int:
    size = sum(one["cells"] * (4 * one["steps"] + _BYTES_OF_A_CELL) for one in fields)
    cores = len(os.sched_getaffinity(0))
    return max(2, min(_FOR_EACH_CORE * cores, _MOST_WORKERS, _HELD_BYTES // size))


def load_readers(files: list[Path]) -> None:
    """Call it before there are workers, or each would load these for itself."""
    is_vtk = any(file.suffix.lower() in vtk_files.SUFFIXES for file in files)
    for name in _VTK_MODULES if is_vtk else ("netCDF4", "h5py"):
        with contextlib.suppress(ImportError):  # a reader that needs it will say so
            importlib.import_module(name)


def _begin(parent: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent lets the runs in hand count
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


class Workers(ProcessPoolExecutor):
    """For `send_files` or `read_contents`, with the ids of runs below `runs`."""

    def __init__(self, job: dict[str, Any], count: int, runs: int) -> None:
        global _job
        _job, context = job, multiprocessing.get_context("fork")
        import_watch.begin(runs)
        gc.freeze()  # or a worker's first collection would copy all that it shares
        super().__init__(count, context, _begin, (os.getpid(),))

    def __exit__(self, kind: Any, *_: object) -> None:
        """An interrupt kills them. Attempts has by then waited for the runs that it was sending."""
        for process in [*self._processes.values()] if kind is KeyboardInterrupt else ():
            process.kill()
        self.shutdown()


def despite_crashes(
    job: dict[str, Any], count: int, runs: list[int], work: Callable[[Workers, list[int]], None]
) -> dict[int, BaseException]:
    """A library may crash on a damaged file. Returns the runs at which `work` does, with why."""
    errors: dict[int, BaseException] = {}
    batches = collections.deque([runs] if runs else [])
    while batches:
        ids = batches.popleft()
        with Workers(job, min(count, len(ids)), max(ids) + 1) as workers:
            try:
                work(workers, ids)
            except BrokenExecutor:
                suspects = import_watch.in_hand()
                if not suspects:
                    raise QuorraError("a worker was killed. Repeat the command.") from None
                if len(ids) == 1:
                    errors[ids[0]] = BadInput(_CRASHED)
                else:
                    rest = [run for run in ids if run not in suspects]
                    batches += [[run] for run in suspects] + [rest] * bool(rest)
    return errors


def from_a_sample(call: Callable[..., Any], runs: list[Finished], *arguments: Any) -> Any:
    """What `call` makes of the runs, in a worker. One at which that dies is given a `fault`."""
    while sound := [one for one in runs if not one.fault]:
        with Workers({}, 1, len(sound)) as worker:
            try:
                return worker.submit(call, sound, *arguments).result()
            except BrokenExecutor:
                if not (suspects := import_watch.in_hand()):
                    raise QuorraError("a worker was killed. Repeat the command.") from None
                sound[suspects[0]].fault = _CRASHED
    raise BadInput(f"{runs[0].shown}: {runs[0].fault}")


def read_contents(index: int, found: Finished, options: list[str]) -> Contents:
    """The job is the import's."""
    with import_watch.reading(index, found.size), warnings.catch_warnings():
        warnings.simplefilter("ignore")  # the feed gives them
        return contents_of(found, options, _job)


class _Checked(Sender):
    def __init__(self, job: dict[str, Any], found: Finished, within: Sequence[str]) -> None:
        super().__init__(job)
        self._found, self._within = found, within

    def check_files(self) -> None:
        files = self._found.files(self._within)
        if writer := self._job["writers"].of(set(files)):
            raise BadInput(f"{writer}. Import it once that has ended.")
        if files:
            (now := dataclasses.replace(self._found)).examine(files)
        if not files or now.stamp != self._found.stamp:
            raise BadInput("it has changed since the import began. Import it once it is whole.")

    def _finish(self, run: quorra.Run) -> None:
        self.check_files()
        if not self._found.contents.values:
            raise BadInput("its values have no checksum, so a copy of it would count again.")
        if self._job["has_any_ids"]:
            note_attempt(Path(self._job["dir"]), run.id, run.attempt)
        run._is_the_solver = False
        run.finish()


def send_files(run: int, found: Finished, within: Sequence[str]) -> None:
    job = _job | {"run": run, "only_file": "" if within else as_pattern(found)}
    sender = _Checked(job, found, within)
    try:
        os.chdir(found.path if within else Path(found.path).parent)
        sender.check_files()
        with import_watch.reading(run), contextlib.ExitStack() as at_exit:
            feed(job, sender, at_exit)
    except Exception as error:
        sender.abandon(str(error))
        raise
    finally:
        sender.abandon("it has ended")  # which frees one that has counted
