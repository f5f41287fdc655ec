"""Faults of disks, power and the network; changes of membership; and storms of many at once."""

import contextlib
import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

from audit.rig import damage
from audit.rig.exports import exporting
from audit.rig.fault import VIEWER_TIMEOUT_S, fault
from audit.rig.host import Host, Target
from audit.rig.rig import Rig
from audit.rig.strikes import (
    cut,
    forgetting,
    harmless_strikes,
    one_way,
    others,
    storm,
    together,
    without_power,
)
from support import mounts
from support.cluster import wait_until

SHORT_BYTES = 4 << 20
MOST_NAMED = 12  # ranks, in a status
NOTICE_S = 7  # a rank measures its free space every 5 s


# ---- Disks and power ----


@fault("host", needs_root=True)
def disk_full(rig: Rig) -> Iterator[None]:
    with rig.ranks_staying_up(), rig.random.choice(rig.hosts).disk.full():
        yield
        for _ in range(5):
            rig.await_acknowledgment()


@fault("several", needs_root=True)
def disk_lost_while_another_is_full(rig: Rig) -> Iterator[None]:
    """What was acknowledged meanwhile must have had two real copies."""
    full, unlucky = rig.random.sample(rig.hosts, 2)
    rank = rig.any("rank", unlucky)
    with full.disk.full():
        with rig.ranks_staying_up():
            rig.await_acknowledgment()
        with without_power(rig, [full, unlucky]):
            damage.wipe(rank.dir)
    yield


def await_disks_named(rig: Rig) -> None:
    """Every one. Early checkpoints and moves may make room, so whatever is freed is taken too."""
    ranks = rig.nodes("rank")[:MOST_NAMED]

    def named() -> bool:
        for host in rig.hosts:
            if shutil.disk_usage(host.disk.path).free > SHORT_BYTES + (1 << 20):
                with contextlib.suppress(OSError):  # a rank has taken some of it meanwhile
                    mounts.fill(host.disk.path, but=SHORT_BYTES)
        reason = rig.clients.status()["waiting_for"] or ""
        places = (f"{rank.name} ({rank.host.address}:{rank.dir})" for rank in ranks)
        return reason.startswith("room on the disks of") and all(p in reason for p in places)

    wait_until(named, "the disks to be named", 30)


def await_maps(rig: Rig) -> None:
    """Again and again, for longer than any timer that could take them away."""
    until = time.monotonic() + 2 * NOTICE_S
    while time.monotonic() < until:
        rig.await_map()


@fault("several", needs_root=True)
def every_disk_runs_short(rig: Rig) -> Iterator[None]:
    """Commits wait, but the maps can be read, even of shards that were left late."""
    with rig.ranks_staying_up():
        with together(host.disk.full(but=SHORT_BYTES) for host in rig.hosts):
            await_disks_named(rig)
            await_maps(rig)
        yield
        rig.await_map()


@fault("several", needs_root=True)
def every_disk_runs_short_between_runs(rig: Rig) -> Iterator[None]:
    """All ranks notice before the next run ends."""
    rig.clients.quorra("pause")
    time.sleep(NOTICE_S)
    rig.await_runs_under_way()
    rig.clients.wait_for(lambda status: not status["late_shards"], "every shard")
    with rig.ranks_staying_up():
        with together(host.disk.full(but=SHORT_BYTES) for host in rig.hosts):
            time.sleep(NOTICE_S)
            rig.clients.quorra("resume")
            await_disks_named(rig)
            await_maps(rig)
        yield


