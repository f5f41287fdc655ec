"""All of a layer or a raster is read, however it was saved, or else the file is refused."""

import sqlite3
import zipfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from osgeo import gdal, ogr, osr

import quorra
from support.cluster import Cluster

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

SIDE = 10
IDS = np.arange(SIDE**2)
MESHES: dict[str, dict[str, Any]] = {
    "flume": {"spacing": [5, 5]},
    "pacific": {"origin": [179.5, -17], "spacing": [0.1, 0.1], "crs": "EPSG:4326"},
    "world": {"origin": [0, -50], "spacing": [36, 10], "crs": "EPSG:4326"},
    "kampala": {"origin": [453_000, 34_500], "spacing": [5, 5], "crs": "EPSG:21096"},
    "county": {"origin": [400, 300], "units": "km", "crs": "EPSG:27700"},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """One run, with a field on each mesh. A cell's value is its id."""
    places = {f"of_{name}": {"mesh": mesh | {"shape": [SIDE] * 2}} for name, mesh in MESHES.items()}
    fields = {name: {"keep_values": True, "place": f"of_{name}"} for name in MESHES}
    study = {
        "cells": 1,
        "steps": 1,
        "places": {name: place | {"cells": len(IDS)} for name, place in places.items()},
        "fields": fields | {"depth": {}},
        "runs": {"count": 1},
    }
    with Cluster(tmp_path_factory.mktemp("inputs"), study) as one:
        with quorra.attach([0], dir=one.up().dir, run=0) as run:
            for place in places:
                run.attach_place(place, IDS)
            run.send("depth", 0, np.zeros(1))
            for name in MESHES:
                run.send(name, 0, IDS.astype(float))
        yield one


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def system(code: int) -> Any:
    found = osr.SpatialReference()
    found.ImportFromEPSG(code)
    found.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return found


def save_layer(
    file: str, shapes: Sequence[str], code: int = 0, options: Sequence[str] = (), **columns: Any
) -> str:
    drivers = {".shp": "ESRI Shapefile", ".gpkg": "GPKG", ".geojson": "GeoJSON"}
    dataset = ogr.GetDriverByName(drivers[Path(file).suffix]).CreateDataSource(file)
    layer = dataset.CreateLayer("places", system(code) if code else None, options=list(options))
    for name, values in columns.items():
        is_real = isinstance(values[0], float)
        layer.CreateField(ogr.FieldDefn(name, ogr.OFTReal if is_real else ogr.OFTString))
    for row, shape in enumerate(shapes):
        feature = ogr.Feature(layer.GetLayerDefn())
        for name, values in columns.items():
            feature[name] = values[row]
        feature.SetGeometry(ogr.CreateGeometryFromWkt(shape))
        layer.CreateFeature(feature)
    return file


def save_raster(file: str, pixels: Any, placing: Sequence[float], driver: str = "GTiff") -> Any:
    raster = gdal.GetDriverByName(driver).Create(file, *pixels.shape[::-1], 1, gdal.GDT_Float32)
    raster.SetGeoTransform(placing)
    raster.GetRasterBand(1).WriteArray(pixels)
    raster.FlushCache()
    return raster


def ring(west: float, south: float, east: float, north: float, z: str = "") -> str:
    corners = (west, south), (east, south), (east, north), (west, north), (west, south)
    return "((" + ",".join(f"{x} {y} {z}" for x, y in corners) + "))"


def losses(cluster: Cluster, file: str, text: str | None = None) -> dict[str, float]:
    if text is not None:
        Path(file).write_bytes(text.encode())
    answer = quorra.ask(cluster.dir, at=file, expressions={"loss": "flume + worth"})
    return dict(zip(answer.feature.values.tolist(), answer.loss_max[0].values.tolist()))


def total(cluster: Cluster, text: str = "cell_area * (flume >= 0)", **question: Any) -> float:
    return float(quorra.ask(cluster.dir, totals={"sum": text}, **question).sum_max.item())


@pytest.mark.parametrize(
    "text",
    [
        'name,x,y,worth\n36" pipe,12,7,0.5\nFord,2,2,1\n48" pipe,47,47,2\n',
        'X;Y;Worth;"note, if any";Name\r\n12,0;7;0,5;;"36"" pipe"\r\n2;2;1;;Ford\r\n;;;;\r\n'
        '47;47;2;"a;\nb";48" pipe',
        ',name,geometry,x,y,worth\n0,36" pipe,round,12,7,0.5\n1,Ford,,2,2,1\n2,48" pipe,,47,47,2\n',
        'name\tx\ty\tworth\tWKT\n36" pipe\t0\t0\t0.5\tPOINT (12 7)\nFord\t0\t0\t1\tPOINT (2 2)\n'
        '48" pipe\t0\t0\t2\t010100000000000000008047400000000000804740\n',
    ],
    ids=["typed", "semicolons", "from pandas", "shapes and labels"],
)
def test_every_row_of_a_table_is_a_feature(cluster: Cluster, text: str) -> None:
    assert losses(cluster, "places.csv", text) == {'36" pipe': 12.5, "Ford": 1, '48" pipe': 101}


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("x,y,worth\n2,2,1,200\n", "line 2 .* has 4 values"),
        ("x,y,worth\n2,2,1\n7,7", "line 3 .* has 2 values"),
        ('x,y,worth,name\n2,2,1,"Mill\n7,7,1,Inn\n', "never closed"),
        ('x,y,worth,name\n2,2,1,"Mill\n\n7,7,1,Inn\n9,9,1,"Barn\n', "line 2 .* takes in the rows"),
        (',name,x,y,worth\n0,"Mill,2,2,1\n1,Inn",7,7,1\n', "line 2 .* takes in the rows"),
        ('x,y,worth,note\n2,2,1,",\n7,7,1,",\n', "line 2 .* takes in the rows"),
        ("x,y,worth\n2,2,1\n7 m,7,1\n", "line 3 has '7 m' for x"),
        ("x;y;worth\n2;2;250.000\n", "may mark thousands"),
        ("x,y,worth,worth\n2,2,1,2\n", "several columns called worth"),
        ('WKT,worth\nPOINT (2 2),1\n"POLYGON ((0 0, 5 0",1\n', "line 3 .* no shape"),
    ],
)
def test_a_table_whose_rows_are_in_doubt_is_refused(
    cluster: Cluster, text: str, complaint: str
) -> None:
    with pytest.raises(quorra.BadInput, match=complaint):
        losses(cluster, "places.csv", text)


