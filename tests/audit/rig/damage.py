"""What can happen to a node's directory. It needs no knowledge of the files in it."""

import contextlib
import os
import random
import shutil
from pathlib import Path
from typing import Iterable, Optional


def files_in(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def wipe(directory: Path) -> None:
    if directory.exists():
        shutil.rmtree(directory)


def empty(directory: Path) -> None:
    for path in files_in(directory):
        path.unlink(missing_ok=True)


def restore(directory: Path, copy: Path) -> None:
    wipe(directory)
    shutil.move(copy, directory)


def tear(directory: Path, chance: random.Random) -> None:
    """Cuts the tails off most files, and ends some with zeros or rubbish."""
    for path in files_in(directory):
        if chance.random() < 0.7:
            os.truncate(path, max(path.stat().st_size - chance.randint(1, 2000), 0))
            with path.open("ab") as file:
                file.write(chance.choice((b"", bytes(512), chance.randbytes(100))))


def file_with(files: Iterable[Path], word: bytes) -> Optional[Path]:
    return next((file for file in files if word in file.read_bytes()), None)


def misspell(file: Path, word: bytes) -> None:
    """Flips one bit of `word`, wherever it stands."""
    file.write_bytes(file.read_bytes().replace(word, bytes([word[0] ^ 1]) + word[1:]))


def flip_bits(directory: Path, chance: random.Random) -> None:
    """One bit in each of most files, in place. The node may be running."""
    for path in files_in(directory):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size and chance.random() < 0.7:
                flip_a_bit(path, chance)


def flip_a_bit(path: Path, chance: random.Random) -> None:
    with path.open("r+b", buffering=0) as file:
        if os.fstat(file.fileno()).st_size:
            offset = chance.randrange(file.seek(0, os.SEEK_HOLE) or 1)  # etcd's log is sparse
            byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << chance.randrange(8)
            os.pwrite(file.fileno(), bytes([byte]), offset)


def spoil(files: list[Path], chance: random.Random) -> None:
    """Each is deleted, cut short, or has a bit flipped."""
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            harm = chance.randrange(3)
            if harm == 0:
                file.unlink()
            elif harm == 1:
                os.truncate(file, chance.randrange(file.stat().st_size + 1))
            else:
                flip_a_bit(file, chance)
