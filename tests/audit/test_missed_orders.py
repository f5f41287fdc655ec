"""A host with its own directory that has missed a start or a stop harms no other."""

import subprocess
from typing import Any

from support.cluster import wait_until


def start_without_a_fourth_host(site: Any) -> tuple[Any, Any]:
    others = n01, n02, n03 = site.three_apart()
    (n04,) = site.add("n04")
    n04.must("server", "--invitation", "invitation", "--host", "n04", "--ranks", 0, "--etcd", 0)
    n01.must("down")
    n04.plug("down")
    n01.must("up", site.file, "--no-wait")
    n02.must("boot")
    n03.must("boot")
    assert n01.counts(2)
    return others, n04


def test_an_interrupted_start_leaves_the_servers_that_another_started(site: Any) -> None:
    others, n04 = start_without_a_fourth_host(site)
    line = f"quorra up {site.file} --dir {site.dir} & echo $! > pid; wait"
    up = n04.start("sh", "-c", line, stderr=subprocess.PIPE)
    assert any("Waiting for" in str(said) for said in up.stderr)
    n04.shell("kill -STOP $(cat pid)")  # so that it is interrupted before it sees the others
    n04.plug("up")
    wait_until(lambda: '"serving": true' in n04.quorra("status", "--json").stdout, "the link")
    n04.shell("kill -TERM $(cat pid); kill -CONT $(cat pid)")
    up.wait(60)
    assert all(host.processes() for host in others)


def test_a_host_boots_after_its_own_start_has_failed(site: Any) -> None:
    others, n04 = start_without_a_fourth_host(site)
    assert not n04.accepts("up", site.file, "--timeout", 1, timeout=100)
    n04.plug("up")
    wait_until(lambda: n04.accepts("boot") and n04.processes(), "a boot")
    assert all(host.processes() for host in others)


def test_a_stopped_study_is_exported_though_a_host_missed_the_stop(site: Any) -> None:
    n01, n02, n03 = site.three_apart()
    n03.off()
    n01.quorra("down")
    n03.on()
    n03.must("boot")
    wait_until(lambda: "etcd" in n01.status()["waiting_for"], "the lone coordinator")
    export = n01.start("quorra", "export", "m.nc", "--dir", site.dir, stderr=subprocess.PIPE)
    for host in n02, n03:
        wait_until(
            lambda: export.poll() is not None or host.accepts("boot") and host.processes(), "a boot"
        )
    assert export.wait(120) == 0, export.stderr.read()


def test_an_interrupted_run_leaves_the_servers_that_another_started(site: Any) -> None:
    site.revise(runs={"count": 20, "command": ["sleep", "600"]})
    others, n04 = start_without_a_fourth_host(site)
    line = f"quorra run {site.file} --dir {site.dir} & echo $! > pid; wait"
    run = n04.start("sh", "-c", line, stderr=subprocess.PIPE)
    next(said for said in run.stderr if "Waiting for" in str(said))
    n04.plug("up")
    wait_until(lambda: n04.nodes("launcher"), "the launcher")
    n04.shell("kill -TERM $(cat pid)")
    run.wait(100)
    assert all(host.processes() for host in others)
