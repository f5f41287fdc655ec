"""Times a Melissa 0.7.0 that the user has built, on the same values and at the same pace.

Its sockets have fixed ports and no authentication, so this module runs as a program of its own,
in a network namespace. docs/evidence/melissa.md explains the settings.
"""

import contextlib
import ctypes
import json
import multiprocessing
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import psutil
import zmq

from harness.answers import rank_errors
from harness.meter import usage_of
from harness.timetable import STRETCH, Timetable, steps_of
from harness.workload import Figures, Workload, WrongAnswer
from support.cluster import wait_until
from support.reference import PERCENTILES
from support.synthetic import Array

_ALLOCATOR = "mmap_threshold=33554432 trim_threshold=17179869184 top_pad=67108864 hugetlb=1"
_IDLE_S = 5


@dataclass(frozen=True)
class _Trial:
    prefix: Path
    home: Path
    workload: Workload
    runs: int


def time_melissa(prefix: str, workload: Workload, window: int) -> Figures:
    shared = {name: getattr(workload, name) for name in Workload.__dataclass_fields__}
    order = json.dumps([os.path.abspath(prefix), shared, window])
    isolated = ["unshare", "--map-root-user", "--net", "--uts", "--pid", "--kill-child"]
    command = [*isolated, "--mount-proc", sys.executable, "-m", "harness.melissa", order]
    figures = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[1]))
    if "error" in figures:
        raise WrongAnswer(f"Melissa: {figures['error']}")
    return figures


def _act_as_launcher(finished: set[bytes]) -> None:
    """Answers as much as the server insists on, and notes the runs that it reports finished."""
    context = zmq.Context()
    news, questions = context.socket(zmq.PULL), context.socket(zmq.REP)
    news.bind("tcp://127.0.0.1:5555")
    questions.bind("tcp://127.0.0.1:5554")
    while True:
        for link in zmq.select([news, questions], [], [])[0]:
            message = link.recv()
            if message.startswith(b"options"):
                link.send(struct.pack("=i", 9))
            elif message.startswith(b"simu_info"):
                link.send(struct.pack("=ii2sd", 1, int(message.split()[1]), b"0", 0))
            elif len(message) >= 12 and struct.unpack_from("=iii", message)[::2] == (5, 2):
                finished.add(message[4:8])


@contextlib.contextmanager
def _server(trial: _Trial) -> Iterator[psutil.Process]:
    workload, cores = trial.workload, sorted(os.sched_getaffinity(0))
    options = ["-p", 1, "-s", trial.runs, "-t", workload.steps, "-f", "depth", "-c", 100_000]
    moments = ":mean:variance:skewness:kurtosis" if workload.moments else ""
    options += ["-n", "127.0.0.1", "-o", "quantile" + moments]
    options += ["-q", ":".join(str(percentile / 100) for percentile in PERCENTILES)]
    ranks: list[object] = []
    for _ in range(workload.ranks):
        # A rank's two threads share one core, so that a message is still in its cache when used.
        pin = ["taskset", "-c", cores.pop()] if workload.pin and len(cores) > 1 else []
        ranks += [":", "-n", 1, *pin, trial.prefix / "bin/melissa-server", *options]
    mpirun = psutil.Popen(
        "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader".split()
        + [str(word) for word in ranks[1:]],
        cwd=trial.home,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        env={
            **os.environ,
            "LD_LIBRARY_PATH": str(trial.prefix / "lib"),
            "TMPDIR": str(trial.home),
            "GLIBC_TUNABLES": ":".join(f"glibc.malloc.{each}" for each in _ALLOCATOR.split()),
        },
    )
    os.sched_setaffinity(0, cores)
    try:
        yield mpirun
    finally:
        mpirun.terminate()
        mpirun.wait()


def _solve(trial: _Trial, run: int, cue: Any) -> None:
    """Melissa's library holds one run, so each has a process."""
    os.environ.update(
        MELISSA_SIMU_ID=str(run),
        MELISSA_SERVER_NODE_NAME="127.0.0.1",
        OMPI_MCA_ess_singleton_isolated="1",
        OMPI_MCA_btl="self",
        OMPI_MCA_pml="ob1",
        TMPDIR=tempfile.mkdtemp(dir=trial.home),
    )
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    library = ctypes.CDLL(str(trial.prefix / "lib/libmelissa.so"), ctypes.RTLD_GLOBAL)
    library.MPI_Init(None, None)
    library.melissa_init(b"depth", trial.workload.cells, library.ompi_mpi_comm_world)
    for values in steps_of(trial.workload.ensemble, run, cue):
        library.melissa_send(b"depth", values.ctypes)
    library.melissa_finalize()
    library.MPI_Finalize()


