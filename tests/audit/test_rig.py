"""The faults are real: the audit would prove nothing if a power cut or a partition did no harm."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from audit.rig.disk import Disk
from audit.rig.network import Namespace, Network
from audit.rig.rig import why_not_isolated


@pytest.fixture(autouse=True)
def needs_root() -> None:
    if why_not_isolated():
        pytest.skip(why_not_isolated())


def test_a_power_cut_drops_what_was_not_synced(tmp_path: Path) -> None:
    with contextlib.closing(Disk(tmp_path / "disk")) as disk:
        with open(disk.path / "log", "wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b", and not")
            disk.fail()
        disk.remount()
        assert (disk.path / "log").read_bytes() == b"synced"


def test_a_full_disk_takes_no_more(tmp_path: Path) -> None:
    with contextlib.closing(Disk(tmp_path / "disk")) as disk:
        with disk.full(), pytest.raises(OSError, match="No space"):
            (disk.path / "log").write_bytes(bytes(20_000))
        (disk.path / "log").write_bytes(bytes(20_000))


def answers(caller: Namespace, called: Namespace, timeout: float) -> bool:
    """Nothing listens, so an answer is a refusal."""
    call = f"import socket; socket.create_connection(('{called.address}', 9), {timeout})"
    result = subprocess.run([*caller.prefix, sys.executable, "-c", call], capture_output=True)
    return b"ConnectionRefusedError" in result.stderr


def test_a_partition_cuts_only_the_hosts_that_it_names() -> None:
    with contextlib.closing(Network()) as network:
        hub, first, second = network.add(), network.add(), network.add()
        with second.deaf_to([first]):
            assert not answers(first, second, timeout=1)
            assert answers(hub, second, timeout=30)
        assert answers(first, second, timeout=30)
