"""Solvers that can reach only one address and port take part through a relay."""

import shutil
import socket
import subprocess
from pathlib import Path

import numpy as np
import psutil
import pytest

import quorra
from support.backups import copy_while_it_runs
from support.cluster import Cluster, MakeCluster, private_network, wait_until
from support.open_bugs import is_open
from support.solvers import attempts_at

CELLS, STEPS, PORT = 50_000, 2, 7000
STUDY = {"cells": CELLS, "steps": STEPS}
NO_SERVERS = "--ranks", 0, "--coordinators", 0, "--etcd", 0


def send(run: quorra.Run, step: int) -> None:
    run.send("depth", step, np.arange(CELLS) + step)


def ports_called_on(network: str) -> list[int]:
    ends = [each.raddr for each in psutil.Process().connections() if each.raddr]
    return [end.port for end in ends if end.ip.startswith(network)]


def assert_counted_at_once(cluster: Cluster) -> None:
    assert len(attempts_at(cluster, 0)) == 1
    highest = quorra.open(cluster.dir)["depth_max"].values
    np.testing.assert_array_equal(highest, [np.arange(CELLS) + step for step in range(STEPS)])


def count_a_run(cluster: Cluster) -> None:
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0) as run:
        for step in range(STEPS):
            send(run, step)
    assert_counted_at_once(cluster)


def test_a_run_calls_only_the_relays_and_outlives_them(make_cluster: MakeCluster) -> None:
    network = private_network()
    hosts = [f"{network}1", f"{network}2"]
    cluster = make_cluster(STUDY | {"server": {"relay_port": PORT}})
    cluster.up("--host", hosts[0], "--ranks", "1", "--no-wait")
    cluster.quorra("server", "--host", hosts[1], "--ranks", "1")
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0) as run:
        send(run, 0)
        wait_until(lambda: len(ports_called_on(network)) >= 3, "links to the leader and both ranks")
        assert set(ports_called_on(network)) == {PORT}
        cluster.kill(f"supervisor-{hosts[1]}")
        with cluster.paused(f"supervisor-{hosts[0]}"):
            send(run, 1)
            run.finish()
    assert_counted_at_once(cluster)


def test_a_relay_is_added_to_a_running_study_and_called_from_a_copy_of_its_directory(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    network = private_network()
    host, listed = f"{network}1", "coordinators/relays"
    cluster = make_cluster(STUDY | {"server": {"host": host}}).up()
    cluster.revise({"server": {"relay_address": f"{host}:{PORT}"}})
    with socket.create_server((host, PORT)):
        cluster.up()
        log = cluster.dir / "logs" / f"supervisor-{host}.log"
        wait_until(lambda: "relay" in log.read_text(), "a complaint that the port is taken")
        cluster.wait_for(lambda now: f"{host}:{PORT}" in now["waiting_for"], "the relay's name")
    wait_until((cluster.dir / listed).exists, "the list of relays")
    (far := tmp_path / "far").mkdir()
    copy_while_it_runs("cp", "-a", cluster.dir / "coordinators", far)
    for name in "secret", "identity", "definition":
        shutil.copy(cluster.dir / name, far)
    with quorra.attach(np.arange(CELLS), dir=far, run=0) as run:
        assert set(ports_called_on(network)) == {PORT}
        for step in range(STEPS):
            send(run, step)
    assert_counted_at_once(cluster)

    monkeypatch.setenv("QUORRA_RELAY", "none")
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=1) as run:
        assert PORT not in ports_called_on(network)
        run.abandon("it has shown what it calls")
    monkeypatch.setenv("QUORRA_RELAY", host)
    with pytest.raises(quorra.BadInput, match="QUORRA_RELAY"):
        quorra.attach(np.arange(CELLS), dir=cluster.dir, run=2)


