"""What a solver sends, and a reader gets back, in ordinary scripts."""

import contextlib
import re
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import netCDF4
import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster, within
from support.exports import export
from support.given_values import ONE_RANK, send_runs, served_manifest
from support.preload import HOLD, FailingCalls
from support.solvers import compile_solver, run_solver


IDS = np.arange(4)


def study_of_peaks(make_cluster: MakeCluster, times: list[int], *sent: str) -> Cluster:
    fields: dict[str, Any] = {}
    for name in sent:
        fields[name] = {"keep": False, "after_end": 0}
        fields[f"peak_{name}"] = {"derive": "peak", "from": name}
    study = {"cells": IDS.size, "steps": len(times), "time": {"times": times}, "fields": fields}
    return make_cluster(study | ONE_RANK).up()


def check_is_whole_or_uncounted(cluster: Cluster, field: str, peak: float) -> None:
    with quorra.open(cluster.dir) as maps:
        assert maps.run.size == 0 or maps[f"peak_{field}_max"].values[0] == peak


def send_rising_depth(cluster: Cluster, end: int, stop: int) -> None:
    with contextlib.suppress(quorra.BadInput), quorra.attach(IDS, dir=cluster.dir, run=0) as run:
        run.ends_at("depth", end)
        for time in range(0, stop + 1, 10):
            run.send_at("depth", time, np.full(IDS.size, float(time)))


def test_a_run_that_stops_many_sends_before_its_end_never_counts(make_cluster: MakeCluster) -> None:
    cluster = study_of_peaks(make_cluster, [0, 1_000_000], "depth")
    send_rising_depth(cluster, end=600, stop=120)
    check_is_whole_or_uncounted(cluster, "depth", 600)


def test_a_run_is_held_to_an_end_that_is_after_the_last_map(make_cluster: MakeCluster) -> None:
    cluster = study_of_peaks(make_cluster, [0, 50, 100], "depth")
    send_rising_depth(cluster, end=600, stop=120)
    check_is_whole_or_uncounted(cluster, "depth", 600)


def test_fields_that_are_sent_by_time_must_stop_together(make_cluster: MakeCluster) -> None:
    cluster = study_of_peaks(make_cluster, [0, 3600, 7200], "depth", "speed")
    with contextlib.suppress(quorra.BadInput), quorra.attach(IDS, dir=cluster.dir, run=0) as run:
        run.ends_at("depth", 600)
        for name, stop in ("depth", 600), ("speed", 120):
            for time in range(0, stop + 1, 10):
                run.send_at(name, time, np.full(IDS.size, float(time)))
    check_is_whole_or_uncounted(cluster, "speed", 600)


def test_a_short_run_may_end_before_a_fields_first_step(make_cluster: MakeCluster) -> None:
    speed = {"after_end": 0, "steps": 2, "time": {"times": [20, 30]}}
    fields = {"depth": {"after_end": 0}, "speed": speed}
    cluster = make_cluster({"cells": 4, "time": {"step": 10}, "fields": fields} | ONE_RANK).up()
    with quorra.attach(IDS, dir=cluster.dir, run=0) as run:
        run.ends_at("depth", 1)
        for name in run.fields:
            for step in np.flatnonzero(run.times_of(name) <= 10):
                run.send(name, step, np.ones(4))
    assert served_manifest(cluster) == [0]


def test_a_packed_fill_value_is_missing_without_its_mask(make_cluster: MakeCluster) -> None:
    study = {"cells": 4, "steps": 1, "fields": {"depth": {"missing": 0}}}
    cluster = make_cluster(study | ONE_RANK).up()
    with netCDF4.Dataset(cluster.home / "out.nc", "w") as file:
        file.createDimension("cell", 4)
        depth = file.createVariable("depth", "i2", ["cell"], fill_value=32767)
        depth.scale_factor = 0.01
        depth[:] = np.ma.masked_equal([1.0, 2, 3, 0], 0)
        file.set_auto_mask(False)
        with pytest.raises(quorra.BadInput, match="without its mask"):
            with quorra.attach(IDS, dir=cluster.dir, run=0) as run:
                run.send("depth", 0, depth)
    with quorra.open(cluster.dir) as maps:
        assert maps.run.size == 0


def test_netcdf4_variables_with_other_orders_of_names_are_refused(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"cells": 4, "steps": 1} | ONE_RANK).up()
    ids = IDS.reshape(2, 2)
    with netCDF4.Dataset(cluster.home / "out.nc", "w") as file:
        file.createDimension("x", 2)
        file.createDimension("y", 2)
        file.createVariable("id", "i4", ["y", "x"])[:] = ids
        file.createVariable("depth", "f4", ["x", "y"])[:] = ids.T
        with pytest.raises(quorra.BadInput, match="Transpose"):
            with quorra.attach(file["id"], dir=cluster.dir, run=0) as run:
                run.send("depth", 0, file["depth"])
    with quorra.open(cluster.dir) as maps:
        assert maps.run.size == 0


