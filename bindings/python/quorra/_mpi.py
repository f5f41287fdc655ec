"""A run's collectives on mpi4py, so that libquorra works with whichever MPI that was built for."""

import ctypes
import functools
import time
from typing import Any

import numpy as np
from mpi4py import MPI

from quorra import _native
from quorra._callbacks import Relay
from quorra.errors import QuorraError

# What MPI may still write to, after a reduction was given up.
_unfinished: list[Any] = []


def _wait(request: MPI.Request, timeout_s: float = -1) -> bool:
    """Request.Wait spins. This naps for a fiftieth of the time waited so far, up to 5 ms."""
    start = time.monotonic()
    while not request.Test():
        waited = time.monotonic() - start
        if 0 <= timeout_s < waited:
            return False
        if waited > 1e-3:
            time.sleep(min(waited / 50, 5e-3))
    return True


def _memory(address: int | None, size: int) -> Any:
    return MPI.memory.fromaddress(address, size) if address else bytearray()


@functools.lru_cache(maxsize=64)
def _in_words(extents: bytes) -> tuple[int, tuple[list[int], list[int]]]:
    """Where they end, their sizes and their offsets. Every step of a field has the same."""
    offsets, sizes = np.frombuffer(extents, np.int64).reshape(-1, 2).T // 4
    return int((offsets + sizes).max()), (sizes.tolist(), offsets.tolist())


class MpiGroup:
    """Talks on a duplicate of `comm`, so that its messages never meet the solver's."""

    def __init__(self, comm: MPI.Intracomm, relay: Relay) -> None:
        self._comm = comm.Dup()
        self._given_up = False
        self.callbacks = _native.Group(
            rank=comm.Get_rank(),
            size=comm.Get_size(),
            minimum=_native.Minimum(relay.catching(self._minimum)),
            broadcast=_native.Broadcast(relay.catching(self._broadcast)),
            exchange=_native.Exchange(relay.catching(self._exchange)),
            release=_native.Release(relay.catching(self._release)),
        )

    def _minimum(self, _context: None, address: int, count: int, timeout_s: float) -> None:
        if MPI.Is_finalized():
            if timeout_s >= 0:
                return  # It is a withdrawal, and nobody is left to hear it.
            raise QuorraError(
                "MPI has been finalized, so this attempt cannot go on, and does not count.\n"
                "  Call the run's finish() before MPI is finalized."
            )
        values = _memory(address, 8 * count)
        reduced = bytearray(values)
        request = self._comm.Iallreduce(MPI.IN_PLACE, [reduced, MPI.INT64_T], MPI.MIN)
        if _wait(request, timeout_s):
            values[:] = reduced
        else:
            self._given_up = True
            _unfinished.append((request, reduced))

    def _broadcast(self, _context: None, address: int, size: int, root: int) -> None:
        _wait(self._comm.Ibcast([_memory(address, size), MPI.BYTE], root))

    def _exchange(self, _context: None, out: int, out_parts: int, into: int, in_parts: int) -> None:
        self._comm.Alltoallv(self._message(out, out_parts), self._message(into, in_parts))

    def _message(self, address: int, extents_address: int) -> list[Any]:
        end, parts = _in_words(ctypes.string_at(extents_address, 16 * self._comm.Get_size()))
        return [_memory(address, 4 * end), parts, MPI.UINT32_T]

    def _release(self, _context: None) -> None:
        if not self._given_up and not MPI.Is_finalized():
            self._comm.Free()
