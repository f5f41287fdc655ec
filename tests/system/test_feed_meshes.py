"""What a file says of its mesh, its times and its units is checked, or the run is refused.

The files are laid out as those programs lay theirs out.
"""

import contextlib
import os
from pathlib import Path
from typing import Any, Callable

import h5py
import netCDF4
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed.quantities import are_unlike
from system.solvers.file_writer import CENTRES, CORNERS, QUADS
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

METRES = {"units": "m"}
NODES = {"node_x": ("node", CORNERS[:, 0], METRES), "node_y": ("node", CORNERS[:, 1], METRES)}
RAS_SERIES = "Results/Unsteady/Output/Output Blocks/Base Output/Unsteady Time Series"
RAS_LEVELS = f"{RAS_SERIES}/2D Flow Areas/town/Water Surface"
MINUTELY = HOURLY | {"units": "min"}


def write_hdf5(arrays: dict[str, Any], attributes: dict[str, dict[str, Any]] = {}) -> None:
    with h5py.File("out.h5", "w") as file:
        file.update(arrays)
        for name, its_own in attributes.items():
            file[name].attrs.update(its_own)


def is_counted_on(mesh: Any, text: str) -> bool:
    """With `mesh` as the study's mesh.file. If it counts, it must have been checked."""
    try:
        values, centres = read(text, misfit=fits_only(mesh), grid=[])
    except BadInput as error:
        assert "--any-mesh" in str(error)
        return False
    assert centres is not None, "it was not checked"
    np.testing.assert_allclose(values, TRUE)
    return not fits_only(mesh)(centres)


def ugrid(table: Any, axes: str = "n corner", **attributes: Any) -> str:
    mesh = {"node_coordinates": "a b", "face_node_connectivity": "c", "cf_role": "mesh_topology"}
    others: Any = {"a": ("node", CORNERS[:, 0]), "b": ("node", CORNERS[:, 1])}
    others |= {"c": (axes, table, attributes), "mesh2d": ("", 0, mesh)}
    write_netcdf("time n", TRUE, attributes={"mesh": "mesh2d", "location": "face"}, **others)
    return "out.nc"


def listed(x: str, y: str, attributes: Any = {}, /, **others: Any) -> str:
    others |= {x: ("n", XX.ravel()), y: ("n", YY.ravel())}
    write_netcdf("time n", TRUE, attributes=attributes, **others)
    return "out.nc"


def tuflow_in_layers() -> str:
    columns = np.random.default_rng(0).permutation(20)
    others: Any = {"idx2": ("NumCells3D", np.argsort(columns) + 1)}
    others |= {f"cell_{it}": ("NumCells2D", CENTRES[columns, at]) for at, it in enumerate("XY")}
    write_netcdf("Time NumCells3D", TRUE, **others)
    return "out.nc"


def by_corners(name: str, axes: str, table: Any) -> str:
    others: Any = NODES | {name: (axes, table)}
    write_netcdf("time n", TRUE, **others)
    return "out.nc"


def hec_ras(ghosts: int = 0, units: Any = {"Variables": [b"Time|Days", b""]}) -> str:
    """The other area has as many cells, and comes first."""
    corners = np.r_[QUADS, np.tile([0, 1, -1, -1], (ghosts, 1))]
    centres = np.r_[CENTRES[:, :2], np.zeros((ghosts, 2))]
    arrays = {RAS_LEVELS: np.c_[TRUE, np.zeros((3, ghosts))]}
    arrays[f"{RAS_SERIES}/Time"] = np.arange(3) / 1440
    for area, shift in ("fields", 50), ("town", 0):
        arrays[f"Geometry/2D Flow Areas/{area}/Cells Center Coordinate"] = centres + shift
        arrays[f"Geometry/2D Flow Areas/{area}/Cells FacePoint Indexes"] = corners
        arrays[f"Geometry/2D Flow Areas/{area}/Faces Cell Indexes"] = corners[:, :2]
    write_hdf5(arrays, {f"{RAS_SERIES}/Time": units, RAS_LEVELS: {"WSEL": b"Meters"}})
    return f"out.h5:{RAS_LEVELS}"


