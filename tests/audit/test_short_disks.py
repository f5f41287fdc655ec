"""While disks are short of room, maps can be read, and the study goes on once there is some."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from errno import EDQUOT
from pathlib import Path
from typing import Any, Mapping

import numpy as np
import pytest

import quorra
from audit.lab.scenario import assert_promises_hold
from audit.rig.rig import why_not_isolated
from support.cluster import (
    QUORRA,
    Cluster,
    merged,
    private_network,
    send_signal,
    wait_until,
    within,
)
from support.given_values import lockgate_like
from support.mounts import Mount, fill, kept_full, needs_mounts
from support.open_bugs import is_open_but_not_run
from support.preload import HOLD, preload
from support.studies import HOST, check_live, plan_of, play, synthetic_study
from support.synthetic import Ensemble
from support.viewer import Viewer


class Spread(Cluster):
    """Each rank is on a host of its own, with a disk of its own. One more host has the rest."""

    def __init__(self, home: Path, mount: Mount, changes: Mapping[str, Any]) -> None:
        super().__init__(home, merged({"runs": {"count": 4000}, "server": {"threads": 1}}, changes))
        self._mount = mount
        self.network = private_network()
        self.disks: list[Path] = []
        self._solvers: list["subprocess.Popen[bytes]"] = []

    def start(self, disk_bytes: float) -> None:
        self.up("--host", self.network + "100", "--ranks", 0, "--no-wait")
        for _ in range(self.study["server"]["ranks"]):
            self.add_rank(disk_bytes)
        self.wait_until_healthy()

    def host(self, index: int) -> str:
        return self.network + str(index + 1)

    def rank(self, index: int) -> str:
        return f"rank-{self.host(index)}-0"

    def add_rank(self, disk_bytes: float) -> None:
        index = len(self.disks)
        self.disks.append(self._mount(self.home / f"disk-{index}", disk_bytes))
        where = ("--host", self.host(index), "--data-dir", self.disks[index])
        self.quorra("server", *where, "--coordinators", 0, "--etcd", 0, "--no-wait")

    def send(self, first: int, end: int, interval: float = 0) -> "subprocess.Popen[bytes]":
        ensemble = Ensemble("normal", cells=self.study["cells"], steps=self.study["steps"])
        runs = [f"--first-run={first}", f"--runs={end}", f"--start-interval={interval}"]
        self._solvers.append(
            subprocess.Popen(
                [HOST, *ensemble.arguments(), *runs, "--concurrency=4"],
                env=self.environment | {"QUORRA_DIR": str(self.dir)},
                stdout=subprocess.DEVNULL,
            )
        )
        return self._solvers[-1]

    def committed(self) -> int:
        return self.status()["committed"] or 0

    def goes_on(self, runs: int, seconds: float) -> bool:
        wanted = self.wait_for(lambda status: True, "a leader")["committed"] + runs
        return within(seconds, lambda: self.committed() >= wanted, pause=0.5)

    def crashes(self) -> int:
        logs = self.dir.glob("logs/rank-*.log")
        return sum(log.read_text().count("leaving the study") for log in logs)

    def describe(self) -> str:
        status = self.status()
        ranks = [(n["state"], n.get("primaries")) for n in status["nodes"] if n["role"] == "rank"]
        free = [shutil.disk_usage(disk).free // 1000 for disk in self.disks]
        return f"ranks {ranks}, kB free {free}, {self.crashes()} crashes; {status['waiting_for']}"

    def close(self) -> None:
        for solver in self._solvers:
            solver.kill()
            solver.wait()
        self.kill_everything()


def test_a_pause_after_a_lost_rank_does_not_stop_the_study_for_good(
    tmp_path: Path, mount: Mount
) -> None:
    with Spread(tmp_path, mount, {"cells": 100_000, "server": {"ranks": 4}}) as study:
        needed = plan_of(study)
        study.start(1.06 * needed["rank_least_disk_bytes"])  # enough "while a rank is out"
        assert study.send(0, 200).wait(120) == 0
        study.send(200, 4000, interval=0.1)
        study.quorra("down", "--host", study.host(0))
        time.sleep(4)
        study.wait_for(lambda status: status["fully_replicated"], "the lost copies")
        assert study.goes_on(20, 60), "three ranks are not enough, so the rig is wrong"
        for index in (1, 2, 3) * 3:  # about one pause in two stops it
            with study.paused(study.rank(index)):
                time.sleep(8)
            assert study.goes_on(40, 75), study.describe()


def map_status(cluster: Cluster) -> int:
    """The HTTP status of a whole map of one step, or 0 if nobody serves."""
    status = cluster.status()
    if not status["url"]:
        return 0
    try:
        return Viewer(cluster, status["url"]).request("/v1/maps/depth?steps=0")[0]
    except OSError:
        return 0


def test_maps_can_be_read_while_the_disks_are_short(tmp_path: Path, mount: Mount) -> None:
    with Spread(tmp_path, mount, {"cells": 100_000, "server": {"ranks": 3}}) as study:
        study.start(200e6)
        assert study.send(0, 200).wait(120) == 0
        study.wait_until_healthy()
        for disk in study.disks:
            fill(disk, but=1e6)
        answers = []
        for _ in range(10):  # no run is sent
            time.sleep(2)
            answers.append(map_status(study))
        assert set(answers) == {200} and not study.crashes(), f"{answers}: {study.describe()}"


# Under a user's quota, writes fail although the file system says that it has plenty of room.
AS_UNDER_A_QUOTA = """
#include <dlfcn.h>
#include <sys/statvfs.h>

