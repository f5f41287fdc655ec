"""A study whose solver sends the last number in its template."""

import sys

import numpy as np

from support.cluster import Cluster, MakeCluster
from support.given_values import echo_study, saved

SOLVER = """
import os, pathlib, sys, time
import numpy, quorra

home = pathlib.Path(sys.argv[1])
value = float(open("case/in.txt").read().split()[-1])
with quorra.attach(numpy.arange(1000)) as writer:
    (home / "attached").touch()
    while (home / "wait").exists():
        time.sleep(0.05)
    for step in range(4):
        writer.send("depth", step, numpy.full(1000, value))
"""


def templated_study(make_cluster: MakeCluster, text: str) -> Cluster:
    """It has two runs, and rows for six, whose inflows count from 1."""
    cluster = echo_study(make_cluster, [1, 2, 3, 4, 5, 6])
    command = [sys.executable, "solver.py", "{home}"]
    cluster.revise({"runs": {"command": command, "templates": ["case"]}})
    (cluster.home / "solver.py").write_text(SOLVER)
    (cluster.home / "case").mkdir()
    (cluster.home / "case/in.txt").write_text(text)
    return cluster


def inflows(cluster: Cluster) -> list[float]:
    """What the counted runs sent, ascending."""
    return sorted(np.ravel(saved(cluster)["depth_values"][:, 0, 0]).tolist())
