"""Reads a question's layers and rasters with GDAL, for src/api/export/questions/gis_inputs.cpp."""

from __future__ import annotations

import json
import math
import os
import struct
import sys
from pathlib import Path
from typing import Any

import numpy as np

from quorra.errors import BadInput

# The header of an answer, and its arrays.
Answer = tuple[dict[str, Any], bytes]

_CSV_OPTIONS = [
    "X_POSSIBLE_NAMES=x,easting",
    "Y_POSSIBLE_NAMES=y,northing",
    "GEOM_POSSIBLE_NAMES=wkt,geometry",
]
_NO_GEOMETRY = struct.pack("<BII", 1, 7, 0)  # an empty collection
_PIXELS_AT_ONCE = 1 << 24


class _MeshSystem:
    def __init__(self, wkt: str, units: str) -> None:
        self._wkt, self._in_degrees = wkt, units.startswith("degree")
        self.notes: list[str] = []

    def transformation(self, theirs: Any, file: str, extent: Any, inward: bool) -> Any:
        """From the file's system to the mesh's if `inward`, or else back. None if they are one."""
        from osgeo import osr

        if theirs is None or theirs.IsLocal() or theirs.GetName().startswith("Undefined"):
            return None
        # GeoJSON is said to be in degrees, whatever its numbers are.
        if theirs.IsGeographic() and np.abs(extent).max() > 720:
            return None
        if not self._wkt:
            if bool(theirs.IsGeographic()) == self._in_degrees:
                self.notes.append(f"The mesh has no crs, and is taken to be in that of {file}.")
                return None
            raise BadInput(
                f"it is in {theirs.GetName()}, and the study's mesh has no crs to turn that into. "
                "Give [mesh] its crs, or give the file in the mesh's own coordinates"
            )
        ours, theirs = osr.SpatialReference(self._wkt), theirs.Clone()
        for system in ours, theirs:
            system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
        if ours.IsSame(theirs):
            return None
        options = osr.CoordinateTransformationOptions()
        options.SetBallparkAllowed(False)  # which could be a hundred metres off
        try:
            found = osr.CoordinateTransformation(*(ours, theirs)[:: -1 if inward else 1], options)
        except (RuntimeError, TypeError):
            found = None
        if found is None or not found.this:
            raise BadInput(
                f"it is in {theirs.GetName()}, and no accurate way is known from that to the "
                f"mesh's {ours.GetName()}. Reproject it in a GIS"
            )
        self.notes.append(
            f"{file} is in {theirs.GetName()}, and was matched to the mesh's {ours.GetName()}. "
            "A change of datum can be a few metres off."
        )
        return found


def _open(path: str, kind: str, options: list[str]) -> Any:
    from osgeo import gdal

    gdal.UseExceptions()
    if not os.path.exists(path):  # GDAL would take a URL too
        raise BadInput("there is no such file")
    if os.path.isfile(path) and not os.path.getsize(path):
        raise BadInput("it is empty")
    flags = gdal.OF_VERBOSE_ERROR | (gdal.OF_RASTER if kind == "raster" else gdal.OF_VECTOR)
    try:
        return gdal.OpenEx(os.path.abspath(path), flags, open_options=options)
    except RuntimeError as error:
        raise BadInput(f"GDAL cannot read it as a {kind}: {error}") from error


def _chosen_layer(dataset: Any, name: str) -> Any:
    from osgeo import ogr

    every = [dataset.GetLayer(index) for index in range(dataset.GetLayerCount())]
    layers = {one.GetName(): one for one in every if one.GetGeomType() != ogr.wkbNone}
    if not layers:
        raise BadInput("it has no shapes. A CSV file needs the columns x and y, or WKT")
    if name in layers or not name and len(layers) == 1:
        return layers[name or next(iter(layers))]
    raise BadInput(f"choose one of its layers with --layer: {', '.join(layers)}")


def _number(text: str, column: str, feature: str) -> float:
    try:
        number = float(text.strip() or "nan")
    except ValueError:
        number = math.inf
    if math.isinf(number):
        raise BadInput(f"feature {feature} has '{text}' for {column}, which is not a number")
    return number