static int with_room(int result, struct statvfs* status) {
  const unsigned long more = 1 << 24;
  if (result == 0) status->f_blocks += more, status->f_bfree += more, status->f_bavail += more;
  return result;
}
int fstatvfs(int file, struct statvfs* status) {
  int (*real)(int, struct statvfs*) = dlsym(RTLD_NEXT, "fstatvfs");
  return with_room(real(file, status), status);
}
int statvfs(const char* path, struct statvfs* status) {
  int (*real)(const char*, struct statvfs*) = dlsym(RTLD_NEXT, "statvfs");
  return with_room(real(path, status), status);
}
"""


def test_maps_can_be_read_when_a_quota_is_spent(tmp_path: Path, mount: Mount) -> None:
    with Spread(tmp_path, mount, {"cells": 100_000, "server": {"ranks": 2}}) as study:
        study.environment |= preload(AS_UNDER_A_QUOTA, tmp_path / "quota.so")
        study.start(110e6)
        solvers = study.send(0, 400, interval=0.02)
        within(40, lambda: solvers.poll() is not None or study.crashes())
        answers = []
        for _ in range(10):
            time.sleep(2)
            answers.append(map_status(study))
        assert set(answers[-5:]) == {200}, f"{answers}: {study.describe()}"


def test_new_ranks_relieve_a_study_whose_disks_are_short(tmp_path: Path, mount: Mount) -> None:
    changes = {"server": {"ranks": 3, "checkpoint_log_ratio": 0.25}}
    with Spread(tmp_path, mount, changes) as study:
        study.start(100e6)
        play(study, range(3))
        for disk in study.disks:
            fill(disk, but=2e6)
        time.sleep(7)  # a rank measures its disk every 5 s
        study.send(3, 50, interval=0.1)
        study.wait_for(lambda status: "add a rank" in status["waiting_for"], "the advice")
        for _ in range(2):  # these two could hold the whole study
            study.add_rank(200e6)
        assert study.goes_on(10, 90), study.describe()


def test_a_rank_that_began_on_a_full_disk_keeps_its_reserve(tmp_path: Path, mount: Mount) -> None:
    changes = {"cells": 10_000, "server": {"ranks": 2, "checkpoint_log_ratio": 2}}
    with Spread(tmp_path, mount, changes) as study:
        study.start(100e6)
        for index, disk in enumerate(study.disks):
            fill(disk, but=1e6)
            study.kill(study.rank(index))
            time.sleep(2)
            study.wait_until_healthy()
            (disk / "filler").unlink(missing_ok=True)
        for disk in study.disks:
            fill(disk, but=2e6)  # within the last 2.5%
        time.sleep(7)  # a rank measures its disk every 5 s
        study.send(0, 200, interval=0.05)
        assert not within(20, study.crashes), study.describe()


def test_late_shards_can_be_read_while_the_disks_are_short(tmp_path: Path, mount: Mount) -> None:
    changes = {"server": {"ranks": 3, "checkpoint_log_ratio": 0.25}}
    with Spread(tmp_path, mount, changes) as study:
        study.start(100e6)
        play(study, range(3))
        fill(study.disks[0], but=2e6)
        for disk in study.disks[1:]:
            fill(disk, but=12e6)
        time.sleep(7)  # a rank measures its disk every 5 s
        play(study, [3])  # the others keep the first rank's part
        for disk in study.disks[1:]:
            fill(disk, but=2e6)
        time.sleep(2)
        readable = within(45, lambda: map_status(study) == 200)
        assert not study.crashes(), "a rank that was short of disk has left"
        assert readable, f"{map_status(study)}: {study.describe()}"


def test_maps_can_be_read_when_disks_run_short_in_turn(tmp_path):
    assert_promises_hold(tmp_path, "2,2,2", "", "maps_as_disks_run_short_in_turn")


def test_a_full_disk_leaves_maps_or_is_named(tmp_path):
    assert_promises_hold(tmp_path, "2", "shared=1", "maps_on_full_disks")


def test_maps_can_be_read_on_a_disk_without_a_free_block(tmp_path):
    assert_promises_hold(tmp_path, "2", "shared=1", "maps_on_full_disks:0:only_maps")


@pytest.mark.parametrize("quota", [False, True], ids=["full", "quota"])
def test_maps_can_be_read_after_restarts_without_a_free_block(tmp_path, mount, quota):
    disk = mount(tmp_path / "disk", 400e6)
    with Cluster(disk / "home", synthetic_study(8)) as study:
        if quota:
            study.environment |= preload(AS_UNDER_A_QUOTA, tmp_path / "quota.so")
        play(study.up(), range(3))
        with kept_full(disk):
            for name in ("etcd-0", "rank-0", "rank-1", "coordinator-0"):
                for pid in study.processes(name):
                    send_signal(pid, signal.SIGKILL)
                assert within(30, lambda: map_status(study) == 200, pause=1), study.status()
            for stop in (study.kill_everything, study.down):
                stop()
                assert check_live(study.up()) == [0, 1, 2]
        play(study, [3])
        assert check_live(study) == [0, 1, 2, 3]


# With $FULL no file can grow, as if others always took what is freed before anyone else could.
AS_ON_NFS = """
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>