def test_an_outline_in_degrees_has_the_area_that_a_total_has(make_cluster: MakeCluster) -> None:
    mesh = {"shape": [2, 2], "origin": [10, 60], "spacing": [0.01, 0.01], "crs": "EPSG:4326"}
    fields = {"depth": {}, "extent": {"total": "cell_area * (depth > 0.1)"}}
    cluster = make_cluster({"cells": 4, "steps": 1, "mesh": mesh, "fields": fields} | ONE_RANK).up()
    with quorra.attach(IDS, dir=cluster.dir, run=0) as run:
        run.send("depth", 0, np.ones(4))
    file = export(cluster, "outline.gpkg", "--map=depth_p50", "--above=0.1")
    with contextlib.closing(sqlite3.connect(file)) as outlines, quorra.open(cluster.dir) as maps:
        (area,) = outlines.execute("SELECT sum(area) FROM depth_p50").fetchone()
        assert area == pytest.approx(maps.extent_values.values.item(), rel=0.01)


def test_a_plus_sign_does_not_make_a_number_text(make_cluster: MakeCluster) -> None:
    study = {"cells": 4, "steps": 1, "design": {"table": "cases.csv"}, "runs": {"count": 2}}
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "cases.csv").write_text("rise\n-0.5\n+0.5\n")
    with quorra.attach(IDS, dir=cluster.up().dir, run=0) as run:
        run.send("depth", 0, np.ones(4))
    with quorra.open(cluster.dir) as maps:
        assert maps.parameter_rise.values.tolist() == [-0.5]


def test_an_extended_study_states_an_error_that_its_maps_keep(make_cluster: MakeCluster) -> None:
    study = {"cells": 200, "steps": 1, "error": 5, "runs": {"count": 10, "concurrency": 8}}
    cluster = make_cluster(study | ONE_RANK)
    cluster.up().quorra("extend", 400)
    values = np.random.default_rng(1).random((400, 1, 200), np.float32)
    send_runs(cluster, values, at_once=8)
    with quorra.open(cluster.dir) as maps:
        worst = abs((values <= maps.depth.sel(percentile=50).values).sum(axis=0) - 200).max()
        claim = re.search(r"at most \d+, \d+, (\d+), \d+, \d+ places away", maps.stated_error)
        assert claim and worst <= int(claim[1]), maps.stated_error


def test_opening_a_study_warns_of_weights_that_it_has_not_read(make_cluster: MakeCluster) -> None:
    weights = {"table": "rates.csv", "columns": ["rate"]}
    study = {"cells": 4, "steps": 1, "fields": {"depth": {"keep_values": True}}, "weights": weights}
    cluster = make_cluster(study | {"runs": {"count": 2}} | ONE_RANK)
    (cluster.home / "rates.csv").write_text("run,rate\n0,1\n1,9\n")
    send_runs(cluster.up(), np.arange(8.0).reshape(2, 1, 4))
    cluster.quorra("export")
    cluster.down()
    (cluster.home / "rates.csv").write_text("run,rate\n0,8\n1,2\n")
    with pytest.warns(UserWarning, match="other weights"):
        quorra.open(cluster.dir).close()


def test_a_time_is_in_the_units_that_its_field_names(make_cluster: MakeCluster) -> None:
    arrival = {"derive": "arrival_time", "from": "depth", "above": 0.1, "units": "min"}
    time = {"step": 600, "units": "s"}
    study = {"cells": 4, "steps": 2, "time": time, "fields": {"depth": {}, "arrival": arrival}}
    cluster = make_cluster(study | ONE_RANK)
    started = cluster.quorra("up", cluster.study_file, check=False)
    assert started.returncode == 2 and "but its values are in s" in started.stderr


def test_a_dry_cells_stand_in_is_not_interpolated(make_cluster: MakeCluster) -> None:
    study = {"cells": 4, "steps": 2, "time": {"step": 10}, "fields": {"level": {"missing": -9999}}}
    cluster = make_cluster(study | ONE_RANK).up()
    with quorra.attach(IDS, dir=cluster.dir, run=0) as run:
        for time, level in (0, np.nan), (9.01, np.nan), (10.01, 250):
            run.send_at("level", time, np.full(4, float(level)))
    with quorra.open(cluster.dir) as maps:
        assert maps.level_max.values[1, 0] in (-9999, 250)


