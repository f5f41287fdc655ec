"""`quorra import` counts each finished run once, with its own row of the table."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator

import meshio
import netCDF4
import numpy as np
import pytest

import quorra
from quorra._api import Api
from quorra._command import find_program, run_program
from quorra.feed import importing
from quorra.feed.import_files import Finished, find_runs, rows_of
from support.synthetic import Array

SHAPE, ERROR = (4, 5, 6), 0.01
KEPT = "[fields.depth]\nkeep_values = true\n"


def flood(seed: int) -> Array:
    return np.random.default_rng(seed).uniform(0, 3, SHAPE).astype("f4")


def save(file: str, values: Array, kind: str = "f4", history: str = "") -> None:
    """With y falling, as in most rasters."""
    Path(file).parent.mkdir(exist_ok=True)
    with netCDF4.Dataset(file, "w") as data:
        for name, size, step in zip(("time", "y", "x"), values.shape, (60, -5, 5)):
            data.createDimension(name, size)
            axis = data.createVariable(name, "f8", (name,))
            axis[:], axis.units = np.arange(size) * step, "s" if name == "time" else "m"
        depth = data.createVariable("depth", kind, ("time", "y", "x"))
        data.history = history
        depth[:], depth.units = values[:, ::-1], "m"


def command(*words: str, into: str = "study") -> list[str]:
    return [str(find_program()), "import", *words, "--dir", into]


def imported(*words: str, into: str = "study", code: int = 0) -> str:
    done = subprocess.run(command(*words, into=into), capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    return done.stdout + done.stderr


def assert_maps_of(seeds: Any, directory: str = "study") -> Any:
    maps = quorra.open(directory)
    exact = np.percentile([*map(flood, seeds)], maps.percentile, axis=0, method="inverted_cdf")
    assert maps.sizes["run"] == len(seeds)
    assert np.abs(maps.depth.values.reshape(exact.shape) - exact).max() <= ERROR
    return maps


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    for secret in tmp_path.glob("*/secret"):
        run_program(secret.parent, "down")


def test_a_folder_of_files_is_enough_and_bad_files_are_left_out_until_mended() -> None:
    for seed in range(12):
        save(f"runs/débit [{seed}] @a:b.nc", flood(seed))
    Path("runs/débit [1] @a:b.nc").rename(os.fsdecode(b"runs/d\xe9bit {run}.nc"))
    save("runs/a short one.nc", flood(12)[:2])
    save("runs/diverged.nc", flood(13) * np.inf)
    Path("runs/torn.nc").write_bytes(Path("runs/diverged.nc").read_bytes()[:900])
    said = imported("runs", f"--absolute-error={ERROR}", code=1)
    assert "12 runs imported, 0 had counted before, 3 left out" in said
    assert "2 of the 4 steps" in said and "runs/torn.nc: " in said and "runs/diverged.nc: " in said
    maps = assert_maps_of(range(12))
    assert maps.time.values.tolist() == [0, 60, 120, 180] and maps.depth.units == "m"
    assert maps.cell_y.values[[0, -1]].tolist() == [-20, 0] and maps.sizes["failed_run"] == 3

    for seed, name in enumerate(("a short one", "diverged", "torn"), 12):
        save(f"runs/{name}.nc", flood(seed))
    Path("runs/débit [0] @a:b.nc").rename("runs/renamed.nc")
    Path("runs").rename("moved")
    assert "3 runs imported, 12 had counted before, 0 left out" in imported("moved/*.nc")
    assert assert_maps_of(range(15)).sizes["failed_run"] == 0


def test_each_run_gets_its_own_row_and_another_study_can_take_the_kept_values() -> None:
    Path("kept.toml").write_text(KEPT)
    rows = [f"{seed},5;C:\\Floods\\RUN_{seed}.nc\r\n" for seed in (10, 2, 7, 1, 30)]
    Path("inputs.csv").write_text("".join(["inflow;result\r\n", *rows]), "utf-16")
    for seed in 10, 2, 7:
        save(f"runs/run_{seed}.nc", flood(seed))
    assert "2 of the rows" in imported("runs/*.nc", "--table=inputs.csv", "--study=kept.toml")
    assert "3 runs imported" in imported("--from=study", into="joined")
    for seed in 1, 30:
        save(f"runs/run_{seed}.nc", flood(seed))
    rows = [row.replace("\r", ";checked\r") for row in sorted(rows)]
    Path("inputs.csv").write_text("".join(["Inflow;result;remark\r\n", *rows]), "utf-16")
    assert "would have []" in imported("runs/*.nc", code=2)
    assert "2 runs imported, 3 had" in imported("runs/*.nc", "--table=inputs.csv")
    assert "2 runs imported, 3 had" in imported("--from=study", into="joined")
    assert "0 runs imported, 5 had" in imported("runs/*.nc", into="joined")
    for directory in "study", "joined":
        maps = assert_maps_of((10, 2, 7, 1, 30), directory)
        expected = [flood(int(inflow)).ravel() for inflow in maps.parameter_inflow]
        assert np.array_equal(maps.depth_values.values.reshape(5, -1), expected)


def test_an_import_that_is_killed_goes_on_in_a_study_that_is_up() -> None:
    for seed in range(40):
        save(f"runs/{seed}.nc", flood(seed))
    Path("study.toml").write_text(f'name="a"\ncells=30\nsteps=4\nruns.count=1\n{KEPT}')
    run_program(Path("study"), "up", "study.toml")
    api = Api.of_directory(Path("study").absolute(), None)
    with subprocess.Popen(command("runs/*.nc", "--jobs=1")) as process:
        while not api.json("/v1/status")["committed"] and process.poll() is None:
            time.sleep(0.01)
        process.send_signal(signal.SIGKILL)
    imported(*sorted(map(str, Path("runs").iterdir()), reverse=True))
    assert api.is_running()
    assert_maps_of(range(40))


def kill_once_the_servers_are_up(
    *words: str, into: str = "study", or_let_it_end: bool = False
) -> None:
    """The import's own process, at the moment when it would send its first run."""
    hook = Path("hook").absolute()
    hook.mkdir(exist_ok=True)
    (hook / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def trace(frame, *_):\n"
        "    if frame.f_code.co_name == '_attempt':\n"
        "        os.kill(os.getpid(), 9)\n"
        "sys.settrace(trace)\n"
    )
    path = os.pathsep.join(filter(None, [str(hook), os.environ.get("PYTHONPATH")]))
    done = subprocess.run(command(*words, into=into), env=os.environ | {"PYTHONPATH": path})
    assert done.returncode == -signal.SIGKILL or (or_let_it_end and done.returncode == 1)
    assert is_up(into)


