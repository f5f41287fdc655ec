"""`attach` fails on every rank of a solver that is short of memory."""

import subprocess
from pathlib import Path

from reported import model_rig
from reported.trigger import TRIGGER
from support.cluster import BUILD, ROOT
from support.solvers import MPI_ENVIRONMENT

make = model_rig.make


def attach_with_room(study, ranks, rooms):
    """The exit code and output for each number of kilobytes that the last rank has to spare."""
    lib, program = BUILD / "lib", study.home / "solver"
    subprocess.run(
        [
            "mpicc",
            Path(__file__).with_name("short_of_memory.c"),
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


def test_attach_does_not_abort_a_solver_that_is_short_of_memory(make):
    study = make(runs={"count": 20}).up()
    for code, said in attach_with_room(study, 1, range(9000, 33_000, 4000)):
        assert code == 0 and "rank 0 returned" in said, said[:200]
