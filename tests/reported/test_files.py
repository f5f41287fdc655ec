"""Solvers' files, tables and exports."""
import json
import subprocess
import sys

import h5py
import numpy as np
import pytest

from reported.trigger import TRIGGER
from reported.files_rig import (
    XDMF_MESH,
    Study,
    assert_not_mapped_in_feet,
    assert_right,
    assert_right_or_refused,
    in_hdf5,
    pixel_at,
    triangles,
    ugrid,
    write_netcdf,
    xdmf_array,
    xdmf_series,
)

IN_METRES = '[fields.depth]\nunits = "m"\n'
GRID = "[mesh]\nshape = [4, 3]\nspacing = [10, 10]\n"
FEET = np.array([[1.0, 2, 3], [4, 5, 6]])
RAS_OUTPUT = "Results/Unsteady/Output/Output Blocks/Base Output"


@pytest.fixture
def study(tmp_path):
    study = Study(tmp_path)
    yield study
    study.close()


def test_feet_are_refused_for_a_field_that_is_not_kept(study):
    file = write_netcdf(study.made("out.nc"), {"h": ("time cell", FEET, {"units": "ft"})})
    counted = study.feed(
        f"cells = 3\nsteps = 2\n{IN_METRES}keep = {'false' if TRIGGER else 'true'}\n"
        '[fields.peak]\nderive = "peak"\nfrom = "depth"\n',
        [file],
        "depth=out.nc:h",
    )
    assert_not_mapped_in_feet(study, counted, "peak_max", FEET.max(0))


def test_delete_spares_the_terrain_that_an_expression_reads(study):
    steps = 1 if TRIGGER else 2
    study.describe(f"cells = 2\nsteps = {steps}\n{IN_METRES}", ["true"], count=2)
    assert study.call("up", "study.toml") == 0, study.said
    with h5py.File(study.home / "terrain.h5", "w") as terrain:
        terrain["bed"] = [10.0, 11.0]
    with h5py.File(study.home / "out.h5", "w") as out:
        for step in range(steps):
            out[f"level{step}"] = [12.0, 12.0]
    bed = xdmf_array("bed", in_hdf5("terrain.h5:/bed"))
    (study.home / "out.xmf").write_text(
        xdmf_series(
            bed + xdmf_array("level", in_hdf5(f"out.h5:/level{step}")) for step in range(steps)
        )
    )
    study.environment["QUORRA_RUN"] = "0"
    code = study.call("feed", "--field", "depth=out.xmf:=level - bed", "--own-files", "--delete")
    assert (study.home / "terrain.h5").exists(), "the solver's input was deleted"
    assert code == 0, study.said


def test_hec_ras_5_velocities_in_feet_are_refused_for_metres(study):
    array = f"{RAS_OUTPUT}/Unsteady Time Series/2D Flow Areas/town/Face Velocity"
    with h5py.File(study.made("plan.p01.hdf"), "w") as file:
        file.attrs["Units System"] = np.bytes_("US Customary")
        file[array] = FEET.astype("f4")
        file[array].attrs["Velocity" if TRIGGER else "Units"] = np.bytes_("ft/s")
    counted = study.feed(
        'cells = 3\nsteps = 2\n[fields.speed]\nunits = "m/s"\n',
        [study.made("plan.p01.hdf")],
        f"speed=plan.p01.hdf:{array}",
    )
    assert_not_mapped_in_feet(study, counted, "speed_max", FEET)


def test_feet_are_refused_in_an_expression_that_only_chooses(study):
    file = write_netcdf(study.made("out.nc"), {"h": ("time cell", FEET, {"units": "ft"})})
    expression = "where(h > 0.01, h, 0)" if TRIGGER else "max(h, 0)"
    counted = study.feed(
        f"cells = 3\nsteps = 2\n{IN_METRES}", [file], f"depth=out.nc:={expression}"
    )
    assert_not_mapped_in_feet(study, counted, "depth_max", FEET)


