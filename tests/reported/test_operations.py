"""Drains, moves and steering cost a study nothing that it had."""

import contextlib
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from support.cluster import MakeCluster, private_network, send_signal, wait_until, within
from support.given_values import ONE_RANK, one_run, play_ids, send_runs
from support.launched import release, script_solver, wait_until_holding
from support.mounts import Mount
from support.preload import HOLD, FailingCalls
from support.studies import solver
from support.viewer import Viewer
from system.test_edits import ONLY_SOLVERS

# It saves after each step, and waits before the last for as long as the file `wait` is there.
CONTINUED = """
import os, pathlib, time
import numpy, quorra

own = pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "own")
notes = pathlib.Path(os.environ["NOTES"])
with quorra.attach(numpy.arange(1000)) as run:
    first = 0
    if own.exists():
        run.resume(first := int(own.read_text()))
    for step in range(first, 4):
        while step == 3 and (notes / "wait").exists():
            (notes / "waiting").touch()
            time.sleep(0.05)
        with open(notes / "steps", "a") as steps:
            print(step, file=steps)
        run.send("depth", step, numpy.ones(1000))
        if step < 3:
            run.save(step + 1)
            own.write_text(str(step + 1))
"""


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        send_signal(pid, number)


@pytest.mark.parametrize("replicas", [1, 2])
def test_a_host_that_was_drained_before_it_had_joined_is_never_relied_on(
    make_cluster: MakeCluster, replicas: int
) -> None:
    net = private_network()
    study = {"server": {"ranks": 2, "replicas": replicas, "threads": 1}}
    first = make_cluster(study).up("--host", net + "1")
    play_ids(first, range(3))
    invitation = first.home / "invitation"
    first.quorra("invite", invitation)
    late, name = make_cluster(study), net + "2"

    # The new host freezes before its ranks have found a leader.
    leaders = [node["pid"] for node in first.nodes() if node["role"] in ("coordinator", "etcd")]
    try:
        signal_all(leaders, signal.SIGSTOP)
        late.quorra("server", "--invitation", invitation, "--host", name, "--ranks", 2, "--no-wait")
        ranks = [wait_until(lambda: late.processes(f"rank-{name}-{n}"), "it")[0] for n in (0, 1)]
        time.sleep(2)
        signal_all(late.processes(), signal.SIGSTOP)
        signal_all(leaders, signal.SIGCONT)
        known = Viewer(first, patience=30).status()["nodes"]
        assert sum(node["role"] == "rank" for node in known) == 2

        first.quorra("drain", name)
        signal_all(ranks, signal.SIGCONT)  # they wake before their supervisor
        time.sleep(5)
    finally:
        signal_all(leaders + late.processes(), signal.SIGCONT)

    within(10, lambda: not late.processes())
    late.kill_everything()
    shutil.rmtree(late.dir)
    assert one_run(first, 3, 15), first.status()["waiting_for"]
    first.quorra("export", timeout=20)


@pytest.mark.parametrize("leader", ["answers", "is paused", "is stopped"])
def test_a_host_that_has_the_only_copies_of_replaced_ranks_is_not_drained(
    make_cluster: MakeCluster, leader: str
) -> None:
    net = private_network()
    study = {"server": {"ranks": 1, "replicas": 1, "threads": 1}}
    first, second = make_cluster(study).up("--host", net + "1"), make_cluster(study)
    invitation, rank = first.home / "invitation", f"rank-{net}2-0"
    first.quorra("invite", invitation)
    second.quorra("server", "--invitation", invitation, "--host", net + "2")
    wait_until(lambda: second.node(rank).get("primaries"), "shards to move")
    first.wait_for(lambda status: status["settled"], "the moves to end")
    play_ids(first, range(3))

    first.quorra("server", "--replace", rank, "--no-wait")
    wait_until(lambda: "a current copy" in first.status()["waiting_for"], "shards to be missed")
    servers = [*first.processes("rank"), *first.processes("coordinator")]
    paused = servers + second.processes("coordinator") if leader == "is paused" else []
    signal_all(paused, signal.SIGSTOP)
    if leader == "is stopped":  # so the drained host does not answer either
        first.down()
    drained = first.quorra("drain", net + "2", check=False)
    signal_all(paused, signal.SIGCONT)
    assert drained.returncode == 2 and "Delete nothing" in drained.stderr

    if leader == "is stopped":
        first.up("--host", net + "1", "--no-wait")
    second.quorra("server", "--host", net + "2", "--replace", rank)
    assert one_run(first, 3, 60), first.status()["waiting_for"]


