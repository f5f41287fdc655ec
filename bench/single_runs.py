"""The runs behind a map, and exports from an archive, beside the xarray that each replaces.

The two take turns. The flood is that of hazard.py.
"""

import json
import subprocess
import sys
import time
import warnings
from dataclasses import dataclass
from typing import Any, Callable

import numpy as np
import xarray
from osgeo import gdal

import quorra
from harness import Figures, Study, note, run_benchmark
from harness.workload import WrongAnswer
from hazard import _COLUMNS, Flood, _play

# Each is a process of its own, as a command is.
_TO_TIF = """
import sys, xarray
from osgeo import gdal_array
maps = xarray.open_dataset(sys.argv[1])
rows = maps.depth.sel(percentile=95).values.reshape(maps.grid_shape[::-1])[::-1]
gdal_array.SaveArray(rows, sys.argv[2])
"""


@dataclass(frozen=True)
class SingleRuns(Flood):
    turns: int = 3


def _ways(study: Study) -> dict[str, list[Callable[[], Any]]]:
    """Each as Quorra does it, and as xarray does."""
    cluster, tif = study.cluster, study.home / "map.tif"
    archive = cluster.dir / "maps.nc"

    def pixels() -> Any:
        return gdal.Open(str(tif)).ReadAsArray()[::-1].ravel()

    def exported(*options: Any) -> Any:
        cluster.quorra("export", tif, *options)
        return pixels()

    def max_run() -> Any:
        kept = quorra.open(cluster.dir).depth_values[:, 0].load()
        return kept.idxmax("run").where(kept.max("run") > kept.min("run")).values

    def nearest_by_quorra() -> Any:
        listed = cluster.quorra("runs", "--nearest", "depth_p95", "--json").stdout
        return json.loads(listed)["runs"][0]["run"]

    def nearest_by_xarray() -> Any:
        maps = quorra.open(cluster.dir).isel(step=0)
        gaps = maps.depth_values - maps.depth.sel(percentile=95)
        return xarray.dot(gaps, gaps, dims="cell").idxmin().values

    def tif_by_xarray() -> Any:
        subprocess.run([sys.executable, "-c", _TO_TIF, archive, tif], check=True)
        return pixels()

    return {
        "max_run": [lambda: exported("--map", "depth_max_run"), max_run],
        "nearest": [nearest_by_quorra, nearest_by_xarray],
        "archive_to_tif": [
            lambda: exported("--from", archive, "--map", "depth_p95"),
            tif_by_xarray,
        ],
        "archive_to_page": [
            lambda: cluster.quorra("export", study.home / "all.html", "--from", archive).returncode
        ],
    }


def measure(work: SingleRuns) -> Figures:
    warnings.simplefilter("ignore")
    changes = {
        "mesh": {"shape": [_COLUMNS, work.cells // _COLUMNS]},
        "fields": {"depth": {"keep_values": True}},
    }
    figures: Figures = {}
    with Study(work, changes, show_progress=False) as study:
        _play(study, work, range(work.runs))
        study.cluster.quorra("export")
        for name, ways in _ways(study).items():
            for _ in range(work.turns):
                answers = []
                for way, answer in zip(["quorra", "xarray"], ways):
                    began = time.monotonic()
                    answers.append(answer())
                    figures.setdefault(f"{name}_{way}_s", []).append(time.monotonic() - began)
                    note(f"{name}, by {way}: {time.monotonic() - began:.2f} s")
                if not np.array_equal(answers[0], answers[-1], equal_nan=True):
                    raise WrongAnswer(f"the two answers to '{name}' differ")
        figures["archive_bytes"] = (study.cluster.dir / "maps.nc").stat().st_size
        figures["page_bytes"] = (study.home / "all.html").stat().st_size
    return figures


if __name__ == "__main__":
    run_benchmark(measure, SingleRuns(runs=1000, cells=200_000, steps=1, ranks=2, concurrency=4))
