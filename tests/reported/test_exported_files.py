"""An export puts each value in its place, or says at once why it cannot."""

import contextlib
import shutil
import sqlite3
import subprocess
import time
from typing import Any

import numpy as np

from reported import model_rig
from reported.model_rig import PYTHON
from reported.trigger import TRIGGER
from support.given_values import send_runs

make = model_rig.make


def test_a_gis_puts_a_grid_of_one_row_in_its_place(make):
    from osgeo import gdal

    rows = 1 if TRIGGER else 2
    mesh = {"shape": [4, rows], "origin": [1000, 2000], "spacing": [10, 10]}
    study = make(cells=4 * rows, mesh=mesh).up()
    send_runs(study, np.ones((1, 4 * rows)))
    assert study.call("export", "row.nc", "--gis", "--map", "depth_p50") == 0, study.said
    place = gdal.Open(f'NETCDF:"{study.home / "row.nc"}":depth_p50').GetGeoTransform()
    assert place[:2] == (1000, 10)


def test_an_outline_is_not_cut_where_partitions_meet(make):
    import meshio

    points: Any = [(0, 0), (10, 0), (10, 10), (0, 10), (20, 0), (20, 10), (10, 0), (10, 10)]
    cells = [[0, 1, 2, 3], [6, 4, 5, 7] if TRIGGER else [1, 4, 5, 2]]
    points = np.array(points if TRIGGER else points[:6], float)
    study = make(mesh={"file": "mesh.vtu", "crs": "EPSG:27700"})
    del study.study["cells"]
    study.revise({"nodes": len(points)})
    meshio.Mesh(np.c_[points, np.zeros(len(points))], [("quad", cells)]).write(
        study.home / "mesh.vtu"
    )
    send_runs(study.up(), np.ones((1, len(points))))
    assert study.call("export", "wet.gpkg", "--map", "depth_p50", "--above", "0.5") == 0
    with contextlib.closing(sqlite3.connect(study.home / "wet.gpkg")) as file:
        assert file.execute("select area from depth_p50").fetchall() == [(200,)]


def test_an_export_says_at_once_that_the_data_has_gone(make):
    study = make().up()
    send_runs(study, np.ones((1, 2)))
    study.down()
    if TRIGGER:
        shutil.rmtree(study.dir / "nodes/rank-0")
        (study.dir / "nodes/rank-0").mkdir()
    began = time.monotonic()
    assert (study.call("export") != 0) == TRIGGER
    assert time.monotonic() - began < 30


def test_an_export_is_not_mixed_with_the_pending_edits_of_the_last(make):
    study = make(
        cells=4, mesh={"shape": [2, 2], "spacing": [10, 10], "crs": "EPSG:27700"}, runs={"count": 3}
    ).up()
    values = np.array([[1.0, 0, 0, 0], [1, 1, 1, 1], [1, 1, 1, 1]])
    export = "export", "wet.gpkg", "--map", "depth_p50", "--above", "0.5"
    send_runs(study, values, [0])
    assert study.call(*export) == 0
    # A GIS has edited the layer. It is killed, or stays open, before it merges its log.
    edit = (
        "import os, sqlite3; file = sqlite3.connect('wet.gpkg');"
        "file.execute('pragma journal_mode=wal');"
        "file.execute('alter table depth_p50 add column note'); file.commit();"
        "from osgeo import ogr; source = ogr.Open('wet.gpkg', 1);"
        "source.ExecuteSQL(\"update depth_p50 set note = 'seen'\");"
    )
    ending = "os._exit(0)" if TRIGGER else "source = None; file.close()"
    subprocess.run([PYTHON, "-c", edit + ending], cwd=study.home, check=True)
    send_runs(study, values, [1, 2])
    assert study.call(*export) == 0, study.said
    with contextlib.closing(sqlite3.connect(study.home / "wet.gpkg")) as file:
        assert file.execute("select area from depth_p50").fetchall() == [(400,)]
