"""Runs that end early or send by time, and the expressions and totals that are made from them."""

import sys
from typing import Any

import meshio
import numpy as np
import pytest
import xarray

import quorra
from support import storm
from support.cluster import MakeCluster, wait_until
from support.given_values import counted_runs
from support.solvers import attempts_at, compile_solver, mpirun, run_solver

SMALL: dict[str, Any] = {
    "cells": 2,
    "steps": 4,
    "time": {"step": 2, "units": "min"},
    "fields": {
        "depth": {"after_end": 0},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 2},
    },
    "runs": {"count": 30},
}
# The last rank goes on, or gives another time, where the others end the run.
DISAGREEING = """
import os, pytest, quorra
from mpi4py import MPI
comm = MPI.COMM_WORLD
for id, (how, mine, words) in enumerate([
        ("send", [0, 1][:1 + comm.rank], "called finish while another sent step 1"),
        ("send_at", [0, 1][:1 + comm.rank], "called finish while another sent .* by time"),
        ("send_at", [0, 1 + comm.rank], "at the time 1 while another sent it at 2"),
        (["send", "send_at"][comm.rank], [0], "sent step 0 .* while another")]):
    run = quorra.attach([comm.rank], comm, run=id)
    with pytest.raises(quorra.BadInput, match=words), run:
        for when in mine:
            getattr(run, how)("depth", when, [1])
"""
DYING = """
import os, quorra
run = quorra.attach([0, 1])
run.ends_at("depth", 0)
run.send("depth", 0, [1, 1])
"""


def test_storms_of_any_length_agree_with_numpy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(storm.STUDY).up()
    mpirun(cluster, 4, sys.executable, storm.__file__, *range(6))
    storm.play(6, dir=cluster.dir)
    storm.play(7, dir=cluster.dir, memory=4096)  # too little to keep the run
    with quorra.attach(range(storm.CELLS), dir=cluster.dir, run=10) as run:  # field after field
        run.ends_at("depth", 21)
        for name, steps in zip(("depth", "speed", "bed"), (*storm.sent(10)[1:], [storm.BED])):
            for step, values in enumerate(steps):
                run.send(name, step, values)
    storm.assert_agrees(cluster.dir, [*range(8), 10])
    cluster.quorra("export", cluster.home / "maps.nc")
    with xarray.open_dataset(cluster.home / "maps.nc", decode_timedelta=False) as saved:
        xarray.testing.assert_equal(saved, quorra.open(cluster.dir).load())


@pytest.mark.parametrize("source", ["by_time.cpp", "by_time.f90"])
def test_compiled_solvers_send_by_time(make_cluster: MakeCluster, source: str) -> None:
    cluster = make_cluster(SMALL).up()
    run_solver(cluster, 0, compile_solver(source, cluster.home))
    maps = quorra.open(cluster.dir)
    assert maps.depth_max.values.tolist() == [[0, 0], [4, -4], [8, -8], [0, 0]]
    assert maps.arrival_max.values.tolist() == [1.5, np.inf]


def test_a_run_that_dies_or_whose_ranks_disagree_is_no_short_run(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL).up()
    mpirun(cluster, 2, sys.executable, "-c", DISAGREEING)
    for run, ending in enumerate(["os._exit(0)", "exit(0)", "pass"], 10):
        run_solver(cluster, run, sys.executable, "-c", DYING + ending)
    run_solver(cluster, 20, sys.executable, "-c", DYING + "run.finish()")
    assert list(counted_runs(cluster)) == [20]


