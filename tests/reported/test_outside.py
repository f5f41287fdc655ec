"""Where Quorra meets the things that it uses: Slurm, etcd, NetCDF and file systems."""

import os
import random
import re
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import BUILD, QUORRA, ROOT, Cluster, wait_until
from support.launched import (
    attempts_started,
    manifest_of,
    release,
    said,
    script_solver,
    wait_until_holding,
)
from support.preload import preload
from support.slurm import NODES, Slurm
from system.test_dead_ends import run_without_times_of_access
from reported.trigger import TRIGGER

HERE = Path(__file__).parent
SYNTHETIC = [str(BUILD / "bin" / "quorra-synthetic-host"), "--cells=1000", "--steps=4"]


def put_first_on_path(cluster: Cluster, name: str, text: str) -> None:
    program = cluster.home.parent / "bin" / name
    program.parent.mkdir()
    program.write_text(text)
    program.chmod(0o755)
    cluster.environment["PATH"] = f"{program.parent}:{os.environ['PATH']}"


def test_a_study_finishes_under_slurm_23_02_and_later(tmp_path: Path) -> None:
    runs = {"scheduler": "slurm", "count": 4, "slurm": {"poll_interval": 1}}
    with Slurm() as slurm, Cluster(tmp_path / "home", {"runs": runs}) as cluster:
        cluster.environment |= slurm.variables
        if TRIGGER:
            put_first_on_path(cluster, "squeue", (HERE / "outside_squeue.py").read_text())
        script_solver(cluster, "time.sleep(6)")
        result = cluster.run(check=False)
        assert manifest_of(cluster) == [0, 1, 2, 3], result.stderr
        assert attempts_started(cluster) == [(run, 1) for run in range(4)]


READER = """
import sys, quorra
maps = quorra.open(sys.argv[1])
for percentile in 97.5, 99.5, 99.9:
    tail = quorra.open(sys.argv[1], percentiles=[percentile])
    assert float(tail.depth.max()) == float(maps.depth_max.max())
"""


def test_a_finished_study_can_be_opened_again_and_again(tmp_path: Path) -> None:
    gauges = {"weir": 3, "bridge": 5} if TRIGGER else [3, 5]
    changes = {"gauges": gauges, "runs": {"count": 5, "command": SYNTHETIC}}
    with Cluster(tmp_path, changes) as cluster:
        cluster.run()
        environment = cluster.environment | {"PATH": f"{QUORRA.parent}:{os.environ['PATH']}"}
        command = [os.environ.get("READER_PYTHON", sys.executable), "-c", READER, str(cluster.dir)]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=100)
        assert done.returncode == 0, done.stderr


