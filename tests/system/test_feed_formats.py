"""What `quorra feed` makes of a solver's files: the right values, or a refusal."""

import contextlib
import os
import re
import time
from pathlib import Path
from typing import Any

import h5py
import meshio
import netCDF4
import numpy as np
import pytest

from quorra import BadInput
from quorra._arrays import Cells
from quorra.feed import vtk_files
from quorra.feed.agreement import are_ordered_unlike, is_renumbered
from quorra.feed.array_files import Hdf5
from quorra.feed.clock import seconds_in
from quorra.feed.output import Wanted
from quorra.feed.series import Series
from quorra.feed.sharing import time_on_disk
from quorra.feed.source import Source
from quorra.feed.vtk_xml import with_plain_numbers
from system.solvers.file_writer import CENTRES, CORNERS, QUADS

TRUE = np.arange(60.0).reshape(3, 20) + 1
GRIDS = TRUE.reshape(3, 4, 5)
X, Y = np.arange(5) + 0.5, np.arange(4) + 0.5
FIELD = {"cells": 20, "steps": 3, "place": "mesh", "grid": [5, 4], "in_degrees": False}


@pytest.fixture(autouse=True)
def in_empty_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def read(text: str, any_mesh: bool = False, series: Any = {}, **field: Any) -> tuple[Any, Any]:
    """The values, with NaN where they are missing, and the centres."""
    misfit = field.pop("misfit", lambda centres: "")
    source = Source(f"depth={text}", {"depth": FIELD | field}, any_mesh, lambda _, at: misfit(at))
    options = {"delete": False, "ids": "", "since": 0, "arrays": source.arrays} | series
    files = Series(source.files, **options)
    steps = [step for output in files.whole_outputs(True) for step in source.steps_in(output)]
    source.check_times()
    files.delete_spent()
    steps += source.steps_at_end()
    return np.array([np.ma.filled(step.astype(float), np.nan) for step in steps]), source.centres


def assert_reads(text: str, true: Any = TRUE, placed: bool | None = None, **options: Any) -> None:
    values, centres = read(text, **options)
    np.testing.assert_allclose(values, true, rtol=1e-6)
    assert placed is None or placed == (centres is not None)
    if placed:
        np.testing.assert_allclose(centres[:, :2], CENTRES[:, :2])


def write_netcdf(dimensions: str, values: Any, kind: str = "NETCDF4", **others: Any) -> None:
    """Each of `others` is its dimensions, values and attributes. out.h5 is the same file."""
    with netCDF4.Dataset("out.nc", "w", format=kind) as file:
        for name, size in zip(dimensions.split(), values.shape):
            file.createDimension(name, size if name != "record" else None)
        attributes = others.pop("attributes", {})
        for name, (over, numbers, *more) in {
            "depth": (dimensions, values, attributes),
            **others,
        }.items():
            for axis, size in zip(over.split(), np.shape(numbers)):
                if axis not in file.dimensions:
                    file.createDimension(axis, size)
            variable = file.createVariable(name, np.asarray(numbers).dtype, over.split())
            variable[:] = numbers
            variable.setncatts(more[0] if more else {})
    Path("out.h5").write_bytes(Path("out.nc").read_bytes())


BOTH = pytest.mark.parametrize("file", ["out.nc", "out.h5"])
FLIPPED = GRIDS[:, ::-1]
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
XX, YY = np.meshgrid(X, Y)
PLAIN: dict[str, Any] = {"x": ("x", X), "y": ("y", Y[::-1])}
NAMED = {"coordinates": "easting northing"}
PLACED: dict[str, Any] = {
    "north up": ("time y x", FLIPPED, PLAIN),
    "time last": ("x y time", FLIPPED.T, PLAIN),
    "by units": ("n a b", FLIPPED, {"a": ("a", Y[::-1], NORTH), "b": ("b", X, EAST)}),
    "auxiliary": ("time j i", FLIPPED, {"easting": ("i", X), "northing": ("j", Y[::-1])}),
    "auxiliary grids": (
        "time j i",
        FLIPPED,
        {"easting": ("j i", XX), "northing": ("j i", YY[::-1])},
    ),
    "edges": (
        "time j i",
        FLIPPED,
        {"easting": ("ii", np.arange(6.0)), "northing": ("jj", np.arange(5.0)[::-1])},
    ),
    "unstructured": ("time n", TRUE, {"easting": ("n", XX.ravel()), "northing": ("n", YY.ravel())}),
}


@BOTH
@pytest.mark.parametrize("kind", PLACED)
@pytest.mark.parametrize("attributes", [NAMED, {}], ids=["named", "beside"])
def test_an_array_is_placed_by_its_coordinates(file: str, kind: str, attributes: Any) -> None:
    dimensions, values, others = PLACED[kind]
    write_netcdf(dimensions, values, attributes=attributes, **others)
    assert_reads(file, placed=True)


@BOTH
def test_layers_stay_slowest_and_are_never_taken_for_steps(file: str) -> None:
    write_netcdf("y x layer", FLIPPED.transpose(1, 2, 0), **PLAIN)
    assert_reads(file, [TRUE.ravel()], cells=60, grid=[5, 4, 3])
    write_netcdf("layer y x", FLIPPED, **PLAIN)
    with pytest.raises(BadInput, match="has the shape"):
        read(file)


@BOTH
def test_longitudes_are_not_compared_with_a_mesh_in_metres(file: str) -> None:
    curved: Any = {"lon": ("j i", XX + YY / 9, EAST), "lat": ("j i", YY + XX / 9, NORTH)}
    write_netcdf("time j i", GRIDS, attributes={"coordinates": "lon lat"}, **curved)
    assert_reads(file, placed=False)
    curved["lat"] = ("j i", XX / 9 - YY, NORTH)
    write_netcdf("time j i", FLIPPED, attributes={"coordinates": "lon lat"}, **curved)
    with pytest.raises(BadInput, match="from south to north"):
        read(file)


