"""The faults. Each begins and ends with a healthy study, and stays within what is promised.

A fault that the study should ride out is held until a new run has been acknowledged, so that it is
never a restart that ends the outage.
"""

import contextlib
import itertools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator

from audit.rig import damage
from audit.rig.exports import exporting
from audit.rig.host import Host, Target
from audit.rig.rig import RANKS_PER_HOST, Rig
from audit.rig.strikes import (
    all_down,
    back_up,
    cut,
    harmless_strikes,
    one_way,
    others,
    storm,
    together,
    without_power,
)

VIEWER_TIMEOUT_S = 4  # by then a viewer has put a new question to a frozen coordinator


@dataclass(frozen=True)
class Fault:
    """`steps` yields once, at the moment when the fault has struck."""

    name: str
    steps: Callable[[Rig], Iterator[None]]
    scope: str  # one "node", one "host", "several" at once, or a "change" of membership
    needs_root: bool

    def play(self, rig: Rig) -> None:
        rig.log.write("striking", fault=self.name)
        try:
            with contextlib.contextmanager(self.steps)(rig):
                rig.log.write("fault", fault=self.name, scope=self.scope)
                rig.await_acknowledgment()
            rig.await_health()
        except TimeoutError as error:
            raise TimeoutError(f"{self.name}: {error}") from error


FAULTS: dict[str, Fault] = {}


def fault(
    scope: str, needs_root: bool = False
) -> Callable[[Callable[[Rig], Iterator[None]]], Fault]:
    def register(steps: Callable[[Rig], Iterator[None]]) -> Fault:
        return FAULTS.setdefault(steps.__name__, Fault(steps.__name__, steps, scope, needs_root))

    return register


def old_copy(rig: Rig, target: Target) -> Path:
    copy = back_up(rig, target)
    for _ in range(rig.random.randint(1, 4)):
        rig.await_health()
    return copy


# ---- Processes ----


@fault("node")
def rank_killed(rig: Rig) -> Iterator[None]:
    rig.any("rank").kill()
    yield


@fault("node")
def rank_down(rig: Rig) -> Iterator[None]:
    with rig.any("rank").down():
        yield


@fault("node")
def rank_stopped(rig: Rig) -> Iterator[None]:
    with rig.any("rank").stopped():
        yield


@fault("several")
def rank_killed_while_recovering(rig: Rig) -> Iterator[None]:
    rank = rig.any("rank")
    with rank.down():
        damage.wipe(rank.dir)
    for _ in range(5):
        while not rank.host.processes(rank.name):
            time.sleep(0.01)
        time.sleep(rig.random.expovariate(8))
        rank.kill()
    yield


@fault("node")
def leader_killed(rig: Rig) -> Iterator[None]:
    rig.any("leader").kill()
    yield


@fault("node")
def leader_down(rig: Rig) -> Iterator[None]:
    with rig.any("leader").down():
        yield


@fault("node")
def leader_deposed_and_woken(rig: Rig) -> Iterator[None]:
    with rig.any("leader").stopped():
        yield
        time.sleep(VIEWER_TIMEOUT_S)


@fault("node")
def standby_down(rig: Rig) -> Iterator[None]:
    with rig.any("standby").down():
        yield


@fault("node")
def supervisor_killed(rig: Rig) -> Iterator[None]:
    rig.any("supervisor").kill()
    yield


@fault("node")
def etcd_stopped(rig: Rig) -> Iterator[None]:
    with rig.any("etcd").stopped():
        yield
        time.sleep(3)


@fault("several")
def everything_killed(rig: Rig) -> Iterator[None]:
    for host in rig.hosts:
        host.signal_all(signal.SIGSTOP)
    for host in rig.hosts:
        host.crash()
    for host in rig.hosts:
        host.boot()
    yield


@fault("several")
def study_stopped_and_started(rig: Rig) -> Iterator[None]:
    rig.random.choice(rig.hosts).down()
    for host in [*rig.hosts, rig.clients]:
        host.boot()
    yield


# ---- Directories ----


def restarted_after(target: Target, harm: Callable[[Path], None]) -> Iterator[None]:
    with target.down():
        harm(target.dir)
    yield


def restored(rig: Rig, target: Target) -> Iterator[None]:
    copy = old_copy(rig, target)
    yield from restarted_after(target, lambda directory: damage.restore(directory, copy))


@fault("node")
def rank_wiped(rig: Rig) -> Iterator[None]:
    yield from restarted_after(rig.any("rank"), damage.wipe)


@fault("node")
def rank_restored(rig: Rig) -> Iterator[None]:
    yield from restored(rig, rig.any("rank"))


@fault("node")
def rank_torn(rig: Rig) -> Iterator[None]:
    yield from restarted_after(rig.any("rank"), lambda path: damage.tear(path, rig.random))


@fault("node")
def rank_bits_flipped(rig: Rig) -> Iterator[None]:
    yield from restarted_after(rig.any("rank"), lambda path: damage.flip_bits(path, rig.random))


@fault("node")
def rank_bits_flipped_while_running(rig: Rig) -> Iterator[None]:
    """Pinned snapshots read its files. The restart leaves no damage for a later fault to meet."""
    rank = rig.any("rank")
    damage.flip_bits(rank.dir, rig.random)
    yield
    time.sleep(3)
    rank.kill()


