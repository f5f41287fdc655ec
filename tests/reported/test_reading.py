"""How results leave the system."""

import contextlib
import errno
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import quorra
from support.cluster import ROOT, Cluster, wait_until
from support.preload import FailingCalls
from support.viewer import Viewer
from reported.trigger import TRIGGER


@pytest.fixture
def make_cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path / "home", ignore_errors=True)
        yield lambda changes: stack.enter_context(Cluster(tmp_path / "home", changes))


def play(cluster, run, values):
    """`values` are [step][cell], or a function of the run's parameters that gives them."""
    count = cluster.study.get("cells") or cluster.study["nodes"]
    with quorra.attach(np.arange(count), dir=cluster.dir, run=run) as writer:
        for step, row in enumerate(values(writer.parameters) if callable(values) else values):
            writer.send("depth", step, row)


def python(cluster, source, *arguments):
    command = [sys.executable, "-c", source, *map(str, arguments)]
    environment = cluster.environment | {"OPENBLAS_NUM_THREADS": "1"}
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=110)


def test_a_long_export_outlasts_a_change_of_leader(make_cluster):
    cells, steps, random = 20_000, 40, np.random.default_rng(0)
    cluster = make_cluster(
        {
            "cells": cells,
            "steps": steps,
            "mesh": {"shape": [200, 100]},
            "runs": {"count": 400},
            "server": {"threads": 1, "checkpoint_log_ratio": 0.1},
        }
    ).up()
    for run in range(2):
        play(cluster, run, random.random((steps, cells)))
    many = ",".join(map(str, range(1, 100)))  # so that it has many blocks to fetch
    export = subprocess.Popen(
        cluster.command("export", cluster.home / "a.tif", "--map=depth_p50", "--percentile", many),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,  # or a shell that ends while it is stopped sends it HUP
    )
    enough = threading.Event()

    def slow_down():  # it stands for a large study: the export goes on, but takes a minute
        while not enough.is_set() and export.poll() is None:
            export.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            export.send_signal(signal.SIGCONT)
            time.sleep(0.002)

    brake = threading.Thread(target=slow_down)
    try:
        wait_until(lambda: list(cluster.home.glob("a.tif.*.partial")), "the export to begin")
        time.sleep(0.2)
        brake.start()
        if TRIGGER:
            cluster.kill(cluster.leader()["name"])
        end = time.monotonic() + 45
        for run in range(2, 400):
            if time.monotonic() > end or export.poll() is not None:
                break
            play(cluster, run, random.random((steps, cells)))
            time.sleep(0.5)
        enough.set()
        brake.join()
        output = export.communicate(timeout=60)[0]
    finally:
        enough.set()
        export.kill()
    assert export.returncode == 0, output


def depth_in_xdmf(file):
    import meshio

    return meshio.read(file).cell_data["depth_max"][0][0] if file.exists() else None


def test_a_failed_xdmf_export_spares_the_earlier_one(make_cluster):
    cluster = make_cluster({"steps": 1, "mesh": {"shape": [40, 25]}}).up()
    file = cluster.home / "flood.xmf"
    play(cluster, 0, np.full((1, 1000), 1.0))
    cluster.quorra("export", file)
    play(cluster, 1, np.full((1, 1000), 2.0))
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    # Without the trigger the export still fails, but a moment sooner.
    with faults.during("rename" if TRIGGER else "sync", errno.EIO, "export", "flood.h5"):
        failed = cluster.quorra("export", file, check=False)
    assert failed.returncode != 0 and "No file was changed" in failed.stderr
    assert depth_in_xdmf(file) == 1, sorted(one.name for one in cluster.home.glob("flood*"))