@pytest.mark.xfail(strict=True, raises=quorra.BadInput, reason="it has as many commas as a row")
def test_a_table_may_have_an_address_of_two_lines(cluster: Cluster) -> None:
    text = 'id,address,x,y,worth\nmill,"Flat 2, Mill House, High St,\nOtley, Leeds",12,7,0.5\n'
    assert losses(cluster, "places.csv", text) == {"mill": 12.5}


@pytest.mark.xfail(strict=True, raises=quorra.BadInput, reason="the table is refused")
@pytest.mark.parametrize(
    "text",
    [
        "id x y worth\nmill 12 7 0.5\n",
        "id\tstreet, town\tx\ty\tworth\nmill\tOtley\t12\t7\t0.5\n",
        "id,x,y,worth\nmill,12,7,0.5\nford,NA,NA,1\n",
    ],
    ids=["spaces", "tabs", "NA"],
)
def test_a_table_may_be_saved_in_these_ways_too(cluster: Cluster, text: str) -> None:
    assert losses(cluster, "places.csv", text)["mill"] == 12.5


@pytest.mark.parametrize(
    "shape, right",
    [
        (f"MULTIPOLYGON ({ring(0, 0, 20, 20)}, {ring(10, 10, 30, 30)})", 700),
        (f"GEOMETRYCOLLECTION (POLYGON {ring(0, 0, 20, 20)}, POLYGON {ring(0, 0, 10, 30)})", 500),
        (
            f"POLYHEDRALSURFACE Z ({ring(1, 1, 9, 9, '0')}, {ring(0, 0, 10, 10, '6')}, "
            "((1 1 0, 9 1 0, 9 1 6, 1 1 6, 1 1 0)))",
            100,
        ),
        ("TIN Z (((0 0 0, 10 0 0, 0 10 0, 0 0 0)), ((0 0 3, 10 0 3, 10 10 3, 0 0 3)))", 75),
        ("POLYGON ((0 0, 10 0, 10 10, 2 10, 2 2, 8 2, 8 8, 0 8, 0 0))", 96),
        ("MULTILINESTRING ((1 1, 21 1), (11 1, 31 1))", 30 * 25),
        ("MULTIPOINT (1 1, 1 1, 7 7)", 2 * 25),
    ],
    ids=["district", "collection", "building", "triangles", "loop", "road", "points"],
)
def test_a_feature_is_the_union_of_its_parts(cluster: Cluster, shape: str, right: float) -> None:
    assert total(cluster, at=save_layer("parts.gpkg", [shape])) == pytest.approx(right)


