"""`quorra export --at`: points, lines and polygons. GEOS, through GDAL, is the reference."""

import csv
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import meshio
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from osgeo import gdal, ogr, osr

import quorra
from support.cluster import Cluster
from support.synthetic import Array

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

RUNS, SIDE, DRY, CORNER = 20, 12, -9999, np.array([400_000, 300_000])
_RANDOM = np.random.default_rng(3)
_ACROSS = np.arange(SIDE + 1)
LATTICE = CORNER + 10.0 * np.stack(np.meshgrid(_ACROSS, _ACROSS), -1).reshape(-1, 2)
POINTS = LATTICE + _RANDOM.uniform(-2, 2, LATTICE.shape)
QUADS = (_ACROSS[:-1] + (SIDE + 1) * _ACROSS[:-1, None]).reshape(-1, 1) + [0, 1, SIDE + 2, SIDE + 1]
TRIANGLES = np.r_[QUADS[:, :3], QUADS[:, [3, 2, 0]]]  # of which half go clockwise
SIZES = {"depth": len(TRIANGLES), "grid": SIDE**2, "node": len(POINTS)}
VALUES = {
    name: np.maximum(_RANDOM.normal(0.2, 1, (RUNS, size)), 0).astype("f4").astype(float)
    for name, size in SIZES.items()
}


def shape(kind: str, *paths: Any, origin: Any = CORNER) -> ogr.Geometry:
    texts = [", ".join(f"{x!r} {y!r}" for x, y in np.add(path, origin).tolist()) for path in paths]
    rings = [f"({text}, {text.split(',')[0]})" for text in texts]
    return ogr.CreateGeometryFromWkt(f"{kind} ({', '.join(rings if kind == 'POLYGON' else texts)})")


def box(x: float, y: float, width: float, height: float) -> Any:
    return [[x, y], [x + width, y], [x + width, y + height], [x, y + height]]


_TURN = np.linspace(0, 2 * np.pi, 300, endpoint=False)
STAR = 60 + (40 + 12 * np.sin(9 * _TURN))[:, None] * np.c_[np.cos(_TURN), np.sin(_TURN)]
FEATURES = {
    "mill": shape("POLYGON", box(31, 42, 3, 4)),
    "=1+1": shape("POLYGON", box(10, 10, 20, 30)[::-1]),  # along the grid's lines
    "Zürich; -x": shape("POLYGON", STAR, box(50, 50, 17, 9)),
    "shore": shape("POLYGON", box(100, 20, 50, 10)),
    "pair": shape("POLYGON", box(5, 5, 4, 4)).Union(shape("POLYGON", box(80, 95, 14, 4))),
    "road": shape("LINESTRING", [[7, 3], [55.5, 81], [110, 64]]),
    "0042": shape("POINT", [[64.2, 17.9]]),
    "far": shape("POLYGON", box(500, 500, 9, 9)),
}
WORTH = np.arange(1.0, len(FEATURES) + 1) * 1000


def outlines(field: str) -> list[ogr.Geometry]:
    """What each value stands for."""
    if field != "node":
        cells = POINTS[TRIANGLES] if field == "depth" else LATTICE[QUADS]
        return [shape("POLYGON", corners, origin=0) for corners in cells]
    parts = [ogr.Geometry(ogr.wkbPolygon) for _ in POINTS]
    for triangle, turn in itertools.product(TRIANGLES, range(3)):
        a, b, c = POINTS[np.roll(triangle, -turn)]
        kite = shape("POLYGON", [a, (a + b) / 2, (a + b + c) / 3, (a + c) / 2], origin=0)
        parts[triangle[turn]] = parts[triangle[turn]].Union(kite)
    return parts


def shares(feature: ogr.Geometry, field: str) -> Any:
    """A polygon's share of each cell, or a line's length there."""
    cut = [(cell, cell.Intersection(feature)) for cell in outlines(field)]
    if feature.GetDimension() == 2:
        return np.array([part.Area() / cell.Area() for cell, part in cut])
    return np.array(
        [part.Length() if feature.GetDimension() else 1 - part.IsEmpty() for _, part in cut]
    )


def system(code: int) -> Any:
    found = osr.SpatialReference()
    found.ImportFromEPSG(code)
    found.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return found


