"""docs/guide/long-runs.md: a run that takes several jobs never counts for only some of them."""

import sys
from pathlib import Path
from typing import Any, Callable

import numpy as np
import pytest
import xarray

import quorra
from quorra.feed.sharing import birth_of
from support.cluster import Cluster, MakeCluster
from support.launched import attempts_started

CELLS = 20
STUDY: dict[str, Any] = {
    "cells": CELLS,
    "steps": 12,
    "time": {"step": 1},
    "fields": {"depth": {"after_end": 0}, "peak": {"from": "depth", "derive": "peak"}},
    "runs": {"count": 1, "max_attempts": 1, "continue_codes": [75]},
}
STORM = [0, 1, 9, 3, 2, 2, 1, 1]
PRELUDE = f"""
import os, pathlib, signal, sys, time
import numpy as np
import quorra
storm = np.outer({STORM}, np.ones({CELLS}))
def attach():
    run = quorra.attach(np.arange({CELLS}))
    run.ends_at("depth", len(storm) - 1)
    return run
folder = pathlib.Path(os.environ["QUORRA_RESTART_DIR"])
own = folder / "checkpoint"
def write(name, times, rows):
    import netCDF4
    with netCDF4.Dataset(folder / name, "w") as file:
        file.createDimension("time", None), file.createDimension("cell", {CELLS})
        file.createVariable("time", "f8", "time")[:] = times
        file["time"].units = "s"
        file.createVariable("depth", "f4", ("time", "cell"))[:] = rows
"""
FEED = ["quorra", "feed", "--field=depth={restart_dir}/out*.nc", "--ended=done", "--"]
Attach = Callable[..., quorra.Run]


def study_of(make_cluster: MakeCluster, script: str, *before: str, **runs: Any) -> Cluster:
    cluster = make_cluster(STUDY)
    (cluster.home / "solver.py").write_text(PRELUDE + script)
    cluster.revise({"runs": {"command": [*before, sys.executable, "{home}/solver.py"], **runs}})
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    return cluster


def assert_the_storm_is_whole(cluster: Cluster) -> None:
    maps = xarray.load_dataset(cluster.dir / "maps.nc", decode_timedelta=False)
    assert list(maps["depth_max"].values[:, 0]) == STORM + [0] * 4


@pytest.fixture
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "restart").mkdir()
    monkeypatch.setenv("QUORRA_RESTART_DIR", str(tmp_path / "restart"))
    return tmp_path / "restart"


def by_hand(make_cluster: MakeCluster, **fields: Any) -> Attach:
    study = STUDY | {"fields": STUDY["fields"] | fields, "runs": {"max_attempts": 9}}
    cluster = make_cluster(study).up()
    return lambda: quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0)


def send_at(run: quorra.Run, *times: int) -> None:
    for time in times:
        run.send_at("depth", time, np.full(CELLS, STORM[time]))


def test_a_field_that_is_sent_after_the_loop_does_not_hide_a_pause(
    make_cluster: MakeCluster, folder: Path
) -> None:
    attach = by_hand(make_cluster, bed={"steps": 1})
    with pytest.raises(quorra.BadInput, match="may have been cut short"), attach() as run:
        send_at(run, 0, 1)
        run.save(1)
        run.send("bed", 0, np.ones(CELLS))


@pytest.mark.parametrize("below", ["", "quorra"])
def test_a_pause_that_ends_in_finish_is_a_continuation(
    make_cluster: MakeCluster, below: str
) -> None:
    """The storm's end falls on a save too, and needs no further job."""
    script = f"""
with attach() as run:
    for step in range(run.resume(folder=folder / "{below}") or 0, len(storm)):
        run.send("depth", step, storm[step])
        if step % 4 == 3:
            run.save(step + 1)
            if "{below}":
                own.write_text(str(step))
            break
"""
    (cluster := study_of(make_cluster, script)).run()
    assert_the_storm_is_whole(cluster)
    assert len(attempts_started(cluster)) == 2


def test_a_last_output_after_the_save_does_not_hide_a_pause(make_cluster: MakeCluster) -> None:
    script = """
with attach() as run:
    for step in range(first := run.resume() or 0, len(storm)):
        if time_is_short := step == first + 5:
            run.save(step)
        run.send("depth", step, storm[step])
        if time_is_short:
            break
sys.exit(75 * time_is_short)
"""
    (cluster := study_of(make_cluster, script)).run()
    assert_the_storm_is_whole(cluster)


FINISHES_AND_ASKS = "with attach() as run: run.send('depth', 0, storm[0])\nsys.exit(75)"


def test_a_run_that_finishes_and_then_asks_to_be_continued_does_not_count(
    make_cluster: MakeCluster,
) -> None:
    result = study_of(make_cluster, FINISHES_AND_ASKS).run(check=False)
    assert "0 of 1 runs counted" in result.stdout + result.stderr