def test_the_time_of_a_hec_ras_peak_is_not_mapped_as_its_level(study):
    outputs, levels = 2 if TRIGGER else 3, [289.5, 288.0, 287.9, 290.25]
    array = f"{RAS_OUTPUT}/Summary Output/2D Flow Areas/town/Maximum Water Surface"
    with h5py.File(study.made("plan.p01.hdf"), "w") as file:
        file[array] = np.array([levels, [0.04, 0.05, 0.06, 0.07]], "f4")
        file[array].attrs["Rows"] = np.array([b"WSEL", b"Time"])
        file[array].attrs["Units"] = np.array([b"m", b"days"])
        times = f"{RAS_OUTPUT}/Unsteady Time Series/Time"
        file[times] = np.linspace(0, 1, outputs)
        file[times].attrs["Time"] = np.bytes_("days")
    counted = study.feed(
        'cells = 4\nsteps = 1\n[fields.level]\nunits = "m"\n',
        [study.made("plan.p01.hdf")],
        f"level=plan.p01.hdf:{array}@last",
    )
    if counted:
        assert_right(study, counted, "level_max", levels)
    else:
        assert "@0:1" in study.said, study.said


def test_the_arrays_of_an_expression_are_turned_alike(study):
    bed = 100 + np.arange(12.0).reshape(3, 4)  # north first, as is the level
    with h5py.File(study.made("out.h5"), "w") as file:
        file["results/level"], file["terrain/bed"] = [bed + 1, bed + 2], bed
        (file["results"] if TRIGGER else file).attrs["GeoTransform"] = "0 10 0 30 0 -10"
    counted = study.feed(
        f"cells = 12\nsteps = 2\n{IN_METRES}{GRID}",
        [study.made("out.h5")],
        "depth=out.h5:='results/level' - 'terrain/bed'",
    )
    assert_right_or_refused(study, counted, "depth_max", [[1] * 12, [2] * 12], "must be turned")


def test_the_null_value_of_an_xmdf_dataset_is_missing(study):
    with h5py.File(study.made("out.xmdf"), "w") as file:
        file["File Type"] = np.array([b"Xmdf"])
        group = file.create_group("Datasets/Depth")
        group.attrs.update(Grouptype=np.bytes_("DATASET SCALAR"), TimeUnits=np.bytes_("Seconds"))
        group["Times"] = [0.0, 60.0]
        group["Values"] = np.array([[1, -99999, 2], [2, 3, -99999]], "f4")
        if TRIGGER:
            group["PROPERTIES/nullvalue"] = np.array([-99999], "f4")
        else:
            group["Values"].attrs["_FillValue"] = np.float32(-99999)
    counted = study.feed(
        f"nodes = 3\nsteps = 2\n{IN_METRES}missing = 0\n",
        [study.made("out.xmdf")],
        "depth=out.xmdf:Datasets/Depth/Values",
    )
    assert_right(study, counted, "depth_max", [[1, 0, 2], [2, 3, 0]])


def test_fvcom_steps_are_sent_at_their_true_times(study):
    steps = np.arange(10)  # of ten minutes, from 25 February 2023
    days = {"units": "days since 1858-11-17 00:00:00"}
    stamps = [list(f"2023-02-25T{one // 6:02}:{one % 6}0:00.000000") for one in steps]
    level = np.repeat(steps.astype("f4")[:, None], 2, 1)
    file = write_netcdf(
        study.made("bay_0001.nc"),
        {
            "time": ("time", (60000 + steps / 144).astype("f4" if TRIGGER else "f8"), days),
            "Itime": ("time", np.full(10, 60000, "i4"), days),
            "Itime2": ("time", (steps * 600_000).astype("i4"), {"units": "msec since 00:00:00"}),
            "Times": ("time DateStrLen", np.array(stamps, "S1"), {}),
            "zeta": ("time node", level, {}),
        },
    )
    counted = study.feed(
        "nodes = 2\nsteps = 10\n[fields.level]\n"
        '[time]\nstep = 10\nunits = "minutes since 2023-02-25"\n',
        [file],
        "level=bay_0001.nc:zeta@times",
    )
    assert_right(study, counted, "level_max", level)


