"""An edit is what its user has changed, whichever host, copy of the file and command brings it."""

import contextlib
import random
import subprocess
import sys
from typing import Any

import meshio
import numpy as np
import pytest

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, private_network, wait_until
from support.given_values import saved
from support.viewer import Viewer

Keys = dict[str, Any]
FIRST: Keys = {"withdrawn": [], "max_attempts": 5, "concurrency": 4, "replicas": 2, "units": "m"}
CHOICES: Keys = {
    "withdrawn": [[], [1], [2], [1, 2]],
    "max_attempts": [5, 6, 7],
    "concurrency": [4, 5, 6],
    "replicas": [1, 2],
    "units": ["m", "ft", "cm"],
}
ONLY_SOLVERS = "--ranks", "0", "--coordinators", "0", "--etcd", "0"


def write(host: Cluster, keys: Keys) -> None:
    host.revise(
        {
            "fields": {"depth": {"keep_values": True, "units": keys["units"]}},
            "weights": {"withdrawn": keys["withdrawn"]},
            "runs": {name: keys[name] for name in ("max_attempts", "concurrency")},
            "server": {"replicas": keys["replicas"], "threads": 1},
        }
    )


def served(host: Cluster) -> Keys:
    status = host.wait_for(lambda status: True, "a leader")
    viewer = Viewer(host, patience=60)
    return {
        "withdrawn": list(quorra.open(host.dir, patience=60).get("withdrawn_run", [])),
        **{name: status["settings"][name] for name in ("max_attempts", "concurrency")},
        "replicas": status["replicas"],
        "units": viewer.json("/v1/study")["fields"][0]["units"],
    }


def start_apart(make_cluster: MakeCluster, count: int) -> dict[str, Cluster]:
    """Each host has its own directory and file. The first has all the nodes."""
    network = private_network()
    hosts = {f"{network}{number + 1}": make_cluster() for number in range(count)}
    (address, first), *others = hosts.items()
    for host in hosts.values():
        write(host, FIRST)
    first.up("--host", address).quorra("invite", first.home / "invitation")
    for address, host in others:
        host.quorra(
            "server", "--invitation", first.home / "invitation", "--host", address, *ONLY_SOLVERS
        )
    return hosts


@pytest.mark.parametrize("seed", range(3))
def test_random_edits_starts_and_stops_leave_what_their_users_meant(
    make_cluster: MakeCluster, seed: int
) -> None:
    choose = random.Random(seed).choice
    hosts = start_apart(make_cluster, 3)
    leader, *others = hosts
    meant, given = dict(FIRST), {address: FIRST for address in hosts}
    lost: dict[str, list[tuple[str, Any]]] = {address: [] for address in hosts}  # since each gave
    for step in range(12):
        event, address = choose(["stop", "boot", "steer", "restart", "", ""]), choose(others)
        if event in ("stop", "boot"):
            hosts[address].quorra("down" if event == "stop" else "boot", "--host", address)
        elif event == "steer":
            meant["concurrency"] = 20 + step
            hosts[leader].quorra("concurrency", 20 + step)
        elif event == "restart":
            hosts[leader].kill_everything()
            hosts[leader].up("--host", leader)

        address, verb = choose(list(hosts)), choose(["up", "up", "reweight"])
        host, last = hosts[address], given[address]
        key = "withdrawn" if verb == "reweight" else choose(list(CHOICES))
        file = last | {key: choose(CHOICES[key])}
        write(host, file)
        host.study_file.write_text(host.study_file.read_text() + choose(["", f"# {step}\n"]))
        words = [verb, str(host.study_file), *(["--host", address] if verb == "up" else [])]
        print(step, event, address, verb, last, file, meant)
        in_study = meant | {"concurrency": meant.get("of_file", FIRST["concurrency"])}
        is_contested = in_study[key] != last[key] or (key, file[key]) in lost[address]
        if file != last and in_study[key] != file[key] and is_contested:
            refused = host.quorra(*words, check=False)
            assert refused.returncode == 2 and key in refused.stderr
            if choose([True, False]):  # its user thinks better of it
                write(host, file := last)
        host.quorra(*words)
        if file != last and file[key] != in_study[key]:
            for values in lost.values():
                values.append((key, in_study[key]))
            meant[key] = file[key]
            if key == "concurrency":
                meant["of_file"] = file[key]
        given[address], lost[address] = file, []
        wait_until(lambda: served(hosts[leader])["replicas"] == meant["replicas"], "the copies")
        assert served(hosts[leader]) == {name: meant[name] for name in FIRST}


