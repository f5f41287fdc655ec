"""Mangled links, spills and backups, spent budgets and stale editors. Each is like a fault."""

import contextlib
import json
import os
import random
import shutil
from pathlib import Path
from time import sleep

from audit.lab import edits, machines, people
from audit.lab.faults import keeps_going, pick, reboot
from audit.lab.lab import Lab, merged, now, sh
from audit.lab.probes import require
from audit.lab.shortages import repeating
from support.cluster import to_toml


def links_reset(lab: Lab, seconds: str = "20") -> None:
    """Every connection of some host is reset, again and again, as by a firewall that restarts."""
    with repeating(lambda: sh(*random.choice(lab.everyone).prefix, "ss", "-K", check=False), 0.7):
        sleep(float(seconds))


def bytes_mangled(lab: Lab, who: str = "any", seconds: str = "20") -> None:
    """One host's interface changes a byte in some packets, and gives them a right checksum."""
    host = pick(lab, who)
    rule = "oifname wire meta l4proto tcp meta length > 200 numgen random mod 100 < 2"
    chain = f"type filter hook output priority 0; {rule} @th,1024,16 set 0x5555 counter;"
    host.shell(f"nft 'table inet mangle {{ chain output {{ {chain} }}; }}'")
    keeps_going(lab, f"{host} began to mangle packets", seconds)
    listed = sh(*host.prefix, "nft", "list", "table", "inet", "mangle").stdout
    assert "packets 0 " not in listed, "no packet was mangled"
    lab.heal()


def spills_damaged(lab: Lab, seconds: str = "25") -> None:
    """It needs long_runs=1. Ranks are killed meanwhile, so that the spills are read back."""

    def damage() -> None:
        for pid in {e["pid"] for e in lab.events() if e["spills"]} & {*lab.solvers()}:
            with contextlib.suppress(OSError):
                for link in Path(f"/proc/{pid}/fd").iterdir():
                    if link.is_file() and not link.stat().st_nlink:
                        if "memfd" not in os.readlink(link) and _flip_a_bit(link):
                            lab.forgotten["bits flipped in spills"] += 1

    with repeating(damage, 0.5):
        machines.again_and_again(lab, "kill", seconds=seconds)
    assert lab.forgotten["bits flipped in spills"], "no spill was damaged"


def _flip_a_bit(path: Path) -> bool:
    with open(path, "r+b") as file:
        if data := file.read().rstrip(b"\0"):
            file.seek(place := random.randrange(len(data)))
            file.write(bytes([data[place] ^ 64]))
    return bool(data)


def one_disk_is_told(lab: Lab) -> None:
    said = json.loads(lab.insist("status"))["one_disk"]
    require(said == bool(lab.shared), f"D81: one_disk is {said}")


def kept_disk_is_spent(lab: Lab) -> None:
    """It needs a small kept_disk. Ranks that join give room, and the waiting runs then count."""

    def told() -> bool:
        return "kept_disk" in lab.status()["waiting_for"]

    lab.pace(0.2, 0)
    lab.wait(told, "D98: the reason", 180)
    machines.leaders_lost(lab, 1)
    lab.wait(told, "D98: the reason")
    since, epoch = now(), json.loads(lab.insist("snapshot"))["epoch"]
    lab.shows_maps("D98: kept_disk was spent", 30)
    sleep(8)
    require(json.loads(lab.insist("snapshot"))["epoch"] == epoch, "D98: the epochs went on")
    lab.pace(2)
    waiting = {e["nonce"] for e in lab.events() if e["kind"] == "finishing" and e["at"] < since}
    waiting &= {e["nonce"] for e in lab.events() if e["plan"] == "honest"}
    for host in lab.hosts:
        host.quorra("server", *host.options, "--ranks", 3, "--no-wait")
    lab.wait(lambda: waiting <= {e["nonce"] for e in lab.acknowledged()}, "D98: the finished runs")


def backups_of_two_stops(lab: Lab) -> None:
    """One host's is from an earlier stop. It is refused, and then taken with --force."""
    first, *others, stale = lab.hosts
    people.stop(lab)
    sh("cp", "-a", stale.dir, lab.home / stale.ip)
    people.resume(lab)
    lab.goes_on("the first backup", 90)
    lab.healthy()
    people.stop(lab)
    lab.stop_viewers()
    for host in lab.everyone:
        if host is not stale:
            sh("cp", "-a", host.dir, lab.home / host.ip)
        shutil.rmtree(host.dir)
        sh("mv", lab.home / host.ip, host.dir)
    first.quorra("restore", *first.options)
    sh("cp", "-a", first.dir / "invitation", lab.invitation)
    for host in *others, lab.client, stale:
        command = "restore", *host.options, "--invitation", lab.invitation
        refused = host.quorra(*command, check=host is not stale).returncode
    require(refused, "D80: a backup of an earlier stop was taken")
    stale.quorra(*command, "--force")
    lab.launch()
    lab.learn_secret()
    lab.healthy()
    lab.invite()
    lab.start_viewers()


def edited_unawares(lab: Lab) -> None:
    """A host misses an edit and the stop, and then starts the study with an edit of its own."""
    first, *_, stale = lab.hosts
    before = lab.study["runs"]["max_attempts"]
    own = lab.file.with_name("stale.toml")
    own.write_text(to_toml(merged(lab.study, {"fields": {"depth": {"units": "m"}}})))
    stale.power_off()
    lab.goes_on(f"{stale} lost power")
    lab.revise({"runs": {"max_attempts": before + 1}, "fields": {"speed": {"units": "m/s"}}})
    people.apply_file(lab, first)
    edits.kill_everything(lab)
    stale.quorra("up", own, *stale.options, "--no-wait", check=False)
    reboot(lab, lab.hosts[:-1])
    stale.boot()
    lab.healthy()
    sleep(10)  # a supervisor proposes the edit once the servers are ready
    units = {field["name"]: field["units"] for field in json.loads(lab.insist("study"))["fields"]}
    attempts = json.loads(lab.insist("status"))["settings"]["max_attempts"]
    require((units["speed"], attempts) == ("m/s", before + 1), f"D84: {units}, {attempts}")
    lab.launch()


def earlier_release_boots(lab: Lab) -> None:
    """After an upgrade, one host reboots into the earlier release, and later into this one."""
    host = pick(lab, "any")
    host.power_off()
    host.power_on()
    program = Path(os.environ["QUORRA_EARLIER_BUILD"]) / "bin/quorra"
    words = "boot", "--dir", host.dir, *host.options, "--invitation", lab.invitation
    done = sh(*host.prefix, "timeout", 30, program, *words, check=False)
    require(done.returncode in (1, 2) and not host.pids(), f"D69: it gave {done}")
    host.boot()


def weights_added(lab: Lab) -> None:
    """To a study that began without. It needs unanalysed=1."""
    lab.stop_viewers()
    lab.weights.append({"withdrawn": None, "rates": [], "until": now()})
    lab.draw_weights([])
    people.confirmed(lab, "reweight", lab.file)
    machines.blackout(lab)
    lab.start_viewers()
