"""Open bugs in moving a study."""

import shutil
import subprocess

import pytest

from support.cluster import MakeCluster, wait_until
from support.studies import play, synthetic_study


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