@BOTH
@pytest.mark.parametrize(
    "dimensions, values, others",
    [
        ("time a b", GRIDS, {"a": ("a", Y[::-1]), "b": ("b", X)}),
        ("time a b", TRUE.reshape(3, 5, 4), {}),
        ("time x y", GRIDS, {}),
        ("time node", TRUE, {"node": ("node", np.arange(20)[::-1])}),
    ],
)
def test_an_order_that_is_in_doubt_needs_any_mesh(
    file: str, dimensions: str, values: Any, others: Any
) -> None:
    write_netcdf(dimensions, values, **others)
    with pytest.raises(BadInput, match="--any-mesh"):
        read(file)
    assert_reads(file, any_mesh=True)


def test_plain_hdf5_follows_the_axes_and_times_that_lie_beside_it() -> None:
    with h5py.File("out.h5", "w") as file:
        file.update({"depth": FLIPPED, "x": X, "y": Y[::-1], "time": [0, 1, 2]})
    assert_reads("out.h5")
    with h5py.File("out.h5", "a") as file:
        file["time"][2] = file["depth"][2] = 0  # as it was laid out
    with pytest.raises(BadInput, match="followed by one at 0"):
        read("out.h5")


@pytest.mark.parametrize(
    "values, x, y, labels",
    [
        (FLIPPED, X, Y[::-1], "time"),
        (FLIPPED, X, Y[::-1], "time y x"),
        (FLIPPED, X, Y[::-1], "step rows columns"),
        (FLIPPED, X[None], Y[::-1, None], ""),
        (FLIPPED, XX, YY[::-1], ""),
        (FLIPPED, XX.T, YY[::-1].T, ""),
        (FLIPPED, XX.ravel(), YY[::-1].ravel(), ""),
        (FLIPPED, np.arange(6), np.arange(5)[::-1], ""),
        (FLIPPED.transpose(0, 2, 1), X, Y[::-1], ""),
        (TRUE, XX.ravel(), YY.ravel(), ""),
    ],
)
@pytest.mark.parametrize("array", ["depth", "maps/depth"])
def test_hdf5_is_placed_by_any_x_and_y_that_fit_it(
    array: str, values: Any, x: Any, y: Any, labels: str
) -> None:
    with h5py.File("out.h5", "w") as file:
        file.update({array: values, "x": x, "y": y, "T": [3, 2, 1], "gone": h5py.SoftLink("/no")})
        for axis, label in zip(file[array].dims, labels.split()):
            axis.label = label
    assert_reads(f"out.h5:{array}", placed=True)


@BOTH
def test_a_ugrid_array_has_the_centres_that_its_mesh_names(file: str) -> None:
    mesh = "", 0, {"face_coordinates": "a b", "node_coordinates": "x y"}
    others: Any = {"a": ("n", XX.ravel()), "b": ("n", YY.ravel()), "mesh2d": mesh}
    others |= {"x": ("node", CORNERS[:, 0]), "y": ("node", CORNERS[:, 1])}
    write_netcdf("time n", TRUE, attributes={"mesh": "mesh2d", "location": "face"}, **others)
    assert_reads(file, placed=True)
    assert_reads(file, placed=True, in_degrees=True)


@BOTH
@pytest.mark.parametrize("x", [np.arange(10) % 5 + np.arange(10) / 20, np.arange(10.0)[::-1]])
def test_a_rivers_chainage_does_not_reorder_its_nodes(file: str, x: Any) -> None:
    write_netcdf("time layer node", TRUE.reshape(3, 2, 10), x=("node", x))
    assert_reads(file, grid=[], in_degrees=None)


@BOTH
@pytest.mark.parametrize("in_degrees", [None, False])
def test_bare_dimensions_are_no_coordinates(file: str, in_degrees: Any) -> None:
    true = np.arange(3600.0).reshape(3, -1)
    write_netcdf("time y x", true.reshape(3, 30, 40))
    assert_reads(file, true, placed=False, cells=1200, grid=[40, 30], in_degrees=in_degrees)


@BOTH
def test_coordinates_that_repeat_do_not_shuffle_an_array(file: str) -> None:
    true, x = np.arange(3600.0).reshape(3, -1), np.zeros(40)
    options: Any = {"cells": 1200, "grid": [], "in_degrees": None}
    write_netcdf("time y x", true.reshape(3, 30, 40), x=("x", x), y=("y", x[:30]))
    assert_reads(file, true, **options)
    x[:20] = np.arange(20)  # and the rest was never written
    write_netcdf("time y x", true.reshape(3, 30, 40), x=("x", x))
    with pytest.raises(BadInput, match="has a value twice"):
        read(file, **options)


@BOTH
def test_what_may_be_another_grids_x_and_y_does_not_turn_an_array(file: str) -> None:
    write_netcdf("time y x", GRIDS, lat=("lat", 50.0 - np.arange(5)), lon=("lon", np.arange(6.0)))
    with pytest.raises(BadInput, match="or another grid's"):
        read(file)
    assert_reads(file, any_mesh=True)


def test_edges_are_not_taken_for_the_centres_along_other_axes() -> None:
    options: Any = {"cells": 60, "grid": [], "in_degrees": None}
    with h5py.File("out.h5", "w") as file:
        file.update({"depth": TRUE.reshape(1, 5, 4, 3), "x": np.arange(4), "y": np.arange(5)})
    with pytest.raises(BadInput, match="may be its edges"):
        read("out.h5", **options)
    with h5py.File("out.h5", "a") as file:
        file["z"] = np.arange(6)
    assert_reads("out.h5", [TRUE.ravel()], **options)


