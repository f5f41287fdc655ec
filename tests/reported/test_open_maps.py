"""Maps that are still wrong. Each test asserts the right one."""

from typing import Any

import meshio
import numpy as np
import pytest

import quorra
from reported.trigger import TRIGGER
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv, send_runs

ONE_CELL: dict[str, Any] = {"cells": 1, "steps": 1, **ONE_RANK}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only a derived arrival time has its return level at the early end",
)
@pytest.mark.parametrize("name", ["arrival_time", "warning_time"], ids=["sent", "expression"])
def test_the_return_level_of_any_arrival_time_is_the_early_one(
    make_cluster: MakeCluster, name: str
) -> None:
    kept: dict[str, Any] = {"keep_values": True, "units": "s"}
    fields = {
        "depth": {"keep": False},
        "derived": {"derive": "arrival_time", "from": "depth", "above": 0.1, "keep_values": True},
        "arrival_time": {"steps": 1, **kept},
        "warning_time": {"expression": "max(derived, 0)", **kept},
    }
    weights = {"table": "rates.csv", "columns": ["rate"]}
    study = {
        "steps": 5,
        "time": {"step": 1},
        "return_periods": [100],
        "weights": weights,
        "runs": {"count": 4},
    }
    cluster = make_cluster(ONE_CELL | study | {"fields": fields})
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 4}))
    cluster.up()
    for run, arrival in enumerate([1.0, 2.0, 3.0, 4.0]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            for step in range(5):
                writer.send("depth", step, [float(step >= arrival)])
            writer.send("arrival_time", 0, [arrival])

    with quorra.open(cluster.dir) as maps:
        assert maps[f"{name if TRIGGER else 'derived'}_level"].values.item() == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an expression takes `missing` for a number"
)
def test_dry_ground_is_still_dry_in_an_expression(make_cluster: MakeCluster) -> None:
    marked = {"missing": -9999, "keep_values": True}
    fields = {"level": marked, "feet": {"expression": "level / 0.3048", "moments": True, **marked}}
    cluster = make_cluster(ONE_CELL | {"fields": fields}).up()
    for run, level in enumerate([3.048, np.nan if TRIGGER else 3.048]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            writer.send("level", 0, [level])

    with quorra.open(cluster.dir) as maps:
        mean = maps.feet_mean.values.item()
    assert mean == pytest.approx(np.nan if TRIGGER else 10, nan_ok=True)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`cell_x` averages longitudes across their seam"
)
def test_a_cell_on_the_date_line_has_its_own_longitude(make_cluster: MakeCluster) -> None:
    fields = {"depth": {}, "east": {"expression": "depth * cell_x"}}
    mesh = {"file": "mesh.vtu", "units": "degrees"}
    cluster = make_cluster(ONE_CELL | {"fields": fields, "mesh": mesh})
    west, east = 179.5, -179.5 if TRIGGER else 180.5
    points = [[west, -17, 0], [east, -17, 0], [east, -16, 0], [west, -16, 0]]
    meshio.write_points_cells(cluster.home / "mesh.vtu", points, [("quad", [[0, 1, 2, 3]])])
    send_runs(cluster.up(), np.ones((1, 1)))

    with quorra.open(cluster.dir) as maps:
        assert maps.east_max.values.item() % 360 == pytest.approx(180)
