"""A result that has reached the user's folder outlasts a power cut."""

import contextlib
from pathlib import Path

from audit.rig.disk import Disk
from support.cluster import Cluster
from support.mounts import needs_mounts
from system.test_work_dirs import study_of


@needs_mounts
def test_a_result_that_went_to_another_disk_is_synced_there(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        disk = stack.enter_context(contextlib.closing(Disk(tmp_path / "home", "100M")))
        lines = 'pathlib.Path(f"case/{run}.csv").write_text("whole")\nsend(run)'
        home = disk.path / "project"
        cluster = study_of(lambda study: Cluster(home, study), lines, count=1)
        cluster.dir = tmp_path / "study"
        with cluster:
            cluster.run()
        disk.fail()
        disk.remount()
        assert (home / "case/0.csv").read_text() == "whole"
