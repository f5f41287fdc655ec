"""The studies whose waits are timed, their values, and the check of their maps."""

import contextlib
import shutil
import tempfile
from pathlib import Path
from typing import Any, Iterator, Mapping, NamedTuple

import numpy as np

from harness.answers import check_manifest
from harness.waits.stopwatch import Taken, call
from harness.workload import WrongAnswer
from support.cluster import ROOT, Argument, Cluster
from support.reference import Array, exact_quantiles

SOLVERS = ROOT / "bench" / "solvers"
_CHECKED_CELLS = 50


class Shape(NamedTuple):
    name: str
    columns: int
    rows: int
    steps: int

    @property
    def cells(self) -> int:
        return self.columns * self.rows

    @property
    def checked_cells(self) -> slice:
        return slice(None, None, self.cells // _CHECKED_CELLS | 1)

    def values(self, run: int, cells: slice = slice(None)) -> Array:
        """[step, cell], as solvers/waiting.c sends them."""
        steps, ids = np.ix_(np.arange(self.steps), np.arange(*cells.indices(self.cells)))
        mixer = np.uint64(0x9E3779B97F4A7C15)
        bits = (run << 48 | steps << 32 | ids).astype(np.uint64) * mixer
        return np.asarray(((bits ^ bits >> np.uint64(32)) * mixer >> np.uint64(40)) / 2**20, "f4")


SMALL = Shape("small", 50, 20, 10)
SHAPES = SMALL, Shape("large", 1000, 1000, 5), Shape("long", 50, 40, 2000)


class TimedStudy(Cluster):
    def __init__(self, home: Path, shape: Shape, changes: Mapping[str, Any]) -> None:
        mesh = {"shape": [shape.columns, shape.rows], "crs": "EPSG:27700"}
        super().__init__(
            home, {"cells": shape.cells, "steps": shape.steps, "mesh": mesh, **changes}
        )
        self.dir = home.with_name(home.name + "-study")  # or the launcher would copy it
        # An earlier study may have had this path, and Quorra would ask what became of it.
        self.environment["XDG_STATE_HOME"] = tempfile.mkdtemp(prefix="notes-", dir=home.parent)
        self.shape = shape
        self.sent: dict[int, Array] = {}  # by run, at the checked cells

    def timed(self, *arguments: Argument, check: bool = True) -> Taken:
        return call(*self.command(*arguments), check=check, cwd=self.home, env=self.environment)

    def play(self, values: Array, *command: Argument) -> Taken:
        """The next run, which `command` sends. It must have these values at the checked cells."""
        settings = {"QUORRA_DIR": str(self.dir), "QUORRA_RUN": str(len(self.sent))}
        self.sent[len(self.sent)] = values
        return call(*command, cwd=self.home, env=self.environment | settings)

    def solve(self, solver: Path) -> list[float]:
        """The next run, from solvers/waiting.c. Returns its times."""
        values = self.shape.values(len(self.sent), self.shape.checked_cells)
        return times_in(self.play(values, solver, self.shape.cells).output)


@contextlib.contextmanager
def new_study(home: Path, shape: Shape, changes: Mapping[str, Any]) -> Iterator[TimedStudy]:
    with TimedStudy(home / shape.name, shape, changes) as study:
        yield study
    shutil.rmtree(study.home)
    shutil.rmtree(study.dir, ignore_errors=True)


def times_in(output: str) -> list[float]:
    return [float(word) for word in output.partition("times ")[2].splitlines()[0].split()]


def check_maps(maps: Any, shape: Shape, sent: Mapping[int, Array]) -> None:
    """A dataset must have these runs, their extremes, and bounds around their percentiles."""
    check_manifest(maps.run.values.tolist(), list(sent))
    maps, values = maps.isel(cell=shape.checked_cells), np.array(list(sent.values()))
    exact = exact_quantiles(values.reshape(len(sent), -1)).reshape(maps.depth.shape)
    require_equal("the highest values", maps.depth_max, values.max(axis=0))
    require_equal("the lowest values", maps.depth_min, values.min(axis=0))
    if not ((maps.depth_lower <= exact) & (exact <= maps.depth_upper)).all():
        raise WrongAnswer("a percentile lies outside its bounds")


def require_equal(what: str, found: Any, expected: Any) -> None:
    if not np.array_equal(found, expected):
        raise WrongAnswer(f"{what} are not those that were expected")
