"""Backups and restores, an external etcd, wrong clocks, and batch jobs that end."""

import json
import os
import shlex
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest

from support.open_bugs import is_open
from support.slurm import Slurm

from reported.trigger import WITHOUT_TRIGGER
from reported.restore_rig import Etcd, Site, eventually, shell


@pytest.fixture
def site(tmp_path):
    made = Site(tmp_path.resolve())
    yield made
    made.close()
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def etcd(site):
    made = Etcd(site.home / "etcd")
    yield made
    site.close()
    made.stop()


def test_a_study_goes_on_after_its_etcd_with_a_password_is_restored(site, etcd):
    site.variables |= etcd.require_password()
    site.write(server={"ranks": 2, "threads": 1, "etcd": [etcd.url]}, runs={"count": 200})
    site.quorra("up", site.file)
    site.send(range(100))
    site.quorra("down")
    site.quorra("up", site.file)  # any start after etcd has been used for a while
    etcd.save()
    site.send(range(100, 105))

    etcd.stop()
    if not WITHOUT_TRIGGER:
        etcd.restore()
    etcd.start()  # which returns once etcd answers with that password

    solver = site.spawn(site.sender([105]))
    eventually(lambda: solver.poll() is not None, 60)
    status = site.status()
    assert status["serving"], f"a minute later it waits for {status['waiting_for']}"
    assert status["committed"] == 106


WRITES_A_RESULT = """
import pathlib, numpy as np, quorra
with quorra.attach(np.arange(300)) as run:
    pathlib.Path("out/peak.txt").write_text(f"the peak of run {run.id}")
    for step in range(2):
        run.send("depth", step, np.full(300, run.id, "f4"))
"""


def test_no_result_of_a_counted_run_is_deleted_after_a_restore(site):
    (site.home / "out").mkdir()
    (site.home / "solver.py").write_text(WRITES_A_RESULT)
    runs = {"concurrency": 1, "command": [sys.executable, "solver.py"], "links": ["out"]}
    site.write(runs=runs | {"count": 2})
    site.quorra("run", site.file)

    def results():
        return sorted({file.read_text() for file in site.home.rglob("peak.txt")})

    assert results() == [f"the peak of run {run}" for run in range(2)]
    if not WITHOUT_TRIGGER:  # as in docs/operating/backups.md
        site.quorra("down")
        shell("mkdir backup && cp -a D backup/D && mv -T D D.old && cp -a backup/D D", site.home)
        site.quorra("restore")
    site.write(runs=runs | {"count": 4})
    site.quorra("run", site.file)
    assert results() == [f"the peak of run {run}" for run in range(4)]


# Each job computes one more step, saves it, and computes on until its allocation ends.
LONG_RUN = """
import os, pathlib, sys, time, numpy as np, quorra
steps, notes = int(sys.argv[1]), pathlib.Path(sys.argv[2])
own = pathlib.Path(os.environ["QUORRA_RESTART_DIR"], "checkpoint")
with quorra.attach(np.arange(300)) as run:
    step = 0
    if own.exists():
        step = int(own.read_text())
        run.resume(step)
    while step < steps:
        run.send("depth", step, np.full(300, run.id, "f4"))
        step += 1
        run.save(step)
        own.with_suffix(".new").write_text(str(step))
        own.with_suffix(".new").replace(own)
        (notes / f"{run.id}-{os.environ['QUORRA_ATTEMPT']}-{step}").touch()
        if not (notes.parent / "hurry").exists():
            time.sleep(600)
"""


def describe_long_runs(site, count, **more):
    (site.home / "solver.py").write_text(LONG_RUN)
    (notes := site.home / "notes").mkdir()
    command = [sys.executable, "{home}/solver.py", "20", "{home}/notes"]
    runs = {"count": count, "concurrency": count, "command": command, "continue_codes": [75]}
    site.write(steps=20, runs=runs | more)
    return notes


