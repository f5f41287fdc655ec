"""Nothing that one attempt leaves in its tree reaches the run to which that is handed on."""

import contextlib
import os
import socket
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.given_values import saved
from support.launched import said
from system.test_work_dirs import give_scheduler, study_of

# Each run sends how many facts about its files differ from the first run's.
COMPARES = """
import json, subprocess
def facts(path):
    status, is_file = path.lstat(), path.is_file() and not path.is_symlink()
    marks = {name: str(os.getxattr(path, name, follow_symlinks=False))
             for name in os.listxattr(path, follow_symlinks=False)}
    own = [status.st_nlink, status.st_mtime_ns, path.read_text()] if is_file else []
    return [status.st_mode, status.st_gid, marks, own, os.path.relpath(path.resolve())]
paths = [*map(pathlib.Path, [".", "..", "case", "../rain"]), *pathlib.Path().glob("[!.nqs]*")]
paths += [*pathlib.Path("case").rglob("*"), *pathlib.Path("../rain").rglob("*")]
seen, first = {str(path): facts(path) for path in paths}, home.parent / "rain.json"
if not first.exists():
    first.write_text(json.dumps(seen))
wanted = json.loads(first.read_text())
wrong = [name for name in seen | wanted if seen.get(name) != wanted.get(name)]
print("wrong:", wrong)
with open(home.parent / "rain.log", "a") as file:
    print(os.stat("case/kept").st_ctime_ns, file=file)
"""
HABITS = [
    "chmod 444 case/deck; chmod 500 case/deep; chmod 700 . ..; chmod g+s case",
    "cp -p case/deck old; echo 9 >case/deck; touch -r old case/deck; rm old",
    "touch -d 2001-01-01 case/deck case/deep case",
    "mv case/deck swap; mv case/deep/inner case/deck; mv swap case/deep/inner",
    "mv case/deep away; echo 9 >away/inner; mv away case/deep",
    "ln case/deck twin; ln -sfn deep/inner case/link; mkfifo pipe",
    "gzip case/deck; mv case/deck.gz .; rm -r case/deep; ln -s .. case/deep",
    "rm -r ../rain; mkdir -p shut/in; chmod 0 shut",
    "rm -r case/deep; rm case/link; rm *.toml",
    f"{sys.executable} -c \"import os; [os.setxattr(one, 'user.done', b'1')"
    " for one in ('.', '..', 'case', 'case/deep', 'case/deck')]\"",
    f"{sys.executable} -c \"import numpy; numpy.memmap('case/deck', mode='r+')[0] = 57\"",
]


def study_with(make_cluster: MakeCluster, lines: str, **runs: Any) -> Cluster:
    keys = {"concurrency": 1, "overlap": False, "links": ["../rain"]} | runs
    cluster = study_of(make_cluster, COMPARES + lines, **keys)
    for name in "case/deck", "case/kept", "case/deep/inner", "../rain/gauge":
        (cluster.home / name).parent.mkdir(exist_ok=True)
        (cluster.home / name).write_text(name[-1] + "\n")
    (cluster.home / "case/link").symlink_to("deck")
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    return cluster


def assert_all_saw_the_same(cluster: Cluster, runs: int) -> None:
    logs = [log.read_text() for log in cluster.dir.glob("runs/*/*/solver.log")]
    assert saved(cluster).depth_values[:, 0, 0].values.tolist() == [0] * runs, logs


def copies_made(cluster: Cluster) -> int:
    return len(set((cluster.home.parent / "rain.log").read_text().split()))


@pytest.mark.ordinary
def test_no_habit_of_a_solver_reaches_the_next_run(make_cluster: MakeCluster) -> None:
    lines = f"send(len(wrong))\nos.system({HABITS!r}[run % {len(HABITS)}])"
    cluster = study_with(make_cluster, lines, count=len(HABITS) + 3)
    cluster.run()
    assert_all_saw_the_same(cluster, len(HABITS) + 3)
    assert copies_made(cluster) < len(HABITS)


# As Linux has it. The study's own disk stands in for an export.
VOLUMES = """\
NV SERVER   PORT DEV          FSID                              FSC
v4 7f000001  801 {device:12} 34931f044c2a439b:954c5d830fa4be8c no
v4 7f000001  801 0:9999       {other:33} no
"""


