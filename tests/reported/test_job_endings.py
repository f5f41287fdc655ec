"""Sound runs count and whole files are collected, whatever else befalls their jobs."""

import os
import signal
import subprocess
import time
from typing import Any

import pytest

import quorra
from reported.trigger import TRIGGER
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.given_values import counted_runs
from support.slurm import Slurm
from system.test_counted_jobs import collected
from system.test_work_dirs import study_of

WHOLE = """meet()
while not (home / "go").exists():
    time.sleep(0.05)
pathlib.Path(f"case/{run}.csv").write_text("whole")
send(run)
"""


def wait_for_both(cluster: Cluster) -> None:
    wait_until(lambda: len(list(cluster.home.glob("met-*"))) == 2, "both solvers")


def slurm_study(make_cluster: MakeCluster, slurm: Slurm, lines: str, poll_s: float) -> Cluster:
    cluster = study_of(make_cluster, lines, scheduler="slurm", slurm={"poll_interval": poll_s})
    cluster.environment |= slurm.variables
    return cluster


def test_a_job_that_was_suspended_and_then_completed_is_collected(
    make_cluster: MakeCluster, slurm: Slurm
) -> None:
    running = (cluster := slurm_study(make_cluster, slurm, WHOLE, 0.5)).start_run()
    wait_for_both(cluster)
    if TRIGGER:
        slurm.call("scontrol", "suspend", job := slurm.jobs()[0].id)
        time.sleep(3)  # for the launcher to see it
        slurm.call("scontrol", "resume", job)
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) == 0
    assert collected(cluster) == ["whole"] * 2


def test_a_stop_collects_the_jobs_that_ended_since_slurm_was_last_asked(
    make_cluster: MakeCluster, slurm: Slurm
) -> None:
    running = (
        cluster := slurm_study(make_cluster, slurm, WHOLE, 60 if TRIGGER else 0.5)
    ).start_run()
    wait_for_both(cluster)
    (cluster.home / "go").touch()
    wait_until(lambda: len(slurm.jobs("completed")) == 2, "both jobs to end")
    running.send_signal(signal.SIGINT)
    running.wait(TIMEOUT_S)
    assert "counted, but" not in cluster.run().stdout
    assert collected(cluster) == ["whole"] * 2


def test_a_cancelled_job_is_not_collected_though_it_exits_with_0(
    make_cluster: MakeCluster, slurm: Slurm
) -> None:
    lines = "import signal; signal.signal(15, lambda *_: os._exit(0)); send(run)\n"
    lines += "pathlib.Path(f'case/{run}.csv').write_text('half'); meet(); time.sleep(600)"
    running = (cluster := slurm_study(make_cluster, slurm, lines, 0.5)).start_run()
    wait_for_both(cluster)
    slurm.call("scancel", *(job.id for job in slurm.jobs()))
    running.wait(TIMEOUT_S)
    assert "counted, but" in cluster.run().stdout and not collected(cluster)


@pytest.mark.parametrize("prefix", ["", "setsid"])
def test_a_restarted_launcher_tells_an_idle_daemon_from_its_solver(
    make_cluster: MakeCluster, prefix: str
) -> None:
    timeout = {"exit_timeout": "15s"} if prefix else {}
    cluster = study_of(make_cluster, f"os.system('{prefix} sleep 600 &')\n" + WHOLE, **timeout)
    running = cluster.start_run()
    wait_for_both(cluster)
    if TRIGGER:
        os.kill(cluster.node("launcher")["pid"], signal.SIGKILL)
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) == 0
    assert collected(cluster) == ["whole"] * 2


def test_a_long_exit_timeout_is_not_spent_on_an_idle_daemon(make_cluster: MakeCluster) -> None:
    lines = "os.system('sleep 600 &'); " * TRIGGER + "send(run); meet()"
    running = (cluster := study_of(make_cluster, lines, exit_timeout="1h")).start_run()
    wait_for_both(cluster)
    try:
        assert running.wait(TIMEOUT_S) == 0
    finally:
        running.send_signal(signal.SIGINT)
        running.wait(TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it may be a slow copy")
def test_a_monitor_does_not_hold_its_job(make_cluster: MakeCluster) -> None:
    lines = "os.system('sleep 600 > memory.csv &'); send(run); meet()"
    running = (cluster := study_of(make_cluster, lines, exit_timeout="1h")).start_run()
    wait_for_both(cluster)
    try:
        running.wait(20)
    finally:
        running.send_signal(signal.SIGINT)
        running.wait(TIMEOUT_S)


@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize("end", [40, 100])
def test_a_whole_field_that_no_peak_reads_may_stop_before_the_run(
    make_cluster: MakeCluster, steps: int, end: int
) -> None:
    fields: dict[str, Any] = {
        "depth": {"after_end": 0},
        "rain": {"steps": steps, "time": {"step": 10}},
    }
    if TRIGGER:
        fields["peak"] = {"derive": "peak", "from": "depth"}
    cluster = make_cluster({"cells": 1, "steps": 7, "time": {"step": 10}, "fields": fields}).up()
    with quorra.attach([0], dir=cluster.dir, run=0) as run:
        run.ends_at("depth", end)
        for now in range(end + 1):
            run.send_at("depth", now, [1])
            if now <= 10 * (steps - 1):
                run.send_at("rain", now, [1])
    assert list(counted_runs(cluster)) == [0]