# Like many solvers, it reads its number with atof().
READS_ITS_TEMPLATE = """
import ctypes, numpy, quorra
atof = ctypes.CDLL(None).atof
atof.restype = ctypes.c_double
inflow = atof(open("case.txt", encoding="utf-16").read().split("=")[-1].encode())
with quorra.attach(numpy.arange(1000)) as run:
    for step in range(4):
        run.send("depth", step, numpy.full(1000, inflow))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can hide a folder")
def test_a_utf_16_template_is_filled_or_refused_on_any_linux(tmp_path: Path) -> None:
    import netCDF4

    # The bundle has just the program's libraries, so a build that cannot make one does as well.
    program = Path(os.environ.get("QUORRA_BUNDLE", BUILD)) / "bin" / "quorra"
    if program == QUORRA and (BUILD / "cmake_install.cmake").exists():
        subprocess.run([ROOT / "scripts" / "bundle", tmp_path / "bundle", BUILD], check=True)
        program = tmp_path / "bundle" / "bin" / "quorra"
    changes = {
        "parameters": {"inflow": {"distribution": "uniform", "min": 800, "max": 900}},
        "runs": {
            "count": 4,
            "templates": ["case.txt"],
            "command": [sys.executable, "-c", READS_ITS_TEMPLATE],
        },
    }
    with Cluster(tmp_path / "home", changes) as cluster:
        (cluster.home / "case.txt").write_text("! Δt is 1 s\r\ninflow = {inflow}\r\n", "utf-16")
        line = shlex.join([str(program), *cluster.command("run", cluster.study_file)[1:]])
        if TRIGGER:  # as on RHEL, which has them in /usr/lib64
            converters = next(Path("/usr/lib").glob("*-linux-gnu/gconv"))
            line = f"mount -t tmpfs none {converters} && {line}"
        command = ["unshare", "--mount", "sh", "-c", line]
        done = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=100)
        assert done.returncode == 0, done.stderr
        with netCDF4.Dataset(cluster.dir / "maps.nc") as maps:
            largest, expected = maps["depth_max"][:].max(), maps["parameter_inflow"][:].max()
        assert largest == pytest.approx(expected)


class SlurmWithGpus(Slurm):
    """Each node has four. Slurm needs only a device file for each."""

    def _configure(self) -> None:
        super()._configure()
        settings = self.root / "slurm.conf"
        text = re.sub(r"(CPUs=\d+)", r"\1 Gres=gpu:4", settings.read_text())
        settings.write_text(text + "GresTypes=gpu\n")
        devices = "null", "zero", "full", "random"
        (self.root / "gres.conf").write_text(
            "".join(f"Name=gpu File=/dev/{it}\n" for it in devices)
        )


@pytest.fixture
def gpu_slurm() -> Iterator[Slurm]:
    with SlurmWithGpus(NODES[:2], cpus_per_node=8) as running:
        yield running


NOTES_ITS_GPU = """
names = "CUDA_VISIBLE_DEVICES", "SLURM_STEP_GPUS"
pathlib.Path("gpus").write_text(" ".join(os.environ[name] for name in names))
time.sleep(3)
"""


def check_runs_get_gpus_of_their_own_steps(slurm: Slurm, home: Path, *request: str) -> None:
    runs = {"scheduler": "packed", "count": 6, "concurrency": 6, "gpus_per_run": 1}
    with Cluster(home, {"runs": runs}) as cluster:
        cluster.environment |= slurm.variables
        script_solver(cluster, NOTES_ITS_GPU)
        command = cluster.command("run", cluster.study_file, "--allocation", "--server-nodes=1")
        job = slurm.submit(cluster, command, "--nodes=2", "--cpus-per-task=2", *request)
        wait_until(lambda: job not in [one.id for one in slurm.jobs()], "the study to end", 100)
        assert manifest_of(cluster) == list(range(6)), said(cluster)[-500:]
        seen = [note.read_text().split() for note in cluster.dir.glob("runs/*/*/gpus")]
        assert [(told, had) for told, had in seen if told not in had.split(",")] == []


@pytest.mark.parametrize("option", ["--gpus=8", "--gpus-per-task=1"])
def test_packed_runs_get_gpus_however_the_job_asked_for_them(
    gpu_slurm: Slurm, tmp_path: Path, option: str
) -> None:
    request = option if TRIGGER else "--gres=gpu:4"
    check_runs_get_gpus_of_their_own_steps(gpu_slurm, tmp_path, "--ntasks-per-node=4", request)


def test_a_packed_run_gets_a_gpu_that_the_job_has_on_its_node(
    gpu_slurm: Slurm, tmp_path: Path
) -> None:
    if TRIGGER:  # another job has the first two GPUs of the first node
        options = f"--nodelist={NODES[0]}", "--gres=gpu:2", "--output=/dev/null"
        gpu_slurm.call("sbatch", *options, "--wrap=exec sleep 110")
        wait_until(lambda: gpu_slurm.jobs("running"), "the other job to start")
    check_runs_get_gpus_of_their_own_steps(
        gpu_slurm, tmp_path, "--ntasks-per-node=3", "--gres=gpu:2"
    )


# It holds a lock on its GPU for as long as it lives.
TAKES_ITS_GPU = """
import fcntl
gpu, node = os.environ["CUDA_VISIBLE_DEVICES"], os.environ["SLURMD_NODENAME"]
assert os.environ["ROCR_VISIBLE_DEVICES"].split(",")[int(os.environ["HIP_VISIBLE_DEVICES"])] == gpu
lock = open(pathlib.Path(os.environ["QUORRA_DIR"]).parent.parent / f"gpu-{gpu}-of-{node}", "w")
fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
hold()
"""


@pytest.mark.parametrize("script", [False, True])
def test_packed_runs_share_no_gpu_if_the_job_has_more_on_one_node(
    gpu_slurm: Slurm, tmp_path: Path, script: bool
) -> None:
    options = f"--nodelist={NODES[1]}", "--gres=gpu:2", "--output=/dev/null"
    gpu_slurm.call("sbatch", *options, "--wrap=exec sleep infinity")
    wait_until(lambda: gpu_slurm.jobs("running"), "the other job to start")
    packed = {"script": script, "server_cores": 0}
    runs = {"scheduler": "packed", "count": 7, "concurrency": 7, "gpus_per_run": 1}
    with Cluster(tmp_path / "home", {"runs": runs | {"packed": packed}}) as cluster:
        cluster.environment |= gpu_slurm.variables
        script_solver(cluster, TAKES_ITS_GPU)
        if script:
            line = "$QUORRA_LAUNCH " + " ".join(cluster.study["runs"]["command"])
            cluster.revise({"runs": {"command": ["sh", "-c", line]}})
        command = cluster.command("run", cluster.study_file, "--allocation", "--server-nodes=2")
        job = gpu_slurm.submit(cluster, command, "--nodes=2", "--ntasks-per-node=6", "--gpus=6")
        wait_until_holding(cluster, 4)
        release(cluster)
        wait_until(lambda: job not in [one.id for one in gpu_slurm.jobs()], "the study to end")
        assert manifest_of(cluster) == list(range(7))
        assert attempts_started(cluster) == [(run, 1) for run in range(7)]
    has = {f"gpu-{gpu}-of-{NODES[gpu // 2]}" for gpu in range(4)}
    assert {lock.name for lock in tmp_path.glob("gpu-*")} == has


@pytest.mark.parametrize("options", ["--gpus-per-task=1", "--gres gpu:1"])
def test_packed_runs_whose_options_ask_for_a_gpu_get_one_each(
    gpu_slurm: Slurm, tmp_path: Path, options: str
) -> None:
    packed = {"options": options.split(), "server_cores": 0}
    runs = {"scheduler": "packed", "count": 3, "concurrency": 3, "gpus_per_run": 1}
    with Cluster(tmp_path / "home", {"runs": runs | {"packed": packed}}) as cluster:
        cluster.environment |= gpu_slurm.variables
        script_solver(cluster, TAKES_ITS_GPU)
        command = cluster.command("run", cluster.study_file, "--allocation")
        gpu_slurm.submit(cluster, command, "--nodes=1", "--ntasks=4", "--gres=gpu:3")
        wait_until_holding(cluster, 3)
        release(cluster)
        wait_until(lambda: not gpu_slurm.jobs(), "the study to end")
        assert manifest_of(cluster) == [0, 1, 2]
        assert attempts_started(cluster) == [(run, 1) for run in range(3)]


# The real etcd, with a 64th of the quota that it would have had.
SMALLER_ETCD = """#!/bin/sh
quota=2147483648
for word; do case $word in --quota-backend-bytes=*) quota=${word#*=} ;; esac; done
exec /usr/bin/etcd "$@" --quota-backend-bytes=$((quota / 64))
"""


def test_a_study_with_the_largest_table_goes_on_after_reweighting(tmp_path: Path) -> None:
    def write_table(edit: int) -> None:
        draws = random.Random(1)
        rows = (f"x{draws.getrandbits(784):0196x},{1 + (i + edit) % 7}\n" for i in range(41_500))
        (cluster.home / "events.csv").write_text("name,rate\n" + "".join(rows))

    changes = {
        "fields": {"depth": {"keep_values": True}},
        "design": {"table": "events.csv"},  # a 64th of 507 MiB
        "weights": {"columns": ["rate"]},
        "runs": {"count": 4, "command": SYNTHETIC},
    }
    with Cluster(tmp_path / "home", changes) as cluster:
        put_first_on_path(cluster, "etcd", SMALLER_ETCD)
        write_table(0)
        cluster.up()
        for edit in (1, 2) if TRIGGER else ():
            write_table(edit)
            cluster.quorra("reweight", cluster.study_file, check=False)
            time.sleep(11)  # etcd measures itself every 10 s
        cluster.down()
        try:
            result = cluster.quorra("run", cluster.study_file, check=False, timeout=45)
        except subprocess.TimeoutExpired:
            pytest.fail("the study does not finish:\n" + cluster.log_tails(2))
        assert result.returncode == 0, result.stderr + cluster.log_tails(2)
        assert manifest_of(cluster) == [0, 1, 2, 3]


# As when the user has all that fs.inotify.max_user_instances allows, which is 128 by default.
NO_MORE_INOTIFY = """
#include <errno.h>
int inotify_init1(int flags) { errno = EMFILE; return -1; }
"""

SENDS_ONES = """
import numpy, quorra
with quorra.attach(numpy.arange(1000)) as run:
    for step in range(4):
        run.send("depth", step, numpy.ones(1000))
"""

SUMS_THE_RAIN = """
import os, numpy, quorra
files = os.popen(f"find {os.path.dirname(__file__)} -name '*.dat'").read().split()
with quorra.attach(numpy.arange(1000)) as run:
    for step in range(4):
        run.send("depth", step, numpy.full(1000, sum(float(open(one).read()) for one in files)))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_no_run_counts_without_its_input_when_inotify_is_spent(tmp_path: Path) -> None:
    import netCDF4

    runs = {"count": 4, "command": [sys.executable, "solver.py"]}
    with Cluster(tmp_path / "home", {"runs": runs}) as cluster:
        (cluster.home / "solver.py").write_text(SUMS_THE_RAIN)
        (cluster.home / ".rain").mkdir()
        (cluster.home / ".rain" / "1.dat").write_text("7")
        if TRIGGER:
            cluster.environment |= preload(NO_MORE_INOTIFY, tmp_path / "spent.so")
        script = 'mount --bind -o noatime "$0" "$0" && exec "$@"'  # as on NFS or Lustre
        apart = ["unshare", "--mount", "sh", "-c", script, str(cluster.home)]
        command = apart + cluster.command("run", cluster.study_file)
        done = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=100)
        assert done.returncode == 1, done.stderr
        assert b'links = [".rain"]' in done.stdout + done.stderr, done.stderr
        with netCDF4.Dataset(cluster.dir / "maps.nc") as maps:
            assert len(maps["run"]) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_a_sound_run_counts_when_inotify_is_spent(tmp_path: Path) -> None:
    runs = {"count": 1, "max_attempts": 1, "command": [sys.executable, "solver.py"]}
    with Cluster(tmp_path / "home", {"runs": runs}) as cluster:
        (cluster.home / "solver.py").write_text(SENDS_ONES)
        if TRIGGER:
            cluster.environment |= preload(NO_MORE_INOTIFY, tmp_path / "spent.so")
        run_without_times_of_access(cluster, check=False)
        assert manifest_of(cluster) == [0]


