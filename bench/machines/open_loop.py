#!/usr/bin/python3
"""Solvers and viewers that keep their pace whatever the servers do, for `scripts/bench tail`.

A client that waited for each answer would ask least when the servers are slowest. Like machine.py,
this needs only Python's own library, and appends to files of its own in --records.
"""

import argparse
import copy
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable, Iterator

from machine import Json, Machine, digest


def ticks(period: float, until: threading.Event) -> Iterator[None]:
    due = time.monotonic()
    while not until.wait(max(due - time.monotonic(), 0)):
        yield
        due += period


def workload(machine: Machine, arguments: argparse.Namespace) -> Json:
    sizes = {name: machine.study[name] for name in ("cells", "steps")}
    return sizes | {
        name: vars(arguments)[name] for name in ("family", "seed", "ranks", "partition")
    }


def start(machine: Machine, options: Json) -> "subprocess.Popen[bytes]":
    options = options | {"record": machine.file("attempts")}
    return subprocess.Popen(
        ["quorra-synthetic-host", *(f"--{name}={value}" for name, value in options.items())],
        env=os.environ | {"QUORRA_DIR": str(machine.dir)},
        stdout=subprocess.DEVNULL,
    )


def fill(machine: Machine, arguments: argparse.Namespace, _: threading.Event) -> None:
    """Plays this machine's share of the earlier runs, in small epochs, which make the logs long."""
    options, earlier = workload(machine, arguments), arguments.earlier_runs
    planned = {"runs": machine.study["runs"]["count"], "study": machine.study}
    machine.record("workload", options | planned | {"earlier_runs": earlier})
    share = {"first-run": arguments.index, "stride": arguments.count, "runs": earlier}
    raise SystemExit(start(machine, options | share | {"concurrency": arguments.at_once}).wait())


def solve(machine: Machine, arguments: argparse.Namespace, stop: threading.Event) -> None:
    """Starts this machine's share of a run a second, until --runs or SIGTERM. Then awaits them."""
    options = workload(machine, arguments) | {"seconds": arguments.seconds}
    runs = range(arguments.earlier_runs + arguments.index, arguments.runs, arguments.count)
    stop.wait(arguments.index)
    solvers = [
        start(machine, options | {"first-run": run, "runs": run + 1})
        for run, _ in zip(runs, ticks(arguments.count, stop))
    ]
    raise SystemExit(any([solver.wait() for solver in solvers]))


def probe(machine: Machine, _: argparse.Namespace, stop: threading.Event) -> None:
    """Asks the coordinators in turn for a whole map and the status, each second until SIGTERM."""

    def whole_map(asker: Machine) -> Json:
        header = asker.maps(steps=random.randrange(machine.study["steps"]))[0]
        return header | {"manifest": digest(header["manifest"])}

    def health(asker: Machine) -> Json:
        status = json.loads(asker.get("status", timeout=5))
        ranks = {
            node["name"]: {
                "state": node["state"],
                "primaries": node.get("primaries", 0),
                "values_kept": node.get("stats", {}).get("values_kept", 0),
            }
            for node in status["nodes"]
            if node["role"] == "rank"
        }
        return {key: status[key] for key in ("serving", "fully_replicated")} | {"ranks": ranks}

    def ask(kind: str, look: Callable[[Machine], Json], url: str) -> None:
        asker, times = copy.copy(machine), {"asked": time.time()}
        asker._url = url
        try:
            line = look(asker)
        except OSError as error:
            line = {"error": str(error)}
        machine.record(kind, times | {"heard": time.time()} | line)

    for turn, _tick in zip(itertools.count(), ticks(1, stop)):
        files = (machine.dir / "coordinators").glob("[!.]*")
        urls = sorted(word for f in files for word in f.read_text().split() if "://" in word)
        for job in (("maps", whole_map), ("health", health)):
            threading.Thread(target=ask, args=(*job, urls[turn % len(urls)])).start()


def main() -> None:
    parts = {part.__name__: part for part in (fill, solve, probe)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--dir", type=Path, required=True, help="the study's directory")
    parser.add_argument("--records", type=Path, required=True)
    defaults = {"index": 0, "count": 1, "earlier-runs": 400, "at-once": 4, "runs": 4000}
    solvers = {"ranks": 8, "seconds": 10.0, "partition": "block", "family": "normal", "seed": 1}
    for name, default in (defaults | solvers).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments, stop = parser.parse_args(), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    parts[arguments.part](Machine(arguments), arguments, stop)


if __name__ == "__main__":
    main()