def is_up(directory: str) -> bool:
    return not json.loads(run_program(Path(directory), "status", "--json"))["stopped"]


def test_the_servers_of_a_killed_import_are_stopped_by_the_next_unless_the_user_took_them() -> None:
    Path("kept.toml").write_text(KEPT)
    for seed in range(3):
        save(f"runs/{seed}.nc", flood(seed))
    kill_once_the_servers_are_up("runs/*.nc", "--study=kept.toml")
    assert "still are" not in imported("runs/*.nc", "--study=kept.toml")
    assert Path("study/maps.nc").exists() and not is_up("study")

    kill_once_the_servers_are_up("--from=study", into="joined")
    run_program(Path("joined"), "server")
    assert "still are" in imported("--from=study", into="joined")
    assert is_up("joined") and not is_up("study")
    assert_maps_of(range(3), "joined")


def test_a_run_that_is_saved_again_under_another_name_is_asked_about() -> None:
    for seed in range(3):
        save(f"runs/{seed}.nc", flood(seed))
    save("runs/2-tidied.nc", flood(2), history="tidied")
    said = imported("runs", f"--absolute-error={ERROR}", code=1)
    assert "3 runs imported" in said and "the same values as 2-tidied.nc" in said
    shutil.rmtree("runs")
    save("runs/first.nc", flood(0), "f8", "converted")
    save("runs/new.nc", flood(3))
    said = imported("runs", code=1)
    assert "1 runs imported" in said and "runs/first.nc: it has the same values as 0.nc" in said
    assert "1 runs imported, 1 had counted before" in imported("runs", "--as-new")
    assert_maps_of([0, 1, 2, 3, 0])


