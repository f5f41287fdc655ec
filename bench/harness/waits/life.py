"""A study from its plan to its resumption."""

import shutil
import sys
import time
from pathlib import Path

import numpy as np
import xarray

from harness.waits.inputs import FEEDS, time_feeds
from harness.waits.results import EXPORTS, read_parts, reads, time_exports, time_reads
from harness.waits.stopwatch import Stopwatch, Taken, call, disk_s, start_s
from harness.waits.studies import SOLVERS, Shape, TimedStudy, check_maps, new_study, times_in
from support.cluster import QUORRA, to_toml

_RUNS = 40  # which are counted before anything is read
_LOCKGATE = {
    "name": "lockgate",
    "cells": 8_000_000,
    "steps": 120,
    "fields": {"depth": {"units": "m"}},
    "runs": {"count": 4000, "concurrency": 300},
    "server": {"ranks": 48},
}
_ERRORS: dict[str, dict[str, float]] = {
    "default": {},
    "error_2": {"error": 2},
    "error_0.25": {"error": 0.25},
}
_WAITS = (
    *("plan", "up", "attach_c", "finish_c", "start_and_attach_python", *FEEDS, "status"),
    *(*EXPORTS, *reads("live"), "down", "resume", "status_stopped", "stopped_first_open"),
    *reads("stopped"),
)
_TWO_STARTS = "starting the program twice in turn"


def time_plans(watch: Stopwatch, home: Path) -> None:
    version, nothing = (lambda: call(QUORRA, "--version")), (lambda: call("true").s)
    watch.compare("version", version, nothing, "an empty program")
    for name, error in _ERRORS.items():
        (file := home / "lockgate.toml").write_text(to_toml(_LOCKGATE | error))
        watch.beside_a_start(f"plan_lockgate_{name}", lambda: call(QUORRA, "plan", file))


def _time_start(watch: Stopwatch, study: TimedStudy) -> None:
    def anew() -> Taken:
        study.close()
        shutil.rmtree(study.dir, ignore_errors=True)
        return study.timed("up", study.study_file)

    name = study.shape.name
    watch.beside_a_start(f"{name}.plan", lambda: call(QUORRA, "plan", study.study_file))
    watch.compare(f"{name}.up", anew, lambda: 2 * start_s(), _TWO_STARTS)
    study.up()


def _time_solvers(watch: Stopwatch, study: TimedStudy, solver: Path) -> None:
    shape = study.shape
    times = [study.solve(solver) for _ in range(_RUNS)]
    attach_s, _, finish_s, detach_s = np.median(np.diff(times), axis=0)
    syncs_s = disk_s(study.home, 4096) + disk_s(study.home, 4096)
    watch.record(f"{shape.name}.attach_c", Taken(attach_s), syncs_s, "two small synced writes")
    watch.record(
        f"{shape.name}.finish_c",
        Taken(finish_s + detach_s),
        disk_s(study.home, 8 * shape.cells * shape.steps) + syncs_s,
        "syncing two copies of the run, as the first 32 need, and two small writes",
    )

    def attach_in_python() -> Taken:
        began, eights = time.monotonic(), np.full_like(study.sent[0], 8)
        said = study.play(eights, sys.executable, SOLVERS / "waiting.py", shape.cells).output
        return Taken(times_in(said)[0] - began)

    watch.compare(
        f"{shape.name}.start_and_attach_python",
        attach_in_python,
        lambda: call(sys.executable, "-c", "import numpy").s,
        "importing NumPy",
    )


def _time_stops(watch: Stopwatch, study: TimedStudy) -> None:
    down, resume = f"{study.shape.name}.down", f"{study.shape.name}.resume"
    for _ in range(watch.repeats * watch.wants(down, resume)):
        watch.record(down, study.timed("down"), start_s(), "quorra --version")
        watch.record(resume, study.timed("up", study.study_file), 2 * start_s(), _TWO_STARTS)
    study.down()


def _time_stopped(watch: Stopwatch, study: TimedStudy, whole: Path) -> None:
    def open_first() -> Taken:
        (study.dir / "maps.nc").unlink(missing_ok=True)
        return Taken(read_parts(study, "quorra", study.dir)["open"][0])

    def floor_s() -> float:
        opening_s = read_parts(study, "xarray", whole)["open"][0]
        return opening_s + disk_s(study.home, whole.stat().st_size)

    name = study.shape.name
    watch.beside_a_start(f"{name}.status_stopped", lambda: study.timed("status", check=False))
    watch.compare(
        f"{name}.stopped_first_open", open_first, floor_s, "writing maps.nc's bytes, and opening it"
    )
    if watch.wants(*(f"{name}.{wait}" for wait in reads("stopped"))):
        study.quorra("export")
        time_reads(watch, study, "stopped", whole)


def time_study(watch: Stopwatch, home: Path, solver: Path, shape: Shape) -> None:
    if not watch.wants(*(f"{shape.name}.{wait}" for wait in _WAITS)):
        return
    with new_study(home, shape, {"runs": {"count": 1000, "concurrency": 8}}) as study:
        _time_start(watch, study)
        _time_solvers(watch, study, solver)
        time_feeds(watch, study)
        watch.beside_a_start(f"{shape.name}.status", lambda: study.timed("status"))
        study.quorra("export", whole := study.home / "checked.nc")
        with xarray.open_dataset(whole) as maps:
            check_maps(maps, shape, study.sent)
        time_exports(watch, study, whole)
        time_reads(watch, study, "live", whole)
        _time_stops(watch, study)
        _time_stopped(watch, study, whole)
