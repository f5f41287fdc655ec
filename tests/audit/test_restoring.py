"""A restore touches only what is its own, and it and a join can be repeated."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from support.cluster import ROOT, private_network, wait_until
from support.preload import HOLD
from support.studies import check_live, play, synthetic_study


def steps_under(heading: str) -> str:
    guide = (ROOT / "docs/operating/backups.md").read_text()
    return guide.split(f"## {heading}\n")[1].split("```sh\n")[1].split("```")[0]


def test_restoring_by_the_guide_spares_other_studies_on_the_same_disk(site):
    (n01,) = site.add("n01")
    data, other = site.local / "data", site.home / "other"
    n01.must("up", site.file, *site.data)
    assert n01.counts(0)
    n01.must("up", site.file, *site.data, dir=other)
    [folder] = re.findall(r'results are in "(.+)", on', n01.quorra("down").stdout)

    def follow(heading: str) -> None:
        steps = steps_under(heading).replace("/local/data", str(data))
        steps = steps.replace("quorra-ID", folder.split("/")[-1])
        n01.shell(steps.replace("quorra run", "quorra up"))  # the study has no command

    follow("Making a backup")
    assert n01.counts(0, 1, dir=other)
    n01.must("up", site.file)
    assert n01.counts(1)
    follow("Restoring")
    assert n01.manifest() == [0]
    n01.must("down", dir=other)
    n01.must("up", site.file, "--timeout", 10, dir=other)
    assert n01.manifest(other) == [0, 1]


MAPS = "import sys, quorra; print(quorra.open(sys.argv[1])['depth'].values.tobytes().hex())"


def test_an_archive_is_viewed_on_a_machine_that_is_none_of_its_hosts(site):
    site.revise(server={"host": "n01"})
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file)
    assert n01.counts(0, 1)
    maps = n01.call(sys.executable, "-c", MAPS, site.dir).stdout
    n01.must("down")
    n01.shell("mkdir archive && tar -C D -c . | tar -C archive -x && rm -r D")
    n01.shell("rm archive/roster/start-keys archive/spare/roster/start-keys")
    n01.off()

    site.dir = site.home / "archive"
    n02.must("restore")
    viewer = n02.start("quorra", "view", "--dir", site.dir, stdout=subprocess.PIPE, text=True)
    assert "/view/" in viewer.stdout.readline()
    assert n02.manifest() == [0, 1]
    assert maps and n02.call(sys.executable, "-c", MAPS, site.dir).stdout == maps


def test_a_copy_does_not_take_the_data_of_an_original_that_was_renamed(site):
    (n01,) = site.add("n01")
    n01.must("up", site.file, *site.data)
    assert n01.counts(0, 1)
    n01.must("down")
    n01.shell("cp -a D backup; mv D E")
    site.dir = site.home / "E"
    n01.must("up", site.file)
    assert n01.counts(2)
    n01.must("down")

    n01.shell("cp -a backup COPY")
    if n01.accepts("restore", dir="COPY"):
        n01.quorra("export", dir="COPY", timeout=30)
    n01.shell("rm -r COPY")
    n01.must("up", site.file, "--timeout", 10)
    assert n01.manifest() == [0, 1, 2]


def renamed_after(make_cluster, later_runs: list[int]):
    """A study that has not been started under its new name, and a restored copy of its backup."""
    old, new, copy = (make_cluster(synthetic_study(8)) for _ in range(3))
    play(old.up("--data-dir", old.home / "data"), [0])
    old.down()
    subprocess.run(["cp", "-a", old.dir, copy.dir], check=True)
    play(old.up(), later_runs)
    old.down()
    old.dir.rename(new.dir)
    copy.quorra("restore")
    return new, copy


def test_a_copy_leaves_the_newer_data_of_an_original_that_it_cannot_find(make_cluster):
    original, copy = renamed_after(make_cluster, [1])
    assert "counted after the backup" in copy.quorra("export", check=False).stderr
    assert check_live(original.up()) == [0, 1]


def test_a_copy_leaves_the_data_of_an_original_that_was_renamed_and_not_started(make_cluster):
    original, copy = renamed_after(make_cluster, [])
    next(copy.home.parent.glob("*/data/*/rank-1.timeline")).unlink()  # its stamp must do
    refusal = copy.quorra("export", check=False).stderr
    assert all(f"/{rank} belongs to another copy" in refusal for rank in ("rank-0", "rank-1"))
    original.quorra("restore")  # which may be given in the original, under its new name
    assert check_live(original.up()) == [0]


def test_a_copy_leaves_the_data_of_a_running_original_whose_locks_were_dropped(
    make_faulty_cluster, faults
):
    original, copy = renamed_after(make_faulty_cluster, [])
    copy.quorra("restore", "--force")  # in the belief that the original is gone
    original.up()
    faults.drop_locks()

    refusal = copy.quorra("export", check=False).stderr
    play(original, [1])
    original.down()
    assert check_live(original.up()) == [0, 1] and "is in use by another copy" in refusal


def test_data_that_a_copy_took_can_be_taken_back_once_the_copy_is_deleted(make_cluster):
    original, copy = renamed_after(make_cluster, [])
    copy.quorra("restore", "--force")
    copy.quorra("export")
    assert str(copy.dir) in original.quorra("restore", "--force", check=False).stderr
    shutil.rmtree(copy.dir)
    original.quorra("restore", "--force")
    assert check_live(original.up()) == [0]


def highest_mark(cluster) -> int:
    marks = cluster.dir.glob("witness/coordinator-*")
    return max((int(mark.read_text().split()[0]) for mark in marks), default=0)


@pytest.mark.parametrize("then", ["stopped", "killed"])
def test_a_rank_that_went_on_after_a_live_snapshot_is_left_out(make_cluster, then):
    cluster = make_cluster(synthetic_study(8))
    play(cluster.up("--data-dir", cluster.home / "data"), [0])
    wait_until(lambda: highest_mark(cluster) > 1, "the mark to rise")
    subprocess.run(["cp", "-a", cluster.dir, cluster.home / "backup"])  # files may vanish
    play(cluster, [1])
    cluster.kill_everything() if then == "killed" else cluster.down()
    next(cluster.home.glob("data/*/rank-1/stamp")).unlink()
    shutil.rmtree(cluster.dir)
    subprocess.run(["cp", "-a", cluster.home / "backup", cluster.dir], check=True)
    cluster.quorra("restore", "--force")
    refusal = cluster.quorra("export", check=False).stderr
    for rank in "rank-0", "rank-1":
        assert f"/{rank} has runs that were counted after the backup" in refusal


def test_a_join_leaves_no_scratch_folder(site):
    _, n02, _ = site.three_apart()
    assert ".invitation." not in n02.call("ls", "-A", site.dir).stdout


def test_restore_keeps_the_invitation_that_it_is_given(site):
    n01, n02, _ = site.three_apart()
    n01.must("down")
    for machine in n01, n02:
        machine.shell(f"cd {site.local}; mv D backup; cp -a backup D")
    n01.must("restore", "--host", "n01")
    invitation = site.dir / "invitation"
    n02.shell(f"cp -a {n01.disk}/D/invitation {invitation}")
    n02.must("restore", "--host", "n02", "--invitation", invitation)


def test_a_restore_that_is_killed_at_its_last_step_can_be_repeated(make_faulty_cluster, faults):
    first, second = (make_faulty_cluster(synthetic_study(8)) for _ in range(2))
    net = private_network()
    first.up("--host", net + "1", "--ranks", 1, "--no-wait")
    first.quorra("invite", first.home / "invitation")
    second.quorra("server", "--invitation", first.home / "invitation", "--host", net + "2")
    play(first, [0])
    first.down()
    wait_until(lambda: not second.processes(), "the other host to stop")

    invitation = first.dir / "invitation"
    with faults.during("rename", HOLD, "quorra_restore", str(invitation)):
        with subprocess.Popen(first.command("restore"), env=first.environment) as restore:
            wait_until(lambda: [*first.dir.glob(".invitation.*")], "the last step")
            restore.kill()
    secret = first.secret
    first.quorra("restore")
    second.quorra("restore", "--invitation", invitation)
    first.wait_until_healthy()
    assert (check_live(first), first.secret) == ([0], secret)
    assert "is running" in first.quorra("restore", check=False).stderr


def test_a_join_that_is_killed_gets_its_rank_when_it_is_repeated(make_faulty_cluster, faults):
    net = private_network()
    cluster = make_faulty_cluster().up("--host", net + "1")
    join, rank = ("server", "--host", net + "2"), f"rank-{net}2-0"
    with faults.during("rename", HOLD, "quorra_server", f"/roster/{rank}.duty"):
        with subprocess.Popen(cluster.command(*join), env=cluster.environment) as first:
            wait_until(lambda: [*cluster.dir.glob(f"roster/.{rank}.duty.*")], "the rank's turn")
            first.kill()
    cluster.quorra(*join)
    nodes = [node for node in cluster.wait_until_healthy()["nodes"] if node["host"] == net + "2"]
    assert [node["name"] for node in nodes if node["role"] == "rank"] == [rank]
    assert len(nodes) == len({node["role"] for node in nodes})


def test_a_data_dir_need_not_be_named_in_utf8(make_cluster):
    cluster = make_cluster(synthetic_study(8))
    data = cluster.home / os.fsdecode(b"donn\xe9es")
    play(cluster.up("--data-dir", data), [0])
    cluster.down()
    assert check_live(cluster.up()) == [0] and len([*data.glob("*/rank-*/marks")]) == 2


@pytest.mark.ordinary
def test_a_backup_from_after_a_crash_can_be_put_back_into_the_ranks_folders(make_cluster):
    cluster = make_cluster(synthetic_study(8))
    play(cluster.up("--data-dir", cluster.home / "data"), [0, 1])
    cluster.kill_everything()
    cluster.down()
    subprocess.run("mkdir b; cp -a study data b/", shell=True, cwd=cluster.home, check=True)
    # As `rsync -a --delete` does, which keeps the folders.
    put_back = "rm -rf study data/*/rank-?/*; cp -a b/study b/data ."
    subprocess.run(put_back, shell=True, cwd=cluster.home, check=True)
    cluster.quorra("restore")
    assert check_live(cluster.up("--timeout", 10)) == [0, 1]


@pytest.mark.parametrize("ending", ["stop", "power cut"])
def test_a_host_whose_backup_was_not_put_back_does_not_ruin_the_restore(site, ending):
    n01, n02, n03 = site.three_apart()
    n01.must("down")
    for machine in site.machines:
        machine.shell(f"cp -a {site.dir} {site.local}/backup")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated() and n01.counts(2, 3)
    if ending == "power cut":
        for step in "off", "on":
            for machine in site.machines:
                getattr(machine, step)()
    assert n02.accepts("down") == (ending != "power cut")  # after which it can tell nobody

    put_back = f"mv {site.dir} {site.dir}.old; cp -a {site.local}/backup {site.dir}"
    for machine in n01, n03:
        machine.shell(put_back)
    n01.must("restore", "--host", "n01")
    n01.shell(f"cp {site.dir}/invitation .")
    assert not n02.accepts("restore", "--host", "n02", "--invitation", "invitation")
    n02.shell(put_back)
    for machine in n02, n03:
        machine.must("restore", "--host", machine.name, "--invitation", "invitation")
    assert n01.is_replicated(), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1]


@pytest.mark.parametrize("invitation", ["from before any restore", "of an earlier restore"])
def test_a_backup_that_is_given_an_old_invitation_leaves_the_running_study_alone(site, invitation):
    n01, n02, n03 = site.three_apart()
    (m02,) = site.add("m02")
    n01.must("invite", "invitation")
    n01.must("down")
    subprocess.run(["cp", "-a", n02.disk / "D", m02.disk / "D"], check=True)
    if invitation == "of an earlier restore":
        n01.must("restore", "--host", "n01")
        n01.shell(f"cp {site.dir}/invitation .")
        for machine in n02, n03:
            machine.must("restore", "--host", machine.name, "--invitation", "invitation")
        assert n01.is_replicated()
    else:
        refusal = n02.quorra("restore", "--host", "n02", "--invitation", "invitation")
        assert "has not been restored since" in refusal.stderr
        n01.must("up", site.file, "--host", "n01", "--no-wait")

    refusal = m02.quorra("restore", "--host", "m02", "--invitation", "invitation")

    assert refusal.returncode != 0 and "wrote on the first host" in refusal.stderr
    assert not m02.processes()
    if invitation == "of an earlier restore":
        n01.must("down")  # so that nobody can tell it
        assert not m02.accepts("restore", "--host", "m02", "--invitation", "invitation")


def test_a_later_backup_of_one_host_does_not_ruin_the_restore(site):
    n01, n02, n03 = site.three_apart()
    n01.must("down")
    for machine in site.machines:
        machine.shell(f"cp -a {site.dir} {site.local}/monday")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated() and n01.counts(2, 3)
    n01.must("down")
    for machine in site.machines:
        machine.shell(f"cp -a {site.dir} {site.local}/tuesday")

    def put_back(machine, day):
        machine.shell(f"rm -r {site.dir}; cp -a {site.local}/{day} {site.dir}")

    put_back(n01, "monday")
    n01.must("restore", "--host", "n01")
    n01.shell(f"cp {site.dir}/invitation .")
    put_back(n02, "tuesday")
    refusal = n02.quorra("restore", "--host", "n02", "--invitation", "invitation")
    assert refusal.returncode != 0 and "is a later backup" in refusal.stderr
    for machine in n02, n03:
        put_back(machine, "monday")
        machine.must("restore", "--host", machine.name, "--invitation", "invitation")
    assert n01.is_replicated(), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1]

    n01.must("down")
    put_back(n01, "tuesday")
    n01.must("restore", "--host", "n01")
    n01.shell(f"cp {site.dir}/invitation .")
    put_back(n02, "monday")
    restore = "restore", "--invitation", "invitation", "--host"
    refusal = n02.quorra(*restore, "n02")
    assert refusal.returncode != 0 and "is an earlier backup" in refusal.stderr
    assert not n02.processes()

    put_back(n03, "tuesday")
    n03.must(*restore, "n03")
    n02.must(*restore, "n02", "--force")
    assert n01.is_replicated(), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1, 2, 3]


def test_a_host_without_ranks_brings_nothing_from_after_the_backup(site):
    n01, n02, n03 = site.three_apart()
    (login,) = site.add("login")
    only_solvers = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    login.must("server", "--invitation", "invitation", "--host", "login", *only_solvers)
    n01.must("down")
    for machine in n01, n02, n03:
        machine.shell(f"cp -a {site.dir} {site.local}/backup")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03, login:
        machine.must("boot", "--host", machine.name)
    n02.must("drain", "rank-n02-0")
    n01.must("down")

    put_back = f"mv {site.dir} {site.dir}.old; cp -a {site.local}/backup {site.dir}"
    n01.shell(put_back)
    n01.must("restore", "--host", "n01")
    n01.shell(f"cp {site.dir}/invitation .")
    assert not n02.accepts("restore", "--host", "n02", "--invitation", "invitation")
    login.must("restore", "--host", "login", "--invitation", "invitation")
    for machine in n02, n03:
        machine.shell(put_back)
        machine.must("restore", "--host", machine.name, "--invitation", "invitation")
    assert login.is_replicated() and login.counts(2)
    assert "rank-n02-0" in [node["name"] for node in login.nodes("rank")]


def test_data_that_went_back_to_before_a_drain_can_be_served(make_cluster):
    cluster = make_cluster(synthetic_study(4))
    play(cluster.up("--data-dir", cluster.home / "data"), [0, 1])
    cluster.down()
    subprocess.run("cp -a data snapshot", shell=True, check=True, cwd=cluster.home)
    cluster.up().quorra("server", "--ranks", 1)
    cluster.quorra("drain", "rank-0")
    cluster.down()
    subprocess.run("rm -r data; cp -a snapshot data", shell=True, check=True, cwd=cluster.home)
    cluster.quorra("restore")
    cluster.quorra("server", "--replace", "rank-0")
    play(cluster, [2])
    assert cluster.status()["committed"] == 3
    wait_until(lambda: len(cluster.nodes("rank")) == 2, "rank-0 to leave again")


def test_a_restore_that_has_pointed_at_the_copied_data_can_be_repeated(make_cluster, faults):
    cluster, copy = make_cluster(), make_cluster()
    cluster.up("--data-dir", cluster.home / "data").down()
    script = f"cp -a {cluster.dir} {copy.dir}; cp -a data copied"
    subprocess.run(script, shell=True, check=True, cwd=cluster.home)
    restore = "restore", "--data-dir", cluster.home / "copied"
    with faults.during("rename", HOLD, "quorra_restore", "/restoring"):
        killed = subprocess.Popen(copy.command(*restore), env=copy.environment | faults.environment)
        wait_until(faults.struck, "the restore to have written the roster")
        killed.kill()
        killed.wait()
    copy.quorra(*restore)


def test_what_was_moved_aside_does_not_take_the_restored_data(make_cluster):
    cluster = make_cluster(synthetic_study(4))
    play(cluster.up("--data-dir", cluster.home / "data"), [0])
    cluster.down()
    script = """
        mv study study.old; cp -a study.old study
        id=$(ls data); mv data/$id data/$id.old; cp -a data/$id.old data/$id"""
    subprocess.run(["sh", "-ec", script], check=True, cwd=cluster.home)
    cluster.quorra("restore")
    up = [
        *cluster.command("up", cluster.study_file, "--timeout", 5)[:-1],
        cluster.home / "study.old",
    ]
    assert subprocess.run(up, env=cluster.environment).returncode != 0
    assert cluster.up().status()["committed"] == 1


def test_newer_results_are_kept_though_ranks_were_added_after_the_backup(make_cluster):
    cluster = make_cluster(synthetic_study(8))
    data = "--data-dir", cluster.home / "data"
    play(cluster.up(*data), [0])
    cluster.down()
    subprocess.run("cp -a study backup", shell=True, check=True, cwd=cluster.home)
    cluster.revise({"server": {"ranks": 4}})
    cluster.up(*data).wait_until_healthy()
    wait_until(lambda: all(rank["primaries"] for rank in cluster.nodes("rank")), "shards to move")
    play(cluster, [1, 2])
    cluster.down()
    subprocess.run("rm -r study; cp -a backup study", shell=True, check=True, cwd=cluster.home)
    cluster.quorra("restore")
    cluster.quorra("restore", "--force")
    assert check_live(cluster.up(*data, "--timeout", 15)) == [0, 1, 2]
    cluster.wait_until_healthy()


def test_a_gathered_copy_does_not_take_its_originals_data_through_links(make_cluster):
    original, copy = make_cluster(synthetic_study(8)), make_cluster(synthetic_study(8))
    play(original.up("--data-dir", original.home / "data"), [0])
    original.down()
    ranks, nodes = f"{original.home}/data/quorra-*/rank-?", copy.dir / "nodes"
    steps = f"cp -a {original.dir} {copy.dir}; mkdir -p {nodes}; ln -s {ranks} {nodes}"
    subprocess.run(steps, shell=True, check=True)
    assert "would take" in copy.quorra("restore", "--gathered", check=False).stderr
    assert check_live(original.up("--timeout", 10)) == [0]


def test_newer_results_are_kept_though_hosts_were_added_after_the_backup(site):
    n01, n02, n03 = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01", *site.data)
    assert n01.counts(0)
    n01.must("down")
    n01.shell("cp -a D backup")
    n01.must("up", site.file)
    for machine in n02, n03:
        machine.must("server", "--host", machine.name, *site.data)
    wait_until(lambda: len(n01.nodes("rank")) == 4, "their ranks")
    assert n01.is_replicated() and n01.counts(1, 2)
    n01.must("down")
    n01.shell("rm -r D; cp -a backup D")
    n01.must("restore")
    n01.must("restore", "--force")
    n01.must("up", site.file, "--no-wait")
    for machine in n02, n03:
        machine.quorra("server", "--host", machine.name, *site.data, "--no-wait")
    assert n01.is_replicated(30), n01.status()["waiting_for"]
    assert n01.manifest() == [0, 1, 2]


@pytest.mark.parametrize("renames", [14, 20], ids=["host_recorded", "nodes_moving"])
def test_a_restore_under_a_new_name_that_is_killed_can_be_repeated(site, renames):
    old, new = site.three_apart(), site.add("m01", "m02", "m03")
    old[0].must("down")
    for before, after in zip(old, new):
        before.off()
        subprocess.run(["cp", "-a", before.disk / "D", after.disk / "D"], check=True)
    kill = f"inject=rename,renameat,renameat2:signal=KILL:when={renames}"
    restore = "quorra", "restore", "--host", "m01", "--dir", site.dir
    assert new[0].call("strace", "-o", "/dev/null", "-e", kill, *restore).returncode != 0
    new[0].must("restore", "--host", "m01")
    new[0].shell(f"cp {site.dir}/invitation restored")
    for machine in new[1:]:
        machine.must("restore", "--host", machine.name, "--invitation", "restored")
    assert new[0].counts(2, timeout=40) and new[0].is_replicated()