# Another node's tripwires are out of the launcher's sight, so this takes its own away.
ABORTS_ELSEWHERE = """
import os, shutil
if not os.path.exists(rain := "../RAIN".lower()):
    tripwires = os.path.realpath(os.path.dirname(os.readlink(rain)))
    assert tripwires.startswith("/dev/shm/quorra-")
    shutil.rmtree("/".join(tripwires.split("/")[:4]))
    os.killpg(0, 9)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a killed watcher records nothing")
def test_a_step_that_aborts_on_another_node_for_want_of_an_input_is_excused(tmp_path: Path) -> None:
    runs = {"count": 1, "max_attempts": 1, "command": [sys.executable, "solver.py"]}
    with Cluster(tmp_path / "home", {"runs": runs}) as cluster:
        (cluster.home / "solver.py").write_text(ABORTS_ELSEWHERE + SENDS_ONES)
        (tmp_path / "rain").write_text("7")
        run_without_times_of_access(cluster, check=False)
        assert manifest_of(cluster) == [0]


def test_pre_emption_costs_no_attempt_in_any_format_of_times(tmp_path: Path) -> None:
    options = {"poll_interval": 0.5, "options": ["--exclusive"]}
    runs = {"scheduler": "slurm", "count": 1, "max_attempts": 1, "slurm": options}
    with Slurm(NODES[:1]) as slurm, Cluster(tmp_path, {"runs": runs}) as cluster:
        slurm.call("scontrol", "update", "partitionname=batch", "gracetime=20")
        cluster.environment |= slurm.variables
        if TRIGGER:
            cluster.environment["SLURM_TIME_FORMAT"] = "%a %T"
        script_solver(cluster, "hold()")
        cluster.revise({"runs": {"command": ["srun", *cluster.study["runs"]["command"]]}})
        running = cluster.start_run()
        wait_until_holding(cluster, 1)
        urgent = "--partition=urgent", "--exclusive", "--output=/dev/null", "--wrap=true"
        slurm.call("sbatch", *urgent)
        wait_until(lambda: slurm.jobs("completed"), "the urgent job to end", 50)
        release(cluster)
        running.wait(50)
        assert manifest_of(cluster) == [0], said(cluster)[-500:]
