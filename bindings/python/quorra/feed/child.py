"""The solver, as a child process that does not outlive the feed."""

from __future__ import annotations

import contextlib
import ctypes
import os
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


class SolverFailed(Exception):
    """`code` is what a shell would report."""

    def __init__(self, status: int) -> None:
        how = f"exited with code {status}" if status > 0 else f"was killed by signal {-status}"
        super().__init__(f"the solver {how}.")
        self.code = status if status > 0 else 128 - status


def _prepare() -> None:
    os.setpgid(0, 0)  # so that a script can be ended with all that it has started
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGTERM)


def _busy_seconds(group: int) -> dict[Path, float]:
    """Of each living process in it."""
    found = {}
    for file in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            facts = (file / "stat").read_bytes().rpartition(b")")[2].split()
            if facts[0] != b"Z" and int(facts[2]) == group:
                found[file] = sum(map(int, facts[11:15])) / os.sysconf("SC_CLK_TCK")
    return found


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

    def start(self, command: list[str]) -> None:
        """Call `end` afterwards, even if this raises."""
        if not command:
            return
        terminal = sys.stdin and sys.stdin.isatty()  # which only our own group may read
        try:
            stdin = subprocess.DEVNULL if terminal else None
            with _signals_put_off():  # or we could be stopped before we knew whom to end
                self._process = subprocess.Popen(command, stdin=stdin, preexec_fn=_prepare)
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
        before = now = _busy_seconds(self._process.pid)
        while now and time.monotonic() < deadline:
            time.sleep(0.1)
            now = _busy_seconds(self._process.pid)
        return sum(busy - before.get(one, 0) for one, busy in now.items()) > patience / 20

    def end(self) -> None:
        for number in (signal.SIGTERM, signal.SIGKILL):
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                if self._process and self._process.returncode != 0:
                    os.killpg(self._process.pid, number)
                    self._process.wait(_TIME_TO_END_S)
