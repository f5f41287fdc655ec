"""Which runs an import's workers are reading, and for how long they may."""

from __future__ import annotations

import contextlib
import ctypes
import multiprocessing
import signal
from typing import Any, Iterator

# Of processor time for one step, since HDF5 may loop for ever on a damaged file.
_LEAST_LIMIT_S, _SLOWEST_BYTES_A_SECOND = 10, 1e6

_in_hand: Any = None  # a fork hands it on
_limit = 0.0


def begin(runs: int) -> None:
    """Call it before there are workers, for the ids below `runs`."""
    global _in_hand
    _in_hand = multiprocessing.RawArray(ctypes.c_bool, runs)


def in_hand() -> list[int]:
    """The runs that were being read when a worker died."""
    return [run for run, is_so in enumerate(_in_hand) if is_so]


@contextlib.contextmanager
def reading(run: int, size: int | None = None) -> Iterator[None]:
    """With the `size` of its files, the worker dies if it computes for too long on one step."""
    global _limit
    _in_hand[run] = True
    _limit = 0 if size is None else _LEAST_LIMIT_S + size / _SLOWEST_BYTES_A_SECOND
    try:
        note_progress()
        yield
    finally:
        _limit = 0
        signal.setitimer(signal.ITIMER_PROF, 0)
        _in_hand[run] = False


def note_progress(values: int = 0) -> None:
    """The next step, which has so many `values`, gets the whole limit."""
    if _limit:
        signal.setitimer(signal.ITIMER_PROF, _limit + 4 * values / _SLOWEST_BYTES_A_SECOND)
