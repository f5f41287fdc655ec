"""Faults of networks, processes, power and disks. Each is like those of faults.py."""

import errno
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from audit.lab.faults import keeps_going, pick, reboot, rest, shows_nothing_old
from audit.lab.lab import Lab, now, send, sh
from audit.rig import damage

# The network


def cuts_in_turn(lab, gap=0.5, rounds=3):
    """Another host is cut off just after the last has returned."""
    host = pick(lab, "any")
    for _ in range(int(rounds)):
        lab.cut([host])
        keeps_going(lab, f"cutting {host}", 8)
        lab.heal()
        sleep(float(gap))
        host = random.choice(rest(lab, host))


def narrow_link(lab, who="any", rate="200kbit"):
    host = pick(lab, who)
    queue = f"root tbf rate {rate} burst 8k latency 400ms"
    host.shell(f"tc qdisc add dev wire {queue}")
    lab.client.shell(f"tc qdisc add dev port{host.number} {queue}")
    keeps_going(lab, f"slowing the link of {host}", 30)
    host.shell("tc qdisc del dev wire root")
    lab.client.shell(f"tc qdisc del dev port{host.number} root")


def links_cut_at_random(lab, rounds=4):
    """All belong to one host, so the others could go on without it. Leaders die meanwhile."""
    host = pick(lab, "any")
    for _ in range(int(rounds)):
        lab.heal()
        others = random.sample(rest(lab, host), random.randrange(1, len(lab.hosts)))
        lab.drop(*random.sample([[host], others], 2))
        lab.say(f"{host} is cut from {others}")
        keeps_going(lab, "a cut", 6)
        lab.leader().signal(SIGKILL, "coordinator")
        lab.goes_on("the leader was killed")
    lab.heal()


def several_cut(lab, count=2, seconds=20):
    """The hosts that have etcd's members are chosen first."""
    hosts = sorted(lab.hosts, key=lambda host: not host.pids("etcd"))[: int(count)]
    lab.cut(hosts)
    lab.goes_on(f"cutting {hosts}", 100)
    keeps_going(lab, f"cutting {hosts}", seconds)
    lab.heal()


def again_and_again(lab, kind="cut", who="any", off=2.5, on=0.4, seconds=30):
    """A host's network, processes, ranks or disk stop for `off` seconds, and work for `on`."""
    host, done = pick(lab, who), threading.Event()
    stop, go = {
        "cut": (lambda: lab.cut([host]), lab.heal),
        "pause": (lambda: host.signal(SIGSTOP), lambda: host.signal(SIGCONT)),
        "kill": (lambda: host.signal(SIGKILL, "rank"), lambda: None),
        "disk": (lambda: sh("fsfreeze", "-f", host.home), lambda: sh("fsfreeze", "-u", host.home)),
    }[kind]

    def flap():
        while not done.is_set():
            stop()
            sleep(float(off))
            go()
            sleep(float(on))

    with ThreadPoolExecutor(1) as pool:
        pool.submit(flap)
        try:
            keeps_going(lab, f"{kind} of {host}, again and again", seconds)
        finally:
            done.set()


# Processes


def leaders_lost(lab, times=6):
    for _ in range(int(times)):
        lab.leader().signal(SIGKILL, "coordinator")
        sleep(random.uniform(0.3, 3))


def leader_wakes(lab, whole=""):
    """Questions are waiting in its sockets when it wakes."""
    host = lab.leader()
    url = next(url for url in lab.urls() if f"{host.ip}:" in url)
    pids = host.pids("" if whole else "coordinator")
    send(pids, SIGSTOP)
    lab.goes_on("pausing the leader")
    routes = ["snapshot", "attempts?cursor=0", *(lab.question() for _ in range(20))]
    with ThreadPoolExecutor(len(routes)) as pool:
        asked = [pool.submit(lab.ask, url, route) for route in routes]
        sleep(0.5)
        send(pids, SIGCONT)
    lab.say(f"the old leader answered {[each.result()[0] for each in asked]}")


def rank_held_down(lab, who="any", seconds=15):
    host = pick(lab, who)
    rank = random.choice(lab.ranks(host))["name"]
    pids = host.pids(rank)
    send(pids, SIGSTOP)
    keeps_going(lab, f"pausing {rank}", seconds)
    send(pids, SIGCONT)


