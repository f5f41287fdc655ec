"""`--saltelli` gives total Sobol' indices from the kept values of a Saltelli design."""

import subprocess
from typing import Any

import numpy as np
import pandas
import pytest
from numpy.testing import assert_allclose
from osgeo import gdal

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster, merged
from support.given_values import ONE_RANK, csv, send_runs
from support.synthetic import Array

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

GROUPS, NAMES = 24, ["inflow", "roughness", "width"]
# From SALib 1.5.2's analyze.sobol, for the two wet cells of depths(design()).
SALIB: list[list[float]] = [[0.29284391, 0.39233981, 0.28877107], [0.76460621, 0.0, 0.13641094]]


def design(groups: int = GROUPS, second_order: bool = False, seed: int = 1) -> Array:
    """In the order of SALib's rows."""
    a, b = np.random.RandomState(seed).uniform(-np.pi, np.pi, (2, groups, 1, 3))
    one = np.eye(3, dtype=bool)
    rows = [a, np.where(one, b, a), *[np.where(one, a, b)] * second_order, b]
    return np.concatenate(rows, axis=1).reshape(-1, 3)


def ishigami(rows: Array) -> Any:
    x, y, z = rows.T
    return np.sin(x) + 7 * np.sin(y) ** 2 + 0.1 * z**4 * np.sin(x)


def depths(rows: Array) -> Any:
    """As [run][cell]. The last two are the same in every run."""
    cells = ishigami(rows) + 20, np.maximum(rows[:, 0] + rows[:, 2] / 2, 0), 0, 0.1
    return np.stack(np.broadcast_arrays(*cells), axis=1).astype("f4")


def jansen(values: Array) -> Any:
    """From [run][...], as [input][...]."""
    groups = values.reshape(-1, 5, *values.shape[1:]).astype(float)
    effects = ((groups[:, :1] - groups[:, 1:4]) ** 2).mean(axis=0) / 2
    return effects / groups[:, [0, 4]].var(axis=(0, 1))


def study(make_cluster: MakeCluster, rows: Array, more: Any = {}, **changes: Any) -> Cluster:
    fields = {
        "depth": {"keep_values": True},
        "rough": {"expression": "depth", "keep_values": True, "absolute_error": 0.05},
    }
    keys = {"cells": 4, "steps": 1, "mesh": {"shape": [2, 2]}, "fields": fields, **ONE_RANK}
    keys |= {"design": {"table": "runs.csv"}, "runs": {"count": len(rows)}}
    cluster = make_cluster(merged(keys, changes))
    (cluster.home / "runs.csv").write_text(csv(dict(zip(NAMES, rows.T)) | more))
    return cluster.up()


@pytest.mark.parametrize("second_order", [False, True])
def test_total_indices_are_salibs(make_cluster: MakeCluster, second_order: bool) -> None:
    rows = design(second_order=second_order)
    cluster = study(make_cluster, rows)
    send_runs(cluster, depths(rows), np.random.default_rng(1).permutation(len(rows)))
    maps = quorra.ask(cluster.dir, saltelli=True)
    assert maps.depth_inputs.values.tolist() == NAMES and "depth_sensitivity" not in maps
    exact, margin = maps.depth_total_sensitivity[:, 0], maps.depth_total_sensitivity_margin[:, 0]
    assert_allclose(exact[:, :2].T, SALIB, rtol=1e-6)
    assert np.isnan(exact[:, 2:]).all()
    for_rounding = maps.rough_total_sensitivity_margin.values.reshape(3, 4) - margin.values
    off = maps.rough_total_sensitivity.values.reshape(3, 4) - exact.values
    assert (np.abs(off[:, :2]) <= for_rounding[:, :2]).all()

    file = cluster.home / "width.tif"
    cluster.quorra("export", archive := cluster.home / "total.nc", "--saltelli")
    assert_allclose(quorra.open(archive).depth_total_sensitivity[:, 0], exact)
    chosen = "--map", "depth_width_total_sensitivity"
    subprocess.run([QUORRA, "export", "--from", archive, file, *chosen], check=True)
    assert_allclose(gdal.Open(str(file)).ReadAsArray()[::-1].ravel(), exact[2])
    cluster.quorra("export", file, "--saltelli", *chosen)
    assert_allclose(gdal.Open(str(file)).ReadAsArray()[::-1].ravel(), exact[2])
    file = cluster.home / "volume.csv"
    cluster.quorra("export", file, "--saltelli", "--total", "volume = depth")
    row = pandas.read_csv(file).iloc[0]
    found = [row[f"{name}_total_sensitivity"] for name in NAMES]
    assert_allclose(found, jansen(depths(design()).sum(axis=1, dtype=float)), rtol=1e-6)


