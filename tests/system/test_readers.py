"""Datasets, the page and GIS files show the map that they name."""

import contextlib
import json
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray

import quorra
from support import qgis_mesh
from support.cluster import MakeCluster, wait_until
from support.given_values import ONE_RANK, play_ids
from support.viewer import page_link


def test_an_open_dataset_keeps_its_thresholds(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"error": 5, "thresholds": [5.5], "runs": {"count": 10}}).up()
    play_ids(cluster, range(10))
    above = quorra.open(cluster.dir).depth_exceedance.sel(threshold=5.5, step=0)
    assert above[0].item() == pytest.approx(0.4)

    cluster.quorra("export", "--exceed", "0.5", check=False)
    cluster.down()
    with contextlib.suppress(quorra.QuorraError):
        assert above[1].item() == pytest.approx(0.4)


def test_a_stopped_studys_dataset_stays_on_its_epoch(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play_ids(cluster, range(3))
    cluster.down()
    with quorra.open(cluster.dir) as before:
        assert before.depth_max[0, 0].item() == 2

    play_ids(cluster.up(), range(3, 10))
    cluster.quorra("export")
    assert before.run.values.tolist() == [0, 1, 2]
    with contextlib.suppress(quorra.QuorraError, OSError, RuntimeError):
        assert before.depth_max[0, 1].item() == 2


@pytest.mark.parametrize("derive", ["arrival_time", "time_above"])
def test_a_study_whose_times_have_a_date_can_be_read_after_it_stops(
    make_cluster: MakeCluster, derive: str
) -> None:
    fields = {"depth": {}, "when": {"derive": derive, "from": "depth", "above": 4.5}}
    clock = {"step": 1, "units": "hours since 2020-01-01"}
    cluster = make_cluster({"time": clock, "fields": fields})
    cluster.up()
    play_ids(cluster, range(10))
    live = quorra.open(cluster.dir).when[:, 0].values.tolist()
    cluster.down()
    assert quorra.open(cluster.dir).when[:, 0].values.tolist() == live


@pytest.mark.parametrize("step, last, half", [(0.1, 0.3, 0.05), (0.3, 0.9, 0.15)])
def test_a_time_does_not_exceed_itself(
    make_cluster: MakeCluster, step: float, last: float, half: float
) -> None:
    wet: dict = {"from": "depth", "above": 0.5}
    fields = {
        "depth": {},
        "arrival": {"derive": "arrival_time", "thresholds": [last], **wet},
        "lasting": {"derive": "time_above", "thresholds": [half, last], **wet},
    }
    study = {"cells": 5, "steps": 4, "error": 2, "time": {"step": step}, "fields": fields}
    cluster = make_cluster(study).up()
    for run in range(5):
        with quorra.attach(np.arange(5), dir=cluster.dir, run=run) as attempt:
            for index in range(4):  # the water reaches cell n at step n, and cell 4 never
                attempt.send("depth", index, 1.0 * (np.arange(5) <= index))
    for stop in cluster.down, lambda: None:
        maps = quorra.open(cluster.dir)
        assert maps.time[-1] == last
        assert maps.arrival_exceedance.values.ravel().tolist() == [0, 0, 0, 0, 1]
        assert maps.lasting_exceedance.values.ravel().tolist() == [1, 1, 1, 0, 0] + [0] * 5
        stop()


def test_the_page_draws_the_chance_for_a_field_that_is_never_positive(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    from support.browser import Browser

    cluster = make_cluster({"mesh": {"shape": [50, 20]}, "fields": {"bed": {"units": "m"}}}).up()
    for run in range(10):
        scour = np.minimum(0, (2 - run) * np.linspace(0.05, 1, 1000))  # none in the small floods
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=run) as writer:
            for step in range(4):
                writer.send("bed", step, scour)
    with Browser(tmp_path) as browser:
        browser.open(page_link(cluster) + "#quantity=exceedance&threshold=-0.5")
        low, high = browser.point_at(0.5, 0.05), browser.point_at(0.5, 0.95)
    assert low and high and low.value - high.value > 40
    assert low.colour != high.colour, (low, high)


def test_qgis_gets_the_right_times(make_cluster: MakeCluster) -> None:
    import meshio

    clock = {"start": 3600, "step": 3600, "units": "sec"}
    cluster = make_cluster({"cells": 2, "mesh": {"file": "mesh.vtu"}, "time": clock})
    points = np.array([(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0)], float)
    meshio.Mesh(points, [("triangle", [[0, 1, 2], [0, 2, 3]])]).write(cluster.home / "mesh.vtu")
    cluster.up()
    play_ids(cluster, [0])
    cluster.quorra("export", cluster.home / "gis.nc", "--gis")
    reader = [sys.executable, qgis_mesh.__file__, str(cluster.home / "gis.nc")]
    seen = json.loads(subprocess.check_output(reader, timeout=100).splitlines()[-1])
    assert seen["groups"]["depth_p50"]["hours"] == [1, 2, 3, 4]


def test_a_stopped_studys_dataset_outlives_its_handle_but_not_its_labels(make_cluster: MakeCluster):
    cluster = make_cluster({"error": 5, "thresholds": [5.5], "runs": {"count": 10}}).up()
    play_ids(cluster, range(10))
    cluster.down()
    with quorra.open(cluster.dir) as maps, quorra.open(cluster.dir) as other:
        pass
    assert other.depth_exceedance[0, 0, 0].item() == pytest.approx(0.4)

    cluster.quorra("export", "--exceed", "0.5")
    with pytest.raises(quorra.Expired):
        maps.depth_exceedance[0, 0, 1].item()


@pytest.mark.parametrize(
    "units, in_gis, factor",
    [
        ("ms", "seconds since 1970-01-01 00:00:00", 0.001),
        ("hours", "hours since 1970-01-01 00:00:00", 1),
        ("Hrs since 2020-01-01", "hours since 2020-01-01", 1),
        ("min since the breach", "minutes since 1970-01-01 00:00:00", 1),
    ],
)
def test_other_programs_read_the_times(make_cluster: MakeCluster, units, in_gis, factor):
    fields = {"depth": {}, "when": {"derive": "arrival_time", "from": "depth", "above": 4.5}}
    clock = {"step": 2, "units": units}
    cluster = make_cluster({"time": clock, "fields": fields, "mesh": {"shape": [50, 20]}}).up()
    play_ids(cluster, range(10))
    cluster.quorra("export", cluster.home / "all.nc")
    cluster.quorra("export", cluster.home / "gis.nc", "--gis")
    with xarray.open_dataset(cluster.home / "all.nc") as maps:
        assert (maps.when_min[0].item(), maps.when_max[0].item()) == (0, np.inf)
    with xarray.open_dataset(cluster.home / "gis.nc", decode_times=False) as maps:
        assert (maps.time.units, maps.time[1].item()) == (in_gis, 2 * factor)


@pytest.mark.parametrize("on_new_ports", [False, True])
def test_a_dataset_keeps_its_epoch_when_ranks_join(
    make_cluster: MakeCluster, on_new_ports: bool
) -> None:
    values = np.random.default_rng(1).normal(size=(800, 4096)).astype("f4")
    study = {"cells": 4096, "steps": 1, "runs": {"count": 800, "concurrency": 8}}
    cluster = make_cluster(study | {"server": {"ranks": 2, "threads": 1}}).up()

    def send(run: int) -> None:
        with quorra.attach(np.arange(4096), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, values[run])

    def has_spread(status: dict) -> bool:
        primaries = [node for node in status["nodes"] if node.get("primaries")]
        return status["fully_replicated"] and len(primaries) == 6

    def take_port(node: dict) -> socket.socket | None:
        host, port = node["address"].rsplit(":", 1)
        with contextlib.suppress(OSError):  # a dying process loses its lock before its sockets
            return socket.create_server((host, int(port)))
        return None

    def has_moved(node: dict) -> bool:
        return cluster.node(node["name"])["address"] != node["address"]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(send, range(150)))
        maps = quorra.open(cluster.dir)
        list(pool.map(send, range(150, 800)))  # every shard gets a checkpoint
    founders = cluster.nodes("rank")
    cluster.quorra("server", "--ranks", 4)
    cluster.wait_for(has_spread, "the new ranks to have shards")
    if on_new_ports:
        assert np.array_equal(maps.depth_min.values.ravel(), values[:150].min(axis=0))
        for node in founders:
            with cluster.held_down(node["name"]):
                squatter = wait_until(partial(take_port, node), "its port to be free")
            with squatter:
                wait_until(partial(has_moved, node), "another port")
                cluster.wait_until_healthy()
    assert np.array_equal(maps.depth_max.values.ravel(), values[:150].max(axis=0))


@pytest.mark.parametrize("erdas", ["NO", "YES"])
def test_an_earlier_exports_pyramids_are_not_shown(make_cluster: MakeCluster, erdas: str) -> None:
    study = {"cells": 4096, "steps": 1, "mesh": {"shape": [64, 64]}, **ONE_RANK}
    cluster = make_cluster(study).up()
    tiff, small = cluster.home / "flood.tif", cluster.home / "small.raw"
    for run in 0, 1:
        with quorra.attach(np.arange(4096), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, np.full(4096, run + 1.0))
        cluster.quorra("export", tiff, "--percentile", 99)
        if run == 0:  # as ArcGIS and QGIS build them
            subprocess.check_call(
                ["gdaladdo", "-q", "-ro", "--config", "USE_RRD", erdas, tiff, "2"]
            )
    zoomed_out = ["-q", "-of", "ENVI", "-b", "1", "-outsize", "50%", "50%"]
    subprocess.check_call(["gdal_translate", *zoomed_out, tiff, small])
    assert np.fromfile(small, "f4")[0] == 2
