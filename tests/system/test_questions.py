"""Conditions, expressions and totals that are asked of kept fields after the runs have counted."""

import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pandas
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal
from osgeo import gdal

import quorra
from support import events, hazard
from support.cluster import QUORRA, Cluster, MakeCluster
from support.given_values import csv, send_runs
from support.synthetic import Array

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

RUNS, NX, NY, ERROR = 60, 50, 40, 0.01
CELLS = NX * NY
_RANDOM = np.random.default_rng(7)
WIDTH = np.round(_RANDOM.uniform(50, 150, RUNS), 1)
MODE = _RANDOM.choice(["piping", "over top"], RUNS)
DEPTH = np.maximum(
    WIDTH[:, None, None] / 50 - np.arange(CELLS) / 500 + _RANDOM.normal(0, 0.3, (RUNS, 2, CELLS)), 0
).astype("f4")
PEAK = DEPTH.max(axis=1).astype(float)
VALUE = _RANDOM.uniform(1, 9, CELLS)
CURVE = [0, 0.3, 1, 2.5], [0, 0.2, 0.7, 0.6]
DAMAGE = f"value * interp({{}}, {CURVE[0]}, {CURVE[1]})"
LOSS = VALUE * np.interp(PEAK, *CURVE)


def percentiles(values: Array, answer: xarray.Dataset) -> Any:
    return np.percentile(values, answer.percentile.values, axis=0, method="inverted_cdf")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    peak = {"derive": "peak", "from": "depth", "keep_values": True}
    study = {
        "cells": CELLS,
        "steps": 2,
        "gauges": [700],
        "mesh": {"shape": [NX, NY], "spacing": [2, 3]},
        "design": {"table": "runs.csv"},
        "fields": {
            "depth": {},
            "peak": peak,
            "rough": peak | {"absolute_error": ERROR, "thresholds": [0.1]},
            "extent": {"total": "cell_area * (peak > 0.1)"},
        },
        "runs": {"count": RUNS},
    }
    with Cluster(tmp_path_factory.mktemp("questions"), study) as one:
        (one.home / "runs.csv").write_text(csv({"width": WIDTH, "mode": MODE}))
        send_runs(one.up(), DEPTH, _RANDOM.permutation(RUNS))
        yield one


@pytest.mark.parametrize(
    "where, chosen",
    [
        ("width > 100", WIDTH > 100),
        ("mode == 'over top' and run != 3", (MODE == "over top") & (np.arange(RUNS) != 3)),
        ("extent > 6000 or width < 60", (6 * (PEAK > 0.1).sum(axis=1) > 6000) | (WIDTH < 60)),
    ],
)
def test_a_condition_gives_the_maps_of_the_runs_that_meet_it(
    cluster: Cluster, where: str, chosen: Array
) -> None:
    assert 5 < chosen.sum() < RUNS - 5
    maps = quorra.ask(cluster.dir, where=where, thresholds=0.7, each_run=True)
    assert (maps.attrs["where"], maps.runs_before_where) == (where, str(RUNS))
    assert_array_equal(maps.run, np.flatnonzero(chosen))
    assert_array_equal(maps.parameter_width, WIDTH[chosen])
    assert_array_equal(maps.peak_values, PEAK[chosen])
    right = percentiles(PEAK[chosen], maps)
    assert_array_equal(maps.peak, right)
    assert_allclose(maps.peak_exceedance[0], (PEAK[chosen] > 0.7).mean(axis=0), rtol=1e-6)
    assert_allclose(maps.rough, right, atol=ERROR)
    assert (maps.rough_lower <= right).all() and (right <= maps.rough_upper).all()
    assert_array_equal(maps.extent_values, 6 * (PEAK[chosen] > 0.1).sum(axis=1))


def test_a_text_may_also_be_the_name_of_something_else(make_cluster: MakeCluster) -> None:
    modes = np.array(["levee", "depth", "kind", "mode", "run", "weir"])
    study = {
        "steps": 1,
        "design": {"table": "runs.csv"},
        "fields": {"depth": {"keep_values": True}},
        "runs": {"count": len(modes)},
    }
    one = make_cluster(study)
    table = {"mode": modes, "levee": range(len(modes)), "kind": ["weir"] * len(modes)}
    (one.home / "runs.csv").write_text(csv(table))
    send_runs(one.up(), np.ones((len(modes), 1000)))
    cases = {f"mode != '{text}'": modes != text for text in modes}
    cases["'levee' == mode or levee > 4"] = np.isin(modes, ["levee", "weir"])
    cases["mode == kind"] = modes == "weir"
    for where, chosen in cases.items():
        assert_array_equal(quorra.ask(one.dir, where=where).run, np.flatnonzero(chosen), where)


