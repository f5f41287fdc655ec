"""VTK's formats, through its own readers. A file holds one step."""

from __future__ import annotations

import functools
import os
import re
from pathlib import Path
from typing import Any, Iterator
from xml.etree import ElementTree

import numpy as np

from quorra.errors import BadInput
from quorra.feed.output import Output, Part, Step, Wanted

PIECED_SUFFIXES = (".pvtu", ".pvtp", ".pvti", ".pvtr", ".pvts")
SUFFIXES = (".vtk", ".vtu", ".vtp", ".vti", ".vtr", ".vts", *PIECED_SUFFIXES)
_POINTS, _CELLS = 0, 1  # VTK's numbers
_DUPLICATE = 1  # this and the next are bits of vtkGhostType
_HIDDEN = {_POINTS: 2, _CELLS: 32}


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
        from vtkmodules.vtkIOXML import vtkXMLGenericDataObjectReader

        return vtkXMLGenericDataObjectReader()
    from vtkmodules.vtkIOLegacy import vtkDataSetReader

    reader = vtkDataSetReader()
    for kind in ("Scalars", "Vectors", "Tensors", "Fields"):
        getattr(reader, f"ReadAll{kind}On")()
    return reader


def _array(data: Any, place: int, name: str) -> Any:
    from vtkmodules.util.numpy_support import vtk_to_numpy

    array = data.GetAttributes(place).GetArray(name)
    return array and vtk_to_numpy(array)


def _centres(data: Any, place: int) -> Any:
    from vtkmodules.util.numpy_support import vtk_to_numpy
    from vtkmodules.vtkFiltersCore import vtkAppendFilter, vtkCellCenters

    bare = data.NewInstance()
    bare.CopyStructure(data)
    points = vtkCellCenters() if place == _CELLS else vtkAppendFilter()
    points.SetInputData(bare)
    points.Update()
    return np.array(vtk_to_numpy(points.GetOutput().GetPoints().GetData()))


def _keep_owners_values(whole: Any, piece: Any) -> None:
    """VTK joins the pieces of a grid by laying each over those before, with its halo."""
    from vtkmodules.util.numpy_support import vtk_to_numpy

    (origin, end), (first, last) = (np.reshape(one.GetExtent(), (3, 2)).T for one in (whole, piece))
    for place, extra in (_CELLS, 0), (_POINTS, 1):
        if (ghosts := _array(piece, place, "vtkGhostType")) is None or not len(ghosts):
            continue
        sizes, shape = (np.maximum(span + extra, 1)[::-1] for span in (last - first, end - origin))
        own = ghosts & _DUPLICATE == 0
        at = np.indices(sizes).reshape(3, -1)[:, own] + (first - origin)[::-1, None]
        table = whole.GetAttributes(place)
        for array in (one for i in range(table.GetNumberOfArrays()) if (one := table.GetArray(i))):
            values = _array(piece, place, array.GetName())
            vtk_to_numpy(array)[np.ravel_multi_index(tuple(at), shape)] = values[own]


def _read(path: Path) -> Any:
    reader = _reader_for(path)
    reader.SetFileName(str(path))
    reader.Update()
    return reader.GetOutputDataObject(0)


class Vtk(Output):
    def __init__(self, path: Path, ids: str) -> None:
        from vtkmodules.vtkCommonCore import vtkOutputWindow, vtkStringOutputWindow

        super().__init__(path, ids)
        pieces = parts_of(path) if path.suffix.lower() in PIECED_SUFFIXES else []
        self._pieces = [piece.file for piece in pieces]
        for file in (path, *self._pieces):
            _check_whole(file)
        complaints = vtkStringOutputWindow()
        vtkOutputWindow.SetInstance(complaints)
        self._data = data = _read(path)
        # Of a file that is cut short, a reader returns what it has, and may only warn.
        error = re.search(r"(?:^ERROR|Error reading).*\n?.*", complaints.GetOutput(), re.MULTILINE)
        if error or not self._data:
            raise BadInput(f"VTK cannot read {path}: {' '.join(error[0].split()) if error else ''}")
        has_halos = any(_array(data, one, "vtkGhostType") is not None for one in (_CELLS, _POINTS))
        for file in self._pieces if has_halos and hasattr(data, "GetExtent") else ():
            _keep_owners_values(data, _read(file))
        self._centres = functools.cache(lambda place: _centres(data, place))

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        shape = None
        for place in (_CELLS, _POINTS):
            if (values := _array(self._data, place, wanted.name)) is None:
                continue
            values, rows = self._by_id(place, wanted, values)
            shape = values.shape
            if len(values) == wanted.cells and values.ndim == 1 + wanted.vector:
                step = Step(values, lambda: self._centres(place)[rows], self._time())
                return iter([step._replace(corners=self._corners)])
        if shape:
            raise self.misfit(wanted, shape)
        tables = map(self._data.GetAttributes, (_CELLS, _POINTS))
        names = (one.GetArrayName(i) for one in tables for i in range(one.GetNumberOfArrays()))
        raise self.lacks(wanted, names)

    def _corners(self) -> Any:
        from vtkmodules.util.numpy_support import vtk_to_numpy

        get = getattr(self._data, "GetCells", None) or getattr(self._data, "GetPolys", None)
        return (
            np.array(vtk_to_numpy(cells.GetConnectivityArray()))
            if get and (cells := get())
            else None
        )

    def _time(self) -> float | None:
        arrays = map(self._data.GetFieldData().GetArray, ("TimeValue", "TIME"))
        return next((one.GetComponent(0, 0) for one in arrays if one and one.GetSize()), None)

    def _by_id(self, place: int, wanted: Wanted, values: Any) -> tuple[Any, Any]:
        """The values of each id in turn, and the rows that they are in."""
        rows: Any = slice(None)
        if (ghosts := _array(self._data, place, "vtkGhostType")) is not None:
            rows = np.flatnonzero(ghosts & _DUPLICATE == 0)
            values = np.ma.array(values)
            values[ghosts & _HIDDEN[place] != 0] = np.ma.masked
        if self.ids:
            if (ids := _array(self._data, place, self.ids)) is None:
                raise BadInput(f"{self.path} has no array of ids called '{self.ids}'.")
            rows = np.arange(len(ids))[rows][self.rows_by_id(ids[rows], wanted, values[rows])]
        return values[rows], rows
