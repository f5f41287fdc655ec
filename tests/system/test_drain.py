"""Once `quorra drain` has returned, the machine can be switched off at no cost to the study."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster, send_signal, wait_until
from support.given_values import one_run
from support.studies import check_live, synthetic_study
from system.test_operations import ENDLESS, expect_progress, private_network

pytestmark = pytest.mark.ordinary


def hosts_without_a_shared_disk(make_cluster, count: int) -> dict[str, Cluster]:
    """Each has two ranks, and a directory of its own."""
    study = synthetic_study(ENDLESS, "--seconds=0.3", changes={"server": {"ranks": 2}})
    net = private_network()
    hosts = {f"{net}{number}": make_cluster(study) for number in range(1, count + 1)}
    first, *others = hosts
    hosts[first].up("--host", first)
    invitation = hosts[first].home / "invitation"
    hosts[first].quorra("invite", invitation)
    for host in others:
        hosts[host].quorra("server", "--invitation", invitation, "--host", host, "--ranks", 2)
    wait_until(lambda: len(hosts[first].nodes("rank")) == 2 * count, "every host to be known")
    hosts[first].wait_until_healthy()
    return hosts


def switch_off(host: Cluster) -> list[int]:
    """Its processes fall silent without closing their connections. Returns their ids."""
    pids = host.processes()
    for pid in pids:
        send_signal(pid, signal.SIGSTOP)
    return pids


@pytest.mark.parametrize("count, from_itself", [(2, True), (3, False), (4, False)])
def test_the_leaders_host_can_be_switched_off_once_it_is_drained(make_cluster, count, from_itself):
    hosts = hosts_without_a_shared_disk(make_cluster, count)
    address = next(iter(hosts.values())).leader()["host"]
    leaving = hosts.pop(address)
    staying = next(iter(hosts.values()))
    staying.start_run()
    manifest = expect_progress(staying, [])

    (leaving if from_itself else staying).quorra("drain", address)
    frozen = switch_off(leaving)
    try:
        status = staying.status()
        assert status["serving"], status["waiting_for"]
        assert staying.node(status["leader"])["host"] != address
        expect_progress(staying, manifest)
        assert staying.status()["runs"]["resubmitted"] == 0
    finally:
        for pid in frozen:
            send_signal(pid, signal.SIGKILL)


def test_a_drain_waits_for_a_rank_that_is_late_to_call_the_leader(make_cluster):
    cluster = make_cluster(synthetic_study(4, changes={"server": {"ranks": 3, "replicas": 1}})).up()
    cluster.wait_until_healthy()
    standby = next(node for node in cluster.nodes("coordinator") if node["state"] == "standby")

    with cluster.paused("rank-2"):
        cluster.wait_for(lambda status: "a current copy" in status["waiting_for"], "a shard to go")
        drain = subprocess.Popen(cluster.command("drain", standby["name"]), env=cluster.environment)
        wait_until(lambda: standby["pid"] not in cluster.processes(), "the standby to stop")
        with pytest.raises(subprocess.TimeoutExpired):
            drain.wait(1)

    assert drain.wait(120) == 0


def test_a_drained_coordinator_stays_away_after_a_restart(make_cluster):
    cluster = make_cluster().up()
    cluster.quorra("drain", "coordinator-1")
    cluster.down()
    assert len(cluster.up().nodes("coordinator")) == 1
    cluster.revise({"server": {"coordinators": 3}})
    assert len(cluster.up().nodes("coordinator")) == 3


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
def test_a_node_drained_by_name_is_no_longer_needed(make_cluster, role):
    hosts = hosts_without_a_shared_disk(make_cluster, 2)
    anywhere = next(iter(hosts.values()))
    node = anywhere.leader() if role == "coordinator" else anywhere.nodes("etcd")[0]
    its_host = hosts.pop(node["host"])
    (other,) = hosts.values()

    other.quorra("drain", node["name"])
    status = other.status()
    assert status["serving"], status["waiting_for"]
    assert status["leader"] != node["name"]
    wait_until(lambda: not its_host.processes(node["name"]), "its process to end")
    assert check_live(other, ENDLESS) == []


@pytest.mark.parametrize("trial", range(4))  # they meet about every other time
def test_drains_at_the_same_time_leave_enough_ranks(make_cluster, trial):
    cluster = make_cluster({"server": {"ranks": 3, "replicas": 2}}).up()
    cluster.wait_until_healthy()
    with cluster.paused("etcd-0"):  # which lines them up, as any failover would
        drains = [subprocess.Popen(cluster.command("drain", rank)) for rank in ("rank-0", "rank-1")]
        time.sleep(1)
    codes = [drain.wait(60) for drain in drains]
    states = [node["state"] for node in cluster.nodes("rank")]
    assert any(codes) and states.count("up") >= 2, states


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
def test_drains_at_the_same_time_leave_a_node_of_each_role(make_cluster, role):
    cluster = make_cluster({"server": {"ranks": 2, "etcd_members": 3}}).up()
    cluster.wait_until_healthy()
    names = [node["name"] for node in cluster.nodes(role)]
    drains = [subprocess.Popen(cluster.command("drain", name)) for name in names]
    assert any([drain.wait(150) for drain in drains])
    cluster.wait_for(lambda status: status["serving"], "the study to serve")


def test_a_study_that_is_up_goes_on_with_fewer_etcd_members(make_cluster):
    cluster = make_cluster({"server": {"etcd_members": 3}}).up()
    cluster.wait_until_healthy()
    members = [Path(f"/proc/{node['pid']}") for node in cluster.nodes("etcd")]
    cluster.revise({"server": {"etcd_members": 1}})
    cluster.up("--no-wait")
    wait_until(lambda: sum(map(Path.exists, members)) <= 1, "two members to stop")
    assert one_run(cluster, 0, 40), cluster.status()["waiting_for"]
