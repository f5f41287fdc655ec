"""Quotas, bad sectors and short memory. Each is like those of faults.py."""

import contextlib
import json
import os
import random
import re
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL
from time import sleep

from audit.lab import machines, people
from audit.lab.faults import keeps_going, pick, reboot
from audit.lab.lab import now, send, sh
from audit.lab.probes import require


@contextlib.contextmanager
def repeating(step, pause):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            step()
            done.wait(pause)

    with ThreadPoolExecutor(1) as pool:
        repeated = pool.submit(repeat)
        try:
            yield
        finally:
            done.set()
        repeated.result()


# Disks. These need the option worn_disks=1.


@contextlib.contextmanager
def quotas_spent(lab, hosts, but=0):
    """The user's other jobs take whatever is freed, and the file system shows plenty of room."""
    (lab.home / "under-quota").touch()
    with repeating(lambda: [host.fill(int(but)) for host in hosts], 0.2):
        yield
    for host in hosts:
        host.unfill()
    (lab.home / "under-quota").unlink()


def quota_spent(lab, who="any", kill="none", but=0, seconds=25):
    """`kill` is the start of the names of the host's nodes that restart meanwhile."""
    host = pick(lab, who)
    with quotas_spent(lab, [host], but):
        keeps_going(lab, f"the quota of {host} was spent", seconds)
        if kill != "none":
            host.signal(SIGKILL, kill)
            keeps_going(lab, f"{kill} restarted there", 10)
        lab.say(lab.summary())


def every_quota_spent(lab, but=0):
    """The status must name the cause, and the study go on by itself once there is room."""
    with quotas_spent(lab, [lab.client] if lab.shared else lab.hosts, but):
        lab.wait(lambda: "room" in lab.status()["waiting_for"], "D37: the disks to be named", 60)
        sleep(15)


def leaders_lost_on_full_disks(lab, times=3):
    """Each new leader must show a map, though others take every block."""
    disks = [lab.client] if lab.shared else lab.hosts
    with repeating(lambda: [host.fill() for host in disks], 0.05):
        sleep(10)
        for _ in range(int(times)):
            lab.shows_maps("D37: the disks were filled")
            for host in lab.hosts:
                host.signal(SIGKILL, "coordinator")
            sleep(1)
        lab.shows_maps("D37: leaders were lost on full disks")
    for host in disks:
        host.unfill()


def launchers_quota_spent(lab, but=0, seconds=25):
    """The study may wait, but must lose no attempt for it, and go on by itself."""
    with quotas_spent(lab, [lab.client], but):
        sleep(float(seconds))


def spoil(lab, folders, share):
    """Never both a file of the study's directory and its spare or twin."""
    for file in (file for folder in folders for file in Path(folder).rglob("*")):
        twin = Path(str(file).replace("/study/spare/", "/study/"))
        twin = twin if twin != file else Path(str(file).replace("/study/", "/study/spare/"))
        if file.parent.name == "witness":
            twin = file.with_suffix("") if file.suffix == ".twin" else Path(f"{file}.twin")
        with contextlib.suppress(FileNotFoundError):
            if twin.exists() and "user.bad_sector" in os.listxattr(twin):
                continue
            if file.is_file() and (size := file.stat().st_size) and random.random() < float(share):
                os.setxattr(file, "user.bad_sector", b"%d" % random.randrange(size))
                if not file.name.startswith(("shard-", "handoff-")):
                    lab.say(f"{file.relative_to(lab.home)} has a bad sector")


def bad_sectors(lab, who="any", where="ranks", share=1, then="reboot"):
    """In that share of the files of one host's `ranks`, or `anywhere` on its disk.

    They stay. `then` is reboot, kill or nothing.
    """
    host = pick(lab, who)
    folders = [rank["dir"] for rank in lab.ranks(host)] if where == "ranks" else [host.home]
    if then == "reboot":
        host.power_off()
        host.power_on()
    spoil(lab, folders, share)
    if then == "reboot":
        reboot(lab, [host])
    elif then == "kill":
        host.signal(SIGKILL, "rank"), host.signal(SIGKILL, "coordinator")
    keeps_going(lab, f"sectors of {host} went bad", 10)


def bad_sector_after_a_power_cut(lab, first="nothing"):
    """In one item of the last host's roster. With `sync`, its spare was surely on the disk."""
    host = lab.hosts[-1]
    if first == "sync":
        sh("sync", "-f", host.home)
    host.power_off()
    host.power_on()
    item = f"roster/{host.ip}.joining"
    lab.say(sh("wc", "-c", host.dir / item, host.dir / "spare" / item, check=False).stdout)
    os.setxattr(host.dir / item, "user.bad_sector", b"0")
    reboot(lab, [host], 20)


def item_and_spare_damaged(lab, how="sector"):
    """Both copies of one item of one host's roster, by bad sectors or else by other contents."""
    host = lab.hosts[-1]
    host.power_off()
    host.power_on()
    for folder in host.dir, host.dir / "spare":
        file = folder / f"roster/{host.ip}.joining"
        os.setxattr(file, "user.bad_sector", b"0") if how == "sector" else file.write_text("?")
    reboot(lab, [host], 20)


