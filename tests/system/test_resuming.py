"""A start serves on the word of a stop's index, but calls no copy sound until it has read it."""

import dataclasses
import shutil

import numpy as np
import pytest

from support.cluster import MakeCluster
from support.preload import preload
from support.studies import ENSEMBLE, play
from support.viewer import Viewer

RIVER = dataclasses.replace(ENSEMBLE, cells=600_000)  # too large to be scrubbed meanwhile
# A medium that decays leaves no trace in a file's times.
NO_TIME_OF_CHANGE = """
#include <fcntl.h>
#include <sys/stat.h>
int fstat(int fd, struct stat* status) {
  const int result = fstatat(fd, "", status, AT_EMPTY_PATH);
  status->st_ctim = (struct timespec){0};
  return result;
}
"""


@pytest.mark.parametrize(
    "when", ["before more runs", "before the stop", "during the stop", "unseen"]
)
def test_a_copy_that_was_overwritten_is_repaired_before_the_study_is_called_replicated(
    make_cluster: MakeCluster, when: str
) -> None:
    cluster = make_cluster({"cells": RIVER.cells})
    if when == "unseen":
        cluster.environment |= preload(NO_TIME_OF_CHANGE, cluster.home / "decay.so")
    cluster.up()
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
    overwrite_if("unseen")

    cluster.up().wait_until_healthy()
    cluster.down()
    shutil.rmtree(second)
    np.testing.assert_array_equal(Viewer(cluster.up()).maps("depth", steps=3)[1], before)
