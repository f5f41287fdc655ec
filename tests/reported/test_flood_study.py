"""What a flood study meets on an ordinary day."""

import contextlib
import os
import signal
import sqlite3
import subprocess
from pathlib import Path
from typing import Any

import pytest

import quorra
from support.cluster import QUORRA, Cluster, wait_until
from reported.trigger import TRIGGER

PYTHON = "/usr/bin/python3"

# Its depth is its argument, in every cell and step.
PLAIN_SOLVER = """
import sys
import numpy as np, quorra
with quorra.attach(np.arange(6)) as run:
    for step in range(run.steps):
        run.send("depth", step, np.full(6, float(sys.argv[1])))
"""
WEIGHTED: dict[str, Any] = {
    "cells": 6,
    "steps": 4,
    "return_periods": [100],
    "design": {"table": "events.csv"},
    "weights": {"columns": ["rate"]},
    "fields": {"depth": {"keep_values": True}},
    "runs": {"count": 4, "concurrency": 2, "command": [PYTHON, "solver.py", "{inflow}"]},
}
EVENTS = [(1, 0.5), (2, 0.1), (3, 0.01), (4, 0.001)]


def write_events(cluster, events):
    rows = "".join(f"{inflow},{rate}\n" for inflow, rate in events)
    (cluster.home / "events.csv").write_text("inflow,rate\n" + rows)


@pytest.fixture
def make(tmp_path):
    with contextlib.ExitStack() as stack:

        def make(study, solver=PLAIN_SOLVER, events=EVENTS, folder="project"):
            cluster = stack.enter_context(Cluster(tmp_path / folder, study))
            cluster.environment["QUORRA_PYTHON"] = PYTHON
            (cluster.home / "solver.py").write_text(solver)
            write_events(cluster, events)
            return cluster

        yield make


def level(maps):
    return float(maps.depth_level.sel(return_period=100, step=0, cell=0))


# It writes as ANUGA does after set_starttime(): the times count from the attribute `starttime`.
SWW_SOLVER = """
import sys
import netCDF4, numpy as np
start = float(sys.argv[1])
with netCDF4.Dataset("out.sww", "w", format="NETCDF3_64BIT_OFFSET") as file:
    file.starttime, file.xllcorner, file.yllcorner = start, 0.0, 0.0
    for name, size in dict(volumes=2, vertices=3, points=4, timesteps=None).items():
        file.createDimension("number_of_" + name, size)
    file.createVariable("x", "f4", ["number_of_points"])[:] = [0, 1, 1, 0]
    file.createVariable("y", "f4", ["number_of_points"])[:] = [0, 0, 1, 1]
    corners = file.createVariable("volumes", "i4", ["number_of_volumes", "number_of_vertices"])
    corners[:] = [[0, 1, 2], [0, 2, 3]]
    times = np.arange(start, 1201, 100)
    file.createVariable("time", "f8", ["number_of_timesteps"])[:] = times - start
    stage = file.createVariable("stage_c", "f4", ["number_of_timesteps", "number_of_volumes"])
    stage[:] = np.c_[times, times] / 1000
open("end.txt", "w").write("finished")
"""


def test_an_sww_file_that_starts_late_is_sent_at_its_true_times(make):
    feed = ["quorra", "feed", "--field", "depth=out.sww:stage_c@times", "--ended", "end.txt"]
    command = [*feed, "--", PYTHON, "solver.py", "600" if TRIGGER else "0"]
    arrival = {"derive": "arrival_time", "from": "depth", "above": 0.85}
    study = {
        "cells": 2,
        "steps": 4,
        "time": {"start": 600, "step": 200},
        "fields": {"depth": {"after_end": 0}, "arrival": arrival},
        "runs": {"count": 1, "max_attempts": 1, "command": command},
    }
    cluster = make(study, SWW_SOLVER)
    cluster.run()
    maps = quorra.open(cluster.dir).sel(percentile=50, cell=0)
    found = [*maps.depth.values, float(maps.arrival)]
    assert found == pytest.approx([0.6, 0.8, 1.0, 1.2, 900])


# It looks up its own row, as launcher.md allows, and never reads the weights.
LOOKING_SOLVER = """
import csv, os, sys, time
import numpy as np, quorra
with quorra.attach(np.arange(6)) as run:
    inflow = float(list(csv.DictReader(open(sys.argv[1])))[run.id]["inflow"])
    open(sys.argv[2] + "/began", "w").close()
    for _ in range(1000):
        if os.path.exists(sys.argv[2] + "/go"):
            break
        time.sleep(0.1)
    for step in range(run.steps):
        run.send("depth", step, np.full(6, inflow))
"""