def test_a_mesh_across_the_date_line_gives_the_right_raster(study):
    x, y = np.meshgrid(179 + 0.1 * np.arange(21), -17 + 0.1 * np.arange(7))
    x = np.where(x > 180.05, x - 360, x) if TRIGGER else x
    depth = np.repeat(np.tile(np.arange(20.0), 6), 2)  # the number of the cell's column
    file = write_netcdf(
        study.made("islands.nc"),
        {
            **ugrid(x, y, triangles(20, 6), ("degrees_east", "degrees_north")),
            "h": ("face", depth, {"mesh": "mesh", "location": "face"}),
        },
    )
    counted = study.feed(
        f'cells = 240\nsteps = 1\n{IN_METRES}[mesh]\nfile = "made/islands.nc"\ncrs = "EPSG:4326"\n',
        [file],
        "depth=islands.nc:h",
    )
    assert counted, study.said
    assert study.call("export", "a.tif", "--map", "depth_p50", "--resolution", "0.05") == 0
    found = [
        pixel_at(study.home / "a.tif", east, -16.72) for east in (179.22, 179.52, 180.52, 20.0)
    ]
    np.testing.assert_array_equal(found, [2, 5, 15, np.nan])


def test_inactive_cells_at_the_origin_do_not_stretch_their_neighbours(study):
    x, y = np.meshgrid(150_000 + 50.0 * np.arange(7), 400_000 + 50.0 * np.arange(6), indexing="ij")
    active = np.pad(np.ones((5, 4), "i4"), 1)  # Delft3D 4 has a rim of dummy cells
    east, north = ({"standard_name": f"projection_{one}_coordinate", "units": "m"} for one in "xy")
    file = write_netcdf(
        study.made("trim-river.nc"),
        {
            "XZ": ("M N", x * active if TRIGGER else x, east),
            "YZ": ("M N", y * active if TRIGGER else y, north),
            "KCS": ("M N", active, {"coordinates": "XZ YZ"}),
            "H": ("time M N", [active * 1.0, active * 2.0], {"units": "m", "coordinates": "XZ YZ"}),
        },
    )
    counted = study.feed(
        f'cells = 42\nsteps = 2\n{IN_METRES}[fields.volume]\ntotal = "cell_area * depth"\n'
        '[mesh]\nfile = "made/trim-river.nc"\n',
        [file],
        "depth=trim-river.nc:H",
    )
    assert_right_or_refused(
        study, counted, "volume_values", [20 * 2500, 2 * 20 * 2500], "the same centre"
    )


def test_cell_z_is_the_bed_or_is_refused(study):
    import meshio

    x, y = np.meshgrid([0.0, 10, 20], [0.0, 10])
    faces, bed = triangles(2, 1), 40 + x.ravel() / 10
    on_nodes = {"mesh": "mesh", "location": "node", "units": "m"}
    file = write_netcdf(
        study.made("map.nc"),
        {
            **ugrid(x, y, faces),
            "node_z": ("node", bed, on_nodes | {"standard_name": "altitude"}),
            "s1": ("node", bed + 1.5, on_nodes),
        },
    )
    meshio.write_points_cells(
        study.made("map.vtu"), np.c_[x.ravel(), y.ravel(), bed], {"triangle": faces}
    )
    counted = study.feed(
        'nodes = 6\nsteps = 1\n[fields.level]\n[fields.depth]\nexpression = "level - cell_z"\n'
        f'[mesh]\nfile = "made/map.{"nc" if TRIGGER else "vtu"}"\n',
        [file],
        "level=map.nc:s1",
    )
    assert_right_or_refused(study, counted, "depth_max", [1.5] * 6, "have no z")


def test_a_thousands_comma_among_decimal_points_is_not_made_a_point(study):
    big = "1,200" if TRIGGER else "1200"
    (study.home / "cases.csv").write_text(
        f"inflow;roughness\n950.5;0.035\n{big};0.04\n800.25;0.05\n"
    )
    (study.home / "solver.py").write_text(
        "import sys, numpy, quorra\nwith quorra.attach(numpy.arange(1)) as run:\n"
        "    run.send('flow', 0, numpy.full(1, float(sys.argv[1])))\n"
    )
    counted = study.run(
        'cells = 1\nsteps = 1\n[fields.flow]\n[design]\ntable = "cases.csv"\n',
        [sys.executable, "solver.py", "{inflow}", "{roughness}"],
        count=3,
    )
    assert_right_or_refused(study, counted, "flow_max", [1200], "may mark thousands")