def test_one_that_does_so_long_after_its_last_save_goes_on_from_there(
    make_cluster: MakeCluster,
) -> None:
    script = """
with attach() as run:
    for step in range(first := run.resume() or 0, len(storm)):
        run.send("depth", step, storm[step])
        if step == first + 2:
            run.save(step + 1)
        if time_is_short := step == first + 5:
            break
sys.exit(75 * time_is_short)
"""
    (cluster := study_of(make_cluster, script)).run()
    assert_the_storm_is_whole(cluster)


def test_a_run_that_was_saved_at_its_end_needs_only_to_finish(make_cluster: MakeCluster) -> None:
    script = """
with attach() as run:
    if run.resume() is None:
        for step, depth in enumerate(storm):
            run.send("depth", step, depth)
        run.save(1), sys.exit(75)
    run.ends_at("depth", len(storm) - 1)
"""
    (cluster := study_of(make_cluster, script)).run()
    assert_the_storm_is_whole(cluster)


def test_a_solver_that_finishes_and_then_asks_to_be_continued_stops_the_study(
    make_cluster: MakeCluster,
) -> None:
    """It has given a false end, which nothing could show before its exit."""
    script = FINISHES_AND_ASKS.replace("run.send", "run.ends_at('depth', 0); run.send")
    cluster = study_of(make_cluster, script, count=5, concurrency=1, overlap=False)
    result = cluster.run(check=False)
    assert result.returncode != 0
    assert "and then asked to be continued" in result.stdout + result.stderr
    assert len(attempts_started(cluster)) == 1


def test_and_no_later_report_forgets_that_run(make_cluster: MakeCluster) -> None:
    script = FINISHES_AND_ASKS.replace("run.send", "run.ends_at('depth', 0); run.send")
    (cluster := study_of(make_cluster, script)).run(check=False)
    assert "Run 0 counted, but then asked to be continued" in cluster.run().stdout


@pytest.mark.parametrize("times", [(0, 4), (0, 1)], ids=["jumps", "its_clock_begins_anew"])
def test_a_solver_that_does_not_resume_must_repeat_what_it_sent(
    make_cluster: MakeCluster, folder: Path, times: tuple[int, int]
) -> None:
    attach = by_hand(make_cluster)
    send_at(run := attach(), 0, 1, 2, 3)
    (folder / "checkpoint").touch()
    run.abandon("out of time")
    with pytest.raises(quorra.BadInput, match="an earlier attempt"), attach() as run:
        for time, depth in zip(times, (STORM[0], STORM[4])):
            run.send_at("depth", time, np.full(CELLS, depth))
    with attach() as run:
        run.ends_at("depth", 7)
        send_at(run, *range(8))


def test_but_one_with_no_checkpoint_may_differ(make_cluster: MakeCluster, folder: Path) -> None:
    attach = by_hand(make_cluster)
    send_at(run := attach(), 0, 1, 2, 3)
    run.abandon("it crashed")
    with attach() as run:
        (folder / "checkpoint").touch()
        run.ends_at("depth", 6)
        send_at(run, 0, 2, 4, 6)
    assert run.epoch


def test_a_solver_cannot_go_on_from_a_later_checkpoint_than_the_one_resumed(
    make_cluster: MakeCluster, folder: Path
) -> None:
    """It was killed between its own second checkpoint and the save."""
    attach = by_hand(make_cluster)
    send_at(run := attach(), 0, 1)
    run.save(1)
    send_at(run, 2, 3)
    run.abandon("killed")
    with pytest.raises(quorra.BadInput, match="an earlier attempt"), attach() as run:
        run.resume()
        send_at(run, 4)
    with attach() as run:
        run.resume()
        run.ends_at("depth", 2.4)
        run.send_at("depth", 2.4, np.ones(CELLS))  # its time steps need not be the same


def test_a_fresh_folder_does_not_clear_a_solver_whose_checkpoint_is_elsewhere(
    make_cluster: MakeCluster,
) -> None:
    script = """
own = folder.parent / "elsewhere"
with attach() as run:
    for step in range(4, 8) if own.exists() else range(4):
        run.send_at("depth", step, storm[step])
    own.exists() or own.touch() or (folder / "log").touch() or sys.exit(75)
"""
    cluster = study_of(make_cluster, script, max_attempts=2)
    cluster.revise({"fields": STUDY["fields"] | {"depth": {"after_end": 0, "keep": False}}})
    assert cluster.run(check=False).returncode != 0
    assert "an earlier attempt" in (cluster.dir / "runs/0/3/solver.log").read_text()


