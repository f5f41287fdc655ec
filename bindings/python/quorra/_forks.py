"""Keeps a fork from copying a lock that another thread holds inside Python's own OpenSSL."""

from __future__ import annotations

import contextlib
import os
import threading
import time
from typing import Iterator

_LONGEST_WAIT_S = 2.0  # a request that takes longer is waiting for the network, and holds no lock

_gate = threading.RLock()
_begun: dict[object, float] = {}


@contextlib.contextmanager
def delaying_forks() -> Iterator[None]:
    key = object()
    try:
        with _gate:
            _begun[key] = time.monotonic()
        yield
    finally:
        _begun.pop(key, None)


def _before_fork() -> None:
    _gate.acquire()
    while any(time.monotonic() < began + _LONGEST_WAIT_S for began in _begun.copy().values()):
        time.sleep(0.001)


os.register_at_fork(
    before=_before_fork, after_in_parent=_gate.release, after_in_child=_gate.release
)
