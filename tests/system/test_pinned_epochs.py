"""An epoch that has passed is read as it was, without a replay of the log for every reader."""

import numpy as np

from support.cluster import MakeCluster, wait_until
from support.studies import play
from support.viewer import Viewer


def test_readers_of_a_past_epoch_share_one_replay(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"error": 2, "runs": {"count": 1000, "concurrency": 500}}).up()
    cluster.wait_until_healthy()
    api = Viewer(cluster)
    play(cluster, range(3))
    header, then = api.maps()
    api.json("/v1/snapshot")
    play(cluster, range(3, 40))

    readers, shards = 20, len(api.json("/v1/holders")["holders"])
    for first in range(readers):
        now = api.maps(epoch=header["epoch"], cells=f"{first}:1000")[1]
        np.testing.assert_array_equal(now, then[..., first:])

    def total(figure: str) -> int:
        return sum(node["stats"][figure] for node in api.status()["nodes"] if "stats" in node)

    wait_until(lambda: total("reads") >= (readers + 1) * shards, "the ranks to report the reads")
    assert total("reads_replayed") <= 2 * shards  # a backup is asked too, if its primary is slow
