"""Cells that no run reaches cost the servers neither disk nor time."""

import time
from pathlib import Path

import pytest

from reported.three_servers_rig import DEPTHS, ThreeServers, map_at, study_of
from reported.trigger import TRIGGER
from support.open_bugs import is_open_but_not_run
from support.synthetic import Ensemble

LONG = "it takes over a minute, and gigabytes"


@is_open_but_not_run("each read parses its checkpoint's whole table", LONG)
@pytest.mark.timeout(600)
def test_the_status_of_an_idle_sparse_study_with_scenarios_is_shown(tmp_path: Path) -> None:
    """The runs are enough for each shard's log to outgrow a checkpoint's table."""
    ensemble = Ensemble("valley", 8_000_000, 120, footprint=100_000)
    scenarios = {"scenarios": {f"s{i}": {"levee": i} for i in range(64)}} if TRIGGER else {}
    field = DEPTHS | {"outside": 0, "wet_share": 0.05}
    study = study_of(8_000_000, 120, 4096, field, {"footprint_share": 0.02}, **scenarios)
    with ThreeServers(tmp_path, study) as site:
        assert site.play(ensemble, 384, 16).wait(240) == 0
        time.sleep(25)  # an idle rank counts its logs
        code, one_cell = site.timed(map_at(0) + "&cells=5:6" + "&scenario=s1" * TRIGGER)
        assert code == 200
        assert site.status_seconds(30) < 30, f"one cell takes {one_cell:.2f} s to read"
