"""A flood's peak, which is mostly dry and keeps its values: its disk, and its exact maps' speed."""

import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Callable

import numpy as np

import quorra
from harness import Figures, run_benchmark
from harness.attempts import percentile
from harness.study import Study
from harness.workload import Workload, WrongAnswer
from support.hazard import level
from support.synthetic import Array

_COLUMNS = 1000
_PERCENTILES = (1, 5, 50, 95, 99)
_PERIODS = (3, 10, 100, 1000, 10_000)
_TIMED_ROUNDS = 6  # of the last runs, with and without a reader in turn
_TIMED_RUNS = 50


@dataclass(frozen=True)
class Flood(Workload):
    valley: float = 0.1  # the share of the cells that the largest flood wets


def _depths(flood: Flood, runs: Array, heights: Array) -> Array:
    """As [run][cell]."""
    levels = np.random.default_rng(flood.seed).random(flood.runs, "f4") ** 1.3
    return np.maximum(levels[runs, None] - heights, 0)


def _rates(flood: Flood) -> Array:
    """Over six decades, with the deepest floods the rarest."""
    levels = _depths(flood, np.arange(flood.runs), np.zeros(1, "f4"))[:, 0]
    rates = 10 ** (-6 * levels.astype(float))
    return rates / rates.sum()


def _give_rates(study: Study, flood: Flood) -> None:
    np.savetxt(study.home / "rates.csv", _rates(flood), header="rate")
    weights = {"table": "rates.csv", "columns": ["rate"]}
    study.cluster.revise({"return_periods": list(_PERIODS), "weights": weights})
    study.cluster.quorra("reweight", study.cluster.study_file)


def _heights(flood: Flood) -> Array:
    """Of a winding valley with rough sides, which rise to 1."""
    row, column = np.divmod(np.arange(flood.cells), _COLUMNS)
    across = np.abs(column / _COLUMNS - 0.5 - 0.3 * np.sin(row / 90)) / (flood.valley / 2)
    return (across + np.random.default_rng(flood.seed).normal(0, 0.02, flood.cells)).astype("f4")


def _play(study: Study, flood: Flood, runs: range) -> list[float]:
    """Returns how long each waited for its acknowledgment."""
    heights, cells = _heights(flood), np.arange(flood.cells)

    def one(run: int) -> float:
        with quorra.attach(cells, dir=study.cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, _depths(flood, np.array([run]), heights)[0])
            sent = time.monotonic()
        return time.monotonic() - sent

    with ThreadPoolExecutor(flood.concurrency) as pool:
        return list(pool.map(one, runs))


def _play_with_a_reader(study: Study, flood: Flood, runs: range) -> list[float]:
    ended = threading.Event()

    def read() -> None:
        while not ended.is_set():
            study.api.maps(statistics=f"p{np.random.uniform(50, 99):.5f}", planes="estimate")

    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read)
        try:
            return _play(study, flood, runs)
        finally:
            ended.set()
            reading.result()


def _empty_the_cache(study: Study) -> None:
    for path in [*study.home.rglob("*.archive"), *study.home.rglob("*.log")]:
        with suppress(FileNotFoundError), path.open("rb") as file:  # logs are being removed
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _time_reads(study: Study, heights: Array, wet_values: int, weighted: bool) -> Figures:
    """Each three times, with other questions, since a coordinator remembers its answers."""
    figures: Figures = {}

    def rank_cpu_s() -> float:
        study.meter.sample()
        return float(sum(usage.cpu_s for usage in study.meter.usages("rank")))

    for trial, cell in enumerate(np.argsort(heights)[:6]):
        cache = "cold" if trial < 3 else "warm"
        statistics = ",".join(f"p{p + trial / 10}" for p in _PERCENTILES)
        levels = ",".join(f"level:{period + trial / 10}" for period in _PERIODS)
        plain: list[tuple[str, Callable[[str], Any], str]] = [
            ("cell", study.api.framed, f"/v1/values/depth?cells={cell}:{cell + 1}"),
            ("map", study.api.framed, f"/v1/maps/depth?statistics={statistics}&planes=estimate"),
        ]
        of_rates: list[tuple[str, Callable[[str], Any], str]] = [
            ("curve", study.api.json, f"/v1/hazard/depth?cell={cell}"),
            ("levels", study.api.framed, f"/v1/maps/depth?statistics={levels}"),
        ]
        for name, read, target in of_rates if weighted else plain:
            if cache == "cold":
                _empty_the_cache(study)
            cpu_s, began = rank_cpu_s(), time.monotonic()
            read(target)
            figures.setdefault(f"{cache}_{name}_s", []).append(time.monotonic() - began)
        each = (rank_cpu_s() - cpu_s) * 1e9 / wet_values
        figures.setdefault(f"{cache}_{name}_cpu_ns_per_wet_value", []).append(each)
    return figures


