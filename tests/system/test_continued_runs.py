"""docs/guide/long-runs.md: runs that outlast a job."""

import os
import sys
from pathlib import Path
from typing import Any, Callable

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import Argument, Cluster, MakeCluster
from support.launched import attempts_started
from support.preload import preload
from support.slurm import Slurm
from support.solvers import MPI_ENVIRONMENT, SOLVERS, compile_solver
from system.solvers import file_writer

PYTHON = [sys.executable, str(SOLVERS / "continued.py")]
STUDY: dict[str, Any] = {
    "steps": 12,
    "time": {"step": 1},
    "fields": {
        "depth": {},
        "peak": {"from": "depth", "derive": "peak"},
        "wet": {"from": "depth", "derive": "time_above", "above": 0},
    },
    "runs": {"count": 2, "max_attempts": 1, "continue_codes": [75]},
}


def study_of(make_cluster: MakeCluster, *command: Argument, **runs: Any) -> Cluster:
    cluster = make_cluster(STUDY)
    cluster.revise({"runs": {"command": list(map(str, command)), **runs}})
    cluster.environment |= MPI_ENVIRONMENT | {"OPENBLAS_NUM_THREADS": "1"}
    return cluster


def assert_both_runs_are_whole(cluster: Cluster, jobs: int) -> None:
    step, cell = np.indices((12, cluster.study["cells"]))
    depth = np.maximum((cell + 5 * step) % 12 - step, 0)
    maps = xarray.load_dataset(cluster.dir / "maps.nc", decode_timedelta=False)
    assert sorted(maps["run"].values) == [0, 1]
    np.testing.assert_array_equal(maps["depth_min"], depth)
    np.testing.assert_array_equal(maps["depth_max"], 2 * depth)
    np.testing.assert_array_equal(maps["peak_max"], 2 * depth.max(axis=0))
    np.testing.assert_array_equal(maps["wet_min"], np.trapz(1.0 * (depth > 0), axis=0))
    assert attempts_started(cluster) == [(run, 1 + job) for run in (0, 1) for job in range(jobs)]
    assert not list(cluster.dir.glob("runs/*/restart-" + "?" * 16 + "/.quorra-saves"))


@pytest.mark.parametrize("source", ["continued.cpp", "continued.f90"])
def test_a_run_of_three_jobs_counts_once_and_costs_no_attempt(
    make_cluster: MakeCluster, tmp_path: Path, source: str
) -> None:
    cluster = study_of(make_cluster, compile_solver(source, tmp_path))
    cluster.run()
    assert_both_runs_are_whole(cluster, jobs=3)


def test_slurm_continues_it_too(slurm: Slurm, make_cluster: MakeCluster) -> None:
    cluster = study_of(
        make_cluster, *PYTHON, "own", scheduler="slurm", slurm={"poll_interval": 0.3}
    )
    cluster.environment |= slurm.variables
    cluster.run()
    assert_both_runs_are_whole(cluster, jobs=3)


@pytest.mark.parametrize("order, ranks", [("save", 1), ("own", 3)])
def test_a_kill_between_the_two_checkpoints_loses_only_the_steps_since_the_last(
    make_cluster: MakeCluster, order: str, ranks: int
) -> None:
    """The run is also over its memory, so its saves come from its spill."""
    dies = "(run.attempt, step, rank) == (2, 8, ranks - 1) and os.kill(os.getpid(), 9)"
    mpirun = ["mpirun", "-n", str(ranks), "--oversubscribe"] * (ranks > 1)
    cluster = study_of(make_cluster, *mpirun, *PYTHON, order, dies, client_memory=200_000)
    cluster.revise({"cells": 30_000, "runs": {"max_attempts": 2}})
    cluster.environment["CELLS"] = "30000"
    cluster.run()
    assert_both_runs_are_whole(cluster, jobs=4)


def test_a_damaged_save_is_refused_and_the_run_begins_afresh(make_cluster: MakeCluster) -> None:
    tears = "(run.attempt, step) == (1, 4) and os.truncate(folder / '.quorra-saves/1-values.0', 99)"
    cluster = study_of(make_cluster, *PYTHON, "save", tears, max_attempts=2)
    cluster.run()
    assert "the save is damaged" in (cluster.dir / "runs/0/2/solver.log").read_text()
    assert_both_runs_are_whole(cluster, jobs=5)


def test_a_run_that_loses_its_own_checkpoint_repeats_its_jobs_at_no_cost(
    make_cluster: MakeCluster,
) -> None:
    """As in a power cut, which Quorra's saves outlast since they are synced."""
    loses = 'test {attempt} != 3 || rm {restart_dir}/own-*; exec "$@"'
    cluster = study_of(make_cluster, "sh", "-c", loses, "sh", *PYTHON, "save")
    cluster.run()
    assert_both_runs_are_whole(cluster, jobs=5)


