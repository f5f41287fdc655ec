"""The processes that read the runs' files and send them. Each takes one run after another."""

from __future__ import annotations

import collections
import contextlib
import ctypes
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
from quorra.feed import vtk_files
from quorra.feed.child import PR_SET_PDEATHSIG
from quorra.feed.import_files import Finished, as_pattern, stamp_of_all
from quorra.feed.import_keys import digest_of_values
from quorra.feed.import_record import note_attempt
from quorra.feed.main import feed
from quorra.feed.sender import Sender

_FOR_EACH_CORE = 6  # a small run spends most of its time waiting for its acknowledgment
_MOST_WORKERS = 64
_HELD_BYTES = 1 << 30  # by all of them, since each keeps its run until then
_BYTES_OF_A_CELL = 200  # for its id, its centre, and the copies of a step
_VTK_MODULES = "vtkmodules.vtkIOXML", "vtkmodules.vtkFiltersCore", "vtkmodules.util.numpy_support"

_job: dict[str, Any] = {}  # the feed's; a fork hands it on
_in_hand: Any = None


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
    """For `send_files` or `read_values`, with the ids of runs below `runs`."""

    def __init__(self, job: dict[str, Any], count: int, runs: int) -> None:
        global _job, _in_hand
        context = multiprocessing.get_context("fork")
        _job, _in_hand = job, context.RawArray(ctypes.c_bool, runs)
        gc.freeze()  # or a worker's first collection would copy all that it shares
        super().__init__(count, context, _begin, (os.getpid(),))

    def in_hand(self) -> list[int]:
        """The runs that were being read when a worker died."""
        return [run for run, is_so in enumerate(_in_hand) if is_so]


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
                suspects = workers.in_hand()
                if not suspects:
                    raise QuorraError("a worker was killed. Repeat the command.") from None
                if len(ids) == 1:
                    errors[ids[0]] = BadInput("its reader crashed, or ran out of memory.")
                else:
                    rest = [run for run in ids if run not in suspects]
                    batches += [[run] for run in suspects] + [rest] * bool(rest)
    return errors


def read_values(index: int, found: Finished, options: list[str]) -> str:
    """Returns their digest. The job is the import's."""
    _in_hand[index] = True
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # the feed gives them
        digest = digest_of_values(found, options, _job)
    _in_hand[index] = False
    return digest


class _Checked(Sender):
    def __init__(self, job: dict[str, Any], found: Finished, within: Sequence[str]) -> None:
        super().__init__(job)
        self._found, self._within = found, within

    def check_files(self) -> None:
        files = self._found.files(self._within)
        if writer := self._job["writers"].of(set(files)):
            raise BadInput(f"{writer}. Import it once that has ended.")
        if stamp_of_all(files) != self._found.stamp:
            raise BadInput("it has changed since the import began. Import it once it is whole.")

    def _finish(self, run: quorra.Run) -> None:
        self.check_files()
        if self._job["has_any_ids"]:
            note_attempt(Path(self._job["dir"]), run.id, run.attempt)
        run._is_the_solver = False
        run.finish()


def send_files(run: int, found: Finished, within: Sequence[str]) -> None:
    job = _job | {"run": run, "only_file": "" if within else as_pattern(found)}
    sender = _Checked(job, found, within)
    _in_hand[run] = True
    try:
        os.chdir(found.path if within else Path(found.path).parent)
        sender.check_files()
        with contextlib.ExitStack() as at_exit:
            feed(job, sender, at_exit)
    except Exception as error:
        sender.abandon(str(error))
        raise
    finally:
        sender.abandon("it has ended")  # which frees one that has counted
        _in_hand[run] = False