def test_the_only_relay_is_drained_only_once_there_is_another(make_cluster: MakeCluster) -> None:
    network = private_network()
    host, gateway = f"{network}1", f"{network}2"
    cluster = make_cluster(STUDY | {"server": {"host": host, "relay_address": f"{gateway}:{PORT}"}})
    cluster.up().quorra("server", "--host", gateway, *NO_SERVERS)
    cluster.wait_for(lambda now: not now["waiting_for"], "the relay")
    refusal = cluster.quorra("drain", gateway, check=False)
    assert refusal.returncode == 2 and "server.relay_address" in refusal.stderr
    cluster.revise({"server": {"relay_address": [f"{gateway}:{PORT}", f"{host}:{PORT}"]}})
    cluster.up().quorra("drain", gateway)
    count_a_run(cluster)


def test_a_gateway_is_awaited_and_boots_after_a_study_is_resumed(make_cluster: MakeCluster) -> None:
    network = private_network()
    host, gateway = f"{network}1", f"{network}2"
    cluster = make_cluster(STUDY | {"server": {"host": host, "relay_address": f"{gateway}:{PORT}"}})
    hosts = "--hosts", host, "--remote-shell", "sh -c"
    cluster.up(*hosts).quorra("server", "--host", gateway, *NO_SERVERS)
    cluster.down()
    assert f"{gateway}:{PORT}" in cluster.up(*hosts).status()["waiting_for"]
    cluster.quorra("boot", "--host", gateway)
    count_a_run(cluster)
    assert cluster.status()["waiting_for"] == ""


def test_a_study_that_is_only_read_leaves_the_relays_port_free(make_cluster: MakeCluster) -> None:
    host = private_network() + "1"
    cluster = make_cluster(STUDY | {"server": {"host": host, "relay_port": PORT}}).up()
    count_a_run(cluster)
    cluster.down()
    viewer = subprocess.Popen(cluster.command("view"), env=cluster.environment)
    try:
        wait_until(lambda: cluster.status()["serving"], "the viewer's servers")
        socket.create_server((host, PORT)).close()
    finally:
        viewer.terminate()
        viewer.wait()


def test_a_host_that_joins_has_the_studys_fixed_ports(make_cluster: MakeCluster) -> None:
    network = private_network()
    cluster = make_cluster(STUDY | {"server": {"host": f"{network}1", "base_port": 9000}}).up()
    cluster.quorra("server", "--host", f"{network}2")
    joined = [node["address"] for node in cluster.nodes() if node["host"] == f"{network}2"]
    assert joined and all(9000 <= int(each.rpartition(":")[2]) < 9010 for each in joined)


def test_a_run_gets_its_parameters_through_a_relay_and_from_a_copy(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    host, copy = f"{private_network()}1", tmp_path / "copy"
    server = {"host": host, "relay_address": f"{host}:{PORT}"}
    study = {"server": server, "design": {"table": "cases.csv"}, "runs": {"count": 2}}
    cluster = make_cluster(STUDY | study)
    (cluster.home / "cases.csv").write_text("inflow,gates,name\n1.5,2,007\n2,3,Bø\n")
    cluster.up()
    copy.mkdir(mode=0o700)
    for name in "secret", "identity", "definition":
        shutil.copy(cluster.dir / name, copy)
    shutil.copytree(cluster.dir / "coordinators", copy / "coordinators")
    with quorra.attach(np.arange(CELLS), dir=copy, run=1, patience=30) as run:
        assert repr(run.parameters) == repr({"inflow": 2.0, "gates": 3, "name": "Bø"})
        for step in range(STEPS):
            send(run, step)


@is_open("`fully_replicated` does not count relays")
def test_a_study_that_needs_one_hosts_relay_is_not_called_safe(make_cluster: MakeCluster) -> None:
    hosts = [private_network() + "1" for _ in range(3)]
    server = {"ranks": 3, "threads": 1, "relay_address": f"{hosts[1]}:{PORT}"}
    cluster = make_cluster(STUDY | {"server": server})
    cluster.up("--host", hosts[0], "--hosts", ",".join(hosts), "--remote-shell", "sh -c")
    count_a_run(cluster)
    status = cluster.wait_for(
        lambda now: now["fully_replicated"] or "relay" in str(now["weakness"]), "copies"
    )
    assert "relay" in str(status["weakness"])
