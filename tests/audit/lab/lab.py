"""A study on several hosts, under `quorra run`, with a record of all that its clients are told.

Each host is a network namespace with one ext4 disk, which holds its whole study directory.
This must run inside private mount, network and process namespaces: see scenario.py.
"""

import collections
import contextlib
import errno
import fcntl
import functools
import hmac
import http.client
import json
import os
import pickle
import random
import shlex
import shutil
import signal
import ssl
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from audit.lab.check import check
from support.cluster import BUILD, ROOT, send_signal, to_toml
from support.preload import FailingCalls
from support.slurm import Slurm

HERE = Path(__file__).resolve().parent
now = time.monotonic


@functools.cache
def trusting(directory):
    return ssl.create_default_context(cafile=directory / "authority.pem")


class Broken(Exception):
    """A promise was broken."""


def sh(*command, check=True):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert not (check and result.returncode), (command, result.stderr)
    return result


def merged(base, changes):
    def both(k):
        return isinstance(changes[k], dict) and k in base

    result = {**base, **{k: merged(base[k], v) if both(k) else v for k, v in changes.items()}}
    return {k: v for k, v in result.items() if v is not None}


def send(pids, number):
    for pid in pids:
        send_signal(pid, number)


class Host:
    def __init__(self, lab, number, disk):
        self.lab, self.number, self.ip = lab, number, f"10.214.0.{number + 10}"
        self.name = f"h{number}"
        self.home = lab.home / self.name
        self.dir = lab.shared or self.home / "study"
        self.image, self.size = lab.home / f"{self.name}.image", disk
        self.home.mkdir()
        self.deaf_to: set[Host] = set()
        self.prefix: list[str] = []
        self.holder: Any = None
        if number:
            self.holder = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self.holder.stdout.readline()
            self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
            self.shell(f"ip link add wire type veth peer name port{number} netns 1")
            sh("ip", "link", "set", f"port{number}", "master", "wire", "up")
        else:
            sh(
                "sh",
                "-ec",
                "ip link set lo up; ip link add wire address 02:00:00:00:00:01 type bridge",
            )
        self.shell(f"ip address add {self.ip}/24 dev wire; ip link set wire up")
        self.net = os.readlink(f"/proc/{self.holder.pid if number else 'self'}/ns/net")
        if disk:
            self.format()
        self.options = [
            "--host",
            self.ip,
            *(["--data-dir", self.home / "data"] if lab.data_dir else []),
        ]

    def __repr__(self):
        return self.name

    def shell(self, script):
        sh(*self.prefix, "sh", "-ec", script)

    def command(self, *arguments):
        return [
            *self.prefix,
            str(self.lab.home / "release/bin/quorra"),
            *map(str, arguments),
            "--dir",
            str(self.dir),
        ]

    def quorra(self, *arguments, timeout=150, check=True, quiet=False):
        began = now()
        try:
            result = subprocess.run(
                self.command(*arguments),
                capture_output=True,
                text=True,
                stdin=subprocess.DEVNULL,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            result = subprocess.CompletedProcess(
                [], 124, (late.stdout or b"").decode(), (late.stderr or b"").decode()
            )
        if not quiet or result.returncode:
            said = (result.stdout + result.stderr)[-600:] if result.returncode else ""
            self.lab.say(
                f"{self}: quorra {arguments[0]} -> {result.returncode} "
                f"in {now() - began:.1f} s {said}"
            )
        if check and result.returncode:
            raise Broken(
                f"quorra {arguments[0]} on {self} gave {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def boot(self, **options):
        """The boot line of docs/operating/servers.md."""
        return self.quorra("boot", *self.options, "--invitation", self.lab.invitation, **options)

    # Processes. This process namespace has no others but the lab's.

    def pids(self, word=""):
        """Those of this host's nodes whose name begins with `word`, or is it."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                is_node = "node" in words or words[0].endswith("etcd")
                if is_node and os.readlink(f"/proc/{pid}/ns/net") == self.net:
                    names = [Path(words[0]).name, *words[1:]]
                    if any(name.startswith(word) for name in names):
                        found.append(int(pid))
        return found

    def signal(self, number, word=""):
        send(self.pids(word), number)

    def crash(self):
        self.signal(signal.SIGSTOP)
        for _ in range(400):
            if not self.pids():
                return
            self.signal(signal.SIGKILL)
            time.sleep(0.05)

    def power_off(self):
        """No connection is closed, and what was not synced is gone."""
        self.shell("ip link set wire down")
        self.signal(signal.SIGSTOP)
        if self.size:
            self.fail_disk()
        self.crash()

    def power_on(self):
        if self.size:
            sh("umount", "--lazy", self.home)
            sh("cp", "--sparse=always", self.image, f"{self.image}.new")
            os.replace(f"{self.image}.new", self.image)
            self.mount()
        sh(*self.prefix, "ss", "-K", check=False)
        self.shell("ip link set wire up")

    # The disk.

    def mount(self):
        sh("mount", "-oloop,discard,noinit_itable,noauto_da_alloc", self.image, self.home)
        self.home.chmod(0o755)

    def format(self):
        sh("umount", "--lazy", self.home, check=False)
        self.image.unlink(missing_ok=True)
        sh("mkfs.ext4", "-qm0", "-Elazy_journal_init", self.image, self.size)
        self.mount()

    def fail_disk(self):
        descriptor = os.open(self.home, os.O_RDONLY)
        fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush
        os.close(descriptor)

    def snapshot(self):
        """Of the block device, as a virtual machine's would be."""
        sh("fsfreeze", "-f", self.home)
        sh("cp", "--sparse=always", self.image, f"{self.image}.old")
        sh("fsfreeze", "-u", self.home)

    def roll_back(self):
        """While the power is off."""
        sh("cp", "--sparse=always", f"{self.image}.old", f"{self.image}.new")
        os.replace(f"{self.image}.new", self.image)

    def fill(self, but=0):
        # Another fault may have cut its power, or have unmounted its disk from the machine's own.
        with self.unless_powered_off(), open(self.home / "filler", "ab") as file:
            if os.fstat(file.fileno()).st_dev == self.lab.home.stat().st_dev:
                return self.lab.say(
                    f"{self.home} has no disk of its own just now, so it was not filled"
                )
            piece = 1 << 28
            while piece >= 4096:
                try:
                    if shutil.disk_usage(self.home).free - piece < but:
                        raise OSError
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, piece)
                except OSError:
                    piece //= 2

    def unfill(self):
        with self.unless_powered_off():
            (self.home / "filler").unlink(missing_ok=True)

    @contextlib.contextmanager
    def unless_powered_off(self):
        try:
            yield
        except OSError as error:
            if error.errno not in (errno.EIO, errno.EROFS, errno.ENOENT, errno.ENOSPC):
                raise
            self.lab.say(f"{self.home} is off, or full already: {error}")

    def ignore(self, others):
        self.deaf_to = set(others) - {self}
        rule = (
            f"ip saddr {{ {','.join(h.ip for h in self.deaf_to)} }} drop;" if self.deaf_to else ""
        )
        chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
        self.shell(f"nft 'flush ruleset; table inet cut {{ {chain} }}'")


STUDY = {
    "name": "promises",
    "seed": 5,
    "cells": 1500,
    "steps": 4,
    "error": 2,
    "thresholds": [0.5],
    "gauges": [3, 30, 500, 770, 1499],
    "time": {"start": 0, "step": 0.5},
    "fields": {
        "depth": {"moments": True},
        "speed": {"precision": "float64", "steps": 2, "keep_values": True},
        "peak": {
            "derive": "peak",
            "from": "depth",
            "keep_values": True,
            "sensitivity": True,
            "tolerance": 1e-9,
        },
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.5},
    },
    "parameters": {"inflow": {"distribution": "uniform", "min": 0, "max": 1}},
    "runs": {
        "count": 900,
        "stop_at": [370, 420, 500, 640],
        "concurrency": 5,
        "max_attempts": 100,
        "stop_early": False,
        "remove_work_dirs": True,
    },
    "server": {"replicas": 2, "threads": 1, "checkpoint_log_ratio": 0.3},
}


