"""The parameters that are reported for a run are those that its solver got."""

import signal
import subprocess
import sys
from errno import EDQUOT
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from audit.rig.site import ECHO
from support import studies
from support.cluster import ROOT, Cluster, MakeCluster, send_signal, wait_until
from support.given_values import (
    SERVER,
    WAITING_ECHO,
    csv,
    echo_study,
    play_ids,
    send_runs,
    write_table,
)
from support.viewer import Viewer


def refusal_of_up(cluster: Cluster) -> str:
    refused = cluster.quorra("up", cluster.study_file, check=False)
    assert refused.returncode == 2, refused.stderr
    return refused.stderr


def assert_parameters_are_what_the_solvers_got(cluster: Cluster) -> None:
    with quorra.open(cluster.dir) as maps:
        assert maps.parameter_inflow.values.tolist() == maps.depth_values[:, 0, 0].values.tolist()


def test_parameters_of_runs_added_by_extend_never_change(
    make_cluster: MakeCluster,
) -> None:
    cluster = echo_study(make_cluster, [1, 2, 3, 4])
    (wait := cluster.home.with_name("wait")).touch()  # outside the project, since it is no input
    (cluster.home / "solver.py").write_text(WAITING_ECHO.replace("__file__", repr(str(wait))))
    running = cluster.start_run()
    cluster.wait_for(lambda status: status["runs"]["running"] == 2, "both runs")
    cluster.quorra("extend", 4)
    wait.unlink()
    assert running.wait(60) == 0
    assert_parameters_are_what_the_solvers_got(cluster)

    write_table(cluster, [1, 2, 30, 40, 50])
    cluster.revise({"runs": {"count": 5}})
    cluster.run(check=False)
    assert_parameters_are_what_the_solvers_got(cluster)


@pytest.mark.parametrize(
    "how",
    [
        "control_count",
        "extend",
    ],
)
def test_counted_runs_keep_their_parameters_after_extend(make_cluster, how):
    changes: dict[str, Any] = {
        "cells": 16,
        "steps": 1,
        "design": {"table": "cases.csv"},
        "server": SERVER,
    }
    cluster = make_cluster({**changes, "runs": {"count": 4}})
    used = np.arange(100.0, 108.0)
    (cluster.home / "cases.csv").write_text(csv({"inflow": used}))
    cluster.up()
    if how == "extend":
        cluster.quorra("extend", 8)
    else:
        cluster.revise({"runs": {"count": 8}})
        cluster.up()
    send_runs(cluster, np.outer(used, np.ones(16)))
    cluster.down()

    (cluster.home / "cases.csv").write_text(csv({"inflow": [*used[:4], *range(900, 908)]}))
    cluster.revise({"runs": {"count": 12}})
    assert "changes the parameters of run 4" in refusal_of_up(cluster)


ECHO_SOLVER = [sys.executable, "-c", ECHO, "{inflow}"]


def test_the_rows_of_runs_added_by_extend_cannot_be_changed(site):
    site.table(1, 2, 3, 4)
    runs = {"count": 2, "command": ECHO_SOLVER}
    site.revise(design={"table": "cases.csv"}, runs=runs)
    (n01,) = site.add("n01")
    n01.must("up", site.file)
    n01.must("extend", 4)
    n01.must("run", site.file)
    n01.must("down")

    site.table(1, 2, 300, 400)
    n01.quorra("run", site.file)  # it should refuse
    assert n01.inflows() == {0: 1, 1: 2, 2: 3, 3: 4}


