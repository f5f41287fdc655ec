"""A run is not blamed for the servers, the node or the operator."""

import contextlib
import signal
import subprocess
import sys
import time
from errno import EIO, ESTALE
from pathlib import Path
from typing import Iterator

import pytest
import xarray

from audit.rig.site import ECHO
from support import studies
from support.cluster import Cluster, MakeCluster, send_signal, wait_until
from support.given_values import play_ids, slurm_study
from support.launched import (
    job_processes,
    manifest_of,
    release,
    runs_of,
    said,
    script_solver,
    wait_until_holding,
)
from support.mounts import fill, needs_mounts, small_disk
from support.slurm import NODES, Slurm
from support.studies import check_file, synthetic_study
from support.viewer import Viewer


def blamed(cluster: Cluster) -> list[tuple[int, str]]:
    """The attempts that count against their runs, with the reasons."""
    attempts = [one for run in runs_of(cluster.up()) for one in run["attempts"]]
    return [(one["run"], one["reason"].splitlines()[0]) for one in attempts if one.get("counts")]


@contextlib.contextmanager
def a_shard_away(cluster: Cluster) -> Iterator[None]:
    """Freezes both of its ranks. The study then counts no run, but its leader still answers."""
    cluster.wait_until_healthy()
    placed = Viewer(cluster).json("/v1/holders")
    addresses = [placed["ranks"][index] for index in placed["holders"][0]]
    one, other = [rank["name"] for rank in cluster.nodes("rank") if rank["address"] in addresses]
    with cluster.paused(one), cluster.paused(other):
        cluster.wait_for(lambda status: "shard" in status["waiting_for"], "the study to wait")
        yield


def test_an_outage_of_the_servers_fails_no_run(make_cluster: MakeCluster) -> None:
    staggered = ["sh", "-c", 'sleep 0.$((QUORRA_RUN % 10)); exec "$@"', "sh", *studies.solver()]
    runs = {"count": 120, "concurrency": 40, "step_timeout": "5s", "max_attempts": 2}
    cluster = make_cluster({"server": {"ranks": 6}, "runs": runs | {"command": staggered}}).up()
    studies.play(cluster, [0])
    cluster.quorra("pause")
    running = cluster.start_run()
    wait_until(lambda: "paused" in said(cluster), "the launcher")

    with a_shard_away(cluster):
        cluster.quorra("resume")
        time.sleep(25)

    code = running.wait(90)
    assert blamed(cluster) == []
    assert code == 0 and len(manifest_of(cluster)) == 120


def test_a_job_whose_time_runs_out_in_an_outage_is_not_blamed(
    slurm: Slurm, make_cluster: MakeCluster
) -> None:
    cluster = slurm_study(make_cluster, slurm, count=2)
    cluster.revise({"server": {"ranks": 6}})
    play_ids(cluster.up(), [0])
    running = cluster.start_run()
    wait_until_holding(cluster, 1)

    with a_shard_away(cluster):
        release(cluster)
        cluster.wait_for(lambda status: status["runs"]["sealed"] == 1, "the solver to finish")
        slurm.call("scontrol", "update", f"jobid={slurm.jobs()[0].id}", "endtime=now+1")
        wait_until(lambda: slurm.jobs("timeout"), "Slurm to enforce the limit")
        time.sleep(4)

    assert running.wait(60) == 0
    assert blamed(cluster) == []


def test_waiting_for_room_on_the_servers_fails_no_run(make_cluster: MakeCluster) -> None:
    """The runs are too big for their solvers to keep, and the servers admit one at a time."""
    solver = """
import time, numpy, quorra
with quorra.attach(numpy.arange(100_000)) as writer:
    for step in range(4):
        time.sleep(3)
        writer.send("depth", step, numpy.ones(100_000))
"""
    runs = {"count": 3, "client_memory": "1 MiB", "step_timeout": "6s", "max_attempts": 2}
    runs["command"] = [sys.executable, "solver.py"]
    cluster = make_cluster({"cells": 100_000, "runs": runs, "server": {"staging_memory": "2 MB"}})
    cluster.environment["QUORRA_SPILL_DIR"] = "/dev/null"
    (cluster.home / "solver.py").write_text(solver)
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    cluster.run(check=False)
    assert blamed(cluster) == []
    assert manifest_of(cluster) == [0, 1, 2]


