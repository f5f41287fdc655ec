"""A few hosts with directories of their own. Each is a network namespace."""

import json
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path
from typing import Any

import pytest
from audit.lab.lab import Host, merged, sh
from audit.rig.rig import why_not_isolated
from support.cluster import BUILD, ROOT, to_toml


def solver(seconds, cells=1000):
    return [
        str(BUILD / "bin/quorra-synthetic-solver"),
        f"--cells={cells}",
        "--steps=4",
        f"--seconds={seconds}",
    ]


STUDY = {
    "name": "audit",
    "cells": 1000,
    "steps": 4,
    "fields": {"depth": {"keep_values": True}},
    "runs": {"count": 400, "concurrency": 3, "command": solver(0.5)},
    "server": {"ranks": 3, "threads": 1},
}


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


class Machine(Host):
    """It also has its own name and processes, so that no launcher sees another's solvers."""

    def __init__(self, site, number, disk):
        super().__init__(site, number, disk)
        self.network = self.prefix
        self.switch_on()

    def switch_on(self):
        script = f"hostname {self.name}; echo; cat; exit"
        self.init = subprocess.Popen(
            [*self.network, "unshare", "-pfu", "--mount-proc", "sh", "-c", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        assert self.init.stdout and self.init.stdout.readline()
        self.prefix = [
            "nsenter",
            "-t",
            str(child_of(self.init)),
            "-n",
            "-p",
            "-m",
            "-u",
            f"--wd={self.lab.home}",
        ]


def child_of(process):
    return int(sh("pgrep", "-P", process.pid).stdout)


class Site:
    shared, data_dir = None, False

    def __init__(self, home):
        self.home, self.began, self.hosts = home, time.monotonic(), []
        self.invitation = home / "invitation"
        (home / "release").symlink_to(BUILD)
        sh("mount", "-t", "tmpfs", "none", "/dev/shm")
        self.switch = Host(self, 0, None)

    def say(self, text):
        print(f"{time.monotonic() - self.began:6.1f} {text}", flush=True)

    def host(self, changes={}, disk=None):
        """A new one, with its own copy of the study's file."""
        host: Any = (Host if self.shared else Machine)(self, len(self.hosts) + 1, disk)
        host.file = self.home / f"{host.name}.toml"
        host.study = self.hosts[0].study if self.hosts else STUDY
        self.hosts.append(host)
        self.edit(host, changes)
        return host

    def edit(self, host, changes):
        host.study = merged(host.study, changes)
        host.file.write_text(to_toml(host.study))

    def start(self, host, *words):
        log = open(self.home / f"{host.name}-{words[0]}.log", "a")
        return subprocess.Popen(
            host.command(*words), stdout=log, stderr=log, stdin=subprocess.DEVNULL
        )

    def said(self, host, command):
        return (self.home / f"{host.name}-{command}.log").read_text()[-700:]

    def invite(self, host):
        self.invitation.unlink(missing_ok=True)
        assert until(
            lambda: not host.quorra("invite", self.invitation, check=False, quiet=True).returncode,
            30,
        )

    def join(self, host, *counts):
        host.quorra("server", "--invitation", self.invitation, *host.options, "--no-wait", *counts)

    def three(self, changes={}, disk=None):
        """As docs/guide/operations.md starts hosts that share no file system."""
        first, *others = hosts = [self.host(changes, disk) for _ in range(3)]
        first.quorra("up", first.file, *first.options, "--ranks", 1, "--no-wait")
        self.invite(first)
        for host in others:
            self.join(host)
        self.wait(first, lambda s: s["fully_replicated"])
        self.invite(first)
        return hosts

    def status(self, host):
        return json.loads(host.quorra("status", "--json", check=False, quiet=True).stdout or "{}")

    def wait(self, host, condition, seconds=60):
        status = until(
            lambda: (s := self.status(host)).get("serving") and condition(s) and s, seconds
        )
        assert status, f"the rig waited in vain: {self.status(host)}"
        return status

    def cut(self, host):
        sh("ip", "link", "set", f"port{host.number}", "nomaster")

    def power_off(self, host):
        self.cut(host)
        host.size and host.fail_disk()
        os.kill(child_of(host.init), signal.SIGKILL)
        host.init.wait()
        host.prefix = host.network

    def power_on(self, host):
        host.power_on()
        host.switch_on()
        self.mend(host)

    def mend(self, host):
        sh("ip", "link", "set", f"port{host.number}", "master", "wire")


def apart(scenario, folder, seconds=115):
    """Plays scenario(site) in namespaces of its own, which take all its processes with them."""
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    command = [
        "unshare",
        "-mnpf",
        "--mount-proc",
        "--kill-child",
        "sh",
        "-c",
        '"$@"; exit',
        "init",
        sys.executable,
        "-B",
        __file__,
        scenario.__code__.co_filename,
        scenario.__name__,
        folder / "site",
    ]
    paths = {
        "PYTHONPATH": f"{ROOT}/tests:{BUILD}/python",
        "PATH": f"{BUILD}/bin:{os.environ['PATH']}",
        # Open MPI names its folders by host and process, and every site has the same ones.
        "OMPI_MCA_orte_tmpdir_base": str(folder),
    }
    try:
        result = subprocess.run(
            command, env=os.environ | paths, capture_output=True, text=True, timeout=seconds
        )
    finally:
        sh("rm", "-rf", folder / "site")
    print(result.stdout, result.stderr)
    if "\nRESULT " not in result.stdout:
        raise RuntimeError("the rig itself failed")
    return json.loads(result.stdout.rpartition("\nRESULT ")[2])


if __name__ == "__main__":
    import runpy

    os.umask(0o022)
    Path(sys.argv[3]).mkdir()
    try:
        print(
            "\nRESULT",
            json.dumps(runpy.run_path(sys.argv[1])[sys.argv[2]](Site(Path(sys.argv[3])))),
        )
    except BaseException:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(0)