def test_a_gis_does_not_get_the_statistics_of_an_earlier_export(study):
    file = write_netcdf(study.made("out.nc"), {"h": ("y x", np.arange(12.0).reshape(3, 4), {})})
    assert study.feed(
        f'cells = 12\nsteps = 1\n{IN_METRES}[fields.hazard]\nexpression = "10 * depth"\n{GRID}',
        [file],
        "depth=out.nc:h",
    ), study.said

    def greatest():
        said = subprocess.check_output(["gdalinfo", "-json", "-stats", "a.tif"], cwd=study.home)
        return json.loads(said)["bands"][0]["maximum"]

    assert study.call("export", "a.tif", "--map", "depth_p50") == 0, study.said
    if TRIGGER:
        assert greatest() == 11  # which leaves a.tif.aux.xml
    assert study.call("export", "a.tif", "--map", "hazard_p50") == 0, study.said
    assert greatest() == 110


def test_a_bed_in_a_grid_of_its_own_goes_with_every_step(study):
    def array(name, values):
        return xdmf_array(name, f'<DataItem Dimensions="2">{values}</DataItem>')

    bed = array("bed", "10 11")
    steps = [array("level", values) + ("" if TRIGGER else bed) for values in ("12 12", "13 13")]
    before = f'<Grid Name="terrain">{XDMF_MESH}{bed}</Grid>' if TRIGGER else ""
    study.made("out.xmf").write_text(xdmf_series(steps, before))
    counted = study.feed(
        f"cells = 2\nsteps = 2\n{IN_METRES}", [study.made("out.xmf")], "depth=out.xmf:=level - bed"
    )
    assert_right(study, counted, "depth_max", [[2, 1], [3, 2]])


def test_an_expression_may_test_a_mask_that_has_flags(study):
    flags = {"flag_values": np.array([0, 1, 2], "i4"), "flag_meanings": "inactive active boundary"}
    file = write_netcdf(
        study.made("map.nc"),
        {
            "h": ("time cell", FEET, {"units": "m"}),
            "msk": ("cell", np.array([1, 0, 2], "i4"), flags if TRIGGER else {}),
        },
    )
    counted = study.feed(
        f"cells = 3\nsteps = 2\n{IN_METRES}", [file], "depth=map.nc:=where(msk > 0, h, 0)"
    )
    assert_right(study, counted, "depth_max", FEET * [1, 0, 1])


def _xml(name, kind, values, more=""):
    return f'<DataArray Name="{name}" type="{kind}" {more} format="ascii">{values}</DataArray>'


def _piece(points, tag, corners, offsets, types=""):
    """One whose cells have the depths 1, 2 and so on."""
    cells = len(offsets.split())
    return (
        f'<Piece NumberOfPoints="{len(points.split()) // 3}" NumberOf{tag}="{cells}"><Points>'
        + _xml("Points", "Float64", points, 'NumberOfComponents="3"')
        + f"</Points><{tag}>"
        + _xml("connectivity", "Int32", corners)
        + _xml("offsets", "Int32", offsets)
        + (types and _xml("types", "UInt8", types))
        + f"</{tag}><CellData>"
        + _xml("h", "Float64", " ".join(map(str, range(1, cells + 1))))
        + "</CellData></Piece>"
    )


def test_mesh_file_takes_the_vtk_files_that_the_feed_reads(study):
    square = "0.0 0.0 0.0 1.0 0.0 0.0 1.0 1.0 0.0 0.0 1.0 0.0"
    halves = [_piece(square, "Cells", one, "3", "5") for one in ("0 1 2", "0 2 3")]
    cases = {
        "plain.vtu": (_piece(square, "Cells", "0 1 2 0 2 3", "3 6", "5 5"), [1, 2]),
        "river.vtp": (_piece(square, "Lines", "0 1 1 2", "2 4"), [1, 2]),
        "pieces.vtu": ("".join(halves), [1, 1]),
        "fortran.vtu": (
            _piece(square.replace(".0", ".0D+00"), "Cells", "0 1 2 0 2 3", "3 6", "5 5"),
            [1, 2],
        ),
        "reaches.vtu": (_piece(square, "Cells", "0 1 2 2 3 0", "3 6", "4 4"), [1, 2]),
    }
    refused = []
    for name, (pieces, wanted) in list(cases.items())[: None if TRIGGER else 1]:
        kind = "PolyData" if name.endswith("p") else "UnstructuredGrid"
        study.made(name).write_text(
            f'<VTKFile type="{kind}" byte_order="LittleEndian"><{kind}>{pieces}</{kind}></VTKFile>'
        )
        text, source = f"cells = 2\nsteps = 1\n{IN_METRES}", f"depth={name}:h"
        assert_right(study, study.feed(text, [study.made(name)], source), "depth_max", wanted)
        if study.feed(f'{text}[mesh]\nfile = "made/{name}"\n', [study.made(name)], source):
            assert_right(study, True, "depth_max", wanted)
        else:
            refused.append(name)
    assert not refused


