"""VTK's formats, through its own readers. A file holds one step."""

from __future__ import annotations

import functools
import re
from pathlib import Path
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed.output import Output, Step, Wanted

PIECED_SUFFIXES = (".pvtu", ".pvtp", ".pvti", ".pvtr", ".pvts")
SUFFIXES = (".vtk", ".vtu", ".vtp", ".vti", ".vtr", ".vts", *PIECED_SUFFIXES)
_POINTS, _CELLS = 0, 1  # VTK's numbers
_DUPLICATE = 1  # the bit of vtkGhostType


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


def _centres(data: Any, place: int, rows: Any) -> Any:
    from vtkmodules.util.numpy_support import vtk_to_numpy
    from vtkmodules.vtkFiltersCore import vtkAppendFilter, vtkCellCenters

    bare = data.NewInstance()
    bare.CopyStructure(data)
    points = vtkCellCenters() if place == _CELLS else vtkAppendFilter()
    points.SetInputData(bare)
    points.Update()
    return np.array(vtk_to_numpy(points.GetOutput().GetPoints().GetData())[rows])


class Vtk(Output):
    """`ids` names an array that holds each cell's or node's id. Otherwise they are in order."""

    def __init__(self, path: Path, ids: str) -> None:
        from vtkmodules.vtkCommonCore import vtkOutputWindow, vtkStringOutputWindow

        super().__init__(path)
        self._ids = ids
        complaints = vtkStringOutputWindow()
        vtkOutputWindow.SetInstance(complaints)
        reader = _reader_for(path)
        reader.SetFileName(str(path))
        reader.Update()
        self._data = reader.GetOutputDataObject(0)
        # Of a file that is cut short, a reader returns what it has, and may only warn.
        error = re.search(r"(?:^ERROR|Error reading).*\n?.*", complaints.GetOutput(), re.MULTILINE)
        if error or not self._data:
            raise BadInput(f"VTK cannot read {path}: {' '.join(error[0].split()) if error else ''}")

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        shape = None
        for place in (_CELLS, _POINTS):
            if (values := _array(self._data, place, wanted.name)) is None:
                continue
            rows = self._rows(place)
            shape = (values := values[rows]).shape
            if len(values) == wanted.cells and values.ndim == 1 + wanted.vector:
                return iter([Step(values, functools.partial(_centres, self._data, place, rows))])
        if shape:
            raise self.misfit(wanted, shape)
        tables = map(self._data.GetAttributes, (_CELLS, _POINTS))
        names = (one.GetArrayName(i) for one in tables for i in range(one.GetNumberOfArrays()))
        raise self.lacks(wanted, names)

    def _rows(self, place: int) -> Any:
        """Picks the row of each id in turn."""
        ghosts = _array(self._data, place, "vtkGhostType")
        owned: Any = slice(None) if ghosts is None else np.flatnonzero(ghosts & _DUPLICATE == 0)
        if not self._ids:
            return owned
        if (ids := _array(self._data, place, self._ids)) is None:
            raise BadInput(f"{self.path} has no array of ids called '{self._ids}'.")
        distinct, rows = np.unique(ids[owned], return_index=True)
        if not np.array_equal(distinct, np.arange(len(distinct))):
            raise BadInput(f"the ids '{self._ids}' in {self.path} do not count up from 0.")
        return np.arange(len(ids))[owned][rows]
