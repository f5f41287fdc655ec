"""docs/guide/results.md: the maps in Python, in NetCDF and in ParaView."""

import contextlib
import json
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray

import quorra
from support import meshes
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, send_signal, wait_until
from support.given_values import send_runs
from support.preload import HOLD, FailingCalls
from support.studies import check_file, check_maps, play, synthetic_study
from support.viewer import Viewer, page_link

pytestmark = pytest.mark.ordinary

DESCRIBED = {
    "fields": {"depth": {"units": "m"}, "speed": {"units": "m s-1", "precision": "float64"}},
    "mesh": {"shape": [25, 8, 5], "origin": [10, 20, 30], "spacing": [1, 2, 3]},
    "time": {"start": 1, "step": 0.5},
    "parameters": {"inflow": {"distribution": "uniform", "min": 1, "max": 2}},
}


def paraview(*arguments: Any) -> Any:
    command = [sys.executable, meshes.__file__, *map(str, arguments)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=TIMEOUT_S).stdout
    return output and json.loads(output)


def check_paraview(cluster: Cluster) -> Any:
    """Returns each cell's lowest and highest corner, as ParaView has them."""
    cluster.quorra("export", cluster.home / "maps.xmf", "--exceed=1e9")
    seen, maps = paraview("read", cluster.home / "maps.xmf"), quorra.open(cluster.dir)
    assert seen["times"] == list(maps.get("time", maps.step).values)
    for step, arrays in enumerate(seen["steps"]):
        np.testing.assert_array_equal(arrays["depth_p95"], maps.depth.sel(percentile=95, step=step))
        np.testing.assert_array_equal(arrays["depth_p1_lower"], maps.depth_lower[0, step])
        np.testing.assert_array_equal(arrays["depth_max"], maps.depth_max[step])
        assert not any(arrays["depth_1000000000_exceedance"])
    return np.reshape(seen["bounds"], (-1, 3, 2))


def answers_gathered(viewer: Viewer) -> int:
    metrics = viewer.request("/metrics")[1].decode()
    return int(re.findall(r"\nquorra_answers_gathered_total (\d+)", metrics)[0])


