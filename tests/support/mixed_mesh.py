"""A block of unit cubes, each filled with cells of one shape, in a shuffled order."""

import itertools
import random
from pathlib import Path
from typing import NamedTuple, Sequence

import numpy as np

from support.meshes import CUBE, CUBE_FACES
from support.synthetic import Array

SIZE = (6, 4, 3)
_CORNERS = np.array([*CUBE, (0.5, 0.5, 0.5)])
_POLYHEDRON = 42
# VTK's type, and the corners of each of the cells that fill a cube.
_FILLINGS: list[tuple[int, list[Sequence[int]]]] = [
    (12, [range(8)]),
    (11, [(0, 1, 3, 2, 4, 5, 7, 6)]),
    (_POLYHEDRON, [range(8)]),
    (13, [(0, 3, 1, 4, 7, 5), (1, 3, 2, 5, 7, 6)]),
    (14, [(*face, 8) for face in CUBE_FACES]),
    (10, [(0, 1, 3, 4), (1, 2, 3, 6), (1, 4, 5, 6), (3, 4, 6, 7), (1, 3, 4, 6)]),
]


class Cell(NamedTuple):
    type: int
    corners: Array

    def holds(self, point: Array, slack: float) -> bool:
        """Every cell is convex, so no plane through three corners may part it from the point."""
        for a, b, c in itertools.combinations(self.corners, 3):
            normal = np.cross(b - a, c - a)
            heights, margin = self.corners @ normal, slack * np.linalg.norm(normal)
            if not heights.min() - margin <= point @ normal <= heights.max() + margin:
                return False
        return True


def cells() -> list[Cell]:
    found = []
    for cube in np.ndindex(SIZE):
        kind, pieces = _FILLINGS[sum(cube) % len(_FILLINGS)]
        found += [Cell(kind, _CORNERS[list(piece)] + cube) for piece in pieces]
    random.Random(1).shuffle(found)
    return found


def write(file: Path, mesh: list[Cell]) -> None:
    ends = np.cumsum([len(cell.corners) for cell in mesh])
    faces: list[int] = []
    face_ends = []
    for cell, end in zip(mesh, ends):
        if cell.type == _POLYHEDRON:
            faces += [6, *(n for face in CUBE_FACES for n in (4, *(end - 8 + i for i in face)))]
        face_ends.append(len(faces) if cell.type == _POLYHEDRON else -1)

    def array(attributes: str, values: object) -> str:
        text = " ".join(map(str, np.ravel(np.array(values))))
        return f'<DataArray {attributes} format="ascii">{text}</DataArray>'

    points = np.concatenate([cell.corners for cell in mesh])
    lists: dict[str, object] = {"connectivity": range(len(points)), "offsets": ends, "faces": faces}
    lists |= {"faceoffsets": face_ends, "types": [cell.type for cell in mesh]}
    file.write_text(
        '<VTKFile type="UnstructuredGrid" byte_order="LittleEndian"><UnstructuredGrid>'
        f'<Piece NumberOfPoints="{len(points)}" NumberOfCells="{len(mesh)}"><Points>'
        + array('type="Float64" NumberOfComponents="3"', points)
        + "</Points><Cells>"
        + "".join(array(f'type="Int64" Name="{name}"', values) for name, values in lists.items())
        + "</Cells></Piece></UnstructuredGrid></VTKFile>"
    )
