"""docs/guide/results.md: the exports, as GDAL, QGIS and meshio read them."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any, Iterator

import meshio
import numpy as np
import pytest
import xarray
from osgeo import gdal, osr

import quorra
from support.cluster import ROOT, Cluster, MakeCluster
from support.exports import export, in_qgis
from support.given_values import send_runs

gdal.UseExceptions()

GRID = {"shape": [30, 20], "origin": [452000, 206000], "spacing": [2, 5], "crs": "EPSG:27700"}
STUDY = {
    "cells": 600,
    "gauges": [7, 599],
    "mesh": GRID,
    "time": {"start": 1800, "step": 1800},
    "places": {"wall": {"cells": 3, "mesh": {"file": "wall.vtu", "crs": "EPSG:27700"}}},
    "fields": {
        "depth": {"units": "m"},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.9},
        "p": {"place": "wall", "steps": 2, "precision": "float64", "gauges": [1]},
    },
    "runs": {"count": 4000},
}
WALL_POINTS = np.array([(0, 0, 0), (1, 0, 0), (1, 1, 1), (0, 1, 1), (2, 0, 0), (2, 1, 1)], float)
WALL_FACES = [("quad", [[0, 1, 2, 3]]), ("triangle", [[1, 4, 2], [2, 5, 4]])]  # one is clockwise
DEPTHS = np.random.default_rng(0).uniform(0, 1, (50, 4, 600)).astype("f4")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("gis"), STUDY) as one:
        meshio.Mesh(WALL_POINTS, WALL_FACES).write(one.home / "wall.vtu")
        one.up()
        for run_id, depths in enumerate(DEPTHS):
            with quorra.attach(np.arange(600), dir=one.dir, run=run_id) as run:
                for step in range(4):
                    run.send("depth", step, depths[step])
                for step in range(2):
                    run.send("p", step, 5e5 * depths[step, :3])
        yield one


def never_as_nan(values: xarray.DataArray) -> Any:
    return values.where(np.isfinite(values)).values


def check_raster(raster: Any, band: int, expected: Any) -> None:
    assert raster.GetGeoTransform() == (452000, 2, 0, 206100, 0, -5)
    assert raster.GetSpatialRef().GetAuthorityCode(None) == "27700"
    seen = raster.GetRasterBand(band).ReadAsArray()
    np.testing.assert_array_equal(seen[::-1], np.asarray(expected).reshape(20, 30))


def test_gdal_puts_each_cell_of_a_geotiff_in_its_place(cluster: Cluster) -> None:
    maps, raster = quorra.open(cluster.dir), gdal.Open(export(cluster, "maps.tif"))
    bands = {raster.GetRasterBand(i + 1).GetDescription(): i + 1 for i in range(raster.RasterCount)}
    assert len(bands) == 22 * (4 + 1)
    check_raster(raster, bands["depth_p95_upper at 5400 s"], maps.depth_upper[3, 2])
    check_raster(raster, bands["arrival_p5"], never_as_nan(maps.arrival[1]))
    check_raster(raster, bands["arrival_p50"], never_as_nan(maps.arrival[2]))
    assert np.isinf(maps.arrival[2]).any() and np.isnan(raster.GetRasterBand(1).GetNoDataValue())
    assert raster.GetMetadata()["run"].split() == [str(run) for run in range(50)]

    one = gdal.Open(export(cluster, "one.tif", "--field=depth", "--percentile=99", "--step=3"))
    assert (one.RasterCount, one.GetRasterBand(1).GetUnitType()) == (6, "m")
    check_raster(one, 1, maps.depth[4, 3])


def test_maps_are_chosen_by_name_in_every_flat_format(cluster: Cluster) -> None:
    maps, chosen = quorra.open(cluster.dir), ["--map=depth_p9?_upper,arrival_min", "--step=2"]
    names = ["arrival_min", "depth_p95_upper", "depth_p99_upper"]
    raster = gdal.Open(export(cluster, "few.tif", *chosen))
    bands = (raster.GetRasterBand(i + 1) for i in range(raster.RasterCount))
    assert [band.GetDescription().split()[0] for band in bands] == names
    check_raster(raster, 3, maps.depth_upper[4, 2])
    grid = gdal.Open(f'NETCDF:"{export(cluster, "few.nc", "--gis", *chosen)}":depth_p95_upper')
    check_raster(grid, 1, maps.depth_upper[3, 2])
    assert sorted(meshio.read(export(cluster, "few.xdmf", *chosen)).cell_data) == names


def test_gdal_reads_a_grid_in_netcdf_as_a_grid(cluster: Cluster) -> None:
    raster = gdal.Open(f'NETCDF:"{export(cluster, "grid.nc", "--gis")}":depth_p95')
    check_raster(raster, 2, quorra.open(cluster.dir).depth[3, 1])


@pytest.mark.parametrize("columns, rows", [(17_000, 9), (300, 500)])
def test_a_grid_of_several_blocks_has_each_cell_in_its_place(
    make_cluster: MakeCluster, columns: int, rows: int
) -> None:
    """The first grid's blocks begin and end within rows, and the second's at their ends."""
    values = np.arange(4 * rows * columns, dtype="f4").reshape(4, rows, columns)
    cluster = make_cluster({"cells": columns * rows, "mesh": {"shape": [columns, rows]}}).up()
    with quorra.attach(np.arange(columns * rows), dir=cluster.dir, run=0) as run:
        for step in range(4):
            run.send("depth", step, values[step].ravel())
    with xarray.open_dataset(export(cluster, "a.nc", "--gis")) as grid:
        np.testing.assert_array_equal(grid.depth_p95, values)
    first_bands = gdal.Open(export(cluster, "a.tif")).ReadAsArray(band_list=[1, 2, 3, 4])
    np.testing.assert_array_equal(first_bands[:, ::-1], values)


@pytest.mark.parametrize("code, units, as_wkt", [(4326, "degrees", False), (2056, "m", True)])
def test_reference_system_may_be_geographic_or_text(
    make_cluster: MakeCluster, code: int, units: str, as_wkt: bool
) -> None:
    system = osr.SpatialReference()
    system.ImportFromEPSG(code)
    crs = system.ExportToWkt() if as_wkt else f"EPSG:{code}"
    cluster = make_cluster({"mesh": {"shape": [50, 20], "units": units, "crs": crs}}).up()
    for name in export(cluster, "a.tif"), f'NETCDF:"{export(cluster, "a.nc", "--gis")}":depth_max':
        seen = gdal.Open(name).GetSpatialRef()
        assert seen.IsSame(system, ["IGNORE_DATA_AXIS_TO_SRS_AXIS_MAPPING=YES"]), name


def test_qgis_reads_a_patch_as_ugrid(cluster: Cluster) -> None:
    seen = in_qgis(export(cluster, "wall.nc", "--gis", "--field=p"))
    assert seen["crs"] == "EPSG:27700" and seen["nodes"] == WALL_POINTS[:, :2].tolist()
    assert seen["faces"] == [[0, 1, 2, 3], [1, 4, 2], [4, 5, 2]]
    np.testing.assert_array_equal(seen["groups"]["p_p95"]["values"], quorra.open(cluster.dir).p[3])


def test_qgis_takes_no_map_for_half_of_a_vector(make_cluster: MakeCluster) -> None:
    names = ["direction", "wave_from_direction", "speed_magnitude", "u_x_", "u_y_"]
    study = {"cells": 3, "steps": 1, "mesh": {"file": "wall.vtu"}, "percentiles": [50]}
    cluster = make_cluster(study | {"fields": {name: {} for name in names}})
    meshio.Mesh(WALL_POINTS, WALL_FACES).write(cluster.home / "wall.vtu")
    with quorra.attach(np.arange(3), dir=cluster.up().dir, run=0) as run:
        for value, name in enumerate(names):
            run.send(name, 0, np.full(3, float(value)))
    groups = in_qgis(export(cluster, "flow.nc", "--gis"))["groups"]
    assert [groups[f"{name}_p50"]["values"] for name in names] == [[[i] * 3] for i in range(5)]


def test_meshio_reads_xdmf(cluster: Cluster) -> None:
    maps = quorra.open(cluster.dir)
    with meshio.xdmf.TimeSeriesReader(export(cluster, "series.xdmf")) as reader:
        points, (cells,) = reader.read_points_cells()
        time, _, arrays = reader.read_data(2)
    np.testing.assert_array_equal(points[cells.data].mean(axis=1).T[:2], [maps.cell_x, maps.cell_y])
    assert time == 5400
    np.testing.assert_array_equal(arrays["depth_p95"][0], maps.depth[3, 2])
    reached = maps.arrival[2].where(np.isfinite)  # "never" is no data, as in a raster
    np.testing.assert_array_equal(arrays["arrival_p50"][0], reached)

    wall = meshio.read(export(cluster, "wall.xdmf", "--field=p", "--step=1"))
    np.testing.assert_array_equal(np.concatenate(wall.cell_data["p_p5"]), maps.p[1, 1])


def test_a_file_of_one_step_says_which_and_its_time(cluster: Cluster) -> None:
    one = ["--field=depth", "--step=2"]
    tiff = gdal.Open(export(cluster, "when.tif", *one))
    for facts in (
        xarray.open_dataset(export(cluster, "when.nc", *one)).attrs,
        xarray.open_dataset(export(cluster, "when-gis.nc", "--gis", *one)).attrs,
        tiff.GetMetadata(),
    ):
        assert (facts["only_step"], facts["time_of_depth"]) == ("2", "5400 s")
    text = Path(export(cluster, "when.xmf", *one)).read_text()
    assert "only_step: 2" in text and "time_of_depth: 5400 s" in text


def test_gauges_are_exact_in_python_and_in_the_files(cluster: Cluster) -> None:
    live = quorra.open(cluster.dir)
    exact = np.percentile(DEPTHS, live.percentile, axis=0, method="inverted_cdf")
    assert not np.array_equal(live.depth[..., [7, 599]], exact[..., [7, 599]])
    saved = xarray.open_dataset(export(cluster, "all.nc"), decode_timedelta=False)
    xarray.testing.assert_equal(live, saved)
    assert list(live.gauge) == [7, 599] and np.isinf(live.arrival_at_gauges[-1]).all()
    np.testing.assert_array_equal(live.depth_at_gauges, exact[..., [7, 599]])
    np.testing.assert_array_equal(live.depth_at_gauges[1:, [3, 1], 1], exact[1:, [3, 1], 599])
    np.testing.assert_array_equal(live.p_at_gauges.sel(p_gauges=1), 5e5 * exact[:, :2, 1])
    step = xarray.open_dataset(export(cluster, "step.nc", "--gis", "--field=depth", "--step=2"))
    np.testing.assert_array_equal(step.depth_at_gauges, live.depth_at_gauges[:, 2])


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["x.tif", "--field=p"], "needs a grid of two axes"),
        (["x.xmf", "--field=p,depth"], "their places differ"),
        (["x.tif", "--map=depth_p97"], "no map is called depth_p97"),
        (["x.tif", "--map=depth_p97"], "nearest names are depth_p95, depth_p99, depth_p95_lower"),
        (["x.nc", "--map=depth_p95"], "Add --gis"),
        (["x.nc", "--step=4"], "steps of depth are 0 to 3"),
    ],
)
def test_export_that_cannot_be_made_is_refused(
    cluster: Cluster, tmp_path: Path, arguments: list[str], message: str
) -> None:
    done = cluster.quorra("export", tmp_path / arguments[0], *arguments[1:], check=False)
    assert done.returncode == 2 and message in done.stderr and not list(tmp_path.iterdir())


def test_nodes_without_cells_reach_paraview_as_points(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"steps": 1, "nodes": 3, "mesh": {"file": "probes.vtp"}})
    del cluster.study["cells"]
    cluster.revise({})
    (cluster.home / "probes.vtp").write_text(
        '<VTKFile type="PolyData"><PolyData><Piece NumberOfPoints="3"><Points>'
        '<DataArray type="Float64" NumberOfComponents="3" format="ascii">0 0 0 1 0 0 1 2 0'
        "</DataArray></Points></Piece></PolyData></VTKFile>"
    )
    send_runs(cluster.up(), np.array([[[4.0, 5.0, 6.0]]]))
    seen = meshio.read(export(cluster, "probes.xdmf"))
    assert seen.cells_dict["vertex"].tolist() == [[0], [1], [2]]
    assert seen.point_data["depth_p50"].tolist() == [4, 5, 6]
    refused = cluster.quorra("export", cluster.home / "gis.nc", "--gis", check=False)
    assert refused.returncode == 2 and "flat cells" in refused.stderr


def test_freefem_example_reaches_qgis_with_the_solvers_own_values(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster()
    shutil.copytree(ROOT / "examples" / "freefem", cluster.home, dirs_exist_ok=True)
    text = cluster.study_file.read_text().replace("count = 100", "count = 3")
    cluster.study_file.write_text(text.replace(' "--delete",', ""))
    cluster.environment["FF_LOADPATH"] = os.environ.get("FF_LOADPATH", "/usr/lib/freefem++")
    mesh = ["FreeFem++-nw", "-v", "0", "mesh.edp"]
    subprocess.run(mesh, cwd=cluster.home, env=cluster.environment, check=True)
    cluster.quorra("run", cluster.study_file)
    seen = in_qgis(export(cluster, "breach.nc", "--gis"))

    def depth(run: int, step: int) -> Any:
        mesh = meshio.read(cluster.dir / f"runs/{run}/1/flood-{step}.vtu")
        return mesh.point_data["depth"].ravel().astype("f4")

    depths = np.array([[depth(run, step) for step in range(12)] for run in range(3)])
    groups = seen["groups"]
    assert seen["crs"] == "EPSG:27700"
    assert groups["depth_p50"]["hours"] == list(np.arange(1, 13) / 2)
    np.testing.assert_array_equal(groups["depth_p50"]["values"], np.median(depths, axis=0))
    np.testing.assert_array_equal(groups["peak_p99"]["values"][0], depths.max(axis=(0, 1)))
    reached = (depths > 0.1).any(axis=(0, 1))
    assert 0.2 < reached.mean() < 0.8
    np.testing.assert_array_equal(np.isfinite(groups["arrival_p1"]["values"][0]), reached)
