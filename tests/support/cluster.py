"""A study on real processes, driven through the `quorra` program as a user would drive it.

Tests get one from the `make_cluster` fixture, which stops it afterwards:

    cluster = make_cluster({"cells": 4096, "server": {"ranks": 3}}).up()
"""

import contextlib
import fcntl
import json
import os
import random
import signal
import subprocess
import time
import uuid
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Optional, Self, TypeVar, Union

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("QUORRA_BUILD", ROOT / "build"))
QUORRA = BUILD / "bin" / "quorra"

# Quorra's notes of where studies are must not go into the real home.
if not os.environ.get("XDG_STATE_HOME", "").startswith(str(BUILD.absolute())):
    os.environ["XDG_STATE_HOME"] = str(BUILD.absolute() / "state" / uuid.uuid4().hex)

# Generous, because tests share busy machines. Only a failing test ever waits this long.
TIMEOUT_S = 120.0

SMALL_STUDY: dict[str, Any] = {
    "name": "test",
    "cells": 1000,
    "steps": 4,
    "fields": {"depth": {"units": "m"}},
    "runs": {"count": 20, "concurrency": 4},
    "server": {"ranks": 2},
}

T = TypeVar("T")
Argument = Union[str, int, Path]
Node = dict[str, Any]


def wait_until(condition: Callable[[], Optional[T]], what: str, timeout: float = TIMEOUT_S) -> T:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout:.0f} s for {what}")
        time.sleep(0.05)
    return value


def within(seconds: float, condition: Callable[[], Any], pause: float = 0) -> bool:
    """Whether `condition` comes true in that time. It waits for `pause` before each look."""

    def look() -> Any:
        time.sleep(pause)
        return condition()

    try:
        return bool(wait_until(look, "it", seconds))
    except TimeoutError:
        return False


