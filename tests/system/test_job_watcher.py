"""The process around a job's command. See journal/job-watcher.md."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import QUORRA, TIMEOUT_S, MakeCluster
from support.given_values import saved
from system.test_work_dirs import give_scheduler, study_of

WATCHER = QUORRA.with_name("quorra-watcher")

# Run 0 is told to stop as it starts, and so sends only the first of its two steps.
STOPPED_EARLY = """
import os, signal, subprocess, time, quorra
told = []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
if os.environ["QUORRA_RUN"] == "0":
    {order}
    while not told:
        time.sleep(0.01)
with quorra.attach([0, 1]) as run:
    run.ends_at("depth", 1)
    for step in range(1 if told else 2):
        run.send("depth", step, [1, 1])
"""
TO_ALL = "os.killpg(0, signal.SIGTERM)"
BY_SLURM = "subprocess.run(['scancel', '--batch', '--signal=TERM', os.environ['SLURM_JOB_ID']])"


@pytest.mark.parametrize(
    ("scheduler", "order"),
    [("local", TO_ALL), ("packed", TO_ALL), ("slurm", BY_SLURM)],
    ids=["local", "packed", "slurm"],
)
def test_a_job_that_was_stopped_before_it_attached_is_no_short_run(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, scheduler: str, order: str
) -> None:
    command = [sys.executable, "solver.py"]
    runs = {"count": 2, "max_attempts": 1, "scheduler": scheduler, "command": command}
    fields = {"depth": {"after_end": 0}}
    cluster = make_cluster({"cells": 2, "steps": 4, "fields": fields, "runs": runs})
    (cluster.home / "solver.py").write_text(STOPPED_EARLY.format(order=order))
    give_scheduler(cluster, request, scheduler)
    assert "1 of 2 runs counted" in cluster.run(check=False).stdout
    assert "said that it ends at 1" in (cluster.dir / "runs/0/1/solver.log").read_text()


# Real-time signals are queued, and passed on in order, so a second of the first would show.
COUNTS_SIGNALS = """
import os, signal, sys
both = [signal.SIGRTMIN, signal.SIGRTMIN + 1]
signal.pthread_sigmask(signal.SIG_BLOCK, both)
os.killpg(0, both[0])
os.kill(os.getppid(), both[1])
os.write(int(sys.argv[1]), bytes(both.index(signal.sigwait(both)) for _ in both))
"""


@pytest.mark.parametrize("program", [QUORRA, WATCHER], ids=["quorra", "watcher"])
def test_the_command_has_its_descriptors_and_gets_each_signal_once(
    tmp_path: Path, program: Path
) -> None:
    with open(tmp_path / "signals", "wb") as file:
        command = [
            str(program),
            "--watch-job",
            sys.executable,
            "-c",
            COUNTS_SIGNALS,
            str(file.fileno()),
        ]
        subprocess.run(
            command,
            cwd=tmp_path,
            pass_fds=[file.fileno()],
            start_new_session=True,
            timeout=TIMEOUT_S,
        )
    assert list((tmp_path / "signals").read_bytes()) == [0, 1]


@pytest.mark.parametrize(("line", "code"), [("exit 3", 3), ("kill $$", -signal.SIGTERM)])
@pytest.mark.parametrize("program", [QUORRA, WATCHER], ids=["quorra", "watcher"])
def test_it_ends_as_the_command_does(tmp_path: Path, program: Path, line: str, code: int) -> None:
    assert (
        subprocess.run([program, "--watch-job", "sh", "-c", line], cwd=tmp_path).returncode == code
    )


def test_a_solvers_own_libraries_are_not_the_watchers(
    make_cluster: MakeCluster, request: pytest.FixtureRequest
) -> None:
    line = (
        f"echo ${{QUORRA_WATCHER:?}} $LD_LIBRARY_PATH; LD_LIBRARY_PATH= {sys.executable} solver.py"
    )
    libraries = {"LD_LIBRARY_PATH": "{home}/lib"}
    runs = {"count": 1, "max_attempts": 1, "command": ["sh", "-c", line], "environment": libraries}
    cluster = make_cluster(
        {"cells": 1, "steps": 1, "fields": {"depth": {"after_end": 0}}, "runs": runs}
    )
    solver = "import quorra\nwith quorra.attach([0]) as run: run.send('depth', 0, [1])"
    (cluster.home / "solver.py").write_text(solver)
    (cluster.home / "lib").mkdir()
    (cluster.home / "lib/libstdc++.so.6").write_text("as useless to Quorra as an old one")
    cluster.revise({"runs": {"scheduler": "packed"}})
    give_scheduler(cluster, request, "packed")
    cluster.run()
    assert str(cluster.home / "lib") in (cluster.dir / "runs/0/1/solver.log").read_text()


def test_a_job_is_watched_without_the_libraries_of_the_servers(make_cluster: MakeCluster) -> None:
    lines = "send('libnetcdf' in open(f'/proc/{os.environ[\"QUORRA_WATCHER\"]}/maps').read())"
    cluster = study_of(make_cluster, lines, count=1)
    (cluster.home / "unnamed.dat").write_text("1")
    cluster.run()
    assert saved(cluster).depth_values.max() == 0
