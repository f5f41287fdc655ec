"""Hosts in network namespaces, and the faults of `scripts/bench tail`."""

import contextlib
import fcntl
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, ContextManager, Iterator, Mapping, Optional

from audit.rig.disk import Disk
from audit.rig.host import Host, Target, with_etcd
from audit.rig.network import Namespace, Network
from audit.rig.strikes import cut, one_way
from harness import brakes
from harness.meter import Repeater
from support.cluster import BUILD, ROOT, wait_until

_HEADS = 3  # the first hosts, which also have a coordinator and an etcd member
# What a slow link and a slow disk let through each second, for a rank with Lockgate's share.
_LINK_BYTES = 100e6 / 8
_DISK_BYTES = 20 << 20


class Machine(Host):
    """It writes to the real disk, since a loop device for each would double the caching."""

    def __init__(
        self, home: Path, study: Mapping[str, Any], namespace: Namespace, cores: list[int]
    ) -> None:
        super().__init__(home, study, 0, None)
        self._namespace, self.address = namespace, namespace.address
        self.prefix = [*namespace.prefix, "taskset", "--cpu-list", ",".join(map(str, cores))]
        self.host_options = ("--host", self.address, "--data-dir", self.data)
        self.environment["PATH"] = f"{BUILD / 'bin'}:{os.environ['PATH']}"


class Testbed:
    """Use it in a `with`, which starts the study. Needs root.

    Each host has `cores_each` cores to itself, if that is not 0, and the clients have the rest.
    With one rank each, the last also has a file system of its own.
    """

    def __init__(
        self,
        home: Path,
        study: Mapping[str, Any],
        cores_each: int = 0,
        share: float = 1,
        ranks_each: int = 1,
    ) -> None:
        self.home, self.records, self.share = home, home / "records", share
        self.hosts: list[Host] = []
        self._study, self._cores_each, self._ranks_each = study, cores_each, ranks_each
        self._cores = sorted(os.sched_getaffinity(0))
        self._cleanup = contextlib.ExitStack()
        self._network = Network()
        self._numbers = itertools.count()

    def __enter__(self) -> "Testbed":
        with self._cleanup:
            self._cleanup.callback(self._network.close)
            hosts = self._study["server"]["ranks"] // self._ranks_each
            self.clients = self._machine("clients", self._cores[(hosts + 1) * self._cores_each :])
            for _ in range(hosts):
                self.add_host()
            self._join(self.clients, "--ranks", 0, "--coordinators", 0, "--etcd", 0)
            wait_until(self.healthy, "the study to start")
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def add_host(self) -> Machine:
        number, each = next(self._numbers), self._cores_each
        host = self._machine(f"host{number}", self._cores[number * each :][: each or None])
        if number == self._study["server"]["ranks"] - 1:
            self.own_disk = host
            self._cleanup.enter_context(_own_file_system(host))
        if self.hosts:
            heads = int(number < _HEADS)
            self._join(host, "--ranks", self._ranks_each, "--coordinators", heads, "--etcd", heads)
        else:
            host.up(*host.host_options, "--ranks", self._ranks_each, "--no-wait")
        self.hosts.append(host)
        return host

    def healthy(self) -> bool:
        status = self.clients.status()
        living = [host.address for host in self.hosts]
        states = {node["state"] for node in status["nodes"] if node["host"] in living}
        well = states <= {"up", "leader", "standby", "retired"}
        return status["serving"] and status["fully_replicated"] and well

    def client(self, program: str, part: str, **options: Any) -> "subprocess.Popen[bytes]":
        """Starts a part of a program in bench/machines, on the clients' host."""
        where = ["--dir", self.clients.dir, "--records", self.records]
        given = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        command: list = [sys.executable, ROOT / "bench/machines" / program, *where, part, *given]
        process = subprocess.Popen(
            [*self.clients.prefix, *command], env=self.clients.environment, process_group=0
        )
        self._cleanup.callback(_end_group, process)
        return process

    def rank_on(self, host: Host) -> Target:
        """Waits until it has most of its share, without which a fault would be an easy one."""

        def found() -> Optional[Target]:
            ranks = self.clients.nodes("rank")
            even = sum(rank.get("primaries", 0) for rank in ranks) / len(self.hosts)
            for rank in ranks:
                if rank["host"] == host.address and rank.get("primaries", 0) > 0.75 * even:
                    return Target(host, rank["name"], Path(rank["dir"]))
            time.sleep(1)
            return None

        if host in self.hosts[_HEADS:]:
            self.hosts = [*self.servers_but(host), host]
        return wait_until(found, f"the rank on {host.address} to have its share", 300)

    def next_rank(self) -> Target:
        """Of those with a host to themselves, the one that has been left in peace longest."""
        return self.rank_on(self.hosts[_HEADS])

    def leader(self) -> Target:
        nodes = self.clients.wait_for(lambda status: True, "a leader")["nodes"]
        node = next(node for node in nodes if node["state"] == "leader")
        host = next(host for host in self.hosts if host.address == node["host"])
        return Target(host, node["name"], Path(node["dir"]))

    def rank_beside(self, study_leader: bool, etcd_leader: bool) -> Target:
        """On a host that has just those of the two leaders. etcd's is moved to suit."""
        leading = self.leader().host
        other = next(host for host in self.hosts[:_HEADS] if host is not leading)
        self._lead_etcd_from(leading if study_leader == etcd_leader else other)
        return self.rank_on(leading if study_leader else other)

    def _lead_etcd_from(self, host: Host) -> None:
        def moved() -> bool:
            status = _ask_etcd(host, "status", {})
            wanted = status.get("header", {}).get("member_id", "")
            if status.get("leader") != wanted:
                for member in self.hosts[:_HEADS]:
                    _ask_etcd(member, "transfer-leadership", {"targetID": wanted})
            return bool(status.get("leader") == wanted)

        wait_until(moved, f"etcd to be led from {host.address}")

    def servers_but(self, host: Host) -> list[Host]:
        return [other for other in self.hosts if other is not host]

    def all_but(self, host: Host) -> list[Host]:
        return [*self.servers_but(host), self.clients]

    def _machine(self, name: str, cores: list[int]) -> Machine:
        machine = Machine(self.home / name, self._study, self._network.add(), cores)
        self._cleanup.callback(machine.close)
        return machine

    def _join(self, host: Machine, *counts: Any) -> None:
        invitation = host.home / "invitation"
        self.hosts[0].quorra("invite", invitation)
        host.quorra("server", "--invitation", invitation, *host.host_options, "--no-wait", *counts)


