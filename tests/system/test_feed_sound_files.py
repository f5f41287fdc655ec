"""Files as common solvers write them, which the feed once refused."""

from pathlib import Path

import numpy as np
import pytest

from quorra.feed.mesh_file import _chosen
from quorra.feed.meshes import Sought
from system.test_feed_formats import (  # noqa: F401
    BOTH,
    GRIDS,
    HOURLY,
    TRUE,
    XX,
    YY,
    assert_reads,
    in_empty_folder,
    read,
    write_netcdf,
)
from system.test_solvers_meshes import corners_of


@BOTH
@pytest.mark.parametrize("skew", [0, 0.1])
def test_a_wrf_file_of_several_steps_is_a_mesh(file: str, skew: float) -> None:
    axes, x = "Time south_north west_east", XX + skew * YY
    east, north = ({"units": f"degree_{way}"} for way in ("east", "north"))
    write_netcdf(axes, GRIDS, XLONG=(axes, [x] * 3, east), XLAT=(axes, [YY] * 3, north))
    cells = corners_of(_chosen(Path(file), Sought(20, False, "degrees")), Path())
    np.testing.assert_allclose(np.mean(cells, 1), np.c_[x.ravel(), YY.ravel()])
