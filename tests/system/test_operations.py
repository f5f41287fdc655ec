"""Nodes and hosts join, fail and leave. Each "host" is another loopback address."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from support.cluster import TIMEOUT_S, QUORRA, Argument, Cluster, private_network, wait_until
from support.studies import check_file, check_live, play, synthetic_study

pytestmark = pytest.mark.ordinary

ENDLESS = 5000


def busy_study(server: dict) -> dict:
    return synthetic_study(ENDLESS, "--seconds=0.3", changes={"server": server})


def expect_progress(cluster: Cluster, before: list[int]) -> list[int]:
    """Waits for some more runs, and returns the manifest once it and the maps are checked."""
    cluster.wait_for_committed(cluster.wait_for_committed(0)["committed"] + 5)
    manifest = check_live(cluster, ENDLESS)
    assert manifest[: len(before)] == before
    return manifest


def hosts_of(cluster: Cluster, role: str) -> list[str]:
    return sorted(node["host"] for node in cluster.nodes(role))


def test_status_shows_every_node_and_says_why_it_is_not_serving(make_cluster):
    cluster = make_cluster().up()
    status = cluster.status()
    assert (status["epoch"], status["committed"], status["fully_replicated"]) == (0, 0, True)
    assert status["url"].startswith("http://127.0.0.1:")
    roles = sorted(node["role"] for node in status["nodes"])
    assert roles == ["coordinator", "coordinator", "etcd", "rank", "rank", "supervisor"]
    assert all(node[key] for node in status["nodes"] for key in ("pid", "address", "dir"))
    assert all(node["problem"] == "" for node in status["nodes"])
    with open(f"/proc/{cluster.node('etcd-0')['pid']}/comm") as program:
        assert program.read() == "etcd\n"

    with cluster.held_down("coordinator-0"), cluster.held_down("coordinator-1"):
        status = cluster.status()
        assert not status["serving"] and "coordinator" in status["waiting_for"]
    cluster.down()
    assert cluster.processes() == []
    assert "test: stopped" in cluster.quorra("status").stdout


def test_a_node_comes_back_where_it_was_without_its_directory_or_its_supervisor(make_cluster):
    host = private_network() + "1"  # where no other test takes the port while it is free
    cluster = make_cluster(busy_study({"ranks": 2})).up("--host", host)
    cluster.start_run()
    manifest = expect_progress(cluster, [])
    before = cluster.node("rank-1")

    cluster.kill(f"supervisor-{host}")
    with cluster.held_down("rank-1") as directory:
        shutil.rmtree(directory)
    expect_progress(cluster, manifest)

    after = cluster.node("rank-1")
    assert after["pid"] != before["pid"] and after["address"] == before["address"]


def test_with_every_copy_lost_the_study_refuses_and_names_what_it_needs(make_cluster):
    cluster = make_cluster(synthetic_study(5))
    cluster.run()
    manifest = check_file(cluster)
    for rank in ("rank-0", "rank-1"):
        (cluster.dir / "nodes" / rank).rename(cluster.home / rank)

    result = cluster.run("--timeout", 8, check=False)
    assert result.returncode == 2 and str(cluster.dir / "nodes" / "rank-0") in result.stderr

    for rank in ("rank-0", "rank-1"):
        shutil.rmtree(cluster.dir / "nodes" / rank)
        (cluster.home / rank).rename(cluster.dir / "nodes" / rank)
    cluster.run()
    assert check_file(cluster) == manifest


def test_a_study_outlives_every_node_that_it_began_with(make_cluster):
    cluster = make_cluster(busy_study({"ranks": 2, "etcd_members": 3}))
    cluster.start_run()
    manifest = expect_progress(cluster, [])
    originals = [node for node in cluster.nodes() if node["role"] not in ("launcher", "supervisor")]
    assert "needs 2" in cluster.quorra("drain", "rank-0", check=False).stderr

    for host in ("127.0.0.2", "127.0.0.3", "127.0.0.4"):
        cluster.quorra("server", "--host", host, "--data-dir", cluster.home / host)
    cluster.wait_for(lambda s: all(n.get("primaries", 1) for n in s["nodes"]), "a share for each")
    for node in originals:
        cluster.quorra("drain", node["name"])
        shutil.rmtree(node["dir"])

    expect_progress(cluster, manifest)
    for role in ("rank", "coordinator", "etcd"):
        assert hosts_of(cluster, role) == ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    assert cluster.status()["runs"]["resubmitted"] == 0


def test_a_study_resumes_on_other_numbers_of_ranks_and_on_other_hosts(make_cluster):
    cluster = make_cluster(busy_study({"ranks": 1}))
    manifest: list[int] = []
    for ranks, hosts in ((1, "127.0.0.2"), (4, "127.0.0.3,127.0.0.4"), (2, "127.0.0.5")):
        cluster.revise({"server": {"ranks": ranks}})
        run = cluster.start_run("--hosts", hosts, "--remote-shell", "sh -c")

        def settled(status: dict) -> bool:
            shares = [node["primaries"] for node in status["nodes"] if "primaries" in node]
            return status["fully_replicated"] and len(shares) == ranks and all(shares)

        cluster.wait_for(settled, f"{ranks} ranks to hold the study")
        manifest = expect_progress(cluster, manifest)
        assert sorted(set(hosts_of(cluster, "rank"))) == hosts.split(",")
        run.terminate()
        assert run.wait(TIMEOUT_S) == 130
        assert cluster.processes() == []


def test_hosts_without_a_shared_disk_found_a_study_and_survive_the_loss_of_the_first(make_cluster):
    first, second, third = (make_cluster(busy_study({"ranks": 3})) for _ in range(3))
    net = private_network()
    first.up("--host", net + "1", "--base-port", 10500, "--ranks", 1, "--no-wait")
    first.quorra("invite", first.home / "invitation")
    join = ("server", "--invitation", first.home / "invitation", "--base-port", 10500)
    second.quorra(*join, "--host", net + "2", "--no-wait")
    third.quorra(*join, "--host", net + "3")

    wait_until(lambda: len(hosts_of(second, "etcd")) == 3, "an etcd member on each host")
    ports = {int(node["address"].split(":")[1]) for node in second.wait_until_healthy()["nodes"]}
    assert ports <= set(range(10500, 10520))
    second.start_run()
    manifest = expect_progress(third, [])

    first.kill_everything()
    shutil.rmtree(first.dir)
    manifest = expect_progress(third, manifest)
    third.quorra("drain", net + "1")
    expect_progress(third, manifest)
    assert hosts_of(third, "rank") == [net + "2", net + "3"]

    third.down()
    wait_until(lambda: not second.processes(), "the other host to stop")


def test_spares_take_over_from_a_host_that_is_gone(make_cluster):
    first, *others = (make_cluster({"server": {"ranks": 2}}) for _ in range(9))
    net = private_network()
    first.up("--host", net + "1", "--ranks", 0, "--no-wait")
    first.quorra("invite", first.home / "invitation")
    join = ("server", "--invitation", first.home / "invitation", "--no-wait")
    for number, host in enumerate(others, 2):
        host.quorra(*join, "--host", f"{net}{number}", "--ranks", int(number > 7))

    def seats() -> list[str]:
        return hosts_of(others[-1], "etcd") + hosts_of(others[-1], "coordinator")

    wait_until(lambda: len(set(seats())) == 3, "three hosts to keep the ledger")
    others[-1].wait_until_healthy()
    first.kill_everything()
    wait_until(lambda: net + "1" not in seats() and len(seats()) == 6, "spares to take over")
    play(others[-1], [0])


def test_a_rank_that_a_cold_start_waits_for_may_be_replaced_on_another_host(make_cluster):
    first, second, third = hosts = [make_cluster(busy_study({"ranks": 3})) for _ in range(3)]
    net = private_network()
    first.up("--host", net + "1", "--base-port", 10500, "--ranks", 1, "--no-wait")
    first.quorra("invite", first.home / "invitation")
    join = ("server", "--invitation", first.home / "invitation", "--base-port", 10500)
    second.quorra(*join, "--host", net + "2", "--no-wait")
    third.quorra(*join, "--host", net + "3")
    second.start_run()
    manifest = expect_progress(third, [])

    for host in hosts:
        host.kill_everything()
    shutil.rmtree(first.dir)
    second.quorra("server", "--host", net + "2", "--no-wait")
    third.quorra("server", "--host", net + "3", "--no-wait")
    wait_until(lambda: "--replace" in (third.status()["waiting_for"] or ""), "the remedy")

    third.quorra("server", "--host", net + "3", "--replace", "rank-0")
    assert check_live(third, ENDLESS)[: len(manifest)] == manifest


def test_a_host_that_is_cut_off_neither_says_that_the_study_has_stopped_nor_stops_it_later(
    make_cluster,
):
    net = private_network()
    study, other = make_cluster().up("--host", net + "1"), make_cluster()
    study.quorra("invite", study.home / "invitation")
    other.quorra("server", "--invitation", study.home / "invitation", "--host", net + "2")
    with study.paused(f"supervisor-{net}1"):
        result = other.quorra("down", check=False)
    assert result.returncode == 1 and net + "1" in result.stderr and not other.processes()

    # The study runs on, and like any on two hosts it waits for the second.
    wait_until(lambda: f"({net}2:" in other.status()["waiting_for"], "the study to miss the host")
    other.quorra("drain", net + "2")
    play(study, [0])

    study.down()
    assert not study.processes()


@pytest.mark.parametrize("found", ["stopped", "without power"])
def test_a_reader_does_not_stop_a_study_that_is_meant_to_be_up(make_cluster, found):
    """It starts its own host, and the other is started while it waits for that."""
    net = private_network()
    study, other = make_cluster().up("--host", net + "1"), make_cluster()
    study.quorra("invite", study.home / "invitation")
    other.quorra("server", "--invitation", study.home / "invitation", "--host", net + "2")
    play(study, [0])
    if found == "stopped":
        study.down()
    for host in study, other:
        host.kill_everything()

    with subprocess.Popen(other.command("export")) as reader:
        wait_until(lambda: other.processes(f"rank-{net}2-0"), "the reader to start its host")
        study.quorra("server" if found == "stopped" else "boot", "--host", net + "1")
        assert reader.wait(TIMEOUT_S) == 0
    assert study.processes() and other.processes()
    play(study, [1])


def test_a_reader_does_not_countermand_a_stop_that_is_under_way(make_cluster):
    """One host is frozen, so that `down` is still busy when another has stopped."""
    net = private_network()
    study, other, frozen = make_cluster().up("--host", net + "1"), make_cluster(), make_cluster()
    study.quorra("invite", study.home / "invitation")
    join = ("server", "--invitation", study.home / "invitation", "--base-port", 7000, "--host")
    other.quorra(*join, net + "2")
    frozen.quorra(*join, net + "3")
    for pid in frozen.processes():
        os.kill(pid, signal.SIGSTOP)

    with subprocess.Popen(study.command("down"), stderr=subprocess.PIPE, text=True) as down:
        wait_until(lambda: not other.processes(), "the other host to stop")
        down.send_signal(signal.SIGSTOP)
        with subprocess.Popen(other.command("export")) as reader:
            try:
                wait_until(lambda: other.processes(f"rank-{net}2-0"), "the reader to start it")
                down.send_signal(signal.SIGCONT)
                complaint = down.communicate(timeout=TIMEOUT_S)[1]
            finally:
                down.kill()
                reader.terminate()
    frozen.kill_everything()
    assert net + "3" in complaint and net + "2" not in complaint


@pytest.mark.parametrize("by", ["SIGKILL", "SIGTERM, which drains it"])
def test_a_host_that_was_stopped_comes_back_with_no_more_nodes(make_cluster, by):
    cluster = make_cluster().up()
    join = cluster.command("server", "--host", "127.0.0.2", "--foreground")
    for _ in range(2):
        with subprocess.Popen(join) as server:
            try:
                wait_until(lambda: "127.0.0.2" in hosts_of(cluster, "rank"), "the host to join")
                assert len(cluster.wait_until_healthy()["nodes"]) == 8
                if by == "SIGKILL":
                    assert cluster.node("rank-127.0.0.2-0")["running"]
                    server.kill()
                    cluster.quorra("down", "--host", "127.0.0.2")
            finally:
                server.terminate()
        assert not any(node["running"] for node in cluster.nodes() if node["host"] == "127.0.0.2")


def test_a_boot_script_may_be_repeated_and_only_a_count_grows_a_serving_host(make_cluster):
    cluster = make_cluster().up()
    join = ("server", "--host", "127.0.0.2", "--ranks", 2, "--coordinators", 1)
    for _ in range(2):
        cluster.quorra(*join)
        cluster.quorra("server")
        cluster.quorra("server", "--host", "127.0.0.2")
        assert hosts_of(cluster, "rank") == ["127.0.0.1"] * 2 + ["127.0.0.2"] * 2
        cluster.quorra("down", "--host", "127.0.0.2")

    assert "To add more" in cluster.quorra(*join).stdout
    cluster.quorra("server", "--host", "127.0.0.2", "--ranks", 1)
    assert hosts_of(cluster, "rank").count("127.0.0.2") == 3

    cluster.quorra("drain", "rank-127.0.0.2-0", "rank-127.0.0.2-1")
    cluster.quorra("down", "--host", "127.0.0.2")
    cluster.quorra(*join)  # the next boot does not undo the drain
    assert hosts_of(cluster, "rank").count("127.0.0.2") == 1


def test_the_boot_line_adds_nothing_and_undoes_neither_a_stop_nor_a_drain(make_cluster):
    net = private_network()
    study, other = make_cluster().up("--host", net + "1"), make_cluster()
    study.quorra("invite", study.home / "invitation")
    line = ("--invitation", study.home / "invitation", "--host", net + "2")
    assert "not a host" in other.quorra("boot", *line, check=False).stderr
    other.quorra("server", *line, "--ranks", 1)
    nodes = sorted(node["name"] for node in study.nodes())

    for interruption in (lambda: None, other.kill_everything):
        interruption()
        other.quorra("boot", *line)
        assert sorted(node["name"] for node in study.wait_until_healthy()["nodes"]) == nodes

    supervisor = other.processes(f"supervisor-{net}2")
    study.down()
    # Another host's supervisor closes its port, by which `down` knows, just before it exits.
    assert set(other.processes()) <= set(supervisor)
    wait_until(lambda: not other.processes(), "the supervisor to exit", 10)
    assert "stopped" in other.quorra("boot", *line).stdout and not other.processes()
    study.up("--no-wait")
    other.quorra("boot", *line)
    study.wait_until_healthy()

    other.kill_everything()
    study.quorra("drain", net + "2")
    assert "drained" in other.quorra("boot", *line).stdout and not other.processes()


@pytest.mark.parametrize("disk", ["empty", "old", "empty_data_dir", "founders_empty"])
def test_one_of_two_hosts_returns_by_itself_on_an_old_or_empty_disk(make_cluster, disk):
    """The study cannot go on without its vote."""
    net, study = private_network(), busy_study({"ranks": 2})
    first, other = make_cluster(study), make_cluster(study)
    invitation, data = first.home / "invitation", other.home / "data"
    first.up("--host", net + "1", "--ranks", 1, "--no-wait").quorra("invite", invitation)
    second = first if disk == "empty_data_dir" else other
    where = ("--data-dir", data) if second is first else ("--invitation", invitation)
    second.quorra("server", "--host", net + "2", *where)
    first.quorra("invite", invitation)
    stays, goes, host = (second, first, "1") if disk == "founders_empty" else (first, second, "2")
    subprocess.run(["cp", "-a", goes.dir, other.home / "old"])  # files may vanish
    stays.start_run()
    manifest = expect_progress(stays, [])

    goes.quorra("down", "--host", net + host)
    shutil.rmtree(data if goes is stays else goes.dir)
    if disk == "old":
        (other.home / "old").rename(goes.dir)
    goes.quorra("boot", "--host", net + host, "--invitation", invitation)

    stays.wait_until_healthy()
    expect_progress(goes, manifest)
    assert hosts_of(stays, "rank") == [net + "1", net + "2"]


def test_a_host_that_has_lost_the_only_copies_must_ask_to_start_empty(make_cluster):
    cluster = make_cluster()
    data = cluster.home / "data"
    play(cluster.up("--data-dir", data), [0])
    cluster.kill_everything()
    data.rename(cluster.home / "unmounted")
    for command in ["boot"], ["server"], ["up", cluster.study_file]:
        result = cluster.quorra(*command, check=False)
        assert result.returncode == 2 and not cluster.processes() and not data.exists()
        assert f"--dir {cluster.dir} --host 127.0.0.1 --replace rank-0 rank-1" in result.stderr
    (cluster.home / "unmounted").rename(data)
    cluster.quorra("boot")
    cluster.wait_for_committed(1)


def stop_as_its_supervisor_starts(cluster: Cluster, host: str, *arguments: Argument) -> None:
    log = cluster.dir / "logs" / f"supervisor-{host}.log"  # opened just before it is started
    log.unlink(missing_ok=True)
    with subprocess.Popen(cluster.command(*arguments, "--host", host)) as command:
        while not log.exists() and command.poll() is None:
            pass
        command.terminate()
    assert command.returncode in (0, 130)


def test_a_host_that_is_stopped_while_it_starts_leaves_nothing_running(make_cluster):
    cluster = make_cluster().up()
    for _ in range(3):
        stop_as_its_supervisor_starts(cluster, "127.0.0.2", "server", "--foreground")
        for name in ("supervisor-127.0.0.2", "rank-127.0.0.2-0", "coordinator-127.0.0.2-0"):
            assert cluster.processes(name) == []


@pytest.mark.parametrize("command", ["up", "run"])
def test_a_study_that_is_stopped_while_it_starts_leaves_nothing_running(make_cluster, command):
    cluster = make_cluster(busy_study({"ranks": 2}))
    never_ready = ("--ranks", 1)  # the other rank is awaited from another host
    for _ in range(3):
        stop_as_its_supervisor_starts(
            cluster, "127.0.0.1", command, cluster.study_file, *never_ready
        )
        assert cluster.processes() == []


def test_etcds_port_cannot_be_taken_while_it_restarts(make_cluster):
    cluster = make_cluster().up("--host", private_network() + "1")
    (manager,) = cluster.processes("etcd-0")
    etcd = cluster.node("etcd-0")["pid"]
    host, port = re.findall(
        r"--advertise-client-urls=https://([\d.]+):(\d+)", Path(f"/proc/{etcd}/cmdline").read_text()
    )[0]

    os.kill(manager, signal.SIGSTOP)
    os.kill(etcd, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{etcd}/cmdline").read_text(), "etcd to end")
    with pytest.raises(OSError, match="in use"):
        socket.create_server((host, int(port)))
    os.kill(manager, signal.SIGCONT)
    wait_until(lambda: cluster.node("etcd-0")["pid"] not in (etcd, manager), "another etcd")
    cluster.wait_until_healthy()


def test_etcd_comes_back_if_its_sockets_are_cleaned_away(make_cluster):
    cluster = make_cluster(synthetic_study(2)).up()
    (manager,) = cluster.processes("etcd-0")
    shutil.rmtree(os.readlink(f"/proc/{cluster.node('etcd-0')['pid']}/cwd"))
    wait_until(lambda: manager not in cluster.processes(), "its member manager to make way")
    cluster.run()


@pytest.fixture
def others_etcd(tmp_path):
    """Its client URL."""
    host = private_network() + "1"
    client, peer = f"http://{host}:10530", f"http://{host}:10531"
    options = {"listen-client-urls": client, "advertise-client-urls": client}
    options |= {"listen-peer-urls": peer, "data-dir": str(tmp_path / "etcd")}
    etcd = subprocess.Popen(["etcd", *(f"--{name}={value}" for name, value in options.items())])
    yield client
    etcd.kill()
    etcd.wait()


def test_a_study_may_use_an_etcd_that_someone_else_runs(others_etcd, make_cluster):
    cluster = make_cluster(synthetic_study(5, changes={"server": {"etcd": [others_etcd]}}))
    cluster.run()
    assert sorted(check_file(cluster)) == list(range(5))
    assert not list(cluster.dir.glob("nodes/etcd*"))


def test_a_study_moves_to_another_etcd_only_while_it_is_stopped(others_etcd, make_cluster):
    cluster = make_cluster(synthetic_study(5))
    play(cluster.up(), [0])
    cluster.revise({"server": {"etcd": [others_etcd]}})
    assert "quorra down" in cluster.quorra("up", cluster.study_file, check=False).stderr
    play(cluster, [1])
    cluster.down()
    play(cluster.up(), [2])

    # A further address of the same one may be added. The coordinators restart, as one does that
    # has missed a move.
    before = cluster.leader()["pid"]
    cluster.revise({"server": {"etcd": [others_etcd, others_etcd.replace(":10530", ":10532")]}})
    cluster.up()
    wait_until(lambda: before not in cluster.processes(), "the leader to restart")
    play(cluster, [3])
    assert check_live(cluster) == [0, 1, 2, 3]


def test_plan_prices_the_lockgate_study_without_starting_it(make_cluster):
    runs = {"count": 4000, "concurrency": 300, "command": ["mpirun", "-n", "64", "./solver"]}
    lockgate = {"cells": 8_000_000, "steps": 120, "runs": runs, "server": {"ranks": 48}}
    cluster = make_cluster(lockgate)
    command = [str(QUORRA), "plan", str(cluster.study_file), "--run-time", "300"]

    plan = json.loads(subprocess.check_output([*command, "--json"]))

    assert 2.5e9 < plan["rank_state_bytes"] < 2.7e9
    held = 1.5 * plan["rank_state_bytes"] + plan["rank_staging_bytes"]
    assert held < plan["rank_most_memory_bytes"] < plan["rank_failover_memory_bytes"] < 1.5 * held
    assert plan["flows"] == 300 * 48
    assert plan["rank_bytes_per_s"] == 8_000_000 * 120 * 4 / 48
    assert "expected" in subprocess.check_output(command, text=True)
    assert not cluster.dir.exists()
