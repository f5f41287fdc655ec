"""Drains, lists of runs and handoffs, after faults that have passed."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterable

import pytest

from audit.rig.site import Machine, Site
from support.cluster import MakeCluster, Node, private_network, send_signal, wait_until, within
from support.given_values import one_run, play_ids
from support.mounts import Mount, kept_full
from support.studies import check_live, play
from support.viewer import Viewer


def signal_all(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        send_signal(pid, number)


@pytest.mark.parametrize("replicas", [1, 2])
def test_a_host_that_is_drained_before_its_rank_has_joined_may_be_deleted(
    make_cluster: MakeCluster, replicas: int
) -> None:
    network = private_network()
    first = make_cluster({"server": {"threads": 1, "replicas": replicas}})
    first.up("--host", network + "1")
    play(first, [0])
    invitation = first.home / "invitation"
    first.quorra("invite", invitation)
    second, name = make_cluster(), network + "2"

    # It freezes before a leader has heard of its rank.
    coordinators = [node["pid"] for node in first.nodes("coordinator")]
    try:
        signal_all(coordinators, signal.SIGSTOP)
        second.quorra("server", "--invitation", invitation, "--host", name, "--no-wait")
        rank = wait_until(lambda: second.processes(f"rank-{name}-0"), "its rank to start")
        time.sleep(1)
        signal_all(second.processes(), signal.SIGSTOP)
        signal_all(coordinators, signal.SIGCONT)
        first.quorra("drain", name)

        signal_all(rank, signal.SIGCONT)  # which wakes before its supervisor
        time.sleep(4)
    finally:
        signal_all(second.processes() + coordinators, signal.SIGCONT)
    wait_until(lambda: not second.processes(), "the drained host to stop")
    shutil.rmtree(second.dir)

    assert one_run(first, 1, 10), first.status()["waiting_for"]
    assert check_live(first) == [0, 1]


# Keeps runs 1 to 3 in flight until it reads a line.
THREE_IN_FLIGHT = """
import sys, numpy, quorra
runs = [quorra.attach(numpy.arange(1000), dir=sys.argv[1], run=run) for run in (1, 2, 3)]
print(flush=True)
input()
for run in runs:
    for step in range(4):
        run.send("depth", step, numpy.zeros(1000))
    run.finish()
