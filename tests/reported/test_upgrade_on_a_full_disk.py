"""The first start of a study that an earlier release stored, on a disk without room."""

import fcntl
import subprocess
from pathlib import Path

import pytest

from reported.trigger import TRIGGER
from stored.studies import CASES, STORED_RUNS, hosts_of
from support.cluster import ROOT
from support.mounts import Mount, fill


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first start of format 7 needs room on the disk"
)
def test_a_study_of_an_early_release_starts_on_a_full_disk(tmp_path: Path, mount: Mount) -> None:
    name = "compact-stopped"
    disk = mount(tmp_path / "disk", 1e9)
    archive = ROOT / f"tests/stored/format-7/{name}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", disk], check=True)
    # Two copies of one archive have the same addresses and secret, and would find each other.
    with open(f"/tmp/quorra-stored-{name}.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with hosts_of(CASES[name], disk) as (host,):
            host.environment["QUORRA_ORIGINAL"] = str(host.dir)
            if TRIGGER:
                fill(disk, but=0)
            assert host.up().wait_for_committed(STORED_RUNS)["committed"] == STORED_RUNS
