"""An import only adds rows to the study, and only of runs that agree with the others."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest

import quorra
from quorra._command import find_program, run_program
from quorra.feed import datums
from system.test_import import KEPT, command, flood, imported, in_a_folder  # noqa: F401

ONE_RANK = "server = {ranks = 1, coordinators = 1, etcd_members = 1}\n"
WEIGHTS = 'return_periods = [100]\nweights.columns = ["rate"]\n'


def save(file: str, depth: Any, units: str = "m", times: Any = (0, 60, 120), **more: Any) -> None:
    Path(file).parent.mkdir(exist_ok=True)
    sizes = {"time": len(times)} | more.get("axes", {"cell": 4})
    with netCDF4.Dataset(file, "w") as data:
        for name, size in sizes.items():
            data.createDimension(name, size)
        axis = data.createVariable("time", "f8", ("time",))
        axis[:], axis.units = times, more.get("time_units", "s")
        array = data.createVariable("depth", "i2" if "packing" in more else "f4", tuple(sizes))
        array.setncatts({"units": units} | more.get("packing", {}))
        array[:] = depth


def keys(text: str = "") -> str:
    Path("more.toml").write_text(ONE_RANK + text)
    return "--study=more.toml"


def depths(directory: str = "study") -> list[float]:
    values = quorra.open(directory).depth_values.dropna("run").values
    return sorted(values.reshape(len(values), -1)[:, 0])


def rates(*values: float) -> str:
    rows = (f"r{run}.nc,{rate}\n" for run, rate in enumerate(values))
    Path("inputs.csv").write_text("result,rate\n" + "".join(rows))
    return "--table=inputs.csv"


def test_a_withdrawal_and_a_corrected_rate_outlast_later_imports() -> None:
    for run in range(3):
        save(f"runs/r{run}.nc", run + 1)
    study = keys(f"{WEIGHTS}weights.withdrawn = []\n{KEPT}")
    imported("runs", rates(0.1, 0.2, 0.3), study)
    for file, old, new in ("study.toml", "[]", "[1]"), ("samples.csv", "0.3", "0.35"):
        path = Path("study/import", file)
        path.write_text(path.read_text().replace(old, new))
    run_program(Path("study"), "reweight", "study/import/study.toml")
    save("runs/r3.nc", 4)
    assert "weights of 1 earlier" in imported("runs", rates(0.15, 0.2, 0.3, 0.4), study)
    assert depths() == [1, 3, 4]
    weights = quorra.open("study").run_weight.sortby("run").values.ravel()
    assert weights[[0, 2, 3]].tolist() == [0.15, 0.35, 0.4]
    study = keys(f"{WEIGHTS}weights.withdrawn = [0]\n{KEPT}")
    assert "would undo another edit" in imported("runs", "--table=inputs.csv", study, code=2)


def test_rates_that_are_left_out_and_the_worse_side_reach_another_study() -> None:
    save("runs/r0.nc", 1)
    save("runs/r1.nc", 2)
    Path("runs/r2.nc").touch()
    study = keys(f"{WEIGHTS}{KEPT}low_is_worse = true\n")
    imported("runs", rates(0.1, 0.2, 0.003, 0.004), study, code=1)
    imported("--from=study", keys(WEIGHTS), into="joined", code=1)
    for directory in "study", "joined":
        maps = quorra.open(directory)
        assert float(maps.missing_rate) == pytest.approx(0.007) and (maps.depth_level == 1).all()
    save("runs/r2.nc", 3)
    save("runs/r3.nc", 4)
    imported("runs", "--table=inputs.csv")
    imported("--from=study", into="joined")
    assert depths("joined") == [1, 2, 3, 4] and quorra.open("joined").missing_rate == 0


def test_a_missing_rate_that_comes_by_two_ways_is_missing_once() -> None:
    save("runs/r0.nc", 1)
    imported("runs", rates(0.1, 0.004), keys(WEIGHTS + KEPT))
    imported("--from=study", keys(WEIGHTS), into="middle", code=1)
    imported("--from=middle", keys(WEIGHTS), into="joined", code=1)
    imported("--from=study", into="joined", code=1)
    imported("--from=joined")
    for directory in "study", "joined":
        assert float(quorra.open(directory).missing_rate) == pytest.approx(0.004)
    save("runs/r1.nc", 2)
    imported("runs", "--table=inputs.csv")
    imported("--from=study", into="joined")
    assert depths("joined") == [1, 2] and quorra.open("joined").missing_rate == 0


@pytest.mark.xfail(strict=True, reason="each study's row without a file stays a failed run")
def test_two_halves_of_one_table_lack_no_rate_once_they_are_joined() -> None:
    for run in range(2):
        save(f"runs/r{run}.nc", run + 1)
        imported(f"runs/r{run}.nc", rates(0.1, 0.2), keys(WEIGHTS + KEPT), into=f"half{run}")
        words = command(f"--from=half{run}", keys(WEIGHTS), into="joined")
        subprocess.run(words, capture_output=True)
    assert depths("joined") == [1, 2] and quorra.open("joined").missing_rate == 0


def test_a_table_of_weights_must_name_the_files() -> None:
    save("runs/r2.nc", 1)
    save("runs/r10.nc", 2)
    study = keys(f'{WEIGHTS}weights.table = "rates.csv"\n{KEPT}')
    Path("rates.csv").write_text("run,rate\n0,0.1\n1,0.001\n")
    assert "which file's" in imported("runs", study, code=2)
    Path("rates.csv").write_text("file,rate\nr10.nc,0.001\nr2.nc,0.1\n")
    imported("runs", study)
    assert (quorra.open("study").depth_level == 1).all()


def test_a_study_with_its_own_runs_remembers_its_field_and_asks_once_it_has_had_two() -> None:
    for run in range(4):
        save(f"{run}/r{run}.nc", 100 * (run + 1) if run < 2 else 3, units="")
    Path("own.toml").write_text(f'name="a"\ncells=4\nsteps=3\nruns.count=4\n{ONE_RANK}{KEPT}')
    run_program(Path("study"), "up", "own.toml")
    imported("0/r{run}.nc", "--field=depth==depth / 100")
    imported("1/r{run}.nc")
    imported("2/r{run}.nc", "--field=depth")
    assert "Say with --field" in imported("3/r{run}.nc", code=2)
    assert depths() == [1, 2, 3]


def test_a_fed_run_counts_once_from_its_study_and_its_file_and_a_dry_twin_on_demand() -> None:
    save("runs/r0.nc", 0)
    save("runs/r1.nc", 1)
    save("second/r0.nc", 0)
    feed = json.dumps([find_program(), "feed", "--field", f"depth={Path.cwd()}/runs/r{{run}}.nc"])
    text = f'name="a"\ncells=4\nsteps=3\nruns.count=2\nruns.command={feed}\n{ONE_RANK}{KEPT}'
    Path("pilot.toml").write_text(text)
    run_program(Path("pilot"), "run", "pilot.toml")
    imported("--from=pilot", keys())
    assert "0 runs imported, 0 had counted before, 2 left out" in imported("runs", code=1)
    imported("second", keys(KEPT), into="other")
    imported("--from=other", code=1)
    for _ in range(2):
        imported("--from=other", "--as-new")
    assert depths() == [0, 0, 1]


@pytest.mark.xfail(
    strict=True, reason="a file is compared by its whole arrays, not by what is sent"
)
def test_a_run_that_was_fed_in_part_counts_once_from_its_study_and_its_file() -> None:
    save("runs/r0.nc", 1)
    field = f"depth={Path.cwd()}/runs/r{{run}}.nc@last"
    feed = json.dumps([find_program(), "feed", "--field", field])
    text = f'name="a"\ncells=4\nsteps=1\nruns.count=1\nruns.command={feed}\n{ONE_RANK}{KEPT}'
    Path("pilot.toml").write_text(text)
    run_program(Path("pilot"), "run", "pilot.toml")
    imported("--from=pilot", keys())
    imported("runs", "--field=depth@last", code=1)


@pytest.mark.parametrize("kind", ["hdf5", "packed", "rounded"])
def test_a_copy_that_saves_room_is_asked_about(kind: str) -> None:
    values, other = (flood(seed)[:3, 0, :4] for seed in range(2))
    if kind == "hdf5":
        os.mkdir("runs")
        for name, array, how in ("a", values, None), ("b", other, None), ("c", values, "gzip"):
            with h5py.File(f"runs/{name}.h5", "w") as file:
                file.create_dataset("depth", data=array, compression=how)
    else:
        more = {"packing": {"scale_factor": 1.3e-4}} if kind == "packed" else {}
        save("runs/a.nc", values)
        for name, array in ("b", other), ("c", values):
            save(f"runs/{name}.nc", array if more else array.round(2), "m", (0, 60, 120), **more)
    said = imported("runs", keys("cells = 4\nsteps = 3\n[fields.depth]"), code=1)
    assert "2 runs imported" in said and "values as a." in said


@pytest.mark.parametrize(
    "odd, options, own, why",
    [
        ({"units": "ft"}, ["--field=depth==depth + 0"], "", "say ft"),
        ({"units": "ft"}, [], "cells = 4\nsteps = 3\n", "say ft"),
        ({"units": "m TAW"}, [], "", "another datum"),
        ({"units": "m TAW"}, ["--field=depth==depth + 0"], "", "datum of"),
        ({"times": (0, 3600, 7200)}, [], "cells = 4\nsteps = 3\n", "3600 s apart"),
        ({"times": (600, 660, 720)}, [], "", "begins at 600 s"),
        ({"times": (0,)}, ["--field=depth=depth@last"], "", "stop early"),
    ],
)
def test_a_run_that_is_unlike_the_others_is_left_out_though_it_is_the_first(
    odd: dict[str, Any], options: list[str], own: str, why: str
) -> None:
    for run in range(3):
        save(f"runs/r{run}.nc", run + 1, **{"units": "m NAP"} | (odd if run == 0 else {}))
    assert why in imported("runs", keys(own + KEPT), *options, code=1)
    assert depths() == [2, 3]


@pytest.mark.parametrize(
    "one, other, aspect",
    [
        ("m NAP", "mTAW", "datum"),
        ("ft NAVD88", "feet above NGVD 29", "datum"),
        ("m NN", "m NHN", "datum"),
        ("degrees from north", "degrees from east", "zero"),
        ("deg clockwise", "deg counter-clockwise", "sense"),
        ("mAOD", "m above Ordnance Datum", ""),
        ("m NAP", "m", ""),
        ("m a.s.l.", "m TAW", ""),
    ],
)
def test_datums_differ_only_if_both_are_stated(one: str, other: str, aspect: str) -> None:
    assert datums.difference(one, other) == aspect


def test_times_that_are_a_little_late_stay_where_they_are_with_their_date() -> None:
    units = "seconds since 2021-03-09 06:00:00 00:00   ! cold start"
    for run in range(3):
        save(f"runs/r{run}.nc", run, times=np.array([600, 1200]) + 0.4 * run, time_units=units)
    imported("runs", keys())
    time = quorra.open("study").time
    assert time.values.tolist() == [600, 1200] and "since 2021-03-09 06:00:00" in time.units


@pytest.mark.parametrize("name, why", [("realization", "5 runs along"), ("case", "which axes")])
def test_an_axis_of_runs_is_not_taken_for_cells(name: str, why: str) -> None:
    save("runs/all.nc", 1, axes={name: 5, "y": 2, "x": 3})
    assert why in imported("runs", code=2)
