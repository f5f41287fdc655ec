"""A stand-in adopts what it can, and leaves the study to another host if it is unfit itself."""

import time
from pathlib import Path

import pytest

from support import launched
from support.cluster import Cluster, MakeCluster, private_network, wait_until
from support.given_values import ONE_RANK
from support.slurm import Slurm
from system.test_recorded_model import join


def lose_the_command(hosts: list[Cluster], *options: str) -> None:
    """Once two runs have counted, and while the third is held."""
    running = hosts[0].start_run(*options)
    launched.wait_until_holding(hosts[0], 1)
    hosts[0].wait_for_committed(2)
    running.kill()
    running.wait()
    wait_until(lambda: not launched.job_processes(hosts[0]), "its solver to be ended")
    launched.release(hosts[0])


HOLDS_THE_THIRD = """
if len(os.listdir(sys.argv[1])) > 1:
    hold()
pathlib.Path(sys.argv[1], str(run)).touch()
"""


@pytest.mark.parametrize("fault", ["every run fails", "its time is up"])
def test_an_unfit_stand_in_leaves_the_study_to_the_next(
    make_cluster: MakeCluster, fault: str
) -> None:
    runs = {"count": 5, "concurrency": 1, "overlap": False, "max_attempts": 1}
    packed = {"launch": ["env"], "server_cores": 0, "duration": "10min"}
    study = {"runs": runs | {"scheduler": "packed", "packed": packed}, "server": ONE_RANK["server"]}
    first, unfit, fit = hosts = [make_cluster(study) for _ in range(3)]
    (first.home / "nodes").write_text("localhost 1\n")
    (first.home / "began").mkdir()
    first.environment["QUORRA_NODEFILE"] = str(first.home / "nodes")
    fails = f"assert not os.environ['QUORRA_DIR'].startswith({str(unfit.home)!r})"
    lines = fails * (fault == "every run fails") + HOLDS_THE_THIRD
    launched.script_solver(first, lines, "{home}/began")
    if fault == "its time is up":
        unfit.environment["QUORRA_ALLOCATION_END"] = str(int(time.time()) + 400)
    network = private_network()
    first.up("--host", network + "1")
    join(first, unfit, network + "2")
    join(first, fit, network + "3")
    lose_the_command(hosts, "--host", network + "1")

    reports = [host.dir / "report.txt" for host in (first, fit)]
    (file,) = wait_until(lambda: list(filter(Path.exists, reports)), "another host to finish")
    assert (unfit.dir / "launcher/ending.json").exists() and not (unfit.dir / "maps.nc").exists()
    report = " ".join(file.read_text().split())
    assert "5 of 5 runs counted" in report and "The first 2 of the runs counted, but" in report


def test_a_stand_in_works_in_the_folder_of_the_command_that_it_replaces(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 4, "concurrency": 1, "overlap": False}
    first, second = hosts = [make_cluster({"runs": runs, **ONE_RANK}) for _ in range(2)]
    (trial := first.home / "../trial").mkdir()
    first.study_file = trial / "study.toml"
    launched.script_solver(first, HOLDS_THE_THIRD, "{home}/began")
    network = private_network()
    join(first.up("--host", network + "1"), second, network + "2")
    first.study_file = Path(first.study_file.rename(first.home / "study.toml"))
    (first.home / "began").mkdir()
    lose_the_command(hosts, "--host", network + "1")
    wait_until((second.dir / "report.txt").exists, "the stand-in to finish the study")
    assert "4 of 4 runs counted" in (second.dir / "report.txt").read_text()


def test_a_stand_in_adopts_the_slurm_jobs_of_a_killed_command(
    make_cluster: MakeCluster, slurm: Slurm
) -> None:
    runs = {"scheduler": "slurm", "count": 2, "concurrency": 2, "slurm": {"poll_interval": 0.5}}
    names = [private_network() + "1" for _ in range(3)]
    cluster = make_cluster({"runs": runs, "server": {"ranks": 3, "host": names[0], "threads": 1}})
    cluster.environment |= slurm.variables
    launched.script_solver(cluster, "hold()")
    running = cluster.start_run("--hosts", ",".join(names), "--remote-shell", "sh -c")
    launched.wait_until_holding(cluster, 2)
    running.kill()
    wait_until(lambda: list(cluster.dir.glob("logs/stand-in-*")), "a stand-in")
    launched.release(cluster)
    wait_until((cluster.dir / "report.txt").exists, "the study to end")
    assert launched.attempts_started(cluster) == [(0, 1), (1, 1)]