def host_awaited(lab: Lab, how: str = "paused", meanwhile: str = "") -> None:
    """One of six hosts is paused, cut off, or loses power, for less than its 30 s.

    With `old` or `empty`, it returns on such a disk. `meanwhile` is another fault of this file.
    """
    host = pick(lab, "any")
    host.snapshot()
    lab.goes_on("a snapshot")
    leave = {"paused": lambda: host.signal(SIGSTOP), "cut": lambda: lab.cut([host])}
    leave.get(how, host.power_off)()
    keeps_going(lab, f"{host} left", 5)
    lab.say(lab.summary())
    if meanwhile:
        lab.hosts.remove(host)
        globals()[meanwhile](lab)
        lab.hosts.append(host)
    lab.heal()
    host.signal(SIGCONT)
    if how not in leave:
        {"old": host.roll_back, "empty": host.format}.get(how, lambda: None)()
        reboot(lab, [host])


def two_hosts_gone_in_turn(lab: Lab, meanwhile: str = "") -> None:
    """The second goes when the first one's shards have been copied, while that is still awaited."""
    second = random.choice([host for host in lab.hosts if not host.pids("etcd")])
    first = random.choice(rest(lab, second))
    for host in first, second:
        host.power_off()
        lab.hosts.remove(host)
        if meanwhile:
            globals()[meanwhile](lab)
        keeps_going(lab, f"losing {host}", 10)
    for host in first, second:
        lab.client.quorra("drain", host.ip)


def etcd_forgets(lab):
    for host in lab.hosts:
        host.signal(SIGSTOP, "etcd")
    for host in lab.hosts:
        for folder in [*host.home.glob("data/*/etcd*"), *host.dir.glob("nodes/etcd*")]:
            shutil.rmtree(folder, ignore_errors=True)
    for host in lab.hosts:
        host.signal(SIGKILL, "etcd")


def launcher_killed(lab):
    send([lab.launcher.pid, *lab.client.pids("launcher")], SIGKILL)
    lab.launcher.wait()
    lab.leader().signal(SIGKILL, "coordinator")
    lab.launch()


# System calls. These need the option failing_calls=1.


def locks_dropped(lab):
    lab.calls.drop_locks()


def calls_fail(lab, rounds=25):
    """A few calls of some kind fail, in one kind of node. Those of files fail on one host only."""
    of_files = {
        "open": [errno.EIO, errno.ESTALE, errno.EMFILE],
        "create": [errno.EIO, errno.ENOSPC, errno.EMFILE],
        "read": [errno.EIO, 0],
        "write": [errno.EIO, errno.ENOSPC, errno.EDQUOT, 0],
        "close": [errno.EIO],
        "sync": [errno.EIO, errno.ENOSPC],
        "rename": [errno.EIO],
        "unlink": [errno.EIO],
        "stat": [errno.EIO, errno.ESTALE],
        "readdir": [errno.EIO],
        "getlk": [errno.ENOLCK],
        "setlk": [errno.ENOLCK],
    }
    others = {
        "send": [errno.ENOBUFS, errno.ECONNRESET, 0],
        "recv": [errno.ECONNRESET, 0],
        "socket": [errno.EMFILE],
        "accept": [errno.EMFILE, errno.ECONNABORTED],
        "connect": [errno.EADDRNOTAVAIL],
        "thread": [errno.EAGAIN],
        "spawn": [errno.EMFILE],
    }
    host, struck = pick(lab, "any"), 0
    for _ in range(int(rounds)):
        call, errors = random.choice(list((of_files | others).items()))
        who = "node_" + random.choice(["rank", "rank", "coordinator", "supervisor", "etcd"])
        path = f"{host.home}/" if call in of_files else "n" if call in ("thread", "spawn") else "e"
        rule = call, random.choice(errors), who, path
        with lab.calls.during(*rule, most=random.choice([1, 1, 3, 20])):
            if random.random() < 0.3:  # so that the calls of a start fail too
                send(host.pids(who[5:])[:1], SIGKILL)
            sleep(1.2)
        lab.say(f"{rule} met {lab.calls.struck()} calls")
        struck += bool(lab.calls.struck())
    assert struck, "no call failed"


# Power and disks


def power(lab, who="any", disk="same", tolerated="yes"):
    """The host returns with the same disk, an old one or an empty one."""
    host = pick(lab, who)
    if disk == "old":
        host.snapshot()
        lab.goes_on("a snapshot")
    host.power_off()
    lab.goes_on(f"{host} lost power") if tolerated == "yes" else sleep(8)
    if disk != "same":
        host.roll_back() if disk == "old" else host.format()
    reboot(lab, [host])


