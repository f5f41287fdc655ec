"""Machines that each have their own network, processes, host name and local disk. Needs root.

They all see one home folder. Nothing is connected to the real network.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

from audit.rig.network import Network
from support.cluster import BUILD, SMALL_STUDY, merged, to_toml, wait_until
from support.studies import solver

SSHD = """
import socket, subprocess, threading
def serve(link):
    with link:
        subprocess.run(["sh", "-c", link.makefile().readline()], stdin=subprocess.DEVNULL)
door = socket.create_server(("", 22))
print(flush=True)
while True:
    threading.Thread(target=serve, args=[door.accept()[0]]).start()
"""

SSH = """
import socket, sys
link = socket.create_connection((sys.argv[1], 22))
link.sendall(sys.argv[2].encode() + b"\\n")
link.recv(1)
"""

# Every value that it sends is its parameter.
ECHO = """
import sys, numpy as np, quorra
with quorra.attach(np.arange(1000)) as run:
    for step in range(4):
        run.send("depth", step, np.full(1000, float(sys.argv[1])))
"""

READ = """
import json, sys, quorra
maps = quorra.open(sys.argv[1])
maps["depth"].load()
runs = maps["run"].values.tolist()
inflow = maps["parameter_inflow"].values.tolist() if "parameter_inflow" in maps else runs
print(json.dumps(sorted(zip(runs, inflow))))
"""


def only_child(process):
    return int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())


class Machine:
    def __init__(self, site, name):
        self.site, self.name = site, name
        self.holder: Any = None
        self.wire = site.network.add()
        self.disk = site.root / f"disk-{name}"  # which it sees as site.local
        self.disk.mkdir()
        with open(site.root / "hosts", "a") as hosts:
            hosts.write(f"{self.wire.address} {name}\n")

    def on(self):
        script = (
            f"hostname {self.name}; mount --bind {self.disk} {self.site.local};"
            f'mount --bind {self.site.root}/hosts /etc/hosts; "$@"; exit'
        )
        self.plug("up")
        spaces = ["unshare", "--mount", "--uts", "--pid", "--kill-child", "--mount-proc"]
        self.holder = subprocess.Popen(
            [*self.wire.prefix, *spaces, "bash", "-ec", script, "-", sys.executable, "-c", SSHD],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env=self.site.environment,
        )
        assert self.holder.stdout and self.holder.stdout.readline()
        self.init = only_child(self.holder)

    def off(self):
        if self.holder:
            self.plug("down")
            os.kill(self.init, signal.SIGKILL)
            self.holder.communicate()
            self.holder = None

    def plug(self, state):
        self.wire.shell(f"ip link set wire {state}")

    def command(self, *words):
        enter = ["nsenter", "-t", str(self.init), "-m", "-u", "-n", "-p"]
        return [*enter, f"--wdns={self.site.home}", *map(str, words)]

    def call(self, *words, timeout=45, **variables):
        done = subprocess.run(
            self.command("timeout", "-k", 10, timeout, *words),
            env=self.site.environment | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        if "--json" not in words:
            print(f"{self.name}$ {str(words[:2])[:80]}: {done.returncode}\n{done.stderr[-900:]}")
        return done

    def shell(self, script):
        done = self.call("sh", "-ec", script)
        assert done.returncode == 0, done.stderr

    def quorra(self, *words, dir=None, **more):
        return self.call("quorra", *words, "--dir", dir or self.site.dir, **more)

    def accepts(self, *words, **more):
        return self.quorra(*words, **more).returncode == 0

    def must(self, *words, **more):
        done = self.quorra(*words, **more)
        assert done.returncode == 0, f"quorra {words[0]}: {done.stderr[-500:]}"

    def start(self, *words, **more):
        options: dict[str, Any] = {
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
        } | more
        process = subprocess.Popen(self.command(*words), env=self.site.environment, **options)
        self.site.started.append(process)
        return process

    def status(self, dir=None):
        return json.loads(self.quorra("status", "--json", dir=dir).stdout or "{}")

    def nodes(self, role):
        nodes = self.status().get("nodes", [])
        absent = "down", "waiting", "recovering"
        return [n for n in nodes if n["role"] == role and n["state"] not in absent]

    def is_replicated(self, seconds=40):
        with contextlib.suppress(TimeoutError):
            return wait_until(lambda: self.status().get("fully_replicated"), "copies", seconds)
        return False

    def counts(self, *runs, dir=None, timeout=30):
        where = str(dir or self.site.dir)
        for run in runs:
            done = self.call(*solver(), timeout=timeout, QUORRA_DIR=where, QUORRA_RUN=str(run))
            if done.returncode:
                return False
        return True

    def inflows(self, dir=None):
        """Reads every map. Returns each run's parameter."""
        done = self.call(sys.executable, "-c", READ, dir or self.site.dir, timeout=25)
        assert done.returncode == 0, f"no maps: {self.status(dir).get('waiting_for')}"
        return dict(json.loads(done.stdout))

    def manifest(self, dir=None):
        return list(self.inflows(dir))

    def processes(self):
        """The names of its nodes, and their process ids, found without asking Quorra."""
        nodes = {}
        for file in Path(f"/proc/{self.init}/root/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                words = file.read_text().split("\0")
                if words[1:2] != ["node"]:
                    continue
                parent = file.with_name("stat").read_text().rpartition(")")[2].split()[1]
                nodes[file.parent.name] = words[words.index("--name") + 1], parent
        # A node's child has its command line too, until it has started its own program.
        return {
            name: pid
            for pid, (name, parent) in nodes.items()
            if parent not in nodes or nodes[parent][0] != name
        }

    def limit_memory(self, kilobytes):
        file = self.site.root / "meminfo"
        file.write_text(f"MemTotal: {kilobytes} kB\nMemAvailable: {kilobytes} kB\n")
        self.shell(f"mount --bind {file} /proc/meminfo")


class Site:
    def __init__(self, root):
        self.root, self.home, self.local = root, root / "home", root / "local"
        self.home.mkdir()
        self.local.mkdir()
        self.dir, self.file = self.home / "D", self.home / "study.toml"
        self.data = ("--data-dir", self.local / "data")
        (root / "hosts").write_text("127.0.0.1 localhost\n")
        (root / "ssh.py").write_text(SSH)
        self.environment = os.environ | {
            "PATH": f"{BUILD}/bin:{os.environ['PATH']}",
            "PYTHONPATH": f"{BUILD}/python",
        }
        self.network = Network()
        self.machines: list[Machine] = []
        self.started: list[subprocess.Popen[Any]] = []
        self.network.add()  # the bridge
        self.study = SMALL_STUDY
        self.revise(server={"threads": 1})

    def revise(self, **changes):
        self.study = merged(self.study, changes)
        self.file.write_text(to_toml(self.study))

    def add(self, *names):
        for name in names:
            self.machines.append(Machine(self, name))
            self.machines[-1].on()
        return self.machines[-len(names) :]

    def over(self, *machines):
        """The options that spread a study over these, from the first."""
        names = ",".join(machine.name for machine in machines)
        shell = f"{sys.executable} {self.root}/ssh.py {{host}}"
        return ("--host", machines[0].name, "--hosts", names, "--remote-shell", shell)

    def three_sharing(self, *options, ranks=3):
        self.revise(server={"ranks": ranks})
        machines = self.add("n01", "n02", "n03")
        machines[0].must("up", self.file, *self.over(*machines), *options)
        assert machines[0].counts(0, 1)
        return machines

    def three_apart(self):
        """As in "Without one", in operations.md."""
        self.dir = self.local / "D"
        self.revise(server={"ranks": 3})
        n01, n02, n03 = self.add("n01", "n02", "n03")
        n01.must("up", self.file, "--host", "n01", "--ranks", 1, "--no-wait")
        n01.must("invite", "invitation")
        n02.must("server", "--invitation", "invitation", "--host", "n02", "--no-wait")
        n03.must("server", "--invitation", "invitation", "--host", "n03")
        assert n01.is_replicated() and n01.counts(0, 1)
        return n01, n02, n03

    def table(self, *inflows, name="cases.csv"):
        (self.home / name).write_text("inflow\n" + "".join(f"{each}\n" for each in inflows))

    def close(self):
        for machine in self.machines:
            machine.off()
        for process in self.started:
            process.communicate()
        self.network.close()
