"""A stopped study is resumed or read on other hosts, and is as safe as it says."""

import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from audit.rig.site import READ, only_child
from support.cluster import private_network, wait_until, within
from support.preload import preload
from support.studies import check_file, play, solver, synthetic_study

SERVERS = ("rank", "coordinator", "etcd")


def test_a_study_that_grows_from_one_rank_has_two_copies(site):
    site.revise(server={"ranks": 1})
    (n01,) = site.add("n01")
    n01.must("up", site.file)
    assert n01.counts(0, 1)
    site.revise(server={"ranks": 3})
    n01.must("up", site.file)
    assert n01.is_replicated(120)
    assert n01.counts(2) and n01.is_replicated()

    n01.must("down")
    shutil.rmtree(site.dir / "nodes/rank-0")  # one disk, where two copies are promised
    n01.must("up", site.file, "--timeout", 10)
    assert n01.manifest() == [0, 1, 2]


def test_a_study_of_one_rank_that_a_host_joins_has_two_copies(site):
    site.revise(server={"ranks": 1})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    n02.must("server", "--host", "n02", "--ranks", 2)
    assert n01.counts(0, 1)

    assert n01.is_replicated() and n01.status()["replicas"] == 2

    n01.must("drain", "n02")
    assert n01.counts(2) and n01.status()["replicas"] == 1
    assert n01.manifest() == [0, 1, 2]


def test_a_dead_host_that_had_joined_a_study_of_one_rank_can_be_drained(site):
    site.revise(server={"ranks": 1})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    n02.must("server", "--host", "n02")
    assert n01.counts(0, 1) and n01.is_replicated()

    n02.off()
    n01.must("drain", "n02")
    assert n01.counts(2) and n01.manifest() == [0, 1, 2]


def test_a_study_goes_back_to_one_rank_though_the_host_dies_as_it_is_drained(site):
    site.dir = site.local / "D"
    site.revise(server={"ranks": 1})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02", "--ranks", 2)
    assert n01.counts(0, 1) and n01.is_replicated()

    drain = n01.start("quorra", "drain", "n02", "--dir", site.dir)
    wait_until(lambda: n01.status()["replicas"] == 1, "the drain to begin")
    n02.off()
    assert drain.wait() == 0
    assert n01.counts(2) and n01.manifest() == [0, 1, 2]


def test_the_first_host_of_a_study_of_one_rank_boots_with_an_empty_disk(site):
    site.revise(server={"ranks": 1})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", *site.data)
    n02.must("server", "--host", "n02", *site.data)
    assert n01.counts(0, 1) and n01.is_replicated()

    n01.off()
    shutil.rmtree(n01.disk / "data")
    n01.on()
    n01.must("boot", "--host", "n01")
    assert n01.counts(2) and n01.manifest() == [0, 1, 2]


def test_a_study_resumed_on_three_hosts_outlives_the_first(site):
    site.revise(server={"ranks": 3})
    n01, n02, n03 = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, *site.over(n01), *site.data)
    assert n01.counts(0, 1)
    n01.must("down")
    n01.must("up", site.file, *site.over(*machines), *site.data)
    assert n01.is_replicated(120)
    hosts = [rank["host"] for rank in n01.nodes("rank")]
    n01.off()
    assert n02.counts(2), f"it was fully replicated, with its ranks on {hosts}"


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


def test_a_rank_is_not_moved_to_a_host_that_cannot_see_its_data(site):
    site.revise(server={"ranks": 4})
    n01, _, _ = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, *site.data)  # on loopback, as a first trial
    assert n01.counts(0, 1)
    n01.must("down")
    done = n01.quorra("up", site.file, *site.over(*machines), "--timeout", 10)
    started_empty = [m.name for m in machines[1:] if list(m.disk.glob("data/*/rank-[0-3]/"))]
    assert not started_empty, f"ranks were started empty on {started_empty}: {done.stderr[-300:]}"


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


def test_a_finished_study_with_data_on_local_disks_can_be_opened(site):
    site.revise(runs={"count": 4, "command": solver()}, server={"ranks": 3})
    *machines, login = site.add("n01", "n02", "n03", "login")
    machines[0].must("run", site.file, *site.over(*machines), *site.data)
    done = login.call(sys.executable, "-c", READ, site.dir, timeout=90)
    assert done.returncode == 0, done.stderr[-400:]


