"""Synthetic solvers, hosted many to a process."""

import json
import subprocess
from pathlib import Path
from typing import Any, Mapping

from harness.workload import Workload
from support.synthetic import BUILD

HOST = BUILD / "bin" / "quorra-synthetic-host"
SOLVER = BUILD / "bin" / "quorra-synthetic-solver"

# Keeps one host's sockets and threads within a process's usual limits.
_RANKS_PER_HOST = 2000


def solver_arguments(workload: Workload, **options: Any) -> list[str]:
    """Keywords become options: start_interval=2 is --start-interval=2."""
    options = {"partition": workload.partition, **options}
    given = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    return [*workload.ensemble.arguments(), *given]


class Hosts:
    """Plays `runs`, `concurrency` at a time. `rate` limits the starts each second."""

    def __init__(
        self,
        workload: Workload,
        environment: Mapping[str, str],
        record: Path,
        runs: range,
        concurrency: int,
        rate: float,
        **options: Any,
    ) -> None:
        self.record = record
        self.summaries: list[dict[str, float]] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        count = min(-(-concurrency * workload.solver_ranks // _RANKS_PER_HOST), concurrency)
        for index in range(count):
            arguments = solver_arguments(
                workload,
                ranks=workload.solver_ranks,
                runs=runs.stop,
                first_run=runs.start + index,
                stride=count,
                concurrency=len(range(index, concurrency, count)),
                start_interval=count / rate,
                record=record,
                **options,
            )
            self.processes.append(
                subprocess.Popen([str(HOST), *arguments], env=environment, stdout=subprocess.PIPE)
            )

    def wait(self, timeout: float) -> None:
        for process in self.processes:
            output, _ = process.communicate(timeout=timeout)
            if process.returncode:
                raise RuntimeError(f"a solver host ended with {process.returncode}: {output!r}")
            self.summaries.append(json.loads(output))

    def total(self, figure: str) -> float:
        """Of the hosts' summaries: client_cpu_s, solver_cpu_s or peak_bytes."""
        return sum(summary[figure] for summary in self.summaries)

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
