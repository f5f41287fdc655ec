"""A study's folder, and the programs of this release or of 0.4.0, as an operator would use them."""

import inspect
import json
import os
import pickle
import subprocess
import sys
import textwrap
import time
from pathlib import Path
from typing import Any, Iterable

import numpy as np
import pytest

from support.cluster import BUILD, to_toml

CELLS, STEPS = 300, 2


def values(run, steps, cells):
    return np.random.default_rng(run).lognormal(size=(steps, cells)).astype("f4")


VALUES = "import numpy as np\n" + inspect.getsource(values)


def sender(directory: Path, runs: Iterable[int], cells: int = CELLS, steps: int = STEPS) -> str:
    return textwrap.dedent(
        f"""
        from concurrent.futures import ThreadPoolExecutor
        def solve(run):
            ids = np.arange({cells})
            with quorra.attach(ids, dir={str(directory)!r}, run=run, patience=60) as attempt:
                for step, field in enumerate(values(run, {steps}, {cells})):
                    attempt.send("depth", step, field)
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(solve, {list(runs)}))
        """
    )


class Release:
    """With `meminfo`, its programs see that file as their machine's /proc/meminfo."""

    def __init__(self, build: Path, meminfo: Path | None = None) -> None:
        self.build = build.resolve()
        mount = 'mount --bind "$0" /proc/meminfo && exec "$@"'
        self.prefix = ["unshare", "--mount", "sh", "-c", mount, meminfo] if meminfo else []

    @property
    def environment(self) -> dict[str, str]:
        """Not kept, since each test has notes of its own."""
        return os.environ | {
            "PYTHONPATH": str(self.build / "python"),
            "PATH": f"{self.build / 'bin'}:{os.environ['PATH']}",
        }

    def run(self, command: Iterable[Any], check: bool, timeout: float = 100) -> Any:
        done = subprocess.run(
            list(map(str, [*self.prefix, *command])),
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        assert not (check and done.returncode), done.stdout + done.stderr
        return done

    def quorra(self, directory: Path, *words: Any, check: bool = True) -> Any:
        return self.run([self.build / "bin/quorra", *words, "--dir", directory], check)

    def status(self, directory: Path) -> dict[str, Any]:
        return json.loads(self.quorra(directory, "status", "--json", check=False).stdout)

    def python(self, code: str, check: bool = True) -> Any:
        program = VALUES + "import quorra\n" + textwrap.dedent(code)
        return self.run([sys.executable, "-B", "-c", program], check)

    def send(self, directory: Path, runs: Iterable[int], check: bool = True, **size: int) -> Any:
        return self.python(sender(directory, runs, **size), check)

    def send_until_stalled(self, directory: Path, runs: Iterable[int], cells: int) -> str:
        """Returns what the study has waited for, if it has said so for 15 s with no run counted."""
        program = VALUES + "import quorra\n" + sender(directory, runs, cells)
        solvers = subprocess.Popen([sys.executable, "-B", "-c", program], env=self.environment)
        try:
            counted, since, deadline = None, time.monotonic(), time.monotonic() + 80
            while solvers.poll() is None:
                time.sleep(0.5)
                status, now = self.status(directory), time.monotonic()
                if status["committed"] != counted or not status["waiting_for"]:
                    counted, since = status["committed"], now
                if now - since > 15 or now > deadline:
                    return f"after {counted} runs it waits for {status['waiting_for']}"
            assert solvers.returncode == 0
            return ""
        finally:
            solvers.kill()
            solvers.wait()

    def open(self, directory: Path) -> tuple[dict[str, Any], str]:
        """Every variable that quorra.open gives, and its warnings."""
        file = directory.parent / "opened.pickle"
        done = self.python(
            f"""
            import pickle
            maps = quorra.open({str(directory)!r})
            with open({str(file)!r}, "wb") as file:
                pickle.dump({{name: one.values for name, one in maps.variables.items()}}, file)
            """
        )
        return pickle.loads(file.read_bytes()), done.stderr


NOW = Release(BUILD)


def earlier() -> Release:
    if not os.environ.get("QUORRA_EARLIER_BUILD"):
        pytest.skip("QUORRA_EARLIER_BUILD must name the build folder of 0.4.0")
    return Release(Path(os.environ["QUORRA_EARLIER_BUILD"]))


class Site:
    """study.toml, and the directories that are made beside it."""

    def __init__(self, home: Path) -> None:
        self.home, self.file, self.dir = home, home / "study.toml", home / "study"
        self.study: dict[str, Any] = {
            "name": "operator",
            "cells": CELLS,
            "steps": STEPS,
            "fields": {"depth": {}},
            "runs": {"count": 20, "concurrency": 4},
            "server": {"ranks": 2, "threads": 1},
        }

    def write(self, **keys: Any) -> None:
        self.study |= keys
        self.file.write_text(to_toml(self.study))

    def close(self) -> None:
        for identity in sorted(self.home.glob("*/identity")):
            NOW.quorra(identity.parent, "down", check=False)
