"""Several hosts whose ranks have their folders side by side on one disk."""

import re
import shutil

from support.cluster import MakeCluster, private_network, wait_until


def test_hosts_divide_the_disk_that_they_share(make_cluster: MakeCluster) -> None:
    net = private_network()
    cluster = make_cluster({"server": {"ranks": 3}})
    cluster.up("--host", net + "1", "--ranks", 1, "--no-wait")
    for host in "23":
        cluster.quorra("server", "--host", net + host, "--ranks", 1, "--no-wait")

    def rooms() -> list[float] | None:
        logs = "".join(log.read_text() for log in cluster.dir.glob("logs/rank-*.log"))
        found = re.findall(r"it has ([\d.]+) ([MGTP])B of disk", logs)
        sizes = [float(size) * 1000 ** (2 + "MGTP".index(unit)) for size, unit in found]
        return sizes if len(sizes) >= 3 else None

    assert sum(wait_until(rooms, "each rank's disk")) < 1.5 * shutil.disk_usage(cluster.dir).free