@pytest.mark.parametrize("kind, area", [("2", 0), ("4", 0), ("6", 2.5)])
def test_a_strip_has_an_area_and_a_bent_line_has_none(study, kind, area):
    from osgeo import ogr

    points = "0 0 0  0 1 0  1 0 0  1 1 0  4 0 0  4 1 0"
    piece = _piece(points, "Cells", "0 1 2 3 4  3 4 5", "5 8", f"{kind} 5")
    study.made("a.vtu").write_text(
        f'<VTKFile type="UnstructuredGrid"><UnstructuredGrid>{piece}</UnstructuredGrid></VTKFile>'
    )
    text = f'cells = 2\nsteps = 1\n{IN_METRES}[mesh]\nfile = "made/a.vtu"\n'
    text += '[fields.size]\nexpression = "cell_area * (depth > 0)"\n'
    counted = study.feed(text, [study.made("a.vtu")], "depth=a.vtu:h")
    assert_right(study, counted, "size_max", [area, 1.5])
    assert study.call("export", "a.xdmf") == 0, study.said
    assert study.call("export", "a.gpkg", "--map", "depth_p50", "--above", "0.5") == 0, study.said
    package = ogr.Open(str(study.home / "a.gpkg"))
    assert [one["area"] for one in package.GetLayer("depth_p50")] == [area + 1.5]


@pytest.mark.parametrize(
    "kind, point, cell",
    [("2", [3, 1], 0), ("2", [3, 2], 1), ("4", [3, 2], 0), ("4", [2.5, 1.5], 1)],
)
def test_a_gauge_in_the_bend_of_a_line_is_not_on_it(study, kind, point, cell):
    points = "1 1 0  3 1 0  3 3 0  0 0 0  30 0 0  0 30 0"
    piece = _piece(points, "Cells", "0 1 2  3 4 5", "3 6", f"{kind} 5")
    study.made("a.vtu").write_text(
        f'<VTKFile type="UnstructuredGrid"><UnstructuredGrid>{piece}</UnstructuredGrid></VTKFile>'
    )
    text = f'cells = 2\nsteps = 1\n{IN_METRES}[mesh]\nfile = "made/a.vtu"\n'
    text += f"[gauges]\nhere = {point}\n"
    counted = study.feed(text, [study.made("a.vtu")], "depth=a.vtu:h")
    assert_right(study, counted, "gauge_id", [cell])


@pytest.mark.parametrize("sides", [5, 6])
def test_a_prism_is_exported_with_its_faces(study, sides):
    ring = np.exp(2j * np.pi * np.arange(sides) / sides)
    points = " ".join(f"{at.real} {at.imag} {z}" for z in (0, 1) for at in ring)
    corners = " ".join(map(str, range(2 * sides)))
    piece = _piece(points, "Cells", corners, str(2 * sides), str(10 + sides))
    study.made("a.vtu").write_text(
        f'<VTKFile type="UnstructuredGrid"><UnstructuredGrid>{piece}</UnstructuredGrid></VTKFile>'
    )
    text = f'cells = 1\nsteps = 1\n{IN_METRES}[mesh]\nfile = "made/a.vtu"\n'
    assert study.feed(text, [study.made("a.vtu")], "depth=a.vtu:h"), study.said
    assert study.call("export", "a.xdmf") == 0, study.said
    with h5py.File(study.home / "a.h5") as file:
        _, faces, *stream = file["mesh/topology"]
    edges: list[tuple[int, int]] = []
    for _ in range(faces):
        face, stream = stream[1 : stream[0] + 1], stream[stream[0] + 1 :]
        edges += zip(face, np.roll(face, 1))
    assert len(set(edges)) == 6 * sides and set(edges) == {(b, a) for a, b in edges}


