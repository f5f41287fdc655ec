"""docs/guide/results.md: mesh.file may be any file that the feed reads."""

from pathlib import Path
from typing import Any, Callable

import h5py
import meshio
import numpy as np
import pytest
import xarray
from osgeo import gdal

import quorra
from quorra.feed.mesh_file import _chosen
from quorra.feed.meshes import Sought
from support.cluster import QUORRA, MakeCluster
from support.exports import export
from support.flat_meshes import CORNER

LOCAL = np.array([(0, 0), (10, 0), (10, 10), (0, 10), (20, 0), (20, 10), (30, 5)], float)
POINTS = LOCAL + CORNER
TRIANGLES = np.array([(0, 1, 2), (0, 2, 3), (1, 4, 5), (1, 5, 2), (4, 6, 5)])
MIXED = np.array([(0, 1, 2, 3), (4, 6, 5, -1), (1, 4, 5, 2)])


def netcdf(file: Path, attributes: dict = {}, **variables: Any) -> None:
    xarray.Dataset(variables, attrs=attributes).to_netcdf(file, format="NETCDF3_64BIT")


def sww(file: Path) -> None:
    netcdf(
        file,
        {"xllcorner": CORNER[0], "yllcorner": CORNER[1]},
        x=("number_of_points", LOCAL[:, 0]),
        y=("number_of_points", LOCAL[:, 1]),
        volumes=(("number_of_volumes", "number_of_vertices"), TRIANGLES),
        stage_c=("number_of_volumes", np.arange(5.0)),
    )


def ugrid(file: Path, shifts: dict[str, float] = {"m": 0}) -> None:
    variables: dict[str, Any] = {}
    for m, shift in shifts.items():
        topology = {"face_node_connectivity": f"{m}_t", "node_coordinates": f"{m}_a {m}_b"}
        variables |= {
            m: ((), 0, topology | {"face_dimension": "face"}),
            f"{m}_a": ("node", POINTS[:, 0] + shift, {"units": "m"}),
            f"{m}_b": ("node", POINTS[:, 1]),
            f"{m}_t": (
                ("k", "face"),
                np.where(MIXED < 0, 99, MIXED + 1).T,
                {"start_index": 1, "_FillValue": 99},
            ),
        }
    netcdf(file, **variables)


def fvcom(file: Path) -> None:
    lists = {"lon": LOCAL[:, 0], "lat": LOCAL[:, 1], "x": POINTS[:, 0], "y": POINTS[:, 1]}
    nodes = {name: ("node", values) for name, values in lists.items()}
    netcdf(file, {}, nv=(("three", "nele"), TRIANGLES.T + 1), **nodes)


def contours(file: Path) -> None:
    x, y = (np.where(MIXED < 0, np.nan, axis[MIXED]) for axis in POINTS.T)
    netcdf(file, Mesh2DContour_x=(("n", "k"), x), Mesh2DContour_y=(("n", "k"), y))


def hec_ras(file: Path, system: bytes = b"SI Units", ghosts: int = 2) -> None:
    with h5py.File(file, "w") as out:
        out.attrs["Units System"] = system
        area = out.create_group("Geometry/2D Flow Areas/Town")
        area["Cells FacePoint Indexes"] = np.r_[MIXED, [(0, 1, -1, -1)] * ghosts]
        area["Cells Center Coordinate"] = POINTS[: 3 + ghosts] + 1
        area["FacePoints Coordinate"] = POINTS


def selafin(file: Path) -> None:
    integers = [1, 0, *CORNER, *[0] * 6], [5, 7, 3, 1], TRIANGLES + 1, [0] * 7
    records = [b" " * 80, np.array([1, 0], ">i4").tobytes(), b"BOTTOM".ljust(32)]
    records += [np.array(one, ">i4").tobytes() for one in integers]
    records += [one.astype(">f4").tobytes() for one in LOCAL.T]
    file.write_bytes(b"".join(one.join([len(one).to_bytes(4, "big")] * 2) for one in records))


def by_meshio(file: Path) -> None:
    blocks = [("quad", MIXED[:1]), ("triangle", MIXED[1:2, :3]), ("quad", MIXED[2:])]
    meshio.Mesh(np.c_[POINTS, np.zeros(7)], blocks).write(file)