def test_an_untouched_file_brings_back_no_edit_whose_end_its_host_missed(
    make_cluster: MakeCluster,
) -> None:
    (here, first), (there, second) = start_apart(make_cluster, 2).items()
    write(second, FIRST | {"concurrency": 6})
    second.up("--host", there)
    first.up("--host", here)
    with first.paused(f"supervisor-{here}"):
        write(second, FIRST)
        second.up("--host", there)
        first.kill_everything()
    assert served(first.up("--host", here)) == FIRST


def test_a_file_that_hosts_share_may_be_given_on_any_of_them(make_cluster: MakeCluster) -> None:
    first, second = start_apart(make_cluster, 2).values()
    for host, withdrawn in (first, [1]), (second, [2]), (first, [1]), (second, []):
        write(first, FIRST | {"withdrawn": withdrawn})
        host.quorra("reweight", first.study_file)
        assert served(first)["withdrawn"] == withdrawn


def test_the_file_with_which_a_host_joined_is_no_edit(make_cluster: MakeCluster) -> None:
    ((address, first),) = start_apart(make_cluster, 1).items()
    for host in first, (second := make_cluster()):
        write(host, FIRST | {"withdrawn": [1]})
    first.up().quorra("invite", invitation := first.home / "invitation")
    second.quorra("server", "--invitation", invitation, "--host", address + "0", *ONLY_SOLVERS)
    write(first, FIRST)
    first.up()
    assert "weights.withdrawn" in second.quorra("reweight", second.study_file).stderr
    assert served(first) == FIRST


def test_an_untouched_mesh_file_does_not_replace_a_corrected_one(make_cluster: MakeCluster) -> None:
    hosts = start_apart(make_cluster, 2)

    def give(address: str, width: int) -> bytes:
        points = [(width * x, y, 0) for x in range(1001) for y in (0.0, 1.0)]
        quads = 2 * np.arange(1000)[:, None] + [0, 2, 3, 1]
        meshio.Mesh(points, [("quad", quads)]).write(hosts[address].home / "mesh.vtu")
        hosts[address].revise({"mesh": {"file": "mesh.vtu"}})
        return (hosts[address].up("--host", address).dir / "fingerprint").read_bytes()

    first, second = hosts
    assert give(first, 1) == give(second, 1) != give(first, 2) == give(second, 1) != give(second, 3)


def test_one_host_may_go_back_and_forth_between_two_files(make_cluster: MakeCluster) -> None:
    cluster, other = make_cluster(), make_cluster()
    write(cluster, FIRST)
    write(other, FIRST | {"withdrawn": [1]})
    cluster.up().quorra("reweight", other.study_file)
    assert served(cluster)["withdrawn"] == [1]
    assert served(cluster.up()) == FIRST


def test_an_extension_takes_the_spare_rows_as_they_now_are(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": 1}})
    (table := cluster.home / "cases.csv").write_text("inflow\n1\n2\n3\n")
    cluster.up()
    table.write_text("inflow\n10\n20\n30\n")
    assert "parameters of run 0" in cluster.quorra("extend", 2, check=False).stderr
    table.write_text("inflow\n1\n20\n30\n")
    cluster.quorra("extend", 2)
    table.write_text("inflow\n1\n20\n300\n")
    cluster.up().quorra("extend", 3)
    runs = Viewer(cluster).json("/v1/runs")["runs"]
    assert [run["parameters"]["inflow"] for run in runs] == [1, 20, 300]


def test_an_extension_of_an_untouched_table_needs_no_other_file(make_cluster: MakeCluster) -> None:
    tables = {"design": {"table": "cases.csv"}, "weights": {"table": "rates.csv", "columns": ["a"]}}
    kept = {"depth": {"keep_values": True}}
    cluster = make_cluster({**tables, "fields": kept, "runs": {"count": 1}})
    (cluster.home / "cases.csv").write_text("inflow;tide\n1;0\n2;0\n")
    (rates := cluster.home / "rates.csv").write_text("a\n0.1\n0.5\n")
    cluster.up()
    rates.unlink()
    cluster.quorra("extend", 2)
    assert cluster.status()["settings"]["run_count"] == 2


SENDS_ITS_ARGUMENT = """
import sys, quorra
with quorra.attach([0]) as run:
    run.send("depth", 0, [float(sys.argv[1])])
"""


def test_an_untouched_command_is_no_change_of_the_model(make_cluster: MakeCluster) -> None:
    network, command = private_network(), [sys.executable, "solver.py"]
    here, there = ("--host", network + "1"), ("--host", network + "2")
    study = {"cells": 1, "steps": 1, "percentiles": [50], "server": {"ranks": 1}}
    first, second = make_cluster(study), make_cluster(study)
    for host in first, second:
        host.revise({"runs": {"count": 1, "command": [*command, "1"]}})
        (host.home / "solver.py").write_text(SENDS_ITS_ARGUMENT)
    first.up(*here).quorra("invite", invitation := first.home / "invitation")
    second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
    first.run(*here)
    first.revise({"runs": {"command": [*command, "2"]}})
    first.run(*here, "--same-model")
    first.quorra("extend", 3)
    second.up(*there).run(*there)
    second.run(*there, "--same-model")
    first.run(*here)
    assert quorra.open(first.dir).depth.values.item() == 2


def test_times_are_labels_until_a_counted_run_has_asked_for_them(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"steps": 2, "time": {"step": 1}}).up()
    for run_id, step in enumerate([60, 600]):
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=run_id) as run:
            for index, time in enumerate(run.times if run_id else np.zeros(2)):
                run.send("depth", index, np.full(1000, float(time)))
        cluster.revise({"time": {"step": step}})
        said = cluster.quorra("up", cluster.study_file, check=not run_id).stderr
    assert "changes the times of depth" in said
    cluster.revise({"time": {"step": 1, "units": "min"}})
    assert quorra.open(cluster.up().dir)["time"].values.tolist() == [0, 1]


