"""Three servers on one machine, each with its own network, control groups and, if asked, disk.

Their links and disks can be slowed. It needs root, and control groups of version 1.
"""

import contextlib
import ctypes
import http.client
import json
import math
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, Callable, Self

import numpy as np

from support.cluster import BUILD, QUORRA, ROOT, send_signal, to_toml, wait_until
from support.studies import HOST
from support.synthetic import Ensemble

_NEW_NETWORK = 0x40000000


def sh(*words: object, check: bool = True, **options: Any) -> "subprocess.CompletedProcess[str]":
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, **options)
    assert not (check and done.returncode), f"{words}: {done.stdout}{done.stderr}"
    return done


class Group:
    """A control group below this process's own."""

    def __init__(self, controller: str, number: int) -> None:
        lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().split())
        own = next(path for _, names, path in lines if controller in names.split(","))
        name = f"server-{os.getpid()}-{number}"
        self.path = Path("/sys/fs/cgroup", controller, own.lstrip("/"), name)
        self.path.mkdir()

    def pids(self) -> list[int]:
        return [int(word) for word in (self.path / "cgroup.procs").read_text().split()]

    def remove(self) -> None:
        for _ in range(100):
            with contextlib.suppress(OSError):
                return self.path.rmdir()
            time.sleep(0.1)


