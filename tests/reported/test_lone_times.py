"""A solver that sends once, at a time that is not quite the same in each attempt."""

from pathlib import Path

import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, counted_runs

_LATER = pytest.mark.xfail(
    strict=True, raises=quorra.BadInput, reason="it looks like a job that did not resume"
)


@pytest.mark.parametrize(
    "time, gave_its_end",
    [(10, False), (10.000001, False), (11, True), pytest.param(11, False, marks=_LATER)],
)
def test_a_run_of_one_send_may_be_tried_again(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    time: float,
    gave_its_end: bool,
) -> None:
    fields = {"depth": {"keep": False}, "peak": {"derive": "peak", "from": "depth"}}
    study = {"cells": 1, "steps": 1, "time": {"times": [10]}, "fields": fields}
    cluster = make_cluster(study | ONE_RANK).up()
    (tmp_path / "restart").mkdir()
    monkeypatch.setenv("QUORRA_RESTART_DIR", str(tmp_path / "restart"))
    first = quorra.attach([0], dir=cluster.dir, run=0)
    if gave_its_end:
        first.ends_at("depth", 10)
    first.send_at("depth", 10, [1])
    first.abandon("its node was lost")

    with quorra.attach([0], dir=cluster.dir, run=0) as run:
        run.ends_at("depth", time)
        run.send_at("depth", time, [1])
    assert counted_runs(cluster) == [0]
