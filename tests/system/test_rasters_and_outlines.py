"""docs/guide/results.md: GeoTIFFs and outlines of any flat mesh, against GDAL and GEOS."""

from typing import Any

import numpy as np
import pytest
from osgeo import gdal, ogr
from osgeo_utils.samples import validate_gpkg
from scipy.interpolate import LinearNDInterpolator

from support.cluster import MakeCluster
from support.exports import export
from support.flat_meshes import (
    CORNER,
    FlatMesh,
    patchwork,
    study_of_one_run,
    triangles_round_an_island,
)

gdal.UseExceptions()
MESHES = pytest.mark.parametrize("mesh", [triangles_round_an_island(), patchwork()])


def cells_by_gdal(mesh: FlatMesh, like: Any) -> Any:
    """The cell under each pixel, or -1."""
    source = ogr.GetDriverByName("Memory").CreateDataSource("")
    layer = source.CreateLayer("cells", like.GetSpatialRef())
    layer.CreateField(ogr.FieldDefn("id", ogr.OFTInteger))
    for cell in range(len(mesh.cells)):
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["id"] = cell
        feature.SetGeometry(mesh.polygon(cell))
        layer.CreateFeature(feature)
    burnt = gdal.GetDriverByName("MEM").CreateCopy("", like)
    burnt.GetRasterBand(1).Fill(-1)
    gdal.RasterizeLayer(burnt, [1], layer, options=["ATTRIBUTE=id"])
    return burnt.GetRasterBand(1).ReadAsArray().astype(int)


def middles(raster: Any) -> Any:
    left, width, _, top, _, height = raster.GetGeoTransform()
    row, column = np.indices((raster.RasterYSize, raster.RasterXSize)) + 0.5
    return np.stack([left + column * width, top + row * height], -1)


def collected(polygons: Any) -> Any:
    whole = ogr.Geometry(ogr.wkbMultiPolygon)
    for one in polygons:
        whole.AddGeometry(one)
    return whole


def outline(file: str, step: int, level: float, name: str = "depth_p50", unit: float = 1) -> Any:
    source = ogr.Open(file)
    layer = source.GetLayerByName(name)
    features = [one for one in layer if (one["step"], one["above"]) == (step, level)]
    for one in features:
        assert one["area"] * unit**2 == pytest.approx(one.geometry().Area(), abs=1e-6)
    whole = collected(one.geometry() for one in features)
    assert whole.IsValid()
    return whole


@MESHES
def test_each_pixel_has_the_value_of_the_cell_under_it(
    make_cluster: MakeCluster, mesh: FlatMesh
) -> None:
    values = np.random.default_rng(1).uniform(size=(2, len(mesh.cells))).astype("f4")
    cluster = study_of_one_run(make_cluster, mesh, "cells", values)
    raster = gdal.Open(export(cluster, "a.tif", "--resolution=0.7", "--map=depth_p50"))
    assert raster.GetSpatialRef().GetAuthorityCode(None) == "27700"
    assert raster.GetGeoTransform()[1::4] == (0.7, -0.7)
    cells = cells_by_gdal(mesh, raster)
    area = collected(map(mesh.polygon, range(len(mesh.cells)))).Area()
    assert (cells >= 0).sum() * 0.7**2 == pytest.approx(area, rel=0.02)
    np.testing.assert_array_equal(
        raster.ReadAsArray(), np.where(cells < 0, np.nan, values[:, cells])
    )


def test_no_pixel_is_lost_on_a_side_of_two_cells(make_cluster: MakeCluster) -> None:
    mesh = patchwork()
    cluster = study_of_one_run(make_cluster, mesh, "nodes", [(mesh.points - CORNER) @ [1, 3]])
    raster = gdal.Open(export(cluster, "a.tif", "--resolution=2", "--map=depth_max"))
    np.testing.assert_allclose(raster.ReadAsArray(), (middles(raster) - CORNER) @ [1, 3], 1e-6)


@MESHES
def test_outlines_are_the_union_of_the_cells_above(
    make_cluster: MakeCluster, mesh: FlatMesh
) -> None:
    values = np.random.default_rng(2).choice([0, 0.3, 1, 1, 2], (8, len(mesh.cells))).astype("f4")
    cluster = study_of_one_run(make_cluster, mesh, "cells", values)
    file = export(cluster, "a.gpkg", "--map=depth_p50", "--above=-1,0,0.3,1,2")
    validate_gpkg.check(file)
    source = ogr.Open(file)
    assert source.GetLayer("depth_p50").GetSpatialRef().GetAuthorityCode(None) == "27700"
    assert {one["name"]: one["value"] for one in source.GetLayer("study")}["run"] == "0"
    for step, depths in enumerate(values):
        for level in -1, 0, 0.3, 1:
            union = collected(
                map(mesh.polygon, np.flatnonzero(depths > np.float32(level)))
            ).UnionCascaded()
            assert outline(file, step, level).SymDifference(union).IsEmpty()
        assert outline(file, step, 2).IsEmpty()
        assert any(one.GetGeometryCount() > 3 for one in outline(file, step, 0))


