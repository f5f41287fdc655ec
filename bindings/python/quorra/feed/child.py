"""The solver, as a child process that does not outlive the feed."""

from __future__ import annotations

import contextlib
import ctypes
import os
import re
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Iterator

from quorra.errors import BadInput

STOP_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
_PR_SET_PDEATHSIG = 1
_TIME_TO_END_S = 1.5  # less than the launcher gives us
_MARK = "QUORRA_FEED"  # in the environment of all that the solver starts, whatever their groups
# These are idle while their work goes on, perhaps on other machines.
_STARTERS = re.compile(r"mpirun.*|mpiexec.*|orterun|prterun|srun|aprun|jsrun|ibrun|sbatch|qsub")


class SolverFailed(Exception):
    """`code` is what a shell would report."""

    def __init__(self, status: int) -> None:
        how = f"exited with code {status}" if status > 0 else f"was killed by signal {-status}"
        super().__init__(f"the solver {how}.")
        self.code = status if status > 0 else 128 - status


def _prepare() -> None:
    os.setpgid(0, 0)  # so that a script can be ended with all that it has started
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGTERM)


def _offspring(group: int, mark: str) -> dict[int, tuple[str, float]]:
    """The name and busy seconds of each living process with that group or mark, or below one."""
    everyone, parents, found = {}, {}, set()
    for file in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            head, _, tail = (file / "stat").read_bytes().rpartition(b")")
            pid, facts = int(file.name), tail.split()
            if facts[0] == b"Z":
                continue
            busy = sum(map(int, facts[11:15])) / os.sysconf("SC_CLK_TCK")
            everyone[pid], parents[pid] = (os.fsdecode(head.partition(b"(")[2]), busy), int(
                facts[1]
            )
            if int(facts[2]) == group or mark.encode() in (file / "environ").read_bytes():
                found.add(pid)
    while below := {pid for pid, parent in parents.items() if parent in found} - found:
        found |= below
    return {pid: everyone[pid] for pid in found}


@contextlib.contextmanager
def _signals_put_off() -> Iterator[None]:
    """Blocking them would not do: another thread would take them."""
    came: list[int] = []
    ours = [number for number in STOP_SIGNALS if callable(signal.getsignal(number))]
    handlers = {number: signal.signal(number, lambda got, _: came.append(got)) for number in ours}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        if came:
            signal.raise_signal(came[0])


class Child:
    """Without a command, it stands for a solver that has already ended well."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._mark = secrets.token_hex(16)

    def start(self, command: list[str]) -> None:
        """Call `end` afterwards, even if this raises."""
        if not command:
            return
        terminal = sys.stdin and sys.stdin.isatty()  # which only our own group may read
        try:
            stdin = subprocess.DEVNULL if terminal else None
            with _signals_put_off():  # or we could be stopped before we knew whom to end
                self._process = subprocess.Popen(
                    command, stdin=stdin, preexec_fn=_prepare, env=os.environ | {_MARK: self._mark}
                )
        except OSError as error:
            raise BadInput(f"cannot run the solver {command[0]}: {error.strerror}.") from None

    def has_ended(self, wait: float = 0) -> bool:
        """Raises SolverFailed unless it ended well."""
        try:
            status = self._process.wait(wait) if self._process else 0
        except subprocess.TimeoutExpired:
            return False
        if status != 0:
            raise SolverFailed(status)
        return True

    def leaves_work_behind(self, patience: float) -> bool:
        """Once it has ended, waits for what it has started. Is that still computing by then?"""
        if not self._process:
            return False
        deadline = time.monotonic() + patience
        before = now = _offspring(self._process.pid, self._mark)
        while now and time.monotonic() < deadline:
            time.sleep(0.1)
            now = _offspring(self._process.pid, self._mark)
        spent = sum(busy - before.get(pid, ("", 0))[1] for pid, (_, busy) in now.items())
        return spent > patience / 20 or any(_STARTERS.fullmatch(name) for name, _ in now.values())

    def end(self) -> None:
        for number in (signal.SIGTERM, signal.SIGKILL):
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                if self._process and self._process.returncode != 0:
                    os.killpg(self._process.pid, number)
                    self._process.wait(_TIME_TO_END_S)
