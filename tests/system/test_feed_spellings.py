"""What a file says in other words than CF's gives the right values too, or a refusal."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

from quorra import BadInput
from system.solvers.file_writer import CENTRES, QUADS
from system.test_feed_formats import (  # noqa: F401
    BOTH,
    FLIPPED,
    GRIDS,
    HOURLY,
    TRUE,
    XX,
    YY,
    X,
    Y,
    assert_reads,
    fits_only,
    in_empty_folder,
    read,
    write_netcdf,
)
from system.test_feed_meshes import METRES, MINUTELY, is_counted_on, listed, ugrid, write_hdf5

MINUTES = np.arange(3) * 60.0


@pytest.mark.parametrize(
    "name, times, attributes",
    [
        ("elapsed_time", MINUTES, {"units": "s"}),
        ("t_out", MINUTES, {"units": "seconds since 2020-01-01"}),
        ("time", MINUTES, {"i23d": 0}),
        ("time", [b"31DEC2020 23:59:00", b"31DEC2020 24:00:00", b"01JAN2021 00:01:00"], {}),
        ("time", [b"2020/01/31 23:59", b"2020/02/01 00:00", b"2020/02/01 00:01"], {}),
        ("time", [b"23:59:00", b"24:00:00", b"24:01:00"], {}),
    ],
)
def test_minutes_are_known_however_they_are_written(name: str, times: Any, attributes: Any) -> None:
    write_hdf5({"depth": TRUE, name: times}, {name: attributes})
    assert_reads("out.h5", time=MINUTELY)
    with pytest.raises(BadInput, match="the maps would show them"):
        read("out.h5", time=HOURLY)


@pytest.mark.parametrize("date", ["2027-01-08", "2027-01-08 13:31:1{}", "Fri Jan 8 13:31:1{} 2027"])
def test_the_date_of_a_file_does_not_stand_for_its_time(date: str) -> None:
    def write(times: Any) -> None:
        for step, time in enumerate(times):
            write_hdf5({"depth": TRUE[step], "time": time, "date": date.format(step)})
            Path("out.h5").rename(f"out-{step}.h5")

    write([0.0, 1.0, 2.0])
    assert_reads("out-*.h5", time=HOURLY)
    write([0.0, 2.0, 1.0])
    with pytest.raises(BadInput, match="followed by one at 1"):
        read("out-*.h5")


@pytest.mark.parametrize("axis", ["siglay", "mesh2d_nLayers", "KMAXOUT", "s_rho", "realization"])
def test_layers_and_members_are_not_taken_for_steps(axis: str) -> None:
    write_netcdf(f"{axis} n", TRUE)
    with pytest.raises(BadInput, match="has the shape"):
        read("out.nc")


@pytest.mark.parametrize("names", ["E N", "xi yi", "x1 x2", "col_x row_y", "rechtswert hochwert"])
@pytest.mark.parametrize("x, y", [(X, Y), (XX, YY)], ids=["lines", "grids"])
def test_a_raster_is_turned_by_lines_that_are_the_studys(names: str, x: Any, y: Any) -> None:
    for values, rows in (GRIDS, y), (FLIPPED, y[::-1]):
        write_hdf5({"depth": values} | dict(zip(names.split(), (x, rows))))
        assert_reads("out.h5", placed=True, misfit=fits_only(CENTRES))


def test_a_cells_size_says_nothing_of_where_it_is() -> None:
    write_hdf5({"depth": GRIDS}, {"/": {"cell_size": 1.0}})
    assert_reads("out.h5", placed=False)


def test_ugrid_may_be_written_wholly_in_doubles() -> None:
    assert is_counted_on(CENTRES, ugrid(QUADS + 1.0, start_index=1.0))


@pytest.mark.parametrize(
    "owner, name",
    [("depth", "No Data Value"), ("depth", "nodatavals"), ("/", "missing_value"), ("/", "NoData")],
)
def test_a_fill_value_is_missing(owner: str, name: str) -> None:
    write_hdf5({"depth": np.where(TRUE < 5, -999, TRUE)}, {owner: {name: -999.0}})
    assert_reads("out.h5", np.where(TRUE < 5, np.nan, TRUE))


@pytest.mark.parametrize("name", ["ScaleFactor", "SCALE_FACTOR", "Scale Factor", "scale", "gain"])
def test_packed_numbers_are_unpacked_or_refused(name: str) -> None:
    write_hdf5({"depth": (TRUE * 4).astype("i2")}, {"depth": {name: 0.25}})
    if len(name) > 5:
        return assert_reads("out.h5")
    with pytest.raises(ValueError, match="scale_factor"):
        read("out.h5")


@pytest.mark.parametrize("flags", [{"flag_values": [1, 2]}, {"flag_masks": [1, 2]}, {}])
def test_classes_need_not_list_every_number(flags: Any) -> None:
    meanings = {"flag_meanings": "shallow deep"}
    write_netcdf("time n", (TRUE % 3).astype("i1"), attributes=METRES | meanings | flags)
    with pytest.raises(BadInput, match="numbers of classes"):
        read("out.nc", units="m")


@pytest.mark.parametrize(
    "values, attributes",
    [
        (GRIDS, {"origin": [0.0, 0.0], "dx": 1.0, "dy": 1.0}),
        (GRIDS, {"origin": [0.5, 0.5, 0], "spacing": [1, 1, 1]}),
        (GRIDS, {"x_origin": 0.0, "y_origin": 0.0, "dx": 1.0}),
        (FLIPPED, {"origin": [0.0, 4.0], "dx": 1.0, "dy": -1.0}),
    ],
)
def test_rows_begin_at_an_origin_that_gives_the_studys_cells(values: Any, attributes: Any) -> None:
    write_hdf5({"depth": values}, {"/": attributes})
    assert_reads("out.h5", placed=True, misfit=fits_only(CENTRES))


@pytest.mark.parametrize(
    "attributes",
    [{"origin": [0, 4], "dx": 1, "dy": 1}, {"xmin": 0, "ymax": 4}, {"north": 4, "south": 0}],
)
def test_a_raster_that_is_placed_by_its_top_is_refused(attributes: Any) -> None:
    write_hdf5({"depth": FLIPPED}, {"/": attributes})
    with pytest.raises(BadInput, match="--any-mesh"):
        read("out.h5", misfit=fits_only(CENTRES))


@pytest.mark.parametrize("names", ["px py", "xi yi"])
def test_points_with_short_names_are_compared_with_the_mesh(names: str) -> None:
    text = listed(*names.split())
    assert is_counted_on(CENTRES, text) and not is_counted_on(CENTRES[::-1], text)