def write_layer(
    file: Path, features: Any = FEATURES, worth: Any = WORTH, code: int = 27700
) -> Path:
    dataset = ogr.GetDriverByName("GPKG").CreateDataSource(str(file))
    layer = dataset.CreateLayer("buildings", system(code))
    layer.CreateFields([ogr.FieldDefn("Name"), ogr.FieldDefn("WORTH", ogr.OFTReal)])
    for (name, geometry), value in zip(features.items(), worth):
        feature = ogr.Feature(layer.GetLayerDefn())
        feature["Name"], feature["WORTH"] = name, value
        feature.SetGeometry(geometry)
        layer.CreateFeature(feature)
    return file


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    mesh, kept = {"file": "mesh.vtu", "crs": "EPSG:27700"}, {"keep_values": True}
    grid = {"shape": [SIDE] * 2, "origin": CORNER.tolist(), "spacing": [10, 10], "crs": mesh["crs"]}
    globe = {"shape": [SIDE] * 2, "origin": [174, 54], "units": "degrees"}
    study = {
        "cells": SIZES["depth"],
        "steps": 1,
        "mesh": mesh,
        "places": {
            "squares": {"cells": SIZES["grid"], "mesh": grid},
            "world": {"cells": SIZES["grid"], "mesh": globe},
            "corners": {"nodes": SIZES["node"], "mesh": mesh},
        },
        "fields": {
            "depth": kept,
            "level": kept | {"missing": DRY, "absolute_error": 0.01},
            "grid": kept | {"place": "squares"},
            "rain": kept | {"place": "world"},
            "node": kept | {"place": "corners"},
        },
        "runs": {"count": RUNS},
    }
    with Cluster(tmp_path_factory.mktemp("features"), study) as one:
        points = np.c_[POINTS, np.zeros(len(POINTS))]
        meshio.Mesh(points, [("triangle", TRIANGLES)]).write(one.home / "mesh.vtu")
        write_layer(one.home / "buildings.gpkg")
        one.up()
        level = np.where(VALUES["depth"] > 0, VALUES["depth"] + 5, np.nan)
        for run_id in range(RUNS):
            with quorra.attach(np.arange(SIZES["depth"]), dir=one.dir, run=run_id) as run:
                for place, name in {"squares": "grid", "world": "grid", "corners": "node"}.items():
                    run.attach_place(place, np.arange(SIZES[name]))
                for name, values in (VALUES | {"level": level, "rain": VALUES["grid"]}).items():
                    run.send(name, 0, values[run_id])
        yield one


def worst(feature: ogr.Geometry, field: str = "depth") -> Any:
    touched = shares(feature, field) > 1e-9
    return VALUES[field][:, touched].max(axis=1) if touched.any() else np.full(RUNS, np.nan)


def percentiles(values: Array, which: Any) -> Any:
    return np.percentile(values, which, axis=0, method="inverted_cdf")


@pytest.mark.parametrize("field", SIZES)
def test_each_run_has_its_worst_cell_and_its_total_at_each_feature(
    cluster: Cluster, field: str
) -> None:
    answer = quorra.ask(
        cluster.dir,
        at=cluster.home / "buildings.gpkg",
        totals={"sum": field},
        fields=[field, "sum"],
        low_is_worse={field: False},
        each_run=True,
    ).squeeze("step")
    assert answer.feature.values.tolist() == list(FEATURES)
    for name, feature in list(FEATURES.items())[:-1]:
        own = answer.sel(feature=name)
        assert_array_equal(own[f"{field}_values"], worst(feature, field), name)
        totals = VALUES[field] @ shares(feature, field)
        assert_allclose(own.sum_values, totals, rtol=1e-7, err_msg=name)
        assert_allclose(own["sum"], percentiles(totals, answer.percentile), rtol=1e-7)
    assert_allclose(answer.on_mesh, [1, 1, 1, 0.4, 1, 1, 1, 0], atol=0.05)
    assert np.isnan(answer["sum"].sel(feature="far")).all()
    assert "without figures: 1 of the 8" in answer.warning and "partly" in answer.warning