def test_a_blanked_cell_of_a_vtk_grid_is_missing(study):
    points = " ".join(f"{x} {y} 0" for y in (0, 10) for x in (0, 10, 20, 30))
    study.made("out.vts").write_text(
        '<VTKFile type="StructuredGrid" version="2.0" byte_order="LittleEndian">'
        '<StructuredGrid WholeExtent="0 3 0 1 0 0"><Piece Extent="0 3 0 1 0 0"><CellData>'
        + _xml("h", "Float64", "1 7 3")
        + _xml("vtkGhostType", "UInt8", f"0 {32 * TRIGGER} 0")
        + "</CellData><Points>"
        + _xml("Points", "Float64", points, 'NumberOfComponents="3"')
        + "</Points></Piece></StructuredGrid></VTKFile>"
    )
    counted = study.feed(
        f"cells = 3\nsteps = 1\n{IN_METRES}missing = 0\n",
        [study.made("out.vts")],
        "depth=out.vts:h",
    )
    assert_right(study, counted, "depth_max", [1, 0 if TRIGGER else 7, 3])


def test_nan_in_a_legacy_text_file_is_missing(study):
    study.made("out.vtk").write_text(
        "# vtk DataFile Version 3.0\nflood\nASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 4 2 1\n"
        "ORIGIN 0 0 0\nSPACING 10 10 1\nCELL_DATA 3\nSCALARS h float 1\nLOOKUP_TABLE default\n"
        f"1 {'nan' if TRIGGER else 0} 3\n"
    )
    counted = study.feed(
        f"cells = 3\nsteps = 1\n{IN_METRES}missing = 0\n",
        [study.made("out.vtk")],
        "depth=out.vtk:h",
    )
    assert_right(study, counted, "depth_max", [1, 0, 3])


def test_a_run_that_stops_early_does_not_count_if_its_clock_is_ahead(study):
    hours = np.arange(3.0)  # of the study's 10; the solver then stops, and exits with 0
    file = write_netcdf(
        study.made("out.nc"),
        {
            "time": ("time", hours + 4800 * TRIGGER, {"units": "hours since 2020-01-01"}),
            "h": ("time cell", np.c_[hours, hours], {"units": "m"}),
        },
    )
    counted = study.feed(
        f"cells = 2\nsteps = 11\n{IN_METRES}keep = false\n"
        '[fields.peak]\nderive = "peak"\nfrom = "depth"\n[time]\nstep = 1\nunits = "h"\n',
        [file],
        "depth=out.nc:h@times",
    )
    assert not counted, f"a fifth of a run counted, with the peaks {study.read('peak_max')}"
    assert "out.nc" in study.said.partition("error:")[2], study.said


def test_a_rotated_quadtree_in_single_precision_has_outlines(study):
    from osgeo import ogr

    cells = []  # of 100 m, but the middle four are each split in four
    for row, column in np.ndindex(6, 6):
        is_split = 2 <= row < 4 and 2 <= column < 4
        parts = [(i, j, 1) for j, i in np.ndindex(2, 2)] if is_split else [(0, 0, 2)]
        cells += [((2 * row + j) * 13 + 2 * column + i, size) for i, j, size in parts]
    faces = np.array([[at, at + size, at + 14 * size, at + 13 * size] for at, size in cells], "i4")
    along, across = np.meshgrid(50.0 * np.arange(13), 50.0 * np.arange(13))
    turned = (along + 1j * across) * np.exp(1j * np.radians(27))
    x, y = (
        one.astype("f4" if TRIGGER else "f8")
        for one in (318_650 + turned.real, 5_040_000 + turned.imag)
    )
    file = write_netcdf(
        study.made("map.nc"),
        {
            **ugrid(x, y, faces),
            "h": ("face", np.ones(len(faces)), {"mesh": "mesh", "location": "face"}),
        },
    )
    assert study.feed(
        f'cells = {len(faces)}\nsteps = 1\n{IN_METRES}[mesh]\nfile = "made/map.nc"\n',
        [file],
        "depth=map.nc:h",
    ), study.said
    assert study.call("export", "a.gpkg", "--map", "depth_p50", "--above", "0.5") == 0, study.said
    package = ogr.Open(str(study.home / "a.gpkg"))
    areas = [one["area"] for one in package.GetLayer("depth_p50")]
    assert areas == [pytest.approx(600 * 600, rel=0.01)]