def _features(mesh: _MeshSystem, path: str, layer_name: str, id: str, *wanted: str) -> Answer:
    from osgeo import ogr

    ogr.UseExceptions()
    dataset = _open(path, "layer", _CSV_OPTIONS if path.lower().endswith(".csv") else [])
    layer = _chosen_layer(dataset, layer_name)
    fields = {field.GetName(): index for index, field in enumerate(layer.schema)}
    is_real = {index for index, field in enumerate(layer.schema) if field.GetType() == ogr.OFTReal}
    if id and id not in fields and id != layer.GetFIDColumn():
        raise BadInput(f"it has no column {id}, but only: {', '.join(fields)}")
    all_columns = list(fields)
    for name in (*wanted, "name", "id"):  # a shapefile's columns are often in capitals
        if alike := [one for one in all_columns if one.lower() == name.lower()]:
            fields.setdefault(name, fields[alike[0]])
    id_field = fields.get(id) if id else fields.get("name", fields.get("id"))
    columns: dict[str, list[float]] = {name: [] for name in wanted if name in fields}
    extent = layer.GetExtent(can_return_null=True) or [0]
    transformation = mesh.transformation(layer.GetSpatialRef(), Path(path).name, extent, True)
    names, shapes, mended = [], [], []
    layer.ResetReading()
    for feature in layer:
        name = str(feature.GetFID()) if id_field is None else feature.GetFieldAsString(id_field)
        names.append(name)
        for column, values in columns.items():
            index = fields[column]
            if index in is_real and feature.IsFieldSetAndNotNull(index):
                values.append(feature.GetFieldAsDouble(index))
            else:
                values.append(_number(feature.GetFieldAsString(index), column, name))
        shape = feature.GetGeometryRef()
        if shape is None:
            shapes.append(_NO_GEOMETRY)
            continue
        shape.FlattenTo2D()
        if shape.HasCurveGeometry():
            shape = shape.GetLinearGeometry()
        if shape.GetGeometryType() > ogr.wkbGeometryCollection:
            shape = ogr.ForceToMultiPolygon(shape)  # a surface of triangles
        if shape.GetDimension() == 2 and not shape.IsValid():
            shape.CloseRings()
            shape = shape.MakeValid()
            mended.append(name)
        try:
            if transformation:
                shape.Transform(transformation)
            shapes.append(shape.ExportToWkb(ogr.wkbNDR))
        except RuntimeError:  # it is beyond the reach of the mesh's system
            shapes.append(_NO_GEOMETRY)
    if not names:
        raise BadInput("it has no features")
    if mended:
        mesh.notes.append(
            f"Polygons that were not valid have been mended: {len(mended)}, such as {mended[0]}."
        )
    header = {"names": names, "columns": list(columns), "all_columns": all_columns}
    return header, np.array(list(columns.values()), "<f8").tobytes() + b"".join(shapes)


def _sampled(mesh: _MeshSystem, path: str, points: Any) -> Any:
    """Each point gets the pixel that it is in."""
    from osgeo import gdal

    raster = _open(path, "raster", [])
    if raster.RasterCount != 1:
        raise BadInput(
            f"it has {raster.RasterCount} bands. Give a raster of one band, or FILE.nc:VARIABLE"
        )
    if not len(points):
        raise BadInput("a raster needs a [mesh] of two axes. Give a .npy file, by cell id")
    band, placing = raster.GetRasterBand(1), raster.GetGeoTransform(can_return_null=True)
    if placing is None:
        raise BadInput("it does not say where its pixels are")
    corner = [placing[0], placing[3]]
    if outward := mesh.transformation(raster.GetSpatialRef(), Path(path).name, corner, False):
        parts = np.array_split(points, len(points) // 100_000 + 1)
        points = np.concatenate([np.array(outward.TransformPoints(part))[:, :2] for part in parts])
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


def _by_id(source: str) -> Any:
    if source.endswith(".npy"):
        return np.load(source)
    import netCDF4

    path, _, name = source.rpartition(":")
    with netCDF4.Dataset(os.path.abspath(path)) as file:
        if name not in file.variables:
            raise BadInput(f"it has no variable {name}, but only: {', '.join(file.variables)}")
        return np.ma.filled(file[name][:].astype(float), np.nan)


def _data(mesh: _MeshSystem, source: str, cells: str, positions: str) -> Answer:
    names_a_variable = not os.path.exists(source) and os.path.isfile(source.rpartition(":")[0])
    if source.endswith(".npy") or names_a_variable:
        values = np.squeeze(_by_id(source)).astype(float)
        # A picture's rows may go north or south, and nothing in the array says which.
        if values.shape != (int(cells),):
            raise BadInput(
                f"it has the shape {values.shape}, and needs one value for each of the {cells} "
                "cells, by id. For a picture, give a raster such as a GeoTIFF"
            )
    else:
        values = _sampled(mesh, source, np.fromfile(positions).reshape(-1, 2))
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
            mesh = _MeshSystem(wkt, units)
            header, arrays = _features(mesh, *words) if kind == "features" else _data(mesh, *words)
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
