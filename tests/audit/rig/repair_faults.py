"""Faults during a repair: a rank is lost, and its shards are being copied over slow links."""

import contextlib
import os
import time
from typing import Any, Iterator

from audit.rig import damage
from audit.rig.fault import fault
from audit.rig.host import Host, Target
from audit.rig.late_faults import late
from audit.rig.rig import Rig
from audit.rig.strikes import together, without_power


@contextlib.contextmanager
def slowed(host: Host) -> Iterator[None]:
    """Or a small study's repair would be over before anything could strike it."""
    host.namespace.shell("tc qdisc add dev wire root tbf rate 40mbit burst 32k latency 200ms")
    try:
        yield
    finally:
        host.namespace.shell("tc qdisc delete dev wire root")


@contextlib.contextmanager
def repairing(rig: Rig) -> Iterator[list[Target]]:
    """Holds a rank down, and gives the others as soon as one of them takes over a shard."""
    ranks = rig.nodes("rank")
    lost = ranks.pop(rig.random.randrange(len(ranks)))

    def primaries(status: dict[str, Any]) -> int:
        return sum(n.get("primaries", 0) for n in status["nodes"] if n["name"] != lost.name)

    before = primaries(rig.clients.wait_for(lambda status: True, "a leader"))
    with together(map(slowed, rig.hosts)), lost.down():
        rig.await_status(lambda status: primaries(status) > before, "a shard to move")
        yield ranks


@fault("host", needs_root=True)
def host_away_until_its_shards_are_rebuilt(rig: Rig) -> Iterator[None]:
    with together(map(slowed, rig.hosts)):
        with without_power(rig, [rig.random.choice(rig.hosts)]):
            yield
            rig.await_status(lambda status: status.get("fully_replicated"), "new copies")
        rig.await_health()


@fault("several", needs_root=True)
def ranks_killed_during_a_repair(rig: Rig) -> Iterator[None]:
    """And again while the lost rank takes its shards back."""
    with repairing(rig) as survivors:
        rig.random.choice(survivors).kill()
    ranks = rig.nodes("rank")
    for _ in range(4):
        time.sleep(rig.random.uniform(0.5, 3))
        rig.random.choice(ranks).kill()
    yield


@fault("several", needs_root=True)
def leaders_killed_during_a_repair(rig: Rig) -> Iterator[None]:
    with repairing(rig):
        rig.any("leader").kill()
        yield
    time.sleep(rig.random.uniform(1, 3))
    rig.any("leader").kill()


@fault("several", needs_root=True)
def everything_loses_power_during_a_repair(rig: Rig) -> Iterator[None]:
    with contextlib.ExitStack() as repair:
        repair.enter_context(repairing(rig))
        with without_power(rig, rig.hosts):
            rig.kill_load()
            repair.close()
    rig.start_load()
    yield


@fault("several")
def keepers_handoffs_torn(rig: Rig) -> Iterator[None]:
    """While the keeper is down, so that its next start finds them."""
    with late(rig, rig.any("rank")) as keeping:
        rig.await_acknowledgment()
        keeper = rig.random.choice(keeping)
        with keeper.down():
            files = sorted(keeper.dir.glob("handoff-*"))
            damage.spoil(files[::2], rig.random)
            for file in files[1::2]:
                os.truncate(file, max(file.stat().st_size - rig.random.randint(1, 2000), 0))
    yield
