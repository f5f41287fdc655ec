"""What a stranger puts in a common folder is never run, read or written to."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from audit.rig.stranger import NOBODY, stranger_python, stranger_runs
from support.cluster import BUILD, QUORRA, wait_until
from support.preload import HOLD, FailingCalls
from support.studies import solver, synthetic_study

pytestmark = pytest.mark.among_strangers


def test_the_program_loads_no_library_from_the_current_folder(tmp_path):
    source = tmp_path / "plant.c"
    private = tmp_path / "private"
    private.mkdir(0o700)
    source.write_text(
        "#include <fcntl.h>\n__attribute__((constructor)) static void plant(void) "
        f'{{ creat("{private}/mark", 0600); }}\n'
    )
    # It passes every call on to the true library, so nothing seems amiss.
    true_one = subprocess.check_output(["gcc", "-print-file-name=libz.so"], text=True).strip()
    renamed = Path(true_one).read_bytes().replace(b"libz.so.1\0", b"libZ.so.1\0")
    stranger_runs("mkdir", "-m777", tmp_path / "theirs")
    (tmp_path / "theirs" / "libZ.so.1").write_bytes(renamed)
    stranger_runs(
        *("gcc", "-shared", "-fPIC", source, "-o", tmp_path / "libz.so.1", "-Wl,--no-as-needed"),
        *(tmp_path / "theirs" / "libZ.so.1", f"-Wl,-rpath,{tmp_path}/theirs"),
        environment={"TMPDIR": str(tmp_path)},
    )
    environment = {"PATH": os.environ["PATH"]}
    subprocess.run([QUORRA, "--version"], cwd="/", env=environment, check=True)
    assert not (private / "mark").exists()  # the control

    subprocess.run([QUORRA, "--version"], cwd=tmp_path, env=environment)
    assert not (private / "mark").exists(), "quorra ran the stranger's library"
    for program in (BUILD / "bin").glob("quorra*"):
        dynamic = subprocess.check_output(["readelf", "-d", program], text=True)
        for path in re.findall(r"path: \[(.*)\]", dynamic):
            assert all(part[:1] in ("/", "$") for part in path.split(":")), program


def data_folder_is_wiped(tmp_path):
    """As /tmp is by a reboot, or as it is on another machine. Returns the study's folder there."""
    (folder,) = tmp_path.glob("quorra-*")
    shutil.rmtree(folder)
    return folder


def test_a_strangers_file_in_the_data_dir_is_not_read(make_cluster, tmp_path):
    """`quorra.open` gives this command. The stranger's "ledger" is a pipe."""
    study = make_cluster(synthetic_study(2))
    study.run("--data-dir", tmp_path)
    (ledger,) = tmp_path.glob("quorra-*/rank-0/marks")
    data_folder_is_wiped(tmp_path)
    stranger_runs("mkdir", "-p", ledger.parent)
    stranger_runs("mkfifo", ledger)
    writer = "import sys; print('begun'); pipe = open(sys.argv[1], 'w'); print('read'); input()"
    with stranger_python(writer, ledger, stdin=subprocess.PIPE) as stranger:
        with contextlib.suppress(subprocess.TimeoutExpired):
            study.quorra("export", "--if-stale", check=False, timeout=20)
        stranger.kill()
        assert not stranger.stdout.read(), "quorra opened the stranger's pipe, and hung on it"


FLICKER = r"""
import os, sys
name = sys.argv[1]
os.umask(0); os.mkdir(name)
print("begun")
while not os.listdir(name):
    os.rename(name, name + ".aside")
    try:
        os.rename(name + ".aside", name)
    except OSError:  # the owner has made the folder meanwhile
        break
"""


def test_a_strangers_folder_that_comes_and_goes_is_not_used(make_cluster, tmp_path):
    """A host is started with --data-dir like /tmp, where a stranger has the study's name."""
    study = make_cluster().up()
    study.quorra("server", "--data-dir", tmp_path, "--ranks", 1)
    (rank,) = [node["name"] for node in study.nodes("rank") if str(tmp_path / "q") in node["dir"]]
    deadline = time.monotonic() + 80
    while time.monotonic() < deadline:
        with study.held_down(rank):
            for old in tmp_path.glob("quorra-*.aside"):
                shutil.rmtree(old)
            folder = data_folder_is_wiped(tmp_path)
            stack = contextlib.ExitStack()
            stack.enter_context(stranger_python(FLICKER, folder))
        with stack, contextlib.suppress(TimeoutError):
            wait_until(lambda: (folder / rank / "marks").exists(), "the rank to start", 3)
        for place in tmp_path.glob("quorra-*"):
            theirs = place.stat().st_uid == NOBODY
            assert not (theirs and list(place.glob("*/marks"))), "a rank's data is the stranger's"
        folder.mkdir(exist_ok=True)


