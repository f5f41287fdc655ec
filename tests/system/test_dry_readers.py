"""No reader computes with the number that stands for dry ground, or for never."""

import re
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster
from support.exports import export
from support.given_values import ONE_RANK, csv
from support.viewer import Viewer

KEPT: dict[str, Any] = {"keep_values": True}
ARRIVAL = KEPT | {"derive": "arrival_time", "from": "depth", "above": 0}


def counted(make_cluster: MakeCluster, keys: dict[str, Any], **sent: Any) -> Cluster:
    """Each field's values are [run][step][cell], and each run has the rate 0.01."""
    runs, steps, cells = np.shape(next(iter(sent.values())))
    study = {"cells": cells, "steps": steps, "runs": {"count": runs, "command": ["true"]}}
    cluster = make_cluster(ONE_RANK | study | {"mesh": {"shape": [cells, 1]}} | keys)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * runs}))
    cluster.up()
    for number in range(runs):
        with quorra.attach(np.arange(cells), dir=cluster.dir, run=number) as run:
            for step in range(steps):
                for name, values in sent.items():
                    run.send(name, step, values[number][step])
    return cluster


@pytest.mark.parametrize("keys", [{"missing": 0, "fill_value": -3.4028235e38}, {}])
def test_the_lowest_float_may_stand_for_dry_ground_as_it_is_printed(
    make_cluster: MakeCluster, keys: dict[str, Any]
) -> None:
    fields = {"depth": {"missing": -3.4028235e38} | keys, "volume": {"total": "depth"}}
    depth = np.array([[[1, 2, -3.4028235e38]]], np.float32)
    cluster = counted(make_cluster, {"fields": fields}, depth=depth)
    assert quorra.open(cluster.dir).volume_max.item() == 3


def test_a_run_may_end_with_its_fill_value(make_cluster: MakeCluster) -> None:
    depth = {"missing": 0, "fill_value": -9999, "after_end": -9999}
    cluster = make_cluster(ONE_RANK | {"cells": 1, "steps": 2, "fields": {"depth": depth}}).up()
    with quorra.attach([0], dir=cluster.dir, run=0) as run:
        run.ends_at("depth", 0)
        run.send("depth", 0, [1])
    assert quorra.open(cluster.dir).depth_max.values.ravel().tolist() == [1, 0]


def test_the_cells_outside_a_footprint_have_a_real_position(make_cluster: MakeCluster) -> None:
    fields = {"depth": {"outside": 0}, "load": {"total": "depth * sqrt(cell_y - 5e6)"}}
    mesh = {"shape": [4, 1], "origin": [0, 5e6], "spacing": [8, 8]}
    cluster = make_cluster(ONE_RANK | {"cells": 4, "steps": 1, "mesh": mesh, "fields": fields})
    with quorra.attach([1], dir=cluster.up().dir, run=0) as run:
        run.send("depth", 0, [3])
    assert quorra.open(cluster.dir).load_max.item() == 6


def test_no_name_and_no_derived_field_moves_a_freeboards_dry_ground(
    make_cluster: MakeCluster,
) -> None:
    fields: dict[str, Any] = {
        "level": {"missing": -9999},
        "crest": {"missing": -9999, "units": "m"},
    }
    fields |= {name: {"expression": "12 - level"} for name in ("room", "crest_above_level")}
    fields |= {"most": {"derive": "peak", "from": "room"}, "gap": {"expression": "crest - level"}}
    asked = make_cluster({"fields": fields})
    assert "opposite ends" in asked.quorra("up", asked.study_file, check=False).stderr

    fields["gap"]["low_is_worse"] = True
    fields["close"] = {"expression": "gap < 0.5"}
    sent = {"level": [[[13]], [[np.nan]]], "crest": [[[12]], [[12]]]}
    maps = quorra.open(counted(make_cluster, {"fields": fields}, **sent).dir)
    for name in "room", "crest_above_level", "gap":
        assert (maps[f"{name}_min"].item(), maps[f"{name}_max"].item()) == (-1, 9999), name
    assert maps.gap.sel(percentile=[5, 95]).values.ravel().tolist() == [-1, 9999]
    assert (maps.close_min.item(), maps.close_max.item()) == (0, 1)


def test_dry_ground_has_the_greatest_margin_and_the_least_speed(make_cluster: MakeCluster) -> None:
    right = {"x - sqrt(depth)": (18, 9999), "x - depth^2": (4, 9999), "x / depth": (-9999, 5)}
    texts = {f"e{i}": text for i, text in enumerate(right)}
    fields = {"depth": KEPT | {"missing": -9999}, "x": KEPT}
    fields |= {name: {"expression": text} for name, text in texts.items()}
    cluster = counted(make_cluster, {"fields": fields}, depth=[[[4]], [[np.nan]]], x=[[[20]]] * 2)
    asked = quorra.ask(cluster.dir, expressions={f"a{name}": text for name, text in texts.items()})
    for stem, maps in ("", quorra.open(cluster.dir)), ("a", asked):
        for name, text in texts.items():
            found = maps[f"{stem}{name}_min"].item(), maps[f"{stem}{name}_max"].item()
            assert found == right[text], text


