"""Each fault strikes, requires what is promised while it lasts, and then mends what it broke."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from audit.lab.lab import Broken, now, send


def pick(lab, who):
    """The leader's host, another one, any, or a host's number."""
    if who.isdigit():
        return next(host for host in lab.hosts if host.number == int(who))
    leader = lab.leader()
    host = random.choice({"leader": [leader], "other": rest(lab, leader), "any": lab.hosts}[who])
    lab.say(f"{host} is struck; {leader} leads")
    return host


def rest(lab, *hosts):
    return [host for host in lab.hosts if host not in hosts]


def keeps_going(lab, what, seconds):
    end = now() + float(seconds)
    lab.goes_on(what)
    while now() < end:
        sleep(5)
        lab.goes_on(what)


def reboot(lab, hosts, limit=90):
    """As cron would, each host repeats its boot line until that succeeds."""

    def boots(host):
        if failed := host.boot(check=False).returncode:
            sleep(2)
        return not failed

    def boot(host):
        lab.wait(lambda: boots(host), f"{host} to boot", limit)

    for host in hosts:
        host.power_on()
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(boot, hosts))


def cut(lab, who="any", whom="all", way="both", seconds=0):
    """`whom` is any of: all, servers, client, one, one+client. `way` is in, out or both."""
    host = pick(lab, who)
    servers = rest(lab, host)
    one = [lab.leader()] if who == "other" else random.sample(servers, 1)
    others = {
        "all": [*servers, lab.client],
        "servers": servers,
        "client": [lab.client],
        "one": one,
        "one+client": [*one, lab.client],
    }[whom]
    if way != "out":
        lab.drop(others, [host])
    if way != "in":
        lab.drop([host], others)
    keeps_going(lab, f"cutting {host} from {others}", seconds)
    lab.heal()


def lossy(lab, who="any", rule="30", seconds=30):
    """The host loses that share of its packets, or with `big` all those that are full."""
    host = pick(lab, who)
    match = "meta length > 1400" if rule == "big" else f"numgen random mod 100 < {rule}"
    chains = (
        f"chain {hook} {{ type filter hook {hook} priority 0; {side} wire {match} drop; }};"
        for hook, side in (("input", "iifname"), ("output", "oifname"))
    )
    host.shell(f"nft 'table inet lossy {{ {' '.join(chains)} }}'")
    keeps_going(lab, f"{host} began to lose packets", seconds)
    lab.say(lab.summary())
    lab.heal()


def narrow_path(lab, *whom):
    """Full packets are lost between the solvers and these hosts, and nowhere else."""
    hosts = [pick(lab, who) for who in whom]
    for host in hosts:
        rule = f"ip saddr {lab.client.ip} tcp dport {{ {ports_of_ranks(lab, host)} }}"
        chain = f"type filter hook input priority 0; {rule} meta length > 1400 drop;"
        host.shell(f"nft 'table inet narrow {{ chain input {{ {chain} }}; }}'")
    keeps_going(lab, f"the path to {hosts} became narrow", 10)
    for host in hosts:
        host.shell("nft delete table inet narrow")


def leader_cannot_call(lab):
    """A stateful firewall on its host: links that are open stay, and so do calls to it."""
    host = pick(lab, "leader")
    rule = "oifname wire tcp flags & (syn|ack) == syn drop;"
    chain = f"type filter hook output priority 0; {rule}"
    host.shell(f"nft 'table inet mute {{ chain output {{ {chain} }}; }}'")
    for other in rest(lab, host):  # so that the links for reading must be opened again
        other.signal(SIGKILL, "rank")
        sleep(3)
    keeps_going(lab, f"{host} could open no link", 5)
    host.shell("nft delete table inet mute")


def leaders_api_is_shut(lab, to="all"):
    """Only its HTTP port cannot be reached: by all other hosts, or by the client's."""
    host = pick(lab, "leader")
    port = next(url for url in lab.urls() if f"{host.ip}:" in url).rpartition(":")[2]
    source = "iifname wire" if to == "all" else f"ip saddr {lab.client.ip}"
    chain = f"type filter hook input priority 0; {source} tcp dport {port} drop;"
    host.shell(f"nft 'table inet shut {{ chain input {{ {chain} }}; }}'")
    lab.wait(lambda: lab.leader() != host, "another leader", 90)
    lab.goes_on(f"the HTTP port of {host} was shut")
    host.shell("nft delete table inet shut")


def ports_of_ranks(lab, host):
    ranks = [one for one in lab.status()["nodes"] if one["name"].startswith("rank")]
    return ",".join(one["address"].rpartition(":")[2] for one in ranks if one["host"] == host.ip)


