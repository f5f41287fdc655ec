"""What readers cost the leader in a study of 100,000 runs: the bytes and CPU time of each request.

Runs go on being counted while they read, so the answers keep changing.
"""

import random
import time
import zlib
from dataclasses import dataclass
from typing import Any

import numpy as np
import psutil

import quorra
from harness import Figures, Study, Workload, note, run_benchmark
from harness.meter import Repeater, usage_of
from harness.workload import WrongAnswer

_CELL = "/v1/maps/depth?cells={cell}"
_REQUESTS = {
    "cell": _CELL + "&manifest=digest",
    "cell_with_manifest": _CELL,
    "pin": "/v1/snapshot?brief=true&manifest=digest",
    "status": "/v1/status",
    "study": "/v1/study",
    "running_runs": "/v1/runs?state=running&limit=200",
    "failed_runs": "/v1/runs?state=failed&limit=200",
}


@dataclass(frozen=True)
class LongManifest(Workload):
    counted: int = 100_000  # before the readers begin
    runs_per_s: float = 10  # after that
    requests: int = 200
    viewers: int = 10
    seconds: float = 10


def digest_of(ids: Any, before: int = 0) -> int:
    return zlib.crc32(np.array(ids, "<u4").data, before)


class Follower:
    """Asks for one cell and then for the new runs, as the page does."""

    def __init__(self, study: Study) -> None:
        self._study = study
        self._digest = 0
        self.manifest: list[int] = []

    def look(self) -> None:
        api, cell = self._study.api, random.randrange(self._study.workload.cells)
        header, _ = api.maps(cells=cell, manifest="digest")
        new = api.json(f"/v1/manifest?epoch={header['epoch']}&first={len(self.manifest)}")
        self.manifest += new["run_ids"]
        self._digest = digest_of(new["run_ids"], self._digest)
        if (len(self.manifest), self._digest) != (header["runs"], header["manifest_digest"]):
            raise WrongAnswer(f"epoch {header['epoch']} names another manifest than was fetched")


def leader_cpu_s(leader: psutil.Process) -> float:
    return usage_of(leader).cpu_s


def cost_of(study: Study, leader: psutil.Process, target: str, count: int) -> Figures:
    before = leader_cpu_s(leader)
    answers = [
        study.api.request(target.format(cell=i % study.workload.cells)) for i in range(count)
    ]
    spent = leader_cpu_s(leader) - before
    if refusals := [body for status, body in answers if status != 200]:
        raise WrongAnswer(f"{target} was refused: {refusals[0]!r}")
    return {"bytes": len(answers[-1][1]), "leader_cpu_ms": 1000 * spent / count}


def opening(study: Study) -> tuple[float, list[int]]:
    began = time.monotonic()
    with quorra.open(study.cluster.dir) as maps:
        seconds = time.monotonic() - began
        manifest = maps.run.sortby(maps.run_order).values.tolist()
        for place in 0, len(manifest) // 2, -1:
            listed = study.api.json(f"/v1/runs/{manifest[place]}")["parameters"]["inflow"]
            if maps.parameter_inflow.sel(run=manifest[place]) != float(listed):
                raise WrongAnswer(f"Python has another inflow for run {manifest[place]}")
    return seconds, manifest


def measure(workload: LongManifest) -> Figures:
    inflow = {"distribution": "uniform", "min": 1, "max": 2}
    with Study(workload, {"parameters": {"inflow": inflow}}) as study:
        quorra.open(study.cluster.dir).close()  # which imports xarray
        study.play(range(workload.counted))
        leader = psutil.Process(study.cluster.leader()["pid"])
        hosts = study.start_runs(rate=workload.runs_per_s, stop_after=2 * workload.seconds)
        figures: Figures = {}
        figures["first_open_s"], first = opening(study)
        for name, target in _REQUESTS.items():
            figures[name] = cost_of(study, leader, target, workload.requests)
            note(f"{name}: {figures[name]}")

        followers = [Follower(study) for _ in range(workload.viewers)]
        before = leader_cpu_s(leader)
        repeaters = [Repeater(random.uniform(0.09, 0.11), one.look) for one in followers]
        time.sleep(workload.seconds)
        for repeater in repeaters:
            repeater.stop()
        figures["leader_cores_with_viewers"] = (leader_cpu_s(leader) - before) / workload.seconds
        figures["second_open_s"], second = opening(study)

        study.wait_for(hosts)
        whole = study.api.json("/v1/snapshot")["manifest"]
        for manifest in first, second, *(one.manifest for one in followers):
            if len(manifest) < workload.counted or manifest != whole[: len(manifest)]:
                raise WrongAnswer("a reader's manifest is not the start of the study's")
        return figures | study.check()


if __name__ == "__main__":
    run_benchmark(
        measure,
        LongManifest(
            runs=101_000, concurrency=600, cells=256, steps=2, ranks=2, threads=1, checked_pairs=64
        ),
    )