class Server:
    def __init__(self, site: "ThreeServers", number: int, disk: float) -> None:
        self.site, self.number = site, number
        self.address = f"10.77.0.{number}"
        self.disk = site.home / f"server{number}"
        self.dir = self.disk / "study"
        self.disk.mkdir()
        self.device = ""
        self.groups = {name: Group(name, number) for name in ("memory", "cpu", "blkio")}
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.holder.stdout and self.holder.stdout.readline()
        self.inside = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.wire = f"server{number}"
        pair = f"ip link add {self.wire} mtu 9000 type veth peer name wire mtu 9000"
        sh(*pair.split(), "netns", self.holder.pid)
        sh(*f"ip link set {self.wire} master hub up".split())
        for words in f"addr add {self.address}/24 dev wire", "link set wire up", "link set lo up":
            sh(*self.inside, "ip", *words.split())
        if disk:
            image = self.disk.with_suffix(".image")
            make = "mkfs.ext4 -qm0 -Tlargefile -N20000 -Jsize=8 -Elazy_journal_init"
            sh(*make.split(), image, f"{int(disk) // 1024}k")
            self.device = sh("losetup", "-f", "--show", "--direct-io=on", image).stdout.strip()
            sh("mount", "-odiscard,noinit_itable", self.device, self.disk)
            image.unlink()

    def limit_reads(self, bytes_per_s: float = 0, reads_per_s: float = 0) -> None:
        """0 lifts a limit."""
        number = os.stat(self.disk).st_dev
        for key, value in ("read_bps", bytes_per_s), ("read_iops", reads_per_s):
            line = f"{os.major(number)}:{os.minor(number)} {int(value)}"
            (self.groups["blkio"].path / f"blkio.throttle.{key}_device").write_text(line)

    def forget_files(self) -> None:
        """Empties the cache of the rank's files, as if they were far larger than the memory."""
        for file in list(self.dir.glob("nodes/rank-*/*")):
            with contextlib.suppress(OSError), open(file, "rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def limit_link(self, inwards: float, outwards: float) -> None:
        """In bytes a second."""
        outside: list[str] = []
        for prefix, wire, rate in (outside, self.wire, inwards), (self.inside, "wire", outwards):
            sh(*prefix, *f"tc qdisc del dev {wire} root".split(), check=False)
            words = f"tc qdisc add dev {wire} root tbf rate {rate:.0f}bps burst 128k latency 50ms"
            sh(*prefix, *words.split())

    def plug(self, state: str) -> None:
        sh("ip", "link", "set", self.wire, state)

    def traffic(self) -> np.ndarray:
        """The bytes that it has received and sent."""
        (link,) = json.loads(sh("ip", "-j", "-s", "link", "show", self.wire).stdout)
        return np.array([link["stats64"]["tx"]["bytes"], link["stats64"]["rx"]["bytes"]])

    def quorra(
        self, *words: object, check: bool = True, timeout: float = 120
    ) -> "subprocess.CompletedProcess[str]":
        join = "".join(f"echo $$ > {group.path}/cgroup.procs; " for group in self.groups.values())
        state = {"XDG_STATE_HOME": str(self.site.home / f"state{self.number}")}
        command = [*self.inside, "sh", "-c", join + 'exec "$@"', "sh", QUORRA, *words]
        options = {"env": self.site.environment | state, "stdin": subprocess.DEVNULL}
        return sh(*command, "--dir", self.dir, check=check, timeout=timeout, **options)

    def peak_memory_of_rank(self) -> int:
        for pid in self.groups["memory"].pids():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if "node" in words and any(word.startswith("rank-") for word in words):
                    status = Path(f"/proc/{pid}/status").read_text()
                    return 1024 * int(status.partition("VmHWM:")[2].split()[0])
        return 0

    def close(self) -> None:
        if self.device:
            self.limit_reads()
        for number in signal.SIGSTOP, *[signal.SIGKILL] * 600:
            if not (pids := self.groups["memory"].pids()):
                break
            for pid in pids:
                send_signal(pid, number)
            time.sleep(0.05)
        with contextlib.suppress(OSError):
            shutil.copytree(self.dir / "logs", self.site.home / f"logs{self.number}")
        if self.device:
            sh("umount", "--lazy", self.disk, check=False)
            sh("losetup", "-d", self.device, check=False)
        else:
            shutil.rmtree(self.disk, ignore_errors=True)
        self.holder.communicate()
        for group in self.groups.values():
            group.remove()


class ThreeServers:
    """`with ThreeServers(folder, study) as site` gives a study that is fully replicated."""

    def __init__(self, home: Path, study: dict[str, Any], disk: float = 0) -> None:
        self.home, self.disk = home, disk
        (home / "study.toml").write_text(to_toml(study))
        self.plan = json.loads(
            sh(QUORRA, "plan", home / "study.toml", "--json", check=False).stdout
        )
        self.environment = os.environ | {"PYTHONPATH": f"{BUILD / 'python'}:{ROOT / 'tests'}"}
        self.servers: list[Server] = []
        self.solvers: list[subprocess.Popen[bytes]] = []
        self.threads: list[threading.Thread] = []
        self.urls: list[str] = []
        self.stopping = threading.Event()

    def __enter__(self) -> Self:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._network = open("/proc/thread-self/ns/net")
        assert self._libc.unshare(_NEW_NETWORK) == 0, "this needs root"
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _start(self) -> None:
        bridge = "link add hub mtu 9000 type bridge", "addr add 10.77.0.254/24 dev hub"
        for words in "link set lo up", *bridge, "link set hub up":
            sh("ip", *words.split())
        for number in 1, 2, 3:
            self.servers.append(Server(self, number, self.disk))
        first, *others = self.servers
        options, invitation = ("--ranks", 1, "--base-port", 7000, "--no-wait"), self.home / "invite"
        first.quorra("up", self.home / "study.toml", "--host", first.address, *options)
        first.quorra("invite", invitation)
        for server in others:
            server.quorra("server", "--invitation", invitation, "--host", server.address, *options)
        self.secret = (first.dir / "secret").read_text().strip()

        def is_ready() -> bool:
            status = json.loads(first.quorra("status", "--json", check=False).stdout or "{}")
            nodes = status.get("nodes", ())
            self.urls = [n["url"] for n in nodes if n["role"] == "coordinator" and n.get("url")]
            return bool(status.get("fully_replicated")) and len(self.urls) >= 3

        wait_until(is_ready, "the study to start")
        self.tls = ssl.create_default_context(cafile=first.dir / "authority.pem")
        self.tls.check_hostname = False

    def __exit__(self, *_: object) -> None:
        self.stopping.set()
        for solver in self.solvers:
            solver.kill()
            solver.wait()
        for server in self.servers:
            server.close()
        for thread in self.threads:
            thread.join(5)
        self._libc.setns(self._network.fileno(), _NEW_NETWORK)
        self._network.close()

    def repeat(self, action: Callable[[], object], pause: float) -> None:
        def work() -> None:
            while not self.stopping.is_set():
                action()
                self.stopping.wait(pause)

        self.threads.append(threading.Thread(target=work, daemon=True))
        self.threads[-1].start()

    def slow_the_reads(self, **limits: float) -> None:
        for server in self.servers:
            self.repeat(server.forget_files, 1)
            server.limit_reads(**limits)

    # ---- Solvers ----

    def start(self, *command: object) -> "subprocess.Popen[bytes]":
        environment = self.environment | {
            "QUORRA_DIR": str(self.servers[0].dir),
            "QUORRA_SPILL_DIR": str(self.home),
            "XDG_STATE_HOME": str(self.home / "state"),
        }
        with open(self.home / "solvers.log", "a") as log:
            words = list(map(str, command))
            self.solvers.append(subprocess.Popen(words, stdout=log, stderr=log, env=environment))
        return self.solvers[-1]

    def play(
        self, ensemble: Ensemble, runs: int, at_once: int, *options: str
    ) -> "subprocess.Popen[bytes]":
        words = f"--runs={runs}", f"--concurrency={at_once}", f"--record={self.home}/record.jsonl"
        return self.start(HOST, *ensemble.arguments(), *words, *options)

    def attempts(self) -> list[dict[str, Any]]:
        with contextlib.suppress(FileNotFoundError):
            return list(map(json.loads, (self.home / "record.jsonl").read_text().split("\n")[:-1]))
        return []

    def waits(self) -> list[float]:
        """How long each run that counted waited for its acknowledgment."""
        counted = (one for one in self.attempts() if one.get("outcome") == "counted")
        return [one["finish"]["seconds"] for one in counted]

    def traffic_of_a_run(self, ensemble: Ensemble, runs: int) -> np.ndarray:
        """Plays the first runs. Returns the bytes that a server receives and sends for each."""
        before = [server.traffic() for server in self.servers]
        assert self.play(ensemble, runs, runs).wait(120) == 0
        time.sleep(1)
        return np.mean([one.traffic() - old for one, old in zip(self.servers, before)], 0) / runs

    # ---- Readers ----

    def get(self, route: str, timeout: float = 60) -> tuple[int, bytes]:
        """The status code and the body. The code is 0 if no coordinator answered in time."""
        for url in list(self.urls):
            link = http.client.HTTPSConnection(url.split("/")[2], context=self.tls, timeout=2)
            try:
                link.connect()
            except OSError:
                continue
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
                link.sock.settimeout(timeout)
                link.request("GET", route, headers={"Authorization": f"Bearer {self.secret}"})
                answer = link.getresponse()
                return answer.status, answer.read()
            break
        return 0, b""

    def timed(self, route: str, timeout: float = 60) -> tuple[int, float]:
        began = time.monotonic()
        code, _ = self.get(route, timeout)
        return code, time.monotonic() - began

    def status(self) -> dict[str, Any]:
        code, body = self.get("/v1/status", 8)
        status = json.loads(body) if code == 200 else {}
        self.urls = sorted(self.urls, key=lambda url: url != status.get("url"))
        return status

    def status_seconds(self, timeout: float, *options: str) -> float:
        """How long `quorra status` took to print, or infinity if it had printed nothing by then."""
        began = time.monotonic()
        try:
            self.servers[0].quorra("status", *options, timeout=timeout, check=False)
        except subprocess.TimeoutExpired as expired:
            return 0 if expired.stdout else math.inf
        return time.monotonic() - began


DEPTHS: dict[str, Any] = {"expected_range": [0, 9]}


def study_of(
    cells: int,
    steps: int,
    count: int,
    field: dict[str, Any],
    runs: dict[str, Any],
    **more: Any,
) -> dict[str, Any]:
    return {
        "name": "limits",
        "cells": cells,
        "steps": steps,
        "fields": {"depth": {"units": "m", "absolute_error": 0.01, **field}},
        "runs": {"count": count, "concurrency": 100, **runs},
        "server": {"ranks": 3},
        **more,
    }


def lockgate(cells: int, **more: Any) -> tuple[Ensemble, dict[str, Any]]:
    """Lockgate's values and steps, on fewer cells."""
    study = study_of(cells, 120, 4000, DEPTHS, {"concurrency": 300}, **more)
    return Ensemble("valley", cells, 120), study


def map_at(step: int) -> str:
    return f"/v1/maps/depth?statistics=p95&manifest=digest&steps={step}"
