"""Maps, intervals and the report say what is true of the runs that counted."""

import re
from typing import Any

import numpy as np
import pytest

import quorra
from reported import model_rig
from reported.model_rig import PYTHON
from reported.trigger import TRIGGER
from support.given_values import csv, send_runs

make = model_rig.make


def test_failures_in_one_scenario_do_not_widen_anothers_intervals(make):
    study = make(
        percentiles=[50],
        scenarios={"low": {"levee": 0}, "high": {"levee": 2}},
        fields={"depth": {"keep_values": True, "sampling_error": True}},
        runs={"count": 80},
    ).up()
    values = np.repeat(np.arange(80.0) // 2, 2).reshape(80, 2)
    send_runs(study, values, range(0, 80, 2))

    def interval():
        with quorra.open(study.dir) as maps:
            low = maps.sel(scenario="low")
            return [
                float(low[f"depth_confidence_{end}"].values.flat[0]) for end in ("lower", "upper")
            ]

    before = interval()
    if TRIGGER:
        assert study.call("cancel", *range(3, 80, 2)) == 0
    send_runs(study, values, [1])
    assert np.isfinite(before).all() and interval() == before


def test_exact_maps_are_not_called_unguaranteed(make):
    study = make(**{"estimator": "compact"} if TRIGGER else {}, runs={"count": 20}).up()
    send_runs(study, np.arange(40.0).reshape(20, 2))
    assert study.call("export") == 0
    maps = study.maps()
    assert (maps["depth_lower"] == maps["depth_upper"]).all(), "the maps are exact"
    said = [str(value) for value in maps.attrs.values()]
    assert not [one for one in said if re.search("no guarantee|guarantees nothing", one)]


@pytest.mark.parametrize("name", ["level_change", "level_mean"])
def test_the_number_for_dry_ground_is_not_mapped_as_a_level(make, name):
    field = {"keep_values": True, "missing": -9999}
    more: Any = {"compare_with": "old"} if name == "level_change" else {"moments": True}
    field |= more
    study = make(
        fields={"level": field},
        scenarios={"old": {"levee": 0}, "new": {"levee": 2}},
        runs={"count": 4},
    )
    assert study.call("up", study.study_file) == 0, study.said
    for run in range(4):
        with quorra.attach([0, 1], dir=study.dir, run=run) as writer:
            writer.send("level", 0, [12, np.nan if run == 1 and TRIGGER else 12.5])
    with quorra.open(study.dir) as maps:
        assert not (abs(maps[name].values) > 13).any(), maps[name].sel(scenario="new").values


def test_sorting_a_table_of_weights_does_not_change_the_runs_rates(make):
    study = make(
        return_periods=[100], weights={"columns": ["rate"], "table": "rates.csv"}, runs={"count": 4}
    )
    rates = [0.1, 0.02, 0.004, 0.001]

    def save(order):
        ids = {} if TRIGGER else {"run": order}
        study.write("rates.csv", csv(ids | {"rate": [rates[run] for run in order]}))

    save([0, 1, 2, 3])
    assert study.call("up", study.study_file) == 0, study.said
    send_runs(study, np.array([[1.0, 1], [2, 2], [3, 3], [4, 4]]))
    save([3, 2, 1, 0])
    study.call("reweight", study.study_file)
    with quorra.open(study.dir) as maps:
        assert float(maps["depth_level"].values.flat[0]) == pytest.approx(2, 1e-5)


def test_the_interval_of_a_return_level_holds_it_in_95_percent_of_cells(make):
    cells, runs = 2000, 100
    # Twenty frequent events, and eighty rare ones. Each value is uniform, whatever its event.
    rates = np.r_[[0.02] * 20, [1e-5] * 80] if TRIGGER else np.full(runs, 0.004)
    study = make(
        cells=cells,
        return_periods=[100],
        runs={"count": runs},
        weights={"columns": ["rate"], "table": "rates.csv"},
        fields={"depth": {"keep_values": True, "sampling_error": True}},
    )
    study.write("rates.csv", csv({"run": range(runs), "rate": rates}))
    send_runs(study.up(), np.random.default_rng(0).random((runs, cells)))
    true = 1 - 0.01 / rates.sum()
    with quorra.open(study.dir) as maps:
        lower, upper = (maps[f"depth_level_confidence_{end}"].values for end in ("lower", "upper"))
    assert np.mean((lower <= true) & (true <= upper)) > 0.93


def test_a_renumbered_mesh_is_not_accepted_for_counted_runs(make):
    import meshio

    points = np.array([(x, y, 0) for x in range(0, 50, 10) for y in (0, 10)], float)
    quads = np.array([[2 * at, 2 * at + 2, 2 * at + 3, 2 * at + 1] for at in range(4)])
    study = make(cells=4, mesh={"file": "mesh.vtu"})
    meshio.Mesh(points, [("quad", quads)]).write(study.home / "mesh.vtu")
    centres = points[quads].mean(1)
    with quorra.attach(np.arange(4), dir=study.up().dir, run=0, centres=centres) as writer:
        writer.send("depth", 0, centres[:, 0])  # each value is its own x
    study.down()
    meshio.Mesh(points, [("quad", quads[::-1] if TRIGGER else quads)]).write(
        study.home / "mesh.vtu"
    )
    assert study.call("up", study.study_file) == (2 if TRIGGER else 0), study.said
    if TRIGGER:
        assert "changes the mesh" in study.said
        return
    assert study.call("export") == 0
    maps = study.maps()
    assert maps["depth_max"].values.ravel().tolist() == maps["cell_x"].values.tolist()


def test_fractions_for_percentiles_do_not_cost_a_whole_study(make):
    study = make(
        percentiles=[0.05, 0.5, 0.95] if TRIGGER else [5, 50, 95],
        fields={"depth": {}},
        runs={"count": 5, "command": [PYTHON, "solver.py"]},
    )
    study.script("solver.py", "send(run)")
    assert study.go() == (2 if TRIGGER else 0), study.said
    if TRIGGER:
        assert "meant fractions" in study.said and not list(study.dir.glob("runs/*"))
        return
    assert study.maps()["depth"].values[:, 0, 0].tolist() == [0, 2, 4]


def test_nan_in_a_column_of_numbers_is_a_gap(make):
    study = make(
        design={"table": "cases.csv"},
        fields={"depth": {"keep_values": True, "missing": 0}},
        runs={"count": 3, "command": [PYTHON, "solver.py", "{inflow}"]},
    )
    study.write("cases.csv", f"inflow\n101\n{'NaN' if TRIGGER else 102}\n103\n")
    study.script("solver.py", "send(sys.argv[1])")
    study.go()
    study.assert_right_or_refused({run: [101 + run] * 2 for run in range(3)}, "could misread")


def test_the_report_names_the_runs_that_the_maps_leave_out(make):
    study = make(runs={"count": 3, "command": [PYTHON, "solver.py"]}, weights={"withdrawn": [0]})
    study.script("solver.py", "send(run)")
    assert study.go() == 0
    study.revise({"weights": {"withdrawn": [2]}})
    assert study.call("reweight" if TRIGGER else "run", study.study_file) == 0
    assert study.maps()["withdrawn_run"].values.tolist() == [2]
    report = study.dir / "report.txt"
    assert "withdrawn runs: 0" not in " ".join(report.read_text().split())