def test_a_raster_follows_a_y_that_has_no_x() -> None:
    with h5py.File("out.h5", "w") as file:
        file.update({"depth": FLIPPED, "y": Y[::-1]})
    assert_reads("out.h5")


@BOTH
def test_the_places_of_gauges_are_not_taken_for_a_grids(file: str) -> None:
    write_netcdf("time j i", GRIDS, x=("gauge", X[::-1]), y=("gauge", X[::-1]))
    assert_reads(file, placed=False)


@pytest.mark.parametrize("rows", [1, -1])
def test_a_raster_of_any_size_follows_the_order_of_a_mesh_in_a_file(rows: int) -> None:
    cells = np.arange(20).reshape(4, 5)[::rows].ravel()
    options = {"any_mesh": True, "grid": [], "positions": CENTRES[cells]}
    write_netcdf("time y x", FLIPPED, x=("x", 3 * X), y=("y", Y[::-1] + 9))
    assert_reads("out.nc", TRUE[:, cells], **options)
    with pytest.raises(BadInput, match="one of those orders"):
        read("out.nc", **options | {"positions": CENTRES[::-1]})


def fits_only(centres: Any) -> Any:
    return lambda found: "" if np.allclose(found[:, :2], centres[:, :2]) else "another mesh"


@pytest.mark.parametrize("any_mesh", [False, True])
@pytest.mark.parametrize(
    "longitudes, studys, columns",
    [
        ((X - 2) % 360, X - 2, "01234"),
        ((X - 2) % 360, X + 358, "01234"),
        ((X[::-1] - 2) % 360, X - 2, "43210"),
        ((X + 358) % 360 - 180, X + 178, "01234"),
        ((X * 72 + 144) % 360, X * 72, "34012"),  # all round the world, so the mesh must decide
        ((X * 72 + 144) % 360, X * 72 + 144, "01234"),
        ((X * 72 + 72) % 360, X * 72 - 144, "23401"),
    ],
)
def test_longitudes_that_wrap_keep_their_places(
    longitudes: Any, studys: Any, columns: str, any_mesh: bool
) -> None:
    write_netcdf("time lat lon", FLIPPED, lon=("lon", longitudes, EAST), lat=("lat", Y[::-1]))
    centres = np.stack(np.meshgrid(studys, Y), -1).reshape(20, 2)
    true = GRIDS[..., list(map(int, columns))].reshape(3, 20)
    options: Any = {"any_mesh": any_mesh, "in_degrees": True, "misfit": fits_only(centres)}
    assert_reads("out.nc", true, **options)
    assert any_mesh or not options["misfit"](read("out.nc", **options)[1])


def test_longitudes_that_wrap_need_no_grid_to_compare_with() -> None:
    longitudes = (X - 2) % 360
    write_netcdf("time lat lon", FLIPPED, lon=("lon", longitudes), lat=("lat", Y[::-1]))
    assert_reads("out.nc", grid=[], in_degrees=None)
    mesh = np.stack([*np.meshgrid(longitudes, Y), 0 * XX], -1).reshape(20, 3)
    options: Any = {"grid": [], "in_degrees": True, "misfit": fits_only(mesh), "positions": mesh}
    for any_mesh in False, True:
        assert_reads("out.nc", any_mesh=any_mesh, **options)
    curved: Any = {
        "lon": ("j i", (2 - XX + YY / 9) % 360, EAST),
        "lat": ("j i", YY + XX / 9, NORTH),
    }
    write_netcdf("time j i", GRIDS, attributes={"coordinates": "lon lat"}, **curved)
    with pytest.raises(BadInput, match="from west to east"):
        read("out.nc")


def test_xdmf_needs_its_ids_wherever_it_has_a_mesh() -> None:
    order = np.random.default_rng(0).permutation(20)
    with meshio.xdmf.TimeSeriesWriter("out.xdmf") as writer:
        writer.write_points_cells(CORNERS, [("quad", QUADS[order])])
        for step in range(3):
            ids = {} if step else {"id": [order]}
            writer.write_data(step, cell_data={"depth": [TRUE[step, order]]} | ids)
    assert_reads("out.xdmf", any_mesh=True, series={"ids": "id"})
    with pytest.raises(BadInput, match="no array of ids"):
        read("out.xdmf", series={"ids": "misspelt"})


DRY = np.where(TRUE == 1, np.nan, TRUE)


@BOTH
@pytest.mark.parametrize(
    "stored, fill, attributes",
    [
        (TRUE.astype("f4"), 1e20, {"missing_value": 1e20}),
        (TRUE, 1e20, {"missing_value": np.float32(1e20)}),
        (TRUE, -2, {"missing_value": [-1.0, -2.0]}),
        (TRUE, -9999, {"NoDataValue": "-9999"}),
        (TRUE, -5, {"valid_min": 0.0}),
        (TRUE.astype("f4"), netCDF4.default_fillvals["f4"], {}),
        (TRUE.astype("i2"), netCDF4.default_fillvals["i2"], {}),
        (
            (TRUE * 2 - 8).astype("i2"),
            -99,
            {"scale_factor": 0.5, "add_offset": 4, "fill_value": -99},
        ),
        ((TRUE * 4).astype("i2"), 999, {"scale_factor": 0.25, "valid_range": [0.0, 60.0]}),
        (
            (TRUE * 4).astype("u1").view("i1"),
            -1,
            {"scale_factor": 0.25, "_Unsigned": "true", "nodata": 255},
        ),
    ],
)
def test_fill_values_are_missing_and_packing_is_undone(
    file: str, stored: Any, fill: float, attributes: Any
) -> None:
    write_netcdf(
        "time n", np.where(TRUE == 1, fill, stored).astype(stored.dtype), attributes=attributes
    )
    assert_reads(file, DRY)