@pytest.mark.parametrize(
    "mark, own_keys",
    [
        (0, ""),
        (-9999, ""),
        (0, "missing=0"),
        (-9999, "missing=-9999"),
        (-9999, "missing=0\nfill_value=-9999"),
    ],
)
def test_a_run_that_is_saved_again_with_its_dry_mark_is_asked_about(
    mark: int, own_keys: str
) -> None:
    save("runs/a.nc", np.where(flood(0) < 1, np.nan, flood(0)))
    if own_keys:
        keys = f'name="a"\ncells=30\nsteps=4\nruns.count=2\n[fields.depth]\n{own_keys}\n'
        Path("study.toml").write_text(keys)
    imported("runs", "--study=study.toml" if own_keys else f"--missing={mark}")
    shutil.rmtree("runs")
    save("runs/b.nc", np.where(flood(0) < 1, mark, flood(0)))
    assert "runs/b.nc: it has the same values as a.nc" in imported("runs", code=1)
    assert quorra.open("study").sizes["run"] == 1


def begin_without_parameters(directory: str) -> None:
    Path("study.toml").write_text(f'name="a"\ncells=30\nsteps=4\nruns.count=2\n{KEPT}')
    run_program(Path(directory), "up", "study.toml")


def solve(run: int, seed: int) -> None:
    with quorra.attach(np.arange(30), dir="study", run=run) as writer:
        for step, values in enumerate(flood(seed)):
            writer.send("depth", step, values.ravel())


def test_a_file_whose_id_a_solver_has_used_gets_another() -> None:
    begin_without_parameters("study")
    save("runs/a.nc", flood(0))
    save("runs/b.nc", flood(1)[:2])
    assert "1 runs imported" in imported("runs", code=1)
    Api.of_directory(Path("study").absolute(), None).json("/v1/retries", {"runs": [1]})
    solve(1, 2)
    assert "2 runs imported" in imported("--from=study", into="joined")
    save("runs/b.nc", flood(1))
    for directory in "study", "joined":
        assert "1 runs imported, 1 had counted before" in imported("runs", into=directory)
        assert_maps_of(range(3), directory)


def call_apart(call: str) -> None:
    """In a process of its own, since an import forks."""
    paths = {"PYTHONPATH": os.pathsep.join(sys.path)}
    line = f"from system.test_import import *; {call}"
    subprocess.run([sys.executable, "-c", line], env=os.environ | paths, check=True)


def import_behind_a_solver() -> None:
    job: dict[str, Any] = {"dir": "study", "patterns": ["runs"], "keys": {}, "has_begun": True}
    job |= dict.fromkeys(("study_file", "ids", "ended", "from", "as_new", "has_command"), "")
    job |= {"fields": [], "for_the_feed": [], "of_new_fields": {}, "jobs": 1}

    class Overtaken(importing._Import):
        def _send(self, runs: dict[int, Finished], counted: set[int]) -> dict[int, Any]:
            if 0 in runs:
                call_apart("solve(0, 2)")
            return super()._send(runs, counted)

    with contextlib.ExitStack() as at_exit:
        assert Overtaken(job, at_exit).run() == 0


def test_so_does_one_whose_id_is_used_during_the_import() -> None:
    begin_without_parameters("study")
    for seed in range(2):
        save(f"runs/{seed}.nc", flood(seed))
    call_apart("import_behind_a_solver()")
    assert_maps_of(range(3))


def test_the_files_of_a_study_with_its_own_file_count_once_in_one_that_took_its_runs() -> None:
    begin_without_parameters("study")
    for seed in range(2):
        save(f"runs/{seed}.nc", flood(seed))
    imported("runs")
    assert "2 runs imported" in imported("--from=study", into="joined")
    assert "0 runs imported, 2 had counted before" in imported("runs", into="joined")
    save("again/other.nc", flood(1), history="tidied")
    assert "the same values as 1.nc" in imported("again", into="joined", code=1)
    assert_maps_of(range(2), "joined")


