"""The FILES of --field. A folder that exists is meant as it is written, whatever is in its name."""

from __future__ import annotations

import glob
import os
import re

WILDCARD = re.compile(r"\*|\?|\[.+?\]")


def split(pattern: str) -> tuple[str, str]:
    """The folder that it begins with, as far as that exists, and the rest."""
    ends = (one.end() for one in re.finditer("/", pattern))
    end = max((one for one in ends if os.path.isdir(pattern[:one])), default=0)
    return pattern[:end], pattern[end:]


def matches(pattern: str) -> list[str]:
    folder, rest = split(pattern)
    return glob.glob(glob.escape(folder) + rest)


def fixed_part(pattern: str) -> str:
    """All that precedes its first wildcard."""
    folder, rest = split(pattern)
    return folder + WILDCARD.split(rest)[0]
