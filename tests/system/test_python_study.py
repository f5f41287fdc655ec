"""`quorra.Study` counts each sample once, with any executor, however its program ends."""

import functools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pandas
import pytest
import xarray
from scipy.stats import qmc

import quorra
from quorra._command import find_program, run_program
from quorra._digests import digest_of
from support.synthetic import Array

CELLS, STEPS, ERROR = 300, 3, 0.01
DEPTH = {"depth": {"units": "m", "absolute_error": ERROR}}


def flood(x: Array) -> Array:
    return x[0] * np.linspace(0, 3, CELLS) + x[1] * np.arange(STEPS)[:, None]


def pool(initializer: Any = None) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(2, multiprocessing.get_context("fork"), initializer)


@pytest.fixture
def directory(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path / "a study"
    subprocess.run(
        [str(find_program()), "down", "--dir", tmp_path / "a study"], capture_output=True
    )


def study_in(directory: Path, **keys: Any) -> quorra.Study:
    return quorra.Study(directory, **{"cells": CELLS, "steps": STEPS, "fields": DEPTH, **keys})


def assert_maps_of(maps: xarray.Dataset, values: list[Array], field: str = "depth") -> None:
    exact = np.percentile(values, maps.percentile, axis=0, method="inverted_cdf")
    assert maps.sizes["run"] == len(values)
    assert np.abs(maps[field].values.reshape(exact.shape) - exact).max() <= ERROR


def test_more_samples_are_added_and_earlier_ones_are_not_counted_again(directory: Path) -> None:
    samples = qmc.Sobol(2, seed=1).random(64)
    with study_in(directory) as study, pool() as executor:
        assert study.map(flood, samples[:16], names=["inflow", "rain"]) == [*range(16)]
        assert_maps_of(study.maps, [*map(flood, samples[:16])])
        more = study.map(flood, samples[16:32], names=["inflow", "rain"], executor=executor)
        assert more == [*range(16, 32)]
        with pytest.raises(quorra.BadInput, match="inputs are .*inflow.* but these .*x0"):
            study.map(flood, samples)
    assert_maps_of(xarray.open_dataset(directory / "maps.nc").load(), [*map(flood, samples[:32])])

    with study_in(directory) as study, ThreadPoolExecutor(4) as threads:
        assert study.map(flood, samples, names=["inflow", "rain"], executor=threads) == [*range(64)]
        maps = study.maps
    assert_maps_of(maps, [*map(flood, samples)])
    runs = json.loads(run_program(directory, "runs", "--json"))
    assert [[float(run["parameters"][n]) for n in ("inflow", "rain")] for run in runs] == (
        samples.tolist()
    )


def test_samples_are_known_again_in_any_order_and_among_new_ones(directory: Path) -> None:
    samples = qmc.Sobol(2, seed=1).random(8)
    with study_in(directory) as study:
        assert study.map(flood, samples[3:5]) == [0, 1]
        runs = study.map(flood, samples)
        assert runs == [2, 3, 4, 0, 1, 5, 6, 7]
        assert study.map(flood, samples[:2]) == runs[:2]
        assert study.map(flood, samples[::-1]) == runs[::-1]
        with pytest.raises(quorra.BadInput, match="cell_ids differs"):
            study.map(flood, samples + 1, cell_ids=np.arange(CELLS)[::-1])
        assert_maps_of(study.maps, [*map(flood, samples)])


def test_a_dataframes_rows_are_steps_and_a_single_step_may_be_a_grid(directory: Path) -> None:
    depth = np.arange(16.0).reshape(4, 4)
    fields = DEPTH | {"peak": DEPTH["depth"] | {"steps": 1}}
    with study_in(directory, cells=4, steps=4, fields=fields) as study:
        study.map(lambda _: {"depth": pandas.DataFrame(depth), "peak": depth[:2, :2]}, [[1]])
        assert_maps_of(study.maps, [depth])
        assert_maps_of(study.maps, [depth[:2, :2]], "peak")


def test_named_inputs_keep_their_types_and_repeated_rows_each_count(directory: Path) -> None:
    def steps(gates: int, soil: str, rain: float) -> Iterator[dict[str, Array]]:
        assert (type(gates), type(soil), type(rain)) == (int, str, float)
        for step in range(STEPS):
            depth = np.full((20, 15), gates + rain * step + len(soil))
            yield {"depth": depth, "speed": 2 * depth}

    first = pandas.DataFrame({"gates": [1, 1, 2], "soil": ['a,"b"', "é", "1,200"], "rain": 1.234})
    second = [{"soil": "é", "rain": 1.234, "gates": 1}] * 2
    ids = np.arange(CELLS).reshape(20, 15)
    with study_in(directory, fields=DEPTH | {"speed": DEPTH["depth"]}) as study:
        assert study.map(steps, first, cell_ids=ids) == [0, 1, 2]
        assert study.map(steps, second, cell_ids=ids) == [3, 4]
        rows = [*first.to_dict("records"), *second]
        speeds = [np.array([each["speed"].ravel() for each in steps(**row)]) for row in rows]
        assert_maps_of(study.maps, speeds, "speed")


def fails_while(marks: Path, x: Array) -> Iterator[Array]:
    """After it has sent a step that would spoil every map."""
    mark = marks / f"{x[0]:g}"
    if mark.exists():
        yield np.full(CELLS, 1e6)
        how = mark.read_text()
        if how != "always":
            mark.unlink()
        if how.startswith("kill"):
            os.kill(os.getpid(), signal.SIGKILL)
        raise ZeroDivisionError(how)
    yield from flood(x)


def test_failed_calls_leave_no_trace_and_the_same_call_goes_on(directory: Path) -> None:
    samples, marks = np.arange(24.0).reshape(12, 2), directory.parent
    function = functools.partial(fails_while, marks)
    (marks / "2").write_text("once")
    (marks / "4").write_text("always")
    with study_in(directory) as study:
        with pytest.raises(quorra.RunsFailed, match="Run 2 raised ZeroDivisionError") as failure:
            study.map(function, samples)
        assert [*failure.value.errors] == [2]
        assert_maps_of(study.maps, [*map(flood, np.delete(samples, 2, axis=0))])

        (marks / "4").write_text("kill a worker")
        with pool() as executor, pytest.raises(BrokenExecutor, match="Repeat the call"):
            study.map(function, samples, executor=executor)

    def program() -> None:
        with study_in(directory) as study:
            study.map(function, np.vstack([samples, samples + 100]))

    (marks / "110").write_text("kill the program")
    killed = multiprocessing.get_context("fork").Process(target=program)
    killed.start()
    killed.join()
    assert killed.exitcode == -signal.SIGKILL
    program()
    assert_maps_of(quorra.open(directory), [*map(flood, np.vstack([samples, samples + 100]))])


def test_a_broken_or_changed_function_is_stopped_early(directory: Path) -> None:
    samples, calls = np.random.default_rng(1).random((40, 2)), []

    def broken(x: Array) -> Array:
        calls.append(x)
        return np.zeros(CELLS - 1)

    with study_in(directory, steps=1) as study:
        with pytest.raises(quorra.RunsFailed, match="(?s)none has counted.*299"):
            study.map(broken, samples)
        assert len(calls) == 10
        study.map(lambda x: flood(x)[1], samples)  # nothing had counted, so it may be mended

        with pytest.raises(quorra.BadInput, match="differs from the one whose runs have counted"):
            study.map(lambda x: flood(x)[2], samples[:3] + 1)
        assert study.map(lambda x: flood(x)[-2], samples[:1] + 1, same_model=True) == [40]
        assert_maps_of(study.maps, [flood(x)[1] for x in (*samples, samples[0] + 1)])


def test_a_refused_key_can_be_mended_in_the_same_directory(directory: Path) -> None:
    with pytest.raises(quorra.BadInput, match="absolut_error"):
        study_in(directory, fields={"depth": {"absolut_error": 1}}).map(flood, [[9, 9]])
    with study_in(directory) as study:
        assert study.map(flood, [[1, 2]]) == [0]


@pytest.mark.parametrize(
    "samples, message",
    [
        ([], "shape"),
        ([1.0, 2.0], "a row of numbers for each run"),
        ([[1, np.nan]], '"x1" is nan in sample 0'),
        ({"a": [1, 2], "b": [1]}, r"\[2, 1\] values"),
        ([{"a": 1}, {"b": 1}], "same names"),
        ({"a": [None]}, "finite number or a text"),
    ],
)
def test_bad_samples_start_nothing(tmp_path: Path, samples: Any, message: str) -> None:
    with pytest.raises(quorra.BadInput, match=message):
        study_in(tmp_path / "study").map(flood, samples)
    assert not (tmp_path / "study").exists()


def test_a_function_is_known_by_its_code_and_what_is_bound_to_it() -> None:
    def scaled(factor: float) -> Any:
        return lambda x: factor * x

    def defined(body: str, before: str = "") -> Any:
        module: dict[str, Any] = {"__name__": "model"}
        exec(f"{before}\ndef f(x, n=1): return {body}", module)
        return module["f"]

    assert digest_of(defined("x * 2")) == digest_of(defined("x*2  # twice"))
    functions = [
        *map(defined, ["x * 2", "x * 3", "x + 2", "[2 * y for y in x]", "[3 * y for y in x]"]),
        *(
            functools.partial(defined("x"), n=n)
            for n in (2, 3, np.zeros(5000), np.eye(1, 5000, 99))
        ),
        *(defined("x * N", f"N = {n}") for n in (0.03, 0.04)),
        *(defined("[g(y) for y in x]", f"def g(y): return {n} * y or f(y)") for n in (2, 3)),
        scaled(1.5),
        scaled(2.5),
    ]
    assert len({*map(digest_of, functions)}) == len(functions)


def test_a_function_is_known_by_its_settings_and_its_bound_tables() -> None:
    settings = {"roughness": 0.03}

    def model(bed: Any) -> Any:
        return bed * settings["roughness"]

    before = digest_of(model)
    settings["roughness"] = 0.04
    assert digest_of(model) != before
    for kind in pandas.Series, pandas.DataFrame, xarray.DataArray:
        beds = [0, 1], [0, 1], [0, 2], ["clay"], ["sand"]
        assert len({digest_of(functools.partial(model, kind(bed))) for bed in beds}) == 4


def test_the_guides_example_prints_the_exact_percentile_to_a_centimetre(tmp_path: Path) -> None:
    page = (Path(__file__).parents[2] / "docs/guide/python.md").read_text()
    (tmp_path / "example.py").write_text(page.split("```python\n")[1].split("```")[0])
    path = {"PYTHONPATH": str(Path(quorra.__file__).parents[1])}
    printed = subprocess.check_output(
        [sys.executable, "example.py"], cwd=tmp_path, env=os.environ | path
    )
    inflow, roughness = qmc.scale(qmc.Sobol(2, seed=1).random(128), [400, 0.02], [1200, 0.05]).T
    exact = np.percentile((inflow * roughness / 4) ** 0.6, 95, method="inverted_cdf")
    assert float(printed) == pytest.approx(exact, abs=ERROR)
