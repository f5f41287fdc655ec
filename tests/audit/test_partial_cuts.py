"""A host that only some can reach does not hold up the study."""

import contextlib
import time

import pytest

from audit.lab.scenario import assert_promises_hold
from audit.rig.site import Site
from support.cluster import TIMEOUT_S, wait_until


@pytest.mark.parametrize(
    "ranks, options, fault",
    [
        ("2,2", "", "cut:2:client"),
        ("2,2,2", "replicas=3", "cut:3:client"),
        ("3,1,1", "", "cut:1:client"),
        ("2,2,2", "client_memory=1000", "cut:3:client"),
    ],
    ids=["two_hosts", "three_replicas", "largest_host", "unbuffered"],
)
def test_runs_count_when_solvers_cannot_reach_one_host(
    tmp_path, monkeypatch, ranks, options, fault
):
    monkeypatch.setenv("QUORRA_SPILL_DIR", "/dev/null")
    assert_promises_hold(tmp_path, ranks, options, fault)


def test_runs_count_when_full_packets_from_solvers_reach_only_one_host(tmp_path):
    assert_promises_hold(tmp_path, "2,2,2", "", "narrow_path:2:3")


def test_a_leader_whose_host_drops_full_packets_makes_way(tmp_path):
    assert_promises_hold(tmp_path, "2,2,2", "", "lossy:leader:big:10")


def test_a_leader_that_hears_half_the_voters_makes_way(tmp_path):
    assert_promises_hold(tmp_path, "2,2,2", "", "link_cut_and_leader_lost")


def test_a_leader_that_cannot_call_the_ranks_makes_way(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "", "leader_cannot_call")


def test_a_leader_that_the_launcher_cannot_reach_is_replaced(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "", "leaders_api_is_shut")


def test_a_leader_that_a_python_reader_cannot_reach_is_replaced(site):
    machines = site.three_sharing()
    (leader,) = [node for node in machines[0].nodes("coordinator") if node["state"] == "leader"]
    *others, host = sorted(machines, key=lambda machine: machine.name == leader["host"])
    rule = f"iifname wire tcp dport {leader['url'].rpartition(':')[2]} reject with tcp reset;"
    chain = f"type filter hook input priority 0; {rule}"
    host.shell(f"nft 'table inet shut {{ chain input {{ {chain} }}; }}'")
    assert others[0].manifest() == [0, 1]


def test_a_host_that_only_solvers_hosts_reach_unseats_nobody(site: Site) -> None:
    site.revise(server={"ranks": 4})
    *sound, cut_off = servers = site.add("n01", "n02", "n03", "n04")
    sound[0].must("up", site.file, *site.over(*servers))
    for host in site.add("s01", "s02", "s03"):
        host.must("server", "--host", host.name, "--ranks", 0, "--coordinators", 0, "--etcd", 0)
    assert sound[0].is_replicated()
    before = [machine.processes() for machine in sound]
    with contextlib.ExitStack() as cuts:
        cuts.enter_context(cut_off.wire.deaf_to([machine.wire for machine in sound]))
        for machine in sound:
            cuts.enter_context(machine.wire.deaf_to([cut_off.wire]))
        time.sleep(50)  # a silent host is marked after 30 s
        assert [machine.processes() for machine in sound] == before
        assert sound[0].counts(0)


def test_one_of_two_server_hosts_drains_its_dead_lender(site: Site) -> None:
    site.dir = site.local / "D"
    owner, lender, solvers = site.add("n01", "l01", "s01")
    owner.must("up", site.file, "--host", "n01")
    owner.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host"
    solvers.must(*join, "s01", "--ranks", 0, "--coordinators", 0, "--etcd", 0)
    lender.start("quorra", *join, "l01", "--foreground", "--dir", site.dir)

    def hosts_of(role: str) -> set[str]:
        return {node["host"] for node in owner.status()["nodes"] if node["role"] == role}

    wait_until(lambda: any(rank["host"] == "l01" for rank in owner.nodes("rank")), "its rank")
    assert owner.is_replicated(TIMEOUT_S) and solvers.counts(0, timeout=TIMEOUT_S)
    time.sleep(3)  # for the roster to learn that it votes
    lender.off()
    wait_until(lambda: "l01" not in hosts_of("rank"), "the drain", 1.5 * TIMEOUT_S)
    assert solvers.counts(1, timeout=TIMEOUT_S)
    assert owner.manifest() == [0, 1]
