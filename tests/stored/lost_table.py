"""Usage: PYTHONPATH=tests:build/python /usr/bin/python3 tests/stored/lost_table.py ARCHIVE

Stores a finished study whose directory has gone back to the table from before its last edit. Only
format 7 can lose a table so, since its ledger has no more than a digest of the rows.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from stored.freeze import if_stored
from support.cluster import Cluster
from support.given_values import send_runs

STUDY = {
    "cells": 16,
    "steps": 1,
    "fields": {"depth": {"units": "m"}},
    "design": {"table": "cases.csv"},
    "runs": {"count": 2},
    "server": {"ranks": 1, "threads": 1},
}
EARLIER_TABLE = "inflow\n1\n2\n3\n4\n"
TABLE = "inflow\n1\n2\n30\n40\n"


def freeze(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), STUDY) as cluster:
        table = cluster.home / "cases.csv"
        table.write_text(EARLIER_TABLE)
        cluster.up().down()
        names = "definition", "spare/definition", "roster/study", "spare/roster/study", "design.csv"
        earlier = {cluster.dir / name: (cluster.dir / name).read_bytes() for name in names}
        table.write_text(TABLE)
        cluster.revise({"runs": {"count": 4}})
        send_runs(cluster.up(), np.ones((4, 1, 16)), range(4))
        cluster.down()
        for file, contents in earlier.items():
            file.write_bytes(contents)
        with tarfile.open(archive, "x:xz") as packed:
            packed.add(folder, ".", filter=if_stored)


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
