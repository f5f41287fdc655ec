"""A counted run's results reach the user's folder whole, or the study says so and fails."""

import os
from pathlib import Path


import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.open_bugs import is_open
from support.slurm import Slurm
from system.test_counted_jobs import collected
from system.test_work_dirs import study_of

WRITES = 'pathlib.Path(f"case/{run}.csv").write_text("whole")\n'
EXITS_WHEN_TOLD = """send(run)
meet()
while not (home / f"go-{run}").exists():
    time.sleep(0.05)
"""


def lose_the_folder(cluster: Cluster) -> None:
    """As when its disk has gone away. Run 0 then ends."""
    wait_until(lambda: len(list(cluster.home.glob("met-*"))) == 2, "both runs to count")
    (cluster.home / "case").rmdir()
    (cluster.home / "case").touch()
    (cluster.home / "go-0").touch()
    log = cluster.dir / "logs/launcher.log"
    wait_until(lambda: "run 0: its files will be collected later" in log.read_text(), "a failure")


def mend_the_folder(cluster: Cluster) -> None:
    (cluster.home / "case").unlink()
    (cluster.home / "case").mkdir()


def test_a_collection_that_failed_is_tried_again(make_cluster: MakeCluster) -> None:
    running = (cluster := study_of(make_cluster, WRITES + EXITS_WHEN_TOLD)).start_run()
    lose_the_folder(cluster)
    mend_the_folder(cluster)
    (cluster.home / "go-1").touch()
    assert running.wait(TIMEOUT_S) == 0
    assert collected(cluster) == ["whole"] * 2


def test_a_study_whose_results_cannot_arrive_says_where_they_are_and_fails(
    make_cluster: MakeCluster,
) -> None:
    running = (cluster := study_of(make_cluster, WRITES + EXITS_WHEN_TOLD)).start_run()
    lose_the_folder(cluster)
    (cluster.home / "go-1").touch()
    assert running.wait(TIMEOUT_S) == 1
    report = " ".join((cluster.dir / "report.txt").read_text().split())
    assert "Run 0 and 1 more counted, but left results that have not reached" in report
    assert f"are in {cluster.dir / 'runs/0/1'}" in report
    assert (cluster.dir / "runs/0/1/case/0.csv").read_text() == "whole"
    mend_the_folder(cluster)
    assert "have not reached" not in cluster.run().stdout
    assert collected(cluster) == ["whole"] * 2


@pytest.mark.ordinary
@pytest.mark.parametrize("folder", ["case", "."])
def test_results_leave_a_folder_that_the_run_has_made_read_only(
    make_cluster: MakeCluster, folder: str
) -> None:
    cluster = study_of(make_cluster, WRITES + f"send(run)\nos.chmod({folder!r}, 0o555)")
    (cluster.home / "case/deck").write_text("1")
    cluster.run()
    assert collected(cluster) == ["whole"] * 2


@pytest.mark.ordinary
def test_what_runs_write_in_their_copy_of_a_read_only_case_stays_with_them(
    make_cluster: MakeCluster,
) -> None:
    if os.geteuid() == 0:
        pytest.skip("root can write any folder")
    cluster = study_of(make_cluster, WRITES + "send(run)")
    (cluster.home / "case/deck").write_text("1")
    (cluster.home / "case").chmod(0o555)
    assert "that folder is read-only" in " ".join(cluster.run().stdout.split())
    assert (cluster.dir / "runs/1/1/case/1.csv").read_text() == "whole"
    (cluster.home / "case").chmod(0o755)


def test_a_file_that_slurm_cuts_short_is_no_result(make_cluster: MakeCluster, slurm: Slurm) -> None:
    lines = """send(run)
os.system(f"(printf wh; sleep {(1, 600)[run]}; printf ole) > case/{run}.csv &")
time.sleep(0.5)"""
    cluster = study_of(make_cluster, lines, scheduler="slurm", slurm={"poll_interval": 0.5})
    cluster.environment |= slurm.variables
    said = " ".join(cluster.run().stdout.split())
    assert "Run 1 counted, but its command left processes behind" in said
    assert collected(cluster) == ["whole"]
    assert (cluster.dir / "runs/1/1/case/1.csv").read_text() == "wh"


WRITES_FAR_AWAY = """send(run)
with contextlib.suppress(OSError):
    pathlib.Path(*[os.pardir] * 3, "GAUGES".lower(), str(run)).write_text("1")
"""


@pytest.mark.parametrize("links", [[], ["../../../gauges"]])
def test_a_late_write_in_a_far_folder_among_hundreds_arrives_or_is_reported(
    tmp_path: Path, links: list[str]
) -> None:
    lines, home = "import contextlib\n" + WRITES_FAR_AWAY, tmp_path / "top/a/b/project"
    with study_of(lambda study: Cluster(home, study), lines, count=1, links=links) as cluster:
        for name in ["gauges", *(f"other-{number}" for number in range(300))]:
            (tmp_path / "top" / name).mkdir()
        said = " ".join(cluster.run().stdout.split())
    is_reported = f"Run 0 counted, but something in {tmp_path / 'top'} was then used" in said
    assert (tmp_path / "top/gauges/0").exists() != is_reported
    assert not (links and is_reported)


@is_open("the entries of a crowded folder share one dead end, which `finish` cannot open")
def test_a_late_write_in_an_unlisted_folder_among_hundreds_is_not_lost(tmp_path: Path) -> None:
    lines, home = "import contextlib\n" + WRITES_FAR_AWAY, tmp_path / "top/a/b/project"
    with study_of(lambda study: Cluster(home, study), lines, count=1) as cluster:
        for name in ["gauges", *(f"other-{number}" for number in range(300))]:
            (tmp_path / "top" / name).mkdir()
        cluster.run(check=False)
    assert (tmp_path / "top/gauges/0").exists()


def test_a_socket_or_a_pipe_that_a_run_leaves_is_no_result(make_cluster: MakeCluster) -> None:
    lines = "import socket\nsocket.socket(socket.AF_UNIX).bind('case/socket')\n"
    cluster = study_of(make_cluster, lines + "os.mkfifo('case/pipe')\n" + WRITES + "send(run)")
    cluster.run()
    assert collected(cluster) == ["whole"] * 2
    assert not {"socket", "pipe"} & set(os.listdir(cluster.home / "case"))
