"""The solver, as a child process that does not outlive the feed."""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
import subprocess
import sys

from quorra.errors import BadInput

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


class Child:
    """Without a command, it stands for a solver that has already ended well."""

    def __init__(self, command: list[str]) -> None:
        self._process = None
        if not command:
            return
        terminal = sys.stdin and sys.stdin.isatty()  # which only our own group may read
        try:
            stdin = subprocess.DEVNULL if terminal else None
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

    def end(self) -> None:
        for number in (signal.SIGTERM, signal.SIGKILL):
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                if self._process and self._process.returncode != 0:
                    os.killpg(self._process.pid, number)
                    self._process.wait(_TIME_TO_END_S)
