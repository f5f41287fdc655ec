"""Scripts that use places which nothing names. See journal/work-directories.md, "Dead ends"."""

import subprocess
import sys

import pytest

from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster
from system.test_work_dirs import RUNS, assert_each_run_sent_its_number, study_of

AFTER_ITS_FINISH = """
send(run)
(pathlib.Path(__file__).parent / f"../OUT/{run}".lower()).write_text("kept")
"""


def test_what_a_run_writes_there_after_its_finish_is_kept(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, AFTER_ITS_FINISH)
    (results := cluster.home / "../out").mkdir()
    cluster.run()
    assert [(results / str(run)).read_text() for run in range(RUNS)] == ["kept"] * RUNS


# It would send -1 without its optional input. The other is its own, if there is room to copy that.
WITH_A_DEFAULT = """
above = pathlib.Path(__file__).parent.parent
large, small = above / "LARGE".lower(), above / "SMALL".lower()
if large.exists():
    small.write_text(str(run))
    meet()
send(small.read_text() if large.exists() else -1)
"""


def run_without_times_of_access(cluster: Cluster) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    (cluster.home / "../large").write_bytes(bytes(9 << 20))
    (cluster.home / "../small").write_text("9")
    script = 'mount --bind -o noatime "$0" "$0" && exec "$@"'
    apart = ["unshare", "--mount", "sh", "-c", script, str(cluster.home)]
    command = apart + cluster.command("run", cluster.study_file)
    subprocess.run(command, env=cluster.environment, check=True, timeout=2 * TIMEOUT_S)


def test_no_input_is_missing_where_times_of_access_are_not_kept(make_cluster: MakeCluster) -> None:
    run_without_times_of_access(cluster := study_of(make_cluster, WITH_A_DEFAULT))
    assert_each_run_sent_its_number(cluster)
    assert not (cluster.dir / "runs/0/2").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large place is shared there")
def test_no_input_is_shared_where_times_of_access_are_not_kept(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, WITH_A_DEFAULT.replace("SMALL", "LARGE"))
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)


SEARCHES_FOR_ITS_OUTPUT = """
pathlib.Path("own.out").write_text(str(run))
send(sum(int(file.read_text()) for file in pathlib.Path().rglob("*.out")))
"""


def test_a_search_of_the_work_directory_finds_no_trials_output(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, SEARCHES_FOR_ITS_OUTPUT)
    (cluster.home / "trial.out").write_text("9")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert [path.name for path in cluster.dir.glob("runs/0/*")] == ["1"]


WRITES_BESIDE_ITSELF = """
os.chdir(pathlib.Path(__file__).parent)
with h5py.File("out.h5", "w") as file:
    file["depth"] = numpy.full(4, float(run))
os.execl(sys.argv[2], sys.argv[2], "feed", "--field=depth=out.h5")
"""


def test_what_a_run_writes_beside_its_script_is_its_own_to_feed(make_cluster: MakeCluster) -> None:
    command = [sys.executable, "solver.py", "{home}", str(QUORRA)]
    (cluster := study_of(make_cluster, WRITES_BESIDE_ITSELF, command=command)).run()
    assert_each_run_sent_its_number(cluster)