def test_runs_that_get_further_lose_no_attempt_to_cancelled_jobs(site):
    notes = describe_long_runs(site, 3, scheduler="packed", max_attempts=2)
    line = shlex.join(map(str, site.line("run", site.file, "--allocation")))
    submit = ["sbatch", "--parsable", "--ntasks=8", f"--wrap=exec {line}"]
    taken_further = []
    with Slurm(["127.0.0.1"], cpus_per_node=8) as slurm:
        site.variables |= slurm.variables
        for _ in range(12):
            before = len(os.listdir(notes))
            job = site.run(submit).stdout.strip()
            assert eventually(lambda: len(os.listdir(notes)) > before, 40)
            eventually(lambda: len(os.listdir(notes)) == before + 3, 5 if WITHOUT_TRIGGER else 2)
            taken_further.append(len(os.listdir(notes)) - before)
            # Those options warn `quorra run` alone.
            slurm.call("scancel", *(["--batch", "--signal=TERM"] if WITHOUT_TRIGGER else []), job)
            assert eventually(lambda: not slurm.jobs(), 40)
        (site.home / "hurry").touch()
        site.run(submit)
        assert eventually(lambda: not slurm.jobs(), 60)
    report = (site.dir / "report.txt").read_text()
    assert ("3 of 3 runs counted" in report, taken_further) == (True, [3] * 12), report[:900]


def test_a_restored_study_continues_its_long_runs_from_the_backup(site):
    notes = describe_long_runs(site, 1)
    for step in (1, 2, 3):
        job = site.spawn(site.line("run", site.file))
        assert eventually(lambda: list(notes.glob(f"0-*-{step}")), 40)
        job.send_signal(signal.SIGINT)
        job.wait(60)
    said = ""
    if not WITHOUT_TRIGGER:  # as in docs/operating/backups.md
        site.quorra("down")
        shell("mkdir backup && cp -a D backup/D && mv -T D D.old && cp -a backup/D D", site.home)
        said = site.quorra("restore").stdout
    for note in notes.iterdir():
        note.unlink()
    (site.home / "hurry").touch()
    said += site.quorra("run", site.file).stdout
    computed = sorted(int(note.name.split("-")[2]) for note in notes.iterdir())
    assert computed[0] == 4, f"it began again with step {computed[0]}, and said only:\n{said}"


@is_open("a checkpoint is recognised by its files' times")
def test_so_it_does_from_a_backup_that_has_lost_the_files_times(site: Site) -> None:
    notes = describe_long_runs(site, 1)
    job = site.spawn(site.line("run", site.file))
    assert eventually(lambda: list(notes.glob("0-*-1")), 40)
    job.send_signal(signal.SIGINT)
    job.wait(60)
    shell("cp -a D backup && rm -r D notes/* && cp -a backup D && touch hurry", site.home)
    shell("find D/runs -type f -exec touch -d 2001-01-01 {} +", site.home)
    site.quorra("restore")
    site.quorra("run", site.file)
    assert not list(notes.glob("0-*-1"))


def test_a_long_run_that_went_further_behind_a_link_begins_again(site):
    notes = describe_long_runs(site, 1)
    site.quorra("up", site.file)
    site.quorra("down")
    shell("mkdir -p runs && ln -sT $PWD/runs D/runs", site.home)
    for step in (1, 2):
        job = site.spawn(site.line("run", site.file))
        assert eventually(lambda: list(notes.glob(f"0-*-{step}")), 40)
        job.send_signal(signal.SIGINT)
        job.wait(60)
        if step == 1:
            shell("cp -a D backup", site.home)
    shell("rm -r D notes/* && cp -a backup D && touch hurry", site.home)
    assert "1 of the runs that were under way will begin again" in site.quorra("restore").stderr
    site.quorra("run", site.file)
    assert list(notes.glob("0-*-1"))


# It writes two steps in each job, and asks to be continued until it has written eight.
FED_RUN = """
import os, pathlib, sys, time, h5py, numpy as np
folder, home = map(pathlib.Path, sys.argv[1:])
done = len(list(folder.glob("out-*.h5")))
if done == 4 and not (home / "hurry").exists():
    (home / f"half-way-{os.environ['QUORRA_RUN']}").touch()
    time.sleep(600)
for step in range(done, min(done + 2, 8)):
    with h5py.File(folder / f"out-{step}.h5", "w") as file:
        file["H"] = np.full(300, step, "f4")
    time.sleep(0.02)
sys.exit(0 if done >= 6 else 75)
"""


