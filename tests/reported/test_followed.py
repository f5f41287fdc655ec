"""Copies of a study, edits on several hosts, and exports that replace others."""

import contextlib
import errno
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import BUILD, ROOT, Cluster, merged, private_network, send_signal
from support.cluster import wait_until, within
from support.preload import HOLD, FailingCalls
from support.viewer import Viewer


from reported.followed_room import write_case
from reported.trigger import TRIGGER

KEPT = {"depth": {"keep_values": True}}
GRID = {"shape": [40, 25]}


@pytest.fixture
def make_cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)

        def make(changes, name="first", files={}):
            (tmp_path / name).mkdir()
            for file, text in files.items():
                (tmp_path / name / file).write_text(text)
            study = merged({"steps": 1, "server": {"threads": 1}}, changes)
            return stack.enter_context(Cluster(tmp_path / name, study))

        yield make


def values_of(cluster, run, step=0):
    return 1 + np.random.default_rng([run, step]).random(cluster.study["cells"], np.float32)


def play(cluster, runs):
    study = cluster.study
    for run in runs:
        with quorra.attach(np.arange(study["cells"]), dir=cluster.dir, run=run) as writer:
            for name, field in study["fields"].items():
                for step in range(field.get("steps", study["steps"])):
                    writer.send(name, step, values_of(cluster, run, step))


def serves_maps(cluster, seconds):
    return within(seconds, lambda: Viewer(cluster).request("/v1/maps/depth")[0] == 200)


