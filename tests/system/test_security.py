"""Strangers at every port of a real cluster (docs/operating/security.md)."""

import contextlib
import socket
import subprocess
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


def allowing(suite: str, folder: Path) -> str:
    """Returns the path of an openssl.cnf that allows only this suite."""
    path = folder / f"{suite}.cnf"
    sections = "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
    path.write_text(f"{sections}Ciphersuites = {suite}\n")
    return str(path)


def test_servers_take_runs_only_in_a_suite_that_their_site_allows(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster({})
    usual = dict(cluster.environment, QUORRA_DIR=str(cluster.dir), QUORRA_PATIENCE_S="10")
    cluster.environment["OPENSSL_CONF"] = allowing("TLS_AES_256_GCM_SHA384", tmp_path)
    cluster.up().wait_until_healthy()

    def solve(**changes: str) -> "subprocess.CompletedProcess[str]":
        solver = [str(BUILD / "bin" / "quorra-synthetic-solver"), "--cells=1000", "--steps=4"]
        environment = {**usual, "QUORRA_RUN": "0", **changes}
        return subprocess.run(solver, env=environment, capture_output=True, text=True)

    refused = solve(OPENSSL_CONF=allowing("TLS_AES_128_GCM_SHA256", tmp_path))
    assert refused.returncode != 0
    assert "no TLS 1.3 suite in common" in refused.stderr
    assert solve(QUORRA_PATIENCE_S="120").returncode == 0
    cluster.wait_for_committed(1)
