"""`quorra run` with the local launcher, on real processes."""

import os
import signal
import subprocess
import sys

import pytest

from support.cluster import BUILD, TIMEOUT_S, ROOT, MakeCluster, wait_until
from support.launched import (
    attempts_started,
    job_processes,
    manifest_of,
    release,
    runs_of,
    script_solver,
    wait_until_holding,
)

pytestmark = pytest.mark.ordinary


INFLOW = {"inflow": {"distribution": "extreme-value", "location": 800, "scale": 150}}


def test_a_run_keeps_its_parameters_when_retried_and_when_the_study_is_extended(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 3, "templates": ["case.txt"], "environment": {"Q": "{inflow}"}}
    cluster = make_cluster({"parameters": INFLOW, "runs": runs})
    (cluster.home / "case.txt").write_text("{inflow}")
    lines = "print(sys.argv[1], os.environ['Q'], open('case.txt').read(), flush=True)\n"
    script_solver(cluster, lines + "if attempt == 1: os._exit(3)", "{inflow}")
    cluster.run()
    cluster.revise({"runs": {"count": 5}})
    cluster.run()

    assert manifest_of(cluster) == list(range(5))
    assert attempts_started(cluster) == [(run, attempt) for run in range(5) for attempt in (1, 2)]
    for run in runs_of(cluster.up()):
        logs = cluster.dir.glob(f"runs/{run['run']}/*/solver.log")
        given = [float(word) for log in logs for word in log.read_text().split()]
        assert given == [run["parameters"]["inflow"]] * 6

    cluster.down()
    cluster.revise({"parameters": {"inflow": {"scale": 151}}})
    assert "changes the parameters of run 0" in cluster.run(check=False).stderr


def test_runs_that_never_succeed_are_listed_with_their_reasons_and_can_be_retried(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"parameters": INFLOW, "runs": {"count": 4, "max_attempts": 2}})
    script_solver(
        cluster,
        "if run == 1: print('Courant number 1e9', flush=True); os.abort()\n"
        "if run == 2: writer.send('depth', 2, numpy.full(1000, numpy.nan))",
    )
    result = cluster.run(check=False)
    assert result.returncode == 1
    assert manifest_of(cluster) == [0, 3]
    for expected in ("signal 6", "is NaN", "inflow"):
        assert expected in result.stdout + result.stderr
    assert "Courant number 1e9" in runs_of(cluster.up())[1]["attempts"][1]["reason"]

    cluster.quorra("retry", 1)
    assert [run["state"] for run in runs_of(cluster)[1:3]] == ["waiting", "failed"]
    script_solver(cluster)
    cluster.run("--retry-failed", "--same-model")
    assert manifest_of(cluster) == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "command, expected",
    [
        (["./solvr"], "No such file"),
        (["sh", "-c", "echo all is well"], "all is well"),
        (["sh", "-c", "echo no licence >&2; exit 4"], "no licence"),
    ],
)
def test_a_solver_that_never_works_stops_the_study_early_and_costs_no_run(
    make_cluster: MakeCluster, command: list[str], expected: str
) -> None:
    runs = {"count": 4000, "concurrency": 10, "max_attempts": 2, "command": command}
    cluster = make_cluster({"runs": runs})
    result = cluster.run(check=False)
    assert result.returncode != 0
    assert expected in result.stderr
    assert len(attempts_started(cluster)) <= 40
    assert {run["state"] for run in runs_of(cluster.up())} == {"waiting"}


def test_a_killed_launcher_adopts_its_jobs(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 6, "concurrency": 3, "max_attempts": 1}})
    script_solver(cluster, "hold()")
    running = cluster.start_run()
    wait_until_holding(cluster, 3)
    killed = cluster.node("launcher")["pid"]
    os.kill(killed, signal.SIGKILL)
    cluster.quorra("concurrency", 4)
    wait_until_holding(cluster, 4)
    release(cluster)
    assert running.wait(TIMEOUT_S) == 0
    assert attempts_started(cluster) == [(run, 1) for run in range(6)]
    assert manifest_of(cluster) == list(range(6))