def bad_sector_in_a_lock(lab, folder="locks"):
    """Then its rank is killed, and must be restarted. Another folder is the control."""
    host = lab.hosts[0]
    os.setxattr(next(host.dir.glob(f"{folder}/rank-0*")), "user.bad_sector", b"0")
    host.signal(SIGKILL, "rank-0")
    sleep(2)
    lab.wait(lambda: host.pids("rank-0"), "D26: the rank to be restarted", 20)


def bad_sectors_meet_a_copy(lab):
    """Nobody knows of them until a host joins, and shards are copied to it."""
    spoil(lab, [rank["dir"] for rank in lab.ranks(pick(lab, "any"))], 1)
    lab.invite(lab.leader())
    lab.join(lab.new_host(), "--ranks", 2)
    keeps_going(lab, "a host joined", 10)
    lab.healthy()
    lab.invite(lab.leader())


# Memory


def bytes_used(pid, kind):
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split(f"{kind}:")[1].split()[0]) * 1024
    return 0


def limit_memory(pids, more):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            most = resource.RLIM_INFINITY if more is None else bytes_used(pid, "VmData") + more
            resource.prlimit(pid, resource.RLIMIT_DATA, (most, resource.RLIM_INFINITY))


def allocations_fail(lab, who="any", word="rank", seconds=25):
    """As under `ulimit -d`: each such node of one host gets no more than it had when first seen."""
    host = pick(lab, who)
    seen: set[int] = set()
    lab.may_crash = True

    def limit():
        limit_memory(new := set(host.pids(word)) - seen, random.choice([0, 0, 100_000, 2_000_000]))
        seen.update(new)

    with repeating(limit, 0.5):
        keeps_going(lab, f"limiting the memory of {host}", seconds)
    lab.say(f"{len(seen)} processes were limited")
    limit_memory(host.pids(), None)


def solvers_short_of_memory(lab, seconds=25):
    """Some get no more once they have attached. The library may fail, but not end them."""
    seen: set[int] = set()

    def limit():
        for event in lab.events()[-30:]:
            if event["kind"] == "attached" and event["pid"] not in seen:
                seen.add(event["pid"])
                if random.random() < 0.5:
                    lab.frozen.append(event["nonce"])
                    limit_memory([event["pid"]], random.choice([-2_000_000, 0, 0, 100_000]))

    with repeating(limit, 0.1):
        keeps_going(lab, "limiting the memory of solvers", seconds)
    attempts = json.loads(lab.insist("attempts?cursor=0"))["ended"]
    ended = [a for a in attempts if re.search("signal (6|11)", a.get("reason") or "")]
    require(not ended, f"D51: {ended[:3]}")


def killed_for_memory(lab, who="any", share=0.8, seconds=30):
    """Somebody else takes memory. The kernel kills the largest node whenever the rest is spent."""
    host, killed = pick(lab, who), []
    most = float(share) * sum(bytes_used(pid, "RssAnon") for pid in host.pids())

    def kill():
        used = {pid: bytes_used(pid, "RssAnon") for pid in host.pids()}
        if sum(used.values()) > most:
            killed.append(max(used, key=used.__getitem__))
            send(killed[-1:], SIGKILL)

    with repeating(kill, 0.1):
        keeps_going(lab, f"{host} ran short of memory", seconds)
    lab.say(f"{len(killed)} nodes were killed")


def memory_is_kept(lab, seconds=25):
    """It needs host_mb. While a host is away the study may wait, but no other may run over."""
    most = int(Path("/proc/meminfo").read_text().split()[1]) * 1024
    peaks: list[int] = []

    def measure():
        peaks.extend(sum(bytes_used(p, "RssAnon") for p in h.pids("rank")) for h in lab.hosts)

    with repeating(measure, 0.2):
        (host := pick(lab, "any")).power_off()
        sleep(float(seconds))
        lab.say(lab.summary())
        lab.shows_maps(f"{host} lost power")
        reboot(lab, [host])
        lab.goes_on("its return", 90)
        lab.healthy()
    lab.say(f"a host's ranks used at most {max(peaks) >> 20} of {most >> 20} MiB")
    require(max(peaks) <= most, f"D15: a host's ranks used {max(peaks)} bytes of {most}")


def overflow_is_spent(lab):
    """It needs a tiny overflow_memory. The study must wait, say why, and still show maps."""
    lab.pace(0.2)
    lab.wait(lambda: "overflow_memory" in lab.status()["waiting_for"], "D36: the reason", 120)
    for strike in (
        lambda: None,
        lambda: machines.leaders_lost(lab, 1),
        lambda: machines.blackout(lab),
    ):
        strike()
        lab.wait(lambda: "overflow_memory" in lab.status()["waiting_for"], "D36: the reason", 60)
        sleep(3)
        since = now()
        lab.shows_maps("D36: the overflow was spent", 30)
        sleep(5)
        require(not lab.acknowledged(since), "D36: a run was acknowledged beyond the budget")
    people.stop(lab)
    lab.revise({"server": {"overflow_memory": "200 MB"}})
    lab.pace(2)
    people.resume(lab)
