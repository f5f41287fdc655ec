"""An empty, old, moved or copied directory never stands for the study. Hosts are on loopback."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster, MakeCluster, wait_until
from support.mounts import needs_mounts, small_disk
from support.studies import check_live, play, solver, synthetic_study

STUDY = synthetic_study(20)


def two_hosts(make_cluster: MakeCluster, state: Path) -> tuple[Cluster, Cluster]:
    first, second = make_cluster(STUDY), make_cluster(STUDY)
    for host in first, second:
        host.environment["XDG_STATE_HOME"] = str(state)
    first.up().quorra("invite", first.home / "invitation")
    second.quorra("server", "--invitation", first.home / "invitation", "--host", "127.0.0.2")
    play(first, [0, 1])

    def notes() -> list[Path]:
        return [note for note in state.glob("quorra/[!.]*") if "127.0.0." in note.read_text()]

    wait_until(lambda: len(notes()) == 2, "each host to hear of the other")
    return first, second


def send_a_run(through: Cluster) -> "subprocess.CompletedProcess[str]":
    environment = through.environment | {"QUORRA_DIR": str(through.dir), "QUORRA_RUN": "7"}
    return subprocess.run(solver(), env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("number", [1, 2])
def test_a_host_that_has_lost_its_directory_begins_no_second_study(
    make_cluster: MakeCluster, tmp_path: Path, number: int
) -> None:
    hosts = two_hosts(make_cluster, tmp_path / "state")
    lost, name = hosts[number - 1], f"127.0.0.{number}"
    hosts[0].quorra("invite", tmp_path / "invitation")
    lost.quorra("down", "--host", name)
    shutil.rmtree(lost.dir)
    for _ in range(2):
        refusal = lost.quorra("up", lost.study_file, "--host", name, check=False)
        assert refusal.returncode == 2 and "quorra boot" in refusal.stderr
    lost.quorra("boot", "--host", name, "--invitation", tmp_path / "invitation")
    lost.wait_for_committed(2)
    assert check_live(lost) == [0, 1]


def test_a_study_that_was_stopped_and_deleted_is_begun_afresh_on_any_host(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    hosts = two_hosts(make_cluster, tmp_path / "state")
    hosts[0].down()
    for host in hosts:
        wait_until(lambda: not host.processes(), "its nodes to end")
        shutil.rmtree(host.dir)
        assert host.up("--allow-new").status()["committed"] == 0


def without_a_home(study: Cluster) -> Cluster:
    study.environment["XDG_STATE_HOME"] = str(study.study_file / "no folder")
    return study


@pytest.mark.parametrize("has_a_home", [True, False])
def test_no_study_is_begun_unasked_where_one_was_lost(
    make_cluster: MakeCluster, has_a_home: bool
) -> None:
    study = make_cluster(STUDY) if has_a_home else without_a_home(make_cluster(STUDY))
    play(study.up(), [0])
    study.down()
    lost = study.dir.rename(study.home / "lost")
    for command in "up", "run":
        refusal = study.quorra(command, study.study_file, check=False)
        assert refusal.returncode == 2 and "--allow-new" in refusal.stderr
    lost.rename(study.dir)
    assert check_live(study.up("--allow-new")) == [0]


@pytest.mark.parametrize("has_a_home", [True, False])
def test_a_study_that_has_ended_is_run_again_unasked_but_not_served_empty(
    make_cluster: MakeCluster, has_a_home: bool
) -> None:
    study = make_cluster(synthetic_study(3))
    for _ in range(2):
        (study if has_a_home else without_a_home(study)).run()
        shutil.rmtree(study.dir)
    assert "--allow-new" in study.quorra("up", study.study_file, check=False).stderr


def test_a_study_that_was_killed_and_lost_is_asked_about(make_cluster: MakeCluster) -> None:
    study = make_cluster(STUDY).up()
    play(study, [0])
    notes = Path(study.environment["XDG_STATE_HOME"])
    wait_until(lambda: list(notes.glob("quorra/reached-*")), "the note of its first run")
    study.kill_everything()
    shutil.rmtree(study.dir)
    assert "--allow-new" in study.quorra("run", study.study_file, check=False).stderr


def test_a_rollback_is_noticed_without_a_home(make_cluster: MakeCluster) -> None:
    study = without_a_home(make_cluster(STUDY))
    play(study.up(), [0])
    study.down()
    subprocess.run(["cp", "-a", study.dir, old := study.home / "old"], check=True)
    play(study.up(), [1])
    study.down()
    shutil.rmtree(study.dir)
    old.rename(study.dir)
    study.environment["QUORRA_ORIGINAL"] = str(study.dir)  # as a snapshot keeps its inodes
    study.up("--no-wait")
    wait_until(lambda: "old copies" in study.status()["waiting_for"], "a refusal")
    assert not study.status()["serving"]


def test_a_study_of_which_no_note_can_be_kept_does_not_start(make_cluster: MakeCluster) -> None:
    study = without_a_home(make_cluster(STUDY))
    (study.home / f".quorra-notes.{os.geteuid()}").touch()
    refusal = study.quorra("up", study.study_file, check=False)
    assert refusal.returncode == 2 and "Set XDG_STATE_HOME" in refusal.stderr
    assert not study.dir.exists()


@needs_mounts
def test_no_study_is_begun_in_the_place_of_one_whose_disk_is_not_mounted(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = make_cluster(STUDY)
    with small_disk(tmp_path / "scratch", 400e6) as disk:
        study.dir = disk / "user" / "study"
        study.up().down()
        shutil.rmtree(study.dir.parent)
        study.up().down()  # afresh, on purpose
    refusal = study.quorra("up", study.study_file, check=False)
    assert refusal.returncode == 2 and f"{disk}, which is not mounted" in refusal.stderr
    Path(refusal.stderr.rpartition("first delete ")[2].strip()).unlink()
    study.up()


@pytest.mark.parametrize("how", ["-a", "-al"])
@pytest.mark.parametrize("stopped", [True, False])
def test_a_solver_that_is_given_a_copy_is_refused(
    make_cluster: MakeCluster, how: str, stopped: bool
) -> None:
    study, copy = make_cluster(STUDY).up(), make_cluster(STUDY)
    if stopped:
        study.down()
    subprocess.run(["cp", how, study.dir, copy.dir])  # files may vanish
    study.up()
    refusal = send_a_run(copy)
    assert refusal.returncode and "may be a copy" in refusal.stderr
    assert study.status()["committed"] == 0


def test_a_solver_is_not_refused_a_running_study_that_only_looks_like_a_copy(
    make_cluster: MakeCluster,
) -> None:
    study, mount = make_cluster(STUDY).up(), make_cluster(STUDY)
    subprocess.run(["cp", "-a", study.dir, mount.dir])
    shutil.rmtree(mount.dir / "locks")  # a second mount has other inodes, and the same heartbeat
    (mount.dir / "locks").symlink_to(study.dir / "locks")
    assert send_a_run(mount).returncode == 0
    assert check_live(study) == [7]


def test_a_study_that_was_moved_while_it_ran_must_be_restored(make_cluster: MakeCluster) -> None:
    study, moved = make_cluster(STUDY).up(), make_cluster(STUDY)
    play(study, [0])
    subprocess.run(["cp", "-a", study.dir, moved.dir])
    play(study, [1])
    study.down()
    shutil.rmtree(study.dir)
    moved.environment["QUORRA_ORIGINAL"] = str(moved.dir)
    file = str(moved.study_file)
    for command in ["down"], ["up", file], ["run", file], ["boot"], ["server"], ["export"]:
        refusal = moved.quorra(*command, check=False)
        assert refusal.returncode == 2 and "restore --force" in refusal.stderr, command
    moved.quorra("restore", "--force")
    assert check_live(moved.up()) == [0]


def test_an_archive_of_a_running_study_does_not_pass_for_it(make_cluster: MakeCluster) -> None:
    study, unpacked = make_cluster(synthetic_study(20)).up(), make_cluster(synthetic_study(20))
    play(study, [0])
    subprocess.run(["cp", "-a", study.dir, unpacked.dir])  # files may vanish
    play(study, [1])
    study.down()
    shutil.rmtree(study.dir)
    an_hour_ago = time.time() - 3600
    for file in unpacked.dir.rglob("*"):
        os.utime(file, (an_hour_ago, an_hour_ago), follow_symlinks=False)
    unpacked.environment["QUORRA_ORIGINAL"] = str(unpacked.dir)
    started = unpacked.quorra("up", unpacked.study_file, check=False)
    if started.returncode != 0 and "restore" not in started.stderr:
        pytest.fail(started.stderr)
    assert started.returncode != 0 or check_live(unpacked) == [0, 1]


@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_copy_from_an_earlier_stop_shows_nothing_until_it_is_restored(
    make_cluster: MakeCluster, elsewhere: bool
) -> None:
    study, old = make_cluster(STUDY).up(), make_cluster(STUDY)
    play(study, [0])
    study.down()
    subprocess.run(["cp", "-a", study.dir, old.dir], check=True)
    play(study.up(), [1])
    study.down()
    shutil.rmtree(study.dir)
    if not elsewhere:
        old.dir = old.dir.rename(study.dir)
    old.environment["QUORRA_ORIGINAL"] = str(old.dir)
    old.up("--no-wait")
    wait_until(
        lambda: (now := old.status())["serving"] or "old copies" in now["waiting_for"], "an outcome"
    )
    assert not old.status()["serving"]
    old.down()
    old.quorra("restore")
    assert check_live(old.up()) == [0]