@pytest.mark.as_root
def test_python_netcdf_and_paraview_show_the_same_study(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(DESCRIBED).up()
    cluster.quorra("export")
    assert check_file(cluster) == []
    play(cluster, [8, 1, 4])
    cluster.quorra("export")
    assert check_file(cluster) == [8, 1, 4]

    live, saved = quorra.open(cluster.dir), xarray.open_dataset(cluster.dir / "maps.nc")
    xarray.testing.assert_equal(live, saved)
    for name, variable in live.variables.items():
        assert variable.attrs.items() <= saved[name].attrs.items()
    assert (saved.attrs["epoch"], saved.speed.units) == (live.attrs["epoch"], "m s-1")
    inflows = [Viewer(cluster).json(f"/v1/runs/{run}")["parameters"]["inflow"] for run in (1, 4, 8)]
    assert list(saved.parameter_inflow) == inflows
    centres = np.stack([saved.cell_x, saved.cell_y, saved.cell_z], axis=1)
    assert list(centres[25 * 8 + 25 + 1]) == [11.5, 23, 34.5]
    np.testing.assert_allclose(check_paraview(cluster).mean(axis=2), centres)

    cluster.quorra(
        "export", cluster.home / "some.nc", "--field=speed", "--percentile=50", "--exceed=2,0.5"
    )
    some = xarray.open_dataset(cluster.home / "some.nc")
    assert "depth" not in some
    xarray.testing.assert_equal(some.speed, saved.speed.sel(percentile=[50]))
    served = Viewer(cluster).maps("speed", statistics="exceed:0.5,exceed:2", planes="upper")[1]
    np.testing.assert_array_equal(some.speed_exceedance_upper, served[:, 0])


def test_dataset_is_lazy_and_any_slice_matches(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play(cluster, range(3))
    viewer = Viewer(cluster)
    maps = quorra.open(cluster.dir)
    repr(maps.depth.isel(step=1))
    assert answers_gathered(viewer) == 0
    whole = xarray.DataArray(viewer.maps()[1][:, 0], dims=maps.depth.dims)
    points = xarray.DataArray([3, 1, 3], dims="point")
    keys: list[dict[str, Any]] = [
        {"cell": -1},
        {"percentile": 2, "step": 3, "cell": 17},
        {"percentile": [4, 0], "step": slice(None, None, -2), "cell": [900, 3, 3, 10]},
        {"cell": slice(990, 5, -7)},
        {"cell": slice(4, 4)},
        {"step": points, "cell": points * 100},
    ]
    for key in keys:
        np.testing.assert_array_equal(maps.depth.isel(key), whole.isel(key))


def test_reversed_and_transposed_selections_match_whether_or_not_the_study_runs(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster().up()
    play(cluster, range(3))
    whole = quorra.open(cluster.dir).depth.load()
    selections: list[Any] = [
        lambda depth: depth[:, :, 9:2:-3],
        lambda depth: depth[3:2:-2],
        lambda depth: depth[:, 1:2:-1],
        lambda depth: depth.T[17, 2, 1],
        lambda depth: depth.T[5:9].T[1, 2, -1],
        lambda depth: depth.T[4:4],
    ]
    for stops in False, True:
        if stops:
            cluster.down()
        maps = quorra.open(cluster.dir)
        for select in selections:
            np.testing.assert_array_equal(select(maps.depth).values, select(whole).values)


def test_exports_and_large_reads_bypass_the_coordinator_and_a_frozen_rank(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("quorra._fetching._BULK_BYTES", 1)
    cluster = make_cluster({"server": {"ranks": 3}}).up()
    play(cluster, [5, 2])
    earlier = quorra.open(cluster.dir)
    play(cluster, [7, 0, 1])
    cluster.quorra("export")
    assert check_file(cluster) == [5, 2, 7, 0, 1]
    with cluster.paused("rank-1"):
        assert check_maps(earlier, cluster) == [5, 2]
    assert answers_gathered(Viewer(cluster)) == 0

    monkeypatch.setattr("quorra._api.find_program", lambda: "false")  # as behind a firewall
    assert check_maps(quorra.open(cluster.dir), cluster) == [5, 2, 7, 0, 1]
    assert answers_gathered(Viewer(cluster)) > 0


def test_variables_that_are_read_whole_in_turn_share_their_requests(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"error": 2, "thresholds": [0, 0.5]}).up()
    play(cluster, range(20))
    maps, viewer = quorra.open(cluster.dir), Viewer(cluster)
    before = answers_gathered(viewer)
    maps.load()
    # The percentiles, their bounds, the extremes, and the exceedances with their bounds.
    assert answers_gathered(viewer) - before == 4
    cluster.quorra("export")
    with xarray.open_dataset(cluster.dir / "maps.nc") as saved:
        for name in (one for one in saved if "depth" in str(one)):
            np.testing.assert_array_equal(maps[name], saved[name], str(name))
            maps[name].values[...] = -1  # which must change no other


def test_an_export_of_one_step_is_judged_by_that_step(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 60}}).up()
    play(cluster, range(60))
    bounds, viewer = quorra.open(cluster.dir).depth_rank_error.values, Viewer(cluster)
    for step in range(4):
        judged = viewer.json(f"/v1/accuracy?step={step}")
        depth = judged["fields"]["depth"]
        assert depth["series"] == 1000
        worst = [one["bound"]["worst"] for one in depth["percentiles"]]
        np.testing.assert_allclose(worst, bounds[:, step].max(axis=1), 1e-6)
    cluster.quorra("export", cluster.home / "last.nc", "--step=3")
    with xarray.open_dataset(cluster.home / "last.nc") as saved:
        assert saved.stated_error == judged["statement"] and "step 3)" in saved.stated_error
    assert viewer.request("/v1/accuracy?step=4")[0] == 400


def test_dataset_stays_on_its_epoch_through_checkpoints_and_a_new_leader(
    make_cluster: MakeCluster,
) -> None:
    eager = {"checkpoint_log_ratio": 0.01, "pin_lifetime": 4}
    cluster = make_cluster({"runs": {"count": 100}, "server": eager}).up()
    play(cluster, [0, 1])
    link = re.findall(r"http\S+/view/\S+", cluster.quorra("view").stdout)[0]
    by_directory, by_link = quorra.open(cluster.dir), quorra.open(link)
    play(cluster, range(2, 40))
    time.sleep(eager["pin_lifetime"])
    with cluster.held_down(cluster.leader()["name"]):
        play(cluster, range(40, 45))
        assert check_maps(by_directory, cluster) == check_maps(by_link, cluster) == [0, 1]


def test_pin_outlives_its_leader_for_long_enough_to_be_renewed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 100}, "server": {"checkpoint_log_ratio": 0.01}}).up()
    play(cluster, [0])
    epoch = Viewer(cluster).json("/v1/snapshot")["epoch"]
    play(cluster, range(1, 40))
    with cluster.held_down(cluster.leader()["name"]):
        play(cluster, [40])
        time.sleep(2)  # for the ranks to drop whatever they would
        assert Viewer(cluster).maps(epoch=epoch)[0]["manifest"] == [0]


