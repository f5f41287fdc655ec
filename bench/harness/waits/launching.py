"""`quorra run` of 20 trivial runs, and the gap between two attempts on one slot."""

import contextlib
import os
import shutil
import statistics
import time
from pathlib import Path
from typing import Iterator, Sequence

import xarray

from harness.waits.stopwatch import Stopwatch, Taken, call, disk_s, start_s
from harness.waits.studies import SMALL, TimedStudy, check_maps, new_study, times_in

_RUNS = 20
_AT_ONCE = 4
_INPUTS = {"": [100], "_5000_files": [4 << 10] * 5000, "_50_mb_file": [50 << 20]}  # their sizes
_PARTS = "", ".until_first_solver", ".after_last_solver", ".when_finished"


@contextlib.contextmanager
def _project(home: Path, solver: Path, at_once: int, inputs: Sequence[int]) -> Iterator[TimedStudy]:
    runs = {"count": _RUNS, "concurrency": at_once, "command": ["./solver", str(SMALL.cells)]}
    with new_study(home, SMALL, {"runs": runs | {"links": ["inputs"]}}) as study:
        shutil.copy(solver, study.home)
        for number, size in enumerate(inputs):
            folder = study.home / "inputs" / str(number // 100)
            folder.mkdir(parents=True, exist_ok=True)
            (folder / f"{number}.dat").write_bytes(os.urandom(size))
        yield study
        sent = {run: SMALL.values(run, SMALL.checked_cells) for run in range(_RUNS)}
        with xarray.open_dataset(study.dir / "maps.nc") as maps:
            check_maps(maps, SMALL, sent)


def _solvers_times(study: TimedStudy) -> list[list[float]]:
    return sorted(times_in(log.read_text()) for log in study.dir.glob("runs/*/*/solver.log"))


def _time_together(watch: Stopwatch, study: TimedStudy, spawn_s: float) -> None:
    began, whole = time.monotonic(), study.timed("run", study.study_file)
    times = _solvers_times(study)
    watch.record("run_20", whole, _RUNS / _AT_ONCE * spawn_s, "20 spawns, four at a time")
    watch.record("run_20.until_first_solver", Taken(times[0][0] - began), spawn_s, "a spawn")
    after = Taken(began + whole.s - max(one[-1] for one in times))
    floor_s = disk_s(study.home.parent, (study.dir / "maps.nc").stat().st_size)
    watch.record("run_20.after_last_solver", after, floor_s, "writing maps.nc's bytes")
    again = study.timed("run", study.study_file)
    watch.record("run_20.when_finished", again, start_s(), "quorra --version")


def _time_in_turn(watch: Stopwatch, study: TimedStudy, spawn_s: float, suffix: str) -> None:
    copy = study.home.with_name("copy")
    floor_s = call("cp", "-r", study.home, copy).s + spawn_s
    shutil.rmtree(copy)
    whole, times = study.timed("run", study.study_file), _solvers_times(study)
    gap = Taken(statistics.median(b[0] - a[-1] for a, b in zip(times, times[1:])))
    watch.record("launch_gap" + suffix, gap, floor_s, "cp -r of the project, and a spawn")
    watch.record("run_20_in_turn" + suffix, whole, _RUNS * floor_s, "20 such copies and spawns")


def time_launcher(watch: Stopwatch, home: Path, solver: Path) -> None:
    for _ in range(watch.repeats):
        if watch.wants(*("run_20" + part for part in _PARTS)):
            with _project(home, solver, _AT_ONCE, _INPUTS[""]) as study:
                _time_together(watch, study, call(solver).s)
        for suffix, inputs in _INPUTS.items():
            if watch.wants("launch_gap" + suffix, "run_20_in_turn" + suffix):
                with _project(home, solver, 1, inputs) as study:
                    _time_in_turn(watch, study, call(solver).s, suffix)
