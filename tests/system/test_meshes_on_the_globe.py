"""A mesh in degrees may cross the seam of its longitudes, go round the world, or hold a pole."""

from pathlib import Path
from typing import Any

import meshio
import numpy as np
import pytest
import xarray
from osgeo import gdal, ogr

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster
from support.exports import export
from support.open_bugs import is_open
from system.test_feed_preview import preview
from system.test_solvers_meshes import netcdf

EAST, NORTH = {"units": "degrees_east"}, {"units": "degrees_north"}


def wrapped(longitudes: Any, west: float = -180) -> Any:
    return (longitudes - west) % 360 + west


def curved_grid(file: Path, x: Any, y: Any) -> None:
    values = np.arange(x.size, dtype=float).reshape(x.shape)
    axes = "j", "i"
    netcdf(file, h=(axes, values), lon=(axes, x, EAST), lat=(axes, y, NORTH))


def ugrid(file: Path, nodes: Any, faces: Any, values: Any, centres: Any = None) -> None:
    topology = {"face_node_connectivity": "t", "node_coordinates": "lon lat"}
    more: Any = {}
    if centres is not None:
        topology["face_coordinates"] = "clon clat"
        more = {"clon": ("face", centres[:, 0], EAST), "clat": ("face", centres[:, 1], NORTH)}
    at = "face" if len(values) == len(faces) else "node"
    netcdf(
        file,
        m=((), 0, topology),
        t=(("face", "k"), faces),
        lon=("node", nodes[:, 0], EAST),
        lat=("node", nodes[:, 1], NORTH),
        h=(at, np.asarray(values, float), {"mesh": "m", "location": at}),
        **more,
    )


def study_of(make_cluster: MakeCluster, count: int, at: str = "cells", **more: Any) -> Cluster:
    feed = f"cp {{home}}/a.nc . && {QUORRA} feed --field depth=a.nc:h"
    runs = {"count": 1, "max_attempts": 1, "command": ["sh", "-c", feed]}
    mesh = {"file": "a.nc", "crs": "EPSG:4326"}
    cluster = make_cluster({"cells": count, "steps": 1, "mesh": mesh, "runs": runs} | more)
    cluster.study[at] = cluster.study.pop("cells")
    cluster.revise({})
    return cluster


def pixels_at(cluster: Cluster, resolution: float, x: Any, y: Any) -> tuple[Any, Any]:
    """The values there, and the whole raster."""
    cluster.quorra("run", cluster.study_file)
    raster = gdal.Open(export(cluster, "a.tif", "--map=depth_max", f"--resolution={resolution}"))
    west, width, _, north, _, height = raster.GetGeoTransform()
    values = raster.ReadAsArray()
    rows, columns = (np.array(y) - north) / height, (np.array(x) - west) % 360 / width
    return values[rows.astype(int), columns.astype(int)], values


@pytest.mark.parametrize("seam, skew", [(180, 0), (180, 0.03), (0, 0.03)])
def test_a_curved_grid_across_the_seam_is_its_own_mesh(
    make_cluster: MakeCluster, seam: float, skew: float
) -> None:
    column, row = np.meshgrid(np.arange(8), np.arange(6))
    x, y = seam - 0.35 + 0.1 * column + skew * row, -17 + 0.1 * row
    cluster = study_of(make_cluster, 48)
    curved_grid(cluster.home / "a.nc", wrapped(x, seam - 360), y)
    found, raster = pixels_at(cluster, 0.02, x, y)
    assert found.ravel().tolist() == [*range(48)] and raster.shape[1] < 55


@pytest.mark.parametrize("size, pole", [(8, 1), (7, -1)], ids=["at a corner", "within a cell"])
def test_a_grid_round_a_pole_has_each_cell_in_its_place(
    make_cluster: MakeCluster, size: int, pole: int
) -> None:
    a, b = np.meshgrid(*[2 * (np.arange(size) - (size - 1) / 2)] * 2)
    x, y = np.degrees(np.arctan2(b, a)), pole * (90 - np.maximum(np.hypot(a, b), 1e-3))
    cluster = study_of(make_cluster, size**2, gauges={"ship": [-179, pole * 89.5]})
    curved_grid(cluster.home / "a.nc", x, y)
    found, raster = pixels_at(cluster, 0.25, wrapped(x + 0.1), y - pole * 0.01)
    assert found.ravel().tolist() == [*range(size**2)]
    assert np.isfinite(raster[::pole][:24]).all() and raster.shape[1] == 1440
    maps = xarray.load_dataset(cluster.dir / "maps.nc")
    assert maps.depth_values_at_gauges.item() == (27 if size == 8 else 24)
    assert (abs(wrapped(maps.cell_x.values - x.ravel()))[abs(y.ravel()) < 88] < 10).all()
    with quorra.open(cluster.up().dir) as live:
        assert np.allclose(live.cell_x.values, maps.cell_x.values)