@fault("node")
def etcd_wiped(rig: Rig) -> Iterator[None]:
    yield from restarted_after(rig.any("etcd"), damage.wipe)


@fault("node")
def etcd_restored(rig: Rig) -> Iterator[None]:
    yield from restored(rig, rig.any("etcd"))


@fault("node")
def etcd_bits_flipped(rig: Rig) -> Iterator[None]:
    yield from restarted_after(rig.any("etcd"), lambda path: damage.flip_bits(path, rig.random))


@fault("several")
def etcd_amnesia(rig: Rig) -> Iterator[None]:
    """The member that knows is cut off. One that lagged and one that forgot are a majority."""
    knowing, forgetting, lagging = rig.random.sample(rig.nodes("etcd"), 3)
    copy = back_up(rig, forgetting)
    with contextlib.ExitStack() as lag:
        lag.enter_context(lagging.stopped())
        for _ in range(3):
            rig.await_acknowledgment()
        leader = rig.any("leader")
        with knowing.stopped():
            with forgetting.down():
                damage.restore(forgetting.dir, copy)
            if rig.random.random() < 0.5:
                leader.kill()
            lag.close()
            yield


@fault("several")
def rank_restored_as_leader_and_etcd_forget(rig: Rig) -> Iterator[None]:
    """Only the other ranks' disks still know the last epochs."""
    rank = rig.any("rank")
    copy = old_copy(rig, rank)
    members = rig.nodes("etcd")
    with all_down([rank, *members, *rig.nodes("coordinator")]):
        damage.restore(rank.dir, copy)
        for member in members:
            damage.wipe(member.dir)
    yield


@fault("several")
def as_many_disks_lost_as_allowed(rig: Rig) -> Iterator[None]:
    """Every rank's, on `replicas` - 1 hosts."""
    hosts = rig.random.sample(rig.hosts, rig.clients.study["server"]["replicas"] - 1)
    ranks = [rank for host in hosts for rank in rig.nodes("rank", host)]
    lost = ranks if len(hosts) == 1 else [rig.any("rank", host) for host in hosts]
    with all_down(lost):
        for rank in lost:
            damage.wipe(rank.dir)
    yield


@fault("several")
def too_many_disks_lost(rig: Rig) -> Iterator[None]:
    """All but one host's ranks come back empty. Later their directories are put back."""
    ranks = [rank for host in rig.random.sample(rig.hosts, 2) for rank in rig.nodes("rank", host)]
    with all_down(ranks):
        began = time.time()
        for rank in ranks:
            shutil.move(rank.dir, rig.home / f"lost-{rank.name}")
    time.sleep(10)
    directories = [str(rank.dir) for rank in ranks]
    with contextlib.suppress(TimeoutError):
        rig.await_status(lambda s: any(d in s["waiting_for"] for d in directories), "a refusal", 20)
    explanation = rig.clients.status()["waiting_for"]
    rig.log.write("outage", began=began, explanation=explanation, directories=directories)
    with all_down(ranks):
        for rank in ranks:
            damage.restore(rank.dir, rig.home / f"lost-{rank.name}")
    yield


# ---- Disks and power ----


@fault("host", needs_root=True)
def disk_full(rig: Rig) -> Iterator[None]:
    with rig.random.choice(rig.hosts).disk.full():
        yield
        for _ in range(5):
            rig.await_acknowledgment()


@fault("several", needs_root=True)
def disk_lost_while_another_is_full(rig: Rig) -> Iterator[None]:
    """What was acknowledged meanwhile must have had two real copies."""
    full, unlucky = rig.random.sample(rig.hosts, 2)
    rank = rig.any("rank", unlucky)
    with full.disk.full():
        rig.await_acknowledgment()
        with without_power(rig, [full, unlucky]):
            damage.wipe(rank.dir)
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
    host.quorra("server", *host.site, "--ranks", 1)
    yield
    rig.await_status(lambda status: shares(status, host) > RANKS_PER_HOST, "a share for a new rank")
    host.quorra("drain", old.name)
    shutil.rmtree(old.dir, ignore_errors=True)


def shares(status: dict[str, Any], host: Host) -> int:
    return sum(bool(n.get("primaries")) for n in status["nodes"] if n["host"] == host.address)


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
    rank = rig.any("rank")
    copy = old_copy(rig, rank)

    @contextlib.contextmanager
    def forget() -> Iterator[None]:
        with rank.down():
            damage.wipe(rank.dir)
            shutil.copytree(copy, rank.dir)
        yield

    storm(rig, harmless_strikes(rig) + [forget] * 8)
    shutil.rmtree(copy)
    yield


@fault("several")
def storm_while_shards_move(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    old = rig.any("rank", host)
    strikes = harmless_strikes(rig)
    host.quorra("server", *host.site, "--ranks", 1, "--no-wait")
    with ThreadPoolExecutor(1) as pool:
        drained = pool.submit(rig.clients.quorra, "drain", old.name)
        storm(rig, strikes)
        yield
        drained.result()
