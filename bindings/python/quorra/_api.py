"""A client of docs/reference/http-api.md. Every failure raises."""

from __future__ import annotations

import contextlib
import fcntl
import functools
import http.client
import io
import json
import math
import re
import ssl
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, Callable, Iterator
from urllib.parse import quote, urlsplit

import numpy as np
from numpy.typing import NDArray

from quorra import _answers, _trust
from quorra._command import find_program
from quorra._folder import held
from quorra._forks import delaying_forks
from quorra._stopped import has_stopped
from quorra.errors import Expired, QuorraError, Unavailable

_USUAL_PATIENCE_S = 30.0  # with failures
_GREETING_TIMEOUT_S = 2.0
_ANSWER_TIMEOUT_S = 15.0
_MOST_ANSWER_BYTES = 1 << 34  # a mesh can be larger than any map
_PIPE_BYTES = 1 << 20
_RESTART_S = 3.0  # a link tells nothing of processes, so they have stopped if gone for this long


class _Slow(Exception):
    """The coordinator has frozen, which greeting it will show; or asking again joins its work."""


class _Gone(Unavailable):
    """No coordinator is there at all, as against one that is busy, frozen or not leading."""


class Stopped(Unavailable):
    """The study's servers have stopped, so waiting would not help."""


def _get(
    connection: http.client.HTTPConnection, target: str, headers: dict[str, str], post: Any = None
) -> bytes:
    connection.request("POST" if post else "GET", target, post and json.dumps(post), headers)
    response = connection.getresponse()
    _answers.require(response.length is not None and response.length <= _MOST_ANSWER_BYTES, target)
    body = response.read()  # raises if it is cut short
    if response.status == 200:
        return body
    message = str(_answers.parse(body).get("error", f"HTTP status {response.status}"))
    raise {410: Expired, 503: Unavailable}.get(response.status, QuorraError)(message)


def _run_for_maps(command: list[Any], value_bytes: int) -> subprocess.CompletedProcess[Any]:
    """Its output goes straight into the memory that the caller's array will have."""
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe) as process:
        assert isinstance(process.stdout, io.BufferedReader) and process.stderr
        with contextlib.suppress(PermissionError):  # a user's pipes have a quota
            fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        errors: list[bytes] = []
        listener = threading.Thread(target=errors.extend, args=[process.stderr])
        listener.start()
        try:
            room = np.empty(_answers.header_bytes(process.stdout.peek(4)) + value_bytes + 1, "u1")
            output = room[: process.stdout.readinto(room.data)].data
            process.stdout.close()
            code = process.wait()
        finally:
            process.kill()
            listener.join()
    return subprocess.CompletedProcess(command, code, output, b"".join(errors))


