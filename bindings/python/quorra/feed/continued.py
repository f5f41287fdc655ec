"""A run that may take several jobs. journal/continued-runs.md says why it is read only at its end.

Its files lie in its restart folder, where an earlier job may have left some torn, or beyond the
checkpoint from which this one goes on.
"""

from __future__ import annotations

import contextlib
import os
import zlib
from pathlib import Path
from typing import Any, Iterable

import numpy as np

from quorra.errors import BadInput
from quorra.feed.agreement import in_units_of, is_a_moment
from quorra.feed.output import Step, When
from quorra.feed.sharing import birth_of, is_since


def restart_dir() -> Path | None:
    folder = os.environ.get("QUORRA_RESTART_DIR")
    return Path(folder).resolve() if folder else None


def lasts(path: str | Path) -> bool:
    """Whether it is where every attempt at this run writes, and no other run."""
    folder = restart_dir()
    return folder is not None and Path(path).resolve().is_relative_to(folder)


def is_older_than_run(file: Path) -> bool:
    """Of one that lasts. A trial's output keeps its time when a whole case is copied there."""
    folder = restart_dir() or file
    note = folder / ".quorra-saves/born"  # as in src/study/directory/saves.h
    born = float(note.read_text()) if note.exists() else birth_of(folder)
    return not is_since(file.stat().st_mtime, born or 0)


def check_lasts(pattern: str) -> None:
    """Otherwise a later job's first file would pass for the run's first step."""
    if restart_dir() and not lasts(pattern):
        raise BadInput(
            f"{pattern} is not in the run's restart folder, so the steps of its earlier jobs would "
            "be missing.\n  Let the solver write them in {restart_dir}, and name that in --field."
        )


def last_write() -> float:
    """When any file in the restart folder last changed."""
    times = [0.0]
    for folder, _, names in os.walk(restart_dir() or ""):
        for name in names:
            with contextlib.suppress(OSError):
                times.append(os.lstat(os.path.join(folder, name)).st_ctime)
    return max(times)


def digest_of(values: Any) -> int:
    return zlib.crc32(np.ma.filled(values, 0).tobytes())


class Frames:
    """A solver that restarts writes its checkpoint's frame again, and any that came after it."""

    def __init__(self) -> None:
        self._digests: dict[tuple[float | None, str], list[int]] = {}
        self._times: list[When] = []
        self._have_own_times = True

    def _as_before(self, when: When) -> When:
        """Each job's file may count from a date of its own, and so round a moment differently."""
        ours = in_units_of(when, self._times[0]) if self._times else when
        if ours is when or ours.time is None:
            return when
        for other in (one for one in reversed(self._times) if one.units == ours.units):
            ahead = ours.time - (other.time or 0)
            slack = (ours.round_off + other.round_off) / 2 + 1e-14 * abs(ours.time)
            if abs(ahead) <= slack:
                return other._replace(round_off=max(ours.round_off, other.round_off))
            if ahead > 0:
                break
        return ours

    def is_repeat(self, when: When, arrays: Iterable[Step]) -> bool:
        """In time and in values. A solver whose clock begins afresh repeats only the times."""
        digests = [digest_of(one.values) for one in arrays]
        when = self._as_before(when)
        earlier = self._digests.setdefault((when.time, when.units), digests)
        if earlier is digests:
            if when.time is not None:
                self._times.append(when)
            return False
        self._have_own_times &= earlier == digests and len(self._digests) > 1
        return self._have_own_times and is_a_moment(when._replace(is_beside=False))