def shows_nothing_old(lab, host, seconds):
    """That host's status may say that the study waits, but must not count too few runs."""
    end, owed = now() + seconds, len(lab.acknowledged())
    while now() < end:
        status = json.loads(host.quorra("status", "--json", check=False, quiet=True).stdout or "{}")
        if status.get("serving") and status["committed"] < owed:
            raise Broken(f"{owed} runs were acknowledged, but {host} serves {status['committed']}")
        sleep(0.5)


def old_disk_among_the_ignorant(lab, how="cut", disk="old"):
    """One host is left behind. A second returns with an older disk, while the rest are away."""
    behind, forgetful, *knowing = random.sample(lab.hosts, len(lab.hosts))
    forgetful.snapshot()
    lab.cut([behind]) if how == "cut" else behind.power_off()
    lab.goes_on(f"losing {behind}")
    forgetful.power_off()
    if disk == "old":
        forgetful.roll_back()
    if how == "cut":
        lab.heal()
        lab.cut(knowing)
    else:
        [host.power_off() for host in knowing]
        reboot(lab, [behind])
    forgetful.power_on()
    forgetful.boot(check=False, timeout=20)
    shows_nothing_old(lab, forgetful, 35)
    lab.heal()
    if how != "cut":
        reboot(lab, knowing)
    forgetful.boot()
    lab.goes_on("the return of all")


def first_host_on_an_old_disk(lab, disk="old"):
    """The other hosts are paused for a few seconds, or else it is a race, which they seldom win."""
    host = lab.hosts[0]
    host.snapshot()
    lab.goes_on("a snapshot")
    host.power_off()
    if disk == "old":
        host.roll_back()
    paused = [pid for other in rest(lab, host) for pid in other.pids()]
    send(paused, SIGSTOP)
    reboot(lab, [host])
    sleep(5)
    send(paused, SIGCONT)
    shows_nothing_old(lab, host, 15)
    lab.goes_on("its return")


def host_joins(lab, ranks=2):
    lab.invite(lab.leader())
    lab.join(lab.new_host(), "--ranks", ranks)
    lab.wait(lambda: len(lab.ranks(lab.hosts[-1])) == int(ranks), "the new ranks")
    lab.healthy()
    lab.invite(lab.leader())


def nodes_of(lab, host):
    nodes = json.loads(lab.client.quorra("status", "--json", quiet=True).stdout)["nodes"]
    return {
        role: [n["name"] for n in nodes if (n["role"], n["host"]) == (role, host.ip) and n["pid"]]
        for role in ("etcd", "rank")
    }


def follow_remedies(lab, names):
    """What the manual and the status say to do about a host that is gone for good."""
    survivor = lab.hosts[0]
    for name in names["etcd"]:
        survivor.quorra("drain", name, check=False, timeout=40)
    for name in names["rank"]:
        sleep(8)
        lab.say(lab.summary())
        if name in lab.status()["waiting_for"]:
            survivor.quorra(
                "server", *survivor.options, "--replace", name, "--no-wait", check=False
            )


def gone_and_remedied(lab, who="any"):
    host = pick(lab, who)
    lab.healthy()
    names = nodes_of(lab, host)
    lab.say(lab.summary())
    host.power_off()
    lab.hosts.remove(host)
    follow_remedies(lab, names)
    lab.goes_on("the remedies", 30)


def gone_as_another_restarts(lab, delay=0, word="rank"):
    host = pick(lab, "any")
    host.power_off()
    lab.hosts.remove(host)
    sleep(float(delay))
    random.choice(lab.hosts).signal(SIGKILL, word)
    lab.goes_on("the loss", 45)


def link_cut_and_leader_lost(lab, successor="far"):
    """One link stays cut. The next leader is at its far end, or on the third host."""
    first = lab.leader()
    far, third = rest(lab, first)
    lab.cut([first], [far])
    lab.wait(
        lambda: not any(r["primaries"] + r["backups"] for r in lab.ranks(far)), "the shards to move"
    )
    keeps_going(lab, "cutting the link", 35)  # until the far host has lost its last vote
    chosen, passed_over = (far, third) if successor == "far" else (third, far)
    for host in first, passed_over:
        host.signal(SIGSTOP, "coordinator")

    def leads(url):
        return json.loads(lab.ask(url, "leader", keep=False)[1] or "{}").get("leading")

    lab.wait(
        lambda: any(leads(url) for url in lab.urls() if f"{chosen.ip}:" in url), "the election"
    )
    for host in first, passed_over:
        host.signal(SIGCONT, "coordinator")
    lab.goes_on(f"{chosen} was elected", 45)
    lab.heal()


