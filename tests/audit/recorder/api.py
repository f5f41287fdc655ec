"""The HTTP API, as docs/reference/http-api.md describes it."""

import contextlib
import http.client
import json
import random
import struct
import time
import tomllib
from pathlib import Path
from typing import Any, Optional
from urllib.parse import urlsplit

from audit.recorder.events import Log
from support.credentials import Credentials

TIMEOUT_S = 120.0
EXPECTED_ERRORS = (410, 503)


class NoAnswer(Exception):
    pass


class Expired(NoAnswer):
    """A 410, which asking again cannot help."""


class Api:
    """Any error that a right request should never get is recorded."""

    def __init__(self, directory: Path, log: Log) -> None:
        self.directory = directory
        self.study = tomllib.loads((directory / "study.toml").read_text())
        self._log = log
        self._credentials = Credentials(directory)
        self._last_to_answer = ""

    def urls(self) -> list[str]:
        words: list[str] = []
        for file in sorted((self.directory / "coordinators").glob("[!.]*")):
            with contextlib.suppress(FileNotFoundError):
                words += file.read_text().split()
        return [word for word in words if word.startswith("http")]

    def ask(self, route: str, body: Any = None, url: str = "", timeout: float = 3) -> bytes:
        """Asks once: `url`, or else a coordinator that has answered, or else any."""
        url = url or self._last_to_answer or random.choice(self.urls() or [""])
        token = self._credentials.token(writes=body is not None)
        connection = self._credentials.connection(urlsplit(url).netloc, token, timeout)
        headers = {"Authorization": f"Bearer {token}"}
        try:
            text = None if body is None else json.dumps(body)
            connection.request("POST" if text else "GET", f"/v1/{route}", text, headers)
            response = connection.getresponse()
            status, answer = response.status, response.read()
        except (OSError, http.client.HTTPException):
            status, answer = 0, b""
        finally:
            connection.close()
        if status == 200:
            self._last_to_answer = url
            return answer
        if url == self._last_to_answer:
            self._last_to_answer = ""
        if status and status not in EXPECTED_ERRORS:
            error = answer.decode(errors="replace")
            self._log.write("http-error", url=url, route=route, status=status, error=error)
        raise Expired() if status == 410 else NoAnswer()

    def insist(self, route: str, body: Any = None, timeout: float = 3) -> bytes:
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            try:
                return self.ask(route, body, timeout=timeout)
            except Expired:
                raise
            except NoAnswer:
                time.sleep(0.1)
        self._log.write("hang", what=f"no answer to {route} for {TIMEOUT_S:.0f} s")
        raise NoAnswer()

    def json(self, route: str, body: Optional[Any] = None, timeout: float = 3) -> Any:
        return json.loads(self.insist(route, body, timeout))


def unframe(answer: bytes) -> tuple[dict[str, Any], bytes]:
    end = 4 + struct.unpack_from("<I", answer)[0]
    return json.loads(answer[4:end]), answer[end:]