def in_groups(arrays: dict[str, Any]) -> str:
    write_hdf5(arrays | {"results/depth": TRUE})
    return "out.h5:results/depth"


UNSTRUCTURED: dict[str, Callable[[], str]] = {
    "UGRID from 0": lambda: ugrid(QUADS),
    "UGRID from 1, padded": lambda: ugrid(
        np.c_[QUADS + 1, np.full(20, -999)], start_index=1, missing_value=-999
    ),
    "UGRID with its faces last": lambda: ugrid(QUADS.T, "corner n"),
    "TUFLOW FV": lambda: listed("cell_X", "cell_Y", **NODES),
    "TUFLOW FV in layers": tuflow_in_layers,
    "old D-Flow FM": lambda: listed("FlowElem_xcc", "FlowElem_ycc"),
    "SCHISM": lambda: listed("SCHISM_hgrid_face_x", "SCHISM_hgrid_face_y"),
    "FVCOM in metres": lambda: listed(
        "xc", "yc", {"coordinates": "lonc latc"}, lonc=("n", np.zeros(20)), latc=("n", np.zeros(20))
    ),
    "FVCOM's nv": lambda: by_corners("nv", "four n", QUADS.T + 1),
    "ADCIRC's element": lambda: by_corners("element", "n nvertex", QUADS + 1),
    "ANUGA's centroids": lambda: by_corners("volumes", "n vertices", QUADS),
    "only in degrees": lambda: listed("lon", "lat"),
    "unknown names": lambda: listed("p", "q", {"coordinates": "q p"}),
    "unknown twins": lambda: listed("x_bary", "y_bary"),
    "east and north": lambda: listed("east", "north"),
    "each cell's corners": lambda: listed(
        "u",
        "v",
        **{f"FlowElemContour_{it}": ("n four", CORNERS[QUADS, at]) for at, it in enumerate("xy")},
    ),
    "HEC-RAS": hec_ras,
    "HEC-RAS with ghosts": lambda: hec_ras(ghosts=7),
    "XMDF": lambda: in_groups({"m/Nodes/NodeLocs": CORNERS, "m/Elements/Nodeids": QUADS + 1}),
    "BASEMENT": lambda: in_groups({"NodesAll/Coordnts": CORNERS, "CellsAll/Topology": QUADS}),
    "a group for the mesh": lambda: in_groups({"mesh/x": XX.ravel(), "mesh/y": YY.ravel()}),
}


@pytest.mark.parametrize("kind", UNSTRUCTURED)
def test_an_unstructured_mesh_is_compared_with_the_studys(kind: str) -> None:
    text = UNSTRUCTURED[kind]()
    assert is_counted_on(CENTRES, text)
    assert not is_counted_on(CENTRES[::-1], text)


UNREADABLE: dict[str, Callable[[], str]] = {
    "nodes without cells": lambda: by_corners("unheard_of", "n four", QUADS),
    "UGRID without its table": lambda: ugrid(QUADS[:5], "other corner"),
    "mixed cells in a list": lambda: in_groups({"points": CORNERS, "cells": QUADS.ravel()[1:]}),
    "CGNS": lambda: in_groups({f"Grid/Coordinate{it}/ data": np.ones(30) for it in "XY"}),
    "triangles alone": lambda: in_groups({"p": CORNERS, "tri": QUADS}),
    "records": lambda: in_groups({"cells": np.zeros(20, [("x", "f8"), ("y", "f8")])}),
    "cells without a place": lambda: listed(
        "u", "v", x=("n", np.ma.masked_less(XX.ravel(), 1)), y=("n", YY.ravel())
    ),
}


@pytest.mark.parametrize("kind", UNREADABLE)
def test_a_mesh_that_cannot_be_read_is_refused_unless_that_is_waived(kind: str) -> None:
    text = UNREADABLE[kind]()
    assert not is_counted_on(CENTRES, text)
    assert_reads(text, any_mesh=True, grid=[])


