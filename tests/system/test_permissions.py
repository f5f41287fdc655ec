"""Nobody else may have a hand in a study's files, unless its owner says so
(docs/operating/security.md)."""

import os
import stat
import struct
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterator

import pytest
import quorra

from support.cluster import TIMEOUT_S, QUORRA, Argument, Cluster
from support.studies import check_file, check_live, solver, synthetic_study

# Accounts that every Debian has. Each has a group of the same number.
OWNER, COLLEAGUE, STRANGER = 1, 2, 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


def refusal(cluster: Cluster, *arguments: Argument) -> str:
    result = cluster.quorra(*arguments, check=False)
    assert result.returncode == 2, result.stdout
    return result.stderr


def call(user: int, *words: Argument, **more: Any) -> "subprocess.CompletedProcess[str]":
    options: Any = {"user": user, "group": user, "extra_groups": [], "cwd": "/", **more}
    command = list(map(str, words))
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, **options)


def access_list(user: int) -> bytes:
    """As from `setfacl -m u:USER:rwx`, in the kernel's encoding."""
    owner, named, group, mask, others, nobody = 1, 2, 4, 16, 32, 2**32 - 1
    entries = [(owner, 7, nobody), (named, 7, user), (group, 0, nobody)]
    entries += [(mask, 7, nobody), (others, 0, nobody)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


@pytest.fixture
def commons() -> Iterator[Path]:
    """A folder like /tmp, since other users cannot reach pytest's."""
    if call(OWNER, "test", "-x", QUORRA).returncode:
        pytest.skip("other users cannot reach the build")
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o1777)
        yield Path(folder)


def test_under_any_umask_a_new_study_is_private_and_nothing_in_it_is_writable_by_others(
    make_cluster,
):
    runs = {"templates": ["case"]}
    cluster = make_cluster(synthetic_study(2, changes={"runs": runs}))
    (cluster.home / "case").mkdir()
    (cluster.home / "case" / "start").touch()
    (cluster.home / "case" / "start").chmod(0o777)
    cluster.dir = cluster.home / "new" / "study"
    data = cluster.home / "data"

    command = cluster.command("run", cluster.study_file, "--data-dir", data)
    subprocess.run(command, umask=0, check=True, timeout=TIMEOUT_S)

    assert len(check_file(cluster)) == 2
    for top in cluster.dir.parent, cluster.dir, data:
        assert stat.S_IMODE(top.stat().st_mode) == 0o700
        assert [path for path in top.rglob("*") if path.stat().st_mode & 0o022] == []


def test_every_command_and_library_refuses_a_directory_that_others_can_write(make_cluster):
    cluster = make_cluster(synthetic_study(2)).up()
    commands = [["up", cluster.study_file], ["run", cluster.study_file], ["invite", "x"]]
    commands += [["drain", "rank-0"], ["node", "--name", "rank-0"]]
    commands += [[word] for word in "server status runs export view pause down".split()]
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": "0"}

    cluster.dir.chmod(0o1777)
    try:
        messages = [refusal(cluster, *command) for command in commands]
        sent = subprocess.run(solver(), env=environment, capture_output=True, text=True)
        with pytest.raises(quorra.QuorraError, match="chmod go-w"):
            quorra.open(cluster.dir)
    finally:
        cluster.dir.chmod(0o700)

    for message in *messages, sent.stderr:
        assert f"chmod go-w {cluster.dir}" in message
    assert cluster.status()["committed"] == 0


def test_whatever_decides_what_is_run_must_be_closed_to_others(make_cluster):
    cluster = make_cluster(synthetic_study(1))
    cluster.run()
    for name in "study.toml", "nodes":  # as if made by hand, where nobody else can reach them
        (cluster.dir / name).chmod(0o777)
    cluster.run()
    subprocess.run(["chmod", "go=rX", cluster.dir, *cluster.dir.glob("*/")], check=True)
    (cluster.dir / "study.toml").chmod(0o644)
    inside = "study.toml identity roster roster/start-keys runs runs/0 logs locks nodes/rank-0 ."
    for path in ((cluster.dir / name).resolve() for name in inside.split()):
        mode = path.stat().st_mode
        path.chmod(mode | 0o002)
        assert f"{path} can be written by all users" in refusal(cluster, "run", cluster.study_file)
        path.chmod(mode)
    cluster.run()


