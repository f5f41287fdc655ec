"""Network namespaces on one bridge, and partitions between them. Needs root."""

import contextlib
import functools
import os
import subprocess
from typing import Iterator, Sequence


def why_no_namespaces() -> str:
    """The answer changes while root plays an ordinary user."""
    return "network namespaces need root" if os.geteuid() else _why_root_has_none()


@functools.cache
def _why_root_has_none() -> str:
    trial = "ip link add hub type bridge && nft add table inet cut && nsenter --version"
    result = subprocess.run(["unshare", "--net", "sh", "-c", trial], capture_output=True, text=True)
    return f"cannot make network namespaces: {result.stderr}" if result.returncode else ""


class Namespace:
    """Lasts as long as this object's process, or any other that is in it."""

    def __init__(self, address: str) -> None:
        self.address = address
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout and self._holder.stdout.readline()
        self.pid = self._holder.pid
        self.prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    def shell(self, script: str) -> None:
        subprocess.run([*self.prefix, "sh", "-ec", script], check=True)

    @contextlib.contextmanager
    def deaf_to(self, others: Sequence["Namespace"]) -> Iterator[None]:
        """Drops what `others` send here, and tells nobody."""
        table = f"inet cut{os.urandom(4).hex()}"
        addresses = ",".join(other.address for other in others)
        rule = f"type filter hook input priority 0; ip saddr {{ {addresses} }} drop;"
        self.shell(f"nft 'table {table} {{ chain input {{ {rule} }}; }}'")
        try:
            yield
        finally:
            self.shell(f"nft delete table {table}")

    def close(self) -> None:
        self._holder.communicate()


class Network:
    """The first namespace holds the bridge. Nothing is connected to the machine's own network."""

    def __init__(self) -> None:
        self._namespaces: list[Namespace] = []

    def add(self) -> Namespace:
        number = len(self._namespaces) + 1
        new = Namespace(f"10.213.0.{number}")
        self._namespaces.append(new)
        hub = self._namespaces[0]
        if new is hub:
            hub.shell("ip link add wire address 02:00:00:00:00:01 type bridge")
        else:
            hub.shell(
                f"ip link add port{number} type veth peer name wire netns {new.pid};"
                f"ip link set port{number} master wire up"
            )
        new.shell(f"ip address add {new.address}/24 dev wire; ip link set wire up")
        return new

    def close(self) -> None:
        for namespace in self._namespaces:
            namespace.close()