def test_an_exported_study_with_data_on_local_disks_can_be_opened(site):
    site.revise(runs={"count": 2}, server={"ranks": 3})
    *machines, login = site.add("n01", "n02", "n03", "login")
    machines[0].must("up", site.file, *site.over(*machines), *site.data)
    assert machines[0].counts(0, 1)
    machines[0].must("export")
    machines[0].must("down")
    assert set(login.inflows()) == {0, 1}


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


def test_up_on_a_host_that_missed_the_stop_and_has_booted_lets_the_others_boot(site):
    n01, n02, n03 = site.three_apart()
    n01.off()
    n02.quorra("down")
    n01.on()
    n01.must("boot", "--host", "n01")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        boot = "boot", "--host", machine.name
        wait_until(lambda: machine.accepts(*boot) and machine.processes(), "it to boot", 15)
    assert n01.counts(2)


def hosts_of_nodes(machine):
    return {node["name"]: node["host"] for node in machine.status()["nodes"]}


@pytest.mark.parametrize("data", ["in the study", "shared", "local", "in use"])
def test_hosts_that_are_listed_get_their_share(site, data):
    site.revise(server={"ranks": 3})
    n01, n02, _ = machines = site.add("n01", "n02", "n03")
    where = {"shared": ("--data-dir", site.home / "data"), "local": site.data}.get(data, ())
    n01.must("up", site.file, *site.over(n01), *where)
    assert n01.counts(0, 1)
    if data != "in use":
        n01.must("down")
    n01.must("up", site.file, *site.over(*machines), *where)

    def each_has_one() -> bool:
        places = (sorted(node["host"] for node in n01.nodes(role)) for role in SERVERS)
        return all(hosts == ["n01", "n02", "n03"] for hosts in places)

    wait_until(each_has_one, "one server of each role on each host")
    moved = {rank["name"] for rank in n01.nodes("rank")} == {"rank-0", "rank-1", "rank-2"}
    assert moved == (data in ("in the study", "shared"))
    assert n01.is_replicated()
    n01.off()
    assert n02.counts(2) and n02.manifest() == [0, 1, 2]


def test_the_replicas_follow_the_ranks_of_a_study_that_is_up(make_cluster):
    cluster = make_cluster({"server": {"ranks": 1}}).up()
    play(cluster, [0])
    for ranks, replicas in (3, 2), (1, 1):
        cluster.revise({"server": {"ranks": ranks}})
        cluster.up()
        wait_until(lambda: len(cluster.nodes("rank")) == cluster.study["server"]["ranks"], "ranks")
        status = cluster.wait_until_healthy()
        assert (status["replicas"], status["committed"]) == (replicas, 1)
        assert any(node.get("backups") for node in status["nodes"]) == (replicas > 1)


def test_a_host_that_boots_late_gets_its_nodes_back(site):
    n01, n02, n03 = site.three_sharing()
    before = hosts_of_nodes(n01)
    n01.must("down")
    n01.must("up", site.file)
    assert n01.counts(2)
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    wait_until(lambda: hosts_of_nodes(n01) == before, "the nodes to be given back")
    wait_until(lambda: len(n01.processes()) == 4 == len(n03.processes()), "them to move")
    wait_until(lambda: len(n01.nodes("rank")) == 3 and n01.is_replicated(), "every copy")
    assert n01.counts(3) and n02.manifest() == [0, 1, 2, 3]


def test_a_reader_leaves_the_nodes_where_they_were(site):
    n01, _, _ = site.three_sharing()
    before = hosts_of_nodes(n01)
    n01.must("down")
    for reader in n01, *site.add("login"):
        reader.must("runs")
        assert hosts_of_nodes(n01) == before


def test_a_reader_after_a_power_cut_lets_the_host_boot(site):
    n01, login = site.add("n01", "login")
    n01.must("up", site.file, "--host", "n01")
    n01.off()
    login.must("runs")
    assert not login.processes()
    n01.on()
    n01.must("boot", "--host", "n01")
    assert n01.counts(0, timeout=20), n01.status()["waiting_for"]