@is_open("a cell's sides are drawn straight in longitude and latitude")
def test_a_cell_next_to_a_pole_has_its_shape(make_cluster: MakeCluster) -> None:
    def on_the_globe(a: Any, b: Any) -> tuple[Any, Any]:
        return np.degrees(np.arctan2(b, a)), 90 - np.hypot(a, b)

    a, b = np.meshgrid(*[2 * (np.arange(7) - 3.0)] * 2)
    x, y = on_the_globe(a, b)
    cluster = study_of(make_cluster, 49)
    curved_grid(cluster.home / "a.nc", x, np.minimum(y, 89.999))
    # Well within the east side of each cell, which is 1 from its centre.
    found, _ = pixels_at(cluster, 0.1, *on_the_globe(a + 0.7, b + 0.01))
    assert found.ravel().tolist() == [*range(49)]


def belt(west: float) -> tuple[Any, Any, Any]:
    """Round the equator, with the seam in the middle of a cell. Its nodes, faces and centres."""
    x, y = np.meshgrid(west + 5 + 10.0 * np.arange(36), [-10.0, 0, 10])
    ids = np.arange(108).reshape(3, 36)
    east = np.roll(ids, -1, 1)
    faces = np.stack([ids[:-1], east[:-1], east[1:], ids[1:]], -1).reshape(-1, 4)
    nodes = np.c_[x.ravel(), y.ravel()]
    return nodes, faces, nodes[:72] + 5


@pytest.mark.parametrize("west", [-180, 0])
def test_a_mesh_round_the_world_is_whole_at_its_seam(make_cluster: MakeCluster, west: int) -> None:
    cluster, (nodes, faces, centres) = study_of(make_cluster, 72), belt(west)
    ugrid(cluster.home / "a.nc", nodes, faces, np.arange(72), centres)
    found, raster = pixels_at(cluster, 1, centres[:, 0] + [[-3], [3]], [centres[:, 1]] * 2)
    assert found.tolist() == [[*range(72)]] * 2 and raster.shape == (20, 360)
    assert np.isfinite(raster).all()


def test_values_at_nodes_are_blended_across_the_seam(make_cluster: MakeCluster) -> None:
    cluster, (nodes, faces, _) = study_of(make_cluster, 108, "nodes"), belt(-180)
    ugrid(cluster.home / "a.nc", nodes, faces, 10 * (nodes[:, 0] == -175))
    found, _ = pixels_at(cluster, 1, [0.5, 177.5, -177.5, -170.5], [2.5] * 4)
    np.testing.assert_allclose(found, [0, 2.5, 7.5, 5.5])
    layer = (file := ogr.Open(export(cluster, "a.gpkg", "--map=depth_max", "--above=5"))).GetLayer()
    assert sum(one.geometry().Area() for one in layer) == pytest.approx(200) and file


@pytest.mark.parametrize("shift, counts", [(0, True), (-360, True), (20, False)])
def test_a_seam_does_not_loosen_the_check_of_the_mesh(
    tmp_path: Path, shift: float, counts: bool
) -> None:
    nodes, faces, centres = belt(-180)
    ugrid(tmp_path / "mesh.nc", nodes, faces, np.arange(72))
    ugrid(tmp_path / "a.nc", nodes, faces, np.arange(72), centres + [shift, 0])
    study = 'name = "a"\ncells = 72\nsteps = 1\nfields.h = {}\nruns.count = 1\n'
    study += 'mesh = {file = "mesh.nc", units = "degrees"}'
    done = preview(tmp_path, "--field=h=a.nc", study=study)
    assert (done.returncode == 0) == counts != ("not the study's" in done.stderr), done.stderr


@pytest.mark.parametrize("at", ["cells", "nodes"])
def test_no_cell_is_drawn_across_the_world(make_cluster: MakeCluster, page: Any, at: str) -> None:
    nodes, faces, centres = belt(-180)
    longitudes = wrapped((centres if at == "cells" else nodes)[:, 0])
    cluster = study_of(make_cluster, len(longitudes), at)
    ugrid(cluster.home / "a.nc", nodes, faces, longitudes)
    cluster.quorra("run", cluster.study_file)
    shown = meshio.read(export(cluster, "a.xmf", "--map=depth_max"))
    corners = shown.points[shown.cells[0].data, 0]
    assert (np.ptp(corners, axis=1) == 10).all()
    if at == "nodes":
        assert (shown.point_data["depth_max"] == wrapped(shown.points[:, 0])).all()
    page.open(Path(export(cluster, "a.html", "--map=depth_max")).as_uri())
    values = [page.point_at(x, 0.505).value for x in (0.2, 0.4, 0.6, 0.8)]
    assert (np.diff(values) > 50).all(), values