def first_disk_returns(lab: Lab, who: str = "any", how: str = "") -> None:
    """The host rejoins on an empty disk, and later on its first one: with `cut`, out of touch."""
    host = pick(lab, who)
    host.snapshot()
    host.power_off()
    if how == "cut":
        lab.goes_on(f"{host} lost power")
    host.format()
    reboot(lab, [host])
    lab.goes_on("an exchange of disks")
    lab.healthy()
    host.power_off()
    host.roll_back()
    if how == "cut":
        lab.cut([host])
    reboot(lab, [host])
    lab.heal()
    lab.goes_on("an exchange of disks")
    lab.healthy()


def ranks_go_back(lab, meanwhile="cut"):
    """One host's ranks restart on old folders, under a supervisor that lives on.

    Of the other two hosts, one was left behind, and the other is then cut off.
    """
    behind, forgetful, *knowing = random.sample(lab.hosts, len(lab.hosts))
    folders = [rank["dir"] for rank in lab.ranks(forgetful)]
    forgetful.signal(SIGSTOP, "rank")
    for number, folder in enumerate(folders):
        sh("cp", "-aT", folder, lab.home / f"old-{number}")
    forgetful.signal(SIGCONT, "rank")
    lab.cut([behind])
    lab.goes_on(f"cutting {behind}", runs=12)
    forgetful.signal(SIGSTOP, "rank")
    for number, folder in enumerate(folders):
        sh("find", folder, "-mindepth", 1, "-delete")
        sh("cp", "-aT", lab.home / f"old-{number}", folder)
        shutil.rmtree(lab.home / f"old-{number}")
    lab.heal()
    lab.cut(knowing)
    if meanwhile == "etcd":
        etcd_forgets(lab)
    forgetful.signal(SIGKILL, "rank")
    shows_nothing_old(lab, forgetful, 25)
    lab.heal()


def power_all_off(lab):
    for host in lab.hosts:
        host.signal(SIGSTOP)
    for host in lab.hosts:
        host.power_off()


def blackout(lab, disk="same"):
    host = random.choice(lab.hosts)
    if disk == "old":
        host.snapshot()
        lab.goes_on("a snapshot")
    power_all_off(lab)
    if disk != "same":
        lab.say(f"{host} has an {disk} disk")
        host.roll_back() if disk == "old" else host.format()
    reboot(lab, lab.hosts)


def first_host_stays_off(lab: Lab) -> None:
    """The power fails everywhere, and all hosts but the first return with their own disks."""
    lab.healthy()
    power_all_off(lab)
    lab.hosts.pop(0)
    reboot(lab, lab.hosts)
    lab.goes_on("a power cut")


def launchers_host_loses_power(lab):
    """With a shared directory, every host does."""
    client, solvers = lab.client, lab.solvers()
    hosts = lab.everyone if lab.shared else [client]
    send([lab.launcher.pid], SIGSTOP)
    for host in hosts:
        host.signal(SIGSTOP)
    client.fail_disk()
    send([lab.launcher.pid, *solvers], SIGKILL)
    for host in hosts:
        host.crash()
    lab.launcher.wait()
    client.power_on()
    for host in lab.hosts if lab.shared else hosts:
        host.boot()
    lab.launch()


def disk_full(lab, who="any", kill="none", seconds=15):
    """`kill` is the start of the names of the nodes that restart while it is full."""
    host = pick(lab, who)
    for _ in range(4):
        host.fill()
        sleep(0.5)
    if kill != "none":
        host.signal(SIGKILL, kill)
    keeps_going(lab, f"filling the disk of {host}", seconds)
    lab.say(lab.summary())
    host.unfill()


def full_then_blackout(lab):
    for _ in range(random.randrange(1, 8)):
        for host in lab.hosts:
            host.fill(random.choice([0, 0, 20_000, 300_000]))
        sleep(0.5)
    for host in lab.hosts:
        host.power_off()
    for host in lab.hosts:
        host.power_on()
        host.boot(check=False, timeout=20)
    sleep(5)
    for host in lab.hosts:
        host.unfill()
        host.boot()


def disk_hangs(lab, who="any", seconds=20):
    host = pick(lab, who)
    sh("fsfreeze", "-f", host.home)
    try:
        keeps_going(lab, f"hanging the disk of {host}", seconds)
    finally:
        sh("fsfreeze", "-u", host.home)


