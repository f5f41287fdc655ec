"""A solid cell in a solver's file is never taken for a flat one with as many corners."""

from pathlib import Path
from typing import Any

import h5py
import meshio
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed.mesh_file import chosen_mesh
from quorra.feed.meshes import Sought
from system.test_solvers_meshes import netcdf, read_back

POINTS = np.array([(x, y, z) for z in (0, 4, 8) for y in (0, 1) for x in (0, 1)], float)
TETRAHEDRA = np.array([(0, 1, 2, 4), (1, 2, 4, 11)])
SOLIDS = {  # by VTK's numbers
    10: ("TETRA4", TETRAHEDRA),
    12: ("HEX8", np.array([0, 1, 3, 2, 4, 5, 7, 6]) + [[0], [4]]),
    13: ("WEDGE6", np.array([(4, 5, 6, 8, 9, 10), (5, 7, 6, 9, 11, 10)])),
    14: ("PYRAMID5", np.array([(4, 6, 7, 5, 0), (4, 5, 7, 6, 11)])),
}


def nodes(*names: str) -> dict[str, Any]:
    return {name: ("node", values) for name, values in zip(names, POINTS.T)}


def exodus(file: Path, kind: str, cells: Any) -> None:
    table = ("n", "k"), cells + 1, {"elem_type": kind}
    netcdf(file, connect1=table, **nodes("coordx", "coordy", "coordz"))


def old_exodus(file: Path, kind: str, cells: Any) -> None:
    table = ("n", "k"), cells + 1, {"elem_type": kind.lower()}
    netcdf(file, connect1=table, coord=(("axis", "node"), POINTS.T))


def ugrid(file: Path, kind: str, cells: Any) -> None:
    topology = {"volume_node_connectivity": "t", "node_coordinates": "a b c"}
    netcdf(file, m=((), 0, topology), t=(("n", "k"), cells), **nodes(*"abc"))


def unlabelled(file: Path, kind: str, cells: Any, points: Any = POINTS) -> None:
    with h5py.File(file, "w") as out:
        out["mesh/coordinates"], out["mesh/topology"] = points, cells


def bounds(file: Path, kind: str, cells: Any) -> None:
    each: Any = {f"{it}_bnds": (("n", "k"), POINTS[cells, at]) for at, it in enumerate("xyz")}
    netcdf(file, **each)


def cells_in(file: Path, count: int = 2, ids: str = "") -> list[tuple[int, Any]]:
    read = read_back(chosen_mesh(file, Sought(count, False, "m"), ids=ids), file.parent)
    cells = map(read.GetCell, range(count))
    return [
        (it.GetCellType(), [[*it.GetPoints().GetPoint(i)] for i in range(it.GetNumberOfPoints())])
        for it in cells
    ]


@pytest.mark.parametrize("write", [exodus, old_exodus, ugrid, unlabelled, bounds])
@pytest.mark.parametrize("kind", SOLIDS)
def test_solids_keep_their_kind_and_their_heights(tmp_path: Path, write: Any, kind: int) -> None:
    write(tmp_path / "a", *SOLIDS[kind])
    assert cells_in(tmp_path / "a") == [(kind, POINTS[one].tolist()) for one in SOLIDS[kind][1]]


def test_a_quadratic_element_has_only_its_corners(tmp_path: Path) -> None:
    exodus(tmp_path / "a", "TETRA10", np.c_[TETRAHEDRA, [range(5, 11)] * 2])
    assert cells_in(tmp_path / "a") == [(10, POINTS[one].tolist()) for one in TETRAHEDRA]


def test_solids_without_heights_are_refused(tmp_path: Path) -> None:
    unlabelled(tmp_path / "a", "", TETRAHEDRA, POINTS[:, :2])
    with pytest.raises(BadInput, match="are solids"):
        cells_in(tmp_path / "a")


@pytest.mark.parametrize("write", [exodus, unlabelled])
def test_a_wall_keeps_its_heights(tmp_path: Path, write: Any) -> None:
    wall = np.array([(2, 3, 7, 6), (6, 7, 11, 10)])
    write(tmp_path / "a", "SHELL4", wall)
    assert cells_in(tmp_path / "a") == [(9, POINTS[one].tolist()) for one in wall]


def test_quadrilaterals_on_a_rough_bed_stay_flat(tmp_path: Path) -> None:
    points = np.array([(0, 0, 0), (1, 0, 1), (2, 0, 0), (0, 1, 1), (1, 1, 0), (2, 1, 1)], float)
    quads = np.array([(0, 1, 4, 3), (1, 2, 5, 4)])
    unlabelled(tmp_path / "a", "", quads, points)
    assert cells_in(tmp_path / "a") == [(9, (points[one] * [1, 1, 0]).tolist()) for one in quads]


def test_sorting_a_mixed_mesh_keeps_each_cells_kind(tmp_path: Path) -> None:
    blocks = [("quad", [(0, 1, 3, 2)]), ("tetra", TETRAHEDRA[:1])]
    meshio.Mesh(POINTS, blocks, cell_data={"id": [[1], [0]]}).write(tmp_path / "a.xdmf")
    assert [kind for kind, _ in cells_in(tmp_path / "a.xdmf", ids="id")] == [10, 9]
