"""Changes of a study's file, table, model or release while nodes fail. Each is like a fault."""

import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from audit.lab import machines, people
from audit.lab.check import inputs_seen
from audit.lab.faults import reboot, rest
from audit.lab.lab import Host, Lab, now, send
from audit.lab.probes import require
from support.cluster import BUILD

# Replicas


def _shards_in(file: Path) -> set[int]:
    if not file.name.startswith("shard-all-"):
        return {int(re.split("[-.]", file.name)[1])}
    try:
        records = re.findall(rb"QLR1(..\0\0)", file.read_bytes(), re.DOTALL)
    except FileNotFoundError:
        return set()
    return {int.from_bytes(shard, "little") for shard in records}


def copies_number(lab: Lab) -> None:
    """Each shard has just `replicas` holders, and no other rank keeps a file of it.

    A former holder keeps what a pinned epoch needs, so the study needs a short `pin_lifetime`.
    """
    replicas = lab.study["server"]["replicas"]

    def exact() -> bool:
        holders = json.loads(lab.insist("holders"))["holders"]
        on_disk = {
            (rank["name"], shard)
            for rank in lab.ranks()
            for file in Path(rank["dir"]).glob("shard-*")
            for shard in _shards_in(file)
        }
        return {*map(len, holders)} == {replicas} and len(on_disk) == replicas * len(holders)

    lab.wait(exact, f"D71: just {replicas} copies of each shard")


def disks_lost(lab: Lab) -> None:
    """As many ranks lose their data as `replicas` allows, on different hosts. So does etcd."""
    hosts = random.sample(lab.hosts, lab.study["server"]["replicas"] - 1)
    ranks = [random.choice(lab.ranks(host)) for host in hosts]
    pids = [pid for rank in ranks for pid in lab.host_of(rank).pids(rank["name"])]
    send(pids, SIGSTOP)
    for rank in ranks:
        shutil.rmtree(rank["dir"])
    send(pids, SIGKILL)
    machines.etcd_forgets(lab)


def restart_under(lab: Lab, stale: Host) -> None:
    """All hosts lose power. `stale` is back first, on its snapshot, with the only coordinator."""
    machines.power_all_off(lab)
    stale.roll_back()
    stale.power_on()
    stale.boot(check=False, timeout=8)
    others = rest(lab, stale)
    with ThreadPoolExecutor(1) as pool:
        booted, end = pool.submit(reboot, lab, others), now() + 15
        try:
            while now() < end:
                for host in others:
                    host.signal(SIGSTOP, "coordinator")
            status = lab.status()
        finally:
            for host in others:
                host.signal(SIGCONT, "coordinator")
        booted.result()
    stale.boot()
    lab.say(f"with {stale} first: {status.get('leader')}, {status['waiting_for']!r}")
    kept = not status["serving"] or status["replicas"] == lab.study["server"]["replicas"]
    require(kept, f"D70: replicas went back to {status.get('replicas')}")


def replicas_changed_unseen(lab: Lab, count: str = "3") -> None:
    """The next leader's host has a disk from before the edit."""
    stale = random.choice(lab.hosts)
    stale.snapshot()
    people.replicas_changed(lab, count)
    lab.healthy()
    restart_under(lab, stale)
    lab.goes_on("the restart", 90)
    copies_number(lab)


def edits_as_nodes_fail(lab: Lab, rounds: str = "8") -> None:
    """Any host edits `replicas` and `max_attempts` as something fails. What it confirms holds."""
    for _ in range(int(rounds)):
        editor, leader = random.choice(lab.hosts), lab.leader()
        wanted = 5 - lab.study["server"]["replicas"], lab.study["runs"]["max_attempts"] + 1
        lab.revise({"server": {"replicas": wanted[0]}, "runs": {"max_attempts": wanted[1]}})
        with ThreadPoolExecutor(1) as pool:
            editing = pool.submit(people.apply_file, lab, editor)
            sleep(random.uniform(0, 0.3))
            host, word = random.choice([editor, leader]), random.choice(["rank", "etcd", ""])
            host.signal(SIGKILL, word) if word else lab.cut([host])
            if random.random() < 0.5:
                leader.signal(SIGKILL, "coordinator")
            sleep(random.uniform(0, 4))
            lab.heal()
            editing.result()
        status = lab.wait(lambda: (s := lab.status())["serving"] and s, "a status")
        shown = status["replicas"], status["settings"]["max_attempts"]
        require(shown == wanted, f"D72: {wanted} was confirmed, but the status has {shown}")
    machines.blackout(lab)
    lab.goes_on("the blackout", 90)
    copies_number(lab)


# The table. These need the option project=1.