def test_an_edit_of_a_table_in_the_studys_directory_is_noticed(
    make_cluster: MakeCluster,
) -> None:
    cluster = echo_study(make_cluster, [1, 2], table="design.csv")
    cluster.dir = cluster.home
    cluster.run()
    assert_parameters_are_what_the_solvers_got(cluster)

    write_table(cluster, [10, 20, 30])
    cluster.revise({"runs": {"count": 3}})
    done = cluster.run(check=False)
    assert done.returncode == 2 and "changes the parameters of run 0" in done.stderr, done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "cases.csv",
        "design.csv",
    ],
    ids=["control_cases", "design"],
)
def test_a_table_in_the_studys_directory_is_checked_too(make_cluster, name):
    inflow = np.random.default_rng(1).uniform(size=21)
    fields = {"depth": {"sensitivity": True}}
    changes: dict[str, Any] = {"cells": 16, "steps": 1, "fields": fields, "design": {"table": name}}
    cluster = make_cluster({**changes, "runs": {"count": 20}, "server": SERVER})
    cluster.dir = cluster.home  # as with `quorra up study.toml --dir .`
    (cluster.home / name).write_text(csv({"inflow": inflow[:20]}))
    cluster.up()
    send_runs(cluster, np.outer(inflow, np.ones(16)), range(20))
    cluster.down()

    (cluster.home / name).write_text(csv({"inflow": inflow}))
    cluster.revise({"runs": {"count": 21}})
    assert "holds a different study" in refusal_of_up(cluster)


@pytest.mark.parametrize("edited", ["design.csv", "study.toml"])
def test_in_the_projects_own_folder_an_edit_changes_no_counted_run(site, edited):
    site.dir = site.home
    site.revise(runs={"count": 2, "command": ECHO_SOLVER})
    if edited == "design.csv":
        site.table(1, 2, name="design.csv")
        site.revise(design={"table": "design.csv"})
    else:
        site.revise(parameters={"inflow": {"distribution": "uniform", "min": 1, "max": 2}})
    (n01,) = site.add("n01")
    n01.must("up", site.file)
    n01.must("run", site.file)
    before = n01.inflows()

    if edited == "design.csv":
        n01.must("down")
        site.table(50, 60, name="design.csv")
        refused = n01.quorra("up", site.file)
        assert refused.returncode == 2 and "changes the parameters of run 0" in refused.stderr
        site.table(1, 2, name="design.csv")
        n01.must("up", site.file)
    else:
        site.revise(parameters={"inflow": {"min": 100, "max": 200}})
        pids = [pid for name, pid in n01.processes().items() if name.startswith("coordinator")]
        n01.shell(f"kill -9 {' '.join(pids)}")
        assert n01.is_replicated(120)
    assert n01.inflows() == before


def test_servers_that_stay_up_give_the_parameters_that_were_used(
    make_cluster: MakeCluster,
) -> None:
    cluster = echo_study(make_cluster, [1, 2, 3, 4]).up()
    cluster.run()
    write_table(cluster, [1, 2, 30, 40])  # only rows that no run has had
    cluster.revise({"runs": {"count": 4}})
    cluster.run(check=False)
    assert_parameters_are_what_the_solvers_got(cluster)


