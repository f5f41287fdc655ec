"""An attempt gets what its command would get by hand in a private copy, or the study is refused.

QUORRA_PROJECT_SEEDS=FIRST:END tries other projects. See journal/work-directories.md.
"""

import json
import os
import random
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, MakeCluster
from support.given_values import ONE_RANK, play_ids, saved
from support.random_projects import (
    CONTINUED,
    HOME,
    INFLOWS,
    MODES,
    by_hand,
    in_a_copy,
    jobs_in_a_copy,
    make,
)
from support.templated import inflows, templated_study
from system.test_work_dirs import WAITS, assert_each_run_sent_its_number, study_of, wait_for_all

SEEDS = range(*map(int, os.environ.get("QUORRA_PROJECT_SEEDS", "0:4").split(":")))


def advised_links(output: str) -> list[str]:
    line = re.search(r"links = (\[.*?\])", output, re.S)
    assert line and "outputs away" in " ".join(output.split()), output
    assert "." not in (links := json.loads(line[1]))
    return list(links)


@pytest.mark.parametrize("at_once", [3, 1], ids=["together", "handed_on"])
@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_project_is_right_at_once_or_after_one_edit(
    tmp_path: Path, seed: int, mode: str, at_once: int, record_property: Any
) -> None:
    runs, filled = make(seed, mode, tmp_path)
    wanted = [in_a_copy(tmp_path, runs["command"], filled, inflow) for inflow in INFLOWS]
    if mode == "leftovers":
        by_hand(tmp_path, runs["command"], 7)
    files = {one: one.read_bytes() for one in (tmp_path / "lab").rglob("*.txt") if one.is_file()}
    (tmp_path / HOME / "cases.csv").write_text("\n".join(map(str, ["inflow", *INFLOWS])))
    study = {
        "cells": 2,
        "steps": 1,
        "fields": {"depth": {"keep_values": True}},
        "design": {"table": "cases.csv"},
        "runs": runs | {"count": 3, "concurrency": at_once, "max_attempts": 1},
    }
    with Cluster(tmp_path / HOME, study | ONE_RANK) as cluster:
        cluster.dir = tmp_path / "study"
        first = cluster.run(check=mode == "dot")
        record_property("refused", first.returncode != 0)
        if first.returncode != 0:
            links = advised_links(first.stdout + first.stderr)
            (cluster.home / "state").unlink(missing_ok=True)  # the trial's output
            cluster.revise({"runs": {"links": [name for name in links if name != "state"]}})
            cluster.run()
        assert saved(cluster)["depth_values"].sortby("run")[:, 0, 0].values.tolist() == wanted
    assert {one: one.read_bytes() for one in files} == files


@pytest.mark.parametrize("part", range(3))
@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_project_that_takes_several_jobs_is_right(
    tmp_path: Path, seed: int, part: int
) -> None:
    pick = random.Random(seed := 3 * seed + part)
    runs, filled = make(seed, CONTINUED, tmp_path)
    jobs, inflows = pick.randint(2, 4), INFLOWS[:2]
    endings = pick.sample(["asks", "asks", "asks", "killed", "killed", "lost"], jobs - 1)
    wanted = [jobs_in_a_copy(tmp_path, runs["command"], filled, one, jobs) for one in inflows]
    files = {one: one.read_bytes() for one in (tmp_path / "lab").rglob("*.txt") if one.is_file()}
    (tmp_path / HOME / "cases.csv").write_text("\n".join(map(str, ["inflow", *inflows])))
    runs |= {"count": 2, "continue_codes": [75], "continued_inputs": "kept", "max_attempts": 4}
    study = {
        "cells": 2,
        "steps": jobs,
        "fields": {"depth": {"keep_values": True}},
        "design": {"table": "cases.csv"},
        "runs": runs | {"environment": {"JOBS": str(jobs), "ENDINGS": " ".join(endings)}},
    }
    with Cluster(tmp_path / HOME, study | ONE_RANK) as cluster:
        cluster.dir = tmp_path / "study"
        if (first := cluster.run(check=False)).returncode != 0:
            cluster.revise({"runs": {"links": advised_links(first.stdout + first.stderr)}})
            cluster.run()
        assert saved(cluster)["depth_values"].sortby("run")[:, :, 0].values.tolist() == wanted
    assert {one: one.read_bytes() for one in files} == files
    for inflow in inflows if "case" not in runs["templates"] else ():
        result = tmp_path / HOME / f"case/result-{inflow}.csv"
        assert result.read_text().split() == [str(job) for job in range(jobs)]


