"""The reading half of docs/http-api.md. Every failure raises."""

from __future__ import annotations

import hashlib
import hmac
import http.client
import json
import ssl
import struct
import time
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

from quorra.errors import Expired, QuorraError, Unavailable

_GREETING_TIMEOUT_S = 2.0
_ANSWER_TIMEOUT_S = 15.0


class _Slow(Exception):
    """The coordinator has frozen, which greeting it will show; or asking again joins its work."""


def _connect(url: str, authority: Path | None) -> http.client.HTTPConnection:
    address = urlsplit(url)
    if address.scheme == "http":
        return http.client.HTTPConnection(address.netloc, timeout=_GREETING_TIMEOUT_S)
    context = ssl.create_default_context(cafile=authority)
    return http.client.HTTPSConnection(address.netloc, timeout=_GREETING_TIMEOUT_S, context=context)


def _get(connection: http.client.HTTPConnection, target: str, token: str) -> bytes:
    connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    body = response.read()  # raises if it is cut short
    if response.status == 200:
        return body
    is_ours = response.getheader("Quorra-Instance") is not None
    message = json.loads(body)["error"] if is_ours else f"HTTP status {response.status}"
    if response.status == 503 or not is_ours:
        raise Unavailable(message)
    raise (Expired if response.status == 410 else QuorraError)(message)


class Api:
    """One study's coordinators. Any number of threads may use it."""

    def __init__(
        self,
        urls: Callable[[], list[str]],
        token: Callable[[str, str], str],
        authority: Path | None,
        patience: float,
    ) -> None:
        """`token` gives the credential for a coordinator's URL and instance."""
        self._urls = urls
        self._token = token
        self._authority = authority
        self._patience = patience
        self._last_url = ""

    @classmethod
    def of_directory(cls, directory: Path, patience: float) -> Api:
        secret = (directory / "secret").read_bytes().strip()

        def urls() -> list[str]:
            texts = [file.read_text() for file in sorted(directory.glob("coordinators/[!.]*"))]
            return list(dict.fromkeys(word for word in " ".join(texts).split() if "://" in word))

        def session_token(url: str, instance: str) -> str:
            purpose = f"quorra session {url} {instance}".encode()
            return hmac.new(secret, purpose, hashlib.sha256).hexdigest()[:32]

        return cls(urls, session_token, directory / "authority.pem", patience)

    @classmethod
    def of_link(cls, link: str, token: str | None, authority: Path | None, patience: float) -> Api:
        url, _, rest = link.partition("/view/")
        credential = token or rest.split("/")[0]
        if not credential:
            raise QuorraError(
                f"{link} carries no token, so nothing can be read.\n"
                "  Use the whole link that `quorra status` prints, or pass token=."
            )
        urls = [url.rstrip("/")]
        api = cls(lambda: urls, lambda url, instance: credential, authority, patience)
        urls += [node["url"] for node in api.json("/v1/status")["nodes"] if "url" in node]
        return api

    def is_running(self) -> bool:
        try:
            self._get_from_any("/v1/leader")
        except (Unavailable, _Slow):
            return False
        return True

    def json(self, target: str) -> Any:
        return json.loads(self._get(target))

    def maps(self, target: str) -> NDArray[Any]:
        """The values, as [statistic, plane, step, cell]."""
        header, arrays = self.framed(target)
        return np.frombuffer(arrays, header["dtype"]).reshape(header["shape"])

    def framed(self, target: str) -> tuple[Any, memoryview]:
        body = self._get(target)
        end = 4 + struct.unpack_from("<I", body)[0]
        return json.loads(body[4:end]), memoryview(body)[end:]

    def _get(self, target: str) -> bytes:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                return self._get_from_any(target)
            except _Slow:
                deadline = time.monotonic() + self._patience
            except Unavailable:
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    def _get_from_any(self, target: str) -> bytes:
        trouble = Unavailable("no coordinator of this study is running. Start it with `quorra up`.")
        for url in sorted(self._urls(), key=lambda url: url != self._last_url):
            try:
                return self._get_from(url, target)
            except Unavailable as error:
                trouble = error
        raise trouble

    def _get_from(self, url: str, target: str) -> bytes:
        connection = _connect(url, self._authority)
        try:
            connection.request("GET", "/v1/leader")
            greeting = connection.getresponse()
            greeting.read()
            token = self._token(url, greeting.getheader("Quorra-Instance", ""))
            try:
                leads = json.loads(_get(connection, "/v1/leader", token))["leading"]
            except QuorraError as error:  # another study may have taken the port
                raise Unavailable(f"{url} refused: {error}") from None
            self._last_url = url if leads else ""
            connection.sock.settimeout(_ANSWER_TIMEOUT_S)
            try:
                return _get(connection, target, token)
            except TimeoutError:
                raise _Slow from None
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"the coordinator at {url} did not answer: {error}") from error
        finally:
            connection.close()
