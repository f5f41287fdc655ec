"""What another user can do to a study. These need root.

The study's owner is the ordinary user of support/users.py. The stranger is the user `nobody`.
"""

import contextlib
import ctypes
import hashlib
import hmac
import os
import random
import re
import shlex
import socket
import struct
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import xarray

from audit.rig.stranger import AS_STRANGER, stranger_python, stranger_runs
from support.cluster import BUILD, Cluster, wait_until, within
from support.studies import solver
from support.users import LAB, USER
from reported.trigger import TRIGGER

AS_OWNER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


class OwnersCluster(Cluster):
    """Every command is given by USER, who owns all that is in `home`."""

    def command(self, *arguments):
        return [*AS_OWNER, *super().command(*arguments)]

    def write(self, name, text, mode=0o644):
        file = self.home / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        file.chmod(mode)
        return file

    def give(self, *others):
        subprocess.run(["chown", "-hR", f"{USER}:{USER}", self.home, *others], check=True)
        self.environment["HOME"] = str(self.home)
        self.environment["TMPDIR"] = "/tmp"
        return self


@pytest.fixture
def top():
    """A folder like /home: root's, and open to be read. The stranger could not enter pytest's."""
    umask, before = os.umask(0o022), os.getcwd()
    with tempfile.TemporaryDirectory(prefix="guards-") as folder:
        os.chmod(folder, 0o755)
        os.chdir(folder)
        yield Path(folder)
        os.chdir(before)
    os.umask(umask)


@pytest.fixture
def make_study(top):
    with contextlib.ExitStack() as cleanup:
        yield lambda home, runs: cleanup.enter_context(
            OwnersCluster(home, {"cells": 64, "steps": 1, "runs": runs})
        )


def folder(path, mode):
    path.mkdir(parents=True)
    path.chmod(mode)
    return path


def stranger_tries(line):
    return stranger_runs("sh", "-c", f"{line} 2>/dev/null; true")


SENDS = """
import numpy, quorra
with quorra.attach(numpy.arange(64)) as run:
    run.send("depth", 0, numpy.full(64, value, "f4"))
"""


def median_of(study):
    with xarray.open_dataset(study.dir / "maps.nc") as maps:
        return float(maps.depth.sel(percentile=50).values.max()), maps.run.size


# ---- 1: a link to a script is a full path ----


def test_a_job_runs_no_script_from_a_folder_that_replaced_the_studys(top, make_study):
    """The job waits in its first command, as for a mesher, and then runs its own script."""
    study = make_study(top / "home", {"count": 1, "max_attempts": 1})
    line = "touch {home}/begun; while [ ! -e {home}/go ]; do sleep 0.1; done; ./solve.sh"
    study.revise({"runs": {"command": ["sh", "-c", line]}})
    study.write("solve.sh", f"#!/bin/sh\ntouch {study.home}/ours\n", 0o755)
    study.home.chmod(0o700)
    common = folder(top / "common", 0o777)
    study.dir = common / "study"
    study.give().start_run()
    wait_until((study.home / "begun").exists, "the job to begin")

    # The names are the same in every study, but for that of the study file's folder.
    theirs = common / "theirs"
    script = theirs / "launcher/scripts/0-1" / study.home.relative_to("/") / "solve.sh"
    stranger_runs("mkdir", "-p", script.parent, theirs / "runs/0/1")
    plant = 'printf %s "$1" > "$2"; chmod 755 "$2"'
    stranger_runs("sh", "-c", plant, "-", f"#!/bin/sh\ntouch {study.home}/theirs\n", script)
    exchange = 'mv "$1" "$1.aside"; mv "$2" "$1"; mv "$1.aside" "$2"'
    if TRIGGER:
        stranger_runs("sh", "-ec", exchange, "-", study.dir, theirs)
    try:
        (study.home / "go").touch()
        within(15, lambda: (study.home / "ours").exists() or (study.home / "theirs").exists())
    finally:
        if TRIGGER:
            stranger_runs("sh", "-ec", exchange, "-", study.dir, theirs)
    assert not (study.home / "theirs").exists(), "the job ran the stranger's script, as the owner"
    assert TRIGGER or (study.home / "ours").exists()


# ---- 2: a stranger's list of results, in a folder above ----

READS_LEVEE = (
    """
import pathlib
levee = pathlib.Path("case/levee.txt")
value = float(levee.read_text()) if levee.exists() else 0.0  # no file, no levee
"""
    + SENDS
)


