"""How a client comes to trust only its study's coordinators (docs/operating/security.md)."""

from __future__ import annotations

import contextlib
import hashlib
import hmac
import http.client
import socket
import ssl
import threading
from pathlib import Path
from urllib.parse import urlsplit

from quorra._answers import parse

_MOST_REPLY_BYTES = 16 << 10


def _client_context() -> ssl.SSLContext:
    """Trusts nobody yet."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # A study's authority certifies only its coordinators, and a link may use any name for one.
    context.check_hostname = False
    return context


def from_file(authority: Path, name: Path | None = None) -> ssl.SSLContext:
    """Raises OSError, which calls the file by `name` if that is given."""
    context = _client_context()
    try:
        context.load_verify_locations(cafile=authority)
    except OSError as error:
        raise OSError(f"cannot read a certificate from {name or authority}: {error}") from None
    return context


def from_token(url: str, token: str, timeout: float) -> ssl.SSLContext:
    """Takes the authority that `url` sends, if that is signed with `token`, which is not sent.

    Raises OSError or HTTPException.
    """
    reply = parse(_ask_as_nobody(url, timeout))
    authority = str(reply.get("authority"))
    signed = f"quorra authority {authority}".encode(errors="replace")
    wanted = hmac.new(token.encode(), signed, hashlib.sha256).hexdigest()[:32].encode()
    given = (str(reply.get(key)) for key in ("signed_by_secret", "signed_by_viewer_token"))
    if not any(hmac.compare_digest(one.encode(errors="replace"), wanted) for one in given):
        raise OSError("what listens there does not know this token")
    context = _client_context()
    context.load_verify_locations(cadata=authority)
    return context


def _ask_as_nobody(url: str, timeout: float) -> bytes:
    anyone = _client_context()
    anyone.verify_mode = ssl.CERT_NONE
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=timeout, context=anyone)
    with contextlib.closing(connection):
        connection.request("GET", "/v1/leader")
        # The socket's own timeout is for each read, which a stranger could trickle for ever.
        deadline = threading.Timer(timeout, _hang_up, [connection.sock])
        deadline.start()
        try:
            return connection.getresponse().read(_MOST_REPLY_BYTES)
        finally:
            deadline.cancel()


def _hang_up(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        socket.socket.shutdown(connection, socket.SHUT_RDWR)  # beneath TLS, which is in use