def test_send_refuses_floats_that_are_still_packed() -> None:
    with h5py.File("out.h5", "w") as file, pytest.raises(ValueError, match="packed"):
        file["depth"] = TRUE[0]
        file["depth"].attrs["scale_factor"] = 0.1
        Cells(np.arange(20)).values(file["depth"])


def write_mesh(path: str, step: int = 0, cells: Any = slice(None), **options: Any) -> None:
    vectors = np.where(np.isnan(DRY[step, :, None]), -9999, np.outer(TRUE[step], [0.6, 0.8, 0]))
    data = {"depth": TRUE[step], "U": vectors, "id": np.arange(20)}
    cell_data = {name: [array[cells]] for name, array in data.items()}
    meshio.Mesh(CORNERS, [("quad", QUADS[cells])], cell_data=cell_data).write(path, **options)


@pytest.mark.parametrize(
    "suffix, options",
    [("vtu", {}), *(("xdmf", {"data_format": one}) for one in ("XML", "Binary", "HDF"))],
)
def test_each_step_must_have_its_cells_in_one_order_or_their_ids(suffix: str, options: Any) -> None:
    os.mkdir("in")
    for step in range(3):
        write_mesh(f"in/out-{step}_.{suffix}", step, **options)
    assert_reads(f"in/*.{suffix}", placed=True)
    assert_reads(f"in/*.{suffix}:|U|", DRY, fill_value=-9999)
    write_mesh(f"in/out-2_.{suffix}", 2, slice(None, None, -1), **options)
    for steps in "", "@last":
        with pytest.raises(BadInput, match="in another order"):
            read(f"in/*.{suffix}{steps}")
    assert_reads(f"in/*.{suffix}", placed=True, series={"ids": "id"})


def test_a_mesh_may_move_and_two_formats_may_differ_about_its_centres() -> None:
    random = np.random.default_rng(0)
    centres = np.stack(np.meshgrid(np.arange(50.0), np.arange(40.0), [0.0]), -1).reshape(-1, 3)
    jitter = random.uniform(-0.3, 0.3, centres.shape) * [1, 1, 0]
    for moved in centres + 5, centres * 1.1, centres + jitter:
        assert not is_renumbered(centres, moved)
    assert not are_ordered_unlike(centres[:, :2], centres + jitter)
    assert are_ordered_unlike(centres[:, :2], (centres + jitter)[::-1])


def test_xdmf_decodes_its_arrays_and_minds_their_byte_order() -> None:
    write_mesh("out.xdmf")
    with h5py.File("out.h5", "a") as file:
        (depth,) = (one for one in file.values() if one.shape == (20,) and one.dtype.kind == "f")
        depth.attrs.update({"_FillValue": 1.0, "scale_factor": 2.0})
    assert_reads("out.xdmf", 2 * DRY[:1])
    Path("raw").write_bytes(b"head" + TRUE[0].astype(">f4").tobytes())
    big = (
        '<Attribute Name="big" Center="Cell"><DataItem Dimensions="20" Format="Binary" '
        'Endian="Big" Seek="4">raw</DataItem></Attribute></Grid>'
    )
    Path("out.xdmf").write_text(Path("out.xdmf").read_text().replace("</Grid>", big))
    assert_reads("out.xdmf:big", TRUE[:1])


@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("first", ["time", "record"])
@pytest.mark.parametrize("others", [False, True])
def test_a_classic_netcdf_file_is_refused_wherever_it_is_cut(
    kind: str, first: str, others: bool
) -> None:
    extras = {"flag": (first, np.ones(3, "i1")), "last": (f"{first} n", TRUE[:, :19])}
    values = TRUE[:, :19].astype("i2")
    write_netcdf(f"{first} n", values, kind, attributes={"units": "m"}, **extras if others else {})
    assert_reads("out.nc", values, cells=19, grid=[])
    for size in reversed(range(0, os.path.getsize("out.nc") - 3, 3)):  # but for its padding
        os.truncate("out.nc", size)
        with pytest.raises((BadInput, OSError, EOFError)):
            read("out.nc", cells=19, grid=[])


def test_a_text_file_that_is_cut_inside_its_last_number_is_refused() -> None:
    for step in range(3):
        write_mesh(f"out-{step}.vtk", step, binary=False)
    assert_reads("out-*.vtk")
    Path("out-2.vtk").write_text(Path("out-2.vtk").read_text().rstrip()[:-1])
    with pytest.raises(BadInput, match="cut short"):
        read("out-*.vtk:id")


@pytest.mark.parametrize("times", [1, 3])
def test_a_vtk_file_with_several_times_is_refused(times: int) -> None:
    steps = (
        f'<DataArray type="Float64" Name="depth" TimeStep="{step}" format="ascii">'
        f'{" ".join(map(str, TRUE[step]))}</DataArray>'
        for step in range(times)
    )
    Path("out.vti").write_text(
        '<VTKFile type="ImageData"><ImageData WholeExtent="0 5 0 4 0 0" Origin="0 0 0" '
        f'Spacing="1 1 1" TimeValues="\n{"  ".join("012"[:times])}\n"><Piece Extent="0 5 0 4 0 0">'
        f'<CellData>{"".join(steps)}</CellData></Piece></ImageData></VTKFile>'
    )
    refusal: Any = pytest.raises(BadInput, match="several times")
    with refusal if times > 1 else contextlib.nullcontext():
        assert_reads("out.vti@last", TRUE[times - 1 : times])


