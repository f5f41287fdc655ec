"""`quorra replay` runs one run again by itself, and the study never hears of it."""

import sys
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import csv, give_solver
from support.viewer import Viewer

SOLVER = """
import pathlib, sys
import numpy, quorra

scale = float(pathlib.Path("case.txt").read_text()) * float(pathlib.Path("bed.txt").read_text())
depth = numpy.arange(1000, dtype="f4") * numpy.float32(scale + float(sys.argv[1]))
with quorra.attach(numpy.arange(1000), **{where!r}) as run:
    for step in range(4):
        run.send("depth", step, depth + step)
numpy.save("depth.npy", depth)
"""


def small_study(make_cluster: MakeCluster, script: str, *command: str, **runs: Any) -> Cluster:
    study = {
        "parameters": {"inflow": {"distribution": "uniform", "min": 1, "max": 9}},
        "fields": {"depth": {"keep_values": True}},
        "runs": {"count": 2, "command": [*command], **runs},
    }
    cluster = make_cluster(study)
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    (cluster.home / "solver.py").write_text(script)
    return cluster


def templated_study(make_cluster: MakeCluster, **where: str) -> Cluster:
    files = {"templates": ["case.txt"], "links": ["bed.txt"]}
    script = SOLVER.format(where=where)
    cluster = small_study(make_cluster, script, sys.executable, "solver.py", "{run}", **files)
    (cluster.home / "case.txt").write_text("{inflow}")
    (cluster.home / "bed.txt").write_text("2")
    return cluster


def files_in(folder: Path) -> dict[Path, int]:
    return {file: file.stat().st_mtime_ns for file in folder.rglob("*") if file.is_file()}