@pytest.mark.parametrize("other, is_twice", [("34931f044c2a439b:954c5d830fa4be8c", 1), ("7:0", 0)])
def test_nothing_is_handed_on_where_an_export_of_nfs_has_two_caches(
    make_cluster: MakeCluster, other: str, is_twice: int
) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs a mount namespace")
    cluster = study_with(make_cluster, "send(len(wrong))", count=6)
    (fs := cluster.home.parent / "fs/nfsfs").mkdir(parents=True)
    device = f"{os.major(fs.stat().st_dev)}:{os.minor(fs.stat().st_dev)}"
    (fs / "volumes").write_text(VOLUMES.format(device=device, other=other))
    disguise = 'mount --bind "$0" /proc/fs && exec "$@"'
    apart = ["unshare", "--mount", "sh", "-c", disguise, str(fs.parent)]
    command = [*apart, *cluster.command("run", cluster.study_file)]
    subprocess.run(command, env=cluster.environment, check=True, timeout=2 * TIMEOUT_S)
    assert_all_saw_the_same(cluster, 6)
    assert (copies_made(cluster) == 6) == is_twice


# It leaves the job's session, and has none of its variables. It writes as long as it can.
LEAVES_A_WRITER = """
import fcntl
def write_later(line, **options):
    loop = f"sleep 0.3; while {{ {line}; }} && [ -e {home}/case ]; do sleep 0.05; done"
    subprocess.Popen(["sh", "-c", loop], env={}, start_new_session=True, **options)
time.sleep(0.2)
send(len(wrong) + (open("case/deck").read() != "k\\n"))
"""
WRITERS = {
    "by its folder": "write_later('echo 9 >deck', cwd='case')",
    "by an open file": "write_later('echo 9', cwd='/', stdout=open('case/deck', 'a'))",
    # The launcher cannot see that this one has the file open, as if it were on another node.
    "unseen": "high = fcntl.fcntl(os.open('case/deck', os.O_RDWR), fcntl.F_DUPFD, 400)\n"
    "low = [os.dup(1) for _ in range(300)]\n"
    "write_later(f'echo 9 >/dev/fd/{high}', cwd='/', pass_fds=[*low, high])",
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_process_that_a_run_leaves_behind_writes_in_no_other_runs_files(
    make_cluster: MakeCluster, request: pytest.FixtureRequest, writer: str
) -> None:
    scheduler = "packed" if writer == "unseen" else "local"
    lines = LEAVES_A_WRITER + WRITERS[writer]
    cluster = study_with(make_cluster, lines, count=4, scheduler=scheduler)
    give_scheduler(cluster, request, scheduler)
    try:
        cluster.run()
    finally:
        (cluster.home / "case").rename(cluster.home / "ended")
    assert_all_saw_the_same(cluster, 4)


def test_nor_does_a_shell_that_the_user_has_left_in_a_work_directory(
    make_cluster: MakeCluster,
) -> None:
    lines = """
(home.parent / f"rain-{run}").touch()
while not (home.parent / f"rain-{run}.go").exists():
    time.sleep(0.05)
send(open("case/deck").read() != "k\\n")
"""
    cluster = study_with(make_cluster, lines, count=4)
    running, shell = cluster.start_run(), None
    for _ in range(4):
        (mark,) = wait_until(lambda: list(cluster.home.parent.glob("rain-?")), "the next run")
        if shell:
            assert shell.stdin and shell.stdout
            print("echo 9 >deck; echo", file=shell.stdin, flush=True)
            shell.stdout.readline()
        else:
            case, pipe = cluster.dir / "runs" / mark.name[-1] / "1/case", subprocess.PIPE
            shell = subprocess.Popen("sh", cwd=case, stdin=pipe, stdout=pipe, text=True)
        mark.rename(f"{mark}.go")
    assert running.wait(TIMEOUT_S) == 0, said(cluster)
    assert shell and shell.communicate()
    assert_all_saw_the_same(cluster, 4)


@pytest.mark.xfail(strict=False, reason="a directory is reused, though somebody may still be in it")
def test_nor_does_a_shell_on_another_machine(make_cluster: MakeCluster) -> None:
    """A descriptor that waits in a socket stands for it, since no process shows that either."""
    lines = """
(home.parent / f"rain-{run}").touch()
while not (home.parent / f"rain-{run}.go").exists():
    time.sleep(0.05)
send(open("case/deck").read() != "k\\n")
"""
    cluster = study_with(make_cluster, lines, count=4)
    running, (there, here) = cluster.start_run(), socket.socketpair()
    for turn in range(4):
        (mark,) = wait_until(lambda: list(cluster.home.parent.glob("rain-?")), "the next run")
        if turn == 0:
            place = os.open(cluster.dir / "runs" / mark.name[-1] / "1/case", os.O_DIRECTORY)
        else:
            (place,) = socket.recv_fds(here, 1, 1)[1]
            with contextlib.suppress(FileNotFoundError):
                Path(f"/proc/self/fd/{place}/deck").write_text("9\n")
        socket.send_fds(there, [b"."], [place])
        os.close(place)
        mark.rename(f"{mark}.go")
    there.close()
    here.close()
    assert running.wait(TIMEOUT_S) == 0, said(cluster)
    assert_all_saw_the_same(cluster, 4)
