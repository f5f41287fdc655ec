"""The ranks of one run, played by threads, since starting MPI for each attempt would be slow."""

import ctypes
import threading
from concurrent.futures import ThreadPoolExecutor
from ctypes import CFUNCTYPE, POINTER, c_double, c_int, c_int64, c_size_t, c_void_p
from typing import Any, Callable

# The context of each callback is its rank, plus one. An array of extents is read as plain sizes.
Minimum = CFUNCTYPE(c_int, c_void_p, POINTER(c_int64), c_size_t, c_double)
Broadcast = CFUNCTYPE(c_int, c_void_p, c_void_p, c_size_t, c_int)
Exchange = CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_size_t), c_void_p, POINTER(c_size_t))


class Group(ctypes.Structure):
    _fields_ = [
        ("rank", c_int),
        ("size", c_int),
        ("context", c_void_p),
        ("minimum", Minimum),
        ("broadcast", Broadcast),
        ("exchange", Exchange),
        ("release", c_void_p),
    ]


class Ranks:
    def __init__(self, size: int) -> None:
        self.size = size
        self._threads = ThreadPoolExecutor(size)
        self._posts: list[Any] = [None] * size
        self._gathered: list[Any] = []
        self._barrier = threading.Barrier(size, self._collect)
        callbacks = Minimum(self._minimum), Broadcast(self._broadcast), Exchange(self._exchange)
        self.groups = [Group(rank, size, rank + 1, *callbacks) for rank in range(size)]

    def each(self, call: Callable[[int], int]) -> int:
        """Calls it for every rank at once, and for the first on this thread. All must agree."""
        others = [self._threads.submit(call, rank) for rank in range(1, self.size)]
        (status,) = {call(0), *(other.result() for other in others)}
        return status

    def _collect(self) -> None:
        self._gathered = list(self._posts)

    def _gather(self, context: int, post: Any) -> list[Any]:
        self._posts[context - 1] = post
        self._barrier.wait()
        return self._gathered

    def _minimum(self, context: int, values: Any, count: int, _timeout_s: float) -> int:
        for index, column in enumerate(zip(*self._gather(context, values[:count]))):
            values[index] = min(column)
        return 0

    def _broadcast(self, context: int, address: int, size: int, root: int) -> int:
        ctypes.memmove(address, self._gather(context, ctypes.string_at(address, size))[root], size)
        return 0

    def _exchange(self, context: int, out: int, outs: Any, into: int, ins: Any) -> int:
        ranks = range(self.size)
        parts = [ctypes.string_at((out or 0) + outs[2 * to], outs[2 * to + 1]) for to in ranks]
        for sender, sent in enumerate(self._gather(context, parts)):
            ctypes.memmove((into or 0) + ins[2 * sender], sent[context - 1], ins[2 * sender + 1])
        return 0
