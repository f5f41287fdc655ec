"""Fields with places and steps of their own, and fields that are derived over a run."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import xarray

import quorra
from support.studies import manifest_of
from support import flood
from support.cluster import Cluster, MakeCluster, merged, send_signal
from support.reference import PERCENTILES, exact_quantiles, reference_maps
from support.solvers import attempts_at, compile_solver, mpirun
from support.studies import ENSEMBLE, synthetic_study
from support.viewer import Viewer


def exact_values(maps: xarray.Dataset) -> dict[str, np.ndarray]:
    """Each field as [run, ...], in the manifest's order."""
    runs = [flood.kept(run) for run in maps["run"].values]
    return {name: np.array([run[name] for run in runs]) for name in runs[0]}


def assert_exact(maps: xarray.Dataset, runs: int) -> None:
    """So few runs are all kept, so there is nothing to estimate."""
    assert sorted(maps["run"].values) == list(range(runs))
    for name, values in exact_values(maps).items():
        exact = exact_quantiles(values)
        np.testing.assert_allclose(maps[name], exact, rtol=2e-7, err_msg=name)
        np.testing.assert_allclose(maps[name + "_max"], values.max(0), rtol=2e-7, err_msg=name)
        assert (np.isinf(maps[name + "_lower"]) == np.isinf(exact)).all()


def test_every_kind_of_field_is_exact_in_python_over_http_and_in_the_file(make_cluster, tmp_path):
    cluster = make_cluster(flood.STUDY).up()
    mpirun(cluster, 5, sys.executable, flood.__file__, 0, 1, 2)
    flood.play(3, dir=cluster.dir)
    flood.play(4, dir=cluster.dir, memory=4096)  # too little to keep the run
    live = quorra.open(cluster.dir).load()
    assert_exact(live, 5)
    assert "depth" not in live and live["peak"].units == "m" and live["arrival"].units == "s"
    assert live["crest"].dtype == "f8"  # since a float cannot hold its times
    assert live["arrival"].dims == ("percentile", "cell")
    assert live["p"].dims == ("percentile", "p_steps", "wall_cell")
    assert live["time"].values.tolist() == flood.TIMES.tolist()
    assert live["p_times"].values.tolist() == [0, 2, 4]
    assert live["nodes_cell_x"][-1] == flood.NX and live["wall_cell_x"][0] == 100.5
    cluster.quorra("export", tmp_path / "maps.nc")
    with xarray.open_dataset(tmp_path / "maps.nc", decode_timedelta=False) as saved:
        xarray.testing.assert_equal(saved, live)

    viewer, exact = Viewer(cluster), exact_values(live)
    gauges = viewer.json("/v1/gauges/arrival?values=true")["gauges"]
    assert gauges[1] == {"cell": 590, "quantiles": [["never"]] * 5, "values": [["never"] * 5]}
    wall = viewer.json("/v1/gauges/p?values=true")["gauges"][0]["values"]
    np.testing.assert_array_equal(wall, exact["p"][:, :, 20].T.astype("f4"))
    assert viewer.json("/v1/maps/arrival?cells=599&format=json")["values"][0] == [[["never"]]]
    never = viewer.maps("arrival", statistics="exceed:1e9")[1].ravel()
    np.testing.assert_allclose(never, np.isinf(exact["arrival"]).mean(0), rtol=1e-6)
    corner = viewer.maps("head", statistics="max", box=f"{flood.NX},0:{flood.NY + 1}")[1]
    assert corner.ravel().tolist() == exact["head"].max(0)[flood.NX :: flood.NX + 1].tolist()
    accuracy = viewer.json("/v1/accuracy")["fields"]
    assert {name: accuracy[name]["series"] for name in accuracy} == {
        name: values[0].size for name, values in exact.items()
    }
    for name in exact:
        viewer.json(f"/v1/convergence/{name}")


