"""A lone copy of the program or the package, below a folder like /tmp, runs nothing from there."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import BUILD, QUORRA, TIMEOUT_S, Cluster

STRANGER = 65534
pytestmark = pytest.mark.among_strangers


def test_the_feed_runs_no_strangers_module(tmp_path: Path) -> None:
    (tmp_path / "me").mkdir(0o700)
    program = shutil.copy(QUORRA, tmp_path / "me")
    plant = "mkdir python && echo 'print(\"planted\")' >python/numpy.py"
    subprocess.run(["sh", "-c", plant], cwd=tmp_path, user=STRANGER, group=STRANGER, check=True)
    study = Cluster(tmp_path / "me").study_file
    installed = {"PYTHONPATH": str(BUILD / "python"), "QUORRA_PYTHON": sys.executable}
    result = subprocess.run(
        [program, "feed", "--preview", "--study", study, "--field", "depth=out.nc"],
        env=os.environ | installed,
        cwd=tmp_path / "me",
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert "planted" not in result.stdout + result.stderr
    assert "No module named" not in result.stderr


def test_the_package_runs_no_strangers_program(tmp_path: Path) -> None:
    shutil.copytree(BUILD / "python/quorra", tmp_path / "python/quorra")
    plant = "mkdir bin && cp /bin/true bin/quorra"
    subprocess.run(["sh", "-c", plant], cwd=tmp_path, user=STRANGER, group=STRANGER, check=True)
    script = "from quorra._command import find_program; print(find_program())"
    paths = {"PYTHONPATH": str(tmp_path / "python"), "PATH": str(QUORRA.parent)}
    found = subprocess.check_output(
        [sys.executable, "-c", script], env=os.environ | paths, text=True
    )
    assert found == f"{QUORRA}\n"
