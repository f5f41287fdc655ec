"""Usage: PYTHONPATH=tests:build/python /usr/bin/python3 tests/stored/marked.py ARCHIVE

Stores a study with dry marks, after its first run, as freeze.py does the others.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import quorra
from stored.freeze import if_stored
from support.cluster import Cluster

STUDY = {
    "name": "marked",
    "cells": 2,
    "steps": 1,
    "estimator": "compact",
    "runs": {"count": 2},
    "server": {"ranks": 1, "replicas": 1, "threads": 1},
    "fields": {
        "depth": {"missing": 9999, "keep_values": True},
        "twice": {"expression": "2 * depth"},
        "flooded": {"total": "depth > 0.1"},
    },
}


def send(cluster: Cluster, run: int) -> None:
    with quorra.attach([0, 1], dir=cluster.dir, run=run) as writer:
        writer.send("depth", 0, [3, float("nan")])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), STUDY) as study:
        send(study.up(), 0)
        study.down()
        with tarfile.open(sys.argv[1], "x:xz") as packed:
            packed.add(folder, ".", filter=if_stored)
