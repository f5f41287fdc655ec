"""Faults that last, that repeat, or that strike while the study recovers from another."""

import time
from typing import Any, Iterator

from audit.rig.fault import fault
from audit.rig.rig import Rig
from audit.rig.strikes import cut, others, without_power
from support.cluster import wait_until

LONG_S = 40  # more than a solver may be silent, and than a host keeps its coordinator and etcd


@fault("host", needs_root=True)
def leaders_host_cut_off_for_long(rig: Rig) -> Iterator[None]:
    """The clients may still reach it."""
    host = rig.any("leader").host
    with cut(host, others(rig, host) + [rig.clients] * rig.random.randrange(2)):
        ends = time.monotonic() + LONG_S
        yield
        while time.monotonic() < ends:
            rig.await_acknowledgment()
        rig.await_runs_under_way()


@fault("several", needs_root=True)
def leaders_host_flaps(rig: Rig) -> Iterator[None]:
    """Each cut is about as long as it takes to vote a leader out, or to call a rank down."""
    for _ in range(5):
        host = rig.any("leader").host
        with cut(host, others(rig, host) + [rig.clients]):
            time.sleep(rig.random.uniform(1.5, 3.5))
        time.sleep(rig.random.expovariate(2))
    yield


@fault("several", needs_root=True)
def successor_killed_while_leaders_host_is_cut_off(rig: Rig) -> Iterator[None]:
    """And so is a rank on the side that goes on."""
    host = rig.any("leader").host
    standbys = [node for node in rig.nodes("coordinator") if node.host is not host]
    rank = rig.any("rank", rig.random.choice(others(rig, host)))
    with cut(host, others(rig, host)):
        time.sleep(rig.random.uniform(2, 4))
        for node in *standbys, rank:
            node.kill()
        yield


@fault("several", needs_root=True)
def power_fails_on_one_host_after_another(rig: Rig) -> Iterator[None]:
    """Each goes while the last is still catching up."""
    for host in rig.random.sample(rig.hosts, len(rig.hosts)):
        with without_power(rig, [host]):
            time.sleep(rig.random.uniform(1, 4))
        time.sleep(rig.random.expovariate(2))
    yield


@fault("several", needs_root=True)
def host_cut_off_as_another_returns(rig: Rig) -> Iterator[None]:
    """As soon as the status says that any one host can be lost."""
    first, second = rig.random.sample(rig.hosts, 2)

    def safe(status: dict[str, Any]) -> bool:
        none_down = all(node["state"] not in ("down", "recovering") for node in status["nodes"])
        return bool(status["fully_replicated"]) and none_down

    def gone(status: dict[str, Any]) -> bool:
        its = [n for n in status["nodes"] if n["role"] == "rank" and n["host"] == first.address]
        return not any(rank["primaries"] + rank["backups"] for rank in its)

    with cut(first, others(rig, first) + [rig.clients]):
        rig.clients.wait_for(gone, "its shards to move")
        rig.await_acknowledgment()
    rig.clients.wait_for(safe, "the host to be back")
    with cut(second, others(rig, second) + [rig.clients]):
        yield


@fault("several")
def launcher_killed_with_the_leader(rig: Rig) -> Iterator[None]:
    """It needs Quorra's own launcher, whose successor must adopt the jobs."""
    for node in rig.any("launcher", rig.clients), rig.any("leader"):
        node.kill()
    yield


@fault("several")
def launcher_killed_at_a_stop(rig: Rig) -> Iterator[None]:
    """With the leader, at about the moment when a count of `stop_at` is judged."""
    wait_until(lambda: rig.nodes("launcher", rig.clients) or rig.has_stopped(), "the launcher")
    nodes = *rig.nodes("launcher", rig.clients), rig.any("leader")

    def nearly_there(status: dict[str, Any]) -> bool:
        runs = status["runs"]
        return rig.has_stopped() or (bool(runs) and not runs["waiting"] and runs["running"] <= 2)

    rig.await_status(nearly_there, "the last runs before a stop")
    time.sleep(rig.random.random())
    for node in nodes:
        node.kill()
    yield
