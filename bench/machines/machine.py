#!/usr/bin/python3
"""One machine's part in a study on separate machines. README.md gives the procedure.

Needs only Python's own library. Each part appends to a file of its own in --records, which
bench/lockgate.py checks afterwards.
"""

import argparse
import base64
import contextlib
import hmac
import http.client
import itertools
import json
import math
import os
import random
import re
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import tomllib
import urllib.parse
import urllib.request
import zlib
from pathlib import Path
from typing import Any, Callable, Optional

Json = dict[str, Any]
PLANES = "estimate,lower,upper"
_NEARLY_OVER_S = 10
_TICKS = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"  # in /proc/stat


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.dir: Path = arguments.dir
        self.records: Path = arguments.records
        self.records.mkdir(parents=True, exist_ok=True)
        self.study = tomllib.loads((self.dir / "study.toml").read_text())
        self._secret = (self.dir / "secret").read_text().strip()
        self._viewer_token = hmac.digest(self._secret.encode(), b"quorra viewer", "sha256").hex()[
            :32
        ]
        self._turn = random.randrange(6)

    def file(self, kind: str) -> Path:
        return self.records / f"{kind}-{socket.gethostname()}.jsonl"

    def record(self, kind: str, line: Json) -> None:
        with self.file(kind).open("ab", buffering=0) as file:
            file.write(json.dumps(line).encode() + b"\n")

    def get(
        self, route: str, timeout: float = 20, post: Optional[Json] = None, **parameters: Any
    ) -> bytes:
        """Tries one coordinator, and after a failure the next."""
        files = (self.dir / "coordinators").glob("[!.]*")
        words = (word for file in files for word in file.read_text().split())
        urls, turn = sorted(word for word in words if word.startswith("http")), self._turn
        if not urls:
            raise OSError("no coordinator is listed")
        url, token = urls[turn % len(urls)], self._viewer_token
        handlers: list[urllib.request.BaseHandler] = [urllib.request.ProxyHandler({})]
        if post:
            url, token = url.replace("http:", "https:"), self._secret
            tls = ssl.create_default_context(cafile=self.dir / "authority.pem")
            handlers.append(urllib.request.HTTPSHandler(context=tls))
        request = urllib.request.Request(
            f"{url}/v1/{route}?{urllib.parse.urlencode(parameters)}",
            json.dumps(post).encode() if post else None,
            headers={"Authorization": f"Bearer {token}"},
        )
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=timeout) as response:
                return response.read()
        except (http.client.HTTPException, OSError) as error:
            self._turn = max(self._turn, turn + 1)  # once, however many threads were waiting
            raise OSError(str(error) or repr(error)) from None

    def insist(self, route: str, timeout: float = 20, **parameters: Any) -> Json:
        """Tries until a living coordinator has been picked."""
        for _ in range(30):
            with contextlib.suppress(OSError):
                return json.loads(self.get(route, timeout, **parameters))
            time.sleep(1)
        raise OSError(f"no coordinator answers {route}")

    def read(self, route: str, timeout: float, **parameters: Any) -> bytes:
        """Asks the ranks themselves, as the Python package does for a large answer."""
        parameters["epoch"] = json.loads(self.get("snapshot", 3, brief="true"))["epoch"]
        target = f"/v1/{route}?{urllib.parse.urlencode(parameters)}"
        command = ["quorra", "read", f"--dir={self.dir}", target]
        try:
            return subprocess.run(command, capture_output=True, timeout=timeout, check=True).stdout
        except subprocess.SubprocessError as error:
            raise OSError(repr(vars(error).get("stderr") or error)) from None

    def maps(
        self, timeout: float = 20, from_ranks: bool = False, **parameters: Any
    ) -> tuple[Json, memoryview]:
        """The answer's header, with the times of asking and of hearing, and its values."""
        asked = time.time()
        fetch: Any = self.read if from_ranks else self.get
        body = fetch("maps/depth", timeout, **parameters)
        (length,) = struct.unpack_from("<I", body)
        header = json.loads(body[4 : 4 + length]) | {"asked": asked, "heard": time.time()}
        return header, memoryview(body)[-(-(4 + length) // 8) * 8 :]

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


def record_look(machine: Machine, kind: str, look: Callable[[], Json]) -> None:
    asked = time.time()
    try:
        line = look()
    except OSError as error:
        line = {"asked": asked, "heard": time.time(), "error": str(error)}
    if "manifest" in line:
        line["manifest"] = digest(line["manifest"])
    machine.record(kind, line)


def repeat(machine: Machine, kind: str, pause_s: float, look: Callable[[], Json]) -> None:
    while True:
        record_look(machine, kind, look)
        time.sleep(pause_s)


def watch(machine: Machine, arguments: argparse.Namespace) -> None:
    """Looks at the study as its engineers would, and records every answer, until killed."""
    steps = machine.study["steps"]

    def pick_step() -> int:
        hot = [steps // 3, steps // 2, steps - 1]
        return random.choice(hot) if random.random() < 0.8 else random.randrange(steps)

    def whole_map() -> Json:
        return machine.maps(steps=pick_step())[0]

    def whole_map_from_ranks() -> Json:
        return machine.maps(60, from_ranks=True, steps=pick_step())[0]

    def page() -> Json:
        cells = machine.study["cells"]
        return machine.maps(
            steps=pick_step(), statistics="p95", cells=f"0:{cells}:{max(8, cells // 1_000_000)}"
        )[0]

    def status() -> Json:
        answer = json.loads(machine.get("status", timeout=5))
        troubled = {n["name"]: n["state"] for n in answer["nodes"] if n["role"] == "rank"}
        answer["nodes"] = {name: state for name, state in troubled.items() if state != "up"}
        return answer | {"heard": time.time()}

    jobs = [
        ("answers", 1, lambda: machine.sample(50, [random.randrange(steps)])),
        ("status", 1, status),
        *[("pages", 2, page)] * arguments.viewers,
    ]
    if arguments.map_pause:
        jobs.append(("maps", arguments.map_pause, whole_map))
    for job in jobs:
        threading.Thread(target=repeat, args=(machine, *job)).start()
    # These do not wait for each other, so that they show how long no map could be had.
    while arguments.read_period:
        threading.Thread(target=record_look, args=(machine, "reads", whole_map_from_ranks)).start()
        time.sleep(arguments.read_period)


class Job:
    """The process of one attempt. A run takes as long in each of its attempts."""

    def __init__(self, machine: Machine, options: Json, attempt: Json) -> None:
        run, spread = attempt["run"], options["spread"]
        seconds = options["seconds"] * random.Random(run).lognormvariate(-(spread**2) / 2, spread)
        names = "family", "seed", "cells", "steps", "ranks", "partition"
        words = {name: options[name] for name in names} | {
            "first-run": run,
            "runs": run + 1,
            "max-attempts": 1,
            "seconds": seconds,
            "fault": "die",
            "fault-share": options["deaths"],
            "fault-attempts": 3,
            "record": machine.file("attempts"),
        }
        command = ["quorra-synthetic-host", *(f"--{name}={value}" for name, value in words.items())]
        seconds = float(subprocess.check_output([*command, "--print-seconds"]))  # by its flood
        self.began, self.due = time.time(), time.time() + max(seconds, 1e-3)
        self.process = subprocess.Popen(
            command,
            env=os.environ
            | {"QUORRA_DIR": str(machine.dir), "QUORRA_CLAIM": str(attempt["claim"])},
            stdout=subprocess.DEVNULL,
        )


def has_room(jobs: list[Job], options: Json) -> bool:
    """Whether this machine's memory can take one more run of the mean length. A solver keeps all
    that it has sent, so the need is greatest just as some run ends."""
    room = 0.85 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    whole = options["kept_bytes"] * options["cells"] * options["steps"]
    per_cell = 50 if options["partition"] == "scattered" else 16  # as measured
    fixed = 2.5e6 * options["ranks"] + per_cell * options["cells"]
    now, seconds = time.time(), options["seconds"]
    spans = [(job.began, max(job.due, now)) for job in jobs] + [(now, now + max(seconds, 1e-3))]
    return all(
        sum(fixed + whole * (peak - began) / (due - began) for began, due in spans if due >= peak)
        <= room
        for _, peak in spans
    )


def solve(machine: Machine, arguments: argparse.Namespace) -> None:
    """Claims runs and plays them, as one of --count machines, until none is left or SIGTERM."""
    study, stop = machine.study, threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    names = "family", "seed", "ranks", "seconds", "spread", "deaths", "partition", "kept_bytes"
    options = {name: vars(arguments)[name] for name in names}
    options |= {"cells": study["cells"], "steps": study["steps"], "runs": study["runs"]["count"]}
    machine.record("workload", options | {"study": study})
    # The machines take turns to fill the study. Later, each may start runs twice as often.
    turn = arguments.seconds * arguments.count / study["runs"]["concurrency"]
    at_once = min(4, math.ceil(1 / max(turn, 0.1)))  # or the loop's own pause would set the pace
    owner, began = socket.gethostname(), time.time()
    next_start = began + turn * arguments.index / arguments.count
    jobs: list[Job] = []
    started: set[int] = set()
    in_doubt = True
    while not stop.wait(random.uniform(0.1, 0.3)):
        jobs = [job for job in jobs if job.process.poll() is None]
        if time.time() < next_start or not has_room(jobs, options):
            continue
        try:
            if in_doubt:  # a claim may have been granted, and its answer lost
                news = json.loads(machine.get("attempts", 5, cursor=0))
                ours = [a for a in news["open"] if a["owner"] == owner and a["state"] == "claimed"]
                claims = [{key: a[key] for key in ("run", "attempt", "owner")} for a in ours]
                request: Json = {"claims": claims}
            else:
                request = {"count": at_once, "owner": owner}
            answer = json.loads(machine.get("claims", 5, request))
            granted = [attempt for attempt in answer["granted"] if attempt["claim"] not in started]
            in_doubt = False
        except OSError:
            in_doubt = True
            continue
        for attempt in granted:
            started.add(attempt["claim"])
            jobs.append(Job(machine, options, attempt))
        if granted:
            each = turn if time.time() < began + arguments.seconds else turn / 2
            next_start = time.time() + each * len(granted)
            continue
        next_start = time.time() + random.uniform(0, min(turn / 4, arguments.count / 4))
        with contextlib.suppress(OSError):
            runs = {} if jobs else json.loads(machine.get("status", 5))["runs"]
            if runs and not runs["waiting"] and not runs["running"]:
                break
    # A run that is nearly over may count, and must then be recorded.
    for job in jobs:
        if job.due > time.time() + _NEARLY_OVER_S:
            job.process.kill()
    for job in jobs:
        job.process.wait()
    machine.record("endings", {"time": time.time(), "stopped": stop.is_set()})


def _threads(process: Path) -> dict[str, list[float]]:
    """By the threads' name, the seconds that they have run, and have waited for a core."""
    seconds: dict[str, list[float]] = {}
    for task in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            name = "loop" if task.name == process.name else (task / "comm").read_text().strip()
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
            before = seconds.get(name, [0, 0])
            seconds[name] = [round(before[0] + ran / 1e9, 2), round(before[1] + waited / 1e9, 2)]
    return seconds


def _disk_busy_s(folder: Path) -> float:
    device = folder.stat().st_dev
    counts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(counts.read_text().split()[9]) / 1000


def _processes() -> Json:
    """Quorra's processes on this machine, by pid."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_text().split("\0")
            if "--argv0" in words:  # a bundle's program is started by the loader
                words = words[words.index("--argv0") + 2 :]
            role = Path(words[0]).name
            if words[1:2] == ["node"]:
                role = words[2]
            elif role not in ("etcd", "quorra-synthetic-host"):
                continue
            times = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
            counts = (folder / "status").read_text() + (folder / "io").read_text()
            threads = _threads(folder) if role in ("rank", "coordinator") else {}
        except OSError:
            continue
        numbers = dict(re.findall(r"^(\w+):\s+(\d+)", counts, re.MULTILINE))
        found[folder.name] = {
            "role": role,
            "cpu_s": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
            "peak_bytes": 1024 * int(numbers.get("VmHWM", 0)),
            "resident_bytes": 1024 * int(numbers.get("VmRSS", 0)),
            "written_bytes": int(numbers["write_bytes"]),
            "read_bytes": int(numbers["read_bytes"]),
            "threads": threads,
        }
    return found


def _bytes_below(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += 512 * os.lstat(os.path.join(parent, name)).st_blocks
    return total


def meter(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records what the kernel counts on this machine, until killed."""

    def look() -> Json:
        ticks = list(map(int, Path("/proc/stat").read_text().split("\n")[0].split()[1:9]))
        sockets = Path("/proc/net/tcp").read_text().split("\n")[1:-1]
        memory = dict(re.findall(r"(\w+):\s+(\d+)", Path("/proc/meminfo").read_text()))
        statistics = Path("/sys/class/net") / arguments.interface / "statistics"
        return {
            "time": time.time(),
            "busy_ticks": sum(ticks) - ticks[3] - ticks[4],
            "all_ticks": sum(ticks),
            "ticks": dict(zip(_TICKS, ticks)),
            "disk_busy_s": _disk_busy_s(arguments.data_dir),
            "connections": sum(line.split()[3] == "01" for line in sockets),
            "sent_bytes": int((statistics / "tx_bytes").read_text()),
            "kept_bytes": _bytes_below(arguments.data_dir),
            "spare_memory_bytes": 1024 * int(memory["MemAvailable"]),
            "processes": _processes(),
        }

    repeat(machine, "meter", 5, look)


def note(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records that a fault begins now."""
    machine.record("faults", {"time": time.time(), "fault": arguments.fault})


def strike(machine: Machine, arguments: argparse.Namespace) -> None:
    """Pauses one of this machine's ranks for --seconds, or kills it if that is 0."""
    pid = int(random.choice([pid for pid, p in _processes().items() if p["role"] == "rank"]))
    fault = f"a rank paused for {arguments.seconds:g} s" if arguments.seconds else "a rank killed"
    machine.record("faults", {"time": time.time(), "fault": fault})
    os.kill(pid, signal.SIGSTOP if arguments.seconds else signal.SIGKILL)
    if arguments.seconds:
        time.sleep(arguments.seconds)
        os.kill(pid, signal.SIGCONT)


def pairs(machine: Machine, _: argparse.Namespace) -> None:
    """Prints the pairs of ranks that share the fewest shards, to be struck at once."""
    answer = machine.insist("holders")
    shared = {pair: 0 for pair in itertools.combinations(range(len(answer["ranks"])), 2)}
    for holders in answer["holders"]:
        for pair in itertools.combinations(sorted(holders), 2):
            shared[pair] += 1
    for pair in sorted(shared, key=shared.__getitem__)[:10]:
        print(*(answer["ranks"][rank] for rank in pair), "share", shared[pair])


def finish(machine: Machine, arguments: argparse.Namespace) -> None:
    """Records the finished study's answer for many (cell, step) pairs, and its own error report."""
    described, began = machine.insist("study"), time.time()
    accuracy = machine.insist("accuracy", 300)
    accuracy["seconds"] = time.time() - began
    steps = sorted(random.sample(range(machine.study["steps"]), min(10, machine.study["steps"])))
    answer = machine.sample(-(-arguments.pairs // len(steps)), steps, timeout=300)
    ended = machine.insist("attempts")["ended"]
    machine.record("final", answer | {"study": described, "accuracy": accuracy, "attempts": ended})


def export(machine: Machine, arguments: argparse.Namespace) -> None:
    """Times an export, until it is on the disk."""
    command = ["quorra", "export", f"--dir={machine.dir}", arguments.file]
    command += [f"--percentile={arguments.percentiles}"] if arguments.percentiles else []
    began = time.time()
    code = subprocess.run(command).returncode
    with arguments.file.open("rb") as file:
        os.fsync(file.fileno())
    seconds, size = time.time() - began, arguments.file.stat().st_size
    machine.record("exports", {"bytes": size, "seconds": seconds, "exit_code": code})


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

    # Of the mean run; and the deviation of the logarithm of a run's time, as in the spillway.
    times = {"seconds": 300.0, "spread": 0.3}
    # `kept_bytes` is what the library keeps of each value until the run is acknowledged.
    values = {"family": "normal", "seed": 1, "partition": "scattered", "kept_bytes": 4.0}
    add(solve, index=0, count=1, ranks=64, deaths=0.05, **values, **times)
    add(watch, viewers=4, map_pause=10.0, read_period=0.0)
    add(meter, interface="eth0", data_dir=Path("."))
    add(note, fault="")
    add(strike, seconds=0.0)
    add(pairs)
    add(finish, pairs=100_000)
    add(export, file=Path("maps.nc"), percentiles="")
    arguments = parser.parse_args()
    try:
        arguments.part(Machine(arguments), arguments)
    except OSError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
