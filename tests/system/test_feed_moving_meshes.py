"""A mesh that moves is refused, however its files show that, until the user says it is meant."""

import os
from pathlib import Path
from typing import Any, Callable

import meshio
import netCDF4
import numpy as np
import pytest

from quorra import BadInput
from system.solvers.file_writer import CORNERS, QUADS
from system.test_feed_formats import (  # noqa: F401
    GRIDS,
    TRUE,
    XX,
    YY,
    X,
    Y,
    assert_reads,
    in_empty_folder,
    read,
    write_netcdf,
)
from system.test_feed_preview import STUDY, preview

EAST, NORTH = {"units": "degrees_east"}, {"units": "degrees_north"}


def in_one_file(shifts: Any) -> str:
    """As WRF has it. The study's grid is in metres, so the degrees cannot be compared with it."""
    x, y = XX + shifts[:, None, None], np.array([YY] * 3)
    write_netcdf("time j i", GRIDS, XLONG=("time j i", x, EAST), XLAT=("time j i", y, NORTH))
    return "out.nc"


def beside_fixed_axes(shifts: Any) -> str:
    """Only the latitudes change, and x and y count from the storm."""
    degrees: Any = {"lon": ("x", X, EAST), "lat": ("time y", Y + shifts[:, None], NORTH)}
    write_netcdf("time y x", GRIDS, x=("x", X), y=("y", Y), **degrees)
    return "out.nc"


def by_each_files_axes(shifts: Any) -> str:
    for step, shift in enumerate(shifts):
        write_netcdf("y x", GRIDS[step], x=("x", X), y=("y", Y + shift))
        os.rename("out.nc", f"{step}.nc")
    return "?.nc"


def by_an_attribute(shifts: Any) -> str:
    for step, shift in enumerate(shifts):
        write_netcdf("j i", GRIDS[step])
        with netCDF4.Dataset("out.nc", "a") as file:
            file.CEN_LON = 10 + shift
        os.rename("out.nc", f"{step}.nc")
    return "?.nc"


def by_one_node(shifts: Any) -> str:
    for step, shift in enumerate(shifts):
        points = CORNERS + np.outer(np.arange(len(CORNERS)) == 8, [0, 0, shift])
        mesh = meshio.Mesh(points, [("quad", QUADS)], cell_data={"depth": [TRUE[step]]})
        mesh.write(f"{step}.vtu")
    return "?.vtu"


@pytest.mark.parametrize(
    "write", [in_one_file, beside_fixed_axes, by_each_files_axes, by_an_attribute, by_one_node]
)
def test_a_mesh_that_moves_is_refused_until_that_is_meant(write: Callable[[Any], str]) -> None:
    assert_reads(write(np.array([0, 1e-7, -1e-7])))
    files = write(np.array([0, 0, 0.2]))
    with pytest.raises(BadInput, match="(?s)the mesh moves.*--moving-mesh"):
        read(files)
    assert_reads(files, moving_mesh=True)


def test_the_command_takes_the_option_that_its_refusal_names(tmp_path: Path) -> None:
    field = f"--field=depth={in_one_file(np.arange(3.0))}"
    assert "--moving-mesh" in preview(tmp_path, field, study=STUDY).stderr
    assert preview(tmp_path, field, "--moving-mesh", study=STUDY).returncode == 0
