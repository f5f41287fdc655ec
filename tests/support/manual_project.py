"""A folder with the files and the small studies that the manual's examples speak of."""

import os
import sys
import tomllib
from pathlib import Path
from typing import Any, Mapping

import meshio
import netCDF4
import numpy as np
from osgeo import gdal, osr

from support.cluster import BUILD, QUORRA, Cluster, merged, to_toml
from support.manual import blocks_of

Keys = dict[str, Any]
RUNS, STEPS = 4, 12
WEST, SOUTH, COLUMNS, ROWS = 453_000, 206_355, 131, 10  # of the trial's nodes, 10 m apart

SOLVER = """
import sys, numpy as np, quorra
size = float([*sys.argv, 1][1])
with quorra.attach(np.arange({cells})) as run:
    for step in range(run.steps):
        for field in run.fields:
            run.send(field, step, np.linspace(0, (run.id + size) * (step + 1) / 50, {cells}))
"""


def first_study_in(page: str) -> Keys:
    return tomllib.loads(next(one.text for one in blocks_of(page) if one.language == "toml"))


def joined(*parts: Mapping[str, Any]) -> Keys:
    """As `merged`, but the fields add up too."""
    study: Keys = {}
    for part in parts:
        fields = merged(study.get("fields", {}), part.get("fields", {}))
        study = merged(study, part) | {"fields": fields}
    return study


LAUNCHED: Keys = {
    "runs": {"count": RUNS, "concurrency": 2, "command": ["python3", "solver.py"]},
    "server": {"ranks": 1, "coordinators": 1},
}
GRID = {
    "name": "grid",
    "cells": COLUMNS * ROWS,
    "steps": STEPS,
    "mesh": {"shape": [COLUMNS, ROWS], "crs": "EPSG:27700"},
    "time": {"step": 60},
    "fields": {"depth": {"units": "m"}, "peak": {"derive": "peak", "from": "depth"}},
} | LAUNCHED
KEPT = joined(GRID, {"fields": {"peak": {"keep_values": True}}})
DRAWN = {
    "parameters": {
        name: {"distribution": "uniform", "min": 20, "max": 200}
        for name in ("inflow", "manning", "roughness", "width")
    }
}
WEIGHTED = joined(GRID, first_study_in("docs/guide/hazard-maps.md"))
BREACH = (
    joined(
        first_study_in("docs/guide/feed.md"),
        {"fields": {"extent": {"total": "cell_area * (peak > 0.1)"}}},
        {"parameters": {"width": DRAWN["parameters"]["width"]}},
    )
    | LAUNCHED
)

# By the name of the directory in which the examples expect each. "breach" is the project's own.
STUDIES: dict[str, Keys] = {
    "D": BREACH,
    "aep": WEIGHTED,
    "storms": WEIGHTED,
    "levee": joined(GRID, DRAWN, first_study_in("docs/guide/scenarios.md"), LAUNCHED),
    "national": joined(GRID, {"mesh": {"origin": [260_000, 140_000], "spacing": [500, 5000]}}),
    "pilot": KEPT,
    "second": joined(KEPT, {"runs": {"command": ["python3", "solver.py", "0.5"]}}),
}


class Project:
    """`home` gets a study.toml with `study`, and the files that the examples read."""

    def __init__(self, home: Path, study: Keys) -> None:
        self.home, self.study = home, study
        self.environment = os.environ | {
            "PATH": f"{QUORRA.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(BUILD / "python"),
            "OPENBLAS_NUM_THREADS": "1",
        }
        (home / "study.toml").write_text(to_toml(study))
        (home / "pilot.toml").write_text(to_toml(joined(study, {"runs": {"count": 30}})))
        (home / "solver.py").write_text(SOLVER.format(cells=COLUMNS * ROWS))
        self._write_tables()
        self._write_output()
        self._write_layers()

    def cluster(self, name: str) -> Cluster:
        cluster = Cluster(self.home / ".unused")
        cluster.dir, cluster.environment = self.home / name, self.environment
        cluster.study_file = self.home / f"{name}.toml"
        return cluster

    def start(self, name: str, study: Keys) -> Cluster:
        """Its servers stay up, so that no example need start them."""
        cluster = self.cluster(name)
        cluster.study_file.write_text(to_toml(study))
        return cluster.up()

    def close(self) -> None:
        for identity in self.home.glob("*/identity"):
            self.cluster(identity.parent.name).close()

    def _write_tables(self) -> None:
        def table(name: str, head: str, rows: list[str]) -> None:
            (self.home / name).write_text("\n".join([head, *rows, ""]))

        runs = range(RUNS)
        events = [f"{300 + n},0.25,{n // 2},{n}" for n in runs]
        table("events.csv", "inflow,weight,band,year", events)
        table("runs.csv", "option,event", [f"{'ab'[n % 2]},{n // 2}" for n in runs])
        table("inputs.csv", "result,inflow", [f"run-{n}.nc,{300 + n}" for n in range(2)])

    def _write_output(self) -> None:
        y, x = np.mgrid[:ROWS, :COLUMNS].reshape(2, -1) * 10.0
        points = np.column_stack([WEST + x, SOUTH + y, 0 * x])
        corners = np.arange(x.size).reshape(ROWS, COLUMNS)[:-1, :-1].reshape(-1, 1)
        cells = [("quad", corners + [0, 1, COLUMNS + 1, COLUMNS])]
        for case, name in enumerate(["trial/flood", "cases/a/out", "cases/b/out"]):
            (self.home / name).parent.mkdir(parents=True)
            for step in range(STEPS):
                arrays = dict.fromkeys(["depth", "H"], x / 1000 + step + case)
                meshio.Mesh(points, cells, arrays).write(self.home / f"{name}-{step}.vtu")
        for folder in "runs", "results":
            (self.home / folder).mkdir()
            for run in range(2):
                with netCDF4.Dataset(self.home / folder / f"run-{run}.nc", "w") as file:
                    for axis, size in ("time", STEPS), ("y", ROWS), ("x", COLUMNS):
                        file.createDimension(axis, size)
                    file.createVariable("depth", "f4", ("time", "y", "x"))[:] = run + 1

    def _write_layers(self) -> None:
        system = osr.SpatialReference()
        system.ImportFromEPSG(27700)
        path = str(self.home / "value_per_m2.tif")
        raster = gdal.GetDriverByName("GTiff").Create(path, 15, 3, 1, gdal.GDT_Float32)
        raster.SetGeoTransform([WEST - 100, 100, 0, SOUTH + 200, 0, -100])
        raster.SetSpatialRef(system)
        raster.GetRasterBand(1).Fill(250)
        del raster
        ring = ",".join(f"{WEST + x} {SOUTH + y}" for x, y in [(9, 9), (900, 9), (900, 70), (9, 9)])
        source = self.home / "features.csv"
        source.write_text(f'WKT,name,value,floor\n"POLYGON(({ring}))",mill,1000,0.2\n')
        features = gdal.OpenEx(str(source), open_options=["AUTODETECT_TYPE=YES"])
        for name in "buildings.gpkg", "districts.shp":
            gdal.VectorTranslate(str(self.home / name), features, options="-a_srs EPSG:27700")
