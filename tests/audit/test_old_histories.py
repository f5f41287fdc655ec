"""An old or empty history never wins over one with acknowledged runs."""

import contextlib
import shutil
import subprocess
import time
from errno import EIO
from pathlib import Path
from typing import Any

import pytest

from audit.lab.scenario import assert_promises_hold
from support.backups import copy_while_it_runs
from support.cluster import Cluster, private_network, wait_until, within
from support.given_values import served_manifest
from support.mounts import Mount, fill
from support.preload import preload
from support.studies import check_live, play, synthetic_study


def test_an_unreadable_mark_does_not_hide_a_rollback(make_faulty_cluster, faults, tmp_path):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0, 1])
    cluster.down()
    shutil.copytree(cluster.dir / "nodes", tmp_path / "old")
    play(cluster.up(), [2, 3, 4])
    time.sleep(3)  # the mark is raised once a second
    cluster.down()
    shutil.rmtree(cluster.dir / "nodes")
    shutil.copytree(tmp_path / "old", cluster.dir / "nodes")

    with faults.during("open", EIO, "node_coordinator", "/witness", most=1):
        cluster.up("--no-wait")
        served = within(20, lambda: cluster.status()["serving"])

    if served:
        assert check_live(cluster) == [0, 1, 2, 3, 4]


def test_a_host_from_before_the_study_grew_does_not_take_it_back(tmp_path):
    assert_promises_hold(tmp_path, "2", "", "back_to_when_it_was_alone")


def test_a_host_that_is_back_on_its_first_disk_can_restore_the_study(tmp_path: Path) -> None:
    assert_promises_hold(tmp_path, "2,1,1", "seconds=1", "first_disk_returns:1:cut,restored")


@pytest.mark.parametrize("others", ["n02", "n02 n03, which drained it"])
def test_a_host_that_goes_back_to_when_it_was_alone_hears_of_the_others_first(site, others):
    site.dir = site.local / "D"
    n01, *joining = site.add("n01", *others.split(",")[0].split())
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0)
    n01.shell(f"kill -STOP {' '.join(n01.processes().values())}; cp -a {site.dir} snapshot")
    n01.shell(f"kill -CONT {' '.join(n01.processes().values())}")
    n01.must("invite", "invitation")
    for machine in joining:
        machine.must("server", "--invitation", "invitation", "--host", machine.name)
    assert n01.counts(1)
    if "drained" in others:
        joining[0].must("drain", "n01")
    time.sleep(2)  # the others' marks are raised once a second
    n01.off()
    n01.on()

    # Their ranks are slow to call, and a solver is waiting already.
    ranks = {each: each.processes()[f"rank-{each.name}-0"] for each in joining}
    for machine, pid in ranks.items():
        machine.shell(f"kill -STOP {pid}")
    n01.shell(f"rm -r {site.dir}; cp -a snapshot {site.dir}; rm {site.dir}/locks/*")
    n01.shell(f"rm {site.dir}/witness/name")  # as if the home had gone back too
    # A real snapshot keeps its inodes, so its file `origin` is true.
    n01.shell(f"cd {site.dir}; echo $(stat -c %i origin) 0 $(stat -c %i .) 0 {site.dir} > origin")
    n01.must("boot", "--host", "n01")
    counted = n01.counts(2, timeout=8)
    for machine, pid in ranks.items():
        machine.shell(f"kill -CONT {pid}")

    assert within(40, lambda: joining[0].status().get("serving")), joining[0].status()[
        "waiting_for"
    ]
    assert set(joining[0].manifest()) >= {0, 1, *[2] * counted}