def test_a_run_from_before_an_edit_of_the_times_joins_none_from_after(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"steps": 2, "time": {"step": 1}}).up()

    def send_its_times(run: quorra.Run) -> None:
        for index, time in enumerate(run.times):
            run.send("depth", index, np.full(1000, time))

    with pytest.raises(quorra.Refused, match="at other times than run 1"):
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=0) as earlier:
            send_its_times(earlier)
            cluster.revise({"time": {"step": 60}})
            with quorra.attach(np.arange(1000), dir=cluster.up().dir, run=1) as later:
                send_its_times(later)
    assert quorra.open(cluster.dir)["run"].values.tolist() == [1]


def test_no_study_grows_beyond_what_its_clients_can_read(make_cluster: MakeCluster) -> None:
    scenarios = {f"s{number}": {"height": number} for number in range(25)}
    runs = {"count": 25, "extensions": [500_000]}
    cluster = make_cluster(
        {"cells": 2, "steps": 1, "error": 2, "scenarios": scenarios, "runs": runs}
    )
    refused = cluster.up().quorra("extend", 100_000_025, check=False)
    assert "only 100000000 runs" in refused.stderr
    assert cluster.status()["settings"]["run_count"] == 25


def test_the_times_do_not_change_under_the_first_run(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"steps": 2, "time": {"step": 1}}).up()
    with contextlib.suppress(quorra.QuorraError):
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=0) as run:
            for index, time in enumerate(run.times):
                run.send("depth", index, np.full(1000, time))
            cluster.revise({"time": {"step": 60}})
            cluster.quorra("up", cluster.study_file, check=False)
    maps = quorra.open(cluster.dir)
    assert not maps["run"].size or maps["time"].values.tolist() == [0, 1]


def test_rates_that_are_shuffled_and_revised_at_once_need_ids(make_cluster: MakeCluster) -> None:
    weights = {"table": "rates.csv", "columns": ["rate"]}
    kept = {"depth": {"keep_values": True}}
    cluster = make_cluster({"weights": weights, "fields": kept, "runs": {"count": 3}})
    (cluster.home / "rates.csv").write_text("rate\n0.1\n0.2\n0.3\n")
    cluster.up()
    (cluster.home / "rates.csv").write_text("rate\n0.9\n0.2\n0.1\n")
    assert cluster.quorra("reweight", cluster.study_file, check=False).returncode == 2


def test_a_refused_edit_adds_no_rank(make_cluster: MakeCluster) -> None:
    study = make_cluster({"steps": 2, "time": {"step": 1}}).up()
    with quorra.attach(np.arange(1000), dir=study.dir, run=0) as run:
        for step, seconds in enumerate(run.times):
            run.send("depth", step, np.full(1000, seconds))
    study.revise({"time": {"step": 60}, "server": {"ranks": 3}})
    if "changes the times" not in study.quorra("up", study.study_file, check=False).stderr:
        pytest.fail("the edit was not refused")
    assert len(study.nodes("rank")) == 2


