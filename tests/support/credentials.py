"""How a script shows a coordinator who it is (docs/reference/http-api.md)."""

import functools
import hashlib
import hmac
import http.client
import ssl
from pathlib import Path


class Credentials:
    """Reads with the viewer token over plain HTTP, like the page, and writes over HTTPS."""

    def __init__(self, directory: Path) -> None:
        self.secret = (directory / "secret").read_text().strip()
        digest = hmac.new(self.secret.encode(), b"quorra viewer", hashlib.sha256)
        self.viewer_token = digest.hexdigest()[:32]
        self._authority = directory / "authority.pem"

    @functools.cached_property
    def tls(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self._authority)

    def token(self, writes: bool) -> str:
        return self.secret if writes else self.viewer_token

    def connection(self, address: str, token: str, timeout: float) -> http.client.HTTPConnection:
        if token == self.secret:
            return http.client.HTTPSConnection(address, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection(address, timeout=timeout)