def test_a_link_is_checked_by_what_it_leads_to(make_cluster):
    cluster = make_cluster()
    target = cluster.home / "target"
    target.mkdir()
    target.chmod(0o777)
    cluster.dir.symlink_to("target")
    assert f"{cluster.dir} can be written" in refusal(cluster, "up", cluster.study_file)
    assert os.listdir(target) == []
    target.chmod(0o755)
    assert cluster.up().status()["serving"]


def test_a_folder_above_that_others_can_write_earns_one_warning(make_cluster):
    cluster = make_cluster(synthetic_study(1))
    cluster.home.chmod(0o777)
    assert f"warning: {cluster.home} can be written by all users" in cluster.run().stderr
    assert "can be written" not in cluster.run().stderr
    assert check_live(cluster) == [0]


def test_data_directories_and_invitations_are_held_to_the_same_rule(make_cluster):
    first, second = make_cluster(), make_cluster()
    unsafe, invitation = first.home / "unsafe", first.home / "invitation"
    unsafe.mkdir()
    unsafe.chmod(0o777)
    message = f"{unsafe} can be written"

    assert message in refusal(first, "up", first.study_file, "--data-dir", unsafe)
    first.up()
    assert message in refusal(first, "server", "--host", "127.0.0.2", "--data-dir", unsafe)
    first.quorra("invite", invitation)
    join = ("server", "--host", "127.0.0.2", "--invitation")
    invitation.chmod(0o602)
    assert f"{invitation} can be written" in refusal(second, *join, invitation)
    invitation.chmod(0o644)
    assert "chmod 600" in refusal(second, *join, invitation)
    assert not second.dir.exists() and len(first.nodes("rank")) == 2


@needs_root
def test_what_another_user_has_put_in_a_common_folder_is_refused(commons):
    with Cluster(commons / "home") as cluster:
        (commons / "folder").mkdir(0o755)
        (commons / "link").symlink_to(cluster.home)
        for cluster.dir in commons / "folder", commons / "link":
            os.chown(cluster.dir, STRANGER, STRANGER, follow_symlinks=False)
            message = refusal(cluster, "up", cluster.study_file)
            assert f"{cluster.dir} belongs to another user, nobody" in message
        assert os.listdir(commons / "folder") == []


def test_access_control_lists_are_heeded_and_not_inherited(make_cluster):
    cluster = make_cluster(synthetic_study(1))
    try:
        os.setxattr(cluster.home, "system.posix_acl_default", access_list(STRANGER))
    except OSError:
        pytest.skip("this file system has no access control lists")
    cluster.run()
    assert [path for path in cluster.dir.rglob("*") if path.stat().st_mode & 0o022] == []

    os.setxattr(cluster.dir, "system.posix_acl_access", access_list(STRANGER))
    assert "can be written by another user, nobody" in refusal(cluster, "status")


