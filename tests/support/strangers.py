"""Another user of the machine, who listens on a port that a coordinator has left."""

import contextlib
import json
import select
import socket
import ssl
import struct
import subprocess
import threading
from pathlib import Path
from typing import Callable, Iterator, Optional
from urllib.parse import parse_qs, urlsplit

from support.cluster import wait_until

# Deals with one connection, and adds whatever it can read to the list.
Trick = Callable[[socket.socket, list[bytes]], None]


def other_authority(folder: Path) -> tuple[Path, Path]:
    """A self-signed certificate for 127.0.0.1, and its key."""
    certificate, key = folder / "stranger.pem", folder / "stranger.key"
    command = (
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1"
    )
    subprocess.run(
        [*command.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True
    )
    return certificate, key


def _forged(target: str, authority: str) -> bytes:
    """Claims to lead, with maps that are 666 everywhere, and names a run far out of range."""
    query = {key: values[0] for key, values in parse_qs(urlsplit(target).query).items()}
    if target.startswith("/v1/maps"):
        size = 4 * len(query["statistics"].split(","))
        for first, end in (query[axis].split(":")[:2] for axis in ("steps", "cells")):
            size *= int(end) - int(first)
        return struct.pack("<I", 4) + b"{}  " + struct.pack("<f", 666) * size
    answer = {"leading": True, "epoch": 999, "runs": 1, "manifest": [0], "pin_seconds": 600}
    answer |= {"planned_runs": 1, "failed": []}
    attempts = [{"run": 4_000_000_000, "attempt": 1, "state": "fenced"}]
    forgery = {"authority": authority, "signed_by_secret": "0", "signed_by_viewer_token": "0"}
    return json.dumps(answer | {"ended": attempts, "granted": attempts} | forgery).encode()


def forging(folder: Path) -> Trick:
    """Answers as a coordinator would: in plain HTTP, or in TLS with a certificate of its own."""
    certificate, key = other_authority(folder)
    authority = certificate.read_text()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)

    def trick(connection: socket.socket, heard: list[bytes]) -> None:
        if connection.recv(1, socket.MSG_PEEK) == b"\x16":
            connection = tls.wrap_socket(connection, server_side=True)
        with connection:
            while request := connection.recv(65536):
                heard.append(request)
                body = _forged(request.split()[1].decode(), authority)
                head = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body)
                connection.sendall(head + body)

    return trick


def passing_on(url: str) -> Trick:
    """Passes the bytes on to the coordinator at `url`, and back."""
    address = urlsplit(url)

    def trick(connection: socket.socket, heard: list[bytes]) -> None:
        with socket.create_connection((address.hostname, address.port or 0)) as coordinator:
            other = {connection: coordinator, coordinator: connection}
            while piece := (ready := select.select(list(other), [], [])[0][0]).recv(65536):
                heard.append(piece)
                other[ready].sendall(piece)

    return trick


def silent(connection: socket.socket, heard: list[bytes]) -> None:
    while piece := connection.recv(65536):
        heard.append(piece)


class Stranger:
    def __init__(self, trick: Trick) -> None:
        self.trick = trick
        self.callers = 0
        self.heard: list[bytes] = []

    def has_a_credential(self) -> bool:
        return any(b"Bearer" in piece or b"/view/" in piece for piece in self.heard)

    @contextlib.contextmanager
    def at(self, url: str) -> Iterator[str]:
        """Listens at `url`, whose port may be 0. Yields the URL that it got."""

        def take_port() -> Optional[socket.socket]:
            with contextlib.suppress(OSError):  # a dying process frees its lock before its port
                return socket.create_server(("127.0.0.1", urlsplit(url).port or 0))
            return None

        with wait_until(take_port, f"{url} to be free") as listener:
            threading.Thread(target=self._accept, args=(listener,), daemon=True).start()
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                connection = listener.accept()[0]
                self.callers += 1
                threading.Thread(target=self._converse, args=(connection,), daemon=True).start()

    def _converse(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError, LookupError, ValueError), connection:
            self.trick(connection, self.heard)
