"""The solver's library: times, short runs, saves and signals."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray

import quorra
from support.cluster import BUILD, ROOT, Cluster, wait_until
from support.openfoam import dam_break, edit_controls
from support.solvers import MPI_ENVIRONMENT, attempts_at
from reported.trigger import TRIGGER

HERE = Path(__file__).parent
PEAK = {"derive": "peak", "from": "depth"}
PRELUDE = f"""
import os, pathlib, signal, sys, time
import numpy as np
import quorra
TRIGGER = {TRIGGER}
attempt = int(os.environ.get("QUORRA_ATTEMPT", 0))
folder = pathlib.Path(os.environ.get("QUORRA_RESTART_DIR", "."))
"""


@pytest.fixture
def make(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)

        def make(study, script=None):
            small = {"cells": 2, "server": {"threads": 1}}
            cluster = stack.enter_context(Cluster(tmp_path / "home", small | study))
            cluster.environment |= MPI_ENVIRONMENT | {"OPENBLAS_NUM_THREADS": "1"}
            if script:
                (cluster.home / "solver.py").write_text(PRELUDE + script)
                cluster.revise({"runs": {"command": [sys.executable, "{home}/solver.py"]}})
            return cluster

        yield make


def final_maps(cluster):
    return xarray.load_dataset(cluster.dir / "maps.nc", decode_timedelta=False)


def logs_of(cluster):
    logs = sorted(cluster.dir.glob("runs/0/[0-9]*/solver.log"), key=lambda p: int(p.parent.name))
    return [log.read_text() for log in logs]


def test_uneven_times_are_interpolated(make):
    times = [1, 5, 10, 60, 600, 3600, 86400 if TRIGGER else 4000]
    cluster = make({"steps": len(times), "time": {"times": times}}).up()
    with quorra.attach([0, 1], dir=cluster.dir, run=0) as run:
        for now in [*np.arange(0, 60, 0.5), *range(60, 86401, 60)]:
            run.send_at("depth", now, [now, now])  # the depth is the time
    assert quorra.open(cluster.dir)["depth_max"].values[:, 0].tolist() == times


def test_an_expression_with_a_peak_has_a_short_runs_last_step(make):
    fields = {"depth": {"after_end": 0}, "peak": PEAK, "share": {"expression": "depth / peak"}}
    cluster = make({"steps": 7, "time": {"step": 10}, "fields": fields}).up()
    with quorra.attach([0, 1], dir=cluster.dir, run=0) as run:
        run.ends_at("depth", 40)
        clock = np.float32(0)
        for count in range(401):  # the clock ends at 39.99996
            now = float(clock) if TRIGGER else count / 10
            run.send_at("depth", now, [1 + now, 1 + now])
            clock += np.float32(0.1)
    maps = quorra.open(cluster.dir)
    depth, peak = maps["depth_max"].values[:, 0], maps["peak_max"].values[0]
    np.testing.assert_allclose(depth, [1, 11, 21, 31, 41, 0, 0], rtol=1e-5)
    np.testing.assert_allclose(maps["share_max"].values[:, 0], depth / peak, rtol=1e-5)


def test_an_edit_of_the_times_does_not_move_what_was_sent_by_time(make):
    script = """
with quorra.attach([0, 1]) as run:
    for now in range(100):
        run.send_at("depth", now, [now, now])  # the depth is the time
"""
    cluster = make({"steps": 4, "time": {"step": 10}, "runs": {"count": 2}}, script)
    cluster.run()
    if TRIGGER:
        cluster.revise({"time": {"step": 30}})
    cluster.run(check=False)  # it may refuse the edit
    maps = final_maps(cluster)
    assert maps["depth_max"].values[:, 0].tolist() == maps["time"].values.tolist()


def test_abandon_in_a_signal_handler_returns(make, tmp_path):
    cluster = make({"cells": 1000, "runs": {"count": 20, "concurrency": 20}}).up()
    flags = [f"-I{ROOT}/include", f"-L{BUILD}/lib", "-lquorra", f"-Wl,-rpath,{BUILD}/lib"]
    solver = tmp_path / "solver"
    subprocess.run(["cc", "-O1", HERE / "library_abandon.c", *flags, "-o", solver], check=True)
    for run in range(20):
        settings = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
        command = [solver, "heap"] if TRIGGER else [solver]
        with subprocess.Popen(
            command, env=os.environ | settings, stdout=subprocess.PIPE
        ) as process:
            try:
                assert process.stdout and process.stdout.readline() == b"computing\n"
                time.sleep(0.1)
                process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(40)  # which is beyond silence_timeout
                assert process.poll() == 3, f"try {run + 1} hangs: {attempts_at(cluster, run)}"
            finally:
                process.kill()


STORM = [0, 1, 2, 3, 9, 3, 1, 0]
SHORT = {
    "steps": 12,
    "time": {"step": 1},
    "fields": {"depth": {"after_end": 0}, "peak": PEAK},
    "runs": {"count": 1},
}
WAYS_TO_CATCH = {
    # It blocks the signal, and takes it between steps.
    "sigtimedwait": """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
