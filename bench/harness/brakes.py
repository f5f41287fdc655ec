"""Ways to slow one rank's processor, network or disk. The last two need root."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable, ContextManager, Iterator

import psutil

from audit.rig.disk import Disk
from harness.meter import Repeater
from support.cluster import Cluster, send_signal

_FIFREEZE, _FITHAW = 0xC0045877, 0xC0045878
_IN_NAMESPACE = "QUORRA_BENCH_NAMESPACE"


@contextlib.contextmanager
def _stuttering(
    halt: Callable[[], object], resume: Callable[[], object], period: float
) -> Iterator[None]:
    """Halts something for nine tenths of each period."""

    def hold() -> None:
        halt()
        time.sleep(0.9 * period)
        resume()

    brake = Repeater(0.1 * period, hold)
    try:
        yield
    finally:
        brake.stop()


def slow_processor(pid: int) -> ContextManager[None]:
    """Lets the process run for 10 ms in every 100."""
    return _stuttering(
        lambda: send_signal(pid, signal.SIGSTOP), lambda: send_signal(pid, signal.SIGCONT), 0.1
    )


@contextlib.contextmanager
def own_disk(cluster: Cluster, name: str) -> Iterator[Path]:
    """Moves a node's files to a file system of their own, and restarts it there."""
    with cluster.held_down(name) as directory:
        files = directory.rename(directory.with_suffix(".moved"))
        disk = Disk(directory, "8G")
        shutil.copytree(files, directory, dirs_exist_ok=True)
        shutil.rmtree(files)
    try:
        cluster.wait_until_healthy()
        yield directory
    finally:
        with cluster.held_down(name):
            disk.close()


@contextlib.contextmanager
def slow_disk(mount_point: Path) -> Iterator[None]:
    """Lets the file system take writes for 100 ms in every second."""
    root = os.open(mount_point, os.O_RDONLY)
    try:
        with _stuttering(
            lambda: fcntl.ioctl(root, _FIFREEZE), lambda: fcntl.ioctl(root, _FITHAW), 1
        ):
            yield
    finally:
        os.close(root)


def enter_own_network() -> None:
    """Starts this program again with a loopback of its own, unless it has one."""
    if _IN_NAMESPACE not in os.environ:
        os.environ[_IN_NAMESPACE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _tc(command: str) -> None:
    subprocess.run(["tc", *command.split()], check=True)


@contextlib.contextmanager
def slow_network(pid: int, bytes_per_s: float) -> Iterator[None]:
    """Limits all that the process receives, and all that it sends. Needs `enter_own_network`."""
    assert _IN_NAMESPACE in os.environ
    classes = {"dport": "1:1", "sport": "1:2"}
    limited: set[int] = set()

    def limit_new_ports() -> None:
        for port in {link.laddr[1] for link in psutil.Process(pid).connections("tcp")} - limited:
            limited.add(port)
            for end, name in classes.items():
                match = f"u32 match ip {end} {port} 0xffff"
                _tc(f"filter add dev lo parent 1: prio 1 {match} flowid {name}")

    _tc("qdisc add dev lo root handle 1: htb")
    for name in classes.values():
        _tc(
            f"class add dev lo parent 1: classid {name} htb rate {bytes_per_s:.0f}bps quantum 65536"
        )
        _tc(f"qdisc add dev lo parent {name} bfifo limit {bytes_per_s / 10:.0f}")
    follower = Repeater(0.25, limit_new_ports)
    try:
        yield
    finally:
        follower.stop()
        _tc("qdisc delete dev lo root")
