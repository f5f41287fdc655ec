"""A longitude means the same with 360 more or less."""

from typing import Any

import meshio
import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, send_runs

ONE_CELL: dict[str, Any] = {"cells": 1, "steps": 1, **ONE_RANK}


def test_a_cell_on_the_date_line_has_its_own_longitude(make_cluster: MakeCluster) -> None:
    fields = {"depth": {}, "east": {"expression": "depth * cell_x"}}
    mesh = {"file": "mesh.vtu", "units": "degrees"}
    cluster = make_cluster(ONE_CELL | {"fields": fields, "mesh": mesh})
    west, east = 179.5, -179.5
    points = [[west, -17, 0], [east, -17, 0], [east, -16, 0], [west, -16, 0]]
    meshio.write_points_cells(cluster.home / "mesh.vtu", points, [("quad", [[0, 1, 2, 3]])])
    send_runs(cluster.up(), np.ones((1, 1)))

    with quorra.open(cluster.dir) as maps:
        assert maps.east_max.values.item() % 360 == pytest.approx(180)


@pytest.mark.parametrize(
    "mesh", [{"file": "mesh.vtu"}, {"shape": [4, 1], "origin": [-45, 0], "spacing": [90, 2]}]
)
def test_gauges_find_their_cells_all_round_the_world(
    make_cluster: MakeCluster, mesh: dict[str, Any]
) -> None:
    gauges = {"accra": [359, 1], "male": [73, 1], "baker": [-176, 1], "quito": [-78, 1]}
    cluster = make_cluster(
        ONE_CELL | {"cells": 4, "gauges": gauges, "mesh": mesh | {"units": "degrees"}}
    )
    points = [[x, y, 0.0] for x in (-45, 45, 135, -135) for y in (0, 2)]
    quads = (np.array([0, 2, 3, 1]) + 2 * np.arange(4)[:, None]) % 8
    meshio.write_points_cells(cluster.home / "mesh.vtu", points, [("quad", quads)])
    with quorra.open(cluster.up().dir) as maps:
        assert maps.gauge_id.sel(gauge=list(gauges)).values.tolist() == [0, 1, 2, 3]