def table_edited(lab: Lab, more: str = "60") -> None:
    """Spare rows change and come into use in a storm. Then a host goes back, and etcd forgets."""
    stale, count = random.choice(lab.hosts), lab.study["runs"]["count"]
    stale.snapshot()
    lab.write_table(lab.table[:count] + [round(random.random(), 4) for _ in lab.table[count:]])
    lab.revise({"runs": {"count": count + int(more)}})
    with ThreadPoolExecutor(1) as pool:
        editor = random.choice(lab.hosts)
        raging = pool.submit(machines.storm, lab, 8)
        sleep(random.uniform(0, 4))
        people.apply_file(lab, editor)
        raging.result()
    lab.healthy()
    restart_under(lab, stale)
    machines.etcd_forgets(lab)
    lab.goes_on("the restart", 90)

    rows = lab.table
    lab.write_table([1 - rows[0], *rows[1:]])
    code = stale.quorra("up", lab.file, *stale.options, check=False).returncode
    require(code == 2, f"D57: a change of run 0's row gave {code}")
    lab.write_table(rows)
    listed = [run["parameters"]["inflow"] for run in json.loads(lab.insist("runs"))["runs"]]
    require(listed == rows[: count + int(more)], "D72: the runs have another table's rows")


# The weights. This needs weighted=1.


def reweighted(lab: Lab, rounds: str = "3") -> None:
    """Counted runs are withdrawn too, in storms. Then a host goes back, and etcd forgets."""
    stale = random.choice(lab.hosts)
    stale.snapshot()
    for _ in range(int(rounds)):
        counted = json.loads(lab.insist("snapshot", 120))["manifest"]
        lab.draw_weights(sorted(random.sample(counted, len(lab.weights))))
        with ThreadPoolExecutor(1) as pool:
            raging = pool.submit(machines.storm, lab, 5)
            sleep(random.uniform(0, 3))
            people.confirmed(lab, "reweight", lab.file)
            lab.weights[-2]["until"] = now()
            raging.result()
        machines.leaders_lost(lab, 1)
        lab.goes_on("the new weights", 90)
    lab.healthy()
    restart_under(lab, stale)
    machines.etcd_forgets(lab)


# The model. This needs project=1 too.


def model_edited(lab: Lab) -> None:
    """The edit reaches no run until it is declared, though etcd forgets and a host goes back."""
    stale = random.choice(lab.hosts)
    stale.snapshot()
    lab.write_model(lab.model + 1)
    lab.goes_on("an edit of the template")
    lab.client.signal(SIGKILL, "launcher")  # the next one reads the template afresh
    sleep(6)
    lab.launcher.kill()
    lab.client.signal(SIGKILL, "launcher")
    lab.launcher.wait()
    restart_under(lab, stale)
    machines.etcd_forgets(lab)
    lab.launch()
    lab.wait(lambda: lab.launcher.poll() is not None, "D74: the edited model to be refused")
    said = (lab.home / "run.log").read_text()[-1500:]
    require("--same-model" in said and lab.launcher.returncode, f"D74: it was not refused: {said}")
    require(lab.model not in {seen[2] for seen in inputs_seen(lab.home)}, "D74: it ran undeclared")

    lab.launch("--same-model")
    machines.leaders_lost(lab, 2)
    lab.goes_on("the declaration", 90)
    machines.blackout(lab)
    model = json.loads(lab.insist("model"))
    lab.say(model["statement"])
    require(len(model["versions"]) == lab.model, f"D74: a declaration is missing from {model}")
    new = {
        (run, attempt) for run, attempt, version, _ in inputs_seen(lab.home) if version == lab.model
    }
    counted = {e["run"] for e in lab.acknowledged() if (e["run"], e["attempt"]) in new}
    before = json.loads(lab.insist("snapshot"))["manifest"][: model["versions"][-1]["runs_before"]]
    require(counted and not counted & {*before}, f"D74: {model} misplaces the change")


# Releases. These need the option earlier=1, and that release's build in $QUORRA_EARLIER_BUILD.


def kill_everything(lab: Lab) -> None:
    machines.power_all_off(lab)
    send([lab.launcher.pid, *lab.client.pids(), *lab.solvers()], SIGKILL)
    lab.launcher.wait()
    for host in lab.hosts:
        host.power_on()


def upgraded(lab: Lab, how: str = "stopped") -> None:
    """The solver is not compiled again. Every host loses power during the first start."""
    people.stop(lab) if how == "stopped" else kill_everything(lab)
    lab.install(BUILD)
    first = lab.hosts[0]
    for _ in range(3):
        with ThreadPoolExecutor() as pool:
            how_long = {"check": False, "timeout": random.uniform(0.1, 3)}
            pool.submit(first.quorra, "up", lab.file, *first.options, "--no-wait", **how_long)
            for host in lab.hosts[1:]:
                pool.submit(host.boot, **how_long)
            sleep(how_long["timeout"])
        machines.power_all_off(lab)
        for host in lab.hosts:
            host.power_on()
    people.resume(lab)


def back_to_the_earlier_release(lab: Lab) -> None:
    """The study is upgraded, and then one host returns with its disk from before that."""
    (host := random.choice(lab.hosts)).snapshot()
    upgraded(lab)
    lab.goes_on("the upgrade", 90)
    lab.healthy()
    host.power_off()
    lab.goes_on(f"{host} lost power")
    host.roll_back()
    reboot(lab, [host])


# Restores


def restored_across(lab: Lab, change: str = "replicas") -> None:
    """The backup is from before a change of `replicas`, or before the upgrade."""
    before = lab.study["server"]["replicas"]

    def make_change() -> None:
        upgraded(lab) if change == "upgrade" else people.replicas_changed(lab, 5 - before)

    people.restored(lab, make_change, lambda: lab.revise({"server": {"replicas": before}}))
    copies_number(lab)
