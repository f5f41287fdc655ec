"""The library lets a solver exit, handle signals and run short of descriptors."""

import os
import signal
import subprocess
import sys
import textwrap

import pytest

from support.cluster import BUILD, ROOT, MakeCluster, wait_until
from support.given_values import ONE_RANK, counted_runs
from support.solver_processes import ending_of
from support.viewer import Viewer


def test_a_solver_may_exit_while_its_attempt_is_open(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"concurrency": 20}, "server": {"threads": 1}}).up()
    (cluster.home / "solver.cpp").write_text(
        """
        #include <cstdlib>
        #include <numeric>
        #include <quorra/quorra.hpp>
        #include <unistd.h>
        struct Output { ~Output() { usleep(200000); } } output;  // it takes a while to close
        quorra::Run* run;  // never destroyed, like a handle in C or Fortran
        int main(int count, char**) {
          std::vector<int64_t> ids(1000);
          std::iota(ids.begin(), ids.end(), 0);
          run = new quorra::Run(ids);
          run->send("depth", 0, std::vector<double>(1000, 1.0));
          if (count > 1) delete run;
          std::exit(7);  // it has diverged
        }
        """
    )
    flags = [f"-I{ROOT}/include", f"-L{BUILD}/lib", "-lquorra", f"-Wl,-rpath,{BUILD}/lib"]
    subprocess.run(["c++", "solver.cpp", *flags, "-o", "solver"], cwd=cluster.home, check=True)
    solver = ["prlimit", "--core=0", cluster.home / "solver"]
    controls = [ending_of(cluster, run, [*solver, "detach first"], 30) for run in range(5)]
    assert controls == [7] * 5, "the control"
    assert [ending_of(cluster, run, solver, 30) for run in range(5, 20)] == [7] * 15


