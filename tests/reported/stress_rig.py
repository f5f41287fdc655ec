"""Studies under load, control groups for their nodes, and a check of their answers."""

import contextlib
import ctypes
import json
import math
import os
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np

from support.cluster import BUILD, QUORRA, Cluster, send_signal

HOST = BUILD / "bin" / "quorra-synthetic-host"


class Group:
    """A control group (version 1) below this process's own. Needs root."""

    def __init__(self, controller, name, **settings):
        lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().split())
        own = next(path for _, names, path in lines if controller in names.split(","))
        self.parent = Path("/sys/fs/cgroup", controller, own.lstrip("/"))
        self.path = self.parent / f"stress-{os.getpid()}-{name}"
        self.controller = controller
        self.path.mkdir()
        self.set(**settings)

    def set(self, **settings):
        for key, value in settings.items():
            (self.path / f"{self.controller}.{key}").write_text(str(value))

    def get(self, key):
        return (self.path / f"{self.controller}.{key}").read_text()

    def add(self, pid):
        with contextlib.suppress(ProcessLookupError):
            (self.path / "cgroup.procs").write_text(str(pid))

    def release(self, pid):
        with contextlib.suppress(OSError):
            (self.parent / "cgroup.procs").write_text(str(pid))

    def prefix(self):
        """Words that run a command inside the group."""
        return ["sh", "-c", f'echo $$ > {self.path}/cgroup.procs && exec "$@"', "sh"]

    def __enter__(self):
        return self

    def __exit__(self, *error):
        for _ in range(100):
            for pid in (self.path / "cgroup.procs").read_text().split():
                self.release(pid)
            with contextlib.suppress(OSError):
                return self.path.rmdir()
            time.sleep(0.1)


class Study(Cluster):
    """A Cluster that deletes its files, and asks over HTTPS."""

    def __init__(self, home, changes):
        super().__init__(Path(home), changes)
        self.urls = []
        self.solvers = []

    def close(self):
        for solver in self.solvers:
            solver.kill()
            solver.wait()
        self.kill_everything()
        for entry in Path("/proc").iterdir():  # this study's etcd
            with contextlib.suppress(OSError):
                words = (entry / "cmdline").read_bytes()
                if b"etcd" in words and bytes(self.dir.resolve()) + b"/" in words:
                    send_signal(int(entry.name), signal.SIGKILL)
        time.sleep(0.3)
        shutil.rmtree(self.dir / "nodes", ignore_errors=True)

    def plan(self):
        done = subprocess.run([QUORRA, "plan", self.study_file, "--json"], capture_output=True)
        assert done.stdout, done.stderr
        return json.loads(done.stdout)

    def play(self, ensemble, runs, at_once, *options, prefix=()):
        command = [HOST, *ensemble.arguments(), f"--runs={runs}", f"--concurrency={at_once}"]
        with open(self.home / "solvers.log", "a") as log:
            self.solvers.append(
                subprocess.Popen(
                    [*prefix, *command, *options, f"--record={self.home / 'record.jsonl'}"],
                    env=self.environment | {"QUORRA_DIR": str(self.dir)},
                    stdout=log,
                    stderr=log,
                )
            )
        return self.solvers[-1]

    def get(self, route, timeout=40):
        """The status code and the body. The code is 0 if no coordinator answered."""
        context = ssl.create_default_context(cafile=self.dir / "authority.pem")
        context.check_hostname = False
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        if not self.urls:
            self.urls = [node["url"] for node in self.nodes("coordinator") if node.get("url")]
        problem = None
        for url in self.urls:
            headers = {"Authorization": f"Bearer {self.secret}"}
            request = urllib.request.Request(url.replace("http:", "https:") + route, None, headers)
            try:
                with opener.open(request, timeout=timeout) as answer:
                    return answer.status, answer.read()
            except urllib.error.HTTPError as error:
                return error.code, error.read()
            except Exception as error:
                problem = error
        self.urls = []
        return 0, str(problem).encode()

    def brief(self):
        """/v1/status, or nothing."""
        code, body = self.get("/v1/status", 10)
        return json.loads(body) if code == 200 else {}

    def in_logs(self, words, names="*"):
        logs = sorted(self.dir.glob(f"logs/{names}.log"))
        lines = (line for log in logs for line in log.read_text(errors="replace").splitlines())
        return [line for line in lines if words in line]

    def rank_pids(self):
        found = {}
        for pid in self.processes():
            with contextlib.suppress(OSError):
                for word in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                    if word.startswith("rank-"):
                        found[word] = pid
        return found

    def check(self, ensemble, field="depth", index=0, step=None, count=200, more=""):
        """Checks some cells of every shard against the runs' own values.

        Returns the manifest, or the text of a refusal.
        """
        step = np.random.randint(ensemble.steps) if step is None else step
        stride = max(ensemble.cells // count, 1)
        cells = np.arange(np.random.randint(stride), ensemble.cells, stride)
        code, body = self.get(
            f"/v1/maps/{field}?statistics=min,max,p1,p50,p95&planes=estimate,lower,upper"
            f"&steps={step}&cells={cells[0]}:{ensemble.cells}:{stride}{more}"
        )
        if code != 200:
            return f"{code} {body[:300]}"
        (length,) = struct.unpack_from("<I", body)
        head = json.loads(body[4 : 4 + length])
        manifest = head["manifest"]
        assert len(set(manifest)) == len(manifest) == head["runs"]
        if manifest:
            size = math.prod(head["shape"]) * np.dtype(head["dtype"]).itemsize
            maps = np.frombuffer(body[-size:], head["dtype"]).reshape(5, 3, -1)
            values = ensemble.values(manifest, cells, step, index).astype(head["dtype"])
            values.sort(axis=0)
            assert np.array_equal(maps[0, 0], values[0]), "wrong minimum"
            assert np.array_equal(maps[1, 0], values[-1]), "wrong maximum"
            for row, percentile in enumerate((1, 50, 95), 2):
                exact = values[-(-percentile * len(manifest) // 100) - 1]
                assert np.all((maps[row, 1] <= exact) & (exact <= maps[row, 2])), "wrong interval"
        return manifest


@contextlib.contextmanager
def repeating(action, pause):
    stop = threading.Event()

    def repeat():
        while not stop.is_set():
            action()
            stop.wait(pause)

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def memory_of(pid, key="VmRSS"):
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(key):
                return 1024 * int(line.split()[1])
    return 0


@contextlib.contextmanager
def two_machines():
    """Moves this thread to a network of its own, as 10.9.0.1, with a neighbour at 10.9.0.2.

    Yields the words that run a command on the neighbour.
    """
    libc, network = ctypes.CDLL(None, use_errno=True), 0x40000000
    with open("/proc/thread-self/ns/net") as home:
        assert libc.unshare(network) == 0, "this needs root"
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        try:
            assert holder.stdout and holder.stdout.readline()
            there = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            pair = f"ip link add wire type veth peer name wire netns {holder.pid}"
            subprocess.run(pair.split(), check=True)
            for prefix, end in ((["env"], 1), (there, 2)):
                address = f"addr add 10.9.0.{end}/24 dev wire"
                for words in (address, "link set wire up", "link set lo up"):
                    subprocess.run([*prefix, "ip", *words.split()], check=True)
            yield there
        finally:
            holder.communicate()
            libc.setns(home.fileno(), network)