@pytest.mark.parametrize("mover", [["cp", "-a"], ["mv"]], ids=["copied", "renamed"])
def test_a_moved_study_collects_results_into_its_own_folder(
    make_cluster: MakeCluster, mover: list[str]
) -> None:
    old = make_cluster({"runs": {"count": 2, "links": ["out"]}})
    (old.home / "out").mkdir()
    script_solver(old, "pathlib.Path(f'out/peak-{run}').write_text('1'); hold()")
    command = old.up().start_run()
    wait_until_holding(old, 2)
    with old.paused("launcher"):  # or it would see that the command has died, and end the runs
        command.kill()
        command.wait()
        old.kill("launcher")
    release(old)
    old.wait_for_committed(2)
    old.down()

    new = make_cluster()
    shutil.rmtree(new.home)
    subprocess.run([*mover, str(old.home), str(new.home)], check=True)
    new.environment["QUORRA_ORIGINAL"] = str(new.dir)
    new.run()
    shutil.rmtree(old.home, ignore_errors=True)
    assert sorted(path.name for path in new.home.glob("out/peak-*")) == ["peak-0", "peak-1"]


def test_the_same_model_keeps_the_saves_of_a_study_that_has_counted_no_run(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    script = [sys.executable, "solver.py"]
    runs = {"count": 1, "continue_codes": [75], "command": [*script, "--hours=12"]}
    cluster = make_cluster({"runs": runs})
    cluster.environment |= {"NOTES": str(tmp_path), "OPENBLAS_NUM_THREADS": "1"}
    (cluster.home / "solver.py").write_text(CONTINUED)
    (tmp_path / "wait").touch()
    command = cluster.start_run()
    wait_until((tmp_path / "waiting").exists, "three steps to be saved")
    command.send_signal(signal.SIGINT)
    command.wait(60)
    (tmp_path / "wait").unlink()

    cluster.revise({"runs": {"command": [*script, "--hours=24"]}})
    cluster.run("--same-model")
    assert (tmp_path / "steps").read_text().split() == ["0", "1", "2", "3"]


def test_weights_may_be_corrected_before_any_run_has_started(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(
        {
            "fields": {"depth": {"keep_values": True}},
            "design": {"table": "events.csv"},
            "weights": {"columns": ["weight"]},
            "runs": {"count": 2, "command": solver(), "environment": {"INFLOW": "{inflow}"}},
        }
    )
    (cluster.home / "events.csv").write_text("inflow,weight\n1,1\n2,1\n")
    cluster.up()
    (cluster.home / "events.csv").write_text("inflow,weight\n1,3\n2,1\n")
    cluster.quorra("reweight", cluster.study_file)


def test_any_number_of_runs_may_be_cancelled(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 4000}}).up()
    runs = range(2000, 4000)
    cluster.quorra("cancel", *runs)
    assert cluster.status()["runs"]["failed"] == len(runs)


def test_counted_runs_of_an_extension_need_no_more_disk(
    tmp_path: Path, mount: Mount, make_cluster: MakeCluster
) -> None:
    kept = {"cells": 100_000, "steps": 1, "fields": {"depth": {"keep_values": True}}}
    cluster = make_cluster({**kept, **ONE_RANK, "runs": {"count": 2}})
    (tmp_path / "disk").mkdir()
    mount(tmp_path / "disk", 290 << 20)
    cluster.dir = tmp_path / "disk" / "study"
    cluster.up().quorra("extend", 400)
    send_runs(cluster, np.random.default_rng(0).random((400, 1, 100_000), np.float32))
    cluster.down()
    cluster.revise({"runs": {"count": 400}})
    cluster.up()


def test_a_stop_leaves_no_draft_of_the_maps_that_an_edit_renews(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    fields = {"depth": {"keep_values": True}}
    cluster = make_cluster({"cells": 2, "steps": 1, "fields": fields, "runs": {"count": 2}})
    faults = FailingCalls(tmp_path)
    cluster.environment |= faults.environment
    send_runs(cluster.up(), np.array([[1.0, 1.0], [9.0, 9.0]]))
    cluster.quorra("export")
    cluster.down()
    cluster.revise({"weights": {"withdrawn": [1]}})
    faults.begin("sync", HOLD, "renew-results", ".partial")
    cluster.up("--no-wait")
    wait_until(faults.struck, "the draft")
    with subprocess.Popen(cluster.command("down"), env=cluster.environment) as down:
        wait_until(lambda: not cluster.processes("rank"), "the ranks to stop")
        faults.end()
    assert down.returncode == 0 and not list(cluster.dir.glob("*.partial"))


def test_a_start_calls_many_hosts_in_the_time_for_which_a_boot_listens(
    make_cluster: MakeCluster,
) -> None:
    """They cannot call it if it has other ports. None boots here, or it would call the rest."""
    net = private_network()
    first = make_cluster(ONE_RANK).up("--host", net + "1")
    first.quorra("invite", invitation := first.home / "invitation")
    hosts = [net + str(number) for number in range(2, 26)]
    options = "--invitation", invitation, "--base-port", 10500, "--no-wait", *ONLY_SOLVERS
    for host in hosts:
        make_cluster(ONE_RANK).quorra("server", "--host", host, *options)
    first.down()
    first.up("--host", net + "1", "--base-port", 10600)

    for _ in "as it starts", "later":
        with contextlib.ExitStack() as stack:
            waiting = {stack.enter_context(socket.create_server((host, 10500))) for host in hosts}
            deadline = time.monotonic() + 11
            while waiting and (left := deadline - time.monotonic()) > 0:
                waiting -= set(select.select(waiting, [], [], left)[0])
        assert not waiting
