"""`quorra feed` counts the right values, or refuses the run. Most tests begin with a control."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import h5py
import meshio
import netCDF4
import numpy as np
import pytest

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster, wait_until
from support.given_values import ONE_RANK, counted_runs
from support.solver_processes import ending_of, environment_of
from system.solvers import file_writer

# The mesh of file_writer: 5 by 4 unit squares.
GRID = {"cells": 20, "steps": 3, "mesh": {"shape": [5, 4]}, **ONE_RANK}

KEPT = GRID | {"fields": {"depth": {"keep_values": True}}}
TRUE = np.array([file_writer.values(0, step) for step in range(3)]) + 1


def folder_of(cluster: Cluster, run: int) -> Path:
    (folder := cluster.home / f"run{run}").mkdir(exist_ok=True)
    return folder


def feed(cluster: Cluster, run: int, *arguments: Any, **options: Any) -> Any:
    """Without a command, it vouches for the files. test_feed_ownership.py does not."""
    return subprocess.run(
        [
            QUORRA,
            "feed",
            "--dir",
            cluster.dir,
            *arguments,
            *["--own-files"] * ("--" not in arguments),
        ],
        cwd=folder_of(cluster, run),
        env=environment_of(cluster, run),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
        **options,
    )


def assert_right_or_refused(cluster: Cluster, run: int, true: Any, field: str = "depth") -> None:
    if run in counted_runs(cluster):
        values = quorra.open(cluster.dir)[field + "_values"].sel(run=run).values
        np.testing.assert_allclose(values, true, rtol=1e-6, err_msg=f"run {run} counts, wrongly")


def assert_control(cluster: Cluster, run: int, true: Any, field: str = "depth") -> None:
    assert run in counted_runs(cluster), "the control did not count"
    assert_right_or_refused(cluster, run, true, field)


def write_mesh(path: Path, values: Any, cells: Any = slice(None)) -> None:
    data = {"H": [values[cells]], "id": [np.arange(20)[cells]]}
    quads = [("quad", file_writer.QUADS[cells])]
    meshio.Mesh(file_writer.CORNERS, quads, cell_data=data).write(path)


def test_no_netcdf_settings_are_read_from_the_current_folder(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(KEPT).up()
    with netCDF4.Dataset(folder_of(cluster, 0) / "out.nc", "w") as file:
        for name, size in ("time", 3), ("cell", 20):
            file.createDimension(name, size)
        file.createVariable("depth", "f4", ("time", "cell"))[:] = TRUE
    os.mkfifo(folder_of(cluster, 0) / ".ncrc")  # to open it is to hang
    feed(cluster, 0, "--field=depth=out.nc")
    assert_control(cluster, 0, TRUE)


def test_delete_leaves_the_solvers_inputs_alone(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(KEPT).up()
    (inputs := cluster.home / "inputs").mkdir()
    with h5py.File(inputs / "terrain.h5", "w") as file:
        file["bed"] = np.zeros(20)
    os.utime(inputs / "terrain.h5", (time.time() - 86400,) * 2)
    bed = (
        '<Attribute Name="bed" AttributeType="Scalar" Center="Cell"><DataItem DataType="Float" '
        'Dimensions="20" Format="HDF" Precision="8">inputs/terrain.h5:/bed</DataItem></Attribute>'
    )
    commands: list[list[str]] = [["--", "sh", "-c", "cp made/* ."], []]
    for run, command in enumerate(commands):
        folder = folder_of(cluster, run)
        (folder / "inputs").symlink_to(inputs)  # as runs.links does
        (made := folder / "made" if command else folder).mkdir(exist_ok=True)
        for step in range(3):
            write_mesh(path := made / f"out-{step}.xdmf", TRUE[step])
            path.write_text(path.read_text().replace("</Grid>", bed + "</Grid>"))
        feed(cluster, run, "--field=depth=out-*.xdmf:H", "--delete", "--outputs=*", *command)
        if command:
            assert_control(cluster, run, TRUE)
        assert (inputs / "terrain.h5").exists(), f"run {run} deleted the study's terrain"


def test_delete_spares_old_files_to_which_the_solver_makes_a_link(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT).up()
    (archive := cluster.home / "archive").mkdir()
    for step in range(3):
        write_mesh(archive / f"out-{step}.vtu", TRUE[step])
    options = "--field=depth=out/*.vtu:H", "--delete", "--own-files"
    feed(cluster, 0, *options, "--", "ln", "-s", archive, "out")
    assert_control(cluster, 0, TRUE)
    assert len(os.listdir(archive)) == 3


def test_delete_without_a_command_spares_the_steps_that_were_left_out(
    make_cluster: MakeCluster,
) -> None:
    cluster, one_step = make_cluster(KEPT).up(), make_cluster(KEPT | {"steps": 1}).up()
    cases = [(cluster, "2:", "01"), (cluster, "::2", "13"), (one_step, "last", "0123")]
    for run, (study, steps, left) in enumerate(cases):
        for step in range(5):
            write_mesh(folder_of(study, run) / f"out-{step}.xdmf", TRUE[0])
        done = feed(study, run, f"--field=depth=out-*.xdmf:H@{steps}", "--delete", "--outputs=*")
        assert run in counted_runs(study), done.stderr
        names = {f"out-{step}.{suffix}" for step in left for suffix in ("xdmf", "h5")}
        assert set(os.listdir(folder_of(study, run))) == names
    with h5py.File(all_steps := folder_of(one_step, 0) / "out.h5", "w") as file:
        file["depth"] = TRUE
    feed(one_step, 0, "--field=depth=out.h5@last", "--delete", "--outputs=*")
    assert 0 in counted_runs(one_step) and all_steps.exists()


@pytest.mark.parametrize("peak", ["out.h5", "./out.h5"])
def test_delete_spares_a_file_of_which_any_field_left_steps_out(
    make_cluster: MakeCluster, peak: str
) -> None:
    cluster = make_cluster(KEPT | {"steps": 1, "fields": {"depth": {}, "peak": {}}}).up()
    with h5py.File(all_steps := folder_of(cluster, 0) / "out.h5", "w") as file:
        file["depth"], file["peak"] = TRUE, TRUE.max(axis=0)
    done = feed(
        cluster, 0, "--field=depth=out.h5@last", f"--field=peak={peak}", "--delete", "--outputs=*"
    )
    assert counted_runs(cluster) == [0], done.stderr
    assert all_steps.exists()


@pytest.mark.parametrize("name, numbers", [("flood2d-", (1, 2, 3)), ("case1.", (9, 10, 11))])
def test_steps_keep_their_order_whatever_precedes_their_numbers(
    make_cluster: MakeCluster, name: str, numbers: tuple[int, ...]
) -> None:
    cluster = make_cluster(KEPT).up()
    for run, stem in enumerate(["flood-", name]):
        for step, number in enumerate(numbers):
            write_mesh(folder_of(cluster, run) / f"{stem}{number}.vtu", TRUE[step])
            time.sleep(0.05)
        feed(cluster, run, f"--field=depth={stem}*.vtu:H")
    assert_control(cluster, 0, TRUE)
    assert_right_or_refused(cluster, 1, TRUE)


@pytest.mark.parametrize("kind", ["cf_names", "one_layer", "in_a_group"])
def test_a_netcdf_grid_that_runs_north_to_south_is_not_counted_upside_down(
    make_cluster: MakeCluster, kind: str
) -> None:
    cluster = make_cluster(KEPT).up()
    for run, kind in enumerate(["plain", kind]):
        x, y = ("easting", "northing") if kind == "cf_names" else ("x", "y")
        sizes = {"time": 3} | ({"layer": 1} if kind == "one_layer" else {}) | {y: 4, x: 5}
        with netCDF4.Dataset(folder_of(cluster, run) / "out.nc", "w") as root:
            file = root.createGroup("maps") if kind == "in_a_group" else root
            for name, size in sizes.items():
                file.createDimension(name, size)
            for name, axis, places in (x, "x", np.arange(5) + 0.5), (y, "y", 3.5 - np.arange(4)):
                file.createVariable(name, "f8", name)[:] = places
                file[name].standard_name = f"projection_{axis}_coordinate"
            grids = TRUE.reshape(3, 4, 5)[:, ::-1].reshape(list(sizes.values()))
            file.createVariable("depth", "f4", tuple(sizes))[:] = grids
        feed(cluster, run, "--field=depth=out.nc:" + "maps/" * (kind == "in_a_group") + "depth")
    assert_control(cluster, 0, TRUE)
    assert_right_or_refused(cluster, 1, TRUE)


def test_runs_do_not_feed_each_others_output(make_cluster: MakeCluster) -> None:
    # Run 1 writes after run 0, and both end after that.
    solver = """
        import os, pathlib, sys, time, h5py, numpy
        run, home = int(os.environ["QUORRA_RUN"]), pathlib.Path(sys.argv[1])
        def wait_for(other):
            for _ in range(200):
                if not (home / f"written{other}").exists():
                    time.sleep(0.1)
        if run == 1:
            wait_for(0)
        with h5py.File("out.h5", "w") as file:
            file["depth"] = numpy.full((3, 20), run + 1.0)
        (home / f"written{run}").touch()
        wait_for(1)
    """
    line = f"{sys.executable} solver.py {{home}} && {QUORRA} feed --field depth=out.h5"
    runs = {"count": 2, "concurrency": 2, "max_attempts": 1, "command": ["sh", "-c", line]}
    for tried_by_hand in False, True:
        cluster = make_cluster(KEPT | {"runs": runs})
        cluster.environment["QUORRA_PYTHON"] = sys.executable
        (cluster.home / "solver.py").write_text(textwrap.dedent(solver))
        if tried_by_hand:
            h5py.File(cluster.home / "out.h5", "w").close()
        cluster.run(check=False)
        cluster.up()
        for run in 0, 1:
            check = assert_right_or_refused if tried_by_hand else assert_control
            check(cluster, run, np.full((3, 20), run + 1.0))


DRY = GRID | {"fields": {"depth": {"keep_values": True, "missing": 0, "fill_value": -9999}}}
FIRST_CELL_DRY = np.where(np.arange(20) == 0, 0, TRUE)


@pytest.mark.parametrize("source", ["out.h5:|u,v|", "out.h5:|U|"])
def test_the_length_of_a_vector_of_fill_values_is_missing(
    make_cluster: MakeCluster, source: str
) -> None:
    cluster = make_cluster(DRY).up()
    for run, spec in enumerate(["out.h5:speed", source]):
        with h5py.File(folder_of(cluster, run) / "out.h5", "w") as file:
            for name, share in {"speed": 1, "u": 0.6, "v": 0.8}.items():
                file[name] = np.where(FIRST_CELL_DRY == 0, -9999, TRUE * share)
            file["U"] = np.stack([file["u"], file["v"]], axis=-1)
        feed(cluster, run, f"--field=depth={spec}")
    assert_control(cluster, 0, FIRST_CELL_DRY)
    assert_right_or_refused(cluster, 1, FIRST_CELL_DRY)


@pytest.mark.parametrize("kind", ["fill", "packed"])
def test_fill_values_and_packed_integers_in_hdf5_are_not_data(
    make_cluster: MakeCluster, kind: str
) -> None:
    cluster = make_cluster(DRY).up()
    with netCDF4.Dataset(folder_of(cluster, 0) / "out.nc", "w") as file:
        file.createDimension("time", 3)
        file.createDimension("cell", 20)
        if kind == "fill":
            depth = file.createVariable("depth", "f4", ("time", "cell"), fill_value=-999)
            depth[:] = np.ma.masked_equal(FIRST_CELL_DRY, 0)
        else:
            depth = file.createVariable("depth", "i2", ("time", "cell"))
            depth.scale_factor = 0.25
            depth[:] = FIRST_CELL_DRY
    shutil.copy(folder_of(cluster, 0) / "out.nc", folder_of(cluster, 1) / "out.h5")  # it is both
    feed(cluster, 0, "--field=depth=out.nc")
    feed(cluster, 1, "--field=depth=out.h5")
    assert_control(cluster, 0, FIRST_CELL_DRY)
    assert_right_or_refused(cluster, 1, FIRST_CELL_DRY)


def test_a_packed_integer_is_not_taken_for_the_fields_fill_value(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(DRY).up()
    packed = np.tile(np.arange(-10_000, -9_980), (3, 1))
    with netCDF4.Dataset(folder_of(cluster, 0) / "out.nc", "w") as file:
        file.createDimension("time", 3)
        file.createDimension("cell", 20)
        depth = file.createVariable("depth", "i2", ("time", "cell"), fill_value=-32768)
        depth[:] = packed
        depth.scale_factor, depth.add_offset = 0.25, 5000.0
    feed(cluster, 0, "--field=depth=out.nc")
    assert_control(cluster, 0, packed * 0.25 + 5000)


def write_classic_netcdf(folder: Path) -> tuple[Path, str]:
    with netCDF4.Dataset(folder / "out.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("time", None)
        file.createDimension("cell", 20)
        file.createVariable("depth", "f4", ("time", "cell"))[:] = TRUE
    return folder / "out.nc", "out.nc"


def write_images(folder: Path) -> tuple[Path, str]:
    from vtkmodules.util.numpy_support import numpy_to_vtk
    from vtkmodules.vtkCommonDataModel import vtkImageData
    from vtkmodules.vtkIOXML import vtkXMLImageDataWriter

    for step in range(3):
        image, array, writer = vtkImageData(), numpy_to_vtk(TRUE[step], 1), vtkXMLImageDataWriter()
        image.SetDimensions(6, 5, 1)
        array.SetName("depth")
        image.GetCellData().AddArray(array)
        writer.SetInputData(image)
        writer.SetFileName(str(folder / f"out-{step}.vti"))
        writer.EncodeAppendedDataOff()
        writer.SetCompressorTypeToNone()
        writer.Write()
    return folder / "out-2.vti", "out-*.vti"


@pytest.mark.parametrize("write", [write_classic_netcdf, write_images])
def test_a_file_that_is_cut_short_is_refused(make_cluster: MakeCluster, write: Any) -> None:
    takes_anything = {"keep_values": True, "precision": "float64", "missing": 0}
    cluster = make_cluster(GRID | {"fields": {"depth": takes_anything}}).up()
    for run, lost_bytes in enumerate([0, 120]):
        (made := folder_of(cluster, run) / "made").mkdir()
        last, pattern = write(made)
        os.truncate(last, last.stat().st_size - lost_bytes)
        feed(cluster, run, f"--field=depth={pattern}", "--", "sh", "-c", "mv made/* .")
    assert_control(cluster, 0, TRUE)
    assert 1 not in counted_runs(cluster), "a run counts with values that its file does not have"


def write_index(folder: Path, step: int) -> None:
    (folder / f"out-{step}.pvtu").write_text(
        '<VTKFile type="PUnstructuredGrid"><PUnstructuredGrid><PPoints>'
        '<PDataArray type="Float64" NumberOfComponents="3"/></PPoints><PCellData>'
        '<PDataArray type="Float64" Name="H"/><PDataArray type="Int64" Name="id"/></PCellData>'
        f'<Piece Source="a{step}.vtu"/><Piece Source="b{step}.vtu"/></PUnstructuredGrid></VTKFile>'
    )


def test_the_mesh_of_every_fields_files_is_checked(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(GRID | {"fields": {"depth": {}, "speed": {"keep_values": True}}}).up()
    sources = ["--field=speed=out-*.pvtu:H", "--field=depth=out-*.vtk:H"]
    for run, order in enumerate([sources, sources[::-1]]):
        folder = folder_of(cluster, run)
        for step in range(3):
            write_mesh(folder / f"out-{step}.vtk", TRUE[step])
            write_mesh(folder / f"a{step}.vtu", TRUE[step], slice(10, 20))
            write_mesh(folder / f"b{step}.vtu", TRUE[step], slice(0, 10))
            write_index(folder, step)
        done = feed(cluster, run, *order)
        assert run == 1 or "its mesh is not the study's" in done.stderr, "the control"
    assert_right_or_refused(cluster, 1, TRUE, "speed")


def test_a_selafin_frame_that_is_written_again_refuses_the_run(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT).up()
    header, *frames = file_writer.double_selafin_records()
    zeros = [frame[:20] + bytes(160) + frame[180:] for frame in frames]
    at_once = "cat final >r2d.slf; sleep 1"
    filled_in_later = "cat zeros >r2d.slf; sleep 5; dd if=final of=r2d.slf conv=notrunc"
    for run, solver in enumerate([at_once, filled_in_later]):
        (folder_of(cluster, run) / "zeros").write_bytes(b"".join([header, *zeros]))
        (folder_of(cluster, run) / "final").write_bytes(b"".join([header, *frames]))
        feed(cluster, run, "--field=depth=r2d.slf:WATER DEPTH", "--", "sh", "-c", solver)
    assert_control(cluster, 0, file_writer.ALL)
    assert_right_or_refused(cluster, 1, file_writer.ALL)


@pytest.mark.parametrize("way", ["feed", "send"])
def test_a_missing_value_that_float32_rounds_is_not_data(
    make_cluster: MakeCluster, way: str
) -> None:
    cluster = make_cluster(DRY | {"steps": 1}).up()
    for run, missing in enumerate([-999.0, 1e20]):
        path = folder_of(cluster, run) / "out.nc"
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("cell", 20)
            depth = file.createVariable("depth", "f4", "cell")
            depth[:] = np.where(FIRST_CELL_DRY[0] == 0, missing, TRUE[0])
            depth.setncattr("missing_value", np.float64(missing))
        if way == "feed":
            feed(cluster, run, "--field=depth=out.nc")
            continue
        with contextlib.suppress(quorra.BadInput), netCDF4.Dataset(path) as file:
            with quorra.attach(np.arange(20), dir=cluster.dir, run=run) as writer:
                writer.send("depth", 0, file["depth"])
    assert_control(cluster, 0, FIRST_CELL_DRY[:1])
    assert_right_or_refused(cluster, 1, FIRST_CELL_DRY[:1])


def test_pieces_of_an_earlier_attempt_are_not_taken_for_this_ones(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT).up()
    for run, leftovers in enumerate([False, True]):
        folder = folder_of(cluster, run)
        (made := folder / "made").mkdir()
        for step in range(3):
            write_mesh(made / f"a{step}.vtu", TRUE[step], slice(0, 10))
            write_mesh(made / f"b{step}.vtu", TRUE[step], slice(10, 20))
            write_index(made, step)
            if leftovers:
                write_mesh(folder / f"b{step}.vtu", -TRUE[step], slice(10, 20))
                os.utime(folder / f"b{step}.vtu", (time.time() - 3600,) * 2)
        solver = "cp made/a* made/out-* .; sleep 5; cp made/b* ."  # the second rank is slower
        feed(cluster, run, "--field=depth=out-*.pvtu:H", "--", "sh", "-c", solver)
    assert_control(cluster, 0, TRUE)
    assert_right_or_refused(cluster, 1, TRUE)


def test_a_stale_halo_does_not_replace_the_owners_value(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT).up()
    for run, halo in enumerate([0, 5]):
        folder = folder_of(cluster, run)
        for step in range(3):
            with_stale_halo = np.where(np.arange(20) < 10, TRUE[step], 0.0)
            write_mesh(folder / f"a{step}.vtu", with_stale_halo, slice(0, 10 + halo))
            write_mesh(folder / f"b{step}.vtu", TRUE[step], slice(10, 20))
            write_index(folder, step)
        feed(cluster, run, "--field=depth=out-*.pvtu:H", "--ids=id")
    assert_control(cluster, 0, TRUE)
    assert_right_or_refused(cluster, 1, TRUE)


def test_a_solver_that_crashed_does_not_count_when_sigchld_is_ignored(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT).up()
    solver = ["sh", "-c", f"ulimit -c 0; {sys.executable} {file_writer.__file__} vtu; kill -11 $$"]
    for run, action in enumerate([signal.SIG_DFL, signal.SIG_IGN]):

        def inherit():
            return signal.signal(signal.SIGCHLD, action)

        done = feed(cluster, run, "--field=depth=out-*.vtu:H", "--", *solver, preexec_fn=inherit)
        assert run == 1 or done.returncode == 139, "the control"
    assert counted_runs(cluster) == []


def test_feed_does_not_wait_for_ever_after_its_solver_has_exited(
    make_cluster: MakeCluster,
) -> None:
    for leftover in "", "sleep 90 3>>out.h5 &":  # it has inherited the solver's open file
        solver = ["sh", "-c", "cp {home}/made.h5 out.h5; " + leftover]
        command = ["quorra", "feed", "--field=depth=out.h5", "--", *solver]
        runs = {"count": 1, "max_attempts": 1, "step_timeout": 10, "command": command}
        cluster = make_cluster(KEPT | {"runs": runs})
        cluster.environment["QUORRA_PYTHON"] = sys.executable
        with h5py.File(cluster.home / "made.h5", "w") as file:
            file["depth"] = TRUE
        code = ending_of(cluster, 0, cluster.command("run", cluster.study_file), 50)
        assert leftover or code == 0, "the control"
        assert code is not None, "the study neither counts the run nor gives it up"


WRITER = """
import pathlib, sys, time, h5py, numpy
file, value, *flags = sys.argv[1:]
def wait_for(name):
    while not pathlib.Path(name).exists():
        time.sleep(0.05)