def test_a_run_that_gets_no_further_fails_and_says_why(make_cluster: MakeCluster) -> None:
    stalls = "step == 6 and sys.exit(75)"
    cluster = study_of(make_cluster, *PYTHON, "own", stalls, count=1, max_attempts=2)
    result = cluster.run(check=False)
    assert "saved no checkpoint beyond 4" in result.stdout + result.stderr
    assert len(attempts_started(cluster)) == 3


def test_a_save_that_does_not_fit_the_attempt_is_refused(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster, cells = make_cluster(STUDY | {"runs": {"max_attempts": 20}}).up(), np.arange(1000)
    saved = quorra.attach(cells, dir=cluster.dir, run=0, centres=cells[:, None])
    saved.send("depth", 0, cells)
    saved.save(1, tmp_path)
    with pytest.raises(quorra.BadInput, match="below 1"):
        saved.save(0, tmp_path)
    cases = {
        "a save of run 0": (1, cells, None, 1),
        "had other cells": (0, cells[::-1], None, 1),
        "not those with which it was saved": (0, cells, cells[::-1, None], 1),
        "no save for checkpoint 2, but only for 1": (0, cells, None, 2),
    }
    for why, (run, ids, centres, checkpoint) in cases.items():
        with pytest.raises(quorra.BadInput, match=why):
            quorra.attach(ids, None, cluster.dir, run, centres=centres).resume(checkpoint, tmp_path)
    late = quorra.attach(cells, dir=cluster.dir, run=0)
    late.send("depth", 0, cells)
    with pytest.raises(quorra.BadInput, match="resumed late"):
        late.resume(1, tmp_path)


def test_a_run_that_is_sent_by_time_cannot_count_for_only_some_of_its_jobs(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    fields = STUDY["fields"] | {"depth": {"after_end": 0}}
    cluster = make_cluster(STUDY | {"fields": fields, "runs": {}}).up()
    monkeypatch.setenv("QUORRA_RESTART_DIR", str(tmp_path))

    def attach() -> quorra.Run:
        return quorra.attach(np.arange(1000), dir=cluster.dir, run=0)

    with pytest.raises(quorra.BadInput, match="may have been cut short"), attach() as run:
        for time, depth in [(0, 1), (0.5, 9), (2.5, 3)]:
            run.send_at("depth", time, np.full(1000, depth))
        run.save(1)
    with pytest.raises(quorra.BadInput, match="later than an earlier attempt"), attach() as run:
        run.send_at("depth", 3.5, np.ones(1000))
    with attach() as run:
        assert run.resume() == 1
        run.ends_at("depth", 3.5)
        run.send_at("depth", 3.5, np.ones(1000))
    maps = quorra.open(cluster.dir)
    assert set(maps["peak_max"].values) == {9}
    assert set(maps["depth_max"][3].values) == {2}  # between one job's last and the next's first


@pytest.mark.parametrize("folder", ["{restart_dir}", "."])
def test_the_feed_takes_a_continued_runs_files_only_from_its_restart_folder(
    make_cluster: MakeCluster, folder: str
) -> None:
    """The first job leaves its last file torn, and the second writes only that one again."""
    write = f"{sys.executable} {file_writer.__file__} vtu"
    script = (
        f"{write}; last=$(ls -v out-* | tail -1); if [ {{attempt}} = 1 ]; then echo > $last; "
        f"mv out-* {folder}; exit 75; fi; mv $last {folder}"
    )
    command = ["quorra", "feed", f"--field=depth={folder}/out-*.vtu:H", "--delete", "--"]
    runs = STUDY["runs"] | {"count": 1, "command": [*command, "sh", "-c", script]}
    cluster = make_cluster({"cells": 20, "steps": 3, "mesh": {"shape": [5, 4]}, "runs": runs})
    result = cluster.run(check=folder != ".")
    if folder == ".":
        assert "is not in the run's restart folder" in result.stdout + result.stderr
    else:
        assert attempts_started(cluster) == [(0, 1), (0, 2)]
        assert not list(cluster.dir.glob("runs/0/restart-*/*.vtu"))


def test_a_save_that_meets_a_disk_fault_costs_no_attempt(make_cluster: MakeCluster) -> None:
    fails = "#include <errno.h>\n" + "".join(
        f"int {call}(int fd) {{ errno = EIO; return -1; }}\n" for call in ("fsync", "fdatasync")
    )
    at_first = 'test {attempt} != 1 || export LD_PRELOAD={home}/eio.so; exec "$@"'
    cluster = study_of(make_cluster, "sh", "-c", at_first, "sh", *PYTHON, "save", count=1)
    preload(fails, cluster.home / "eio.so")
    cluster.run()


@pytest.mark.parametrize("place", ["restart", "elsewhere"])
@pytest.mark.parametrize("has_a_later_checkpoint", [False, True])
def test_a_longer_step_is_refused_whatever_the_restart_folder_holds(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    place: str,
    has_a_later_checkpoint: bool,
) -> None:
    cluster = make_cluster(STUDY | {"runs": {}}).up()
    for folder in "restart", "elsewhere":
        (tmp_path / folder).mkdir()
    (tmp_path / "restart" / "settings").write_text("which never change")
    monkeypatch.setenv("QUORRA_RESTART_DIR", str(tmp_path / "restart"))
    checkpoint, values = tmp_path / place / "checkpoint", np.ones(1000)
    run = quorra.attach(np.arange(1000), dir=cluster.dir, run=0)
    run.resume()
    run.send_at("depth", 0, values)
    checkpoint.write_text("0.0")
    run.save(1)
    run.send_at("depth", 0.5, values)
    if has_a_later_checkpoint:
        written = checkpoint.stat().st_mtime_ns
        checkpoint.write_text("0.5")
        os.utime(checkpoint, ns=(written, written))  # as with a coarse clock
    run.abandon("it was killed")

    run = quorra.attach(np.arange(1000), dir=cluster.dir, run=0)
    assert run.resume() == 1
    with pytest.raises(quorra.BadInput, match="went on from checkpoint 1"):
        run.send_at("depth", 1, values)


def resumed_after_a_short_step(cluster: Cluster, fields: list[str]) -> quorra.Run:
    """An attempt saves at the time 0, sends 0.25 and is killed. The next has just resumed."""
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    run.resume(folder=cluster.home)
    for field in fields:
        run.send_at(field, 0, [0, 0])
    run.save(1)
    run.send_at(fields[0], 0.25, [1, 1])
    run.abandon("it was killed")
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    assert run.resume(folder=cluster.home) == 1
    return run


def test_a_longer_step_is_taken_from_a_solver_that_says_what_it_loaded(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(STUDY | {"cells": 2}).up()
    with resumed_after_a_short_step(cluster, ["depth"]) as run:
        assert run.resume(1) == 1
        for now in range(1, 12):
            run.send_at("depth", now, [now, now])
    assert quorra.open(cluster.dir).peak_max.values.ravel().tolist() == [11, 11]


@pytest.mark.xfail(strict=True, raises=quorra.BadInput, reason="it may have loaded a later one")
def test_a_longer_step_after_a_kill_costs_no_checkpoint(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY | {"cells": 2}).up()
    with resumed_after_a_short_step(cluster, ["depth"]) as run:
        for now in range(1, 12):
            run.send_at("depth", now, [now, now])
    assert quorra.open(cluster.dir).peak_max.values.ravel().tolist() == [11, 11]


@pytest.mark.parametrize(
    "call, refusal",
    [
        (lambda run: run.resume(2), "loaded checkpoint 2, where resume had chosen 1"),
        (lambda run: run.send_at("depth", 1.5, [1, 1]), "went on from checkpoint 1"),
        (lambda run: [run.send_at(f, t, [1, 1]) for f, t in [("depth", 1), ("u", 1.5)]], "went on"),
        (lambda run: [run.send_at("depth", 1, [1, 1]), run.save(2)], "went on"),
    ],
)
def test_a_gap_is_refused_if_a_map_of_any_field_could_lie_in_it(
    make_cluster: MakeCluster, call: Callable[[quorra.Run], object], refusal: str
) -> None:
    cluster = make_cluster(STUDY | {"cells": 2, "fields": {"depth": {}, "u": {}}}).up()
    with pytest.raises(quorra.BadInput, match=refusal):
        call(resumed_after_a_short_step(cluster, ["depth", "u"]))


LOADS_ITS_NEWEST = """
import os, pathlib, signal, quorra
folder = pathlib.Path(os.environ["QUORRA_RESTART_DIR"])
checkpoint = pathlib.Path(os.environ["CHECKPOINT"][1:])
with quorra.attach([0, 1]) as run:
    is_first = not checkpoint.exists()
    first = 0 if run.resume() is None else int(checkpoint.read_text()) + 1
    (folder / "log").write_text(f"it begins at {first}")
    for now in range(first, 12):
        run.send_at("depth", now, [9.0 if now == 6 else 1.0] * 2)
        if now in (4, 8):
            checkpoint.write_text(str(now))
            if now == 8 and is_first:
                os.kill(os.getpid(), signal.SIGKILL)
            run.save(now)
"""


def test_a_log_in_the_restart_folder_does_not_excuse_a_gap(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY | {"cells": 2})
    solver = cluster.home / "solver.py"
    solver.write_text(LOADS_ITS_NEWEST)
    cluster.environment["CHECKPOINT"] = f"@{cluster.home.parent}/checkpoint"
    command = [sys.executable, str(solver)]
    cluster.revise({"runs": {"command": command, "count": 1, "max_attempts": 3}})
    cluster.run()
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps.peak_max.values.ravel().tolist() == [9, 9]