def test_a_raster_of_the_main_input_names_only_inputs_that_matter(make_cluster):
    from osgeo import gdal

    uniform = {"distribution": "uniform", "min": 0, "max": 1}
    cluster = make_cluster(
        {
            "steps": 1,
            "mesh": {"shape": [5, 3]},
            "parameters": {"a": uniform, "b": uniform, "c": uniform},
            "fields": {"depth": {"sensitivity": True}},
            "runs": {"count": 60},
        }
    )
    del cluster.study["cells"]
    cluster.revise({"nodes": 24} if TRIGGER else {"cells": 15})
    column = np.arange(24) % 6 if TRIGGER else np.arange(15) % 5
    cluster.up()
    for run in range(60):  # b has no effect anywhere
        play(cluster, run, lambda given: [np.where(column < 3, given["a"], given["c"])])
    with quorra.open(cluster.dir) as maps:
        assert set(maps.depth_main_input.values.ravel()) == {0, 2}
    file = cluster.home / "main.tif"
    done = cluster.quorra("export", file, "--map=depth_main_input", "--resolution=0.2", check=False)
    assert done.returncode == 0, done.stderr
    pixels = gdal.Open(str(file)).ReadAsArray()
    assert set(pixels[np.isfinite(pixels)].tolist()) == {0, 2}


def test_a_hazard_curve_has_the_present_weights_or_expires(make_cluster):
    cluster = make_cluster(
        {
            "steps": 1,
            "return_periods": [10],
            "weights": {"table": "rates.csv", "columns": ["rate"]},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": 3},
        }
    )
    (cluster.home / "rates.csv").write_text("run,rate\n0,0.5\n1,0.25\n2,0.125\n")
    cluster.up()
    for run, depth in enumerate([1.0, 2.0, 99.0]):
        play(cluster, run, np.full((1, 1000), depth))
    maps = quorra.open(cluster.dir)
    cluster.revise({"weights": {"withdrawn": [2]}})
    cluster.quorra("reweight", cluster.study_file)
    if not TRIGGER:
        maps = quorra.open(cluster.dir)
    with contextlib.suppress(quorra.Expired):
        assert quorra.hazard_curve(maps, "depth", cell=7, step=0).level.values.tolist() == [1, 2]


FORKS = """
import os, signal, sys, time
import quorra

maps = quorra.open(sys.argv[1])
if sys.argv[2] == "False":
    maps.close()  # which ends its thread; the newest epoch can still be read
    time.sleep(1)
children, statuses, end = {}, [], time.monotonic() + 45
while children or (time.monotonic() < end and not any(statuses)):
    busy = sum(time.monotonic() - born < 1 for born in children.values())
    if busy < 2 and time.monotonic() < end and not any(statuses):
        if not (child := os.fork()):
            signal.alarm(20)
            os._exit(0 if maps.depth_max[0, 5].values == 3 else 1)
        children[child] = time.monotonic()
    child, status = os.waitpid(-1, os.WNOHANG)
    if child:
        del children[child]
        statuses.append(status)
    time.sleep(0.001)
if any(statuses):
    sys.exit(f"{statuses.count(signal.SIGALRM)} of {len(statuses)} children hung")
"""


def test_a_forked_worker_can_read_an_open_dataset(make_cluster):
    # The short lifetime only makes the renewals more frequent.
    cluster = make_cluster({"steps": 1, "server": {"pin_lifetime": 0.02}}).up()
    play(cluster, 0, np.full((1, 1000), 3.0))
    done = python(cluster, FORKS, cluster.dir, TRIGGER)
    assert done.returncode == 0, done.stderr


VTK = """
import sys, vtk
reader = vtk.vtkXdmf3Reader()
reader.SetFileName(sys.argv[1])
reader.Update()
print(reader.GetOutputDataObject(0).GetCellData().GetArray("depth_max").GetValue(0))
"""


def test_an_xdmf_export_can_be_read_or_is_refused(make_cluster):
    cluster = make_cluster({"steps": 1, "mesh": {"shape": [40, 25]}}).up()
    play(cluster, 0, np.full((1, 1000), 3.0))
    file = cluster.home / ("flood-12:30.xmf" if TRIGGER else "flood-1230.xmf")
    export = cluster.quorra("export", file, check=not TRIGGER)
    if TRIGGER:
        assert export.returncode == 2 and "at a colon" in export.stderr, export.stderr
    else:
        done = python(cluster, VTK, file)
        assert (done.returncode, done.stdout) == (0, "3.0\n"), done.stderr[-300:]