def write_index(*pieces: str) -> None:
    Path("out.pvtu").write_text(
        '<VTKFile type="PUnstructuredGrid"><PUnstructuredGrid><PPoints>'
        '<PDataArray type="Float64" NumberOfComponents="3"/></PPoints><PCellData>'
        '<PDataArray type="Float64" Name="depth"/><PDataArray type="Int64" Name="id"/></PCellData>'
        + "".join(f'<Piece Source="{name}"/>' for name in pieces)
        + "</PUnstructuredGrid></VTKFile>"
    )


def test_pieces_may_share_cells_that_agree_but_each_must_have_the_array() -> None:
    write_mesh("a.vtu", cells=slice(0, 15))
    write_mesh("b.vtu", cells=slice(10, 20))
    write_index("a.vtu", "b.vtu")
    assert_reads("out.pvtu", TRUE[:1], placed=True, series={"ids": "id"})
    write_mesh("b.vtu", cells=slice(15, 20))
    Path("b.vtu").write_text(Path("b.vtu").read_text().replace('"depth"', '"other"'))
    with pytest.raises(BadInput):
        read("out.pvtu")


@pytest.mark.parametrize("index, left", [("out.pvtu", "b.vtu"), ("out.xdmf", "out.h5")])
def test_what_an_earlier_attempt_left_is_refused_if_it_is_never_replaced(
    index: str, left: str
) -> None:
    write_mesh("b.vtu")
    write_mesh("out.xdmf")
    time.sleep(1.1 if os.stat("b.vtu").st_ctime.is_integer() else 0.05)
    since = time_on_disk()
    write_index("b.vtu")
    with pytest.raises(BadInput, match=f"{left} is from before"):
        read(index, series={"since": since})


HOURLY = {"start": 1, "step": 1, "times": [], "units": "h"}


@pytest.mark.parametrize(
    "times, units, studys, counts",
    [
        ([0, 3600, 7200], "seconds since 2020-01-01", HOURLY, True),
        ([10, 3650, 7205], "s", HOURLY, True),
        ([5, 7, 9], "", HOURLY, True),
        ([0, 0, 0], "s", HOURLY, True),
        ([0, 1, 10], "s", None, True),
        ([0, 1800, 3600], "s", HOURLY, False),
        ([0, 1, 10], "", HOURLY, False),
        ([2, 1, 0], "s", None, False),
        ([0, 1, 1], "s", None, False),
        (np.ma.masked_equal([0.0, 1, 2], 2), "s", None, False),
    ],
)
def test_the_files_times_must_rise_and_fit_the_studys(
    times: Any, units: str, studys: Any, counts: bool
) -> None:
    write_netcdf("time n", TRUE, time=("time", times, {"units": units}))
    if counts:
        assert_reads("out.nc", time=studys)
    else:
        with pytest.raises(BadInput, match="the times? "):
            read("out.nc", time=studys)


def refused_for_its_times(is_refused: bool) -> Any:
    return pytest.raises(BadInput, match="the times? ") if is_refused else contextlib.nullcontext()


def test_the_feed_knows_every_unit_of_time_that_a_study_may_have() -> None:
    source = (Path(__file__).parents[2] / "src/study/time_units.cpp").read_text("utf-8")
    units = re.findall(r'\{"(\w+)", [^{]+\{([^}]+)\}\}', source)
    assert len(units) >= 10
    for symbol, names in units:
        assert (
            {seconds_in(one) for one in re.findall(r"\w+", names)} == {seconds_in(symbol)} != {None}
        )


@pytest.mark.parametrize(
    "step, units, own_step, attributes",
    [
        (50, "ms", 0.05, {"units": "seconds"}),
        (1, "years", 365, {"units": "days"}),
        (2, "periods", 2, {"units": "periods"}),
        (1, "month", 30, {"units": "days since 1-1-1", "calendar": "360_day"}),
    ],
)
@pytest.mark.parametrize("axis", ["time", "nt"])
def test_times_are_compared_in_any_units(
    axis: str, step: float, units: str, own_step: float, attributes: Any
) -> None:
    studys = HOURLY | {"step": step, "units": units}
    write_netcdf(f"{axis} n", TRUE, time=(axis, np.arange(3) * own_step, attributes))
    assert_reads("out.nc", time=studys)
    write_netcdf(f"{axis} n", TRUE, time=(axis, np.arange(3) * own_step * 2, attributes))
    with pytest.raises(BadInput, match="the times"):
        read("out.nc", time=studys)


@pytest.mark.parametrize("axis", ["time", ""])
@pytest.mark.parametrize(
    "dates, calendar, counts",
    [
        ("2020-02-28 23:00, 2020-02-29, 2020-02-29T02:00:00+01:00", "standard", True),
        ("2020-02-28 23:00, 2020-03-01, 2020-03-01 01:00:00.0 UTC", "noleap", True),
        ("2020-02-28 23:00, 2020-03-01, 2020-03-01 01:00", "standard", False),
        ("2020-01-01 00:00, 2020-01-01 09:00, 2020-01-01 03:00", "standard", False),
    ],
)
def test_each_file_may_count_from_its_own_date(
    axis: str, dates: str, calendar: str, counts: bool
) -> None:
    for step, date in enumerate(dates.split(", ")):
        shape, attributes = (1,) * bool(axis), {"units": f"days since {date}", "calendar": calendar}
        when = axis, np.zeros(shape), attributes
        write_netcdf(f"{axis} n", TRUE[step].reshape(*shape, 20), time=when)
        os.rename("out.nc", f"{step}.nc")
    with refused_for_its_times(not counts):
        assert_reads("*.nc", time=HOURLY)