def test_a_group_that_lacks_a_run_is_left_out_and_named(make_cluster: MakeCluster) -> None:
    rows = design()
    more = {"case": [f"c{run}" for run in range(len(rows))], "wide": rows[:, 2] > 0}
    cluster = study(make_cluster, rows, more, weights={"withdrawn": [7]})
    send_runs(cluster, depths(rows), range(32))
    with pytest.raises(quorra.BadInput, match="only 5 of the Saltelli design's 24 groups"):
        quorra.ask(cluster.dir, saltelli=True)
    send_runs(cluster, depths(rows), range(32, len(rows) - 1))
    maps = quorra.ask(cluster.dir, saltelli=True)
    assert maps.depth_inputs.values.tolist() == ["inflow", "roughness", "width_and_wide"]
    assert "22 of the design's 24 groups" in maps.warning and "such as run 7" in maps.warning
    assert "within its groups: case." in maps.warning
    whole = np.delete(depths(rows)[:-5, :2], range(5, 10), axis=0)
    assert_allclose(maps.depth_total_sensitivity[:, 0, :2], jansen(whole), rtol=1e-6)


def test_each_scenario_has_its_own_indices_and_dry_ground_has_none(
    make_cluster: MakeCluster,
) -> None:
    rows = design(8)
    values = np.stack([depths(rows), depths(rows[:, ::-1])], axis=1).reshape(-1, 4)
    values[values == 0] = -9999
    scenarios = {"low": {"levee": 0}, "high": {"levee": 2}}
    keys = {
        "fields": {"depth": {"missing": -9999, "keep_values": True}},
        "runs": {"count": len(values)},
    }
    cluster = study(make_cluster, rows, scenarios=scenarios, **keys)
    send_runs(cluster, values)
    found = quorra.ask(cluster.dir, saltelli=True, fields="depth").depth_total_sensitivity
    for first, name in enumerate(scenarios):
        assert_allclose(found.sel(scenario=name)[:, 0, 0], jansen(values[first::2, 0]), rtol=1e-6)
    assert np.isnan(found.isel(cell=1)).all()


def test_a_sorted_design_is_refused(make_cluster: MakeCluster) -> None:
    rows = design()
    cluster = study(make_cluster, rows[np.argsort(rows[:, 0])])
    with pytest.raises(quorra.BadInput, match="with none sorted or left out"):
        quorra.ask(cluster.dir, saltelli=True)


def test_the_margin_covers_the_true_index_about_as_often_as_it_says(
    make_cluster: MakeCluster,
) -> None:
    """Each cell has the values of another draw of the design."""
    groups, cells = 64, 1000
    values = np.stack([ishigami(design(groups, seed=cell)) for cell in range(cells)], axis=1)
    cluster = study(make_cluster, design(groups), cells=cells, mesh={"shape": [cells, 1]})
    send_runs(cluster, values)
    maps = quorra.ask(cluster.dir, saltelli=True, fields="depth").squeeze()
    off = np.abs(maps.depth_total_sensitivity - np.array([[0.5576], [0.4424], [0.2437]]))
    covered = (off <= maps.depth_total_sensitivity_margin).mean("cell")
    assert (covered > 0.9).all() and (covered < 0.995).all()
