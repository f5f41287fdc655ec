"""The stated error holds for the runs that counted, whatever became of the others."""

import math
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import Cluster
from support.given_values import SERVER, give_solver, saved, send_runs
from support.studies import HOST
from support.synthetic import Ensemble

STATED = {1: 0.4, 5: 1.0, 50: 2.0, 95: 1.0, 99: 0.4}  # the points of error = 2


def misses(maps, values) -> dict:
    """The worst real rank error, in points, of each percentile that is beyond its stated error."""
    counted = values[maps["run"].values].astype("f4")
    found = {}
    for percentile, allowed in STATED.items():
        estimate = maps["depth"].sel(percentile=percentile).values.reshape(counted.shape[1:])
        below, up_to = 100 * (counted < estimate).mean(0), 100 * (counted <= estimate).mean(0)
        worst = max((below - percentile).max(), (percentile - up_to).max())
        if worst > allowed + 1e-6:
            found[percentile] = round(float(worst), 2)
    return found


@pytest.mark.parametrize(
    "failed",
    [0, 40],
    ids=["control_none_fail", "a_tenth_fail"],
)
def test_the_stated_error_holds_although_runs_fail(make_cluster, failed):
    values = np.random.default_rng(1).normal(size=(400, 2, 4096)).astype("f4")
    launches = {"count": 400, "concurrency": 8, "order": "shuffled"}
    changes = {"cells": 4096, "steps": 2, "error": 2, "runs": launches, "server": SERVER}
    cluster = make_cluster(changes).up()
    if failed:
        cluster.quorra("cancel", *range(failed))
    send_runs(cluster, values, range(failed, 400))

    cluster.quorra("export")

    assert misses(saved(cluster), values) == {}


@pytest.mark.parametrize(
    "crashing",
    [0, 0.35],
    ids=["control_none_crash", "largest_crash"],
)
def test_the_stated_error_holds_after_retry_failed(make_cluster, crashing):
    runs, cells = 500, 256
    random = np.random.default_rng(1)
    flood = random.uniform(size=runs)
    values = flood[:, None, None] + 0.01 * random.normal(size=(runs, 1, cells))
    launches = {"count": runs, "concurrency": 16, "max_attempts": 1, "stop_early": False}
    cluster = make_cluster({"cells": cells, "steps": 1, "error": 2, "runs": launches})
    cluster.revise({"server": SERVER})
    give_solver(cluster, values)
    (cluster.home / "crash").mkdir()
    for run in np.flatnonzero(flood > 1 - crashing):
        (cluster.home / "crash" / str(run)).touch()
    cluster.run(check=False)
    (cluster.home / "crash").rename(cluster.home / "mended")

    cluster.run("--retry-failed", "--same-model")

    maps = saved(cluster)
    assert maps.sizes["run"] == runs and misses(maps, values) == {}


