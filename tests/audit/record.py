"""Records what clients send to a running study, and what they get back.

Needs only Python's own library, libquorra and the study's directory. Run `load` on any number of
machines while faults happen. When all have ended, run `finish` on one. audit.check does the rest.
"""

import argparse
import os
import random
import signal
import socket
import threading
import time
from pathlib import Path
from typing import Any, Callable

from audit.recorder.analyst import Analyst
from audit.recorder.api import Api
from audit.recorder.events import Log
from audit.recorder.launcher import PLANS, Launcher
from audit.recorder.viewer import Viewer


def spawn(target: Callable[..., None], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=target, args=arguments)
    thread.start()
    return thread


def load(api: Api, log: Log, options: argparse.Namespace) -> None:
    """Starts runs until the time is up or SIGTERM comes, and then waits for those it started."""
    enough, done = threading.Event(), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: enough.set())
    launcher, viewer = Launcher(api, log, options.run_seconds), Viewer(api, log)
    duties = launcher.follow, viewer.watch_snapshots, viewer.watch_gauges, viewer.watch_status
    analyst = Analyst(api, log)
    analyses = analyst.watch_moments, analyst.watch_kept_values
    watchers = [spawn(duty, done) for duty in duties + analyses]
    watchers += [spawn(viewer.watch_newest, index, done) for index in range(options.viewers)]

    plans = random.Random(options.seed)
    deadline = time.monotonic() + options.seconds
    jobs: list[threading.Thread] = []
    while time.monotonic() < deadline and not enough.is_set():
        time.sleep(1 / options.rate)
        jobs = [job for job in jobs if job.is_alive()]
        if len(jobs) < options.concurrency:
            jobs.append(spawn(launcher.launch, plans.choice(PLANS)))
    for job in jobs:
        job.join()
    done.set()
    for watcher in watchers:
        watcher.join()


def pin(api: Api, log: Log, options: argparse.Namespace) -> None:
    """Holds one snapshot until SIGTERM comes."""
    enough = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: enough.set())
    spawn(Viewer(api, log).hold_snapshot, enough).join()


def finish(api: Api, log: Log, options: argparse.Namespace) -> None:
    Launcher(api, log, run_seconds=0).settle()
    viewer = Viewer(api, log)
    viewer.read_every_gauge()
    Analyst(api, log).read_everything()
    viewer.read_everything()
    runs = api.json("runs", timeout=60)["runs"]
    log.write(
        "final",
        study=api.json("study"),
        planned_runs=api.study["runs"]["count"],
        kept=[name for name, its in api.study["fields"].items() if its.get("keep_values")],
        tolerances=api.json("tolerances", timeout=60) if "stop_at" in api.study["runs"] else None,
        seed=api.study.get("seed", 0),
        manifest=api.json("snapshot")["manifest"],
        epochs=api.json("epochs")["runs"],
        run_count=api.json("status")["settings"]["run_count"],
        accuracy=api.json("accuracy", timeout=60)["fields"],
        runs=[run for run in runs if run["attempts"]],
        ended=api.json("attempts?cursor=0", timeout=60)["ended"],
    )


def main() -> None:
    parts = {"load": load, "pin": pin, "finish": finish}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--dir", type=Path, required=True, help="the study's directory")
    parser.add_argument("--records", type=Path, required=True, help="a folder for the record")
    parser.add_argument("--seconds", type=float, default=60, help="how long to start runs")
    parser.add_argument("--rate", type=float, default=5, help="starts a second")
    parser.add_argument("--concurrency", type=int, default=32, help="the most runs at once")
    parser.add_argument("--run-seconds", type=float, default=1.5, help="of the mean run")
    parser.add_argument("--viewers", type=int, default=3, help="best one for each coordinator")
    parser.add_argument("--seed", type=int, help="of the solvers' plans")
    options = parser.parse_args()
    log = Log(options.records / f"{socket.gethostname()}-{os.getpid()}.jsonl")
    parts[options.part](Api(options.dir.resolve(), log), log, options)


if __name__ == "__main__":
    main()
