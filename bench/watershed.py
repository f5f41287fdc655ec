"""A national flood study: weighted events on 400 million cells, with two peaks that keep their
values to within 1 cm. An ordinary event reaches half a percent of the cells, and one in a hundred
reaches a hundred times that. Solvers fail, and a server rank and then the leader are killed.

Before that, events of the mean size, 1%, are played on the domain and on a tenth of it,
to compare their cost. The whole study is --runs=20000 --concurrency=1000, whose
solvers need about 100 GB."""

import functools
import time
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray

import quorra
from harness import Figures, Study, Workload, run_benchmark
from harness.answers import check_manifest, field_name
from harness.workload import WrongAnswer
from support.hazard import level, percentile
from support.synthetic import Array, Ensemble

_FIELDS = ("m", "m/s")  # their units
_PERIODS = (10, 100, 1000)
_PERCENTILES = (50, 99, 99.9)
_ORDINARY_RUNS = range(50)  # the first large one is the next
_BYTES_OF_SOLVER = 16  # for each cell: its id and its value
_WINDOW = 1000  # cells on each side
_SPACING = 30
_LONGEST_EXPORT_S = 7200


@dataclass(frozen=True)
class Watershed(Workload):
    footprint: int = 2_000_000
    seconds: float = 10  # of each event
    faults: bool = True
    compare: bool = True
    whole_file: bool = False  # also writes maps.nc, which takes minutes

    @functools.cached_property
    def ensemble(self) -> Ensemble:
        return Ensemble(self.family, self.cells, self.steps, self.seed, footprint=self.footprint)

    def cells_of(self, run: int) -> int:
        rows, columns = self.ensemble.reach(run)
        return len(rows) * len(columns)

    @functools.cached_property
    def rates(self) -> Array:
        """Over three decades, and rarer for a larger event. They come to 200 events a year."""
        sizes = np.array([self.cells_of(run) for run in range(self.runs)])
        rates = 10 ** np.random.default_rng(self.seed).uniform(-3, 0, self.runs) / sizes
        return np.asarray(200 * rates / rates.sum())


def study_of(watershed: Watershed) -> Study:
    peak = {"outside": 0, "keep_values": True, "expected_range": [0, 10], "wet_share": 0.15}
    peak |= {"absolute_error": watershed.absolute_error, "low_is_worse": False}
    changes = {
        "percentiles": _PERCENTILES,
        "return_periods": _PERIODS,
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "mesh": {"shape": watershed.ensemble.shape[::-1], "spacing": [_SPACING] * 2},
        "fields": {field_name(i): peak | {"units": units} for i, units in enumerate(_FIELDS)},
    }
    study = Study(watershed, changes)
    np.savetxt(study.home / "rates.csv", watershed.rates, header="rate", comments="")
    return study


def cost_of_runs(watershed: Watershed) -> Figures:
    """One at a time, so that each has an epoch to itself, which costs the servers most."""
    with study_of(watershed) as study:
        before = study.meter.total()
        hosts = study.start_runs(_ORDINARY_RUNS, concurrency=1)
        runs = len(study.wait_for(hosts).counted)
        study.meter.sample()
        after, sent = study.meter.total(), study.rank_totals()["bytes_received"]
        middling = min(
            range(51, 100), key=lambda run: abs(watershed.cells_of(run) - watershed.footprint)
        )
        alone = study.start_runs(range(middling, middling + 1))
        study.wait_for(alone)
        own_bytes = _BYTES_OF_SOLVER * watershed.cells_of(middling)
        return {
            "solver_cpu_s": hosts.total("client_cpu_s") / runs,
            "solver_bytes": int(alone.total("peak_bytes") - own_bytes),
            "server_cpu_s": (after.cpu_s - before.cpu_s) / runs,
            "sent_bytes": sent / runs,
            "written_bytes": (after.written_bytes - before.written_bytes) / runs,
        }


