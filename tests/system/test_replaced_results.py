"""A default access list gives nobody the folders in which Quorra sets results aside."""

import os
import sys

import pytest

from support.cluster import MakeCluster
from support.given_values import ONE_RANK
from system.test_permissions import STRANGER, access_list

SOLVER = """
import os, numpy, quorra
with quorra.attach(numpy.arange(4)) as run, open("results/gauge.txt", "w") as file:
    run.send("depth", 0, numpy.ones(4))
    file.write(os.urandom(8).hex())
"""


@pytest.mark.parametrize("has_list", [False, True])
def test_others_cannot_write_where_results_are_set_aside(
    make_cluster: MakeCluster, has_list: bool
) -> None:
    runs = {"count": 1, "command": [sys.executable, "solver.py"]}
    cluster = make_cluster({"cells": 4, "steps": 1, "runs": runs} | ONE_RANK)
    (cluster.home / "solver.py").write_text(SOLVER)
    (results := cluster.home / "results").mkdir(0o755)
    if has_list:
        os.setxattr(results, "system.posix_acl_default", access_list(STRANGER))
    for cluster.dir in cluster.home / "first", cluster.home / "second":
        cluster.run()
    assert list(results.glob(".quorra-results/replaced-*/gauge.txt"))
    assert [path for path in results.rglob("*") if path.stat().st_mode & 0o022] == []
