"""A start believes the index that a stop has left, but not about files that others have written."""

import dataclasses
import shutil

import numpy as np
import pytest

from support.cluster import MakeCluster
from support.studies import ENSEMBLE, play
from support.viewer import Viewer

RIVER = dataclasses.replace(ENSEMBLE, cells=600_000)  # too large to be scrubbed meanwhile


@pytest.mark.parametrize("when", ["before more runs", "before the stop", "during the stop"])
def test_a_copy_that_was_overwritten_is_repaired_before_the_study_is_called_replicated(
    make_cluster: MakeCluster, when: str
) -> None:
    cluster = make_cluster({"cells": RIVER.cells}).up()
    first, second = (cluster.dir / "nodes" / f"rank-{rank}" for rank in range(2))

    def overwrite_if(moment: str) -> None:
        for path in first.glob("shard-*") if moment == when else []:
            with open(path, "r+b") as file:
                file.write(b"x" * path.stat().st_size)

    play(cluster, range(3), RIVER)
    overwrite_if("before more runs")
    play(cluster, [3], RIVER)
    before = Viewer(cluster).maps("depth", steps=3)[1]
    overwrite_if("before the stop")
    cluster.down()
    overwrite_if("during the stop")

    cluster.up().wait_until_healthy()
    cluster.down()
    shutil.rmtree(second)
    np.testing.assert_array_equal(Viewer(cluster.up()).maps("depth", steps=3)[1], before)
