"""Damage to the archives of kept values, which no rank can make good from its memory."""

import time
from pathlib import Path
from typing import Iterator

from audit.rig import damage
from audit.rig.fault import VIEWER_TIMEOUT_S, fault
from audit.rig.host import Target
from audit.rig.rig import Rig
from audit.rig.strikes import all_down, others
from support.cluster import wait_until


def archives(rank: Target) -> list[Path]:
    return sorted(rank.dir.glob("shard-*.archive"))


def rank_with_archives(rig: Rig) -> Target:
    ranks = rig.nodes("rank")
    return rig.random.choice(wait_until(lambda: list(filter(archives, ranks)), "an archive"))


def rely_on(rig: Rig, rank: Target) -> None:
    """Once the study is whole again, another host loses its disks, so what was mended is needed."""
    rig.await_health()
    lost = rig.nodes("rank", rig.random.choice(others(rig, rank.host)))
    with all_down(lost):
        for each in lost:
            damage.wipe(each.dir)


@fault("node")
def archives_spoilt(rig: Rig) -> Iterator[None]:
    """Its checkpoints and logs stay sound."""
    rank = rank_with_archives(rig)
    with rank.down():
        damage.spoil(archives(rank), rig.random)
    yield
    rely_on(rig, rank)


@fault("node")
def archives_spoilt_while_running(rig: Rig) -> Iterator[None]:
    """Viewers read them meanwhile. The restart makes the rank notice whatever they did not."""
    rank = rank_with_archives(rig)
    damage.spoil(archives(rank), rig.random)
    yield
    time.sleep(VIEWER_TIMEOUT_S)
    rank.kill()
    rely_on(rig, rank)