class Api:
    """One study's coordinators. Any number of threads may use it.

    Every connection is TLS, whatever its URL says, and trusts only the study's authority.
    """

    def __init__(
        self,
        urls: Callable[[], list[str]],
        token: str,
        trust: Callable[[], ssl.SSLContext],
        patience: float | None,
        tunnel: str = "",
    ) -> None:
        """`tunnel` is one of the URLs that may lead to a coordinator that has another."""
        self._urls = urls
        self._token = token
        self._trust = functools.cache(trust)
        self._patience = patience
        self._tunnel = tunnel
        self._last_url = ""
        self.directory: Path | None = None  # if it was opened by that
        self._bookmark = ""  # the latest, so that no leader is followed who is behind it
        self._failures_at_ranks = 0  # in a row; a firewall may hide them

    @classmethod
    def of_directory(cls, directory: Path, patience: float | None) -> Api:
        with held(directory) as folder:
            secret = (folder / "secret").read_text().strip()

        def urls() -> list[str]:
            texts = []
            # These are hints, and are read again at each try.
            with contextlib.suppress(OSError), held(directory) as folder:
                for file in sorted(folder.glob("coordinators/[!.]*")):
                    with contextlib.suppress(OSError):
                        texts.append(file.read_text())
            return list(dict.fromkeys(word for word in " ".join(texts).split() if "://" in word))

        def trust() -> ssl.SSLContext:
            with held(directory) as folder:
                return _trust.from_file(folder / "authority.pem", directory / "authority.pem")

        api = cls(urls, secret, trust, patience)
        api.directory = directory
        return api

    @classmethod
    def of_link(
        cls, link: str, token: str | None, authority: Path | None, patience: float | None
    ) -> Api:
        url, _, rest = link.partition("/view/")
        credential = (token or rest.split("/")[0]).strip()
        if not credential:
            raise QuorraError(
                f"{link} carries no token, so nothing can be read.\n"
                "  Use the whole link that `quorra status` prints, or pass token=."
            )
        urls = [url.rstrip("/")]

        def trust() -> ssl.SSLContext:
            if authority:
                return _trust.from_file(authority)
            return _trust.from_token(urls[0], credential, _GREETING_TIMEOUT_S)

        api = cls(lambda: urls, credential, trust, patience, tunnel=urls[0])
        try:
            nodes = api.json("/v1/status")["nodes"]
        except Stopped as error:  # but they were never reached, so that is only one explanation
            raise Unavailable(
                f"{error.__cause__}.\n  Check the link, and any token or authority. If the study "
                "has stopped, open its directory."
            ) from None
        urls += [node["url"] for node in nodes if "url" in node]
        return api

    def is_running(self) -> bool:
        try:
            self._get_from_any("/v1/leader")
        except (Unavailable, _Slow):
            return False
        return True

    def json(self, target: str, post: Any = None) -> Any:
        """`post` may be sent more than once."""
        answer = _answers.read_json(target, self._get(target, post))
        bookmark = str(answer.get("bookmark", ""))
        _answers.require(bool(re.fullmatch("([0-9a-f]{32})?", bookmark)), target)
        self._bookmark = max(self._bookmark, bookmark)
        return answer

    def runs(self, state: str = "") -> Iterator[Any]:
        """All of /v1/runs, or those in that state."""
        first = 0
        while first is not None:
            page = self.json(f"/v1/runs?limit=1000&first={first}" + f"&state={state}" * bool(state))
            yield from page["runs"]
            first = page["next"]

    def maps(self, target: str, **expected: Any) -> NDArray[Any]:
        """The values, as [statistic, plane, step, cell]. `expected` is part of their header."""
        return _answers.read_maps(self._get(target), expected)

    def maps_from_ranks(self, target: str, **expected: Any) -> NDArray[Any]:
        """As `maps`, but gathered here by the `quorra` program, and of any size.

        It needs the directory, and has little patience: call `maps` if it raises.
        """
        program = find_program()
        if not self.directory or not program or self._failures_at_ranks >= 2:
            raise Unavailable("the ranks cannot be read from here.")
        command = [
            program,
            "read",
            f"--dir={self.directory}",
            self._with_bookmark(target),
        ]
        value_bytes = math.prod(expected["shape"]) * np.dtype(expected["dtype"]).itemsize
        done = _run_for_maps(command, value_bytes)
        self._failures_at_ranks = self._failures_at_ranks + 1 if done.returncode else 0
        if done.returncode:
            raise Unavailable(done.stderr.decode(errors="replace"))
        return _answers.read_maps(done.stdout, expected)

    def mesh(self, place: Any) -> tuple[Any, memoryview]:
        return _answers.read_mesh(self._get(f"/v1/mesh?place={place['name']}"), place)

    def _with_bookmark(self, target: str) -> str:
        joint = "&" if "?" in target else "?"
        return f"{target}{joint}bookmark={self._bookmark}" if self._bookmark else target

    def _get(self, target: str, post: Any = None) -> bytes:
        last_seen = time.monotonic()
        deadline = None if self._patience is None else last_seen + self._patience
        target = self._with_bookmark(target)
        while True:
            try:
                return self._get_from_any(target, post)
            except _Slow:
                last_seen = time.monotonic()
                if self._patience is not None and deadline and last_seen > deadline:
                    raise Unavailable(
                        f"the study has not answered within {self._patience:g} s. A "
                        "rank's disk may be slow, or hang.\n  Read again, or ask for less."
                    ) from None
            except Unavailable as error:
                if not isinstance(error, _Gone):
                    last_seen = time.monotonic()
                elif self._has_stopped(gone_for=time.monotonic() - last_seen):
                    raise Stopped("the study's servers have stopped.") from error
                deadline = deadline or time.monotonic() + _USUAL_PATIENCE_S
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    def _has_stopped(self, gone_for: float) -> bool:
        return has_stopped(self.directory) if self.directory else gone_for > _RESTART_S

    def _get_from_any(self, target: str, post: Any = None) -> bytes:
        trouble: Unavailable = _Gone("no coordinator is running. Start the study with `quorra up`.")
        leaders: dict[str, Any] = {}
        for url in sorted(self._urls(), key=lambda url: url != self._last_url):
            try:
                return self._get_from(url, target, leaders, post)
            except Unavailable as error:
                trouble = error if isinstance(trouble, _Gone) else trouble
        self._complain(leaders)
        raise trouble

    def _complain(self, leaders: dict[str, Any]) -> None:
        """A standby that cannot reach the leader either will take its place."""
        for url, leader in leaders.items():
            if isinstance(leader, str) and leader not in leaders:
                with contextlib.suppress(QuorraError, _Slow):
                    self._get_from(url, f"/v1/leader?missed={quote(leader, errors='replace')}", {})

    @delaying_forks()
    def _get_from(self, url: str, target: str, leaders: dict[str, Any], post: Any = None) -> bytes:
        """If the coordinator answers at all, `leaders[url]` becomes the leader that it names."""
        headers = {"Authorization": f"Bearer {self._token}"}
        if url != self._tunnel:
            headers["Quorra-Url"] = url
        try:
            connection = http.client.HTTPSConnection(
                urlsplit(url).netloc, timeout=_GREETING_TIMEOUT_S, context=self._trust()
            )
            with contextlib.closing(connection):
                leaders[url] = self._greet(connection, url, headers)
                connection.sock.settimeout(_ANSWER_TIMEOUT_S)
                try:
                    return _get(connection, target, headers, post)
                except TimeoutError:
                    raise _Slow from None
        except (OSError, http.client.HTTPException) as error:
            kind = Unavailable if isinstance(error, TimeoutError) else _Gone
            raise kind(f"no coordinator answered at {url}: {error}") from error

    def _greet(
        self, connection: http.client.HTTPConnection, url: str, headers: dict[str, str]
    ) -> Any:
        try:
            opinion = _answers.read_json("/v1/leader", _get(connection, "/v1/leader", headers))
        except QuorraError as error:  # another may do better
            raise Unavailable(f"{url} refused: {error}") from None
        self._last_url = url if opinion["leading"] else ""
        return opinion.get("leader")
