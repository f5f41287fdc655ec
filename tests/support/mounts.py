"""Small file systems in memory. Needs root."""

import contextlib
import functools
import os
import shutil
import subprocess
import threading
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.cluster import wait_until


def fill(disk: Path, but: float) -> Path:
    """Somebody else's file takes all but so many bytes."""
    with open(disk / "filler", "ab") as file:
        size = file.tell() + shutil.disk_usage(disk).free - int(but)
        os.posix_fallocate(file.fileno(), 0, size)
    return disk / "filler"


@contextlib.contextmanager
def kept_full(disk: Path) -> Iterator[None]:
    """Somebody else takes every block, and at once whatever is freed."""
    done = threading.Event()

    def take() -> None:
        while not done.wait(0.002):
            with contextlib.suppress(OSError):  # the study was quicker
                fill(disk, but=0)

    thread = threading.Thread(target=take)
    thread.start()
    try:
        wait_until(lambda: shutil.disk_usage(disk).free == 0, "the disk to fill")
        yield
    finally:
        done.set()
        thread.join()
        (disk / "filler").unlink()


@contextlib.contextmanager
def small_disk(path: Path, size: float) -> Iterator[Path]:
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-ttmpfs", f"-osize={int(size)},mode=700", "none", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path])


@functools.cache
def why_no_mounts() -> str:
    trial = ["unshare", "--mount", "mount", "-ttmpfs", "none", "/tmp"]
    return "only root can mount" if subprocess.run(trial, capture_output=True).returncode else ""


needs_mounts = pytest.mark.skipif(bool(why_no_mounts()), reason=why_no_mounts())

# The type of the `mount` fixture.
Mount = Callable[[Path, float], Path]
