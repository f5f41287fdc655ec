"""Each attempt's files are its own, and a counted run's results reach the user's folders."""

import contextlib
import os
import signal
import socket
import sys
import time
from typing import Any

import h5py
import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster, wait_until
from support.given_values import ONE_RANK, counted_runs
from support.solvers import MPI_ENVIRONMENT

# The test's lines set `value`. No run goes on from `meet()` until all have come to it.
SOLVER = """
import os, pathlib, sys, time, h5py, numpy, quorra
run, home = int(os.environ["QUORRA_RUN"]), pathlib.Path(sys.argv[1])
def meet():
    (home / f"met-{{run}}").touch()
    while len(list(home.glob("met-*"))) < {runs}:
        time.sleep(0.05)
def send(value):
    with quorra.attach(numpy.arange(4)) as writer:
        writer.send("depth", 0, numpy.full(4, float(value)))
{lines}
"""
RUNS = 2


def study_of(make_cluster: MakeCluster, lines: str, **runs: Any) -> Cluster:
    command = [sys.executable, "solver.py", "{home}", "case"]
    runs = {"count": RUNS, "concurrency": RUNS, "max_attempts": 1, "command": command} | runs
    fields = {"depth": {"keep_values": True}}
    cluster = make_cluster({"cells": 4, "steps": 1, "fields": fields, "runs": runs, **ONE_RANK})
    (cluster.home / "solver.py").write_text(SOLVER.format(runs=RUNS, lines=lines))
    (cluster.home / "case").mkdir()
    return cluster


def assert_each_run_sent_its_number(cluster: Cluster) -> None:
    values = quorra.open(cluster.dir)["depth_values"]
    sent = {int(run): float(values.sel(run=run).values.flat[0]) for run in values["run"].values}
    assert sent == {run: run for run in range(RUNS)}


def give_scheduler(cluster: Cluster, request: pytest.FixtureRequest, scheduler: str) -> None:
    if scheduler == "slurm":
        cluster.revise({"runs": {"slurm": {"poll_interval": 0.5}}})
        cluster.environment |= request.getfixturevalue("slurm").variables
    if scheduler == "packed":
        cluster.revise({"runs": {"packed": {"script": True}}})
        (nodes := cluster.home / "nodes").write_text(f"{socket.gethostname()} 8\n")
        cluster.environment |= MPI_ENVIRONMENT | {"QUORRA_NODEFILE": str(nodes)}


APPENDS = """
with open("case/input", "a") as file:
    print(run, file=file)
meet()
pathlib.Path(f"case/result-{run}").write_text(str(run))
send(open("case/input").read().split()[-1])
"""


@pytest.mark.parametrize(
    "scheduler", [pytest.param("local", marks=pytest.mark.ordinary), "packed", "slurm"]
)
def test_runs_that_append_to_an_input_each_read_their_own(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, scheduler: str
) -> None:
    cluster = study_of(make_cluster, APPENDS, scheduler=scheduler)
    (cluster.home / "case/input").write_text("9\n")
    give_scheduler(cluster, request, scheduler)
    report = cluster.run().stdout
    assert_each_run_sent_its_number(cluster)
    found = {file.name: file.read_text() for file in (cluster.home / "case").glob("[!.]*")}
    assert found == {"input": "9\n", "result-0": "0", "result-1": "1"}
    assert "Run 0 and 1 more wrote files that stay in the work directory" in report


WRITES = """
import pathlib
def through_file(value, meet):
    scratch = pathlib.Path(__file__).parent / "{path}"
    scratch.write_text(str(value))
    meet()
    return scratch.read_text()
"""


