"""A solver of another release is not left waiting, and the status names the cause."""

import contextlib
import socket
import socketserver
import threading
from typing import Iterator

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster, private_network

PORT = 7000
VERSION = slice(6, 8)  # in a greeting
GREETING_BYTES = 64


@contextlib.contextmanager
def of_another_release(host: str) -> Iterator[str]:
    """An address that leads to the host's relay, and shows each side another protocol version."""

    def pass_on(source: socket.socket, sink: socket.socket) -> None:
        greeting = bytearray(source.recv(GREETING_BYTES, socket.MSG_WAITALL))
        greeting[VERSION] = b"\1\0"
        sink.sendall(greeting)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection((host, PORT)) as relay:
                pass_on(self.request, relay)
                pass_on(relay, self.request)

    with socketserver.ThreadingTCPServer((host, 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"{host}:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def test_attach_fails_at_once_and_the_status_says_why(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    host = private_network() + "1"
    cluster = make_cluster({"cells": 10, "server": {"host": host, "relay_port": PORT}}).up()
    with of_another_release(host) as address:
        monkeypatch.setenv("QUORRA_RELAY", address)
        with pytest.raises(quorra.QuorraError, match="served by another release"):
            quorra.attach(np.arange(10), dir=cluster.dir, run=0)
    cluster.wait_for(lambda now: "those of another" in now["waiting_for"], "word of the caller")
