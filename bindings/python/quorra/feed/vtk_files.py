"""VTK's formats, through its own readers. A file holds one step."""

from __future__ import annotations

import contextlib
import functools
import os
import re
import tempfile
from pathlib import Path
from typing import Any, Iterator
from xml.etree import ElementTree

import numpy as np

from quorra.errors import BadInput
from quorra.feed import vtk_xml
from quorra.feed.meshes import Mesh, Sought
from quorra.feed.names import is_time
from quorra.feed.output import Output, Part, Step, Wanted, When, from_here
from quorra.feed.vtk_xml import GHOSTS

PIECED_SUFFIXES = (".pvtu", ".pvtp", ".pvti", ".pvtr", ".pvts")
SUFFIXES = (".vtk", ".vtu", ".vtp", ".vti", ".vtr", ".vts", *PIECED_SUFFIXES)
_POINTS, _CELLS = 0, 1  # VTK's numbers
_POLYHEDRON = 42
_CELLS_AT_ONCE = 1 << 14
_DUPLICATE = 1  # this and the next are bits of vtkGhostType
_HIDDEN = {_POINTS: 2, _CELLS: 32}
_SEVERAL_TIMES = re.compile(rb"""TimeValues\s*=\s*["']\s*[^\s"']+\s+[^\s"']""")
_KIND = re.compile(rb'(?:<\?xml[^>]*>)?\s*<VTKFile type="(UnstructuredGrid|PolyData|ImageData)"')
# By type, the corners of the cells whose centre is their mean: triangles, pixels, quadrangles,
# tetrahedra, voxels and hexahedra.
_CORNERS = np.full(256, -1, "i1")
_CORNERS[[5, 8, 9, 10, 11, 12]] = 3, 4, 4, 4, 8, 8

_last_centres: dict[int, tuple[list[Any], Any]] = {}  # by place, after the geometry that gave them


def parts_of(path: Path) -> list[Part]:
    """The pieces of a parallel file. Raises ElementTree.ParseError if it is not whole."""
    names = (piece.get("Source") for piece in ElementTree.parse(path).iter("Piece"))
    return [Part(path.parent / name, is_piece=True) for name in names if name]