@pytest.mark.parametrize("accuracy", [{}, {"error": 2}], ids=["bracketed", "stated"])
def test_never_keeps_its_place_in_the_order_of_many_runs(make_cluster, accuracy):
    runs, fields = 300, {name: flood.STUDY["fields"][name] for name in ("depth", "arrival")}
    if accuracy:
        fields["arrival"] = fields["arrival"] | {"thresholds": [5, 30.7]}
    study = {"fields": fields, "runs": {"count": runs}, "server": {"ranks": 1}} | accuracy
    cluster = make_cluster(merged(flood.STUDY, study)).up()
    for run_id in range(runs):
        with quorra.attach(range(flood.SIZES["mesh"]), dir=cluster.dir, run=run_id) as run:
            for step, depth in enumerate(flood.sent(run_id, "depth")):
                run.send("depth", step, depth)
    maps = quorra.open(cluster.dir).load()
    values = exact_values(maps)["arrival"]
    exact, estimate = exact_quantiles(values), maps["arrival"].values
    assert ((maps["arrival_lower"] <= exact) & (exact <= maps["arrival_upper"])).all()
    assert (estimate[np.isfinite(estimate)] <= np.float32(flood.TIMES[-1])).all()
    assert 0.2 < np.isinf(estimate).mean() < 0.8
    levels, rounded = np.array(PERCENTILES)[:, None] / 100, values.astype("f4")[:, None]
    too_late, too_early = (rounded < estimate).mean(0) - levels, levels - (
        rounded <= estimate
    ).mean(0)
    bounds = maps["arrival_rank_error"].values
    assert (np.maximum(too_late, too_early) <= bounds + 1e-6).all()
    if accuracy:
        assert (bounds <= 0.02 + 1e-6).all()
        assert maps["arrival_exceedance"].dims == ("arrival_thresholds", "cell")
        np.testing.assert_allclose(maps["arrival_exceedance"][0], (values > 5).mean(0), rtol=1e-6)
        np.testing.assert_allclose(maps["arrival_exceedance"][1], np.isinf(values).mean(0), 1e-6)


def outlive_a_late_rank_a_crash_and_a_lost_disk(cluster) -> bool:
    """Returns whether the crash left handoffs. A busy machine may shed the rank before it comes."""
    flood.play(0, dir=cluster.up().dir)
    rank = cluster.node("rank-3")  # whose shards have no cells of the wall
    send_signal(rank["pid"], signal.SIGSTOP)
    mpirun(cluster, 3, sys.executable, flood.__file__, 1, 2)
    cluster.kill_everything()
    had_handoffs = any(cluster.dir.glob("**/handoff-*"))
    for file in Path(rank["dir"]).iterdir():
        file.unlink()
    flood.play(3, dir=cluster.up().dir)
    assert_exact(quorra.open(cluster.dir), 4)
    return had_handoffs


def test_fields_of_all_sizes_outlive_a_late_rank_a_crash_and_a_lost_disk(make_cluster):
    study = merged(flood.STUDY, {"server": {"rank_timeout": "60s"}})
    assert any(outlive_a_late_rank_a_crash_and_a_lost_disk(make_cluster(study)) for _ in range(5))


def test_runs_that_die_leave_no_trace_in_fields_of_other_sizes(make_cluster):
    fields = {"depth": {"keep": False}, "p": {"place": "wall", "steps": 2}}
    fields["peak"] = {"derive": "peak", "from": "depth"}
    changes = {"fields": fields, "places": {"wall": {"cells": 50}}}
    dying = ["--fault=die", "--fault-at=halfway", "--fault-share=0.3"]
    cluster = make_cluster(synthetic_study(40, *dying, changes=changes))
    cluster.run()
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        runs = manifest_of(maps)
        steps, cells = np.indices((ENSEMBLE.steps, ENSEMBLE.cells))
        peaks = ENSEMBLE.values(runs, cells, steps).max(1)
        np.testing.assert_array_equal(maps["peak"], reference_maps(peaks, cells[0], 0)[0])
        steps, cells = (index.ravel() for index in np.indices((2, 50)))
        expected = reference_maps(ENSEMBLE.values(runs, cells, steps, 1), cells, steps)[0]
        np.testing.assert_array_equal(maps["p"], expected.reshape(-1, 2, 50))