def _estimates(trial: _Trial, step: int) -> Array:
    """[percentile, cell], from the state that each rank saves before its far slower text files."""
    wait_until(lambda: any(trial.home.glob("results.*")), "Melissa's results")
    steps, parts = trial.workload.steps, []
    for rank in range(trial.workload.ranks):
        saved = trial.home / f"depth{rank}_0.data"
        cells = np.fromfile(saved, "i4", 1)[0]
        entry = np.dtype([("map", "f8", cells), ("runs", "i4"), ("order", "f8")])
        trailer = 4 + 4 * trial.runs * -(-steps // 32)
        offset = saved.stat().st_size - trailer - entry.itemsize * steps * len(PERCENTILES)
        state = np.memmap(saved, entry, "r", offset, (steps, len(PERCENTILES)))
        if (state["runs"] != trial.runs).any():
            raise WrongAnswer(f"rank {rank} has not counted each of {trial.runs} runs once")
        parts.append(state["map"][step])
    return np.hstack(parts)


def _check_moments(trial: _Trial) -> None:
    """The first rank's, at the first step. Its state begins with the means of four powers."""
    saved = trial.home / "depth0_0.data"
    cells, order = np.fromfile(saved, "i4", 2)
    powers = np.memmap(saved, "f8", "r", 8, (4, cells))[:, :100]
    values = trial.workload.ensemble.values(range(trial.runs), np.arange(100), 0)
    if order != 4 or not np.allclose(powers, [np.mean(values**k, axis=0) for k in (1, 2, 3, 4)]):
        raise WrongAnswer("its moments are not those of the runs")


def _check(trial: _Trial) -> Figures:
    """Melissa states no error, so its estimates need only follow the exact ones across cells."""
    step = trial.workload.steps // 2
    cells = np.linspace(0, trial.workload.cells - 1, 2000).astype(int)
    estimates = _estimates(trial, step)[:, cells]
    values = trial.workload.ensemble.values(range(trial.runs), cells, step)
    likeness = np.corrcoef(np.percentile(values, PERCENTILES, axis=0).ravel(), estimates.ravel())
    if not likeness[0, 1] > 0.8:
        raise WrongAnswer(f"its correlation with the exact percentiles is {likeness[0, 1]:.2f}")
    if trial.workload.moments:
        _check_moments(trial)
    errors = rank_errors(values, estimates)
    return {"rank_error_worst": float(errors.max()), "rank_error_mean": float(errors.mean())}


def _measure(trial: _Trial, window: int) -> Figures:
    workload = trial.workload
    finished: set[bytes] = set()
    threading.Thread(target=_act_as_launcher, args=[finished], daemon=True).start()
    processes = multiprocessing.get_context("forkserver")

    def start(run: int) -> Any:
        cue = processes.Semaphore(0)
        processes.Process(target=_solve, args=[trial, run, cue], daemon=True).start()
        return cue

    timetable = Timetable(
        trial.runs, workload.steps, workload.concurrency, workload.seed, start, finished.__len__
    )
    with _server(trial) as mpirun:

        def cpu_s() -> float:
            return sum(usage_of(each).cpu_s for each in [mpirun, *mpirun.children(True)])

        def cores_over(seconds: float) -> float:
            before = cpu_s()
            time.sleep(seconds)
            return (cpu_s() - before) / seconds

        # Melissa's work on a step is the same whenever it comes, so one window stands for all.
        timetable.hurry_to(STRETCH)
        wait_until(lambda: cores_over(1) < 0.05, "Melissa to take in what is queued", 600)
        idle_cores = cores_over(_IDLE_S)
        timetable.resume_at(STRETCH)
        timetable.pace_to(2 * STRETCH)
        before, steps_before = cpu_s(), timetable.steps_cued
        timetable.pace_to(2 * STRETCH + window)
        used, steps = cpu_s() - before, timetable.steps_cued - steps_before
        if len(finished) < 2 * STRETCH + window - 1:
            raise WrongAnswer(f"it fell {2 * STRETCH + window - len(finished)} runs behind")
        peak_bytes = max(usage_of(rank).peak_bytes for rank in mpirun.children())
        timetable.hurry_to(trial.runs)
        return {
            "values_per_server_cpu_s": steps * workload.cells / used,
            "idle_cores": idle_cores,
            "rank_peak_bytes": peak_bytes,
            **_check(trial),
        }


def _main(prefix: str, shared: Figures, window: int) -> Figures:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    socket.sethostname("localhost")
    workload = Workload(**shared)
    # Enough that runs are still beginning at the usual rate when the window closes.
    runs = 2 * STRETCH + window + 3 * workload.concurrency // (2 * STRETCH) * STRETCH
    with tempfile.TemporaryDirectory(prefix="bench-", dir=workload.scratch) as home:
        try:
            return _measure(_Trial(Path(prefix), Path(home), workload, runs), window)
        except WrongAnswer as wrong:
            return {"error": str(wrong)}


if __name__ == "__main__":
    print(json.dumps(_main(*json.loads(sys.argv[1]))))
