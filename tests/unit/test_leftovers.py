"""The checks cannot fill a disk, and do not begin on a full one."""

import os
import subprocess
import sys
from pathlib import Path

from support.cluster import ROOT
from support.mounts import Mount

TWO_TESTS = """
def test_passes(tmp_path):
    (tmp_path / "of_a_pass.left").touch()

def test_fails(tmp_path):
    (tmp_path / "of_a_failure.left").touch()
    assert False
"""


def test_only_a_test_that_fails_leaves_its_files(tmp_path: Path) -> None:
    (tmp_path / "test_two.py").write_text(TWO_TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "--basetemp=kept"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    assert subprocess.run(command, cwd=tmp_path, env=environment).returncode == 1
    assert [file.stem for file in tmp_path.rglob("*.left")] == ["of_a_failure"]


def test_the_checks_do_not_begin_without_room(mount: Mount, tmp_path: Path) -> None:
    disk = mount(tmp_path / "disk", 1e8)
    environment = os.environ | {"TMPDIR": str(disk)}
    done = subprocess.run(ROOT / "scripts/test", env=environment, capture_output=True, timeout=60)
    assert done.returncode == 2 and b"GB of room" in done.stderr
    assert not list(disk.iterdir())
