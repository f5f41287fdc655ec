"""docs/guide/results.md: gauges, their hydrographs, and unlisted percentiles."""

import csv
import gc
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import Cluster, MakeCluster
from support.exports import export
from support.given_values import send_runs

DEPTHS = np.random.default_rng(0).uniform(0, 1, (40, 4, 1000)).astype("f4")
STUDY = {
    "gauges": [999, 7],
    "time": {"start": 0.1, "step": 0.1, "units": "h"},
    "fields": {
        "depth": {"units": "m"},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.9},
    },
    "runs": {"count": 4000},
}


def exact(percentiles: Any) -> Any:
    return np.percentile(DEPTHS, percentiles, axis=0, method="inverted_cdf")


def rows_of(cluster: Cluster, *options: str) -> list[dict[str, str]]:
    with open(export(cluster, "a.csv", *options), newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def test_a_gauge_gives_each_runs_hydrograph_and_their_bands(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY).up()
    assert {row["p50"] for row in rows_of(cluster)} == {""} and not rows_of(cluster, "--each-run")
    send_runs(cluster, DEPTHS, np.random.default_rng(1).permutation(40))
    bands, each = rows_of(cluster, "--percentile=5,97.5"), rows_of(cluster, "--each-run")
    assert (len(bands), len(each)) == (2 * 5, 2 * 5 * 40)
    assert (bands[0]["field"], bands[0]["p97.5"], bands[0]["runs"]) == ("arrival", "inf", "40")
    assert [row["time"] for row in bands[2:6]] == ["0.1", "0.2", "0.3", "0.4"]
    for row in bands[2:]:
        wanted = exact([5, 97.5])[:, int(row["step"]), int(row["id"])]
        assert [np.float32(row["p5"]), np.float32(row["p97.5"])] == [*wanted]
    for row in each[2 * 40 :]:
        assert np.float32(row["value"]) == DEPTHS[int(row["run"]), int(row["step"]), int(row["id"])]
    last = [row for row in each if row["step"] == "3"]
    assert rows_of(cluster, "--each-run", "--field=depth", "--step=3") == last

    live = quorra.open(cluster.dir)
    wanted = DEPTHS[live.run][..., [7, 999]].transpose(2, 0, 1)
    np.testing.assert_array_equal(live.depth_values_at_gauges[1, 5:9, 2], wanted[1, 5:9, 2])
    np.testing.assert_array_equal(live.load().depth_values_at_gauges, wanted)
    np.testing.assert_array_equal(np.isinf(live.arrival_values_at_gauges), wanted.max(2) <= 0.9)
    cluster.quorra("down")
    xarray.testing.assert_equal(live, quorra.open(cluster.dir))


def test_python_reads_percentiles_that_the_study_does_not_list(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = make_cluster(STUDY).up()
    send_runs(cluster, DEPTHS)
    live, wanted = quorra.open(cluster.dir, percentiles=[97.5, 30]).load(), exact([30, 97.5])
    assert (live.depth_lower <= wanted).all() and (wanted <= live.depth_upper).all()
    assert abs(live.depth.sel(percentile=30) - wanted[0]).mean() < 0.03
    np.testing.assert_array_equal(live.depth_at_gauges, wanted[..., [7, 999]])
    with pytest.raises(quorra.QuorraError, match="between 0 and 100"):
        quorra.open(cluster.dir, percentiles=101)

    cluster.quorra("down")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    depth = quorra.open(cluster.dir, percentiles=[30, 97.5]).depth
    gc.collect()
    assert [*tmp_path.glob("quorra-percentiles-*")]
    xarray.testing.assert_equal(depth, live.depth)
    del depth
    gc.collect()
    assert not [*tmp_path.glob("quorra-percentiles-*")]
    assert quorra.open(cluster.dir, percentiles=95).percentile.values.tolist() == [95]
