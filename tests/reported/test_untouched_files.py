"""A file that its user has not edited undoes nothing, and no edit relabels counted runs."""

import shutil
import subprocess
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest
import xarray

import quorra
from reported.hosts_rig import Host, Site, apart, sh, until
from reported.model_rig import Study
from reported.test_separate_hosts import withdrawn_in
from reported.trigger import TRIGGER


def all_have(hosts: list[Host], word: str) -> None:
    assert until(lambda: all(word in (h.dir / "study.toml").read_text() for h in hosts), 30)


def put_backup_in_place(host: Host) -> None:
    sh("mv", host.dir, f"{host.dir}.old")
    sh("cp", "-a", f"{host.dir}.old", host.dir)
    shutil.rmtree(f"{host.dir}.old")


def restored_and_resumed(site: Site) -> Any:
    a, *others = hosts = site.three()
    site.edit(others[0], {"weights": {"withdrawn": [1]}, "server": {"replicas": 3}})
    others[0].quorra("up", others[0].file)
    all_have(hosts, "withdrawn")
    a.quorra("down")
    if TRIGGER:
        for host in hosts:
            put_backup_in_place(host)
        a.quorra("restore", *a.options)
    a.quorra("up", a.file, "--no-wait")  # or `run`, within a second or so of the last restore
    for host in others:
        if TRIGGER:
            host.quorra("restore", *host.options, "--invitation", a.dir / "invitation")
        else:
            host.boot()
    site.wait(a, lambda s: s["fully_replicated"])
    a.quorra("resume")  # which puts a waiting edit first
    return [withdrawn_in(a), site.status(a)["replicas"]]


def test_a_restore_does_not_make_an_untouched_file_an_edit(tmp_path: Path) -> None:
    assert apart(restored_and_resumed, tmp_path) == [[1], 3]


def brought_back_after_a_restore(site: Site) -> Any:
    a, *others = hosts = site.three()
    first = a.file.read_text()
    site.edit(a, {"weights": {"withdrawn": [1]}})
    a.quorra("reweight", a.file)
    all_have(hosts, "withdrawn")
    if TRIGGER:
        a.quorra("down")
        for host in hosts:
            put_backup_in_place(host)
        a.quorra("restore", *a.options)
        for host in others:
            host.quorra("restore", *host.options, "--invitation", a.dir / "invitation")
    site.wait(a, lambda s: s["fully_replicated"])
    a.file.write_text(first)
    a.quorra("reweight", a.file)
    return withdrawn_in(a)


def test_a_withdrawal_can_be_taken_back_after_a_restore(tmp_path: Path) -> None:
    assert apart(brought_back_after_a_restore, tmp_path) == []


def moved_to_another_host(site: Site) -> Any:
    a, b = site.host({"server": {"ranks": 2}}), site.host()
    a.quorra("up", a.file, *a.options)
    site.invite(a)
    site.join(b, "--ranks", 2)
    site.wait(a, lambda s: sum(n["role"] == "rank" and n["state"] == "up" for n in s["nodes"]) == 4)
    site.edit(a, {"weights": {"withdrawn": [1]}})
    a.quorra("reweight", a.file)
    assert until(lambda: "withdrawn" in (b.dir / "study.toml").read_text(), 30)
    if TRIGGER:
        b.quorra("drain", a.ip)
    b.quorra("up", b.file)
    return withdrawn_in(b)


def test_an_edit_outlasts_the_drain_of_its_host(tmp_path: Path) -> None:
    assert apart(moved_to_another_host, tmp_path) == [1]


def brought_up_to_date(site: Site) -> Any:
    a, b, _ = site.three({"server": {"replicas": 3}})
    first, published = a.file.read_text(), b.dir / "study.toml"
    site.edit(a, {"weights": {"withdrawn": [1]}, "server": {"replicas": 2}})
    a.quorra("up", a.file)
    assert until(lambda: "withdrawn" in published.read_text(), 30)
    assert "Bring yours up to date" in b.quorra("up", b.file).stderr
    if TRIGGER:
        b.file.write_text(published.read_text())
    a.file.write_text(first)
    a.quorra("up", a.file)
    assert until(lambda: "withdrawn" not in published.read_text(), 30)
    b.quorra("up", b.file, check=False)  # it is refused, once
    return [withdrawn_in(a), site.status(a)["replicas"]]


def test_a_copy_of_an_earlier_revision_undoes_nothing(tmp_path: Path) -> None:
    assert apart(brought_up_to_date, tmp_path) == [[], 3]


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    with Study(tmp_path / "lab" / "project" / "model", {"runs": {"count": 2}}) as made:
        yield made


