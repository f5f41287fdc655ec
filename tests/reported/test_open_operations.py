"""Edits, upgrades and launches that still go wrong. Each test asserts the right outcome."""

import contextlib
import fcntl
import shutil
import subprocess
from pathlib import Path
from typing import Iterator

import numpy as np
import pytest
import xarray

from reported.known_rig import PYTHON, Study
from reported.trigger import TRIGGER
from stored.studies import CASES, STORED_RUNS, hosts_of
from support.cluster import ROOT, MakeCluster, wait_until
from system.test_edits import ONLY_SOLVERS
from support.cluster import private_network
from support.given_values import send_runs
from support.mounts import Mount, fill


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    with Study(tmp_path / "lab" / "project" / "model", {"runs": {"count": 2}}) as made:
        yield made


def test_saved_maps_do_not_keep_a_run_that_a_start_has_withdrawn(study: Study) -> None:
    send_runs(study.up(), np.array([[1.0, 1.0], [9.0, 9.0]]))
    study.quorra("export")
    study.revise({"weights": {"withdrawn": [1]}})
    study.quorra("up", study.study_file, *(["--no-wait"] if TRIGGER else []))
    if (study.dir / "maps.nc").exists():
        assert study.maps().depth.values.max() == 1


@pytest.mark.parametrize("edit", ["of a stopped study", "on another host"])
def test_saved_maps_follow_an_edit_that_no_command_waits_for(
    make_cluster: MakeCluster, edit: str
) -> None:
    network = private_network()
    here, there = ("--host", network + "1"), ("--host", network + "2")
    keys = {
        "cells": 2,
        "steps": 1,
        "fields": {"depth": {"keep_values": True}},
        "runs": {"count": 2},
    }
    first, second = make_cluster(keys).up(*here), make_cluster(keys)
    send_runs(first, np.array([[1.0, 1.0], [9.0, 9.0]]))
    first.quorra("export")
    old = (maps := first.dir / "maps.nc").read_bytes()
    if edit == "on another host":
        first.quorra("invite", invitation := first.home / "invitation")
        second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
        second.revise({"weights": {"withdrawn": [1]}})
        second.up(*there)
    else:
        first.down()
        first.revise({"weights": {"withdrawn": [1]}})
        first.up(*here, "--no-wait")

    def is_renewed() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return maps.read_bytes() != old and not list(first.dir.glob("*.outdated"))
        return False

    wait_until(is_renewed, "new maps")
    with xarray.open_dataset(maps) as saved:
        assert saved.depth.values.max() == 1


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each attempt copies a folder that its script names"
)
def test_thousands_of_files_that_are_only_read_are_not_copied(study: Study) -> None:
    terrain = "../terrain" if TRIGGER else "terrain"
    for tile in range(2500):
        study.write(f"{terrain}/tile{tile}.txt", "1")
    reads = f'print("inode", pathlib.Path("{terrain}", "tile7.txt").stat().st_ino)'
    study.script("solver.py", reads + "\nsend(1)")
    study.runs(
        count=1, command=[PYTHON, "solver.py"], links=[terrain] if TRIGGER else ["{home}/terrain"]
    )
    assert study.go() == 0
    original = (study.home / terrain / "tile7.txt").stat().st_ino
    assert f"inode {original}\n" in study.said, "the attempt had its own copy"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing prunes the lists of results")
def test_the_lists_of_results_do_not_grow_when_a_study_is_repeated(study: Study) -> None:
    results = study.home / "results"
    writes = 'for i in range(50): pathlib.Path(sys.argv[1], f"{run}-{i}.txt").write_text("1")'
    study.script("solver.py", writes + "\nsend(1)")
    study.runs(count=1, command=[PYTHON, "solver.py", "results"])
    sizes = []
    for _ in range(2):
        results.mkdir(exist_ok=True)
        assert study.go() == 0 and len(list(results.glob("*.txt"))) == 50
        sizes.append(sum(file.stat().st_size for file in results.glob(".quorra-results/*")))
        shutil.rmtree(study.dir)
        for file in results.glob("*.txt"):
            file.unlink()
        if not TRIGGER:
            shutil.rmtree(results)
    assert 0 < sizes[1] < 1.5 * sizes[0]
