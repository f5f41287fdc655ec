"""The status says whether the copies would outlive the loss of a disk."""

import pytest

from support.cluster import MakeCluster

WARNING = "all their copies on one disk"


@pytest.mark.parametrize("server", [{"ranks": 1}, {"ranks": 3}], ids=["one copy", "two copies"])
def test_copies_in_the_studys_directory_are_said_to_share_a_disk(
    make_cluster: MakeCluster, server: dict[str, int]
) -> None:
    cluster = make_cluster({"server": server}).up()

    assert cluster.wait_until_healthy()["one_disk"]
    assert WARNING in cluster.quorra("status").stdout
