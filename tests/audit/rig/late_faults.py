"""Faults on top of faults: each strikes while a rank is late, and others keep its handoffs."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

from audit.rig import damage
from audit.rig.boot_faults import restore_everywhere
from audit.rig.exports import exporting
from audit.rig.fault import fault
from audit.rig.host import Target
from audit.rig.rig import Rig
from audit.rig.strikes import back_up, forgetting, harmless_strikes, storm, without_power
from support.cluster import wait_until


def keepers(ranks: list[Target]) -> list[Target]:
    """By their files, since `quorra status` on a busy machine can take longer than they last."""
    return [rank for rank in ranks if any(rank.dir.glob("handoff-*"))]


def await_explanation(rig: Rig, what: str, says: Callable[[dict[str, Any]], Any]) -> None:
    said = False
    with contextlib.suppress(TimeoutError):
        rig.await_status(says, what, 30)
        said = True
    rig.log.write("explained", what=what, said=said)


@contextlib.contextmanager
def late(rig: Rig, rank: Target) -> Iterator[list[Target]]:
    """Freezes it, and gives the keepers once a run has been acknowledged without it."""
    others = [other for other in rig.nodes("rank") if other != rank]
    with rank.stopped():
        keeping = wait_until(lambda: keepers(others), "a rank to keep a handoff")
        rig.await_acknowledgment()
        yield keeping


@fault("several")
def keeper_killed(rig: Rig) -> Iterator[None]:
    with late(rig, rig.any("rank")) as keeping:
        for keeper in keeping:
            keeper.kill()
        yield


@fault("several")
def keeper_restored(rig: Rig) -> Iterator[None]:
    """To before its handoffs. The late rank then wakes, as it may have the only other copy."""
    copies = {rank: back_up(rig, rank) for rank in rig.nodes("rank")}
    rig.await_health()
    with late(rig, rig.any("rank")) as keeping:
        keeper = rig.random.choice(keeping)
        with keeper.down():
            damage.restore(keeper.dir, copies.pop(keeper))
    yield
    for copy in copies.values():
        shutil.rmtree(copy)


@fault("several")
def keepers_handoffs_spoilt(rig: Rig) -> Iterator[None]:
    """Under the running keeper, just before the late rank wakes and fetches them."""
    with late(rig, rig.any("rank")) as keeping:
        rig.await_acknowledgment()
        damage.spoil(sorted(rig.random.choice(keeping).dir.glob("handoff-*")), rig.random)
    yield


@fault("several")
def keeper_drained(rig: Rig) -> Iterator[None]:
    """Its directory is deleted as soon as the drain returns, and a new rank takes its place."""
    with ThreadPoolExecutor(1) as pool, late(rig, rig.any("rank")) as keeping:
        keeper = rig.random.choice(keeping)
        drained = pool.submit(rig.clients.quorra, "drain", keeper.name)
        drained.add_done_callback(
            lambda done: None if done.exception() else damage.wipe(keeper.dir)
        )
        yield
    drained.result()
    keeper.host.quorra("server", *keeper.host.host_options, "--ranks", 1)


@fault("several")
def late_rank_wiped(rig: Rig) -> Iterator[None]:
    """What was acknowledged without it must be in its backups' logs, or with the keepers."""
    rank = rig.any("rank")
    with late(rig, rank), rank.down():
        damage.wipe(rank.dir)
    yield


@fault("several")
def late_rank_wakes_as_it_is_replaced(rig: Rig) -> Iterator[None]:
    def primaries(status: dict[str, Any]) -> int:
        return sum(
            node.get("primaries", 0) for node in status["nodes"] if node["name"] != rank.name
        )

    rank = rig.any("rank")
    before = primaries(rig.clients.wait_for(lambda status: True, "a leader"))
    with late(rig, rank):
        rig.await_status(lambda status: primaries(status) > before, "a shard to move")
    yield


@fault("several")
def leader_killed_while_shards_are_late(rig: Rig) -> Iterator[None]:
    leader = rig.any("leader")
    with late(rig, rig.any("rank")), leader.down():
        yield


@fault("several", needs_root=True)
def everything_loses_power_while_shards_are_late(rig: Rig) -> Iterator[None]:
    """No solver is left to send anything again, so the handoffs must have been synced."""
    with late(rig, rig.any("rank")), without_power(rig, rig.hosts):
        rig.kill_load()
    rig.start_load()
    yield


@fault("several")
def study_stopped_and_exported_while_shards_are_late(rig: Rig) -> Iterator[None]:
    rank = rig.any("rank")
    with exporting(rig):
        with late(rig, rank), rank.down():
            rig.random.choice(rig.hosts).down()
        for host in [*rig.hosts, rig.clients]:
            host.boot()
        yield
        time.sleep(2)


@fault("node")
def late_rank_is_named(rig: Rig) -> Iterator[None]:
    rank = rig.any("rank")
    with rank.stopped():
        await_explanation(
            rig, rank.name, lambda status: rank.name in [s["rank"] for s in status["late_shards"]]
        )
        yield


@fault("node")
def rank_stutters(rig: Rig) -> Iterator[None]:
    """It is never silent for long enough to be called down."""
    rank = rig.any("rank")
    for _ in range(6):
        with rank.stopped():
            time.sleep(rig.random.uniform(0.5, 2.5))
        time.sleep(rig.random.expovariate(20))
    yield


@fault("several")
def storm_while_shards_are_late(rig: Rig) -> Iterator[None]:
    """Ranks freeze most often, and one keeps going back to an old disk."""
    ranks = rig.nodes("rank")
    with exporting(rig), forgetting(rig, rig.random.choice(ranks)) as forget:
        storm(rig, harmless_strikes(rig) + [rank.stopped for rank in ranks] * 6 + [forget] * 8)
        yield


@fault("several")
def study_restored_while_shards_are_late(rig: Rig) -> Iterator[None]:
    rank = rig.any("rank")
    with late(rig, rank), rank.down():
        rig.kill_load()
        rig.hosts[0].down()
    restore_everywhere(rig)
    rig.start_load()
    yield


@fault("several")
def handoffs_fill_their_room(rig: Rig) -> Iterator[None]:
    """It needs a small `handoff_disk`. The leader changes while commits wait."""
    leader = rig.any("leader")
    with rig.any("rank").stopped():
        await_explanation(rig, "the budget", lambda s: "handoff_disk" in (s["waiting_for"] or ""))
        if rig.random.random() < 0.5:
            leader.kill()
        yield