def test_the_stated_error_holds_after_failed_runs_are_retried(tmp_path: Path) -> None:
    """The largest quarter of the floods diverge. The user mends the solver, and retries them."""
    runs, ensemble = 1500, Ensemble("spillway", cells=512, steps=4)
    steps, cells = (index.ravel() for index in np.indices((4, 512)))
    values = ensemble.values(range(runs), cells, steps).astype(np.float32)
    failing = np.argsort(values.mean(axis=1))[-runs // 4 :]
    solver = [str(HOST), *ensemble.arguments()]
    diverging = [*solver, "--fault=die", "--fault-runs", *map(str, failing)]
    launching = {"count": runs, "concurrency": 8, "max_attempts": 1, "stop_early": False}
    changes = {"cells": 512, "steps": 4, "error": 2, "runs": launching}
    with Cluster(tmp_path, changes) as study:
        study.revise({"runs": {"command": diverging}})
        study.run(check=False)
        study.revise({"runs": {"command": solver}})
        result = study.run("--retry-failed", "--same-model", check=False)
        maps = quorra.open(study.dir)
        assert len(maps["run"]) == runs
        errors = {}
        for percentile, allowed in {1: 0.4, 5: 1, 50: 2, 95: 1, 99: 0.4}.items():
            estimate = maps.depth.sel(percentile=percentile).values.ravel()
            below, up_to = (
                100 * np.mean(x, axis=0) for x in (values < estimate, values <= estimate)
            )
            error = np.maximum(below - percentile, percentile - up_to).max()
            if error > allowed + 100 / runs:
                errors[percentile] = round(error, 2)
        assert not errors and result.returncode == 0, f"rank errors in points: {errors}"


@pytest.mark.parametrize(
    "declared",
    [
        [250],
        [],
    ],
    ids=["control_declared", "undeclared"],
)
def test_the_stated_error_holds_after_an_extension(make_cluster, declared):
    values = np.random.default_rng(1).normal(size=(250, 2, 2048)).astype("f4")
    launches = {"count": 200, "concurrency": 8, "order": "shuffled", "extensions": declared}
    changes = {"cells": 2048, "steps": 2, "error": 2, "runs": launches, "server": SERVER}
    cluster = make_cluster(changes).up()
    send_runs(cluster, values, range(200))

    cluster.quorra("extend", 250)
    send_runs(cluster, values, range(200, 250))

    cluster.quorra("export")
    assert misses(saved(cluster), values) == {}


def test_live_maps_keep_the_stated_error_if_the_largest_come_last(make_cluster):
    values = np.random.default_rng(1).uniform(size=(400, 1, 256)).astype("f4")
    values[240:] += 1  # the largest two in five come last, as after a retry
    launches = {"count": 400, "concurrency": 4, "order": "shuffled"}
    changes = {"cells": 256, "steps": 1, "error": 2, "runs": launches, "server": SERVER}
    cluster = make_cluster(changes).up()
    send_runs(cluster, values)

    with quorra.open(cluster.dir) as maps:
        assert maps.sizes["run"] == 400 and misses(maps, values) == {}
        assert ", ".join(f"{error:g} at p{p}" for p, error in STATED.items()) in maps.stated_error


def test_a_study_with_no_error_key_keeps_the_bounds_that_it_states(make_cluster):
    values = np.random.default_rng(1).lognormal(size=(200, 4, 4096)).astype("f4")
    cluster = make_cluster({"cells": 4096, "steps": 4, "runs": {"count": 200}, "server": SERVER})
    send_runs(cluster.up(), values)

    cluster.quorra("export")

    maps = saved(cluster)
    assert maps.sizes["run"] == 200 and "within its own bound, its rank error" in maps.stated_error
    for percentile in STATED:
        at = maps.sel(percentile=percentile)
        below, up_to = (values < at.depth.values).sum(0), (values <= at.depth.values).sum(0)
        target = 2 * percentile
        places_off = np.maximum(below + 1 - target, target - up_to)
        assert (places_off <= 200 * at.depth_rank_error.values + 1e-3).all(), percentile


@pytest.mark.parametrize("changes", [{}, {"error": 2}], ids=["bracketed", "stated"])
def test_the_estimate_is_within_its_bound_in_places(make_cluster, changes):
    runs, cells = 200, 4000
    cluster = make_cluster({"cells": cells, "steps": 1, "runs": {"count": runs}, **changes}).up()
    values = np.random.default_rng(1).lognormal(size=(runs, cells)).astype("f4")
    for run in range(runs):
        with quorra.attach(np.arange(cells), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, values[run])
    maps, ordered = quorra.open(cluster.dir).isel(step=0), np.sort(values, 0)
    outside = {}
    for p in maps.percentile.values:
        k, estimate = math.ceil(p * runs / 100) - 1, maps.depth.sel(percentile=p).values
        places = np.ceil(maps.depth_rank_error.sel(percentile=p).values * runs - 1e-3).astype(int)
        low, high = (
            ordered[np.clip(k + s * places, 0, runs - 1), np.arange(cells)] for s in (-1, 1)
        )
        outside[p] = int(((estimate < low) | (estimate > high)).sum())
    assert not any(outside.values()), f"cells outside their bound, by percentile: {outside}"
