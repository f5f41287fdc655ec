"""Whether anything on this machine has read a file, and so may have copied from it."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import os
import struct
from pathlib import Path

# From sys/inotify.h. Without a name, which only a folder's has, an event is four numbers.
_ACCESS, _MODIFY, _CLOSE_NOWRITE, _OVERFLOW = 0x1, 0x2, 0x10, 0x4000
_DELETE_SELF, _MOVE_SELF = 0x400, 0x800
_EVENT = struct.Struct("iIII")
_READ = _ACCESS | _CLOSE_NOWRITE


class Readers:
    """Watches the file from now until `may_have_copied` is first asked."""

    def __init__(self, file: Path) -> None:
        libc, self._file, self._inode = ctypes.CDLL(None), file, file.stat().st_ino
        self._queue = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        kinds = _READ | _MODIFY | _DELETE_SELF | _MOVE_SELF
        self._is_watched = libc.inotify_add_watch(self._queue, bytes(file), kinds) >= 0

    @functools.cached_property
    def may_have_copied(self) -> bool:
        """Whether it was read before it was last written or replaced, or that is not known."""
        if not self._is_watched:
            return True
        events, was_read = b"", False
        with contextlib.suppress(BlockingIOError):
            while True:
                events += os.read(self._queue, 2**16)
        os.close(self._queue)
        for _, kind, _, _ in _EVENT.iter_unpack(events):
            if kind & _OVERFLOW or (was_read and not kind & _READ):
                return True
            was_read |= bool(kind & _READ)
        return was_read and self._file.stat().st_ino != self._inode
