"""The status says whether the copies would outlive the loss of a disk."""

import pytest

from support.cluster import MakeCluster, private_network
from support.mounts import Mount

WARNING = "all their copies on one disk"


@pytest.mark.parametrize("server", [{"ranks": 1}, {"ranks": 3}], ids=["one copy", "two copies"])
def test_copies_in_the_studys_directory_are_said_to_share_a_disk(
    make_cluster: MakeCluster, server: dict[str, int]
) -> None:
    cluster = make_cluster({"server": server}).up()

    assert cluster.wait_until_healthy()["one_disk"]
    assert WARNING in cluster.quorra("status").stdout


@pytest.mark.parametrize("apart", [False, True], ids=["two folders", "two disks"])
def test_data_dirs_share_a_disk_unless_they_are_on_two(
    mount: Mount, make_cluster: MakeCluster, apart: bool
) -> None:
    cluster, network = make_cluster(), private_network()
    first, second = cluster.home / "first", cluster.home / "second"
    first.mkdir()
    second.mkdir()
    if apart:
        mount(second, 1 << 30)
    cluster.up("--host", network + "1", "--ranks", 1, "--data-dir", first, "--no-wait")
    cluster.quorra("server", "--host", network + "2", "--data-dir", second)

    assert cluster.wait_until_healthy()["one_disk"] != apart
    assert (WARNING in cluster.quorra("status").stdout) != apart