@pytest.mark.parametrize("in_module", [False, True])
@pytest.mark.parametrize("path", [".scratch/input", "../input", "../../inputs/.deep/input"])
def test_runs_that_write_an_input_that_only_their_script_names_each_read_their_own(
    make_cluster: MakeCluster, path: str, in_module: bool
) -> None:
    code = WRITES.format(path=path)
    lines = "from tools import through_file" if in_module else code
    command = [sys.executable, "../far/away/bin/solver.py", "{home}"]
    cluster = study_of(make_cluster, lines + "\nsend(through_file(run, meet))", command=command)
    (folder := cluster.home / "../far/away/bin").mkdir(parents=True)
    (cluster.home / "solver.py").rename(folder / "solver.py")
    (folder / "tools.py").write_text(code if in_module else "")
    (folder / path).parent.mkdir(parents=True, exist_ok=True)
    (folder / path).write_text("9")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert (folder / path).read_text() == "9"


BY_ITS_SETTINGS = """
here = pathlib.Path(__file__).parent
scratch = here / (here / "settings").read_text().lower()
scratch.write_text(str(run))
meet()
send(scratch.read_text())
"""


@pytest.mark.parametrize("path", ["../deck", "../DECK", ".HIDDEN/DECK"])
def test_runs_that_write_an_input_that_only_their_settings_name_each_read_their_own(
    make_cluster: MakeCluster, path: str
) -> None:
    """No text has the true name of those in capitals, so only a run can show that it needs them."""
    cluster = study_of(make_cluster, BY_ITS_SETTINGS, links=["settings", ".hidden"])
    (cluster.home / ".hidden").mkdir()
    (cluster.home / "settings").write_text(path)
    (cluster.home / path.lower()).write_text("9")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert (cluster.home / path.lower()).read_text() == "9"
    assert (cluster.dir / "runs/0/2").exists() == (path == "../DECK")


BESIDE_ITS_MEMBER = """
scratch = pathlib.Path(sys.argv[2]).with_suffix(".prj")
print(run, file=scratch.open("a"), flush=True)
send(scratch.read_text().split()[1])
"""


def test_a_run_owns_all_the_members_of_a_series_that_have_its_number(
    make_cluster: MakeCluster,
) -> None:
    command = [sys.executable, "solver.py", "{home}", "case/{run}.csv"]
    cluster = study_of(make_cluster, BESIDE_ITS_MEMBER, command=command)
    for number in range(300):
        for suffix in ("csv", "prj"):
            (cluster.home / f"case/{number}.{suffix}").write_text("9\n")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert {file.read_text() for file in (cluster.home / "case").glob("*.prj")} == {"9\n"}


def test_a_study_does_not_read_what_a_trials_run_left_in_the_case(
    make_cluster: MakeCluster,
) -> None:
    lines = 'print(run, file=open("case/new", "a"), flush=True)\nsend(open("case/new").readline())'
    cluster = study_of(make_cluster, lines)
    cluster.run()
    cluster.dir = cluster.home / "second"
    cluster.run()
    assert_each_run_sent_its_number(cluster)


OPENS = """
with h5py.File("case/terrain.h5", "r+") as file:
    if {changes}:
        file["bed"][0] = run
    meet()
    send(file["bed"][0] if {changes} else run)
"""


@pytest.mark.parametrize("changes", [False, True])
def test_runs_may_open_a_large_file_for_writing(make_cluster: MakeCluster, changes: bool) -> None:
    cluster = study_of(make_cluster, OPENS.format(changes=changes))
    with h5py.File(terrain := cluster.home / "case/terrain.h5", "w") as file:
        file["bed"] = np.full(9 << 20, 9.0)
    written = terrain.stat().st_mtime_ns
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert terrain.stat().st_mtime_ns == written
    copies = [
        *cluster.dir.glob("launcher/trees/*-2/**/*.h5"),
        *cluster.dir.glob("runs/*/2/**/*.h5"),
    ]
    assert changes or not copies, "copies take no room"


def launcher_of(cluster: Cluster) -> int:
    (pid,) = [node["pid"] for node in cluster.status()["nodes"] if node["role"] == "launcher"]
    return int(pid)


def stop_launcher(cluster: Cluster) -> int:
    os.kill(pid := launcher_of(cluster), signal.SIGSTOP)
    return pid