@fault("host", needs_root=True)
def disk_failing(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    host.disk.fail()
    yield
    host.crash()
    host.disk.remount()
    host.boot()


@fault("host", needs_root=True)
def host_loses_power(rig: Rig) -> Iterator[None]:
    with without_power(rig, [rig.random.choice(rig.hosts)]):
        yield


@fault("several", needs_root=True)
def everything_loses_power(rig: Rig) -> Iterator[None]:
    """Right after an acknowledgment, and no solver is left to send anything again."""
    rig.await_acknowledgment()
    with without_power(rig, rig.hosts):
        rig.kill_load()
    rig.start_load()
    yield


# ---- The network ----


@fault("host", needs_root=True)
def host_cut_off(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    with cut(host, others(rig, host) + [rig.clients]):
        yield


@fault("host", needs_root=True)
def leader_cut_off_with_the_clients(rig: Rig) -> Iterator[None]:
    """Clients reach both sides, and go on asking the deposed leader."""
    host = rig.any("leader").host
    with cut(host, others(rig, host)):
        yield
        time.sleep(VIEWER_TIMEOUT_S)


@fault("host", needs_root=True)
def host_cut_from_the_servers(rig: Rig) -> Iterator[None]:
    """Its ranks look well to the solvers, and never learn that their shards have moved."""
    host = rig.any("standby").host
    rig.await_wide_run()
    with cut(host, others(rig, host)):
        yield
        time.sleep(2 * VIEWER_TIMEOUT_S)
        rig.await_runs_under_way()


@fault("host", needs_root=True)
def host_deaf(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    with one_way(others(rig, host) + [rig.clients], [host]):
        yield


@fault("host", needs_root=True)
def host_mute(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    with one_way([host], others(rig, host) + [rig.clients]):
        yield


@fault("host", needs_root=True)
def two_hosts_cut_apart(rig: Rig) -> Iterator[None]:
    """Both still reach the third, and the clients."""
    first, second = rig.random.sample(rig.hosts, 2)
    with cut(first, [second]):
        yield


@fault("host", needs_root=True)
def host_cut_from_the_clients(rig: Rig) -> Iterator[None]:
    """Its ranks look well to the other servers. The host is not the leader's."""
    with cut(rig.any("standby").host, [rig.clients]):
        yield


@fault("host", needs_root=True)
def leader_cut_from_the_clients(rig: Rig) -> Iterator[None]:
    """It keeps its lease and its ranks, but no solver can reach it."""
    with cut(rig.any("leader").host, [rig.clients]):
        yield


@fault("several", needs_root=True)
def every_host_cut_off(rig: Rig) -> Iterator[None]:
    pairs = itertools.combinations(rig.hosts, 2)
    with together(cut(first, [second]) for first, second in pairs):
        time.sleep(rig.random.uniform(3, 12))
    yield


# ---- Membership ----


@fault("change")
def rank_joins_and_one_is_drained(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    old = rig.any("rank", host)
    host.quorra("server", *host.host_options, "--ranks", 1)
    yield
    before = rig.ranks_per_host
    rig.await_status(lambda status: shares(status, host) > before, "a share for a new rank")
    host.quorra("drain", old.name)
    shutil.rmtree(old.dir, ignore_errors=True)


def shares(status: dict[str, Any], host: Host) -> int:
    return sum(bool(n.get("primaries")) for n in status["nodes"] if n["host"] == host.address)


@fault("change")
def shards_move_under_a_pin(rig: Rig) -> Iterator[None]:
    """So many ranks join that some shard leaves all its holders, which stay well. Then they go."""
    old = rig.nodes("rank")
    more = rig.ranks_per_host * rig.clients.study["server"]["replicas"]

    def a_shard_has_left(status: dict[str, Any]) -> bool:
        names = [rank.name for rank in old]
        kept = sum(n["primaries"] + n["backups"] for n in status["nodes"] if n["name"] in names)
        return kept < sum(node.get("primaries", 0) for node in status["nodes"])

    with rig.pinned():
        rig.await_acknowledgment()
        await_checkpoints(rig, old)  # new holders start from these, and so lack the pinned epoch
        for host in rig.hosts:
            host.quorra("server", *host.host_options, "--ranks", more)
        yield
        rig.clients.wait_for(a_shard_has_left, "a shard to leave all its holders")
        rig.await_health()
        time.sleep(VIEWER_TIMEOUT_S)
        for rank in set(rig.nodes("rank")) - set(old):
            rank.host.quorra("drain", rank.name)
        rig.await_health()


def await_checkpoints(rig: Rig, ranks: list[Target]) -> None:
    """A new one of every shard. docs/internals/formats.md has the files' names."""

    def files() -> set[Path]:
        return {file for rank in ranks for file in rank.dir.glob("shard-*.checkpoint")}

    nodes = rig.clients.wait_for(lambda status: True, "a leader")["nodes"]
    shards, before = sum(node.get("primaries", 0) for node in nodes), files()
    while len({file.name.split("-")[1] for file in files() - before}) < shards:
        rig.await_acknowledgment()


@fault("change")
def oldest_host_replaced(rig: Rig) -> Iterator[None]:
    rig.add_host()
    yield
    rig.await_health()
    old = rig.hosts.pop(0)
    rig.hosts[-1].quorra("drain", old.address)
    old.crash()


@fault("host")
def host_destroyed_and_replaced(rig: Rig) -> Iterator[None]:
    old = rig.hosts.pop(rig.random.randrange(len(rig.hosts)))
    old.crash()
    yield
    rig.add_host()
    rig.hosts[0].quorra("drain", old.address)


# ---- Storms ----


@fault("several")
def storm_of_crashes_and_cuts(rig: Rig) -> Iterator[None]:
    with exporting(rig):
        storm(rig, harmless_strikes(rig))
        yield


@fault("several")
def storm_with_one_forgetful_rank(rig: Rig) -> Iterator[None]:
    """Its directory goes back, again and again, to what it was before the storm."""
    with forgetting(rig, rig.any("rank")) as forget:
        storm(rig, harmless_strikes(rig) + [forget] * 8)
    yield


@fault("several")
def storm_while_shards_move(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    old = rig.any("rank", host)
    strikes = harmless_strikes(rig)
    none_to_spare = len(rig.nodes("rank")) == rig.clients.study["server"]["replicas"]
    host.quorra("server", *host.host_options, "--ranks", 1, "--no-wait")
    if none_to_spare:  # the drain is rightly refused until the new rank is up
        wait_until(lambda: len(rig.nodes("rank", host, "up")) > rig.ranks_per_host, "the new rank")
    with ThreadPoolExecutor(1) as pool:
        drained = pool.submit(rig.clients.quorra, "drain", old.name)
        storm(rig, strikes)
        yield
        drained.result()
