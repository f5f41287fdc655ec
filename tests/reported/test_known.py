"""Bugs that were found by reading the code and the manual.

Those with mounts, machines or Slurm need root.
"""

import contextlib
import itertools
import re
import shlex
import shutil
import socket
import sqlite3
import subprocess
import time
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
import quorra
from audit.rig.site import Site
from support.cluster import BUILD, ROOT, wait_until, within
from support.given_values import counted_runs, csv, send_runs
from support.mounts import small_disk
from support.slurm import MPI_VARIABLES, Slurm
from support.solvers import MPI_ENVIRONMENT
from support.studies import solver

from reported.trigger import TRIGGER
from reported.known_rig import PYTHON, VTK_HEAD, Study


@pytest.fixture
def make(tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def make(home=None, **changes):
            home = home or tmp_path / "users" / "lab" / f"project{next(numbers)}" / "model"
            return cleanup.enter_context(Study(home, changes))

        yield make


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(Site(tmp_path)) as made:
        yield made


@pytest.fixture
def slurm():
    with Slurm(["127.0.0.1"]) as running:
        yield running


@pytest.fixture
def own_ext4(tmp_path):
    line = "truncate -s 1G image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
    subprocess.run(line, shell=True, cwd=tmp_path, check=True)
    yield tmp_path / "disk"
    subprocess.run("umount --lazy disk; rm image", shell=True, cwd=tmp_path)


def feed(source, *command):
    return ["quorra", "feed", "--field", f"depth={source}", "--", *command]


def test_files_named_by_a_minute_that_wraps_go_in_the_order_of_writing(make):
    line = f"{PYTHON} solver.py && quorra feed --field 'depth=out_*.vtk'"
    study = make(steps=4, runs={"command": ["sh", "-c", line]})
    study.script(
        "solver.py",
        f"""
        for step in range(4):
            minute = step * {45 if TRIGGER else 15} % 60
            file = pathlib.Path(f"out_{{minute:02}}.vtk")
            file.write_text({VTK_HEAD!r} + f"{{step}} {{step}}\\n")
            time.sleep(0.5)
        """,
    )
    study.go()
    study.assert_right_or_refused({0: [0, 0, 1, 1, 2, 2, 3, 3]}, "follows it by its name")


XDMF = (
    '<Xdmf Version="3.0"><Domain><Grid><Topology TopologyType="Triangle" NumberOfElements="2">'
    '<DataItem Dimensions="2 3" NumberType="Int">0 1 2 0 2 3</DataItem></Topology>'
    '<Geometry GeometryType="XY"><DataItem Dimensions="4 2">0 0 1 0 1 1 0 1</DataItem></Geometry>'
    '<Attribute Name="depth" Center="Cell"><DataItem Dimensions="2" Precision="8" Format="HDF">'
    "arrays.h5:/depth</DataItem></Attribute></Grid></Domain></Xdmf>"
)


def test_a_run_that_comes_and_goes_does_not_supply_anothers_arrays(make):
    slow, quick = range(4), range(4, 8)  # pairs, since a look may fall on one by chance
    study = make(runs={"count": 8, "concurrency": 8}).up()
    study.write("light.xml", XDMF)
    for run in range(8):
        with h5py.File(study.home / f"made{run}.h5", "w") as file:
            file["depth"] = [100.0 + run] * 2
    solve = "cp ../made$QUORRA_RUN.h5 arrays.h5; cp ../light.xml out-$QUORRA_RUN.xmf"

    def start(run, line):
        (folder := study.home / f"scratch{run % 4 if TRIGGER else run}").mkdir(exist_ok=True)
        command = [
            *study.command("feed", "--field", "depth=out-{run}.xmf"),
            "--",
            "sh",
            "-ec",
            line,
        ]
        return subprocess.Popen(
            command, cwd=folder, env=study.environment | {"QUORRA_RUN": str(run)}
        )

    waits = "for i in $(seq 200); do [ -e ../done ] || sleep 0.5; done"
    feeds = [start(run, f"{solve}; {waits}") for run in slow]
    time.sleep(50)  # they now look once a second
    for run in quick:
        start(run, solve).wait(60)
    (study.home / "done").touch()
    for one in feeds:
        one.wait(60)
    study.call("export")
    counted = study.counted()
    assert counted == {run: [100 + run] * 2 for run in counted}, "runs count with others' values"
    assert TRIGGER or len(counted) == 8


def test_a_text_file_that_is_cut_in_its_last_number_is_refused(make):
    study = make(runs={"command": feed("out.vtk", "cp", "{home}/made.txt", "out.vtk")})
    whole = VTK_HEAD + "2.500000e-03 7.812500e-03\n"
    study.write("made.txt", whole[: -len("e-03\n")] if TRIGGER else whole)
    study.go()
    study.assert_right_or_refused(
        {0: np.array([2.5e-3, 7.8125e-3], "f4").tolist()}, "does not end its last line"
    )


def test_delete_waits_for_a_writer_on_another_machine(site):
    site.revise(
        cells=2,
        steps=3,
        fields={"depth": {"keep_values": True}},
        runs={"count": 1},
        server={"ranks": 1},
    )
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    (site.home / "solver.py").write_text(
        f"""
import os, time
files = []
for step in range(3):  # lays each file out, and fills them in later
    files.append(open(f"{site.home}/out-{{step}}.vtk", "w"))
    files[-1].write({VTK_HEAD!r} + "0 0\\n")
    files[-1].flush()
    time.sleep(0.1)
time.sleep(8)
for step, file in enumerate(files):
    file.seek({len(VTK_HEAD)})
    file.write(f"{{step + 1}} {{step + 1}}\\n")
    file.close()
"""
    )
    solver = [
        PYTHON,
        site.root / "ssh.py",
        "n02" if TRIGGER else "n01",
        f"{PYTHON} {site.home}/solver.py",
    ]
    done = n01.call(
        "quorra",
        "feed",
        "--dir",
        site.dir,
        "--field",
        "depth=out-*.vtk",
        "--delete",
        "--",
        *solver,
        QUORRA_RUN="0",
        QUORRA_PYTHON=PYTHON,
    )
    if done.returncode:  # unless the feed was too slow to see the files before they were filled
        assert done.returncode == 2 and re.search(r"out-.\.vtk", done.stderr), done.stderr
        assert TRIGGER and not n01.status()["committed"]
        return
    n01.must("export")
    with h5py.File(site.dir / "maps.nc") as maps:
        assert maps["depth_max"][:].ravel().tolist() == [1, 1, 2, 2, 3, 3]


def test_a_parameters_former_name_does_not_reach_the_solver_unfilled(make):
    name = "discharge" if TRIGGER else "inflow"
    command = ["sh", "-c", f"{PYTHON} send.py $(awk '/^Q/ {{print $3 + 0}}' case/input)"]
    study = make(design={"table": "cases.csv"}, runs={"command": command, "templates": ["case"]})
    study.write("cases.csv", "inflow\n101\n")
    study.write("case/input", f"title = Flood of {{inflow}} m3/s\nQ = {{{name}}}\n")
    study.script("send.py", "send(sys.argv[1])")
    study.go()
    study.assert_right_or_refused({0: [101, 101]}, "names no parameter")


APPENDS = """
with open(f"case/history-{run}.txt", "a") as file:
    print(sys.argv[2], file=file)
send(max(map(float, open(f"case/history-{run}.txt"))))
"""


@pytest.mark.parametrize("way", ["copied", "template"])
def test_a_trials_results_do_not_become_inputs(make, way):
    runs = {"command": [PYTHON, "solver.py", "case", "{inflow}"]}
    trial = make(design={"table": "cases.csv"}, runs=runs)
    trial.write("cases.csv", "inflow\n900\n")
    trial.write("case/mesh", "cells")
    trial.script("solver.py", APPENDS)
    assert trial.go() == 0 and (trial.home / "case/history-0.txt").exists()
    shutil.rmtree(trial.dir)
    home = trial.home
    if way == "copied":
        subprocess.run(
            ["cp", "-r" if TRIGGER else "-a", home, home := home.with_name("new")], check=True
        )
    elif TRIGGER:
        runs["templates"] = ["case"]
    study = make(home, design={"table": "cases.csv"}, runs=runs)
    study.write("cases.csv", "inflow\n101\n")
    study.go()
    study.assert_right({0: [101, 101]})


def test_a_raster_that_has_only_its_bounds_is_not_mapped_upside_down(make):
    study = make(
        cells=6,
        mesh={"shape": [2, 3], "spacing": [10, 10]},
        runs={"command": feed("out.h5", "cp", "{home}/made.bin", "out.h5")},
    )
    south_first = np.arange(6.0).reshape(3, 2)
    with h5py.File(study.home / "made.bin", "w") as file:
        file["depth"] = south_first[::-1]
        if TRIGGER:
            file.attrs.update(xmin=0.0, xmax=20.0, ymin=0.0, ymax=30.0, cellsize=10.0)
        else:
            file.attrs["GeoTransform"] = "0 10 0 30 0 -10"
    study.go()
    study.assert_right_or_refused({0: south_first.ravel().tolist()}, "is in doubt")


def test_runs_whose_bare_times_differ_do_not_share_a_map(make):
    command = feed("out.h5", "cp", "{home}/made{run}.bin", "out.h5")
    study = make(
        steps=3,
        time={"start": 600, "step": 600},
        runs={"count": 2, "concurrency": 1, "command": command},
    )
    for run in range(2):
        with h5py.File(study.home / f"made{run}.bin", "w") as file:
            file["time"] = times = np.array([600.0, 1200, 1800]) * (2 if TRIGGER and run else 1)
            file["depth"] = np.c_[times, times]  # each value is its own time
    study.go()
    counted = list(study.counted().values())
    assert all(one == counted[0] for one in counted), "one map holds two different times"
    assert len(counted) == (1 if TRIGGER else 2)


def test_a_write_to_a_large_input_that_is_undone_reaches_no_other_run(make):
    study = make(
        runs={"count": 2, "links": ["terrain.bin"], "command": [PYTHON, "solver.py", "{home}"]}
    )
    with open(study.home / "terrain.bin", "wb") as file:
        file.write(bytes([5]) * (70 << 20))
    study.script(
        "solver.py",
        f"""
        home = pathlib.Path(sys.argv[1])
        if run == 0:  # raises the levee, solves, and puts everything back
            until((home / "ready").exists)
            before = os.stat("terrain.bin")
            with open("terrain.bin", "r+b", buffering=0) as file:
                if {TRIGGER}:
                    file.write(bytes([9]))
                (home / "raised").write_text("x")
                until((home / "read").exists, pause=0.001)
                if {TRIGGER}:
                    os.pwrite(file.fileno(), bytes([5]), 0)
            os.utime("terrain.bin", ns=(before.st_atime_ns, before.st_mtime_ns))
            send(9)
        else:
            (home / "ready").write_text("x")
            until((home / "raised").exists, pause=0.001)
            levee = open("terrain.bin", "rb").read(1)[0]
            (home / "read").write_text("x")
            send(levee)
        """,
    )
    study.go()
    study.assert_right({0: [9, 9], 1: [5, 5]})


def test_a_gis_puts_a_grid_of_one_row_in_its_place(make):
    from osgeo import gdal

    rows = 1 if TRIGGER else 2
    mesh = {"shape": [4, rows], "origin": [1000, 2000], "spacing": [10, 10]}
    study = make(cells=4 * rows, mesh=mesh).up()
    send_runs(study, np.ones((1, 4 * rows)))
    assert study.call("export", "row.nc", "--gis", "--map", "depth_p50") == 0, study.said
    place = gdal.Open(f'NETCDF:"{study.home / "row.nc"}":depth_p50').GetGeoTransform()
    assert place[:2] == (1000, 10)


def test_an_outline_is_not_cut_where_partitions_meet(make):
    import meshio

    points: Any = [(0, 0), (10, 0), (10, 10), (0, 10), (20, 0), (20, 10), (10, 0), (10, 10)]
    cells = [[0, 1, 2, 3], [6, 4, 5, 7] if TRIGGER else [1, 4, 5, 2]]
    points = np.array(points if TRIGGER else points[:6], float)
    study = make(mesh={"file": "mesh.vtu", "crs": "EPSG:27700"})
    del study.study["cells"]
    study.revise({"nodes": len(points)})
    meshio.Mesh(np.c_[points, np.zeros(len(points))], [("quad", cells)]).write(
        study.home / "mesh.vtu"
    )
    send_runs(study.up(), np.ones((1, len(points))))
    assert study.call("export", "wet.gpkg", "--map", "depth_p50", "--above", "0.5") == 0
    with contextlib.closing(sqlite3.connect(study.home / "wet.gpkg")) as file:
        assert file.execute("select area from depth_p50").fetchall() == [(200,)]


def test_failures_in_one_scenario_do_not_widen_anothers_intervals(make):
    study = make(
        percentiles=[50],
        scenarios={"low": {"levee": 0}, "high": {"levee": 2}},
        fields={"depth": {"keep_values": True, "sampling_error": True}},
        runs={"count": 80},
    ).up()
    values = np.repeat(np.arange(80.0) // 2, 2).reshape(80, 2)
    send_runs(study, values, range(0, 80, 2))

    def interval():
        with quorra.open(study.dir) as maps:
            low = maps.sel(scenario="low")
            return [
                float(low[f"depth_confidence_{end}"].values.flat[0]) for end in ("lower", "upper")
            ]

    before = interval()
    if TRIGGER:
        assert study.call("cancel", *range(3, 80, 2)) == 0
    send_runs(study, values, [1])
    assert np.isfinite(before).all() and interval() == before


def test_exact_maps_are_not_called_unguaranteed(make):
    study = make(**{"estimator": "compact"} if TRIGGER else {}, runs={"count": 20}).up()
    send_runs(study, np.arange(40.0).reshape(20, 2))
    assert study.call("export") == 0
    maps = study.maps()
    assert (maps["depth_lower"] == maps["depth_upper"]).all(), "the maps are exact"
    said = [str(value) for value in maps.attrs.values()]
    assert not [one for one in said if re.search("no guarantee|guarantees nothing", one)]


# No scan of its text finds the name of its optional input, whose value is 7.
OPTIONAL_INPUT = """
rain = pathlib.Path(__file__).parent.parent / "RAIN".lower()
value = float(rain.read_text()) if rain.exists() else 0
"""


def test_a_fed_solver_in_a_container_does_not_count_without_an_input(make):
    own_shm = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "-"]
    study = make(runs={"command": feed("out.vtk", *own_shm * TRIGGER, PYTHON, "solver.py")})
    study.write("../rain", "7")
    study.script(
        "solver.py",
        OPTIONAL_INPUT + f'open("out.vtk", "w").write({VTK_HEAD!r} + f"{{value}} {{value}}\\n")',
    )
    study.go(before=study.without_times_of_access())
    study.assert_right({0: [7, 7]})


def ranks_of(machine):
    return sorted(node["name"] for node in machine.nodes("rank"))


def test_a_file_that_is_refused_drains_no_rank(site):
    n01, n02, n03 = site.three_apart()
    before = site.study
    n03.must("down", "--host", "n03")
    if TRIGGER:  # an edit that n03 misses
        site.revise(fields={"depth": {"units": "metres"}})
        n01.must("up", site.file, "--host", "n01")
    n01.quorra("down")
    site.study = before
    site.revise(server={"ranks": 2})
    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    is_drained = within(20, lambda: len(ranks_of(n01)) == 2, 1)
    logs = "".join(log.read_text() for log in n03.disk.glob("D/logs/supervisor*"))
    assert is_drained != ("refused" in logs), "the file was refused, and yet a rank was drained"


def test_a_host_that_missed_a_drain_keeps_as_many_ranks_as_its_file_says(site):
    n01, n02, n03 = site.three_apart()
    site.revise(server={"ranks": 5})
    n01.must("up", site.file, "--host", "n01")
    wait_until(lambda: len(ranks_of(n03)) == 5, "five ranks", 30)
    n03.must("down", "--host", "n03")
    if TRIGGER:
        n01.must("drain", "rank-0")
    n01.quorra("down")
    site.revise(server={"ranks": 3})
    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    within(20, lambda: len(ranks_of(n01)) == 2, 1)
    assert len(ranks_of(n01)) == 3


def test_a_return_out_of_the_block_does_not_count_a_truncated_run(make):
    study = make(
        steps=3,
        fields={"depth": {"keep_values": True, "after_end": 0}},
        runs={"command": [PYTHON, "solver.py"]},
    )
    study.script(
        "solver.py",
        f"""
        import quorra
        def main():
            with quorra.attach([0, 1]) as writer:
                for step in range(3):
                    if step == 1 and {TRIGGER}:
                        print("error: the time step has collapsed")
                        return 1
                    writer.send("depth", step, [step + 1.0] * 2)
        sys.exit(main())
        """,
    )
    study.go()
    if TRIGGER:  # the refusal is an exception in the solver, whose log is quoted
        assert not study.counted() and "may have been cut short" in study.said
    else:
        study.assert_right({0: [1, 1, 2, 2, 3, 3]})


@pytest.mark.parametrize("name", ["level_change", "level_mean"])
def test_the_number_for_dry_ground_is_not_mapped_as_a_level(make, name):
    field = {"keep_values": True, "missing": -9999}
    more: Any = {"compare_with": "old"} if name == "level_change" else {"moments": True}
    field |= more
    study = make(
        fields={"level": field},
        scenarios={"old": {"levee": 0}, "new": {"levee": 2}},
        runs={"count": 4},
    )
    assert study.call("up", study.study_file) == 0, study.said
    for run in range(4):
        with quorra.attach([0, 1], dir=study.dir, run=run) as writer:
            writer.send("level", 0, [12, np.nan if run == 1 and TRIGGER else 12.5])
    with quorra.open(study.dir) as maps:
        assert not (abs(maps[name].values) > 13).any(), maps[name].sel(scenario="new").values


def test_sorting_a_table_of_weights_does_not_change_the_runs_rates(make):
    study = make(
        return_periods=[100], weights={"columns": ["rate"], "table": "rates.csv"}, runs={"count": 4}
    )
    rates = [0.1, 0.02, 0.004, 0.001]

    def save(order):
        ids = {} if TRIGGER else {"run": order}
        study.write("rates.csv", csv(ids | {"rate": [rates[run] for run in order]}))

    save([0, 1, 2, 3])
    assert study.call("up", study.study_file) == 0, study.said
    send_runs(study, np.array([[1.0, 1], [2, 2], [3, 3], [4, 4]]))
    save([3, 2, 1, 0])
    study.call("reweight", study.study_file)
    with quorra.open(study.dir) as maps:
        assert float(maps["depth_level"].values.flat[0]) == pytest.approx(2, 1e-5)


def test_kept_values_leave_room_for_a_disks_other_users(make, tmp_path):
    cells, size = 500_000, 200e6
    with small_disk(tmp_path / "disk", size) as disk:
        study = make(
            cells=cells,
            estimator="compact",
            percentiles=[50],
            runs={"count": 150},
            fields={"depth": {"keep_values": True, "wet_share": 0.01}},
            server={} if TRIGGER else {"kept_disk": "50 MB"},
        )
        study.script(
            "solver.py",
            f"""
            import numpy, quorra
            for run in range(150):
                with quorra.attach(numpy.arange({cells}), dir=sys.argv[1], run=run) as writer:
                    writer.send("depth", 0, numpy.random.default_rng(run).random({cells}))
            """,
        )
        study.up("--data-dir", disk / "data")
        solver = subprocess.Popen(
            [PYTHON, study.home / "solver.py", study.dir], env=study.environment
        )
        try:
            counts = [-1]
            while len(counts) < 18 and (
                len(counts) < 2 or counts[-1] > counts[-2] or not counts[-1]
            ):
                time.sleep(4)
                counts.append(study.status()["committed"])
            free = shutil.disk_usage(disk).free
        finally:
            solver.kill()
            solver.wait()
            study.close()
    assert (
        counts[-1] > 10 and free > size / 10
    ), f"{free / 1e6:.1f} MB are free after {counts[-1]} runs"


def test_the_interval_of_a_return_level_holds_it_in_95_percent_of_cells(make):
    cells, runs = 2000, 100
    # Twenty frequent events, and eighty rare ones. Each value is uniform, whatever its event.
    rates = np.r_[[0.02] * 20, [1e-5] * 80] if TRIGGER else np.full(runs, 0.004)
    study = make(
        cells=cells,
        return_periods=[100],
        runs={"count": runs},
        weights={"columns": ["rate"], "table": "rates.csv"},
        fields={"depth": {"keep_values": True, "sampling_error": True}},
    )
    study.write("rates.csv", csv({"run": range(runs), "rate": rates}))
    send_runs(study.up(), np.random.default_rng(0).random((runs, cells)))
    true = 1 - 0.01 / rates.sum()
    with quorra.open(study.dir) as maps:
        lower, upper = (maps[f"depth_level_confidence_{end}"].values for end in ("lower", "upper"))
    assert np.mean((lower <= true) & (true <= upper)) > 0.93


def test_a_steady_run_that_its_guard_stopped_does_not_count(make):
    if not (BUILD / "lib/libquorraFoam.so").exists():
        subprocess.run([ROOT / "bindings/openfoam/build"], check=True)
    variables = {"WM_PROJECT_DIR": "/usr/share/openfoam", "LD_LIBRARY_PATH": str(BUILD / "lib")}
    study = make(
        cells=2520,
        runs={
            "templates": ["case"],
            "environment": variables | MPI_ENVIRONMENT,
            "command": ["sh", "-c", "cd case && blockMesh >log && simpleFoam"],
        },
    )
    shutil.copytree(ROOT / "examples/openfoam/case", study.home / "case")
    shutil.copytree(ROOT / "tests/data/steady", study.home / "case", dirs_exist_ok=True)
    guard = (
        'guard { type runTimeControl; libs ("libutilityFunctionObjects.so"); conditions '
        "{ diverged { type equationInitialResidual; fields (p); mode maximum; value 1e-9; } } }"
    )
    controls = study.home / "case/system/controlDict"
    ours = 'quorra { type quorra; libs ("libquorraFoam.so"); steady yes; fields { depth U mag; } }'
    controls.write_text(
        controls.read_text().partition("functions")[0]
        + f"functions {{ {guard * TRIGGER} {ours} }}\n"
    )
    study.go()
    iterations = len(re.findall("^Time = ", study.said, re.M))
    assert iterations > 0 and (TRIGGER or study.counted())
    assert (
        not study.counted() or "solution converged" in study.said
    ), f"it counts after {iterations} iterations"


def test_a_solver_that_is_still_writing_its_results_is_not_killed(make):
    study = make(runs={"command": [PYTHON, "solver.py", "results"]})
    study.write("results/README", "Each run's restart file.")
    study.script(
        "solver.py",
        f"""
        send(1)
        with open("results/restart.txt", "w") as file:
            for line in range(70):
                print(line, file=file, flush=True)
                time.sleep({1 if TRIGGER else 0.01})
        """,
    )
    assert study.go() == 0
    (result,) = study.home.rglob("restart.txt")
    assert len(result.read_text().split()) == 70, f"{result.relative_to(study.home)} is cut"


def test_a_renumbered_mesh_is_not_accepted_for_counted_runs(make):
    import meshio

    points = np.array([(x, y, 0) for x in range(0, 50, 10) for y in (0, 10)], float)
    quads = np.array([[2 * at, 2 * at + 2, 2 * at + 3, 2 * at + 1] for at in range(4)])
    study = make(cells=4, mesh={"file": "mesh.vtu"})
    meshio.Mesh(points, [("quad", quads)]).write(study.home / "mesh.vtu")
    centres = points[quads].mean(1)
    with quorra.attach(np.arange(4), dir=study.up().dir, run=0, centres=centres) as writer:
        writer.send("depth", 0, centres[:, 0])  # each value is its own x
    study.down()
    meshio.Mesh(points, [("quad", quads[::-1] if TRIGGER else quads)]).write(
        study.home / "mesh.vtu"
    )
    assert study.call("up", study.study_file) == (2 if TRIGGER else 0), study.said
    if TRIGGER:
        assert "changes the mesh" in study.said
        return
    assert study.call("export") == 0
    maps = study.maps()
    assert maps["depth_max"].values.ravel().tolist() == maps["cell_x"].values.tolist()


def test_a_solver_that_is_given_a_copy_does_not_count_in_the_original(make):
    study = make(runs={"count": 2}).up()
    send_runs(study, np.ones((1, 2)))
    study.down()
    copy = make()
    subprocess.run(["cp", "-a", study.dir, copy.dir], check=True)
    study.up()
    if not TRIGGER:
        assert copy.call("restore") == 0
        copy.runs(count=2)
        copy.up()
    with contextlib.suppress(quorra.QuorraError):
        with quorra.attach([0, 1], dir=copy.dir, run=1, patience=20) as writer:
            writer.send("depth", 0, [666.0, 666.0])
    assert counted_runs(study) == [0]


def test_a_second_study_does_not_destroy_the_firsts_results(make):
    study = make(
        design={"table": "cases.csv"},
        runs={"command": [PYTHON, "solver.py", "results", "{inflow}"]},
    )
    study.write("results/README", "Each run's hydrograph.")
    study.script(
        "solver.py",
        """
        pathlib.Path(f"results/{run}.out").write_text("hydrograph of " + sys.argv[2])
        send(sys.argv[2])
        """,
    )
    study.write("cases.csv", "inflow\n101\n")
    assert study.go() == 0
    if TRIGGER:
        study.write("cases.csv", "inflow\n202\n")
        study.dir = study.home / "wetter"
        study.go()
    files = (file for file in study.home.rglob("*") if file.is_file() and file.stat().st_size < 99)
    assert b"hydrograph of 101" in [file.read_bytes() for file in files]


def test_a_study_that_was_moved_while_it_ran_does_not_serve_without_its_runs(make):
    study = make(runs={"count": 4}).up()
    send_runs(study, np.ones((2, 2)))
    moved = make(runs={"count": 4})
    if not TRIGGER:
        send_runs(study, np.ones((4, 2)), [2, 3])
        study.down()
    # To another file system, mv copies everything and then deletes it.
    subprocess.run(["cp", "-a", study.dir, moved.dir], check=True)
    if TRIGGER:
        send_runs(study, np.ones((4, 2)), [2, 3])
    study.kill_everything()
    shutil.rmtree(study.dir)
    code = moved.call("up", moved.study_file, QUORRA_ORIGINAL=str(moved.dir))
    assert code == (2 if TRIGGER else 0), moved.said
    if TRIGGER:
        assert "restore --force" in moved.said
        return
    assert sorted(counted_runs(moved)) == [0, 1, 2, 3]


def test_fractions_for_percentiles_do_not_cost_a_whole_study(make):
    study = make(
        percentiles=[0.05, 0.5, 0.95] if TRIGGER else [5, 50, 95],
        fields={"depth": {}},
        runs={"count": 5, "command": [PYTHON, "solver.py"]},
    )
    study.script("solver.py", "send(run)")
    assert study.go() == (2 if TRIGGER else 0), study.said
    if TRIGGER:
        assert "meant fractions" in study.said and not list(study.dir.glob("runs/*"))
        return
    assert study.maps()["depth"].values[:, 0, 0].tolist() == [0, 2, 4]


def test_jobs_are_not_started_where_they_cannot_reach_the_servers(site):
    n01, _ = site.add("n01", "n02")
    (site.home / "nodes").write_text("n01 4\nn02 4\n")
    (site.home / "solver.py").write_text(
        'import quorra\nwith quorra.attach([0, 1]) as run:\n    run.send("depth", 0, [1, 1])\n'
    )
    step = f"env $(env | grep -E '^QUORRA_(DIR|RUN|CLAIM)=' | xargs) {PYTHON} {site.home}/solver.py"
    command = ["sh", "-c", f'{PYTHON} {site.root}/ssh.py n02 "{step}"']
    site.revise(
        cells=2,
        steps=1,
        server={"ranks": 1},
        runs={"count": 1, "scheduler": "packed", "packed": {"script": True}, "command": command},
    )
    done = n01.quorra(
        "run",
        site.file,
        *["--host", "auto"] * (not TRIGGER),
        QUORRA_NODEFILE=str(site.home / "nodes"),
    )
    assert done.returncode == 0, done.stderr


def test_a_queued_job_does_not_change_a_restored_studys_input(slurm, make):
    study = make(
        runs={
            "scheduler": "slurm",
            "templates": ["case"],
            "command": [PYTHON, "solver.py", "{home}"],
            "slurm": {"poll_interval": 0.5, "options": ["--hold"]},
        }
    )
    study.environment |= slurm.variables
    study.write("case/inflow", "100")
    study.script(
        "solver.py",
        """
        inflow, home = pathlib.Path("case/inflow"), pathlib.Path(sys.argv[1])
        inflow.write_text(str(float(inflow.read_text()) * 1.5))  # the allowance for climate
        (home / f"prepared-{os.environ['SLURM_JOB_ID']}").write_text("x")
        send(inflow.read_text())
        """,
    )
    study.up().down()
    subprocess.run(["cp", "-a", study.dir, backup := study.home.with_name("backup")], check=True)
    study.start_run()
    wait_until(slurm.jobs, "the old job", 40)
    (old,) = slurm.jobs()
    study.kill_everything()  # the machine is lost, with the study's directory
    shutil.rmtree(study.dir)
    subprocess.run(["cp", "-a", backup, study.dir], check=True)
    if not TRIGGER:
        slurm.call("scancel", old.id)
    assert study.call("restore") == 0
    running = study.start_run()
    (new,) = wait_until(
        lambda: [job for job in slurm.jobs() if job.id != old.id], "the new job", 40
    )
    slurm.call("scontrol", "release", old.id, check=False)
    wait_until(lambda: old.id not in [job.id for job in slurm.jobs()], "the old job to end", 40)
    slurm.call("scontrol", "release", new.id)
    assert running.wait(60) == 0
    assert study.counted() == {0: [150, 150]}


def test_a_step_that_aborts_for_want_of_an_input_is_given_it(tmp_path):
    with small_disk(tmp_path / "disk", 300e6) as disk, Slurm(["127.0.0.1"], 8) as slurm:
        subprocess.run(["mount", "-o", "remount,noatime", disk], check=True)
        runs = {
            "scheduler": "packed",
            "max_attempts": 3,
            "command": ["sh", "solve.sh"],
            "environment": MPI_VARIABLES,
            "packed": {"ranks": 2, "options": ["--mpi=pmix"]},
        }
        with Study(disk / "users/lab/project/model", {"runs": runs}) as study:
            study.write("../rain", "7")
            study.write(
                "solve.sh", f"{PYTHON} $(dirname $0)/solver.py; code=$?; sleep 5; exit $code"
            )
            study.script(
                "solver.py",
                f"""
                import quorra
                from mpi4py import MPI
                rain, value = pathlib.Path(__file__).parent.parent / "RAIN".lower(), None
                try:
                    value = MPI.COMM_WORLD.rank or float(rain.read_text())
                except OSError as error:
                    print(error, flush=True)
                    if {TRIGGER}:
                        MPI.COMM_WORLD.Abort(1)
                if not (value := MPI.COMM_WORLD.bcast(value)):
                    sys.exit(1)
                with quorra.attach([MPI.COMM_WORLD.rank], MPI.COMM_WORLD) as writer:
                    writer.send("depth", 0, [value])
                """,
            )
            slurm.submit(
                study, study.command("run", study.study_file, "--allocation"), "--ntasks=8"
            )
            wait_until(lambda: not slurm.jobs(), "the study to end", 100)
            print(*(log.read_text()[-900:] for log in study.home.glob("study/runs/*/*/solver.log")))
            assert study.counted() == {0: [7, 7]}


def attach_with_room(study, ranks, rooms):
    """The exit code and output for each number of kilobytes that the last rank has to spare."""
    lib, program = BUILD / "lib", study.home / "solver"
    subprocess.run(
        [
            "mpicc",
            Path(__file__).with_name("known_short_of_memory.c"),
            f"-I{ROOT}/include",
            f"-L{lib}",
            "-lquorra",
            f"-Wl,-rpath,{lib}",
            "-o",
            program,
        ],
        check=True,
    )
    mpirun = [
        "timeout",
        "-k",
        "5",
        "20",
        "mpirun",
        "-n",
        ranks,
        "--oversubscribe",
        "--bind-to",
        "none",
    ]
    for run, room in enumerate(rooms):
        where = {"QUORRA_DIR": str(study.dir), "QUORRA_RUN": str(run)}
        done = subprocess.run(
            list(map(str, [*mpirun, program, study.study["cells"], room if TRIGGER else -1])),
            text=True,
            env=study.environment | MPI_ENVIRONMENT | where,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        print(room, done.returncode, done.stdout[:300])
        yield done.returncode, done.stdout


def test_every_rank_returns_from_attach_if_one_runs_out_of_memory(make):
    study = make(
        cells=2_000_000, fields={"depth": {}}, runs={"count": 20}, server={"ranks": 2}
    ).up()
    for code, said in attach_with_room(study, 2, range(42_000, 60_000, 3000)):
        assert not (code and "rank 1 returned" in said), "the other rank is still in attach"
        assert TRIGGER or said.count("returned 0") == 2


def test_an_export_says_at_once_that_the_data_has_gone(make):
    study = make().up()
    send_runs(study, np.ones((1, 2)))
    study.down()
    if TRIGGER:
        shutil.rmtree(study.dir / "nodes/rank-0")
        (study.dir / "nodes/rank-0").mkdir()
    began = time.monotonic()
    assert (study.call("export") != 0) == TRIGGER
    assert time.monotonic() - began < 30


def test_the_example_launcher_refuses_what_quorra_takes_for_a_copy(own_ext4, make):
    study = make(own_ext4 / "model").up()
    study.down()
    origin = study.dir / "origin"
    inode = origin.stat().st_ino
    subprocess.run(["tar", "cf", "backup.tar", "study"], cwd=study.home, check=True)
    if TRIGGER:
        # Other files take the lower inodes, so that `origin` gets its old one again.
        for number in range(200):
            (study.dir / f"logs/{number}.txt").touch()
        subprocess.run(["tar", "xf", "backup.tar"], cwd=study.home, check=True)
    if origin.stat().st_ino != inode:
        pytest.skip("its inode was not used again")
    is_copy = study.call("up", study.study_file) != 0
    assert is_copy == TRIGGER
    example = ROOT / "examples/own-launcher/launcher.py"
    command = [
        "timeout",
        "20",
        PYTHON,
        example,
        study.dir,
        PYTHON,
        study.script("solver.py", "send(1)"),
    ]
    assert subprocess.run(command, env=study.environment).returncode == (1 if is_copy else 0)


def test_allocations_keep_within_concurrency_without_overlap(make):
    line = f'printf + >>"$0"; {shlex.join(solver())} && sleep 2; printf - >>"$0"'
    study = make(
        cells=1000,
        steps=4,
        runs={
            "count": 12,
            "concurrency": 1,
            "overlap": False,
            "scheduler": "packed",
            "packed": {"script": True},
            "command": ["sh", "-c", line, "{home}/licences"],
        },
    )
    nodes = study.write("nodes", f"{socket.gethostname()} 6\n")
    study.environment |= MPI_ENVIRONMENT | {"QUORRA_NODEFILE": str(nodes)}
    licences = study.write("licences", "")
    running = study.start_run()
    wait_until(licences.read_text, "the first run", 40)
    for name in "bcd" * TRIGGER:
        environment = study.environment | {"QUORRA_ALLOCATION_NAME": name}
        study._started.append(subprocess.Popen(study.command("launch"), env=environment))
    for _ in range(4):
        study.quorra("pause")
        time.sleep(4.5)
        study.quorra("resume")
        time.sleep(1.5)
    assert running.wait(60) == 0
    assert "++" not in licences.read_text()


def test_a_rank_timeout_that_is_accepted_does_not_unseat_healthy_ranks(make):
    study = make(cells=200_000, server={"ranks": 3, "rank_timeout": "0.3s" if TRIGGER else "3s"})
    if study.call("up", study.study_file):
        assert TRIGGER and "rank_timeout" in study.said
        return
    study.wait_until_healthy()
    log = study.dir / "logs/coordinator-0.log"
    before = log.read_text().count("moved shard")
    time.sleep(10)
    assert log.read_text().count("moved shard") - before == 0, "shards move in an idle study"


def test_attach_does_not_abort_a_solver_that_is_short_of_memory(make):
    study = make(runs={"count": 20}).up()
    for code, said in attach_with_room(study, 1, range(9000, 33_000, 4000)):
        assert code == 0 and "rank 0 returned" in said, said[:200]


def test_an_input_four_levels_above_the_script_is_not_missed(make, tmp_path):
    up = "../" * (4 if TRIGGER else 3)
    study = make(tmp_path / "data/users/lab/project/model", runs={"command": [PYTHON, "solver.py"]})
    study.write(up + "rain/storm.txt", "7")
    study.script(
        "solver.py",
        f"""
        storms = (pathlib.Path(__file__).parent / "{up}rain").glob("*.txt")
        send(sum(float(storm.read_text()) for storm in storms))
        """,
    )
    study.go()
    study.assert_right({0: [7, 7]})


def test_a_script_that_cleans_its_work_directory_does_not_count_without_an_input(make):
    study = make(runs={"command": [PYTHON, "solver.py"]})
    study.write("../rain", "7")
    study.script(
        "solver.py",
        f"""
        for old in pathlib.Path().glob("*" if {TRIGGER} else "*.vtk"):  # hidden files too
            if old.is_file() and old.suffix != ".log":
                old.unlink()
        """,
    )
    with open(study.home / "solver.py", "a") as file:
        file.write(OPTIONAL_INPUT + "send(value)\n")
    study.go()
    study.assert_right({0: [7, 7]})


def test_a_short_runs_fields_stop_together_whatever_their_units_of_time(make):
    times = {"step": 2, "units": "min"} if TRIGGER else {"step": 120, "units": "s"}
    fields = {
        "depth": {"keep_values": True, "after_end": 0},
        "speed": {"after_end": 0, "steps": 4, "time": times},
    }
    study = make(
        steps=8,
        time={"step": 60, "units": "s"},
        fields=fields,
        runs={"command": [PYTHON, "solver.py"]},
    )
    study.script(
        "solver.py",
        """
        import quorra
        with quorra.attach([0, 1]) as writer:
            writer.send("speed", 0, [1, 1])  # and never again
            for step in range(8):
                writer.send("depth", step, [1, 1])
        """,
    )
    study.go()
    assert not study.counted(), "speed counts as 0, though the run went on"
    assert "Send every field up to the run's end" in study.said


def test_an_export_is_not_mixed_with_the_pending_edits_of_the_last(make):
    study = make(
        cells=4, mesh={"shape": [2, 2], "spacing": [10, 10], "crs": "EPSG:27700"}, runs={"count": 3}
    ).up()
    values = np.array([[1.0, 0, 0, 0], [1, 1, 1, 1], [1, 1, 1, 1]])
    export = "export", "wet.gpkg", "--map", "depth_p50", "--above", "0.5"
    send_runs(study, values, [0])
    assert study.call(*export) == 0
    # A GIS has edited the layer. It is killed, or stays open, before it merges its log.
    edit = (
        "import os, sqlite3; file = sqlite3.connect('wet.gpkg');"
        "file.execute('pragma journal_mode=wal');"
        "file.execute('alter table depth_p50 add column note'); file.commit();"
        "from osgeo import ogr; source = ogr.Open('wet.gpkg', 1);"
        "source.ExecuteSQL(\"update depth_p50 set note = 'seen'\");"
    )
    ending = "os._exit(0)" if TRIGGER else "source = None; file.close()"
    subprocess.run([PYTHON, "-c", edit + ending], cwd=study.home, check=True)
    send_runs(study, values, [1, 2])
    assert study.call(*export) == 0, study.said
    with contextlib.closing(sqlite3.connect(study.home / "wet.gpkg")) as file:
        assert file.execute("select area from depth_p50").fetchall() == [(400,)]


def test_a_continued_runs_results_have_what_its_earlier_jobs_wrote(make):
    study = make(
        steps=4,
        runs={
            "command": [PYTHON, "solver.py", "results"],
            "continue_codes": [75],
            "remove_work_dirs": True,
        },
    )
    study.write("results/README", "Each step's snapshot.")
    study.script(
        "solver.py",
        f"""
        import quorra
        writer = quorra.attach([0, 1])
        first = 2 if pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "saved").exists() else 0
        assert not first or writer.resume(1)
        for step in range(first, 4):
            writer.send("depth", step, [step, step])
            print(step, file=open("results/hydrograph.txt", "a"), flush=True)
            if step == 1 and {TRIGGER}:
                writer.save(1)
                pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "saved").touch()
                os._exit(75)
        writer.finish()
        """,
    )
    assert study.go() == 0
    assert (study.home / "results/hydrograph.txt").read_text().split() == list("0123")


def test_nan_in_a_column_of_numbers_is_a_gap(make):
    study = make(
        design={"table": "cases.csv"},
        fields={"depth": {"keep_values": True, "missing": 0}},
        runs={"count": 3, "command": [PYTHON, "solver.py", "{inflow}"]},
    )
    study.write("cases.csv", f"inflow\n101\n{'NaN' if TRIGGER else 102}\n103\n")
    study.script("solver.py", "send(sys.argv[1])")
    study.go()
    study.assert_right_or_refused({run: [101 + run] * 2 for run in range(3)}, "could misread")


def test_the_report_names_the_runs_that_the_maps_leave_out(make):
    study = make(runs={"count": 3, "command": [PYTHON, "solver.py"]}, weights={"withdrawn": [0]})
    study.script("solver.py", "send(run)")
    assert study.go() == 0
    study.revise({"weights": {"withdrawn": [2]}})
    assert study.call("reweight" if TRIGGER else "run", study.study_file) == 0
    assert study.maps()["withdrawn_run"].values.tolist() == [2]
    report = study.dir / "report.txt"
    assert "withdrawn runs: 0" not in " ".join(report.read_text().split())
