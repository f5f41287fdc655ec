"""Copies, backups and earlier studies at the same path. Each "host" is another loopback address."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Iterator

import pytest

from support.backups import copy_while_it_runs
from support.browser import Browser
from support.cluster import (
    TIMEOUT_S,
    ROOT,
    Cluster,
    MakeCluster,
    private_network,
    send_signal,
    wait_until,
)
from support.launched import job_processes, release, runs_of, script_solver, wait_until_holding
from support.slurm import Slurm
from support.studies import check_live, play, synthetic_study
from support.viewer import Viewer, page_link

pytestmark = pytest.mark.ordinary

RUNS = 20
ENDLESS = 5000
# Each makes $2 a copy of $1, and leaves in place what it can of an existing $2.
COPIERS = {
    "cp": 'mkdir -p "$2" && cp -a "$1/." "$2"',
    "tar": 'mkdir -p "$2" && tar -C "$1" -c . | tar -C "$2" -x',
    "links": 'cp -al "$1" "$2"',
}


def copy(source: Path, destination: Path, how: str = "cp") -> None:
    subprocess.run(["sh", "-c", COPIERS[how], "sh", source, destination], check=True)


def put_back(backup: Path, path: Path) -> None:
    """Sets aside what is there, whose processes may still be running."""
    path.rename(path.with_suffix(".old"))
    copy(backup, path)


@contextlib.contextmanager
def viewing(cluster: Cluster) -> Iterator[None]:
    with subprocess.Popen(cluster.command("view"), stdout=subprocess.PIPE, text=True) as viewer:
        try:
            assert viewer.stdout and "/view/" in viewer.stdout.readline()
            yield
        finally:
            viewer.terminate()


def stopped_after(cluster: Cluster, runs: list[int], *options: str | Path) -> Cluster:
    play(cluster.up(*options), runs)
    cluster.down()
    return cluster


def test_viewing_a_backup_neither_sets_the_study_back_nor_takes_its_runs(make_cluster):
    live, backup = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    stopped_after(live, [0, 1], "--host", private_network() + "1", "--base-port", "10500")
    copy(live.dir, backup.dir)
    stopped_after(live, [2, 3])

    assert "may be a copy" in backup.quorra("view", check=False).stderr
    backup.quorra("restore")
    with viewing(backup):
        play(live.up(), [4])
        assert check_live(backup) == [0, 1]
        assert check_live(live) == [0, 1, 2, 3, 4]
    live.down()
    assert check_live(live.up()) == [0, 1, 2, 3, 4]


def contents(folder: Path) -> dict[Path, tuple[int, bytes]]:
    files = (file for file in folder.rglob("*") if file.is_file())
    return {file: (file.stat().st_ino, file.read_bytes()) for file in files}


@pytest.mark.parametrize("how", ["cp", "links"])
def test_no_command_in_a_copy_reaches_its_running_original_and_once_restored_it_serves_apart(
    make_cluster, how
):
    live, other = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    play(live.up(), [0])
    copy_while_it_runs("sh", "-c", COPIERS[how], "sh", live.dir, other.dir)
    play(live, [1])
    pids, untouched = sorted(live.processes()), contents(other.dir)

    assert not other.status()["serving"]
    commands = [[word] for word in "down status view export runs pause boot".split()]
    commands += [["server", "--host", "127.0.0.2"], ["invite", other.home / "invitation"]]
    commands += [["up", other.study_file], ["run", other.study_file], ["drain", "coordinator-0"]]
    for command in commands:
        refusal = other.quorra(*command, check=False)
        assert refusal.returncode == 2 and "may be a copy" in refusal.stderr, command
    assert "--force" in other.quorra("restore", check=False).stderr
    assert how == "links" or contents(other.dir) == untouched

    other.quorra("restore", "--force")
    before = check_live(other)
    assert how == "links" or before == [0]  # a hard link sees what is appended
    play(other.up(), [3])
    play(live, [4])
    assert (check_live(live), check_live(other)) == ([0, 1, 4], [*before, 3])
    assert sorted(live.processes()) == pids


def test_a_copy_is_read_from_its_maps_file_with_a_warning_if_that_may_be_stale(make_cluster):
    import quorra

    live, backup = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    copy(stopped_after(live, [0]).dir, backup.dir)
    with pytest.raises(quorra.QuorraError, match="may be a copy"):
        quorra.open(backup.dir)

    live.quorra("export")
    copy(live.dir, backup.dir)
    assert backup.quorra("export", "--if-stale").stderr == ""
    copy(stopped_after(live, [1]).dir, backup.dir)
    untouched = contents(backup.dir)
    with pytest.warns(UserWarning, match="may lack the study's newest runs"):
        assert check_live(backup) == [0]
    assert contents(backup.dir) == untouched


def test_a_study_that_was_moved_to_another_disk_starts_on_its_owners_word(make_cluster):
    old, new = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    secret = stopped_after(old, [0]).secret
    copy(old.dir, new.dir)
    shutil.rmtree(old.dir)
    assert f"QUORRA_ORIGINAL={new.dir}" in new.quorra("up", new.study_file, check=False).stderr

    new.environment["QUORRA_ORIGINAL"] = str(new.dir)
    new.up()
    del new.environment["QUORRA_ORIGINAL"]
    new.down()
    assert check_live(new) == [0] and new.secret == secret


def test_a_restore_takes_the_data_dir_and_not_the_ranks_that_were_once_gathered(make_cluster):
    cluster = make_cluster(synthetic_study(RUNS))
    stopped_after(cluster, [0], "--data-dir", cluster.home / "data")
    for rank in cluster.home.glob("data/*/rank-*/"):
        copy(rank, cluster.dir / "nodes" / rank.name)
    stopped_after(cluster, [1]).quorra("restore")
    assert check_live(cluster.up()) == [0, 1]


def test_python_knows_a_copy_that_happens_to_get_its_originals_inode_numbers(make_cluster):
    import quorra

    live, other = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    play(live.up(), [0])
    live.quorra("export")
    copy_while_it_runs("sh", "-c", COPIERS["cp"], "sh", live.dir, other.dir)
    play(live, [1])
    origin = other.dir / "origin"
    _, birth, _, file_system, _ = origin.read_text().split(maxsplit=4)
    if birth == "0":
        pytest.skip("this file system keeps no birth times")
    inode, folder_inode = origin.stat().st_ino, other.dir.stat().st_ino
    origin.write_text(f'{inode} {birth} {folder_inode} {file_system} "{other.dir}"\n')

    assert quorra.open(other.dir)["run"].values.tolist() == [0]
    assert quorra.open(live.dir)["run"].values.tolist() == [0, 1]


def test_a_stopped_study_may_be_renamed_and_keeps_its_secret_and_its_data_dir(make_cluster):
    old, new = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    secret = stopped_after(old, [0], "--data-dir", old.home / "data").secret
    old.dir.rename(new.dir)

    play(new.up(), [1])
    assert check_live(new) == [0, 1] and new.secret == secret


@pytest.mark.as_root
def test_a_study_on_an_overlay_file_system_is_not_taken_for_a_copy(make_cluster, tmp_path):
    """Over two file systems, it numbers a folder afresh each time that it has forgotten it."""
    cluster = make_cluster()
    cluster.dir = tmp_path / "merged" / "study"
    up, down = shlex.join(cluster.command("up", cluster.study_file)), shlex.join(
        cluster.command("down")
    )
    script = f"""mkdir lower upper work merged && mount -t tmpfs none lower &&
        mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=work,xino=off merged ||
            exit 77
        start_and_stop() {{ {up} >/dev/null && {down} >/dev/null && cat merged/study/secret; }}
        start_and_stop && mount -o remount merged && start_and_stop &&
        mv merged/study merged/old && cp -al merged/old merged/study && ! start_and_stop"""
    command = ["unshare", "--mount", "sh", "-c", script]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    if result.returncode == 77 or result.stderr.startswith("unshare"):
        pytest.skip("cannot mount an overlay")
    first, again = result.stdout.split()
    assert first == again and not result.returncode and "may be a copy" in result.stderr


@pytest.mark.as_root
def test_a_running_study_is_not_harmed_through_a_mount_that_hides_its_locks(make_cluster):
    live, laptop = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    play(live.up(), [0])
    pids, secret = sorted(live.processes()), live.secret
    laptop.dir.mkdir()
    commands = [["export", "--if-stale"], ["view"], ["restore"], ["up", live.study_file]]
    script = f"bindfs {live.dir} {laptop.dir} || exit 77; trap 'umount {laptop.dir}' EXIT; "
    script += "; ".join(f"{shlex.join(laptop.command(*words))}; echo $?" for words in commands)
    command = ["unshare", "--mount", "sh", "-c", script]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    if result.returncode == 77 or result.stderr.startswith("unshare"):
        pytest.skip("cannot mount with FUSE")

    assert result.stdout.split() == ["2"] * len(commands)
    play(live, [1])
    assert (check_live(live), sorted(live.processes()), live.secret) == ([0, 1], pids, secret)


def test_a_copy_never_uses_the_data_dir_of_its_original(make_cluster):
    live, backup = make_cluster(synthetic_study(RUNS)), make_cluster(synthetic_study(RUNS))
    stopped_after(live, [0], "--data-dir", live.home / "data")
    copy(live.dir, backup.dir)
    copy(live.home / "data", backup.home / "data")
    play(live.up(), [1])

    for command in (["view"], ["up", backup.study_file], ["restore"]):
        refusal = backup.quorra(*command, check=False)
        assert refusal.returncode == 2
    assert str(live.home / "data") in refusal.stderr

    backup.quorra("restore", "--data-dir", backup.home / "data")
    play(backup.up(), [2])
    play(live, [3])
    assert (check_live(live), check_live(backup)) == ([0, 1, 3], [0, 2])


def test_of_two_directories_that_name_one_data_dir_only_one_can_use_it(make_cluster):
    first, second, hidden = (make_cluster(synthetic_study(RUNS)) for _ in range(3))
    stopped_after(first, [0], "--data-dir", first.home / "data")
    copy(first.dir, second.dir)
    first.dir.rename(hidden.dir)  # so that, as on another machine, the copy cannot see it
    second.quorra("restore")

    hidden.up()
    assert "is in use by another copy" in second.run(check=False).stderr
    hidden.down()
    assert "belongs to another copy" in second.run(check=False).stderr
    hidden.dir.rename(first.dir)  # out of sight again
    second.quorra("restore", "--force")
    first.dir.rename(hidden.dir)
    stopped_after(second, [1])
    assert "belongs to another copy" in hidden.run(check=False).stderr
    assert check_live(second.up()) == [0, 1]


@pytest.mark.parametrize("how", ["cp", "tar"])
def test_a_backup_that_is_written_over_the_study_is_known_for_one(make_cluster, how):
    cluster = stopped_after(make_cluster(synthetic_study(RUNS)), [0])
    assert len(list(cluster.dir.glob("witness/coordinator-?"))) == 2  # or a later one would stay
    assert len(list(cluster.dir.glob("witness/coordinator-?.twin"))) == 2
    copy(cluster.dir, cluster.home / "backup")
    secret = stopped_after(cluster, [1]).secret
    copy(cluster.home / "backup", cluster.dir, how)

    assert "may be a copy" in cluster.quorra("up", cluster.study_file, check=False).stderr
    cluster.quorra("restore")
    play(cluster.up(), [2])
    assert check_live(cluster) == [0, 2] and cluster.secret != secret


def test_a_backup_is_restored_with_its_data_dir_while_the_study_is_under_load(make_cluster):
    cluster = make_cluster(synthetic_study(ENDLESS, "--seconds=0.2"))
    data, backup = cluster.home / "data", cluster.home / "backup"
    stopped_after(cluster, [0, 1], "--data-dir", data)
    copy(cluster.dir, backup / "study")
    copy(data, backup / "data")
    old_run = cluster.start_run()
    cluster.wait_for_committed(12)
    assert "is running" in cluster.quorra("restore", check=False).stderr

    put_back(backup / "study", cluster.dir)
    put_back(backup / "data", data)
    cluster.quorra("restore")
    assert old_run.wait(TIMEOUT_S) == 2
    wait_until(lambda: not cluster.processes(), "the old nodes to stop")
    assert check_live(cluster.up()) == [0, 1]
    cluster.start_run()
    cluster.wait_for_committed(12)
    assert check_live(cluster)[:2] == [0, 1]


def three_hosts(make_cluster: MakeCluster) -> list[Cluster]:
    """Each has its own directory and data directory, and a backup of both after runs 0 and 1."""
    study = synthetic_study(RUNS, changes={"server": {"ranks": 3}})
    first, *others = hosts = [make_cluster(study) for _ in range(3)]
    net = private_network()

    def host_options(host: Cluster) -> tuple:
        address = f"{net}{hosts.index(host) + 1}"
        return "--host", address, "--base-port", 10500, "--data-dir", host.home / "data"

    first.up(*host_options(first), "--ranks", 1, "--no-wait")
    first.quorra("invite", first.home / "invitation")
    for host in others:
        host.quorra(
            "server", "--invitation", first.home / "invitation", *host_options(host), "--no-wait"
        )
    first.wait_until_healthy()
    play(first, [0, 1])
    stop(hosts)
    for host in hosts:
        for name in ("study", "data"):
            copy(host.home / name, host.home / "backup" / name)
    return hosts


def stop(hosts: list[Cluster]) -> None:
    for host in hosts:
        host.down()
    wait_until(lambda: not any(host.processes() for host in hosts), "every host to stop")


def start(hosts: list[Cluster]) -> None:
    hosts[0].up("--no-wait")
    for host in hosts[1:]:
        host.quorra("boot")


def restore(host: Cluster, *options: str | Path) -> None:
    for name in ("study", "data"):
        put_back(host.home / "backup" / name, host.home / name)
    wait_until(lambda: not host.processes(), "the old nodes to stop")
    host.quorra("restore", *options)


def test_hosts_with_their_own_directories_are_restored_while_the_others_still_run(make_cluster):
    first, second, third = hosts = three_hosts(make_cluster)
    start(hosts)
    play(first, [2, 3])

    with pytest.raises(AssertionError, match="quorra boot"):  # it would fork this host off
        restore(first)
    first.quorra("restore", "--force")
    invitation = first.dir / "invitation"
    play(third, [4])  # what is left of the old study goes on, and must stay apart
    assert not first.status()["serving"]
    assert "restored" in third.quorra("server", "--invitation", invitation, check=False).stderr

    restore(second, "--invitation", invitation)
    restore(third, "--invitation", invitation)
    first.wait_until_healthy()
    play(third, [5])
    assert [check_live(host) for host in hosts] == 3 * [[0, 1, 5]]
    for in_the_boot_line in "invitation", "not mounted":  # neither is of any use now
        third.quorra("boot", "--invitation", first.home / in_the_boot_line)


def test_hosts_are_restored_on_machines_with_other_names_by_one_command_each(make_cluster):
    net = private_network()
    joining: list = []
    hosts = [(old, make_cluster(old.study)) for old in three_hosts(make_cluster)]
    for number, (old, new) in enumerate(hosts, 1):
        copy(old.home / "backup", new.home)
        shutil.rmtree(old.home)
        new.quorra("restore", "--host", f"{net}{number}", "--data-dir", new.home / "data", *joining)
        joining = ["--invitation", hosts[0][1].dir / "invitation"]

    assert {node["host"] for node in new.wait_until_healthy()["nodes"]} == {net + n for n in "123"}
    play(new, [2])
    assert check_live(new) == [0, 1, 2]


def test_the_backups_of_several_hosts_are_viewed_in_one_directory(make_cluster):
    first, *_ = hosts = three_hosts(make_cluster)
    start(hosts)
    play(first, [2])
    archive = make_cluster(first.study)
    copy(first.home / "backup" / "study", archive.dir)
    assert "rank-0" in archive.quorra("restore", "--gathered", check=False).stderr

    for host in hosts:
        for rank in host.home.glob("backup/data/*/rank-*/"):
            copy(rank, archive.dir / "nodes" / rank.name)
    archive.quorra("restore", "--gathered")
    with viewing(archive):
        assert (check_live(archive), check_live(first)) == ([0, 1], [0, 1, 2])


def roll_back_unnoticed(cluster: Cluster, backup: Path, survivors: list[int]) -> None:
    """As a file system does when it returns to a snapshot. The survivors are frozen meanwhile."""
    others = set(cluster.processes()) - set(survivors)
    for pid in [*survivors, *others]:
        os.kill(pid, signal.SIGSTOP)
    try:
        for pid in others:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not others & set(cluster.processes()), "the nodes to die")
        for name in ("nodes", "witness"):
            put_back(backup / name, cluster.dir / name)
        (cluster.dir / "witness/name").unlink()  # as if the home had gone back too
        cluster.quorra("server", "--no-wait")
        cluster.wait_for_committed(0)
    finally:
        for pid in survivors:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.as_root
def test_no_viewer_or_standby_follows_a_study_that_has_been_rolled_back(make_cluster, tmp_path):
    import quorra

    cluster = make_cluster(synthetic_study(RUNS, changes={"mesh": {"shape": [50, 20]}}))
    copy(stopped_after(cluster, [0], "--host", private_network() + "1").dir, tmp_path / "backup")
    play(cluster.up(), range(1, 12))
    maps = quorra.open(cluster.dir, patience=1)
    standby = next(node for node in cluster.nodes() if node["state"] == "standby")
    # Of the last commit. A standby hears of an entry only from the next, so never of the very last.
    shown = int(Viewer(cluster).json("/v1/snapshot")["epoch_bookmark"][:16], 16)
    high_water_mark = cluster.dir / "witness" / standby["name"]
    wait_until(
        lambda: int(high_water_mark.read_text().split()[0]) >= shown, "the standby to hear of it"
    )

    with Browser(tmp_path) as page:
        page.open(page_link(cluster))
        page.wait_for_caption("12 runs")
        roll_back_unnoticed(cluster, tmp_path / "backup", [standby["pid"]])

        def standby_refuses() -> bool:
            return b"is behind" in Viewer(cluster, standby["url"]).request("/v1/snapshot")[1]

        wait_until(standby_refuses, "the standby to refuse")
        play(cluster, range(19, 0, -1))  # now it has as many epochs, but of other runs
        page.wait_for_text("warning", "is behind")
        assert "12 runs" in page.caption
    with pytest.raises(quorra.Unavailable, match="is behind"):
        maps["depth"].load()


def test_no_launcher_or_solver_follows_a_study_that_has_been_rolled_back(make_cluster):
    cluster = make_cluster({"runs": {"count": 3, "concurrency": 1}})
    script_solver(cluster, "hold()")
    copy(stopped_after(cluster, []).dir, cluster.home / "backup")
    cluster.environment["QUORRA_PATIENCE_S"] = "3"
    run = cluster.up().start_run()
    wait_until_holding(cluster, 1)
    survivors = [run.pid, *cluster.processes("launcher"), *job_processes(cluster)]
    roll_back_unnoticed(cluster, cluster.home / "backup", survivors)

    release(cluster)
    (solver_log,) = cluster.dir.glob("runs/*/*/solver.log")
    wait_until(lambda: "OutcomeUnknown" in solver_log.read_text(), "the solver to give up")
    wait_until(lambda: "is behind" in (cluster.home / "run.log").read_text(), "the remedy")
    assert list(cluster.dir.glob("runs/*/*/solver.log")) == [solver_log]
    wait_until(lambda: "`quorra restore`" in cluster.status()["waiting_for"], "the study to stop")
    cluster.down()
    cluster.quorra("restore")
    assert [run["attempts"] for run in runs_of(cluster.up())] == [[], [], []]


def test_a_rank_that_missed_the_restore_cannot_bring_the_old_timeline_back(make_cluster):
    cluster = make_cluster(synthetic_study(RUNS, changes={"server": {"ranks": 4}}))
    copy(stopped_after(cluster, [0]).dir, cluster.home / "backup")
    for run in (1, 2, 3):  # each start has a higher term
        stopped_after(cluster, [run])
    put_back(cluster.home / "backup", cluster.dir)
    cluster.quorra("restore")
    play(cluster.up(), [4])

    with cluster.held_down("rank-3") as directory:
        put_back(cluster.dir.with_suffix(".old") / "nodes" / "rank-3", directory)
        (directory / "stamp").unlink()  # so that only its terms give it away
    wait_until(lambda: "restored" in cluster.node("rank-3")["problem"], "the rank to say why")
    play(cluster, [5])
    cluster.down()
    play(cluster.up("--no-wait"), [6])
    assert check_live(cluster) == [0, 4, 5, 6]
    with cluster.held_down("rank-3") as directory:
        shutil.rmtree(directory)
    cluster.wait_until_healthy()


def test_a_rank_of_another_restore_of_the_same_backup_is_left_out(make_cluster):
    first, second = (make_cluster(synthetic_study(RUNS)) for _ in range(2))
    copy(stopped_after(first, [0]).dir, second.dir)
    first.quorra("restore")
    second.quorra("restore")
    stopped_after(second, [1])

    stray = first.dir / "nodes" / "rank-1"
    put_back(second.dir / "nodes" / "rank-1", stray)
    assert "restored apart" in first.quorra("up", first.study_file, check=False).stderr
    shutil.rmtree(stray)
    assert check_live(first.up()) == [0]


@pytest.mark.parametrize("directory, data", [("tuesday", "monday"), ("monday", "tuesday")])
def test_gathered_folders_of_another_stop_are_refused(make_cluster, directory, data):
    cluster = make_cluster(synthetic_study(RUNS))
    for run, day in enumerate(["monday", "tuesday"]):
        stopped_after(cluster, [run], "--data-dir", cluster.home / "data")
        copy(cluster.dir, cluster.home / day / "study")
        copy(cluster.home / "data", cluster.home / day / "data")
    archive = make_cluster(cluster.study)
    copy(cluster.home / directory / "study", archive.dir)
    for rank in cluster.home.glob(f"{data}/data/*/rank-*/"):
        copy(rank, archive.dir / "nodes" / rank.name)

    refusal = archive.quorra("restore", "--gathered", check=False)

    assert refusal.returncode != 0
    assert ("an earlier stop" if data == "monday" else "a later stop") in refusal.stderr


def test_data_that_is_older_than_the_backup_is_refused(make_cluster):
    cluster = make_cluster(synthetic_study(RUNS))
    data = cluster.home / "data"
    stopped_after(cluster, [0], "--data-dir", data)
    copy(data, cluster.home / "monday-data")
    stopped_after(cluster, [1])
    copy(data, cluster.home / "tuesday-data")
    copy(cluster.dir, cluster.home / "tuesday")
    put_back(cluster.home / "tuesday", cluster.dir)
    put_back(cluster.home / "monday-data", data)

    assert "from an earlier stop" in cluster.quorra("restore", check=False).stderr

    shutil.rmtree(data)
    copy(cluster.home / "tuesday-data", data)
    cluster.quorra("restore")
    assert check_live(cluster.up()) == [0, 1]


def test_data_that_is_newer_than_the_backup_is_taken_only_on_request(make_cluster):
    cluster = make_cluster(synthetic_study(RUNS))
    stopped_after(cluster, [0], "--data-dir", cluster.home / "data")
    copy(cluster.dir, cluster.home / "backup")
    stopped_after(cluster, [1])
    put_back(cluster.home / "backup", cluster.dir)
    cluster.quorra("restore")
    cluster.quorra("restore")  # to repeat it is no request

    refusal = cluster.quorra("up", cluster.study_file, check=False).stderr
    assert "counted after the backup" in refusal and "`quorra restore --force`" in refusal
    cluster.down()
    cluster.quorra("restore", "--force")
    assert check_live(cluster.up()) == [0, 1]


def test_a_backup_from_after_a_crash_is_restored_though_its_mark_trails(make_cluster):
    cluster = make_cluster(synthetic_study(RUNS))
    stopped_after(cluster, [0], "--data-dir", cluster.home / "data")
    copy(cluster.dir / "witness", cluster.home / "witness")
    play(cluster.up(), [1])
    cluster.kill_everything()
    copy(cluster.dir, cluster.home / "backup")
    copy(cluster.home / "witness", cluster.home / "backup" / "witness")
    copy(cluster.home / "data", cluster.home / "backup of data")
    put_back(cluster.home / "backup", cluster.dir)
    put_back(cluster.home / "backup of data", cluster.home / "data")
    cluster.quorra("restore", "--force")
    assert check_live(cluster.up()) == [0, 1]


def test_a_cold_start_prefers_the_restored_ledger_to_one_of_the_old_timeline(make_cluster):
    """The rank of the old timeline has had more leaders, and is heard first."""
    cluster = make_cluster(synthetic_study(RUNS))
    copy(stopped_after(cluster, [0]).dir, cluster.home / "backup")
    for run in (1, 2, 3):
        stopped_after(cluster, [run])
    put_back(cluster.home / "backup", cluster.dir)
    cluster.quorra("restore")
    stopped_after(cluster, [4])

    nodes = cluster.dir / "nodes"
    put_back(cluster.dir.with_suffix(".old") / "nodes" / "rank-1", nodes / "rank-1")
    (nodes / "rank-1" / "stamp").unlink()  # so that only its terms give it away
    shutil.rmtree(nodes / "etcd-0")
    with cluster.held_down("rank-0"):
        cluster.up("--no-wait")
        wait_until(lambda: "rank-0" in cluster.status()["waiting_for"], "the old ledger to be read")

    def left_out() -> list[str]:
        return [rank["name"] for rank in cluster.nodes("rank") if "restored" in rank["problem"]]

    assert wait_until(left_out, "a rank to say that it is of another timeline") == ["rank-1"]
    with cluster.held_down("rank-1") as directory:
        shutil.rmtree(directory)
    cluster.wait_until_healthy()
    assert check_live(cluster) == [0, 4]


# Waits before it attaches, and then sends the number that it was given.
LATE_SOLVER = """
import os, pathlib, sys, time
import numpy, quorra

