"""docs/guide/results.md: every export puts the maps at the right place and time, or is refused."""

from typing import Any

import meshio
import netCDF4
import numpy as np
import pyproj
import pytest
import xarray
from osgeo import gdal, osr

import quorra
from support.cluster import Cluster, MakeCluster
from support.exports import export, in_qgis
from support.given_values import send_runs

gdal.UseExceptions()

POINTS = np.array([(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0)], float)
SQUARE = [("triangle", [[0, 1, 2], [0, 2, 3]])]
SMALL = {"steps": 2, "server": {"ranks": 1, "coordinators": 1, "threads": 1}}


def on_a_square(make_cluster: MakeCluster, points: Any, mesh: Any, **more: Any) -> Cluster:
    cluster = make_cluster(SMALL | {"cells": 2, "mesh": {"file": "mesh.vtu"} | mesh} | more)
    meshio.Mesh(points, SQUARE).write(cluster.home / "mesh.vtu")
    return cluster.up()


def prj(code: str, dialect: str) -> str:
    return pyproj.CRS(code).to_wkt(dialect)


# A site's own datum, which only its shift puts on the earth.
SHIFTED = pyproj.CRS(
    "+proj=tmerc +lat_0=49 +lon_0=-2 +x_0=400000 +ellps=airy +towgs84=446,-125,542"
).to_wkt("WKT1_GDAL")


def longitude_and_latitude(crs: Any, x: float, y: float) -> Any:
    return pyproj.Transformer.from_crs(crs, 4326, always_xy=True).transform(x, y)


@pytest.mark.parametrize(
    "units, second_step",
    [
        ("hours since 2020-03-01T06:00:00Z", "2020-03-01T07:00"),
        ("h since 2020-03-01T00:30+05:30", "2020-02-29T20:00"),
        ("Minutes after 2020/3/1 6:15", "2020-03-01T06:16"),
        ("days since 20200301T060000-0800", "2020-03-02T14:00"),
    ],
)
def test_every_reader_takes_a_date_for_the_same_moment(
    make_cluster: MakeCluster, units: str, second_step: str
) -> None:
    cluster = on_a_square(make_cluster, POINTS, {}, time={"step": 1, "units": units})
    files = export(cluster, "all.nc"), export(cluster, "gis.nc", "--gis")
    assert in_qgis(files[1])["groups"]["depth_p50"]["dates"][1] == second_step
    assert xarray.decode_cf(quorra.open(cluster.dir)).time[1] == np.datetime64(second_step)
    for file in files:
        assert xarray.open_dataset(file).time[1] == np.datetime64(second_step)
        with netCDF4.Dataset(file) as raw:
            assert (
                netCDF4.num2date(raw["time"][1], raw["time"].units).isoformat()[:16] == second_step
            )
    export(cluster, "series.xmf")
    said = f'"time_units" Value="{netCDF4.Dataset(files[0])["time"].units}"'
    assert said in (cluster.home / "series.xmf").read_text()


def test_units_that_xarray_cannot_add_to_a_date_still_open(make_cluster: MakeCluster) -> None:
    clock = {"step": 1, "units": "weeks since 2020-03-01"}
    cluster = on_a_square(make_cluster, POINTS, {}, time=clock)
    assert xarray.open_dataset(export(cluster, "all.nc")).time.values.tolist() == [0, 1]
    seen = in_qgis(export(cluster, "gis.nc", "--gis"))
    assert seen["groups"]["depth_p50"]["dates"][1] == "2020-03-08T00:00"


@pytest.mark.parametrize(
    "changes, message",
    [
        ({"time": {"step": 1, "units": "hours since 01-03-2020"}}, "year-month-day"),
        ({"fields": {"h": {"time": {"step": 1, "units": "s since 1/3/20"}}}}, "year-month-day"),
        ({"mesh": {"shape": [50, 20], "crs": "EPSG:27799"}}, "no known system"),
        ({"mesh": {"shape": [50, 20], "crs": "EPSG:5701"}}, "no known system"),
        ({"mesh": {"shape": [50, 20], "crs": "PROJCS[oops"}}, "no known system"),
        ({"mesh": {"shape": [50, 20], "crs": "EPSG:4326", "units": "m"}}, "wrong place"),
        ({"mesh": {"shape": [50, 20], "crs": "EPSG:27700", "units": "degrees"}}, "wrong place"),
        ({"mesh": {"shape": [50, 20], "crs": "EPSG:27700", "units": "cells"}}, "wrong place"),
    ],
)
def test_what_could_misplace_the_maps_is_refused_at_once(
    make_cluster: MakeCluster, changes: Any, message: str
) -> None:
    cluster = make_cluster(changes)
    done = cluster.quorra("up", cluster.study_file, check=False)
    assert done.returncode == 2 and message in done.stderr and not cluster.dir.exists()


