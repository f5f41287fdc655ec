"""A job gets its run's earlier results if it continues that run, and only then."""

import sys

import pytest

from support.cluster import Cluster, MakeCluster
from support.given_values import ONE_RANK, saved

PRELUDE = """
import os, pathlib, signal, sys
import numpy as np, quorra
attempt = int(os.environ["QUORRA_ATTEMPT"])
folder = pathlib.Path(os.environ["QUORRA_RESTART_DIR"])
own = folder / "checkpoint"
"""
APPENDS = """
with quorra.attach(np.arange(4)) as run:
    first = run.resume(int(own.read_text())) if own.exists() else 0
    for time in range(first, 6):
        run.send_at("depth", time, np.ones(4))
        with open("results/hydrograph.txt", "a") as file:
            print(time, file=file)
        if attempt == 1 and time == 2:
            {fault}
"""
DAMAGES = (
    "run.save(3); own.write_text('3'); "
    "[file.write_text('x' * 99) for file in folder.glob('*/*-state-*')]; sys.exit(75)"
)
# It works out its inflows once, after the initial state, and is killed while it writes them.
PREPARES = """
with quorra.attach(np.arange(4)) as run:
    run.send_at("depth", 0, np.zeros(4))
    inflows = pathlib.Path("results/inflows.txt")
    if not inflows.exists():
        with inflows.open("w", buffering=1) as file:
            for time in range(6):
                print(time, 10 * time, file=file)
                if attempt == 1 and time == 2:
                    {fault}
    for time in range(1, 6):
        run.send_at("depth", time, np.full(4, np.interp(time, *np.loadtxt(inflows).T)))
"""
KILL = "os.kill(os.getpid(), signal.SIGKILL)"


def finished_study(make_cluster: MakeCluster, script: str) -> Cluster:
    runs = {"count": 1, "continue_codes": [75], "command": [sys.executable, "solver.py"]}
    cluster = make_cluster({"cells": 4, "steps": 6, "time": {"step": 1}, "runs": runs} | ONE_RANK)
    (cluster.home / "results").mkdir()
    (cluster.home / "solver.py").write_text(PRELUDE + script)
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    cluster.run()
    return cluster


@pytest.mark.parametrize("fault", ["pass", KILL, DAMAGES], ids=["control", "killed", "refused"])
def test_a_run_that_begins_afresh_has_no_lines_of_the_lost_attempt(
    make_cluster: MakeCluster, fault: str
) -> None:
    cluster = finished_study(make_cluster, APPENDS.format(fault=fault))
    assert (cluster.home / "results/hydrograph.txt").read_text().split() == list("012345")


@pytest.mark.parametrize("fault", ["pass", KILL], ids=["control", "killed"])
def test_a_file_that_a_kill_has_cut_does_not_reach_the_maps(
    make_cluster: MakeCluster, fault: str
) -> None:
    cluster = finished_study(make_cluster, PREPARES.format(fault=fault))
    assert saved(cluster)["depth_max"].values[:, 0].tolist() == [0, 10, 20, 30, 40, 50]


HAS_AN_OPTION = """
import sys
import numpy as np, quorra
with quorra.attach(np.arange(4)) as run:
    for step in range(run.resume() or 0, 4):
        run.send(sys.argv[2], step, np.ones(4))
        with open("results/hydrograph.txt", "a") as file:
            print(step, file=file)
        if step == 1:
            run.save(2)
            sys.exit(75)
"""


@pytest.mark.parametrize("option", ["--variable", "--field"])
def test_a_linked_solver_may_have_an_option_called_field(
    make_cluster: MakeCluster, option: str
) -> None:
    command = [sys.executable, "solver.py", option, "depth"]
    runs = {"count": 1, "continue_codes": [75], "command": command}
    cluster = make_cluster({"cells": 4, "runs": runs} | ONE_RANK)
    (cluster.home / "results").mkdir()
    (cluster.home / "solver.py").write_text(HAS_AN_OPTION)
    cluster.run()
    assert (cluster.home / "results/hydrograph.txt").read_text().split() == list("0123")


