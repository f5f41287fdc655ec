"""A stopped study is resumed or read on other hosts, and is as safe as it says."""

import shutil
import sys
import time

import pytest

from audit.rig.site import READ
from support.cluster import wait_until
from support.studies import solver


@pytest.mark.xfail(reason="a study grown from one rank keeps one copy")
def test_a_study_that_grows_from_one_rank_has_two_copies(site):
    site.revise(server={"ranks": 1})
    (n01,) = site.add("n01")
    n01.must("up", site.file)
    assert n01.counts(0, 1)
    site.revise(server={"ranks": 3})
    if not n01.accepts("up", site.file) or not n01.is_replicated(20):
        return  # it may ask for `quorra down` first
    assert n01.counts(2) and n01.is_replicated()

    n01.must("down")
    shutil.rmtree(site.dir / "nodes/rank-0")  # one disk, where two copies are promised
    n01.must("up", site.file, "--timeout", 10)
    assert n01.manifest() == [0, 1, 2]


@pytest.mark.xfail(reason="resuming on more hosts gives them no ranks")
def test_a_study_resumed_on_three_hosts_outlives_the_first(site):
    site.revise(server={"ranks": 3})
    n01, n02, n03 = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, *site.over(n01), *site.data)
    assert n01.counts(0, 1)
    n01.must("down")
    if not n01.accepts("up", site.file, *site.over(*machines), *site.data):
        return
    if not n01.is_replicated(20):
        return  # it may say that it is not safe yet
    hosts = [rank["host"] for rank in n01.nodes("rank")]
    n01.off()
    assert n02.counts(2), f"it was fully replicated, with its ranks on {hosts}"


@pytest.mark.xfail(reason="up takes the other hosts' nodes away")
@pytest.mark.parametrize("data", ["shared", "local"])
def test_after_a_stop_up_on_one_host_lets_the_others_boot(site, data):
    n01, n02, n03 = site.three_sharing(*(site.data if data == "local" else ()))
    n01.must("down")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    time.sleep(3)
    where = {node["name"]: node["host"] for node in n01.status()["nodes"]}
    n01.off()
    assert n02.counts(2, timeout=50), f"it cannot lose n01: {where}"


@pytest.mark.xfail(reason="ranks are moved away from their data")
def test_a_rank_is_not_moved_to_a_host_that_cannot_see_its_data(site):
    site.revise(server={"ranks": 4})
    n01, _, _ = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, *site.data)  # on loopback, as a first trial
    assert n01.counts(0, 1)
    n01.must("down")
    done = n01.quorra("up", site.file, *site.over(*machines), "--timeout", 10)
    started_empty = [m.name for m in machines[1:] if list(m.disk.glob("data/*/rank-[0-3]/"))]
    assert not started_empty, f"ranks were started empty on {started_empty}: {done.stderr[-300:]}"


@pytest.mark.xfail(reason="a refused start changes the study")
@pytest.mark.parametrize("refused", ["more ranks", "too few hosts"])
def test_a_start_that_is_refused_changes_nothing(site, refused):
    machines = site.add("n01", "n02", "n03", "n04")
    for machine in machines:
        machine.limit_memory(1_500_000)
    n01 = machines[0]
    if refused == "more ranks":
        server = {"ranks": 2, "staging_memory": "200 MB"}
        site.revise(cells=400_000, runs={"count": 4000, "concurrency": 300}, server=server)
        n01.must("up", site.file)
        n01.must("down")
        site.revise(server={"ranks": 8})
        assert "cannot fit" in n01.quorra("up", site.file).stderr
        site.revise(server={"ranks": 2})
        n01.must("up", site.file)
    else:
        site.revise(cells=4_000_000, server={"ranks": 4})
        assert "cannot fit" in n01.quorra("up", site.file, *site.over(n01)).stderr
        n01.must("up", site.file, *site.over(*machines))


def test_server_does_not_hang_after_quorra_run_was_killed(site):
    site.revise(runs={"count": 4000, "concurrency": 1, "command": solver()})
    (n01,) = site.add("n01")
    job = n01.start("quorra", "run", site.file, "--host", "n01", "--dir", site.dir)
    wait_until(lambda: n01.status().get("committed"), "a run to count", 40)
    n01.off()  # a power cut
    job.wait()
    n01.on()
    n01.must("server", "--host", "n01", timeout=40)


@pytest.mark.xfail(reason="a finished study on local disks cannot be opened")
def test_a_finished_study_with_data_on_local_disks_can_be_opened(site):
    site.revise(runs={"count": 4, "command": solver()}, server={"ranks": 3})
    *machines, login = site.add("n01", "n02", "n03", "login")
    machines[0].must("run", site.file, *site.over(*machines), *site.data)
    done = login.call(sys.executable, "-c", READ, site.dir, timeout=90)
    assert done.returncode == 0, done.stderr[-400:]


def test_a_reader_on_the_login_node_does_not_make_the_next_job_fail(site):
    site.revise(runs={"count": 6, "command": solver()})
    machines = site.three_sharing()
    machines[0].must("down")
    (login,) = site.add("login")
    view = login.start("quorra", "view", "--dir", site.dir)
    wait_until(lambda: login.status()["serving"] or view.poll() is not None, "the page", 40)
    machines[0].must("run", site.file, *site.over(*machines), timeout=70)


def test_up_on_a_host_that_missed_the_stop_lets_the_others_boot(site):
    n01, n02, n03 = site.three_apart()
    n01.off()
    n02.quorra("down")
    n01.on()
    n01.must("up", site.file, "--no-wait")
    for _ in range(3):  # as cron does
        time.sleep(2)
        said = [machine.quorra("boot", "--host", machine.name).stdout for machine in (n02, n03)]
    assert n01.counts(2, timeout=20), said