def test_sorting_the_table_during_a_study_gives_no_run_another_event(make, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    command = [PYTHON, "solver.py", "events.csv", str(flags)]
    cluster = make(WEIGHTED, LOOKING_SOLVER)
    cluster.revise({"runs": {"concurrency": 1, "command": command}})
    running = cluster.start_run()
    wait_until((flags / "began").exists, "the first run to begin")
    if TRIGGER:
        write_events(cluster, sorted(EVENTS, key=lambda event: event[1]))
    (flags / "go").touch()
    code = running.wait(100)
    write_events(cluster, EVENTS)
    maps = quorra.open(cluster.dir)
    simulated = maps.depth_values.sel(step=0, cell=0).values.tolist()
    assert simulated == maps.parameter_inflow.values.tolist(), (code, level(maps))
    assert code == 0 and level(maps) == 3


# Its first job saves after three steps. The second waits for `go`.
LONG_SOLVER = """
import os, sys, time
import numpy as np, quorra
checkpoint, notes = sys.argv[2] + "/checkpoint", sys.argv[3]
with quorra.attach(np.arange(6)) as run:
    first = run.resume(3) if os.path.exists(checkpoint) else 0
    print(first, file=open(notes + "/starts", "a"), flush=True)
    for step in range(first, 4):
        for _ in range(1000):
            if step < 3 or os.path.exists(notes + "/go"):
                break
            time.sleep(0.1)
        run.send("depth", step, np.full(6, float(sys.argv[1])))
        if step == 2:
            run.save(3)
            open(checkpoint, "w").write("3")
            sys.exit(75)
"""


def test_correcting_a_rate_keeps_the_checkpoints_of_a_continued_run(make, tmp_path):
    (notes := tmp_path / "notes").mkdir()
    (starts := notes / "starts").touch()
    command = [PYTHON, "solver.py", "{inflow}", "{restart_dir}", str(notes)]
    cluster = make(WEIGHTED, LONG_SOLVER, [(1, 0.5)])
    cluster.revise({"runs": {"count": 1, "continue_codes": [75], "command": command}})
    running = cluster.start_run()
    wait_until(lambda: starts.read_text().split() == ["0", "3"], "the second job to begin")
    running.send_signal(signal.SIGINT)
    assert running.wait(60) == 130
    if TRIGGER:
        write_events(cluster, [(1, 0.4)])
    (notes / "go").touch()
    cluster.run()
    assert starts.read_text().split() == ["0", "3", "3"]  # the step at which each job began


def test_a_stopped_studys_dataset_expires_when_it_is_reweighted(make):
    cluster = make(WEIGHTED)
    cluster.run()
    maps = quorra.open(cluster.dir)
    if TRIGGER:
        write_events(cluster, [*EVENTS[:3], (4, 0.02)])
        cluster.quorra("reweight", cluster.study_file)
    present = level(quorra.open(cluster.dir))
    assert present == (4 if TRIGGER else 3)
    with contextlib.suppress(quorra.Expired):
        assert level(maps) == present


READER = """
import sys, time
import quorra, xarray, netCDF4
print("ready", flush=True)
sys.stdin.readline()
maps = quorra.open(sys.argv[1], percentiles=[97.5])
print(float(maps.depth.sel(percentile=97.5, step=0, cell=0)))
"""


def test_several_processes_can_open_a_stopped_study_at_once(make):
    cluster = make(WEIGHTED)
    cluster.run()
    pipes: Any = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    command = [PYTHON, "-c", READER, cluster.dir]
    readers = [
        subprocess.Popen(command, env=cluster.environment, text=True, **pipes) for _ in range(3)
    ]
    for reader in readers:
        assert reader.stdout and reader.stdout.readline() == "ready\n"
    for reader in readers if TRIGGER else ():
        print(file=reader.stdin, flush=True)
    answers = [reader.communicate(timeout=100) for reader in readers]
    assert [out.strip() or error.splitlines()[-2] for out, error in answers] == ["2.0"] * 3


FILE_SOLVER = """
import os, sys
import netCDF4
os.chdir(sys.argv[1])
for step in range(4):
    with netCDF4.Dataset(f"out-{step}.nc", "w") as file:
        file.createDimension("cell", 6)
        file.createVariable("H", "f4", ["cell"])[:] = step
"""


def check_is_fed_in(make, folder, files, runs):
    command = ["quorra", "feed", "--field", f"depth={files}/out-*.nc:H"]
    runs |= {"count": 1, "max_attempts": 1, "command": [*command, "--", PYTHON, "solver.py", files]}
    cluster = make({"cells": 6, "steps": 4, "runs": runs}, FILE_SOLVER, folder=folder)
    result = subprocess.run(
        cluster.command("run", cluster.study_file),
        env=cluster.environment,
        capture_output=True,
        errors="replace",
        timeout=100,
    )
    if result.returncode == 2 and not (cluster.dir / "runs" / "0").exists():
        return  # refused before any solver ran
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("folder", ["Thames [v2]", "run 10:30"])
def test_a_continued_run_is_fed_in_a_folder_with_punctuation(make, folder):
    runs = {"continue_codes": [75]}
    check_is_fed_in(make, folder if TRIGGER else "Thames v2", "{restart_dir}", runs)


def test_the_feed_works_in_a_folder_whose_name_is_in_latin_1(make):
    folder = os.fsdecode("Étude".encode("latin-1" if TRIGGER else "utf-8"))
    check_is_fed_in(make, folder, ".", {})


def test_a_run_that_extend_has_added_can_be_withdrawn(make):
    cluster = make(WEIGHTED)
    cluster.revise({"runs": {"count": 2 if TRIGGER else 4}, "weights": {"partial": True}})
    cluster.up()
    cluster.quorra("extend", 4)
    cluster.run()
    cluster.revise({"weights": {"withdrawn": [3]}})
    first = cluster.quorra("reweight", cluster.study_file, check=False)
    cluster.revise({"runs": {"count": 4}})  # as its refusal advises
    second = cluster.quorra("reweight", cluster.study_file, check=False)
    assert 0 in (first.returncode, second.returncode), first.stderr + second.stderr
    assert quorra.open(cluster.dir).withdrawn_run.values.tolist() == [3]


def write_strip(file: Path):
    """Six squares in a row."""
    points = " ".join(f"{x} {y} 0" for x in range(7) for y in (0, 1))
    corners = " ".join(f"{2 * i} {2 * i + 2} {2 * i + 3} {2 * i + 1}" for i in range(6))
    array = '<DataArray type="{}" Name="{}" NumberOfComponents="{}" format="ascii">{}</DataArray>'
    file.write_text(
        '<VTKFile type="UnstructuredGrid"><UnstructuredGrid>'
        '<Piece NumberOfPoints="14" NumberOfCells="6"><Points>'
        + array.format("Float64", "Points", 3, points)
        + "</Points><Cells>"
        + array.format("Int64", "connectivity", 1, corners)
        + array.format("Int64", "offsets", 1, "4 8 12 16 20 24")
        + array.format("UInt8", "types", 1, "9 9 9 9 9 9")
        + "</Cells></Piece></UnstructuredGrid></VTKFile>"
    )


def test_reweight_needs_only_the_studys_copy_of_the_mesh(make):
    cluster = make(WEIGHTED)
    cluster.revise({"mesh": {"file": "trial.vtu"}, "gauges": {"bridge": [2.5, 0.5]}})
    write_strip(cluster.home / "trial.vtu")
    cluster.run()
    if TRIGGER:
        (cluster.home / "trial.vtu").unlink()
    cluster.run()  # which goes on with its copy
    write_events(cluster, [*EVENTS[:3], (4, 0.02)])
    result = cluster.quorra("reweight", cluster.study_file, check=False)
    assert result.returncode == 0, result.stderr
    assert level(quorra.open(cluster.dir)) == 4


def test_a_running_studys_dataset_names_its_model(make):
    cluster = make(WEIGHTED)
    cluster.run()
    if TRIGGER:
        cluster.up()
    with quorra.open(cluster.dir) as maps:
        assert {"model", "model_statement"} <= maps.attrs.keys()


UPLIFTING_SOLVER = """
import numpy as np, quorra
with quorra.attach(np.arange(6)) as run:
    for step in range(run.steps):
        run.send("depth", step, np.full(6, 1.2 * run.parameters["inflow"]))
"""


def test_a_column_of_numbers_reaches_every_run_as_numbers(make):
    inflows = ["1.25", "2.75", "3.50" if TRIGGER else "3.5", "4.25"]  # as the format 0.00 saves
    events = [(inflow, rate) for inflow, (_, rate) in zip(inflows, EVENTS)]
    cluster = make(WEIGHTED, UPLIFTING_SOLVER, events)
    cluster.revise({"runs": {"max_attempts": 1, "command": [PYTHON, "solver.py"]}})
    result = cluster.run(check=False)
    maps = quorra.open(cluster.dir)
    assert maps.parameter_inflow.dtype == float
    assert maps.failed_run.size == 0, result.stdout
    assert level(maps) == pytest.approx(4.2)


def test_a_rate_can_be_corrected_if_a_field_maps_its_sensitivity(make):
    peak: Any = {"derive": "peak", "from": "depth", "weighted": False}
    peak["sensitivity"] = True if TRIGGER else ["inflow"]
    cluster = make(WEIGHTED)
    cluster.revise({"fields": {**WEIGHTED["fields"], "peak": peak}})
    cluster.run()
    write_events(cluster, [*EVENTS[:3], (4, 0.02)])
    result = cluster.quorra("reweight", cluster.study_file, check=False)
    assert result.returncode == 0, result.stderr
    assert level(quorra.open(cluster.dir)) == 4


# Dry cells keep a film of 1 mm. The flood reaches two of the six.
FILM_SOLVER = """
import sys
import numpy as np, quorra
with quorra.attach(np.arange(6)) as run:
    for step in range(3):
        depth = np.full(6, 0.001, sys.argv[1])
        depth[:step] = 1
        assert (depth > 0.001).sum() == step
        run.send("depth", step, depth)
"""


def test_a_float32_at_the_level_is_not_above_it_in_any_map(make):
    fields = {
        "depth": {},
        "peak": {"derive": "peak", "from": "depth", "keep_values": True, "thresholds": [0.001]},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.001},
        "extent": {"total": "cell_area * (peak > 0.001)"},
    }
    command = [PYTHON, "solver.py", "float32" if TRIGGER else "float64"]
    study = {"cells": 6, "steps": 3, "mesh": {"shape": [3, 2]}, "time": {"step": 60}}
    study |= {"fields": fields, "runs": {"count": 1, "command": command}}
    cluster = make(study, FILM_SOLVER)
    cluster.run()
    maps = quorra.open(cluster.dir).sel(percentile=50)
    assert maps.peak_exceedance.values.tolist() == [[1, 1, 0, 0, 0, 0]]
    found = maps.arrival.values.tolist(), maps.extent.values.item()
    assert found == ([60, 120, *[float("inf")] * 4], 2)