@pytest.mark.parametrize(
    "kind, times, counts",
    [
        ("List", "1600000000 1600000001 1600000002", True),
        ("List", "0 9 3", False),
        ("List", "0.0D+00 1.0D+00 2.0D+00", True),
        ("HyperSlab", "5 2 3", True),
        ("HyperSlab", "5 -1 3", False),
    ],
)
def test_xdmf_may_list_the_times_of_its_steps(kind: str, times: str, counts: bool) -> None:
    with meshio.xdmf.TimeSeriesWriter("out.xdmf") as writer:
        writer.write_points_cells(CORNERS, [("quad", QUADS)])
        for step in range(3):
            writer.write_data(step, cell_data={"depth": [TRUE[step]]})
    listed = f'<Time TimeType="{kind}"><DataItem Dimensions="3">{times}</DataItem></Time>'
    text = re.sub("<Time [^>]*>", "", Path("out.xdmf").read_text())
    Path("out.xdmf").write_text(re.sub('"Temporal"[^>]*>', rf"\g<0>{listed}", text))
    with refused_for_its_times(not counts):
        assert_reads("out.xdmf", time=HOURLY)


def test_delete_spares_what_was_not_sent_and_what_lies_elsewhere(tmp_path: Path) -> None:
    os.mkdir("work")
    write_mesh("shared.vtu")
    os.chdir("work")
    os.symlink(tmp_path, "inputs")
    assert_reads("inputs/shared.vtu", TRUE[:1], series={"delete": True})
    with h5py.File("terrain.h5", "w") as file:
        file["bed"] = TRUE[0]
    bed = (
        '<Attribute Name="bed" Center="Cell"><DataItem Dimensions="20" Format="HDF">'
        "terrain.h5:/bed</DataItem></Attribute></Grid>"
    )
    for array in "depth", "bed":
        for step in range(3):
            write_mesh(name := f"out-{step}.xdmf")
            Path(name).write_text(Path(name).read_text().replace("</Grid>", bed))
        assert_reads(f"out-*.xdmf:{array}", TRUE[[0, 0, 0]], series={"delete": True})
        assert not Path("out-2.xdmf").exists() and Path("out-2.h5").exists() == (array == "bed")
    assert Path("terrain.h5").exists() and Path("inputs/shared.vtu").exists()


def test_delete_spares_a_model_to_which_the_solver_adds_its_results() -> None:
    Path("out.h5").touch()
    series = Series("out.xdmf", delete=True, ids="", since=time_on_disk(), arrays=["depth"])
    write_mesh("out.xdmf")
    assert len(list(series.whole_outputs(True))) == 1
    series.delete_spent()
    assert os.listdir() == ["out.h5"]


def test_a_file_that_the_solver_has_opened_again_is_not_deleted() -> None:
    write_mesh("out-1.vtu")
    series = Series("*.vtu", delete=True, ids="", since=0)
    assert len(list(series.whole_outputs(True))) == 1
    with open("out-1.vtu", "a") as again:
        series.delete_spent()
        again.write("a correction")
    with pytest.raises(BadInput, match="wrote to out-1.vtu again"):
        series.check_unchanged()


def test_a_file_is_not_deleted_while_another_pattern_has_yet_to_read_it() -> None:
    write_mesh("out-1.vtu")
    one, other = (Series(name, delete=True, ids="", since=0) for name in ("*.vtu", "./out*"))
    for series in one, other:
        assert Path("out-1.vtu").exists() and len(list(series.whole_outputs(True))) == 1
        one.empty_spent([other])
    assert not Path("out-1.vtu").exists()


@pytest.mark.parametrize("kind, extra", [("Cell", 0), ("Point", 1)])
@pytest.mark.parametrize("halos", ["declared", "marked", "true", "stale", "outside its extent"])
def test_the_pieces_of_a_grid_give_their_owners_values(kind: str, extra: int, halos: str) -> None:
    def image(tag: str, extent: str, body: str, more: str = "") -> str:
        grid = f'<{tag} WholeExtent="{extent}" Origin="0 0 0" Spacing="1 1 1" {more}>{body}</{tag}>'
        return f'<VTKFile type="{tag}">{grid}</VTKFile>'

    arrays = 'type="Float64" Name="depth"', 'type="UInt8" Name="vtkGhostType"'
    declared = "".join(f"<PDataArray {one}/>" for one in arrays[: 1 + (halos == "declared")])
    index, written = f"<P{kind}Data>{declared}</P{kind}Data>", 1 + (halos in ("declared", "marked"))
    for first, stop, halo in (0, 4, -1), (2, 5, 0):
        values, ghosts = GRIDS[0, :, first:stop].copy(), np.zeros((4, stop - first), int)
        values[:, halo], ghosts[:, halo] = values[:, halo] if halos == "true" else -1, 1
        data = "".join(
            f'<DataArray {one} format="ascii">{" ".join(map(str, numbers.flat))}</DataArray>'
            for one, numbers in zip(arrays[:written], (values, ghosts))
        )
        extent = f"{first} {stop - extra} 0 {4 - extra} 0 0"
        piece = f'<Piece Extent="{extent}"><{kind}Data>{data}</{kind}Data></Piece>'
        Path(f"{first}.vti").write_text(image("ImageData", extent, piece))
        if halos == "outside its extent":
            extent = f"{3 if first else 0} {(5 if first else 3) - extra} 0 {4 - extra} 0 0"
        index += f'<Piece Extent="{extent}" Source="{first}.vti"/>'
    whole = f"0 {5 - extra} 0 {4 - extra} 0 0"
    Path("out.pvti").write_text(image("PImageData", whole, index, 'GhostLevel="1"'))
    if halos == "stale":
        with pytest.raises(BadInput, match="nothing says which is its owner's"):
            read("out.pvti")
    elif extra and halos == "outside its extent":  # which leaves cells between the pieces
        with pytest.raises(BadInput, match="No available piece"):
            read("out.pvti")
    else:
        assert_reads("out.pvti", TRUE[:1])