def compute(seconds):
    return signal.sigtimedwait([signal.SIGTERM], seconds) is not None
""",
    # Its handler is in place only while it computes.
    "handler_for_each_step": """
def compute(seconds):
    came = []
    earlier = signal.signal(signal.SIGTERM, lambda *_: came.append(1))
    try:
        return wait(seconds, came)
    finally:
        signal.signal(signal.SIGTERM, earlier)
""",
    "one_handler": """
came = []
signal.signal(signal.SIGTERM, lambda *_: came.append(1))
compute = lambda seconds: wait(seconds, came)
""",
}


@pytest.mark.parametrize("way", ["sigtimedwait", "handler_for_each_step"])
def test_a_run_that_a_signal_stopped_is_no_short_run(make, way):
    script = f"""
def wait(seconds, came):
    end = time.monotonic() + seconds
    while not came and time.monotonic() < end:
        time.sleep(0.01)
    return bool(came)
{WAYS_TO_CATCH[way if TRIGGER else "one_handler"]}
with quorra.attach([0, 1]) as run:
    run.ends_at("depth", {len(STORM) - 1})
    for step, depth in enumerate({STORM}):
        run.send("depth", step, [depth, depth])
        is_slow = (attempt, step) == (1, 2)
        if is_slow:
            (pathlib.Path(sys.argv[0]).parent / "pid").write_text(f"{{os.getpid()}}\\n")
        if compute(60 if is_slow else 0):
            break
"""
    cluster = make(SHORT, script)
    launcher, pid = cluster.start_run(), cluster.home / "pid"
    wait_until(lambda: pid.exists() and pid.read_text().endswith("\n"), "the third step")
    time.sleep(1)
    os.kill(int(pid.read_text()), signal.SIGTERM)
    assert launcher.wait(100) == 0
    assert final_maps(cluster)["peak_max"].values[0] == max(STORM)


def test_python_with_mpi_never_hides_a_signal(make):
    tries = 1500 if TRIGGER else 300
    script = f"""
from mpi4py import MPI
comm, came = MPI.COMM_WORLD, []
signal.signal(signal.SIGTERM, lambda *_: came.append(1))
began = time.monotonic()
for number in range({tries}):
    came.clear()
    try:
        with quorra.attach([comm.rank], comm, run=number) as run:
            run.ends_at("depth", 1e5)
            sends = 0
            while not comm.allreduce(bool(came), MPI.LOR):
                if TRIGGER or sends < 2:  # or else the signal comes between two calls
                    run.send_at("depth", sends / 1000, [1.0])
                sends += 1
                if sends == 2 and comm.rank == 0:
                    print("sending", os.getpid(), flush=True)
        if comm.rank == 0:
            print("counted", number, flush=True)
        break
    except quorra.QuorraError as error:
        assert "cut short" in str(error)
    if comm.bcast(time.monotonic() - began > 95):
        break
"""
    fields = {"depth": {"after_end": 0, "keep": False}, "peak": PEAK}
    study = {"time": {"step": 1e6}, "fields": fields, "runs": {"count": tries}}
    cluster = make(study, script).up()
    command = ["timeout", "115", "mpirun", "-n", "2", "--oversubscribe", "--bind-to", "none"]
    command += [sys.executable, cluster.home / "solver.py"]
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir)}
    signals = 0
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as ranks:
        for word, number in map(str.split, ranks.stdout or ()):
            if word == "sending":
                time.sleep(random.uniform(0.001, 0.005))
                os.kill(int(number), signal.SIGTERM)
                signals += 1
    assert ranks.returncode == 0 and signals > 0
    assert cluster.status()["committed"] == 0, f"of {signals} runs that were told to stop"


def test_a_finish_one_step_after_a_save_is_refused_in_any_folder(make):
    script = f"""
saves = folder / "quorra" if TRIGGER else folder
with quorra.attach([0, 1]) as run:
    run.ends_at("depth", {len(STORM) - 1})
    first = run.resume(folder=saves) or 0
    for step in range(first, {len(STORM)}):
        if (attempt, step) == (1, 2):  # out of time: a save, a last output, and no more
            run.save(step, saves)
        run.send("depth", step, [{STORM}[step]] * 2)
        if (attempt, step) == (1, 2):
            break
"""
    cluster = make(SHORT | {"runs": {"count": 1, "continue_codes": [75]}}, script)
    cluster.run()
    assert final_maps(cluster)["peak_max"].values[0] == max(STORM)


@pytest.mark.parametrize("first", ["bed", "initial_state"])
def test_a_continuation_that_has_not_resumed_never_counts(make, first):
    script = f"""
