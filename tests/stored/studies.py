"""The small studies that are kept as each release stored them, and the values of their runs."""

import contextlib
import dataclasses
from pathlib import Path
from typing import Any, Iterator

import numpy as np
from numpy.typing import NDArray

from support.cluster import Cluster, merged

CELLS, STEPS, RUNS = 67, 2, 300
STORED_RUNS = 150
HOSTS = "127.48.86.1", "127.48.86.2", "127.48.86.3"

BASE = {
    "name": "stored",
    "cells": CELLS,
    "steps": STEPS,
    "runs": {"count": RUNS, "concurrency": 8},
    "server": {"ranks": 3, "threads": 1},
}
INFLOW = {"parameters": {"inflow": {"distribution": "uniform", "min": 1, "max": 2}}}
SHORT_LOGS = {"server": {"checkpoint_log_ratio": 0.25}}  # so that some have been counted
TABLE = {"design": {"table": "cases.csv"}}


def depth(**keys: Any) -> dict[str, Any]:
    return {"fields": {"depth": {"units": "m", **keys}}}


@dataclasses.dataclass(frozen=True)
class Case:
    study: dict[str, Any]
    killed: bool = False
    apart: bool = False  # each of HOSTS has a directory of its own
    earlier: dict[str, Any] | None = None  # where its file differed, until the runs were sent


# Archives depend on these, so add cases, and never change one.
CASES = {
    "bracketed-stopped": Case(depth(keep_values=True) | TABLE | {"gauges": [7]}),
    "bracketed-killed": Case(depth(moments=True) | INFLOW, killed=True),
    "compact-stopped": Case({"estimator": "compact"} | INFLOW),
    "compact-killed": Case({"estimator": "compact"}, killed=True),
    "stated-stopped": Case(depth(precision="float64", moments=True) | {"error": 2}),
    "stated-killed": Case({"error": 2, "thresholds": [0.5]} | TABLE, killed=True),
    "stated-longer-blocks": Case({"error": 2}, killed=True),  # from identity record 9 on
    "three-directories": Case({"error": 2} | TABLE, apart=True),
    "replicas-lowered": Case({"server": {"replicas": 2}}, earlier={"server": {"replicas": 3}}),
    "replicas-raised": Case({"server": {"replicas": 3}}, earlier={"server": {"replicas": 1}}),
    "binned-stopped": Case(
        depth(absolute_error=0.01, precision="float64", moments=True) | INFLOW | SHORT_LOGS
    ),
    "binned-killed": Case(
        depth(absolute_error=0.01, thresholds=[0.5], gauges=[7]) | SHORT_LOGS, killed=True
    ),
}


def values() -> NDArray[np.float32]:
    """As [run, step, cell]: dry, heavy-tailed, whole-numbered and narrow cells, in turn."""
    noise = np.random.RandomState(1).randint(-(2**20), 2**20, (RUNS, STEPS, CELLS)) / 2**19
    kinds = [np.maximum(noise - 1, 0), 1 / (2.01 - noise), np.round(3 * noise), 1000 + noise]
    return np.choose(np.arange(CELLS) % 4, kinds).astype(np.float32)


@contextlib.contextmanager
def hosts_of(case: Case, home: Path) -> Iterator[list[Cluster]]:
    """One for each directory, with the user's files written."""
    with contextlib.ExitStack() as cleanup:
        hosts = [
            cleanup.enter_context(Cluster(home / f"n{index}", merged(BASE, case.study)))
            for index in range(len(HOSTS) if case.apart else 1)
        ]
        for host in hosts:
            rows = "".join(f"{100 + run},gate {run % 3}\n" for run in range(RUNS))
            (host.home / "cases.csv").write_text("inflow,gate\n" + rows)
        yield hosts


def put_in_place(host: Cluster) -> None:
    """As if it had been stored right here, since a study that was not stopped may not be moved."""
    (host.dir / "spare/origin").unlink(missing_ok=True)
    origin = host.dir / "origin"
    origin.write_text(f'{origin.stat().st_ino} 0 {host.dir.stat().st_ino} 0 "{host.dir}"\n')