def test_a_table_of_losses_keeps_names_as_text_and_adds_up_each_run(cluster: Cluster) -> None:
    file = cluster.home / "losses.csv"
    loss = "loss = worth * interp(depth, [0, 1, 3], [0, 0.4, 1])"
    layer = cluster.home / "buildings.gpkg"
    cluster.quorra("export", file, "--at", layer, "--expression", loss, "--add-up", "loss")
    *rows, total = csv.DictReader(file.open(encoding="utf-8-sig"))
    assert file.read_bytes().startswith(b"\xef\xbb\xbf")
    assert [row["feature"] for row in rows][:3] == ["mill", "'=1+1", "Zürich;' -x"]
    depths = np.stack([worst(one) for one in FEATURES.values()], 1)
    losses = WORTH * np.interp(depths, [0, 1, 3], [0, 0.4, 1])
    assert_allclose([float(row["p95"]) for row in rows[:-1]], percentiles(losses[:, :-1], 95))
    assert_allclose([float(row["mean"]) for row in rows[:-1]], losses[:, :-1].mean(axis=0))
    assert [rows[-1][name] for name in ("on_mesh", "p95", "mean")] == ["0", "", ""]
    assert (total["field"], total["runs"]) == ("loss_sum", str(RUNS))
    assert_allclose(float(total["p95"]), percentiles(np.nansum(losses, axis=1), 95))

    costly = quorra.ask(
        cluster.dir,
        at=layer,
        expressions={"loss": loss.partition("=")[2]},
        add_up="loss",
        where=f"loss_sum > {total['p50']} + 1",
    )
    assert_array_equal(costly.run, np.flatnonzero(np.nansum(losses, 1) > float(total["p50"]) + 1))


def test_a_feature_is_dry_only_if_all_its_cells_are(cluster: Cluster) -> None:
    layer = cluster.home / "buildings.gpkg"
    answer = quorra.ask(cluster.dir, at=layer, fields="level", each_run=True).squeeze("step")
    depths = np.stack([worst(one) for one in FEATURES.values()], 1)[:, :-1]
    levels = np.where(depths > 0, depths + 5, DRY)
    assert (levels == DRY).any()
    answer = answer.isel(feature=slice(-1))
    assert_allclose(answer.level_values, levels, atol=0.01)
    right = percentiles(levels, answer.percentile).astype("f4")
    assert (answer.level_lower <= right + 1e-6).all() and (right - 1e-6 <= answer.level_upper).all()


def test_the_worst_freeboard_is_the_lowest(cluster: Cluster) -> None:
    layer, room = cluster.home / "buildings.gpkg", {"room": "worth - depth"}
    answer = quorra.ask(cluster.dir, at=layer, expressions=room, each_run=True).squeeze("step")
    depths = np.stack([worst(one) for one in FEATURES.values()], 1)
    assert_array_equal(answer.room_values, WORTH - depths)


def test_a_section_along_the_cells_sides_counts_its_flow_once(cluster: Cluster) -> None:
    lines = {"up": [[30, 10], [30, 50]], "down": [[30, 50], [30, 10]], "slant": [[0, 0], [20, 20]]}
    sections = {name: shape("LINESTRING", path) for name, path in lines.items()}
    layer = write_layer(cluster.home / "sections.gpkg", sections)
    flow = {"flow": "grid * (2 * normal_x + 1 * normal_y)"}
    answer = quorra.ask(cluster.dir, at=layer, totals=flow, each_run=True).squeeze("step")
    depths = VALUES["grid"].reshape(RUNS, SIDE, SIDE)
    right = [20 * depths[:, 1:5, 2], -20 * depths[:, 1:5, 3], 10 * depths[:, [0, 1], [0, 1]]]
    assert_allclose(answer.flow_values.T, [one.sum(axis=1) for one in right], atol=1e-9)


def test_a_mesh_in_degrees_may_cross_the_date_line(cluster: Cluster) -> None:
    features = {
        "sea": shape("POLYGON", box(-179, 55, 2, 1), origin=0),
        "meridian": shape("LINESTRING", [[174.5, 59], [174.5, 61]], origin=0),
    }
    layer = write_layer(cluster.home / "globe.gpkg", features, code=4326)
    totals = {"sum": "rain", "length": "rain >= 0"}
    answer = quorra.ask(cluster.dir, at=layer, totals=totals, each_run=True).squeeze("step")
    assert_allclose(answer.sum_values[:, 0], VALUES["grid"][:, [19, 20]].sum(axis=1), atol=1e-9)
    assert_allclose(answer.length_values[:, 1], 2 * 111_412, rtol=1e-3)


def test_new_gauges_need_no_file(cluster: Cluster) -> None:
    gauges = {"weir, left = 1": CORNER + [64.2, 17.9]}
    answer = quorra.ask(cluster.dir, gauges=gauges, fields="depth", percentiles=[33]).squeeze()
    assert (
        answer.depth == percentiles(worst(FEATURES["0042"]), 33) and "warning" not in answer.attrs
    )
    assert answer.feature == "weir, left = 1"
    with pytest.raises(quorra.BadInput, match="cannot read --gauge weir=400050"):
        quorra.ask(cluster.dir, gauges={"weir": 400050})