if flags:
    pathlib.Path(flags[0]).touch()
    wait_for(flags[1])
with h5py.File(file, "w") as output:
    output["depth"] = numpy.full((3, 20), float(value))
"""


@pytest.mark.ordinary
def test_two_solvers_do_not_write_one_file_at_once(make_cluster: MakeCluster, tmp_path) -> None:
    cluster = make_cluster(KEPT).up()
    began, go = tmp_path / "began", tmp_path / "go"

    def solve(run: int, file: Path, *flags: Path) -> Any:
        command = [sys.executable, "-c", WRITER, file, str(run), *flags]
        return feed(cluster, run, f"--field=depth={file}", "--delete", "--", *command)

    with ThreadPoolExecutor() as pool:
        first = pool.submit(solve, 0, tmp_path / "out.h5", began, go)
        wait_until(began.exists, "the first solver")
        second, beside = solve(1, tmp_path / "out.h5"), solve(2, tmp_path / "out2.h5")
        go.touch()
    assert "another run's solver is writing" in second.stderr
    assert first.result().returncode == beside.returncode == 0
    assert solve(1, tmp_path / "out.h5").returncode == 0
    for run in range(3):
        assert_control(cluster, run, np.full((3, 20), run))


@pytest.mark.ordinary
def test_a_run_may_write_in_a_shared_folder_under_its_parameters_name(
    make_cluster: MakeCluster,
) -> None:
    file = "{home}/{case}.h5"
    solver = [sys.executable, "-c", WRITER, file, "{run}"]
    command = ["quorra", "feed", f"--field=depth={file}", "--", *solver]
    runs = {"count": 2, "command": command}
    cluster = make_cluster(KEPT | {"runs": runs, "design": {"table": "cases.csv"}})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    (cluster.home / "cases.csv").write_text("case\nwet\ndry\n")
    cluster.up().run()
    for run in range(2):
        assert_control(cluster, run, np.full((3, 20), run))


@pytest.mark.parametrize(
    "left_behind, counts",
    [
        ("until [ -e stop ]; do sleep 1; done", True),
        ("sleep 3; cp out-1.vtu out-2.vtu", False),
        ("until [ -e stop ]; do :; done", False),
        ("ulimit -t 4; while :; do :; done", False),
        ("exec env -i timeout 60 sh -c 'until [ -e stop ]; do :; done'", False),
        ("cp /bin/sh srun; exec setsid ./srun -c 'until [ -e stop ]; do sleep 1; done'", False),
    ],
)
def test_the_last_step_is_not_taken_while_the_solver_goes_on_in_the_background(
    make_cluster: MakeCluster, left_behind: str, counts: bool
) -> None:
    cluster = make_cluster(KEPT | {"steps": 1, "runs": {"step_timeout": "14s"}}).up()
    write_mesh(folder_of(cluster, 0) / "first.vtu", TRUE[0])
    line = f"cp first.vtu out-1.vtu; ({left_behind}) >/dev/null 2>&1 &"
    try:
        done = feed(cluster, 0, "--field=depth=out-*.vtu:H@last", "--", "sh", "-c", line)
    finally:
        (folder_of(cluster, 0) / "stop").touch()
    time.sleep(1.5)  # for it to see that, before the folder goes
    assert counted_runs(cluster) == [0] * counts, done.stderr


def test_the_last_step_is_not_fed_afterwards_while_the_solver_goes_on(
    make_cluster: MakeCluster,
) -> None:
    """Run 0 leaves an idle process behind, and run 1 a busy one."""
    line = (
        "cp {home}/made.vtu out-1.vtu; if [ {run} = 0 ]; then sleep 600; else yes >/dev/null; fi & "
    )
    line += f"{QUORRA} feed --field depth=out-*.vtu:H@last"
    runs = {"count": 2, "max_attempts": 1, "command": ["sh", "-c", line]}
    cluster = make_cluster(KEPT | {"steps": 1, "runs": runs})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    write_mesh(cluster.home / "made.vtu", TRUE[0])
    cluster.up().run(check=False)
    assert counted_runs(cluster) == [0]


def test_the_last_step_is_not_fed_afterwards_while_srun_goes_on(make_cluster: MakeCluster) -> None:
    line = "cp {home}/made.vtu out-1.vtu; cp /bin/sh srun; "
    line += "./srun -c 'until [ -e fed ]; do sleep 1; done; cp out-1.vtu out-2.vtu' & "
    line += f"{QUORRA} feed --field depth=out-*.vtu:H@last; touch fed; wait"
    runs = {"count": 1, "max_attempts": 1, "step_timeout": "14s", "command": ["sh", "-c", line]}
    cluster = make_cluster(KEPT | {"steps": 1, "runs": runs})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    write_mesh(cluster.home / "made.vtu", TRUE[0])
    cluster.up().run(check=False)
    assert counted_runs(cluster) == []


@pytest.mark.parametrize("solver_goes_on", [False, True])
def test_a_feed_that_srun_starts_tells_that_srun_from_the_solvers(
    make_cluster: MakeCluster, solver_goes_on: bool
) -> None:
    """As under Slurm, the feed is no descendant of its srun, which has a helper of its own name."""
    script = "cp $1/made.vtu out-1.vtu; cp /bin/sh srun\n"
    script += "./srun -c 'until [ -e fed ]; do sleep 1; done' &\n" * solver_goes_on
    script += f"""./srun -c '(until [ -e fed ]; do sleep 1; done) & sleep 1; (setsid sh -c "
        until [ -e parted ]; do sleep 1; done
        {QUORRA} feed --field depth=out-*.vtu:H@last; touch fed" &); touch parted; wait'"""
    command = ["sh", "job.sh", "{home}"]
    runs = {"count": 1, "max_attempts": 1, "step_timeout": "20s", "command": command}
    cluster = make_cluster(KEPT | {"steps": 1, "runs": runs})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    write_mesh(cluster.home / "made.vtu", TRUE[0])
    (cluster.home / "job.sh").write_text(script)
    cluster.up().run(check=False)
    assert counted_runs(cluster) == [0] * (not solver_goes_on)


