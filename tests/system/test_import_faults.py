"""One damaged file or failing sample costs only its own run, and ordinary files are not refused."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import BrokenExecutor, Executor, Future
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest

import quorra
from quorra._attempts import Attempts
from quorra._command import find_program, run_program
from quorra.feed import import_watch
from quorra.feed.import_files import Finished
from quorra.feed.import_servers import take_servers
from quorra.feed.import_workers import from_a_sample
from system.test_import import call_apart, command, flood, imported, in_a_folder, save  # noqa: F401
from system.test_import_agreement import keys
from system.test_python_models import KEYS


def first_sound_name(runs: list[Finished]) -> str:
    with import_watch.reading(0, 0):
        while runs[0].name == "loops":
            pass
        if runs[0].name == "crashes":
            os.kill(os.getpid(), 9)
    return runs[0].name


def sample_damaged_files() -> None:
    import_watch._LEAST_LIMIT_S = 1
    runs = [Finished(name, name, name) for name in ("crashes", "loops", "sound")]
    assert from_a_sample(first_sound_name, runs) == "sound"
    assert [bool(run.fault) for run in runs] == [True, True, False]


def test_a_reader_that_crashes_or_never_ends_costs_only_its_run() -> None:
    call_apart("from system.test_import_faults import *; sample_damaged_files()")


def test_a_pipe_a_gis_side_file_and_an_accent_in_an_ascii_locale_stop_nothing() -> None:
    save("runs/a.nc", flood(0))
    Path("runs/a.nc.aux.xml").write_text("<PAMDataset/>")
    os.mkfifo("runs/pipe.nc")
    Path("inputs.csv").write_text("result,river\na.nc,Saône\npipe.nc,Ain\n", "utf-8")
    plain = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert subprocess.run(command("runs", "--table=inputs.csv", keys()), env=plain).returncode == 1
    maps = quorra.open("study")
    assert maps.parameter_river.values.tolist() == ["Saône"] and maps.sizes["failed_run"] == 1


def save_window(file: str, columns: range, rows: range, depth: float) -> None:
    """At this northing, single precision rounds to half a metre."""
    Path(file).parent.mkdir(exist_ok=True)
    with netCDF4.Dataset(file, "w") as data:
        for name, cells, origin in ("y", rows, 5_712_000), ("x", columns, 512_000):
            data.createDimension(name, len(cells))
            data.createVariable(name, "f4", (name,))[:] = origin + (np.array(cells) + 0.5) * 2.5
        data.createVariable("depth", "f4", ("y", "x"))[:] = depth + np.array(columns)


def test_a_grid_in_single_precision_is_a_grid_and_takes_windows_of_one_row_or_cell() -> None:
    save_window("runs/a.nc", range(4), range(6), 10)
    save_window("runs/b.nc", range(3, 0, -1), range(2, 3), 20)
    save_window("runs/c.nc", range(1, 2), range(5, 6), 30)
    imported("runs/a.nc", keys("steps = 1\nfields.depth = {outside = 0, keep_values = true}\n"))
    imported("runs")
    maps = quorra.open("study").sortby("run")
    assert maps.cell_y.values[0] == 5_712_001.25
    expected = np.zeros((3, 6, 4))
    expected[0], expected[1, 2, 1:], expected[2, 5, 1] = [10, 11, 12, 13], [21, 22, 23], 31
    assert np.array_equal(maps.depth_values.values.reshape(3, 6, 4), expected)


def test_another_start_takes_the_servers_from_a_living_import() -> None:
    save("runs/a.nc", flood(0))
    imported("runs", keys())
    with contextlib.ExitStack() as at_exit:
        are_ours = take_servers(Path("study"), False, at_exit)
        run_program(Path("study"), "server")
        assert are_ours()
        line = '"$0" up study/import/study.toml --dir study; exit $?'
        subprocess.run(["sh", "-c", line, str(find_program())], check=True)
        assert not are_ours()


def test_the_python_that_can_read_the_files_is_chosen() -> None:
    save("runs/a.nc", flood(0))
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", "own"], check=True)
    (next(Path("own").glob("lib/*/site-packages")) / "numpy").symlink_to(Path(np.__file__).parent)
    environment = os.environ | {"PATH": f"{Path('own/bin').absolute()}:{os.environ['PATH']}"}
    environment.pop("QUORRA_PYTHON", None)
    subprocess.run(command("runs", keys()), env=environment, check=True)


class Remembering(Executor):
    """Like Dask's, it gives a repeated call the first one's result."""

    def __init__(self) -> None:
        self.futures: dict[str, Future[Any]] = {}

    def submit(self, call: Any, /, *arguments: Any, **_: Any) -> Future[Any]:
        if (key := repr(arguments)) not in self.futures:
            self.futures[key] = future = Future[Any]()
            try:
                future.set_result(call(*arguments))
            except ValueError as error:
                future.set_exception(error)
        return self.futures[key]


def test_new_samples_are_run_and_tried_again_beside_old_ones_that_always_fail() -> None:
    def fails_at_first(x: Any) -> Any:
        if x[0] < 0 or not Path(str(x[0])).exists():
            Path(str(x[0])).touch()
            raise ValueError
        return np.full(2, x[0])

    with quorra.Study("study", runs={"max_attempts": 2}, **KEYS) as study:
        study.map(fails_at_first, [[1]], executor=Remembering())
        with pytest.raises(quorra.RunsFailed, match="12 of the runs failed, and the maps"):
            study.map(fails_at_first, [[it] for it in range(-12, 2)])
        assert study.maps.sizes["run"] == 2


def test_no_future_of_a_broken_pool_is_cancelled() -> None:
    """Python's pool would then never end its other workers."""

    class Breaking(Executor):
        futures: list[Future[Any]] = []

        def submit(self, *_: Any, **__: Any) -> Future[Any]:
            if len(self.futures) == 3:
                raise BrokenExecutor
            self.futures.append(Future())
            return self.futures[-1]

    class Servers:
        def json(self, _: str) -> Any:
            return {"run_ids": [], "runs": [], "next": None, "settings": {"max_attempts": 1}}

    api: Any = Servers()
    with pytest.raises(BrokenExecutor):
        Attempts(api, Breaking(), False).make(print, [*range(5)], lambda _: ())
    assert [future.cancelled() for future in Breaking.futures] == [False] * 3