def shared_disk_hangs(lab, seconds=50):
    sh("fsfreeze", "-f", lab.client.home)
    sleep(float(seconds))
    sh("fsfreeze", "-u", lab.client.home)


def disk_fails(lab, who="any"):
    host = pick(lab, who)
    host.fail_disk()
    keeps_going(lab, f"failing the disk of {host}", 15)
    host.power_off()
    reboot(lab, [host])


def bits_flip(lab, who="any"):
    """In each file of one host's ranks, while the host is off."""
    host = pick(lab, who)
    folders = [rank["dir"] for rank in lab.ranks(host)]
    host.power_off()
    host.power_on()
    for name in sh("find", *folders, "-type", "f", "-size", "+0").stdout.split():
        with open(name, "r+b") as file:
            data = file.read()
            file.seek(place := random.randrange(len(data.rstrip(b"\0")) or 1))
            file.write(bytes([data[place] ^ 1 << random.randrange(8)]))
    reboot(lab, [host])


# Several at once


def storm(lab, seconds=25, forget=""):
    """Anything that loses no disk, with no time to recover. With `forget`, one rank's is lost."""
    end, off = now() + float(seconds), []
    victim = random.choice(lab.ranks())
    while now() < end:
        host, other = random.sample(lab.everyone, 2)
        node = random.choice(["rank", "coordinator", "etcd", "supervisor", ""])
        kind = random.choice("kill kill stop go drop cut heal power forget".split())
        if kind == "kill" and node and host not in off:
            send(random.sample(pids := host.pids(node), min(1, len(pids))), SIGKILL)
        elif kind == "stop" and host is not lab.client:
            host.signal(SIGSTOP, node)
        elif kind == "go":
            [each.signal(SIGCONT) for each in lab.hosts]
        elif kind == "drop":
            lab.drop([host], [other])
        elif kind == "cut":
            lab.cut([host])
        elif kind == "heal":
            lab.heal()
        elif kind == "power" and host in lab.hosts and not lab.shared:
            host.power_off()
            host.power_on()
            off.append(host)
            quietly = {"check": False, "quiet": True}
            threading.Thread(target=host.boot, kwargs=quietly, daemon=True).start()
        elif kind == "forget" and forget:
            lab.host_of(victim).signal(SIGSTOP, victim["name"])
            shutil.rmtree(victim["dir"], ignore_errors=True)
            lab.host_of(victim).signal(SIGKILL, victim["name"])
        sleep(random.expovariate(1.5))
    lab.heal()
    for host in lab.hosts:
        host.signal(SIGCONT)
    for host in lab.hosts:
        lab.wait(lambda: not host.boot(check=False, quiet=True).returncode, f"{host} to boot")


def export_in_a_storm(lab):
    with ThreadPoolExecutor(1) as pool:
        raging = pool.submit(storm, lab, 20)
        number = 0
        while not raging.done():
            number += 1
            name = f"export-{lab.faults}-{number}-after-{len(lab.acknowledged())}.nc"
            lab.client.quorra("export", lab.home / name, check=False)
            sleep(2)
        raging.result()


def handoffs_pile_up(lab: Lab, then: str = "power", megabytes: str = "145") -> None:
    """More than a keeper reads before it serves, while a frozen rank's shards are slowly copied."""
    host = pick(lab, "leader")  # whose link stays fast, so that runs go on counting
    keeper = random.choice(rest(lab, host))
    late = host.pids("rank")

    def kept_bytes() -> int:
        return sum(rank.get("stats", {}).get("handoff_bytes", 0) for rank in lab.ranks(keeper))

    for other in rest(lab, host):
        other.shell("tc qdisc add dev wire root tbf rate 12mbit burst 32k latency 50ms")
    send(late, SIGSTOP)
    lab.wait(lambda: kept_bytes() > int(megabytes) * 1_000_000, "a pile of handoffs", 120)
    lab.say(f"{keeper} keeps {kept_bytes()} bytes of handoffs")
    power_all_off(lab) if then == "power" else keeper.crash()
    for other in rest(lab, host):
        other.shell("tc qdisc delete dev wire root")
    if then == "power":
        return reboot(lab, lab.hosts)
    if then == "torn":
        damage.spoil(sorted(keeper.home.rglob("handoff-*"))[::3], random.Random())
    send(late, SIGCONT)
    keeper.boot()
    lab.leader().signal(SIGKILL, "coordinator")