def _ask_etcd(host: Host, method: str, request: Any) -> Any:
    """Calls the maintenance service of the host's member, at its own socket."""
    for pid in with_etcd(host.processes()):
        with contextlib.suppress(ValueError):
            command = ["curl", "--silent", "--noproxy", "*", "--max-time", "2"]
            command += ["--unix-socket", f"/proc/{pid}/cwd/client:0", "--data", json.dumps(request)]
            command += [f"http://localhost/v3/maintenance/{method}"]
            return json.loads(subprocess.run(command, capture_output=True).stdout)
    return {}


def _end_group(process: "subprocess.Popen[bytes]") -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@contextlib.contextmanager
def _own_file_system(host: Machine) -> Iterator[None]:
    disk = Disk(host.data, "64G")
    try:
        # Otherwise each sync would wait for all that anyone had written, and the host be slow.
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", host.data], text=True)
        subprocess.run(["losetup", "--direct-io=on", device.strip()], check=True)
        yield
    finally:
        host.kill_everything()
        shutil.rmtree(host.data, ignore_errors=True)
        disk.close()


@contextlib.contextmanager
def _limited_link(host: Host, hub: Host, bytes_per_s: float) -> Iterator[None]:
    ends = {host: "wire", hub: "port" + host.address.rpartition(".")[2]}
    for side, device in ends.items():
        limit = f"rate {bytes_per_s:.0f}bps burst 128k latency 100ms"
        side.namespace.shell(f"tc qdisc add dev {device} root tbf {limit}")
    yield
    for side, device in ends.items():
        side.namespace.shell(f"tc qdisc delete dev {device} root")


