"""Runs that attach only the cells that they reach, in a study whose fields have `outside`."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support import events
from support.cluster import ROOT, Cluster, MakeCluster
from support.given_values import counted_runs
from support.solvers import compile_solver, mpirun, run_solver

SMALL: dict[str, Any] = {
    "cells": 6,
    "steps": 1,
    "fields": {"depth": {"outside": 7, "keep_values": True}},
    "runs": {"count": 30},
}
MISTAKEN = """
import os, pytest, quorra
from mpi4py import MPI
world = MPI.COMM_WORLD
rank = world.rank

def play(run_id, ids, comm=world, declared=None):
    with quorra.attach(ids, comm, run=run_id) as run:
        if declared is not None:
            run.declare_footprint(declared)
        run.send("depth", 0, [1] * len(ids))

halves = world.Split(rank // 2)
for words, *arguments in [
        ("rank 2 has none", 0, [rank][: rank != 2]),
        ("rank 1 has none", 1, [-1 if rank == 1 else rank]),
        ("only 1 of its job's processes", 2 + rank, [rank], None),
        ("only 1 of its job's processes", 6 + rank, [rank], MPI.COMM_SELF),
        ("only 2 of its job's processes", 10 + rank // 2, [rank], halves),
        ("4 cells on .mesh., but the run has attached 2", 12 + rank // 2, [rank], halves, 4),
        ("4 cells on .mesh., but the run has attached 3", 14, [rank][: rank != 2], world, 4),
        ("ranks 0 and 1 both claim cell 0", 15, [max(rank - 1, 0)])]:
    with pytest.raises(quorra.BadInput, match=words):
        play(*arguments)
play(20, [rank])
play(21, [rank][: rank != 2], world, 3)
play(22 + rank // 2, [rank], halves, 2)
"""
DYING = """
import os, quorra
from mpi4py import MPI
comm = MPI.COMM_WORLD
if comm.rank == 1:
    os._exit(0)
with quorra.attach([comm.rank], comm, run=0) as run:
    run.send("depth", 0, [1])
"""


def play(cluster: Cluster, run_id: int, ids: list[int], declared: int | None = None) -> None:
    with quorra.attach(ids, dir=cluster.dir, run=run_id) as run:
        if declared is not None:
            run.declare_footprint(declared)
        run.send("depth", 0, ids)


@pytest.mark.parametrize(
    "keys",
    [{}, {"error": 2}, {"estimator": "compact"}],
    ids=["default", "stated", "compact"],
)
def test_a_footprint_counts_as_a_whole_run_with_that_value_outside(
    make_cluster: MakeCluster, keys: dict[str, Any]
) -> None:
    cluster, twin = (make_cluster(events.study(it) | keys).up() for it in (True, False))
    mpirun(cluster, 3, sys.executable, events.__file__, *range(7))
    for run in range(7, 14):
        events.play(run, dir=cluster.dir, memory=4096 if run % 3 == 0 else None)
    for run in range(14):
        events.play(run, whole=True, dir=twin.dir)
    maps, whole = (quorra.open(it.dir).load() for it in (cluster, twin))
    assert maps["run"].values.tolist() == [*range(14)] and [*maps] == [*whole]
    for name in maps:
        if str(name).startswith("heat"):  # which is summed in another order
            xarray.testing.assert_allclose(maps[name], whole[name], rtol=1e-9)
        else:
            xarray.testing.assert_equal(maps[name], whole[name])

    for run in (0, 4, 8, 12):  # which send every step as a step
        depth, level, warmth = events.sent(run)[1].values()
        is_wet = (depth > 0.1) & (events.CENTRES[:, 0] > 120)
        expected = {
            "depth": depth,
            "freeboard": np.nan_to_num(12 - level, nan=-events.DRY),
            "slope": np.nan_to_num(level - events.CENTRES[:, 0], nan=events.DRY),
            "area": 6.0 * is_wet.sum(1, keepdims=True),
            "heat": warmth.sum(1, keepdims=True),
            "peak": np.nan_to_num(level, nan=events.DRY).max(0),
            "arrival": np.where(depth.max(0) > 1.5, events.TIMES[(depth > 1.5).argmax(0)], np.inf),
            "mild": np.trapz(1.0 * (warmth > 0.05), events.TIMES, axis=0),
        }
        for name, values in expected.items():
            np.testing.assert_allclose(maps[f"{name}_values"][run], values, 1e-11, err_msg=name)


def test_binned_fields_take_footprints(make_cluster: MakeCluster) -> None:
    def up(with_outside: bool) -> Cluster:
        study = events.study(with_outside)
        binned = {name: study["fields"][name] | {"absolute_error": 0.01} for name in events.OUTSIDE}
        binned["depth"] |= {"keep_values": False, "gauges": [0, 400]}
        made = {name: events.FIELDS[name] for name in ("hazard", "rush")}
        return make_cluster(study | {"fields": binned | made}).up()

    cluster, twin = up(True), up(False)
    mpirun(cluster, 3, sys.executable, events.__file__, *range(7))
    for run in range(7, 14):
        events.play(run, dir=cluster.dir, memory=4096 if run % 3 == 0 else None)
    for run in range(14):
        events.play(run, whole=True, dir=twin.dir)
    maps = quorra.open(cluster.dir).load()
    xarray.testing.assert_equal(maps, quorra.open(twin.dir).load())
    first = np.array([events.sent(run)[1]["depth"][0] for run in range(14)])
    exact = np.percentile(first, 95, axis=0, method="inverted_cdf")
    np.testing.assert_allclose(maps.depth.sel(percentile=95)[0], exact, atol=0.01, rtol=0)


@pytest.mark.parametrize("source", ["footprint.c", "footprint.cpp", "footprint.f90"])
def test_compiled_solvers_attach_footprints(make_cluster: MakeCluster, source: str) -> None:
    cluster = make_cluster(SMALL).up()
    solver = compile_solver(source, cluster.home)

    def solve(run: int, declared: int) -> None:
        ranks = 3 if source.endswith(".c") else 1
        mpirun(cluster, ranks, solver, declared, QUORRA_RUN=str(run))

    with pytest.raises(subprocess.CalledProcessError):
        solve(0, 3)
    solve(1, 2)
    assert quorra.open(cluster.dir).depth_values[:, 0].values.tolist() == [[7, 1, 7, 3, 7, 7]]


def test_a_parallel_run_that_is_short_by_mistake_does_not_count(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL).up()
    with pytest.raises(subprocess.CalledProcessError):
        mpirun(cluster, 2, sys.executable, "-c", DYING)
    mpirun(cluster, 4, sys.executable, "-c", MISTAKEN)
    assert counted_runs(cluster) == [20, 21, 22, 23]
    assert quorra.open(cluster.dir).depth_values[1, 0].values.tolist() == [1, 1, 7, 1, 7, 7]


def test_a_run_that_reaches_nothing_must_say_so(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(SMALL).up()
    with pytest.raises(quorra.BadInput, match="attached 0 of the 6 cells.*declare_footprint"):
        play(cluster, 0, [])
    for declared in (3, -1, 2**64 + 2):
        with pytest.raises(quorra.BadInput, match="but the run has attached 2"):
            play(cluster, 1, [4, 5], declared)
    play(cluster, 2, [], 0)
    cluster.down()
    play(cluster.up(), 3, [5])
    values = quorra.open(cluster.dir).depth_values[:, 0]
    assert values.values.tolist() == [[7] * 6, [7, 7, 7, 7, 7, 5]]


def test_every_field_on_the_place_needs_the_key(make_cluster: MakeCluster) -> None:
    fields = SMALL["fields"] | {"speed": {}, "load": {"place": "wall", "outside": -1}}
    cluster = make_cluster(SMALL | {"fields": fields, "places": {"wall": {"cells": 3}}}).up()
    with pytest.raises(quorra.BadInput, match='cell 0 is missing.*only if "speed" has `outside`'):
        play(cluster, 0, [1])
    with pytest.raises(quorra.BadInput, match="no place that it has attached"):
        quorra.attach(range(6), dir=cluster.dir, run=1).declare_footprint(0, "wall")
    with quorra.attach(range(6), dir=cluster.dir, run=2) as run:
        run.attach_place("wall", [2])
        run.declare_footprint(1, "wall")
        for name in run.fields:
            run.send(name, 0, [5] * (1 if name == "load" else 6))
    assert quorra.open(cluster.dir).load_max[0].values.tolist() == [-1, -1, 5]


def test_a_continued_run_must_keep_its_footprint(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(events.study()).up()
    ids = events.footprint(0)
    run = quorra.attach(ids, dir=cluster.dir, run=0)
    events.send(run, ids, slice(3))
    run.save(3, tmp_path)
    run.abandon("its job is over")
    for other in (ids[:-1], ids + 1):
        with pytest.raises(quorra.BadInput, match="had other cells when it was saved"):
            quorra.attach(other, dir=cluster.dir, run=0).resume(3, tmp_path)
    with quorra.attach(ids, dir=cluster.dir, run=0) as run:
        run.resume(3, tmp_path)
        events.send(run, ids, slice(3, None))
    maps, (depth, _, warmth) = quorra.open(cluster.dir), events.sent(0)[1].values()
    np.testing.assert_array_equal(maps.depth_values[0], depth)
    np.testing.assert_allclose(maps.mild_values[0], np.trapz(1.0 * (warmth > 0.05), dx=0.5, axis=0))


def test_the_centres_of_a_footprint_are_checked(make_cluster: MakeCluster) -> None:
    cluster, ids = make_cluster(events.study()).up(), events.footprint(0)
    for wrong in (ids + 1, ids + events.NX, ids[::-1]):
        with pytest.raises(quorra.BadInput, match="its mesh is not the study's"):
            quorra.attach(wrong, dir=cluster.dir, run=0, centres=events.CENTRES[ids])
    events.play(0, dir=cluster.dir)
    cluster.revise({"mesh": {"origin": [900, 0]}})
    assert (
        "have their cells elsewhere" in cluster.quorra("up", cluster.study_file, check=False).stderr
    )

    with pytest.raises(quorra.BadInput, match="no mesh to check them against"):
        quorra.attach([1], dir=make_cluster(SMALL).up().dir, run=0, centres=[[1, 2]])


def test_on_a_large_grid_in_map_coordinates_they_may_be_off_by_only_half_a_cell(
    make_cluster: MakeCluster,
) -> None:
    origin, side = np.array([500_000, 5_200_000]), 2000
    mesh = {"shape": [side, side], "origin": origin.tolist(), "spacing": [2, 2]}
    study = {"cells": side**2, "steps": 1, "mesh": mesh, "fields": {"depth": {"outside": 0}}}
    study |= {"estimator": "compact", "runs": {"count": 4}, "server": {"ranks": 1, "replicas": 1}}
    cluster = make_cluster(study).up()
    rows, columns = np.mgrid[900:904, 700:704].reshape(2, -1)
    ids, corners = rows * side + columns, origin + 2 * np.stack([columns, rows], axis=-1)
    for run, (shift, words) in enumerate(
        [(1, "not from 1"), (side, "lie about"), (-1, "lie about")]
    ):
        with pytest.raises(quorra.BadInput, match=words):
            quorra.attach(ids + shift, dir=cluster.dir, run=run, centres=corners + 1)
    quorra.attach(ids, dir=cluster.dir, run=3, centres=corners.astype("f4")).abandon("it fits")


@pytest.mark.parametrize(
    "keys, words",
    [
        ({"expression": "depth + cell_x"}, "may differ from cell to cell outside"),
        ({"total": "cell_area * depth"}, "may differ from cell to cell outside"),
        ({"expression": "1 / (depth - 7)"}, "outside the run's footprint, is infinite"),
        ({"total": "1 / (depth - 7)"}, "is infinite"),
    ],
)
def test_what_has_no_single_value_outside_is_refused(
    make_cluster: MakeCluster, keys: dict[str, str], words: str
) -> None:
    changes = {"fields": SMALL["fields"] | {"made": keys}, "mesh": {"shape": [3, 2]}}
    cluster = make_cluster(SMALL | changes).up()
    with pytest.raises(quorra.BadInput, match=words):
        play(cluster, 0, [1, 2])
    play(cluster, 1, [*range(6)])
    assert counted_runs(cluster) == [1]


def test_the_guides_example_works(make_cluster: MakeCluster) -> None:
    section = (ROOT / "docs/guide/fields.md").read_text().split("## Footprints")[1]
    keys, solver = re.findall(r"```\w+\n(.*?)```", section, re.DOTALL)[:2]
    cluster = make_cluster(tomllib.loads(keys) | {"runs": {"count": 3}}).up()
    for run in (0, 1):
        run_solver(cluster, run, sys.executable, "-c", solver)
    expected = np.zeros((2, 800, 1000))
    expected[0, :50, 300:380] = expected[1, 20:70, 300:380] = 1.5
    maps = quorra.open(cluster.dir)
    np.testing.assert_array_equal(maps.depth_max.values.ravel(), expected.max(0).ravel())
    np.testing.assert_array_equal(maps.depth_min.values.ravel(), expected.min(0).ravel())


@pytest.mark.parametrize("by_time", [False, True])
def test_a_field_that_is_only_derived_from_has_its_value_outside_too(
    make_cluster: MakeCluster, by_time: bool
) -> None:
    kinds: dict[str, dict[str, Any]] = {
        "peak": {},
        "time_of_peak": {},
        "arrival_time": {"above": 2},
        "time_above": {"above": 2},
    }
    fields = {kind: {"from": "depth", "derive": kind} | keys for kind, keys in kinds.items()}
    fields["depth"] = {"outside": 7, "keep": False}
    cluster = make_cluster(SMALL | {"steps": 3, "time": {"step": 10}, "fields": fields}).up()
    with quorra.attach([4, -1, 1], dir=cluster.dir, run=0) as run:
        for step, values in enumerate([[1, np.nan, 0], [3, np.nan, 0], [5, np.nan, 1]]):
            run.send_at("depth", 10 * step, values) if by_time else run.send("depth", step, values)
    maps = quorra.open(cluster.dir)
    assert {kind: maps[f"{kind}_max"].values.ravel()[[0, 1, 4, 5]].tolist() for kind in kinds} == {
        "peak": [7, 1, 5, 7],
        "time_of_peak": [0, 20, 20, 0],
        "arrival_time": [0, np.inf, 10, 0],
        "time_above": [20, 0, 15, 20],
    }
