"""A study's file is edited. No counted run's parameters change, and no refusal leaves a mark."""

import socket
import subprocess
import sys
import time

import pytest
import xarray

from audit.rig.site import ECHO
from support.cluster import wait_until, within
from support.studies import Ensemble, check_file, play, synthetic_study

TRUE = {0: 1, 1: 2, 2: 30, 3: 40}
ONLY_SOLVERS = "--invitation", "invitation", "--ranks", 0, "--coordinators", 0, "--etcd", 0
SET_A_KEY = r"""sed -i '/^\["runs"\]/a max_attempts = 9'"""
FILE = """
import sys, xarray
maps = xarray.open_dataset(sys.argv[1])
print(dict(sorted(zip(maps["run"].values.tolist(), maps["parameter_inflow"].values.tolist()))))
"""


def edit_without_n04(site, grown_by="count"):
    """Hosts have their own directories. n04, which only runs solvers, is off for the edit."""
    (site.home / "echo.py").write_text(ECHO)
    site.table(1, 2, 3, 4)
    runs = {"count": 2, "command": [sys.executable, "echo.py", "{inflow}"]}
    site.revise(design={"table": "cases.csv"}, runs=runs)
    n01, n02, n03 = site.three_apart()
    n04, n05 = site.add("n04", "n05")
    for machine in n05, n04:
        machine.must("server", "--host", machine.name, *ONLY_SOLVERS)
    n04.shell(f"cp study.toml cases.csv echo.py {site.local}")  # its own copy of the project
    n04.off()

    n01.quorra("down")
    site.table(1, 2, 30, 40)  # spare rows, while the study is stopped
    if grown_by == "count":
        site.revise(runs={"count": 4})
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03, n05:
        machine.must("boot", "--host", machine.name)
    if grown_by == "count":
        n01.must("run", site.file, timeout=90)
    else:
        assert n01.is_replicated()
        n01.must("extend", 4)
        assert n01.counts(2, 3)
    assert n01.inflows() == TRUE
    return n01, n02, n03, n04, n05


@pytest.mark.parametrize(
    "on_n04, grown_by",
    [("reader", "count"), ("old_file", "count"), ("edited", "count"), ("edited", "extend")],
)
def test_a_host_that_missed_an_edit_changes_no_counted_runs_parameters(site, on_n04, grown_by):
    n01, n02, n03, n04, n05 = edit_without_n04(site, grown_by)
    for machine in n01, n02, n03, n05:  # a power cut
        machine.off()
    for machine in site.machines:
        machine.on()
    own = site.local / "study.toml"
    if on_n04 == "reader":
        n05.must("boot", "--host", "n05")
        command = n04.start("quorra", "runs", "--dir", site.dir)
    else:
        if on_n04 == "edited":
            n04.shell(f"{SET_A_KEY} {own}")
        command = n04.start("quorra", "run", own, "--dir", site.dir)
    wait_until(lambda: n04.processes() or command.poll() is not None, "n04 to start")
    for machine in n01, n02, n03, n04, n05:
        machine.must("boot", "--host", machine.name)
    assert command.wait(90) == (2 if on_n04 == "edited" else 0)
    written = n04.call(sys.executable, "-c", FILE, site.dir / "maps.nc").stdout.strip()
    assert written in ("", str(TRUE)), "maps.nc on n04"
    if not n01.processes():
        n01.must("server", "--host", "n01", "--no-wait")
        for machine in n02, n03:
            machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    assert n01.inflows() == TRUE


def test_an_export_on_a_host_that_missed_an_edit_has_the_new_rows(site):
    n04 = edit_without_n04(site)[3]
    n04.on()
    n04.must("export", timeout=90)
    assert n04.call(sys.executable, "-c", FILE, site.dir / "maps.nc").stdout.strip() == str(TRUE)


def signal_supervisors(machines, signal):
    for machine in machines:
        pid = next(pid for name, pid in machine.processes().items() if "supervisor" in name)
        machine.shell(f"kill -{signal} {pid}")


def test_a_stale_edit_does_not_win_while_the_supervisors_are_paused(site):
    n01, n02, n03, n04, n05 = edit_without_n04(site)
    signal_supervisors([n01, n02, n03, n05], "STOP")
    n04.on()
    own = site.local / "study.toml"
    n04.shell(f"{SET_A_KEY} {own}")
    refused = n04.quorra("up", own, timeout=70)
    signal_supervisors([n01, n02, n03, n05], "CONT")
    assert refused.returncode == 2
    time.sleep(8)  # for the hosts to exchange their texts
    assert n01.inflows() == TRUE


