"""Strangers at every port of a real cluster (docs/guide/security.md)."""

import contextlib
import socket
from pathlib import Path

import pytest
from support.cluster import BUILD, MakeCluster
from support.sockets import listening_addresses, with_descendants


@pytest.mark.parametrize("tls", [False, True])
def test_a_study_finishes_among_strangers_and_never_shows_its_secret(
    make_cluster: MakeCluster, tls: bool
) -> None:
    solver = [BUILD / "bin" / "quorra-synthetic-host", "--cells=1000", "--steps=4"]
    cluster = make_cluster({"server": {"tls": tls}, "runs": {"count": 6, "command": solver}}).up()
    nodes = cluster.status()["nodes"]
    pids = with_descendants([node["pid"] for node in nodes if node["pid"]])
    addresses = listening_addresses(pids)
    assert len(addresses) > len(nodes)
    assert {host for host, _ in addresses} == {"127.0.0.1"}

    nonsense = [b"", b"QUORRA", b"GET / HTTP/1.1\r\nHost:", b"\x16\x03\x01\x40\x00", b"\xff" * 4096]
    with contextlib.ExitStack() as strangers:
        for address in addresses:
            for words in nonsense * 10:
                strangers.enter_context(socket.create_connection(address)).sendall(words)
        visible = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in pids]
        result = cluster.run()

    visible += [log.read_bytes() for log in cluster.dir.rglob("*.log")]
    visible.append((result.stdout + result.stderr).encode())
    assert not any(cluster.secret.encode() in text for text in visible)
    assert cluster.up().status()["committed"] == 6