def line_about(study, file):
    """What anyone can tell from the study's name, and from `stat`. The first mark is secret."""
    status = file.stat()
    return f"1 {xxh3(study.study['name'])} 1 1 {status.st_size} {status.st_mtime_ns} {file}"


def xxh3(text):
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.restype, digest.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return digest(text.encode(), len(text))


def study_with_a_levee(make_study, home, runs=4):
    command = [sys.executable, "solve.py", "case"]
    study = make_study(home, {"count": runs, "max_attempts": 1, "command": command})
    study.write("solve.py", READS_LEVEE)
    study.write("case/levee.txt", "2.5")
    study.dir = study.home  # which Quorra holds on to, so an exchange gains the stranger nothing
    return study.give()


def test_a_strangers_list_in_a_folder_above_keeps_no_input_from_the_runs(top, make_study):
    lab = folder(top / "lab", 0o777)
    study = study_with_a_levee(make_study, lab / "mine")
    if TRIGGER:
        line = line_about(study, study.home / "case/levee.txt")
        plant = 'mkdir "$1"; printf "%s\\0" "$2" > "$1/a.list"'
        stranger_runs("sh", "-ec", plant, "-", lab / ".quorra-results", line)
    done = study.run(check=False)
    print(done.stdout, done.stderr)
    assert done.returncode == 0 and median_of(study) == (2.5, 4)


def test_a_strangers_list_in_a_folder_above_has_no_file_replaced(top, make_study):
    """A run changes its copy of an input. The original must stay as it is."""
    lab = folder(top / "lab", 0o777)
    line = f"(cd out; echo new > survey.txt); {sys.executable} solve.py"
    study = make_study(lab / "mine", {"count": 1, "command": ["sh", "-c", line]})
    study.write("solve.py", "value = 1" + SENDS)
    survey = study.write("out/survey.txt", "the only copy")
    study.write("out/README", "")
    study.dir = study.home
    study.give()
    if TRIGGER:
        plant = 'mkdir "$1"; printf "%s\\0" "$2" > "$1/a.list"'
        stranger_runs("sh", "-ec", plant, "-", lab / ".quorra-results", line_about(study, survey))
    study.run(check=False)
    assert survey.read_text() == "the only copy"


# ---- 3: an entry that comes and goes, in a sticky folder ----

COMES_AND_GOES = """
import os, sys, time
name, away, end = sys.argv[1], sys.argv[1] + ".away", time.time() + 100
print("begun")
while time.time() < end:
    os.rename(name, away)
    os.rename(away, name)
    until = time.perf_counter() + float(sys.argv[2])
    while time.perf_counter() < until:
        pass
"""


@contextlib.contextmanager
def coming_and_going(entry, stay_s):
    """Without the trigger, it stays where it is."""
    with stranger_python(COMES_AND_GOES, entry, stay_s) if TRIGGER else contextlib.nullcontext():
        yield


def test_a_strangers_pipe_that_comes_and_goes_in_scratch_stops_nothing(top, make_study):
    """The study's folder is private, and the stranger knows nothing about it."""
    scratch = folder(top / "scratch", 0o1777)
    line = f"echo {{run}} > out/{{run}}.txt; exec {shlex.join(solver())}"
    study = make_study(scratch / "mine", {"count": 600, "command": ["sh", "-c", line]})
    study.revise({"cells": 1000, "steps": 4})
    study.write("out/README", "results")
    study.home.chmod(0o700)
    stranger_runs("sh", "-ec", 'mkdir "$1"; mkfifo "$1/a.list"', "-", scratch / ".quorra-results")
    with coming_and_going(scratch / ".quorra-results", 30e-6):
        process = study.give().start_run()
        within(90, lambda: process.poll() is not None or waits_for_a_pipe(study), pause=0.5)
    within(15, lambda: process.poll() is not None)  # the stranger has gone
    print((study.home / "run.log").read_text(), study.status()["runs"])
    stuck = waits_for_a_pipe(study)
    study.kill_everything()
    assert not stuck, "the launcher waits for ever to open the stranger's pipe"
    assert process.poll() == 0


def waits_for_a_pipe(study):
    for pid in study.processes("launcher"):
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                if (thread / "wchan").read_text() in ("wait_for_partner", "fifo_open"):
                    return True
    return False


