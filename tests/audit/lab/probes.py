"""Promises that the record of solvers and viewers cannot show. Each is like a fault."""

import contextlib
import http.client
import json
import os
import random
import socket
import stat
import subprocess
import sys
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep
from urllib.parse import urlsplit

from audit.lab import faults, machines, people
from audit.lab.lab import Broken, merged, now, send
from support.cluster import proc_entries, to_toml


def require(condition, what):
    if not condition:
        raise Broken(what)


def python(lab, script, *arguments, **options):
    command = [sys.executable, "-c", script, lab.client.dir, *arguments]
    return subprocess.Popen(list(map(str, command)), text=True, **options)


def copies_are_apart(lab):
    def apart():
        answer = json.loads(lab.insist("holders"))
        hosts = [str(address).partition(":")[0] for address in answer["ranks"]]
        least = min(lab.study["server"]["replicas"], len({rank["host"] for rank in lab.ranks()}))
        return all(len({hosts[rank] for rank in shard}) >= least for shard in answer["holders"])

    lab.wait(apart, "D25: each shard's copies to be on different hosts", 30)


def budgets_are_kept(lab):
    """While a rank is paused, so that the others keep its handoffs."""
    pids = lab.host_of(rank := random.choice(lab.ranks())).pids(rank["name"])
    send(pids, SIGSTOP)
    for _ in range(30):
        for stats in (node["stats"] for node in lab.status()["nodes"] if node.get("stats")):
            require(stats["staged_bytes"] <= stats["staging_budget"], f"D15: {stats}")
            require(stats["handoff_bytes"] <= stats["handoff_budget"], f"D15: {stats}")
        sleep(0.2)
    send(pids, SIGCONT)


def pin_outlasts_moves(lab):
    """It needs a large checkpoint_log_ratio. A host joins, and another is drained of its ranks."""
    term, epoch = lab.status()["term"], json.loads(lab.insist("snapshot"))["epoch"]
    ranks = [rank["name"] for rank in lab.ranks(lab.hosts[0])]

    def read():
        for url in lab.urls():
            code, text = lab.ask(url, lab.question(epoch))
            require(code != 410 or lab.status()["term"] != term, f"D9: {text[:300]!r}")

    faults.host_joins(lab)
    read()
    lab.client.quorra("drain", ranks[0])
    for _ in range(8):
        read()
        sleep(5)


def one_of_two_ranks_serves(lab):
    pids = lab.host_of(rank := random.choice(lab.ranks())).pids(rank["name"])
    send(pids, SIGSTOP)
    sleep(6)
    lab.shows_maps("D23: pausing one rank of two", 30)
    send(pids, SIGCONT)


def bookmark_from_the_future(lab):
    bookmark = json.loads(lab.insist("snapshot"))["bookmark"]
    run = json.loads(lab.insist("runs?state=waiting"))["runs"][-1]["run"]
    later = "1" + bookmark[1:]
    assert later > bookmark
    for url in lab.urls():
        for route, body in ("status", None), ("snapshot", None), ("cancellations", {"runs": [run]}):
            code, text = lab.ask(url, f"{route}?bookmark={later}", body=body, keep=False)
            require(code == 503, f"D12: {route} gave {code} {text[:200]!r}")
    require(json.loads(lab.insist(f"runs/{run}"))["state"] != "failed", "D12: it was cancelled")


IMPATIENT = """
import sys, time, numpy as np, quorra
began = time.monotonic()
try:
    quorra.attach(np.arange(int(sys.argv[2])), dir=sys.argv[1], run=0, patience=4)
except quorra.OutcomeUnknown:
    sys.exit(time.monotonic() - began < 4)
sys.exit(1)
"""


def all_paused(lab, seconds=20):
    """Solvers that had attached must send all their steps meanwhile, and an impatient one leave."""
    for host in lab.hosts:
        host.signal(SIGSTOP)
    began, impatient = now(), python(lab, IMPATIENT, lab.study["cells"])
    sleep(float(seconds))
    require(impatient.poll() == 0, "D50: attach did not wait for just its patience")
    events = lab.events()
    alive = {e["nonce"] for e in events if e["kind"] == "attached" and began - 3 < e["at"] < began}
    honest = {e["nonce"] for e in events if e["plan"] == "honest"}
    sent = {e["nonce"] for e in events if e["kind"] == "finishing"}
    require(alive & honest <= sent, "D47: a send waited for the servers")
    for host in lab.hosts:
        host.signal(SIGCONT)


def solver_freezes_as_leaders_fail(lab):
    def attached():
        for event in reversed(lab.events()):
            if (event["kind"], event["plan"]) == ("attached", "honest"):
                return now() - event["at"] < 0.3 and event

    event = lab.wait(attached, "a solver")
    send([event["pid"]], SIGSTOP)
    lab.frozen.append(event["nonce"])
    for _ in range(6):
        sleep(12)
        attempts = json.loads(lab.insist(f"runs/{event['run']}"))["attempts"]
        if any(a["attempt"] == event["attempt"] and a["state"] == "fenced" for a in attempts):
            break
        lab.leader().signal(SIGKILL, "coordinator")
    else:
        raise Broken(f"D53: {event} was frozen, and has not been given up: {attempts}")
    lab.wait(lambda: event["pid"] not in lab.solvers(), "D54: the lost solver to be ended", 60)


