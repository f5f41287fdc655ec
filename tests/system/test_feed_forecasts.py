"""A forecast's steps are at the times that they are for, and not at the time when it began."""

import os
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from quorra import BadInput
from quorra.feed.series import open_output
from quorra.feed.source import Source
from system.test_feed_formats import (  # noqa: F401
    BOTH,
    FIELD,
    HOURLY,
    TRUE,
    assert_reads,
    in_empty_folder,
    read,
    write_netcdf,
)

DATED = {"units": "hours since 2020-09-14 00:00"}
START = DATED | {"standard_name": "forecast_reference_time"}
PERIOD = {"units": "hours", "standard_name": "forecast_period"}
SIX_HOURLY = HOURLY | {"start": 0, "step": 6}
LEADS = np.array([0.0, 6, 12])


def labels(kind: str, lead: Any, axis: str = "", start_axis: str = "") -> dict[str, Any]:
    """Of a forecast that began at noon."""
    noon: Any = [12.0] if start_axis else 12.0
    valid = f"{start_axis} {axis}", np.add.outer(noon, lead)
    listed = {"attributes": {"coordinates": "step"}}
    stated = {"attributes": {"forecast_time": lead, "forecast_time_units": "hours"}}
    start, period = {"time": (start_axis, noon, START)}, {"step": (axis, lead, PERIOD)}
    bare = {"time": (start_axis, noon, DATED)}
    kinds: Any = {
        "cfgrib": start | period | {"valid_time": (*valid, DATED | {"standard_name": "time"})},
        "no valid time": start | period,
        "no lead": start | {"valid_time": (*valid, DATED)},
        "no standard names": bare | {"valid_time": (*valid, DATED)},
        "only names": start | listed | {"step": (axis, lead, {"units": "hours"})},
        "iris": {"reftime": start["time"], "time": (*valid, DATED)} | period,
        "undeclared start": bare | {"lead_time": (axis, lead, {"units": "hours"})},
        "attributes": start | stated,
    }
    return kinds[kind]


KINDS = ["cfgrib", "no valid time", "no lead", "no standard names", "only names", "iris"]


@BOTH
@pytest.mark.parametrize("kind", [*KINDS, "undeclared start", "attributes"])
@pytest.mark.parametrize("start_axis", ["", "time"])
def test_a_forecasts_start_is_not_taken_for_its_steps_time(
    file: str, kind: str, start_axis: str
) -> None:
    for step, lead in enumerate(LEADS):
        values = TRUE[step : step + 1] if start_axis else TRUE[step]
        write_netcdf(f"{start_axis} n", values, **labels(kind, lead, "", start_axis))
        os.rename(file, f"{step}{file}")
    assert_reads(f"?{file}", time=SIX_HOURLY)
    with pytest.raises(BadInput, match="the maps would show"):
        read(f"?{file}", time=HOURLY)


@pytest.mark.parametrize("kind", KINDS[:-1])
@pytest.mark.parametrize("start_axis", ["", "time"])
def test_one_forecast_may_have_several_lead_times(kind: str, start_axis: str) -> None:
    values = TRUE[None] if start_axis else TRUE
    write_netcdf(f"{start_axis} step n", values, **labels(kind, LEADS, "step", start_axis))
    assert_reads("out.nc", time=SIX_HOURLY)
    with pytest.raises(BadInput, match="the maps would show"):
        read("out.nc", time=HOURLY)
    time = SIX_HOURLY | {"start": 2, "units": "h since 2020-09-14 10:00"}
    source = Source("depth=out.nc@times", {"depth": FIELD | {"time": time}})
    assert [source.time for _ in source.steps_in(open_output(Path("out.nc")))] == [2, 8, 14]


@pytest.mark.parametrize("lead", [{}, {"step": ("", 3.0, PERIOD)}])
def test_a_series_of_analyses_is_at_their_starts(lead: Any) -> None:
    write_netcdf("time n", TRUE, time=("time", LEADS, START), **lead)
    assert_reads("out.nc", time=SIX_HOURLY)
    with pytest.raises(BadInput, match="the maps would show"):
        read("out.nc", time=HOURLY)
