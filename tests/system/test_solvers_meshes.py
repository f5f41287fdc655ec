"""docs/guide/mesh.md: mesh.file may be any file that the feed reads."""

import tempfile
from pathlib import Path
from typing import Any, Callable

import h5py
import meshio
import numpy as np
import pytest
import vtk
import xarray
from osgeo import gdal

import quorra
from quorra.feed.mesh_file import chosen_mesh
from quorra.feed.meshes import Mesh, Sought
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


def read_back(mesh: Mesh, folder: Path) -> Any:
    (folder / "read.vtu").write_bytes(mesh.as_vtu())
    reader = vtk.vtkXMLUnstructuredGridReader()
    reader.SetFileName(str(folder / "read.vtu"))
    reader.Update()
    return reader.GetOutput()


def points_of(owner: Any) -> list:
    return [[*owner.GetPoints().GetPoint(i)[:2]] for i in range(owner.GetNumberOfPoints())]


def corners_of(mesh: Mesh, folder: Path) -> list:
    read = read_back(mesh, folder)
    return [points_of(read.GetCell(i)) for i in range(read.GetNumberOfCells())]


def partition(file: Path, cells: list[int], ghost_cells: Any = (), ghost_nodes: Any = ()) -> None:
    """Some of the triangles, whose nodes go backwards. `gid` has the ids of both."""
    nodes, corners = np.unique(-TRIANGLES[cells], return_inverse=True)
    meshio.Mesh(
        np.c_[POINTS[-nodes], 0 * nodes],
        [("triangle", corners.reshape(-1, 3))],
        {"gid": -nodes, "vtkGhostType": np.isin(-nodes, ghost_nodes).astype("u1")},
        {"gid": [cells], "vtkGhostType": [np.isin(cells, ghost_cells).astype("u1")]},
    ).write(file)


def partitions(file: Path) -> None:
    partition(file.with_name("p0.vtu"), [4, 2, 3], [3], [2])
    partition(file.with_name("p1.vtu"), [3, 2, 0, 1], [2], [1, 4, 5])
    arrays = '<PDataArray type="Int64" Name="gid"/><PDataArray type="UInt8" Name="vtkGhostType"/>'
    file.write_text(
        f"""<VTKFile type="PUnstructuredGrid"><PUnstructuredGrid GhostLevel="1">
<PPointData>{arrays}</PPointData><PCellData>{arrays}</PCellData>
<PPoints><PDataArray type="Float64" NumberOfComponents="3"/></PPoints>
<Piece Source="p0.vtu"/><Piece Source="p1.vtu"/></PUnstructuredGrid></VTKFile>"""
    )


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
    mesh = chosen_mesh(tmp_path / name, Sought(nodes if at_nodes else len(cells), at_nodes, "m"))
    assert corners_of(mesh, tmp_path) == [POINTS[cell[cell >= 0]].tolist() for cell in cells]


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
        chosen_mesh(tmp_path / "a", sought)


def test_cells_centres_are_not_taken_for_as_many_corners(tmp_path: Path) -> None:
    hec_ras(tmp_path / "a")
    right = chosen_mesh(tmp_path / "a", Sought(3, False, "m")).as_vtu()
    hec_ras(tmp_path / "b", ghosts=4)
    assert chosen_mesh(tmp_path / "b", Sought(3, False, "m")).as_vtu() == right


@pytest.mark.parametrize("at_nodes", [False, True])
@pytest.mark.parametrize("name", ["a.pvtu", "a.vtu", "a.xdmf"])
def test_a_partitioned_mesh_is_sorted_by_its_ids(tmp_path: Path, name: str, at_nodes: bool) -> None:
    file = tmp_path / name
    partitions(file) if name == "a.pvtu" else partition(file, [3, 4, 0, 2, 1])
    mesh = chosen_mesh(file, Sought(7 if at_nodes else 5, at_nodes, "m"), ids="gid")
    if at_nodes:
        assert points_of(read_back(mesh, tmp_path)) == POINTS.tolist()
    order: Any = sorted if at_nodes else list
    assert order(corners_of(mesh, tmp_path)) == order(POINTS[TRIANGLES].tolist())


def test_ghost_nodes_are_left_out_as_the_feed_leaves_them(tmp_path: Path) -> None:
    partitions(tmp_path / "a.pvtu")
    mesh = chosen_mesh(tmp_path / "a.pvtu", Sought(7, True, "m"))
    assert points_of(read_back(mesh, tmp_path)) == POINTS[[6, 5, 4, 1, 3, 2, 0]].tolist()
    assert corners_of(mesh, tmp_path) == POINTS[TRIANGLES[[4, 2, 3, 0, 1]]].tolist()


