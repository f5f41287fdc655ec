"""Faults of processes, and of their directories."""

import contextlib
import shutil
import signal
import time
from pathlib import Path
from typing import Callable, Iterator

from audit.rig import damage
from audit.rig.fault import VIEWER_TIMEOUT_S, fault
from audit.rig.host import Host, Target
from audit.rig.rig import Rig
from audit.rig.strikes import all_down, back_up, old_copy
from support.cluster import wait_until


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
def etcd_garbles_the_ledger(rig: Rig) -> Iterator[None]:
    """etcd has no checksums on its values, so it serves these. No coordinator remembers better."""
    member = rig.any("etcd")
    with member.down():  # so that a sole member gets the ledger again, many entries to a value
        damage.wipe(member.dir)
    rig.await_health()
    owner = b"audit:"  # of every claim
    file = wait_until(lambda: damage.file_with(member.dir.rglob("db"), owner), "etcd to store it")
    with all_down([member, *rig.nodes("coordinator")]):
        damage.misspell(file, owner)
    yield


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
    nodes = rig.clients.wait_for(lambda status: status["fully_replicated"], "every copy")["nodes"]

    def lacks_a_shard(host: Host) -> bool:
        its = [node for node in nodes if node["role"] == "rank" and node["host"] == host.address]
        shards = sum(node.get("primaries", 0) for node in nodes)
        return sum(rank["primaries"] + rank["backups"] for rank in its) < shards

    spared = rig.random.choice([host for host in rig.hosts if lacks_a_shard(host)])
    ranks = [rank for rank in rig.nodes("rank") if rank.host is not spared]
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
