"""docs/guide/feed.md: solvers that only write files."""

import itertools
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any, Iterator

import h5py
import numpy as np
import pytest

import quorra
from quorra.feed.output import Wanted
from quorra.feed.series import Series
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.launched import manifest_of, runs_of
from system.solvers import file_writer

STUDY = {"cells": 20, "steps": 3, "mesh": {"shape": [5, 4]}, "runs": {"count": 40}}
WRITE = f"{sys.executable} {file_writer.__file__}"
VTU = "--field=depth=out-*.vtu:H"
RUNS = itertools.count()  # so each run's values are the highest yet


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("feed"), STUDY) as one:
        yield one.up()


def feed(cluster: Cluster, folder: Path, script: str, *options: str) -> tuple[int, Any]:
    run = next(RUNS)
    command = [*cluster.command("feed", *options), "--", "sh", "-c", script]
    environment = os.environ | {"QUORRA_RUN": str(run)}
    return run, subprocess.run(
        command, cwd=folder, env=environment, text=True, capture_output=True, timeout=TIMEOUT_S
    )


@pytest.mark.parametrize(
    "kind, source",
    [
        ("vtu", "out-*.vtu:|U|"),
        ("vtk", "out-*.vtk:H"),
        ("pvtu", "out-*.pvtu:H"),
        ("xdmf", "out-*.xdmf:H"),
        ("xdmf_series", "out.xdmf:H"),
        ("netcdf", "out.nc@1:"),
        ("hdf5", "out.p01.hdf:Results/2D Flow Areas/Velocity[1]"),
        ("selafin && mv T2DRES out", "out:WATER DEPTH"),  # GDAL rewrites as it goes
    ],
)
def test_every_format_reaches_the_maps_and_is_deleted(
    cluster: Cluster, tmp_path: Path, kind: str, source: str
) -> None:
    options = [f"--field=depth={source}", "--delete", "--ids=id"][: 2 + (kind == "pvtu")]
    run, done = feed(cluster, tmp_path, f"{WRITE} {kind}", *options)
    assert done.returncode == 0, done.stderr
    expected = [file_writer.values(run, step) for step in range(3)]
    np.testing.assert_allclose(quorra.open(cluster.dir).depth_max, expected, rtol=1e-6)
    assert not list(tmp_path.iterdir())