@needs_mounts
@pytest.mark.parametrize(
    "disk",
    [
        "short",
        "control_roomy",
    ],
)
def test_runs_that_wait_for_disk_room_do_not_fail(make_cluster, tmp_path, disk):
    # Scaled down from 1 h, 30 s and 5. A finished run may wait for ten times silence_timeout.
    runs = {"step_timeout": "30s", "silence_timeout": "3s", "max_attempts": 1, "concurrency": 2}
    cluster = make_cluster(synthetic_study(8, "--seconds=1", changes={"runs": runs}))
    with small_disk(tmp_path / "disk", 400 << 20) as data:
        try:
            running = cluster.start_run("--data-dir", data)
            cluster.wait_for_committed(2)
            cluster.quorra("pause")
            wait_until(lambda: not Viewer(cluster).json("/v1/runs?state=running")["runs"], "a lull")
            filler = fill(data, but=2_000_000 if disk == "short" else 300_000_000)
            time.sleep(6)  # for the ranks to measure it
            cluster.quorra("resume")
            with contextlib.suppress(subprocess.TimeoutExpired):
                running.wait(45)
            filler.unlink()
            code = running.wait(60)
        finally:
            cluster.close()
    report = (cluster.home / "run.log").read_text().splitlines()
    assert code == 0, "\n".join(line for line in report if "failed" in line or "room" in line)


def test_one_sick_node_fails_no_run(make_cluster: MakeCluster) -> None:
    packed = {"launch": ["env", "NODE={hosts}"], "server_cores": 0}
    cluster = make_cluster({"runs": {"scheduler": "packed", "count": 12, "packed": packed}})
    script_solver(cluster, "hold()")
    line = 'case $NODE in sick*) echo "MPI_Init failed"; exit 1;; esac; exec "$@"'
    cluster.revise({"runs": {"command": ["sh", "-c", line, "sh", sys.executable, "solver.py"]}})
    (cluster.home / "nodes").write_text("a 1\nb 1\nc 1\nsick 1\n")
    cluster.environment["QUORRA_NODEFILE"] = str(cluster.home / "nodes")
    running = cluster.start_run()
    wait_until_holding(cluster, 3)
    time.sleep(15)  # the healthy nodes' runs take this long
    release(cluster)
    running.wait(90)
    assert manifest_of(cluster) == list(range(12))


@pytest.mark.parametrize("fault", ["node_dies", "suspended", "pre_empted_with_grace"])
def test_a_fault_of_the_cluster_costs_a_slurm_job_no_attempt(
    slurm: Slurm, make_cluster: MakeCluster, fault: str
) -> None:
    cluster = slurm_study(make_cluster, slurm, silence_timeout="5s")
    if fault == "pre_empted_with_grace":
        slurm.call("scontrol", "update", "partitionname=batch", "gracetime=20")
        command = ["srun", *cluster.study["runs"]["command"]]
        options = {"options": ["--exclusive"]}
        cluster.revise({"runs": {"count": 3, "command": command, "slurm": options}})
    running = cluster.start_run()
    wait_until_holding(cluster, cluster.study["runs"]["count"])
    jobs = slurm.jobs()
    job = jobs[0]

    if fault == "node_dies":
        processes = job_processes(cluster)  # the solver, and those that watch it
        stats = (Path(f"/proc/{pid}/stat").read_text() for pid in processes)
        (slurmstepd,) = {int(stat.rpartition(")")[2].split()[1]) for stat in stats} - {*processes}
        for pid in (slurm._daemons[2 + NODES.index(job.node)].pid, slurmstepd, *processes):
            send_signal(pid, signal.SIGKILL)
        time.sleep(12)  # Slurm is slower than silence_timeout: 300 s against 30 s, by default
        slurm.call("scontrol", "update", f"nodename={job.node}", "state=down", "reason=dead")
    elif fault == "suspended":  # as by PreemptMode=SUSPEND
        slurm.call("scontrol", "suspend", job.id)
        time.sleep(12)
        slurm.call("scontrol", "resume", job.id, check=False)
    else:
        urgent = ["--partition=urgent", "--exclusive", "--nodes=3"]
        slurm.call("sbatch", *urgent, "--output=/dev/null", "--wrap=true")
        wait_until(lambda: not set(jobs) & set(slurm.jobs()), "the jobs to be pre-empted")
    release(cluster)

    assert running.wait(60) == 0
    assert blamed(cluster) == []


def test_a_run_that_always_fails_ends_where_every_job_is_suspended_in_turn(
    slurm: Slurm, make_cluster: MakeCluster
) -> None:
    cluster = slurm_study(make_cluster, slurm, max_attempts=1)
    wait = (
        "touch {home}/began.$SLURM_JOB_ID; until [ -e {home}/go.$SLURM_JOB_ID ]; do sleep 0.1; done"
    )
    cluster.revise({"runs": {"command": ["sh", "-c", f"{wait}; exit 1"]}})
    running = cluster.start_run()
    for _ in range(6):
        wait_until(lambda: running.poll() is not None or [*cluster.home.glob("began.*")], "a job")
        for began in cluster.home.glob("began.*"):
            slurm.call("scontrol", "suspend", began.suffix[1:])
            time.sleep(1.5)
            slurm.call("scontrol", "resume", began.suffix[1:])
            began.rename(began.with_stem("go"))
    assert running.poll() is not None