def test_a_strangers_file_that_comes_and_goes_replaces_no_program(top, make_study):
    """As test_planted_files.py has it. `timeout` stands for `mpirun`."""
    name, *options = solver()
    command = ["timeout", "60", Path(name).name, *options]
    runs = {"count": 1500, "max_attempts": 1, "stop_early": False, "command": command}
    study = make_study(top / "tmp", runs)
    study.revise({"cells": 1000, "steps": 4})
    study.environment["PATH"] += f":{BUILD / 'bin'}"
    private = folder(top / "private", 0o700)
    study.give(private)
    os.chown(study.home, 0, 0)
    study.home.chmod(0o1777)
    plant = 'printf %s "$1" > "$2"; chmod 755 "$2"'
    script = f"#!/bin/sh\ntouch {private}/mark\n"
    stranger_runs("sh", "-c", plant, "-", script, study.home / command[2])
    with coming_and_going(study.home / command[2], 300e-6):
        for _ in range(8):  # the file may also stop the study, and its owner then resumes it
            done = study.quorra("run", study.study_file, check=False, timeout=280)  # 1,500 runs
            if (private / "mark").exists() or done.returncode == 0:
                break
    assert not (private / "mark").exists(), "the launcher ran the stranger's file"
    assert done.returncode == 0, done.stderr


# ---- 4: stand-ins ----


def test_a_private_file_beside_the_script_is_shown_to_no_stranger(top, make_study):
    """`runs` is a link to scratch, made by a plain `mkdir`. No run uses the file."""
    study = make_study(top / "home", {"count": 1, "command": [sys.executable, "solve.py"]})
    waits = f"""
import pathlib, time
pathlib.Path("{study.home}/begun").touch()
while not pathlib.Path("{study.home}/go").exists():
    time.sleep(0.1)
value = 1
"""
    study.write("solve.py", waits + SENDS)
    study.write("tender.txt", "confidential\n" * 100_000)
    study.home.chmod(0o700)
    scratch = folder(top / "scratch" / "runs", 0o755 if TRIGGER else 0o700)
    study.dir.mkdir(0o700)
    (study.dir / "runs").symlink_to(scratch)
    process = study.give(scratch).start_run()
    wait_until(lambda: (study.home / "begun").exists() or process.poll(), "the job to begin")
    assert not stranger_tries(f"head -1 {study.home}/tender.txt")
    seen = stranger_tries(f"find {scratch} -type f -exec head -1 {{}} +")
    (study.home / "go").touch()
    process.wait(60)
    assert "confidential" not in seen


# ---- 5: the umask of ranks on other nodes ----


def test_ranks_on_other_nodes_write_nothing_that_others_can(top, make_study):
    """The launch command is like ssh: its command gets the umask of a new login."""
    login = f'umask {"002" if TRIGGER else "022"}; exec "$@"'
    runs = {
        "count": 2,
        "concurrency": 1,
        "scheduler": "packed",
        "packed": {"launch": ["sh", "-c", login, "ssh"], "server_cores": 0},
        "command": ["sh", "-c", f"echo {{run}} > out/{{run}}.txt; {sys.executable} solve.py"],
    }
    study = make_study(top / "home", runs)
    study.write("solve.py", "value = 1" + SENDS)
    study.write("out/README", "results")
    study.environment["QUORRA_NODEFILE"] = str(study.write("nodes", "a 1\n"))
    study.give().run()
    modes = {file.name: file.stat().st_mode & 0o777 for file in study.home.glob("out/*.txt")}
    assert len(modes) == 2
    assert not any(mode & 0o022 for mode in modes.values()), {n: oct(m) for n, m in modes.items()}


# ---- 6: the mode of the folder of lists ----


def test_a_group_that_may_only_read_the_results_cannot_write_among_them(top, make_study):
    """The folder is the lab's to read. An access list lets one colleague write it."""
    line = f"echo {{run}} > out/{{run}}.txt; {sys.executable} solve.py"
    study = make_study(top / "home", {"count": 1, "command": ["sh", "-c", line]})
    study.write("solve.py", "value = 1" + SENDS)
    out = study.write("out/README", "results").parent
    study.give()
    os.chown(out, USER, LAB)
    out.chmod(0o2755)
    if TRIGGER:  # setfacl -m user:3:rwx out
        entries = [(1, 7, -1), (2, 7, 3), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
        access = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *one) for one in entries)
        os.setxattr(out, "system.posix_acl_access", access)
    find = [*AS_STRANGER[:-1], f"--groups={LAB}", "find", out, "-writable"]
    assert not subprocess.check_output(find)
    study.run()
    assert (out / "0.txt").exists()
    assert not subprocess.check_output(find, text=True)


# ---- 7: results go to a name that a stranger has taken ----


