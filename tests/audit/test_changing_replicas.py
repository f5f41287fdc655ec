"""`replicas` is raised and lowered on hosts that each have their own directory."""

from support.cluster import wait_until, within

HAVE_REPLICAS = "definition", "roster/start-keys"


# Prints FOLDER/shard-S for each file of shard S, and for each of its records in a shared log.
LIST_COPIES = """
import contextlib, pathlib, re, sys
for file in pathlib.Path(sys.argv[1]).rglob("shard-*"):
    if not file.name.startswith("shard-all-"):
        print(str(file).rsplit("-", 1)[0])
        continue
    with contextlib.suppress(FileNotFoundError):
        for shard in re.findall(rb"QLR1(..\\0\\0)", file.read_bytes(), re.DOTALL):
            print(file.with_name(f"shard-{int.from_bytes(shard, 'little')}"))
"""


def copies_on_disk(site) -> int:
    found = set()
    for machine in site.machines:
        found |= set(machine.call("/usr/bin/python3", "-c", LIST_COPIES, site.dir).stdout.split())
    return len(found)


def stop_coordinator(machine) -> None:
    def found() -> list[str]:
        return [pid for name, pid in machine.processes().items() if name.startswith("coordinator")]

    machine.shell(f"kill -STOP {wait_until(found, 'its coordinator', 30)[0]}")


def test_the_disks_have_as_many_copies_as_the_last_edit_asks_for(site):
    machines = site.three_apart()
    shards = sum(rank["primaries"] for rank in machines[0].nodes("rank"))

    def await_copies(each: int) -> None:
        wait_until(lambda: copies_on_disk(site) == each * shards, f"{each} copies", 30)

    for run, (machine, replicas) in enumerate(zip(machines, (3, 1, 2)), start=2):
        site.revise(server={"replicas": replicas})
        machine.must("up", site.file, "--host", machine.name)
        assert machine.status()["replicas"] == replicas
        assert machine.counts(run)
        await_copies(replicas)

    assert machines[0].is_replicated()
    emptied = machines[1]
    machines[0].must("invite", "invitation")
    emptied.off()
    emptied.on()
    emptied.shell(f"rm -r {site.dir}")
    emptied.must("boot", "--host", emptied.name, "--invitation", "invitation")
    assert machines[0].manifest() == [0, 1, 2, 3, 4]


def test_a_coordinator_that_missed_a_rise_of_replicas_keeps_two_copies_after_a_power_cut(site):
    site.dir = site.local / "D"
    site.revise(server={"ranks": 3, "replicas": 1})
    n01, n02, stale = machines = site.add("n01", "n02", "n03")
    n01.must("up", site.file, "--host", "n01", "--ranks", 1, "--no-wait")
    n01.must("invite", "invitation")
    n02.must("server", "--invitation", "invitation", "--host", "n02", "--no-wait")
    stale.must("server", "--invitation", "invitation", "--host", "n03")

    files = [f"{spare}{name}" for spare in ("", "spare/") for name in HAVE_REPLICAS]

    def keep_its_old_files():  # a mount point cannot be replaced
        stale.shell(f"cd {site.dir}; for f in {' '.join(files)}; do mount --bind $f $f; done")

    stale.off()
    stale.on()
    keep_its_old_files()
    before = [(stale.disk / "D" / file).read_bytes() for file in files]
    stale.must("boot", "--host", "n03")
    site.revise(server={"replicas": 2})
    n01.must("up", site.file, "--no-wait")
    wait_until(lambda: n01.status().get("replicas") == 2, "the rise", 30)
    assert n01.is_replicated() and n01.counts(0)

    for machine in machines:
        machine.off()  # etcd begins again without its data
    for machine in n02, stale:  # n01 stays off
        machine.on()
    keep_its_old_files()
    stale.must("boot", "--host", "n03")
    stale.plug("down")  # until the other coordinator has been made slow
    n02.must("boot", "--host", "n02")
    stop_coordinator(n02)
    stale.plug("up")

    def serves_with(replicas: int) -> bool:
        status = stale.status()
        return bool(status.get("serving")) and status["replicas"] == replicas

    assert not within(20, lambda: serves_with(1)), "it goes by one copy"

    n01.on()
    n01.must("boot", "--host", "n01")
    stop_coordinator(n01)
    wait_until(lambda: stale.status().get("leader") == "coordinator-n03-0", "it to lead", 30)
    assert stale.counts(1) and serves_with(2)
    assert copies_on_disk(site) == 2 * sum(rank["primaries"] for rank in stale.nodes("rank"))
    assert [(stale.disk / "D" / file).read_bytes() for file in files] == before


def test_a_start_with_the_file_that_a_stopped_host_last_had_drops_no_copy(site):
    n01, _, n03 = site.three_apart()
    shards = sum(rank["primaries"] for rank in n01.nodes("rank"))
    old = site.file.read_text()
    n03.must("down", "--host", "n03")
    site.revise(server={"replicas": 3})
    n01.must("up", site.file, "--no-wait")
    wait_until(lambda: n01.status().get("replicas") == 3, "the raise", 30)

    site.file.write_text(old)
    n03.must("up", site.file, "--host", "n03")

    assert n03.counts(2) and n03.status()["replicas"] == 3
    assert copies_on_disk(site) == 3 * shards


def test_ranks_leave_when_one_edit_lowers_both_ranks_and_replicas(make_cluster):
    study = make_cluster({"server": {"ranks": 3, "replicas": 3}}).up()
    study.revise({"server": {"ranks": 1, "replicas": 1}})
    study.up()

    def working() -> list[str]:
        return [node["name"] for node in study.nodes("rank") if node["state"] == "up"]

    wait_until(lambda: len(working()) == 1, "two ranks to be drained", 30)
