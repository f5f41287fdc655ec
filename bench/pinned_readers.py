"""How long many readers wait for maps of an epoch that has passed, and what they cost the runs.

The epoch is pinned while it is the newest. With --pinned-late, only after it has passed.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np

from harness import Figures, Study, Workload, percentile, run_benchmark
from harness.answers import check_series
from harness.meter import Repeater
from support.reference import estimator_of
from support.viewer import Viewer

_HOT_SHARE = 0.5
_SCREEN_CELLS = 10_000


@dataclass(frozen=True)
class PinnedReaders(Workload):
    counted: int = 500  # in the pinned epoch
    runs_per_s: float = 4
    readers: int = 100
    pause_s: float = 1
    seconds: float = 15  # without readers, and then with
    pinned_late: bool = False


class Readers:
    """Half of their requests are for one cell at every step, and half for a map of one step."""

    def __init__(self, study: Study, epoch: int) -> None:
        self._api, self._workload, self._epoch = Viewer(study.cluster), study.workload, epoch
        self.waits: list[float] = []
        self.refusals: list[str] = []
        self.samples: list[tuple[int, int, Any]] = []  # a cell, a step, and its values

    def look(self) -> None:
        cells, steps = range(self._workload.cells), range(self._workload.steps)
        hot = random.random() < _HOT_SHARE
        if random.random() < 0.5:
            cells = cells[random.choice(cells[:: len(cells) // 3 + 1] if hot else cells) :][:1]
        else:
            steps = steps[random.choice(steps[:: len(steps) // 3 + 1] if hot else steps) :][:1]
            stride = len(cells) // _SCREEN_CELLS + 1
            cells = cells[random.randrange(stride) :: stride]
        began = time.monotonic()
        try:
            _, maps = self._api.maps(
                epoch=self._epoch,
                planes="estimate,lower,upper",
                cells=f"{cells.start}:{cells.stop}:{cells.step}",
                steps=f"{steps.start}:{steps.stop}",
            )
        except (AssertionError, TimeoutError) as refusal:
            self.refusals.append(str(refusal))
            return
        finally:
            self.waits.append(time.monotonic() - began)
        step, cell = random.randrange(len(steps)), random.randrange(len(cells))
        self.samples.append((cells[cell], steps[step], maps[:, :, step, cell].T.copy()))


def ranks_cpu_s(study: Study) -> float:
    study.meter.sample()
    return study.meter.cpu_s_by_role()["rank"]


def measure(workload: PinnedReaders) -> Figures:
    with Study(workload) as study:
        study.play(range(workload.counted))
        # A map keeps its epoch on disk for a while, but not in memory.
        pinned = (
            study.api.maps(cells=0)[0] if workload.pinned_late else study.api.json("/v1/snapshot")
        )
        cpu_s = [ranks_cpu_s(study)]
        alone = study.play(rate=workload.runs_per_s, stop_after=workload.seconds)
        cpu_s.append(ranks_cpu_s(study))

        readers = Readers(study, pinned["epoch"])
        pauses = np.random.uniform(0.5, 1.5, workload.readers) * workload.pause_s
        repeaters = [Repeater(pause, readers.look) for pause in pauses]
        watched = study.play(rate=workload.runs_per_s, stop_after=workload.seconds)
        with ThreadPoolExecutor(workload.readers) as pool:
            list(pool.map(Repeater.stop, repeaters))
        cpu_s.append(ranks_cpu_s(study))

        cells, steps, served = zip(*readers.samples)
        estimator = estimator_of(study.api.json("/v1/study"))
        series = np.array(cells), np.array(steps), np.stack(served, axis=-1)
        check_series(workload, pinned["manifest"], *series, estimator)
        totals = study.rank_totals()
        return {
            "answers": len(readers.samples),
            "refusals": len(readers.refusals),
            **{f"read_p{p}_s": percentile(readers.waits, p) for p in (50, 99)},
            "read_max_s": max(readers.waits),
            **{
                f"ack_p{p}_s{name}": percentile(attempts.ack_times(), p)
                for p in (50, 99)
                for name, attempts in (("_without_readers", alone), ("", watched))
            },
            "ranks_cpu_s_without_readers": cpu_s[1] - cpu_s[0],
            "ranks_cpu_s": cpu_s[2] - cpu_s[1],
            "replayed_share_of_reads": totals["reads_replayed"] / totals["reads"],
            "rank_peak_bytes": max(use.peak_bytes for use in study.meter.usages("rank")),
            "planned_rank_bytes": study.planned_rank_bytes(),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        PinnedReaders(
            runs=4000, cells=50_000, steps=40, ranks=4, threads=2, concurrency=16, error=2
        ),
    )
