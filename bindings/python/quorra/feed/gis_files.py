"""Opens a user's layer or raster with GDAL, and refuses one that is not whole."""

from __future__ import annotations

import contextlib
import os
import re
import zipfile
from pathlib import Path
from typing import Any, Iterator, Sequence

from quorra.errors import BadInput
from quorra.feed import classic_netcdf

# GDAL only warns of these, and reads on without the part that it lacks.
_LOST_BYTES = re.compile(r"IO error|VSIFRead|not terminated|[Rr]ead error|truncated")
_DATASETS = {
    "layer": (".shp", ".gpkg", ".geojson", ".gml", ".kml", ".tab", ".fgb"),
    "raster": (".tif", ".tiff", ".asc", ".gpkg"),
}


@contextlib.contextmanager
def refusing_damage() -> Iterator[None]:
    from osgeo import gdal, ogr

    gdal.UseExceptions(), ogr.UseExceptions()
    warnings: list[str] = []
    gdal.PushErrorHandler(lambda kind, number, text: warnings.append(text))
    yield
    for warning in filter(_LOST_BYTES.search, warnings):
        raise BadInput(f"it has been cut short, or is damaged. GDAL says: {warning}")


def _require_bytes(path: str, needed: int) -> None:
    if (size := os.path.getsize(path)) < needed:
        raise BadInput(f"it has been cut short, to {size} of {needed} bytes")


def check_file(path: str) -> None:
    if not os.path.exists(path):  # GDAL would take a URL too
        raise BadInput("there is no such file")
    if not os.path.isfile(path):
        return
    with open(path, "rb") as file:
        if not (head := file.read(100)):
            raise BadInput("it is empty")
    classic_netcdf.check_length(Path(path))
    if head.startswith(b"SQLite format 3\0"):  # which reads the rest of its last page as zeros
        _require_bytes(
            path, int.from_bytes(head[16:18], "big") * int.from_bytes(head[28:32], "big")
        )


def _within_zip(path: str, kind: str) -> str:
    """Its one dataset, or else the folder that has its files."""
    with zipfile.ZipFile(path) as archive:
        if damaged := archive.testzip():
            raise BadInput(f"its file {damaged} is damaged")
        names = [name for name in archive.namelist() if not name.startswith("__MACOSX/")]
    datasets = [name for name in names if name.lower().endswith(_DATASETS[kind])]
    # A folder's shapefiles are the layers of one dataset.
    if len({os.path.dirname(one) if one.lower().endswith(".shp") else one for one in datasets}) > 1:
        raise BadInput(f"it has several {kind}s. Unpack it, and give one: {', '.join(datasets)}")
    return f"/vsizip/{{{path}}}/{os.path.commonpath(datasets or names)}".rstrip("/")


def open_dataset(path: str, kind: str, options: Sequence[str] = (), variable: str = "") -> Any:
    """`kind` is "layer" or "raster", and `variable` is one of a NetCDF file."""
    from osgeo import gdal

    check_file(path)
    name = os.path.abspath(path)
    if variable:
        name = f'NETCDF:"{name}":{variable}'
    elif name.lower().endswith(".zip"):
        name = _within_zip(name, kind)
    flags = gdal.OF_VERBOSE_ERROR | (gdal.OF_RASTER if kind == "raster" else gdal.OF_VECTOR)
    try:
        dataset = gdal.OpenEx(name, flags, open_options=list(options))
    except RuntimeError as error:
        raise BadInput(f"GDAL cannot read it as a {kind}: {error}") from error
    driver = dataset.GetDriver().ShortName
    if driver == "CSV":
        raise BadInput("it holds a table. Give that as a file of its own, whose name ends in .csv")
    if driver == "ENVI" and not int(dataset.GetMetadataItem("file_compression", "ENVI") or 0):
        pixels = dataset.RasterCount * dataset.RasterXSize * dataset.RasterYSize
        bits = gdal.GetDataTypeSize(dataset.GetRasterBand(1).DataType)
        start = int(dataset.GetMetadataItem("header_offset", "ENVI") or 0)
        _require_bytes(path, start + pixels * bits // 8)
    return dataset