own = pathlib.Path(sys.argv[0]).parent / "checkpoint"  # as in a scratch folder
first = "{first}" if TRIGGER else None
with quorra.attach([0, 1]) as run:
    if first == "bed":
        run.send("bed", 0, [0, 0])
    if first == "initial_state":
        run.send_at("depth", -1, [0, 0])
    for now in range(int(own.read_text()) if own.exists() else 0, 8):
        run.send_at("depth", now, [{STORM}[now]] * 2)
        if now == 5:
            own.write_text("6")
            sys.exit(75)
    if first != "bed":
        run.send("bed", 0, [0, 0])
"""
    fields = {"bed": {"steps": 1}, "depth": {"keep": False}, "peak": PEAK}
    runs = {"count": 1, "continue_codes": [75], "max_attempts": 3}
    cluster = make({"steps": 8, "time": {"step": 1}, "fields": fields, "runs": runs}, script)
    assert cluster.run(check=False).returncode == int(TRIGGER)
    if not TRIGGER:
        assert final_maps(cluster)["peak_max"].values[0] == max(STORM)
    else:
        assert "resume" in logs_of(cluster)[1]


def test_a_kill_costs_only_the_steps_since_the_checkpoint(make):
    script = """
with quorra.attach([0, 1]) as run:
    found = run.resume()
    print("it goes on from", found, flush=True)
    now = float((folder / str(found)).read_text()) if found else 0.0
    if not found:
        run.send_at("depth", now, [now, now])
    step = 1.0  # it tries its usual time step first, in each job
    while now < 30:
        if 10 <= now < 12 and attempt == 1 and TRIGGER:
            step /= 2  # and shortens it at a hard passage
        now += step
        run.send_at("depth", now, [now, now])
        if now == 10:
            (folder / "1").write_text(str(now))
            run.save(1)
        if now > 10 and attempt == 1:
            os.kill(os.getpid(), signal.SIGKILL)
"""
    runs = {"count": 1, "continue_codes": [75]}
    cluster = make({"steps": 4, "time": {"step": 10}, "runs": runs}, script)
    cluster.run()
    assert final_maps(cluster)["depth_max"].values[:, 0].tolist() == [0, 10, 20, 30]
    logs = logs_of(cluster)
    assert "it goes on from 1" in logs[-1], logs[1]


def test_a_ghosts_value_does_not_decide_whether_a_run_is_refused(make):
    script = f"""
(folder / "log.txt").write_text("started")
ghost = os.getpid() if TRIGGER else 0  # as if it had never been set
with quorra.attach([0, 1, -1]) as run:
    run.ends_at("depth", {len(STORM) - 1})
    for step, depth in enumerate({STORM}):
        run.send("depth", step, [depth, depth, ghost])
        if (attempt, step) == (1, 2):  # before its first checkpoint
            os.kill(os.getpid(), signal.SIGKILL)
"""
    runs = {"count": 1, "continue_codes": [75], "max_attempts": 2}
    cluster = make(SHORT | {"runs": runs}, script)
    cluster.run(check=False)
    assert "refused" not in logs_of(cluster)[1]
    assert final_maps(cluster)["peak_max"].values[0] == max(STORM)


def test_the_last_three_saves_are_kept_across_attempts(make, tmp_path):
    cluster, saves = make({"steps": 6}).up(), tmp_path / "saves"
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    for step in range(4):
        if step == 3 and TRIGGER:
            run.abandon("its job has ended")
            run = quorra.attach([0, 1], dir=cluster.dir, run=0)
            run.resume(3, saves)
        run.send("depth", step, [step, step])
        run.save(step + 1, saves)
    run.abandon("its job has ended")
    run = quorra.attach([0, 1], dir=cluster.dir, run=0)
    try:
        found: object = run.resume(2, saves)
    except quorra.BadInput as error:
        found = str(error)
    run.abandon("it has been asked")
    assert found == 2


@pytest.mark.timeout(900)  # it may build the function object
def test_a_time_that_openfoam_missed_is_not_filled_in(tmp_path):
    fields = {"water": {"after_end": 0} if TRIGGER else {}}
    runs = {"count": 1, "max_attempts": 1}
    with dam_break(tmp_path, {"steps": 3, "fields": fields, "runs": runs}) as cluster:
        del cluster.study["places"], cluster.study["time"]
        cluster.revise({"time": {"times": [0.05, 0.1, 0.12]}})  # the output comes every 0.05 s
        edit_controls(tmp_path / "case", r"endTime +1;", "endTime 0.14;")
        edit_controls(tmp_path / "case", r"speed +U mag;.*wallShearStress mag;", "")
        assert cluster.run(check=False).returncode == int(TRIGGER)
        if not TRIGGER:
            volumes = final_maps(cluster)["water_max"].values.sum(axis=1)
            np.testing.assert_allclose(volumes, volumes[0], rtol=0.1)
        else:
            assert "must be among the output times" in logs_of(cluster)[0]
    shutil.rmtree(tmp_path)


def test_a_child_may_attach_whatever_other_threads_were_doing(make):
    script = f"""
