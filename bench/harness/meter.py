"""What the server's processes cost, as the operating system counts it."""

import contextlib
import os
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Optional

import psutil

from support.cluster import Cluster


class Repeater:
    """Calls `action` every `period` seconds, on a thread of its own, until stopped."""

    def __init__(self, period: float, action: Callable[[], None]) -> None:
        self._stopped = threading.Event()
        self._error: Optional[Exception] = None
        self._thread = threading.Thread(target=self._repeat, args=(period, action), daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Raises whatever the action raised."""
        self._stopped.set()
        self._thread.join()
        if self._error:
            raise self._error

    def _repeat(self, period: float, action: Callable[[], None]) -> None:
        try:
            while not self._stopped.wait(period):
                action()
        except Exception as error:
            self._error = error


@dataclass(frozen=True)
class Usage:
    cpu_s: float = 0  # user and system
    peak_bytes: int = 0  # resident
    written_bytes: int = 0
    read_bytes: int = 0  # from the disk, and not from its cache


def usage_of(process: psutil.Process) -> Usage:
    status = Path(f"/proc/{process.pid}/status").read_text()
    if "VmHWM:" not in status or not process.is_running():  # or another has its id by now
        raise psutil.ZombieProcess(process.pid)
    peak_kib = int(status.partition("VmHWM:")[2].split()[0])
    cpu_clock = ~process.pid << 3 | 2  # as clock_getcpuclockid gives it; /proc counts in ticks
    io = process.io_counters()
    return Usage(time.clock_gettime(cpu_clock), peak_kib * 1024, io.write_bytes, io.read_bytes)


def bytes_on_disk(directory: Path) -> int:
    total = 0
    for folder, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += 512 * os.lstat(os.path.join(folder, name)).st_blocks
    return total


def drop_from_cache(directory: Path) -> None:
    for path in filter(os.path.isfile, directory.rglob("*")):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Meter:
    """Follows every process of a cluster: ranks, coordinators, etcd and their supervisor.

    Figures run from each process's start, and include processes that have since ended.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.disk_peak_bytes = 0
        self._cluster = cluster
        self._lock = threading.Lock()
        self._nodes: dict[psutil.Process, tuple[str, str]] = {}
        self._usage: dict[psutil.Process, Usage] = {}
        self.find_processes()
        self.sample()
        self._sampler = Repeater(0.25, self.sample)

    def find_processes(self) -> None:
        """Call it again after a node has been restarted or added."""
        running = [node for node in self._cluster.nodes() if node["running"]]
        with self._lock:
            for node in running:
                process = psutil.Process(node["pid"])
                # Once etcd runs, its node gives that pid, and not its member manager's.
                is_etcd = node["role"] == "etcd" and process.name() == "etcd"
                helpers = process.parents()[:1] if is_etcd else []
                self._nodes |= dict.fromkeys([process, *helpers], (node["role"], node["name"]))

    def sample(self) -> None:
        with self._lock:
            for process in self._nodes:
                with contextlib.suppress(psutil.Error, OSError):
                    self._usage[process] = usage_of(process)
            self.disk_peak_bytes = max(self.disk_peak_bytes, bytes_on_disk(self._cluster.dir))

    def stop(self) -> None:
        self._sampler.stop()
        self.sample()

    def usages(self, role: Optional[str] = None) -> list[Usage]:
        with self._lock:
            return [use for key, use in self._usage.items() if role in (None, self._nodes[key][0])]

    def cpu_s_by_role(self) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        with self._lock:
            for process, usage in self._usage.items():
                totals[self._nodes[process][0]] += usage.cpu_s
        return dict(totals)

    def rank_cpu_s_by_thread(self) -> dict[str, float]:
        """By the threads' names, in the ranks that are still running."""
        totals: dict[str, float] = defaultdict(float)
        with self._lock:
            ranks = [process for process, (role, _) in self._nodes.items() if role == "rank"]
        for rank in ranks:
            with contextlib.suppress(psutil.Error):
                for thread in rank.threads():
                    name = "loop" if thread.id == rank.pid else psutil.Process(thread.id).name()
                    totals[name] += thread.user_time + thread.system_time
        return dict(totals)

    def total(self) -> Usage:
        """Its peak is the sum of each process's own peak."""
        usages = self.usages()
        return Usage(
            sum(usage.cpu_s for usage in usages),
            sum(usage.peak_bytes for usage in usages),
            sum(usage.written_bytes for usage in usages),
            sum(usage.read_bytes for usage in usages),
        )
