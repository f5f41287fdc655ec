"""Writes meshes and reads exports with ParaView's own code.

    python3 meshes.py write FOLDER    one mesh, in every encoding that VTK has
    python3 meshes.py read FILE       what ParaView's XDMF reader sees, as JSON

It is a program, so that ParaView's libraries stay out of the tests' process.
"""

import json
import sys
from typing import Any

CELLS = 1000
ENCODINGS = ["ascii", "base64", "base64-zlib", "appended-raw", "appended-base64-zlib"]
CUBE = [(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0), (0, 0, 1), (1, 0, 1), (1, 1, 1), (0, 1, 1)]
CUBE_FACES = [(0, 3, 2, 1), (4, 5, 6, 7), (0, 1, 5, 4), (1, 2, 6, 5), (2, 3, 7, 6), (3, 0, 4, 7)]
# VTK's type, and which corners of the unit cube it takes. Cell n is SHAPES[n % 6], moved n along x.
SHAPES = [
    (12, range(8)),
    (10, (0, 1, 3, 4)),
    (13, (0, 3, 1, 4, 7, 5)),
    (14, (0, 1, 2, 3, 4)),
    (42, range(8)),
    (11, (0, 1, 3, 2, 4, 5, 7, 6)),
]


def corners(cell: int) -> list[list[float]]:
    return [[CUBE[i][0] + cell, *CUBE[i][1:]] for i in SHAPES[cell % len(SHAPES)][1]]


def write(folder: str) -> None:
    from vtkmodules.vtkCommonCore import vtkIdList, vtkPoints
    from vtkmodules.vtkCommonDataModel import vtkUnstructuredGrid
    from vtkmodules.vtkIOXML import vtkXMLUnstructuredGridWriter

    mesh = vtkUnstructuredGrid()
    mesh.SetPoints(vtkPoints())
    for cell in range(CELLS):
        kind = SHAPES[cell % len(SHAPES)][0]
        ids = [mesh.GetPoints().InsertNextPoint(*corner) for corner in corners(cell)]
        if kind == 42:
            ids = [6] + [n for face in CUBE_FACES for n in (4, *(ids[i] for i in face))]
        listed = vtkIdList()
        for number in ids:
            listed.InsertNextId(number)
        mesh.InsertNextCell(kind, listed)
    for encoding in ENCODINGS:
        writer = vtkXMLUnstructuredGridWriter()
        writer.SetInputData(mesh)
        writer.SetFileName(f"{folder}/{encoding}.vtu")
        writer.SetDataMode(2 if "appended" in encoding else int(encoding != "ascii"))
        writer.SetEncodeAppendedData("base64" in encoding)
        writer.SetCompressorType(int("zlib" in encoding))
        writer.SetHeaderType(64 if "appended" in encoding else 32)
        writer.Write()


def read(file: str) -> Any:
    from paraview import simple
    from vtkmodules.util.numpy_support import vtk_to_numpy

    reader = simple.Xdmf3ReaderT(FileName=[file])
    steps = []
    for time in reader.TimestepValues:
        reader.UpdatePipeline(time)
        data = reader.GetClientSideObject().GetOutputDataObject(0)
        arrays = map(data.GetCellData().GetArray, range(data.GetCellData().GetNumberOfArrays()))
        steps.append({array.GetName(): vtk_to_numpy(array).tolist() for array in arrays})
    bounds = [data.GetCell(cell).GetBounds() for cell in range(data.GetNumberOfCells())]
    return {"times": list(reader.TimestepValues), "steps": steps, "bounds": bounds}


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write(sys.argv[2])
    else:
        print(json.dumps(read(sys.argv[2])))
