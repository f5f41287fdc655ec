"""A solver that only writes files, with each format's own library: file_writer.py FORMAT.

Its mesh is a grid of 5 by 4 unit squares, and it has 3 steps.
"""

import os
import struct
import sys
from pathlib import Path
from typing import Any

import numpy as np

STEPS = 3
CORNERS = np.array([(x, y, 0) for y in range(5) for x in range(6)], float)
QUADS = np.array([np.array([0, 1, 7, 6]) + x + 6 * y for y in range(4) for x in range(5)])
CENTRES = CORNERS[QUADS].mean(axis=1)
TIMES = ["0.5", "9.5", "10"]  # which are not in the order of their letters


def values(run: int, step: int) -> Any:
    return 1000.0 * run + 100 * step + np.arange(20)


RUN = int(os.environ.get("QUORRA_RUN", 0))
ALL = np.array([values(RUN, step) for step in range(STEPS)])


def with_meshio(name: str, step: int, cells: Any = slice(None), **options: Any) -> None:
    import meshio

    vectors = np.outer(ALL[step], [0.6, 1, 0.8]) * [1, 0, 1]
    arrays = {"H": ALL[step], "U": vectors, "id": np.arange(20)}
    data = {name: [array[cells]] for name, array in arrays.items()}
    meshio.Mesh(CORNERS, [("quad", QUADS[cells])], cell_data=data).write(name, **options)


def file_for_each_step(suffix: str) -> None:
    for step, time in enumerate(TIMES):
        with_meshio(f"out-{time}.{suffix}", step)


def pvtu() -> None:
    for step in range(STEPS):
        pieces = {f"{step}a.vtu": slice(None, None, -2), f"{step}b.vtu": slice(0, None, 2)}
        for name, cells in pieces.items():
            with_meshio(name, step, cells)
        Path(f"out-{step}.pvtu").write_text(
            '<VTKFile type="PUnstructuredGrid"><PUnstructuredGrid><PPoints>'
            '<PDataArray type="Float64" NumberOfComponents="3"/></PPoints><PCellData>'
            '<PDataArray type="Float64" Name="H"/><PDataArray type="Int64" Name="id"/></PCellData>'
            + "".join(f'<Piece Source="{name}"/>' for name in pieces)
            + "</PUnstructuredGrid></VTKFile>"
        )


def xdmf_series() -> None:
    import meshio

    with meshio.xdmf.TimeSeriesWriter("out.xdmf") as writer:
        writer.write_points_cells(CORNERS, [("quad", QUADS)])
        for step in range(STEPS):
            writer.write_data(step, cell_data={"H": [ALL[step]]})


def netcdf() -> None:
    """With y before x, y descending, and a first step that is not wanted."""
    import netCDF4

    with netCDF4.Dataset("out.nc", "w") as file:
        for name, size in {"t": None, "x": 5, "y": 4}.items():
            file.createDimension(name, size)
        file.createVariable("x", "f8", "x")[:] = np.arange(5) + 0.5
        file.createVariable("y", "f8", "y")[:] = 3.5 - np.arange(4)
        grids = ALL.reshape(STEPS, 4, 5)[:, ::-1].transpose(0, 2, 1)
        file.createVariable("depth", "f4", ("t", "x", "y"))[:] = [0 * grids[0], *grids]


def hdf5() -> None:
    import h5py

    with h5py.File("out.p01.hdf", "w") as file:
        file["Results/2D Flow Areas/Velocity"] = np.stack([0 * ALL, ALL], axis=2)


def selafin() -> None:
    """By GDAL, with a node at each centre."""
    from osgeo import gdal, ogr

    gdal.UseExceptions()
    file = ogr.GetDriverByName("Selafin").CreateDataSource("T2DRES")
    for step in range(STEPS):
        file.CreateLayer(f"step{step}", geom_type=ogr.wkbPoint, options=[f"DATE={step}"])
    layer = file.GetLayer(0)
    for name in ("BOTTOM", "WATER DEPTH"):
        layer.CreateField(ogr.FieldDefn(name, ogr.OFTReal))
    for x, y, _ in CENTRES:
        node = ogr.Feature(layer.GetLayerDefn())
        node.SetGeometry(ogr.CreateGeometryFromWkt(f"POINT ({x} {y})"))
        layer.CreateFeature(node)
    element = ogr.Feature(file.GetLayer(1).GetLayerDefn())
    element.SetGeometry(ogr.CreateGeometryFromWkt("POLYGON ((.5 .5, 1.5 .5, .5 1.5, .5 .5))"))
    file.GetLayer(1).CreateFeature(element)
    del layer, file
    file = ogr.Open("T2DRES", update=True)
    for step in range(STEPS):
        layer = file.GetLayer(step)
        for node in list(layer):
            node.SetField(1, ALL[step, node.GetFID()])
            layer.SetFeature(node)
    del layer, file


def double_selafin_records() -> list[bytes]:
    """The header, and each frame. In double precision, with a date and an origin."""

    def records(*all_contents: bytes) -> bytes:
        marked = ((struct.pack(">i", len(one)), one) for one in all_contents)
        return b"".join(marker + one + marker for marker, one in marked)

    def pack(kind: str, numbers: Any) -> bytes:
        return np.array(numbers, kind).tobytes()

    header = records(
        b"SERAFIND".rjust(80),
        pack(">i4", [1, 0]),
        b"WATER DEPTH     M".ljust(32),
        *(pack(">i4", one) for one in ([1, 0, 2, 3, 0, 0, 0, 0, 0, 1], [2020, 1, 1, 0, 0, 0])),
        *(pack(">i4", one) for one in ([1, 20, 3, 1], [1, 2, 6], [0] * 20)),
        pack(">f8", CENTRES[:, 0] - 2),
        pack(">f8", CENTRES[:, 1] - 3),
    )
    return [header, *(records(pack(">f8", [t]), pack(">f8", ALL[t])) for t in range(STEPS))]


if __name__ == "__main__":
    if sys.argv[1] in ("vtu", "vtk", "xdmf"):
        file_for_each_step(sys.argv[1])
    else:
        globals()[sys.argv[1]]()