def test_lines_that_overlap_and_cross_keep_their_directions(cluster: Cluster) -> None:
    lines = "MULTILINESTRING ((21 1, 1 1), (31 1, 11 1), (6 0, 6 9), (16 4, 16 0))"
    layer = save_layer("lines.gpkg", [lines])
    flows = [total(cluster, f"normal_{axis} * (flume >= 0)", at=layer) for axis in "xy"]
    assert_allclose(flows, [9 - 4, 30])


@pytest.mark.parametrize(
    "columns, right",
    [
        ({"name": [None, "Mill", None], "id": ["b7", "b8", "b9"]}, ["b7", "b8", "b9"]),
        ({"name": [None, "Mill", " "]}, ["1", "Mill", "3"]),
        ({"id": [9e15, 9e15 + 1, 2.5]}, ["9000000000000000", "9000000000000001", "2.5"]),
        ({"name": ["Inn", "Inn", "Mill"]}, ["Inn", "Inn", "Mill"]),
    ],
)
def test_features_can_be_told_apart(cluster: Cluster, columns: Any, right: list[str]) -> None:
    layer = save_layer("named.gpkg", ["POINT (2 2)"] * 3, **columns)
    answer = quorra.ask(cluster.dir, at=layer, fields="flume")
    assert answer.feature.values.tolist() == right
    assert ("2 features are called Inn" in answer.attrs.get("warning", "")) == ("Inn" in right)


def test_a_long_name_is_written_as_text(cluster: Cluster) -> None:
    Path("places.csv").write_text(f"name,x,y\na;{' ' * 100_000}-b;{' ' * 100_000}c,2,2\n")
    files = Path("table.csv").absolute(), "--at", Path("places.csv").absolute()
    cluster.quorra("export", *files, "--field", "flume")
    assert "a;' " in Path("table.csv").read_text()


def test_a_shapefile_may_be_zipped_and_have_an_unstated_encoding(cluster: Cluster) -> None:
    columns: Any = {"name": ["Mühle"], "worth": [0.5], "Straße": ["x"]}
    save_layer("mill.shp", ["POINT (12 7)"], options=["ENCODING=ISO-8859-1"], **columns)
    Path("mill.cpg").unlink()
    with zipfile.ZipFile("download.zip", "w") as archive:
        archive.writestr("licence.txt", "Free to use.")
        for part in Path().glob("mill.*"):
            archive.write(part, f"data/{part}")
    assert losses(cluster, "download.zip") == losses(cluster, "mill.shp") == {"Mühle": 12.5}


def test_a_zip_file_may_have_several_datasets(cluster: Cluster) -> None:
    save_layer("mill.shp", ["POINT (12 7)"])
    save_layer("ford.shp", ["POINT (2 7)"])
    save_raster("ground.tif", np.ones((2, 2)), [0, 25, 0, 50, 0, -25])
    save_layer("inn.gpkg", ["POINT (2 2)"])
    with zipfile.ZipFile("download.zip", "w") as archive:
        for part in *Path().glob("mill.*"), *Path().glob("ford.*"), Path("ground.tif"):
            archive.write(part)
    assert total(cluster, "flume", at="download.zip", layer="mill") == 12
    assert total(cluster, "flume * ground", data={"ground": "download.zip"}) == IDS.sum()
    with pytest.raises(quorra.BadInput, match="choose one of its layers"):
        total(cluster, at="download.zip")
    with zipfile.ZipFile("download.zip", "a") as archive:
        archive.write("inn.gpkg")
    with pytest.raises(quorra.BadInput, match="several layers.*inn.gpkg"):
        total(cluster, at="download.zip")


def test_geojson_may_be_in_the_small_numbers_of_a_local_mesh(cluster: Cluster) -> None:
    probe: Any = {"shapes": ["POINT (12 7)"], "name": ["probe"], "worth": [0.5]}
    assert losses(cluster, save_layer("local.geojson", **probe)) == {"probe": 12.5}
    for stated in "stated.geojson", "stated.gpkg":
        with pytest.raises(quorra.BadInput, match="it is in WGS 84"):
            losses(cluster, save_layer(stated, code=4326, **probe))


