"""Ways to strike nodes and hosts, from which the faults are made."""

import contextlib
import functools
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, ContextManager, Iterable, Iterator, Sequence

from audit.rig import damage
from audit.rig.host import Host, Target, with_etcd
from audit.rig.rig import Rig, why_not_isolated
from support.cluster import send_signal

STORM_S = 20  # less than a solver may be silent
Strike = Callable[[], ContextManager[None]]


@contextlib.contextmanager
def together(managers: Iterable[ContextManager[Any]]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for manager in managers:
            stack.enter_context(manager)
        yield


def all_down(targets: Sequence[Target]) -> ContextManager[None]:
    """At one instant, so that no copy is made in between. Finding a process can take seconds."""
    pids = [pid for target in targets for pid in with_etcd(target.host.processes(target.name))]
    for pid in pids:
        send_signal(pid, signal.SIGSTOP)
    return together(target.down() for target in targets)


def back_up(rig: Rig, target: Target) -> Path:
    copy = rig.home / f"backup-{target.name}"
    with target.stopped():
        subprocess.run(["cp", "-a", "--sparse=always", target.dir, copy], check=True)
    return copy


def old_copy(rig: Rig, target: Target) -> Path:
    copy = back_up(rig, target)
    for _ in range(rig.random.randint(1, 4)):
        rig.await_health()
    return copy


@contextlib.contextmanager
def forgetting(rig: Rig, rank: Target) -> Iterator[Strike]:
    """Gives a strike that takes its directory back to what it is now."""
    copy = old_copy(rig, rank)

    @contextlib.contextmanager
    def forget() -> Iterator[None]:
        with rank.down():
            damage.wipe(rank.dir)
            shutil.copytree(copy, rank.dir)
        yield

    yield forget
    shutil.rmtree(copy)


def others(rig: Rig, host: Host) -> list[Host]:
    return [other for other in rig.hosts if other is not host]


def one_way(senders: Sequence[Host], receivers: Sequence[Host]) -> ContextManager[None]:
    namespaces = [sender.namespace for sender in senders]
    return together(receiver.namespace.deaf_to(namespaces) for receiver in receivers)


def cut(host: Host, rest: Sequence[Host]) -> ContextManager[None]:
    return together([one_way(rest, [host]), one_way([host], rest)])


@contextlib.contextmanager
def without_power(rig: Rig, hosts: Sequence[Host]) -> Iterator[None]:
    """Connections are not closed, and what was not synced is gone."""
    for host in hosts:
        host.signal_all(signal.SIGSTOP)
    for host in hosts:
        host.disk.fail()
    with together(cut(host, others(rig, host) + [rig.clients]) for host in hosts):
        for host in hosts:
            host.crash()
            host.disk.remount()
        yield
    for host in hosts:
        host.boot()


def harmless_strikes(rig: Rig) -> list[Strike]:
    """Those that the study must survive in any number."""
    nodes = [node for role in ("rank", "coordinator", "etcd") for node in rig.nodes(role)]
    strikes: list[Strike] = [way for node in nodes for way in (node.down, node.stopped)]
    for host in rig.hosts if not why_not_isolated() else []:
        strikes.append(functools.partial(without_power, rig, [host]))
        for other in others(rig, host) + [rig.clients]:
            strikes.append(functools.partial(one_way, [host], [other]))
    return strikes


def storm(rig: Rig, strikes: Sequence[Strike]) -> None:
    """Up to three strikes at once, which begin and end at random and wait for no recovery."""
    deadline = time.monotonic() + STORM_S
    with contextlib.ExitStack() as calm:
        slots = [calm.enter_context(contextlib.ExitStack()) for _ in range(3)]
        while time.monotonic() < deadline:
            slot = rig.random.choice(slots)
            slot.close()
            if rig.random.random() < 0.6:
                strike = rig.random.choice(strikes)
                slot.enter_context(strike())
            time.sleep(rig.random.expovariate(2.5))