def test_neither_ctrl_c_nor_a_kill_of_everything_costs_an_attempt(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"count": 4, "concurrency": 2, "max_attempts": 1}})
    script_solver(cluster, "subprocess.Popen(['sleep', '300'], start_new_session=True); hold()")
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    running.send_signal(signal.SIGINT)
    running.wait(TIMEOUT_S)
    assert job_processes(cluster) == []

    cluster.start_run()
    wait_until_holding(cluster, 4)
    cluster.kill_everything()
    for pid in job_processes(cluster):
        os.kill(pid, signal.SIGKILL)

    release(cluster)
    cluster.run()
    assert manifest_of(cluster) == list(range(4))
    assert job_processes(cluster) == []


def test_stopping_ends_the_jobs_of_a_launcher_that_was_killed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 2}})
    script_solver(cluster, "hold()")
    cluster.start_run()
    wait_until_holding(cluster, 2)
    cluster.kill_everything()
    assert len(job_processes(cluster)) == 2
    cluster.down()
    assert job_processes(cluster) == []


def test_a_frozen_mpi_job_is_killed_with_all_its_ranks(make_cluster: MakeCluster) -> None:
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "2"]
    solver = [BUILD / "bin" / "quorra-synthetic-solver", "--cells=1000", "--steps=4"]
    fault = ["--fault=freeze", "--fault-at=halfway", "--fault-runs=0"]
    runs = {"count": 1, "silence_timeout": 5, "command": mpirun + solver + fault}
    cluster = make_cluster({"runs": runs})
    cluster.run()
    assert attempts_started(cluster)[:2] == [(0, 1), (0, 2)]
    assert job_processes(cluster) == []


def test_a_running_study_can_be_paused_extended_and_resumed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 3, "concurrency": 2}})
    script_solver(cluster, "hold()")
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    cluster.quorra("pause")
    release(cluster)
    cluster.wait_for_committed(2)
    wait_until(lambda: not job_processes(cluster), "the first jobs to end")
    cluster.quorra("extend", 5)
    assert len(attempts_started(cluster)) == 2
    assert "never shrinks" in cluster.quorra("extend", 4, check=False).stderr
    cluster.quorra("resume")
    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == list(range(5))


def test_a_labs_own_launcher_carries_a_study_through_the_documented_api(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"parameters": INFLOW, "runs": {"count": 5, "max_attempts": 2}}).up()
    lines = "assert float(sys.argv[1]) > 0\nif run == 3 or (run, attempt) == (1, 1): os._exit(0)"
    script_solver(cluster, lines)
    launcher = ROOT / "examples/own-launcher/launcher.py"
    result = subprocess.run(
        [
            sys.executable,
            launcher,
            cluster.dir,
            sys.executable,
            cluster.home / "solver.py",
            "{inflow}",
        ],
        env=cluster.environment,
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 1
    outcomes = [(run["state"], len(run["attempts"])) for run in runs_of(cluster)]
    done = ("committed", 1)
    assert outcomes == [done, ("committed", 2), done, ("failed", 2), done]


def test_the_next_run_starts_while_the_last_is_finishing_and_the_report_has_the_cores_time(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"count": 2, "concurrency": 1, "exit_timeout": "1h"}})
    script_solver(cluster, "import atexit; atexit.register(hold)")
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    release(cluster)

    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == [0, 1]
    assert "of their time computing" in " ".join((cluster.dir / "report.txt").read_text().split())


def test_a_report_of_no_runs_vouches_for_no_map(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"error": 2, "runs": {"count": 1, "max_attempts": 1}})
    script_solver(cluster, "raise ArithmeticError('diverged')")

    report = cluster.run(check=False).stdout

    assert "0 of 1 runs counted" in report
    assert "within the stated error" not in report and "Rank error" not in report
