"""What is done to a running host's own directory, under load."""

import shutil
from typing import Iterator

from audit.rig.fault import fault
from audit.rig.rig import Rig
from support.cluster import wait_until


@fault("host")
def locks_cleaned_and_host_booted(rig: Rig) -> Iterator[None]:
    host = rig.any("leader").host
    ranks = rig.nodes("rank", host)
    before = [host.processes(rank.name) for rank in ranks]
    shutil.rmtree(host.dir / "locks")
    host.boot()
    yield
    assert [host.processes(rank.name) for rank in ranks] == before


@fault("host")
def directory_moved_and_host_booted(rig: Rig) -> Iterator[None]:
    """It is then moved back in the same way."""
    host = rig.any("leader").host
    usual, moved = host.dir, host.home / "moved"
    host.dir = usual.rename(moved)
    host.boot()
    yield
    wait_until(lambda: all(host.processes(rank.name) for rank in rig.nodes("rank", host)), "ranks")
    host.dir = moved.rename(usual)
    host.boot()