def test_a_short_run_counts_only_if_it_stops_where_it_said_it_would(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(SMALL | {"fields": SMALL["fields"] | {"bed": {"steps": 1}}}).up()

    def play(run_id: int, calls: str) -> None:
        """Whole numbers are steps, the others are times, and FIELD=LAST is an end."""
        with quorra.attach([0, 1], dir=cluster.dir, run=run_id) as run:
            run.send("bed", 0, [1, 1])
            for field, _, number in (call.rpartition("=") for call in calls.split()):
                if field:
                    run.ends_at(field, float(number))
                elif "." in number:
                    run.send_at("depth", float(number), [1, 1])
                else:
                    run.send("depth", int(number), [1, 1])

    ended = ["depth=1 0 1", "0 depth=1 1", "depth=0 0 1 depth=2 2", "depth=1 0 1 depth=1"]
    ended += ["depth=3 0.0 2.9999", "depth=3 0.0 2.9999 3.2", "depth=1 0 1 2 3", "depth=9 0.0 6.0"]
    doubtful = {
        "0 1": "without having said where it ends",
        "0 1 depth=1": "before the last send",
        "0.0 2.5 depth=2.5": "before the last send",
        "depth=2 0 1 depth=1": "before the last send",
        "depth=2 0 1": 'after step 1 of "depth", having said that it ends at 2',
        "depth=3 0.0 2.9": "Send up to the end",
        "depth=inf 0": "Send up to the end",
        "depth=1 0 1 2": "call ends_at again",
        "depth=1 0.0 1.5 2.5 depth=1": "call ends_at again",
        "bed=0.5 0 1": "without having said where it ends",
        "depth=nan 0": "NaN",
        "dpeth=0 0": "unknown field",
        "arrival=0 0": "derives itself",
    }
    for run_id, calls in enumerate(ended):
        play(run_id, calls)
    for run_id, (calls, words) in enumerate(doubtful.items(), len(ended)):
        with pytest.raises(quorra.BadInput, match=words):
            play(run_id, calls)
    assert counted_runs(cluster) == [*range(len(ended))]


def test_progress_by_time_is_the_share_of_the_time(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL | {"fields": SMALL["fields"] | {"depth": {"keep": False}}}).up()
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    run.send_at("depth", 0.06, [0, 0])
    progress: float = wait_until(lambda: attempts_at(cluster, 0)[0]["progress"], "some progress")
    run.abandon("it has been seen")
    assert progress < 0.1


def test_fields_that_are_sent_by_time_must_end_together(make_cluster: MakeCluster) -> None:
    fields = {"depth": {"after_end": 0}, "u": {"after_end": 0}}
    cluster = make_cluster(SMALL | {"fields": fields}).up()

    def play(run_id: int, **ends: float) -> None:
        with quorra.attach([0, 1], dir=cluster.dir, run=run_id) as run:
            run.ends_at("depth", ends["depth"])
            for name, end in ends.items():
                run.send_at(name, 0, [1, 1])
                run.send_at(name, end, [1, 1])

    play(0, depth=3.9, u=2.5)  # no map lies between them
    for run_id, end in enumerate([6, 4 - 1e-6], 1):
        with pytest.raises(quorra.BadInput, match='but without step 2 of "u"'):
            play(run_id, depth=end, u=2.5)


def test_an_end_or_a_time_that_would_give_a_wrong_map_is_refused(make_cluster: MakeCluster) -> None:
    fields: dict[str, Any] = {"u": {"after_end": "last"}, "flow": {"expression": "depth / u"}}
    fields["rain"] = {"steps": 2, "time": {"step": 1, "units": "min"}}
    cluster = make_cluster(SMALL | {"fields": SMALL["fields"] | fields}).up()
    # Whole numbers are steps, and the others are times.
    mistakes: list[tuple[dict[str, list[float]], str]] = [
        ({"depth": [0, 1]}, 'after step 1 of "depth", but without step 1 of "u"'),
        ({"rain": [0.0, 4.0]}, 'after time 4 of "rain", but without step 1'),
        ({"u": []}, 'after 0 of the 4 steps of "u"'),
        ({"rain": [0]}, "give the field after_end"),
        ({"rain": [0.0, 0.9]}, "up to the study's last time, 1 min"),
        ({"rain": [0.5]}, "began at the time 0.5"),
        ({"rain": [0.0, 0.0]}, "each later than the one before"),
        ({"rain": [np.nan]}, "Send finite times"),
        ({"rain": [0, 1.0]}, "by step or by time, not both"),
        ({"depth": [0.0, 360.0]}, '"arrival" can show none after'),
        ({"depth": [0.0, 1.0], "u": [0.0, 1.5]}, 'time 1 of "depth" with time 1.5 of "u"'),
        ({"depth": [0.0, 1.0], "u": [0.0]}, "at the same times"),
        ({"depth": [0.0, 6.0], "u": [0.0, 6.0, 7.0]}, 'time 7 of "u", but not of all'),
        ({"depth": [0.0]}, 'time 0 of "depth" with step 0 of "u"'),
        ({"depth": [0, 1, 2], "u": [0, 1, 2]}, 'step 2 of "flow", at cell 1 .* is NaN'),
        ({"depth": [0, 1, 2, 3]}, '"depth" is 4 sends ahead'),
        ({"flow": [0]}, "Quorra derives itself"),
    ]
    for run_id, (sends, words) in enumerate(mistakes):
        attempt = quorra.attach([0, 1], dir=cluster.dir, run=run_id, memory=40)
        with pytest.raises(quorra.BadInput, match=words), attempt as run:
            for name, whens in ({"depth": [0], "u": [0], "rain": [0, 1]} | sends).items():
                for when in whens:
                    send: Any = run.send if isinstance(when, int) else run.send_at
                    send(name, when, [1.0, when != 2])
    assert not counted_runs(cluster)


def test_a_clock_that_is_a_long_sum_reaches_the_last_step(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL).up()
    clocks = [np.r_[0, np.cumsum([6 / count] * count, dtype="f4")] for count in (1200, 1300)]
    assert min(it[-1] for it in clocks) < 6 - 1e-5 and max(it[-1] for it in clocks) > 6 + 1e-5
    for run_id, times in enumerate(clocks):
        with quorra.attach([0, 1], dir=cluster.dir, run=run_id) as run:
            for time in times:
                run.send_at("depth", time, [1, 3 * (time == times[-1])])
    maps = quorra.open(cluster.dir)
    assert maps.depth_min[-1, 0] == 1 and maps.arrival_max[1] == 6


@pytest.mark.parametrize("edit", [{"mesh": {"spacing": [2, 2]}}, {"time": {"step": 3}}])
def test_runs_from_either_side_of_an_edit_are_not_mixed(
    make_cluster: MakeCluster, edit: dict[str, Any]
) -> None:
    fields = {"depth": {}, "volume": {"total": "cell_area * depth"}}
    cluster = make_cluster(SMALL | {"fields": fields, "mesh": {"shape": [2, 1]}}).up()

    def play(run_id: int) -> None:
        with quorra.attach([0, 1], dir=cluster.dir, run=run_id) as run:
            run.send_at("depth", 0, [0, 0])
            run.send_at("depth", 10, [1, 1])

    play(0)
    cluster.down()
    unedited = cluster.study_file.read_text()
    cluster.revise(edit)
    assert "runs have counted" in cluster.quorra("up", cluster.study_file, check=False).stderr
    cluster.study_file.write_text(unedited)
    cluster.up()
    play(1)


def test_a_python_run_knows_its_parameters_and_times(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL | {"design": {"table": "storms.csv"}, "runs": {"count": 2}})
    (cluster.home / "storms.csv").write_text("rain,hours,name\n0.5,3,Ada\n1.25,7,Bo\n")
    run = quorra.attach([0, 1], dir=cluster.up().dir, run=1)
    assert run.parameters == {"rain": 1.25, "hours": 7, "name": "Bo"}
    assert run.times.tolist() == [0, 2, 4, 6] and run.fields == ["depth"]
    run.abandon("it has been asked")


def test_cells_and_nodes_have_their_true_areas(make_cluster: MakeCluster) -> None:
    earth = {"shape": [4, 3], "origin": [-180, -90], "spacing": [90, 60], "units": "degrees"}
    places: dict[str, Any] = {
        "faces": {"cells": 2, "mesh": {"file": "mesh.vtu"}},
        "points": {"nodes": 5, "mesh": {"file": "mesh.vtu"}},
        "lattice": {"nodes": 6, "mesh": {"shape": [2, 1], "spacing": [2, 4]}},
        "earth": {"cells": 12, "mesh": earth},
    }
    fields: dict[str, Any] = {f"{name}_one": {"place": name} for name in places}
    fields |= {f"{name}_area": {"expression": f"{name}_one * cell_area"} for name in places}
    cluster = make_cluster({"cells": 1, "steps": 1, "places": places, "fields": fields})
    # A sloping rectangle and a clockwise triangle, in map coordinates.
    points = np.add([[0, 0, 0], [4, 0, 9], [4, 3, 9], [0, 3, 0], [6, 0, 0]], [4e5, 6e6, 0])
    cells = [("quad", [[0, 1, 2, 3]]), ("triangle", [[1, 2, 4]])]
    meshio.write_points_cells(cluster.home / "mesh.vtu", points, cells)
    with quorra.attach([0], dir=cluster.up().dir, run=0) as run:
        for name in run.fields:
            run.send(name, 0, np.ones(run.cells_of(name)))
    maps = quorra.open(cluster.dir)
    areas = {name: maps[f"{name}_area_max"].values.ravel().tolist() for name in places}
    assert areas["faces"] == [12, 3] and areas["points"] == [3, 4, 4, 3, 1]
    assert areas["lattice"] == [2, 4, 2] * 2
    assert sum(areas["earth"]) == pytest.approx(510_065_622e6, 1e-6)  # of WGS 84


def test_a_resumed_storm_agrees_with_numpy(make_cluster: MakeCluster) -> None:
    cluster, ids = make_cluster(storm.STUDY).up(), np.arange(storm.CELLS)
    for run_id in range(4):
        folder = cluster.home / f"saves-{run_id}"
        run = quorra.attach(ids, dir=cluster.dir, run=run_id)
        storm.send(run, ids, slice(7))
        run.save(7, folder)
        storm.send(run, ids, slice(7, 9))
        run.abandon("its job has ended")
        with quorra.attach(ids, dir=cluster.dir, run=run_id) as run:
            storm.send(run, ids, slice(run.resume(7, folder), None))
    storm.assert_agrees(cluster.dir, [0, 1, 2, 3])


def test_send_takes_a_time_in_place_of_its_step(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL | {"fields": {"depth": {"keep_values": True}}}).up()
    with quorra.attach([0, 1], dir=cluster.dir, run=0) as run:
        run.send("depth", [0, 0], time=0)
        with pytest.raises(TypeError, match="a step or a time"):
            run.send("depth", 1, [9, 9], time=3)
        run.send("depth", time=6, values=[3, 6])
    assert quorra.open(cluster.dir).depth_values[0, :, 1].values.tolist() == [0, 2, 4, 6]


def test_a_coarse_field_cannot_vouch_for_an_end_between_its_steps(
    make_cluster: MakeCluster,
) -> None:
    bed = {"after_end": "last", "steps": 3, "time": {"step": 8, "units": "min"}}
    cluster = make_cluster(SMALL | {"steps": 9, "fields": SMALL["fields"] | {"bed": bed}}).up()

    def play(run_id: int, end: tuple[str, int], steps: int) -> None:
        with quorra.attach([0, 1], dir=cluster.dir, run=run_id) as run:
            run.ends_at(*end)
            for step in range(steps):
                run.send("depth", step, [1, 1])
                if step % 4 == 0:
                    run.send("bed", step // 4, [1, 1])

    play(0, ("bed", 1), 5)
    play(1, ("depth", 7), 8)
    with pytest.raises(quorra.BadInput, match='went on to step 5 of "depth"'):
        play(2, ("bed", 1), 6)
    assert counted_runs(cluster) == [0, 1]


@pytest.mark.parametrize("bed_by", ["step", "time"])
def test_a_run_that_is_cut_beyond_the_end_that_it_gave_never_counts(
    make_cluster: MakeCluster, bed_by: str
) -> None:
    """The storm lasts until 1,100 s. The bed is sent every 600 s, so its last time is 600 s."""
    fields: dict[str, Any] = {"depth": {"after_end": 0}}
    fields["bed"] = {"after_end": "last", "steps": 4, "time": {"step": 600}}
    study = {"cells": 4, "steps": 19, "time": {"step": 100}, "fields": fields}
    cluster = make_cluster(study).up()
    attempt = quorra.attach(np.arange(4), dir=cluster.dir, run=0)
    with pytest.raises(quorra.BadInput, match="goes furthest"), attempt as run:
        run.ends_at("bed", 600 if bed_by == "time" else 1)
        for time in range(0, 1101, 50):
            run.send_at("depth", time, np.full(4, 1.0 + time))
            if time % 600 == 0 and bed_by == "time":
                run.send_at("bed", time, np.ones(4))
            elif time % 600 == 0:
                run.send("bed", time // 600, np.ones(4))
            if time == 800:
                break  # as at a signal


@pytest.mark.parametrize("steps", [(4, 2), (4, 1), (1, 1)], ids=str)
def test_an_unsent_field_is_filled_in_only_if_the_run_ended_before_it(
    make_cluster: MakeCluster, steps: tuple[int, int]
) -> None:
    fields = {name: {"after_end": 0, "steps": count} for name, count in zip(("depth", "u"), steps)}
    cluster = make_cluster({"cells": 2, "steps": steps[0], "fields": fields}).up()
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    for step in range(steps[0]):
        run.send("depth", step, [1, 1])
    run._declare_ended()
    with pytest.raises(quorra.BadInput, match='after 0 of the . steps of "u"'):
        run.finish()
