"""`--annual-maxima` gives the statistics of each simulated year's worst event."""

from typing import Any

import numpy as np
import pandas
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import quorra
from support import hazard
from support.cluster import Cluster, MakeCluster, merged
from support.given_values import ONE_RANK, csv, send_runs
from support.synthetic import Array

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

YEARS, EVENTS, CELLS, PERIODS = 40, 80, 30, [2, 5, 20]
_RANDOM = np.random.default_rng(3)
YEAR = 2000 + _RANDOM.integers(YEARS, size=EVENTS)  # some have no event
DEPTH = np.maximum(_RANDOM.gumbel(size=(EVENTS, CELLS)) - np.linspace(-3, 6, CELLS), 0).astype("f4")


def by_year(values: Array, chosen: Any = slice(None)) -> Any:
    return pandas.DataFrame(values[chosen]).groupby(YEAR[chosen]).max().values


def levels(maxima: Array) -> Any:
    return np.array([hazard.level(maxima, np.full(len(maxima), 1 / YEARS), one) for one in PERIODS])


def study(make_cluster: MakeCluster, rates: Any = [1 / YEARS] * EVENTS, **changes: Any) -> Cluster:
    fields = merged({"depth": {"keep_values": True}}, changes.pop("fields", {}))
    keys = {"cells": CELLS, "steps": 1, "fields": fields, "return_periods": PERIODS, **ONE_RANK}
    keys |= {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    cluster = make_cluster(merged(keys | {"runs": {"count": EVENTS}}, changes))
    (cluster.home / "events.csv").write_text(csv({"year": YEAR, "rate": rates}))
    return cluster.up()


def test_levels_and_rates_are_those_of_each_years_worst_event(make_cluster: MakeCluster) -> None:
    rough = {"expression": "depth", "keep_values": True, "absolute_error": 0.05}
    cluster = study(make_cluster, fields={"rough": rough})
    send_runs(cluster, DEPTH, _RANDOM.permutation(EVENTS))
    maps = quorra.ask(cluster.dir, annual_maxima="year", thresholds=0.5).squeeze()
    maxima = by_year(DEPTH)
    assert maps.annual_maxima == "year" and len(maxima) < YEARS
    of_runs = "--annual-maxima", "year", "--map", "depth_max_run"
    refused = cluster.quorra("export", cluster.home / "runs.html", *of_runs, check=False)
    assert "no single run stands for one" in refused.stderr
    assert_array_equal(maps.depth_level, levels(maxima))
    assert (maps.depth_level.values < quorra.open(cluster.dir).depth_level.values[:, 0]).any()
    assert_allclose(maps.depth_rate, (maxima > 0.5).sum(axis=0) / YEARS, rtol=1e-6)
    median = np.percentile(maxima, 50, axis=0, method="inverted_cdf")
    assert_array_equal(maps.depth.sel(percentile=50), median)
    assert (maps.rough_lower[2] <= median).all() and (median <= maps.rough_upper[2]).all()

    low = quorra.ask(cluster.dir, annual_maxima="year", expressions={"freeboard": "0 - depth"})
    assert_array_equal(low.freeboard_level.squeeze(), -levels(maxima))
    file = cluster.home / "volume.csv"
    question = "--total", "volume = depth", "--where", "run > 9"
    cluster.quorra("export", file, "--annual-maxima", "year", *question)
    volumes = by_year(DEPTH.sum(axis=1, dtype=float), np.arange(EVENTS) > 9)
    row = pandas.read_csv(file).iloc[0]
    assert_allclose([row[f"rp{one}_level"] for one in PERIODS], levels(volumes)[:, 0], rtol=1e-6)


def test_a_year_that_lacks_an_event_is_missing_and_a_dry_mark_is_mildest(
    make_cluster: MakeCluster,
) -> None:
    cluster = study(make_cluster, weights={"withdrawn": [70]}, fields={"depth": {"missing": 9999}})
    send_runs(cluster, np.where(DEPTH > 0, DEPTH, 9999), range(EVENTS - 1))
    maps = quorra.ask(cluster.dir, annual_maxima="year").squeeze()
    whole = ~np.isin(YEAR, YEAR[[70, -1]])
    assert_array_equal(maps.run, np.flatnonzero(whole))
    assert_allclose(maps.missing_rate, 2 / YEARS)
    assert "2 of the" in maps.warning and "such as run 70" in maps.warning
    right = levels(by_year(DEPTH, whole))
    assert_array_equal(maps.depth_level, np.where(right > 0, right, 9999))


def test_a_change_is_between_the_two_scenarios_annual_maxima(make_cluster: MakeCluster) -> None:
    scenarios = {"low": {"levee": 0}, "high": {"levee": 2}}
    keys = {"fields": {"depth": {"compare_with": "low"}}, "runs": {"count": 2 * EVENTS}}
    cluster = study(make_cluster, scenarios=scenarios, **keys)
    send_runs(cluster, np.stack([DEPTH, DEPTH[::-1]], axis=1).reshape(-1, CELLS))
    maps = quorra.ask(cluster.dir, annual_maxima="year").sel(scenario="high").squeeze()
    assert_array_equal(maps.depth_level, levels(by_year(DEPTH[::-1])))
    assert_allclose(maps.depth_change_level, levels(by_year(DEPTH[::-1]) - by_year(DEPTH)))


def test_years_that_cannot_be_told_or_weighed_are_refused(make_cluster: MakeCluster) -> None:
    fields = {"plain": {"expression": "depth", "keep_values": True, "weighted": False}}
    cluster = study(make_cluster, np.linspace(0.01, 0.02, EVENTS), fields=fields)
    send_runs(cluster, DEPTH, [0])
    for column, field, fault in [
        ("years", "depth", "The parameters are: year"),
        ("year", "depth", "Give each event its year's rate"),
        ("year", "plain", "needs annual rates, and plain has none"),
    ]:
        with pytest.raises(quorra.BadInput, match=fault):
            quorra.ask(cluster.dir, annual_maxima=column, fields=field)


def test_a_year_is_one_however_it_is_written_and_doubtful_labels_are_refused(
    make_cluster: MakeCluster,
) -> None:
    keys = {"cells": 1, "steps": 1, "return_periods": [10], "runs": {"count": 4}, **ONE_RANK}
    keys |= {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    cluster = make_cluster(keys | {"fields": {"depth": {"keep_values": True}}})
    table = {
        "year": ["1991", "1992", "1991.0", "1.992e3"],
        "season": ["Y1", "Y2", "y1", "y2"],
        "event": 202_001_010_600_000_001 + np.arange(4),
        "rate": [0.1] * 4,
    }
    (cluster.home / "events.csv").write_text(csv(table))
    send_runs(cluster.up(), np.ones((4, 1)))
    assert_allclose(quorra.ask(cluster.dir, annual_maxima="year", thresholds=0.5).depth_rate, 0.2)
    with pytest.raises(quorra.BadInput, match='run 2 has "y1" for season'):
        quorra.ask(cluster.dir, annual_maxima="season")
    with pytest.raises(quorra.BadInput, match="too many digits"):
        quorra.ask(cluster.dir, where="event == 202001010600000002")
