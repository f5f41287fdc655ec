"""Moments and sensitivity, from the study file to maps.nc."""

import json
import subprocess

import numpy as np
import xarray

import quorra
from support.cluster import QUORRA, MakeCluster
from support.given_values import saved, send_runs
from support.reference import MOMENTS, exact_moments
from support.sensitivity import CELLS, STUDY, TRUE_SHARES, depths, play, send
from support.viewer import Viewer


def test_maps_give_the_true_shares_and_keep_their_bits_through_a_dead_run_and_a_crash(make_cluster):
    cluster = make_cluster(STUDY).up()
    play(cluster, range(100))
    try:
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=100) as doomed:
            doomed.send("depth", 0, np.full(CELLS, 1e30))
            raise InterruptedError
    except InterruptedError:
        pass
    play(cluster, range(100, 200))
    before = quorra.open(cluster.dir).load()

    cluster.kill_everything()
    cluster.up().quorra("export")
    cluster.quorra("export", cluster.home / "maps.xmf")

    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        xarray.testing.assert_equal(maps, before)
        for name in before.data_vars:
            assert maps[name].attrs.items() >= before[name].attrs.items(), name
    assert "depth_inflow_sensitivity_margin" in (cluster.home / "maps.xmf").read_text()
    assert "sensitivity_warning" not in before.attrs
    sent = depths(before.parameter_inflow.values, before.parameter_roughness.values)
    last = before.isel(step=1)
    for name, exact in zip(MOMENTS, exact_moments(sent[:, 1:])):
        estimate, margin = (last[f"depth_{name}{end}"].values[1:] for end in ("", "_margin"))
        assert np.all(np.abs(estimate - exact) <= margin) and np.allclose(
            estimate, exact, atol=0.01
        )
    shares, margins = last.depth_sensitivity.values, last.depth_sensitivity_margin.values
    assert (
        np.all(np.abs(shares - TRUE_SHARES)[:, 1:] <= margins[:, 1:])
        and margins[:, 1:].max() < 0.04
    )
    assert last.depth_inputs.values.tolist() == ["inflow", "roughness"]
    assert last.depth_main_input.values[[1, -1]].tolist() == [0, 1]
    assert last.depth_mean[0] == last.depth_sd[0] == 0 and np.isnan(shares[:, 0]).all()


def test_maps_say_when_runs_are_too_few_or_outstanding_and_when_inputs_are_dependent(
    make_cluster, tmp_path
):
    rows = (f"{run},{(run - 60) ** 2},{'ab'[run % 2]}\n" for run in range(120))
    table = tmp_path / "runs.csv"
    table.write_text("inflow,roughness,gate\n" + "".join(rows))
    changes = {"design": {"table": table}, "runs": {"count": 120}}
    cluster = make_cluster(
        {"cells": CELLS, "steps": 2, "fields": {"depth": {"sensitivity": True}}, **changes}
    ).up()

    def warning() -> str:
        return quorra.open(cluster.dir).attrs["sensitivity_warning"]

    assert "needs 38 runs, and 0 are counted" in warning()
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=119) as slow:
        play(cluster, range(60))
        assert "left out: 1, beside 60" in warning() and "not a fair sample of inflow" in warning()
        send(slow, 119, 59**2)
    play(cluster, range(60, 119))
    cluster.quorra("export")
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps.attrs["sensitivity_warning"] == warning()
    assert warning().startswith("inflow and roughness depend") and warning().count(".") == 1

    cluster.down()
    table.write_text(table.read_text() + "120,0,a\n")
    assert (
        "120 rows of design.table" in cluster.quorra("up", cluster.study_file, check=False).stderr
    )


def test_only_a_field_that_asks_for_them_pays_for_them_or_has_them(make_cluster):
    def plan(cluster):
        return json.loads(subprocess.check_output([QUORRA, "plan", cluster.study_file, "--json"]))

    cluster = make_cluster(STUDY)
    with_them = plan(cluster)
    cluster.revise({"fields": {"depth": {}}})
    without = plan(cluster)
    assert without["rank_moments_bytes"] == without["moments_log_bytes_per_run"] == 0
    assert with_them["rank_moments_bytes"] == CELLS * (68 + 2 * 24)
    extra = with_them["rank_state_bytes"] - without["rank_state_bytes"]
    assert extra == with_them["rank_moments_bytes"]

    status, answer = Viewer(cluster.up()).request("/v1/maps/depth?statistics=mean")
    assert status == 400 and b"needs `moments`" in answer


def test_a_field_may_have_both_a_sensitivity_and_a_change(make_cluster: MakeCluster) -> None:
    depth = {"sensitivity": True, "keep_values": True, "compare_with": "now"}
    scenarios = {"now": {"levee": 0}, "raised": {"levee": 1}}
    changes = {"fields": {"depth": depth}, "scenarios": scenarios, "runs": {"count": 80}}
    cluster = make_cluster(STUDY | changes)
    values = np.repeat(np.random.default_rng(1).integers(1, 99, (40, 2, CELLS)), 2, axis=0)
    values[1::2] += 3
    send_runs(cluster.up(), values.astype(float))
    cluster.quorra("export")
    maps, live = saved(cluster), quorra.open(cluster.dir)
    assert np.isfinite(maps.depth_sensitivity).all()
    for name in live.data_vars:
        np.testing.assert_array_equal(maps[name], live[name])
    assert (maps.depth_change.sel(scenario="raised") == 3).all()
