"""`Study.map` sees every change of its function and of what that uses, or refuses."""

import contextlib
import functools
import importlib
import multiprocessing
import re
import sqlite3
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest
import xarray

import quorra
from quorra import _old_digests
from quorra._api import Api
from quorra._command import run_program
from quorra._digests import model_of
from quorra._labels import check_labels
from quorra._samples import Samples, Table
from support.open_bugs import is_open
from system.test_import import in_a_folder  # noqa: F401
from system.test_python_study import pool

KEYS: dict[str, Any] = {"cells": 2, "fields": {"depth": {"keep_values": True}}}
KEYS["server"] = {"ranks": 1, "coordinators": 1, "etcd_members": 1}
PRELUDE = """
import collections, dataclasses, datetime, enum, functools, logging, re, threading, types
import numpy as np, pandas, scipy.interpolate, scipy.spatial, scipy.stats, xarray
"""
MODELS = [
    "@functools.cache\ndef g(q): return q * N\ndef f(x): return g(x)",
    "@np.vectorize\ndef g(q): return q * N\ndef f(x): return g(x)",
    "g = functools.partial(max, N)\ndef f(x): return g(x)",
    "def g(n, x): return n * x\nf = functools.update_wrapper(functools.partial(g, N), g)",
    "import helper\ndef g(given): return given.FACTOR\ndef f(x): return helper.timed(g)(helper)",
    "from numpy import sqrt\ndef f(x): return sqrt(x) * N",
    "import helper\n@helper.timed\ndef f(x): return x * N",
    "import helper\ndef f(x): return x * helper.FACTOR",
    "from helper import scaled\ndef f(x): return scaled(x)",
    "def f(x):\n  import helper\n  return helper.scaled(x)",
    "def f(x, wet=slice(1, N)): return x[wet]",
    *(
        f"S = {value}\ndef f(x): return x, S"
        for value in [
            "{1: {'n': [N]}}",
            "{'a', 'b', N}",
            "np.full(3, N)",
            "np.ma.masked_equal([1, 2], N)",
            "pandas.DataFrame({N: [0.5]})",
            "xarray.Dataset({'bed': ('x', [0.5])}, {'x': [N]})",
            "types.SimpleNamespace(n=N, lock=threading.Lock(), log=logging.getLogger())",
            "collections.defaultdict(list, n=N)",
            "collections.namedtuple('P', 'n')(N)",
            "enum.Enum('Soil', {'clay': N}).clay",
            "datetime.timedelta(N), np.random.default_rng()",
            "scipy.interpolate.interp1d([0, 1], [0, N])",
            "scipy.stats.norm(N)",
            "scipy.spatial.KDTree(np.arange(100).reshape(50, 2) * N)",
            "scipy.interpolate.InterpolatedUnivariateSpline(range(9), np.arange(9) ** N)",
            "xarray.Dataset({'bed': ('x', [0.5])}, attrs={'roughness': N})",
            "xarray.DataArray([0.5], attrs={'roughness': N})",
            "re.compile('N')",
        ]
    ),
    "class C:\n  @functools.cache\n  def __call__(self): return N\ng = C()\ndef f(x): return g()",
    "@dataclasses.dataclass\nclass C:\n  n: int\n  def run(self): return self.n\nf = C(N).run",
    "class C:\n  @property\n  def n(self): return N\n  def __call__(self): return self.n\nf = C()",
]