def test_a_launcher_of_your_own_gets_the_tables_values_as_written(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": 1}})
    row = ["0042", "5", "9007199254740993"]
    (cluster.home / "cases.csv").write_text(f"station,gates,seed\n{','.join(row)}\n")
    cluster.up()
    line = f'echo "$1 $2 $3" > {cluster.home}/got; shift 3; exec "$@"'
    command = ["sh", "-c", line, "sh", "{station}", "{gates}", "{seed}", *studies.solver()]
    example = [sys.executable, str(ROOT / "examples/own-launcher/launcher.py"), str(cluster.dir)]
    subprocess.run(example + command, env=cluster.environment, check=True, timeout=60)
    assert (cluster.home / "got").read_text().split() == row


SOLVER_WITH_A_DEFAULT = """
import quorra
settings = dict(inflow="1") | dict(line.split() for line in open("input.txt"))
with quorra.attach(range(1000)) as run:
    for step in range(4):
        run.send("depth", step, [float(settings["inflow"])] * 1000)
"""


def test_a_template_that_was_not_stored_is_not_run(make_faulty_cluster, faults):
    command = ["/usr/bin/python3", "-c", SOLVER_WITH_A_DEFAULT]
    cluster = make_faulty_cluster(
        {
            "runs": {"count": 1, "command": command, "templates": ["input.txt"]},
            "parameters": {"inflow": {"distribution": "uniform", "min": 700, "max": 800}},
        }
    )
    (cluster.home / "input.txt").write_text("inflow {inflow}\n")

    with faults.during("close", EDQUOT, "node_launcher", "/runs/0/1/input.txt", most=1):
        result = cluster.run(check=False)

    assert result.returncode == 0, result.stderr
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert 700 <= float(maps["depth_max"].max()) <= 800


@pytest.mark.parametrize(
    "table", [b"breach\n120\ninf\n", "site\nMühle\nBrücke\n".encode("cp1252")], ids=["inf", "1252"]
)
def test_no_accepted_table_keeps_the_maps_from_opening(
    make_cluster: MakeCluster, table: bytes
) -> None:
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": 2}})
    (cluster.home / "cases.csv").write_bytes(table)
    if not table.isascii():
        assert "UTF-8" in refusal_of_up(cluster)
        (cluster.home / "cases.csv").write_bytes(table.decode("cp1252").encode())
    cluster.up()
    play_ids(cluster, range(2))
    assert quorra.open(cluster.dir).depth_max[0, 0].item() == 1
    cluster.down()
    assert quorra.open(cluster.dir).depth_max[0, 0].item() == 1


@pytest.mark.parametrize(
    "word",
    [
        "9",
        "inf",
        "nan",
    ],
    ids=["control_number", "inf", "nan"],
)
def test_a_table_may_hold_inf_or_nan(make_cluster, word):
    changes: dict[str, Any] = {
        "cells": 16,
        "steps": 1,
        "design": {"table": "cases.csv"},
        "server": SERVER,
    }
    cluster = make_cluster({**changes, "runs": {"count": 2}})
    (cluster.home / "cases.csv").write_text(csv({"breach_time": ["600", word]}))
    if word == "nan":
        assert "breach_time" in refusal_of_up(cluster)
        (cluster.home / "cases.csv").write_text(csv({"breach_time": ["600", "inf"]}))
    cluster.up()
    send_runs(cluster, np.ones((2, 16)))

    with quorra.open(cluster.dir) as maps:
        assert maps.sizes["run"] == 2
    listed = Viewer(cluster).json("/v1/runs")["runs"][1]["parameters"]
    assert listed["breach_time"] is not None


def test_spare_rows_may_be_edited_while_the_study_is_stopped(make_cluster: MakeCluster) -> None:
    cluster = echo_study(make_cluster, [1, 2, 3, 4, 5]).up()
    cluster.quorra("extend", 3)
    cluster.run()
    cluster.down()
    write_table(cluster, [1, 2, 30, 4, 5])
    assert "changes the parameters of run 2" in cluster.run(check=False).stderr

    write_table(cluster, [1, 2, 3, 40, 50])
    cluster.revise({"runs": {"count": 5}})
    cluster.run()
    assert sorted(quorra.open(cluster.dir).parameter_inflow.values) == [1, 2, 3, 40, 50]
    assert_parameters_are_what_the_solvers_got(cluster)


def test_a_parameter_reads_the_same_live_and_from_the_file(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": 2}})
    rows = ["station,seed,width,breach,site", "0042,9007199254740993,1.50,inf,7", "7,5,2e3,3,Mühle"]
    (cluster.home / "cases.csv").write_text("\n".join(rows), encoding="utf-8")
    play_ids(cluster.up(), range(2))
    expected = [["0042", "7"], [9007199254740993, 5], [1.5, 2000.0], [np.inf, 3.0], ["7", "Mühle"]]

    def columns() -> list[list[Any]]:
        with quorra.open(cluster.dir) as maps:
            return [maps[f"parameter_{name}"].values.tolist() for name in rows[0].split(",")]

    given = Viewer(cluster).json("/v1/runs/0")["parameters"]
    assert ",".join(str(given[name]) for name in rows[0].split(",")) == rows[1]
    assert columns() == expected
    cluster.down()
    assert columns() == expected


def test_a_damaged_definition_is_named_and_written_again(make_cluster: MakeCluster) -> None:
    cluster = echo_study(make_cluster, [1, 2])
    cluster.run()
    file = cluster.dir / "definition"
    for copy in file, cluster.dir / "spare/definition":
        copy.write_bytes(copy.read_bytes().replace(b"inflow\n1", b"inflow\n3"))
    assert f"{file}: it is damaged" in cluster.quorra("runs", check=False).stderr
    cluster.run()
    assert_parameters_are_what_the_solvers_got(cluster)


def test_a_coordinator_that_missed_an_edit_of_spare_rows_gives_the_new_ones(site):
    site.table(1, 2, 3, 4)
    site.revise(design={"table": "cases.csv"}, runs={"count": 2})
    n01, n02, n03 = site.three_apart()
    n03.plug("down")
    for machine in n01, n02:
        machine.quorra("down", "--host", machine.name)
    site.table(1, 2, 30, 40)
    site.revise(runs={"count": 4})
    n01.must("up", site.file, "--no-wait")
    n02.must("server", "--host", "n02", "--no-wait")
    n03.plug("up")
    n01.must("up", site.file)
    assert n01.is_replicated()
    for machine in n01, n02:
        pids = [pid for name, pid in machine.processes().items() if name.startswith("coordinator")]
        machine.shell(f"kill -STOP {' '.join(pids)}")
    assert n03.counts(2, 3)
    assert n03.inflows() == {0: 1, 1: 2, 2: 30, 3: 40}


HELD_BACK = """
import os, sys, time, pathlib, numpy as np, quorra
while int(os.environ["QUORRA_RUN"]) < 2 and not pathlib.Path(__file__).with_name("go").exists():
    time.sleep(0.1)
with quorra.attach(np.arange(1000)) as run:
    for step in range(4):
        run.send("depth", step, np.full(1000, float(sys.argv[1])))
"""


@pytest.mark.parametrize("rows", ["edited", "appended"])
def test_an_allocation_that_outlives_a_killed_run_launches_the_edited_study(make_cluster, rows):
    cluster = make_cluster({"fields": {"depth": {"keep_values": True}}})
    go = cluster.home.with_name("go")  # outside the project, since it is no input
    (cluster.home / "solver.py").write_text(HELD_BACK.replace("__file__", repr(str(go))))

    def table(*inflows):
        (cluster.home / "cases.csv").write_text("inflow\n" + "".join(f"{i}\n" for i in inflows))

    table(*range(1, 9 if rows == "edited" else 3))
    runs = {"count": 2, "scheduler": "packed", "packed": {"launch": ["env"]}}
    runs["command"] = [sys.executable, "solver.py", "{inflow}"]
    cluster.revise({"design": {"table": "cases.csv"}, "runs": runs})
    (cluster.home / "nodes").write_text("localhost 2\n")
    environment = cluster.environment | {"QUORRA_NODEFILE": str(cluster.home / "nodes")}
    cluster.start_run()
    further = subprocess.Popen(cluster.command("launch"), env=environment)
    try:
        wait_until(lambda: len(studies.attempts_started(cluster.dir)) == 2, "two runs")
        cluster.kill_everything()
        table(1, 2, 30, 40, 50, 60, 70, 80)  # spare rows, while the study is stopped
        cluster.revise({"runs": {"count": 8}})
        go.touch()
        resumed = cluster.start_run()
        assert further.wait(60) == 0, "the allocation left the study"
        assert resumed.wait(60) == 0
        assert_parameters_are_what_the_solvers_got(cluster)
    finally:
        further.terminate()
        further.wait()


def test_a_launcher_goes_by_the_ledger_whatever_the_directory_has(make_cluster):
    cluster = echo_study(make_cluster, [1, 2, 3, 4])
    cluster.run()
    definitions = cluster.dir / "definition", cluster.dir / "spare/definition"
    old = {file: file.read_bytes() for file in definitions}
    write_table(cluster, [1, 2, 30, 40])
    cluster.revise({"runs": {"count": 4}})
    cluster.up().quorra("pause")
    running = cluster.start_run()
    wait_until(lambda: cluster.processes("launcher"), "the launcher")

    nodes = "coordinator-0", "coordinator-1", "launcher"
    victims = [pid for name in nodes for pid in cluster.processes(name)]
    for pid in victims:  # so that only their successors see the old files
        send_signal(pid, signal.SIGSTOP)
    for file, contents in old.items():
        replace = file.with_suffix(".old")
        replace.write_bytes(contents)
        replace.rename(file)
    for pid in victims:
        send_signal(pid, signal.SIGKILL)
    cluster.quorra("resume")

    assert running.wait(60) == 0
    assert sorted(quorra.open(cluster.dir).parameter_inflow.values) == [1, 2, 30, 40]
    assert_parameters_are_what_the_solvers_got(cluster)