def test_ranks_are_drained_though_the_start_did_not_wait(make_cluster):
    cluster = make_cluster({"server": {"ranks": 3}}).up()
    cluster.revise({"server": {"ranks": 2}})
    cluster.up("--no-wait")
    wait_until(lambda: len(cluster.nodes("rank")) == 2, "a rank to retire", 30)


@pytest.mark.parametrize("fault", ["a failing disk", "a failed call"])
def test_a_host_that_could_not_look_is_not_taken_to_lack_the_data(site, fault):
    n01, n02 = site.add("n01", "n02")
    data = ("--data-dir", site.home / "data")
    n01.must("up", site.file, "--host", "n01", *data)
    n01.must("down")
    *hosts, shell = site.over(n01, n02)
    script = site.home / "script"
    if fault == "a failing disk":
        script.write_text("#!/bin/sh\necho 'touch: Input/output error' >&2; exit 1\n")
        n02.shell(f"mount --bind {script} $(command -v touch)")
    else:
        once = f"mkdir {site.home}/called && exit 255"
        script.write_text(f'#!/bin/sh\n{once}\n{shell.format(host="n02")} "$1"\n')
        shell = str(script)
    script.chmod(0o700)

    done = n01.quorra("up", site.file, *hosts, shell, *data)
    if fault == "a failing disk":
        assert done.returncode == 2 and "Input/output error" in done.stderr
    else:
        assert hosts_of_nodes(n01)["rank-1"] == "n02"


def test_a_misspelt_host_can_be_corrected(site):
    site.revise(server={"ranks": 3})
    n01, _, _ = machines = site.add("n01", "n02", "n03")
    misspelt = [word.replace("n03", "n30") for word in site.over(*machines)]
    assert not n01.accepts("up", site.file, *misspelt, *site.data, "--timeout", 2)
    n01.must("up", site.file, *site.over(*machines), *site.data)
    assert sorted(rank["host"] for rank in n01.nodes("rank")) == ["n01", "n02", "n03"]


def test_a_new_study_that_is_refused_may_be_made_smaller(site):
    machines = site.add("n01", "n02")
    machines[0].limit_memory(1_500_000)
    site.revise(cells=40_000_000)
    assert "cannot fit" in machines[0].quorra("up", site.file, *site.over(*machines)).stderr
    site.revise(cells=1000)
    machines[0].must("up", site.file, *site.over(*machines))


def listing(*folders):
    """Every entry, but those by which commands take turns."""
    return {
        path: (path.stat().st_ino, path.stat().st_mode, path.stat().st_gid)
        for folder in folders
        for path in (folder, *folder.rglob("*"))
        if "locks" not in path.parts
    }


@pytest.mark.parametrize("command", ["up", "server"])
def test_a_start_that_is_refused_opens_nothing_and_makes_no_folder(site, command):
    site.revise(cells=400_000, server={"staging_memory": "200 MB"})
    (n01,) = site.add("n01")
    n01.must("up", site.file)
    n01.must("down")
    before = listing(site.dir, n01.disk)

    words = ("up", site.file) if command == "up" else ("server",)
    n01.limit_memory(100_000)
    assert "cannot fit" in n01.quorra(*words, *site.data, "--group", "daemon").stderr
    assert listing(site.dir, n01.disk) == before


def test_a_first_start_that_is_refused_creates_no_study(site):
    (n01,) = site.add("n01")
    n01.shell("mkdir -m 777 open")
    for mistake in ("--host", "192.0.2.1"), ("--data-dir", "open"):
        assert not n01.accepts("up", site.file, *mistake)
        assert [path.name for path in site.dir.iterdir()] == ["locks"]


@pytest.mark.parametrize("first", ["up", "export"])
def test_a_start_that_fails_on_a_host_that_is_cut_off_does_not_stop_the_study(site, first):
    n01, n02, n03 = site.three_apart()
    n01.off()
    n01.on()
    n01.plug("down")  # it has rebooted, and its network is not back yet
    assert n02.counts(2)
    if first == "up":
        assert not n01.accepts("up", site.file, "--timeout", 5)
    else:
        n01.quorra("export", timeout=15)
    n01.plug("up")
    time.sleep(3)
    n01.quorra("boot", "--host", "n01")
    time.sleep(5)
    assert n02.counts(3, timeout=20), n02.status()["waiting_for"]
    assert n01.processes(), "boot does not start the host"