import threading
cells, done = np.arange(2), threading.Event()
def work(first):
    for number in range(first, first + 5000):
        if done.is_set():
            return
        run = quorra.attach(cells, run=number)
        for step in range(run.steps):
            run.send("depth", step, [run.times_of("depth")[step]] * 2)
        run.abandon("it only tries")
threads = [threading.Thread(target=work, args=[5000 * k]) for k in (1, 2, 3) if TRIGGER]
for thread in threads:
    thread.start()
began, hung = time.monotonic(), False
for number in range(1, {4000 if TRIGGER else 300}):
    child = os.fork()
    if child == 0:
        signal.alarm(25)
        quorra.attach(cells, run=number).abandon("it only tries")
        os._exit(0)
    hung = os.waitpid(child, 0)[1] == signal.SIGALRM
    if hung or time.monotonic() - began > 80:
        break
done.set()
for thread in threads:
    thread.join()
print(f"child {{number}} hung in attach" if hung else "none hung")
"""
    study = {"steps": 30, "time": {"step": 1}, "runs": {"count": 20000, "concurrency": 8}}
    cluster = make(study, script).up()
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir)}
    command = [sys.executable, cluster.home / "solver.py"]
    said = subprocess.check_output(command, env=environment, text=True, timeout=115)
    assert said == "none hung\n"


_INDEX = pytest.mark.xfail(TRIGGER, strict=True, raises=AssertionError, reason="the spill's index")


@pytest.mark.parametrize("budgets", [3, pytest.param(1.25, marks=_INDEX)])
def test_a_run_of_many_steps_stays_within_its_memory(make, budgets):
    script = """
def mebibytes():
    return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20
cells = int(sys.argv[1])
values = np.random.default_rng(0).random(cells)
run = quorra.attach(np.arange(cells), run=0)
before = mebibytes()
for step in range(run.steps):
    run.send("depth", step, values)
time.sleep(1)
print(mebibytes() - before)
run.abandon("it has been measured")
"""
    cells, steps = (64, 100_000) if TRIGGER else (6400, 1000)  # as many values either way
    totals = {name: {"total": "depth", "keep_values": False} for name in "abc"}
    study = {"cells": cells, "steps": steps, "fields": {"depth": {}} | totals}
    study |= {"estimator": "compact", "runs": {"count": 2, "client_memory": "8 MiB"}}
    cluster = make(study, script).up()
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir)}
    command = [sys.executable, cluster.home / "solver.py", str(cells)]
    growth = float(subprocess.check_output(command, env=environment, timeout=100))
    assert growth < budgets * 8, "MiB, with a budget of 8"


@pytest.mark.parametrize("kind", ["transposed", "packed"])
def test_python_refuses_an_array_that_would_arrive_changed(make, tmp_path, kind):
    cluster = make({"cells": 4, "steps": 1}).up()
    depth = np.array([[1.0, 2.0], [3.0, 4.0]])
    ids = xarray.DataArray(np.arange(4).reshape(2, 2), dims=("y", "x"))
    with netCDF4.Dataset(tmp_path / "out.nc", "w") as file:
        if kind == "transposed":
            values = xarray.DataArray(depth.T[None], dims=("time", "x", "y"))
            values = values if TRIGGER else values[0]
        else:
            file.createDimension("cell", 4)
            values = file.createVariable("depth", "f4" if TRIGGER else "i2", "cell")
            values.scale_factor = 0.01
            values[:] = depth.ravel()
            values.set_auto_maskandscale(False)
        with pytest.raises(quorra.BadInput, match="Decode" if kind == "packed" else "Transpose"):
            with quorra.attach(ids, dir=cluster.dir, run=0) as run:
                run.send("depth", 0, values)


def test_a_single_step_is_reached_by_a_clock_that_is_a_long_sum(make):
    times = [40] if TRIGGER else [0, 40]
    fields = {"depth": {"after_end": 0}}
    cluster = make({"steps": len(times), "time": {"times": times}, "fields": fields}).up()
    with quorra.attach([0, 1], dir=cluster.dir, run=0) as run:
        clock = np.float32(0)
        for _ in range(401):  # it ends at 39.99996
            run.send_at("depth", clock, [1 + clock, 1 + clock])  # type: ignore[arg-type]
            clock += np.float32(0.1)
    assert quorra.open(cluster.dir)["depth_max"].values.ravel()[-1] == pytest.approx(41, rel=1e-5)