def test_a_conditional_map_of_an_expression_goes_to_a_gis(cluster: Cluster) -> None:
    file = cluster.home / "wide.tif"
    question = "--where", "width > 100", "--expression", "feet = peak / 0.3048 * (width / 100)"
    cluster.quorra("export", file, "--map", "feet_p50", *question)
    raster = gdal.Open(str(file))
    feet = (PEAK / 0.3048 * (WIDTH[:, None] / 100))[WIDTH > 100]
    right = np.percentile(feet, 50, axis=0, method="inverted_cdf")
    assert_array_equal(raster.ReadAsArray()[::-1].ravel(), right)
    assert raster.GetMetadata()["where"] == "width > 100"
    assert raster.GetMetadata()["run"].split() == list(map(str, np.flatnonzero(WIDTH > 100)))


@pytest.mark.parametrize("words", ["a.xmf", "a.nc --gis", "a.gpkg --map feet_p50 --above 3"])
def test_every_format_says_which_runs_it_is_of(cluster: Cluster, words: str) -> None:
    name, *options = words.split()
    question = "--where", "width > 100", "--expression", "feet = peak / 0.3048"
    printed = cluster.quorra("export", cluster.home / name, *options, *question).stdout
    assert f"with {(WIDTH > 100).sum()} runs" in printed
    contents = (cluster.home / name).read_bytes().replace(b"&gt;", b">")
    assert b"width > 100" in contents and b"feet_p50" in contents


def test_a_window_has_its_own_cells_data(cluster: Cluster) -> None:
    damage = {"damage": DAMAGE.format("peak")}
    part = quorra.ask(
        cluster.dir, data={"value": VALUE}, expressions=damage, window=[20, 30, 60, 99]
    )
    assert_array_equal(part.cell, np.arange(CELLS).reshape(NY, NX)[10:33, 10:30].ravel())
    assert_array_equal(part.damage, percentiles(LOSS[:, part.cell], part))


def test_the_percentile_of_a_total_comes_from_each_runs_total(cluster: Cluster) -> None:
    answer = quorra.ask(
        cluster.dir,
        data={"value": VALUE},
        expressions={"damage": DAMAGE.format("peak")},
        totals={"loss": "damage", "wet": "cell_area * (peak > 0.1)"},
    )
    assert_array_equal(answer.damage, percentiles(LOSS, answer))
    assert_allclose(answer.loss_values, LOSS.sum(axis=1), rtol=1e-12)
    assert_allclose(answer.loss, percentiles(LOSS.sum(axis=1), answer), rtol=1e-12)
    assert_allclose(answer.loss_mean, LOSS.sum(axis=1).mean(), rtol=1e-12)
    assert answer.loss[-1] < 0.9 * answer.damage[-1].sum()
    assert_array_equal(answer.wet_values, quorra.open(cluster.dir).extent_values[:, 0])


def test_the_bounds_allow_for_rounded_values(cluster: Cluster) -> None:
    answer = quorra.ask(
        cluster.dir,
        data={"value": VALUE},
        expressions={"damage": DAMAGE.format("rough")},
        totals={"loss": "damage", "wet": "rough > 0.1", "deep": "rough > 0.505"},
    )
    assert "rough were rounded" in answer.stated_error
    deep, wet = (PEAK > 0.505).sum(axis=1), (PEAK > 0.1).sum(axis=1)
    for name, values in {"damage": LOSS, "loss": LOSS.sum(axis=1), "deep": deep}.items():
        right, lower, upper = percentiles(values, answer), *ends_of(answer, name)
        assert (lower <= right).all() and (right <= upper).all() and (lower < upper).any(), name
    assert np.subtract(*ends_of(answer, "damage")[::-1]).max() <= 9 * 0.5 / 0.7 * 2 * ERROR
    assert abs(answer.loss_mean - LOSS.sum(axis=1).mean()) <= answer.loss_mean_margin
    assert_array_equal(ends_of(answer, "wet"), [percentiles(wet, answer)] * 2)  # a listed threshold

    edge = float(answer.loss_values[5]) - 1e-3
    totals = {"loss": DAMAGE.format("rough")}
    near = quorra.ask(cluster.dir, data={"value": VALUE}, totals=totals, where=f"loss > {edge}")
    assert "so near the edge of the condition" in near.warning and "peak" in near