def test_pixels_and_outlines_are_linear_between_nodes(make_cluster: MakeCluster) -> None:
    mesh = triangles_round_an_island()
    values = np.random.default_rng(3).choice([0, 0.5, 1, 2], (3, len(mesh.points)))
    arrival = {"depth": {}, "arrival": {"derive": "arrival_time", "from": "depth", "above": 1.5}}
    cluster = study_of_one_run(make_cluster, mesh, "nodes", values, fields=arrival)
    raster = gdal.Open(export(cluster, "a.tif", "--resolution=2", "--map=*_p50"))
    file = export(cluster, "a.gpkg", "--map=*_p50", "--above=0,0.5,0.8,500")
    cells, (times, *seen) = cells_by_gdal(mesh, raster), raster.ReadAsArray()
    places = middles(raster)[cells >= 0]
    points = [ogr.CreateGeometryFromWkt(f"POINT ({x} {y})") for x, y in places]
    for step, depths in enumerate(values):
        exact = LinearNDInterpolator(mesh.points - CORNER, depths)(places - CORNER)
        assert np.isnan(seen[step][cells < 0]).all()
        np.testing.assert_allclose(seen[step][cells >= 0], exact, atol=1e-6)
        level = [0, 0.5, 0.8][step]
        inside = np.array([*map(outline(file, step, level).Contains, points)])
        assert inside[exact > level + 1e-4].all() and not inside[exact < level + 1e-12].any()
    is_never = (values.max(0) < 1.5)[np.array(mesh.cells)[cells[cells >= 0]]].sum(1)
    no_data = [np.isnan(times[cells >= 0][is_never == corners]).mean() for corners in range(4)]
    assert no_data == [0, pytest.approx(1 / 3, abs=0.1), pytest.approx(2 / 3, abs=0.1), 1]
    assert not outline(file, 0, 500, "arrival_p50").IsEmpty()


def test_a_grid_in_other_units_than_its_system_lands_in_its_place(
    make_cluster: MakeCluster,
) -> None:
    grid = {"shape": [3, 3], "origin": [452, 206], "units": "km", "crs": "EPSG:27700"}
    depths = np.array([1.0, 2, 3, 4, 0, 5, 6, 7, 0])  # the hole touches the shell at a corner
    cluster = study_of_one_run(make_cluster, grid, "cells", [depths])
    raster = gdal.Open(export(cluster, "a.tif", "--resolution=500", "--map=depth_p50"))
    assert raster.GetGeoTransform() == (452_000, 500, 0, 209_000, 0, -500)
    np.testing.assert_array_equal(
        raster.ReadAsArray()[::-1], np.kron(depths.reshape(3, 3), np.ones((2, 2)))
    )
    whole = outline(export(cluster, "a.gpkg", "--map=depth_p50", "--above=0"), 0, 0, unit=1000)
    assert whole.GetEnvelope() == (452_000, 455_000, 206_000, 209_000)
    assert [[ring.GetPointCount() for ring in one] for one in whole] == [[7, 5]]


def test_cells_that_lie_over_each_other_are_refused(make_cluster: MakeCluster) -> None:
    mesh = FlatMesh(CORNER + [(0, 0), (9, 0), (9, 9), (0, 9)], [[0, 1, 2], [0, 1, 3]])
    cluster = study_of_one_run(make_cluster, mesh, "cells", [np.ones(2)])
    for name, option, message in [
        ("a.tif", "--resolution=1", "lie over each other"),
        ("a.gpkg", "--above=0", "lie over each other"),
        ("a.tif", "--resolution=1e-9", "too many pixels"),
        ("a.tif", "--resolution=1000", "no pixel's middle is on the mesh"),
    ]:
        done = cluster.quorra("export", cluster.home / name, "--map=depth_p50", option, check=False)
        assert done.returncode == 2 and message in done.stderr and not [*cluster.home.glob("a.*")]


def test_a_missing_resolution_is_suggested_as_a_plain_number(make_cluster: MakeCluster) -> None:
    mesh = FlatMesh(CORNER + [(0, 0), (50, 0), (50, 50), (0, 50)], [[0, 1, 2], [0, 2, 3]])
    cluster = study_of_one_run(make_cluster, mesh, "cells", [np.ones(2)])
    done = cluster.quorra("export", cluster.home / "a.tif", "--map=depth_p50", check=False)
    assert done.returncode == 2 and "so try --resolution 20." in done.stderr


def test_wrong_options_are_refused_before_any_server_starts(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({}).up()
    cluster.quorra("down")
    logs = {one: one.stat().st_size for one in cluster.dir.rglob("*.log")}
    assert logs
    for arguments, message in [
        ("a.shp", "cannot tell which format"),
        ("a.gpkg --above=1", "need a map and a level"),
        ("a.tif --above=1", "is for outlines"),
        ("a.nc --resolution=1", "is for a GeoTIFF"),
        ("a.tif --resolution=0", "must be a positive number"),
    ]:
        name, *options = arguments.split()
        done = cluster.quorra("export", cluster.home / name, *options, check=False)
        assert done.returncode == 2 and message in done.stderr
    assert logs == {one: one.stat().st_size for one in logs}