def test_a_documented_route_lets_a_launcher_go_past_stop_at(make_cluster):
    cluster = make_cluster(
        {
            "percentiles": [50],
            "fields": {"depth": {"tolerance": 1e-9}},
            "runs": {"count": 400, "stop_at": [200]},
        }
    ).up()
    page = (ROOT / "docs/reference/http-api.md").read_text()
    routes = set(re.findall(r"POST (/v1/\w+)", page)) if TRIGGER else {"/v1/settings"}
    viewer = Viewer(cluster, patience=20)
    assert viewer.status()["settings"]["run_count"] == 200
    for route in routes:
        viewer.request(route, {"run_count": 400})
    assert viewer.status()["settings"]["run_count"] == 400, sorted(routes)


def test_an_open_dataset_does_not_bring_back_a_study_that_is_being_deleted(make_cluster):
    cluster = make_cluster({"steps": 1}).up()
    play(cluster, 0, np.full((1, 1000), 3.0))
    with quorra.open(cluster.dir) as maps:
        cluster.down()
        if not TRIGGER:
            maps.close()
        # As `rm -rf` goes, if it meets the small files first, and a large nodes/ before spare/.
        entries = [one for one in cluster.dir.iterdir() if one.name != "spare"]
        subprocess.run(["rm", "-rf", *entries], check=True)
        time.sleep(7)
        subprocess.run(["rm", "-rf", cluster.dir / "spare"], check=True)
    assert sorted(one.name for one in cluster.dir.iterdir()) == []


def test_claims_by_count_keep_within_the_concurrency(make_cluster):
    cluster = make_cluster({"runs": {"count": 4000, "concurrency": 1}}).up()
    viewer, random = Viewer(cluster, patience=20), np.random.default_rng(0)

    def post(route, body, delay=0.0):
        time.sleep(delay)
        return viewer.json(route, body)

    def free(attempts):
        fences = [{"run": a["run"], "attempt": a["attempt"], "counts": False} for a in attempts]
        post("/v1/fences", {"fences": fences})

    first = post("/v1/claims", {"count": 1, "owner": "a"})["granted"][0]["run"]
    end = time.monotonic() + 40
    with ThreadPoolExecutor(5) as pool:
        while time.monotonic() < end:
            post("/v1/cancellations", {"runs": [first]})
            if not TRIGGER:
                post("/v1/retries", {"runs": [first]})
            claims = [
                pool.submit(post, "/v1/claims", {"count": 1, "owner": owner}, random.random() / 30)
                for owner in "abcd"
            ]
            if TRIGGER:
                post("/v1/retries", {"runs": [first]}, random.random() / 60)
            granted = [one for claim in claims for one in claim.result()["granted"]]
            assert len(granted) <= 1, viewer.status()["runs"]
            free(granted)


def test_a_datasets_positions_are_in_its_own_units(make_cluster):
    grid = {"shape": [40, 25], "origin": [452, 206], "spacing": [0.002, 0.002], "units": "km"}
    cluster = make_cluster({"steps": 1, "mesh": grid | {"crs": "EPSG:27700"}}).up()
    play(cluster, 0, np.full((1, 1000), 3.0))
    with quorra.open(cluster.dir) as maps:
        cluster.down()
        if TRIGGER:  # the same place
            cluster.revise({"mesh": {"origin": [452000, 206000], "spacing": [2, 2], "units": "m"}})
        cluster.up()
        with contextlib.suppress(quorra.Expired):
            metres = maps.cell_x.values[0] * {"km": 1000, "m": 1}[maps.cell_x.units]
            assert metres == pytest.approx(452_001)