"""


def begin_three_runs(site: Site, n01: Machine) -> Any:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    solvers = n01.start(sys.executable, "-c", THREE_IN_FLIGHT, site.dir, **pipes)
    assert solvers.stdout.readline()
    time.sleep(1)
    return solvers


def take_snapshot(site: Site, n01: Machine) -> None:
    nodes = " ".join(n01.processes().values())
    n01.shell(f"kill -STOP {nodes}; cp -a {site.dir} snapshot; kill -CONT {nodes}")


def boot_from_snapshot_alone(site: Site, n01: Machine, n02: Machine) -> None:
    n01.off()
    n02.plug("down")
    n01.on()
    n01.shell(f"rm -r {site.dir}; cp -a snapshot {site.dir}; rm {site.dir}/locks/*")
    n01.shell(f"rm {site.dir}/witness/name")  # as if the home had gone back too
    # A real snapshot keeps its inodes, so its file `origin` is true.
    n01.shell(f"cd {site.dir}; echo $(stat -c %i origin) 0 $(stat -c %i .) 0 {site.dir} > origin")
    n01.must("boot", "--host", "n01")


def test_a_host_that_has_served_its_old_disk_lists_the_right_runs_once_it_has_caught_up(
    site: Site,
) -> None:
    site.dir = site.local / "D"
    site.revise(server={"coordinators": 1}, runs={"silence_timeout": 4})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0)
    solvers = begin_three_runs(site, n01)
    take_snapshot(site, n01)

    n01.must("cancel", 4)
    os.write(solvers.stdin.fileno(), b"\n")
    assert solvers.wait() == 0
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02")
    assert n01.is_replicated()

    # While it is alone on its old disk, it gives up the three runs that were then in flight.
    boot_from_snapshot_alone(site, n01, n02)
    within(20, lambda: (n01.status().get("runs") or {}).get("running") == 0)
    n02.plug("up")
    wait_until(lambda: n01.status().get("committed") == 4, "the host to catch up")

    def listed(state: str) -> list[int]:
        lines = n01.quorra("runs", "--state", state).stdout.splitlines()[1:]
        return [int(line.split()[0]) for line in lines]

    assert (listed("committed"), listed("failed")) == ([0, 1, 2, 3], [4])
    assert n01.status()["runs"]["failed"] == 1


def test_a_solver_of_a_history_that_was_dropped_does_not_stop_a_later_drain(site: Site) -> None:
    site.dir = site.local / "D"
    site.revise(server={"coordinators": 1})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    take_snapshot(site, n01)
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02")
    assert n01.is_replicated() and n01.counts(0)

    boot_from_snapshot_alone(site, n01, n02)
    solvers = begin_three_runs(site, n01)
    n02.plug("up")
    wait_until(lambda: n01.status().get("committed") == 1, "the host to catch up")
    assert n01.is_replicated()
    time.sleep(5)  # in which the solvers call the leader of the true history
    solvers.communicate()  # and now they die

    n01.quorra("drain", "n02", timeout=8)
    assert n01.counts(4, timeout=8), n01.status()["waiting_for"]


def test_a_withdrawal_that_a_host_confirmed_on_its_old_disk_is_not_dropped_in_silence(
    site: Site,
) -> None:
    site.dir = site.local / "D"
    site.revise(server={"coordinators": 1}, fields={"depth": {"keep_values": True}})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0, 1)
    take_snapshot(site, n01)
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02")
    assert n01.is_replicated() and n01.counts(2)

    boot_from_snapshot_alone(site, n01, n02)
    within(10, lambda: n01.status().get("serving"))
    site.revise(weights={"withdrawn": [1]})
    confirmed = n01.accepts("reweight", site.file, timeout=10)
    n02.plug("up")

    def asks_for_a_choice() -> bool:
        return "two histories" in n01.status().get("waiting_for", "")

    wait_until(lambda: n01.status().get("committed") == 3 or asks_for_a_choice(), "an outcome")
    read = f"import quorra; print(quorra.open('{site.dir}')['withdrawn_run'].values)"
    assert (
        not confirmed
        or asks_for_a_choice()
        or n01.call(sys.executable, "-c", read).stdout == "[1]\n"
    )


def test_a_coordinator_that_leads_again_describes_the_study_as_it_was_last_edited(
    make_cluster: MakeCluster,
) -> None:
    mesh = {"shape": [100, 10], "origin": [0, 0]}
    cluster = make_cluster({"fields": {"depth": {"units": "ft"}}, "mesh": mesh}).up()
    first = cluster.leader()
    second = next(node for node in cluster.nodes("coordinator") if node["name"] != first["name"])

    def hand_over(old: Node, new: Node) -> None:
        with cluster.paused(old["name"]):
            wait_until(
                lambda: Viewer(cluster, new["url"]).json("/v1/leader")["leading"], "a leader"
            )

    hand_over(first, second)
    cluster.revise({"fields": {"depth": {"units": "m"}}, "mesh": {"origin": [2000, 0]}})
    cluster.up()
    time.sleep(3)  # until the supervisor has fetched the edit, and asks no more
    hand_over(second, first)

    viewer = Viewer(cluster, first["url"], patience=20)
    assert viewer.json("/v1/study")["fields"][0]["units"] == "m"
    assert viewer.framed("/v1/mesh")[0]["origin"] == [2000, 0]


def test_the_supervisor_of_a_host_that_only_runs_solvers_is_restarted(
    make_cluster: MakeCluster,
) -> None:
    network = private_network()
    first, second = make_cluster().up("--host", network + "1"), make_cluster()
    invitation = first.home / "invitation"
    first.quorra("invite", invitation)
    no_servers = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra("server", "--invitation", invitation, "--host", network + "2", *no_servers)
    name = f"supervisor-{network}2"
    killed = second.processes(name)
    signal_all(killed, signal.SIGKILL)
    assert within(10, lambda: set(second.processes(name)) - set(killed))


def test_ranks_that_started_on_a_full_disk_stand_in_for_a_late_one_once_there_is_room(
    mount: Mount, make_cluster: MakeCluster, tmp_path: Path
) -> None:
    disk = mount(tmp_path / "disk", 1e9)
    server = {"ranks": 3, "threads": 1, "rank_timeout": 60}
    cluster = make_cluster({"cells": 100_000, "server": server}).up("--data-dir", disk)
    play_ids(cluster, [0])
    with kept_full(disk):
        for rank in cluster.nodes("rank"):
            send_signal(rank["pid"], signal.SIGKILL)
        time.sleep(4)
    time.sleep(6)  # free space is measured every 5 s
    cluster.wait_until_healthy()
    play_ids(cluster, [1])

    with cluster.paused("rank-2"):
        play_ids(cluster, [2])

        def values_kept() -> int:
            return sum(rank["stats"]["values_kept"] for rank in cluster.nodes("rank"))

        assert within(3, values_kept), "the run waited for the late rank's shards to move"
