"""A rank's disk stops answering, while the rank itself goes on speaking."""

import contextlib
import hmac
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cluster import Cluster, wait_until
from support.preload import preload
from support.studies import check_live, play, synthetic_study

# As a hard mount whose server has gone: every read, write and sync there waits while $HUNG exists.
HANG = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void hang(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/nodes/rank-1")) return;
  while (access(getenv("HUNG"), F_OK) == 0) usleep(100000);
}
#define WRAP(type, name, parameters, arguments) type name parameters { \
  hang(fd); return ((type(*) parameters)dlsym(RTLD_NEXT, #name)) arguments; }
WRAP(ssize_t, pread, (int fd, void* p, size_t n, off_t at), (fd, p, n, at))
WRAP(ssize_t, pwrite, (int fd, const void* p, size_t n, off_t at), (fd, p, n, at))
WRAP(int, fsync, (int fd), (fd))
WRAP(int, fdatasync, (int fd), (fd))
"""


def started(make_cluster, tmp_path, unkept: tuple[str, ...] = (), **server) -> Cluster:
    server = {"threads": 1, "checkpoint_log_ratio": 50} | server
    fields = {name: {"keep_values": name not in unkept} for name in ("depth", *unkept)}
    changes = {"server": server, "fields": fields}
    cluster = make_cluster(synthetic_study(6, changes=changes))
    cluster.environment |= preload(HANG, tmp_path / "hang.so") | {"HUNG": f"{tmp_path}/hung"}
    play(cluster.up(), [0, 1, 2, 3])
    cluster.wait_until_healthy()
    time.sleep(2)  # for the last records to leave memory
    return cluster


@contextlib.contextmanager
def hung(tmp_path):
    (tmp_path / "hung").touch()
    try:
        yield
    finally:
        (tmp_path / "hung").unlink()


@pytest.mark.parametrize("ranks", [2, 4])
def test_another_copy_answers_for_it_while_no_runs_arrive(make_cluster, tmp_path, ranks):
    cluster = started(make_cluster, tmp_path, ranks=ranks)
    token = hmac.new(cluster.secret.encode(), b"quorra viewer", "sha256").hexdigest()[:32]
    url = f"{cluster.status()['url']}/view/{token}/v1/"
    with hung(tmp_path):
        for route in ("values/depth", "maps/depth?epoch=1"):  # one may leave no thread for the next
            assert urllib.request.urlopen(f"{url}{route}", timeout=40).read()
        assert check_live(cluster) == [0, 1, 2, 3]
        cluster.quorra("export", timeout=40)


def test_a_stuck_read_goes_elsewhere_while_others_are_answered(make_cluster, tmp_path):
    cluster = started(make_cluster, tmp_path, unkept=("speed",), ranks=2, threads=4)
    token = hmac.new(cluster.secret.encode(), b"quorra viewer", "sha256").hexdigest()[:32]
    url = f"{cluster.status()['url']}/view/{token}/v1/"
    cells = cluster.study["cells"]

    def read(route: str) -> float:
        began = time.monotonic()
        urllib.request.urlopen(url + route, timeout=45).read()
        return time.monotonic() - began

    def read_until_one_is_stuck() -> bool:
        return any(read(f"values/depth?cells={cell}") > 3 for cell in range(0, cells, cells // 8))

    with ThreadPoolExecutor() as pool, hung(tmp_path):
        values, percentile = pool.submit(read_until_one_is_stuck), 0
        while not wait([values], 2).done:
            read(f"maps/speed?statistics=p{(percentile := percentile + 1)}")  # from memory
        assert values.result() and percentile > 0


def waits_to_take_over(status) -> bool:
    return not status["serving"] and "the disks of rank-1" in status["waiting_for"]


def test_the_status_names_it_if_no_run_can_count_without_it(make_cluster, tmp_path):
    cluster = started(make_cluster, tmp_path, ranks=2)
    with ThreadPoolExecutor() as pool:
        with hung(tmp_path):
            solver = pool.submit(play, cluster, [4])
            status = cluster.wait_for(lambda now: now["waiting_for"], "a complaint")
            assert "the disks of rank-1" in status["waiting_for"]
            assert not status["fully_replicated"]
            assert cluster.node("rank-1")["problem"] == "its disk does not answer"

            cluster.kill(cluster.leader()["name"])
            wait_until(lambda: waits_to_take_over(cluster.status()), "the next leader to name it")
        solver.result()
    assert not cluster.wait_until_healthy()["waiting_for"]
    assert check_live(cluster) == [0, 1, 2, 3, 4]
