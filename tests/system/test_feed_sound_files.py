"""Files as common solvers write them, which the feed once refused."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from quorra.feed.mesh_file import chosen_mesh
from quorra.feed.meshes import Sought
from quorra.feed.series import open_output
from quorra.feed.source import Source
from support.cluster import QUORRA
from system.test_feed_formats import (  # noqa: F401
    BOTH,
    FIELD,
    GRIDS,
    HOURLY,
    TRUE,
    XX,
    YY,
    in_empty_folder,
    write_netcdf,
)
from system.test_feed_preview import STUDY
from system.test_solvers_meshes import corners_of


@BOTH
@pytest.mark.parametrize("skew", [0, 0.1])
def test_a_wrf_file_of_several_steps_is_a_mesh(file: str, skew: float) -> None:
    axes, x = "Time south_north west_east", XX + skew * YY
    east, north = ({"units": f"degree_{way}"} for way in ("east", "north"))
    write_netcdf(axes, GRIDS, XLONG=(axes, [x] * 3, east), XLAT=(axes, [YY] * 3, north))
    cells = corners_of(chosen_mesh(Path(file), Sought(20, False, "degrees")), Path())
    np.testing.assert_allclose(np.mean(cells, 1), np.c_[x.ravel(), YY.ravel()])


@pytest.mark.parametrize(
    "text, files, array",
    [
        ("out_2020-01-01_00:00:00:T2", "out_2020-01-01_00:00:00", "T2"),
        ("out_2020-01-01_00:00:00", "out_2020-01-01_00:00:00", "depth"),
        ("out_*:00:00:T2@0:10:2", "out_*:00:00", "T2"),
        ("out_??:??:??@1:", "out_??:??:??", "depth"),
        ("out_06:30:00.nc:10u", "out_06:30:00.nc", "10u"),
        ("out_06:30.nc:T2", "out_06:30.nc", "T2"),
        ("out_06:30:10u", "out_06:30", "10u"),
        ("fort.63:10u@1:", "fort.63", "10u"),
        ("out*:2t", "out*", "2t"),
        ("out*@0:10:2", "out*", "depth"),
        ("out.h5:12@0:10:2", "out.h5", "12"),
        ("out.h5:a/00:10:00/h", "out.h5", "a/00:10:00/h"),
    ],
)
def test_a_files_name_may_have_a_time_of_day(text: str, files: str, array: str) -> None:
    source = Source(f"depth={text}", {"depth": FIELD})
    assert (source.files, source.arrays) == (files, [array])


@pytest.mark.parametrize("remark", ["        ! base date", "!NCDATE - since cold start"])
def test_adcircs_remark_after_the_date_of_its_times_is_passed_over(remark: str) -> None:
    units = {"units": f"seconds since 2023-07-17 12:00:00{remark}"}
    write_netcdf("time n", TRUE, time=("time", [3600.0, 7200, 10800], units))
    time = HOURLY | {"start": 2, "units": "hours since 2023-07-17 11:00"}
    source = Source("depth=out.nc@times", {"depth": FIELD | {"time": time}})
    assert [source.time for _ in source.steps_in(open_output(Path("out.nc")))] == [2, 3, 4]


def test_a_python_that_is_too_old_is_passed_over_or_named(tmp_path: Path) -> None:
    write_netcdf("time y x", GRIDS)
    (old := tmp_path / "old").mkdir()
    (old / "sitecustomize.py").write_text(
        "import itertools, sys\nsys.version_info = 3, 9, 18\ndel itertools.pairwise\n"
    )
    (old / "python3").write_text(f'#!/bin/sh\nPYTHONPATH={old} exec {sys.executable} "$@"\n')
    (old / "python3").chmod(0o755)
    (tmp_path / "study.toml").write_text(STUDY)
    command = [str(QUORRA), "feed", "--preview", "--study=study.toml", "--field=depth=out.nc"]
    variables = {"PATH": str(old), "TMPDIR": str(tmp_path)}
    chosen = variables | {"QUORRA_PYTHON": str(old / "python3")}
    said = subprocess.run(command, env=chosen, capture_output=True, text=True).stderr
    assert "needs Python 3.10" in said and "Traceback" not in said
    subprocess.run(command, env=variables, check=True)