def ends_of(answer: xarray.Dataset, name: str) -> list[Any]:
    return [answer[f"{name}_{end}"].values for end in ("lower", "upper")]


def test_cells_without_data_are_marked_and_left_out(cluster: Cluster) -> None:
    holes = np.ma.masked_where(np.arange(CELLS) % 4 == 0, VALUE)
    texts: Any = {"expressions": {"hit": "peak * value > 1"}, "totals": {"hits": "hit"}}
    answer = quorra.ask(cluster.dir, data={"value": holes}, **texts)
    assert_array_equal(np.isnan(answer.hit_max), holes.mask)
    assert_array_equal(answer.hits_values, (PEAK * holes > 1).sum(axis=1))
    assert f"hits leaves out {CELLS // 4} of the {CELLS} cells" in answer.warning


def test_totals_and_gauges_go_to_csv(cluster: Cluster) -> None:
    file = cluster.home / "table.csv"
    cluster.quorra("export", file, "--field", "extent")
    extent = 6 * (PEAK > 0.1).sum(axis=1)
    [row] = pandas.read_csv(file).itertuples()
    assert (row.field, row.runs, row.p50) == ("extent", RUNS, np.sort(extent)[RUNS // 2 - 1])

    cluster.quorra("export", file, "--where", "width > 100", "--each-run")
    rows = pandas.read_csv(file).sort_values("run").groupby("field")
    assert_array_equal(rows.get_group("extent").value, extent[WIDTH > 100])
    assert_allclose(rows.get_group("peak").value, PEAK[WIDTH > 100, 700], rtol=1e-7)
    assert set(rows.get_group("peak").feature) == {700}


@pytest.mark.parametrize(
    "question, complaint",
    [
        ({"where": "width > 1000"}, "none of the 60 counted runs meets"),
        ({"where": "wdth > 1"}, 'unknown name "wdth"'),
        ({"where": "mode == 'pipe'"}, 'unknown name "pipe"'),
        ({"where": "mode > 3"}, "uses mode as a number"),
        ({"where": "mode != 'width'"}, "uses mode as a number"),
        ({"where": "peak > 1"}, "not one number for each run"),
        ({"where": "width"}, "is not a condition"),
        ({"where": "width = 100"}, 'cannot be read from "= 100"'),
        ({"expressions": {"a": "depth * 2"}}, "depth does not keep its values"),
        ({"expressions": {"a": "peak * bed"}}, 'a has the unknown name "bed"'),
        ({"expressions": {"a": "peak * mode"}}, "mode, which is not a number"),
        ({"expressions": {"a": "log(peak)"}}, r"a is infinite in cell \d+ of run \d+"),
        ({"expressions": {"a": "peak / extent"}}, "differ in their place"),
        ({"expressions": {"peak": "rough"}}, "the name peak is in use"),
        ({"totals": {"a": "cell_area"}}, "has no kept field"),
        ({"totals": {"a": "peak * v"}, "data": {"v": np.ones((NY, NX))}}, r"the shape \(40, 50\)"),
        ({"totals": {"a": "peak * v"}, "data": {"v": "absent.tif"}}, "no such file"),
    ],
)
def test_a_mistake_is_named(cluster: Cluster, question: Any, complaint: str) -> None:
    with pytest.raises(quorra.BadInput, match=complaint):
        quorra.ask(cluster.dir, **question)


def test_an_answer_never_replaces_the_studys_own_maps(cluster: Cluster) -> None:
    result = cluster.quorra("export", cluster.dir / "maps.nc", "--where", "run > 5", check=False)
    assert result.returncode == 2 and "another name" in result.stderr


def assert_same_maps(answer: xarray.Dataset, own: xarray.Dataset, field: str, of: str = "") -> None:
    names = [str(name) for name in answer if name == field or str(name).startswith(f"{field}_")]
    assert len(names) > 5
    for name in names:
        if (theirs := name.replace(field, of or field, 1)) in own:
            assert_allclose(answer[name].squeeze(), own[theirs].squeeze(), 1e-12, err_msg=name)


def test_weights_and_withdrawn_runs_hold_in_an_answer(make_cluster: MakeCluster) -> None:
    cluster = hazard.hazard_study(make_cluster, weights={"withdrawn": [4, 77]})
    send_runs(cluster.up(), hazard.VALUES, range(2, hazard.RUNS - 3))
    assert_same_maps(quorra.ask(cluster.dir, where="run >= 0"), quorra.open(cluster.dir), "depth")
    cluster.down()

    answer = quorra.ask(cluster.dir, where="run > 50")
    answer["depth_at_gauges"] = answer.depth.dims[:-1] + ("gauge",), answer.depth.values[..., [200]]
    rates = {name: column * (np.arange(hazard.RUNS) > 50) for name, column in hazard.RATES.items()}
    hazard.check_maps(answer, rates, [77])
    assert answer.withdrawn_run.values.tolist() == [77]

    cluster.quorra("export", cluster.home / "t.csv", "--total", "sum=depth", "--step", "1")
    row = pandas.read_csv(cluster.home / "t.csv").set_index("weights").loc["today"]
    runs = np.setdiff1d(np.arange(2, hazard.RUNS - 3), [4, 77])
    sums, today = hazard.VALUES[runs, 1].sum(axis=1), hazard.RATES["today"][runs]
    assert_allclose(row.per_year, sums @ today, rtol=1e-9)
    assert row.rp100_level == hazard.level(sums[:, None], today, 100)[0]
    assert (row.step, row.withdrawn_runs) == (1, 2)


def test_scenarios_and_changes_hold_in_an_answer(make_cluster: MakeCluster) -> None:
    depth = {"keep_values": True, "compare_with": "low", "sampling_error": True}
    scenarios = {"low": {"levee": 0}, "high": {"levee": 2}}
    study = {"cells": CELLS, "steps": 2, "scenarios": scenarios, "runs": {"count": RUNS}}
    cluster = make_cluster(study | {"fields": {"depth": depth}})
    send_runs(cluster.up(), DEPTH, range(1, RUNS))
    assert_same_maps(quorra.ask(cluster.dir, where="run >= 0"), quorra.open(cluster.dir), "depth")
    answer = quorra.ask(cluster.dir, totals={"volume": "depth"}, where="run < 40")
    volumes = DEPTH[:40].sum(axis=2, dtype=float)
    assert_allclose(answer.volume.sel(scenario="high"), percentiles(volumes[1::2], answer))
    changes = volumes[3::2] - volumes[2::2]
    assert_allclose(answer.volume_change.sel(scenario="high"), percentiles(changes, answer))


@pytest.mark.parametrize("error", [None, 0.05])
def test_dry_ground_and_footprints_count_as_in_the_studys_own_expressions(
    make_cluster: MakeCluster, error: float | None
) -> None:
    study = events.study()
    study["fields"]["level"] |= events.EXACT | ({"absolute_error": error} if error else {})
    study["fields"]["above"] = events.EXACT | {"total": "level - 4"}
    cluster = make_cluster(study).up()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda run: events.play(run, dir=cluster.dir), range(0, 20, 2)))  # by step
    own = quorra.open(cluster.dir)
    answer = quorra.ask(
        cluster.dir,
        expressions={"a": "12 - level", "b": "level - cell_x", "c": "arrival * 1"},
        totals={"d": events.FIELDS["area"]["total"], "e": "level - 4", "f": "level"},
    )
    for name, of in {
        "a": "freeboard",
        "b": "slope",
        "c": "arrival",
        "d": "area",
        "e": "above",
    }.items():
        if not error:
            assert_same_maps(answer, own, name, of)
            continue
        right, (lower, upper) = own[of].values.reshape(answer[name].shape), ends_of(answer, name)
        assert (lower <= right + 1e-9).all() and (right <= upper + 1e-9).all(), name
        assert_array_equal(abs(answer[name]) == 9999, abs(right) == 9999)
    assert (answer.a == 9999).any() and np.isinf(answer.c).any()
    assert np.isfinite(answer.e_upper).all()
    gauges = {str(cell): events.CENTRES[cell] for cell in (0, 2000)}
    times = quorra.ask(cluster.dir, gauges=gauges, fields="arrival")
    assert_array_equal(times.arrival, own.arrival.sel(cell=[0, 2000]))
    assert np.isnan(times.arrival_mean).all()  # since it may never come
    assert_allclose(answer.f_values, own.level_values.where(own.level_values > 0, 0).sum("cell"))


