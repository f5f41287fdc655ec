"""A study of hundreds of small ranks, on hosts that are network namespaces, and what its leaders
did about each fault."""

import contextlib
import dataclasses
import re
import shutil
import signal
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

from audit.rig.network import why_no_namespaces
from harness.attempts import Attempts
from harness.study import _study_file
from harness.testbed import Testbed
from harness.workload import Figures, Workload, note
from lockgate import Records, check_history, check_values
from support.cluster import TIMEOUT_S, merged, wait_until

# In the coordinators' logs. Each of the last two is one change of a shard's holders.
_EVENTS = {
    "elections": r" I elected",
    "ranks_declared_down": r" I \S+ is down",
    "ranks_shed": r"will give up its shards",
    "copies_made": r"has a current copy",
    "primaries_lost": r"takes over shard",
    "shards_moved": r"moved shard",
}
_QUIET_S = 4


@dataclass(frozen=True)
class SiteWorkload(Workload):
    # A rank needs 65,536 series to have 16 shards. One disk could not sync for 20 machines.
    runs: int = 4000
    cells: int = 240 * 8192
    steps: int = 8
    ranks: int = 240
    concurrency: int = 40
    family: str = "mostly-dry"
    threads: int = 1
    staging_mb: int = 20
    scratch: str = "/dev/shm"
    ranks_each: int = 12
    earlier_runs: int = 4
    seconds: float = 4  # of each run


class Site:
    """Made by `site`."""

    def __init__(self, bed: Testbed, workload: SiteWorkload) -> None:
        self.bed, self._workload = bed, workload
        shared = ("earlier_runs", "partition", "family", "seed")
        self._solvers = {name: vars(workload)[name] for name in shared}
        self._solvers["ranks"] = workload.solver_ranks
        assert bed.client("open_loop.py", "fill", **self._solvers).wait() == 0
        self.wait_for_rest()

    @contextlib.contextmanager
    def solving(self) -> Iterator[None]:
        """Ends a run each second, whatever the servers do."""
        seconds = self._workload.seconds
        solvers = self.bed.client("open_loop.py", "solve", seconds=seconds, **self._solvers)
        yield
        solvers.terminate()
        solvers.wait(TIMEOUT_S)

    @contextlib.contextmanager
    def counting(self) -> Iterator[Figures]:
        """Afterwards, the result has the events from now until the study was at rest again."""
        before = self._events()
        figures: Figures = {}
        yield figures
        self.wait_for_rest()
        after = self._events()
        figures |= {name: after[name] - before[name] for name in _EVENTS}

    def wait_for_rest(self) -> None:
        def at_rest() -> bool:
            before = self._events()
            time.sleep(_QUIET_S)
            return self._events() == before and self.bed.healthy()

        wait_until(at_rest, "every rank to be well, and no shard to move")

    def attempts(self) -> Attempts:
        return Attempts.read(*self.bed.records.glob("attempts-*.jsonl"))

    def check(self) -> Figures:
        """Every run that was begun must count once, and the maps must be those of the manifest."""
        pairs = self._workload.checked_pairs
        assert self.bed.client("machine.py", "finish", pairs=pairs).wait() == 0
        records, violations = Records(self.bed.records), list[str]()
        figures = check_values(records, violations)
        begun = 1 + max(attempt["run"] for attempt in records.attempts.all)
        records.workload = dataclasses.replace(records.workload, runs=begun)
        check_history(records, violations)
        for violation in violations[:20]:
            note(violation)
        return {"correct": not violations, **figures}

    def _events(self) -> dict[str, int]:
        logs = self.bed.home.glob("*/study/logs/coordinator*.log")
        text = "".join(log.read_text() for log in logs)
        return {name: len(re.findall(pattern, text)) for name, pattern in _EVENTS.items()}


@contextlib.contextmanager
def site(workload: SiteWorkload) -> Iterator[Site]:
    if obstacle := why_no_namespaces():
        raise SystemExit(f"The hosts cannot be imitated here: {obstacle}")
    home = Path(tempfile.mkdtemp(prefix="site-", dir=workload.scratch)).resolve()
    study = merged(_study_file(workload), {"server": {"coordinators": 1}})
    try:
        with Testbed(home, study, ranks_each=workload.ranks_each) as bed:
            try:
                yield Site(bed, workload)
            finally:
                for host in bed.hosts:  # or the leader would repair each loss in turn
                    host.signal_all(signal.SIGSTOP)
    finally:
        for data in home.glob("*/data"):
            shutil.rmtree(data, ignore_errors=True)
        note(f"The logs and records are in {home}") if workload.keep else shutil.rmtree(home)
