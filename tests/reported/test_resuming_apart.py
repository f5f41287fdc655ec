"""`quorra run` resumes a stopped study whose hosts have their own directories."""

import os
import signal
from pathlib import Path

from audit.lab.lab import sh
from reported.hosts_rig import Host, Site, apart, child_of, until
from reported.test_separate_hosts import acknowledges, resumed_by_run
from reported.trigger import TRIGGER


def all_boot(hosts: list[Host]) -> bool:
    return until(lambda: all([host.boot(check=False) and host.pids() for host in hosts]), 30)


def resumed_on_a_drained_host(site: Site) -> bool:
    a, *others = hosts = site.three()
    run = resumed_by_run(site, hosts)
    if TRIGGER:
        others[0].quorra("drain", a.ip)
    os.kill(child_of(run), signal.SIGINT)
    run.wait()
    site.start(a, "run", a.file, *a.options)
    return all_boot(others) and acknowledges(site, others[0], 60)


def test_the_others_boot_after_a_run_on_a_drained_host(tmp_path: Path) -> None:
    assert apart(resumed_on_a_drained_host, tmp_path)


def resumed_beside_a_reader(site: Site) -> bool:
    a, b, c = site.three()
    a.quorra("down")
    reader = site.start(b, "export", site.home / "maps.nc")
    assert until(lambda: b.pids("rank"), 30)
    run = site.start(a, "run", a.file)
    assert until(lambda: run.poll() is not None or a.pids("rank"), 30)
    if run.poll() is not None or not all_boot([c]):
        return False
    reader.wait()
    return acknowledges(site, a, 60) and bool(b.pids("rank"))


def test_an_export_elsewhere_neither_keeps_a_run_out_nor_stops_it(tmp_path: Path) -> None:
    assert apart(resumed_beside_a_reader, tmp_path)


def restored_while_another_host_boots(site: Site) -> str:
    a, b, _ = site.three()
    a.quorra("down")
    assert until(lambda: not b.pids(), 30)
    if TRIGGER:
        # It listens for five seconds, in case another host calls to say that the study is up.
        boot = site.start(b, "boot", *b.options)
        listening = [*b.prefix, "ss", "-Hltn"]
        assert until(lambda: sh(*listening).stdout or boot.poll() is not None, 30)
    return a.quorra("restore", "--host", a.ip, check=False).stderr


def test_a_host_that_only_listens_for_a_start_does_not_hinder_a_restore(tmp_path: Path) -> None:
    assert "error" not in apart(restored_while_another_host_boots, tmp_path)