def test_a_second_quorra_run_on_another_host_fails_no_run(site):
    slow = "import time; time.sleep(1.5)" + ECHO.replace("run.send", "time.sleep(0.2); run.send")
    site.revise(runs={"count": 8, "concurrency": 2, "command": [sys.executable, "-c", slow, "1"]})
    n01, n02, _ = site.three_apart()
    job = n01.start("quorra", "run", site.file, "--dir", site.dir)
    wait_until(lambda: n01.status()["runs"]["running"], "a run to start", 30)
    n02.quorra("run", site.file, timeout=80)  # it should refuse
    job.wait(30)
    runs = n01.status()["runs"]
    assert (runs["committed"], runs["resubmitted"]) == (8, 0), runs


@pytest.mark.parametrize("has_successor", [False, True])
def test_runs_that_die_with_their_launcher_are_not_blamed(
    make_cluster: MakeCluster, has_successor: bool
) -> None:
    runs = {"count": 2, "max_attempts": 1, "silence_timeout": 3}
    cluster = make_cluster({"runs": runs})
    script_solver(cluster, "hold()")
    running = cluster.up().start_run()
    wait_until_holding(cluster, 2)
    victims = [running.pid, cluster.node("launcher")["pid"], *job_processes(cluster)]
    for how in signal.SIGSTOP, signal.SIGKILL:  # as if their machine had lost its power
        for pid in victims:
            send_signal(pid, how)

    secret = Viewer(cluster).credentials.token(True)

    def are_fenced() -> bool:
        if has_successor:  # on another machine, which cannot know of these jobs
            Viewer(cluster, token=secret).json("/v1/attempts?owner=quorra%20launcher")
        return "running" not in [run["state"] for run in runs_of(cluster)]

    wait_until(are_fenced, "the fences")
    assert [run["state"] for run in runs_of(cluster)] == ["waiting"] * 2


def test_cancelling_runs_does_not_stop_the_study(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 12, "concurrency": 10}})
    script_solver(cluster, "if run >= 12: hold()")
    cluster.run()
    cluster.revise({"runs": {"count": 30}})
    running = cluster.start_run()
    wait_until_holding(cluster, 10)
    cancelled = [run["run"] for run in runs_of(cluster) if run["state"] == "running"]
    cluster.quorra("cancel", *cancelled)
    release(cluster)
    running.wait(90)

    assert "fails on every run" not in said(cluster)
    assert manifest_of(cluster) == sorted(set(range(30)) - set(cancelled))
    assert [run["run"] for run in runs_of(cluster.up()) if run["state"] == "failed"] == cancelled


def test_retried_runs_that_fail_again_do_not_block_the_rest(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"count": 48, "concurrency": 2, "max_attempts": 1}})
    script_solver(cluster, "if run < 48 and run % 3 == 0: raise ArithmeticError('diverged')")
    assert "32 of 48 runs counted" in cluster.run(check=False).stdout

    cluster.revise({"runs": {"count": 52}})
    cluster.run("--retry-failed", check=False)
    last = cluster.run(check=False)
    assert len(manifest_of(cluster)) == 36, last.stderr
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps.failed_run.size == 16 and "warning" in maps.attrs


@pytest.mark.parametrize("error", [ESTALE, EIO])
def test_one_failed_work_directory_does_not_end_the_study(make_faulty_cluster, faults, error):
    cluster = make_faulty_cluster(synthetic_study(8))

    with faults.during("create", error, "node_launcher", "/study/runs/", most=1):
        result = cluster.run(check=False)

    assert result.returncode == 0, result.stderr
    assert sorted(check_file(cluster)) == list(range(8))


@pytest.mark.parametrize(
    "timeout",
    [
        "0.8s",
        "5s",
    ],
    ids=["short", "control_longer"],
)
def test_a_solver_that_only_computes_is_not_silent(make_cluster, timeout):
    changes = {"runs": {"silence_timeout": timeout, "max_attempts": 1}}
    result = make_cluster(synthetic_study(2, "--seconds=3", changes=changes)).run(check=False)
    refused = (
        "silence_timeout" in result.stderr and "was silent" not in result.stdout + result.stderr
    )
    assert result.returncode == 0 or refused, result.stderr


def test_an_attempt_that_ends_its_launcher_is_in_doubt_and_one_that_is_stopped_is_not(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"count": 1, "max_attempts": 1}})
    lines = """
if attempt < 3:
    os.kill(os.getppid(), [signal.SIGTERM, signal.SIGKILL][attempt - 1])
    time.sleep(30) if attempt == 1 else os._exit(1)
hold()"""
    script_solver(cluster, lines)
    running = cluster.start_run()
    wait_until_holding(cluster, 1)
    running.send_signal(signal.SIGINT)
    running.wait(60)
    attempts = runs_of(cluster.up())[0]["attempts"]
    assert [one.get("doubtful", False) for one in attempts] == [True, True, False]
    assert not any(one["counts"] for one in attempts)