int fallocate(int file, int mode, off_t at, off_t count) { return errno = EOPNOTSUPP, -1; }
ssize_t pwrite(int file, const void* from, size_t count, off_t at) {
  ssize_t (*real)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  struct stat status;
  if (getenv("FULL") && fstat(file, &status) == 0 && at + count > status.st_size)
    return errno = ENOSPC, -1;
  return real(file, from, count, at);
}
"""


def test_maps_can_be_read_after_a_reboot_on_a_full_disk_that_sets_no_room_aside(tmp_path, mount):
    disk = mount(tmp_path / "disk", 400e6)
    with Cluster(disk / "home", synthetic_study(8)) as study:
        study.environment |= preload(AS_ON_NFS, tmp_path / "nfs.so")
        play(study.up(), range(3))
        study.kill_everything()
        for permit in list(study.dir.glob("nodes/*/.writer-*")):  # as of another boot
            permit.rename(permit.with_name(".writer-0000000000000001-2-3-in-4-5"))
        study.environment["FULL"] = "1"
        with kept_full(disk):
            for _ in range(2):
                assert check_live(study.up("--timeout", 20)) == [0, 1, 2]
                study.down()
        del study.environment["FULL"]
        play(study.up(), [3])
        assert check_live(study) == [0, 1, 2, 3]


# No file on that device gets another block.
AS_IF_FULL = """
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>

