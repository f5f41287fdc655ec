"""Just enough of docs/http-api.md, with no work on the client's side that would blur a timing."""

import json
import struct
import time
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

import numpy as np

from support.cluster import PATIENCE_S
from support.synthetic import Array


class Api:
    def __init__(self, url: str, secret: str) -> None:
        self._url = url
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._opener.addheaders = [("Authorization", f"Bearer {secret}")]

    def get(self, route: str, **parameters: Any) -> bytes:
        """Asks again for as long as the answer is "not now"."""
        url = f"{self._url}/v1/{route}?{urllib.parse.urlencode(parameters)}"
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                with self._opener.open(url, timeout=PATIENCE_S) as response:
                    return response.read()
            except urllib.error.HTTPError as error:
                if error.code != 503 or time.monotonic() > deadline:
                    raise RuntimeError(f"{url}: {error.code} {error.read().decode()}") from None
            time.sleep(0.1)

    def status(self) -> dict[str, Any]:
        return json.loads(self.get("status"))

    def maps(self, **parameters: Any) -> tuple[dict[str, Any], Array]:
        """The answer's header, and its values as [statistic, plane, step, cell]."""
        body = self.get("maps/depth", **parameters)
        (length,) = struct.unpack_from("<I", body)
        header = json.loads(body[4 : 4 + length])
        values = np.frombuffer(body, header["dtype"], offset=-(-(4 + length) // 8) * 8)
        return header, values.reshape(header["shape"])
