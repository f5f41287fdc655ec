"""A mesh that a solver's file has, as the VTK unstructured grid that the servers read."""

from __future__ import annotations

from typing import Any, Callable, NamedTuple

import numpy as np

from quorra.errors import BadInput
from quorra.feed import globe

_POLYGON = 7  # this and the rest are VTK's numbers, by the number of corners
_FLAT = {1: 1, 2: 3, 3: 5, 4: 9}
_SOLID = {4: 10, 5: 14, 6: 13, 8: 12}


class Sought(NamedTuple):
    """What the study says of its mesh."""

    size: int
    at_nodes: bool
    units: str

    @property
    def in_degrees(self) -> bool:
        return self.units.startswith("degree")


class Mesh(NamedTuple):
    cells: int
    nodes: int
    as_vtu: Callable[[], bytes]
    name: str = "its mesh"
    units: str = ""  # if the file says

    def fits(self, sought: Sought) -> bool:
        return sought.size == (self.nodes if sought.at_nodes else self.cells)


class Block(NamedTuple):
    """`corners` has a row for each cell, which is padded with negative numbers."""

    corners: Any
    is_solid: Any = False  # or that of each cell


def mesh_of(points: Any, *blocks: Block) -> Mesh:
    """`points` has a row of x and y for each, and perhaps z."""
    cells = sum(len(one.corners) for one in blocks)
    return Mesh(cells, len(points), lambda: _vtu(points, blocks))


def quads_of(rows: int, columns: int) -> Any:
    """The corners of a grid's cells, if it has so many rows and columns of nodes."""
    ids = np.arange(rows * columns).reshape(rows, columns)
    return np.stack([ids[:-1, :-1], ids[:-1, 1:], ids[1:, 1:], ids[1:, :-1]], -1).reshape(-1, 4)


def edges_around(centres: Any) -> Any:
    """Halfway between them along the first axis, and as far beyond its ends."""
    beyond = np.pad(
        centres, [(1, 1)] + [(0, 0)] * (centres.ndim - 1), "reflect", reflect_type="odd"
    )
    return (beyond[1:] + beyond[:-1]) / 2


def evened(places: Any) -> Any:
    """A float32 gives a northing only to half a metre, which would make even rows uneven."""
    places = places.copy()
    x, y = places[..., 0], places[..., 1]
    for lines in x, x.T, y, y.T:
        line, counts = lines[0], np.arange(lines.shape[1])
        if (lines == line.astype("f4")).all() and np.ptp(np.diff(line)):
            even = np.polyval(np.polyfit(counts, line, 1), counts)
            if abs(even - line).max() <= np.spacing(np.float32(abs(line).max())):
                lines[:] = even
    return places


def _corners_around(centres: Any) -> Any:
    return edges_around(edges_around(centres).swapaxes(0, 1)).swapaxes(0, 1)


def mesh_of_grid(places: Any, sought: Sought) -> Mesh:
    """`places` are [row, column, x or y], of its nodes or else of its cells' centres."""
    at_nodes = sought.at_nodes
    if any((np.diff(places, axis=axis) == 0).all(-1).any() for axis in (0, 1)) and not at_nodes:
        raise BadInput(
            "some of its cells have the same centre, as dummy cells do, so their neighbours' "
            "corners cannot be told. Give mesh.file a file that has the corners"
        )
    if at_nodes:
        places = evened(places)
    elif sought.in_degrees and globe.has_pole(places):
        places = globe.on_sphere(_corners_around, places)
    else:
        places = _corners_around(evened(globe.joined(places) if sought.in_degrees else places))
    return mesh_of(places.reshape(-1, places.shape[2]), Block(quads_of(*places.shape[:2])))


def _types(counts: Any, is_solid: Any) -> Any:
    flat, solid = (
        np.array([known.get(count, _POLYGON) for count in range(counts.max() + 1)])[counts]
        for known in (_FLAT, _SOLID)
    )
    if (unknown := counts[is_solid & (solid == _POLYGON)]).size:
        raise BadInput(f"it has a solid with {unknown[0]} nodes, which is no linear cell")
    return np.where(is_solid, solid, flat)


def _vtu(points: Any, blocks: tuple[Block, ...]) -> bytes:
    counts = [(one.corners >= 0).sum(1) for one in blocks]
    data: list[bytes] = []

    def array(name: str, kind: str, parts: list[Any]) -> str:
        offset, values = sum(map(len, data)), np.concatenate(parts).astype(kind.lower())
        data.extend([values.nbytes.to_bytes(8, "little"), values.tobytes()])
        return (
            f'<DataArray Name="{name}" type="{kind}" format="appended" offset="{offset}" '
            f'NumberOfComponents="{values[0].size}"/>'
        )

    head = f"""<VTKFile type="UnstructuredGrid" byte_order="LittleEndian" header_type="UInt64">
<UnstructuredGrid><Piece NumberOfPoints="{len(points)}" NumberOfCells="{sum(map(len, counts))}">
<Points>{array("Points", "Float64", [np.pad(points, [(0, 0), (0, 3 - points.shape[1])])])}</Points>
<Cells>{array("connectivity", "Int64", [one.corners[one.corners >= 0] for one in blocks])}
{array("offsets", "Int64", [np.concatenate(counts).cumsum()])}
{array("types", "UInt8", [_types(its, one.is_solid) for its, one in zip(counts, blocks)])}</Cells>
</Piece></UnstructuredGrid><AppendedData encoding="raw">_"""
    return b"".join([head.encode(), *data, b"\n</AppendedData></VTKFile>\n"])
