"""The FILES of --field. A folder that exists is meant as it is written, whatever is in its name."""

from __future__ import annotations

import glob
import os
import re

from quorra.feed.tree import is_watched, original_of

WILDCARD = re.compile(r"\*|\?|\[.+?\]")


def split(pattern: str) -> tuple[str, str]:
    """The folder that it begins with, as far as that exists, and the rest."""
    ends = (one.end() for one in re.finditer("/", pattern))
    end = max((one for one in ends if os.path.isdir(pattern[:one])), default=0)
    return pattern[:end], pattern[end:]


def matches(pattern: str) -> list[str]:
    """A wildcard among its folders passes over what the launcher has not given to the run."""
    folder, rest = split(pattern)
    first, *others = rest.split("/")
    found = glob.glob(glob.escape(folder) + first)
    for depth, name in enumerate(others, 1):
        below = (_entries(one, name, is_last=depth == len(others)) for one in found)
        found = [one for some in below for one in some if not _is_dead_end(one)]
    return found


def _entries(folder: str, name: str, is_last: bool) -> list[str]:
    if _is_dead_end(folder):
        return []
    if not (WILDCARD.search(name) and is_watched(folder)):
        return glob.glob(f"{glob.escape(folder)}/{name}")
    if is_last:
        return []
    # The run has made nothing here, so the original has all the names, and may be listed.
    originals = glob.glob(f"{glob.escape(str(original_of(folder)))}/{name}")
    copies = (f"{folder}/{os.path.basename(one)}" for one in originals)
    return list(filter(os.path.lexists, copies))


def _is_dead_end(path: str) -> bool:
    return os.path.islink(path) and is_watched(path)


def fixed_part(pattern: str) -> str:
    """All that precedes its first wildcard."""
    folder, rest = split(pattern)
    return folder + WILDCARD.split(rest)[0]