def test_a_source_that_is_not_kept_sends_nothing_and_yet_is_progress(make_cluster):
    fields = {"depth": {"keep": False}, "peak": {"derive": "peak", "from": "depth"}}
    cluster = make_cluster({"steps": 40, "fields": fields, "runs": {"step_timeout": "5s"}}).up()
    with quorra.attach(range(1000), dir=cluster.dir, run=0) as run:
        for step in range(40):
            if step == 39:
                assert attempts_at(cluster, 0)[0]["progress"] > 0.5
                assert not any(node["stats"]["bytes_received"] for node in cluster.nodes("rank"))
            run.send("depth", step, np.arange(1000.0) + step)
            time.sleep(0.2)
    assert (quorra.open(cluster.dir)["peak"] == np.arange(1000) + 39).all()


def test_mistakes_with_places_and_derived_fields_are_explained(make_cluster):
    study = merged(flood.STUDY, {"runs": {"count": 20}})
    study["fields"] = study["fields"] | {"depth": {"keep": False}}
    cluster: Cluster = make_cluster(study).up()
    wall, dry = np.arange(21), np.full(600, np.nan)
    mistakes = {
        'it sent "peak", which Quorra derives': lambda run: run.send("peak", 0, dry),
        "is NaN. .* give the field missing = 0": lambda run: run.send("depth", 0, dry),
        "600 values for 21 cell ids": lambda run: run.send("p", 0, np.zeros(600)),
        'step 1 of "head" is out of range': lambda run: run.send("head", 1, np.zeros(651)),
        'unknown place, "weir"': lambda run: run.attach_place("weir", wall),
        'place "wall", cell 20 is missing': lambda run: run.attach_place("wall", wall[:-1]),
        'place "wall", its mesh is not': lambda run: run.attach_place("wall", wall, wall),
        '"mesh" has its ids already': lambda run: run.attach_place("mesh", range(600)),
    }
    for run_id, (complaint, mistake) in enumerate(mistakes.items()):
        with pytest.raises(quorra.BadInput, match=complaint):
            with quorra.attach(range(600), dir=cluster.dir, run=run_id) as run:
                mistake(run)
    cluster.down()
    cluster.revise({"time": {"times": [0, 1, 3, 10, 30.7]}})
    assert (
        "the time of fields.depth was"
        in cluster.quorra("up", cluster.study_file, check=False).stderr
    )


@pytest.mark.parametrize("source", ["wall.cpp", "wall.f90"])
def test_compiled_solvers_send_a_place_from_several_ranks(make_cluster, source):
    fields = {"p": {"place": "wall", "steps": 2}, "suction": {"derive": "lowest", "from": "p"}}
    wall = {"cells": 6, "mesh": {"shape": [6]}}
    cluster = make_cluster({"cells": 3, "fields": fields, "places": {"wall": wall}}).up()
    mpirun(cluster, 3, compile_solver(source, cluster.home), QUORRA_RUN="0")
    maps = quorra.open(cluster.dir)
    assert maps["p_max"].values.tolist() == [[0, 1, 2, 3, 4, 5], [0, -1, -2, -3, -4, -5]]
    assert maps["suction_max"].values.tolist() == [0, -1, -2, -3, -4, -5]


@pytest.mark.parametrize("words", [[], ["ids by pointer"]])
def test_a_fortran_array_is_sent_as_it_is_however_it_lies_in_memory(
    make_cluster: MakeCluster, tmp_path: Path, words: list[str]
) -> None:
    command = [str(compile_solver("strided.f90", tmp_path)), *words]
    cluster = make_cluster({"cells": 6, "steps": 14, "runs": {"count": 1, "command": command}})
    cluster.run()
    with quorra.open(cluster.dir) as maps:
        assert maps.depth_max.values.tolist() == [[1, 2, 3, 4, 5, 6]] * 14


IN_THE_CALLER = pytest.mark.xfail(
    strict=True,
    raises=subprocess.CalledProcessError,
    reason="gfortran 12 follows the absent argument in the caller",
)


@pytest.mark.parametrize("words", [[], pytest.param(["absent"], marks=IN_THE_CALLER)])
def test_a_fortran_rank_without_cells_may_pass_expressions(
    make_cluster: MakeCluster, tmp_path: Path, words: list[str]
) -> None:
    cluster = make_cluster({"cells": 6, "steps": 2}).up()
    mpirun(cluster, 2, compile_solver("idle_rank.f90", tmp_path), *words, QUORRA_RUN="0")
    assert quorra.open(cluster.dir).depth_max.values.tolist() == [[1, 2, 3, 4, 5, 6]] * 2
