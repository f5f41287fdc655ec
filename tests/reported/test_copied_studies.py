"""A study that was copied or moved neither loses runs nor shares them with its original.

The test that mounts a disk needs root.
"""

import contextlib
import shutil
import subprocess

import numpy as np
import pytest

import quorra
from reported import model_rig
from reported.model_rig import PYTHON
from reported.trigger import TRIGGER
from support.cluster import ROOT, MakeCluster, wait_until
from support.given_values import counted_runs, send_runs
from support.studies import play, synthetic_study

make = model_rig.make


@pytest.fixture
def own_ext4(tmp_path):
    line = "truncate -s 1G image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
    subprocess.run(line, shell=True, cwd=tmp_path, check=True)
    yield tmp_path / "disk"
    subprocess.run("umount --lazy disk; rm image", shell=True, cwd=tmp_path)


def test_a_solver_that_is_given_a_copy_does_not_count_in_the_original(make):
    study = make(runs={"count": 2}).up()
    send_runs(study, np.ones((1, 2)))
    study.down()
    copy = make()
    subprocess.run(["cp", "-a", study.dir, copy.dir], check=True)
    study.up()
    if not TRIGGER:
        assert copy.call("restore") == 0
        copy.runs(count=2)
        copy.up()
    with contextlib.suppress(quorra.QuorraError):
        with quorra.attach([0, 1], dir=copy.dir, run=1, patience=20) as writer:
            writer.send("depth", 0, [666.0, 666.0])
    assert counted_runs(study) == [0]


def test_a_study_that_was_moved_while_it_ran_does_not_serve_without_its_runs(make):
    study = make(runs={"count": 4}).up()
    send_runs(study, np.ones((2, 2)))
    moved = make(runs={"count": 4})
    if not TRIGGER:
        send_runs(study, np.ones((4, 2)), [2, 3])
        study.down()
    # To another file system, mv copies everything and then deletes it.
    subprocess.run(["cp", "-a", study.dir, moved.dir], check=True)
    if TRIGGER:
        send_runs(study, np.ones((4, 2)), [2, 3])
    study.kill_everything()
    shutil.rmtree(study.dir)
    code = moved.call("up", moved.study_file, QUORRA_ORIGINAL=str(moved.dir))
    assert code == (2 if TRIGGER else 0), moved.said
    if TRIGGER:
        assert "restore --force" in moved.said
        return
    assert sorted(counted_runs(moved)) == [0, 1, 2, 3]


def test_the_example_launcher_refuses_what_quorra_takes_for_a_copy(own_ext4, make):
    study = make(own_ext4 / "model").up()
    study.down()
    origin = study.dir / "origin"
    inode = origin.stat().st_ino
    subprocess.run(["tar", "cf", "backup.tar", "study"], cwd=study.home, check=True)
    if TRIGGER:
        # Other files take the lower inodes, so that `origin` gets its old one again.
        for number in range(200):
            (study.dir / f"logs/{number}.txt").touch()
        subprocess.run(["tar", "xf", "backup.tar"], cwd=study.home, check=True)
    if origin.stat().st_ino != inode:
        pytest.skip("its inode was not used again")
    is_copy = study.call("up", study.study_file) != 0
    assert is_copy == TRIGGER
    example = ROOT / "examples/own-launcher/launcher.py"
    command = [
        "timeout",
        "20",
        PYTHON,
        example,
        study.dir,
        PYTHON,
        study.script("solver.py", "send(1)"),
    ]
    assert subprocess.run(command, env=study.environment).returncode == (1 if is_copy else 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any start raises the home's mark")
def test_a_copy_starts_though_its_original_was_exported_meanwhile(
    make_cluster: MakeCluster,
) -> None:
    study, moved = make_cluster(synthetic_study(2)).up(), make_cluster(synthetic_study(2))
    play(study, [0])
    study.down()
    subprocess.run(["cp", "-a", study.dir, moved.dir], check=True)
    study.quorra("export")
    wait_until(lambda: not study.processes(), "the export's servers to end")
    shutil.rmtree(study.dir)
    moved.environment["QUORRA_ORIGINAL"] = str(moved.dir)
    moved.up("--no-wait")
    wait_until(
        lambda: (now := moved.status())["serving"] or "old copies" in now["waiting_for"],
        "an outcome",
    )
    assert moved.status()["serving"]