@pytest.fixture
def defined(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Any]:
    """Runs a script afresh, with a number for N in it and in its module, and gives its `f`."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def run(text: str, number: int) -> Any:
        helper = "def timed(f): return lambda *a: f(*a)\ndef scaled(x): return x * FACTOR\n"
        (tmp_path / "helper.py").write_text(f"{helper}FACTOR = {number * ('* N' not in text)}")
        sys.modules.pop("helper", None)
        monkeypatch.setitem(sys.modules, "script", script := type(sys)("script"))
        exec(PRELUDE + re.sub(r"\bN\b", str(number), text), vars(script))
        return script.f

    yield run
    sys.modules.pop("helper", None)


@pytest.mark.parametrize("text", MODELS)
def test_an_edit_shows_and_a_new_start_does_not(defined: Any, text: str) -> None:
    first, again, edited = (model_of(defined(text, number)) for number in (1, 1, 2))
    assert first.digest == again.digest != edited.digest and not first.unseen


def test_a_relative_import_within_the_function_is_followed(defined: Any) -> None:
    Path("river").mkdir()
    importlib.invalidate_caches()
    text = "__package__ = 'river'\ndef f(x):\n  from .physics import factor\n  return x * factor"

    def digest(factor: int) -> str:
        Path("river/physics.py").write_text(f"factor = {factor}")
        return model_of(defined(text, 1)).digest

    assert digest(1) == digest(1) != digest(2)


def test_a_function_that_numpy_hides_is_asked_about(defined: Any) -> None:
    text = "g = np.frompyfunc(lambda q: q * N, 1, 1)\ndef f(x): return g(x)"
    assert model_of(defined(text, 1)).unseen == ["g (ufunc)"]


@pytest.mark.xfail(strict=True, reason="Study.map misses these changes")
@pytest.mark.parametrize(
    "text",
    [
        "import helper\nhelper.OTHER = 1 * N\ndef f(x):\n  import helper\n  return helper.OTHER",
        "S = {N: 0, 3 - N: 0}\ndef f(x): return [*S]",
        "S = threading.local()\nS.n = N\ndef f(x): return S.n",
    ],
)
def test_a_change_that_is_in_no_code_or_copy_shows(defined: Any, text: str) -> None:
    assert model_of(defined(text, 1)).digest != model_of(defined(text, 2)).digest


def test_the_function_itself_is_compared_even_if_it_is_installed() -> None:
    def installed(factor: int) -> str:
        scope = {"FACTOR": factor}
        exec(compile("def f(x): return x * FACTOR", "/opt/site-packages/model.py", "exec"), scope)
        return model_of(scope["f"]).digest

    assert installed(1) == installed(1) != installed(2)


def test_scratch_space_is_no_change_but_what_has_no_digest_is_asked_about() -> None:
    calls, bed, database = [], np.zeros(2), sqlite3.connect(":memory:")

    def flood(x: Any) -> Any:
        calls.append(x)
        return x - bed if calls else never_set  # noqa: F821

    if calls:
        never_set = 0  # noqa: F841
    with quorra.Study("study", **KEYS) as study:
        study.map(flood, [[1.0]]), study.map(flood, [[2.0]])
        bed[0] = 1
        with pytest.raises(quorra.BadInput, match="in the variable bed"):
            study.map(flood, [[3.0]])
        looked_up = functools.partial(lambda _, x: x - bed, database)
        study.map(looked_up, [[3.0]], same_model=True)
        with pytest.raises(quorra.BadInput, match="cannot tell whether .*Connection"):
            study.map(looked_up, [[4.0]])
        assert sorted(study.maps.depth_values[:, 0, 1].values) == [1, 2, 3]


@is_open("the files that the function opens are not compared")
def test_a_map_does_not_mix_two_versions_of_a_file_that_the_function_opens() -> None:
    def flood(x: Any) -> Any:
        return np.full(2, np.loadtxt("roughness.txt"))

    with quorra.Study("study", **KEYS) as study:
        Path("roughness.txt").write_text("1")
        study.map(flood, [[1.0]])
        Path("roughness.txt").write_text("2")
        with contextlib.suppress(quorra.BadInput):
            study.map(flood, [[2.0]])
        assert study.maps.depth_max.max() == 1


SETTINGS = {"factor": 1}
LOADED: Any = None


def load() -> None:
    global LOADED
    LOADED = np.ones(2)


def scaled(x: Any) -> Any:
    return x * SETTINGS["factor"] * LOADED


def test_a_worker_from_before_an_edit_makes_no_run(monkeypatch: pytest.MonkeyPatch) -> None:
    with quorra.Study("study", **KEYS) as study:
        with pool(load) as stale:
            stale.submit(int).result()
            monkeypatch.setitem(SETTINGS, "factor", 100)
            with pytest.raises(quorra.RunsFailed, match="make a new executor"):
                study.map(scaled, [[1.0]], executor=stale)
        with pool(load) as fresh:
            study.map(scaled, [[1.0], [2.0]], executor=fresh)
        assert sorted(study.maps.depth_values[:, 0, 0].values) == [100, 200]


FILLED: dict[str, int] = {}


def fill(factor: int) -> None:
    FILLED["factor"] = factor


def scaled_as_filled(x: Any) -> Any:
    return np.full(2, x[0] * FILLED["factor"])


def test_an_initializer_may_fill_a_dictionary_and_is_compared_in_its_place() -> None:
    def run(sample: float, factor: int) -> None:
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork"), fill, (factor,)) as one:
            study.map(scaled_as_filled, [[sample]], executor=one)

    with quorra.Study("study", **KEYS) as study:
        run(1, 10)
        run(2, 10)
        with pytest.raises(quorra.BadInput, match="initializer"):
            run(3, 20)
        assert sorted(study.maps.depth_values[:, 0, 0].values) == [10, 20]


def test_a_study_with_the_digest_of_release_0_6_goes_on() -> None:
    def flood(x: Any) -> Any:
        return np.full(2, x[0])

    with quorra.Study("study", **KEYS) as study:
        study.map(flood, [[1.0]])
        old = {"the function": flood, "cell_ids": np.arange(2)}
        parts = {name: _old_digests.digest_of(value) for name, value in old.items()}
        Api.of_directory(study.directory, None).json("/v1/models", {"parts": parts, "same": True})
        with pytest.raises(quorra.BadInput, match="differs"):
            study.map(lambda x: np.zeros(2), [[2.0]])
        assert study.map(flood, [[2.0], [1.0]]) == [1, 0]


def test_a_corrected_rate_and_a_withdrawal_change_no_run() -> None:
    def flood(inflow: float, **others: float) -> Any:
        assert not others
        return np.full(2, inflow)

    with quorra.Study("study", weights={"columns": ["rate"]}, **KEYS) as study:
        study.map(flood, {"inflow": [1, 2], "rate": [0.1, 0.2]})
        file = study.directory / "python/study.toml"
        file.write_text(file.read_text() + "weights.withdrawn = [0]\n")
        run_program(study.directory, "reweight", file)
        with pytest.warns(UserWarning, match="other weights"):
            assert study.map(flood, {"inflow": [3, 2], "rate": [0.3, 0.25]}) == [2, 1]
        maps = study.maps.sortby("run")
        assert np.array_equal(maps.depth_values[:, 0, 0], [np.nan, 2, 3], equal_nan=True)
        assert maps.run_weight.values.ravel()[1:].tolist() == [0.25, 0.3]


@pytest.mark.parametrize(
    "first, second, runs",
    [
        ([[1, 0.1], [1, 0.2]], [[1, 0.3], [1, 0.1]], [0, 1]),
        ([[1, 0.1], [1, 0.2], [2, 0.1]], [[2, 0.1], [1, 0.3], [1, 0.1]], [2, 1, 0]),
        ([[1, 0.1], [1, 0.1]], [[1, 0.2], [1, 0.2], [1, 0.2]], [0, 1, 2]),
        ([[1, 0.1]], [[1, 0.2], [1, 0.1]], [0, 1]),
    ],
)
def test_each_event_keeps_one_run_as_its_rate_changes(first: Any, second: Any, runs: Any) -> None:
    table = Table()
    table.runs_of(Samples(["q", "rate"], first, True), ["rate"])
    assert table.runs_of(Samples(["q", "rate"], second, True), ["rate"]) == runs
    assert sorted(table.rows) == sorted(second)


def test_a_result_whose_labels_contradict_the_study_is_refused() -> None:
    depth = xarray.DataArray(np.arange(6.0).reshape(2, 3), {"y": [5, 15], "x": [5, 15, 25]})
    keys = KEYS | {"cells": 6, "mesh": {"shape": [3, 2]}, "runs": {"max_attempts": 1}}
    for wrong in depth.T, depth.expand_dims(time=2, axis=2), depth.rename(x="y", y="x").T:
        with pytest.raises(quorra.BadInput):
            check_labels("depth", wrong, keys, has_ids=False)
    with quorra.Study("study", **keys) as study:
        with pytest.raises(quorra.RunsFailed, match="sortby"):
            study.map(lambda x: depth[::-1], [[1]])
        study.map(lambda x: depth[::-1].sortby(["y", "x"]), [[1]])
        assert study.maps.depth_values.values.ravel().tolist() == [*range(6)]
