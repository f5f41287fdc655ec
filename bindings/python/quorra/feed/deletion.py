"""What --delete may remove, and how. journal/feed-deletion.md says why these are the rules."""

from __future__ import annotations

import contextlib
import itertools
import os
import re
import secrets
import stat
import statistics
from pathlib import Path
from typing import Collection

from quorra.feed.output import Part
from quorra.feed.patterns import matches
from quorra.feed.sharing import stamp_of
from quorra.feed.tree import files_below

_AT_ONCE_NS = 2e9


def files_near(pattern: str) -> set[Path]:
    """All below the work directory, or a folder in which it may match, without following links."""
    folders = {
        Path(one).resolve() for one in (".", *matches(os.path.join(os.path.dirname(pattern), "")))
    }
    return {file for one in folders for file in files_below(one)}


def companions(step: Path, parts: Collection[Part], nearby: Collection[Part]) -> set[Path]:
    """Those files of `parts` that are plainly output, though nobody saw the solver write them.

    One must be named as `step` is, and hold all that is sent, or an array that changes among the
    `nearby` parts.
    """

    def is_output(one: Part) -> bool:
        is_namesake = len({re.sub(r"[\W\d_]", "", it.stem) for it in (step, one.file)}) == 1
        return is_namesake and (
            any(it.array == one.array and it != one for it in nearby)
            or all(it.file == one.file for it in parts)
        )

    return {one.file for one in parts if one.is_piece or is_output(one)}


def initial_states(written: dict[Path, int]) -> list[Path]:
    """Those of a series, by their times, from which the solver may have begun: the first of
    several, whenever it was written, and all before its first pause or an unusually long one.
    """
    gaps = [abs(later - one) for one, later in itertools.pairwise(written.values())]
    if not gaps:
        return []
    pauses = [at for at, gap in enumerate(gaps, 1) if gap > _AT_ONCE_NS]
    longest_usual = 10 * statistics.median_low(gaps)
    unusual = [at for at in pauses if gaps[at - 1] > longest_usual]
    return [*written][: max([1, *pauses[:1], *unusual])]


class Stubs:
    """Files that were deleted while the solver ran, each emptied and under a hidden name.

    A writer on another machine cannot be seen. If one had the file open, its stub grows again.
    """

    def __init__(self) -> None:
        self._stubs: dict[Path, tuple[Path, tuple[int, int]]] = {}

    def replace(self, file: Path) -> None:
        with contextlib.suppress(FileNotFoundError):
            stub = file.rename(file.with_name(f".quorra-sent-{secrets.token_hex(8)}"))
            self._stubs[stub] = file, stamp_of(stub)
            status = stub.lstat()
            if stat.S_ISREG(status.st_mode) and status.st_nlink == 1:  # or it has another name
                stub.chmod(status.st_mode | stat.S_IWUSR)
                os.truncate(stub, 0)
                self._stubs[stub] = file, (0, stamp_of(stub)[1])

    def written_again(self) -> Path | None:
        for stub, (file, stamp) in self._stubs.items():
            with contextlib.suppress(FileNotFoundError):
                if stamp_of(stub) != stamp:
                    return file
        return None

    def remove(self) -> None:
        while self._stubs:
            self._stubs.popitem()[0].unlink(missing_ok=True)
