"""Usage: PYTHONPATH=tests:build/python /usr/bin/python3 tests/stored/marked.py ARCHIVE

Stores a study with dry marks, after its first run, as freeze.py does the others. An archive whose
name ends in 12 gets the second study.
"""

import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import quorra
from stored.freeze import if_stored
from support.cluster import Cluster

STUDY: dict[str, Any] = {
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
# Release 0.6.0 computes `on_hill` wrongly, and ranks the dry ground of `crest_above_level` wrongly.
WITH_EXPRESSIONS: dict[str, Any] = STUDY | {
    "fields": {
        "depth": {"missing": -1, "units": "m", "keep_values": True},
        "on_hill": {"expression": "depth + 20 > 10", "keep_values": True},
        "crest_above_level": {"expression": "12 - depth"},
        "freeboard": {"expression": "12 - depth"},
        "rounded": {"expression": "2 * depth", "absolute_error": 0.01},
        "flooded": {"total": "depth > 0.1"},
    }
}


def send(cluster: Cluster, run: int) -> None:
    with quorra.attach([0, 1], dir=cluster.dir, run=run) as writer:
        writer.send("depth", 0, [3, float("nan")])


if __name__ == "__main__":
    keys = WITH_EXPRESSIONS if sys.argv[1].endswith("12.tar.xz") else STUDY
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), keys) as study:
        send(study.up(), 0)
        study.quorra("export", Path(folder, "served.nc"))
        study.down()
        with tarfile.open(sys.argv[1], "x:xz") as packed:
            packed.add(folder, ".", filter=if_stored)
