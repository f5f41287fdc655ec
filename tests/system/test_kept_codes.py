"""A field with `keep_values` and `absolute_error` keeps codes, which do all that kept values do.

Each test gives the same numbers to a second field, which keeps its exact values."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xarray

import quorra
from support.cluster import Cluster, MakeCluster, merged
from support.given_values import csv, saved, send_runs
from support.synthetic import Array
from support.viewer import Viewer
from system.test_absolute_error import ERROR, GAUGE, floods

RUNS, STEPS, CELLS = 170, 10, 3000
PLANES = "estimate,lower,upper,rank_error,confidence_lower,confidence_upper"
RATES = {"today": np.geomspace(0.01, 1e-4, RUNS), "wetter": np.geomspace(1e-4, 0.02, RUNS)}


def twins(changes: dict[str, Any], **keys: Any) -> dict[str, Any]:
    both = {"keep_values": True, "thresholds": [0.5], "gauges": [GAUGE], **keys}
    fields = {"depth": both | {"absolute_error": ERROR}, "exact": both | {"low_is_worse": False}}
    usual = {"cells": CELLS, "steps": STEPS, "fields": fields, "runs": {"count": RUNS}}
    return merged(usual | {"server": {"checkpoint_log_ratio": 0.05}}, changes)


def send_twice(cluster: Cluster, values: Array, runs: range) -> None:
    def send(run: int) -> None:
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
            for step, row in enumerate(values[run]):
                attempt.send("depth", step, row)
                attempt.send("exact", step, row)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(send, runs))


def compare(cluster: Cluster, in_units: str, others: str, error: float, **asked: Any) -> None:
    """Estimates in the field's units keep the error, and every interval holds the exact one."""
    api = Viewer(cluster)
    for statistics in filter(None, (in_units, others)):
        coded, exact = (
            api.maps(field, statistics=statistics, planes=PLANES, **asked)[1].astype(float)
            for field in ("depth", "exact")
        )
        right = exact[:, 0]
        assert not (coded[:, 1] > right).any() and not (coded[:, 2] < right).any()
        if statistics != in_units:
            continue
        np.testing.assert_array_equal(np.isnan(coded[:, 0]), np.isnan(right))
        for plane, most in enumerate([error, 2 * error, 2 * error]):
            np.testing.assert_allclose(coded[:, plane], exact[:, plane], rtol=2e-7, atol=most)
        assert not (coded[:, 4] > exact[:, 4] + 2e-4).any()
        assert not (coded[:, 5] < exact[:, 5] - 2e-4).any()


def check_values(maps: xarray.Dataset, values: Array, withdrawn: list[int]) -> None:
    right = values[maps.run.values].astype(float)
    right[np.isin(maps.run.values, withdrawn)] = np.nan
    kept = maps.depth_values.values
    np.testing.assert_allclose(kept, right, rtol=0, atol=ERROR)
    np.testing.assert_array_equal(kept == 0, right == 0)
    np.testing.assert_array_equal(kept[..., GAUGE], right[..., GAUGE])


def test_weights_and_withdrawn_runs_keep_the_error_through_a_crash_and_a_drain(
    make_cluster: MakeCluster,
) -> None:
    values = floods("float64")[:RUNS, :, :CELLS]
    weights = {"table": "rates.csv", "columns": list(RATES)}
    changes = {"weights": weights, "return_periods": [20], "server": {"ranks": 3}}
    cluster = make_cluster(twins(changes, precision="float64", moments=True))
    (cluster.home / "rates.csv").write_text(csv({"run": range(RUNS), **RATES}))
    send_twice(cluster.up(), values, range(160))
    cluster.wait_for(lambda _: any(cluster.dir.rglob("*.archive")), "an archive")
    cluster.kill_everything()
    send_twice(cluster.up(), values, range(160, RUNS))
    cluster.quorra("drain", "rank-0")

    ranked, others = "p5,p63.1,min,max,level:20", "exceed:0.7071,rate:0.7071,mean,sd,kurtosis"
    compare(cluster, ranked, others, ERROR, weights="wetter")
    cluster.revise({"weights": {"withdrawn": [7]}})
    cluster.quorra("reweight", cluster.study_file)
    compare(cluster, ranked + ",mean,sd", others, ERROR, steps="9,2,9", cells="3:2900:7")

    maps = quorra.open(cluster.dir)
    np.testing.assert_array_equal(maps.depth_rate, maps.exact_rate, "a listed threshold is exact")
    check_values(maps, values, [7])
    cluster.quorra("export")
    check_values(saved(cluster), values, [7])
    np.testing.assert_array_equal(saved(cluster).depth_level, maps.depth_level)


def test_a_change_from_the_baseline_is_within_twice_the_error(make_cluster: MakeCluster) -> None:
    values = floods()[:40, :, :CELLS]
    values[7] = values[9]  # a change of 1e20 would be rounded by more
    values[values == 0] = np.nan
    changes: dict[str, Any] = {"scenarios": {"low": {}, "high": {}}}
    cluster = make_cluster(twins(changes, compare_with="low", missing=-9999, units="m")).up()
    send_twice(cluster, values, range(40))
    compare(cluster, "p5,p50,max", "exceed:0.7071", ERROR, scenario="high")
    compare(cluster, "p5,p50,max", "exceed:0", 2 * ERROR, scenario="high", compare_with="low")


def test_the_codes_of_a_peak_take_under_a_third_of_its_values(make_cluster: MakeCluster) -> None:
    """Its neighbouring cells differ by up to a metre."""
    runs, cells = 200, 40_000
    random = np.random.default_rng(2)
    values = (1 + 4 * random.random((runs, 1)) + random.random((runs, cells))).astype("f4")
    changes = {"cells": cells, "steps": 1, "runs": {"count": runs}}
    study = twins(changes | {"server": {"ranks": 1}})
    del study["fields"]["exact"]
    cluster = make_cluster(study).up()
    send_runs(cluster, values)
    cluster.down()
    archived = sum(file.stat().st_size for file in cluster.dir.rglob("*.archive"))
    assert 0.5 < archived / values.size < 1.3