def test_folders_of_steps_fill_the_runs_that_a_stopped_study_has_drawn() -> None:
    points = np.random.default_rng(0).random((30, 3)) * [1, 1, 0]
    for run, step in np.ndindex(3, 4):
        Path(f"runs/case{run:02}").mkdir(parents=True, exist_ok=True)
        data = {"H": flood(run)[step].ravel()}
        mesh = meshio.Mesh(points, [("triangle", np.arange(30).reshape(-1, 3))], data)
        mesh.write(f"runs/case{run:02}/out-{step}.vtu")
    law = 'parameters.q = {distribution="uniform", min=0, max=1}'
    Path("study.toml").write_text(f'name="a"\nnodes=30\nsteps=4\nruns.count=3\n{law}\n{KEPT}')
    field = "--field=depth=out-*.vtu:H"
    assert "which row" in imported("runs/*", field, "--study=study.toml", code=2)
    assert "3 runs imported" in imported("runs/case{run}", field)
    values = assert_maps_of(range(3)).depth_values.values
    assert np.array_equal(values.ravel(), np.ravel([*map(flood, range(3))]))
    nodes = json.loads(run_program(Path("study"), "status", "--json"))["nodes"]
    assert not any(node["running"] for node in nodes)

    assert "may be the steps of a run" in imported("runs/*/out-*.vtu", into="new", code=2)
    imported("runs/*", field, f"--absolute-error={ERROR}", into="new")
    assert np.allclose(assert_maps_of(range(3), "new").cell_x, points[:, 0])


def test_masked_values_are_asked_about_before_a_study_begins() -> None:
    save("runs/a.nc", np.ma.masked_less(flood(0), 1))
    assert "--missing 0" in imported("runs", code=2)
    imported("runs", "--missing=0")
    assert np.array_equal(
        quorra.open("study").depth_max.values.ravel(), np.where(flood(0) < 1, 0, flood(0)).ravel()
    )


def test_an_xdmf_file_and_its_arrays_are_one_run_though_they_have_no_units() -> None:
    Path("runs").mkdir()
    points, cells = np.random.default_rng(0).random((120, 2)), np.arange(120).reshape(-1, 3)
    for run in range(3):
        data = {"bed": np.ones(120), "level": 1 + flood(run).ravel()}
        meshio.Mesh(points, [("triangle", cells)], data).write(f"runs/{run}.xdmf")
    assert "these arrays: bed, level" in imported("runs", code=2)
    imported("runs", "--field=depth==-bed + abs(level)", f"--absolute-error={ERROR}")
    assert_maps_of(range(3))


def touch(*names: str) -> None:
    for name in names:
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).touch()


@pytest.mark.parametrize(
    "pattern, column, expected",
    [
        ("r/*.nc", ["f_10.nc", "f_2.nc"], [0, 1]),
        ("r/*.nc", ["F_2", "f_10"], [1, 0]),
        ("r/*.nc", ["old/f_2.nc", "r\\f_2.nc", "f_10.nc"], [2, 1]),
        ("r/f_{id}.nc", ["002", "10.0"], [1, 0]),
        ("d/*/out.nc", ["b", "a"], [1, 0]),
        ("r/*.nc", ["10", "2"], "no column"),
        ("r/*.nc", ["f_2.nc", "f_1.nc"], "no rows for r/f_10.nc"),
        ("r/*.nc", ["f_2.nc", "f_2.nc", "f_10.nc"], "2 rows for r/f_2.nc"),
        ("d/*/out.nc", ["out.nc"], "the same row"),
        ("r/f_{case}.nc", ["2", "10"], "has only: id, row"),
        ("r/*{id}.nc", ["0", "2", "10"], [2, 1]),
        ("r/*{id}.nc", ["10", "2", "f_2"], "2 rows for r/f_2.nc"),
    ],
)
def test_a_row_is_found_by_name_or_not_at_all(
    pattern: str, column: list[str], expected: Any
) -> None:
    touch("r/f_10.nc", "r/f_2.nc", "d/a/out.nc", "d/b/out.nc")
    runs = find_runs([pattern], False, Path("study"))
    rows = [{"id": text, "row": str(index)} for index, text in enumerate(column)]
    if isinstance(expected, str):
        with pytest.raises(quorra.BadInput, match=expected):
            rows_of(runs, rows, "inputs.csv")
    else:
        assert [int(row["row"]) for row in rows_of(runs, rows, "inputs.csv")[0]] == expected
