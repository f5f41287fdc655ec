"""NetCDF reads its settings once, from the home folder and the current one, whoever's they are."""

from __future__ import annotations

import contextlib
import os
import stat
import tempfile
from pathlib import Path
from typing import IO, Iterator

_NAMES = ".ncrc", ".daprc", ".dodsrc"  # in NetCDF's order


def _text_if_own(file: Path) -> bytes:
    trusted = os.geteuid(), 0
    with contextlib.suppress(OSError):
        if file.lstat().st_uid in trusted:
            with open(os.open(file, os.O_RDONLY | os.O_NONBLOCK), "rb") as stream:
                status = os.fstat(stream.fileno())
                if stat.S_ISREG(status.st_mode) and status.st_uid in trusted:
                    return stream.read()
    return b""


def _scratch_file() -> IO[bytes]:
    if hasattr(os, "memfd_create"):
        return open(os.memfd_create("ncrc"), "wb", buffering=0)
    return tempfile.TemporaryFile(buffering=0)


@contextlib.contextmanager
def only_own_settings() -> Iterator[None]:
    """If NetCDF starts meanwhile, it gets the user's own, which the whole program may need."""
    if "NCRCENV_RC" in os.environ:
        yield
        return
    home = os.environ.get("NCRCENV_HOME") or os.path.expanduser("~")
    files = (Path(folder, name) for folder in (home, ".") for name in _NAMES)
    with _scratch_file() as settings:
        settings.write(b"\n".join(map(_text_if_own, files)))
        os.environ["NCRCENV_RC"] = f"/proc/self/fd/{settings.fileno()}"
        try:
            yield
        finally:
            os.environ.pop("NCRCENV_RC", None)