def test_unnamed_inputs_cost_one_edit_even_after_runs_have_counted(
    make_cluster: MakeCluster,
) -> None:
    lines = 'send(run and int(open("a").read()) - int(open("deep/b").read()))'
    cluster = study_of(make_cluster, lines, count=1)
    (cluster.home / "deep").mkdir()
    for name, text in {"a": "3", "deep/b": "2", "slurm-1.out": "a log"}.items():
        (cluster.home / name).write_text(text)
    cluster.run()
    cluster.revise({"runs": {"count": 2}})
    refused = cluster.run(check=False)
    assert (links := advised_links(refused.stdout + refused.stderr)) == ["a", "deep"]
    cluster.revise({"runs": {"links": links}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("walk", [["du", "study"], ["tar", "cf", "-", "study/launcher"]])
def test_a_walk_from_outside_hides_no_missed_input(
    make_cluster: MakeCluster, walk: list[str]
) -> None:
    lines = """send(run + len(os.popen("find . -type f -name '*.dat'").readlines()) - 1)"""
    cluster = study_of(make_cluster, WAITS + lines)
    (cluster.home / "rain.dat").write_text("1")
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    subprocess.run(walk, cwd=cluster.home, capture_output=True)
    (cluster.home / "go").touch()
    assert running.wait(120) == 1
    advised = advised_links((cluster.home / "run.log").read_text())
    assert advised == ["go", "rain.dat", "ready-0", "ready-1"]  # with the test's own signals


def test_a_backup_is_not_taken_for_a_runs_use_of_unnamed_files(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, WAITS + "send(run)")
    (cluster.home / "notes.txt").write_text("no input")
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    subprocess.run(["tar", "cf", "-", "launcher"], cwd=cluster.dir, capture_output=True)
    (cluster.home / "go").touch()
    assert running.wait(120) == 0
    assert_each_run_sent_its_number(cluster)


THROUGH_A_PASTED_PATH = """
params = pathlib.Path(sys.argv[2])
params = params / "params" if params.is_dir() else params
params.write_text(str(run))
meet()
send(params.read_text())
"""


@pytest.mark.parametrize("path", ["case", "../case", "case/params", "."])
def test_no_run_counts_with_anothers_input_through_an_absolute_path(
    make_cluster: MakeCluster, path: str
) -> None:
    cluster = study_of(make_cluster, THROUGH_A_PASTED_PATH)
    (cluster.home / "../case").mkdir()
    for folder in "case", "../case", ".":
        (cluster.home / folder / "params").write_text("9")
    pasted = os.path.normpath(cluster.home / path)
    cluster.revise({"runs": {"command": [sys.executable, "solver.py", "{home}", pasted]}})
    done = cluster.run(check=path.endswith("case"))
    if path.endswith("case"):
        assert_each_run_sent_its_number(cluster)
        assert Path(pasted, "params").read_text() == "9"
    else:
        assert "If each run is to write its own" in " ".join((done.stdout + done.stderr).split())
        assert cluster.up().status()["committed"] == 0


def test_a_study_that_recorded_no_inputs_resumes_and_is_then_held_to_them(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster, "{inflow}").up()
    play_ids(cluster, [0])
    cluster.down()
    (cluster.dir / "runs").mkdir(exist_ok=True)
    cluster.up().down()  # which records the command and the templates, as earlier releases did
    cluster.run()
    statement = saved(cluster).attrs["model_statement"]
    assert "other inputs were added" in statement and "declared" not in statement

    with (cluster.home / "solver.py").open("a") as script:
        script.write("# edited\n")
    cluster.up().down()  # to look at the maps
    cluster.revise({"runs": {"count": 3}})
    refused = cluster.run(check=False)
    assert refused.returncode == 2 and "solver.py was changed" in refused.stderr
    assert len(inflows(cluster)) == 2