BAD_INPUT = """
import sys, numpy as np, quorra
folder, cells, runs = sys.argv[1], int(sys.argv[2]), map(int, sys.argv[3:])
ids, values = np.arange(cells), np.full(cells, 1e6)
for ids, step, bad in [
    (ids[1:], 1, values), (ids // 2, 1, values), (ids + 1, 1, values), (ids, 2, values),
    (ids, 1, values[1:]), (ids, 1, values * np.nan), (ids, 1, values * np.inf),
]:
    try:
        with quorra.attach(ids, dir=folder, run=next(runs)) as attempt:
            attempt.send("depth", 0, values[: len(ids)])
            attempt.send("depth", step, bad)
            sys.exit(f"step {step} was accepted with {ids} and {bad}")
    except quorra.BadInput:
        pass
"""


def bad_input(lab):
    """The checker shows that it left no trace."""
    lab.client.quorra("pause")
    runs = people.runs_in(lab, "waiting")
    require(not python(lab, BAD_INPUT, lab.study["cells"], *runs).wait(120), "D49: see above")
    lab.client.quorra("resume")


DATASET = """
import sys, numpy as np, quorra
maps = quorra.open(sys.argv[1])
first = maps.depth.isel(step=0).values.copy()
print(flush=True), input()
try:
    again = maps.depth.isel(step=slice(0, 2)).values
    assert (again[:, 0] == first).all() and not np.isnan(again).any()
except quorra.Expired:
    print("the dataset expired", file=sys.stderr)
"""


def dataset_outlives_leaders(lab):
    reader = python(lab, DATASET, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader.stdout.readline()
    machines.leaders_lost(lab, 2)
    lab.goes_on("losing leaders")
    reader.communicate("\n", timeout=120)
    require(not reader.returncode, "D59: the dataset left its epoch, or failed")


def another_study(lab):
    changes = [{"cells": 7}, {"seed": 6}, {"error": 1}, {"colour": 1}, {"runs": {"count": -1}}]
    changes += [{"parameters": {"inflow": {"max": 2}}}, {"fields": {"depth": {"steps": 1}}}]
    for change in changes:
        (file := lab.home / "another.toml").write_text(to_toml(merged(lab.study, change)))
        code = lab.hosts[0].quorra("up", file, check=False, quiet=True).returncode
        require(code == 2, f"D57: {change} gave the exit code {code}")


def strangers(lab):
    """They ask with wrong credentials, send noise to each port, and look for the secret."""
    status = json.loads(lab.client.quorra("status", "--json", quiet=True).stdout)
    secret, cancel = lab.secret, {"runs": [0]}
    for url in lab.urls():
        for key, body, code in [("0" * len(secret), None, 401), (lab.viewer_token(), cancel, 403)]:
            route = "cancellations" if body else "snapshot"
            got = lab.ask(url, route, body=body, keep=False, credential=key)[0]
            require(got == code, f"D63, D64: {route} gave {got}, and not {code}")
        if lab.study["server"].get("tls"):
            with contextlib.suppress(OSError, http.client.HTTPException):
                plain = http.client.HTTPConnection(urlsplit(url).netloc, timeout=5)
                plain.request("GET", f"/view/{lab.viewer_token()}/v1/status")
                require(plain.getresponse().status != 200, "D66: plain HTTP was answered")
    addresses = [node["address"] for node in status["nodes"] if node.get("address")]
    for address in [*addresses, *lab.urls()]:
        host, port = address.rpartition("/")[2].rsplit(":", 1)
        for start in b"", b"QUORRA\xff\xff", b"\x16\x03\x01", b"GET / HTTP/1.1\r\nA: ":
            with contextlib.suppress(OSError), socket.create_connection((host, int(port)), 2) as s:
                s.sendall(start + random.randbytes(200_000))
    after = json.loads(lab.client.quorra("status", "--json", quiet=True).stdout)
    pids = [{node["name"]: node["pid"] for node in each["nodes"]} for each in (status, after)]
    require(pids[0] == pids[1], f"D67: noise restarted a node: {pids}")
    logs = [log for host in lab.everyone for log in host.dir.glob("logs/*")]
    for path in [*proc_entries("cmdline"), *logs, lab.home / "run.log"]:
        with contextlib.suppress(OSError):
            require(secret.encode() not in path.read_bytes(), f"D64: the secret is in {path}")
    for path in (path for host in lab.everyone for path in host.dir.glob("[!r]*/*")):
        with contextlib.suppress(OSError):
            mode = os.lstat(path).st_mode
            require(stat.S_ISLNK(mode) or not mode & 0o022, f"D65: others can write {path}")