def test_a_stale_export_has_no_old_rows_while_the_supervisors_are_paused(site):
    n01, n02, n03, n04, n05 = edit_without_n04(site)
    signal_supervisors([n01, n02, n03, n05], "STOP")
    n04.on()
    n04.must("export", timeout=70)
    signal_supervisors([n01, n02, n03, n05], "CONT")
    assert n04.call(sys.executable, "-c", FILE, site.dir / "maps.nc").stdout.strip() == str(TRUE)


def test_the_ledgers_table_is_served_though_every_host_has_an_older_one(make_cluster):
    cluster = make_cluster(synthetic_study(2))
    table = cluster.home / "cases.csv"
    table.write_text("inflow\n1\n2\n3\n4\n")
    cluster.revise({"design": {"table": "cases.csv"}})
    cluster.up().down()
    texts = ["definition", "spare/definition", "roster/revision.presence", "design.csv"]
    old = {name: (cluster.dir / name).read_bytes() for name in texts}
    table.write_text("inflow\n1\n2\n30\n40\n")
    cluster.revise({"runs": {"count": 4}})
    cluster.up().down()
    for name, contents in old.items():  # as if every host that had the edit had been lost
        (cluster.dir / name).write_bytes(contents)
    table.write_text("inflow\n1\n2\n3\n4\n")
    cluster.revise({"runs": {"count": 2}})
    cluster.up("--no-wait").wait_until_healthy()
    assert cluster.quorra("runs").stdout.split()[-1] == "40"
    play(cluster, [3])
    cluster.quorra("export")
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps["parameter_inflow"].values.tolist() == [40]
    table.write_text("inflow\n1\n2\n30\n40\n")
    cluster.revise({"runs": {"count": 4}})
    cluster.up()
    assert cluster.quorra("runs").stdout.split()[-1] == "40"


def test_rows_that_a_failed_start_never_gave_to_the_ledger_can_be_corrected(make_cluster):
    cluster = make_cluster(synthetic_study(2))
    table = cluster.home / "cases.csv"
    table.write_text("inflow\n1\n2\n")
    cluster.revise({"design": {"table": "cases.csv"}})
    cluster.up().down()
    table.write_text("inflow\n1\n2\n3\n4\n")
    cluster.revise({"runs": {"count": 4}})
    with socket.create_server(("127.0.0.1", 0)) as nobody:
        cluster.revise({"server": {"etcd": [f"http://127.0.0.1:{nobody.getsockname()[1]}"]}})
        assert cluster.quorra("up", cluster.study_file, "--timeout", 1, check=False).returncode
    assert (cluster.dir / "design.csv").read_text() == table.read_text()
    cluster.revise({"server": {"etcd": []}})
    table.write_text("inflow\n1\n2\n30\n40\n")
    cluster.up().down()
    table.write_text("inflow\n1\n2\n3\n4\n")
    assert "run 2" in cluster.quorra("up", cluster.study_file, check=False).stderr
    assert cluster.quorra("runs").stdout.split()[-1] == "40"


@pytest.mark.parametrize("waits", [True, False])
def test_a_count_that_is_refused_can_be_lowered_again(site, waits):
    site.revise(cells=100_000, steps=1, fields={"depth": {"keep_values": True}}, runs={"count": 4})
    n01, n02 = site.add("n01", "n02")
    n02.shell(f"mount -t tmpfs -o size=200m none {site.local}")  # n02 has the smaller disk
    hosts = *site.over(n01, n02), *site.data
    n01.must("up", site.file, *hosts)
    n01.must("down")
    site.revise(runs={"count": 700})  # 280 MB on each
    if not waits:
        n01.must("up", site.file, *hosts, "--no-wait")
    assert not n01.accepts("up", site.file, *hosts)
    site.revise(runs={"count": 20})  # "Ask for fewer"
    n01.must("up", site.file, *hosts)
    site.revise(runs={"count": 19})
    assert not n01.accepts("up", site.file, *hosts)