@pytest.mark.parametrize("suffix", ["vtu", "xdmf"])
def test_a_mesh_that_moves_may_not_be_renumbered_too(suffix: str) -> None:
    def write(step: int, cells: Any = slice(None)) -> None:
        moved = CORNERS * (1 + step / 50)
        data = {"depth": [TRUE[step, cells]], "id": [np.arange(20)[cells]]}
        meshio.Mesh(moved, [("quad", QUADS[cells])], cell_data=data).write(f"{step}.{suffix}")

    for step in range(3):
        write(step)
    assert_reads(f"*.{suffix}", moving_mesh=True)
    write(2, slice(None, None, -1))
    with pytest.raises(BadInput, match="in another order"):
        read(f"*.{suffix}", moving_mesh=True)
    assert_reads(f"*.{suffix}", series={"ids": "id"}, moving_mesh=True)


def write_text(path: str, words: list[str], cells: Any = slice(None)) -> None:
    """The array `depth` has these words, with nothing between them."""
    marks = np.arange(20)[cells] + 1000.0
    mesh = meshio.Mesh(CORNERS, [("quad", QUADS[cells])], cell_data={"depth": [marks]})
    mesh.cell_data["id"] = [np.arange(20)[cells]]
    mesh.write(path, binary=False)
    text = re.sub(
        r"(1\.0\d+e\+03\s+|10[01]\d\.0\s+)+", "".join(words) + "\n", Path(path).read_text()
    )
    Path(path).write_text(text)


@pytest.mark.parametrize("file", ["out.vtu", "out.pvtu", "out.vtk"])
@pytest.mark.parametrize("cell", [2, 19])
@pytest.mark.parametrize(
    "word, value",
    [
        (" 1.5000000-100", 1.5e-100),
        ("-1.5000000+100", -1.5e100),
        (" 1.5000000-310", 1.5e-310),
        (" 0.15D+02", 15),
        ("-100.5", -100.5),
    ],
)
def test_fortrans_numbers_in_text_keep_their_cells(
    file: str, cell: int, word: str, value: float
) -> None:
    words, true = [f"{one:16.7E}" for one in TRUE[0]], TRUE[:1].copy()
    words[cell], true[0, cell] = word, value
    if file == "out.pvtu":
        write_text("a.vtu", words[:10], slice(10))
        write_text("b.vtu", words[10:], slice(10, 20))
        write_index("a.vtu", "b.vtu")
    else:
        write_text(file, words)
    assert_reads(file, true, placed=True)


@pytest.mark.parametrize(
    "word", [" 3.0 3.5", " 100.000200.000", " 1-100", " *******", " 1.#QNAN", ""]
)
def test_a_text_array_with_a_number_too_many_or_few_is_refused(word: str) -> None:
    write_text("out.vtu", [word if one == 3 else f" {one}" for one in TRUE[0]])
    with pytest.raises(BadInput, match="would misread"):
        read("out.vtu")
    if word == " 3.0 3.5":
        assert_reads("out.vtu:id", TRUE[:1] - 1)


@pytest.mark.parametrize("word", ["Infinity", "+Infinity", "-Infinity", "+Inf", "NaN"])
def test_what_a_diverged_fortran_solver_writes_is_understood(word: str) -> None:
    write_text("out.vtu", [f" {word if one == 3 else one}" for one in TRUE[0]])
    values, _ = read("out.vtu")  # VTK drops the sign of an infinity, which no run may send
    np.testing.assert_equal(abs(values), np.where(TRUE[:1] == 3, abs(float(word)), TRUE[:1]))


@pytest.mark.parametrize("name", ["CumInf", "U_Inf", "U-Inf"])
def test_a_name_that_ends_like_an_infinity_is_not_respelt(name: str) -> None:
    mesh = meshio.Mesh(CORNERS, [("quad", QUADS)], cell_data={name: [TRUE[0]]})
    mesh.write("out.vtk", binary=False)
    assert_reads(f"out.vtk:{name}", TRUE[:1])


@pytest.mark.parametrize(
    "file, name, respelt",
    [
        ("out.vtk", "Inf", "inf"),
        ("out.vtk", "H0.5-100", "H0.5E-100"),
        ("out.vtu", "a Inf b", "a inf b"),
    ],
)
def test_no_array_takes_anothers_name_as_numbers_are_respelt(
    file: str, name: str, respelt: str
) -> None:
    for data in {name: [TRUE[0]], respelt: [TRUE[1]]}, {respelt: [TRUE[1]], name: [TRUE[0]]}:
        meshio.Mesh(CORNERS, [("quad", QUADS)], cell_data=data).write(file, binary=False)
        assert_reads(f"{file}:{respelt}", TRUE[1:2])
        assert_reads(f"{file}:{name}", TRUE[:1])


def test_the_numbers_in_a_tag_are_respelt_too() -> None:
    tag = b'<ImageData Name="0.1D+03 m" Origin="0.1%s+03 0 0">'
    assert with_plain_numbers(tag % b"D") == tag % b"E"


@pytest.mark.parametrize("ending", [b"AInf", b"+Inf", b"/Inf"])
def test_base64_that_ends_like_an_infinity_is_not_respelt(ending: bytes) -> None:
    text = b'<DataArray format="binary">AAAA%s</DataArray>' % ending
    assert with_plain_numbers(text) == text


@pytest.mark.parametrize("kinds", ["f4 f4", "i4 i4", "f8 f4"])
def test_pieces_are_read_as_their_own_type_whatever_the_parallel_file_says(kinds: str) -> None:
    for name, cells, kind in zip(("a.vtu", "b.vtu"), (slice(10), slice(10, 20)), kinds.split()):
        data = {"depth": [TRUE[0, cells].astype(kind)], "id": [np.arange(20)[cells]]}
        meshio.Mesh(CORNERS.astype("f4"), [("quad", QUADS[cells])], cell_data=data).write(name)
    write_index("a.vtu", "b.vtu")
    if kinds == "f8 f4":
        with pytest.raises(BadInput, match="pieces differ"):
            read("out.pvtu")
    else:
        assert_reads("out.pvtu", TRUE[:1], placed=True)


