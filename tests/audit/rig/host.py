"""One machine of a study: its own study directory, data directory and address."""

import contextlib
import signal
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Mapping, Optional

from audit.rig.disk import Disk
from audit.rig.network import Namespace
from support.cluster import Argument, Cluster, Node, send_signal, wait_until


def with_etcd(pids: list[int]) -> list[int]:
    """etcd itself is a child of its node."""
    found = list(pids)
    for pid in pids:
        with contextlib.suppress(OSError):
            for file in Path(f"/proc/{pid}/task").glob("*/children"):
                children = map(int, file.read_text().split())
                found += [c for c in children if Path(f"/proc/{c}/comm").read_text() == "etcd\n"]
    return found


class Host(Cluster):
    """With a namespace it also has a disk of its own; without, it is an address on loopback."""

    def __init__(
        self, home: Path, study: Mapping[str, Any], number: int, namespace: Optional[Namespace]
    ) -> None:
        super().__init__(home, study)
        self._namespace = namespace
        self.address = namespace.address if namespace else f"127.0.0.{number}"
        self.prefix = namespace.prefix if namespace else []
        self.data = home / "data"
        self._disk = Disk(self.data) if namespace else None
        self.host_options: tuple[Argument, ...] = ("--host", self.address, "--data-dir", self.data)

    @property
    def namespace(self) -> Namespace:
        assert self._namespace
        return self._namespace

    @property
    def disk(self) -> Disk:
        assert self._disk
        return self._disk

    def command(self, *arguments: Argument) -> list[str]:
        return [*self.prefix, *super().command(*arguments)]

    def node(self, name: str) -> Node:
        """Just enough for `held_down`, which must work when nobody can be asked."""
        return {"dir": self.data}

    def signal_all(self, number: int, name: Optional[str] = None) -> list[int]:
        pids = with_etcd(self.processes(name))
        for pid in pids:
            send_signal(pid, number)
        return pids

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        self.signal_all(signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal_all(signal.SIGCONT)

    def crash(self) -> None:
        self.signal_all(signal.SIGSTOP)
        wait_until(lambda: not self.signal_all(signal.SIGKILL), "every node to die")

    def vanish(self) -> None:
        """For good; and, where hosts have networks, without closing a connection."""
        if self._namespace:
            self._namespace.shell("ip link set wire down")
        self.crash()

    def boot(self) -> None:
        self.quorra("server", *self.host_options, "--no-wait")

    def close(self) -> None:
        self.kill_everything()
        if self._disk:
            self._disk.close()


@dataclass(frozen=True)
class Target:
    """A node, and the host to strike it on."""

    host: Host
    name: str
    dir: Path

    def kill(self) -> None:
        self.host.signal_all(signal.SIGKILL, self.name)

    @contextlib.contextmanager
    def stopped(self) -> Iterator[None]:
        self.host.signal_all(signal.SIGSTOP, self.name)
        try:
            yield
        finally:
            self.host.signal_all(signal.SIGCONT, self.name)

    @contextlib.contextmanager
    def down(self) -> Iterator[None]:
        self.kill()
        with self.host.held_down(self.name):
            yield