def test_a_start_that_fails_on_a_host_that_is_cut_off_does_not_stop_anothers_run(site):
    n01, n02, n03 = site.three_apart()
    n01.must("down")
    site.revise(runs={"command": ["sleep", "600"]})
    run = n02.start("quorra", "run", site.file, "--dir", site.dir, "--host", "n02")
    time.sleep(3)
    for machine in n01, n03:
        machine.must("server", "--host", machine.name, "--no-wait")
    assert n02.is_replicated()
    n01.off()
    n01.on()
    n01.plug("down")
    assert not n01.accepts("up", site.file, "--timeout", 5)
    n01.plug("up")
    n01.must("boot", "--host", "n01")
    time.sleep(5)
    assert n01.processes() and run.poll() is None and n02.is_replicated()


def goes_on_alone_and_they_boot(site, n01, others, runs):
    """Returns the runs that were acknowledged meanwhile."""
    counted = []
    if n01.accepts("up", site.file, "--timeout", 15, timeout=90):  # no --hosts, as in backups.md
        time.sleep(10)
        assert n01.counts(*runs)
        counted = runs
    else:
        n01.must("up", site.file, "--no-wait")
    for machine in others:
        machine.must("boot", "--host", machine.name)
    time.sleep(10)
    assert n01.is_replicated(30), n01.status()["waiting_for"]
    return counted


def restored_with_copies_everywhere(site):
    n01, *others = site.three_sharing(*site.data)
    n01.must("down")
    data = site.local / "data"
    n01.shell("mkdir backup && cp -a D backup/D")
    for machine in site.machines:
        machine.shell(f"mkdir -p backup/data && cp -a {data}/quorra-* backup/data/")
    n01.shell("mv -T D D.old && cp -a backup/D D")
    for machine in site.machines:
        machine.shell(f"mv {data} {data}.old; mkdir {data}; cp -a backup/data/quorra-* {data}/")
    n01.must("restore")
    return n01, *others


@pytest.mark.parametrize("also", ["nothing", "forced", "stamps lost"])
def test_a_rank_that_was_borrowed_with_a_copy_of_its_folder_keeps_that(site, also):
    n01, *others = restored_with_copies_everywhere(site)
    if also == "forced":
        n01.must("restore", "--force")
    for machine in others if also == "stamps lost" else ():
        machine.shell(f"rm {site.local}/data/*/*/stamp")
    counted = goes_on_alone_and_they_boot(site, n01, others, [2, 3])
    assert n01.manifest() == [0, 1, *counted]


def test_a_rank_is_not_borrowed_with_a_folder_that_it_has_left(site):
    site.revise(server={"ranks": 4})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", *site.data)
    assert n01.counts(0, 1)
    for rank in "rank-2", "rank-3":
        n02.must("server", "--host", "n02", "--replace", rank, *site.data)
        assert n01.is_replicated()
        time.sleep(3)
    assert n01.counts(2, 3)
    n01.must("down")
    counted = goes_on_alone_and_they_boot(site, n01, [n02], [4, 5])
    assert n01.manifest() == [0, 1, 2, 3, *counted]


def test_down_names_a_host_whose_boot_line_would_undo_it(site):
    n01, n02, _ = site.three_apart()
    n02.off()
    n02.on()
    for _ in range(2):
        done = n01.quorra("down")
        assert done.returncode == 1 and "n02" in done.stderr
    stop = n02.quorra("down")
    assert stop.returncode == 1 and "n01, n03 could not be told" in stop.stderr
    n02.must("boot", "--host", "n02")
    assert not n02.processes()


def test_down_fails_on_a_host_that_knows_none_of_those_that_run(site):
    n01, n02, n03 = site.three_apart()
    n01.must("down", "--host", "n01")
    n02.must("invite", "invitation")
    n04, n05 = site.add("n04", "n05")
    for machine in n04, n05:
        machine.must("server", "--invitation", "invitation", "--host", machine.name, "--no-wait")
    for machine in n02, n03:
        machine.must("down", "--host", machine.name)
    assert not n01.accepts("down")
    assert n04.processes()


def test_down_may_be_repeated_on_any_host_that_was_told(site):
    n01, n02, n03 = site.three_apart()
    for machine in n01, n01, n02:
        done = machine.quorra("down")
        assert (done.returncode, done.stderr) == (0, "")
    n01.must("up", site.file, "--no-wait")
    n01.must("down")  # the others have not run meanwhile
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    n02.must("down", "--host", "n02")
    assert not n01.accepts("down")