home, value = pathlib.Path(__file__).parent, sys.argv[1]
(home / f"{value}.pid").write_text(str(os.getpid()))
while not (home / f"{value}.go").exists():
    time.sleep(0.05)
try:
    with quorra.attach(numpy.arange(1000)) as writer:
        for step in range(4):
            writer.send("depth", step, numpy.full(1000, float(value)))
    outcome = "counted"
except quorra.QuorraError as error:
    outcome = type(error).__name__
(home / f"{value}.outcome").write_text(outcome)
"""


def read_when_written(file: Path) -> str:
    return wait_until(lambda: file.read_text() if file.exists() else "", file.name)


@pytest.mark.as_root
@pytest.mark.parametrize(
    "launcher, fate",
    [("local", "deleted"), ("local", "restored"), ("slurm", "restored"), ("own", "deleted")],
)
def test_a_job_counts_only_in_the_study_that_started_it(make_cluster, launcher, fate):
    with contextlib.ExitStack() as cleanup:
        cluster = make_cluster({"runs": {"count": 1}})
        solver = cluster.home / "solver.py"
        solver.write_text(LATE_SOLVER)
        if launcher == "slurm":
            cluster.environment |= cleanup.enter_context(Slurm()).variables
            cluster.revise({"runs": {"scheduler": "slurm", "slurm": {"poll_interval": 0.5}}})

        def launch(value: int) -> "subprocess.Popen[str]":
            script = str(solver) if launcher == "own" else "{home}/" + solver.name
            command = [sys.executable, script, str(value)]
            cluster.revise({"runs": {"command": command}})
            if launcher != "own":
                process = cluster.start_run()
            else:
                own = [sys.executable, ROOT / "examples/own-launcher/launcher.py", cluster.up().dir]
                process = subprocess.Popen(own + command, env=cluster.environment, text=True)
                cleanup.callback(process.kill)
            pid = int(read_when_written(cluster.home / f"{value}.pid"))
            cleanup.callback(send_signal, pid, signal.SIGKILL)
            return process

        copy(stopped_after(cluster, []).dir, cluster.home / "backup")
        first = launch(111)
        os.kill(first.pid, signal.SIGSTOP)
        cluster.kill_everything()
        first.kill()
        shutil.rmtree(cluster.dir)
        if fate == "restored":
            copy(cluster.home / "backup", cluster.dir)
            cluster.quorra("restore")

        second = launch(2)
        (cluster.home / "111.go").touch()
        assert read_when_written(cluster.home / "111.outcome") == "Refused"
        (cluster.home / "2.go").touch()
        assert second.wait(TIMEOUT_S) == 0

        import quorra

        assert float(quorra.open(cluster.dir)["depth"].max()) == 2
        assert [len(run["attempts"]) for run in runs_of(cluster.up())] == [1]


def test_a_job_that_had_attached_gives_up_after_a_restore(make_cluster):
    cluster = make_cluster({"runs": {"count": 1}})
    script_solver(cluster, "hold()")
    copy(stopped_after(cluster, []).dir, cluster.home / "backup")
    cluster.start_run()
    wait_until_holding(cluster, 1)
    job = job_processes(cluster)  # the solver, and its watcher
    cluster.kill_everything()
    put_back(cluster.home / "backup", cluster.dir)
    cluster.quorra("restore")
    cluster.up()

    release(cluster)
    log = cluster.dir.with_suffix(".old") / "runs/0/1/solver.log"
    try:
        wait_until(lambda: "restored since the run attached" in log.read_text(), "the job to end")
    finally:
        for process in job:
            send_signal(process, signal.SIGKILL)
    assert runs_of(cluster)[0]["attempts"] == []


@pytest.mark.parametrize("how", COPIERS)
def test_the_example_launcher_claims_no_run_of_the_original_through_a_copy(
    make_cluster: MakeCluster, how: str
) -> None:
    study, backup = make_cluster({"runs": {"count": 1}}).up(), make_cluster()
    copy_while_it_runs("sh", "-c", COPIERS[how], "sh", study.dir, backup.dir)
    example = ROOT / "examples/own-launcher/launcher.py"
    launcher = [sys.executable, str(example), str(backup.dir), "false"]
    result = subprocess.run(launcher, capture_output=True, text=True, timeout=TIMEOUT_S)
    runs = study.status()["runs"]
    assert (runs["waiting"], runs["resubmitted"]) == (1, 0)
    assert result.returncode and "is a copy" in result.stderr


@pytest.mark.parametrize("linked", ["nodes", "nodes/rank-1", "roster"])
def test_a_copy_is_refused_until_it_shares_nothing_through_a_link(
    make_cluster: MakeCluster, tmp_path: Path, linked: str
) -> None:
    study, backup = stopped_after(make_cluster(), [0]), make_cluster()
    (study.dir / linked).symlink_to((study.dir / linked).rename(tmp_path / "larger disk"))
    copy(study.dir, backup.dir)
    assert backup.quorra("export", check=False).returncode == 2
    assert f"{linked} -> " in backup.quorra("restore", check=False).stderr
    (backup.dir / linked).unlink()
    copy(tmp_path / "larger disk", backup.dir / linked)
    backup.quorra("restore")
    stopped_after(backup, [1])
    assert check_live(study.up()) == [0]


def test_a_study_that_was_set_aside_cannot_use_linked_data_that_a_restore_took(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study, aside = stopped_after(make_cluster(), [0]), make_cluster()
    (study.dir / "nodes").symlink_to((study.dir / "nodes").rename(tmp_path / "nodes"))
    copy(study.dir.rename(aside.dir), study.dir)
    study.quorra("restore")
    stopped_after(study, [1])
    assert "another copy" in aside.quorra("up", aside.study_file, check=False).stderr
    assert check_live(study.up()) == [0, 1]
