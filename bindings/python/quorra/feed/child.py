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
from typing import Collection, Iterator

from quorra.errors import BadInput

STOP_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
PR_SET_PDEATHSIG = 1
_TIME_TO_END_S = 1.5  # less than the launcher gives us
_MARK = "QUORRA_FEED"  # in the environment of all that the solver starts, whatever their groups
# These are idle while their work goes on, perhaps on other machines.
_STARTERS = re.compile(r"mpirun.*|mpiexec.*|orterun|prterun|srun|aprun|jsrun|ibrun|sbatch|qsub")
_GLANCE_S = 0.5
_Processes = dict[int, tuple[str, float]]  # the name and the busy seconds of each


class SolverFailed(Exception):
    """`code` is what a shell would report."""

    def __init__(self, status: int) -> None:
        how = f"exited with code {status}" if status > 0 else f"was killed by signal {-status}"
        super().__init__(f"the solver {how}.")
        self.code = status if status > 0 else 128 - status


class _Process:
    """Raises OSError if it has gone, or is not this user's."""

    def __init__(self, pid: int) -> None:
        facts = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        self.pid, self.parent, self.began = pid, int(facts[1]), int(facts[19])
        self.environment = os.fsdecode(Path(f"/proc/{pid}/environ").read_bytes()).split("\0")
        # The launcher's watcher adopts a job's orphans, but is no part of its script.
        self.is_watcher = b"\0--watch-job\0" in Path(f"/proc/{pid}/cmdline").read_bytes()


def _ancestors() -> Iterator[_Process]:
    """The nearest first, for as long as they are this user's."""
    pid = os.getppid()
    with contextlib.suppress(OSError, IndexError):
        while True:
            yield (process := _Process(pid))
            pid = process.parent


def _prepare() -> None:
    os.setpgid(0, 0)  # so that a script can be ended with all that it has started
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM)


def _has_mark(process: Path, mark: str) -> bool:
    if mark.encode() in (process / "environ").read_bytes():
        return True
    return any(mark in os.readlink(one) for one in (process / "fd").iterdir())


def _offspring(group: int | None, mark: str, but: Collection[int] = ()) -> _Processes:
    """Those that live, and have that group or mark, or are below one that has."""
    everyone, parents, found = {}, {}, set()
    for file in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            head, _, tail = (file / "stat").read_bytes().rpartition(b")")
            pid, facts = int(file.name), tail.split()
            if facts[0] == b"Z" or pid in but:
                continue
            busy = sum(map(int, facts[11:15])) / os.sysconf("SC_CLK_TCK")
            everyone[pid], parents[pid] = (os.fsdecode(head.partition(b"(")[2]), busy), int(
                facts[1]
            )
            if int(facts[2]) == group or _has_mark(file, mark):
                found.add(pid)
    while below := {pid for pid, parent in parents.items() if parent in found} - found:
        found |= below
    return {pid: everyone[pid] for pid in found}


def _spent(before: _Processes, after: _Processes) -> float:
    return sum(busy - before.get(pid, ("", 0))[1] for pid, (_, busy) in after.items())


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
            marks = [os.memfd_create(self._mark)] if hasattr(os, "memfd_create") else []
            with _signals_put_off():  # or we could be stopped before we knew whom to end
                self._process = subprocess.Popen(
                    command,
                    stdin=stdin,
                    preexec_fn=_prepare,
                    pass_fds=marks,  # for what empties its environment
                    env=os.environ | {_MARK: self._mark},
                )
            for mark in marks:
                os.close(mark)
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
        """Once it has ended, waits for what it has started. Has that gone on computing?

        If so, it may have been the solver, and nothing says that it has ended well.
        """
        before = now = self._left_behind()
        if not self._process:  # the script's other processes may well be idle until we end
            time.sleep(_GLANCE_S * bool(now))
            now = self._left_behind()
            if _spent(before, now) < _GLANCE_S / 10 and not self._awaits_solver(now):
                return False
        last_seen, deadline = dict(now), time.monotonic() + patience
        while now and time.monotonic() < deadline:
            time.sleep(0.1)
            last_seen |= (now := self._left_behind())
        return _spent(before, last_seen) > patience / 20 or self._awaits_solver(now)

    def _awaits_solver(self, processes: _Processes) -> bool:
        """Whether one is `srun` or the like, and is not that which started our own script."""
        run = f"QUORRA_RUN={os.environ.get('QUORRA_RUN')}"
        script = _Process(os.getpid()), *(one for one in _ancestors() if run in one.environment)
        began = 0 if self._process else min(one.began for one in script if not one.is_watcher)
        starters = {}
        for pid, (name, _) in processes.items():
            with contextlib.suppress(OSError):
                if _STARTERS.fullmatch(name):
                    starters[pid] = _Process(pid)
        # One of the earlier ones, with its helpers, may have started the script through a daemon.
        ours = {one.pid for one in _ancestors()}
        apart = [one for one in starters.values() if one.parent not in {*starters, *ours}]
        return len(apart) > 1 or any(one.began >= began for one in starters.values())

    def _left_behind(self) -> _Processes:
        if self._process:
            return _offspring(self._process.pid, self._mark)
        claim = os.environ.get("QUORRA_CLAIM")
        script = {os.getpid(), *(one.pid for one in _ancestors())}
        return _offspring(None, f"QUORRA_CLAIM={claim}\0", script) if claim else {}

    def end(self, patience: float = _TIME_TO_END_S) -> None:
        for number, wait in (signal.SIGTERM, patience), (signal.SIGKILL, _TIME_TO_END_S):
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                if self._process and self._process.returncode != 0:
                    os.killpg(self._process.pid, number)
                    self._process.wait(wait)