def _tail(path: Path) -> bytes:
    with path.open("rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - 4096, 0))
        return file.read()


def ends_in_a_number(path: Path) -> bool | None:
    """For a legacy file in text. It has no mark at its end, so it may have been cut there."""
    if path.suffix.lower() != ".vtk":
        return None
    with path.open("rb") as file:
        encoding = [file.readline(4096) for _ in range(3)][-1]
    return not _tail(path)[-1:].isspace() if encoding.upper().startswith(b"ASCII") else None


def _check_whole(path: Path) -> None:
    """Appended data that are cut short are read as whatever was in memory."""
    if path.suffix.lower() != ".vtk" and b"</VTKFile>" not in _tail(path):
        raise BadInput(f"VTK cannot read {path}: it has been cut short. Was its disk full?")


def _reader_for(path: Path) -> Any:
    if path.suffix.lower() != ".vtk":
        from vtkmodules import vtkIOXML

        with path.open("rb") as file:
            kind = _KIND.match(file.read(512))
        # The generic reader parses the file twice.
        return getattr(
            vtkIOXML, f"vtkXML{kind[1].decode() if kind else 'GenericDataObject'}Reader"
        )()
    from vtkmodules.vtkIOLegacy import vtkDataSetReader

    reader = vtkDataSetReader()
    for table in ("Scalars", "Vectors", "Tensors", "Fields"):
        getattr(reader, f"ReadAll{table}On")()
    return reader


def _array(data: Any, place: int, name: str) -> Any:
    from vtkmodules.util.numpy_support import vtk_to_numpy

    array = data.GetAttributes(place).GetArray(name)
    return array and vtk_to_numpy(array)


def _bare(data: Any) -> Any:
    """Its mesh, with no cell blanked, since VTK's filters would leave those out."""
    bare = data.NewInstance()
    bare.CopyStructure(data)
    for place in _POINTS, _CELLS:
        bare.GetAttributes(place).RemoveArray(GHOSTS)
    return bare


def _geometry(data: Any) -> list[Any]:
    """All that decides the centres of an unstructured grid with no polyhedra. Or else nothing."""
    from vtkmodules.util.numpy_support import vtk_to_numpy

    if not (data.IsA("vtkUnstructuredGrid") and data.GetNumberOfCells()):
        return []
    cells, types = data.GetCells(), vtk_to_numpy(data.GetCellTypesArray())
    arrays = data.GetPoints().GetData(), cells.GetOffsetsArray(), cells.GetConnectivityArray()
    return [] if _POLYHEDRON in types else [types, *map(vtk_to_numpy, arrays)]


def _means_of_corners(types: Any, points: Any, offsets: Any, corners: Any) -> Any:
    """The cells' centres, far sooner than VTK finds them, or None if it must."""
    counts = np.diff(offsets)
    if not np.array_equal(counts, _CORNERS[types]):
        return None
    centres = np.empty((len(types), 3))
    for first in range(0, len(types), _CELLS_AT_ONCE):
        some = slice(first, first + _CELLS_AT_ONCE)
        ends = offsets[first : some.stop + 1]
        places = points.take(corners[ends[0] : ends[-1]], axis=0)
        centres[some] = np.add.reduceat(places, ends[:-1] - ends[0], dtype=float)
    return np.divide(centres, counts[:, None], out=centres)


def _centres(data: Any, place: int) -> Any:
    """They take longer than the reading, so those of a mesh that stands still are made once."""
    from vtkmodules.util.numpy_support import vtk_to_numpy

    geometry, (last_geometry, centres) = _geometry(data), _last_centres.get(place, ([], None))
    if geometry and last_geometry and all(map(np.array_equal, geometry, last_geometry)):
        return centres
    centres = _means_of_corners(*geometry) if geometry and place == _CELLS else None
    if centres is None:
        from vtkmodules.vtkFiltersCore import vtkAppendFilter, vtkCellCenters

        points = vtkCellCenters() if place == _CELLS else vtkAppendFilter()
        points.SetInputData(_bare(data))
        points.Update()
        centres = np.array(vtk_to_numpy(points.GetOutput().GetPoints().GetData()))
    centres.flags.writeable = False
    _last_centres[place] = geometry, centres
    return centres


def _owned_rows(whole: Any, piece: Any, extent: str, place: int) -> tuple[Any, Any]:
    """The rows that a grid's piece owns, within `extent`, and where the whole has them."""
    extents = whole.GetExtent(), piece.GetExtent(), extent.split() or piece.GetExtent()
    (origin, end), (first, last), (low, high) = (
        np.array(one, int).reshape(3, 2).T for one in extents
    )
    extra = place == _POINTS
    shape, sizes, spans = (
        np.maximum(one + extra, 1) for one in (end - origin, last - first, high - low)
    )
    starts = np.max([first, low, origin], axis=0)
    stops = np.min([first + sizes, low + spans, origin + shape], axis=0)

    def rows_in(corner: Any, size: Any) -> Any:
        x, y, z = map(np.arange, starts - corner, stops - corner)
        return ((z[:, None, None] * size[1] + y[:, None]) * size[0] + x).ravel()

    rows, at = rows_in(first, sizes), rows_in(origin, shape)
    ghosts = _array(piece, place, GHOSTS)
    own = slice(None) if ghosts is None else ghosts[rows] & _DUPLICATE == 0
    return rows[own], at[own]


def _masked(data: Any, place: int, name: str) -> Any:
    values, ghosts = _array(data, place, name), _array(data, place, GHOSTS)
    if values is not None and ghosts is not None:
        values = np.ma.array(values)
        values[ghosts & _HIDDEN[place] != 0] = np.ma.masked
    return values


def _read(path: Path) -> Any:
    reader = _reader_for(path)
    reader.SetFileName(str(path))
    reader.Update()
    return reader.GetOutputDataObject(0)


def _as_vtu(cells: Any) -> bytes:
    from vtkmodules.vtkIOXML import vtkXMLUnstructuredGridWriter

    with tempfile.NamedTemporaryFile(suffix=".vtu") as file:  # VTK would drop a last "_"
        writer = vtkXMLUnstructuredGridWriter()
        writer.SetInputData(cells)
        writer.SetFileName(file.name)
        writer.SetCompressorTypeToNone()
        writer.EncodeAppendedDataOff()
        if not writer.Write():
            raise BadInput(f"VTK cannot write {file.name}")
        return file.read()


def _with_cells(whole: Any, rows: Any) -> Any:
    """Just those, in that order."""
    from vtkmodules.vtkCommonCore import vtkIdList

    if np.array_equal(rows, np.arange(whole.GetNumberOfCells())):
        return whole
    chosen, corners = whole.NewInstance(), vtkIdList()
    chosen.SetPoints(whole.GetPoints())
    for row in rows.tolist():
        whole.GetFaceStream(row, corners)
        chosen.InsertNextCell(whole.GetCellType(row), corners)
    return chosen


def _keep_points(cells: Any, rows: Any, ids: Any) -> None:
    """Just those, in that order. Any other gives way to the one with its id, or else its place."""
    from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy

    points = vtk_to_numpy(cells.GetPoints().GetData())
    if np.array_equal(rows, np.arange(len(points))):
        return
    if _POLYHEDRON in vtk_to_numpy(cells.GetCellTypesArray()):
        raise BadInput("it has polyhedra, whose nodes must be in order, and none a ghost")
    new = np.full(len(points), -1)
    new[rows] = np.arange(len(rows))
    if len(rows) < len(points):
        kinds = np.unique(points if ids is None else ids, axis=0, return_inverse=True)[1].ravel()
        owners = np.full(len(points), -1)
        owners[kinds[rows]] = new[rows]
        new = np.where(new < 0, owners[kinds], new)
    corners = vtk_to_numpy(cells.GetCells().GetConnectivityArray())
    corners[:] = new[corners]
    if (corners < 0).any():
        raise BadInput("a corner of one of its cells is a ghost, and no node there is its owner")
    cells.GetPoints().SetData(numpy_to_vtk(points[rows], deep=True))


def _misread(file: Path, array: vtk_xml.Array, fault: str) -> BadInput:
    return BadInput(
        f"VTK would misread {file}: its array '{array.name}' {fault}.\n  Did the solver diverge? "
        "It must write one number for each cell and component, and in text, spaces between them."
    )


class Vtk(Output):
    def __init__(self, path: Path, ids: str) -> None:
        super().__init__(path, ids)
        self._arrays: dict[Path, list[vtk_xml.Array]] = {}
        with contextlib.ExitStack() as self._copies:
            whole = self._readable(path)
            self._load(
                *self._mended_index() if path.suffix.lower() in PIECED_SUFFIXES else (whole, [])
            )

    def _readable(self, file: Path) -> Path:
        """The file itself, or a copy whose numbers are spelt as VTK needs them."""
        _check_whole(file)
        with file.open("rb") as stream:
            return self._checked(file, *vtk_xml.text_of(stream, file.suffix.lower() == ".vtk"))

    def _checked(self, file: Path, text: bytes, rest: vtk_xml.Rest) -> Path:
        if _SEVERAL_TIMES.search(text):
            raise BadInput(
                f"{file} holds several times, and only its first could be read.\n  Let the solver "
                "write a file for each step."
            )
        plain = vtk_xml.with_plain_numbers(text) if re.search(b"ascii|ASCII", text) else text
        self._arrays[file] = list(vtk_xml.arrays_in(plain, rest))
        for array in self._arrays[file]:
            if fault := array.fatal_fault():
                raise _misread(file, array, fault)
        return file if plain == text else self._copy(file, plain + rest.whole())

    def _mended_index(self) -> tuple[Path, list[tuple[Path, str]]]:
        """The parallel file, or a copy that VTK can follow; and each piece, with its extent."""
        index, pieces, arrays = ElementTree.parse(self.path).getroot(), [], []
        for piece in (one for one in index.iter("Piece") if one.get("Source")):
            file = self.path.parent / piece.attrib["Source"]
            piece.set("Source", str(from_here(readable := self._readable(file))))
            pieces.append((readable, piece.get("Extent", "")))
            arrays.append(self._arrays[file])
        try:
            is_mended = vtk_xml.declare_as_pieces_do(index, arrays)
        except ValueError as error:
            raise BadInput(f"VTK would misread {self.path}: {error}.") from None
        if is_mended or any(file not in self._arrays for file, _ in pieces):
            return self._copy(self.path, ElementTree.tostring(index)), pieces
        return self.path, pieces

    def _copy(self, file: Path, contents: bytes) -> Path:
        copy = Path(self._copies.enter_context(tempfile.TemporaryDirectory()), file.name)
        copy.write_bytes(contents)
        return copy

    def _load(self, whole: Path, pieces: list[tuple[Path, str]]) -> None:
        from vtkmodules.vtkCommonCore import vtkOutputWindow, vtkStringOutputWindow

        complaints = vtkStringOutputWindow()
        vtkOutputWindow.SetInstance(complaints)
        self._data = data = _read(whole)
        # Of a file that is cut short, a reader returns what it has, and may only warn.
        error = re.search(r"(?:^ERROR|Error reading).*\n?.*", complaints.GetOutput(), re.MULTILINE)
        if error or not self._data:
            why = " ".join(error[0].split()) if error else ""
            raise BadInput(f"VTK cannot read {self.path}: {why}")
        of_grid = pieces if hasattr(data, "GetExtent") else []
        self._pieces = [(_read(file), extent) for file, extent in of_grid]
        self._centres = functools.cache(lambda place: _centres(data, place))

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        for file, arrays in self._arrays.items():
            for array in (one for one in arrays if one.table.endswith("Data")):
                if array.name in (wanted.name, self.ids, GHOSTS) and (fault := array.fault()):
                    raise _misread(file, array, fault)
        shape = None
        for place in (_CELLS, _POINTS):
            if _array(self._data, place, wanted.name) is None:
                continue
            values, rows = self._by_id(place, wanted)
            for word, number in vtk_xml.STAND_INS.items():
                if self.path.suffix.lower() == ".vtk" and (is_it := values == number).any():
                    values = values.copy()
                    values[is_it] = float(word)
            shape = values.shape
            is_placed = self.ids or (wanted.grid and hasattr(self._data, "GetExtent"))
            is_partial = wanted.may_be_partial and is_placed and len(values) < wanted.cells
            if (is_partial or len(values) == wanted.cells) and values.ndim == 1 + wanted.vector:
                step = Step(values, lambda: self._centres_of(place, rows), When(self._time()))
                ids = self._ids_of_footprint(place, wanted) if is_partial else None
                return iter([step._replace(corners=self._corners, ids=ids)])
        if shape:
            raise self.misfit(wanted, shape)
        tables = map(self._data.GetAttributes, (_CELLS, _POINTS))
        names = (one.GetArrayName(i) for one in tables for i in range(one.GetNumberOfArrays()))
        raise self.lacks(wanted, names)

    def _centres_of(self, place: int, rows: Any) -> Any:
        """For a whole mesh that stands still, it is the same object at every step."""
        return self._centres(place) if isinstance(rows, slice) else self._centres(place)[rows]

    def _ids_of_footprint(self, place: int, wanted: Wanted) -> Any:
        """None for a window. Raises BadInput if some of a parallel run's cells may be lost."""
        ghosts = _array(self._data, place, GHOSTS)
        if self.path.suffix.lower() in PIECED_SUFFIXES:
            for file, arrays in self._arrays.items():
                if file != self.path and not any(one.rows for one in arrays):
                    raise BadInput(
                        f"{file} has no cells, so cells that its rank has lost would pass for dry "
                        "ground.\n  If it has none to write, leave it out, or give it one dry cell."
                    )
        elif ghosts is not None and (ghosts & _DUPLICATE).any():
            raise BadInput(
                f"{self.path} has only some cells, and a halo, so it is one rank's piece of the "
                "run.\n  Name the file that lists all the pieces, such as the .pvtu."
            )
        return self._by_id(place, wanted._replace(name=self.ids))[0] if self.ids else None

    def meshes(self, sought: Sought) -> Iterator[Mesh]:
        from vtkmodules.vtkFiltersCore import vtkAppendFilter

        joiner = vtkAppendFilter()
        joiner.SetOutputPointsPrecision(joiner.DOUBLE_PRECISION)
        joiner.SetInputData(_bare(self._data))
        joiner.Update()
        cells = joiner.GetOutput()
        if sought.at_nodes:
            ids = _array(self._data, _POINTS, self.ids)
            cells = _with_cells(cells, self._rows(_CELLS, needs_ids=False))
            _keep_points(cells, self._rows(_POINTS), ids)
        else:
            cells = _with_cells(cells, self._rows(_CELLS))
        yield Mesh(cells.GetNumberOfCells(), cells.GetNumberOfPoints(), lambda: _as_vtu(cells))

    def _rows(self, place: int, needs_ids: bool = True) -> Any:
        """Those whose values would be sent, in the order of their ids."""
        rows = np.arange(self._data.GetNumberOfElements(place))
        if self.ids and _array(self._data, place, self.ids) is not None:
            return rows[self._by_id(place, Wanted(self.ids, 0))[1]]
        if self.ids and needs_ids:
            raise BadInput(f"it has no array of ids called '{self.ids}'")
        ghosts = None if self._pieces else _array(self._data, place, GHOSTS)
        return rows if ghosts is None else rows[ghosts & _DUPLICATE == 0]

    def _corners(self) -> Any:
        from vtkmodules.util.numpy_support import vtk_to_numpy

        if hasattr(self._data, "GetExtent"):  # a grid, whose cells cannot be renumbered
            return None
        cells = self._data.GetPolys() if self._data.IsA("vtkPolyData") else self._data.GetCells()
        return np.array(vtk_to_numpy(cells.GetConnectivityArray())) if cells else None

    def _time(self) -> float | None:
        table = self._data.GetFieldData()
        called = map(table.GetArrayName, range(table.GetNumberOfArrays()))
        arrays = map(table.GetArray, ["TimeValue", *(it for it in called if it and is_time(it))])
        return next((one.GetComponent(0, 0) for one in arrays if one and one.GetSize()), None)

    def _by_id(self, place: int, wanted: Wanted) -> tuple[Any, Any]:
        """The values of each id in turn, and the rows that they are in."""
        values, ids = _masked(self._data, place, wanted.name), _array(self._data, place, self.ids)
        rows: Any = slice(None)
        if self.ids and ids is None:
            raise BadInput(f"{self.path} has no array of ids called '{self.ids}'.")
        if self._pieces:
            values = self._owners_values(place, wanted)
            ids = self._owners_values(place, wanted._replace(name=self.ids)) if self.ids else None
        elif (ghosts := _array(self._data, place, GHOSTS)) is not None:
            rows = np.flatnonzero(ghosts & _DUPLICATE == 0)
        if self.ids:
            rows = np.arange(len(ids))[rows][self.rows_by_id(ids[rows], wanted, values[rows])]
        return values[rows], rows

    def _owners_values(self, place: int, wanted: Wanted) -> Any:
        """VTK joins the pieces of a grid by laying each over those before, with its halo."""
        found, places = [], []
        for piece, extent in self._pieces:
            if (its_own := _masked(piece, place, wanted.name)) is not None and len(its_own):
                rows, at = _owned_rows(self._data, piece, extent, place)
                found.append(its_own[rows])
                places.append(at)
        ids = np.concatenate(places or [np.arange(0)])
        rows = np.full(len(_array(self._data, place, wanted.name)), -1)
        rows[ids] = np.arange(len(ids))
        if lacking := np.count_nonzero(rows < 0):
            raise BadInput(
                f"no piece of {self.path} owns {lacking} of the values of '{wanted.name}'."
            )
        values = np.ma.concatenate(found)
        return values[rows if len(rows) == len(ids) else self.rows_by_id(ids, wanted, values)]