@contextlib.contextmanager
def _limited_disk(mount_point: Path, bytes_per_s: float) -> Iterator[None]:
    """Freezes the file system for as long as what was just written should have taken."""
    device, root = mount_point.stat().st_dev, os.open(mount_point, os.O_RDONLY)
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def written() -> int:
        return 512 * int(counters.read_text().split()[6])

    before, paid_at = written(), time.monotonic()

    def hold() -> None:
        nonlocal before, paid_at
        since = written() - before
        before += since
        paid_at = max(paid_at, time.monotonic() - 0.1) + since / bytes_per_s
        if paid_at > time.monotonic():
            fcntl.ioctl(root, brakes._FIFREEZE)
            time.sleep(min(max(paid_at - time.monotonic(), 0), 5))
            fcntl.ioctl(root, brakes._FITHAW)

    brake = Repeater(0.003, hold)
    try:
        yield
    finally:
        brake.stop()
        os.close(root)


@contextlib.contextmanager
def _once(action: Callable[[], object]) -> Iterator[None]:
    action()
    yield


def _down_briefly(rank: Target) -> None:
    """It is back while its shards are being moved."""
    with rank.down():
        time.sleep(5)


def _cut_off(bed: Testbed, rank: Target) -> ContextManager[None]:
    return cut(rank.host, bed.all_but(rank.host))


def _leave(bed: Testbed, rank: Target, drain: bool) -> None:
    bed.hosts = bed.servers_but(rank.host)
    bed.clients.quorra("drain", rank.name) if drain else rank.host.vanish()


@dataclass(frozen=True)
class Fault:
    strike: Callable[[Testbed, Any], ContextManager[Any]]  # leaving the `with` repairs it
    victim: Callable[[Testbed], Optional[Target]] = Testbed.next_rank
    lasts: bool = True  # until it is repaired


FAULTS = {
    "killed": Fault(lambda bed, rank: _once(rank.kill), lasts=False),
    "down_briefly": Fault(lambda bed, rank: _once(lambda: _down_briefly(rank)), lasts=False),
    "down": Fault(lambda bed, rank: rank.down()),
    "paused": Fault(lambda bed, rank: rank.stopped()),
    "slow_disk": Fault(
        lambda bed, rank: _limited_disk(rank.host.data, _DISK_BYTES * bed.share),
        lambda bed: bed.rank_on(bed.own_disk),
    ),
    "cut_off": Fault(_cut_off),
    "cut_from_servers": Fault(lambda bed, rank: cut(rank.host, bed.servers_but(rank.host))),
    "deaf": Fault(lambda bed, rank: one_way(bed.all_but(rank.host), [rank.host])),
    "mute": Fault(lambda bed, rank: one_way([rank.host], bed.all_but(rank.host))),
    "slow_processor": Fault(
        lambda bed, rank: brakes.slow_processor(rank.host.processes(rank.name)[0])
    ),
    "slow_link": Fault(
        lambda bed, rank: _limited_link(rank.host, bed.clients, _LINK_BYTES * bed.share)
    ),
    "leader_down": Fault(lambda bed, leader: leader.down(), Testbed.leader),
    "leader_paused": Fault(lambda bed, leader: leader.stopped(), Testbed.leader),
    "leader_cut_off": Fault(_cut_off, lambda bed: bed.rank_beside(True, False)),
    "leader_of_etcd_cut_off": Fault(_cut_off, lambda bed: bed.rank_beside(False, True)),
    "leader_of_both_cut_off": Fault(_cut_off, lambda bed: bed.rank_beside(True, True)),
    "drained": Fault(lambda bed, rank: _once(lambda: _leave(bed, rank, drain=True)), lasts=False),
    "joined": Fault(lambda bed, rank: _once(bed.add_host), lambda bed: None, lasts=False),
    "destroyed": Fault(lambda bed, rank: _once(lambda: _leave(bed, rank, False)), lasts=False),
}