def test_fed_runs_that_are_under_way_count_after_the_study_is_moved(site):
    (site.home / "solver.py").write_text(FED_RUN)
    command = ["quorra", "feed", "--field", "depth={restart_dir}/out-*.h5:H", "--"]
    command += [sys.executable, "{home}/solver.py", "{restart_dir}", "{home}"]
    runs = {"count": 2, "concurrency": 2, "command": command, "continue_codes": [75]}
    site.write(steps=8, runs=runs)
    job = site.spawn(site.line("run", site.file))
    assert eventually(lambda: len(list(site.home.glob("half-way-*"))) == 2, 60)
    job.send_signal(signal.SIGINT)
    job.wait(60)
    site.quorra("down")

    # The first is what `mv` does between file systems.
    shell("mv D E" if WITHOUT_TRIGGER else "cp -a D E && rm -r D", site.home)
    site.dir = site.home / "E"
    site.run(["env", f"QUORRA_ORIGINAL={site.dir}", *site.line("up", site.file)])
    (site.home / "hurry").touch()
    done = site.quorra("run", site.file, check=False)
    assert done.returncode == 0, done.stderr or done.stdout
    assert (site.open()["depth_max"][:, 0] == range(8)).all()


# It sends the highest level in its own output.
SENDS_ITS_PEAK = """
import pathlib, numpy as np, quorra
with quorra.attach(np.arange(300)) as run:
    pathlib.Path(f"out/level-{run.id}.txt").write_text(str(10 - run.id))
    peak = max(float(file.read_text()) for file in pathlib.Path("out").glob("level-*.txt"))
    for step in range(2):
        run.send("depth", step, np.full(300, peak, "f4"))
"""


def test_no_run_of_a_restored_study_is_given_the_results_of_its_other_runs(site):
    (project := site.home / "project").mkdir()
    (project / "out").mkdir()
    (project / "solver.py").write_text(SENDS_ITS_PEAK)
    site.file, site.dir = project / "study.toml", project / "D"
    runs = {"concurrency": 1, "command": [sys.executable, "solver.py"], "links": ["out"]}
    site.write(runs=runs | {"count": 2})
    site.quorra("run", site.file)
    site.quorra("down")
    shell("cp -r project backup && rm -r project && cp -r backup project", site.home)
    if WITHOUT_TRIGGER:  # the same files, but taken for a study that was moved
        site.variables["QUORRA_ORIGINAL"] = str(site.dir)
    else:
        site.quorra("restore")
    site.write(runs=runs | {"count": 6})
    site.quorra("run", site.file)
    maps = site.open()
    assert (maps["depth_min"].min(), maps["depth_max"].max()) == (5, 10)


QUICK_RUN = """
import pathlib, sys, time, numpy as np, quorra
with quorra.attach(np.arange(300)) as run:
    pathlib.Path(sys.argv[1], "begun").touch()
    while not pathlib.Path(sys.argv[1], "hurry").exists():
        time.sleep(0.1)
    for step in range(2):
        run.send("depth", step, np.zeros(300, "f4"))
"""


def test_a_study_resumes_after_a_machine_whose_clock_was_ahead_has_died(site):
    (site.home / "solver.py").write_text(QUICK_RUN)
    site.write(runs={"count": 2, "command": [sys.executable, "{home}/solver.py", "{home}"]})
    clock = site.clock("first", 0 if WITHOUT_TRIGGER else 5)
    machine = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    machine += ["sh", "-c", '"$@"; exit', "sh"]
    first = site.spawn([*machine, *clock, *site.line("run", site.file, "--host=127.0.0.2")])
    assert eventually((site.home / "begun").exists, 40)
    its_first_process = int(Path(f"/proc/{first.pid}/task/{first.pid}/children").read_text())
    os.kill(its_first_process, signal.SIGKILL)  # which ends all the others
    first.wait()
    (site.home / "hurry").touch()
    done = site.quorra("run", site.file, "--host=127.0.0.3", check=False)  # the next in the queue
    assert done.returncode == 0, done.stderr


