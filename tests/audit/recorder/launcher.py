"""A launcher on the "Launching" routes, whose solvers misbehave in every way that they can."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Optional

from audit.recorder.api import TIMEOUT_S, Api, NoAnswer
from audit.recorder.events import Log
from audit.recorder.solver import POISONED, SOUND

PLANS = [*POISONED, *SOUND] + ["honest"] * 18  # about one in three misbehaves
Claim = dict[str, Any]


class Launcher:
    def __init__(self, api: Api, log: Log, run_seconds: float) -> None:
        self._api, self._log, self._run_seconds = api, log, run_seconds
        self._name = os.urandom(4).hex()
        self._gone: set[str] = set()  # owners whose jobs have ended

    def launch(self, plan: str, wanted: Any = None) -> None:
        """Claims `wanted`, or else any run, and plays `plan` to its end."""
        owner = f"audit:{self._name}:{os.urandom(4).hex()}"
        with contextlib.suppress(NoAnswer):
            if not wanted and self._api.study["runs"].get("order") == "any":
                wanted = self._first_waiting()
            if wanted:
                answer = self._api.json("claims", {"claims": [wanted | {"owner": owner}]})
            else:
                answer = json.loads(self._api.ask("claims", {"count": 1, "owner": owner}))
            for claim in answer["granted"]:
                self._log.write("claimed", run=claim["run"], attempt=claim["attempt"], owner=owner)
                self._play(plan, claim)
        self._gone.add(owner)

    def follow(self, stop: threading.Event) -> None:
        """Records the notices, and fences what is still open after its job has gone."""
        cursor = 0
        while not stop.wait(0.2):
            with contextlib.suppress(NoAnswer):
                news = json.loads(self._api.ask(f"attempts?cursor={cursor}&wait=1"))
                cursor = news["cursor"]
                if news["ended"]:
                    self._log.write("notices", follower=self._name, attempts=news["ended"])
                for attempt in news["open"]:
                    if attempt.get("owner") in self._gone:
                        self._fence(attempt)

    def settle(self) -> None:
        """Once no other solver is left, takes each run that was begun to its end.

        If the study states its error, it takes all the others too, since that is when it holds.
        """
        for attempt in self._api.json("attempts?cursor=0", timeout=30)["open"]:
            self._fence(attempt)
        failed = [run["run"] for run in self._api.json("runs?state=failed", timeout=30)["runs"]]
        self._log.write("retrying", runs=failed)
        if failed:
            self._api.json("retries", {"runs": failed})
        waiting = self._api.json("runs?state=waiting", timeout=30)["runs"]
        jobs = [
            threading.Thread(target=self.launch, args=("honest", claim))
            for claim in map(next_attempt, waiting)
            if claim["attempt"] > 1 or "error" in self._api.study
        ]
        for first in range(0, len(jobs), 16):
            for job in jobs[first : first + 16]:
                job.start()
            for job in jobs[first : first + 16]:
                job.join()

    def _first_waiting(self) -> Optional[Claim]:
        """So that the runs sweep their values in order, which makes a stated error overflow."""
        waiting = json.loads(self._api.ask("runs?state=waiting"))["runs"]
        return next_attempt(min(waiting, key=lambda run: run["run"])) if waiting else None

    def _play(self, plan: str, claim: Claim) -> None:
        seconds = self._run_seconds * random.uniform(0.3, 1.7)
        if plan == "late":
            self._fence(claim)
            time.sleep(seconds)
        first_plan = "honest" if plan == "repeat" else plan
        jobs = [self._start(first_plan, claim, seconds) for _ in range(2 if plan == "twin" else 1)]
        if plan == "raced":
            time.sleep(seconds + random.uniform(0, 0.3))
            self._fence(claim)
        elif plan == "cancelled":
            time.sleep(
                random.choice((random.uniform(0, seconds), seconds + random.uniform(0, 0.3)))
            )
            self._cancel(claim["run"])
        elif plan == "zombie":
            self._wake_once_fenced(jobs[0], claim, seconds)
        acknowledged = all([self._wait(job, claim) for job in jobs])
        if plan == "cancelled" or (plan == "repeat" and acknowledged):
            self._wait(self._start("repeat", {"run": claim["run"], "attempt": 0}, 0), claim)

    def _wake_once_fenced(self, job: "subprocess.Popen[bytes]", claim: Claim, nap: float) -> None:
        os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            self._fence(claim)
        except NoAnswer:
            job.kill()
            raise
        time.sleep(random.uniform(0, 2 * nap))  # often until the next attempt is under way
        job.send_signal(signal.SIGCONT)

    def _start(self, plan: str, claim: Claim, seconds: float) -> "subprocess.Popen[bytes]":
        environment = os.environ | {
            "PYTHONPATH": str(Path(__file__).resolve().parents[2]),
            "QUORRA_DIR": str(self._api.directory),
            "QUORRA_RUN": str(claim["run"]),
        }
        if claim["attempt"]:
            environment["QUORRA_ATTEMPT"] = str(claim["attempt"])
            environment["QUORRA_CLAIM"] = str(claim["claim"])
        command = solver_command(self._log.path, plan, seconds, self._api.study["cells"])
        return subprocess.Popen(command, env=environment)

    def _wait(self, job: "subprocess.Popen[bytes]", claim: Claim) -> bool:
        try:
            return job.wait(2 * TIMEOUT_S + 2 * self._run_seconds) == 0
        except subprocess.TimeoutExpired:
            self._log.write("hang", what=f"run {claim['run']}, attempt {claim['attempt']}")
            job.kill()
            return job.wait() == 0

    def _cancel(self, run: int) -> None:
        self._log.write("cancelling", run=run)
        self._log.write("cancelled", **self._api.json("cancellations", {"runs": [run]})["runs"][0])

    def _fence(self, claim: Claim) -> None:
        fence = {"run": claim["run"], "attempt": claim["attempt"], "reason": "by the audit"}
        answer = self._api.json("fences", {"fences": [fence | {"counts": False}]})
        self._log.write("fenced", attempts=answer["attempts"])


def next_attempt(run: dict[str, Any]) -> Claim:
    return {"run": run["run"], "attempt": len(run["attempts"]) + 1}


def solver_command(record: Path, plans: str, seconds: float, cells: int) -> list[str]:
    arguments = (record.resolve(), plans, seconds, cells)
    return [sys.executable, "-S", "-m", "audit.recorder.solver", *map(str, arguments)]
