"""`vector` joins two fields' medians and means into arrows, for QGIS and ParaView."""

import json
import subprocess
import sys
from typing import Any

import meshio
import numpy as np
import pytest
from numpy.testing import assert_array_equal

import quorra
from support import meshes
from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster
from support.exports import export, in_qgis
from support.given_values import ONE_RANK

U = np.arange(1.0, 25).reshape(3, 2, 4)  # as [run][step][cell]
MEDIAN = np.stack([U[1], -2 * U[1], 0 * U[1]], axis=-1)
FLOW: dict[str, Any] = {"cells": 4, "steps": 2, "vector": ["u", "v"], **ONE_RANK}
FLOW["fields"] = {"depth": {}, "u": {"moments": True}, "v": {"moments": True}}


def flow(make_cluster: MakeCluster, mesh: dict[str, Any]) -> Cluster:
    cluster = make_cluster({key: FLOW[key] for key in FLOW if key != "vector"} | {"mesh": mesh})
    points = [[0, 0, 0], [2, 0, 0], [2, 2, 0], [0, 2, 0], [1, 1, 0]]
    triangles = [[corner, (corner + 1) % 4, 4] for corner in range(4)]
    meshio.Mesh(np.array(points, float), {"triangle": triangles}).write(cluster.home / "fan.vtu")
    cluster.up()
    for run, steps in enumerate(U):
        with quorra.attach(np.arange(4), dir=cluster.dir, run=run) as attempt:
            for step, u in enumerate(steps):
                for name, values in {"depth": u, "u": u, "v": -2 * u}.items():
                    attempt.send(name, step, values)
    cluster.revise(FLOW)
    return cluster.up()


@pytest.mark.parametrize("mesh", [{"file": "fan.vtu"}, {"shape": [2, 2]}])
def test_qgis_has_arrows(make_cluster: MakeCluster, mesh: dict[str, Any]) -> None:
    groups = in_qgis(export(flow(make_cluster, mesh), "flow.nc", "--gis"))["groups"]
    assert {name for name in groups if "u_v" in name} == {"u_v_p50", "u_v_mean"}
    seen = np.reshape(groups["u_v_p50"]["values"], (2, 4, 2))
    in_order = [step[np.argsort(step[:, 0])] for step in seen]  # a raster begins in the north
    assert_array_equal(in_order, MEDIAN[..., :2])
    assert "u_p95" in groups


def test_paraview_and_meshio_have_arrows_even_from_an_archive(make_cluster: MakeCluster) -> None:
    archive = export(flow(make_cluster, {"file": "fan.vtu"}), "flow.nc")
    file = archive.removesuffix("nc") + "xdmf"
    subprocess.run([QUORRA, "export", "--from", archive, file], check=True)
    command = [sys.executable, meshes.__file__, "read", file]
    steps = json.loads(subprocess.check_output(command, timeout=TIMEOUT_S))["steps"]
    assert_array_equal([step["u_v_p50"] for step in steps], MEDIAN)
    with meshio.xdmf.TimeSeriesReader(file) as reader:
        reader.read_points_cells()
        assert_array_equal(reader.read_data(1)[2]["u_v_mean"][0], MEDIAN[1])


@pytest.mark.parametrize(
    "names, fault", [(["u", "w"], "must name two of the fields"), (["u", "depth"], "that differ")]
)
def test_fields_that_make_no_vector_are_refused(
    make_cluster: MakeCluster, names: list[str], fault: str
) -> None:
    cluster = make_cluster(FLOW | {"vector": names})
    assert fault in cluster.quorra("up", cluster.study_file, check=False).stderr
