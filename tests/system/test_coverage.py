"""Each kind of 95% confidence interval holds the truth in 95% of cells, whatever fails."""

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv, saved, send_runs
from support.viewer import Viewer

RUNS, CELLS, ENDS = 120, 3000, ("lower", "upper")
RATES = {
    "unweighted": np.ones(RUNS),
    "equal": np.full(RUNS, 0.002),
    "two strata": np.repeat([0.02, 1e-5], [20, RUNS - 20]),
    "a few heavy": np.repeat([0.01, 0.001], [4, RUNS - 4]),
    "five decades": np.geomspace(0.03, 3e-7, RUNS),
}
# Each run's value is uniform from its offset to 1 more. The steps are cells that ignore the event,
# grow with its rarity a little or a lot, or are worst in the frequent ones.
OFFSETS = np.c_[np.outer(np.linspace(0, 1, RUNS), [0, 0.5, 10]), 0.9 * (np.arange(RUNS) < 4)]
LEAST = 0.95 - 3 * np.sqrt(0.95 * 0.05 / CELLS)  # the cells are a sample too


@pytest.mark.parametrize("kind", RATES)
def test_intervals_hold_the_truth_in_95_percent_of_cells(
    make_cluster: MakeCluster, kind: str
) -> None:
    rates, weighted = RATES[kind], kind != "unweighted"
    study = {
        "cells": CELLS,
        "steps": OFFSETS.shape[1],
        "percentiles": [5, 25, 50, 80, 90, 99],
        "fields": {"depth": {"sampling_error": True, "keep_values": weighted}},
        "runs": {"count": RUNS},
    }
    if weighted:
        study["weights"] = {"table": "rates.csv", "columns": ["rate"]}
        study["return_periods"] = [7, 20, 100, 1000]
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "rates.csv").write_text(csv({"run": range(RUNS), "rate": rates}))
    send_runs(
        cluster.up(),
        OFFSETS[..., None] + np.random.default_rng(8).random((*OFFSETS.shape, CELLS)),
        at_once=12,
    )

    with quorra.open(cluster.dir) as maps:
        shares = {"depth": maps.percentile.values / 100}
        if weighted:
            shares["depth_level"] = 1 - 1 / maps.return_period.values / rates.sum()
        for name, share in shares.items():
            lower, upper = (maps[f"{name}_confidence_{end}"].values for end in ENDS)
            assert np.isfinite(upper - lower).all(axis=(1, 2)).any(), f"no {name} has limits"
            for step, offsets in enumerate(OFFSETS.T):
                knots = np.unique([offsets, offsets + 1])
                below = np.clip(knots[:, None] - offsets, 0, 1) @ rates / rates.sum()
                truth = np.interp(share, below, knots)[:, None]
                held = np.mean((lower[:, step] <= truth) & (truth <= upper[:, step]), axis=1)
                print(kind, name, step, held.round(3))
                assert held.min() >= LEAST, f"{name} at step {step}"


@pytest.mark.parametrize("when", ["first", "last", "running at the last commit"])
@pytest.mark.parametrize("kept", [False, True])
def test_failures_widen_their_own_scenarios_intervals_whenever_they_come(
    make_cluster: MakeCluster, when: str, kept: bool
) -> None:
    field = {"sampling_error": True, "keep_values": kept, "tolerance": 100}
    study = {"cells": 4, "steps": 1, "percentiles": [50], "error": 0, "runs": {"count": 40}}
    scenarios = {"sound": {"levee": 0}, "frail": {"levee": 1}}
    cluster = make_cluster(
        {**study, **ONE_RANK, "fields": {"depth": field}, "scenarios": scenarios}
    ).up()
    api, failing = Viewer(cluster), list(range(21, 40, 2))

    def uncounted() -> list[int]:
        answers = [api.json(f"/v1/maps/depth?format=json&scenario={name}") for name in scenarios]
        return [answer["uncounted_runs"] for answer in answers]

    if when == "first":
        api.json("/v1/cancellations", {"runs": failing})
    elif when != "last":
        api.json(
            "/v1/claims",
            {"claims": [{"run": run, "attempt": 1, "owner": "test"} for run in failing]},
        )
    values = np.repeat(np.arange(40.0) // 2, 4).reshape(40, 4)
    send_runs(cluster, values, np.setdiff1d(range(40), failing))
    assert uncounted() == [0, 0 if when == "last" else 10]
    api.json("/v1/cancellations", {"runs": failing})
    assert uncounted() == [0, 10]
    if kept:
        change = api.json("/v1/maps/depth?format=json&scenario=sound&compare_with=frail")
        assert change["uncounted_runs"] == 10

    cluster.quorra("export")
    for maps in quorra.open(cluster.dir), saved(cluster):
        ends = np.array([maps[f"depth_confidence_{end}"].values[:, 0, 0, 0] for end in ENDS])
        assert (
            ends.T.round(4).tolist() == [[5, 14], [-np.inf, np.inf]] and maps.uncounted_runs == 10
        )
    verdict = saved(cluster).tolerance_verdict
    assert "in sound meets" in verdict and "in frail does not meet" in verdict


def test_each_scenarios_stratified_levels_hold_although_one_lacks_runs(
    make_cluster: MakeCluster,
) -> None:
    """A cell's depth is minus the logarithm of its event's chance, and 1 more without a levee."""
    edges, band = np.append(np.geomspace(1, 0.003, 6), 0), np.arange(RUNS) % 6
    chances = np.random.default_rng(8).uniform(edges[band + 1], edges[band], (CELLS, RUNS)).T
    study = ONE_RANK | {
        "cells": CELLS,
        "steps": 1,
        "return_periods": [10, 100],
        "scenarios": {"levee": {"rise": 0}, "none": {"rise": 1}},
        "design": {"table": "events.csv"},
        "weights": {"columns": ["rate"], "strata": "band"},
        "fields": {"depth": {"sampling_error": True, "keep_values": True}},
        "runs": {"count": 2 * RUNS},
    }
    cluster = make_cluster(study)
    table = {"band": band, "rate": -np.diff(edges)[band] / (RUNS / 6)}
    (cluster.home / "events.csv").write_text(csv(table))
    depths = (-np.log(chances)[:, None] + [[0], [1]]).reshape(-1, CELLS)
    send_runs(cluster.up(), depths, [run for run in range(2 * RUNS) if run % 72 != 7], at_once=12)
    maps = quorra.open(cluster.dir).squeeze("step").sel(scenario=["levee", "none"])
    lower, upper = (maps[f"depth_level_confidence_{end}"].values for end in ENDS)
    truth = (np.log([10, 100]) + [[0], [1]])[..., None]
    held = ((lower <= truth) & (truth <= upper)).mean(axis=-1)
    print(held.round(3), np.isfinite(upper).mean(axis=-1).round(3))
    assert (held >= LEAST).all() and np.isfinite(upper).mean() > 0.5
