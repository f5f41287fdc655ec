"""Whole studies of files as other programs write them, and what the report says of their meshes."""

import h5py
import netCDF4
import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, counted_runs
from system.solvers.file_writer import CORNERS, QUADS
from system.test_feed_mistakes import KEPT, TRUE, assert_control, feed, folder_of, write_mesh


@pytest.mark.parametrize("cells", [slice(None), slice(None, None, -1)])
def test_anugas_centroids_count_only_on_the_studys_mesh(
    make_cluster: MakeCluster, cells: slice
) -> None:
    cluster = make_cluster(KEPT | {"mesh": {"file": "mesh.vtu"}})
    write_mesh(cluster.home / "mesh.vtu", TRUE[0], cells)
    with netCDF4.Dataset(folder_of(cluster.up(), 0) / "a.sww", "w", format="NETCDF3_64BIT") as file:
        file.setncatts({"xllcorner": -300.0, "yllcorner": 0.0})
        for name, axes, values in (
            ("x", ["points"], CORNERS[:, 0] + 300),
            ("y", ["points"], CORNERS[:, 1]),
            ("volumes", ["number_of_volumes", "corners"], QUADS.astype("i4")),
            ("stage_c", ["steps", "number_of_volumes"], TRUE),
        ):
            for axis in set(axes) - set(file.dimensions):
                file.createDimension(axis, values.shape[axes.index(axis)])
            file.createVariable(name, values.dtype, axes)[:] = values
    done = feed(cluster, 0, "--field=depth=a.sww:stage_c")
    if cells.step:
        assert "its mesh is not the study's" in done.stderr and not counted_runs(cluster)
    else:
        assert_control(cluster, 0, TRUE)


def test_the_runs_whose_cells_were_not_checked_are_counted(make_cluster: MakeCluster) -> None:
    """Run 0 gives centres, 1 has a file without any, 2 is refused, and 3 waives the check."""
    cluster = make_cluster(KEPT | {"runs": {"count": 4, "command": ["false"]}}).up()
    for run, cells in (0, slice(None)), (2, slice(None, None, -1)), (3, slice(None)):
        for step in range(3):
            write_mesh(folder_of(cluster, run) / f"{step}.vtu", TRUE[step], cells)
        feed(cluster, run, "--field=depth=*.vtu:H", *["--any-mesh"] * (run == 3))
    with h5py.File(folder_of(cluster, 1) / "out.h5", "w") as file:
        file["depth"] = TRUE
    feed(cluster, 1, "--field=depth=out.h5")
    assert sorted(counted_runs(cluster)) == [0, 1, 3]
    assert cluster.status()["runs"]["without_centres"] == 2
    cluster.quorra("cancel", "2")
    cluster.run(check=False)
    report = " ".join((cluster.dir / "report.txt").read_text().split())
    assert "The order of the cells was not checked for 2 of the 3 counted runs" in report


def test_polyhedra_are_read_as_a_recent_vtk_saves_them(make_cluster: MakeCluster) -> None:
    """Two share a face, and a tetrahedron comes between them."""
    arrays = {
        "connectivity": "0 1 2 3 0 1 2 3 1 2 3 4",
        "offsets": "4 8 12",
        "types": "42 10 42",
        "face_connectivity": "0 2 1 0 1 3 1 2 3 2 0 3 1 2 4 2 3 4 3 1 4",
        "face_offsets": "3 6 9 12 15 18 21",
        "polyhedron_to_faces": "0 1 2 3 2 4 5 6",
        "polyhedron_offsets": "4 4 8",
    }
    cluster = make_cluster({"cells": 3, "steps": 1, "mesh": {"file": "mesh.vtu"}, **ONE_RANK})
    (cluster.home / "mesh.vtu").write_text(
        '<VTKFile type="UnstructuredGrid" version="2.3"><UnstructuredGrid><Piece><Points>'
        '<DataArray type="Float32" format="ascii">0 0 0 4 0 0 0 8 0 0 0 12 4 8 12</DataArray>'
        "</Points><Cells>"
        + "".join(
            f'<DataArray type="Int64" Name="{name}" format="ascii">{text}</DataArray>'
            for name, text in arrays.items()
        )
        + "</Cells></Piece></UnstructuredGrid></VTKFile>"
    )
    maps = quorra.open(cluster.up().dir)
    centres = np.c_[maps["cell_x"], maps["cell_y"], maps["cell_z"]]
    np.testing.assert_allclose(centres, [[1, 2, 3], [1, 2, 3], [2, 4, 6]])
