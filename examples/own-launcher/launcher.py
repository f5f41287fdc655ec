#!/usr/bin/python3
"""A launcher of your own, in the standard library alone. docs/guide/launcher.md walks through it.

    quorra up study.toml --dir D
    ./launcher.py D ./solver --inflow {inflow}

It claims runs, starts a process for each, reports those that end, and follows the resubmission
notices until no run is left. Replace `start` and `Popen` with your site's scheduler.
"""

import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, Optional

OWNER = "example launcher"

Json = dict[str, Any]
AttemptId = tuple[int, int]


def is_original(directory: Path) -> bool:
    """A copy has its original's secret and addresses. docs/operating/backups.md has `origin`."""
    try:
        with open(directory / "origin") as origin:
            inode, birth_ns, folder_inode, _, path = origin.read().split(maxsplit=4)
            inodes = os.fstat(origin.fileno()).st_ino, directory.stat().st_ino
        then = Path(path.strip().strip('"'))  # a snapshot keeps the inodes, at another path
        in_place = not then.exists() or then.samefile(directory)
        # A new file can get an old inode. Python cannot tell when a file was born.
        born = subprocess.check_output(["stat", "-Lc", "%.9W", directory / "origin"], text=True)
        births = {int(birth_ns), int("".join(filter(str.isdigit, born)))} - {0}
        return in_place and inodes == (int(inode), int(folder_inode)) and len(births) < 2
    except (FileNotFoundError, ValueError):
        return False


class Study:
    def __init__(self, directory: Path) -> None:
        if not is_original(directory):
            sys.exit(f"error: {directory} is a copy, or no study. See docs/operating/backups.md.")
        self.directory = directory.resolve()
        self.headers = {"Authorization": "Bearer " + (directory / "secret").read_text().strip()}
        # A stranger may have taken a dead coordinator's port, so trust only the study's authority.
        tls = ssl.create_default_context(cafile=directory / "authority.pem")
        direct = urllib.request.ProxyHandler({})
        self.opener = urllib.request.build_opener(direct, urllib.request.HTTPSHandler(context=tls))
        self.last_url = ""
        self.bookmark = ""  # the latest, so that no leader is followed who is behind it

    def urls(self) -> list[str]:
        files = (self.directory / "coordinators").glob("[!.]*")
        urls = [word for file in files for word in file.read_text().split() if "://" in word]
        return sorted(urls, key=lambda url: url != self.last_url)

    def call(self, target: str, body: Optional[Json] = None) -> Json:
        """Asks each coordinator in turn, for as long as the study has no answer."""
        data = None if body is None else json.dumps(body).encode()
        if self.bookmark:
            target += ("&" if "?" in target else "?") + "bookmark=" + self.bookmark
        while True:
            for url in self.urls():
                secure = url.replace("http://", "https://")  # every coordinator speaks both
                headers = self.headers | {"Quorra-Url": url}
                request = urllib.request.Request(secure + target, data, headers)
                try:
                    with self.opener.open(request, timeout=20) as answer:
                        self.last_url = url
                        result = json.load(answer)
                        self.bookmark = result.get("bookmark", self.bookmark)
                        return result
                except urllib.error.HTTPError as error:
                    if error.code not in (421, 503):
                        sys.exit(f"error: {target}: {error.read().decode()}")
                except (OSError, http.client.HTTPException):
                    pass
            time.sleep(0.5)


def id_of(attempt: Json) -> AttemptId:
    run, number = attempt["run"], attempt["attempt"]
    if not all(type(value) is int and 0 <= value < 2**32 for value in (run, number)):
        sys.exit(f"error: the study answered with {attempt}, which is not an attempt.")
    return run, number


def start(study: Study, command: list[str], attempt: Json) -> "subprocess.Popen[bytes]":
    run, number = id_of(attempt)
    variables = {"DIR": study.directory, "RUN": run, "ATTEMPT": number, "CLAIM": attempt["claim"]}
    environment = os.environ | {f"QUORRA_{name}": str(value) for name, value in variables.items()}
    arguments = [word.format(run=run, **attempt["parameters"]) for word in command]
    return subprocess.Popen(arguments, env=environment, start_new_session=True)


def report(attempt: AttemptId, job: "Optional[subprocess.Popen[bytes]]") -> Json:
    """A fence for an open attempt whose job is gone. If it was never ours, it is not to blame."""
    reason = f"the solver exited with code {job.returncode}" if job else "its job was lost"
    return {"run": attempt[0], "attempt": attempt[1], "reason": reason, "counts": bool(job)}


def launch(study: Study, command: list[str]) -> int:
    """Returns the number of runs that failed for good."""
    jobs: dict[AttemptId, subprocess.Popen[bytes]] = {}
    cursor = 0
    while True:
        claims = study.call("/v1/claims", {"count": 100, "owner": OWNER})
        for attempt in claims["granted"]:
            jobs[id_of(attempt)] = start(study, command, attempt)

        news = study.call(f"/v1/attempts?cursor={cursor}&wait=1")
        cursor = news["cursor"]
        for attempt in news["ended"]:
            print("run {run}, attempt {attempt}: {state}, now {run_state}".format(**attempt))
            job = jobs.get(id_of(attempt))
            if job and attempt["state"] == "fenced" and job.poll() is None:
                os.killpg(job.pid, signal.SIGKILL)

        # Only the manifest says that a run is done. An exit code of 0 does not.
        ours = {id_of(attempt) for attempt in news["open"] if attempt["owner"] == OWNER}
        alive = {key for key, job in jobs.items() if job.poll() is None}
        if gone := ours - alive:
            study.call("/v1/fences", {"fences": [report(key, jobs.get(key)) for key in gone]})
        jobs = {key: job for key, job in jobs.items() if key in alive}

        if not (news["runs"]["waiting"] or news["open"] or jobs):
            return news["runs"]["failed"]


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    sys.exit(1 if launch(Study(Path(sys.argv[1])), sys.argv[2:]) else 0)