def test_a_signal_handler_may_give_the_run_up_during_any_call(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(ONE_RANK).up()
    (cluster.home / "solver.c").write_text(
        """
        #include <quorra/quorra.h>
        #include <signal.h>
        #include <stdlib.h>
        #include <unistd.h>
        static quorra_run* run;
        static char action;
        static void detach(void) { quorra_detach(run); }
        static void stop(int number) {
          if (action == 'a') quorra_abandon(run, "out of time");
          if (action == 'd') detach();
          if (action == 'f' && quorra_finish(run) != QUORRA_OK) quorra_abandon(run, "out of time");
          if (action == 'e' && !atexit(detach)) exit(7);
        }
        int main(int count, char** words) {
          static int64_t ids[1000];
          static double values[1000];
          for (int cell = 0; cell < 1000; ++cell) ids[cell] = cell;
          if (quorra_attach(NULL, NULL, ids, 1000, &run)) return 1;
          kill(atoi(words[1]), SIGSTOP);  // so that finish has to wait
          for (int step = 0; step < 4; ++step) quorra_send_f64(run, "depth", step, values, 1000);
          action = words[2][0];
          signal(SIGALRM, stop);
          ualarm(300000, 0);
          return quorra_finish(run) == QUORRA_OK ? 2 : 7;
        }
        """
    )
    flags = [f"-I{ROOT}/include", f"-L{BUILD}/lib", "-lquorra", f"-Wl,-rpath,{BUILD}/lib"]
    subprocess.run(["cc", "solver.c", *flags, "-o", "solver"], cwd=cluster.home, check=True)
    rank = cluster.nodes("rank")[0]["pid"]
    for run, action in enumerate(["abandon", "detach", "finish", "exit"]):
        solver = ["prlimit", "--core=0", cluster.home / "solver", str(rank), action]
        try:
            assert ending_of(cluster, run, solver, 20) == 7, action
        finally:
            os.kill(rank, signal.SIGCONT)
        cluster.wait_until_healthy()


def python(source: str) -> list[str]:
    """The alarm ends a solver that nothing else has."""
    return [sys.executable, "-c", "import signal; signal.alarm(100)\n" + textwrap.dedent(source)]


def test_a_python_signal_handler_may_abandon_the_run(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(ONE_RANK).up()
    rank = cluster.nodes("rank")[0]["pid"]
    solver = """
        import os, resource, sys, threading, numpy, quorra
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        run = quorra.attach(numpy.arange(1000))
        def stop(*_):
            run.abandon("out of time") if sys.argv[2] == "abandon" else sys.exit(3)
        signal.signal(signal.SIGTERM, stop)
        os.kill(int(sys.argv[1]), signal.SIGSTOP)  # so that finish has to wait
        for step in range(4):
            run.send("depth", step, numpy.ones(1000))
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGTERM)).start()
        run.finish()
    """
    codes = []
    for run, action in enumerate(["exit", "abandon"]):
        try:
            codes.append(ending_of(cluster, run, [*python(solver), str(rank), action], 45))
        finally:
            os.kill(rank, signal.SIGCONT)
        cluster.wait_until_healthy()
    assert codes[0] == 3, "the control"
    assert codes[1] is not None and codes[1] >= 0, f"the solver ended with {codes[1]}"


TWO_RANKS = ["mpirun", "-n", "2", "--oversubscribe", "--bind-to", "none"]


def test_a_python_handler_of_any_signal_may_raise(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 2_000_000, "steps": 2, "estimator": "compact", **ONE_RANK})
    cluster.up()
    solver = """
        import os, sys, threading, numpy, quorra
        from mpi4py import MPI
        number, comm = getattr(signal, sys.argv[1]), MPI.COMM_WORLD
        signal.signal(number, lambda *_: sys.exit(3))
        ids = numpy.random.default_rng(0).permutation(2_000_000)[comm.rank :: 2]
        values, sending = ids * 1.0, threading.Event()
        kill = lambda: sending.wait() and os.kill(os.getpid(), number)
        threading.Thread(target=kill, daemon=True).start()
        with quorra.attach(ids, comm) as run:
            if comm.rank == 1:  # that thread gets its turn once this one is inside the library
                sys.setswitchinterval(5)
                sending.set()
            for step in range(2):
                run.send("depth", step, values)
    """
    command = [*TWO_RANKS, *python(solver)]
    assert ending_of(cluster, 0, [*command, "SIGTERM"], 60), "the control"
    assert ending_of(cluster, 1, [*command, "SIGXCPU"], 40) is not None, "the ranks are deadlocked"


def test_finish_returns_on_every_rank_after_mpi_finalize(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(ONE_RANK).up()
    solver = """
        import sys, numpy, quorra
        from mpi4py import MPI
        ids = numpy.arange(1000)[MPI.COMM_WORLD.rank :: 2]
        with quorra.attach(ids, MPI.COMM_WORLD) as run:
            for step in range(4):
                run.send("depth", step, ids * 1.0)
            if sys.argv[1] == "finalize":
                MPI.Finalize()  # as the last call of a wrapped Fortran solver does
    """
    command = [*TWO_RANKS, *python(solver)]
    assert ending_of(cluster, 0, [*command, "no"], 60) == 0, "the control"
    assert ending_of(cluster, 1, [*command, "finalize"], 25) is not None, "rank 1 spins in finish"


def test_finish_does_not_wait_in_silence_for_descriptors(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"server": {"ranks": 4, "threads": 1}}).up()
    solver = """
        import os, resource, sys, numpy, quorra
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
        files = [open(os.devnull) for _ in range(256 - int(sys.argv[1]) - 3)]
        with quorra.attach(numpy.arange(1000), patience=5) as run:
            for step in range(4):
                run.send("depth", step, numpy.ones(1000))
    """
    assert ending_of(cluster, 0, [*python(solver), "20"], 40) == 0, "the control"
    assert ending_of(cluster, 1, [*python(solver), "6"], 60) is not None, "it is still in finish"


def test_an_attempt_that_a_handler_abandons_during_finish_is_ended(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(ONE_RANK).up()
    rank = cluster.nodes("rank")[0]["pid"]
    solver = """
        import os, sys, numpy, quorra
        run = quorra.attach(numpy.arange(1000))
        os.kill(int(sys.argv[1]), signal.SIGSTOP)  # so that finish has to wait
        for step in range(4):
            run.send("depth", step, numpy.ones(1000))
        def stop(*_):
            os.system(f"(sleep 1; kill -CONT {sys.argv[1]}) &")
            run.abandon("out of time")
        signal.signal(signal.SIGALRM, stop)
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        try:
            run.finish()
        except quorra.OutcomeUnknown:
            sys.exit(7)
    """
    try:
        assert ending_of(cluster, 0, [*python(solver), str(rank)], 45) == 7
    finally:
        os.kill(rank, signal.SIGCONT)
    wait_until(lambda: not Viewer(cluster).json("/v1/attempts")["open"], "the attempt to end", 10)
    assert counted_runs(cluster) == []


@pytest.mark.parametrize("call", ["send", "finish"])
def test_a_handler_on_a_later_rank_ends_the_attempt_for_all(
    make_cluster: MakeCluster, call: str
) -> None:
    cluster = make_cluster(ONE_RANK).up()
    rank = cluster.nodes("rank")[0]["pid"]
    solver = """
        import os, sys, time, numpy, quorra
        from mpi4py import MPI
        me = MPI.COMM_WORLD.rank
        ids = numpy.arange(me, 1000, 2)
        run = quorra.attach(ids, MPI.COMM_WORLD)
        if me == 0 and sys.argv[2] == "send":
            time.sleep(1)
        elif me == 0:
            os.kill(int(sys.argv[1]), signal.SIGSTOP)  # so that finish has to wait
            os.system(f"(sleep 2.5; kill -CONT {sys.argv[1]}) &")
        else:
            signal.signal(signal.SIGALRM, lambda *_: run.abandon("out of time"))
            signal.setitimer(signal.ITIMER_REAL, 0.4)
        try:
            for step in range(4):
                run.send("depth", step, ids * 1.0)
            run.finish()
        except quorra.QuorraError:
            MPI.Finalize()
            sys.exit(7)
    """
    try:
        assert ending_of(cluster, 0, [*TWO_RANKS, *python(solver), str(rank), call], 45) == 7
    finally:
        os.kill(rank, signal.SIGCONT)
    wait_until(lambda: not Viewer(cluster).json("/v1/attempts")["open"], "the attempt to end", 10)
    assert counted_runs(cluster) == []


@pytest.mark.parametrize(
    "setup",
    [
        "import faulthandler; faulthandler.register(number := signal.SIGINT)",  # a handler in C
        "signal.signal(number := signal.SIGUSR1, print); signal.siginterrupt(number, False)",
    ],
    ids=["handler", "restart"],
)
def test_python_leaves_signals_as_they_were(make_cluster: MakeCluster, setup: str) -> None:
    solver = """
        import ctypes, sys, numpy, quorra
        def action():  # its handler and flags
            found = ctypes.create_string_buffer(152)
            ctypes.CDLL(None).sigaction(number, None, found)
            return found.raw[:8], found.raw[136:140]
        exec(sys.argv[1])
        before = action()
        with quorra.attach(numpy.arange(1000)) as run:
            for step in range(4):
                run.send("depth", step, numpy.zeros(1000))
        sys.exit(action() != before)
    """
    assert ending_of(make_cluster(ONE_RANK).up(), 0, [*python(solver), setup], 45) == 0


@pytest.mark.parametrize("cells", [1000, 2_000_000], ids=["finish", "unbuffered send"])
def test_an_exception_on_a_later_rank_ends_any_wait(make_cluster: MakeCluster, cells: int) -> None:
    cluster = make_cluster(ONE_RANK | {"cells": cells, "steps": 8}).up()
    cluster.environment |= {"QUORRA_MEMORY_MB": "8", "QUORRA_SPILL_DIR": "/dev/null"}
    rank = cluster.nodes("rank")[0]["pid"]
    solver = """
        import os, sys, numpy, quorra
        from mpi4py import MPI
        me = MPI.COMM_WORLD.rank
        ids = numpy.arange(me, int(sys.argv[2]), 2)
        run = quorra.attach(ids, MPI.COMM_WORLD)
        if me == 0:
            os.kill(int(sys.argv[1]), signal.SIGSTOP)
        else:
            signal.signal(signal.SIGUSR1, signal.default_int_handler)
            os.system(f"(sleep 2; kill -USR1 {os.getpid()}) &")
        try:
            with run:
                for step in range(run.steps):
                    run.send("depth", step, ids * 1.0)
        except (KeyboardInterrupt, quorra.QuorraError):
            MPI.Finalize()
            sys.exit(7)
    """
    try:
        assert ending_of(cluster, 0, [*TWO_RANKS, *python(solver), str(rank), str(cells)], 45) == 7
    finally:
        os.kill(rank, signal.SIGCONT)