def behind_links(site, link):
    site.revise(server={"ranks": 4})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, *site.over(n01, n02))
    assert n01.is_replicated() and n01.counts(0, 1)
    nodes = [node for node in n01.status()["nodes"] if node["role"] in ("rank", "etcd")]
    n01.must("down")
    for machine in n01, n02:
        own = " ".join(f"D/nodes/{node['name']}" for node in nodes if node["host"] == machine.name)
        machine.shell(f"mkdir -m 700 {site.local}/nodes")
        machine.shell(f"for n in {own}; do [ ! -e $n ] || mv $n {site.local}/nodes/; done")
    if link == "nodes":
        n01.shell(f"rm -r D/nodes; ln -s {site.local}/nodes D/nodes")
    else:
        for node in nodes:
            n01.shell(f"ln -s {site.local}/nodes/{node['name']} D/nodes/")
    n01.must("up", site.file, *site.over(n01, n02))
    assert n01.is_replicated() and n01.manifest() == [0, 1]
    n01.must("down")
    return n01, n02


def test_a_rank_behind_a_link_to_a_local_disk_is_not_borrowed(site):
    n01, n02 = behind_links(site, "nodes")
    counted = goes_on_alone_and_they_boot(site, n01, [n02], [2, 3])
    assert n01.manifest() == [0, 1, *counted]


@pytest.mark.parametrize("then", ["hosts", "boot"])
def test_a_rank_that_was_borrowed_with_a_copy_keeps_that_after_a_stop(site, then):
    n01, n02, n03 = restored_with_copies_everywhere(site)
    everywhere = site.over(n01, n02, n03)
    n01.must("up", site.file, timeout=90)
    time.sleep(10)
    assert n01.counts(2, 3)
    n01.must("down")
    if then == "boot":
        n01.must("up", site.file, "--no-wait")
        for machine in n02, n03:
            machine.must("boot", "--host", machine.name)
    else:
        n01.quorra("up", site.file, *everywhere, "--timeout", 25, timeout=60)
    time.sleep(5)
    assert n01.is_replicated(25), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1, 2, 3]


def test_a_rank_that_went_away_and_came_back_is_not_borrowed_with_the_folder_that_it_left(site):
    site.revise(server={"ranks": 4})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", *site.data)
    n02.must("server", "--host", "n02", *site.data, "--ranks", 0)
    assert n01.counts(0, 1)
    for machine in n02, n01, n02:
        for rank in "rank-2", "rank-3":
            machine.must("server", "--host", machine.name, "--replace", rank, *site.data)
            time.sleep(2)
            assert n01.is_replicated()
    assert n01.counts(2, 3)
    n01.must("down")
    counted = goes_on_alone_and_they_boot(site, n01, [n02], [4, 5])
    assert n01.manifest() == [0, 1, 2, 3, *counted]


@pytest.mark.parametrize("link", ["nodes", "each"])
def test_a_host_on_which_the_link_leads_nowhere_takes_no_rank(site, link):
    n01, n02 = behind_links(site, link)
    (n03,) = site.add("n03")
    n03.quorra("up", site.file, "--host", "n03", "--timeout", 8)
    n03.quorra("down")
    n01.must("up", site.file, *site.over(n01, n02), "--timeout", 20, timeout=60)
    assert n01.manifest() == [0, 1]


