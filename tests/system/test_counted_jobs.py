"""A job may work on after its run has counted. If it is killed, its files are not collected."""

import os
import signal
import sys

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from system.test_work_dirs import WAITS, give_scheduler, stop_launcher, study_of, wait_for_all

HALF = """send(run)
pathlib.Path(f"case/{run}.csv").write_text("half")
"""


def collected(cluster: Cluster) -> list[str]:
    return [file.read_text() for file in sorted(cluster.home.glob("case/*.csv"))]


def report_of(cluster: Cluster) -> str:
    return " ".join(cluster.run().stdout.split())


@pytest.mark.parametrize("scheduler", ["local", "packed"])
def test_what_a_command_leaves_running_may_complete_its_files(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, scheduler: str
) -> None:
    cluster = study_of(make_cluster, HALF, scheduler=scheduler)
    rest = "(sleep 1; printf ' and half') >>case/$QUORRA_RUN.csv &"
    command = ["sh", "-c", f'"$@"; {rest}', "sh", sys.executable, "solver.py", "{home}", "case"]
    cluster.revise({"runs": {"command": command}})
    give_scheduler(cluster, request, scheduler)
    assert "counted, but" not in report_of(cluster)
    assert collected(cluster) == ["half and half"] * 2


def test_an_idle_daemon_does_not_keep_the_results_back(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, HALF + "os.system('sleep 600 &')")
    assert "left idle processes behind, which were killed" in report_of(cluster)
    assert collected(cluster) == ["half"] * 2


@pytest.mark.parametrize(
    "ending, words, is_cut",
    [
        ("time.sleep(600)", "the solver was killed 0.5 s later", True),
        ("os.kill(os.getpid(), 9)", "then the solver was killed by signal 9", True),
        ("sys.exit(137)", "then the solver exited with code 137", True),
        ("sys.exit(1)", "then the solver exited with code 1", False),
    ],
)
def test_every_report_names_the_runs_whose_jobs_ended_badly(
    make_cluster: MakeCluster, ending: str, words: str, is_cut: bool
) -> None:
    timeout = {"exit_timeout": "0.5s"} if "sleep" in ending else {}
    lines = "\n".join([*reversed(HALF.splitlines()), ending])
    cluster = study_of(make_cluster, lines, remove_work_dirs=True, **timeout)
    for _ in range(2):
        report = report_of(cluster)
        assert f"counted, but {words}" in report and "runs 0, 1" in report
        assert collected(cluster) == ["half"] * 2 * (not is_cut)
        assert len(list(cluster.home.rglob("[01].csv"))) == 2


def test_a_stop_of_the_study_collects_no_half_written_file(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, HALF + "meet()\ntime.sleep(600)", exit_timeout="1h")
    running = cluster.start_run()
    wait_until(lambda: len(list(cluster.home.glob("met-*"))) == 2, "both runs to count")
    running.send_signal(signal.SIGINT)
    running.wait(TIMEOUT_S)
    assert "stopped before the solver had exited" in report_of(cluster)
    assert not collected(cluster)


@pytest.mark.parametrize("victim", ["os.getpid()", "0"], ids=["the solver", "the whole job"])
def test_nor_is_a_job_collected_that_died_while_no_launcher_saw_it(
    make_cluster: MakeCluster, victim: str
) -> None:
    lines = WAITS + HALF + f"meet()\nif run: os.kill({victim}, 9)"
    running = (cluster := study_of(make_cluster, lines)).start_run()
    wait_for_all(cluster, "ready")
    launcher = stop_launcher(cluster)
    (cluster.home / "go").touch()
    wait_for_all(cluster, "met")
    os.kill(launcher, signal.SIGKILL)
    assert running.wait(TIMEOUT_S) == 0
    assert [file.name for file in cluster.home.glob("case/*.csv")] == ["0.csv"]
    assert (cluster.dir / "runs/1/1/case/1.csv").read_text() == "half"
    assert "Run 1 counted, but" in (cluster.home / "run.log").read_text()


MONITOR = """
pathlib.Path(f"case/{run}.csv").write_text("whole")
os.system(f"exec 3>case/memory-{run}.csv; printf half >&3; sleep 600 &")
send(run)
os._exit(0)
"""


def test_a_monitor_keeps_only_its_own_file_back(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, MONITOR, exit_timeout="12s")
    assert "may not have finished it" in report_of(cluster)
    assert collected(cluster) == ["whole"] * 2
    assert (cluster.dir / "runs/1/1/case/memory-1.csv").read_text() == "half"