def merged(base: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    """`base` with `changes` applied, table by table. New `fields` replace the old ones."""
    result = dict(base)
    for key, value in changes.items():
        merge = key != "fields" and isinstance(value, Mapping) and key in base
        result[key] = merged(base[key], value) if merge else value
    return result


def to_toml(table: Mapping[str, Any], prefix: str = "") -> str:
    plain = {key: value for key, value in table.items() if not isinstance(value, Mapping)}
    text = "".join(f"{json.dumps(k)} = {json.dumps(v, default=str)}\n" for k, v in plain.items())
    for key, value in table.items():
        if key not in plain:
            name = prefix + json.dumps(key)
            text += f"\n[{name}]\n" + to_toml(value, name + ".")
    return text


def private_network() -> str:
    """The start of some loopback addresses that no other test has, so fixed ports are safe."""
    return f"127.{random.randrange(1, 255)}.{random.randrange(255)}."


def send_signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def proc_entries(name: str) -> list[Path]:
    """That file of every process. A glob for it would raise if a process ended meanwhile."""
    return [Path("/proc", pid, name) for pid in os.listdir("/proc") if pid.isdigit()]


class Cluster:
    """`home` gets study.toml, which is SMALL_STUDY with `changes`, and the study's directory."""

    def __init__(self, home: Path, changes: Mapping[str, Any] = {}) -> None:
        home.mkdir(parents=True, exist_ok=True)
        self.home = home
        self.dir = home / "study"
        self.study_file = home / "study.toml"
        self.study = SMALL_STUDY
        self.environment = dict(os.environ)
        paths = [BUILD / "python", ROOT / "tests"]
        self.environment["PYTHONPATH"] = os.pathsep.join(map(str, paths))
        self._started: list[subprocess.Popen[str]] = []
        self.revise(changes)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def revise(self, changes: Mapping[str, Any]) -> None:
        self.study = merged(self.study, changes)
        # A cluster's scheduler would otherwise have the servers listen on the real network.
        is_clusters = self.study.get("runs", {}).get("scheduler") in ("slurm", "packed")
        if is_clusters and "host" not in self.study.get("server", {}):
            self.study = merged(self.study, {"server": {"host": "127.0.0.1"}})
        self.study_file.write_text(to_toml(self.study))

    # ---- The program ----

    def command(self, *arguments: Argument) -> list[str]:
        return [str(QUORRA), *map(str, arguments), "--dir", str(self.dir)]

    def quorra(
        self, *arguments: Argument, check: bool = True, timeout: float = 2 * TIMEOUT_S
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `quorra ARGUMENTS --dir DIR` to its end."""
        result = subprocess.run(
            self.command(*arguments),
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        assert not (check and result.returncode), (
            f"quorra {arguments[0]} exited with {result.returncode}:\n"
            f"{result.stdout}{result.stderr}"
        )
        return result

    def up(self, *options: Argument) -> Self:
        self.quorra("up", self.study_file, *options)
        return self

    def down(self) -> None:
        self.quorra("down")

    def run(self, *options: Argument, check: bool = True) -> "subprocess.CompletedProcess[str]":
        return self.quorra("run", self.study_file, *options, check=check)

    def start_run(self, *options: Argument) -> "subprocess.Popen[str]":
        """Starts `quorra run`, and returns once the study exists. Its output goes to run.log."""
        with open(self.home / "run.log", "a") as log:
            process = subprocess.Popen(
                self.command("run", self.study_file, *options),
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                text=True,
            )
        self._started.append(process)
        wait_until(lambda: (self.dir / "identity").exists() or process.poll(), "the study to exist")
        return process

    def close(self) -> None:
        for process in self._started:
            process.kill()
            process.wait()
        if self.dir.exists():
            self.quorra("down", check=False)

    # ---- Looking ----

    @property
    def secret(self) -> str:
        return (self.dir / "secret").read_text().strip()

    def status(self) -> dict[str, Any]:
        result = self.quorra("status", "--json", check=False)
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def wait_for(self, condition: Callable[[dict[str, Any]], Any], what: str) -> dict[str, Any]:
        """Returns the first status that is serving and meets `condition`."""

        def satisfying() -> Optional[dict[str, Any]]:
            status = self.status()
            return status if status["serving"] and condition(status) else None

        return wait_until(satisfying, what)

    def wait_for_committed(self, runs: int) -> dict[str, Any]:
        return self.wait_for(lambda status: status["committed"] >= runs, f"{runs} runs to commit")

    def wait_until_healthy(self) -> dict[str, Any]:
        def healthy(status: dict[str, Any]) -> bool:
            states = {node["state"] for node in status["nodes"]}
            return status["fully_replicated"] and states <= {"up", "leader", "standby"}

        return self.wait_for(healthy, "every node to be up, and every copy made")

    def nodes(self, role: Optional[str] = None) -> list[Node]:
        """Roles are rank, coordinator, etcd, launcher and supervisor."""
        return [node for node in self.status()["nodes"] if role in (None, node["role"])]

    def node(self, name: str) -> Node:
        return next(node for node in self.nodes() if node["name"] == name)

    def leader(self) -> Node:
        return self.node(self.wait_for(lambda status: True, "a leader")["leader"])

    def log_tails(self, lines: int = 25) -> str:
        logs = sorted(self.home.glob("*.log")) + sorted(self.dir.glob("logs/*.log"))
        tails = (log.read_text(errors="replace").splitlines()[-lines:] for log in logs)
        return "\n".join(f"--- {log}\n" + "\n".join(tail) for log, tail in zip(logs, tails))

    # ---- Faults. The supervisor restarts what is killed. ----

    def kill(self, name: str, number: int = signal.SIGKILL) -> None:
        """Signals the node, if it is running."""
        node = self.node(name)
        if node["running"]:
            send_signal(node["pid"], number)

    @contextlib.contextmanager
    def paused(self, name: str) -> Iterator[None]:
        pid = self.node(name)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def held_down(self, name: str) -> Iterator[Path]:
        """Kills the node and keeps it dead, by holding its lock. Yields its data directory."""
        directory = Path(self.node(name)["dir"])
        with open(self.dir / "locks" / name, "r+") as lock:

            def kill_and_lock() -> bool:
                for pid in self.processes(name):
                    send_signal(pid, signal.SIGKILL)
                with contextlib.suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return True
                return False

            wait_until(kill_and_lock, f"{name} to die")
            yield directory

    def processes(self, name: Optional[str] = None) -> list[int]:
        """The `quorra node` processes of this directory, found without asking Quorra."""
        return self._processes_with({b"node"} | ({name.encode()} if name else set()))

    def further_launchers(self) -> list[int]:
        """Those that `quorra launch` has started."""
        return self._processes_with({b"launch", b"--as-child"})

    def _processes_with(self, words: set[bytes]) -> list[int]:
        wanted = words | {bytes(self.dir.resolve())}
        found = []
        for command_line in proc_entries("cmdline"):
            with contextlib.suppress(OSError):
                if wanted <= set(command_line.read_bytes().split(b"\0")):
                    found.append(int(command_line.parent.name))
        return found

    def kill_everything(self) -> None:
        """Kills `quorra run` and every node at one instant. Solvers are left as orphans."""
        for process in self._started:
            process.send_signal(signal.SIGSTOP)
        for pid in self.processes():
            send_signal(pid, signal.SIGSTOP)

        def all_dead() -> bool:
            alive = self.processes()
            for pid in alive:
                send_signal(pid, signal.SIGKILL)
            return not alive

        wait_until(all_dead, "every node to die")
        for process in self._started:
            process.kill()
            process.wait()


# The type of the `make_cluster` fixture.
MakeCluster = Callable[..., Cluster]