@BOTH
@pytest.mark.parametrize(
    "pair", ["qx qy", "u_x u_y", "V_x V_y", "xmomentum ymomentum", "zs z0", "slope_x slope_y"]
)
def test_a_file_that_says_nothing_of_its_mesh_is_accepted(file: str, pair: str) -> None:
    listed(*pair.split(), bathymetry=("n", TRUE[0], METRES))
    assert_reads(file, placed=False, grid=[], misfit=fits_only(CENTRES[::-1]))


@BOTH
@pytest.mark.parametrize("axis", ["x", "node"])
def test_a_channels_depth_may_be_called_y(file: str, axis: str) -> None:
    others: Any = {"x": (axis, np.arange(20) * 5.0), "y": (f"time {axis}", TRUE)}
    write_netcdf(f"time {axis}", TRUE, bathymetry=(axis, TRUE[0], METRES), **others)
    assert read(file, grid=[20])[1].tolist() == [[5.0 * cell] for cell in range(20)]


@BOTH
def test_the_steps_are_along_the_axis_that_has_the_times(file: str) -> None:
    square = np.arange(9.0).reshape(3, 3)
    write_netcdf("cell nt", square.T, time=("nt", [0.0, 1, 2]))
    assert_reads(file, square, cells=3, grid=[])


def test_a_hydrograph_needs_no_place_in_its_files_mesh() -> None:
    hec_ras()
    with h5py.File("out.h5", "a") as file:
        file[f"{RAS_SERIES}/Boundary Conditions/Flow"] = TRUE[:, :4]
    options: Any = {"cells": 4, "grid": [], "in_degrees": None}
    assert_reads(f"out.h5:{RAS_SERIES}/Boundary Conditions/Flow", TRUE[:, :4], **options)


def test_anugas_points_count_from_its_corner() -> None:
    listed("x", "y", volumes=("number_of_volumes three", QUADS[:3, :3]))
    with netCDF4.Dataset("out.nc", "a") as file:
        file.setncatts({"xllcorner": 310_000.0, "yllcorner": 6_180_000.0})
    assert is_counted_on(CENTRES + [310_000, 6_180_000, 0], "out.nc")


@BOTH
def test_coordinates_that_move_may_not_be_renumbered(file: str) -> None:
    x, y = (np.tile(one.ravel(), (3, 1)) for one in (XX, YY))
    write_netcdf("time n", TRUE, x=("time n", x + [[0], [0.1], [0.2]]), y=("time n", y))
    assert_reads(file, placed=True, moving_mesh=True)
    x[2], y[2] = x[2, ::-1], y[2, ::-1]
    write_netcdf("time n", TRUE, x=("time n", x), y=("time n", y))
    with pytest.raises(BadInput, match="in another order"):
        read(file)


def mapped(transform: Any) -> Any:
    return {"attributes": {"grid_mapping": "crs"}, "crs": ("", 0, {"GeoTransform": transform})}


CORNER_X, CORNER_Y = np.meshgrid(np.arange(6.0), np.arange(5.0))
RASTERS: dict[str, Any] = {
    "x_coord": ("time y x", FLIPPED, {"x_coord": ("x", X), "y_coord": ("y", Y[::-1])}),
    "lons": ("time y x", FLIPPED, {"lons": ("x", X), "lats": ("y", Y[::-1])}),
    "own": ("time y_c x_c", FLIPPED, {"x_c": ("x_c", X), "y_c": ("y_c", Y[::-1])}),
    "other axes": ("time j i", FLIPPED, {"x": ("x", X), "y": ("y", Y[::-1])}),
    "GeoTransform": ("time y x", FLIPPED, mapped("0 1 0 4 0 -1")),
    "in numbers": ("time a b", GRIDS[..., ::-1], mapped([5.0, -1, 0, 0, 0, 1])),
    "transposed": ("time x y", FLIPPED.transpose(0, 2, 1), mapped("0 1 0 4 0 -1")),
    "with indices": (
        "time y x",
        FLIPPED,
        mapped("0 1 0 4 0 -1") | {"x": ("x", np.arange(5)), "y": ("y", np.arange(4))},
    ),
    "spatial_ref": (
        "time y x",
        FLIPPED,
        {"spatial_ref": ("", 0, {"GeoTransform": "0 1 0 4 0 -1"})},
    ),
    "stale transform": ("time y x", GRIDS, mapped("0 1 0 4 0 -1") | {"x": ("x", X), "y": ("y", Y)}),
    "corners": (
        "time j i",
        FLIPPED,
        {"XCOR": ("jj ii", CORNER_X), "YCOR": ("jj ii", CORNER_Y[::-1])},
    ),
}