def test_a_run_that_was_stuck_when_it_failed_is_tried_afresh(make_cluster: MakeCluster) -> None:
    script = """
with attach() as run:
    for step in range(run.resume() or 0, len(storm)):
        run.send("depth", step, storm[step] + (DIVERGES and [0, 5, 1e30, np.nan][step]))
        step == 2 and (run.save(3), sys.exit(75))
"""
    cluster = study_of(make_cluster, script.replace("DIVERGES", "True"))
    assert cluster.run(check=False).returncode != 0
    (cluster.home / "solver.py").write_text(PRELUDE + script.replace("DIVERGES", "False"))
    cluster.run()
    assert_the_storm_is_whole(cluster)


def test_a_fed_solver_that_writes_over_its_earlier_output_never_counts(
    make_cluster: MakeCluster,
) -> None:
    script = """
write("out.nc", range(4), storm[4:] if own.exists() else storm[:4])
own.exists() or own.touch() or sys.exit(75)
open("done", "w")
"""
    result = study_of(make_cluster, script, *FEED).run(check=False)
    assert result.returncode != 0
    assert "no longer begins as" in result.stdout + result.stderr


def test_a_trials_output_that_is_copied_to_the_restart_folder_is_not_fed(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """As by `cp -a` of a whole case, before a solver that fails and exits with 0."""
    if not birth_of(tmp_path):
        pytest.skip("this file system does not say when a folder was made")
    script = 'write("out.nc", range(12), 1); os.utime(folder / "out.nc", (1e9, 1e9))'
    result = study_of(make_cluster, script, *FEED).run(check=False)
    assert "is left from a trial" in result.stdout + result.stderr


def test_a_fed_solver_may_repeat_the_frames_since_its_checkpoint(make_cluster: MakeCluster) -> None:
    script = """
own.exists() or (write("out1.nc", range(5), storm[:5]), own.touch(), sys.exit(75))
write("out2.nc", range(3, 8), storm[3:])
open("done", "w")
"""
    (cluster := study_of(make_cluster, script, *FEED)).run()
    assert_the_storm_is_whole(cluster)


def test_a_fed_solver_has_all_the_time_that_its_scheduler_gives_for_a_checkpoint(
    make_cluster: MakeCluster, folder: Path
) -> None:
    script = """
signal.signal(signal.SIGTERM, lambda *_: (time.sleep(2.5), own.touch(), sys.exit(75)))
os.kill(os.getppid(), signal.SIGTERM)
time.sleep(600)
"""
    cluster = make_cluster(STUDY | {"runs": {}}).up()
    cluster.environment |= {"QUORRA_RESTART_DIR": str(folder), "QUORRA_RUN": "0"}
    cluster.environment["QUORRA_DIR"] = str(cluster.dir)
    solver = sys.executable, "-c", PRELUDE + script
    cluster.quorra("feed", f"--field=depth={folder}/out.nc", "--", *solver, check=False)
    assert (folder / "checkpoint").exists()


@pytest.mark.parametrize("times", [(4, 5), (0, 4)], ids=["after_a_bed", "after_its_initial_state"])
def test_what_is_sent_first_does_not_hide_a_checkpoint_that_is_elsewhere(
    make_cluster: MakeCluster, folder: Path, times: tuple[int, int]
) -> None:
    attach = by_hand(make_cluster, bed={"steps": 1})
    (run := attach()).send("bed", 0, np.ones(CELLS))
    send_at(run, 0, 1, 2, 3)
    run.abandon("out of time")
    with pytest.raises(quorra.BadInput, match="an earlier attempt"), attach() as run:
        run.send("bed", 0, np.ones(CELLS))
        send_at(run, *times)


def test_a_job_of_one_send_must_resume_too(make_cluster: MakeCluster, folder: Path) -> None:
    attach = by_hand(make_cluster, depth={"keep": False})
    send_at(run := attach(), 2)
    run.abandon("to be continued, from a checkpoint that it keeps elsewhere")
    with pytest.raises(quorra.BadInput, match="an earlier attempt"), attach() as run:
        run.send_at("depth", 11, np.ones(CELLS))


@pytest.mark.parametrize("depth", [{"after_end": 0}, {}], ids=["of_any_length", "whole"])
def test_two_stops_at_the_same_step_are_not_bad_data(
    make_cluster: MakeCluster, depth: dict[str, int]
) -> None:
    script = """
with quorra.attach(np.arange(20)) as run:
    for step in range(run.steps if run.attempt > 2 else 3):
        run.send("depth", step, storm[1])
"""
    runs = {"count": 1, "max_attempts": 3, "command": [sys.executable, "solver.py"]}
    cluster = make_cluster(STUDY | {"fields": {"depth": depth}, "runs": STUDY["runs"] | runs})
    (cluster.home / "solver.py").write_text(PRELUDE + script)
    assert "1 of 1 runs counted" in cluster.run().stdout