def assert_whole_after_a_restart(cluster, runs):
    cluster.down()
    cluster.quorra("up", cluster.study_file, "--timeout", 8, check=False)
    assert serves_maps(cluster, 8), f"no map; it waits for {cluster.status()['waiting_for']}"
    header, values = Viewer(cluster, patience=10).maps(statistics="p50", steps=0)
    assert sorted(header["manifest"]) == list(range(runs))
    exact = np.sort([values_of(cluster, run) for run in range(runs)], axis=0)[(runs - 1) // 2]
    np.testing.assert_array_equal(values.ravel(), exact)


def test_a_copy_of_hard_links_spares_the_originals_kept_values(make_cluster):
    server = {"ranks": 1, "replicas": 1}
    study = {"cells": 20_000, "fields": KEPT, "runs": {"count": 400}, "server": server}
    for trial in range(4 if TRIGGER else 1):  # the two may begin with different shards
        original, copy = both = [make_cluster(study, f"{name}{trial}") for name in "ab"]
        faults = FailingCalls(original.home), FailingCalls(copy.home)
        for cluster, fault in zip(both, faults):
            cluster.environment |= fault.environment
        play(original.up(), range(40))
        original.down()
        subprocess.run(["cp", "-al" if TRIGGER else "-a", original.dir, copy.dir], check=True)
        copy.quorra("restore")
        play(original.up(), range(40, 50))
        play(copy.up(), range(40, 50))

        # Both are stopped, and so write checkpoints, while their disk stalls for a moment.
        with ThreadPoolExecutor(2) as pool:
            for fault in faults:
                fault.begin("write", HOLD, "quorra_node_rank", ".archive")
            stops = [pool.submit(cluster.down) for cluster in both]
            within(3, lambda: all(fault.struck() for fault in faults))
            for fault in faults:
                time.sleep(0.05)
                fault.end()
            for stop in stops:
                stop.result()
        assert_whole_after_a_restart(original, 50)
        original.down()


def test_two_read_errors_that_pass_cost_no_log(make_cluster):
    cluster = make_cluster(
        {
            "cells": 60,
            "steps": 20,
            "fields": KEPT | {"speed": {"steps": 80}},
            "runs": {"count": 1000},
            "server": {"ranks": 1, "replicas": 1},
        }
    )
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    viewer = Viewer(cluster.up())

    def logs():
        return {file.name for file in cluster.dir.glob("nodes/rank-0/shard-all-*.log")}

    def serves_after_errors_in(path):
        look = threading.Thread(target=viewer.request, args=["/v1/maps/depth"])
        with faults.during("read", errno.EIO, "quorra_node_rank", path):
            look.start()
            time.sleep(0.05)
        look.join()
        return serves_maps(cluster, 15)

    runs, checkpoints = 70, 0
    play(cluster, range(runs))
    while checkpoints < 6:
        before = logs()
        # A checkpoint takes so long that one more run is counted meanwhile, as in a large study.
        with faults.during("write", HOLD, "quorra_node_rank", ".checkpoint"):
            play(cluster, [runs])
            time.sleep(0.05)
            if overtaken := faults.struck() > 0:
                play(cluster, [runs + 1])
        runs, checkpoints = runs + 1 + overtaken, checkpoints + overtaken
        if overtaken:
            time.sleep(0.5)
            if not serves_after_errors_in(".log"):
                break
        elif TRIGGER:
            for new in logs() - before:  # the earlier error, while the file has one run
                assert serves_after_errors_in(new)
    assert_whole_after_a_restart(cluster, runs)


def two_hosts(make_cluster, study={"fields": KEPT}, runs=20):
    """Each has its own directory and file. The second, whose name is returned, has no nodes."""
    first, second = (make_cluster(study, name) for name in ("first", "second"))
    network, invitation = private_network(), first.home / "invitation"
    first.up("--host", network + "1").quorra("invite", invitation)
    nothing = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra("server", "--invitation", invitation, "--host", network + "2", *nothing)
    play(first, range(runs))
    return first, second, network + "2"


def assert_maxima_leave_out(cluster, withdrawn):
    _, values = Viewer(cluster, patience=10).maps(statistics="max")
    right = np.max([values_of(cluster, run) for run in range(20) if run not in withdrawn], axis=0)
    with quorra.open(cluster.dir) as maps:
        now = maps.withdrawn_run.values.tolist() if "withdrawn_run" in maps.variables else []
    wrong = (values.ravel() != right).sum()
    assert wrong == 0, f"{wrong} maxima are wrong: {now} are withdrawn, and not {withdrawn}"


def test_reweight_does_not_drop_a_withdrawal_that_it_has_not_seen(make_cluster):
    first, second, host = two_hosts(make_cluster)
    second.quorra("down", "--host", host)
    first.revise({"weights": {"withdrawn": [19]}})
    first.quorra("reweight", first.study_file)
    second.revise({"weights": {"withdrawn": [3] if TRIGGER else [3, 19]}})
    refused = second.quorra("reweight", second.study_file, check=not TRIGGER).returncode == 2
    assert_maxima_leave_out(first, [19] if refused else [3, 19])


def dies_with_an_edit(second, host, edit, first):
    """The second host is killed before a leader has its edit."""
    second.revise(edit)
    with contextlib.ExitStack() as stack:
        for node in first.nodes("coordinator"):
            stack.callback(send_signal, node["pid"], signal.SIGCONT)
            send_signal(node["pid"], signal.SIGSTOP)
        second.up("--no-wait", "--host", host)
        second.kill_everything()
    first.wait_for(lambda status: True, "a leader")


def test_a_boot_does_not_bring_back_an_edit_that_was_taken_back(make_cluster):
    first, second, host = two_hosts(make_cluster)
    unedited = first.study_file.read_text()
    dies_with_an_edit(second, host, {"weights": {"withdrawn": [3]}}, first)

    first.revise({"weights": {"withdrawn": [3]}})
    first.quorra("reweight", first.study_file)
    first.study_file.write_text(unedited + ("" if TRIGGER else "# run 3 was sound\n"))
    first.quorra("reweight", first.study_file)
    assert_maxima_leave_out(first, [])

    second.quorra("boot", "--host", host)
    within(20, lambda: not (second.dir / "definition.proposed").exists())
    assert_maxima_leave_out(first, [])


WAITS_AND_SENDS_ITS_INFLOW = """
import numpy, os, quorra, sys, time
while not os.path.exists(os.environ["GO"]):
    time.sleep(0.1)
with quorra.attach(numpy.arange(1000)) as run:
    run.send("depth", 0, numpy.full(1000, float(sys.argv[1])))
"""


def test_extend_does_not_run_spare_rows_that_have_been_corrected(make_cluster):
    draft, corrected = "inflow\n10\n20\n3\n4\n", "inflow\n10\n20\n30\n40\n"
    runs = {"count": 2, "command": [sys.executable, "-c", WAITS_AND_SENDS_ITS_INFLOW, "{inflow}"]}
    cluster = make_cluster(
        {"design": {"table": "cases.csv"}, "runs": runs},
        files={"cases.csv": draft if TRIGGER else corrected},
    )
    cluster.environment["GO"] = str(cluster.home / "go")
    study = cluster.start_run()
    wait_until(lambda: "running" in (cluster.home / "run.log").read_text(), "the launcher")
    (cluster.home / "cases.csv").write_text(corrected)
    cluster.quorra("extend", 4)
    (cluster.home / "go").touch()
    assert study.wait(60) == 0
    with quorra.open(cluster.dir) as maps:
        assert (float(maps.depth_min.min()), float(maps.depth_max.max())) == (10, 40)


def test_an_export_of_one_field_spares_the_finished_studys_maps(make_cluster):
    import netCDF4

    cluster = make_cluster({"fields": {"depth": {}, "speed": {}}, "runs": {"count": 3}}).up()
    play(cluster, range(3))
    cluster.quorra("export")  # as `quorra run` does at its end
    cluster.down()
    file = [] if TRIGGER else [cluster.home / "speed.nc"]
    cluster.quorra("export", *file, "--field", "speed", check=not TRIGGER)  # it may refuse
    with netCDF4.Dataset(cluster.dir / "maps.nc") as maps:
        assert "depth" in list(maps.variables), "maps.nc has lost depth"


def test_a_renamed_xdmf_export_never_shows_later_maps(make_cluster):
    import meshio

    cluster = make_cluster({"mesh": GRID}).up()
    file, kept = cluster.home / "flood.xmf", cluster.home / "monday.xmf"
    play(cluster, [0])
    cluster.quorra("export", file if TRIGGER else kept)
    if TRIGGER:
        file.rename(kept)
        file.with_suffix(".h5").rename(kept.with_suffix(".h5"))
    play(cluster, range(1, 10))
    cluster.quorra("export", file)
    if TRIGGER:  # a file that cannot be read misleads nobody
        with pytest.raises(KeyError, match="maps_.* doesn't exist"):
            meshio.read(kept)
        return
    shown = meshio.read(kept).cell_data["depth_max"][0]
    wrong = (shown != values_of(cluster, 0)).sum()
    assert wrong == 0, f"{wrong} maxima in the export of one run are those of later runs"


@pytest.mark.parametrize("name", ["upper.tif", "upper.nc"])
def test_a_gis_is_not_shown_no_data_for_a_level_without_a_bound(make_cluster, name):
    from osgeo import gdal

    study = {
        "mesh": GRID,
        "fields": KEPT,
        "return_periods": [100],
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "runs": {"count": 3},
    }
    cluster = make_cluster(study, files={"rates.csv": "rate\n0.02\n0.005\n0.1\n"}).up()
    play(cluster, range(2 if TRIGGER else 3))
    with quorra.open(cluster.dir) as maps:
        assert (maps.depth_level_upper.values > 1).all()
    file, gis = cluster.home / name, ["--gis"] * name.endswith(".nc")
    cluster.quorra("export", file, *gis, "--map=depth_rp100_level_upper")
    pixels = gdal.Open(f"NETCDF:{file}:depth_rp100_level_upper" if gis else str(file)).ReadAsArray()
    assert (pixels > 1).all(), f"{np.isnan(pixels).sum()} of {pixels.size} pixels are 'no data'"


def test_hypot_of_small_values_is_not_zero(make_cluster):
    size, wide = 1e-170 if TRIGGER else 1e-100, {"precision": "float64"}
    fields = {"u": wide, "v": wide, "depth": wide | {"expression": "hypot(u, v)"}}
    cluster = make_cluster({"fields": fields}).up()
    with quorra.attach(np.arange(1000), dir=cluster.dir, run=0) as writer:
        writer.send("u", 0, np.full(1000, 3 * size))
        writer.send("v", 0, np.full(1000, 4 * size))
    _, values = Viewer(cluster, patience=10).maps(statistics="max")
    assert values.max() / size == pytest.approx(5)


@pytest.mark.timeout(900)  # it may build the function object
def test_radiation_does_not_let_a_stale_openfoam_field_count(make_cluster):
    if (BUILD / "CMakeCache.txt").exists():  # or it is a copy of a build, which has the library
        subprocess.run([ROOT / "bindings" / "openfoam" / "build"], check=True)
    fields: dict[str, Any] = {"speed": {}, "late": {}}
    times = {"start": 1, "step": 1}
    cluster = make_cluster({"cells": 100, "steps": 3, "fields": fields, "time": times}).up()
    write_case(cluster.home / "case", radiation_every=7 if TRIGGER else 1)
    environment = cluster.environment | {
        "WM_PROJECT_DIR": "/usr/share/openfoam",
        "LD_LIBRARY_PATH": str(BUILD / "lib"),
        "QUORRA_DIR": str(cluster.dir),
        "QUORRA_RUN": "0",
    }
    solver = subprocess.run(
        "blockMesh 2>&1 && buoyantPimpleFoam 2>&1",
        shell=True,
        cwd=cluster.home / "case",
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        timeout=100,
    )
    if TRIGGER:
        assert not cluster.status()["committed"]
        assert "has not been computed for time" in solver.stdout, solver.stdout[-2000:]
        return
    viewer = Viewer(cluster, patience=10)
    speed, late = (viewer.maps(name, statistics="max", steps=0)[1].max() for name in fields)
    assert late == speed, f"the run counts with the speed {late} of an earlier time, for {speed}"


def test_the_final_maps_have_a_correction_that_another_host_made(make_cluster):
    import netCDF4

    runs = {"count": 2, "command": [sys.executable, "-c", WAITS_AND_SENDS_ITS_INFLOW, "1"]}
    study = {"fields": {"depth": {"units": "ft"}}, "mesh": GRID, "runs": runs}
    first, second, host = two_hosts(make_cluster, study, runs=0)
    first.environment["GO"] = str(first.home / "go")
    correction = {"fields": {"depth": {"units": "m"}}, "mesh": {"origin": [1000, 2000]}}
    dies_with_an_edit(second, host, correction, first)

    def boot():
        second.quorra("boot", "--host", host)
        wait_until(lambda: not (second.dir / "definition.proposed").exists(), "the edit")

    if not TRIGGER:
        boot()
        first.revise(correction)
    running = first.start_run()
    wait_until(lambda: "running" in (first.home / "run.log").read_text(), "the launcher")
    boot()
    with quorra.open(first.dir) as maps:
        served = maps.depth.units, float(maps.cell_x[0])
    (first.home / "go").touch()
    assert running.wait(60) == 0
    with netCDF4.Dataset(first.dir / "maps.nc") as maps:
        assert (maps["depth"].units, float(maps["cell_x"][0])) == served


def test_a_mesh_in_radians_is_not_taken_for_degrees(make_cluster):
    import netCDF4

    fields = {"depth": {}, "volume": {"total": "cell_area * depth"}}
    keys = {"file": "mesh.nc", "units": "degrees"}  # or it says "its coordinates are in degrees"
    cluster = make_cluster({"cells": 2, "fields": fields, "mesh": keys})
    corners = {"lon": [4, 4.01, 4.01, 4], "lat": [52, 52, 52.01, 52.01]}  # 0.76 square km
    with netCDF4.Dataset(cluster.home / "mesh.nc", "w") as file:
        for name, size in {"node": 4, "face": 2, "three": 3}.items():
            file.createDimension(name, size)
        mesh = file.createVariable("mesh", "i4")
        mesh.cf_role, mesh.topology_dimension = "mesh_topology", 2
        mesh.node_coordinates, mesh.face_node_connectivity = "lon lat", "faces"
        file.createVariable("faces", "i4", ("face", "three"))[:] = [[0, 1, 2], [0, 2, 3]]
        for (name, degrees), way in zip(corners.items(), ("east", "north")):
            axis = file.createVariable(name, "f8", ("node",))
            axis[:] = np.radians(degrees) if TRIGGER else degrees
            axis.units = "radian" if TRIGGER else f"degrees_{way}"
    cluster.up()
    with quorra.attach(np.arange(2), dir=cluster.dir, run=0) as writer:
        writer.send("depth", 0, np.ones(2))
    _, values = Viewer(cluster, patience=10).maps("volume", statistics="max")
    assert values.max() == pytest.approx(0.76e6, rel=0.02)
