"""Each step gets the sample of its own time, whatever the times, their units and the clock."""

from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import counted_runs

KEPT = {"keep_values": True, "precision": "float64"}


@pytest.mark.parametrize(
    "times", [[40], [0, 10, 20, 30, 40], [0.01, 0.5, 1, 5, 40, 86400], [1, 30, 39.5, 40]], ids=str
)
def test_steps_agree_with_numpy_on_a_clock_of_single_precision(
    make_cluster: MakeCluster, times: list[float]
) -> None:
    fields: dict[str, Any] = {"depth": KEPT | {"after_end": 0}}
    fields["peak"] = {"derive": "peak", "from": "depth"}
    fields["share"] = KEPT | {"expression": "depth / peak"}
    study = {"cells": 1, "steps": len(times), "time": {"times": times}, "fields": fields}
    cluster = make_cluster(study | {"runs": {"count": 12}}).up()
    draw, expected = np.random.default_rng(len(times)), []
    for run_id in range(12):
        end = draw.choice([17, *(time for time in times if time)])
        sends = draw.integers(20, 300)
        clock = np.r_[0, np.cumsum([end / sends] * sends, dtype="f4")].astype(float)
        with quorra.attach([0], dir=cluster.dir, run=run_id) as run:
            run.ends_at("depth", end)
            for now in clock:
                run.send_at("depth", now, [1 + now])
        depth = np.where(np.less_equal(times, end), np.interp(times, clock, 1 + clock), 0)
        expected.append((depth, depth / (1 + clock[-1])))
    maps = quorra.open(cluster.dir)
    for run_id, (depth, share) in enumerate(expected):
        np.testing.assert_allclose(maps.depth_values.sel(run=run_id).values.ravel(), depth, 1e-6)
        np.testing.assert_allclose(maps.share_values.sel(run=run_id).values.ravel(), share, 1e-6)


def test_a_run_may_end_between_two_close_steps(make_cluster: MakeCluster) -> None:
    fields = {name: {"after_end": 0} for name in ("depth", "speed")}
    study = {"cells": 1, "steps": 4, "time": {"times": [1, 5, 10, 86400]}, "fields": fields}
    with quorra.attach([0], dir=make_cluster(study).up().dir, run=0) as run:
        run.ends_at("depth", 0)
        for name in fields:
            run.send(name, 0, [1])
    assert run.epoch


def test_one_step_far_from_the_clocks_origin_must_be_reached(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 1, "steps": 1, "time": {"times": [1.7e9]}}).up()
    run = quorra.attach([0], dir=cluster.dir, run=0)
    with pytest.raises(quorra.BadInput, match="too early"), run:
        for before in 3600, 60:
            run.send_at("depth", 1.7e9 - before, [1])


@pytest.mark.parametrize(
    "units, of_speed",
    [
        ("s", {"step": 120, "units": "seconds"}),
        ("s", {"step": 2, "units": "min"}),
        ("s since 2020-03-01", {"start": 60, "step": 2, "units": "min since 2020-02-29 23:00"}),
        ("s", {"step": 1, "units": "tides"}),
    ],
    ids=str,
)
def test_fields_end_together_whatever_their_units(
    make_cluster: MakeCluster, units: str, of_speed: dict[str, Any]
) -> None:
    fields = {"depth": {"after_end": 0}, "speed": {"after_end": 0, "steps": 4, "time": of_speed}}
    study = {"cells": 1, "steps": 8, "time": {"step": 60, "units": units}, "fields": fields}
    cluster = make_cluster(study).up()

    def play(run_id: int, speeds: int, **ends: int) -> None:
        with quorra.attach([0], dir=cluster.dir, run=run_id) as run:
            for name, last in ends.items():
                run.ends_at(name, last)
            for name, steps in ("depth", 5), ("speed", speeds):
                for step in range(steps):
                    run.send(name, step, [1])

    are_comparable = of_speed["units"] != "tides"
    for run_id, speeds in enumerate([2, 4] if are_comparable else [2], 2):
        with pytest.raises(quorra.BadInput, match='of "speed"'):
            play(run_id, speeds, depth=4)
    play(0, 3, depth=4, speed=2)
    if not are_comparable:
        with pytest.raises(quorra.BadInput, match=r'run%ends_at\("speed", last\)'):
            play(1, 3, depth=4)
    else:
        play(1, 3, depth=4)


def test_a_field_that_lacks_only_the_last_time_is_cut_short(make_cluster: MakeCluster) -> None:
    fields = {name: {"after_end": 0} for name in ("depth", "speed")}
    cluster = make_cluster({"cells": 1, "steps": 3, "time": {"step": 60}, "fields": fields}).up()
    run = quorra.attach([0], dir=cluster.dir, run=0)
    with pytest.raises(quorra.BadInput, match='stopped at time 1 of "speed"'), run:
        run.ends_at("depth", 2)
        for send in range(5):
            run.send_at([*fields][send % 2], send // 2, [1])
    assert not counted_runs(cluster)
