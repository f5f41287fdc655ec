"""Reads the features of `--at`: all of them, or none."""

from __future__ import annotations

import collections
import contextlib
import json
import math
import struct
from pathlib import Path
from typing import Any, Callable, NamedTuple, Sequence

import numpy as np

from quorra.errors import BadInput
from quorra.feed.gis_files import open_dataset, refusing_damage
from quorra.feed.gis_shapes import plain_shape
from quorra.feed.gis_systems import MeshSystem, may_be_degrees

_NO_GEOMETRY = struct.pack("<BII", 1, 7, 0)  # an empty collection
_NO_SHAPES = "it has no shapes. A CSV file needs the columns x and y, or WKT"


class _Layer(NamedTuple):
    columns: list[str]
    values: Callable[[int], list[Any]]  # of a column: texts, and the reals of a format with types
    numbers: list[int]  # that the file gives its features
    shapes: list[Any]
    system: Any = None
    numbers_column: str = ""
    is_geojson: bool = False
    states_its_system: bool = True


def _column(columns: list[str], *names: str) -> int | None:
    """The first that has one of these names. A shapefile's are often in capitals."""
    alike = [one for one in columns if one.lower() in map(str.lower, names)]
    if not alike:
        return None
    name = names[0] if len(names) == 1 and names[0] in alike else alike[0]
    if columns.count(name) > 1:
        raise BadInput(f"it has several columns called {name}. Rename all but one")
    return columns.index(name)


def _number(value: Any, column: str, where: str) -> float:
    with contextlib.suppress(ValueError):
        number = float(str(value).strip() or "nan")
        if not math.isinf(number) and "_" not in str(value):
            return number
    raise BadInput(f"{where} has '{value}' for {column}, which is not a number")


def _written_shape(text: str) -> Any:
    """As WKT, as GeoJSON, or in hexadecimal as PostGIS writes it. None if it is none of those."""
    from osgeo import ogr

    with contextlib.suppress(RuntimeError, ValueError):
        if text.startswith("{"):
            return ogr.CreateGeometryFromJson(text)
        if not text.startswith("0"):
            return ogr.CreateGeometryFromWkt(text.rpartition(";")[2])  # after any SRID
        wkb = bytes.fromhex(text)
        if wkb[0] == 1 and wkb[4:5] >= b"\x20" and wkb[4] & 0x20:  # it has an SRID
            wkb = wkb[:4] + bytes([wkb[4] - 0x20]) + wkb[9:]
        return ogr.CreateGeometryFromWkb(wkb)
    return None


def _shapes_of_table(columns: list[str], rows: list[Any]) -> list[Any]:
    """A column of shapes comes before x and y, which may be where a label goes."""
    from osgeo import ogr

    x, y = _column(columns, "x", "easting"), _column(columns, "y", "northing")
    for name in "wkt", "geometry", *(one for one in columns if one.startswith("_WKT")):
        if (index := _column(columns, name)) is None:
            continue
        shapes = [_written_shape(cells[index]) for _, cells in rows]
        if x is not None and y is not None and shapes.count(None) == len(shapes):
            continue  # the column means something else
        for (line, cells), shape in zip(rows, shapes):
            if shape is None and cells[index]:
                raise BadInput(
                    f"line {line} has '{cells[index][:40]}' for {name}, which is no shape"
                )
        return shapes
    if x is None or y is None:
        raise BadInput(_NO_SHAPES)
    shapes = []
    for line, cells in rows:
        point = [_number(cells[axis], columns[axis], f"line {line}") for axis in (x, y)]
        wkb = struct.pack("<BIdd", 1, ogr.wkbPoint, *point)
        shapes.append(None if math.isnan(sum(point)) else ogr.CreateGeometryFromWkb(wkb))
    return shapes


def _read_table(path: Path, rows: list[Any]) -> _Layer:
    from osgeo import osr

    columns, rows = rows[0][1] if rows else [], rows[1:]
    system, beside = None, path.with_suffix(".prj")
    if beside.exists():
        system = osr.SpatialReference()
        system.SetFromUserInput(beside.read_text().strip())
    return _Layer(
        columns,
        lambda index: [cells[index] for _, cells in rows],
        list(range(1, len(rows) + 1)),
        _shapes_of_table(columns, rows),
        system,
    )


def _chosen_layer(dataset: Any, name: str) -> Any:
    from osgeo import ogr

    every = [dataset.GetLayer(index) for index in range(dataset.GetLayerCount())]
    layers = {one.GetName(): one for one in every if one.GetGeomType() != ogr.wkbNone}
    if not layers:
        raise BadInput(_NO_SHAPES)
    if name in layers or not name and len(layers) == 1:
        return layers[name or next(iter(layers))]
    raise BadInput(f"choose one of its layers with --layer: {', '.join(layers)}")


