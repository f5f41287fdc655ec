"""Return levels that lack some events say so, wherever they go."""

import subprocess
import sys

import pytest
import xarray

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import send_runs
from support.hazard import RATES, RUNS, VALUES, hazard_study

SOLVER = """import quorra
with quorra.attach([0, 1]) as run:
    run.send("depth", 0, [1.0, 2.0])"""


def warnings_of(cluster: Cluster) -> dict[str, str]:
    cluster.quorra("export")
    files: dict[str, list[str]] = {
        "level.tif": ["--map", "depth_today_rp100_level", "--step", "0"],
        "outline.gpkg": ["--map", "depth_today_rp100_level", "--above", "0.1"],
        "gauges.csv": [],
        "asked.nc": ["--expression", "twice = 2 * depth"],
    }
    for name, options in files.items():
        cluster.quorra("export", cluster.home / name, *options)

    def shown(*command: str) -> str:
        return subprocess.check_output(command, cwd=cluster.home, text=True)

    return {
        "live": quorra.open(cluster.dir).attrs.get("warning", ""),
        "archive": xarray.load_dataset(cluster.dir / "maps.nc").attrs.get("warning", ""),
        "raster": shown("gdalinfo", "level.tif"),
        "outline": shown("ogrinfo", "-al", "outline.gpkg"),
        "table": (cluster.home / "gauges.csv").read_text(),
        "answer": xarray.load_dataset(cluster.home / "asked.nc").attrs.get("warning", ""),
    }


def test_every_way_of_reading_names_the_missing_rate_until_there_is_none(
    make_cluster: MakeCluster,
) -> None:
    cluster = hazard_study(make_cluster).up()
    send_runs(cluster, VALUES, range(RUNS - 2))
    rate = max(rates[-2:].sum() for rates in RATES.values())
    sentence = f"up to {rate:.3g} a year are missing"
    assert [way for way, text in warnings_of(cluster).items() if sentence not in text] == []
    send_runs(cluster, VALUES, [RUNS - 2, RUNS - 1])
    assert [way for way, text in warnings_of(cluster).items() if "too mild" in text] == []


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_count_that_leaves_out_an_event_must_be_confirmed(
    make_cluster: MakeCluster, has_begun: bool
) -> None:
    keys = {
        "cells": 2,
        "steps": 1,
        "return_periods": [100],
        "runs": {"count": 2, "command": [sys.executable, "-c", SOLVER]},
    }
    keys |= {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    cluster = make_cluster(keys | {"fields": {"depth": {"keep_values": True}}})
    table, rows = cluster.home / "events.csv", "inflow,rate\n300,0.2\n400,0.1\n"
    table.write_text(rows + "0,0\n")
    if has_begun:
        cluster.up().down()
    table.write_text(rows + "0,0\n1200,0.02\n")
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode == 2 and "count = 4" in refusal.stderr
    cluster.revise({"weights": {"partial": True}})
    assert "up to 0.02 a year are missing" in cluster.run().stdout
    assert (
        (cluster.dir / "report.txt")
        .read_text()
        .startswith("WARNING: Runs with a rate of up to 0.02")
    )
