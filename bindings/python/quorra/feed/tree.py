"""Looks through an attempt's tree without passing for a solver that uses what nothing names.

launcher/files/tree.cpp puts a dead end in the place of each such file, and watches the folders
that have any. To follow the one, or to list the other, stops the study.
"""

from __future__ import annotations

import contextlib
import os
import re
from pathlib import Path
from typing import Iterator

LIKENESSES = ".quorra-inputs"  # written at the top of a tree, once that is made
HOME = ".quorra-home"  # there too, with the project's path, if folders above have the short name
SHORT_NAME = "_"
_TREE = re.compile(r"/(trees/\d+-\d+|\d+/\.mirror-\d+)$")


def tree_around(work_dir: Path) -> Path:
    """The attempt's own copy of the machine's folders, in which its work directory lies."""
    tops = (one for one in work_dir.parents if _TREE.search(str(one)))
    return next(tops, work_dir)


def original_of(folder: str) -> Path:
    """The user's folder of which this one, in the attempt's tree, is a copy."""
    top = tree_around(Path.cwd())
    names = list(Path(os.path.relpath(os.path.realpath(folder), top)).parts)
    with contextlib.suppress(FileNotFoundError):
        for level, true in enumerate(Path(os.fsdecode((top / HOME).read_bytes())).parts[1:]):
            if names[level : level + 1] not in ([true], [SHORT_NAME]):
                break
            names[level] = true
    return Path("/", *names)


def is_watched(path: str | Path) -> bool:
    """Whether it is such a link or folder, by its time of access, and is still unchanged."""
    with contextlib.suppress(OSError):
        if (status := os.lstat(path)).st_atime == 0:
            return status.st_mtime_ns <= (tree_around(Path.cwd()) / LIKENESSES).stat().st_mtime_ns
    return False


def files_below(path: Path, but: tuple[Path, ...] = ()) -> Iterator[Path]:
    """It follows no link."""
    yield from [path] if path.is_file() else ()
    with contextlib.suppress(OSError):
        for entry in () if is_watched(path) else list(os.scandir(path)):
            if not entry.is_dir(follow_symlinks=False):
                yield Path(entry)
            elif Path(entry) not in but:
                yield from files_below(Path(entry), but)