HANG_AT_THE_MARK = """
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  if (strstr(to, "/witness/coordinator")) {
    close(creat(getenv("REACHED_THE_MARK"), 0600));
    for (;;) pause();
  }
  return ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


def test_a_study_is_not_founded_twice(tmp_path: Path) -> None:
    """The first host has no rank. It fails between the founding and its high-water mark."""
    network = private_network()
    hosts = [Cluster(tmp_path / str(index)) for index in range(5)]
    first, old, new = hosts[0], hosts[1:3], hosts[3:]
    invitation, reached = tmp_path / "invitation", tmp_path / "reached"
    hanging = preload(HANG_AT_THE_MARK, tmp_path / "hang.so") | {"REACHED_THE_MARK": str(reached)}

    def address(host: Cluster) -> tuple[str, str]:
        return "--host", network + str(hosts.index(host) + 1)

    def join(joining: list[Cluster], *options: Any) -> None:
        first.quorra("invite", invitation)
        for host in joining:
            host.quorra("server", "--invitation", invitation, *address(host), "--no-wait", *options)

    try:
        usual = first.environment
        first.environment = usual | hanging
        first.up(*address(first), "--ranks", 0, "--no-wait")
        first.environment = usual
        join(old, "--ranks", 0)

        def etcd_has_three(status: dict[str, Any]) -> bool:
            return [n["state"] for n in status["nodes"] if n["role"] == "etcd"] == ["up"] * 3

        wait_until(lambda: etcd_has_three(first.status()), "three members of etcd")
        time.sleep(5)
        for host in old:
            host.quorra("server", *address(host), "--ranks", 1, "--no-wait")
        wait_until(lambda: reached.exists() or first.status()["serving"], "the founding")
        first.kill_everything()
        wait_until(lambda: old[0].status()["serving"], "the others to serve")
        play(old[0], range(3))
        assert served_manifest(old[0]) == [0, 1, 2]

        # Their batch job ends. The first host returns, and is given two other machines.
        for host in old:
            host.kill_everything()
        first.quorra("server", *address(first), "--no-wait")
        join(new)
        if within(75, lambda: first.status()["serving"], pause=1):
            assert served_manifest(first) == [0, 1, 2]
    finally:
        for host in hosts:
            host.kill_everything()


def test_a_mark_that_cannot_be_written_hides_no_loss(tmp_path: Path, mount: Mount) -> None:
    """The study's directory fills up. Later only the --data-dir goes back to a snapshot."""
    data, snapshot = tmp_path / "data", tmp_path / "snapshot"
    with Cluster(tmp_path) as study:
        mount(study.dir, 20e6)
        study.up("--data-dir", data)
        play(study, [0])
        study.wait_until_healthy()
        time.sleep(3)
        fill(study.dir, but=0)
        copy_while_it_runs("cp", "-a", data, snapshot)
        acknowledged = [0]
        with contextlib.suppress(subprocess.SubprocessError):  # waiting for room is fair
            for run in (1, 2, 3):
                play(study, [run])
                acknowledged.append(run)
        time.sleep(5)  # far longer than the mark usually trails
        study.kill_everything()
        time.sleep(1)
        (study.dir / "filler").unlink(missing_ok=True)
        shutil.rmtree(data)
        snapshot.rename(data)
        done = study.quorra("up", study.study_file, "--timeout", 10, check=False)
        if done.returncode == 0:
            assert served_manifest(study) == acknowledged
        else:
            assert done.returncode == 2 and "The logs are in" in done.stderr, done.stderr


def test_a_leader_that_cannot_raise_its_mark_makes_way_for_another_hosts(site):
    machines = site.three_apart()
    (host,) = (
        node["host"] for node in machines[0].nodes("coordinator") if node["state"] == "leader"
    )
    (leader,) = (machine for machine in machines if machine.name == host)
    leader.shell(f"mount --bind -r {site.dir}/witness {site.dir}/witness")
    for run in 2, 3:
        assert leader.counts(run)
        time.sleep(3)


def test_a_host_that_missed_the_restore_can_be_put_right(site):
    n01, n02, n03 = machines = site.three_sharing(*site.data)
    up = ("up", site.file, *site.over(*machines), "--timeout", 10)
    n01.must("down")
    n01.shell("cp -a D backup")
    for machine in machines:
        machine.shell(f"cd {site.local}; cp -a data backup")
    n01.must(*up)
    assert n01.counts(2, 3)
    n01.must("down")

    put_back = f"cd {site.local}; mv data data.old && cp -a backup data"
    n01.shell("mv D D.old && cp -a backup D")
    n01.shell(put_back)
    n02.shell(put_back)
    n01.must("restore")
    n01.quorra(*up)
    n01.must("down")
    n03.shell(put_back)
    n01.must(*up)
    assert n01.manifest() == [0, 1]


def test_restore_makes_a_study_start_after_its_data_was_rolled_back(site):
    (n01,) = site.add("n01")
    n01.must("up", site.file, *site.data)
    assert n01.counts(0, 1)
    n01.must("down")
    n01.shell(f"cp -a D/witness witness; cd {site.local}; cp -a data snapshot")
    n01.must("up", site.file)
    assert n01.counts(2, 3)
    time.sleep(3)
    n01.must("down")

    n01.shell(f"cd {site.local}; rm -r data; mv snapshot data")
    if n01.accepts("restore") or n01.accepts("restore", "--force"):
        n01.must("up", site.file, "--timeout", 8)
        assert n01.manifest() == [0, 1]


@pytest.mark.parametrize("command", ["up, once drained", "export"])
def test_a_host_that_goes_back_to_when_it_was_alone_does_not_stop_the_study(site, command):
    site.dir = site.local / "D"
    n01, n02, n03 = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0)
    n01.must("down")
    n01.shell(f"cp -a {site.dir} snapshot")
    n01.must("up", site.file)
    n01.must("invite", "invitation")
    for machine in n02, n03:
        machine.must("server", "--invitation", "invitation", "--host", machine.name)
    assert n01.is_replicated() and n01.counts(1)
    time.sleep(2)
    n01.off()
    n01.on()
    if "drained" in command:
        n02.must("drain", "n01", timeout=80)
    n01.shell(f"rm -r {site.dir}; cp -a snapshot {site.dir}; rm {site.dir}/locks/*")
    n01.shell(f"rm {site.dir}/witness/name")  # as if the home had gone back too
    words = ("export",) if command == "export" else ("up", site.file, "--timeout", 10)
    n01.quorra(*words, QUORRA_ORIGINAL=str(site.dir))
    assert n02.counts(2, timeout=20), n02.status()["waiting_for"]