@pytest.mark.parametrize("name, mark, worst", [("level", 9999, 2), ("arrival", -1, 1)])
def test_a_hazard_curve_ends_with_dry_ground(
    make_cluster: MakeCluster, name: str, mark: int, worst: int
) -> None:
    rates = {"return_periods": [100], "weights": {"table": "rates.csv", "columns": ["rate"]}}
    keys = rates | {"fields": {name: KEPT | {"missing": mark}}}
    cluster = counted(make_cluster, keys, **{name: [[[np.nan]], [[1]], [[2]]]})
    curve = quorra.hazard_curve(quorra.open(cluster.dir), name, cell=0)
    np.testing.assert_allclose(curve.rate.sel(level=[worst, 3 - worst, mark]), [0.01, 0.02, 0.03])


def test_never_stays_out_of_what_is_no_time(make_cluster: MakeCluster) -> None:
    fields = {"depth": {"missing": -9999}, "arrival": ARRIVAL}
    fields["peak"] = KEPT | {"derive": "peak", "from": "depth"}
    keys = {"fields": fields, "time": {"step": 1}}
    cluster = counted(make_cluster, keys, depth=[[[2, np.nan], [4, np.nan]]])
    with pytest.raises(quorra.BadInput, match="infinite"):
        quorra.ask(cluster.dir, expressions={"rise": "peak / arrival"})
    texts = {"rise": "peak / (arrival + 1)", "both": "peak + arrival"}
    answer = quorra.ask(cluster.dir, expressions=texts)
    for name in texts:
        assert answer[f"{name}_min"].values.ravel().tolist() == [4, -9999], name

    file = export(cluster, "flood.xmf", "--map", "arrival_p50")
    with h5py.File(file.replace(".xmf", ".h5")) as arrays:
        np.testing.assert_array_equal(arrays["maps/arrival_p50/0"], [0, np.nan])
    page = export(cluster, "page.html", "--expression", "room = 5 - peak", "--map", "room_p50")
    assert '"derived"' not in Path(page).read_text()  # by which the page would call a 0 dry


def test_convergence_has_no_distance_to_never(make_cluster: MakeCluster) -> None:
    depth = (np.arange(2)[:, None] >= np.arange(12)[:, None, None] % 3) * np.ones(3000)
    keys = {"fields": {"depth": {}, "arrival": ARRIVAL | {"keep_values": False}}}
    cluster = counted(make_cluster, keys | {"time": {"step": 1}}, depth=depth)
    assert not Viewer(cluster).json("/v1/convergence/arrival")["series"]


def test_a_tolerance_is_not_met_while_the_median_may_be_dry(make_cluster: MakeCluster) -> None:
    arrival = np.where(np.arange(40)[:, None, None] % 2, np.nan, np.full(400, 5.0))
    field = {"units": "min", "missing": -1, "tolerance": 10}
    keys = {"fields": {"arrival": field}, "percentiles": [50]}
    cluster = counted(make_cluster, keys, arrival=arrival)
    assert "does not meet" in quorra.open(cluster.dir).tolerance_verdict


def test_the_report_sees_the_cells_that_one_run_alone_floods(make_cluster: MakeCluster) -> None:
    depth = np.full((5, 1, 10), np.nan)
    depth[:, 0, 0], depth[3, 0, 1:] = np.arange(1, 6), 1
    cluster = counted(make_cluster, {"fields": {"depth": KEPT | {"missing": -9999}}}, depth=depth)
    cluster.run()
    assert re.search("set the maximum.*\n.*run 3 in 90%", (cluster.dir / "report.txt").read_text())


@pytest.mark.xfail(strict=True, reason="it has the form of q / depth, whose dry ground is lowest")
def test_a_travel_time_is_not_least_on_dry_ground(make_cluster: MakeCluster) -> None:
    fields = {"speed": {"missing": -9999}, "way": {}, "travel": {"expression": "way / speed"}}
    cluster = make_cluster(ONE_RANK | {"cells": 1, "steps": 1, "fields": fields})
    if "low_is_worse" in cluster.quorra("up", cluster.study_file, check=False).stderr:
        return
    with quorra.attach([0], dir=cluster.dir, run=0) as run:
        run.send("speed", 0, [np.nan])
        run.send("way", 0, [100])
    assert quorra.open(cluster.dir).travel_min.item() == 9999
