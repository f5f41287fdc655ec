"""A process that cannot start says why, in the starting command's output and in the status."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest

from support.cluster import BUILD, Cluster, MakeCluster, wait_until

SOLVER = [str(BUILD / "bin/quorra-synthetic-solver"), "--cells=1000", "--steps=4"]
SMALL = {"cells": 1000, "steps": 4, "runs": {"count": 4, "command": SOLVER}}


def script(path: Path, text: str) -> Path:
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def limited(cluster: Cluster, limit: int, *words: str | Path) -> "subprocess.CompletedProcess[str]":
    line = ["prlimit", f"--as={limit}", *cluster.command(*words)]
    return subprocess.run(
        line, env=cluster.environment, capture_output=True, text=True, timeout=300
    )


def check_status_tells(cluster: Cluster, role: str, *words: str) -> None:
    def tells() -> bool:
        problems = [node["problem"] for node in cluster.nodes(role)]
        text = cluster.quorra("status", check=False).stdout
        return any(all(word in each for word in words) for each in problems) and words[0] in text

    wait_until(tells, f"the status to say why the {role} fails")


@pytest.mark.parametrize("gigabytes", [8, 2])
def test_a_study_finishes_within_a_limit_on_address_space(
    make_cluster: MakeCluster, gigabytes: int
) -> None:
    # As on a machine with 32 cores.
    cluster = make_cluster(SMALL | {"server": {"threads": 32}})
    cluster.environment["MALLOC_ARENA_MAX"] = "256"
    done = limited(cluster, gigabytes * 10**9, "run", cluster.study_file)
    assert done.returncode == 0, done.stderr
    assert (cluster.dir / "maps.nc").exists()


def test_an_etcd_without_address_space_names_the_limit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL)
    greedy = 'exec /usr/bin/etcd "$@" --quota-backend-bytes=8589934592'
    etcd = script(cluster.home / "bin/etcd", greedy)
    cluster.environment["PATH"] = f"{etcd.parent}:{os.environ['PATH']}"
    done = limited(cluster, 8 * 10**9, "up", cluster.study_file)
    assert done.returncode and "cannot allocate memory" in done.stderr, done.stderr
    assert "7629 MiB: raise `ulimit -v`" in done.stderr
    check_status_tells(cluster, "etcd", "cannot allocate memory", "ulimit -v")


def test_an_etcd_that_is_mended_has_no_problem_left(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL)
    mended = cluster.home / "mended"
    text = (
        f'[ -e {shlex.quote(str(mended))} ] && exec /usr/bin/etcd "$@"; echo no such flag; exit 2'
    )
    etcd = script(cluster.home / "bin/etcd", text)
    cluster.environment["PATH"] = f"{etcd.parent}:{os.environ['PATH']}"
    cluster.up("--no-wait")
    check_status_tells(cluster, "etcd", "no such flag")
    mended.touch()
    cluster.wait_for(lambda s: not any(n["problem"] for n in s["nodes"]), "the problem to go")


# It ends a node of one role before its `main`, as a missing library or a limit would.
DIES_AT_ONCE = r"""
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

__attribute__((constructor)) static void die(int count, char** words) {
  if (count < 3 || strcmp(words[1], "node") || strcmp(words[2], getenv("DOOMED"))) return;
  fputs("the last words\n", stderr);
  raise(SIGKILL);
}
"""


def doom(cluster: Cluster, role: str) -> None:
    library = cluster.home / "doom.so"
    line = ["cc", "-shared", "-fPIC", "-o", str(library), "-x", "c", "-"]
    subprocess.run(line, input=DIES_AT_ONCE, text=True, check=True)
    cluster.environment |= {"LD_PRELOAD": str(library), "DOOMED": role}


@pytest.mark.parametrize("role", ["supervisor", "coordinator", "rank", "etcd"])
def test_a_server_that_is_killed_at_each_start_is_explained(
    make_cluster: MakeCluster, role: str
) -> None:
    cluster = make_cluster(SMALL)
    doom(cluster, role)
    done = cluster.quorra("run", cluster.study_file, check=False)
    assert done.returncode and "signal 9 (Killed): the last words" in done.stderr, done.stderr
    check_status_tells(cluster, role, "signal 9", "the last words")


def test_a_launcher_that_is_killed_at_each_start_is_explained(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL)
    doom(cluster, "launcher")
    cluster.start_run()
    log = cluster.home / "run.log"
    wait_until(lambda: "the last words" in log.read_text(), "`quorra run` to say why")
    check_status_tells(cluster, "launcher", "signal 9", "the last words")


def test_a_host_that_the_remote_shell_cannot_reach_is_explained(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL)
    shell = script(
        cluster.home / "bin/shell", 'echo "$1: Permission denied (publickey)."; exit 255'
    )
    hosts = ["--hosts", "127.0.0.2,127.0.0.3", "--remote-shell", f"{shell} {{host}}"]
    done = cluster.quorra("up", cluster.study_file, "--host", "127.0.0.2", *hosts, check=False)
    assert "code 255: 127.0.0.3: Permission denied (publickey)." in done.stderr, done.stderr
