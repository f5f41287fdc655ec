"""Hosts join, die and are drained, and those that are left go on."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from audit.rig.site import only_child
from support.cluster import private_network, wait_until, within
from support.preload import HOLD
from support.studies import synthetic_study


def test_a_fully_replicated_study_can_lose_one_of_three_hosts_that_are_up(site):
    site.revise(server={"ranks": 8})
    n01, n02, n03, _ = machines = site.add("n01", "n02", "n03", "n04")
    n01.must("up", site.file, *site.over(*machines))
    assert n01.counts(0)
    n03.off()
    time.sleep(5)
    assert n01.is_replicated(60)
    n02.off()
    assert n01.counts(1, timeout=50), n01.status()["waiting_for"]


def test_two_batch_jobs_that_join_and_end_in_turn_do_not_stop_the_study(site):
    n01, *lenders = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    for run, lender in enumerate(lenders):
        time.sleep(35 * run)  # the first has long been silent
        words = ("server", "--dir", site.dir, "--host", lender.name, "--foreground")
        job = lender.start("quorra", *words)
        wait_until(lambda: lender.name in [r["host"] for r in n01.nodes("rank")], "its rank", 30)
        time.sleep(3)
        assert n01.is_replicated() and n01.counts(run)
        os.kill(only_child(job), signal.SIGTERM)  # the job's time is up
        job.wait()
    assert n01.counts(2, timeout=50), n01.status()["waiting_for"]


def test_a_drain_does_not_hand_etcd_to_a_dead_host(site):
    n01, n02, n03 = site.three_sharing(ranks=6)
    n02.off()
    time.sleep(6)
    assert n03.is_replicated()
    n03.quorra("drain", "n01", timeout=80)  # it may refuse
    assert n03.counts(2, timeout=15), n03.status()["waiting_for"]


def test_dead_hosts_can_be_drained_while_the_study_waits_for_etcd(site):
    n01, n02, n03 = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    for machine in n02, n03:
        machine.must("server", "--host", machine.name)
    time.sleep(3)
    assert n01.is_replicated() and n01.counts(0)
    n02.off()
    time.sleep(6)
    assert n01.is_replicated() and n01.counts(1)
    n03.off()
    time.sleep(3)
    n01.must("drain", "n02", "n03", timeout=80)
    assert n01.counts(2)


def test_a_drain_that_leaves_too_few_live_ranks_does_not_wait_in_silence(site):
    n01, _, n03 = site.three_sharing()
    n03.off()
    time.sleep(6)
    assert n01.is_replicated()
    done = n01.quorra("drain", "rank-1", timeout=70)
    assert done.returncode == 2 and "Bring back rank-2" in done.stderr, done.stderr


def test_a_drain_waits_for_etcd_itself_to_stop(make_faulty_cluster, faults):
    first, second = (make_faulty_cluster(synthetic_study(8)) for _ in range(2))
    net, invitation = private_network(), first.home / "invitation"
    first.up("--host", net + "1").quorra("invite", invitation)
    second.quorra("server", "--invitation", invitation, "--host", net + "2", "--ranks", 2)
    first.wait_until_healthy()
    [member] = first.nodes("etcd")

    with faults.during("kill", HOLD, "node_etcd", "none"):  # its manager is slow to end it
        result = second.quorra("drain", member["name"], check=False)
        alive = Path("/proc", str(member["pid"])).exists()

    assert result.returncode == 0, result.stderr
    assert not alive, f"{result.stdout} But that etcd still serves."


@pytest.mark.parametrize("slow_call", ["getlk", "kill"])
def test_down_waits_for_a_host_that_has_just_joined(make_faulty_cluster, faults, slow_call):
    study = synthetic_study(8, changes={"server": {"ranks": 3}})
    first, second, third = hosts = [make_faulty_cluster(study) for _ in range(3)]
    net, invitation = private_network(), first.home / "invitation"
    first.up("--host", net + "1", "--ranks", 1, "--no-wait")
    first.quorra("invite", invitation)
    second.quorra("server", "--invitation", invitation, "--host", net + "2", "--no-wait")
    time.sleep(3)

    # The first host is slow to store the third's address.
    address = f"{first.dir}/roster/supervisor-{net}3.presence"
    faults.begin("rename", HOLD, "node_supervisor", address)
    third.quorra("server", "--invitation", invitation, "--host", net + "3", "--no-wait")
    time.sleep(2)
    down = subprocess.Popen(first.command("down"), stderr=subprocess.PIPE, text=True)
    time.sleep(0.5)
    faults.end()
    time.sleep(0.1)
    path = f"{third.dir}/locks/" if slow_call == "getlk" else "none"
    with faults.during(slow_call, HOLD, f"--name_supervisor-{net}3", path):  # it is slow to stop
        time.sleep(8)
    complaint = down.communicate(timeout=60)[1]

    wait_until(lambda: not any(host.processes() for host in hosts), "every host to stop", 30)
    assert down.returncode == 0, complaint


def test_one_replica_on_three_hosts_is_not_called_fully_replicated(site):
    site.revise(server={"replicas": 1})
    n01, _, _ = site.three_sharing()
    wait_until(lambda: n01.status()["settled"], "it to settle")
    status = n01.status()
    assert not status["fully_replicated"] and "server.replicas" in status["weakness"]


def test_a_host_that_joins_brings_no_member_to_a_dead_one(site):
    n01, *others = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    for machine in others:
        machine.must("server", "--host", machine.name, "--ranks", 0)
        machine.off()
    assert n01.counts(0), n01.status()["waiting_for"]


@pytest.mark.parametrize("how", ["in turn", "together", "with every process"])
def test_batch_jobs_that_lend_ranks_at_the_same_time_may_end(site, how):
    n01, *lenders = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    jobs = [
        lender.start("quorra", "server", "--dir", site.dir, "--host", lender.name, "--foreground")
        for lender in lenders
    ]
    wait_until(lambda: len(n01.nodes("rank")) == 4, "their ranks")
    assert n01.is_replicated() and n01.counts(0)

    for lender, job in zip(lenders, jobs):
        if how == "with every process":  # as a batch system signals a job
            lender.call("kill", *lender.processes().values())
        os.kill(only_child(job), signal.SIGTERM)
        if how != "together":
            job.wait()
    for lender, job in zip(lenders, jobs):
        job.wait()
        lender.off()
    assert n01.counts(1, timeout=50), n01.status()["waiting_for"]


def test_hosts_that_bring_only_ranks_outlive_the_first(site):
    n01, n02, n03 = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01", "--ranks", 0, "--no-wait")
    for machine in n02, n03:
        machine.must(
            "server", "--host", machine.name, "--coordinators", 0, "--etcd", 0, "--no-wait"
        )
    assert n01.counts(0) and n01.is_replicated(20), n01.status()["weakness"]
    n01.off()
    assert n02.counts(1), n02.status()["waiting_for"]


def lend(site, machine, *options):
    words = ("server", "--dir", site.dir, "--host", machine.name, "--foreground", *options)
    return machine.start("quorra", *words, stderr=subprocess.PIPE, text=True)


def stop_drain(job):
    """Freezes the `quorra drain` that the job has started, if there is one."""
    server = only_child(job)
    for child in Path(f"/proc/{server}/task/{server}/children").read_text().split():
        with contextlib.suppress(OSError):
            if "drain" in Path("/proc", child, "cmdline").read_text().split("\0"):
                os.kill(int(child), signal.SIGSTOP)
                return True
    return False


def test_a_batch_job_that_is_killed_is_drained_by_the_host_that_stays(site):
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    lend(site, n02)
    wait_until(lambda: len(n01.nodes("rank")) == 3, "its rank")
    assert n01.is_replicated() and n01.counts(0)
    n02.off()
    assert n01.counts(1, timeout=90), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1]


def test_a_batch_job_that_is_suspended_is_drained_by_the_host_that_stays(site):
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    lend(site, n02, "--ranks", 2)
    wait_until(lambda: len(n01.nodes("rank")) == 4, "its ranks")
    assert n01.is_replicated() and n01.counts(0)
    job = " ".join(n02.processes().values())
    n02.shell(f"kill -STOP {job}")
    assert n01.counts(1, timeout=150), n01.status()["waiting_for"]
    n02.call("kill", "-CONT", *job.split())  # unless its command has ended them already
    wait_until(lambda: not n02.processes(), "its nodes to stop")
    assert n01.counts(2, timeout=60) and n01.manifest() == [0, 1, 2]


def test_suspended_batch_jobs_are_drained_though_they_are_most_of_the_hosts(site):
    """Their votes are needed, and they alone hold some shards."""
    n01, *lenders = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    lend(site, lenders[0], "--ranks", 2)
    lend(site, lenders[1], "--ranks", 2, "--data-dir", site.home / "data")
    wait_until(lambda: (len(n01.nodes("rank")), len(n01.nodes("etcd"))) == (6, 3), "their nodes")
    assert n01.is_replicated() and n01.counts(0)
    nodes = [lender.processes().values() for lender in lenders]
    for lender, pids in zip(lenders, nodes):
        lender.shell(f"kill -STOP {' '.join(pids)}")

    assert n01.counts(1, timeout=150), n01.status()["waiting_for"]

    assert "Nothing was drained" not in (site.dir / "logs/supervisor-n01.log").read_text()
    for lender, pids in zip(lenders, nodes):
        lender.call("kill", "-CONT", *pids)
    assert n01.counts(2, timeout=60) and n01.manifest() == [0, 1, 2]


@pytest.mark.parametrize("at", [".duty", "coordinator-n02-0.duty"])
def test_a_batch_job_that_is_killed_as_it_drains_comes_back_with_its_ranks(site, faults, at):
    site.environment |= faults.environment
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    job = lend(site, n02, "--ranks", 2)
    wait_until(lambda: len(n01.nodes("rank")) == 4, "its ranks")
    assert n01.is_replicated()

    with faults.during("rename", HOLD, "quorra_drain", at):
        os.kill(only_child(job), signal.SIGTERM)
        wait_until(faults.struck, "its drain")
        assert stop_drain(job)
    wait_until(
        lambda: sum(node["role"] == "rank" for node in n01.status()["nodes"]) == 2,
        "its ranks to retire",
    )
    n02.off()
    n02.on()
    lend(site, n02, "--ranks", 2)

    def states() -> list[str]:
        return [rank["state"] for rank in n01.nodes("rank") if rank["host"] == "n02"]

    wait_until(lambda: states() == ["up", "up"] and n01.is_replicated(1), "two ranks again", 40)


def test_a_batch_job_stops_draining_when_its_heirs_leave_too(site):
    site.revise(server={"ranks": 3})
    n01, *lenders = site.add("n01", "n02", "n03", "n04")
    n01.must("up", site.file, "--host", "n01", "--ranks", 0, "--no-wait")
    first, *others = [lend(site, lender) for lender in lenders]
    assert n01.counts(0) and n01.is_replicated()

    os.kill(only_child(first), signal.SIGTERM)
    assert any(line.startswith("Draining") for line in first.stderr)
    wait_until(lambda: stop_drain(first), "its drain to start")
    for job in others:
        os.kill(only_child(job), signal.SIGTERM)
    first.wait(45)


@pytest.mark.parametrize("commands", [["n02 n03"], ["n02", "n03"]], ids=["at once", "in turn"])
def test_two_of_three_hosts_that_die_together_can_be_drained(site, commands):
    n01, n02, n03 = site.three_sharing(ranks=4)
    assert n01.is_replicated()
    n02.off()
    n03.off()
    for hosts in commands:
        n01.must("drain", *hosts.split(), timeout=80)
    assert n01.counts(2) and n01.manifest() == [0, 1, 2]


@pytest.mark.parametrize("directory", ["shared", "apart"])
def test_a_drain_from_a_host_that_is_cut_off_does_no_lasting_harm(site, directory):
    n01, n02, n03 = site.three_sharing() if directory == "shared" else site.three_apart()
    n01.must("server", "--host", "n01", "--ranks", 1)
    n01.plug("down")
    assert not n01.accepts("drain", "n02", "n03", timeout=20)
    n01.plug("up")

    def is_whole() -> bool:
        hosts = ({node["host"] for node in n01.nodes(role)} for role in ("rank", "etcd"))
        return all(len(each) == 3 for each in hosts) and n01.is_replicated(1)

    wait_until(is_whole, "each host to have its servers", 40)
    assert n03.counts(2) and n02.manifest() == [0, 1, 2]


def test_two_hosts_that_are_cut_apart_do_not_both_go_on(site):
    site.dir = site.local / "D"
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    n01.must("invite", "invitation")
    words = ("server", "--invitation", "invitation", "--host", "n02", "--ranks", 2)
    n02.start("quorra", *words, "--dir", site.dir, "--foreground")
    wait_until(lambda: len(n01.nodes("rank")) == 4, "its ranks")
    assert n01.is_replicated() and n01.counts(0)

    n01.plug("down")  # it looks dead, so the operator does what operations.md says
    n02.quorra("drain", "n01", timeout=90)
    counted = [0] + [1] * n02.counts(1, timeout=20) + [2] * n01.counts(2, timeout=60)
    n01.plug("up")
    time.sleep(10)

    assert within(30, lambda: n02.status().get("serving")), n02.status()["waiting_for"]
    assert n02.manifest() == counted


def test_the_nodes_of_drained_hosts_can_be_deleted_though_another_had_borrowed_them(site):
    site.revise(server={"ranks": 6})
    n01, n02, n03 = site.three_sharing(ranks=6)
    assert n01.is_replicated()
    theirs = [node["dir"] for node in n01.nodes("rank") if node["host"] != "n01"]
    for machine in n01, n02, n03:  # a power cut, from which only n01 returns
        machine.off()
    n01.on()
    n01.must("up", site.file, timeout=90)
    n01.must("drain", "n02", "n03", timeout=120)
    n01.quorra("down")
    for folder in theirs:
        shutil.rmtree(folder)
    n01.must("up", site.file, "--timeout", 20, timeout=60)
    assert n01.manifest() == [0, 1]


def test_drains_on_hosts_with_their_own_directories_leave_a_member_of_etcd(site, faults):
    site.environment |= faults.environment
    machines = site.three_apart()
    only_solvers = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    site.add("n04")[0].must("server", "--invitation", "invitation", "--host", "n04", *only_solvers)
    wait_until(lambda: len(machines[0].nodes("etcd")) == 3, "three of them")
    names = {node["host"]: node["name"] for node in machines[0].nodes("etcd")}
    with faults.during("rename", HOLD, "quorra_drain", "/roster/etcd-"):
        drains = [
            one.start("quorra", "drain", names[one.name], "--dir", site.dir) for one in machines
        ]
        wait_until(lambda: faults.struck() == 3, "each to have counted on the others")
    codes = [drain.wait(150) for drain in drains]
    assert machines[0].counts(2), codes
    assert not list(machines[0].disk.glob("D/roster/etcd-n04-*"))


def test_a_dead_rank_is_not_replaced_on_the_last_host_while_another_reboots(site):
    n01, n02, n03 = site.three_apart()
    n01.must("server", "--host", "n01", "--ranks", 1)
    n02.must("down", "--host", "n02")
    n03.off()
    refused = n01.quorra("server", "--host", "n01", "--replace", "rank-n03-0")
    assert "would leave every copy on n01" in refused.stderr
    n02.must("boot", "--host", "n02")
    n01.must("server", "--host", "n01", "--replace", "rank-n03-0", timeout=90)
    assert n01.counts(2, timeout=60)