@pytest.mark.parametrize(
    "crs, units, origin, scale",
    [
        ("EPSG:27700", "m", [452000, 206000], 1),
        ("EPSG:27700", "km", [452, 206], 1000),
        ("EPSG:27700", "Feet", [1482000, 675000], 0.3048),
        ("EPSG:7405", "kilometers", [452, 206], 1000),  # with heights
        ("EPSG:2263", None, [990000, 200000], 1),  # in US survey feet
        ("EPSG:2263", "ft", [990000, 200000], 1),
        ("EPSG:2263", "m", [301000, 61000], 3937 / 1200),
        ("EPSG:2222", "m", [213000, 300000], 1 / 0.3048),
        ("EPSG:31467", "km", [3500, 5400], 1000),  # northing first
        ("EPSG:4326", None, [5, 50], 1),
        ("EPSG:4979", None, [5, 50], 1),  # with heights
        ("OGC:CRS84", None, [5, 50], 1),
        pytest.param(SHIFTED, "km", [452, 306], 1000, id="shifted"),
        ("ESRI:102003", "km", [100, 200], 1000),
        pytest.param(prj("EPSG:2263", "WKT1_ESRI"), "km", [301, 61], 3937 / 1.2, id="prj"),
    ],
)
def test_every_file_puts_a_grid_at_the_same_place_on_earth(
    make_cluster: MakeCluster, crs: str, units: Any, origin: list[int], scale: float
) -> None:
    mesh = {"shape": [3, 2], "origin": origin, "crs": crs} | ({"units": units} if units else {})
    cluster = make_cluster(SMALL | {"cells": 6, "mesh": mesh}).up()
    x, y = ((corner + 0.5) * scale for corner in origin)
    first_cell = pytest.approx(longitude_and_latitude(crs, x, y), abs=1e-7)  # a centimetre

    gis = export(cluster, "gis.nc", "--gis")
    for name in export(cluster, "a.tif"), f'NETCDF:"{gis}":depth_max':
        raster = gdal.Open(name)
        seen: osr.SpatialReference = raster.GetSpatialRef()
        centre = gdal.ApplyGeoTransform(raster.GetGeoTransform(), 0.5, 1.5)
        assert longitude_and_latitude(seen.ExportToWkt(), *centre) == first_cell, name
    raster = xarray.open_dataset(gis)
    system = pyproj.CRS.from_cf(raster[raster.depth_max.grid_mapping].attrs)
    assert longitude_and_latitude(system, raster.x[0].item(), raster.y[0].item()) == first_cell

    for maps in quorra.open(cluster.dir), xarray.open_dataset(export(cluster, "all.nc")):
        centre = maps.cell_x[0].item(), maps.cell_y[0].item()
        assert centre == (origin[0] + 0.5, origin[1] + 0.5)
        assert maps.cell_y.standard_name in ("latitude", "projection_y_coordinate")
        for system in pyproj.CRS.from_cf(maps.depth[maps.depth.grid_mapping].attrs), maps.crs:
            assert longitude_and_latitude(system, *centre) == first_cell


@pytest.mark.parametrize("crs", ["EPSG:27700", prj("EPSG:27700", "WKT1_GDAL")], ids=["code", "prj"])
def test_qgis_puts_a_mesh_in_kilometres_in_its_place(make_cluster: MakeCluster, crs: str) -> None:
    points = POINTS + [452, 206, 0]
    cluster = on_a_square(make_cluster, points, {"units": "km", "crs": crs})
    seen = in_qgis(export(cluster, "gis.nc", "--gis"))
    assert (seen["crs"], seen["nodes"]) == ("EPSG:27700", (1000 * points[:, :2]).tolist())


@pytest.mark.parametrize("shape", [[6, 1], [1, 6], [3, 2]], ids=str)
def test_gdal_places_a_raster_even_if_it_is_one_cell_across(
    make_cluster: MakeCluster, shape: list[int]
) -> None:
    crs = "\ufeff" + prj("EPSG:27700", "WKT1_ESRI") + "\r\n"  # as Windows saves it
    mesh = {"shape": shape, "origin": [452000, 206000], "spacing": [2, 5], "crs": crs}
    cluster = make_cluster(SMALL | {"cells": 6, "mesh": mesh}).up()
    send_runs(cluster, np.arange(12, dtype="f4").reshape(1, 2, 6))
    gis = export(cluster, "gis.nc", "--gis")
    first = xarray.open_dataset(gis).depth_max.sel(x=452001, y=206002.5)
    assert first.values.tolist() == [0, 6]
    raster = gdal.Open(f'NETCDF:"{gis}":depth_max')
    assert raster.GetGeoTransform() == (452000, 2, 0, 206000 + 5 * shape[1], 0, -5)
    assert raster.ReadAsArray()[0, ::-1].ravel().tolist() == list(range(6))


@pytest.mark.parametrize("code", [27700, 2263, 5070, 3035, 4326])
def test_a_reader_that_takes_no_wkt_finds_the_projection(
    make_cluster: MakeCluster, code: int
) -> None:
    mesh = {"shape": [3, 2], "crs": f"EPSG:{code}"}
    cluster = make_cluster(SMALL | {"cells": 6, "mesh": mesh}).up()
    raster = xarray.open_dataset(export(cluster, "gis.nc", "--gis"))
    said, expected = raster[raster.depth_max.grid_mapping].attrs, pyproj.CRS(code).to_cf()
    assert said["grid_mapping_name"] == expected["grid_mapping_name"]
    for name, value in expected.items():
        if not isinstance(value, str) and name != "inverse_flattening":
            assert said[name] == pytest.approx(value, rel=1e-12), name