def test_a_study_goes_on_after_one_of_its_jobs_was_suspended_for_a_while(site):
    (site.home / "solver.py").write_text(QUICK_RUN)
    command = [sys.executable, "{home}/solver.py", "{home}"]
    site.write(runs={"count": 8, "concurrency": 4, "command": command, "scheduler": "packed"})
    line = shlex.join(map(str, site.line("run", site.file, "--allocation")))
    limit = "export QUORRA_ALLOCATION_END=$(date -d '+30 seconds' +%s)"  # Slurm's least is a minute
    submit = ["sbatch", "--parsable", "--ntasks=8", "--output=job.log"]
    submit.append(f"--wrap={limit}; exec {line}")
    with Slurm(["127.0.0.1"], cpus_per_node=8) as slurm:
        site.variables |= slurm.variables
        job = site.run(submit).stdout.strip()
        assert eventually((site.home / "begun").exists, 25)
        if not WITHOUT_TRIGGER:
            slurm.call("scontrol", "suspend", job)
            time.sleep(33)
            slurm.call("scontrol", "resume", job)
        (site.home / "hurry").touch()  # from now on, a run takes about a second
        for _ in range(3):
            assert eventually(lambda: not slurm.jobs("pending,running,suspended,completing"), 40)
            if (site.dir / "report.txt").exists():
                break
            site.run(submit)
        assert eventually(lambda: not slurm.jobs(), 40)
    assert (site.dir / "report.txt").exists(), (site.home / "job.log").read_text()


# The first to be called asks for its step just after the job's suspension has begun.
SUSPENDING_SRUN = """#!/bin/sh
mkdir {home}/suspended 2>/dev/null && scontrol suspend $SLURM_JOB_ID
exec {srun} "$@"
"""


def test_a_run_that_starts_as_its_job_is_suspended_does_not_hang(site: Site) -> None:
    (site.home / "solver.py").write_text(QUICK_RUN)
    (site.home / "hurry").touch()
    command = [sys.executable, "{home}/solver.py", "{home}"]
    runs = {"count": 1, "concurrency": 1, "max_attempts": 1}
    site.write(runs=runs | {"command": command, "scheduler": "packed"})
    (srun := site.home / "bin/srun").parent.mkdir()
    srun.write_text(SUSPENDING_SRUN.format(home=site.home, srun=shutil.which("srun")))
    srun.chmod(0o755)
    line = shlex.join(map(str, site.line("run", site.file, "--allocation")))
    script = f"echo $$ > pid; PATH={srun.parent}:$PATH exec {line}"
    with Slurm(["127.0.0.1"], cpus_per_node=8) as slurm:
        site.variables |= slurm.variables
        job = site.run(["sbatch", "--parsable", "--ntasks=8", f"--wrap={script}"]).stdout.strip()
        assert eventually(lambda: slurm.jobs("suspended"), 40)
        status = Path("/proc", (site.home / "pid").read_text().strip(), "status")
        assert eventually(lambda: "(stopped)" in status.read_text(), 40)
        slurm.call("scontrol", "resume", job)
        assert eventually(lambda: not slurm.jobs(), 40)
    assert "1 of 1 runs counted" in (site.dir / "report.txt").read_text()


# It ends in good order when it is told to, as any solver with a handler of TERM does.
HEEDS_TERM = """
import os, pathlib, signal, sys, time, numpy as np, quorra
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
with quorra.attach(np.arange(300)) as run:
    run.send("depth", 0, np.zeros(300, "f4"))
    pathlib.Path(sys.argv[1], f"{run.id}-{os.environ['QUORRA_ATTEMPT']}").touch()
    time.sleep(600)
"""


def test_cancelling_a_job_of_local_runs_costs_no_attempt(site, request):
    cores = os.sched_getaffinity(0)
    request.addfinalizer(lambda: os.sched_setaffinity(0, cores))
    os.sched_setaffinity(0, {min(cores)})
    (site.home / "solver.py").write_text(HEEDS_TERM)
    (notes := site.home / "notes").mkdir()
    command = [sys.executable, "{home}/solver.py", "{home}/notes"]
    site.write(runs={"count": 4, "concurrency": 4, "command": command})
    site.quorra("up", site.file)
    line = shlex.join(map(str, site.line("run", site.file)))
    with Slurm(["127.0.0.1"]) as slurm:
        site.variables |= slurm.variables
        for number in range(1, 16):
            job = site.run(["sbatch", "--parsable", f"--wrap=exec {line}"]).stdout.strip()
            assert eventually(lambda: len(os.listdir(notes)) == 4 * number, 40)
            # By then the next launcher has had its chance to excuse them.
            runs = json.loads(site.quorra("runs", "--json").stdout or "[]")
            charged = [one for run in runs for one in run["attempts"] if one.get("counts")]
            assert not charged, f"after {number - 1} cancelled jobs"
            # Those options warn `quorra run` alone.
            slurm.call("scancel", *(["--batch", "--signal=TERM"] if WITHOUT_TRIGGER else []), job)
            assert eventually(lambda: not slurm.jobs(), 40)
