"""The feed sends only a run's own whole files, in the right order and place.

The test on two machines needs root.
"""

import re
import subprocess
import time

import h5py
import numpy as np

from reported import model_rig
from reported.model_rig import PYTHON, VTK_HEAD, feed
from reported.trigger import TRIGGER

make = model_rig.make
site = model_rig.site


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
