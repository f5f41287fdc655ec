"""Open bugs in editing a study, and in telling it from its copies."""

import os
import shutil
import subprocess
import time

import pytest

from support.cluster import MakeCluster
from support.studies import check_live, play, synthetic_study


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its files are those of a crash")
def test_an_archive_of_a_running_study_does_not_pass_for_it(make_cluster: MakeCluster) -> None:
    study, unpacked = make_cluster(synthetic_study(20)).up(), make_cluster(synthetic_study(20))
    play(study, [0])
    subprocess.run(["cp", "-a", study.dir, unpacked.dir])  # files may vanish
    play(study, [1])
    study.down()
    shutil.rmtree(study.dir)
    an_hour_ago = time.time() - 3600
    for file in unpacked.dir.rglob("*"):
        os.utime(file, (an_hour_ago, an_hour_ago), follow_symlinks=False)
    unpacked.environment["QUORRA_ORIGINAL"] = str(unpacked.dir)
    started = unpacked.quorra("up", unpacked.study_file, check=False)
    if started.returncode != 0 and "restore" not in started.stderr:
        pytest.fail(started.stderr)
    assert started.returncode != 0 or check_live(unpacked) == [0, 1]