def _check(study: Study, flood: Flood, heights: Array) -> None:
    stride = flood.cells // flood.checked_pairs | 1
    ordered = np.sort(_depths(flood, np.arange(flood.runs), heights[::stride]), axis=0)
    right = ordered[[-(-p * flood.runs // 100) - 1 for p in _PERCENTILES]]
    if not np.array_equal(study.api.maps(planes="estimate")[1][:, 0, 0, ::stride], right):
        raise WrongAnswer("a map is not exact")


def _check_levels(study: Study, flood: Flood, heights: Array) -> None:
    stride = flood.cells // flood.checked_pairs | 1
    right = level(_depths(flood, np.arange(flood.runs), heights[::stride]), _rates(flood), 100)
    if not np.array_equal(study.api.maps(statistics="level:100")[1][0, 0, 0, ::stride], right):
        raise WrongAnswer("a return level is not exact")


def _wet_values(flood: Flood, runs: Array, heights: Array) -> int:
    return int(np.searchsorted(np.sort(heights), _depths(flood, runs, np.zeros(1, "f4"))).sum())


def _bytes_per_wet_value(study: Study, flood: Flood, heights: Array) -> float:
    """Of the archives, whose headers say which runs they have."""
    manifest = np.array(study.api.json("/v1/snapshot")["manifest"])
    width = -(-flood.cells // (16 * study.plan()["shards"])) * 16  # a shard is whole tiles
    stored = wet = 0
    for path in study.home.rglob("*.archive"):
        contents, offset = path.read_bytes(), 0
        while offset < len(contents):
            shard, end, runs, table, payload = struct.unpack_from("<4xI12xIIIQ", contents, offset)
            wet += _wet_values(flood, manifest[end - runs : end], heights[shard * width :][:width])
            offset += 56 + table + payload
        stored += offset
    return stored / wet


def measure(flood: Flood) -> Figures:
    heights = _heights(flood)
    wet_values = _wet_values(flood, np.arange(flood.runs), heights)
    with Study(flood, {"fields": {"depth": {"keep_values": True}}}) as study:
        first = flood.runs - _TIMED_ROUNDS * _TIMED_RUNS
        _play(study, flood, range(first))
        waits: dict[str, list[float]] = {"alone": [], "with_a_reader": []}
        for turn, start in enumerate(range(first, flood.runs, _TIMED_RUNS)):
            name, play = ("with_a_reader", _play_with_a_reader) if turn % 2 else ("alone", _play)
            waits[name] += play(study, flood, range(start, start + _TIMED_RUNS))
        figures = _time_reads(study, heights, wet_values, weighted=False)
        figures["bytes_per_wet_value"] = _bytes_per_wet_value(study, flood, heights)
        _check(study, flood, heights)
        _give_rates(study, flood)
        figures |= _time_reads(study, heights, wet_values, weighted=True)
        _check_levels(study, flood, heights)
    for name, seconds in waits.items():
        figures |= {f"ack_p{p}_s_{name}": percentile(seconds, p) for p in (50, 99)}
    return {"wet_share": wet_values / flood.cells / flood.runs, **figures}


if __name__ == "__main__":
    run_benchmark(measure, Flood(runs=2000, cells=1_000_000, steps=1, ranks=2, concurrency=4))