@pytest.mark.parametrize("error", [None, ERROR])
def test_steps_that_are_read_together_each_get_their_own_answer(
    make_cluster: MakeCluster, error: float | None
) -> None:
    runs, steps, columns = 5, 101, 1500  # several blocks of steps, of which the last is short
    kept = {"keep_values": True} | ({"absolute_error": error} if error else {})
    study = {
        "cells": 2 * columns,
        "steps": steps,
        "mesh": {"shape": [columns, 2]},
        "fields": {"depth": kept, "peak": {"derive": "peak", "from": "depth", "keep_values": True}},
        "runs": {"count": runs},
    }
    depth = np.random.default_rng(1).uniform(1, 9, (runs, steps, 2 * columns)).astype("f4")
    cluster = make_cluster(study).up()
    send_runs(cluster, depth)
    slack = 1e-5 + (error or 0)

    below = depth.max(axis=1, keepdims=True) - depth  # of fields with one step and with many
    asked: Any = {"expressions": {"below": "peak - depth"}, "totals": {"volume": "depth"}}
    maps = quorra.ask(cluster.dir, where="run < 3", each_run=True, **asked)
    assert_allclose(maps.below_max, below[:3].max(axis=0), atol=slack)
    assert_allclose(maps.below_values, below[:3], atol=slack)
    assert_allclose(
        maps.volume_values, depth[:3].sum(axis=2, dtype=float), atol=slack * 2 * columns
    )

    cells = [0, 700, 1499]
    gauges = {str(cell): (cell + 0.5, 0.5) for cell in cells}
    points = quorra.ask(cluster.dir, gauges=gauges, fields="depth")
    assert_allclose(points.depth_max, depth[:, :, cells].max(axis=0), atol=slack)


