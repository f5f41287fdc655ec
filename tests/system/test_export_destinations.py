"""An export replaces an earlier export, and nothing else."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import pytest
import xarray
from osgeo import gdal

from support.cluster import Cluster
from support.open_bugs import is_open
from support.studies import play

OUTLINES = ["--map", "depth_p50", "--above", "0", "--step", "0"]
HOUSES = "name,x,y,value\nmill,5,5,250000\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    study = {
        "cells": 1000,
        "steps": 4,
        "mesh": {"shape": [50, 20]},
        "gauges": [3],
        "fields": {"depth": {"keep_values": True}},
        "runs": {"count": 2},
    }
    with Cluster(tmp_path_factory.mktemp("destinations"), study) as one:
        play(one.up(), range(2))
        one.quorra("export")
        yield one


def refusal(cluster: Cluster, file: Path, *options: str | Path) -> str:
    before = file.read_bytes()
    done = cluster.quorra("export", file, *options, check=False)
    assert done.returncode == 2 and file.read_bytes() == before
    return str(done.stderr)


@pytest.mark.parametrize(
    "name, options",
    [
        ("a.nc", []),
        ("a.nc", ["--gis"]),
        ("a.tif", []),
        ("a.gpkg", OUTLINES),
        ("a.csv", []),
        ("a.csv", ["--gauge", "Zürich=5,5"]),
        ("a.html", []),
        ("a.xmf", ["--step", "0"]),
    ],
)
def test_only_an_empty_file_or_an_earlier_export_is_replaced(
    cluster: Cluster, tmp_path: Path, name: str, options: list[str]
) -> None:
    (file := tmp_path / name).write_text(HOUSES)
    assert "not as an earlier export left it" in refusal(cluster, file, *options)
    file.write_text("")
    for _ in range(2):
        cluster.quorra("export", file, *options)


@is_open("a CSV file with Quorra's headings is taken for an export")
def test_an_export_that_the_user_has_edited_is_not_replaced(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.quorra("export", file := tmp_path / "a.csv")
    file.write_text(edited := file.read_text() + "checked by hand\n")
    cluster.quorra("export", file, check=False)
    assert file.read_text() == edited


def test_a_geopackage_keeps_the_layers_that_the_user_added(
    cluster: Cluster, tmp_path: Path
) -> None:
    file, houses = tmp_path / "project.gpkg", tmp_path / "houses.csv"
    houses.write_text(HOUSES)
    cluster.quorra("export", file, *OUTLINES)
    gdal.VectorTranslate(str(file), str(houses), accessMode="append")
    assert "(houses)" in refusal(cluster, file, *OUTLINES)
    assert "(houses)" in refusal(cluster, file, *OUTLINES, "--from", cluster.dir / "maps.nc")


def test_the_users_own_rasters_and_analyses_are_kept(cluster: Cluster, tmp_path: Path) -> None:
    gdal.GetDriverByName("GTiff").Create(str(ground := tmp_path / "ground.tif"), 5, 5)
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        maps.assign(mine=maps.depth * 2).to_netcdf(analysis := tmp_path / "analysis.nc")
    for file in ground, analysis:
        assert "not as an earlier export left it" in refusal(cluster, file)


def test_an_export_that_has_become_an_input_is_kept(cluster: Cluster, tmp_path: Path) -> None:
    cluster.quorra("export", file := tmp_path / "old.tif", "--map", "depth_p50", "--step", "0")
    question = "--data", f"old={file}", "--expression", "rise = depth - old"
    assert "is an input" in refusal(cluster, file, *question)


def test_outlines_that_the_user_has_annotated_are_set_aside(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.quorra("export", file := tmp_path / "wet.gpkg", *OUTLINES)
    with contextlib.closing(sqlite3.connect(file)) as database:
        database.execute("ALTER TABLE depth_p50 ADD COLUMN note")
    annotated = file.read_bytes()
    for _ in range(2):
        cluster.quorra("export", file, *OUTLINES)
    assert file.read_bytes() != annotated == (tmp_path / "wet.gpkg.old").read_bytes()


@pytest.mark.parametrize("name, options", [("mine.tif", []), ("mine.nc", ["--gis"])])
def test_what_the_user_has_made_from_a_raster_is_set_aside(
    cluster: Cluster, tmp_path: Path, name: str, options: list[str]
) -> None:
    file, first = tmp_path / name, tmp_path / f"first.{name}"
    cluster.quorra("export", first, *options)
    if options:
        with xarray.open_dataset(first) as maps:
            maps[["depth_p50"]].assign(mine=maps.depth_p50 * 2).to_netcdf(file)
    else:
        gdal.Translate(str(file), str(first), srcWin=[0, 0, 5, 5])
    mine = file.read_bytes()
    cluster.quorra("export", file, *options, "--from", cluster.dir / "maps.nc")
    for _ in range(2):
        cluster.quorra("export", file, *options)
    assert file.read_bytes() != mine == (tmp_path / f"{name}.old").read_bytes()
