"""Makes a feature's shape flat, straight and valid, and the union of its parts."""

from __future__ import annotations

from typing import Any, Iterator


def _parts(shape: Any) -> Iterator[Any]:
    from osgeo import ogr

    kind = shape.GetGeometryType()
    if kind == ogr.wkbTriangle:
        yield ogr.ForceToPolygon(shape)
    elif kind > ogr.wkbPolygon:
        for part in shape:
            yield from _parts(part.Clone())
    elif not shape.IsEmpty():
        yield shape


def _collected(kind: int, parts: Any) -> Any:
    from osgeo import ogr

    whole = ogr.Geometry(kind)
    for part in parts:
        whole.AddGeometry(part)
    return whole


def _united(parts: list[Any], dimensions: int) -> Any:
    from osgeo import ogr

    if dimensions == 2:
        whole = _collected(ogr.wkbMultiPolygon, parts)
        return whole if whole.IsValid() else whole.UnionCascaded()
    if dimensions == 0:
        return _collected(ogr.wkbMultiPoint, {part.GetPoint_2D(): part for part in parts}.values())
    whole = _collected(ogr.wkbMultiLineString, parts)
    # Each stretch keeps its direction, on which a section's normals depend.
    return whole if whole.IsSimple() else whole.Union(parts[0])


def plain_shape(shape: Any) -> tuple[Any, bool]:
    """The shape, or None if it is empty; and whether a polygon of it had to be mended."""
    shape.FlattenTo2D()
    if shape.HasCurveGeometry():
        shape = shape.GetLinearGeometry()
    shape.CloseRings()
    parts: list[Any] = []
    is_mended = False
    for part in _parts(shape):
        if part.GetDimension() == 2 and not part.IsValid():
            # The usual method makes a hole wherever a ring goes round twice.
            parts += _parts(part.MakeValid(["METHOD=STRUCTURE", "KEEP_COLLAPSED=YES"]))
            is_mended = True
        else:
            parts.append(part)
    most = max((part.GetDimension() for part in parts), default=0)
    parts = [part for part in parts if part.GetDimension() == most]
    return _united(parts, most) if len(parts) > 1 else next(iter(parts), None), is_mended