class Lab:
    """`ranks` has the number of ranks of each host. `client` is one more host, for the solvers."""

    def __init__(
        self,
        home,
        ranks,
        changes={},
        disk="1500M",
        data_dir=False,
        shared=False,
        seconds=2.0,
        misbehaving=0.15,
        launch=True,
        failing_calls=False,
        worn_disks=False,
        project=False,
        earlier=False,
        fickle=False,
        weighted=False,
    ):
        self.fickle, self.has_been_earlier = fickle, earlier
        self.home, self.began, self.data_dir, self.disk = Path(home), now(), data_dir, disk
        self.shared = self.home / "h0" / "study" if shared else None
        self.invitation, self.record = self.home / "invitation", self.home / "solvers.jsonl"
        # Beside the solver, the launcher would give each attempt a copy of this growing file.
        self.answers, self.faults = tempfile.TemporaryFile(dir=self.home), 0
        self.lock, self.ending, self.last_map = threading.Lock(), False, 0.0
        self.launcher: Any = None
        self.shunned = "nobody"  # an address that is not asked
        self.fails_above = 1.0  # a run with a larger inflow fails
        self.frozen: list[int] = []  # the nonces of solvers that were stopped on purpose
        self.viewers: list[threading.Thread] = []
        self.may_crash = False  # once it has been refused memory
        self.pages: list[Any] = []  # all that a browser has shown
        self.intervals: list[Any] = []  # the bounds that it has written
        self.forgotten: collections.Counter[str] = collections.Counter()  # see restored()
        if failing_calls:
            self.calls = FailingCalls(self.home)
            os.environ.update(self.calls.environment)
        if worn_disks:
            library = self.home / "worn_disks.so"
            sh("cc", "-shared", "-fPIC", "-o", library, HERE / "worn_disks.c")
            os.environ["LD_PRELOAD"] = f"{os.environ.get('LD_PRELOAD', '')} {library}"
            os.environ["UNDER_QUOTA"] = str(self.home / "under-quota")
        self.pace(seconds, misbehaving)
        self.install(Path(os.environ["QUORRA_EARLIER_BUILD"]) if earlier else BUILD)
        sh(
            "cc",
            "-O2",
            *os.environ.get("CFLAGS", "").split(),  # a sanitized library needs its sanitizer
            "-pthread",
            HERE / "solver.c",
            f"-I{ROOT}/include",
            f"-L{BUILD}/lib",
            f"-Wl,-rpath,{self.home}/release/lib",
            "-lquorra",
            "-lm",
            "-o",
            self.home / "solver",
        )
        study = merged(merged(STUDY, {"server": {"ranks": sum(ranks)}}), changes)
        command = [str(self.home / name) for name in ("solver", "solvers.jsonl")]
        environment = {"CELLS": str(study["cells"]), "INFLOW": "{inflow}"}
        self.study, self.file = study, self.home / "study.toml"
        self.revise({"runs": {"command": command, "environment": environment}})
        self.table: list[float] = []
        if project:
            self.make_project(command)
        self.weights: list[dict[str, Any]] = []  # each version of them
        if weighted:
            self.draw_weights([])
        self.client, self.count = Host(self, 0, disk), 0
        self.hosts: list[Host] = []
        first = self.new_host()
        first.quorra("up", self.file, *first.options, "--ranks", ranks[0], "--no-wait", quiet=True)
        for count in ranks[1:]:
            self.join(self.new_host(), "--ranks", count)
        if not shared:
            self.join(self.client, "--ranks", 0, "--coordinators", 0, "--etcd", 0)
        self.learn_secret()
        self.healthy()
        self.invite()
        self.start_viewers()
        if study["runs"].get("scheduler") == "packed":
            self.slurm = Slurm(cpus_per_node=2).__enter__()  # it ends with the namespace
            os.environ.update(self.slurm.variables)
            for _ in self.slurm.nodes:
                self.submit_allocation()
        if launch:
            self.launch()
            self.goes_on("the start")

    def say(self, text):
        print(f"{now() - self.began:6.1f} {time.strftime('%H:%M:%S')} {text}", flush=True)

    def fault(self, text):
        self.faults += 1
        self.say(f"FAULT {text}")

    def revise(self, changes):
        self.study = merged(self.study, changes)
        self.file.write_text(to_toml(self.study))

    def install(self, build: Path) -> None:
        (self.home / "release").unlink(missing_ok=True)
        (self.home / "release").symlink_to(build)
        self.upgraded_at = now() if build == BUILD else float("inf")

    def make_project(self, solver: list[str]) -> None:
        """The study gets a table, a template, and a script that writes in its input folders."""
        self.file = self.home / "project" / "study.toml"
        for folder in "inputs", "results":
            (self.file.parent / folder).mkdir(parents=True)
        (self.file.parent / "inputs/inflow.txt").touch()
        shutil.copy(HERE / "solver.sh", self.file.parent)
        self.write_table([round(random.random(), 4) for _ in range(2000)])
        self.write_model(1)
        command = ["sh", "solver.sh", "{inflow}", str(self.home / "inputs.log"), *solver]
        runs = {"command": command, "templates": ["model.txt"], "links": ["inputs", "results"]}
        self.revise({"runs": runs, "parameters": None, "design": {"table": "cases.csv"}})
        self.revise({"fields": {"peak": {"sensitivity": None}}})  # or no row could be edited

    def write_table(self, inflows: list[float]) -> None:
        self.table = inflows
        (self.file.parent / "cases.csv").write_text("\n".join(map(str, ["inflow", *inflows, ""])))

    def draw_weights(self, withdrawn: list[int]) -> None:
        """Their sums are exact in any order. No two versions may withdraw the same runs."""
        draws = self.study["runs"]["count"] // len(self.study.get("scenarios", [0]))
        rates = [random.choice([0, 1, 2, 7, 40, 300]) / 4096 for _ in range(draws)]
        rows = "".join(f"{draw},{rate}\n" for draw, rate in enumerate(rates))
        (self.file.parent / "rates.csv").write_text("draw,rate\n" + rows)
        fields: dict[str, Any] = {
            name: {"sensitivity": None, "tolerance": None}
            if "keep_values" in spec
            else {"weighted": False}
            for name, spec in self.study["fields"].items()
        }
        weights = {"table": "rates.csv", "columns": ["rate"], "withdrawn": withdrawn}
        self.revise({"weights": weights, "return_periods": [10], "fields": fields})
        self.weights.append({"rates": rates, "withdrawn": withdrawn, "until": float("inf")})

    def write_model(self, version: int) -> None:
        self.model = version
        (self.file.parent / "model.txt").write_text(f"{version} {{inflow}}\n")

    def learn_secret(self):
        self.secret = (self.client.dir / "secret").read_text().strip()
        self.client.quorra("status", check=False, quiet=True)  # which writes authority.pem
        trusting.cache_clear()
        trusting(self.client.dir)

    def viewer_token(self):
        return hmac.new(self.secret.encode(), b"quorra viewer", "sha256").hexdigest()[:32]

    def solvers(self):
        found = sh("pgrep", "-f", f"^{self.home}/solver ", check=False)
        return [int(pid) for pid in found.stdout.split()]

    def new_host(self):
        self.count += 1
        self.hosts.append(Host(self, self.count, None if self.shared else self.disk))
        return self.hosts[-1]

    def invite(self, host=None):
        self.invitation.unlink(missing_ok=True)
        (host or self.hosts[0]).quorra("invite", self.invitation, quiet=True)

    def join(self, host, *counts):
        if not self.invitation.exists():
            self.invite()
        how = [] if self.shared else ["--invitation", self.invitation]
        host.quorra("server", *how, *host.options, "--no-wait", *counts, quiet=True)

    def pace(self, seconds, misbehaving=0.15):
        (self.home / "pace.new").write_text(f"{seconds} {misbehaving} {self.fails_above}")
        os.replace(self.home / "pace.new", self.home / "pace")

    def launch(self, *options):
        log, command = open(self.home / "run.log", "a"), ("run", self.file, *options)
        self.launcher = subprocess.Popen(
            self.client.command(*command), stdout=log, stderr=log, stdin=subprocess.DEVNULL
        )

    def submit_allocation(self):
        line = shlex.join(self.client.command("launch"))
        log = [f"--output={self.home}/allocations.log", "--open-mode=append"]
        self.slurm.call("sbatch", "--ntasks=2", *log, f"--wrap=exec {line}")

    # The network.

    @property
    def everyone(self):
        return [self.client, *self.hosts]

    def drop(self, senders, receivers):
        for host in receivers:
            host.ignore(host.deaf_to | set(senders))

    def cut(self, some, others=None):
        others = others or [host for host in self.everyone if host not in some]
        self.drop(some, others), self.drop(others, some)

    def heal(self):
        for host in self.everyone:
            host.ignore([])

    # Asking. No bookmark is sent, so each question is like a new client's first.

    def urls(self):
        words = []
        for file in (self.client.dir / "coordinators").glob("[!.]*"):
            with contextlib.suppress(OSError):
                words += file.read_text().split()
        return [word for word in words if word.startswith("http") and self.shunned not in word]

    def ask(self, url, route, timeout=12, body=None, keep=True, credential=None):
        began, connection = now(), http.client.HTTPConnection(urlsplit(url).netloc, timeout=1)
        try:
            connection.connect()
            connection.sock.settimeout(timeout)
            connection.sock = trusting(self.client.dir).wrap_socket(
                connection.sock, server_hostname=connection.host
            )
            connection.request(
                "POST" if body else "GET",
                f"/v1/{route}",
                body and json.dumps(body),
                {"Authorization": f"Bearer {credential or self.secret}", "Quorra-Url": url},
            )
            response = connection.getresponse()
            code, text = response.status, response.read()
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()
        if keep:
            with self.lock:
                pickle.dump((began, now(), url, route, code, text), self.answers)
        return code, text

    def insist(self, route, limit=60, body=None):
        end, last = now() + limit, b""
        while now() < end:
            for url in self.urls():
                code, text = self.ask(url, route, 30, body)
                if code == 200:
                    return text
                last = text or last
            time.sleep(0.2)
        raise Broken(f"no answer to {route} in {limit} s: {last[:300]!r}")

    def status(self):
        best = {"serving": False, "waiting_for": "no coordinator answers", "nodes": []}
        for url in self.urls():
            code, text = self.ask(url, "status", 6, keep=False)
            if code == 200 and (best := json.loads(text))["serving"]:
                break
        return best

    def summary(self):
        s = self.status()
        nodes = " ".join(
            f"{n['name']}:{n['state']}:{n.get('primaries', '')}/{n.get('backups', '')}"
            + (f"({n['problem'][:90]})" if n.get("problem") else "")
            for n in s["nodes"]
        )
        late = [
            (x["rank"], len(x["shards"]), round(x["seconds"])) for x in s.get("late_shards") or []
        ]
        return (
            f"serving={s['serving']} waiting_for={s['waiting_for']!r} runs={s.get('runs')} "
            f"replicated={s.get('fully_replicated')} late={late} {nodes}"
        )

    def host_of(self, node):
        return next(host for host in self.hosts if host.ip == node["host"])

    def leader(self):
        def found():
            return [n for n in self.status()["nodes"] if n["state"] == "leader"]

        return self.host_of(self.wait(found, "a leader")[0])

    def ranks(self, host=None):
        nodes = self.wait(lambda: (s := self.status())["serving"] and s["nodes"], "a status")
        return [
            n
            for n in nodes
            if n["role"] == "rank"
            and n["state"] != "retired"
            and (not host or n["host"] == host.ip)
        ]

    def start_viewers(self):
        self.ending = False
        for work in (self.watch, self.follow):
            self.start_viewer(work)
        if self.fickle:
            self.start_viewer(self.claim_and_give_up)

    def start_viewer(self, work, *arguments):
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        thread.start()
        self.viewers.append(thread)
        return thread

    def stop_viewers(self):
        self.ending = True
        while self.viewers:
            self.viewers.pop(0).join()

    def watch(self):
        """Keeps one viewer on each coordinator, whether or not that leads."""
        viewers: dict[str, threading.Thread] = {}
        while not self.ending:
            for url in self.urls():
                if url not in viewers or not viewers[url].is_alive():
                    viewers[url] = self.start_viewer(self.view, url)
            time.sleep(0.5)

    def question(self, epoch=None):
        field = random.choice(list(self.study["fields"]))
        spec, cells = self.study["fields"][field], self.study["cells"]
        at = f"&epoch={epoch}" if epoch else ""
        where = f"cells={random.randrange(7)}:{cells}:{max(7, cells // 150)}"
        kind = random.random()
        if kind < 0.15:
            return f"gauges/{field}?values=true{at}{random.choice(self.scenarios())}"
        if kind < 0.35 and spec.get("keep_values"):
            return f"values/{field}?cells={random.randrange(7)}:{cells}:{cells // 25}{at}"
        step = random.randrange(1 if "derive" in spec else spec.get("steps", self.study["steps"]))
        if self.has_been_earlier:  # whose coordinators know neither of the questions below
            kind = 0
        if kind > 0.95:
            return f"manifest?first={random.randint(0, epoch or 0)}{at}"
        named = "&manifest=digest" if kind > 0.8 else ""
        chosen = random.choice(self.scenarios())
        if chosen > "&scenario=s0" and spec.get("keep_values") and random.random() < 0.4:
            chosen += "&compare_with=s0"
        return self.map_route(field) + f"&{where}&steps={step}{at}{named}{chosen}"

    def scenarios(self) -> list[str]:
        return [f"&scenario={name}" for name in self.study.get("scenarios", [])] or [""]

    def map_route(self, field):
        spec = self.study["fields"][field]
        more = ",mean,sd" if spec.get("moments") or spec.get("sensitivity") else ""
        more += ",level:10,rate:0.5" if self.weights and spec.get("keep_values") else ""
        return (
            f"maps/{field}?statistics=p1,p5,p50,p95,p99,p33,min,max,exceed:0.5{more}"
            "&planes=estimate,lower,upper,rank_error"
        )

    def view(self, url):
        pinned = None
        while not self.ending and url in self.urls():
            began = now()
            if random.random() < 0.08:
                code, text = self.ask(url, "snapshot")
                pinned = json.loads(text)["epoch"] if code == 200 else pinned
            elif random.random() < 0.15 and pinned:
                self.ask(url, self.question(pinned))
            elif self.ask(url, route := self.question())[0] == 200 and route.startswith("maps"):
                self.last_map = max(self.last_map, began)
            time.sleep(0.3)

    def follow(self):
        cursor = 0
        while not self.ending:
            code, text = self.ask(
                random.choice(self.urls() or ["http://127.0.0.1:1"]), f"attempts?cursor={cursor}"
            )
            cursor = json.loads(text)["cursor"] if code == 200 else cursor
            time.sleep(0.5)

    def claim_and_give_up(self) -> None:
        """A second launcher, whose long reasons bring a snapshot of the ledger every 10 s or so."""

        def call(route: str, body: Any = None) -> Any:
            for url in self.urls():
                code, text = self.ask(url, route, 3, body, keep=bool(body))
                if code == 200:
                    return json.loads(text)
            return {}

        def give_up(attempts: list[Any]) -> None:
            why = {"reason": f"{now():.3f} ".ljust(1000, "x"), "counts": False}
            if mine := [a for a in attempts if a["owner"] == "fickle"]:
                fences = [{"run": a["run"], "attempt": a["attempt"], **why} for a in mine]
                call("fences", {"fences": fences})

        cursor, tried = 0, collections.Counter[int]()
        while not self.ending:
            news = call(f"attempts?cursor={cursor}")
            cursor = news.get("cursor", cursor)
            tried.update(a["run"] for a in news.get("ended", []))
            give_up(news.get("open", []))
            waiting = [run["run"] for run in call("runs?state=waiting").get("runs", [])]
            if len(waiting) > 60:
                claims = [{"run": r, "attempt": tried[r] + 1, "owner": "fickle"} for r in waiting]
                give_up(call("claims", {"claims": claims[-50:]}).get("granted", []))
            time.sleep(0.8)

    # Waiting for what is promised.

    def wait(self, condition, what, limit=90):
        end = now() + limit
        while not (value := condition()):
            if now() > end:
                raise Broken(f"waited {limit} s for {what}: {self.summary()}")
            time.sleep(0.2)
        return value

    def events(self):
        lines = self.record.read_text().split("\n")[:-1] if self.record.exists() else []
        # A killed solver may leave half of one.
        return [json.loads(line[line.rindex('{"kind"') :]) for line in lines]

    def acknowledged(self, since=0):
        """The attempts that called finish after `since`, and were acknowledged."""
        events = self.events()
        late = {e["nonce"] for e in events if e["kind"] == "finishing" and e["at"] > since}
        return [
            e for e in events if e["kind"] == "outcome" and not e["status"] and e["nonce"] in late
        ]

    def goes_on(self, what, limit=60, runs=6, maps=True):
        """More runs are acknowledged than can have been under way, and a new map is shown."""
        since = now()

        def done():
            return self.launcher.poll() is not None or len(self.acknowledged(since)) >= runs

        self.wait(done, f"acknowledgments, after {what}", limit)
        self.launcher_is_well()
        took = now() - since
        if maps:
            self.shows_maps(what, limit)
        self.say(
            f"goes on after {what}: {runs} runs in {took:.1f} s, a map by {now() - since:.1f} s"
        )

    def shows_maps(self, what, limit=60):
        since = now()
        self.wait(
            lambda: self.last_map > since or self.launcher.poll() == 0,
            f"a map, after {what}",
            limit,
        )

    def healthy(self, limit=120):
        def well():
            status = self.status()
            here = [n for n in status["nodes"] if n["host"] in {h.ip for h in self.hosts}]
            states = {n["state"] for n in here} - {"up", "leader", "standby", "retired"}
            return status["serving"] and status["fully_replicated"] and not states

        self.wait(well, "every node to be well, and every copy made", limit)

    def run_to_the_end(self):
        self.pace(0, 0.02)
        while self.launcher.poll() is None:
            before = len(self.acknowledged())
            self.wait(
                lambda: self.launcher.poll() is not None or len(self.acknowledged()) > before,
                "the study to finish",
                120,
            )
            time.sleep(1)

    def launcher_is_well(self):
        if self.launcher.poll():
            said = (self.home / "run.log").read_text()[-800:]
            raise Broken(f"quorra run exited with {self.launcher.returncode}: {said}")

    def final_reading(self):
        self.ending = True
        if self.launcher and self.launcher.poll() is None:
            self.launcher.send_signal(signal.SIGSTOP)
            time.sleep(4)
        self.read_everything()

    def read_everything(self):
        epoch, cells = json.loads(self.insist("snapshot"))["epoch"], self.study["cells"]
        routes = [
            self.map_route(field) + f"&epoch={epoch}{chosen}"
            for field in self.study["fields"]
            for chosen in self.scenarios()
        ]
        routes += [
            f"values/{field}?epoch={epoch}&cells=0:{cells}:{cells // 500 + 1}"
            for field, spec in self.study["fields"].items()
            if spec.get("keep_values")
        ]
        for route in [*routes, "attempts?cursor=0", "epochs", "snapshot"]:
            self.insist(route)

    def mark_record(self):
        """Where the record ends, while the study is stopped."""
        self.answers.flush()
        return self.answers.tell(), self.record.stat().st_size

    def check_and_forget_since(self, mark):
        self.save()
        broken, counts = check(self.home)
        if broken:
            raise Broken(f"{len(broken)} violations, such as {broken[:5]}")
        self.forgotten["acknowledged"] += counts["acknowledged"]
        self.answers.truncate(self.answers.seek(mark[0]))
        os.truncate(self.record, mark[1])
        self.forgotten["acknowledged"] -= len(self.acknowledged())

    def save(self):
        self.ending = True
        with self.lock, open(self.home / "answers.pickle", "wb") as copy:
            self.answers.seek(0)
            shutil.copyfileobj(self.answers, copy)
        finished = bool(self.launcher) and self.launcher.poll() == 0
        facts = {"study": self.study, "finished": finished, "maps": str(self.home / "maps.nc")}
        facts |= {"frozen": self.frozen, "pages": self.pages, "may_crash": self.may_crash}
        facts |= {"table": self.table, "upgraded_at": self.upgraded_at, "weights": self.weights}
        facts["intervals"] = self.intervals
        sh("cp", self.client.dir / "maps.nc", self.home, check=False)
        (self.home / "facts.json").write_text(json.dumps(facts))
        for host in self.everyone:
            logs = host.dir / "logs", self.home / f"logs-{host.name}"
            sh("env", "-u", "LD_PRELOAD", "cp", "-rT", *logs, check=False)  # past bad sectors
