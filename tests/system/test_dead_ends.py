"""Scripts that use places which nothing names. See journal/work-directories.md, "Dead ends"."""

import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import QUORRA, TIMEOUT_S, Cluster, MakeCluster
from support.given_values import counted_runs
from support.launched import manifest_of
from support.slurm import MPI_VARIABLES
from support.solvers import MPI_ENVIRONMENT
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
    run_without_times_of_access(cluster, check=False)
    assert 'links = [".rain"]' in (cluster.dir / "logs/launcher.log").read_text()
    cluster.revise({"runs": {"links": [".rain"]}})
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


@pytest.mark.parametrize("find", ["find", "/usr/bin/find"])
def test_find_that_starts_at_a_dead_end_misses_no_input(
    make_cluster: MakeCluster, find: str
) -> None:
    lines = FINDS.replace(" -name", "/../{'RAIN'.lower()} -name").replace("find", find)
    cluster = study_of(make_cluster, lines)
    (cluster.home / "../rain").mkdir()
    (cluster.home / "../rain/1.dat").write_text("1")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert not list(cluster.dir.glob("launcher/trees/*-2/**/rain"))


EXPORTS_A_FUNCTION = """
import shutil, subprocess
line = "own() { echo $QUORRA_RUN; }; export -f own; find -P / -maxdepth 0 -exec bash -c own ';'"
assert not shutil.which("find").startswith("/proc")  # which other nodes could not run
send(subprocess.check_output(["bash", "-c", line]) or -1)
"""


def test_find_passes_on_exported_functions(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, EXPORTS_A_FUNCTION)
    (cluster.home / "../rain").mkdir()
    cluster.run()
    assert_each_run_sent_its_number(cluster)


# A process with a /dev/shm of its own is as one on another node.
OTHER_NODE = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm; exec "$@"', "-"]
FAR_SOLVER = [sys.executable, "../a/b/c/bin/solver.py", "{home}"]
ASKS_ANOTHER_NODE = f"""
folder = pathlib.Path(__file__).parent.parent / "RAIN".lower()
(home / "started").touch()
send(run + len(os.popen({shlex.join(OTHER_NODE)!r} + f" cat {{folder}}/0.dat").read()) - 1)
"""
ONLY_THE_SECOND_RANK_LOOKS = """
from mpi4py import MPI
world, rain = MPI.COMM_WORLD, pathlib.Path(__file__).parent.parent / "RAIN".lower()
found = world.allreduce(int(world.rank == 1 and (rain / "0.dat").exists()))
with quorra.attach(numpy.arange(2) + 2 * world.rank, comm=world) as writer:
    writer.send("depth", 0, numpy.full(2, run + found - 1.0))
"""


def move_far_away(cluster: Cluster, files_above: int) -> None:
    for folder in ("bin", "rain"):
        (cluster.home / "../a/b/c" / folder).mkdir(parents=True)
    (cluster.home / "solver.py").rename(cluster.home / FAR_SOLVER[1])
    for number in range(files_above):
        (cluster.home / f"../a/b/c/rain/{number}.dat").write_text("1")


def study_of_two_nodes(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, files: int, **runs: int
) -> Cluster:
    keys = {"scheduler": "packed", "command": FAR_SOLVER} | runs
    cluster = study_of(make_cluster, ASKS_ANOTHER_NODE, **keys)
    give_scheduler(cluster, request, "packed")
    cluster.revise({"runs": {"packed": {"ranks": 2, "launch": ["env", "HOSTS={hosts}"]}}})
    (cluster.home / "nodes").write_text("127.0.0.2 1\n127.0.0.3 1\n")
    move_far_away(cluster, files)
    return cluster


def test_a_job_of_several_nodes_is_asked_only_about_files_that_were_there_at_first(
    make_cluster: MakeCluster, request: pytest.FixtureRequest
) -> None:
    cluster = study_of_two_nodes(make_cluster, request, 1, count=1)
    (cluster.home / "started").write_text("an input, perhaps")
    run_without_times_of_access(cluster, check=False)
    assert '"started"]' in (cluster.dir / "logs/launcher.log").read_text()
    (cluster.home / "started").unlink()
    run_without_times_of_access(cluster)
    cluster.revise({"runs": {"count": 2}})
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("files", [1, 2001])
def test_a_job_of_several_nodes_gets_all_that_its_script_can_reach_or_never_starts(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, files: int
) -> None:
    cluster = study_of_two_nodes(make_cluster, request, files)
    run_without_times_of_access(cluster, check=files == 1)
    if files == 1:
        assert_each_run_sent_its_number(cluster)
    else:
        assert "Name the script as {home}/" in (cluster.dir / "logs/launcher.log").read_text()
        assert not (cluster.home / "started").exists()


