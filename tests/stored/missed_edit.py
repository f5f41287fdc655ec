"""Usage: PYTHONPATH=tests:build/python /usr/bin/python3 tests/stored/missed_edit.py ARCHIVE

Stores a study on three directories, of which the last was stopped before the file was edited. Only
format 7 can be in that state without the ledger knowing which is right.
"""

import contextlib
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Iterator

from stored.freeze import if_stored
from support.cluster import Cluster

HOSTS = "127.48.87.1", "127.48.87.2", "127.48.87.3"
STUDY = {
    "cells": 16,
    "steps": 1,
    "fields": {"depth": {"units": "m"}},
    "design": {"table": "cases.csv"},
    "runs": {"count": 2, "concurrency": 2},
    "server": {"ranks": 3, "threads": 1},
}


@contextlib.contextmanager
def unedited_hosts(home: Path) -> Iterator[list[Cluster]]:
    with contextlib.ExitStack() as cleanup:
        hosts = [cleanup.enter_context(Cluster(home / f"n{i}", STUDY)) for i in range(len(HOSTS))]
        for host in hosts:
            (host.home / "cases.csv").write_text("inflow\n1\n2\n")
        yield hosts


def edit(host: Cluster) -> None:
    """Changes nothing of which the ledger of format 7 has a digest."""
    (host.home / "cases.csv").write_text("inflow\n1\n2\n30\n40\n")
    host.revise({"fields": {"depth": {"units": "ft"}}, "runs": {"concurrency": 7}})


def freeze(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, unedited_hosts(Path(folder)) as hosts:
        first, *others = hosts
        first.up("--host", HOSTS[0], "--base-port", 24887, "--ranks", 1, "--no-wait")
        first.quorra("invite", first.home / "invitation")
        for host, address in zip(others, HOSTS[1:]):
            place = "--host", address, "--base-port", 24887
            host.quorra("server", "--invitation", first.home / "invitation", *place, "--no-wait")
        first.wait_until_healthy()
        others[-1].quorra("down", "--host", HOSTS[-1])
        edit(first)
        first.up().quorra("down", check=False)
        with tarfile.open(archive, "x:xz") as packed:
            packed.add(folder, ".", filter=if_stored)


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
