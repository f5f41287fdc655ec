"""Reads a question's layers and rasters with GDAL, for src/api/export/questions/gis_inputs.cpp."""

from __future__ import annotations

import json
import os
import struct
import sys
from pathlib import Path
from typing import Any

import numpy as np

from quorra.errors import BadInput
from quorra.feed.gis_files import check_file, open_dataset, refusing_damage
from quorra.feed.gis_layers import features
from quorra.feed.gis_systems import MeshSystem, may_be_degrees

_PIXELS_AT_ONCE = 1 << 24
# What a NetCDF file's coordinates may be called, as their name, axis or standard_name.
_AXES = (
    {"y", "lat", "latitude", "northing", "projection_y_coordinate"},
    {"x", "lon", "longitude", "easting", "projection_x_coordinate"},
)


def _sampled(mesh: MeshSystem, path: str, points: Any, variable: str = "") -> Any:
    """Each point gets the pixel that it is in."""
    from osgeo import gdal

    raster = open_dataset(path, "raster", variable=variable)
    if raster.RasterCount != 1:
        raise BadInput(
            f"it has {raster.RasterCount} bands. Give a raster of one band, or FILE.nc:VARIABLE"
        )
    if not len(points):
        raise BadInput("a raster needs a [mesh] of two axes. Give a .npy file, by cell id")
    band, placing = raster.GetRasterBand(1), raster.GetGeoTransform(can_return_null=True)
    if placing is None:
        raise BadInput("it does not say where its pixels are")
    system = raster.GetSpatialRef()
    middle = gdal.ApplyGeoTransform(placing, band.XSize / 2, band.YSize / 2)
    in_degrees = mesh.in_degrees if system is None else system.IsGeographic()
    if system is not None and in_degrees and not may_be_degrees(middle):
        raise BadInput(
            f"it says that it is in {system.GetName()}, but its coordinates are not longitudes and "
            "latitudes. Give it its true system"
        )
    if outward := mesh.transformation(system, Path(path).name, points, False):
        parts = np.array_split(points, len(points) // 100_000 + 1)
        points = np.concatenate([np.array(outward.TransformPoints(part))[:, :2] for part in parts])
    if in_degrees:
        points[:, 0] -= 360 * np.floor((points[:, 0] - middle[0]) / 360 + 0.5)
    inverse = np.reshape(gdal.InvGeoTransform(placing), (2, 3))
    columns, rows = np.floor(inverse[:, 1:] @ points.T + inverse[:, :1])
    inside = (columns >= 0) & (columns < band.XSize) & (rows >= 0) & (rows < band.YSize)
    values = np.full(len(points), np.nan)
    strips = np.where(inside, rows // (_PIXELS_AT_ONCE // band.XSize + 1), -1)
    for strip in np.unique(strips[inside]):
        chosen = np.flatnonzero(strips == strip)
        x, y = columns[chosen].astype(int), rows[chosen].astype(int)
        window = [int(one) for one in (x.min(), y.min(), np.ptp(x) + 1, np.ptp(y) + 1)]
        at = y - y.min(), x - x.min()
        is_known = band.GetMaskBand().ReadAsArray(*window)[at] > 0
        values[chosen] = np.where(is_known, band.ReadAsArray(*window)[at], np.nan)
    return values * (band.GetScale() or 1) + (band.GetOffset() or 0)


def _is_picture(file: Any, variable: Any) -> bool:
    """Whether it has rows and columns with coordinates, in that order."""
    axes = [file.variables.get(name) for name in variable.dimensions[-2:]]
    if len(axes) < 2 or any(axis is None for axis in axes) or min(variable.shape[-2:]) < 2:
        return False
    return all(
        known & {str(getattr(axis, key, "")).lower() for key in ("name", "axis", "standard_name")}
        for axis, known in zip(axes, _AXES)
    )


def _by_id(array: Any, cells: int) -> Any:
    values = np.ma.filled(np.ma.ravel(array).astype(float), np.nan)
    # A picture's rows may go north or south, and nothing in the array says which.
    if len(values) != cells or max(array.shape, default=1) != cells:
        raise BadInput(
            f"it has the shape {array.shape}, and needs one value for each of the {cells} cells, "
            "by id. A picture must be a raster such as a GeoTIFF, or have coordinates (y, x)"
        )
    return values


def _read_data(mesh: MeshSystem, source: str, cells: int, points: Any) -> Any:
    if source.endswith(".npy"):
        return _by_id(np.load(source), cells)
    path, _, name = source.rpartition(":")
    if os.path.exists(source) or not os.path.isfile(path):
        path, name = source, ""
    else:
        import netCDF4

        check_file(path)
        with netCDF4.Dataset(os.path.abspath(path)) as file:
            if name not in file.variables:
                raise BadInput(f"it has no variable {name}, but only: {', '.join(file.variables)}")
            if not _is_picture(file, file[name]):
                return _by_id(file[name][:], cells)
        os.environ["GDAL_NETCDF_IGNORE_XY_AXIS_NAME_CHECKS"] = "YES"  # it wants more than the names
    with refusing_damage():
        return _sampled(mesh, path, points, name)


def _data(
    mesh: MeshSystem, source: str, cells: str, positions: str
) -> tuple[dict[str, Any], bytes]:
    values = _read_data(mesh, source, int(cells), np.fromfile(positions).reshape(-1, 2))
    if np.isnan(values).all():
        raise BadInput("it has no value in any cell. Check where it is, and its reference system")
    return {}, values.astype("<f8").tobytes()


def main(wkt: str, units: str, kind: str, *words: str) -> int:
    """Prints a framed answer, or else the reason why not. Returns the exit code."""
    os.environ.update(HDF5_USE_FILE_LOCKING="FALSE", NCRCENV_IGNORE="1")
    with open(os.dup(1), "wb") as out, open(os.devnull, "wb") as nowhere:
        for stream in 1, 2:  # the libraries' warnings would land in the middle of the answer
            os.dup2(nowhere.fileno(), stream)
        try:
            mesh = MeshSystem(wkt, units)
            header, arrays = features(mesh, *words) if kind == "features" else _data(mesh, *words)
            text = json.dumps(header | {"notes": mesh.notes}, ensure_ascii=False).encode()
            out.write(b"<quorra>" + struct.pack("<I", len(text)) + text + arrays)
            return 0
        except ImportError as error:
            lacking = "GDAL (python3-gdal)" if "osgeo" in str(error.name) else error.name
            why = f"{sys.executable} lacks {lacking}. Install that, or set QUORRA_PYTHON"
        except UnicodeError:
            why = "its text is not UTF-8. Save it as that"
        except Exception as error:  # whose traceback would go nowhere
            why = str(error) or type(error).__name__
        out.write((why.rstrip(".") + ".").encode(errors="replace"))
        return 2
