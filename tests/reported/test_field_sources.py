"""Expressions, OpenFOAM's fields and a mesh's units give the values that they should."""

import subprocess
from typing import Any

import numpy as np
import pytest

import quorra
from reported import kept_rig
from reported.heated_room import write_case
from reported.trigger import TRIGGER
from support.cluster import BUILD, ROOT
from support.viewer import Viewer

make_cluster = kept_rig.make_cluster


def test_hypot_of_small_values_is_not_zero(make_cluster):
    size, wide = 1e-170 if TRIGGER else 1e-100, {"precision": "float64"}
    fields = {"u": wide, "v": wide, "depth": wide | {"expression": "hypot(u, v)"}}
    cluster = make_cluster({"fields": fields}).up()
    with quorra.attach(np.arange(1000), dir=cluster.dir, run=0) as writer:
        writer.send("u", 0, np.full(1000, 3 * size))
        writer.send("v", 0, np.full(1000, 4 * size))
    _, values = Viewer(cluster, patience=10).maps(statistics="max")
    assert values.max() / size == pytest.approx(5)


@pytest.mark.timeout(900)  # it may build the function object
def test_radiation_does_not_let_a_stale_openfoam_field_count(make_cluster):
    if (BUILD / "CMakeCache.txt").exists():  # or it is a copy of a build, which has the library
        subprocess.run([ROOT / "bindings" / "openfoam" / "build"], check=True)
    fields: dict[str, Any] = {"speed": {}, "late": {}}
    times = {"start": 1, "step": 1}
    cluster = make_cluster({"cells": 100, "steps": 3, "fields": fields, "time": times}).up()
    write_case(cluster.home / "case", radiation_every=7 if TRIGGER else 1)
    environment = cluster.environment | {
        "WM_PROJECT_DIR": "/usr/share/openfoam",
        "LD_LIBRARY_PATH": str(BUILD / "lib"),
        "QUORRA_DIR": str(cluster.dir),
        "QUORRA_RUN": "0",
    }
    solver = subprocess.run(
        "blockMesh 2>&1 && buoyantPimpleFoam 2>&1",
        shell=True,
        cwd=cluster.home / "case",
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        timeout=100,
    )
    if TRIGGER:
        assert not cluster.status()["committed"]
        assert "has not been computed for time" in solver.stdout, solver.stdout[-2000:]
        return
    viewer = Viewer(cluster, patience=10)
    speed, late = (viewer.maps(name, statistics="max", steps=0)[1].max() for name in fields)
    assert late == speed, f"the run counts with the speed {late} of an earlier time, for {speed}"


def test_a_mesh_in_radians_is_not_taken_for_degrees(make_cluster):
    import netCDF4

    fields = {"depth": {}, "volume": {"total": "cell_area * depth"}}
    keys = {"file": "mesh.nc", "units": "degrees"}  # or it says "its coordinates are in degrees"
    cluster = make_cluster({"cells": 2, "fields": fields, "mesh": keys})
    corners = {"lon": [4, 4.01, 4.01, 4], "lat": [52, 52, 52.01, 52.01]}  # 0.76 square km
    with netCDF4.Dataset(cluster.home / "mesh.nc", "w") as file:
        for name, size in {"node": 4, "face": 2, "three": 3}.items():
            file.createDimension(name, size)
        mesh = file.createVariable("mesh", "i4")
        mesh.cf_role, mesh.topology_dimension = "mesh_topology", 2
        mesh.node_coordinates, mesh.face_node_connectivity = "lon lat", "faces"
        file.createVariable("faces", "i4", ("face", "three"))[:] = [[0, 1, 2], [0, 2, 3]]
        for (name, degrees), way in zip(corners.items(), ("east", "north")):
            axis = file.createVariable(name, "f8", ("node",))
            axis[:] = np.radians(degrees) if TRIGGER else degrees
            axis.units = "radian" if TRIGGER else f"degrees_{way}"
    cluster.up()
    with quorra.attach(np.arange(2), dir=cluster.dir, run=0) as writer:
        writer.send("depth", 0, np.ones(2))
    _, values = Viewer(cluster, patience=10).maps("volume", statistics="max")
    assert values.max() == pytest.approx(0.76e6, rel=0.02)