def test_a_count_that_is_refused_leaves_the_study_as_it_was(make_cluster, mount, tmp_path):
    fields = {"depth": {"keep_values": True}}
    cluster = make_cluster({"cells": 20_000, "steps": 1, "fields": fields, "runs": {"count": 4}})
    cluster.up("--data-dir", mount(tmp_path / "small", 300e6))
    play(cluster, [0], Ensemble("lognormal", cells=20_000, steps=1, seed=5))
    cluster.down()
    before = (cluster.dir / "definition").read_bytes()
    cluster.revise({"runs": {"count": 3000}})
    # --data-dir is only for new nodes, but the start looks at that disk and not at the ranks'.
    elsewhere = "--data-dir", tmp_path / "large"
    refused = cluster.quorra("up", cluster.study_file, *elsewhere, check=False)
    assert "cannot grow" in refused.stderr
    cluster.down()
    cluster.quorra("export")
    assert (cluster.dir / "definition").read_bytes() == before


def test_a_study_whose_data_went_back_is_run_to_its_count(make_cluster):
    cluster = make_cluster(synthetic_study(4))
    data = "--data-dir", cluster.home / "data"
    cluster.run(*data)
    subprocess.run("cp -a data snapshot", shell=True, check=True, cwd=cluster.home)
    cluster.revise({"runs": {"count": 8}})
    cluster.run(*data)
    subprocess.run("rm -r data; cp -a snapshot data", shell=True, check=True, cwd=cluster.home)
    cluster.quorra("restore")
    cluster.run(*data)
    assert len(check_file(cluster, 4)) == 8


def test_quorra_concurrency_survives_a_restart_though_the_founding_did_not_wait(make_cluster):
    cluster = make_cluster(synthetic_study(4)).up("--no-wait")
    cluster.wait_until_healthy()
    cluster.quorra("concurrency", 1)
    cluster.down()
    assert cluster.up().status()["settings"]["concurrency"] == 1


def test_a_start_that_does_not_wait_applies_the_edited_file(make_cluster):
    cluster = make_cluster(synthetic_study(4)).up()
    cluster.down()
    cluster.revise({"runs": {"count": 8, "concurrency": 2}})
    cluster.up("--no-wait").wait_until_healthy()
    edited = {"run_count": 8, "concurrency": 2}.items()
    cluster.wait_for(lambda status: edited <= (status["settings"] or {}).items(), "the settings")


def test_a_command_after_a_start_that_did_not_wait_stands(make_cluster):
    cluster = make_cluster(synthetic_study(4, changes={"server": {"ranks": 4}})).up()
    cluster.down()
    cluster.revise({"runs": {"count": 8, "concurrency": 50}})
    cluster.up("--no-wait")
    cluster.quorra("concurrency", 1)
    cluster.wait_for(lambda status: (status["settings"] or {}).get("run_count") == 8, "the edit")
    assert cluster.status()["settings"]["concurrency"] == 1


def test_a_table_and_its_count_grow_together_on_a_host_that_does_not_lead(site):
    site.table(1, 2)
    site.revise(design={"table": "cases.csv"}, runs={"count": 2})
    machines = site.three_apart()
    leader = machines[0].status()["leader"]
    here = next(machine for machine in machines if leader not in machine.processes())
    for count in range(3, 7):
        site.table(*range(1, count + 1))
        site.revise(runs={"count": count})
        here.must("up", site.file)


def test_a_leader_that_missed_an_edit_changes_no_setting(site):
    n01, n02, n03 = site.three_apart()
    n03.off()
    time.sleep(6)
    site.revise(runs={"max_attempts": 9, "concurrency": 7})
    n01.must("up", site.file)
    n01.must("concurrency", 1)
    signal_supervisors([n01, n02], "STOP")
    n03.on()
    n03.must("boot", "--host", "n03")
    time.sleep(8)
    held = [(m, p) for m in (n01, n02) for n, p in m.processes().items() if "coordinator" in n]
    for signal, seconds in ("STOP", 8), ("CONT", 14):  # so that n03 leads
        for machine, pid in held:
            machine.shell(f"kill -{signal} {pid}")
        time.sleep(seconds)
    during = n01.status()
    assert "n03" in during["leader"]
    signal_supervisors([n01, n02], "CONT")
    time.sleep(10)
    seen = [
        (s["settings"]["concurrency"], s["settings"]["max_attempts"])
        for s in (during, n01.status())
    ]
    assert seen == [(1, 9), (1, 9)]


