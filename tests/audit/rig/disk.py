"""A real file system on a loop device, which can fill up, fail and lose power. Needs root."""

import contextlib
import fcntl
import functools
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path
from typing import Callable, Iterator

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


class Disk:
    def __init__(self, path: Path, size: str = "2G") -> None:
        self.path = path
        self._image = path.with_suffix(".image")
        path.mkdir(parents=True)
        # No room is kept for root; and nothing is flushed early, to excuse a missing sync.
        self._run("mkfs.ext4", "-qm0", "-Elazy_journal_init", self._image, size)
        self._mount()

    def fail(self) -> None:
        """Drops all that has not been synced. Every call then gives EIO, until `remount`."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        finally:
            os.close(descriptor)

    def remount(self) -> None:
        """From a copy, because any mount namespace made meanwhile keeps the failed one alive."""
        self._run("umount", "--lazy", self.path)
        copy = self.path.with_suffix(".copy")
        self._run("cp", "--sparse=always", self._image, copy)
        copy.replace(self._image)
        self._mount()

    @contextlib.contextmanager
    def full(self, but: int = 0) -> Iterator[Callable[[], None]]:
        """`but` for some bytes. Yields a function that also takes whatever has been freed since."""
        filler = self.path / "filler"

        def fill() -> None:
            with filler.open("ab") as file:
                size, piece = filler.stat().st_size, 1 << 30
                while piece >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), size, piece)
                        size += piece
                    except OSError:
                        piece //= 4
                os.fsync(file.fileno())

        if but:
            with filler.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self.path).free - but)
        else:
            fill()
        try:
            yield fill
        finally:
            filler.unlink()

    def close(self) -> None:
        """Leaves the files in an ordinary folder, to be looked at."""
        kept = self.path.with_suffix(".kept")
        with contextlib.suppress(OSError):
            shutil.copytree(self.path, kept, ignore=shutil.ignore_patterns("member", "filler"))
        self._run("umount", "--lazy", self.path)
        self._image.unlink()
        if kept.exists():
            kept.replace(self.path)

    def _mount(self) -> None:
        self._run(
            "mount",
            "-oloop,discard,noinit_itable,noauto_da_alloc,commit=600",
            self._image,
            self.path,
        )

    @staticmethod
    def _run(*command: object) -> None:
        subprocess.run(list(map(str, command)), check=True, capture_output=True)


@functools.cache
def why_no_disks() -> str:
    with tempfile.TemporaryDirectory() as folder:
        try:
            Disk(Path(folder) / "trial", "16M").close()
        except (OSError, subprocess.CalledProcessError) as error:
            return f"cannot mount a loop device: {error}"
    return ""