def test_a_rank_on_a_node_without_a_watcher_misses_no_input(make_cluster: MakeCluster) -> None:
    command = ["mpirun", "-n", "1", *FAR_SOLVER, ":", "-n", "1", *OTHER_NODE, *FAR_SOLVER]
    cluster = study_of(make_cluster, ONLY_THE_SECOND_RANK_LOOKS, command=command)
    cluster.environment |= MPI_ENVIRONMENT | MPI_VARIABLES
    move_far_away(cluster, 1)
    run_without_times_of_access(cluster)
    assert_each_run_sent_its_number(cluster)


SEARCHES_FOR_ITS_OUTPUT = """
pathlib.Path("own.out").write_text(str(run))
send(sum(int(file.read_text()) for file in pathlib.Path().rglob("*.out")))
"""


def test_a_search_of_the_work_directory_finds_no_trials_output(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, SEARCHES_FOR_ITS_OUTPUT)
    (cluster.home / "trial.out").write_text("9")
    assert "trial.out" in (refused := cluster.run(check=False)).stdout + refused.stderr
    (cluster.home / "trial.out").unlink()
    earlier = set(cluster.dir.glob("runs/0/*/solver.log"))
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert len(set(cluster.dir.glob("runs/0/*/solver.log")) - earlier) == 1


LISTS_THE_ATTEMPTS = """
(pathlib.Path(__file__).parent / "notes").write_text("changed")
assert {path.name for path in pathlib.Path(os.environ["QUORRA_DIR"]).glob("runs/*/*")} == {"1"}
send(run)
"""


def test_runs_has_only_work_directories_and_the_report_finds_what_stays(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, LISTS_THE_ATTEMPTS, remove_work_dirs=True, links=["notes"])
    (cluster.home / "notes").write_text("old")
    report = cluster.run().stdout
    (kept,) = cluster.dir.glob("runs/0/1/notes")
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


# The watcher stands still until the run has counted, or has a question for it.
UNHEARD = """
import signal, threading
def is_asked():
    name = os.environ.get("QUORRA_WATCHER_SOCKET", "no such socket")
    return pathlib.Path("/proc/net/unix").read_bytes().count(name.encode()) > 1
def resume():
    while not has_ended.wait(0.05) and not is_asked():
        pass
    os.kill(watcher, signal.SIGCONT)
watcher, has_ended = int(os.environ["QUORRA_WATCHER"]), threading.Event()
os.kill(watcher, signal.SIGSTOP)
threading.Thread(target=resume).start()
try:
    send(run + error())
finally:
    has_ended.set()
"""
UNDOES_A_WRITE = """
def error():
    before = os.stat("terrain")
    with open("terrain", "r+b", buffering=0) as file:
        file.write(bytes(1))
    os.utime("terrain", ns=(before.st_atime_ns, before.st_mtime_ns))
    return before.st_nlink - 1
"""
LISTS_A_FOLDER = """
def error():
    return len(os.popen("find . -name '*.dat'").readlines()) - 1
"""


def test_a_run_waits_for_its_watcher_to_hear_of_a_write(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, UNDOES_A_WRITE + UNHEARD, links=["terrain"], concurrency=1)
    (cluster.home / "terrain").write_bytes(bytes(70 << 20))
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_and_to_hear_of_a_search(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, LISTS_A_FOLDER + UNHEARD, count=1)
    (cluster.home / ".rain").mkdir()
    (cluster.home / ".rain/1.dat").write_text("1")
    run_without_times_of_access(cluster, check=False)
    assert not manifest_of(cluster)
    assert 'links = [".rain"]' in (cluster.dir / "logs/launcher.log").read_text()


def test_and_to_hear_that_it_opened_an_edited_file(make_cluster: MakeCluster) -> None:
    lines = 'def error(): return int(open("../ROUGH".lower()).read())'
    cluster = study_of(make_cluster, lines + UNHEARD, count=1)
    (cluster.home / "../rough").write_text("0")
    run_without_times_of_access(cluster)
    (cluster.home / "../rough").write_text("22")
    cluster.revise({"runs": {"count": 2}})
    run_without_times_of_access(cluster, check=False)
    assert manifest_of(cluster) == [0]
    assert "rough was changed" in (cluster.dir / "logs/launcher.log").read_text()
