"""Promises about the page, batch jobs and other releases. Each is like a fault."""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL
from time import sleep

from audit.lab import machines, people
from audit.lab.faults import reboot
from audit.lab.lab import Lab, now, sh
from audit.lab.probes import require
from audit.lab.shortages import repeating
from support.browser import Browser, number

NOTE_WHAT_IS_SHOWN = """
    window.shown = new Set();
    const text = (selector) => document.querySelector(selector)?.textContent;
    const figures = () => [...document.querySelectorAll("#cell-body tbody td:nth-child(2)")];
    new MutationObserver(() => shown.add(JSON.stringify([
      document.getElementById("map").ariaLabel, text("#manifest-runs"),
      figures().map((figure) => figure.textContent),
    ]))).observe(document.body, { subtree: true, childList: true, attributes: true });
"""


def _link(lab: Lab) -> str:
    return f"{random.choice(lab.urls())}/view/{lab.viewer_token()}/".replace("https:", "http:")


def page_gives_bounds(lab: Lab) -> None:
    read = """return [document.getElementById("map").ariaLabel,
        ...[...document.querySelectorAll("#cell-body tbody tr")].map((row) => row.innerText)]"""
    with Browser(lab.home) as page:
        for cell in random.sample([*range(4, 24), *range(120, 144)], 12):
            page.driver.get("about:blank")
            page.open(f"{_link(lab)}#field=depth&cell={cell}&step=1")
            caption, *rows = lab.wait(lambda: (r := page.script(read))[1:] and r, "the cell")
            runs = number(re.findall(r"([\d,]+) runs? of", caption)[0])
            ends = [[*map(number, re.findall(r"(\S+) to (\S+)", row)[0])] for row in rows[:5]]
            lab.intervals.append((cell, int(runs), ends))


def page_in_a_storm(lab, seconds=25):
    """The chosen cell is a gauge, so the checker knows the figures that it must show."""
    with Browser(lab.home) as page:
        page.open(f"{_link(lab)}#field=depth&cell=3&step=1")
        page.script(NOTE_WHAT_IS_SHOWN)
        machines.leaders_lost(lab, 3)
        machines.storm(lab, seconds)
        lab.goes_on("the storm", 90)
        runs = len(lab.acknowledged())

        def caught_up():
            return int(re.findall(r"([\d,]+) runs? of", page.caption)[0].replace(",", "")) >= runs

        lab.wait(caught_up, "B2: the page to catch up")
        lab.pages += map(json.loads, page.script("return [...shown]"))
        require(not (errors := page.errors()), f"D60: {errors}")


def jobs_cancelled(lab, seconds=60):
    """It needs packed=1. Allocations are cancelled in every way, while leaders die."""
    slurm, end = lab.slurm, now() + float(seconds)

    def replace_a_job():
        if jobs := slurm.jobs("running"):
            how = random.choice([[], ["--full", "--signal=KILL"], ["--batch", "--signal=TERM"]])
            slurm.call("scancel", *how, random.choice(jobs).id, check=False)
            lab.submit_allocation()

    with repeating(replace_a_job, 9):
        while now() < end:
            sleep(10)
            lab.leader().signal(SIGKILL, "coordinator")


def servers_go_back_unannounced(lab, seconds=25):
    """Every server's disk is rolled back, and nobody runs `quorra restore`.

    The launcher and its solvers must wait. Then the right disks are put back.
    """
    for host in lab.hosts:
        host.snapshot()
    lab.goes_on("the snapshots", runs=12)
    lab.stop_viewers()
    machines.power_all_off(lab)
    for host in lab.hosts:
        sh("cp", "--sparse=always", host.image, f"{host.image}.right")
        host.roll_back()
    sleep(1)
    since = now()
    reboot(lab, lab.hosts)
    sleep(float(seconds))
    lab.say(lab.summary())
    served = [e for e in lab.events() if e["at"] > since and e["kind"] in ("attached", "outcome")]
    served = [e for e in served if not e["status"]]
    require(not served, f"D46: a leader that had gone back served {served[:2]}")
    lab.launcher_is_well()
    machines.power_all_off(lab)
    for host in lab.hosts:
        os.replace(f"{host.image}.right", host.image)
    reboot(lab, lab.hosts)
    lab.start_viewers()


def other_releases(lab):
    """Another protocol is refused at every rank, and another format by every command."""
    for rank in lab.ranks():
        host, port = rank["address"].rsplit(":", 1)
        with socket.create_connection((host, int(port)), 10) as link:
            link.sendall(b"QUORRA" + struct.pack("<H", 1) + bytes(88))
            said = b""
            with contextlib.suppress(ConnectionResetError):
                while more := link.recv(4096):
                    said += more
            require(len(said) <= 96, f"D69: {rank['name']} went on with an old protocol")
    people.stop(lab)
    first = lab.hosts[0]
    kept = shutil.copy(first.dir / "identity", lab.home)
    (first.dir / "spare").rename(first.home / "spare")

    def contents():
        files = (file for file in first.home.rglob("*") if file.is_file())
        return {file: hashlib.sha256(file.read_bytes()).digest() for file in files}

    for heading in (
        b"quorra study, format 1",
        b"quorra identity, format 5",
        b"quorra identity, format 99",
    ):
        rest = (first.dir / "identity").read_bytes().partition(b"\n")[2]
        (first.dir / "identity").write_bytes(heading + b"\n" + rest)
        before = contents()
        for command in ("up", lab.file), ("run", lab.file), ("restore",), ("server",), ("boot",):
            code = first.quorra(*command, check=False, quiet=True, timeout=30).returncode
            require(code in (1, 2), f"D69: {command[0]} gave {code} for {heading!r}")
            changed = {file for file, _ in before.items() ^ contents().items()}
            require(not changed, f"D69: {command[0]} changed {changed} for {heading!r}")
    shutil.copyfile(kept, first.dir / "identity")
    (first.home / "spare").rename(first.dir / "spare")
    people.resume(lab)


def eavesdropped(lab):
    """With tls=true, nothing that passes between hosts may be legible, while etcd is refilled."""
    words = [b"depth", b"promises", b"quorra/", b"HTTP/1", b"Bearer", b"PRI * ", b"/raft"]
    words += [lab.secret.encode(), struct.pack("f", 1) * 3, struct.pack("d", 1) * 3]
    packets = 0
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as wire:
        wire.settimeout(0.2)
        with ThreadPoolExecutor(1) as pool:
            struck = pool.submit(machines.power, lab, "leader", "empty")
            while not struck.done():
                try:
                    packet, (port, *_) = wire.recvfrom(1 << 17)
                except TimeoutError:
                    continue
                packets += port != "lo"
                legible = [word for word in words if port != "lo" and word in packet]
                require(not legible, f"D66: {legible} in {packet[:300]!r}")
            struck.result()
    lab.say(f"{packets} packets were searched")
