"""docs/guide/results.md: a window of a grid has the numbers that the whole maps have there."""

import tracemalloc
from typing import Any, Iterator

import numpy as np
import pytest
import xarray
from osgeo import gdal

import quorra
from quorra._lazy import LazyArray, Selection, with_cell_ids
from support.cluster import Cluster, MakeCluster
from support.exports import export
from support.open_bugs import is_open
from support.viewer import Viewer

NX, NY, RUNS = 5000, 14, 5  # rows so long that each would be a read of its own
STUDY: dict[str, Any] = {
    "cells": NX * NY,
    "steps": 2,
    "percentiles": [50, 95],
    "gauges": [3],
    "mesh": {"shape": [NX, NY], "origin": [-100, 40], "spacing": [2, 5]},
    "fields": {
        "depth": {"outside": 0, "absolute_error": 0.01, "keep_values": True},
        "speed": {"outside": 0, "precision": "float64"},
        "volume": {"total": "depth"},
    },
}
X, Y = (-61, -20), (52.5, 99)  # two of which are on centres
OPTION = "--window", f"{X[0]},{Y[0]},{X[1]},{Y[1]}"
IDS = np.arange(NX * NY).reshape(NY, NX)[2:12, 19:40]


def play(cluster: Cluster) -> Cluster:
    for run in range(RUNS):
        ids = np.arange(NX * NY).reshape(NY, NX)[run : run + 9, 3 * run : 3 * run + 30].ravel()
        with quorra.attach(ids, dir=cluster.dir, run=run) as attempt:
            for step, name in np.broadcast([[0], [1]], ["depth", "speed"]):
                values = np.random.default_rng([run, step]).uniform(1, 2, ids.size)
                attempt.send(name, step, values)
    return cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("windows"), STUDY) as one:
        yield play(one.up())


@pytest.fixture(scope="module")
def expected(cluster: Cluster) -> xarray.Dataset:
    return quorra.open(cluster.dir).load().isel(cell=IDS.ravel())


def test_python_reads_a_window(cluster: Cluster, expected: xarray.Dataset) -> None:
    maps = quorra.open(cluster.dir)
    part = quorra.window(maps, X, Y)
    assert part.grid_shape.tolist() == [21, 10] and maps.grid_shape.tolist() == [NX, NY]
    assert quorra.window(part, y=(60, 70)).cell.values.tolist() == IDS[2:4].ravel().tolist()
    xarray.testing.assert_equal(part, expected)
    ragged = IDS[IDS % 3 > 0][::-1]
    xarray.testing.assert_equal(maps.sel(cell=ragged), expected.sel(cell=ragged))
    assert "grid_shape" not in quorra.window(maps.sel(cell=ragged), X, Y).attrs
    with pytest.raises(quorra.QuorraError, match="no cell's centre lies within"):
        quorra.window(maps, X, Y[::-1])


def test_a_stopped_study_has_a_small_file_with_the_same_window(
    make_cluster: MakeCluster, expected: xarray.Dataset
) -> None:
    stopped = play(make_cluster(STUDY).up())
    stopped.quorra("export")
    stopped.down()
    xarray.testing.assert_equal(quorra.window(quorra.open(stopped.dir), X, Y), expected)
    with xarray.open_dataset(stopped.dir / "maps.nc") as plain:
        assert (stopped.dir / "maps.nc").stat().st_size < plain.nbytes / 10
        assert plain.depth.encoding["fletcher32"]
        np.testing.assert_array_equal(plain.cell, np.arange(NX * NY))


def test_the_api_gives_a_box_of_kept_values(cluster: Cluster, expected: xarray.Dataset) -> None:
    header, values = Viewer(cluster).framed("/v1/values/depth?box=19:40,2:12")
    served = np.frombuffer(values, "f4").reshape(header["shape"])
    np.testing.assert_array_equal(served, expected.depth_values)
    assert Viewer(cluster).framed("/v1/values/depth?box=19:40,2:2")[0]["shape"] == [RUNS, 2, 0]


def test_netcdf_holds_a_window(cluster: Cluster, expected: xarray.Dataset) -> None:
    with xarray.open_dataset(export(cluster, "part.nc", *OPTION)) as part:
        xarray.testing.assert_equal(part, expected)
        assert part.grid_shape.tolist() == [21, 10] and "made_from" not in part.attrs


@pytest.mark.parametrize("name, flags", [("part.tif", []), ("gis.nc", ["--gis"])])
def test_a_raster_holds_a_window_in_its_place(
    cluster: Cluster, expected: xarray.Dataset, name: str, flags: list[str]
) -> None:
    file = export(cluster, name, *OPTION, *flags, "--map", "depth_p95_upper")
    raster = gdal.Open(f'NETCDF:"{file}":depth_p95_upper' if flags else file)
    assert raster.GetGeoTransform() == (-62, 2, 0, 100, 0, -5)
    right = expected.depth_upper.sel(percentile=95).values.reshape(2, *IDS.shape)
    np.testing.assert_array_equal(raster.ReadAsArray()[:, ::-1], right)


@pytest.mark.parametrize(
    "name, options, words",
    [
        ("a.tif", ["--window", "1,2,3"], "takes four numbers"),
        ("a.tif", ["--window", "3,50,1,60"], "takes four numbers"),
        ("a.tif", ["--window", "0,nan,9,60"], "takes four numbers"),
        ("a.tif", ["--window", "0,0,9,39"], "the grid's is from 40 to 110"),
        ("a.nc", [*OPTION, "--field", "volume"], "on a grid of two axes"),
        ("a.csv", OPTION, "has only the gauges"),
        ("study/maps.nc", OPTION, "holds every cell"),
    ],
)
def test_a_mistaken_window_is_refused(
    cluster: Cluster, name: str, options: list[str], words: str
) -> None:
    assert words in cluster.quorra("export", cluster.home / name, *options, check=False).stderr
    assert not (cluster.home / name).exists()


def test_a_selection_never_lists_the_whole_domain() -> None:
    cells = 10**15  # whose ids no machine could hold
    depth = xarray.Variable("cell", Selection(LazyArray((cells,), "i8", lambda ids: 2 * ids)))
    maps = with_cell_ids(xarray.Dataset({"depth": depth}), [("cell", cells, {})])
    assert maps.depth.sel(cell=cells - 1).item() == 2 * cells - 2
    assert maps.sel(cell=[9, 4]).depth.values.tolist() == [18, 8]
    backwards = maps.isel(cell=slice(None, None, -3)).isel(cell=[-1, 1])
    assert (
        backwards.depth.values.tolist()
        == (2 * backwards.cell).values.tolist()
        == [0, 2 * cells - 8]
    )


@is_open("a dataset's display makes the number of every cell")
def test_displaying_a_dataset_takes_no_memory_for_each_cell(make_cluster: MakeCluster) -> None:
    fields = {"depth": {"absolute_error": 0.01, "outside": 0, "wet_share": 0.001}}
    cluster = make_cluster({"cells": 10_000_000, "steps": 1, "fields": fields}).up()
    with quorra.open(cluster.dir) as maps:
        tracemalloc.start()
        try:
            assert repr(maps) and maps._repr_html_()
            assert tracemalloc.get_traced_memory()[1] < 40e6
        finally:
            tracemalloc.stop()
