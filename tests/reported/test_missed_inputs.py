"""No run counts without its inputs, or with another run's.

Those with a container or Slurm need root.
"""

import shutil
import subprocess

import pytest

from reported import model_rig
from reported.model_rig import PYTHON, VTK_HEAD, Study, feed
from reported.trigger import TRIGGER
from support.cluster import wait_until
from support.mounts import small_disk
from support.slurm import MPI_VARIABLES, Slurm

make = model_rig.make


@pytest.fixture
def slurm():
    with Slurm(["127.0.0.1"]) as running:
        yield running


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