def back_to_when_it_was_alone(lab, disk="old", how="cut"):
    """The study grows from one host to three. The first returns with a disk from before that."""
    first = lab.hosts[0]
    first.snapshot()
    host_joins(lab), host_joins(lab)
    first.power_off()
    lab.goes_on(f"{first} lost power")
    if disk == "old":
        first.roll_back()
    if how == "cut":
        lab.cut([first])
    lab.shunned = f"{first.ip}:"  # it cannot know better until it has met the others
    first.power_on()
    first.boot(check=False) if how == "invited" else first.quorra(
        "boot", *first.options, check=False
    )
    for _ in range(3):  # each restart raises the term of whatever it is serving
        sleep(3)
        first.signal(SIGKILL, "coordinator")
    sleep(3)
    lab.heal()
    for host in rest(lab, first):  # without this, which etcd survives is a race
        host.signal(SIGKILL, "etcd")
    sleep(8)
    first.boot(check=False)
    lab.shunned = "nobody"
    shows_nothing_old(lab, lab.hosts[1], 10)
    if "rank-0" not in lab.status()["waiting_for"]:  # to stop and name the old ranks would be fair
        lab.goes_on("its return", 40)
    else:
        lab.final_reading = lambda: None


def one_returns_as_another_leaves(lab, gap=0):
    """Two of the three hosts are well at every moment."""
    second = lab.leader()
    first = rest(lab, second)[0]
    lab.cut([first])
    lab.wait(
        lambda: not any(r["primaries"] + r["backups"] for r in lab.ranks(first)),
        "the shards to move",
    )
    keeps_going(lab, f"cutting {first}", 3)
    if float(gap):
        lab.heal()
        sleep(float(gap))
    lab.cut([second])
    for host in rest(lab, second) + [lab.client]:
        host.ignore([second])
    lab.goes_on(f"cutting {second}", 45)
    lab.heal()


def maps_on_full_disks(lab, but=0, only_maps=""):
    """Somebody else fills the disks, and takes whatever is freed."""
    disks, done = [lab.client] if lab.shared else lab.hosts, threading.Event()

    def fill():
        while not done.wait(0.2):
            for host in disks:
                host.fill(int(but))

    with ThreadPoolExecutor(1) as pool:
        pool.submit(fill)
        try:
            sleep(15)
            since = now()

            def told():
                named = not only_maps and "room" in lab.status()["waiting_for"]
                return lab.last_map > since or named

            lab.wait(told, "a map, or a status that names the disks", 30)
        finally:
            done.set()
    for host in disks:
        host.unfill()
    lab.goes_on("room was made")


def maps_as_disks_run_short_in_turn(lab):
    """One host's disk has 4 MB left, and a moment later so have the others'."""
    for _ in range(4):
        first, *others = random.sample(lab.hosts, len(lab.hosts))
        first.fill(4_000_000)
        sleep(random.uniform(0.5, 3))
        for host in others:
            host.fill(4_000_000)
        sleep(10)
        lab.shows_maps("the disks ran short", 30)
        for host in lab.hosts:
            host.unfill()
        lab.goes_on("room was made")


def replaced_rank_votes(lab):
    """It meets only a host that missed the last runs, before its supervisor can stop it."""
    replaced, second, behind = lab.hosts
    (name,) = nodes_of(lab, replaced)["rank"]
    lab.invite(second)
    lab.hosts.remove(replaced)
    new = lab.new_host()
    lab.cut([replaced])
    sleep(6)
    new.quorra("server", "--invitation", lab.invitation, *new.options, "--replace", name)
    lab.wait(lambda: new.pids("etcd"), "etcd to move", 120)
    sleep(10)
    lab.healthy()
    lab.cut([behind])
    lab.goes_on("the third host was cut off")
    lab.client.quorra("pause")
    lab.wait(lambda: not lab.solvers(), "the runs to end")  # or they would tell what they saw

    paused = replaced.pids("supervisor")
    for host in (second, new):
        paused += host.pids("rank") + host.pids("coordinator")
    send(paused, SIGSTOP)
    for host in lab.hosts:
        host.signal(SIGKILL, "etcd")
    lab.heal()
    lab.hosts.append(replaced)
    replaced.ignore([])
    shows_nothing_old(lab, behind, 20)
    send(paused, SIGCONT)
    lab.wait(lambda: not lab.client.quorra("resume", check=False).returncode, "a leader", 90)
    lab.goes_on("the return of all")


def replaced_while_only_cut_off(lab):
    host = lab.hosts[0]
    names = nodes_of(lab, host)
    lab.cut([host])
    lab.hosts.remove(host)
    follow_remedies(lab, names)
    lab.goes_on("the remedies")
    shows_nothing_old(lab, host, 12)
    lab.hosts.append(host)
    lab.heal()
    lab.goes_on("the return of the host")