def test_the_plan_recommends_keeping_the_fields_that_are_cheap(make_cluster: MakeCluster) -> None:
    def advice(cells: int, steps: int, **keys: Any) -> str:
        fields = {"depth": {}, "peak": {"derive": "peak", "from": "depth", **keys}}
        study = {"cells": cells, "steps": steps, "fields": fields, "runs": {"count": 1000}}
        command = [str(QUORRA), "plan", str(make_cluster(study).study_file)]
        printed = " ".join(subprocess.check_output(command, text=True).split())
        return printed.partition("Recommended: keep_values = true for ")[2].partition(". ")[0]

    assert advice(1000, 4) == "peak (4 MB)"
    assert advice(1000, 4, keep_values=True) == ""
    assert advice(8_000_000, 4) == ""  # a fifth of the runs
    assert advice(8_000_000, 120) == "peak (32 GB)"


def test_an_expressions_bounds_hold_for_doubles_that_were_kept_as_floats(
    make_cluster: MakeCluster,
) -> None:
    level = np.random.default_rng(1).uniform(1250, 1252, (1, 1, 5000))
    field = {"keep_values": True, "absolute_error": 0.01, "thresholds": [1251.003]}
    study = {"cells": level.size, "steps": 1, "fields": {"depth": field}, "runs": {"count": 1}}
    cluster = make_cluster(study).up()
    with quorra.attach(np.arange(level.size), dir=cluster.dir, run=0) as run:
        run.send("depth", 0, level[0, 0])
    texts = {"head": "depth - 1250", "same": "depth", "over": "depth > 1251.003"}
    answer = quorra.ask(cluster.dir, expressions=texts, percentiles=50)
    for name, right in {"head": level - 1250, "same": level, "over": level > 1251.003}.items():
        assert ((answer[f"{name}_lower"] <= right) & (right <= answer[f"{name}_upper"])).all()
    assert (answer.over_lower != answer.over_upper).sum() < 3