@BOTH
@pytest.mark.parametrize("kind", RASTERS)
def test_a_raster_is_turned_by_whatever_places_it(file: str, kind: str) -> None:
    dimensions, values, others = RASTERS[kind]
    write_netcdf(dimensions, values, **others)
    assert_reads(file, misfit=fits_only(CENTRES))


@pytest.mark.parametrize(
    "others",
    [
        {"attributes": {"coordinates": "p q"}, "p": ("x", X + 9), "q": ("y", Y[::-1])},
        {"attributes": {"transform": [1.0, 0, 0, 0, -1, 4]}},
        {"attributes": {"xllcorner": 0.0, "yllcorner": 0.0, "cellsize": 1.0}},
        {"attributes": {"y0": 4.0, "dy": -1.0}},
        {"geotransform": ("six", [0.0, 1, 0, 4, 0, -1])},
        {
            "attributes": {"transform": [1.0, 0, 0, 0, -1, 4]},
            "x": ("x", range(5)),
            "y": ("y", range(4)),
        },
        {"p": ("y", Y[::-1], {"long_name": "coordinate of each row"})},
    ],
)
@pytest.mark.parametrize("in_degrees", [None, False])
def test_a_raster_that_is_placed_in_an_unknown_way_is_refused(others: Any, in_degrees: Any) -> None:
    write_netcdf("time y x", FLIPPED, **others)
    with pytest.raises(BadInput, match="could not be read from"):
        read("out.nc", in_degrees=in_degrees, misfit=fits_only(CENTRES))


def test_gdals_own_geotransform_does_not_say_which_way_up_the_rows_are() -> None:
    write_netcdf("time y x", GRIDS, **mapped("0 1 0 4 0 -1"))
    with netCDF4.Dataset("out.nc", "a") as file:
        file.GDAL = "GDAL 3.6.2"
    with pytest.raises(BadInput, match="the attribute GeoTransform"):
        read("out.nc")


def timed(axis: str = "n0", **others: Any) -> str:
    write_netcdf(f"{axis} n", TRUE, **others)
    return "out.nc"


def in_characters(*texts: str) -> Any:
    return "n0 letters", np.array(texts, "S").view("S1").reshape(len(texts), -1)


def xmdf() -> str:
    write_hdf5({"h/Values": TRUE, "h/Times": np.arange(3) / 60}, {"h": {"TimeUnits": [b"Hours"]}})
    return "out.h5:h/Values"


def a_file_a_step() -> str:
    for step in range(3):
        write_hdf5({"depth": TRUE[step]}, {"/": {"time": 60.0 * step, "time_units": "seconds"}})
        os.rename("out.h5", f"{step}.h5")
    return "*.h5"


SECONDS = np.arange(3) * 60.0
EACH_MINUTE: dict[str, Callable[[], str]] = {
    "HEC-RAS 5": hec_ras,
    "HEC-RAS 6": lambda: hec_ras(units={"Time": b"days"}),
    "XMDF": xmdf,
    "TUFLOW FV": lambda: timed("Time", ResTime=("Time", SECONDS / 3600, {"units": "hours"})),
    "ANUGA": lambda: timed(time=("n0", SECONDS), volumes=("number_of_volumes", [1])),
    "WRF": lambda: timed(Times=in_characters(*(f"2020-01-01_00:0{it}:00" for it in range(3)))),
    "Units": lambda: timed(time=("n0", SECONDS, {"Units": "s"})),
    "long_name": lambda: timed(time=("n0", SECONDS, {"long_name": "model time [s]"})),
    "in its name": lambda: timed(time_s=("n0", SECONDS)),
    "beside a count": lambda: timed(n0=("n0", [1, 2, 3]), tt=("n0", SECONDS, {"units": "s"})),
    "another group": lambda: in_groups({"clock/time_seconds": SECONDS}),
    "attributes": a_file_a_step,
}