def test_a_vtk_mesh_is_read_whatever_temporary_name_is_drawn(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    by_meshio(tmp_path / "a.vtk")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(tempfile, "_get_candidate_names", lambda: iter(["name_"]))
    assert len(corners_of(chosen_mesh(tmp_path / "a.vtk", Sought(3, False, "m")), tmp_path)) == 3


@pytest.mark.parametrize("form", ["bounds", "x only", "edges", "corners", "each cell's corners"])
def test_a_stretched_raster_has_the_edges_that_its_file_gives(tmp_path: Path, form: str) -> None:
    xs = CORNER[0] + np.array([0.0, 2, 4, 40])
    ys = CORNER[1] + np.array([30.0, 15 if form == "x only" else 4, 0])
    x, y = (xs[1:] + xs[:-1]) / 2, (ys[1:] + ys[:-1]) / 2
    nodes, centres = np.meshgrid(xs, ys), np.meshgrid(x, y)
    given: dict[str, Any] = {"h": (("y", "x"), np.zeros((2, 3))), "x": x, "y": y}
    if form in ("bounds", "x only"):
        given |= {"x": ("x", x, {"bounds": "a"}), "a": (("x", "two"), np.c_[xs[:-1], xs[1:]])}
    if form == "bounds":
        given |= {"y": ("y", y, {"bounds": "b"}), "b": (("y", "two"), np.c_[ys[1:], ys[:-1]])}
    if form == "edges":
        given |= {"x_edge": xs, "y_edge": ys}
    for role, at, middles in zip("xy", nodes, centres) if "corners" in form else ():
        given |= {"h": (("n", "m"), np.zeros((2, 3))), role: (("n", "m"), middles)}
        if form == "corners":
            given[f"corner_{role}"] = ("corner_n", "corner_m"), at
        else:
            each = np.stack([at[1:, :-1], at[1:, 1:], at[:-1, 1:], at[:-1, :-1]], -1)
            given[f"{role}_bnds"] = ("n", "m", "four"), each
    netcdf(tmp_path / "a.nc", **given)
    cells = np.array(corners_of(chosen_mesh(tmp_path / "a.nc", Sought(6, False, "m")), tmp_path))
    assert cells.min(1).tolist() == [[a, b] for b in ys[:0:-1] for a in xs[:-1]]
    assert cells.max(1).tolist() == [[a, b] for b in ys[1::-1] for a in xs[1:]]


def test_float32_northings_give_even_rows(tmp_path: Path) -> None:
    y = 5_206_000.6 + 1.2 * np.arange(60)
    netcdf(tmp_path / "a.nc", h=(("y", "x"), np.zeros((60, 2))), x=[5.0, 7], y=y.astype("f4"))
    cells = np.array(corners_of(chosen_mesh(tmp_path / "a.nc", Sought(120, False, "m")), tmp_path))
    np.testing.assert_allclose(cells[::2, 0, 1], y - 0.6, 0, 0.03)


def test_of_two_rasters_of_one_size_neither_is_taken_unless_it_is_named(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as out:
        for name, x in ("outer", [100.0, 200, 300]), ("town", [10.0, 20, 30]):
            out.update({f"{name}/x": x, f"{name}/y": [5.0, 15], f"{name}/h": np.zeros((2, 3))})
    choose = tmp_path / "a.h5", Sought(6, False, "m")
    with pytest.raises(quorra.BadInput, match="several meshes.*town.*mesh.part"):
        chosen_mesh(*choose)
    with pytest.raises(quorra.BadInput, match="has only 'outer"):
        chosen_mesh(*choose, "tow")
    assert corners_of(chosen_mesh(*choose, "town"), tmp_path)[0][0] == [5, 0]


def test_a_study_keeps_its_mesh_in_the_order_of_the_ids(make_cluster: MakeCluster) -> None:
    feed = f"cp {{home}}/a.vtu . && {QUORRA} feed --ids gid --field depth=a.vtu:gid"
    cluster = make_cluster(
        {
            "cells": 5,
            "steps": 1,
            "mesh": {"file": "a.vtu", "ids": "gid"},
            "gauges": {"bridge": (CORNER + [12, 9]).tolist()},
            "runs": {"count": 1, "command": ["sh", "-c", feed]},
        }
    )
    partition(cluster.home / "a.vtu", [3, 4, 0, 2, 1])
    cluster.quorra("run", cluster.study_file)
    (cluster.home / "a.vtu").unlink()
    maps = quorra.open(cluster.up().dir)
    np.testing.assert_allclose(np.c_[maps.cell_x, maps.cell_y], POINTS[TRIANGLES].mean(1), 1e-12)
    assert maps.depth_values_at_gauges.sel(gauge="bridge").item() == 3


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

    guest = make_cluster()
    cluster.down()
    cluster.up("--host", "127.0.0.1").quorra("invite", cluster.home / "invitation")
    guest.quorra("server", "--invitation", cluster.home / "invitation", "--host", "127.0.0.2")
    assert quorra.open(guest.dir).depth_values_at_gauges.sel(gauge="bridge").item() == 3
    assert '"bridge",3,' in Path(export(guest, "a.csv")).read_text()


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
