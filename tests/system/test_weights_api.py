"""Weights, as the HTTP API and the page give them."""

import numpy as np

from support.browser import Browser
from support.cluster import MakeCluster
from support.given_values import csv, send_runs
from support.hazard import RATES, RUNS, VALUES, hazard_study, level, percentile
from support.viewer import Viewer, page_link


def test_an_answer_has_the_present_weights_and_says_which_runs_have_none(
    make_cluster: MakeCluster,
) -> None:
    cluster = hazard_study(make_cluster).up()
    api = Viewer(cluster, patience=60)
    asked = {"statistics": "level:100,p50", "planes": "estimate,upper", "weights": "wetter"}
    empty = api.maps(**asked)[1]
    assert np.isnan(empty[:, 0]).all() and np.isposinf(empty[0, 1]).all()
    send_runs(cluster, VALUES)
    old, maps = api.maps(**asked)
    rates = RATES["wetter"]
    assert (maps[0] == level(VALUES, rates, 100)).all()
    assert (maps[1] == percentile(VALUES, rates, 50)).all()
    assert sorted(old["runs_without_weight"]) == list(range(0, RUNS, 11))

    rates = rates[::-1].copy()
    (cluster.home / "rates.csv").write_text(csv({"run": range(RUNS), **RATES, "wetter": rates}))
    cluster.revise({"weights": {"withdrawn": [5]}})
    cluster.up()

    header, maps = api.maps(**asked)
    assert header["epoch"] == old["epoch"] and header["missing_rate"] == rates[5] > 0
    rates[5] = 0
    assert (maps[0, 0] == level(VALUES, rates, 100)).all()
    assert sorted(header["runs_without_weight"]) == np.flatnonzero(rates == 0).tolist()
    for route in ("snapshot", "manifest", "gauges/depth", "weights", "accuracy"):
        assert api.json(f"/v1/{route}")["withdrawn"] == [5]
    curve = api.json("/v1/hazard/depth?cell=250&step=1&weights=wetter")
    values = VALUES[:, 1, 250]
    assert curve["levels"] == sorted(set(values[rates > 0]), reverse=True)
    np.testing.assert_allclose(curve["rates"], [rates[values >= x].sum() for x in curve["levels"]])
    for route in "maps", "values":
        assert api.request(f"/v1/{route}/depth?weights_digest={old['weights_digest']}")[0] == 410
    for wrong in ("maps/depth?weights=drier", "maps/depth?statistics=level:0", "hazard/depth"):
        assert api.request(f"/v1/{wrong}")[0] == 400
    assert "only 120 rows" in cluster.quorra("extend", RUNS + 1, check=False).stderr


def test_the_page_shows_levels_and_a_curve_and_follows_new_weights(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = hazard_study(make_cluster).up()
    send_runs(cluster, VALUES)

    def check_level(rates: np.ndarray) -> None:
        page.settle()
        row = next(row for row in page.rows("cell-body") if row[0] == "100")
        assert float(row[1].replace("−", "-")) == level(VALUES, rates, 100)[1, 200]

    page.open(page_link(cluster))
    page.wait_for_caption("1-in-100-year level")
    check_level(RATES["today"])
    assert "return period" in page.text("cell-body")
    page.select("weights", "wetter")
    page.wait_for_caption("weighted by wetter")
    check_level(RATES["wetter"])
    page.select("quantity", "rate")
    page.wait_for_caption("annual rate of exceeding")

    deepest = np.argsort(VALUES[:, 1, 200])[-70:]
    cluster.revise({"weights": {"withdrawn": deepest.tolist()}})
    cluster.up()
    page.wait_for_caption("a year is missing, 70 runs withdrawn")
    check_level(np.where(np.isin(range(RUNS), deepest), 0, RATES["wetter"]))
    page.select("quantity", "levelUpper")
    page.wait_for_caption("the most that missing runs could make")