IS_GIVEN_A_FOLDER = """
import sys
import numpy as np, quorra
with quorra.attach(np.arange(4)) as run:
    for step in range(run.resume() or 0, 4):
        run.send("depth", step, np.ones(4))
        with open(sys.argv[1] + "/hydrograph.txt", "a") as file:
            print(step, file=file)
        if step == 1:
            run.save(2)
            sys.exit(75)
"""


@pytest.mark.parametrize("folder", ["control", "../scratch", "link"])
def test_earlier_jobs_results_are_kept_outside_the_project_too(
    make_cluster: MakeCluster, folder: str
) -> None:
    runs = {"count": 1, "continue_codes": [75], "command": [sys.executable, "solver.py", folder]}
    cluster = make_cluster({"cells": 4, "runs": runs} | ONE_RANK)
    for name in "control", "../scratch":
        (cluster.home / name).mkdir()
    (cluster.home / "link").symlink_to(cluster.home.parent / "scratch")
    (cluster.home / "solver.py").write_text(IS_GIVEN_A_FOLDER)
    cluster.run()
    assert (cluster.home / folder / "hydrograph.txt").read_text().split() == list("0123")


def test_a_result_may_have_the_name_of_quorras_log(make_cluster: MakeCluster) -> None:
    command = [sys.executable, "solver.py", "--variable", "depth"]
    runs = {"count": 1, "continue_codes": [75], "command": command}
    cluster = make_cluster({"cells": 4, "runs": runs} | ONE_RANK)
    (cluster.home / "results").mkdir()
    (cluster.home / "solver.py").write_text(HAS_AN_OPTION.replace("hydrograph.txt", "solver.log"))
    cluster.run()
    assert (cluster.home / "results/solver.log").read_text().split() == list("0123")


ALTERS_ITS_CASE = """
case = pathlib.Path(sys.argv[1])
if {condition}:
    {alteration}
    (case / "prepared").write_text("yes")
with quorra.attach(np.arange(4)) as run:
    for step in range(run.resume() or 0, 4):
        inflow = sum(int(file.read_text()) for file in case.glob("inflows/*"))
        run.send("depth", step, np.full(4, inflow))
        with open("results/hydrograph.txt", "a") as file:
            print(step, file=file)
        if step == 1:
            run.save(2)
            sys.exit(75)
"""
ONCE = "not (case / 'prepared').exists()"
SCALES = "(case / 'inflows/a').write_text((case / 'inflows/a').read_text() + '0')"


@pytest.mark.parametrize(
    "folder, condition, alteration, inflow",
    [
        pytest.param("case", ONCE, SCALES, 12, id="changed once"),
        pytest.param("../case", ONCE, SCALES, 12, id="outside the project"),
        pytest.param("case", ONCE, "(case / 'inflows/a').unlink()", 2, id="removed once"),
        pytest.param("case", "True", SCALES, 12, id="changed by each job"),
    ],
)
def test_a_case_is_altered_once_whether_it_is_kept_or_prepared_afresh(
    make_cluster: MakeCluster, folder: str, condition: str, alteration: str, inflow: int
) -> None:
    runs = {"count": 1, "continue_codes": [75], "command": [sys.executable, "solver.py", folder]}
    runs["continued_inputs"] = "kept" if condition == ONCE else "fresh"
    cluster = make_cluster({"cells": 4, "runs": runs} | ONE_RANK)
    (cluster.home / "results").mkdir()
    (inflows := cluster.home / folder / "inflows").mkdir(parents=True)
    (inflows / "a").write_text("1")
    (inflows / "b").write_text("2")
    script = ALTERS_ITS_CASE.format(condition=condition, alteration=alteration)
    (cluster.home / "solver.py").write_text(PRELUDE + script)
    cluster.run()
    assert saved(cluster)["depth_max"].values[:, 0].tolist() == [inflow] * 4
    assert (cluster.home / "results/hydrograph.txt").read_text().split() == list("0123")