def test_read_that_fails_or_has_expired_raises(make_cluster: MakeCluster) -> None:
    eager = {"checkpoint_log_ratio": 0.01, "pin_lifetime": 0.2}
    cluster = make_cluster({"runs": {"count": 100}, "server": eager}).up()
    play(cluster, [0])
    closed = quorra.open(cluster.dir)
    closed.close()
    play(cluster, range(1, 80))
    with pytest.raises(quorra.Expired, match="epoch 1 is no longer kept"):
        closed.depth.values
    impatient = quorra.open(cluster.dir, patience=0)
    cluster.down()
    with pytest.raises(quorra.Unavailable):
        impatient.depth.values


def test_stopped_study_is_never_read_from_an_old_file(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play(cluster, [0])
    cluster.quorra("export")
    play(cluster, [1])
    cluster.kill_everything()
    assert check_maps(quorra.open(cluster.dir), cluster) == [0, 1]
    assert not cluster.processes()

    written = (cluster.dir / "maps.nc").stat().st_mtime_ns
    assert check_maps(quorra.open(cluster.dir), cluster) == [0, 1]
    assert (cluster.dir / "maps.nc").stat().st_mtime_ns == written
    cluster.quorra("export", cluster.dir / "maps.nc", "--percentile", "50")
    assert quorra.open(cluster.dir).percentile.size == 5


def fail(cluster: Cluster, run: int) -> None:
    api, attempt = Viewer(cluster), {"run": run, "attempt": 1}
    api.json("/v1/claims", {"claims": [attempt | {"owner": "test"}]})
    api.json("/v1/fences", {"fences": [attempt | {"reason": "it diverged"}]})


def test_every_form_of_the_maps_says_which_runs_failed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(DESCRIBED | {"runs": {"max_attempts": 1}}).up()
    play(cluster, [8, 1])
    assert not cluster.quorra("export").stderr
    with xarray.open_dataset(cluster.dir / "maps.nc") as sound:
        assert sound.failed_run.size == 0 and "warning" not in sound.attrs
    fail(cluster, 13)
    fail(cluster, 2)
    inflows = [Viewer(cluster).json(f"/v1/runs/{run}")["parameters"]["inflow"] for run in (2, 13)]
    live = quorra.open(cluster.dir).load()
    assert "biases" in cluster.quorra("export", cluster.home / "maps.xmf").stderr
    cluster.down()
    saved = quorra.open(cluster.dir)  # maps.nc has the last epoch, but is out of date
    xarray.testing.assert_equal(live, saved)
    for maps in live, saved:
        assert (maps.planned_runs, list(maps.failed_run)) == (20, [2, 13])
        assert list(maps.failed_parameter_inflow) == inflows
    assert live.warning == saved.warning and "2 of the 20 planned runs failed" in live.warning
    assert live.warning in (cluster.home / "maps.xmf").read_text()
    with netCDF4.Dataset(cluster.home / "maps.h5") as arrays:
        assert (arrays["planned_runs"][...], list(arrays["failed_run"][:])) == (20, [2, 13])
        assert list(arrays["failed_parameter_inflow"][:]) == inflows


def test_dataset_outlasts_its_study_or_says_what_to_do(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(DESCRIBED).up()
    play(cluster, [0])
    endless = float("inf")  # so waiting it out cannot pass for noticing
    earlier = quorra.open(cluster.dir, patience=endless)
    cluster.quorra("export")
    play(cluster, [1])
    last = quorra.open(cluster.dir, patience=endless)
    by_link = quorra.open(page_link(cluster), patience=endless)
    whole = quorra.open(cluster.dir).load()
    cluster.down()
    with pytest.raises(quorra.Unavailable, match="no maps.nc holds this dataset's epoch, 2"):
        last.depth.values
    with pytest.raises(quorra.Unavailable, match="by its directory"):
        by_link.depth.values

    cluster.quorra("export")
    key = {"percentile": [4, 0], "step": 2, "cell": [900, 3, 3, 10]}
    xarray.testing.assert_equal(last.isel(key), whole.isel(key))
    xarray.testing.assert_equal(last, whole)
    with pytest.raises(quorra.Expired, match="holds epoch 2, with 2 runs"):
        earlier.depth.values


THREADED_READER = """
import subprocess, sys, quorra
from concurrent.futures import ThreadPoolExecutor
maps, largest = quorra.open(sys.argv[1]), quorra.open(sys.argv[1]).depth_max.values
subprocess.run(sys.argv[2:], check=True)
def read(cell):
    assert (maps.depth_max.isel(cell=cell).values == largest[:, cell]).all()
list(ThreadPoolExecutor(8).map(read, range(400)))
"""


def test_threads_go_on_reading_when_the_study_stops(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(DESCRIBED).up()
    play(cluster, [0])
    cluster.quorra("export")
    command: Any = [sys.executable, "-c", THREADED_READER, cluster.dir, *cluster.command("down")]
    subprocess.run(command, env=cluster.environment, check=True, timeout=TIMEOUT_S)


def test_dataset_never_reads_another_studys_file(make_cluster: MakeCluster) -> None:
    ours, theirs = make_cluster().up(), make_cluster().up()
    play(ours, [0])
    play(theirs, [0])
    theirs.quorra("export", ours.dir / "maps.nc")
    maps = quorra.open(ours.dir)
    ours.down()
    with pytest.raises(quorra.Unavailable, match="no maps.nc holds"):
        maps.depth.values


def test_dataset_waits_for_coordinators_that_are_being_restarted(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play(cluster, [0])
    maps = quorra.open(cluster.dir, patience=TIMEOUT_S)
    for node in cluster.nodes("coordinator"):
        send_signal(node["pid"], signal.SIGKILL)
    assert check_maps(maps, cluster) == [0]


def test_finished_study_can_be_viewed_again(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play(cluster, [6])
    cluster.down()
    with subprocess.Popen(cluster.command("view"), stdout=subprocess.PIPE, text=True) as view:
        try:
            assert view.stdout
            link = re.findall(r"http\S+", view.stdout.readline())[0]
            assert check_maps(quorra.open(link), cluster) == [6]
        finally:
            view.send_signal(signal.SIGINT)
    assert view.returncode == 0
    wait_until(lambda: not cluster.processes(), "the servers to stop")


def test_export_that_fails_leaves_the_old_file_and_no_other(make_cluster: MakeCluster) -> None:
    cluster = make_cluster().up()
    play(cluster, [0])
    folder = cluster.home / "out"
    folder.mkdir()
    for name in ("maps.nc", "maps.xmf"):
        cluster.quorra("export", folder / name)
    old = {file.name: file.read_bytes() for file in folder.iterdir()}
    play(cluster, [1])

    def limit_files() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

    for name in ("maps.nc", "maps.xmf"):
        command = cluster.command("export", folder / name)
        done = subprocess.run(command, preexec_fn=limit_files, capture_output=True, text=True)
        assert done.returncode == 2 and done.stderr.startswith("error: cannot write"), done.stderr
        assert "File too large" in done.stderr
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == old


@pytest.mark.as_root
def test_unstructured_mesh_in_any_encoding_reaches_every_tool(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    paraview("write", tmp_path)
    cluster = make_cluster({"mesh": {"file": "mesh.vtu"}})
    mesh = cluster.home / "mesh.vtu"
    assert "cannot use the mesh" in cluster.quorra("up", cluster.study_file, check=False).stderr
    shutil.copy(tmp_path / "ascii.vtu", mesh)
    play(cluster.up(), [0, 1])
    corners = [np.array(meshes.corners(cell)) for cell in range(meshes.CELLS)]
    bounds = [np.stack([one.min(axis=0), one.max(axis=0)], axis=1) for one in corners]
    np.testing.assert_array_equal(check_paraview(cluster), bounds)

    centres = [one.mean(axis=0)[0] for one in corners]
    np.testing.assert_allclose(quorra.open(cluster.dir).cell_x, centres)
    for encoding in meshes.ENCODINGS:
        shutil.copy(tmp_path / f"{encoding}.vtu", mesh)
        cluster.up().quorra("export")
        assert mesh.read_bytes() in [copy.read_bytes() for copy in cluster.dir.glob("meshes/*")]
        with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
            np.testing.assert_allclose(maps.cell_x, centres, err_msg=encoding)

    for copy in cluster.dir.glob("meshes/*"):
        copy.write_bytes(copy.read_bytes()[:-900])
    assert "cannot use the mesh" in cluster.quorra("export", "x.xmf", check=False).stderr
    assert "without the cells' positions" in cluster.quorra("export").stderr


@pytest.mark.parametrize("why", ["servers have been stopped", "interrupted"])
def test_an_export_does_not_wait_on_in_vain(make_cluster: MakeCluster, why: str) -> None:
    cluster = make_cluster().up()
    play(cluster, [0])
    faults = FailingCalls(cluster.home)
    command, environment = cluster.command("export"), cluster.environment | faults.environment
    with contextlib.ExitStack() as stack:
        with faults.during("create", HOLD, "quorra_export", ".partial", most=1):
            export = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
            stack.callback(export.kill)
            wait_until(faults.struck, "its draft")
            if why == "interrupted":
                for rank in cluster.nodes("rank"):
                    stack.enter_context(cluster.paused(rank["name"]))
                export.terminate()
            else:
                cluster.down()
        assert why in export.communicate(timeout=60)[1] and export.returncode == 2
    assert not list(cluster.dir.glob("maps.nc*"))


def test_a_slow_export_does_not_replace_later_maps(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(synthetic_study(6)).up()
    play(cluster, range(3))
    stops = ["strace", "-D", "-o", "/dev/null", "-e", "inject=fsync:signal=STOP:when=1"]
    with subprocess.Popen(stops + cluster.command("export"), stderr=subprocess.PIPE) as slow:
        try:
            wait_until(lambda: list(cluster.dir.glob("maps.nc.*.partial")), "its draft")
            cluster.run()
        finally:
            while slow.poll() is None:
                slow.send_signal(signal.SIGCONT)
                time.sleep(0.1)
        assert slow.stderr and b"later maps" in slow.stderr.read()
    assert xarray.load_dataset(cluster.dir / "maps.nc").sizes["run"] == 6


def test_any_runs_text_is_read_from_a_stopped_study_however_often_it_is_opened(
    make_cluster: MakeCluster,
) -> None:
    storms = np.array(list("abcde"))
    study = {"cells": 4, "steps": 1, "design": {"table": "cases.csv"}, "runs": {"count": 5}}
    cluster = make_cluster(study)
    (cluster.home / "cases.csv").write_text("\n".join(["storm", *storms]))
    send_runs(cluster.up(), np.ones((5, 1, 4)), at_once=1)
    cluster.down()
    with quorra.open(cluster.dir) as kept:
        for chosen in ([0, 2], [4, 2, 0], [1, 4], [0, 1, 3], [3]):
            with quorra.open(cluster.dir) as other:
                assert list(other.parameter_storm[chosen].values) == list(storms[chosen])
            assert list(kept.parameter_storm[chosen].values) == list(storms[chosen])