def compare_domains(watershed: Watershed) -> Figures:
    watershed = replace(watershed, footprint=2 * watershed.footprint, runs=100)  # the mean of all
    whole = cost_of_runs(watershed)
    tenth = cost_of_runs(replace(watershed, cells=watershed.cells // 10))
    return {"mean_run": whole, "growth": {name: whole[name] / tenth[name] for name in whole}}


def check(watershed: Watershed, runs: Array, field: int, cells: Array, served: Array) -> int:
    """`served` is [statistic, cell]: percentiles, and then levels. Returns how many are wet."""
    values = watershed.ensemble.values(runs, cells, 0, field)
    rates = watershed.rates[runs]
    exact = np.array(
        [percentile(values, rates, p) for p in _PERCENTILES]
        + [level(values, rates, period) for period in _PERIODS]
    )
    wrong = ~(abs(served - exact) <= watershed.absolute_error) | ((served == 0) != (exact == 0))
    if wrong.any():
        cell = wrong.any(axis=0).argmax()
        raise WrongAnswer(
            f"{wrong.sum()} of {wrong.size} readings pass the stated error: cell {cells[cell]} has "
            f"{served[:, cell]}, and exactly {exact[:, cell]}"
        )
    return int(exact.any(axis=0).sum())


def check_maps(study: Study, watershed: Watershed, counted: list[int]) -> Figures:
    """Evenly spaced cells, which cover every shard."""
    stride = watershed.cells // watershed.checked_pairs | 1
    statistics = [f"p{p}" for p in _PERCENTILES] + [f"level:{period}" for period in _PERIODS]
    cells, wet = np.arange(0, watershed.cells, stride), 0
    for field in range(len(_FIELDS)):
        header, maps = study.api.maps(
            field_name(field),
            statistics=",".join(statistics),
            cells=f"0:{watershed.cells}:{stride}",
        )
        check_manifest(header["manifest"], counted)
        wet += check(watershed, np.array(counted), field, cells, maps[:, 0, 0])
    return {"checked_pairs": len(_FIELDS) * len(cells), "checked_wet_pairs": wet}


def read_window(study: Study, watershed: Watershed) -> Figures:
    """In the first event's corner: through Python, and then exported."""
    rows, columns = watershed.ensemble.reach(0)
    x, y = ((_SPACING * one.start, _SPACING * (one.start + _WINDOW)) for one in (columns, rows))
    began = time.monotonic()
    maps = quorra.window(quorra.open(study.cluster.dir), x, y)
    levels = maps.depth_level.values[:, 0]
    read = time.monotonic()
    bounds = f"--window={x[0]},{y[0]},{x[1]},{y[1]}"
    study.cluster.quorra("export", study.home / "window.nc", bounds, "--without-values")
    figures = {"window_read_s": read - began, "window_export_s": time.monotonic() - read}
    some = slice(None, None, maps.cell.size // watershed.checked_pairs | 1)
    with xarray.open_dataset(study.home / "window.nc") as exported:
        served = np.vstack([exported.depth.values[:, 0], levels])[:, some]
        check(watershed, maps.run.values, 0, exported.cell.values[some], served)
    return figures


def write_whole_file(study: Study, watershed: Watershed) -> Figures:
    began = time.monotonic()
    study.cluster.quorra("export", timeout=_LONGEST_EXPORT_S)
    figures = {"maps_file_s": time.monotonic() - began}
    study.cluster.down()
    maps = quorra.open(study.cluster.dir)
    maps = maps.isel(cell=slice(None, None, watershed.cells // watershed.checked_pairs | 1), step=0)
    served = np.vstack([maps.depth, maps.depth_level])
    check(watershed, maps.run.values, 0, maps.cell.values, served)
    return figures | {"maps_file_bytes": (study.cluster.dir / "maps.nc").stat().st_size}


def play(study: Study, watershed: Watershed) -> Figures:
    faults: dict[str, Any] = {"fault": "die", "fault_share": 0.02} if watershed.faults else {}
    rate = watershed.concurrency / watershed.seconds
    hosts = study.start_runs(rate=rate, seconds=watershed.seconds, max_attempts=100, **faults)
    if watershed.faults:
        for third in (1, 2):
            study.wait_for_acknowledged(third * watershed.runs // 3)
            study.meter.find_processes()
            study.cluster.kill("rank-1" if third == 1 else study.cluster.leader()["name"])
    attempts = study.wait_for(hosts)
    study.cluster.wait_until_healthy()
    study.meter.find_processes()
    study.wait_for_checkpoints()
    counted, server = [attempt["run"] for attempt in attempts.counted], study.meter.total()
    values = len(_FIELDS) * sum(map(watershed.cells_of, counted))
    return {
        **attempts.figures(),
        "wall_s": attempts.ended - attempts.began,
        "values_per_server_cpu_s": values / server.cpu_s,
        "disk_bytes_per_copy": study.meter.disk_peak_bytes // watershed.replicas,
        "written_bytes_per_copy": server.written_bytes // watershed.replicas,
        **check_maps(study, watershed, counted),
    }


def measure(watershed: Watershed) -> Figures:
    figures = compare_domains(watershed) if watershed.compare else {}
    began = time.monotonic()
    with study_of(watershed) as study:
        figures["start_s"] = time.monotonic() - began
        figures |= play(study, watershed)
        figures |= read_window(study, watershed)
        if watershed.whole_file:
            figures |= write_whole_file(study, watershed)
        study.meter.stop()
        figures["server_bytes_per_copy"] = study.meter.total().peak_bytes // watershed.replicas
    return figures


if __name__ == "__main__":
    shape: dict[str, Any] = {"runs": 1000, "cells": 400_000_000, "steps": 1, "ranks": 2}
    run_benchmark(
        measure, Watershed(**shape, concurrency=50, family="streams", absolute_error=0.01)
    )