def test_pieces_are_read_from_the_current_folder_whatever_takes_its_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The index declares another type than its piece has, so VTK is given a mended copy."""
    for folder, values in ("theirs", TRUE[1]), ("ours", TRUE[0]):
        (tmp_path / folder).mkdir()
        os.chdir(tmp_path / folder)
        data = {"depth": [values.astype("f4")], "id": [np.arange(20)]}
        meshio.Mesh(CORNERS, [("quad", QUADS)], cell_data=data).write("a.vtu")
        write_index("a.vtu")
    read_file = vtk_files._read

    def exchange_and_read(path: Path) -> Any:
        assert path.is_absolute(), "it is not a mended copy"
        (tmp_path / "ours").rename(tmp_path / "aside")
        (tmp_path / "theirs").rename(tmp_path / "ours")
        return read_file(path)

    monkeypatch.setattr(vtk_files, "_read", exchange_and_read)
    assert_reads("out.pvtu", TRUE[:1])


def test_a_virtual_datasets_sources_are_read_from_the_current_folder_too(tmp_path: Path) -> None:
    for folder, values in ("theirs", TRUE[1]), ("ours", TRUE[0]):
        (tmp_path / folder).mkdir()
        os.chdir(tmp_path / folder)
        with h5py.File("part.h5", "w") as file:
            file["depth"] = values
    layout = h5py.VirtualLayout((20,), "f8")
    layout[:] = h5py.VirtualSource("part.h5", "depth", (20,))
    with h5py.File("out.h5", "w") as file:
        file.create_virtual_dataset("depth", layout)
    with contextlib.closing(Hdf5(Path("out.h5"), "")) as output:
        (tmp_path / "ours").rename(tmp_path / "aside")
        (tmp_path / "theirs").rename(tmp_path / "ours")
        np.testing.assert_array_equal(next(output.steps(Wanted("depth", 20))).values, TRUE[0])


def test_xdmfs_text_may_have_fortrans_exponents() -> None:
    write_mesh("out.xdmf", data_format="XML")
    text = Path("out.xdmf").read_text()
    Path("out.xdmf").write_text(re.sub(r"2\.0+e\+01", "2.0-100", text))
    assert_reads("out.xdmf", np.where(TRUE[:1] == 20, 2e-100, TRUE[:1]))


@pytest.mark.parametrize("form", ["Binary", "Appended", "Raw"])
@pytest.mark.parametrize("compressor", ["None", "ZLib"])
@pytest.mark.parametrize("header", ["UInt32", "UInt64"])
def test_a_binary_array_with_more_values_than_its_mesh_is_refused(
    form: str, compressor: str, header: str
) -> None:
    from vtkmodules.util.numpy_support import numpy_to_vtk
    from vtkmodules.vtkCommonDataModel import vtkImageData
    from vtkmodules.vtkIOXML import vtkXMLImageDataWriter

    image, array, writer = vtkImageData(), numpy_to_vtk(TRUE[0], 1), vtkXMLImageDataWriter()
    image.SetDimensions(6, 5, 1)
    array.SetName("depth")
    image.GetCellData().AddArray(array)
    writer.SetInputData(image)
    writer.SetFileName("out.vti")
    writer.SetBlockSize(64 if header == "UInt32" else 80)  # the last is then full
    writer.SetEncodeAppendedData(form != "Raw")
    getattr(writer, "SetDataModeTo" + form.replace("Raw", "Appended"))()
    getattr(writer, f"SetCompressorTypeTo{compressor}")()
    getattr(writer, f"SetHeaderTypeTo{header}")()
    writer.Write()
    assert_reads("out.vti", TRUE[:1])
    Path("out.vti").write_bytes(Path("out.vti").read_bytes().replace(b"0 5 0 4", b"0 4 0 4"))
    with pytest.raises(BadInput, match="has 20 numbers, where 16 belong"):
        read("out.vti", cells=16)


@pytest.mark.parametrize("kinds", [[5, 8, 9, 10, 11, 12], [9, 14, 13], [9, 7]])
def test_the_centres_of_a_large_mixed_mesh_are_vtks_own(kinds: list[int]) -> None:
    """A pyramid's and a polygon's are not the mean of their corners."""
    from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
    from vtkmodules.vtkCommonCore import vtkPoints
    from vtkmodules.vtkCommonDataModel import vtkUnstructuredGrid
    from vtkmodules.vtkFiltersCore import vtkCellCenters

    corners = {5: 3, 7: 5, 8: 4, 9: 4, 10: 4, 11: 8, 12: 8, 13: 6, 14: 5}
    box = np.indices((2, 2, 2)).reshape(3, 8).T[:, ::-1]
    boxes = np.random.default_rng(0).uniform(1, 9, (20_000, 2, 1, 3))
    mesh, points, finder = vtkUnstructuredGrid(), vtkPoints(), vtkCellCenters()
    points.SetData(numpy_to_vtk((boxes[:, 0] + box * boxes[:, 1]).reshape(-1, 3), deep=True))
    mesh.SetPoints(points)
    for cell in range(len(boxes)):
        count = corners[kind := kinds[cell % len(kinds)]]
        mesh.InsertNextCell(kind, count, range(8 * cell, 8 * cell + count))
    finder.SetInputData(mesh)
    finder.Update()
    expected = vtk_to_numpy(finder.GetOutput().GetPoints().GetData())
    np.testing.assert_allclose(vtk_files._centres(mesh, vtk_files._CELLS), expected, rtol=1e-14)
