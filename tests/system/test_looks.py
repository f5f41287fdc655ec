"""The user's look at a running attempt harms nothing, and hides nothing that the run did."""

import contextlib
import shlex
import subprocess

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster
from support.launched import attempts_started, said
from system.test_dead_ends import OTHER_NODE
from system.test_work_dirs import (
    WAITS,
    assert_each_run_sent_its_number,
    give_scheduler,
    study_of,
    wait_for_all,
)

LOOKS = "ls -l; ls -laR; du -a; find . -ls; tar cf /dev/stdout . | wc -c; grep -r x ."


def look_at(cluster: Cluster, attempt: int = 1, line: str = LOOKS) -> int:
    """Returns the exit code of the study."""
    (cluster.home / "rain.dat").write_text("1")
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    for folder in cluster.dir.glob("runs/[01]"):
        subprocess.run(line, shell=True, cwd=folder / str(attempt), capture_output=True)
    (cluster.home / "go").touch()
    return running.wait(TIMEOUT_S)


@pytest.mark.parametrize("line", [LOOKS, 'cd "$STUDY"; du; tar cf - launcher runs | wc -c'])
def test_a_look_repeats_no_run(make_cluster: MakeCluster, line: str) -> None:
    cluster = study_of(make_cluster, WAITS + "send(run)")
    assert look_at(cluster, line=line.replace("$STUDY", str(cluster.dir))) == 0, said(cluster)
    assert attempts_started(cluster) == [(0, 1), (1, 1)]
    assert_each_run_sent_its_number(cluster)


def test_nor_does_one_from_a_login_node(
    make_cluster: MakeCluster, request: pytest.FixtureRequest
) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    cluster = study_of(make_cluster, WAITS + "send(run)", scheduler="packed")
    give_scheduler(cluster, request, "packed")
    assert look_at(cluster, line=shlex.join([*OTHER_NODE, "ls", "-lL"])) == 0, said(cluster)
    assert attempts_started(cluster) == [(0, 1), (1, 1)]


# The second of three jobs is looked at between two saves.
CONTINUED = f"""
attempt = int(os.environ["QUORRA_ATTEMPT"])
with quorra.attach(numpy.arange(4)) as writer:
    assert writer.resume() == [None, 1, 3][attempt - 1]
    if attempt == 1:
        writer.send("depth", 0, numpy.full(4, float(run)))
        writer.save(1)
    if attempt == 2:
        writer.save(2)
        exec({WAITS!r})
        writer.save(3)
    if attempt < 3:
        sys.exit(75)
"""


def test_a_look_discards_no_save(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, CONTINUED, continue_codes=[75])
    assert look_at(cluster, attempt=2) == 0, said(cluster)
    assert len(attempts_started(cluster)) == 6
    assert_each_run_sent_its_number(cluster)


SEARCHES = "len(os.popen(\"FIND . -TYPE f -INAME '*.DAT'\".lower()).readlines())"
WALKS = "sum(one.is_file(follow_symlinks=False) for one in entries('.') if '.dat' in one.name)"
ENTRIES = """
def entries(folder):
    for one in os.scandir(folder):
        yield from entries(one.path) if one.is_dir(follow_symlinks=False) else [one]
"""


@pytest.mark.parametrize(
    "before, after",
    [("0", "os.path.exists('RAIN.DAT'.lower())"), ("0", SEARCHES), (WALKS, "0")],
    ids=["it tries the file", "it searches", "it has walked"],
)
def test_a_look_hides_no_input_that_the_run_passes_over(
    make_cluster: MakeCluster, before: str, after: str
) -> None:
    lines = f"{ENTRIES}found = {before}\ntime.sleep(0.05)\n{WAITS}\nsend(run + found + {after} - 1)"
    cluster = study_of(make_cluster, lines)
    assert look_at(cluster) == 1
    assert "0 of 2 runs counted" in said(cluster) and '"rain.dat"' in said(cluster)


@pytest.mark.parametrize("line", [LOOKS, "exec sleep 60"], ids=["has left", "stays idle"])
def test_nor_a_walk_that_the_run_makes_later(make_cluster: MakeCluster, line: str) -> None:
    cluster = study_of(make_cluster, f"{ENTRIES}{WAITS}\ntime.sleep(5)\nsend(run + {WALKS} - 1)")
    (cluster.home / "rain.dat").write_text("1")
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    with contextlib.ExitStack() as shells:
        for folder in cluster.dir.glob("runs/[01]/1"):
            shell = subprocess.Popen(line, shell=True, cwd=folder, stdout=subprocess.DEVNULL)
            shells.callback(shell.kill)
        (cluster.home / "go").touch()
        assert running.wait(TIMEOUT_S) == 1
    assert "0 of 2 runs counted" in said(cluster) and '"rain.dat"' in said(cluster)


def test_a_shell_may_stay_in_the_directory_and_walk_later(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, WAITS + "send(run)")
    assert look_at(cluster, line="test $(pwd -P | grep -c /0-1/) = 0 || sleep 5; du; true") == 0
    assert attempts_started(cluster) == [(0, 1), (1, 1)]


# bindfs does not set a time of access unless it is given the time of writing too.
def test_bindfs_is_not_taken_for_a_walk(make_cluster: MakeCluster) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    cluster = study_of(make_cluster, "send(run)")
    (real := cluster.home.parent / "real").mkdir(mode=0o700)
    cluster.dir.mkdir(exist_ok=True)
    script = 'bindfs "$0" "$1" || exit; at=$1; shift; "$@"; code=$?; umount -l "$at"; exit $code'
    apart = ["unshare", "--mount", "sh", "-c", script, str(real), str(cluster.dir)]
    command = apart + cluster.command(
        "run", cluster.study_file, "--data-dir", real.with_name("data")
    )
    done = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=TIMEOUT_S)
    assert done.returncode == 0, done.stderr
    assert sorted(one.name for one in real.glob("runs/*/*")) == ["1", "1"]
