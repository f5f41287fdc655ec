"""Reading a study's directory, though others may be able to put another in its place."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path
from typing import Iterator

from quorra._native import library


@contextlib.contextmanager
def held(directory: Path) -> Iterator[Path]:
    """A path to the very folder that has just passed its checks, which lasts as long as the block.

    Raises PermissionError if it fails them, or another OSError if it is not there.
    """
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        through = Path(f"/proc/self/fd/{descriptor}")
        if library().quorra_recheck_directory(bytes(through) + b"/."):
            raise PermissionError(library().quorra_error().decode(errors="replace"))
        yield through
    finally:
        os.close(descriptor)