@pytest.mark.parametrize("kind", EACH_MINUTE)
def test_minutes_do_not_pass_for_hours(kind: str) -> None:
    text = EACH_MINUTE[kind]()
    assert_reads(text, time=MINUTELY, grid=[], in_degrees=None)
    with pytest.raises(BadInput, match="would show them at"):
        read(text, time=HOURLY, grid=[], in_degrees=None)


@pytest.mark.parametrize(
    "others",
    [
        {"time": ("n0", SECONDS, {"units": "Stunden"})},
        {"Times": in_characters("01.02.20", "02.02.20", "03.02.20")},
        {"time": ("n0 two", np.ones((3, 2)))},
    ],
)
def test_times_that_cannot_be_read_are_refused_unless_that_is_waived(others: Any) -> None:
    with pytest.raises(BadInput, match="--any-times"):
        read(timed(**others), time=HOURLY)
    assert_reads("out.nc", time=HOURLY, any_times=True)


def test_a_count_of_steps_and_a_temperature_called_t_are_no_unreadable_times() -> None:
    assert_reads(timed(time=("n0", [0, 1, 2], {"units": "steps"})), time=HOURLY)
    assert_reads(timed(t=("n0 n", TRUE)), time=HOURLY)


def test_files_whose_dates_cannot_be_compared_are_refused() -> None:
    for step, date in enumerate(["1 March", "3 March", "2 March"]):
        write_netcdf("n", TRUE[step], time=("", 0.0, {"units": f"days since {date}"}))
        os.rename("out.nc", f"{step}.nc")
    with pytest.raises(BadInput, match="--any-times"):
        read("*.nc")


@pytest.mark.parametrize("minutes, counts", [(5, True), (10, False)])
def test_times_may_be_as_rough_as_their_type_makes_them(minutes: int, counts: bool) -> None:
    """FVCOM's days since 1858 are 5.6 minutes apart."""
    true, days = np.ones((24, 20)), (60000 + np.arange(24) * 5 / 1440).astype("f4")
    write_netcdf("time n", true, time=("time", days, {"units": "days since 1858-11-17"}))
    refusal: Any = pytest.raises(BadInput, match="would show them at")
    with contextlib.nullcontext() if counts else refusal:
        assert_reads("out.nc", true, steps=24, time=MINUTELY | {"step": minutes})


@pytest.mark.parametrize(
    "labels",
    [
        {"Row 0:  WSEL": b"Meters", "Row 1:  Time": b"Days"},
        {"Rows": [b"WSEL", b"Time"], "Units": [b"m", b"days"]},
        {"Variables": [[b"WSEL", b"Meters"], [b"Time", b"Days"]]},
    ],
)
def test_the_times_of_hec_ras_peaks_are_not_sent_as_levels(labels: Any) -> None:
    write_hdf5({"depth": TRUE[:2]}, {"depth": labels})
    for steps in "", "@1:", "@last":
        with pytest.raises(BadInput, match="@0:1 sends the first"):
            read(f"out.h5{steps}")
    assert_reads("out.h5@0:1", TRUE[:1], units="m")
    assert_reads("out.h5@1:", TRUE[1:2], units="d")


@BOTH
@pytest.mark.parametrize("more", [{"flag_bounds": "bounds"}, {}])
def test_class_numbers_are_not_taken_for_metres(file: str, more: Any) -> None:
    classes = (TRUE % 3 + 1).astype("i1")
    write_netcdf("time n", classes, attributes=METRES | {"flag_values": [1, 2, 3]} | more)
    for units in "m", "":
        with pytest.raises(BadInput, match="numbers of classes"):
            read(file, units=units)
    assert_reads(file, classes, units="class")


def test_a_mask_or_a_measure_with_flags_is_no_class_map() -> None:
    write_netcdf("time n", TRUE % 2, attributes={"flag_values": [0, 1]})
    assert_reads("out.nc", TRUE % 2)
    write_netcdf("time n", TRUE, attributes=METRES | {"flag_values": [-1, -2]})
    assert_reads("out.nc", units="m")


