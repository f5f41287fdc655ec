"""Root can do much that users cannot, which hides defects. So root runs tests as someone else."""

import contextlib
import functools
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator, Optional
from unittest import mock

from support.cluster import QUORRA, ROOT

# Accounts that every Debian has. Each has a group of the same number.
USER, LAB = 1, 2


@functools.cache
def can_become_ordinary() -> bool:
    if os.geteuid() != 0:
        return False
    trial = ["test", "-x", str(QUORRA), "-a", "-r", str(ROOT / "tests" / "conftest.py")]
    try:
        return not subprocess.run(trial, user=USER, group=USER, extra_groups=[]).returncode
    except OSError:  # a container with only one user
        return False


@contextlib.contextmanager
def ordinary_user(folder: Optional[Path] = None) -> Iterator[Path]:
    """This process and its children are USER meanwhile. Yields a folder that LAB can write.

    That is a temporary one, unless `folder` is given.
    """
    before = os.getresgid(), os.getgroups(), os.umask(0o002)
    with tempfile.TemporaryDirectory(prefix="lab-") as temporary:
        lab = str(folder or temporary)
        os.chown(lab, 0, LAB)
        os.chmod(lab, 0o2775)
        os.setgroups([LAB])
        os.setresgid(USER, USER, 0)
        os.setresuid(USER, USER, 0)
        try:
            with mock.patch.dict(os.environ, HOME=lab):
                yield Path(lab)
        finally:
            os.setresuid(0, 0, 0)
            os.setresgid(*before[0])
            os.setgroups(before[1])
            os.umask(before[2])
