"""A dry mark never ranks by a guess."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from stored import marked
from support.cluster import QUORRA, ROOT, Cluster, MakeCluster
from support.given_values import ONE_RANK, saved

STUDY = {"cells": 1, "steps": 1, "percentiles": [50], "runs": {"count": 3}} | ONE_RANK
PEAK = {"derive": "peak", "from": "x"}


@pytest.mark.parametrize("low_is_worse, median", [(False, 100), (True, 200)])
@pytest.mark.parametrize(
    "keys",
    [{"missing": 9999, "units": "m"}, {"missing": 9999}, {"missing": -9999}, {"missing": -1}],
)
def test_a_mark_whose_place_nothing_shows_is_asked_about_and_the_answer_holds(
    make_cluster: MakeCluster, keys: dict[str, Any], low_is_worse: bool, median: float
) -> None:
    """One run of three is dry. That is below both levels, but later than both arrivals."""
    cluster = make_cluster(STUDY | {"fields": {"x": keys}})
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode and "fields.x " in refusal.stderr and "low_is_worse" in refusal.stderr
    cluster.revise({"fields": {"x": keys | {"low_is_worse": low_is_worse}}})
    cluster.up()
    for run, value in enumerate([100, 200, np.nan]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            writer.send("x", 0, [value])
    assert quorra.open(cluster.dir).x.item() == median


@pytest.mark.parametrize("name", ["x", "stage"])
def test_dry_ground_that_is_said_to_be_lowest_is_below_values_that_are_under_its_mark(
    make_cluster: MakeCluster, name: str
) -> None:
    cluster = make_cluster(STUDY | {"fields": {name: {"missing": -1, "low_is_worse": False}}}).up()
    for run, value in enumerate([-3, -2, np.nan]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            writer.send(name, 0, [value])
    assert quorra.open(cluster.dir)[name].item() == -3


@pytest.mark.parametrize(
    "fields, is_asked",
    [
        ({"x": {"missing": 0}}, False),
        ({"x": {"missing": -9999, "units": "m"}}, False),
        ({"x": {"missing": -9999}, "y": PEAK}, False),
        ({"x": {"missing": 9999}, "y": PEAK}, False),
        ({"water_level": {"missing": 9999}, "stage": {"missing": -1}}, False),
        ({"crest_above_level": {"missing": 9999}}, True),
        ({"freeboard": {"missing": -9999, "units": "m"}}, True),
        (
            {"depth": {}, "stage": {"expression": "sqrt(1 - depth^2) * depth", "missing": 9999}},
            True,
        ),
        ({"x": {"missing": 9999, "keep": False}, "y": {"expression": "2 * x"}}, True),
        ({"x": {"missing": -1, "units": "h", "keep": False}, "y": {"expression": "2 * x"}}, True),
        (
            {"x": {"missing": 9999}, "z": {}, "y": PEAK | {"derive": "at_peak", "peak_of": "z"}},
            True,
        ),
    ],
)
def test_only_such_a_mark_is_asked_about(
    make_cluster: MakeCluster, fields: dict[str, Any], is_asked: bool
) -> None:
    cluster = make_cluster(STUDY | {"fields": fields})
    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)
    assert (bool(plan.returncode), "low_is_worse" in plan.stderr) == (is_asked, is_asked)


@pytest.mark.parametrize(
    "made, refusal",
    [
        ({"expression": "where(depth > 9000, 7, depth)"}, "write depth == 9999"),
        ({"expression": "9999 <= depth"}, "write depth == 9999"),
        ({"expression": "arrival < 0"}, "write arrival == -1"),
        ({"total": "depth", "missing": 9999}, "never dry"),
        ({"expression": "depth == 9999 or arrival == -1"}, ""),
        ({"expression": "depth - 9000 > 0 or depth > 1250 or arrival < 1"}, ""),
    ],
)
def test_what_may_take_a_mark_for_its_number_is_refused(
    make_cluster: MakeCluster, made: dict[str, Any], refusal: str
) -> None:
    fields = {"depth": {"missing": 9999}, "arrival": {"missing": -1}, "made": made}
    cluster = make_cluster(STUDY | {"fields": fields})
    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)
    assert bool(plan.returncode) == bool(refusal) and refusal in plan.stderr, plan.stderr


@pytest.mark.parametrize("stored_as", [10, 11])
def test_a_stored_study_says_so_if_its_mark_counts_as_a_number(
    tmp_path: Path, stored_as: int
) -> None:
    """In format 10, `flooded` counts the dry cell too, and `twice` is 19998 there."""
    archive = ROOT / f"tests/stored/marked-{stored_as}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    with Cluster(tmp_path, marked.STUDY) as cluster:
        cluster.environment["QUORRA_ORIGINAL"] = str(cluster.dir)
        said = [cluster.quorra("up", cluster.study_file).stderr]
        marked.send(cluster, 1)
        said.append(quorra.open(cluster.dir).attrs.get("warning", ""))
        (cluster.dir / "report.txt").write_text("1 of 2 runs counted, as `quorra run` left it")
        cluster.quorra("export")
        said.append(saved(cluster).attrs.get("warning", ""))
        said.append((cluster.dir / "report.txt").read_text())
    words = "(missing = 9999 in depth) counts as a number. The maps of depth, flooded, twice "
    assert [words in " ".join(one.split()) for one in said] == [stored_as == 10] * 4, said


def test_a_study_of_0_6_0_keeps_its_rule_and_says_which_maps_that_spoils(tmp_path: Path) -> None:
    """Its second run sends what its first did, and so must get the same values."""
    archive = ROOT / "tests/stored/marked-12.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    stored = xarray.load_dataset(tmp_path / "served.nc")
    with Cluster(tmp_path, marked.WITH_EXPRESSIONS) as cluster:
        cluster.environment["QUORRA_ORIGINAL"] = str(cluster.dir)
        said = [cluster.quorra("up", cluster.study_file).stderr]
        opened = quorra.open(cluster.dir).load()
        for name in stored.data_vars.keys() & opened.data_vars.keys():
            np.testing.assert_array_equal(opened[name], stored[name], str(name))
        marked.send(cluster, 1)
        maps = quorra.open(cluster.dir).load()
        for name in marked.WITH_EXPRESSIONS["fields"]:
            for suffix in "_min", "_max":
                np.testing.assert_array_equal(maps[name + suffix], stored[name + suffix], name)
        assert maps.on_hill_max.values.ravel().tolist() == [1, 1]

        said.append(maps.attrs["warning"])
        (cluster.dir / "report.txt").write_text("1 of 2 runs counted, as `quorra run` left it")
        cluster.quorra("export")
        said += [saved(cluster).attrs["warning"], (cluster.dir / "report.txt").read_text()]
        words = "rule for dry ground. The maps of crest_above_level, on_hill may be wrong"
        assert all(words in " ".join(one.split()) for one in said), said

        asked = quorra.ask(cluster.dir, expressions={"again": "depth + 20 > 10"})
        assert asked.again_max.values.ravel().tolist() == [1, 0] and "warning" not in asked.attrs
        with pytest.warns(UserWarning, match="The maps of on_hill may be wrong"):
            quorra.ask(cluster.dir, totals={"cells": "on_hill"})


def test_a_study_of_0_6_0_can_be_told_that_low_is_worse(tmp_path: Path) -> None:
    """Its return levels may need the key, though that cannot move its dry ground."""
    archive = ROOT / "tests/stored/marked-12.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", tmp_path], check=True)
    (tmp_path / "rates.csv").write_text("rate\n" + "0.01\n" * 2)
    rates = {"return_periods": [100], "weights": {"table": "rates.csv", "columns": ["rate"]}}
    fields = dict(marked.WITH_EXPRESSIONS["fields"])
    fields["depth"] = fields["depth"] | {"low_is_worse": True}
    fields |= {name: fields[name] | {"weighted": False} for name in fields.keys() - {"depth"}}
    with Cluster(tmp_path, marked.WITH_EXPRESSIONS) as cluster:
        cluster.environment["QUORRA_ORIGINAL"] = str(cluster.dir)
        before = quorra.open(cluster.up().dir).depth_min.load()
        cluster.revise(rates | {"fields": fields})
        cluster.quorra("reweight", cluster.study_file)
        maps = quorra.open(cluster.dir)
        assert "depth_level_lower" in maps
        np.testing.assert_array_equal(maps.depth_min, before)