def _read_with_gdal(
    mesh: MeshSystem, path: Path, name: str, used: Sequence[str], options: Sequence[str] = ()
) -> _Layer:
    from osgeo import ogr

    dataset = open_dataset(str(path), "layer", options)
    layer, driver = _chosen_layer(dataset, name), dataset.GetDriver().ShortName
    columns = [field.GetName() for field in layer.schema]
    is_real = [field.GetType() == ogr.OFTReal for field in layer.schema]
    lower = {one.lower() for one in used}
    values: dict[int, list[Any]] = {
        at: [] for at, one in enumerate(columns) if one.lower() in lower
    }
    numbers, shapes = [], []
    for feature in layer:
        numbers.append(feature.GetFID())
        shapes.append(None if (shape := feature.GetGeometryRef()) is None else shape.Clone())
        for at, column in values.items():
            has_real = is_real[at] and feature.IsFieldSetAndNotNull(at)
            column.append(
                feature.GetFieldAsDouble(at) if has_real else feature.GetFieldAsString(at)
            )
    try:
        json.dumps([columns, values], ensure_ascii=False).encode()
    except (UnicodeError, TypeError):  # GDAL gives the bytes that it cannot decode
        if driver != "ESRI Shapefile" or options:
            raise BadInput("its text is not UTF-8. Save it as that") from None
        mesh.notes.append(f"The text of {path.name} is not UTF-8, and was read as Windows-1252.")
        return _read_with_gdal(mesh, path, name, used, ["ENCODING=CP1252"])
    system = layer.GetSpatialRef()
    found = _Layer(columns, values.__getitem__, numbers, shapes, system and system.Clone())
    if driver.startswith("GeoJSON"):
        with path.open("rb") as file:
            found = found._replace(
                is_geojson=True, states_its_system=b'"crs"' in file.read(1 << 16)
            )
    return found._replace(numbers_column=layer.GetFIDColumn())


def _labels(layer: _Layer, index: int) -> list[str]:
    """A real that is whole keeps all its digits."""
    return [
        value if isinstance(value, str) else f"{value:.0f}" if value.is_integer() else repr(value)
        for value in layer.values(index)
    ]


def _names(layer: _Layer, id: str, notes: list[str]) -> list[str]:
    """From `id`, or else from the column name or id that tells the most features apart."""
    indices = [_column(layer.columns, name) for name in ([id] if id else ["name", "id"])]
    choices = [_labels(layer, index) for index in indices if index is not None]
    numbers = list(map(str, layer.numbers))
    if layer.numbers_column.lower() == (id or "id").lower():
        choices.append(numbers)
    if id and not choices:
        raise BadInput(f"it has no column {id}, but only: {', '.join(layer.columns)}")
    best = max(choices, key=lambda names: len(set(filter(str.strip, names))), default=numbers)
    names = [name if name.strip() else number for name, number in zip(best, numbers)]
    for name, count in collections.Counter(names).most_common(1):
        if count > 1:
            notes.append(f"{count} features are called {name}. --id chooses another column.")
    return names


def _transformation(mesh: MeshSystem, layer: _Layer, file: str) -> Any:
    if layer.system is None:
        return None
    corners = [shape.GetEnvelope()[::2] for shape in layer.shapes if shape is not None]
    points = np.reshape(corners, (-1, 2))
    if layer.system.IsGeographic() and not layer.system.GetName().startswith("Undefined"):
        # GeoJSON is said to be in degrees, whatever its numbers are.
        is_local = not (layer.states_its_system or mesh.wkt or mesh.in_degrees)
        if layer.is_geojson and (is_local or not may_be_degrees(points)):
            return None
        if len(points) and not may_be_degrees(np.median(points, axis=0)):
            raise BadInput(
                f"it says that it is in {layer.system.GetName()}, but its coordinates are not "
                "longitudes and latitudes. Give it its true system, and check that x comes first"
            )
    return mesh.transformation(layer.system, file, points, True)


@refusing_damage()
def features(
    mesh: MeshSystem, file: str, rows_file: str, layer_name: str, id: str, *wanted: str
) -> tuple[dict[str, Any], bytes]:
    """`rows_file` has the rows of a CSV file as JSON, or else null."""
    path, rows = Path(file), json.loads(Path(rows_file).read_bytes())
    if rows is None:
        layer = _read_with_gdal(mesh, path, layer_name, [id, "name", "id", *wanted])
    else:
        layer = _read_table(path, rows)
    if not layer.shapes:
        raise BadInput("it has no features")
    names = _names(layer, id, mesh.notes)
    columns = {}
    for column in wanted:
        if (index := _column(layer.columns, column)) is not None:
            pairs = zip(layer.values(index), names)
            columns[column] = [_number(value, column, f"feature {name}") for value, name in pairs]
    transformation = _transformation(mesh, layer, path.name)
    shapes, mended = [], []
    for name, given in zip(names, layer.shapes):
        shape, is_mended = (None, False) if given is None else plain_shape(given)
        mended += [name] * is_mended
        try:
            if shape is not None and transformation:
                shape.Transform(transformation)
        except RuntimeError:  # it is beyond the reach of the mesh's system
            shape = None
        shapes.append(_NO_GEOMETRY if shape is None else shape.ExportToWkb(1))  # little-endian
    if mended:
        mesh.notes.append(
            f"Polygons that were not valid have been mended: {len(mended)}, such as {mended[0]}."
        )
    header = {"names": names, "columns": list(columns), "all_columns": layer.columns}
    return header, np.array(list(columns.values()), "<f8").tobytes() + b"".join(shapes)
