"""What an operator or a stranger does to a study under load."""

import contextlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from audit.rig.fault import fault
from audit.rig.host import with_etcd
from audit.rig.operator import starts
from audit.rig.rig import Rig
from audit.rig.stranger import ports_of, stranger_does
from support.backups import copy_while_it_runs
from support.cluster import Cluster, wait_until
from support.studies import play

# ---- An operator ----


@fault("host")
def host_booted_several_times_at_once(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    host.crash()
    with ThreadPoolExecutor() as pool:
        for boot in [pool.submit(host.boot) for _ in range(3)]:
            boot.result()
    yield


@fault("host")
def host_boots_before_its_disk_is_mounted(rig: Rig) -> Iterator[None]:
    """Its ranks find nothing. Later the disk is mounted, and hides whatever they have written."""
    host = rig.random.choice(rig.hosts)
    host.crash()
    unmounted = host.home / "unmounted"
    subprocess.run(["cp", "-a", host.data, unmounted], check=True)
    for folder in host.data.iterdir():
        shutil.rmtree(folder)
    host.quorra("server", *host.host_options, "--no-wait", check=False)
    yield
    for _ in range(10):
        rig.await_acknowledgment()
    host.crash()
    for folder in host.data.iterdir():
        shutil.rmtree(folder)
    subprocess.run(["cp", "-aT", unmounted, host.data], check=True)
    shutil.rmtree(unmounted)
    host.boot()


@fault("several")
def directories_of_a_hosts_ranks_swapped(rig: Rig) -> Iterator[None]:
    """They are swapped back, since the ranks may refuse to start."""
    first, second = rig.nodes("rank", rig.random.choice(rig.hosts))

    def swap() -> None:
        with first.down(), second.down():
            between = first.dir.rename(first.dir.with_name("between"))
            second.dir.rename(first.dir)
            between.rename(second.dir)

    swap()
    yield
    swap()


@fault("host")
def another_study_uses_the_data_dir(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    host.crash()
    with Cluster(host.home / "other") as other:
        if starts(other, "--data-dir", host.data):
            play(other, [0, 1])
    host.boot()
    yield


@fault("host")
def host_cloned(rig: Rig) -> Iterator[None]:
    """A new machine is given a copy of a running host's directory, in place of an invitation."""
    original, clone = rig.random.choice(rig.hosts), rig.new_host()
    copy_while_it_runs("cp", "-a", original.dir, clone.dir)
    clone.quorra("server", *clone.host_options, "--no-wait", check=False)
    yield
    for _ in range(10):
        rig.await_acknowledgment()
    clone.quorra("drain", clone.address, check=False)
    clone.crash()


# ---- A stranger ----


def ports_taken(rig: Rig, role: str, manner: str) -> Iterator[None]:
    """The node must come back while the stranger still has them."""
    node = rig.any(role)
    prefix, pids = node.host.prefix, with_etcd(node.host.processes(node.name))
    ports = ports_of(pids, prefix)
    with contextlib.ExitStack() as stranger:
        with node.down():
            wait_until(lambda: not ports_of(pids, prefix), "its ports to close")
            stranger.enter_context(stranger_does("listen", manner, *ports, prefix=prefix))
            yield
        rig.await_health()


@fault("node")
def stranger_silent_on_a_ranks_port(rig: Rig) -> Iterator[None]:
    yield from ports_taken(rig, "rank", "silent")


@fault("node")
def stranger_echoes_on_a_ranks_port(rig: Rig) -> Iterator[None]:
    yield from ports_taken(rig, "rank", "echoes")


@fault("node")
def stranger_silent_on_etcds_ports(rig: Rig) -> Iterator[None]:
    yield from ports_taken(rig, "etcd", "silent")


@fault("node")
def stranger_silent_on_the_leaders_ports(rig: Rig) -> Iterator[None]:
    yield from ports_taken(rig, "leader", "silent")


@fault("several")
def stranger_holds_connections_to_every_port(rig: Rig) -> Iterator[None]:
    """The leader is then killed, so that new links must be made among them."""
    ports = [
        port for host in rig.hosts for port in ports_of(with_etcd(host.processes()), host.prefix)
    ]
    with stranger_does("hold", 600, *ports, prefix=rig.clients.prefix):
        rig.any("leader").kill()
        yield