def test_outlines_of_many_steps_take_little_memory(make_cluster: MakeCluster) -> None:
    study = {
        "cells": 250_000,
        "steps": 60,
        "percentiles": [50],
        "estimator": "compact",
        "mesh": {"shape": [500, 500]},
    }
    cluster = make_cluster(study | ONE_RANK).up()
    send_runs(cluster, np.random.default_rng(1).random((1, 60, 250_000), np.float32))
    command = cluster.command(
        "export", cluster.home / "ponds.gpkg", "--above=0.7", "--map=depth_p50"
    )
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    output = subprocess.check_output([sys.executable, "-c", measure, *command])
    assert int(output.split()[-1]) * 1024 < 450e6, output


def test_a_read_from_a_hung_disk_raises_after_its_patience(
    make_faulty_cluster: MakeCluster, faults: FailingCalls
) -> None:
    cluster = make_faulty_cluster(
        {"fields": {"depth": {"keep_values": True}}, "runs": {"count": 200}} | ONE_RANK
    ).up()
    send_runs(cluster, np.random.default_rng(1).random((20, 4, 1000)))
    with quorra.open(cluster.dir, patience=2) as maps, ThreadPoolExecutor() as pool:
        with faults.during("read", HOLD, "rank", "/nodes/"):
            read = pool.submit(maps.depth_values.load)
            has_ended = within(40, read.done)
    assert has_ended


LATER_START = """
import sys
import numpy, quorra

with quorra.attach(numpy.arange(4)) as run:
    run.resume()
    run.send_at("depth", 0.1 if run.attempt == 1 else float(sys.argv[1]), numpy.ones(4))
    if run.attempt == 1:
        sys.exit(1)
    run.send_at("depth", 20, numpy.ones(4))
"""


def test_a_run_that_begins_afresh_may_take_a_longer_first_step(make_cluster: MakeCluster) -> None:
    command = [sys.executable, "solver.py", "0.11"]
    runs = {"count": 1, "command": command, "continue_codes": [75]}
    study = {"cells": 4, "steps": 2, "time": {"start": 10, "step": 10}, "runs": runs}
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "solver.py").write_text(LATER_START)
    cluster.run()


def test_reweighting_from_a_table_in_a_template_changes_no_model(make_cluster: MakeCluster) -> None:
    script = "import quorra\nwith quorra.attach([0]) as run:\n    run.send('depth', 0, [1.0])\n"
    runs = {"count": 2, "command": [sys.executable, "solver.py"], "templates": ["case"]}
    weights = {"table": "case/rates.csv", "columns": ["rate"]}
    study = {"cells": 1, "steps": 1, "fields": {"depth": {"keep_values": True}}, "runs": runs}
    cluster = make_cluster(study | {"weights": weights} | ONE_RANK)
    (cluster.home / "solver.py").write_text(script)
    (cluster.home / "case").mkdir()
    (cluster.home / "case/input.txt").write_text("{run}")
    table = cluster.home / str(weights["table"])
    table.write_text("run,rate\n0,1\n1,9\n")
    cluster.run()
    table.write_text("run,rate\n0,8\n1,2\n")
    cluster.quorra("reweight", cluster.study_file)
    cluster.run()


def test_any_runs_may_be_chosen_from_a_stopped_study_with_text(make_cluster: MakeCluster) -> None:
    study = {"cells": 4, "steps": 1, "design": {"table": "cases.csv"}, "runs": {"count": 4}}
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "cases.csv").write_text("storm,inflow\na,900\nb,100\nc,800\nd,200\n")
    send_runs(cluster.up(), np.ones((4, 1, 4)), at_once=1)
    cluster.down()
    with quorra.open(cluster.dir) as maps:
        assert maps.parameter_storm[maps.parameter_inflow > 500].values.tolist() == ["a", "c"]


TRAPPING_SOLVER = """
#define _GNU_SOURCE
#include <fenv.h>
#include <quorra/quorra.h>
int main(void) {
  const int64_t id = 0;
  const double depth = 1;
  quorra_run* run;
  feenableexcept(FE_ALL_EXCEPT);
  return quorra_attach(0, 0, &id, 1, &run) || quorra_send_f64(run, "depth", 0, &depth, 1) ||
         quorra_finish(run);
}
"""


def test_a_solver_may_trap_inexact_results(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 1, "steps": 1} | ONE_RANK).up()
    source = cluster.home / "trapping.c"
    source.write_text(TRAPPING_SOLVER)
    run_solver(cluster, 0, compile_solver(str(source), cluster.home, "-lm"))