def test_the_solver_starts_under_a_python_built_for_an_old_glibc(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(KEPT | {"steps": 1}).up()
    (cluster.home / "sitecustomize.py").write_text("import os; del os.memfd_create")
    cluster.environment["PYTHONPATH"] += f":{cluster.home}"
    write_mesh(folder_of(cluster, 0) / "made.vtu", TRUE[0])
    done = feed(cluster, 0, "--field=depth=out-*.vtu:H", "--", "cp", "made.vtu", "out-1.vtu")
    assert counted_runs(cluster) == [0], done.stderr


@pytest.mark.parametrize("rows", [1, -1], ids=["south_first", "north_first"])
def test_a_raster_follows_a_mesh_that_is_read_from_a_file(make_cluster: MakeCluster, rows) -> None:
    cluster = make_cluster(KEPT | {"mesh": {"file": "mesh.vtu"}})
    cells = np.arange(20).reshape(4, 5)[::rows].ravel()
    write_mesh(cluster.home / "mesh.vtu", TRUE[0], cells)
    cluster.up()
    for run, options in enumerate([(), ("--any-mesh",)]):
        with netCDF4.Dataset(folder_of(cluster, run) / "out.nc", "w") as file:
            axes = {"time": np.arange(3), "y": np.arange(4)[::-1] + 0.5, "x": np.arange(5) + 0.5}
            for name, values in axes.items():
                file.createDimension(name, len(values))
                file.createVariable(name, "f8", name)[:] = values
            file.createVariable("depth", "f4", tuple(axes))[:] = TRUE.reshape(3, 4, 5)[:, ::-1]
        feed(cluster, run, "--field=depth=out.nc", *options)
        assert_control(cluster, run, TRUE[:, cells])


def test_rasters_of_any_size_keep_the_order_of_a_mesh_that_is_read_from_a_file(
    make_cluster: MakeCluster,
) -> None:
    """Their x and y are plain datasets. Without --any-mesh, they are checked against the mesh."""
    cluster = make_cluster(KEPT | {"mesh": {"file": "mesh.vtu"}})
    write_mesh(cluster.home / "mesh.vtu", TRUE[0], np.arange(20).reshape(4, 5)[::-1].ravel())
    cluster.up()
    for run, length in enumerate([1, 3]):
        with h5py.File(folder_of(cluster, run) / "out.h5", "w") as file:
            file["x"], file["y"] = (np.arange(5) + 0.5) * length, np.arange(4)[::-1] + 0.5
            file["depth"] = TRUE.reshape(3, 4, 5)
        if run:
            assert "add --any-mesh" in feed(cluster, run, "--field=depth=out.h5").stderr
        feed(cluster, run, "--field=depth=out.h5", *["--any-mesh"] * run)
        assert_control(cluster, run, TRUE)


def test_an_edit_of_the_mesh_does_not_turn_later_rasters_over(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(KEPT | {"mesh": {"file": "mesh.vtu"}})
    for run, rows in enumerate([-1, 1, -1]):
        cells = np.arange(20).reshape(4, 5)[::rows].ravel()
        write_mesh(cluster.home / "mesh.vtu", TRUE[0], cells)
        with h5py.File(folder_of(cluster.up(), run) / "out.h5", "w") as file:
            file["x"], file["y"] = np.arange(5.0) * (run + 2), np.arange(4.0)[::-1]
            file["depth"] = TRUE.reshape(3, 4, 5)
        feed(cluster, run, "--field=depth=out.h5", "--any-mesh")
        assert_right_or_refused(cluster, run, TRUE)
    assert counted_runs(cluster) == [0, 2]


def test_a_script_may_write_an_input_that_is_one_of_its_arguments(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 1, "max_attempts": 1, "command": ["sh", "job.sh", "input.dat", "{run}"]}
    cluster = make_cluster(KEPT | {"runs": runs})
    (cluster.home / "job.sh").write_text('echo "$2" > "$1"')
    (cluster.home / "input.dat").write_text("from a trial")
    cluster.run(check=False)
    assert (cluster.home / "input.dat").read_text() == "from a trial"


def test_a_script_may_copy_what_is_in_a_linked_case(make_cluster: MakeCluster) -> None:
    runs = {"count": 1, "max_attempts": 1, "command": ["sh", "job.sh", "case"]}
    cluster = make_cluster(KEPT | {"runs": runs})
    (cluster.home / "job.sh").write_text('cp -r "$1"/* .')
    (cluster.home / "case").mkdir()
    (cluster.home / "case/input.dat").touch()
    done = cluster.run(check=False)
    assert (cluster.dir / "runs/0/1/input.dat").exists(), done.stderr


@pytest.mark.parametrize("start", ["", "exec"])
def test_a_templates_old_output_does_not_complete_a_run_that_stopped_early(
    make_cluster: MakeCluster, start: str
) -> None:
    """Run 0 replaces all but the initial state, one with what it had. Run 1 lacks the last step."""
    solver = "sleep 2; cp made/out-1.vtu case; [ {run} = 1 ] || cp made/out-2.vtu case"
    line = f"{solver}; {start} {QUORRA} feed --field 'depth=case/out-*.vtu:H'"
    runs = {"count": 2, "max_attempts": 1, "templates": ["case"], "command": ["sh", "-c", line]}
    cluster = make_cluster(KEPT | {"runs": runs})
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    for folder, steps in ("made", TRUE), ("case", TRUE * [[1], [1], [-1]]):
        (cluster.home / folder).mkdir()
        for step, values in enumerate(steps):
            write_mesh(cluster.home / folder / f"out-{step}.vtu", values)
    cluster.up().run(check=False)
    assert counted_runs(cluster) == [0]
    assert_control(cluster, 0, TRUE)


def test_a_longer_try_of_the_runs_own_script_does_not_complete_it(
    make_cluster: MakeCluster,
) -> None:
    """The files' ages are in seconds. Those of run 2 were copied together, and out of order."""
    cluster = make_cluster(KEPT).up()
    for run, ages in enumerate([(2, 1, 9), (20, 1, 9), (3, 1, 2), (3, 2, 1)]):
        for step, age in enumerate(ages):
            write_mesh(file := folder_of(cluster, run) / f"out-{step}.vtu", TRUE[step])
            os.utime(file, (1e9 - age,) * 2)
        feed(cluster, run, "--field=depth=out-*.vtu:H")
    assert counted_runs(cluster) == [2, 3]
    feed(cluster, 0, "--field=depth=out-*.vtu:H", "--by-name")
    assert_control(cluster, 0, TRUE)


def test_delete_spares_a_file_of_which_one_component_was_left_out(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(GRID | {"fields": {"u": {"steps": 1}, "v": {}}}).up()
    with h5py.File(out := folder_of(cluster, 0) / "out.h5", "w") as file:
        file["U"] = np.arange(120.0).reshape(3, 20, 2)
    done = feed(
        cluster, 0, "--field=u=out.h5:U[0]@last", "--field=v=out.h5:U[1]", "--delete", "--outputs=*"
    )
    assert done.returncode == 0 and out.exists(), done.stderr
