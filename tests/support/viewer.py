"""A study's HTTP API as an outside script meets it."""

import json
import re
import socket
import struct
import time
from typing import Any, Optional
from urllib.parse import urlencode, urlsplit

import numpy as np

from support.cluster import TIMEOUT_S, Cluster
from support.credentials import Credentials
from support.synthetic import Array


def page_link(cluster: Cluster) -> str:
    found = re.search(r"http\S+/view/\w+/", cluster.quorra("view").stdout)
    assert found
    return found[0]


class Viewer:
    """Asks one coordinator, by default the leader. While that says "not now", it asks again for
    `patience` seconds."""

    def __init__(
        self, cluster: Cluster, url: str = "", token: Optional[str] = None, patience: float = 0
    ) -> None:
        self.address = urlsplit(url or cluster.leader()["url"])
        self.credentials = Credentials(cluster.dir)
        self.token = token
        self.patience = patience

    def request(self, target: str, body: Any = None) -> tuple[int, bytes]:
        deadline = time.monotonic() + self.patience
        while (answer := self._request_once(target, body))[0] == 503:
            if time.monotonic() >= deadline:
                break
            time.sleep(0.1)
        return answer

    def _request_once(self, target: str, body: Any) -> tuple[int, bytes]:
        token = self.credentials.token(body is not None) if self.token is None else self.token
        connection = self.credentials.connection(self.address.netloc, token, TIMEOUT_S)
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        try:
            connection.request("GET" if body is None else "POST", target, text, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def json(self, target: str, body: Any = None) -> Any:
        status, answer = self.request(target, body)
        assert status == 200, answer
        return json.loads(answer)

    def status(self) -> Any:
        return self.json("/v1/status")

    def framed(self, target: str) -> tuple[Any, memoryview]:
        status, answer = self.request(target)
        assert status == 200, answer
        end = 4 + struct.unpack_from("<I", answer)[0]
        assert end % 8 == 0
        return json.loads(answer[4:end]), memoryview(answer)[end:]

    def maps(self, field: str = "depth", **parameters: Any) -> tuple[Any, Array]:
        """The answer's header, and its values as [statistic, plane, step, cell]."""
        header, values = self.framed(f"/v1/maps/{field}?{urlencode(parameters)}")
        return header, np.frombuffer(values, header["dtype"]).reshape(header["shape"])

    def raw(self, text: str, secure: bool = False) -> socket.socket:
        """Sends `text`, on a connection that has little room for the answer."""
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(TIMEOUT_S)
        connection.connect((self.address.hostname, self.address.port))
        if secure:
            tls = self.credentials.tls
            connection = tls.wrap_socket(connection, server_hostname=self.address.hostname)
        connection.sendall(text.encode())
        return connection
