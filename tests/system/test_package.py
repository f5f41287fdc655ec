"""The installed package, used as a solver's developer would use it."""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from support.cluster import BUILD, ROOT, Argument, MakeCluster
from support.solvers import assert_maps_hold_exactly, attempts_at, mpirun

EXAMPLES = ROOT / "examples" / "solvers"
LIBRARY = BUILD / "lib" / "libquorra.so"


def output_of(*command: Argument, **options: Any) -> str:
    return subprocess.check_output(list(map(str, command)), text=True, **options)


LINKED = output_of("objdump", "--private-headers", LIBRARY)


def flood(run: int, _field: str, step: int) -> Any:
    return (100.5 + run) * (step + 1) / (np.arange(1000) + 100)


def test_examples_build_against_the_package_and_run_under_mpi(
    make_cluster: MakeCluster, tmp_path: Path
):
    output_of("cmake", "--install", BUILD, "--prefix", tmp_path / "elsewhere")
    prefix = (tmp_path / "elsewhere").rename(tmp_path / "prefix")
    built = tmp_path / "built"
    output_of("cmake", "-S", EXAMPLES, "-B", built, f"-DCMAKE_PREFIX_PATH={prefix}")
    output_of("cmake", "--build", built, "--parallel", 3)
    search = os.environ | {"PKG_CONFIG_PATH": str(next(prefix.rglob("quorra.pc")).parent)}
    flags = output_of("pkg-config", "--cflags", "--libs", "quorra", env=search).split()
    strict = "-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror"
    output_of("mpicc", *strict, EXAMPLES / "solver.c", *flags, "-o", built / "by_hand")

    cluster = make_cluster({"mesh": {"shape": [1000]}}).up()
    programs = ["solver_c", "solver_cpp", "solver_fortran", "by_hand"]
    solvers = [[str(built / program)] for program in programs]
    solvers.append([sys.executable, str(EXAMPLES / "solver.py")])
    installed = str(prefix / "lib" / "python3" / "dist-packages")
    for run, solver in enumerate(solvers):
        mpirun(cluster, 3, *solver, str(100.5 + run), QUORRA_RUN=str(run), PYTHONPATH=installed)
    assert_maps_hold_exactly(cluster, range(len(solvers)), flood)

    other = make_cluster({"mesh": {"shape": [1000], "spacing": [2]}}).up()
    for run, solver in enumerate(solvers):
        with pytest.raises(subprocess.CalledProcessError):
            mpirun(other, 2, *solver, QUORRA_RUN=str(run), PYTHONPATH=installed)
        assert "its mesh is not the study's" in attempts_at(other, run)[0]["reason"]


def test_library_exports_only_its_own_symbols():
    exported = output_of("nm", "--dynamic", "--defined-only", "--just-symbols", LIBRARY).split()
    assert exported and all(name.lower().startswith("quorra_") for name in exported)


@pytest.mark.skipif("libasan" in LINKED or "libtsan" in LINKED, reason="a sanitized build")
def test_library_needs_only_the_c_library_of_rhel_9():
    needed = set(re.findall(r"NEEDED +(\S+)", LINKED))
    assert {name for name in needed if not name.startswith("ld-")} <= {"libc.so.6", "libm.so.6"}
    assert max(int(minor) for minor in re.findall(r"GLIBC_2\.(\d+)", LINKED)) <= 34


@pytest.mark.parametrize("unwanted", ["exit", "_exit", "signal", "sigaction", "MPI_Comm_rank"])
def test_library_leaves_the_process_to_the_solver(unwanted: str):
    imported = output_of("nm", "--dynamic", "--undefined-only", "--just-symbols", LIBRARY).split()
    assert unwanted not in {name.split("@")[0] for name in imported}


CHANGED_SIGNALS = """
import ctypes, signal, sys, numpy, quorra
def action(number):  # its handler, mask and flags
    struct = ctypes.create_string_buffer(256)
    ctypes.CDLL(None).sigaction(number, None, struct)
    return struct.raw[:16] + struct.raw[136:140]
signal.signal(signal.SIGINT, signal.SIG_DFL)
signal.signal(signal.SIGHUP, signal.SIG_IGN)
signal.signal(signal.SIGUSR1, lambda *_: print("handled"))
before, changed = {number: action(number) for number in signal.valid_signals()}, set()
def look():
    changed.update(number for number in before if action(number) != before[number])
with quorra.attach(numpy.arange(1000), dir=sys.argv[1], run=0) as run:
    for step in range(run.steps):
        look()
        run.send("depth", step, numpy.zeros(1000))
    look()
look()
signal.raise_signal(signal.SIGUSR1)
print(*(signal.Signals(number).name for number in changed))
"""


@pytest.mark.parametrize("field", [{}, {"after_end": 0}])
def test_library_touches_no_signal(make_cluster: MakeCluster, field: dict[str, Any]) -> None:
    cluster = make_cluster({"fields": {"depth": field}}).up()
    said = output_of(sys.executable, "-c", CHANGED_SIGNALS, cluster.dir, env=cluster.environment)
    assert said.split() == ["handled"]
