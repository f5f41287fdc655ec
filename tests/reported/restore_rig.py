"""A study's folder, an etcd that someone else runs, and the commands of an operator."""

import contextlib
import inspect
import json
import os
import pickle
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path
from typing import Any, Callable, Iterable

import numpy as np

from support.cluster import BUILD, to_toml
from support.slurm import free_ports

CELLS, STEPS = 300, 2


def values(run, steps, cells):
    return np.random.default_rng(run).lognormal(size=(steps, cells)).astype("f4")


VALUES = "import numpy as np\n" + inspect.getsource(values)


def eventually(holds: Callable[[], Any], seconds: float) -> Any:
    deadline = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def shell(line: str, cwd: Path) -> None:
    subprocess.run(line, shell=True, check=True, cwd=cwd)


class Site:
    """study.toml, and the directories that are made beside it."""

    def __init__(self, home: Path, build: Path = BUILD) -> None:
        self.home, self.file, self.dir = home, home / "study.toml", home / "D"
        self.variables: dict[str, str] = {}
        self.build = build
        self.children: list[subprocess.Popen] = []
        self.study: dict[str, Any] = {
            "name": "restore",
            "cells": CELLS,
            "steps": STEPS,
            "fields": {"depth": {}},
            "runs": {"count": 20, "concurrency": 4},
            "server": {"ranks": 2, "threads": 1},
        }

    @property
    def environment(self) -> dict[str, str]:
        build = self.build.resolve()
        ours = {"PYTHONPATH": str(build / "python"), "PATH": f"{build}/bin:{os.environ['PATH']}"}
        return os.environ | ours | {"OPENBLAS_NUM_THREADS": "1"} | self.variables

    def write(self, **keys: Any) -> None:
        self.study |= keys
        self.file.write_text(to_toml(self.study))

    def run(self, command: Iterable[Any], check: bool = True, timeout: float = 100) -> Any:
        done = subprocess.run(
            list(map(str, command)),
            env=self.environment,
            cwd=self.home,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        assert not (check and done.returncode), done.stdout + done.stderr
        return done

    def spawn(self, command: Iterable[Any], log: str = "spawned.log") -> subprocess.Popen:
        with open(self.home / log, "a") as file:
            child = subprocess.Popen(
                list(map(str, command)),
                env=self.environment,
                cwd=self.home,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
            )
        self.children.append(child)
        return child

    def line(self, *words: Any, at: Path | None = None) -> list[Any]:
        return [self.build.resolve() / "bin/quorra", *words, "--dir", at or self.dir]

    def quorra(self, *words: Any, check: bool = True, at: Path | None = None) -> Any:
        return self.run(self.line(*words, at=at), check)

    def status(self, at: Path | None = None) -> dict[str, Any]:
        return json.loads(self.quorra("status", "--json", check=False, at=at).stdout or "{}")

    def python(self, code: str) -> list[str]:
        return [sys.executable, "-B", "-c", VALUES + "import quorra\n" + textwrap.dedent(code)]

    def sender(self, runs: Iterable[int], at: Path | None = None) -> list[str]:
        cells, steps = self.study["cells"], self.study["steps"]
        return self.python(
            f"""
            for run in {list(runs)}:
                ids = np.arange({cells})
                with quorra.attach(ids, dir={str(at or self.dir)!r}, run=run, patience=90) as one:
                    for step, field in enumerate(values(run, {steps}, {cells})):
                        for name in {list(self.study["fields"])}:
                            one.send(name, step, field)
            """
        )

    def send(self, runs: Iterable[int], at: Path | None = None) -> None:
        self.run(self.sender(runs, at))

    def open(self, at: Path | None = None) -> dict[str, Any]:
        """Every variable that quorra.open gives."""
        file = self.home / "opened.pickle"
        code = f"""
            import pickle
            maps = quorra.open({str(at or self.dir)!r})
            with open({str(file)!r}, "wb") as file:
                pickle.dump({{name: one.values for name, one in maps.variables.items()}}, file)
            """
        self.run(self.python(code))
        return pickle.loads(file.read_bytes())

    def clock(self, name: str, ahead: int) -> list[str]:
        """Words to put before a command. A later call with that name makes its clock jump."""
        library, file = self.home / "clock.so", self.home / f"clock-{name}"
        if not library.exists():
            source = Path(__file__).with_name("restore_clock.c")
            self.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source])
        file.with_suffix(".new").write_text(str(ahead))
        file.with_suffix(".new").replace(file)
        return ["env", f"LD_PRELOAD={library}", f"CLOCK_AHEAD_FILE={file}"]

    def close(self) -> None:
        for child in self.children:
            if child.poll() is None:
                child.send_signal(signal.SIGINT)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    child.wait(10)
                child.kill()
            child.wait()
        for identity in sorted(self.home.glob("*/identity")):
            self.quorra("down", check=False, at=identity.parent)


class Etcd:
    """One member on loopback, with etcd's own defaults."""

    PASSWORD = "only-for-this-test"

    def __init__(self, folder: Path) -> None:
        self.folder, self.data = folder, folder / "data"
        folder.mkdir()
        self.url, self.peer = (f"http://127.0.0.1:{port}" for port in free_ports(2))
        self.cluster = ["--name=e", f"--initial-cluster=e={self.peer}"]
        self.cluster.append(f"--initial-advertise-peer-urls={self.peer}")
        self.login: list[str] = []
        self.start()

    def start(self) -> None:
        urls = [f"--{kind}-client-urls={self.url}" for kind in ("listen", "advertise")]
        command = ["etcd", f"--data-dir={self.data}", f"--listen-peer-urls={self.peer}", *urls]
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(
                command + self.cluster, stdout=log, stderr=log, env=os.environ | {"GOMAXPROCS": "2"}
            )
        assert eventually(lambda: self.ctl("get", "x", check=False).returncode == 0, 30)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def ctl(self, *words: Any, check: bool = True) -> Any:
        command = ["etcdctl", f"--endpoints={self.url}", *self.login, *map(str, words)]
        environment = os.environ | {"ETCDCTL_API": "3"}
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert not (check and done.returncode), done.stderr
        return done

    def require_password(self) -> dict[str, str]:
        self.ctl("user", "add", f"root:{self.PASSWORD}")
        self.ctl("user", "grant-role", "root", "root")
        self.ctl("auth", "enable")
        self.login = [f"--user=root:{self.PASSWORD}"]
        return {"QUORRA_ETCD_USER": "root", "QUORRA_ETCD_PASSWORD": self.PASSWORD}

    def save(self) -> None:
        self.ctl("snapshot", "save", self.folder / "snapshot.db")

    def restore(self) -> None:
        self.data = self.data.with_name(self.data.name + "+")
        snapshot = self.folder / "snapshot.db"
        self.ctl("snapshot", "restore", snapshot, f"--data-dir={self.data}", *self.cluster)