@pytest.mark.parametrize("at_nodes", [False, True])
@pytest.mark.parametrize(
    "write, name, cells",
    [
        (sww, "a.sww", TRIANGLES),
        (ugrid, "a.nc", MIXED),
        (fvcom, "a.nc", TRIANGLES),
        (contours, "a.nc", MIXED),
        (hec_ras, "a.p01.hdf", MIXED),
        (selafin, "geo", TRIANGLES),
        (by_meshio, "a.vtk", MIXED),
        (by_meshio, "a.xdmf", MIXED),
    ],
)
def test_each_format_gives_its_cells_in_order(
    tmp_path: Path, write: Callable, name: str, cells: Any, at_nodes: bool
) -> None:
    write(tmp_path / name)
    nodes = (cells >= 0).sum() if write is contours else len(POINTS)
    mesh = _chosen(tmp_path / name, Sought(nodes if at_nodes else len(cells), at_nodes, "m"))
    (tmp_path / "a.vtu").write_bytes(mesh.as_vtu())
    read = meshio.read(tmp_path / "a.vtu")
    seen = [read.points[cell, :2].tolist() for block in read.cells for cell in block.data]
    assert seen == [POINTS[cell[cell >= 0]].tolist() for cell in cells]


@pytest.mark.parametrize(
    "write, sought, message",
    [
        (sww, Sought(6, False, "m"), "has 6 cells, but volumes has 5 cells and 7 nodes"),
        (lambda file: hec_ras(file, b"US Customary"), Sought(3, False, "m"), "are in ft"),
        (ugrid, Sought(3, False, "degrees"), "are in m"),
        (lambda file: ugrid(file, {"m": 0, "n": 5}), Sought(3, False, "m"), "several meshes"),
        (lambda file: netcdf(file, h=(("j", "i"), MIXED)), Sought(12, False, "m"), "neither"),
    ],
)
def test_a_mesh_in_doubt_is_refused(
    tmp_path: Path, write: Callable, sought: Sought, message: str
) -> None:
    write(tmp_path / "a")
    with pytest.raises(quorra.BadInput, match=message):
        _chosen(tmp_path / "a", sought)


def test_cells_centres_are_not_taken_for_as_many_corners(tmp_path: Path) -> None:
    hec_ras(tmp_path / "a")
    right = _chosen(tmp_path / "a", Sought(3, False, "m")).as_vtu()
    hec_ras(tmp_path / "b", ghosts=4)
    assert _chosen(tmp_path / "b", Sought(3, False, "m")).as_vtu() == right


def test_a_study_runs_from_the_solvers_file_and_then_needs_it_no_more(
    make_cluster: MakeCluster,
) -> None:
    feed = f"cp {{home}}/a.sww . && {QUORRA} feed --field depth=a.sww:stage_c"
    runs = {"count": 1, "command": ["sh", "-c", feed]}
    gauges = {"bridge": (CORNER + [12, 9]).tolist()}
    cluster = make_cluster(
        {"cells": 5, "steps": 1, "mesh": {"file": "a.sww"}, "gauges": gauges, "runs": runs}
    )
    sww(cluster.home / "a.sww")
    cluster.quorra("run", cluster.study_file)
    (cluster.home / "a.sww").unlink()
    cluster.environment["QUORRA_PYTHON"] = "false"
    maps = quorra.open(cluster.up().dir)
    np.testing.assert_allclose(np.c_[maps.cell_x, maps.cell_y], POINTS[TRIANGLES].mean(1), 1e-12)
    assert maps.depth_values_at_gauges.sel(gauge="bridge").item() == 3


def test_a_raster_comes_back_as_the_same_pixels(make_cluster: MakeCluster) -> None:
    feed = f"cp {{home}}/a.nc . && {QUORRA} feed --field depth=a.nc:h"
    runs = {"count": 1, "command": ["sh", "-c", feed]}
    cluster = make_cluster({"cells": 6, "steps": 1, "mesh": {"file": "a.nc"}, "runs": runs})
    depths = np.arange(6.0).reshape(2, 3)
    netcdf(cluster.home / "a.nc", h=(("y", "x"), depths), x=[1001.0, 1003, 1005], y=[907.5, 902.5])
    cluster.quorra("run", cluster.study_file)
    raster = gdal.Open(export(cluster, "a.tif", "--map=depth_max"))
    assert raster.GetGeoTransform() == (1000, 2, 0, 910, 0, -5)
    np.testing.assert_array_equal(raster.ReadAsArray(), depths)
