"""Fixed times and limits do not stop a study that has grown large."""

import pytest

import quorra
from support.cluster import Cluster
from support.given_values import SERVER, one_run, uniform_parameters
from support.preload import preload
from support.studies import play, synthetic_study
from support.viewer import Viewer

SLOW_DISK = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
/* Reading the files whose paths contain $SLOW_FILES takes the first $SLOW_SECONDS of a process. */
static time_t began;
__attribute__((constructor)) static void start(void) { began = time(0); }
ssize_t pread(int file, void* out, size_t size, off_t offset) {
  ssize_t (*real)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("SLOW_FILES")))
    while (time(0) - began < atoi(getenv("SLOW_SECONDS"))) usleep(100000);
  return real(file, out, size, offset);
}
ssize_t pread64(int file, void* out, size_t size, off_t offset) {
  return pread(file, out, size, offset);
}
"""


def delete_indexes(cluster: Cluster) -> None:
    """The ranks must then read all their files before they join."""
    indexes = list(cluster.dir.glob("nodes/rank-*/index"))
    assert indexes
    for index in indexes:
        index.unlink()


def test_a_restart_waits_for_a_rank_that_is_reading_its_disk(make_cluster, tmp_path):
    """A library makes one rank's files as slow to read as 27 GB at 330 MB/s."""
    cluster = make_cluster().up()
    play(cluster, range(3))
    cluster.down()
    delete_indexes(cluster)
    cluster.environment |= preload(SLOW_DISK, tmp_path / "slow.so") | {
        "SLOW_FILES": "rank-1/shard-"
    }
    cluster.environment["SLOW_SECONDS"] = "4"
    cluster.quorra("export")  # the control
    delete_indexes(cluster)
    cluster.environment["SLOW_SECONDS"] = "82"
    done = cluster.quorra("export", check=False)
    assert done.returncode == 0, done.stderr[-600:]


def test_a_start_gives_up_on_a_disk_that_hangs(make_cluster, tmp_path):
    cluster = make_cluster().up()
    play(cluster, range(3))
    cluster.down()
    delete_indexes(cluster)
    hang = {"SLOW_FILES": "rank-1/shard-", "SLOW_SECONDS": "3600"}
    cluster.environment |= preload(SLOW_DISK, tmp_path / "slow.so") | hang
    done = cluster.quorra("up", cluster.study_file, "--timeout", 2, check=False, timeout=90)
    assert done.returncode != 0
    assert "rank-1 is reading its disk, which does not answer" in done.stderr


def test_a_study_resumes_from_its_index_around_a_disk_that_hangs(make_cluster, tmp_path) -> None:
    cluster = make_cluster().up()
    play(cluster, range(3))
    before = quorra.open(cluster.dir).depth.values
    cluster.down()
    hang = {"SLOW_FILES": "rank-1/shard-", "SLOW_SECONDS": "3600"}
    cluster.environment |= preload(SLOW_DISK, tmp_path / "slow.so") | hang
    cluster.up()
    assert (quorra.open(cluster.dir).depth.values == before).all()
    play(cluster, range(3, 5))
    assert quorra.open(cluster.dir).sizes["run"] == 5


@pytest.mark.parametrize(
    "every",
    [
        2000,
        200,
    ],
    ids=["control_two_stops", "eighteen_stops"],
)
def test_a_leader_is_elected_with_many_percentiles_and_stops(make_cluster, every):
    launches = {"count": 4000, "command": ["true"], "stop_at": list(range(400, 4000, every))}
    fields = {"depth": {"tolerance": 0.1}, "speed": {}}
    changes = {"cells": 16, "steps": 1, "error": 2, "percentiles": list(range(1, 100))}
    inputs = {"parameters": uniform_parameters(1), "fields": fields}
    cluster = make_cluster({**changes, **inputs, "runs": launches, "server": SERVER})

    up = cluster.quorra("up", cluster.study_file, "--timeout", 100, check=False, timeout=280)

    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/coordinator-*"))
    lost = logs.count("no longer leading: its lease")
    assert up.returncode == 0 or not logs, f"{lost} leases were lost. {up.stderr}"  # or refused


@pytest.mark.parametrize(
    "length",
    [
        1000,
        1,
    ],
    ids=["long", "control_short"],
)
def test_a_new_leader_can_read_whatever_the_last_one_wrote(make_cluster, length):
    """Needs 4 GB of memory. It repeats fences, which is quicker than failing that many attempts."""
    cluster = make_cluster(synthetic_study(10))
    play(cluster.up(), [0])
    launcher = Viewer(cluster, patience=30)
    launcher.json("/v1/claims", {"claims": [{"run": 1, "attempt": 1, "owner": "mine"}]})
    for _ in range(320):
        launcher.json(
            "/v1/fences", {"fences": [{"run": 1, "attempt": 1, "reason": "x" * length}] * 999}
        )

    cluster.kill(cluster.leader()["name"])

    assert one_run(cluster, 2, seconds=75), f"waiting for {cluster.status()['waiting_for']}"
