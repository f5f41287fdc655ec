"""A study on several hosts, under the recorder's load, for faults to strike."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Optional, Sequence

from audit.checker.history import History
from audit.recorder.events import Event, Log, parse, read_folder
from audit.recorder.solver import RANK_COUNTS, SOUND
from audit.rig.disk import why_no_disks
from audit.rig.host import Host, Target
from audit.rig.network import Network, why_no_namespaces
from support.cluster import TIMEOUT_S, Argument, merged, wait_until

STUDY: dict[str, Any] = {
    "name": "audit",
    "seed": 11,
    "cells": 3001,
    "steps": 3,
    "fields": {"depth": {}, "speed": {"precision": "float64"}},
    "runs": {"count": 10_000, "concurrency": 1000, "max_attempts": 1000},
    # Frequent checkpoints, so that faults strike them.
    "server": {"ranks": 6, "replicas": 2, "coordinators": 1, "checkpoint_log_ratio": 0.2},
}
MAP_TIMEOUT_S = 30  # enough for a new etcd, a takeover and the loading of every shard
ALWAYS_ANSWERED = set(SOUND) - {"dies-finishing"}


def why_not_isolated() -> str:
    """Why hosts cannot have networks and disks of their own here, if they cannot."""
    return why_no_namespaces() or why_no_disks()


class Rig:
    """Hosts that each have ranks, a coordinator and an etcd member to offer, and one for clients.

    They share no files. `playing` records a wait that runs out, or a failed command, as a hang.
    """

    def __init__(
        self,
        home: Path,
        seed: int,
        changes: Mapping[str, Any],
        load: Sequence[object],
        ranks_per_host: int,
    ) -> None:
        """`load` has options for `audit.record load`."""
        self.home, self.random, self._load = home, random.Random(seed), load
        self.ranks_per_host = ranks_per_host
        self.records = home / "records"
        self.log = Log(self.records / "faults.jsonl")
        self._study = merged(STUDY, changes)
        self._cleanup = contextlib.ExitStack()
        self._network = None if why_not_isolated() else Network()
        self._recorder: Optional[subprocess.Popen[bytes]] = None
        self._launcher: Optional[subprocess.Popen[str]] = None  # `quorra run`, if it is used
        self._read_to: dict[Path, int] = {}
        self._under_way: set[str] = set()  # the processes that are owed an outcome
        self._host_count = 0
        self.hosts: list[Host] = []

    @contextlib.contextmanager
    def playing(self) -> Iterator["Rig"]:
        """Starts the study and the load; afterwards takes the final reading, and stops all."""
        with self._cleanup:
            self._start()
            with self._noting_hangs(), self._extending():
                yield self
            with self._noting_hangs():
                self._finish()

    def history(self) -> History:
        return History(read_folder(self.records))

    # ---- Hosts and nodes ----

    def add_host(self, *options: Argument) -> Host:
        host = self.new_host()
        self._join(host, *(options or ("--ranks", self.ranks_per_host)))
        self.hosts.append(host)
        return host

    def nodes(self, role: str, host: Optional[Host] = None, state: str = "") -> list[Target]:
        hosts = {each.address: each for each in ([host] if host else self.hosts)}
        return [
            Target(hosts[node["host"]], node["name"], Path(node["dir"]))
            for node in self.clients.wait_for(lambda status: True, "a leader")["nodes"]
            if node["role"] == role and node["host"] in hosts and node["state"] != "retired"
            if state in ("", node["state"])
        ]

    def any(self, role: str, host: Optional[Host] = None) -> Target:
        """`role` may also be leader or standby."""
        state = role if role in ("leader", "standby") else ""
        found = wait_until(lambda: self.nodes("coordinator" if state else role, host, state), role)
        return self.random.choice(found)

    def spares(self) -> list[str]:
        """The ranks that hold no shard."""
        nodes = self.clients.wait_for(lambda status: True, "a leader")["nodes"]
        ranks = (node for node in nodes if node["role"] == "rank" and node["state"] != "retired")
        return [rank["name"] for rank in ranks if not (rank["primaries"] or rank["backups"])]

    # ---- The load ----

    def start_load(self) -> None:
        seed = self.random.getrandbits(32)
        self._recorder = self._record("load", "--seconds", 3600, "--seed", seed, *self._load)
        if "command" in self._study["runs"]:
            self._launcher = self.clients.start_run()

    def kill_load(self) -> None:
        if self._recorder and self._recorder.poll() is None:
            os.killpg(self._recorder.pid, signal.SIGKILL)
            self._recorder.wait()
            self._news()
            self._under_way.clear()

    def has_stopped(self) -> bool:
        """At a count of `stop_at`. No more runs are owed then. The checker judges the stop."""
        return "stop_at" in self._study["runs"] and bool(
            self._launcher and self._launcher.poll() == 0
        )

    def await_acknowledgment(self) -> None:
        """Of a run that calls finish from now on."""
        self._await(History.first_acknowledgment_begun_after, "an acknowledgment")

    def await_wide_run(self) -> None:
        """Until an honest one with the most ranks has just attached."""

        def attached(history: History, _: float) -> bool:
            wide = ("honest", max(RANK_COUNTS))
            return any((event["plan"], event["ranks"]) == wide for event in history["attached"])

        self._await(attached, "a run of many ranks")

    def await_runs_under_way(self) -> None:
        """To its outcome, since a fault may hold up some runs and let the others through."""
        self._news()
        awaited = set(self._under_way)
        self._await(lambda *_: not awaited & self._under_way, "every run that was under way")

    def await_map(self) -> None:
        """The newest, with cells of every shard, asked for from now on."""
        self._await(History.first_map_asked_after, "a map", timeout=MAP_TIMEOUT_S)

    @contextlib.contextmanager
    def ranks_staying_up(self) -> Iterator[None]:
        """Each must end as the process that it began as."""

        def processes() -> dict[str, Any]:
            nodes = self.clients.wait_for(lambda status: True, "a leader")["nodes"]
            ranks = (node for node in nodes if node["role"] == "rank")
            return {rank["name"]: (rank["pid"], rank["running"], rank["problem"]) for rank in ranks}

        before = processes()
        yield
        after = processes()
        assert after == before, f"a rank did not stay up: {before} became {after}"

    @contextlib.contextmanager
    def pinned(self) -> Iterator[None]:
        """A viewer keeps the present epoch, rereads it, and reads all of it at the end."""
        began = time.time()
        with self._record("pin") as viewer:
            try:
                self._await(lambda history, _: history["pinned"], "a pin", began)
                yield
            finally:
                viewer.terminate()

    def await_health(self) -> None:
        """Until every copy is made again, so that the next fault is within what is promised."""
        self.await_acknowledgment()
        self.await_status(self._healthy, "every node to be up, and every copy made")
        self.await_acknowledgment()
        self.await_status(self._healthy, "every node to stay up")

    def await_status(
        self, condition: Callable[[dict[str, Any]], Any], what: str, timeout: float = TIMEOUT_S
    ) -> None:
        wait_until(lambda: condition(self.clients.status()), what, timeout)

    @contextlib.contextmanager
    def _extending(self) -> Iterator[None]:
        """To the next declared count whenever runs get short, so that the study can soon finish."""
        stop = threading.Event()

        def extend() -> None:
            counts = list(self._study["runs"].get("extensions", ()))
            while counts and not stop.wait(1):
                status = self.clients.quorra("status", "--json", check=False).stdout
                runs = json.loads(status or "{}").get("runs")
                if runs and runs["total"] == counts[0]:
                    del counts[0]
                elif runs and runs["waiting"] < 30:
                    self.clients.quorra("extend", counts[0], check=False)

        thread = threading.Thread(target=extend)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def _healthy(self, status: dict[str, Any]) -> bool:
        nodes = [node for node in status["nodes"] if node["state"] != "retired"]
        well = all(node["state"] in ("up", "leader", "standby") for node in nodes)
        return status["serving"] and status["fully_replicated"] and well

    def _await(
        self,
        find: Callable[[History, float], Any],
        what: str,
        since: float = 0,
        timeout: float = TIMEOUT_S,
    ) -> None:
        since = since or time.time()
        recent: list[Event] = []

        def found() -> Any:
            recent.extend(event for event in self._news() if event["at"] > since)
            return find(History(recent), since) or self.has_stopped()

        wait_until(found, what, timeout)

    def _news(self) -> list[Event]:
        events = []
        for file in self.records.glob("*.jsonl"):
            with file.open("rb") as stream:
                stream.seek(self._read_to.get(file, 0))
                text = stream.read()
                last_line = text.rpartition(b"\n")[2]
                events += parse(text)
                # One that is still being written is read again.
                self._read_to[file] = stream.tell() - (0 if parse(last_line) else len(last_line))
        for event in events:
            if event["kind"] == "started" and event["plan"] in ALWAYS_ANSWERED:
                self._under_way.add(event["process"])
            elif event["kind"] == "outcome":
                self._under_way.discard(event["process"])
        return events

    def _record(self, *arguments: object) -> "subprocess.Popen[bytes]":
        where = ("--dir", self.clients.dir, "--records", self.records)
        command = [sys.executable, "-S", "-m", "audit.record", *map(str, arguments + where)]
        return subprocess.Popen(
            self.clients.prefix + command, env=self.clients.environment, process_group=0
        )

    # ---- Beginning and end ----

    def new_host(self) -> Host:
        self._host_count += 1
        namespace = self._network.add() if self._network else None
        home = self.home / f"host{self._host_count}"
        host = Host(home, self._study, self._host_count, namespace)
        self._cleanup.callback(host.close)
        return host

    def _join(self, host: Host, *counts: Argument) -> None:
        invitation = host.home / "invitation"
        self.hosts[-1].quorra("invite", invitation)
        host.quorra("server", "--invitation", invitation, *host.host_options, "--no-wait", *counts)

    def _start(self) -> None:
        if self._network:
            self._cleanup.callback(self._network.close)
        self.clients = self.new_host()
        self.hosts.append(self.new_host())
        self.hosts[0].up(*self.hosts[0].host_options, "--ranks", self.ranks_per_host, "--no-wait")
        while len(self.hosts) * self.ranks_per_host < self._study["server"]["ranks"]:
            self.add_host()
        self._join(self.clients, "--ranks", 0, "--coordinators", 0, "--etcd", 0)
        self.await_status(self._healthy, "the study to start")
        self._cleanup.callback(self.kill_load)
        self.start_load()
        self.await_health()

    @contextlib.contextmanager
    def _noting_hangs(self) -> Iterator[None]:
        try:
            yield
        except (TimeoutError, subprocess.TimeoutExpired, AssertionError) as error:
            self.log.write("hang", what=str(error), status=self.clients.status())

    def _finish(self) -> None:
        assert self._recorder and self._recorder.poll() is None
        if self._launcher:
            assert not self._launcher.wait(2 * TIMEOUT_S), "quorra run failed"
        self._recorder.terminate()
        if not self._recorder.wait(TIMEOUT_S):
            self._recorder = self._record("finish")
        if self._recorder.wait():
            raise TimeoutError("the recorder gave up")