@pytest.mark.parametrize("name", ["degrees.gpkg", "degrees.geojson", "plain.csv"])
def test_a_layer_may_have_another_format_and_reference_system(cluster: Cluster, name: str) -> None:
    first, file = cluster.home / "buildings.gpkg", cluster.home / name
    options = "-lco GEOMETRY=AS_WKT" if name.endswith("csv") else "-t_srs EPSG:4326"
    gdal.VectorTranslate(str(file), str(first), options=options)
    totals = {"sum": "depth * worth"}
    same, other = (quorra.ask(cluster.dir, at=one, totals=totals) for one in (first, file))
    assert other.feature.values.tolist() == list(FEATURES)
    assert_allclose(other.sum_mean, same.sum_mean, rtol=2e-3)
    assert ("is in WGS 84, and was matched" in other.warning) == name.startswith("degrees")


@pytest.mark.parametrize("code", [27700, 4326])
def test_a_raster_gives_each_cell_the_pixel_at_its_centre(
    cluster: Cluster, code: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(cluster.home)
    pixels = np.arange(1.0, 13).reshape(3, 4)
    pixels[0, 0] = -1
    raster = gdal.GetDriverByName("MEM").Create("", 4, 3, 1, gdal.GDT_Float32)
    raster.SetGeoTransform([CORNER[0], 30, 0, CORNER[1] + 90, 0, -30])
    raster.SetSpatialRef(system(27700))
    raster.GetRasterBand(1).WriteArray(pixels)
    raster.GetRasterBand(1).SetNoDataValue(-1)
    file = cluster.home / f"value{code}.tif"
    gdal.Warp(str(file), raster, dstSRS=f"EPSG:{code}", width=240, height=180)
    answer = quorra.ask(cluster.dir, data={"v": file.name}, expressions={"a": "v + 0 * grid"})
    right = np.r_[np.kron(pixels[::-1], np.ones((3, 3))), -np.ones((3, SIDE))].ravel()
    assert_array_equal(answer.a_max[0], np.where(right < 0, np.nan, right))


def test_a_blank_value_and_a_crossed_outline_are_marked(cluster: Cluster) -> None:
    bow = shape("POLYGON", [[20, 20], [40, 40], [40, 20], [20, 40]])
    features = {"bow": bow, "blank": FEATURES["mill"], "nowhere": None}
    layer = write_layer(cluster.home / "odd.gpkg", features, [1, None, 1])
    answer = quorra.ask(cluster.dir, at=layer, totals={"area": "worth * cell_area * (grid >= 0)"})
    assert_allclose(answer.area_max[0], [200, np.nan, np.nan])
    assert "mended: 1, such as bow" in answer.warning
    assert "1 of the 3 features, such as blank" in answer.warning


@pytest.mark.parametrize(
    "name, text, complaint",
    [
        ("absent.gpkg", None, "there is no such file"),
        ("empty.gpkg", b"", "it is empty"),
        ("broken.gpkg", b"SQLite format 3\0" + bytes(200), "GDAL cannot read it as a layer"),
        ("flat.csv", b"name,worth\na,1\n", "needs the columns x and y"),
        ("none.csv", b"name,x,y,worth\n", "it has no features"),
        ("swapped.csv", b"x,y,worth\n300050,400050,1\n", "no feature of .* is on the mesh"),
        ("words.csv", b"id,x,y,worth\nb7,400050,300050,lots\n", "feature b7 has 'lots' for worth"),
        ("latin.csv", b"name,x,y,worth\nZ\xfcrich,400050,300050,1\n", "not UTF-8"),
        ("other.csv", b"x,y,price\n400050,300050,1\n", '(?s)unknown name "worth".*price'),
    ],
)
def test_a_bad_layer_is_named(cluster: Cluster, name: str, text: Any, complaint: str) -> None:
    if text is not None:
        (cluster.home / name).write_bytes(text)
    with pytest.raises(quorra.BadInput, match=complaint):
        quorra.ask(cluster.dir, at=cluster.home / name, expressions={"loss": "worth * depth"})


def test_a_layer_in_metres_is_refused_for_a_mesh_in_degrees_without_a_crs(cluster: Cluster) -> None:
    with pytest.raises(quorra.BadInput, match="the study's mesh has no crs"):
        quorra.ask(cluster.dir, at=cluster.home / "buildings.gpkg", fields="rain")