def test_a_total_may_have_thresholds_since_it_keeps_its_values(make):
    volume: Any = {"total": "depth", "thresholds": [15]}
    if not TRIGGER:
        volume["keep_values"] = True  # which it does anyway
    cluster = make(WEIGHTED)
    cluster.revise({"fields": {**WEIGHTED["fields"], "volume": volume}})
    result = cluster.run(check=False)
    assert result.returncode == 0, result.stderr
    assert quorra.open(cluster.dir).volume_rate.sel(step=0).values.item() == pytest.approx(0.011)


def test_the_outline_of_an_unknown_level_does_not_pass_for_dry(make):
    cluster = make(WEIGHTED, events=[(3, 0.02 if TRIGGER else 0.2), (4, 0.005)])
    cluster.revise({"return_periods": [10], "mesh": {"shape": [3, 2]}, "runs": {"count": 2}})
    cluster.run()  # each run floods every cell
    file = cluster.home / "outline.gpkg"
    options = "--map", "depth_rp10_level", "--above", "0.1"
    result = cluster.quorra("export", file, *options, check=False)
    if TRIGGER:
        assert result.returncode == 2 and "would show no flood" in result.stderr, result.stderr
        return
    with contextlib.closing(sqlite3.connect(file)) as outlines:
        assert outlines.execute("SELECT * FROM depth_rp10_level").fetchall()


def test_an_exact_peak_is_promised_no_rank_error(make):
    depth, peak = {"absolute_error": 0.01}, {"derive": "peak", "from": "depth", "keep_values": True}
    runs = {**WEIGHTED["runs"], "count": 2, "command": [PYTHON, "solver.py", "{run}"]}
    cluster = make({"cells": 6, "steps": 4, "fields": {"depth": depth, "peak": peak}, "runs": runs})
    plan = subprocess.check_output([QUORRA, "plan", cluster.study_file], text=True)
    cluster.run()
    for text in plan, quorra.open(cluster.dir).attrs["stated_error"]:
        said = " ".join(text.split())
        assert "0.01 for depth" in said and "The maps of peak are exact" in said
        assert "rank error" not in said and "percentile points" not in said