SLOW_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* t) {
  int r = ((int (*)(clockid_t, struct timespec*))dlsym(RTLD_NEXT, "clock_gettime"))(id, t);
  if (id == CLOCK_REALTIME) t->tv_sec -= 30;
  return r;
}
"""


def test_run_stops_a_host_that_joined_with_a_slow_clock(site):
    n01, n02 = site.add("n01", "n02")
    site.revise(runs={"command": ["sleep", "600"]})
    run = n01.start("quorra", "run", site.file, "--dir", site.dir, "--host", "n01")
    wait_until(lambda: n01.status().get("serving"), "the study")
    n02.must("server", "--host", "n02", **preload(SLOW_CLOCK, site.root / "slow.so"))
    assert n01.is_replicated()
    os.kill(only_child(run), signal.SIGTERM)
    run.wait(60)
    wait_until(lambda: not n02.processes(), "n02 to stop", 15)


def test_a_host_whose_fast_clock_dated_the_last_start_boots_after_the_next(site):
    fast = preload(SLOW_CLOCK.replace("-= 30", "+= 600"), site.root / "fast.so")
    site.dir = site.local / "D"
    n01, n02 = site.add("n01", "n02")
    n02.must("up", site.file, "--host", "n02", "--ranks", 1, "--no-wait", **fast)
    n02.must("invite", "invitation", **fast)
    n01.must("server", "--invitation", "invitation", "--host", "n01")
    n01.must("down")
    n02.must("down", **fast)
    n01.must("up", site.file, "--host", "n01", "--no-wait")
    n02.must("boot", "--host", "n02", **fast)
    assert n02.processes() and n01.counts(0)


def test_a_run_that_is_killed_as_it_takes_over_a_hosts_nodes_resumes(make_cluster):
    net = private_network()
    cluster = make_cluster(synthetic_study(6, changes={"server": {"threads": 1}}))
    play(cluster.up("--host", net + "1"), [0, 1])
    cluster.down()
    words = "run", cluster.study_file, "--host", net + "2"
    slowly = "strace", "-o", "/dev/null", "-e", "inject=rename,renameat,renameat2:delay_exit=200ms"
    with subprocess.Popen([*slowly, *cluster.command(*words)]) as tracer:
        wait_until((cluster.dir / f"roster/supervisor-{net}2.duty").exists, "the new host")
        os.kill(only_child(tracer), signal.SIGKILL)
    cluster.quorra(*words)
    assert len(check_file(cluster)) == 6


def test_hosts_with_their_own_directories_cannot_be_listed_and_keep_their_ranks(site):
    """They were listed at first, in the belief that they see the directory."""
    site.dir = site.local / "D"
    site.revise(server={"ranks": 3})
    n01, n02, n03 = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, *site.over(*machines), "--no-wait")
    n01.must("invite", "invitation")
    for machine in n02, n03:
        machine.must("server", "--invitation", "invitation", "--host", machine.name, "--no-wait")
    assert n01.is_replicated() and n01.counts(0)
    wait_until(lambda: len(n01.nodes("supervisor")) == 3, "n01 to see that the others run", 20)
    n01.must("down")

    refusal = n01.quorra("up", site.file, *site.over(*machines), "--no-wait")
    assert refusal.returncode != 0 and "n02 has a directory of its own" in refusal.stderr
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated() and n01.manifest() == [0]


def test_a_host_with_its_own_directory_cannot_be_listed_though_it_sees_this_one(site):
    site.revise(server={"ranks": 2})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", "--ranks", 1, "--no-wait")
    n01.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host", "n02", "--no-wait"
    n02.must(*join, dir=site.local / "D")
    assert n01.is_replicated() and n01.counts(0)
    n01.must("down")
    refusal = n01.quorra("up", site.file, *site.over(n01, n02), "--no-wait")
    assert refusal.returncode != 0 and "n02 has a directory of its own" in refusal.stderr


def test_a_host_with_its_own_directory_and_a_data_dir_is_seen_to_run_after_it_was_listed(site):
    own = site.local / "D"
    site.revise(server={"ranks": 2})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01", "--ranks", 1, "--no-wait")
    n01.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host", "n02", "--no-wait"
    n02.must(*join, "--data-dir", site.local / "data", dir=own)
    assert n01.is_replicated() and n01.counts(0)
    n01.must("down")
    refusal = n01.quorra("up", site.file, *site.over(n01, n02))
    assert refusal.returncode != 0 and "n02 has a directory of its own" in refusal.stderr

    n01.must("up", site.file, "--host", "n01", "--no-wait")
    n02.must("boot", "--host", "n02", dir=own)
    assert n01.counts(1)
    assert within(4, lambda: len(n01.nodes("supervisor")) == 2), "n02 is shown as down"


def test_a_host_that_took_a_rank_into_its_own_directory_cannot_be_listed(site):
    site.revise(server={"ranks": 3})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    assert n01.counts(0)
    n01.must("invite", "invitation")
    join = "server", "--invitation", "invitation", "--host", "n02", "--replace", "rank-1"
    n02.must(*join, dir=site.local / "D")
    n01.must("down")
    refusal = n01.quorra("up", site.file, *site.over(n01, n02), "--no-wait")
    assert "n02 has a directory of its own" in refusal.stderr


def test_a_sharing_host_can_be_listed_though_it_has_left_no_trace(site):
    machines = n01, *_ = site.three_sharing()
    assert n01.is_replicated()
    n01.must("down")
    n01.shell(f"cd {site.dir}; rm -r nodes/rank-1 logs locks")
    n01.must("up", site.file, *site.over(*machines), "--no-wait")


def test_hosts_still_share_the_directory_when_its_logs_and_locks_are_gone(site):
    n01, *_ = site.three_sharing("--data-dir", site.home / "scratch")
    n01.must("down")
    n01.shell(f"rm -r {site.dir}/logs {site.dir}/locks")
    n01.must("export", site.home / "maps.nc", timeout=40)


@pytest.mark.parametrize("directories", ["shared", "apart"])
def test_a_run_goes_on_after_its_host_has_been_drained(site, directories):
    script = 'touch {home}/began; until [ -e {home}/go ]; do sleep 0.2; done; exec "$@"'
    site.revise(runs={"count": 3, "command": ["sh", "-c", script, "-", *solver()]})
    n01, n02, _ = site.three_sharing() if directories == "shared" else site.three_apart()
    command = n01.start("quorra", "run", site.file, "--dir", site.dir, "--host", "n01")
    wait_until((site.home / "began").exists, "the solver")
    launcher = n01.processes()["launcher"]
    n02.must("drain", "n01")
    wait_until(lambda: n01.processes() == {"launcher": launcher}, "the launcher to be alone", 15)
    (site.home / "go").touch()
    assert command.wait(45) == 0
    assert n02.manifest() == [0, 1, 2]
    n02.must("down")  # which knows that the run has ended


def test_down_owns_up_to_a_run_on_a_drained_host(site):
    site.revise(runs={"command": ["sh", "-c", "touch {home}/began; sleep 600"]})
    n01, n02, _ = site.three_apart()
    command = n01.start("quorra", "run", site.file, "--dir", site.dir, "--host", "n01")
    wait_until((site.home / "began").exists, "the solver")
    n02.must("drain", "n01")
    done = n02.quorra("down")
    assert done.returncode == 1 and "may be left on n01" in done.stderr
    n01.quorra("down")
    command.wait(30)
    assert not has_solvers(n01)
    n02.must("down")


def has_solvers(machine):
    return not machine.call("sh", "-c", "grep -qs QUORRA_JO[B]= /proc/[0-9]*/environ").returncode


def leave_solvers_on(machine, site):
    """Of a `quorra run` that is killed together with its launcher."""
    site.revise(runs={"count": 3, "command": ["sh", "-c", "touch {home}/began; exec sleep 600"]})
    command = machine.start("quorra", "run", site.file, "--dir", site.dir)
    wait_until((site.home / "began").exists, "the solver")
    launcher = machine.processes()["launcher"]
    machine.shell(f"kill -STOP {launcher}")
    os.kill(only_child(command), signal.SIGKILL)
    machine.shell(f"kill -KILL {launcher}")
    assert has_solvers(machine)


def test_a_stop_on_another_host_ends_the_solvers_of_a_killed_launcher(site):
    site.revise(runs={"count": 3})
    n01, n02, _ = site.three_apart()
    leave_solvers_on(n01, site)
    n02.must("down")
    wait_until(lambda: not has_solvers(n01), "the solver's end", 30)


def test_a_stop_that_cannot_reach_a_killed_launchers_solvers_fails_until_they_are_ended(site):
    n01, login = site.add("n01", "login")
    leave_solvers_on(n01, site)
    wait_until(lambda: not n01.processes(), "the servers to follow their `quorra run`")
    for _ in range(2):
        stop = login.quorra("down")
        assert stop.returncode == 1 and "solvers may still be running on n01" in stop.stderr
        assert "is stopped" not in stop.stdout
    n01.must("down")
    assert not has_solvers(n01)
    login.must("down")

    (site.home / "began").unlink()
    n01.must("up", site.file)  # so that a server stays
    leave_solvers_on(n01, site)
    login.must("down")
    assert not has_solvers(n01)
