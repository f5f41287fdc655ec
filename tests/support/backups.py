"""Copies of a study that is running, as an operator or a nightly job would take them."""

import os
import re
import subprocess
from pathlib import Path

# Nodes write each small file under another name and then rename it, and they delete old logs.
OVERTAKEN = re.compile(
    r"cp: (cannot .*: No such file or directory|skipping .* replaced while being copied)"
    r"|tar: .*: (File removed before we read it|file changed as we read it)"
)


def copy_while_it_runs(*command: str | Path) -> None:
    """Runs `cp` or `tar`, whose only complaints may be of files that changed under it."""
    done = subprocess.run(command, env=os.environ | {"LC_ALL": "C"}, capture_output=True, text=True)
    complaints = done.stderr.splitlines()
    assert all(map(OVERTAKEN.fullmatch, complaints)), done.stderr
    assert complaints or done.returncode == 0
