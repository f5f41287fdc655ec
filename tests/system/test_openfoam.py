"""An unchanged interFoam streams through the function object."""

import functools
from pathlib import Path

import pytest

from support.openfoam import (
    dam_break,
    edit_controls,
    keep_own_output,
    last_case,
    own_output,
    time_directories,
)
from support.solvers import assert_maps_hold_exactly

# The first test to run fetches OpenFOAM's headers and builds the function object.
pytestmark = pytest.mark.timeout(900)


def test_serial_and_decomposed_runs_give_the_maps_of_their_own_output(tmp_path: Path):
    solve = 'exec ./solve "$( ((QUORRA_RUN == 1)) && echo parallel)"'
    changes = {"steps": 4, "runs": {"count": 3, "command": ["bash", "-c", solve]}}
    with dam_break(tmp_path, changes) as cluster:
        keep_own_output(tmp_path / "case")
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.2;")
        cluster.run()
        assert (last_case(cluster, 1) / "processor3").exists()
        assert_maps_hold_exactly(cluster.up(), range(3), functools.partial(own_output, cluster))


def test_example_writes_no_time_directories(tmp_path: Path):
    with dam_break(tmp_path, {"runs": {"count": 1}}) as cluster:
        cluster.run()
        assert (cluster.dir / "maps.nc").exists()
        assert time_directories(last_case(cluster, 0)) == []


def test_misspelt_field_stops_the_solver_and_is_reported(tmp_path: Path):
    with dam_break(tmp_path, {"runs": {"count": 1, "max_attempts": 1}}) as cluster:
        edit_controls(tmp_path / "case", "alpha.water;", "alpha.watre;")
        result = cluster.run(check=False)
        assert result.returncode != 0
        assert "no scalar or vector field called alpha.watre" in result.stdout + result.stderr