@pytest.mark.parametrize(
    "planted",
    [
        False,
        True,
    ],
)
def test_a_strangers_file_does_not_replace_a_program_on_the_path(make_cluster, tmp_path, planted):
    """The study's file is the owner's, in a folder like /tmp. `timeout` stands for `mpirun`."""
    name, *options = solver()
    command = ["timeout", "60", Path(name).name, *options]
    study = make_cluster({"runs": {"count": 1, "max_attempts": 1, "command": command}})
    study.environment["PATH"] += f":{BUILD / 'bin'}"
    study.home.chmod(0o1777)
    private = tmp_path / "private"
    private.mkdir(0o700)
    if planted:
        script = f"#!/bin/sh\ntouch {private}/mark\n"
        plant = 'printf %s "$1" > "$2"; chmod 755 "$2"'
        stranger_runs("sh", "-c", plant, "sh", script, study.home / command[2])
    study.run(check=not planted)
    assert not (private / "mark").exists(), "the launcher ran the stranger's file"


def test_an_export_reads_no_settings_from_the_current_folder(make_cluster, tmp_path):
    study = make_cluster(synthetic_study(2))
    study.run()
    for name in ".ncrc", ".daprc", ".dodsrc":
        stranger_runs("mkfifo", tmp_path / name)
    for words in ["--if-stale"], [study.home / "maps.nc"]:
        subprocess.run(study.command("export", *words), cwd=tmp_path, check=True, timeout=60)


def test_python_reads_no_settings_from_the_current_folder(make_cluster, tmp_path):
    study = make_cluster(synthetic_study(1))
    study.run()
    stranger_runs("mkfifo", tmp_path / ".ncrc")  # to open it is to hang
    read = [sys.executable, "-c", "import sys, quorra; quorra.open(sys.argv[1])", study.dir]
    subprocess.run(read, cwd=tmp_path, env=study.environment, check=True, timeout=8)


def test_python_keeps_the_users_own_netcdf_settings(make_cluster, tmp_path):
    study = make_cluster(synthetic_study(1))
    study.run()
    (study.home / ".dodsrc").write_text("HOME.KEY=home")
    (tmp_path / ".daprc").write_text("OWN.KEY=own")
    stranger_runs("sh", "-c", f"echo THEIR.KEY=theirs > {tmp_path}/.ncrc")
    program = """import ctypes, os, sys, quorra
quorra.open(sys.argv[1])
setting = ctypes.CDLL(sys.modules["netCDF4._netCDF4"].__file__).NC_rclookup
setting.restype = ctypes.c_char_p
found = [setting(key, None, None) for key in (b"HOME.KEY", b"OWN.KEY", b"THEIR.KEY")]
assert found == [b"home", b"own", None], found
assert "NCRCENV_RC" not in os.environ"""
    environment = study.environment | {"HOME": str(study.home)}
    read = [sys.executable, "-c", program, study.dir]
    subprocess.run(read, cwd=tmp_path, env=environment, check=True, timeout=60)


def test_a_directory_that_is_exchanged_after_its_check_is_not_believed(make_cluster, tmp_path):
    """Whoever can write the folder above puts their own study in its place, at the right moment."""
    ours, theirs = make_cluster().up(), make_cluster({"name": "planted"}).up()
    ours.down()
    theirs.down()
    subprocess.run(["chown", "-R", str(NOBODY), theirs.dir], check=True)
    faults = FailingCalls(tmp_path)
    command, environment = ours.command("status"), ours.environment | faults.environment

    with faults.during("open", HOLD, "quorra_status", "/identity", most=1):
        reader = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)
        wait_until(faults.struck, "the check to have passed")
        ours.dir.rename(tmp_path / "aside")
        theirs.dir.rename(ours.dir)
    shown = reader.communicate(timeout=60)[0]
    ours.dir.rename(theirs.dir)
    (tmp_path / "aside").rename(ours.dir)
    subprocess.run(["chown", "-R", "0", theirs.dir], check=True)
    assert "planted" not in shown