@pytest.mark.parametrize("refusal", ["of the model", "after --no-wait"])
def test_no_other_refusal_leaves_an_added_rank(make_cluster: MakeCluster, refusal: str) -> None:
    command = [sys.executable, "solver.py"]
    study = make_cluster({"cells": 1, "steps": 2, "time": {"step": 1}})
    study.revise({"runs": {"count": 1, "command": command}})
    (study.home / "solver.py").write_text(
        "import quorra\nwith quorra.attach([0]) as run:\n"
        "    for step, time in enumerate(run.times): run.send('depth', step, [time])\n"
    )
    study.up().run()
    study.revise({"server": {"ranks": 3}})
    if refusal == "of the model":
        study.revise({"runs": {"command": [*command, "another"]}})
        (study.dir / "launcher/model").unlink()  # as on a host that has launched nothing
        if "--same-model" not in study.quorra("up", study.study_file, check=False).stderr:
            pytest.fail("the edit was not refused")
    else:
        study.revise({"time": {"step": 60}})
        (study.dir / "maps.nc").unlink()  # or the command itself would hear the refusal
        study.up("--no-wait")
        wait_until(lambda: not (study.dir / "definition.proposed").exists(), "a verdict")
        if quorra.open(study.dir)["time"].values.tolist() != [0, 1]:
            pytest.fail("the edit was not refused")
        wait_until(lambda: len(study.nodes("rank")) == 2, "the added rank to drain")
    assert len(study.nodes("rank")) == 2


@pytest.mark.parametrize("key", ["withdrawn", "deleted", "deleted, and saved since"])
def test_repeating_a_stale_file_undoes_no_edit_from_before_the_records(
    make_cluster: MakeCluster, key: str
) -> None:
    (here, first), (there, second) = start_apart(make_cluster, 2).items()
    if key.startswith("deleted"):
        first.study_file.write_text(first.study_file.read_text().replace('"units"', "#"))
    else:
        write(first, FIRST | {key: [1]})
    edited = first.study_file.read_text()
    first.up("--host", here)
    wait_until(lambda: (second.dir / "study.toml").read_text() == edited, "the second's copy")
    first.quorra("down")
    for record in [*first.dir.rglob("*.given"), *second.dir.rglob("*.given")]:
        record.unlink()  # earlier releases kept none
    first.up("--host", here)
    if key.endswith("saved since"):
        second.study_file.touch()

    for _ in range(3):
        refused = second.quorra("up", second.study_file, "--host", there, check=False)
        assert edited.encode() in Viewer(first, token=first.secret).request("/v1/definition")[1]
    assert "add a comment" in refused.stderr
    second.study_file.write_text(second.study_file.read_text() + "# This one is right.\n")
    second.up("--host", there)
    assert served(first) == FIRST


@pytest.mark.parametrize("comment", ["", "# mine\n"], ids=["same text", "own comment"])
def test_a_run_goes_by_an_edit_that_its_stopped_host_has_missed(
    make_cluster: MakeCluster, comment: str
) -> None:
    network, command = private_network(), [sys.executable, "solver.py"]
    here, there = ("--host", network + "1"), ("--host", network + "2")
    study = {"cells": 1, "steps": 1, "percentiles": [50], "server": {"ranks": 1}}
    first, second = make_cluster(study), make_cluster(study)
    for host in first, second:
        host.revise({"runs": {"count": 1, "command": [*command, "1"]}})
        (host.home / "solver.py").write_text(SENDS_ITS_ARGUMENT)
    second.study_file.write_text(second.study_file.read_text() + comment)
    first.up(*here).quorra("invite", invitation := first.home / "invitation")
    second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
    second.quorra("down", *there)
    first.revise({"runs": {"count": 2, "command": [*command, "2"]}})
    first.up(*here).quorra("down", check=False)

    running = second.start_run(*there)
    wait_until(lambda: "Nothing was started" not in first.quorra("boot", *here).stdout, "a boot")
    assert running.wait(TIMEOUT_S) == 0
    maps = saved(second)
    assert maps.run.size == 2 and maps.depth.values.item() == 2


def test_a_view_gives_way_to_a_run_on_another_host(make_cluster: MakeCluster) -> None:
    network = private_network()
    here, there = ("--host", network + "1"), ("--host", network + "2")
    runs = {"count": 1, "command": [sys.executable, "solver.py", "1"]}
    first, second = (make_cluster({"cells": 1, "steps": 1, "runs": runs}) for _ in range(2))
    go = second.home / "go"
    waits = f"import os, time\nwhile not os.path.exists({str(go)!r}): time.sleep(0.1)\n"
    for host in first, second:
        (host.home / "solver.py").write_text(waits + SENDS_ITS_ARGUMENT)
    first.up(*here).quorra("invite", invitation := first.home / "invitation")
    second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
    first.down()

    with subprocess.Popen(first.command("view"), stdout=subprocess.PIPE, text=True) as view:
        try:
            assert view.stdout and any("Ctrl-C" in line for line in view.stdout)
            second.start_run(*there)
            assert view.wait(TIMEOUT_S) == 0 and "being resumed" in view.stdout.read()
        finally:
            view.kill()