def test_no_python_module_is_loaded_from_the_current_folder(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("QUORRA_PYTHON", raising=False)
    # Without -S, this machine's own start-up files might import all that is needed beforehand.
    (tmp_path / "python3").write_text(f'#!/bin/sh\nexec {sys.executable} -S "$@"')
    (tmp_path / "python3").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    (folder := tmp_path / "shared").mkdir()
    for module in *sys.stdlib_module_names, "numpy", "quorra":
        (folder / f"{module}.py").write_text(f"open('{tmp_path}/loaded', 'w')")
    _, done = feed(cluster, folder, f"{WRITE} vtu", VTU)
    assert not (tmp_path / "loaded").exists()
    assert done.returncode == 0, done.stderr


UNTIL_SENT = "while [ -e out-9.5.vtu ]; do sleep 0.1; done"


@pytest.mark.parametrize(
    "script, source, code, message",
    [
        (f"vtu; {UNTIL_SENT}; exit 7", VTU, 7, "exited with code 7"),
        (f"vtu; {UNTIL_SENT}; kill -9 $$", VTU, 137, "killed by signal 9"),
        (f"vtu; {UNTIL_SENT}; echo >> out-9.5.vtu", VTU, 2, "wrote to out-9.5.vtu again"),
        (f"vtu; {UNTIL_SENT}; cp out-10.vtu out-1.vtu; sleep 999", VTU, 2, "appeared after"),
        ("vtu; rm out-10.vtu", VTU, 2, "of the 3 steps"),
        ("vtu; cp out-10.vtu out-11.vtu", VTU, 2, "more than the 3 steps"),
        ("vtu; truncate -s -200 out-10.vtu", VTU, 2, "VTK cannot read"),
        ("vtk; truncate -s -9 out-10.vtk", "--field=depth=out-*.vtk:id", 2, "VTK cannot read"),
        ("vtu", "--field=depth=out-*.vtu", 2, "no array 'depth'. It has: H, U, id"),
        ("vtu", "--field=depth=out-*.vtu:U", 2, "Of a vector"),
        ("pvtu", "--field=depth=out-*.pvtu:H", 2, "mesh"),
    ],
)
def test_run_that_goes_wrong_leaves_no_trace(
    cluster: Cluster, tmp_path: Path, script: str, source: str, code: int, message: str
) -> None:
    before = quorra.open(cluster.dir).depth_max.values
    run, done = feed(cluster, tmp_path, f"{WRITE} {script}", source, "--delete")
    assert done.returncode == code and message in done.stderr, done.stderr
    np.testing.assert_array_equal(quorra.open(cluster.dir).depth_max, before)
    if UNTIL_SENT in script:
        wait_until(lambda: message in str(runs_of(cluster)[run]), "the study to hear why")


def test_files_of_an_earlier_run_are_not_taken_for_this_ones(
    cluster: Cluster, tmp_path: Path
) -> None:
    subprocess.run(f"{WRITE} vtu", shell=True, cwd=tmp_path, check=True)
    assert "before the solver has begun" in feed(cluster, tmp_path, "true", VTU)[1].stderr


def steps_now(series: Series, name: str, ended: bool = False) -> list[float]:
    """The first value of each."""
    outputs = series.whole_outputs(ended)
    return [step.values[0] for one in outputs for step in one.steps(Wanted(name, 20))]


def test_step_waits_for_the_next_and_for_its_file_to_be_closed(tmp_path: Path) -> None:
    series = Series(f"{tmp_path}/*.vtu", delete=False, ids="", since=0)
    file_writer.with_meshio(f"{tmp_path}/1.vtu", 1)
    assert steps_now(series, "H") == []
    with open(tmp_path / "1.vtu", "a"):
        (tmp_path / "2.vtu").touch()
        assert steps_now(series, "H") == []
    with open(tmp_path / "1.vtu"):  # as a viewer might
        assert steps_now(series, "H") == [100]
    file_writer.with_meshio(f"{tmp_path}/2.vtu", 2)
    assert steps_now(series, "H", ended=True) == [200]


def test_a_virtual_dataset_is_whole_only_with_its_sources(tmp_path: Path) -> None:
    def write(step: int, rank: int) -> None:
        with h5py.File(tmp_path / f"part-{step}-{rank}.h5", "w") as file:
            file["H"] = np.full(10, 100.0 * step + rank)

    for step in range(3):
        layout = h5py.VirtualLayout((20,), "f8")
        for rank, cells in enumerate([slice(10, 20), slice(10)]):
            layout[cells] = h5py.VirtualSource(f"part-{step}-{rank}.h5", "H", (10,))
        with h5py.File(tmp_path / f"out-{step}.h5", "w") as file:
            file.create_virtual_dataset("H", layout)
        write(step, 0)
    series = Series(f"{tmp_path}/out-*.h5", delete=False, ids="", since=0, arrays=["H"])
    write(0, 1)
    assert steps_now(series, "H") == []  # rank 1 has not gone on
    write(1, 1)
    assert steps_now(series, "H") == [1]
    with pytest.raises(quorra.BadInput, match="part-2-1.h5, which is missing"):
        steps_now(series, "H", ended=True)


@pytest.mark.parametrize(
    "fault", ["", "empty", "short", "short of all", "short of many", "missing"]
)
def test_a_virtual_dataset_with_a_gap_is_refused(tmp_path: Path, fault: str) -> None:
    grows = fault in ("", "short of many")
    layout = h5py.VirtualLayout((3, 20), "f8", maxshape=(None, 20) if grows else None)
    for rank, cells in enumerate([slice(10), slice(10, 20)]):
        with h5py.File(part := tmp_path / f"part-{rank}.h5", "w") as file:
            values = np.full((2 if rank and "short" in fault else 3, 10), 5.0)
            file.create_dataset("H", data=values, maxshape=(None, 10))
        source = h5py.VirtualSource(part.name, "H", (3, 10), maxshape=(None, 10))
        steps = slice(h5py.h5s.UNLIMITED if grows else 3)
        layout[steps, cells] = source if fault == "short of all" else source[steps, :]
    with h5py.File(tmp_path / "out.h5", "w", userblock_size=1024) as file:
        file.create_virtual_dataset("H", layout)
    if fault == "empty":
        part.write_bytes(b"")
    if fault == "missing":
        part.unlink()
    series = Series(f"{tmp_path}/out.h5", delete=False, ids="", since=0, arrays=["H"])
    refusal: Any = pytest.raises((OSError, quorra.BadInput))
    with refusal if fault else contextlib.nullcontext():
        assert steps_now(series, "H", ended=True) == [5] * 3


@pytest.mark.parametrize("linked", [[0], [0, 1], [1]])
def test_only_a_first_step_or_a_constant_may_be_an_input(tmp_path: Path, linked: list[int]) -> None:
    with h5py.File(start := tmp_path / "start.h5", "w") as file:
        file["H"] = np.full(20, 5.0)
    for step in range(2):
        with h5py.File(tmp_path / f"out-{step}.h5", "w") as file:
            file["H"] = h5py.ExternalLink(start.name, "H") if step in linked else np.full(20, 5.0)
    since = start.stat().st_ctime + 1.5
    series = Series(f"{tmp_path}/out-*.h5", delete=False, ids="", since=since, arrays=["H"])
    refusal: Any = pytest.raises(quorra.BadInput)
    with contextlib.nullcontext() if 0 in linked else refusal:
        assert steps_now(series, "H", ended=True) == [5, 5]


def test_files_are_in_the_order_of_a_fortran_time_or_else_refused(tmp_path: Path) -> None:
    for step, time in enumerate(["5.0E-01", "2.0E+00", "1.0D+01"]):
        file_writer.with_meshio(f"{tmp_path}/t{time}.vtu", step)
    series = Series(f"{tmp_path}/*.vtu", delete=False, ids="", since=0)
    assert steps_now(series, "H", ended=True) == [0, 100, 200]
    file_writer.with_meshio(f"{tmp_path}/t_initial.vtu", 0)
    with pytest.raises(quorra.BadInput, match="differ in more than their numbers"):
        steps_now(Series(series.pattern, delete=False, ids="", since=0), "H", ended=True)


def test_growing_selafin_file_gives_each_frame_once_wherever_it_is_cut(tmp_path: Path) -> None:
    series = Series(f"{tmp_path}/T2DRES", delete=False, ids="", since=0)
    parts = file_writer.double_selafin_records()
    frame_ends = np.cumsum([len(part) for part in parts])[1:]
    seen: list[float] = []
    with open(tmp_path / "T2DRES", "wb", buffering=0) as file:
        for byte in b"".join(parts):
            file.write(bytes([byte]))
            seen += steps_now(series, "WATER DEPTH")
            assert len(seen) == np.sum(frame_ends < file.tell())
    assert seen + steps_now(series, "WATER DEPTH", ended=True) == [0, 100, 200]


def test_steady_field_on_a_place_of_its_own_takes_the_last_step(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    places = {"copy": {"cells": 20, "mesh": {"shape": [5, 4]}}}
    fields = {"depth": {}, "final": {"place": "copy", "steps": 1}}
    cluster = make_cluster(STUDY | {"places": places, "fields": fields}).up()
    sources = ["--field=final=out-*.vtk:H@last", VTU]
    run, done = feed(cluster, tmp_path, f"{WRITE} vtk; sleep 1; {WRITE} vtu", *sources, "--delete")
    assert done.returncode == 0, done.stderr
    np.testing.assert_array_equal(quorra.open(cluster.dir).final_max, file_writer.values(run, 2))

    misordered = "--field=depth=out-*.pvtu:H"
    script = f"{WRITE} vtk; sleep 1; {WRITE} pvtu"
    done = feed(cluster, tmp_path, script, "--field=final=out-*.vtk:H@0:1", misordered)[1]
    assert done.returncode == 2 and "was refused" in done.stderr, done.stderr


def test_solver_and_its_children_end_with_the_feed(cluster: Cluster, tmp_path: Path) -> None:
    command = [*cluster.command("feed", VTU), "--", "sh", "-c", "sleep 999 & echo begun; wait"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as running:
        assert running.stdout and running.stdout.readline() == b"begun\n"
        running.terminate()
        running.communicate(timeout=TIMEOUT_S)  # which needs all who have the pipe to have gone
    assert running.returncode == -signal.SIGTERM


def test_a_signal_that_comes_as_the_solver_starts_still_ends_its_children(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "sitecustomize.py").write_text(
        "import signal, subprocess\n"
        "start = subprocess.Popen.__init__\n"
        "def start_and_be_told_to_stop(self, *arguments, **options):\n"
        "    start(self, *arguments, stdout=subprocess.PIPE, **options)\n"
        "    self.stdout.readline()\n"
        "    signal.raise_signal(signal.SIGTERM)\n"
        "subprocess.Popen.__init__ = start_and_be_told_to_stop\n"
    )
    command = [*cluster.command("feed", VTU), "--", "sh", "-c", "sleep 200 & echo begun; wait"]
    hooked = cluster.environment | {"PYTHONPATH": str(tmp_path)}
    # This returns only when all who have the pipe have gone.
    done = subprocess.run(command, env=hooked, stderr=subprocess.PIPE, timeout=TIMEOUT_S)
    assert done.returncode == -signal.SIGTERM


def test_solver_may_be_silent_for_longer_than_the_step_timeout_before_its_first_output(
    make_cluster: MakeCluster,
) -> None:
    command = ["quorra", "feed", VTU, "--", "sh", "-c", f"sleep 12; {WRITE} vtu"]
    runs = {"count": 2, "max_attempts": 1, "step_timeout": 4, "command": command}
    cluster = make_cluster(STUDY | {"runs": runs})
    cluster.quorra("run", cluster.study_file)
    assert manifest_of(cluster) == [0, 1]


@pytest.mark.parametrize("early_steps", [1, 2])
def test_an_early_field_does_not_start_the_step_timeout(
    make_cluster: MakeCluster, early_steps: int
) -> None:
    script = f"(mkdir bed; cd bed; {WRITE} vtu); sleep 12; {WRITE} vtu"
    bed = f"--field=bed=bed/out-*.vtu:H@:{early_steps}"
    command = ["quorra", "feed", bed, VTU, "--", "sh", "-c", script]
    runs = {"count": 1, "max_attempts": 1, "step_timeout": 4, "command": command}
    fields = {"depth": {}, "bed": {"steps": early_steps}}
    cluster = make_cluster(STUDY | {"runs": runs, "fields": fields})
    cluster.quorra("run", cluster.study_file)
    sent = quorra.open(cluster.dir)["bed_max"].values.reshape(-1, 20)
    np.testing.assert_array_equal(sent, file_writer.ALL[:early_steps])


def test_a_solver_that_sticks_while_its_steps_are_held_is_ended(make_cluster: MakeCluster) -> None:
    late = "--field=level=levels.h5:H"
    command = ["quorra", "feed", VTU, late, "--", "sh", "-c", f"{WRITE} vtu; sleep 999"]
    runs = {"count": 1, "max_attempts": 1, "step_timeout": 4, "command": command}
    fields = {"depth": {"steps": 4}, "level": {"steps": 100}}
    done = make_cluster(STUDY | {"runs": runs, "fields": fields}).run(check=False)
    assert done.returncode != 0 and "no step was whole within 4 s" in done.stdout + done.stderr


def test_solver_that_hangs_before_its_first_output_is_ended(make_cluster: MakeCluster) -> None:
    command = ["quorra", "feed", VTU, "--", "sleep", "999"]
    runs = {"count": 1, "max_attempts": 1, "step_timeout": 4, "command": command}
    done = make_cluster(STUDY | {"runs": runs}).run(check=False)
    assert done.returncode != 0 and "no step was whole within 30 s" in done.stdout + done.stderr


def test_files_that_are_fed_afterwards_are_deleted_only_if_the_run_counts(
    cluster: Cluster, tmp_path: Path
) -> None:
    environment = os.environ | {"QUORRA_RUN": str(next(RUNS))}
    subprocess.run(f"{WRITE} vtu", shell=True, cwd=tmp_path, env=environment, check=True)
    for steps, code, left in ("@1:", 2, 3), ("", 0, 0):
        command = cluster.command("feed", VTU + steps, "--delete", "--outputs=*", "--own-files")
        assert subprocess.run(command, cwd=tmp_path, env=environment).returncode == code
        assert len(list(tmp_path.iterdir())) == left


def test_files_that_follow_some_without_centres_are_checked_against_the_mesh(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(STUDY | {"fields": {"depth": {}, "final": {"steps": 1}}}).up()
    sources = [
        "--field=depth=out.p01.hdf:Results/2D Flow Areas/Velocity[1]",
        "--field=final=out-*.pvtu:H@last",
    ]
    done = feed(cluster, tmp_path, f"{WRITE} hdf5; {WRITE} pvtu", *sources)[1]
    assert done.returncode == 2 and "out-*.pvtu, its mesh is not the study's" in done.stderr
