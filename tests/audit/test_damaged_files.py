"""One file that is damaged, lost or unreadable is survived, or else named."""

import os
import signal
import ssl
import subprocess
import time
from errno import EIO, ESTALE
from pathlib import Path

import pytest
import xarray

import quorra
from audit.lab.scenario import assert_promises_hold
from support.cluster import ROOT, Cluster, merged, send_signal, wait_until, within
from support.given_values import one_run
from support.preload import preload
from support.studies import check_live, play, synthetic_study


def test_one_lost_identity_file_does_not_lose_the_study(site):
    machines = site.three_sharing(*site.data)
    machines[0].must("down")
    identity = site.dir / "identity"
    contents = identity.read_bytes()
    identity.unlink()
    up = ("up", site.file, *site.over(*machines), "--timeout", 10)
    if not machines[0].accepts(*up):  # it says to copy the file from another host
        files = (file for file in site.root.rglob("*") if file.is_file())
        assert any(contents in file.read_bytes() for file in files), "no host has a copy"
        identity.write_bytes(contents)
        machines[0].must(*up)
    assert machines[0].manifest() == [0, 1]


def test_one_hosts_damaged_roster_does_not_change_the_study(site):
    uniform = {"distribution": "uniform", "min": 1, "max": 2}
    site.revise(parameters={"inflow": uniform})
    n01, _, n03 = site.three_apart()
    before = n01.inflows()
    # one bit, on one host's disk
    for name in "definition", "spare/definition":
        with open(n03.disk / "D" / name, "r+b") as file:
            damaged = file.read().replace(b'"max" = 2', b'"max" = 3')
            assert b'"max" = 3' in damaged
            file.seek(0)
            file.write(damaged)
    time.sleep(15)
    n01.must("export", "later.nc")
    with xarray.open_dataset(site.home / "later.nc") as maps:
        assert dict(zip(maps["run"].values, maps["parameter_inflow"].values)) == before
    n01.must("down")
    n01.must("up", site.file, "--no-wait")


def test_a_failed_read_of_the_roster_does_not_stop_the_host(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0])
    [supervisor] = cluster.nodes("supervisor")
    log = cluster.dir / "logs" / f"{supervisor['name']}.log"

    with faults.during("open", ESTALE, "node_supervisor", "/roster/tenure"):
        send_signal(supervisor["pid"], signal.SIGKILL)
        wait_until(lambda: log.read_text().count("starts") > 1, "a new supervisor", 30)
        time.sleep(1)

    time.sleep(10)
    assert within(30, lambda: cluster.status()["serving"]), f"nodes: {cluster.processes()}"


