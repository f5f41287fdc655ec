"""Which servers an import must stop: those that it starts, and those that a killed import started.

An import that starts them leaves a mark in the study's directory, and holds a lock on it. Any other
command that starts the study removes the mark: see src/cli/start/host_start.cpp.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
from pathlib import Path
from typing import Callable

from quorra.feed.import_record import FOLDER


def take_servers(
    directory: Path, are_up: bool, at_exit: contextlib.ExitStack
) -> Callable[[], bool]:
    """The result says whether they are still this import's to stop. Call it before they start."""
    mark = directory / FOLDER / "has-the-servers"
    try:
        if not are_up:
            mark.parent.mkdir(0o700, exist_ok=True)
        lock = os.open(mark, os.O_WRONLY | os.O_NOFOLLOW | (0 if are_up else os.O_CREAT), 0o600)
        at_exit.callback(os.close, lock)
        fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # which no forked worker inherits
    except OSError:  # there is no mark, another import has it, or the disk is full
        return lambda: not are_up
    at_exit.callback(mark.unlink, missing_ok=True)
    return mark.exists
