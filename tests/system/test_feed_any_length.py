"""Short runs, a file's own times and arithmetic, through `quorra feed`."""

from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster
from support.given_values import counted_runs
from support.solvers import attempts_at
from system.test_feed_mistakes import feed, folder_of

STUDY: dict[str, Any] = {
    "cells": 3,
    "steps": 5,
    "time": {"step": 1, "units": "min"},
    "fields": {
        "depth": {"after_end": 0, "missing": -1, "keep_values": True, "units": "m"},
        "peak": {"derive": "peak", "from": "depth", "keep_values": True},
    },
    "runs": {"count": 20},
}
DEPTH = "--field=depth=out.nc:=max(-'bed level' + stage, 0)"
SOLVER = "cp made.nc out.nc; echo CORRECT END > log"


def write(cluster: Cluster, run: int, seconds: list[float], units: str = "m") -> None:
    """The depth is the time in the first cell. The second is dry, and the third has no value."""
    with netCDF4.Dataset(folder_of(cluster, run) / "made.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("cell", 3)
        file.createVariable("time", "f8", ["time"])[:] = seconds
        file.createVariable("bed level", "f4", ["cell"])[:] = [10, 20, 30]
        stage = file.createVariable("stage", "f4", ["time", "cell"], fill_value=-9999)
        stage[:] = [[10 + time, 19, -9999] for time in seconds]
        file["time"].units, stage.units = "seconds", units


def test_short_runs_count_by_step_or_at_their_own_times(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY).up()
    for run, (seconds, field) in enumerate(
        [([0, 60, 120], DEPTH), ([0], DEPTH), ([*range(0, 176, 25)], DEPTH + "@times")]
    ):
        write(cluster, run, [*seconds])
        done = feed(cluster, run, field, "--ended=log:CORRECT END", "--", "sh", "-c", SOLVER)
        assert done.returncode == 0, done.stderr
        shown = feed(cluster, run, field, "--ended=log", "--preview").stdout
        assert "would send this run" in shown and f"{seconds[-1]} seconds" in shown
    maps = quorra.open(cluster.dir)
    depths = maps.depth_values.values
    assert depths[:, :, 0].tolist() == [[0, 60, 120, 0, 0], [0] * 5, [0, 60, 120, 0, 0]]
    assert depths[0, :, 2].tolist() == [-1, -1, -1, 0, 0] and not depths[:, :, 1].any()
    assert maps.peak_values.values[:, 0].tolist() == [120, 0, 175]


def test_a_crash_is_not_taken_for_a_short_run(make_cluster: MakeCluster) -> None:
    cluster, ended = make_cluster(STUDY).up(), "--ended=log:CORRECT END"
    for run, (options, script, words) in enumerate(
        [
            ([DEPTH], SOLVER, "To tell a short run from a crash"),
            ([DEPTH + "@times"], SOLVER, "To tell a short run from a crash"),
            ([DEPTH, ended], "cp made.nc out.nc; echo STOP > log", 'does not say "CORRECT END"'),
            ([DEPTH, ended], "cp made.nc out.nc", "log cannot be read"),
            ([DEPTH, ended], SOLVER + "; exit 3", "exited with code 3"),
            ([DEPTH, "--ended=made.nc"], SOLVER, "before it has begun"),
            ([DEPTH, "--ended=../run0/log"], SOLVER, "outside the run's work directory"),
            ([DEPTH + "@1:", ended], SOLVER, "must begin with the study"),
            ([DEPTH + " +", ended], SOLVER, "cannot be read to its end"),
            (["--field=depth=out.nc:=1", ended], SOLVER, "names no array"),
        ]
    ):
        write(cluster, run, [0, 60, 120])
        assert words in feed(cluster, run, *options, "--", "sh", "-c", script).stderr
    write(cluster, 19, [0, 60], units="ft")
    assert "is in ft" in feed(cluster, 19, DEPTH, ended, "--", "sh", "-c", SOLVER).stderr
    assert not counted_runs(cluster)


def test_a_short_run_that_lacks_a_middle_file_is_refused(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY).up()
    for run, numbers in enumerate(["0 1 2", "0.0 0.52 1.01", "0 1 3", "0.0 1.0 1.5", "00 20 30"]):
        for name in [*(f"out-{number}.h5" for number in numbers.split()), "log"]:
            with h5py.File(folder_of(cluster, run) / name, "w") as file:
                file["depth"] = np.ones(3)
        done = feed(cluster, run, "--field=depth=out-*.h5", "--ended=log")
        assert ("one may be missing between" in done.stderr) == (run > 1), done.stderr
    assert counted_runs(cluster) == [0, 1]


def test_arithmetic_hides_no_divergence(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY | {"steps": 1, "fields": {"depth": {}}}).up()
    for run, value in enumerate([1, np.nan, np.inf]):
        with h5py.File(folder_of(cluster, run) / "out.h5", "w") as file:
            file["h"] = [0.0, 1.0, value]
        feed(cluster, run, "--field=depth=out.h5:=where(h > 0.01, min(h, 9), 0)")
    assert counted_runs(cluster) == [0]


def test_a_trials_log_does_not_vouch_for_a_run(make_cluster: MakeCluster) -> None:
    script = (
        "cp {home}/run0/made.nc out.nc; touch -d yesterday log; test {run} = 1 || touch log; "
        f'{QUORRA} feed "{DEPTH}" --ended log'
    )
    runs = {"count": 2, "max_attempts": 1, "stop_early": False, "command": ["sh", "-c", script]}
    cluster = make_cluster(STUDY | {"runs": runs})
    write(cluster, 0, [0, 60])
    cluster.run(check=False)
    assert counted_runs(cluster.up()) == [0]
    assert "log is from before this attempt" in attempts_at(cluster, 1)[0]["reason"]


@pytest.mark.parametrize(
    "order, steps, counts",
    [
        ("kill -TERM 0", 2, False),
        ("kill -USR1 0; sleep 1", 2, False),
        ("kill -STOP $QUORRA_WATCHER; kill -USR1 0", 2, False),  # a watcher that is slow
        ("kill -USR1 0", 5, True),
        ("kill -WINCH 0", 2, True),
    ],
)
def test_a_script_that_traps_the_jobs_signal_feeds_no_cut_run(
    make_cluster: MakeCluster, order: str, steps: int, counts: bool
) -> None:
    script = f"trap : TERM USR1; cp {{home}}/run0/made.nc out.nc; {order}; echo END >log; "
    script += f'{QUORRA} feed "{DEPTH}" --ended log:END; kill -CONT 0'
    runs = {"count": 1, "max_attempts": 1, "command": ["sh", "-c", script]}
    write(cluster := make_cluster(STUDY | {"runs": runs}), 0, [*range(0, 60 * steps, 60)])
    cluster.run(check=False)
    assert bool(counted_runs(cluster.up())) == counts
    assert counts or "signal to stop" in (cluster.dir / "runs/0/1/solver.log").read_text()