@needs_root
def test_a_study_that_is_opened_to_a_group_serves_its_members_and_nobody_else(commons):
    cluster = Cluster(commons / "home", synthetic_study(4))
    os.chown(cluster.home, OWNER, OWNER)
    cluster.home.chmod(0o775)  # the owner's private group, as under a umask of 002
    cluster.study_file.chmod(0o644)
    trusting = cluster.environment | {"QUORRA_GROUP": str(OWNER), "QUORRA_DIR": str(cluster.dir)}
    member = {"extra_groups": [OWNER], "env": trusting | {"QUORRA_RUN": "0"}}
    up = cluster.command("up", cluster.study_file)
    try:
        assert call(OWNER, *up, umask=0o077).returncode == 0
        assert call(COLLEAGUE, *cluster.command("status"), **member).returncode == 2
        assert call(OWNER, *up, "--group", OWNER, umask=0o077).returncode == 0
        assert call(OWNER, *cluster.command("down")).returncode == 0
        assert call(OWNER, *up, umask=0o077).returncode == 0  # it stays open

        assert call(COLLEAGUE, *solver(), **member).returncode == 0
        assert '"committed": 1' in call(COLLEAGUE, QUORRA, "status", "--json", **member).stdout
        assert call(COLLEAGUE, QUORRA, "export", commons / "maps.nc", **member).returncode == 0
        assert "only its owner" in call(COLLEAGUE, QUORRA, "down", **member).stderr
        wary = call(COLLEAGUE, *cluster.command("status"), extra_groups=[OWNER])
        assert wary.returncode == 2 and "QUORRA_GROUP" in wary.stderr
        assert call(STRANGER, "ls", cluster.dir).returncode != 0

        assert call(OWNER, *cluster.command("run", cluster.study_file), umask=0o077).returncode == 0
        results = [cluster.dir / "maps.nc", *cluster.dir.glob("runs/1/*/solver.log")]
        assert len(results) == 2 and call(COLLEAGUE, "cksum", *results, **member).returncode == 0
        assert call(OWNER, *cluster.command("down")).returncode == 0
        assert call(COLLEAGUE, QUORRA, "export", "--if-stale", **member).returncode == 0
    finally:
        call(OWNER, *cluster.command("down"))


@needs_root
def test_a_private_study_may_lie_in_a_groups_folder_and_counts_against_its_quota(make_cluster):
    cluster = make_cluster(synthetic_study(2))
    os.chown(cluster.home, COLLEAGUE, COLLEAGUE)
    cluster.home.chmod(0o2775)
    cluster.run("--hosts", "127.0.0.2,127.0.0.3", "--remote-shell", "sh -c")

    assert len(check_file(cluster)) == 2
    assert stat.S_IMODE(cluster.dir.stat().st_mode) == 0o2700
    assert {path.lstat().st_gid for path in cluster.dir.rglob("*")} == {COLLEAGUE}


@needs_root
def test_a_groups_folder_may_be_the_data_dir_of_an_owner_who_trusts_the_group(make_cluster):
    cluster = make_cluster(synthetic_study(2))
    os.chown(cluster.home, COLLEAGUE, COLLEAGUE)
    cluster.home.chmod(0o2775)
    options = ("--data-dir", cluster.home, "--hosts", "127.0.0.2,127.0.0.3")
    assert "QUORRA_GROUP" in refusal(cluster, "run", cluster.study_file, *options)

    cluster.environment["QUORRA_GROUP"] = str(COLLEAGUE)
    cluster.run(*options, "--remote-shell", "env -u QUORRA_GROUP sh -c")
    assert len(check_file(cluster)) == 2


@pytest.mark.among_strangers
def test_a_member_reads_a_stopped_study_that_was_opened_as_it_ran(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "home", synthetic_study(2))
    os.chown(cluster.home, OWNER, OWNER)
    settings = {"QUORRA_GROUP": str(OWNER), "QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": "0"}
    member: Any = {"extra_groups": [OWNER], "env": cluster.environment | settings}

    def as_owner(*words: Any) -> None:
        assert call(OWNER, *cluster.command(*words), umask=0o077).returncode == 0

    try:
        as_owner("up", cluster.study_file)
        as_owner("up", cluster.study_file, "--group", OWNER)
        assert call(COLLEAGUE, *solver(), **member).returncode == 0
        as_owner("export")
    finally:
        as_owner("down")
    script = f"import quorra; print(quorra.open('{cluster.dir}').run.values)"
    opened = call(COLLEAGUE, sys.executable, "-c", script, **member)
    assert opened.stdout == "[0]\n", opened.stderr[-300:]
