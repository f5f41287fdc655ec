"""The copies of inputs leave half of the study's disk free."""

import os

from support.cluster import MakeCluster
from support.mounts import Mount, needs_mounts
from system.test_work_dirs import study_of

pytestmark = needs_mounts

# Each job that has counted lingers, so the next would overlap with it.
COUNTS_THE_JOBS = """
(mark := home / f"going-{run}").touch()
send(run)
time.sleep(1.5)
print(len(list(home.glob("going-*"))))
mark.unlink()
"""


def test_runs_do_not_overlap_beyond_the_room(make_cluster: MakeCluster, mount: Mount) -> None:
    cluster = study_of(make_cluster, COUNTS_THE_JOBS, count=3, concurrency=1)
    cluster.dir = mount(cluster.home.parent / "disk", 500e6) / "study"
    (cluster.home / "case/terrain").write_bytes(os.urandom(1 << 20) * 130)
    cluster.run()
    assert [cluster.quorra("log", run).stdout for run in range(3)] == ["1\n"] * 3


def test_small_files_count_too(make_cluster: MakeCluster, mount: Mount) -> None:
    cluster = study_of(make_cluster, "send(run)", count=4, concurrency=4)
    cluster.dir = mount(cluster.home.parent / "disk", 500e6) / "study"
    for hour in range(1200):
        (cluster.home / f"case/{hour}.bin").write_bytes(b"1" * 60_000)
    cluster.revise({"runs": {"links": ["case"]}})
    assert "more than half" in " ".join(cluster.run(check=False).stderr.split())
