"""docs/guide/mesh.md: gauges, their hydrographs, and unlisted percentiles."""

import csv
import gc
import tempfile
from pathlib import Path
from typing import Any

import h5py
import meshio
import numpy as np
import pytest
import xarray
from osgeo import ogr

import quorra
from support.cluster import Cluster, MakeCluster
from support.exports import export
from support.flat_meshes import CORNER, patchwork, study_of_one_run, triangles_round_an_island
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


def test_gauges_keep_their_names_in_every_output(make_cluster: MakeCluster) -> None:
    named = {"=1+1; =2": [3, 1], 'Brücke, "alt"': 40, "007": [99.9, 99]}
    grid = {"shape": [50, 20], "spacing": [2, 5]}
    cluster = make_cluster(STUDY | {"gauges": named, "mesh": grid})
    own = cluster.study["fields"]["arrival"] | {"gauges": {"a": 1, "b": 40, "c": 999}}
    cluster.revise({"fields": {"depth": {}, "arrival": own}})
    send_runs(cluster.up(), DEPTHS, range(2), at_once=1)
    live = quorra.open(cluster.dir).load()
    assert [*live.gauge] == [*named] and [*live.gauge_id] == [1, 40, 999]
    assert [*live.arrival_gauges] == [*"abc"]
    np.testing.assert_array_equal(live.depth_values_at_gauges.sel(gauge="007"), DEPTHS[:2, :, 999])
    xarray.testing.assert_equal(
        live, xarray.load_dataset(export(cluster, "a.nc"), decode_timedelta=False)
    )
    assert [*xarray.load_dataset(export(cluster, "b.nc", "--gis")).gauge] == [*named]
    with h5py.File(Path(export(cluster, "a.xmf")).with_suffix(".h5")) as arrays:
        assert [*arrays["depth_gauge_names"].asstr()] == [*named]
    rows = rows_of(cluster, "--field=depth", "--step=0")
    assert [row["gauge"] for row in rows] == ["'=1+1;' =2", 'Brücke, "alt"', "007"]

    for change, message in [
        ({"mesh": {"origin": [2, 0]}}, "no longer has at that point"),
        ({"gauges": {"007": [5, 5]}}, "its gauges are fixed"),
    ]:
        cluster.revise(change)
        assert message in cluster.quorra("up", cluster.study_file, check=False).stderr


@pytest.mark.parametrize("at", ["cells", "nodes"])
def test_a_point_names_the_cell_that_holds_it_or_its_nearest_node(
    make_cluster: MakeCluster, at: str
) -> None:
    mesh = patchwork() if at == "cells" else triangles_round_an_island()
    polygons, points = [*map(mesh.polygon, range(len(mesh.cells)))], {}
    for x, y in CORNER + np.random.default_rng(2).uniform(0, [100, 60], (60, 2)):
        point = ogr.CreateGeometryFromWkt(f"POINT ({x} {y})")
        for cell in np.flatnonzero([one.Contains(point) for one in polygons]):
            node = min(mesh.cells[cell], key=lambda one: np.hypot(*mesh.points[one] - [x, y]))
            points[str(cell if at == "cells" else node)] = [x, y]
    ids = np.arange(len(mesh.cells if at == "cells" else mesh.points), dtype=float)
    maps = quorra.open(study_of_one_run(make_cluster, mesh, at, [ids], gauges=points).dir)
    assert len(points) == maps.gauge.size > 30
    assert (maps.depth_values_at_gauges == maps.gauge.astype(float)).all()


def test_a_point_that_is_in_no_cell_is_refused(make_cluster: MakeCluster) -> None:
    flat = triangles_round_an_island().for_meshio()
    solid = meshio.Mesh(np.r_[np.eye(3), [(0, 0, 0)]], [("tetra", [[0, 1, 2, 3]])])
    for mesh, gauges, message in [
        (
            flat,
            {"island": (CORNER + [50, 30]).tolist()},
            "island is at [452050, 206030], which is in no cell",
        ),
        (flat, {"a": [1, 2, 3]}, "needs 2"),
        (
            solid,
            {"a": [0.3, 0.3, 0.3], "b": [0.4, 0.4, 0.4]},
            "b is at [0.4, 0.4, 0.4], which is in no",
        ),
        (solid, {"a": [0.3, 0.3, 0.3], "b": [0, 0, 1]}, 'b has the same id as "a"'),
    ]:
        cells = sum(map(len, mesh.cells))
        cluster = make_cluster({"cells": cells, "mesh": {"file": "a.vtu"}, "gauges": gauges})
        mesh.write(cluster.home / "a.vtu")
        done = cluster.quorra("up", cluster.study_file, check=False)
        assert done.returncode == 2 and message in done.stderr and not cluster.dir.exists()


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
