"""A page in headless Firefox. Debian has no geckodriver, so this speaks Firefox's own protocol."""

import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

from support.browser import Browser, program
from support.cluster import TIMEOUT_S, wait_until

PREFERENCES = {"marionette.port": 0, "network.dns.disabled": True, "network.proxy.type": 0}


class Firefox(Browser):
    """It can open a page, look at it and point at it."""

    def __init__(self, home: Path) -> None:
        lines = [f'user_pref("{name}", {json.dumps(one)});' for name, one in PREFERENCES.items()]
        (home / "user.js").write_text("\n".join(lines))
        command = [program("firefox-esr"), "--headless", "--marionette", "--profile", str(home)]
        self.process = subprocess.Popen(command, env=os.environ | {"HOME": str(home)})
        self.port = home / "MarionetteActivePort"

    def __enter__(self) -> "Firefox":
        try:
            wait_until(lambda: self.port.exists() and self.port.read_text(), "Firefox to start")
            address = "127.0.0.1", int(self.port.read_text())
            with socket.create_connection(address, TIMEOUT_S) as connection:
                self.stream = connection.makefile("rwb")
            self.receive()
            self.call("NewSession")
        except BaseException:
            self.process.kill()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stream.close()
        self.process.terminate()
        self.process.wait()

    def receive(self) -> Any:
        length = b""
        while (byte := self.stream.read(1)) not in (b":", b""):
            length += byte
        return json.loads(self.stream.read(int(length)))

    def call(self, command: str, **parameters: Any) -> Any:
        text = json.dumps([0, 0, f"WebDriver:{command}", parameters])
        self.stream.write(f"{len(text)}:{text}".encode())
        self.stream.flush()
        _, _, error, result = self.receive()
        assert not error, error
        return result.get("value")

    def open(self, link: str) -> None:
        for url in "about:blank", link:
            self.call("Navigate", url=url)
        self.settle()

    def script(self, body: str, *arguments: Any) -> Any:
        return self.call("ExecuteScript", script=body, args=arguments)

    def mouse(self, kind: str, x: float, y: float, **details: Any) -> None:
        assert kind == "mouseMoved"
        move: Any = {"type": "pointerMove", **self.pixel_at(x, y)}
        self.call("PerformActions", actions=[{"type": "pointer", "id": "mouse", "actions": [move]}])
