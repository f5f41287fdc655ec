"""Scripts that use places which nothing names. See journal/work-directories.md, "Dead ends"."""

import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster
from support.given_values import counted_runs
from system.test_work_dirs import RUNS, assert_each_run_sent_its_number, give_scheduler, study_of

AFTER_ITS_FINISH = """
send(run)
(pathlib.Path(__file__).parent / f"../OUT/{run}".lower()).write_text("kept")
"""


def test_what_a_run_writes_there_after_its_finish_is_kept(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, AFTER_ITS_FINISH)
    (results := cluster.home / "../out").mkdir()
    cluster.run()
    assert [(results / str(run)).read_text() for run in range(RUNS)] == ["kept"] * RUNS


# It would send -1 without its optional input.
WITH_A_DEFAULT = """
above = pathlib.Path(__file__).parent.parent
large, small = above / "LARGE".lower(), above / "SMALL".lower()
if large.exists():
    small.write_text(str(run))
    meet()
send(small.read_text() if large.exists() else -1)
"""


def run_without_times_of_access(cluster: Cluster, check: bool = True) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    (cluster.home / "../large").write_bytes(bytes(9 << 20))
    (cluster.home / "../small").write_text("9")
    script = 'mount --bind -o noatime "$0" "$0" && exec "$@"'
    apart = ["unshare", "--mount", "sh", "-c", script, str(cluster.home)]
    command = apart + cluster.command("run", cluster.study_file)
    subprocess.run(command, env=cluster.environment, check=check, timeout=2 * TIMEOUT_S)


@pytest.mark.parametrize("scheduler", ["local", "packed"])
def test_no_input_is_missing_where_times_of_access_are_not_kept(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, scheduler: str
) -> None:
    cluster = study_of(make_cluster, WITH_A_DEFAULT, scheduler=scheduler)
    give_scheduler(cluster, request, scheduler)
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)
    assert not list(cluster.dir.glob("runs/*/4"))  # it tries two places in turn


def test_no_input_is_shared_where_times_of_access_are_not_kept(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, WITH_A_DEFAULT.replace("SMALL", "LARGE"))
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)
    assert (cluster.home / "../large").stat().st_size == 9 << 20


DIES_WITHOUT_IT = """
small = pathlib.Path(__file__).parent.parent / "SMALL".lower()
if small.is_symlink():
    (home / "tripwire").write_text(os.readlink(small))
send(run + int(small.read_text()) - 9)
"""


def test_a_run_that_dies_for_want_of_an_input_there_loses_no_attempt(
    make_cluster: MakeCluster,
) -> None:
    run_without_times_of_access(cluster := study_of(make_cluster, DIES_WITHOUT_IT))
    assert_each_run_sent_its_number(cluster)
    assert not Path((cluster.home / "tripwire").read_text()).parent.exists()


FINDS = """
found = os.popen(f"find {os.path.dirname(__file__)} -name '*.dat'").readlines()
send(run + len(found) - 1)
"""


def test_find_misses_no_input_there(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, FINDS)
    (cluster.home / ".rain").mkdir()
    (cluster.home / ".rain/1.dat").write_text("1")
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)


def with_a_mount_of_its_own(mount: str) -> list[str]:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    apart = ["unshare", "--mount", "sh", "-c", f'mount {mount} && exec "$@"', "{home}"]
    return [*apart, sys.executable, "solver.py", "{home}"]


def test_only_the_jobs_machine_may_keep_no_times_of_access(
    make_cluster: MakeCluster, request: pytest.FixtureRequest
) -> None:
    command = with_a_mount_of_its_own('--bind -o noatime "$0" "$0"')
    cluster = study_of(make_cluster, DIES_WITHOUT_IT, scheduler="slurm", command=command)
    give_scheduler(cluster, request, "slurm")
    (cluster.home / "../small").write_text("9")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_a_container_in_which_nothing_can_be_noticed_is_refused(make_cluster: MakeCluster) -> None:
    command = with_a_mount_of_its_own("-t tmpfs none /dev/shm")
    cluster = study_of(make_cluster, WITH_A_DEFAULT, command=command)
    run_without_times_of_access(cluster, check=False)
    assert "Bind /dev/shm" in (cluster.dir / "runs/0/1/solver.log").read_text()
    assert not counted_runs(cluster.up())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="find does not follow the link")
def test_find_that_starts_at_a_dead_end_misses_no_input(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, FINDS.replace(" -name", "/../{'RAIN'.lower()} -name"))
    (cluster.home / "../rain").mkdir()
    (cluster.home / "../rain/1.dat").write_text("1")
    cluster.run()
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


LISTS_THE_ATTEMPTS = """
(pathlib.Path(__file__).parent / "notes").write_text("changed")
assert {path.name for path in pathlib.Path(os.environ["QUORRA_DIR"]).glob("runs/*/*")} == {"1"}
send(run)
"""


def test_runs_has_only_work_directories_and_the_report_finds_what_stays(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, LISTS_THE_ATTEMPTS, remove_work_dirs=True)
    (cluster.home / "notes").write_text("old")
    report = cluster.run().stdout
    (kept,) = cluster.dir.glob("launcher/scripts/0-1/**/notes")
    assert kept.read_text() == "changed" and str(kept) in report


WRITES_BESIDE_ITSELF = """
os.chdir(pathlib.Path(__file__).parent)
with h5py.File("out.h5", "w") as file:
    file["depth"] = numpy.full(4, float(run))
os.execl(sys.argv[2], sys.argv[2], "feed", "--field=depth=out.h5")
"""


@pytest.mark.parametrize("runs_is_a_link", [False, True])
def test_what_a_run_writes_beside_its_script_is_its_own_to_feed(
    make_cluster: MakeCluster, runs_is_a_link: bool
) -> None:
    command = [sys.executable, "solver.py", "{home}", str(QUORRA)]
    cluster = study_of(make_cluster, WRITES_BESIDE_ITSELF, command=command)
    if runs_is_a_link:
        (scratch := cluster.home / "../scratch").mkdir(mode=0o700)
        cluster.dir.mkdir(mode=0o700, exist_ok=True)
        (cluster.dir / "runs").symlink_to(scratch.resolve())
    cluster.run()
    assert_each_run_sent_its_number(cluster)