@pytest.mark.parametrize("code, error", [(4326, "may be 35 m off."), (4210, "UTM zone 36N.")])
def test_the_warning_says_how_far_off_a_change_of_datum_may_be(
    cluster: Cluster, code: int, error: str
) -> None:
    way = osr.CoordinateTransformation(system(21096), system(code))
    place = "POINT ({} {})".format(*way.TransformPoint(453_012, 34_507))
    answer = quorra.ask(cluster.dir, at=save_layer("far.gpkg", [place], code), fields="kampala")
    assert answer.kampala_max.item() == 12 and answer.warning.endswith(error)


def save_netcdf(dimensions: Sequence[str]) -> None:
    with netCDF4.Dataset("ground.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("cell", len(IDS))
        for axis in "yx":
            file.createDimension(axis, SIDE)
            file.createVariable(axis, "f8", (axis,))[:] = 2.5 + 5 * np.arange(SIDE)
        file.createVariable("other", "f4", ("y", "x"))[:] = 0
        bed = file.createVariable("bed", "f4", dimensions)
        bed[:] = IDS.reshape(bed.shape)


@pytest.mark.parametrize("dimensions", [["cell"], ["y", "x"]])
def test_a_variable_of_a_netcdf_file_is_data_only_if_it_is_whole(
    cluster: Cluster, dimensions: list[str]
) -> None:
    save_netcdf(dimensions)
    question: Any = {"text": "z == flume", "data": {"z": "ground.nc:bed"}}
    assert total(cluster, **question) == len(IDS)
    Path("ground.nc").write_bytes(Path("ground.nc").read_bytes()[:-40])
    with pytest.raises(quorra.BadInput, match="cut short"):
        total(cluster, **question)


def test_a_variable_whose_rows_go_north_is_refused(cluster: Cluster) -> None:
    save_netcdf(["x", "y"])
    with pytest.raises(quorra.BadInput, match=r"coordinates \(y, x\)"):
        total(cluster, "z * flume", data={"z": "ground.nc:bed"})


@pytest.mark.parametrize(
    "driver, file",
    {"GTiff": "v.tif", "ENVI": "v.dat", "netCDF": "v.nc", "GPKG": "v.gpkg"}.items(),
)
def test_a_raster_that_was_cut_short_is_refused(cluster: Cluster, driver: str, file: str) -> None:
    raster = save_raster(file, np.full((SIDE, SIDE), 3), [0, 5, 0, 50, 0, -5], driver)
    if driver == "GTiff":  # which moves its tags to the end
        raster.GetRasterBand(1).SetNoDataValue(-9999)
    del raster
    question: Any = {"text": "v * (flume >= 0)", "data": {"v": file}}
    assert total(cluster, **question) == 300
    Path(file).write_bytes(Path(file).read_bytes()[:-3])
    with pytest.raises(quorra.BadInput, match="cut short"):
        total(cluster, **question)


def test_a_raster_and_a_window_reach_across_the_date_line(cluster: Cluster) -> None:
    longitudes = np.tile(np.arange(-180, 180), (180, 1))
    save_raster("world.tif", longitudes, [-180, 1, 0, 90, 0, -1]).SetSpatialRef(system(4326))
    answer = quorra.ask(cluster.dir, data={"v": "world.tif"}, expressions={"a": "v + 0 * pacific"})
    assert_array_equal(answer.a_max[0], np.where(IDS % SIDE < 5, 179, -180))
    question: Any = {"where": "run == 0", "window": [-180, -17, -179.8, -16.9]}
    assert_array_equal(quorra.ask(cluster.dir, fields="pacific", **question).pacific_max, [[5, 6]])
    with pytest.raises(quorra.BadInput, match="both ends of the grid"):
        quorra.ask(cluster.dir, fields="world", where="run == 0", window=[-40, 0, 40, 20])


def test_an_outlines_area_is_in_the_square_of_the_meshs_units(cluster: Cluster) -> None:
    cluster.quorra("export", Path("wet.gpkg").absolute(), "--map", "county_p50", "--above=49.5")
    query = "SELECT area, value FROM county_p50, study WHERE name = 'area_units'"
    [(area, units)] = sqlite3.connect("wet.gpkg").execute(query)
    assert_allclose(area, 50)
    assert units == "km2"