def test_a_leader_that_missed_a_rise_of_replicas_makes_way(site):
    site.dir = site.local / "D"
    site.revise(server={"ranks": 3, "replicas": 1})
    n01, n02, n03 = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01", "--ranks", 1, "--no-wait")
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02", "--no-wait")
    n03.must("server", "--invitation", "invitation", "--host", "n03")
    assert n01.counts(0, 1)
    n01.must("invite", "invitation")
    leaders = wait_until(
        lambda: [n for n in n01.nodes("coordinator") if n["state"] == "leader"], "a leader"
    )
    host = leaders[0]["host"]
    (stale,) = (machine for machine in machines if machine.name == host)
    informed, emptied = (machine for machine in machines if machine is not stale)
    signal_supervisors([stale], "STOP")
    site.revise(server={"replicas": 2})
    informed.must("up", site.file, "--no-wait")
    wait_until(lambda: informed.status().get("replicas") == 2, "another leader", 25)
    signal_supervisors([stale], "CONT")
    assert informed.is_replicated()

    # Its invitation is from before the edit.
    emptied.off()
    emptied.on()
    emptied.shell(f"rm -r {site.dir}")
    emptied.must("boot", "--host", emptied.name, "--invitation", "invitation")
    assert informed.counts(2) and informed.manifest() == [0, 1, 2]


def test_a_start_on_a_host_that_missed_an_edit_changes_no_setting(site):
    n01, n02, n03 = site.three_apart()
    old = site.file.read_text()
    n03.must("down", "--host", "n03")
    site.revise(runs={"max_attempts": 9, "concurrency": 7})
    n01.must("up", site.file)
    n01.must("concurrency", 1)
    signal_supervisors([n01, n02], "STOP")

    site.file.write_text(old)
    n03.must("up", site.file, "--host", "n03")

    settings = n01.status()["settings"]
    assert (settings["concurrency"], settings["max_attempts"]) == (1, 9)


def hosts_of_ranks(machine):
    return {node["name"]: node["host"] for node in machine.nodes("rank")}


def test_a_host_that_missed_more_ranks_does_not_make_them_again(site):
    n01, n02, n03 = site.three_apart()
    n03.must("down", "--host", "n03")
    for machine, ranks in (n01, 4), (n02, 5):
        site.revise(server={"ranks": ranks})
        machine.must("up", site.file, "--host", machine.name)
    assert n01.is_replicated() and n01.counts(2, 3)
    before = hosts_of_ranks(n01)
    stop = n01.quorra("down")
    assert stop.returncode == 1 and "n03 could not be told" in stop.stderr

    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    assert n01.counts(4, timeout=45), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1, 2, 3, 4]
    wait_until(lambda: before.items() <= hosts_of_ranks(n01).items(), "each rank on its host", 30)


def test_a_stale_edit_that_is_refused_drains_no_rank(site):
    n01, n02, n03 = site.three_apart()
    stale = site.home / "stale.toml"
    n03.shell(f"cp {site.file} {stale} && {SET_A_KEY} {stale}")
    n03.must("down", "--host", "n03")
    site.revise(server={"ranks": 5})
    n01.must("up", site.file)
    before = hosts_of_ranks(n01)
    n01.quorra("down")

    n01.must("up", site.file, "--no-wait")
    command = n03.start("quorra", "up", stale, "--dir", site.dir, "--host", "n03")
    wait_until(n03.processes, "n03 to start, while there is no leader to ask")
    n02.must("boot", "--host", "n02")
    assert command.wait(90) == 2

    n01.must("up", site.file)
    assert not within(5, lambda: before.keys() - hosts_of_ranks(n01).keys())


def test_a_host_that_missed_a_drain_leaves_no_rank_waiting_to_leave(site):
    n01, n02, n03 = site.three_apart()
    site.revise(server={"ranks": 4})
    n01.must("up", site.file, "--host", "n01")
    n03.must("down", "--host", "n03")
    n01.must("drain", "rank-0")
    n01.quorra("down")

    site.revise(server={"ranks": 2})
    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    wait_until(lambda: len(hosts_of_ranks(n01)) == 2, "one rank to leave", 60)
    assert n01.is_replicated() and n01.counts(2)
    for machine in n01, n03:
        assert "still waiting" not in machine.quorra("up", site.file, "--host", machine.name).stderr


def test_a_drained_coordinator_stays_away_when_its_host_is_listed_again(site):
    n01, *_ = machines = site.three_sharing()
    (drained,) = (node for node in n01.nodes("coordinator") if node["host"] == "n02")
    n01.must("drain", drained["name"])
    n01.must("down")
    n01.must("up", site.file, *site.over(*machines))
    assert sorted(node["host"] for node in n01.nodes("coordinator")) == ["n01", "n03"]
