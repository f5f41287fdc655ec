"""A stopped study starts, and is read, although its only disk is full."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import BUILD
from support.mounts import needs_mounts
from support.open_bugs import is_open

pytestmark = needs_mounts

NINE_RUNS = r"""
ip link set lo up; mkdir disk; mkfs.ext4 -qm0 image 1G; mount -oloop image disk
withdraw() {
  printf 'name="a"\ncells=400\nsteps=1\nruns.count=40\nfields.peak.keep_values=true\n' >study.toml
  echo "weights.withdrawn=[$1]" >>study.toml
}
take() {
  for bytes in 1073741824 16777216 262144 4096; do
    while fallocate -o $(stat -c%s disk/filler) -l $bytes disk/filler 2>/dev/null; do :; done
  done
}
fill() { touch disk/filler; take; (while :; do take; sleep 0.05; done) >/dev/null 2>&1 & }
withdraw ""; quorra up study.toml
/usr/bin/python3 -c "
import quorra, numpy as np
for number in range(9):
    with quorra.attach(np.arange(400), run=number) as run:
        run.send('peak', 0, np.full(400, float(number)))"
"""


def assert_exported_after(script: str, folder: Path) -> None:
    environment = os.environ | {
        "PATH": f"{BUILD}/bin:{os.environ['PATH']}",
        "PYTHONPATH": f"{BUILD}/python",
        "QUORRA_DIR": f"{folder}/disk/study",
    }
    apart = "unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"
    command = *apart, "bash", "-ec", f"{NINE_RUNS}{script}; quorra export maps.nc"
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
    assert "with 9 runs" in done.stdout, done.stderr


def test_a_study_that_was_never_read_is_exported_to_another_disk(tmp_path: Path) -> None:
    assert_exported_after("quorra down; fill", tmp_path)


# Not strict, since a freed block may go to the study before the filler takes it.
@pytest.mark.xfail(raises=AssertionError, reason="the start takes the ledger's own for an edit")
def test_a_study_starts_with_the_weights_that_it_accepted_there(tmp_path: Path) -> None:
    edit = "withdraw 8; quorra reweight study.toml"
    assert_exported_after(f"fill; {edit}; quorra down; quorra up study.toml", tmp_path)


@is_open("`quorra.open` writes maps.nc in the directory of a stopped study")
def test_a_stopped_study_is_opened_in_python(tmp_path: Path) -> None:
    opens = "/usr/bin/python3 -c 'import quorra; quorra.open(\"disk/study\").peak.load()'"
    assert_exported_after(f"quorra down; fill; {opens}", tmp_path)
