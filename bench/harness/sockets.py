"""The solvers' connections to the ranks, as the kernel sees them."""

import re
import subprocess
import time
from collections import defaultdict

import psutil

from harness.meter import Repeater
from support.cluster import Cluster

_SOCKET = re.compile(r"^(\d+) +\d+ +\S+:(\d+) +\S+:(\d+)(.*)", re.MULTILINE)
_RECEIVED = re.compile(r"bytes_received:(\d+)")


class SocketWatch:
    """Samples every `period` seconds, until stopped."""

    def __init__(self, cluster: Cluster, period: float) -> None:
        self.most_connections = 0
        # The longest that some rank went without reading a byte from any solver, rounded up.
        self.longest_gap_s = 0.0
        self._period = period
        self._servers = [psutil.Process(node["pid"]) for node in cluster.nodes() if node["running"]]
        self._ports = [int(node["address"].rpartition(":")[2]) for node in cluster.nodes("rank")]
        self._server_ports = self._find_server_ports()
        self._read: dict[tuple[int, int], int] = defaultdict(int)
        self._last_read = dict.fromkeys(self._ports, time.monotonic())
        self._sampler = Repeater(period, self._sample)

    def stop(self) -> None:
        self._sampler.stop()

    def _find_server_ports(self) -> set[int]:
        """Of the links that the servers have opened so far. Later ones count as solvers'."""
        return {link.laddr.port for server in self._servers for link in server.connections("tcp")}

    def _sample(self) -> None:
        listening = " or ".join(f"sport = :{port}" for port in self._ports)
        command = ["ss", "-HtinO", "state", "established", listening]
        now = time.monotonic()
        sockets = _SOCKET.findall(subprocess.check_output(command, text=True))
        connections = 0
        for unread, port, peer, details in sockets:
            if int(peer) in self._server_ports:
                continue
            connections += 1
            received = _RECEIVED.search(details)
            read = int(received[1]) - int(unread) if received else 0
            if read != self._read[int(port), int(peer)]:
                self._read[int(port), int(peer)] = read
                self._last_read[int(port)] = now
        self.most_connections = max(self.most_connections, connections)
        gap = now - min(self._last_read.values()) + 2 * self._period
        self.longest_gap_s = max(self.longest_gap_s, gap)