def test_a_failed_read_of_the_roster_retires_no_rank(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    cluster.quorra("server", "--ranks", 1)
    play(cluster, [0])
    cluster.down()

    with faults.during("open", ESTALE, "quorra_up", "/roster/start-keys"):
        done = cluster.quorra("up", cluster.study_file, check=False)
    assert done.returncode == 2 and "start-keys: Stale file handle" in done.stderr, done.stderr
    cluster.up()

    time.sleep(5)
    assert [rank["state"] for rank in cluster.nodes("rank")] == ["up"] * 3


@pytest.mark.parametrize("file", ["roster/rank-0.duty", "roster/start-keys", "witness", "locks"])
def test_a_damaged_small_file_is_survived_or_named(site, file):
    site.three_sharing()[0].must("down")
    path = site.dir / file
    if file == "locks":  # as a cleaner of old files does
        for lock in path.iterdir():
            lock.unlink()
    elif file == "witness":
        mark = next(path.glob("coordinator-*"))
        mark.write_text("9" + mark.read_text())
    else:
        path.write_bytes(path.read_bytes().replace(b"na", b"nb", 1))
    (n04,) = site.add("n04")  # the next allocation
    done = n04.quorra("up", site.file, "--host", "n04", "--timeout", 8)
    assert done.returncode == 0, done.stderr[-500:]
    assert n04.manifest() == [0, 1]


DAMAGE = {
    "deleted": lambda contents: None,
    "emptied": lambda contents: b"",
    "halved": lambda contents: contents[: len(contents) // 2],
    "flipped": lambda contents: contents[:-20] + bytes([contents[-20] ^ 1]) + contents[-19:],
}


def small_files(folder: Path) -> list[Path]:
    names = "secret identity restored-from definition fingerprint origin".split()
    return [*(folder / name for name in names), *folder.glob("roster/[!.]*")]


def damage_each(files: list[Path], how: str) -> None:
    for file in files:
        damaged = DAMAGE[how](file.read_bytes().rjust(20))
        file.unlink() if damaged is None else file.write_bytes(damaged)


@pytest.mark.ordinary
@pytest.mark.parametrize("how", DAMAGE)
def test_every_small_file_is_rebuilt_from_its_spare_and_the_spare_from_it(make_cluster, how):
    cluster = make_cluster(synthetic_study(8, changes={"mesh": {"shape": [50, 20]}}))
    play(cluster.up("--data-dir", cluster.home / "data"), [0])
    cluster.down()
    cluster.quorra("restore")
    play(cluster.up(), [1])
    cluster.down()
    secret = cluster.secret

    damage_each([*small_files(cluster.dir / "spare"), *cluster.home.glob("data/*/*.timeline")], how)
    play(cluster.up(), [2])
    cluster.down()
    damage_each([*small_files(cluster.dir), *cluster.home.glob("data/*/rank-*/stamp")], how)
    warnings = cluster.quorra("export").stderr
    for name in "secret", "identity", "definition", "fingerprint", "origin", "roster/rank-0.duty":
        assert f"{cluster.dir / name} was lost or damaged" in warnings
    play(cluster.up(), [3])

    pids = sorted(cluster.processes())
    damage_each(small_files(cluster.dir), how)
    time.sleep(2)
    assert check_live(cluster) == [0, 1, 2, 3]
    assert (cluster.secret, sorted(cluster.processes())) == (secret, pids)


@pytest.mark.parametrize("how", ["deleted", "flipped"])
def test_a_study_stays_open_to_its_group_until_it_is_closed(make_cluster, how):
    cluster = make_cluster(synthetic_study(8)).up("--group", os.getgid())
    cluster.down()
    note = cluster.dir / "group"
    sound = note.read_bytes()
    damage_each([note], how)
    assert f"{note} was lost or damaged" in cluster.quorra("down").stderr
    assert note.read_bytes() == sound

    note.unlink()
    subprocess.run(["chmod", "-R", "go=", cluster.dir], check=True)
    cluster.up()
    assert not [*cluster.dir.rglob("group")]


def test_a_damaged_authority_is_written_again(make_cluster):
    cluster = make_cluster().up()
    authority = cluster.dir / "authority.pem"
    certificate = ssl.PEM_cert_to_DER_cert(authority.read_text())
    authority.write_text(ssl.DER_cert_to_PEM_cert(certificate.replace(b"99991231", b"19991231")))
    cluster.quorra("status")
    assert b"99991231" in ssl.PEM_cert_to_DER_cert(authority.read_text())


def test_damaged_maps_are_never_read_as_other_numbers(make_cluster):
    cluster = make_cluster(synthetic_study(8)).up()
    play(cluster, [0, 1])
    cluster.quorra("export")
    cluster.down()
    file = cluster.dir / "maps.nc"
    sound = xarray.load_dataset(file)["depth"].values
    some = sound.ravel()[:8].tobytes()
    file.write_bytes(file.read_bytes().replace(some, bytes([some[0] ^ 1]) + some[1:]))

    with pytest.raises(RuntimeError, match="NetCDF"):
        xarray.load_dataset(file)
    cluster.quorra("export")
    assert (xarray.load_dataset(file)["depth"].values == sound).all()


@pytest.mark.parametrize("damage", ["index", "zeros", "label"])
def test_damage_that_netcdf_does_not_see_is_mended(make_cluster, damage):
    cluster = make_cluster(synthetic_study(8))
    (cluster.home / "t.csv").write_text("gate\n" + "gate_0\ngate_1\n" * 4)
    cluster.revise({"design": {"table": "t.csv"}})
    cluster.run()
    file = cluster.dir / "maps.nc"
    sound, data = xarray.load_dataset(file), bytearray(file.read_bytes())
    if damage == "index":  # a node of a B-tree loses one of its five entries
        data[data.index(b"TREE\x01\x00\x05\x00") + 6] ^= 1
    elif damage == "zeros":
        start = data.index(sound["depth"].values.ravel()[:8].tobytes()) // 4096 * 4096 + 4096
        data[start : start + 65536] = bytes(65536)
    else:
        data[data.index(b"gate_0", data.index(b"GCOL")) + 5] ^= 1
    file.write_bytes(data)
    with quorra.open(cluster.dir) as maps:
        assert maps.equals(sound)


def test_a_damaged_invitation_is_refused(make_cluster):
    first, second = make_cluster().up("--host", "127.0.0.1"), make_cluster()
    invitation = first.home / "invitation"
    first.quorra("invite", invitation)
    invitation.write_bytes(invitation.read_bytes().replace(b'"active"', b'"activd"', 1))
    joining = second.quorra(
        "server", "--invitation", invitation, "--host", "127.0.0.2", check=False
    )
    assert "is not a whole invitation" in joining.stderr


BAD_BLOCK = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* The first block of the file that the link $BAD_BLOCK names cannot be read. All else can. */
static ssize_t checked(int fd, void* to, size_t bytes, off_t at) {
  char link[64], path[4096] = "", bad[4096] = "";
  ssize_t (*real)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread64");
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (at < 4096 && readlink(getenv("BAD_BLOCK"), bad, sizeof bad - 1) > 0 &&
      readlink(link, path, sizeof path - 1) > 0 && strcmp(path, bad) == 0) {
    errno = EIO;
    return -1;
  }
  return real(fd, to, bytes, at);
}
ssize_t pread(int fd, void* to, size_t bytes, off_t at) { return checked(fd, to, bytes, at); }
ssize_t pread64(int fd, void* to, size_t bytes, off_t at) { return checked(fd, to, bytes, at); }
"""


def starts(cluster: Cluster, name: str) -> int:
    return (cluster.dir / "logs" / f"{name}.log").read_text().count(" starts, as")


@pytest.mark.parametrize(
    "damage",
    [
        "unreadable",
        "control_flipped",
    ],
)
def test_one_unreadable_block_is_repaired_like_any_other_damage(make_cluster, tmp_path, damage):
    shim = preload(BAD_BLOCK, tmp_path / "bad_block.so")
    cluster = make_cluster(synthetic_study(10))  # two ranks and two replicas: the defaults
    cluster.environment |= shim | {"BAD_BLOCK": str(tmp_path / "bad")}
    play(cluster.up(), range(3))

    victim = sorted(Path(cluster.node("rank-1")["dir"]).glob("shard-*"))[0].resolve()
    if damage == "unreadable":
        (tmp_path / "bad").symlink_to(victim)
    else:
        with open(victim, "r+b") as file:
            file.write(b"\xff" * 64)
    time.sleep(6)  # for the scrubber to come by

    counted = one_run(cluster, 3, seconds=45)
    assert counted, f"rank-1 has started {starts(cluster, 'rank-1')} times, and no run can count"
    assert check_live(cluster) == [0, 1, 2, 3]


def test_a_file_that_cannot_even_be_opened_or_synced_is_rebuilt(make_faulty_cluster, faults):
    """Two ranks, so that no run counts without the one that is struck."""
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0])
    folder = cluster.dir / "nodes" / "rank-1"
    cases = [(f"{call},unlink", "") for call in ("open", "stat", "sync")]
    for run, (calls, name) in enumerate([*cases, ("rename", "marks"), ("sync", "marks.new")], 1):
        with faults.during(calls, EIO, "node_rank", name or str(min(folder.glob("shard-*")))):
            before = starts(cluster, "rank-1")
            cluster.kill("rank-1")
            assert one_run(cluster, run, seconds=30), f"{calls} {name}"
            assert faults.struck() and starts(cluster, "rank-1") == before + 1
    assert check_live(cluster) == list(range(6))


def test_a_search_for_its_files_that_fails_ends_no_running_rank(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0])
    with faults.during("open", EIO, "node_rank", "nodes/rank-1/shard-"):
        wait_until(lambda: faults.struck() > 12 or starts(cluster, "rank-1") > 1, "the scrubber")
        assert starts(cluster, "rank-1") == 1


@pytest.mark.parametrize("calls,path", [("sync", "rank-1/shard-"), ("readdir", "rank-1")])
def test_a_rank_whose_disk_keeps_failing_is_named_and_done_without(
    make_faulty_cluster, faults, calls, path
):
    cluster = make_faulty_cluster(merged(synthetic_study(8), {"server": {"ranks": 3}})).up()
    play(cluster, [0])
    with faults.during(calls, EIO, "node_rank", "nodes/" + path):
        cluster.kill("rank-1")
        play(cluster, range(1, 4))
        for _ in range(2):
            wait_until(
                lambda: "Input/output error" in cluster.node("rank-1")["problem"], "its name", 20
            )
            time.sleep(3)
        play(cluster, range(4, 8))
        assert check_live(cluster) == list(range(8))


CRAWLING_DISK = r"""
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
/* Each read of a rank's files takes two seconds, for the first thirty of a process. */
static time_t began;
__attribute__((constructor)) static void start(void) { began = time(0); }
ssize_t pread(int file, void* out, size_t size, off_t offset) {
  ssize_t (*real)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  if (size != 1 && size != 256 && time(0) - began < 30) sleep(2); /* those are of locks */
  return real(file, out, size, offset);
}
"""


def test_a_start_waits_for_a_slow_disk_on_a_host_with_its_own_directory(site, tmp_path):
    n01, n02, n03 = site.three_apart()
    n01.must("down")
    n02.call("find", site.dir, "-name", "index", "-delete")  # or its rank would read very little
    library = preload(CRAWLING_DISK, site.home / "slow.so")["LD_PRELOAD"]
    n01.must("up", site.file, "--no-wait")
    n02.must("boot", "--host", "n02", LD_PRELOAD=library)
    n03.must("boot", "--host", "n03")
    done = n01.quorra("up", site.file, "--timeout", 10, timeout=100)
    assert done.returncode == 0 and "is reading its disk" in done.stderr
    assert n01.manifest() == [0, 1]


def test_an_unreadable_ledger_in_a_restored_study_is_fetched_again(make_faulty_cluster, faults):
    original, copy = (make_faulty_cluster(synthetic_study(8)) for _ in range(2))
    play(original.up(), [0])
    original.down()
    subprocess.run(["cp", "-a", original.dir, copy.dir], check=True)
    copy.quorra("restore")
    with faults.during("read", EIO, "node_rank", "rank-1/marks"):
        play(copy.up(), [1])
        assert faults.struck()
    assert check_live(copy) == [0, 1]


def test_one_unreadable_file_is_rebuilt(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0, 1])
    victim = min((cluster.dir / "nodes" / "rank-1").glob("shard-*"))

    faults.begin("read", EIO, "node_rank", str(victim))  # for as long as that file exists
    log = cluster.dir / "logs" / "rank-1.log"
    within(20, lambda: "leaving the study" in log.read_text())  # its scrub finds it
    time.sleep(5)

    healthy = within(60, lambda: cluster.status()["fully_replicated"])
    assert healthy, cluster.status()["waiting_for"]
    play(cluster, [2])
    assert check_live(cluster) == [0, 1, 2]


@pytest.mark.parametrize("file", ["roster/rank-0.duty", "witness/coordinator-*"])
def test_a_bad_sector_in_a_small_file_is_survived_like_other_damage(make_cluster, tmp_path, file):
    source = ROOT / "tests/audit/lab/worn_disks.c"
    cluster = make_cluster(synthetic_study(8))
    cluster.environment |= preload(source.read_text(), tmp_path / "worn_disks.so")
    play(cluster.up(), [0, 1])
    cluster.down()

    os.setxattr(next(cluster.dir.glob(file)), "user.bad_sector", b"0")

    cluster.quorra("up", cluster.study_file, "--timeout", 20)
    play(cluster, [2])
    assert check_live(cluster) == [0, 1, 2]


def test_a_bad_sector_in_the_roster_is_survived_after_a_power_cut(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "worn_disks=1", "bad_sector_after_a_power_cut")


def test_a_node_whose_lock_has_a_bad_sector_is_restarted(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "worn_disks=1", "bad_sector_in_a_lock")


@pytest.mark.parametrize(
    "file",
    [
        "study/locks/etcd-0",
        "study/locks/rank-0",
        "study/locks/supervisor-*",
        "data/*/rank-0.lock",
        "data/*/rank-0.timeline",
    ],
)
def test_a_bad_sector_in_a_lock_or_an_owners_note_is_survived(make_cluster, tmp_path, file):
    cluster = make_cluster(synthetic_study(8))
    cluster.environment |= preload(
        (ROOT / "tests/audit/lab/worn_disks.c").read_text(), tmp_path / "w.so"
    )
    play(cluster.up("--data-dir", cluster.home / "data"), [0])
    cluster.down()
    os.setxattr(next(cluster.home.glob(file)), "user.bad_sector", b"0")
    play(cluster.up("--timeout", 15), [1])
    assert check_live(cluster) == [0, 1]
    cluster.down()


def test_a_host_boots_though_neither_copy_of_a_file_can_be_read(tmp_path):
    assert_promises_hold(tmp_path, "1,1,1", "worn_disks=1", "item_and_spare_damaged")


def test_a_dataset_that_outlives_its_study_reads_no_damage(make_cluster):
    cluster = make_cluster(synthetic_study(8))
    play(cluster.up(), range(8))
    maps = quorra.open(cluster.dir)
    cluster.quorra("export")
    cluster.down()
    data = bytearray((file := cluster.dir / "maps.nc").read_bytes())
    data[data.index(b"TREE\x01\x00\x05\x00") + 6] ^= 1
    file.write_bytes(data)
    with pytest.raises(quorra.QuorraError, match="damaged"):
        maps["depth"].load()


def test_a_definition_that_is_one_write_behind_its_spare_is_not_called_damaged(make_cluster):
    """As a command finds it that comes between a server's two writes, or after a kill there."""
    cluster = make_cluster(synthetic_study(4)).up()
    file = cluster.dir / "definition"
    earlier = file.read_bytes()
    cluster.revise({"runs": {"concurrency": 3, "max_attempts": 7}})
    cluster.up().down()
    later = file.read_bytes()
    file.write_bytes(earlier)
    assert "damaged" not in cluster.quorra("down").stderr
    assert file.read_bytes() == later != earlier