int fallocate(int file, int mode, off_t at, off_t count) { return errno = ENOSPC, -1; }
ssize_t pwrite(int file, const void* from, size_t count, off_t at) {
  ssize_t (*real)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  struct stat status;
  if (fstat(file, &status) == 0 && status.st_dev == atol(getenv("DEVICE")) &&
      at + count > 512 * status.st_blocks)
    return errno = ENOSPC, -1;
  return real(file, from, count, at);
}
"""


def test_maps_can_be_read_after_many_reboots_on_a_full_local_disk(tmp_path):
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    with contextlib.ExitStack() as cleanup:
        subprocess.run(["mkfs.ext4", "-q", "-Elazy_journal_init", image, "400M"], check=True)
        cleanup.callback(image.unlink)
        subprocess.run(["mount", "-oloop,noinit_itable", image, disk], check=True)
        cleanup.callback(lambda: subprocess.run(["umount", "--lazy", disk]))
        study = cleanup.enter_context(Cluster(tmp_path / "home", synthetic_study(8)))
        play(study.up("--data-dir", disk), range(3))
        study.environment |= preload(AS_IF_FULL, tmp_path / "full.so")
        study.environment["DEVICE"] = str(disk.stat().st_dev)
        for _ in range(3):
            study.kill_everything()
            permits = list(disk.glob("**/rank-*/.writer-*"))
            assert permits
            for permit in permits:  # as of another boot
                os.utime(permit, (0, 0))
                place = permit.name.partition("-in-")[2]
                permit.rename(permit.with_name(f".writer-0000000000000001-2-3-in-{place}"))
            assert check_live(study.up("--timeout", 30)) == [0, 1, 2]


def test_maps_can_be_read_though_etcd_has_no_room_for_its_folder(make_faulty_cluster, faults):
    study = make_faulty_cluster(synthetic_study(8)).up()
    play(study, range(3))
    study.down()
    shutil.rmtree(study.dir / "nodes" / "etcd-0")
    with faults.during("create", EDQUOT, "quorra", "/nodes/etcd-0"):
        assert check_live(study.up("--timeout", 20)) == [0, 1, 2]


def test_a_new_leader_shows_maps_though_no_rank_can_write_its_ledger(make_faulty_cluster, faults):
    study = make_faulty_cluster(synthetic_study(8)).up()
    play(study, range(3))
    time.sleep(3)  # until the ledger is quiet
    with faults.during("write", EDQUOT, "quorra", "/marks"):
        for with_etcd in (False, True):
            status = study.status()
            term = status["term"]
            for name in ["etcd-0", status["leader"]] if with_etcd else [status["leader"]]:
                for pid in study.processes(name):
                    send_signal(pid, signal.SIGKILL)

            def is_shown(before=term) -> bool:
                return study.status().get("term") != before and map_status(study) == 200

            assert within(30, is_shown, pause=1), study.status()
            assert check_live(study) == [0, 1, 2]
            assert "room on the disks" in study.status()["waiting_for"]
    play(study, [3])
    assert check_live(study) == [0, 1, 2, 3]


def test_an_extension_is_refused_if_its_kept_values_do_not_fit(
    tmp_path: Path, mount: Mount
) -> None:
    changes = {"cells": 100_000, "steps": 1, "fields": {"depth": {"keep_values": True}}}
    with Cluster(tmp_path, changes) as study:
        study.up("--data-dir", mount(tmp_path / "data", 300e6))
        result = study.quorra("extend", 5000, check=False)  # 4 GB, in two replicas
        assert result.returncode != 0, result.stdout
        assert study.status()["settings"]["run_count"] == 20


def test_an_extension_counts_a_disk_that_hosts_share_only_once(
    tmp_path: Path, mount: Mount
) -> None:
    changes = {"cells": 100_000, "steps": 1, "fields": {"depth": {"keep_values": True}}}
    hosts = ",".join(map(private_network().__add__, "12"))
    with Cluster(tmp_path, changes) as study:
        data = mount(tmp_path / "data", 1200e6)
        study.up("--data-dir", data, "--hosts", hosts, "--remote-shell", "sh -c")
        study.quorra("extend", 500)
        result = study.quorra("extend", 1800, check=False)  # 720 MB for each host
        assert "disk" in result.stderr and study.status()["settings"]["run_count"] == 500


@needs_mounts
def test_a_study_on_several_hosts_is_refused_if_its_disk_is_too_small(make_cluster, tmp_path):
    """The ranks need over 4 GB of disk between them, and share 200 MB. No run is sent."""
    cluster = make_cluster(lockgate_like(100_000, 3))
    small = tmp_path / "small"
    small.mkdir()
    network = private_network()
    hosts = ("--hosts", ",".join(network + last for last in "123"), "--remote-shell", "sh -c")

    def up(*options):
        line = 'mount -t tmpfs -o size=200M,mode=700 none "$1" && d="$1/study" && shift && '
        line += '"$@" --dir "$d"; status=$?; "$1" down --dir "$d" >/dev/null 2>&1; exit $status'
        words = [small, QUORRA, "up", cluster.study_file, *options]
        command = ["unshare", "-m", "sh", "-c", line, "sh", *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    assert "cannot fit" in up().stderr, "the control failed"
    done = up(*hosts)
    assert "disk" in done.stderr, "it was started, without even a warning:\n" + done.stdout


def test_an_export_that_fails_at_its_close_does_not_crash(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0])

    for spare in range(4):  # each close in turn
        with faults.during("close", EDQUOT, "quorra_export", "/out.nc", most=1, spare=spare):
            result = cluster.quorra("export", cluster.home / "out.nc", check=False)

        assert result.returncode >= 0, f"it was killed by signal {-result.returncode}"
        assert list(cluster.home.glob("*.partial")) == []


@needs_mounts
def test_the_draft_of_a_killed_export_makes_way_for_the_next(make_cluster, mount, faults, tmp_path):
    cluster = make_cluster({"cells": 20_000, "steps": 4}).up()  # whose maps take 7 MB
    export = "export", mount(tmp_path / "small", 11e6) / "flood.nc"
    with faults.during("rename", HOLD, "quorra_export", "/flood.nc"):
        environment = cluster.environment | faults.environment
        with subprocess.Popen(cluster.command(*export), env=environment) as first:
            try:
                wait_until(faults.struck, "its draft to be whole")
                assert "GB free" in cluster.quorra(*export, check=False).stderr
            finally:
                first.kill()
    cluster.quorra(*export)
    assert [file.name for file in (tmp_path / "small").iterdir()] == ["flood.nc"]


@needs_mounts
@is_open_but_not_run("late runs that outgrow the memory for records", "it takes gigabytes")
def test_maps_stay_readable_when_disks_fill_in_turn_behind_many_runs(
    tmp_path: Path, mount: Mount
) -> None:
    fields, runs = {"depth": {"outside": 0, "absolute_error": 0.01}}, {"concurrency": 48}
    keys = {"cells": 240_000, "steps": 256, "fields": fields, "runs": runs, "server": {"ranks": 3}}
    flooded = np.arange(15_000)  # the first three shards, one of each rank
    depths = np.random.default_rng(1).uniform(0, 300, (17, len(flooded))).astype("float32")
    with Spread(tmp_path, mount, keys) as study:

        def flood(run: int) -> None:
            with quorra.attach(flooded, dir=study.dir, run=run) as writer:
                writer.declare_footprint(len(flooded))
                for step in range(256):
                    writer.send("depth", step, depths[(step + run) % 17])

        def leave_2_mb(disk: Path) -> bool:
            size = f"remount,size={shutil.disk_usage(disk).used + 2_000_000}"
            return subprocess.run(["mount", "-o", size, disk], capture_output=True).returncode == 0

        study.start(4000e6)
        flood(0)
        wait_until(lambda: leave_2_mb(study.disks[0]), "a full disk")
        with ThreadPoolExecutor(48) as pool:
            list(pool.map(flood, range(1, 49)))  # the other two ranks keep the first's part
        for disk in study.disks[1:]:
            wait_until(lambda: leave_2_mb(disk), "a full disk")
        time.sleep(8)  # a rank measures its disk every 5 s
        route = "/v1/maps/depth?statistics=p50&steps=0"
        assert within(30, lambda: Viewer(study).request(route)[0] == 200), study.describe()
