"""Keeps the runs that a launcher starts from feeding each other's output."""

from __future__ import annotations

import re
from pathlib import Path
from typing import Any

from quorra.errors import BadInput


class Sharing:
    """`launch` is what src/cli/feed.cpp says of this attempt, or None if no launcher started it."""

    def __init__(self, launch: dict[str, Any] | None) -> None:
        self._shared: list[Path] = []
        self._work_dir: Path | None = None
        if not launch:
            return
        self._run = int(launch["run"])
        self._work_dir, home = Path(launch["work_dir"]).resolve(), Path(launch["home"])
        self._began = self._work_dir.parent.stat().st_mtime  # when the work directory was made
        links = [one for one in self._work_dir.iterdir() if one.is_symlink()]
        named = [one for one in links if one.readlink().parent == home]
        self._shared = [one.resolve() for one in (home, *named, *map(Path, launch["links"]))]

    def is_in_work_dir(self, file: Path) -> bool:
        return self._work_dir is not None and file.resolve().is_relative_to(self._work_dir)

    def check_is_own(self, file: Path) -> None:
        """What was made before the attempt began is no run's output, and may be fed by any."""
        real = file.resolve()
        folder = next((one for one in self._shared if real.is_relative_to(one)), None)
        if not folder or self.is_in_work_dir(real) or real.stat().st_mtime < self._began:
            return
        numbers = re.findall(
            r"\d+(?![^\W_])", str(real.relative_to(folder)).removesuffix(real.suffix)
        )
        if self._run not in map(int, numbers):
            raise BadInput(
                f"{file} is really {real}, which all the runs share, so it may hold another run's "
                "values.\n  Let the solver write in its work directory, under a name that nothing "
                "beside the study file has. Or put {run} in the path."
            )