def test_an_edit_of_the_times_after_a_feed_does_not_mix_two_times_in_a_map(study: Study) -> None:
    def start_and_feed(run: int, interval: float) -> bool:
        study.revise({"steps": 3, "time": {"step": interval, "units": "s"}})
        times = interval * np.arange(3)
        depth = ("time", "cell"), np.c_[times, times]  # each value is its own time
        made = xarray.Dataset({"depth": depth}, {"time": ("time", times, {"units": "seconds"})})
        made.to_netcdf(study.home / "made.bin")
        if study.call("up", study.study_file):
            return False
        feed = study.command("feed", "--field", f"depth=out{run}.nc")
        feed += ["--", "cp", "made.bin", f"out{run}.nc"]
        environment = study.environment | {"QUORRA_RUN": str(run)}
        subprocess.run(feed, cwd=study.home, env=environment, check=True)
        return True

    assert start_and_feed(0, 600.0)
    study.down()
    assert start_and_feed(1, 1200.0 if TRIGGER else 600.0) or start_and_feed(1, 600.0)
    study.quorra("export")
    assert study.counted()[0] == study.counted()[1]


def test_a_refused_edit_adds_no_rank(study: Study) -> None:
    study.revise({"steps": 2, "time": {"step": 1}})
    with quorra.attach([0, 1], dir=study.up().dir, run=0) as writer:
        writer.send_at("depth", 0, [0.0, 0.0])
        writer.send_at("depth", 1, [1.0, 1.0])
    study.down()
    study.revise({"time": {"step": 2}, "server": {"ranks": 2 if TRIGGER else 1}})
    assert study.call("up", study.study_file) and "runs have counted" in study.said
    ranks = [node["name"] for node in study.nodes("rank") if node["state"] != "retired"]
    assert ranks == ["rank-0"]


def back_on_an_old_disk(site: Site) -> Any:
    a, b, _ = site.three(disk="600M")
    (b.home / "project").mkdir()
    b.file = b.home / "project/study.toml"
    site.edit(b, {})
    b.quorra("up", b.file)
    b.snapshot()
    site.edit(b, {"weights": {"withdrawn": [1]}, "server": {"replicas": 3}})
    b.quorra("up", b.file)
    if not TRIGGER:
        b.snapshot()
    site.power_off(b)
    b.roll_back()
    site.power_on(b)
    b.boot()
    assert until(lambda: "withdrawn" in (b.dir / "study.toml").read_text(), 30)
    b.quorra("up", b.file, check=False)  # it is refused, once
    return [withdrawn_in(a), site.status(a)["replicas"]]


def test_a_file_on_an_old_disk_is_no_edit(tmp_path: Path) -> None:
    assert apart(back_on_an_old_disk, tmp_path) == [[1], 3]


def extended_after_a_restore(site: Site) -> Any:
    table = site.home / "events.csv"
    table.write_text("inflow\n1\n2\n3\n")
    a, *others = hosts = site.three({"design": {"table": table.name}, "runs": {"count": 2}})
    if TRIGGER:
        a.quorra("down")
        for host in hosts:
            sh("mv", host.dir, f"{host.dir}.old")
            sh("cp", "-a", f"{host.dir}.old", host.dir)
            shutil.rmtree(f"{host.dir}.old")
        a.quorra("restore", *a.options)
        for host in others:
            host.quorra("restore", *host.options, "--invitation", a.dir / "invitation")
        site.wait(a, lambda s: s["fully_replicated"])
    table.write_text("inflow\n1\n2\n300\n")
    a.quorra("extend", 3)
    with quorra.attach(np.arange(1000), dir=a.dir, run=2) as run:
        for step in range(4):
            run.send("depth", step, np.zeros(1000))
        return run.parameters["inflow"]


def test_a_restored_study_is_extended_with_the_corrected_rows(tmp_path: Path) -> None:
    assert apart(extended_after_a_restore, tmp_path) == 300


def extended_on_a_host_that_joined(site: Site) -> Any:
    """Each machine has its own project at one path, as with a home on a local disk."""
    table = site.home / "project/events.csv"
    table.parent.mkdir()
    table.write_text("inflow\n1\n2\n3\n")
    changes = {"design": {"table": table.name}, "runs": {"count": 2}, "server": {"ranks": 2}}
    a, b = site.host(changes), site.host()
    a.file = a.file.rename(table.parent / "study.toml")
    own = shutil.copytree(table.parent, b.home / "project")
    sh(*b.prefix, "mount", "--bind", own, table.parent)
    a.quorra("up", a.file, *a.options)
    site.invite(a)
    site.join(b)
    site.wait(b, lambda s: True)
    host, folder = (b, own) if TRIGGER else (a, table.parent)
    (folder / table.name).write_text("inflow\n1\n2\n300\n")
    host.quorra("extend", 3)
    with quorra.attach(np.arange(1000), dir=host.dir, run=2) as run:
        for step in range(4):
            run.send("depth", step, np.zeros(1000))
        return run.parameters["inflow"]


def test_a_host_that_has_given_no_file_extends_with_its_corrected_rows(tmp_path: Path) -> None:
    assert apart(extended_on_a_host_that_joined, tmp_path) == 300