def test_a_replay_has_the_runs_own_files_and_parameters(
    make_cluster: MakeCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    cluster, into = templated_study(make_cluster), tmp_path_factory.mktemp("replays")
    cluster.run()
    counted = quorra.open(cluster.dir).load()
    before = files_in(cluster.home)
    said = cluster.quorra("replay", "1", "--into", into / "one").stdout
    assert "its run was complete" in said and "inflow=" in said
    assert_array_equal(np.load(into / "one/depth.npy"), counted.depth_values.sel(run=1, step=0))
    assert float((into / "one/case.txt").read_text()) == counted.parameter_inflow.sel(run=1)
    assert files_in(cluster.home) == before

    def refusal(run: str, folder: str) -> str:
        result = cluster.quorra("replay", run, "--into", into / folder, check=False)
        assert result.returncode == 2
        return result.stderr

    assert "is not an empty folder" in refusal("1", "one")
    assert "has no run 2" in refusal("2", "two")
    (cluster.home / "bed.txt").write_text("nan")
    assert "bed.txt was changed" in refusal("0", "two") and not (into / "two").exists()
    failed = cluster.quorra("replay", "0", "--into", into / "two", "--as-edited", check=False)
    assert failed.returncode == 1 and "before its run was complete" in failed.stdout
    assert "Values must be finite" in (into / "two/solver.log").read_text()


def test_a_replay_has_the_measures_of_the_mesh_that_expressions_use(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster)
    fields = {"depth": {}, "volume": {"total": "cell_area * depth * (cell_x > 5)"}}
    cluster.revise({"mesh": {"shape": [50, 20]}, "fields": fields})
    said = cluster.up().quorra("replay", "0", "--into", cluster.home / "again").stdout
    assert "its run was complete" in said


def test_a_replay_leaves_nothing_among_the_inputs(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster)
    (cluster.home / "rain").mkdir()
    cluster.revise({"runs": {"links": ["bed.txt", "rain/"]}})
    cluster.up().down()
    refused = cluster.quorra("replay", "0", "--into", cluster.home / "rain/again", check=False)
    assert "is an input of every run" in refused.stderr
    assert not any((cluster.home / "rain").iterdir())
    cluster.quorra("replay", "0", "--into", cluster.home / "rain-again")
    assert [one.name for one in (cluster.home / "rain-again").glob(".*")] == [".replay"]


def test_a_running_study_hears_nothing_even_from_a_solver_that_names_it(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster)
    (cluster.home / "solver.py").write_text(SOLVER.format(where={"dir": str(cluster.dir)}))
    cluster.up().quorra("replay", "0", "--into", cluster.home / "again")
    assert (cluster.home / "again/depth.npy").exists()
    assert [run["attempts"] for run in Viewer(cluster).json("/v1/runs")["runs"]] == [[], []]


def test_a_solver_in_c_is_replayed(make_cluster: MakeCluster) -> None:
    study = {"fields": {"depth": {"absolute_error": 0.01}}, "design": {"table": "runs.csv"}}
    cluster = make_cluster(study | {"runs": {"count": 2}})
    (cluster.home / "runs.csv").write_text(csv({"inflow": [1, 2]}))
    give_solver(cluster, np.ones((2, 4, 1000)))
    said = cluster.up().quorra("replay", "1", "--into", cluster.home / "again").stdout
    assert "its run was complete" in said and cluster.status()["committed"] == 0


CONTINUED = """
import os, pathlib, sys
import numpy, quorra
from mpi4py import MPI

comm = MPI.COMM_WORLD
ids = numpy.arange(comm.rank, 1000, comm.size)
with quorra.attach(ids, comm) as run:
    first = run.resume() or 0
    for step in first, first + 1:
        run.send("depth", step, ids + step)
    if first == 0:
        run.save(2)
        comm.barrier()
        os._exit(75)
pathlib.Path(f"resumed-at-{first}").touch()
"""


def test_a_run_of_several_ranks_and_jobs_is_replayed(make_cluster: MakeCluster) -> None:
    mpirun = "mpirun", "-n", "2", "--oversubscribe", "--bind-to", "none"
    command = *mpirun, sys.executable, "solver.py"
    cluster = small_study(make_cluster, CONTINUED, *command, continue_codes=[75])
    cluster.environment |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    cluster.up().down()
    said = cluster.quorra("replay", "0", "--into", cluster.home / "again").stdout
    assert "goes on in another job" in said and (cluster.home / "again/resumed-at-2").exists()


WRITER = """
import sys, h5py, numpy
for step in range(4):
    with h5py.File(f"out-{step}.h5", "w") as file:
        file["H"] = numpy.full(1000, float(sys.argv[1]) + step, "f4")
"""


@pytest.mark.parametrize("names_study", [False, True])
def test_a_feed_is_replayed_and_keeps_its_files(
    make_cluster: MakeCluster, names_study: bool
) -> None:
    feed = "quorra", "feed", "--delete", "--field", "depth=out-*.h5:H", "--"
    cluster = small_study(make_cluster, WRITER, *feed, sys.executable, "solver.py", "{inflow}")
    cluster.environment["QUORRA_PYTHON"] = sys.executable
    if names_study:
        named = [*feed[:2], "--dir", str(cluster.dir), *cluster.study["runs"]["command"][2:]]
        cluster.revise({"runs": {"command": named}})
    cluster.run()
    cluster.quorra("replay", "1", "--into", cluster.home / "again")
    written = [h5py.File(cluster.home / f"again/out-{step}.h5")["H"][:] for step in range(4)]
    assert_array_equal(written, quorra.open(cluster.dir).depth_values.sel(run=1))


def test_a_place_that_the_solver_computes_is_given_to_it(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster)
    rain = cluster.home.parent / "rain_2050"
    rain.mkdir()
    (rain / "total.txt").write_text("7")
    look = "found = pathlib.Path('..', 'rain_%d' % 2050, 'total.txt').read_text()"
    script = f"import pathlib\n{look}\npathlib.Path('rain').write_text(found)"
    (cluster.home / "solver.py").write_text(script + SOLVER.format(where={}))
    cluster.up().down()
    cluster.quorra("replay", "0", "--into", cluster.home / "again")
    assert (cluster.home / "again/rain").read_text() == "7"


def test_a_packed_run_is_replayed_in_an_allocation(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster)
    cluster.revise(
        {"runs": {"scheduler": "packed", "packed": {"launch": ["env", "RANKS={ranks}"]}}}
    )
    cluster.up().down()
    replay = "replay", "0", "--into", str(cluster.home / "again")
    assert "QUORRA_NODEFILE" in cluster.quorra(*replay, check=False).stderr
    (cluster.home.parent / "nodes").write_text("a 2\n")
    cluster.environment["QUORRA_NODEFILE"] = str(cluster.home.parent / "nodes")
    cluster.quorra(*replay)
    assert (cluster.home / "again/depth.npy").exists()


def test_a_replay_keeps_its_own_copies_of_what_it_was_given_and_nothing_else(
    make_cluster: MakeCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    cluster, into = templated_study(make_cluster), tmp_path_factory.mktemp("replays") / "one"
    for folder in "results", "trial":
        (cluster.home / folder).mkdir()
    for name in "overtopping.csv", "trial/valley.sww":
        (cluster.home / name).write_text("of an old trial")
    cluster.revise({"runs": {"links": ["bed.txt", "results"]}})
    cluster.up().quorra("invite", cluster.home / "host-2.invitation")
    cluster.quorra("replay", "0", "--into", into)
    kept = {one.name for one in into.iterdir()} - {".replay", "study.toml"}
    assert kept == {"bed.txt", "case.txt", "depth.npy", "results", "solver.log", "solver.py"}
    for text in cluster.secret, "of an old trial":
        assert not any(text.encode() in file.read_bytes() for file in files_in(into))
    (into / "bed.txt").write_text("3")
    assert (cluster.home / "bed.txt").read_text() == "2"


def test_a_replay_may_ask_for_its_parameters_and_give_its_footprints_centres(
    make_cluster: MakeCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    script = """
import quorra
with quorra.attach([3], centres=[[3.5, 0.5]]) as run:
    for step in range(4):
        run.send("depth", step, [run.parameters["inflow"]])
print(run.parameters)
"""
    cluster = small_study(make_cluster, script, sys.executable, "solver.py")
    cluster.revise({"mesh": {"shape": [1000, 1]}, "fields": {"depth": {"outside": 0}}})
    cluster.run()
    into = tmp_path_factory.mktemp("replays") / "again"
    cluster.quorra("replay", 1, "--into", into)
    inflow = quorra.open(cluster.dir).parameter_inflow.sel(run=1).item()
    assert str({"inflow": inflow}) in (into / "solver.log").read_text()


def test_neither_a_replay_nor_a_failed_attempt_leads_to_the_users_repository(
    make_cluster: MakeCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    script = "import os\nprint(os.path.exists('.git/HEAD'))\nraise SystemExit(1)"
    cluster = small_study(make_cluster, script, sys.executable, "solver.py", max_attempts=1)
    (cluster.home / ".git").mkdir()
    (cluster.home / ".git/HEAD").write_text("ref: refs/heads/main\n")
    cluster.run(check=False)
    into = tmp_path_factory.mktemp("replays") / "one"
    cluster.quorra("replay", "0", "--into", into, check=False)
    for folder in cluster.dir / "runs/0/1", into:
        assert "True" in (folder / "solver.log").read_text()
        assert not (folder / ".git/HEAD").exists()
    assert (cluster.home / ".git/HEAD").exists()
