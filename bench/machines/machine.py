#!/usr/bin/python3
"""One machine's part in a study on separate machines. README.md gives the procedure.

Needs only Python's own library. Each part appends to a file of its own in --records, which
bench/lockgate.py checks afterwards.
"""

import argparse
import base64
import contextlib
import http.client
import json
import os
import random
import re
import socket
import struct
import sys
import threading
import time
import tomllib
import urllib.parse
import urllib.request
import zlib
from pathlib import Path
from typing import Any, Callable

Json = dict[str, Any]
PLANES = "estimate,lower,upper"


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.dir: Path = arguments.dir
        self.records: Path = arguments.records
        self.records.mkdir(parents=True, exist_ok=True)
        self.study = tomllib.loads((self.dir / "study.toml").read_text())
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._secret = (self.dir / "secret").read_text().strip()
        self._url = ""

    def file(self, kind: str) -> Path:
        return self.records / f"{kind}-{socket.gethostname()}.jsonl"

    def record(self, kind: str, line: Json) -> None:
        with self.file(kind).open("ab", buffering=0) as file:
            file.write(json.dumps(line).encode() + b"\n")

    def get(self, route: str, timeout: float = 20, **parameters: Any) -> bytes:
        """Tries one coordinator, and after a failure another."""
        if not self._url:
            files = (self.dir / "coordinators").glob("[!.]*")
            words = (word for file in files for word in file.read_text().split())
            self._url = random.choice([word for word in words if word.startswith("http")])
        request = urllib.request.Request(
            f"{self._url}/v1/{route}?{urllib.parse.urlencode(parameters)}",
            headers={"Authorization": f"Bearer {self._secret}"},
        )
        try:
            with self._opener.open(request, timeout=timeout) as response:
                return response.read()
        except http.client.HTTPException as error:
            self._url = ""
            raise OSError(repr(error)) from None
        except OSError:
            self._url = ""
            raise

    def maps(self, timeout: float = 20, **parameters: Any) -> tuple[Json, bytes]:
        """The answer's header, with the times of asking and of hearing, and its values."""
        asked = time.time()
        body = self.get("maps/depth", timeout, **parameters)
        (length,) = struct.unpack_from("<I", body)
        header = json.loads(body[4 : 4 + length]) | {"asked": asked, "heard": time.time()}
        return header, body[-(-(4 + length) // 8) * 8 :]

    def sample(self, cells: int, steps: list[int], timeout: float = 20) -> Json:
        """An answer for evenly spaced cells, with all that is needed to recompute it."""
        stride = max(1, self.study["cells"] // cells)
        span = [random.randrange(stride), self.study["cells"], stride]
        header, values = self.maps(
            timeout, planes=PLANES, steps=",".join(map(str, steps)), cells=":".join(map(str, span))
        )
        return header | {"cells": span, "values": base64.b64encode(values).decode()}


def digest(manifest: list[int]) -> int:
    return zlib.crc32(json.dumps(manifest).encode())


def repeat(machine: Machine, kind: str, pause_s: float, look: Callable[[], Json]) -> None:
    while True:
        asked = time.time()
        try:
            line = look()
        except (OSError, IndexError) as error:
            line = {"asked": asked, "heard": time.time(), "error": str(error)}
        if "manifest" in line:
            line["manifest"] = digest(line["manifest"])
        machine.record(kind, line)
        time.sleep(pause_s)


def watch(machine: Machine, arguments: argparse.Namespace) -> None:
    """Looks at the study as its engineers would, and records every answer, until killed."""
    steps = machine.study["steps"]

    def pick_step() -> int:
        hot = [steps // 3, steps // 2, steps - 1]
        return random.choice(hot) if random.random() < 0.8 else random.randrange(steps)

    def whole_map() -> Json:
        return machine.maps(steps=pick_step())[0]

    def page() -> Json:
        cells = machine.study["cells"]
        return machine.maps(steps=pick_step(), statistics="p95", cells=f"0:{cells}:8")[0]

    def status() -> Json:
        answer = json.loads(machine.get("status", timeout=5))
        troubled = {n["name"]: n["state"] for n in answer["nodes"] if n["role"] == "rank"}
        answer["nodes"] = {name: state for name, state in troubled.items() if state != "up"}
        return answer | {"heard": time.time()}

    jobs = [
        ("answers", 1, lambda: machine.sample(50, [random.randrange(steps)])),
        ("maps", 10, whole_map),
        ("status", 1, status),
        *[("pages", 2, page)] * arguments.viewers,
    ]
    for job in jobs:
        threading.Thread(target=repeat, args=(machine, *job)).start()


def solve(machine: Machine, arguments: argparse.Namespace) -> None:
    """Plays this machine's share of the runs."""
    study, index, count = machine.study, arguments.index, arguments.count
    concurrency = study["runs"]["concurrency"]
    options = {
        "family": arguments.family,
        "seed": arguments.seed,
        "cells": study["cells"],
        "steps": study["steps"],
        "runs": study["runs"]["count"],
        "first-run": index,
        "stride": count,
        "concurrency": len(range(index, concurrency, count)),
        "ranks": arguments.ranks,
        "partition": "scattered",
        "seconds": arguments.seconds,
        "start-interval": arguments.seconds * count / concurrency,
        "fault": "die",
        "fault-share": arguments.deaths,
        "fault-attempts": 3,
        "record": machine.file("attempts"),
    }
    machine.record("workload", options | {"record": None, "study": study})
    command = ["quorra-synthetic-host", *(f"--{name}={value}" for name, value in options.items())]
    os.execvpe(command[0], command, os.environ | {"QUORRA_DIR": str(machine.dir)})


def _processes() -> Json:
    """Quorra's processes on this machine, by pid."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_text().split("\0")
            role = Path(words[0]).name
            if words[1:2] == ["node"]:
                role = words[2]
            elif role not in ("etcd", "quorra-synthetic-host"):
                continue
            times = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
            counts = (folder / "status").read_text() + (folder / "io").read_text()
        except OSError:
            continue
        numbers = dict(re.findall(r"^(\w+):\s+(\d+)", counts, re.MULTILINE))
        found[folder.name] = {
            "role": role,
            "cpu_s": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
            "peak_bytes": 1024 * int(numbers.get("VmHWM", 0)),
            "written_bytes": int(numbers["write_bytes"]),
        }
    return found


def meter(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records what the kernel counts on this machine, until killed."""

    def look() -> Json:
        ticks = list(map(int, Path("/proc/stat").read_text().split("\n")[0].split()[1:9]))
        sockets = Path("/proc/net/tcp").read_text().split("\n")[1:-1]
        statistics = Path("/sys/class/net") / arguments.interface / "statistics"
        return {
            "time": time.time(),
            "busy_ticks": sum(ticks) - ticks[3] - ticks[4],
            "all_ticks": sum(ticks),
            "connections": sum(line.split()[3] == "01" for line in sockets),
            "sent_bytes": int((statistics / "tx_bytes").read_text()),
            "kept_bytes": sum(f.stat().st_size for f in arguments.data_dir.rglob("shard-*")),
            "processes": _processes(),
        }

    repeat(machine, "meter", 5, look)


def note(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records that a fault begins now."""
    machine.record("faults", {"time": time.time(), "fault": arguments.fault})


def finish(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records the finished study's answer for many (cell, step) pairs, and its own error report."""
    for _ in range(30):  # until a living coordinator is picked
        with contextlib.suppress(OSError):
            machine.get("snapshot")
            break
    steps = sorted(random.sample(range(machine.study["steps"]), min(10, machine.study["steps"])))
    answer = machine.sample(-(-arguments.pairs // len(steps)), steps, timeout=300)
    answer["accuracy"] = json.loads(machine.get("accuracy", timeout=300))
    answer["attempts"] = json.loads(machine.get("attempts"))["ended"]
    machine.record("final", answer)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the study's directory")
    parser.add_argument("--records", type=Path, required=True)
    parts = parser.add_subparsers(required=True)

    def add(part: Callable[[Machine, argparse.Namespace], None], **defaults: Any) -> None:
        command = parts.add_parser(part.__name__, help=part.__doc__)
        command.set_defaults(part=part)
        for name, default in defaults.items():
            command.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)

    add(solve, index=0, count=1, ranks=64, seconds=300.0, deaths=0.05, family="normal", seed=1)
    add(watch, viewers=4)
    add(meter, interface="eth0", data_dir=Path("."))
    add(note, fault="")
    add(finish, pairs=100_000)
    arguments = parser.parse_args()
    try:
        arguments.part(Machine(arguments), arguments)
    except OSError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
