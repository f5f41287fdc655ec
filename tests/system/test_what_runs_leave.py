"""A counted run leaves only its results and its log, and `quorra log` finds that."""

import json
import subprocess

import pytest

from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster, wait_until
from system.test_work_dirs import study_of


def planned_inodes(cluster: Cluster, which: str = "run_inodes") -> int:
    plan = subprocess.check_output([QUORRA, "plan", cluster.study_file, "--json"])
    return int(json.loads(plan)[which])


def test_an_ordinary_study_keeps_each_log_in_its_work_directory(make_cluster: MakeCluster) -> None:
    lines = "print('attempt', os.environ['QUORRA_ATTEMPT'], flush=True)\n"
    lines += "assert run == 0 or os.environ['QUORRA_ATTEMPT'] == '2'\nsend(run)"
    cluster = study_of(make_cluster, lines, max_attempts=2)
    cluster.run()
    left = {one.name for one in (cluster.dir / "runs/0/1").iterdir()}
    (note,) = (name for name in left if name.startswith(".uncopied-inputs-"))
    assert left == {"solver.log", note}
    assert [one.name for one in cluster.dir.glob("launcher/trees/*")] == ["1-1"]
    assert cluster.quorra("log", "1").stdout == "attempt 2\n"
    assert "AssertionError" in cluster.quorra("log", "1", "--attempt", "1").stdout
    assert "run 2 has no log" in cluster.quorra("log", "2", check=False).stderr
    assert planned_inodes(cluster) == 8


def test_no_ended_attempt_leads_to_an_original(make_cluster: MakeCluster) -> None:
    lines = "assert os.environ['QUORRA_ATTEMPT'] == '2'\nsend(run)"
    cluster = study_of(make_cluster, lines, max_attempts=2)
    cluster.run()
    entries = [one for attempt in cluster.dir.glob("runs/*/*") for one in attempt.iterdir()]
    assert len(entries) >= 4
    assert [one for one in entries if not one.resolve().is_relative_to(cluster.dir)] == []


# The first runs to start each do one of these. All others wait until the study is stopped.
TAKES_A_TURN = """
for turn in range(7):
    try:
        (home / "../turns" / str(turn)).symlink_to(str(run))
        break
    except FileExistsError:
        pass
else:
    time.sleep(600)
if turn == 0:
    pathlib.Path("own").write_text("kept")
print("x" * (2 << 20) if turn == 1 else "\\0" if turn == 2 else f"run {run}, attempt 1\\nis over")
send(run)
"""


def test_a_large_study_gathers_small_logs(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, TAKES_A_TURN, count=10_001)
    (turns := cluster.home / "../turns").mkdir()
    running = cluster.start_run()
    wait_until(lambda: len(list(turns.iterdir())) == 7, "seven runs to start")
    runs = [str((turns / str(turn)).readlink()) for turn in range(7)]
    wait_until(
        lambda: not any((cluster.dir / "runs" / run).exists() for run in runs[3:])
        and not any((cluster.dir / "runs" / run / "1").is_symlink() for run in runs[:3]),
        "their folders to be cleared",
    )
    running.terminate()
    running.wait(TIMEOUT_S)
    assert (cluster.dir / "runs" / runs[0] / "1/own").read_text() == "kept"
    assert all((cluster.dir / "runs" / run / "1/solver.log").exists() for run in runs[:3])
    assert len(list(cluster.dir.glob("launcher/run-logs/*"))) == 1
    (gathered,) = cluster.dir.glob("launcher/run-logs/*")
    with gathered.open("a") as file:  # as a launcher that was killed would leave it
        file.write(f"run {runs[3]}, attempt 1\nhalf")
    for run in runs[3:]:
        assert cluster.quorra("log", run).stdout == f"run {run}, attempt 1\nis over\n"
    assert len(cluster.quorra("log", runs[1]).stdout) == (2 << 20) + 1
    assert planned_inodes(cluster) == 0


@pytest.mark.parametrize("neighbours", [0, 300])  # so many share one dead end
def test_the_plan_counts_the_trees_of_running_attempts_and_a_pause_removes_them(
    make_cluster: MakeCluster, neighbours: int
) -> None:
    lines = "(home / '../waits').touch()\n"
    lines += "while not (home / '../go').exists(): time.sleep(0.05)\nsend(run)"
    cluster = study_of(make_cluster, lines, count=10_001, concurrency=1)
    for number in range(100):  # these outweigh what others put in /tmp before the plan is made
        (cluster.home / f"case/input-{number}").touch()
    for number in range(neighbours):
        cluster.home.with_name(f"project-{number}").mkdir()
    cluster.start_run()
    wait_until((cluster.home / "../waits").exists, "a run to start")
    trees = cluster.dir / "launcher/trees"
    (tree,) = trees.glob("[0-9]*-1")  # a spare may be in the making beside it
    listing = subprocess.check_output(["du", "-s", "--inodes", tree])
    of_one = int(listing.split()[0])
    assert of_one < planned_inodes(cluster, "running_inodes") < 4 * of_one
    cluster.quorra("pause")
    (cluster.home / "../go").touch()
    wait_until(lambda: not any(trees.iterdir()), "the spare trees to be removed")