def test_feet_are_not_mapped_as_metres() -> None:
    text = hec_ras()
    assert_reads(text, units="m", grid=[])
    with pytest.raises(BadInput, match="is in Meters, and the maps would show it as ft"):
        read(text, units="ft", grid=[])


@pytest.mark.parametrize(
    "alike, unlike",
    [
        (
            "m, Meters, M, m AOD, m_NAVD88, metres above datum",
            "ft NAVD88, Feet, US_survey_foot, ftNAVD, cm, mm, dm, 0.01 m, 1e-3 m, hours",
        ),
        (
            "m/s, m s-1, m s^-1, M/S, meters per second, m s**-1, ms-1",
            "ft/s, cms-1, mph, cm s-1, knots, mm/h",
        ),
        (
            "m3/s, m^3/s, m³/s, m3 s-1, cms, cubic metres per second",
            "cfs, cubic feet per second, l/s, m3/h",
        ),
        ("h, hours since 2020-01-01", "days since 2020-01-01, m"),
        ("Pa", "lb/ft2, kPa"),
        ("degC, °C, degrees_Celsius", "K, degK, F, degF"),
    ],
)
def test_units_are_known_however_they_are_spelt(alike: str, unlike: str) -> None:
    for one in alike.split(", "):
        assert not any(are_unlike(one, it) for it in [*alike.split(", "), "", "ft or m", "psu"])
        assert all(are_unlike(one, other) for other in unlike.split(", ")), one


def test_xdmf_may_slice_and_combine_its_arrays_as_basement_does() -> None:
    def column(step: int, at: int) -> str:
        return (
            f'<DataItem ItemType="HyperSlab"><DataItem Dimensions="3 3">0 {at} 0 1 1 1 20 1 1'
            f'</DataItem><DataItem Format="HDF">out.h5:/{step}</DataItem></DataItem>'
        )

    def function(name: str, formula: str, step: int) -> str:
        item = f'ItemType="Function" Function="{formula}">{column(step, 0)}{column(step, 1)}'
        return f'<Attribute Name="{name}" Center="Cell"><DataItem {item}</DataItem></Attribute>'

    states = {str(step): np.c_[4 * TRUE[step], 3 * TRUE[step]] for step in range(3)}
    write_hdf5(states | {"cells": QUADS, "points": CORNERS})
    grids = "".join(
        '<Grid><Topology Reference="/Xdmf/Domain/Topology[1]"/>'
        '<Geometry Reference="/Xdmf/Domain/Geometry[1]"/>'
        f'<Attribute Name="level" Center="Cell">{column(step, 0)}</Attribute>'
        + function("depth", "$0-$1", step)
        + function("q", "JOIN($0, $1, 0*$1)", step)
        + function("odd", "$0.size", step)
        + "</Grid>"
        for step in range(3)
    )
    Path("out.xdmf").write_text(
        '<Xdmf><Domain><Topology TopologyType="Quadrilateral"><DataItem Format="HDF">out.h5:cells'
        '</DataItem></Topology><Geometry><DataItem Format="HDF">out.h5:points</DataItem></Geometry>'
        f'<Grid CollectionType="Temporal">{grids}</Grid></Domain></Xdmf>'
    )
    for array, times in ("level", 4), ("depth", 1), ("|q|", 5):
        assert_reads(f"out.xdmf:{array}", times * TRUE, placed=True)
    with pytest.raises(BadInput, match="not plain arithmetic"):
        read("out.xdmf:odd")


def test_a_vtk_grid_is_read_though_a_recent_vtk_gives_it_cells(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """From 9.6 those are a vtkStructuredCellArray, which has no array of corners."""
    from vtkmodules.util.numpy_support import numpy_to_vtk
    from vtkmodules.vtkCommonDataModel import vtkImageData

    class Recent(vtkImageData):
        def GetCells(self) -> object:
            return object()

    image, array = Recent(), numpy_to_vtk(TRUE[0], 1)
    image.SetDimensions(6, 5, 1)
    array.SetName("depth")
    image.GetCellData().AddArray(array)
    monkeypatch.setattr("quorra.feed.vtk_files._read", lambda path: image)
    Path("out.vti").write_text("<VTKFile></VTKFile>")
    assert_reads("out.vti", TRUE[:1], placed=True)
