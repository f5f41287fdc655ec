"""Modes, groups and access lists give nobody more than the owner meant to."""

import os
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from audit.rig.stranger import AS_STRANGER
from support.cluster import BUILD, Cluster, to_toml
from support.mounts import needs_mounts
from support.studies import synthetic_study

pytestmark = pytest.mark.among_strangers

LAB, DEPARTMENT = 2, 3  # groups that every Debian has


def as_stranger(*command, group=None):
    """The stranger may be in one more group."""
    groups = [f"--groups={group}"] if group else ["--clear-groups"]
    words = [*AS_STRANGER[:-1], *groups, *map(str, command)]
    return subprocess.run(words, capture_output=True, text=True, cwd="/", timeout=60)


def access_list(group, rights):
    """As from `setfacl -m g:GROUP:RIGHTS` on a folder of mode 750, in the kernel's encoding."""
    no_id = 2**32 - 1
    entries = [(1, 7, no_id), (4, 5, no_id), (8, rights, group), (16, rights, no_id)]
    entries += [(32, 0, no_id)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def with_its_file_inside(study):
    """mkdir study; mv study.toml study"""
    study.dir.mkdir()
    study.study_file = study.study_file.rename(study.dir / "my-study.toml")
    return study


@pytest.mark.parametrize(
    "directory",
    [
        "new",
        "not empty",
    ],
)
def test_opening_a_study_to_one_group_shows_no_other_its_secret(make_cluster, directory):
    """The department may read all that is made in the project's folder, by a default list."""
    study = make_cluster()
    os.setxattr(study.home, "system.posix_acl_default", access_list(DEPARTMENT, 5))
    if directory == "not empty":
        with_its_file_inside(study)
    study.quorra("up", study.study_file, "--group", LAB, check=False)
    assert not as_stranger("cat", study.dir / "secret", group=DEPARTMENT).stdout


def test_a_default_access_list_lets_nobody_write_the_maps(make_cluster):
    """The owner does as Quorra's message says: `chmod go-w`."""
    study = make_cluster(synthetic_study(2))
    os.setxattr(study.home, "system.posix_acl_default", access_list(DEPARTMENT, 7))
    with_its_file_inside(study)
    if "chmod go-w" in study.run(check=False).stderr:
        subprocess.run(["chmod", "go-w", study.dir], check=True)
        study.run(check=False)
    maps = study.dir / "maps.nc"
    assert as_stranger("test", "-w", maps, group=DEPARTMENT).returncode != 0


@pytest.mark.parametrize(
    "mode",
    [
        0o2755,
        0o2750,
    ],
    ids=oct,
)
def test_a_groups_lock_does_not_stop_a_study_that_is_not_open_to_it(make_cluster, mode):
    """2750 is what `mkdir` gives in a group's setgid folder, under a umask of 027."""
    study = with_its_file_inside(make_cluster(synthetic_study(2)))
    os.chown(study.dir, 0, LAB)
    study.dir.chmod(mode)
    study.up()
    study.down()
    program = (
        "import fcntl, glob, sys, time\n"
        "held = [open(name) for name in glob.glob(sys.argv[1] + '/locks/setup')]\n"
        "[fcntl.lockf(file, fcntl.LOCK_SH) for file in held]; print('begun'); time.sleep(100)"
    )
    colleague = [*AS_STRANGER[:-1], f"--groups={LAB}", sys.executable, "-Iuc", program, study.dir]
    with subprocess.Popen(colleague, stdout=subprocess.PIPE, cwd="/") as holder:
        try:
            assert holder.stdout and holder.stdout.readline()
            study.quorra("run", study.study_file, timeout=45)
        finally:
            holder.kill()


PRIVATE_GROUP = r"""
set -e
for table in passwd group; do mount --bind "$1/$table" /etc/$table; done
mount --mkdir --bind "$2" "$1/build"
as() { setpriv --reuid="$1" --regid=42001 --init-groups "${@:2}"; }
cd "$1/home"
umask 002
as 42001 mkdir study
as 42001 cp ../study.toml study/my-study.toml
as 42002 touch study/written-by-bob
status=0
as 42001 ../build/bin/quorra up study/my-study.toml --dir study || status=$?
as 42001 ../build/bin/quorra down --dir study || true
echo "up: $status"
"""


@needs_mounts
def test_a_group_that_is_anothers_primary_group_is_not_private(tmp_path):
    """The account `hydro` has the group `hydro`, which is bob's primary group too."""
    accounts = {
        "passwd": "hydro:x:42001:42001::/:/bin/sh\nbob:x:42002:42001::/:/bin/sh\n",
        "group": "hydro:x:42001:\n",
    }
    for table, lines in accounts.items():
        (tmp_path / table).write_text(lines + Path("/etc", table).read_text())
    (tmp_path / "study.toml").write_text(to_toml(Cluster(tmp_path / "home").study))
    os.chown(tmp_path / "home", 42001, 42001)
    command = "unshare", "--mount", "bash", "-c", PRIVATE_GROUP, "bash", tmp_path, BUILD
    done = subprocess.run(command, capture_output=True, text=True, timeout=100, check=True)
    assert "up: 0" not in done.stdout, "a directory that bob can write was accepted"


def test_a_copy_of_an_opened_study_is_not_open_to_the_group_that_the_copy_gave_it(make_cluster):
    """`cp -r` keeps the modes, but gives the files the user's primary group, or the folder's."""
    study = make_cluster().up("--group", LAB)
    study.down()
    copies = study.home / "copies"
    copies.mkdir()
    os.chown(copies, 0, DEPARTMENT)
    copies.chmod(0o2755)
    subprocess.run(["cp", "-r", study.dir, copies], check=True)
    study.dir = copies / "study"
    refusal = study.quorra("restore", check=False)
    assert refusal.returncode != 0, "the department can read the restored study's secret"
    subprocess.run(refusal.stderr.partition("Run: ")[2], shell=True, check=True)
    study.quorra("restore")
    assert not as_stranger("cat", study.dir / "secret", group=DEPARTMENT).stdout
    assert as_stranger("cat", study.dir / "secret", group=LAB).stdout


@pytest.mark.parametrize("how", ["mode", "access list"])
def test_a_study_that_was_made_readable_lets_no_stranger_take_its_locks(
    make_cluster, tmp_path, how
):
    """The owner has let others see the results, with `chmod -R` or `setfacl -R`."""
    study = make_cluster().up("--data-dir", tmp_path)
    study.down()
    (data,) = tmp_path.glob("quorra-*")
    for path in study.dir, data, *study.dir.rglob("*"), *data.rglob("*"):
        if path.name != "secret" and how == "mode":
            path.chmod(0o755)
        elif path.name != "secret":
            os.setxattr(path, "system.posix_acl_access", access_list(DEPARTMENT, 5))
    study.up()
    assert as_stranger("cat", study.dir / "identity", "-v", group=DEPARTMENT).stdout  # the control
    for locked in study.dir / "locks/setup", study.dir / "locks/rank-0", data / "rank-0":
        assert as_stranger("test", "-r", locked, group=DEPARTMENT).returncode != 0


@pytest.mark.parametrize("options", [("--group", LAB), ()], ids=["opened", "private"])
def test_linked_folders_give_nothing_to_the_group_of_the_folder_above(make_cluster, options):
    """They are in the department's scratch, and have had the `chmod go-w` that Quorra advises."""
    study = make_cluster(synthetic_study(1))
    study.dir.mkdir(0o700)
    for name in "runs", "logs":
        target = study.home / f"scratch-{name}"
        target.mkdir()
        os.chown(target, 0, DEPARTMENT)
        target.chmod(0o2750)
        os.setxattr(target, "system.posix_acl_default", access_list(DEPARTMENT, 7))
        (study.dir / name).symlink_to(target)
    study.run(*options)
    log, node_log = "runs/0/1/solver.log", "logs/rank-0.log"

    def may(right, path, group):
        return (
            as_stranger("test", right, study.home / f"scratch-{path}", group=group).returncode == 0
        )

    assert not may("-w", "runs/0/1", DEPARTMENT)
    assert not may("-w", node_log, DEPARTMENT)
    assert not may("-r", log, DEPARTMENT)
    if options:
        assert not may("-r", node_log, DEPARTMENT)
        assert may("-r", log, LAB) and may("-r", node_log, LAB)


@pytest.mark.parametrize(
    "group, mode, afterwards",
    # The first is as from `mkdir` in the lab's folder, under a umask of 022.
    [(LAB, 0o2755, 0o2755), (LAB, 0o770, 0o2770), (0, 0o755, 0o2750)],
    ids=["2755", "770", "own group"],
)
def test_the_group_reads_runs_that_are_linked_into_its_own_scratch(
    make_cluster, group, mode, afterwards
):
    study = make_cluster(synthetic_study(1))
    study.dir.mkdir(0o700)
    (target := study.home / "scratch").mkdir()
    os.chown(target, 0, group)
    target.chmod(mode)
    (study.dir / "runs").symlink_to(target)
    if mode & 0o020:  # the group can write it, and so must be trusted
        study.environment["QUORRA_GROUP"] = str(LAB)
    study.run("--group", LAB)
    assert as_stranger("test", "-r", study.dir / "runs/0/1/solver.log", group=LAB).returncode == 0
    assert as_stranger("test", "-r", target / "0", group=DEPARTMENT).returncode != 0
    assert target.stat().st_mode & 0o7777 == afterwards