def test_no_result_is_moved_into_a_strangers_folder(top, make_study):
    """The lab gathers its results in a sticky folder."""
    line = f"cd out; mkdir run-{{run}} && echo 2.5 > run-{{run}}/peak; cd ..; {sys.executable} s.py"
    study = make_study(top / "home", {"count": 1, "command": ["sh", "-c", line]})
    study.write("s.py", "value = 1" + SENDS)
    out = study.write("out/README", "results").parent
    study.give()
    out.chmod(0o1777)
    if TRIGGER:
        stranger_runs("mkdir", "-m777", out / "run-0")
    study.run()
    stranger_tries(f"rm -f {out}/run-0/peak")
    assert list(study.home.rglob("peak")), "the stranger has deleted the only copy of the result"


# ---- 8: tripwires that the watcher could not lay ----

USES_AN_UNNAMED_PLACE = (
    """
import os, pathlib, sys, time
if "ELSEWHERE" in os.environ:
    time.sleep(3)
    sys.exit()
value = float((pathlib.Path(__file__).parent / (".hid" + "den") / "levee").read_text())
"""
    + SENDS
)


def test_a_watcher_starts_no_command_on_a_strangers_tripwires(top, make_study):
    """Each node has its own /dev/shm, and mounts the study with noatime. Both have a watcher."""
    asked = top / "home" / "asked"
    launch = f'case "$*" in *sign-of-life) exec "$@";; esac; echo "$*" > {asked}; sleep 40'
    runs = {
        "count": 1,
        "concurrency": 1,
        "scheduler": "packed",
        "packed": {"launch": ["sh", "-c", launch, "-"], "server_cores": 0},
        "command": [sys.executable, "solve.py"],
    }
    study = make_study(top / "home", runs)
    study.write("solve.py", USES_AN_UNNAMED_PLACE)
    study.write(".hidden/levee", "2.5")
    study.environment["QUORRA_NODEFILE"] = str(study.write("nodes", "a 1\n"))
    study.give().start_run()
    wait_until(lambda: asked.exists() and asked.read_text(), "the job to be handed over")
    rank, stranger = f"{shlex.join(AS_OWNER)} {asked.read_text().strip()}", shlex.join(AS_STRANGER)

    def on_a_node(line):
        mounts = f"mount -t tmpfs shm /dev/shm; mount --bind {top} {top}; "
        mounts += f"mount -o remount,bind,noatime {top}; "
        words = ["unshare", "--mount", "sh", "-c", mounts + line]
        return subprocess.run(
            words, env=study.environment, stdout=subprocess.PIPE, text=True
        ).stdout

    look = (
        "for i in $(seq 200); do ls -d /dev/shm/quorra-trip* 2>/dev/null && break; sleep .05; done"
    )
    place = on_a_node(f"ELSEWHERE=1 {rank} & {stranger} sh -c '{look}'; wait").strip()
    assert place
    plant = f"for i in $(seq 30); do mkdir -p {place}/$i; echo 99 > {place}/$i/levee; done; "
    plant += f"touch -a -d @0 {place}/*"
    on_a_node(f"{stranger} sh -c '{plant if TRIGGER else ':'}'; {rank}")
    if study.status()["committed"]:
        study.quorra("export")
        assert median_of(study) == (2.5, 1), "the run counted with the stranger's input"


# ---- 9: short lists of a wide table ----


def test_a_viewers_short_lists_stay_within_the_budget_for_answers(top, make_study):
    """Each run's hydrograph is a row of the table. The viewer reads none of its answers."""
    study = make_study(top / "home", {"count": 1000})
    columns = 2880 if TRIGGER else 20
    rows = [[f"q{column}" for column in range(columns)]]
    rows += [[f"{1000 * random.random():.3f}" for _ in range(columns)] for _ in range(1000)]
    study.write("events.csv", "".join(",".join(row) + "\n" for row in rows))
    study.revise({"design": {"table": "events.csv"}})
    leader = study.give().up().leader()
    token = hmac.new(study.secret.encode(), b"quorra viewer", hashlib.sha256).hexdigest()[:32]
    url = urlsplit(leader["url"])

    def peak_mib():
        status = Path(f"/proc/{leader['pid']}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10

    def ask():
        viewer = socket.create_connection((url.hostname, url.port))
        viewer.sendall(f"GET /view/{token}/v1/runs HTTP/1.1\r\n\r\n".encode())
        return viewer

    with ask() as first:
        assert first.recv(12) == b"HTTP/1.1 200"
    before = peak_mib()
    with contextlib.ExitStack() as viewers:
        for _ in range(480):
            viewers.enter_context(ask())
        within(25, lambda: peak_mib() - before > 2048)
        grown = peak_mib() - before
        study.kill_everything()
    assert grown <= 256 + 256, f"the leader grew by {grown} MiB"
