"""docs/reference/compatibility.md: what another release made is refused, and called that."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from support.cluster import ROOT, TIMEOUT_S, MakeCluster


def test_an_invitation_of_an_earlier_release_is_called_that(make_cluster: MakeCluster) -> None:
    cluster = make_cluster()
    invitation = cluster.home / "invitation"
    invitation.touch(0o600)
    invitation.write_bytes(b"quorra invitation, format 2\n@\0\0\0" + b"0" * 64)
    refused = cluster.quorra("server", "--invitation", invitation, check=False)
    assert "another version of Quorra" in refused.stderr and not cluster.dir.exists()


def test_the_package_says_when_the_systems_library_is_older(tmp_path: Path) -> None:
    shutil.copytree(ROOT / "bindings" / "python" / "quorra", tmp_path / "quorra")
    build = ["cc", "-shared", "-o", str(tmp_path / "libquorra.so.0"), "-xc", "-"]
    subprocess.run(build, input=b"void quorra_attach(void) {}", check=True)
    done = subprocess.run(
        [sys.executable, "-c", "import quorra; quorra.attach([0], dir='.', run=0)"],
        cwd=tmp_path,
        env=os.environ | {"LD_LIBRARY_PATH": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert "older than this package" in done.stderr
