"""Values that come from files: `quorra feed` and `quorra import`."""

import shutil
import sys
from pathlib import Path

import netCDF4
import xarray
from vtkmodules.util.numpy_support import numpy_to_vtk
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkFiltersCore import vtkAppendFilter
from vtkmodules.vtkIOXML import vtkXMLUnstructuredGridWriter

from harness.waits.stopwatch import Stopwatch, Taken, call, disk_s
from harness.waits.studies import Shape, TimedStudy, check_maps, new_study
from support.cluster import QUORRA

FEEDS = "feed_nc", "feed_vtu"
_FED_RUN = 999  # whose values every fed run has
_IMPORTED_RUNS = 20
_READ_NETCDF = """
import glob, netCDF4
for file in glob.glob("*.nc"): netCDF4.Dataset(file)["depth"][:]
"""
_READ_VTU = """
import glob, numpy
from vtkmodules.vtkIOXML import vtkXMLUnstructuredGridReader as Reader
for file in glob.glob("*.vtu"): reader = Reader(); reader.SetFileName(file); reader.Update()
"""
_FLOOR = "Python that only reads the files"


def _write_netcdf(folder: Path, shape: Shape, run: int) -> None:
    sizes = {"time": shape.steps, "y": shape.rows, "x": shape.columns}
    with netCDF4.Dataset(folder / f"out-{run:03}.nc", "w") as file:
        for axis, size in sizes.items():
            file.createDimension(axis, size)
        depth = file.createVariable("depth", "f4", tuple(sizes))
        depth[:] = shape.values(run).reshape(depth.shape)


def _write_vtu(folder: Path, shape: Shape, run: int) -> None:
    image, cells, writer = vtkImageData(), vtkAppendFilter(), vtkXMLUnstructuredGridWriter()
    image.SetDimensions(shape.columns + 1, shape.rows + 1, 1)
    cells.AddInputData(image)
    cells.Update()
    writer.SetInputData(cells.GetOutput())
    writer.SetCompressorTypeToNone()
    writer.EncodeAppendedDataOff()
    for step, values in enumerate(shape.values(run)):
        array = numpy_to_vtk(values)
        array.SetName("depth")
        cells.GetOutput().GetCellData().AddArray(array)
        writer.SetFileName(str(folder / f"out-{step}.vtu"))
        writer.Write()


def time_feeds(watch: Stopwatch, study: TimedStudy) -> None:
    shape = study.shape
    values = shape.values(_FED_RUN, shape.checked_cells)
    for files, write, reader in [
        (f"out-{_FED_RUN}.nc", _write_netcdf, _READ_NETCDF),
        ("out-*.vtu", _write_vtu, _READ_VTU),
    ]:
        if not watch.wants(name := f"{shape.name}.feed_{files.partition('.')[2]}"):
            continue
        write(study.home, shape, _FED_RUN)
        field = f"depth={files}:depth"
        watch.compare(
            name,
            lambda: study.play(values, QUORRA, "feed", "--own-files", "--field", field),
            lambda: call(sys.executable, "-c", reader, cwd=study.home).s,
            _FLOOR,
        )
        for file in study.home.glob(files):
            file.unlink()


def time_imports(watch: Stopwatch, home: Path, shape: Shape) -> None:
    if not watch.wants(name := f"{shape.name}.import", name + "_again"):
        return
    with new_study(home, shape, {}) as study:
        for run in range(_IMPORTED_RUNS):
            _write_netcdf(study.home, shape, run)

        def anew() -> Taken:
            shutil.rmtree(study.dir, ignore_errors=True)
            return study.timed("import", "out-*.nc")

        def floor_s() -> float:
            reading = call(sys.executable, "-c", _READ_NETCDF, cwd=study.home)
            return reading.s + disk_s(home, (study.dir / "maps.nc").stat().st_size)

        watch.compare(name, anew, floor_s, _FLOOR + ", and writing maps.nc's bytes")
        if not study.dir.exists():
            anew()
        watch.beside_a_start(name + "_again", lambda: study.timed("import", "out-*.nc"))
        sent = {run: shape.values(run, shape.checked_cells) for run in range(_IMPORTED_RUNS)}
        with xarray.open_dataset(study.dir / "maps.nc") as maps:
            check_maps(maps, shape, sent)