WAITS = """
(home / f"ready-{run}").touch()
while not (home / "go").exists():
    time.sleep(0.05)
"""
OVERWRITES = """
with open(sys.argv[2], "r+b", buffering=0) as file:
    file.write(bytes([run]))
    meet()
    file.seek(0)
    try:
        send(file.read(1)[0])
    finally:
        (home / f"tried-{run}").touch()
"""


def wait_for_all(cluster: Cluster, mark: str) -> None:
    wait_until(lambda: len(list(cluster.home.glob(f"{mark}-*"))) == RUNS, f"the runs' {mark}")


def test_runs_that_write_a_large_input_each_read_their_own(make_cluster: MakeCluster) -> None:
    command = [sys.executable, "solver.py", "{home}", "case/terrain"]
    cluster = study_of(make_cluster, OVERWRITES, command=command)
    with open(cluster.home / "case/terrain", "wb") as file:
        file.truncate(65 << 20)
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_the_library_refuses_a_shared_write_that_no_launcher_sees(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, WAITS + OVERWRITES)
    (terrain := cluster.home / "case/terrain").write_text("9")
    cluster.revise({"runs": {"command": [sys.executable, "solver.py", "{home}", str(terrain)]}})
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    launcher = stop_launcher(cluster)
    (cluster.home / "go").touch()
    wait_for_all(cluster, "tried")
    counted = counted_runs(cluster)
    os.kill(launcher, signal.SIGCONT)
    assert counted == []
    assert running.wait(120) != 0
    assert f"{terrain} " in (cluster.home / "run.log").read_text().partition("error:")[2]
    assert not counted_runs(cluster.up())


def test_the_next_launcher_collects_the_results_of_one_that_was_killed(
    make_cluster: MakeCluster,
) -> None:
    lines = 'pathlib.Path(f"case/result-{run}").touch()\nsend(run)\n(home / f"done-{run}").touch()'
    cluster = study_of(make_cluster, WAITS + lines, remove_work_dirs=True)
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    launcher = stop_launcher(cluster)
    (cluster.home / "go").touch()
    wait_for_all(cluster, "done")
    os.kill(launcher, signal.SIGKILL)
    assert running.wait(120) == 0
    assert sorted(os.listdir(cluster.home / "case")) == [".quorra-results", "result-0", "result-1"]
    assert os.listdir(cluster.dir / "runs") == []


MANY = """
for number in range(3000):
    with open(f"case/{run}-{number}", "a") as file:
        file.write(os.path.basename(os.environ["QUORRA_DIR"]))
send(run)
"""


def test_a_repeated_study_replaces_all_results_though_its_launcher_is_killed_among_them(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, WAITS + MANY)
    (cluster.home / "go").touch()
    cluster.run()
    for mark in "go", "ready-0", "ready-1":
        (cluster.home / mark).unlink()
    cluster.dir = cluster.home / "second"
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    launcher = launcher_of(cluster)
    (cluster.home / "go").touch()
    watched = [cluster.home / f"case/0-{number}" for number in range(0, 3000, 100)]
    with contextlib.suppress(FileNotFoundError):  # that file is being replaced just now
        while running.poll() is None and all(file.read_text() != "second" for file in watched):
            time.sleep(0.001)
    with contextlib.suppress(ProcessLookupError):  # on a busy machine it may have ended
        os.kill(launcher, signal.SIGKILL)
    assert running.wait(120) == 0
    assert [file.read_text() for file in cluster.home.glob("case/[!.]*")] == ["second"] * 6000


def test_the_log_and_the_report_say_when_exit_timeout_kills_a_solver(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, "send(run)\ntime.sleep(600)", exit_timeout="0.5s")
    report = cluster.run().stdout
    assert "Run 0 and 1 more counted, but the solver was killed 0.5 s later" in report
    assert "raise runs.exit_timeout" in (cluster.dir / "runs/1/1/solver.log").read_text()
