"""Promises about how long things take, and how much is written. Each is like a fault.

They are fair only on a machine that has cores to spare.
"""

import os
import random
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from audit.lab.lab import now, send
from audit.lab.probes import require


def longest_wait(lab, since):
    """Of the runs that have called finish since then, and were not killed on purpose."""
    events = [e for e in lab.events() if e["plan"] == "honest"]
    told = {e["nonce"]: e["at"] for e in events if e["kind"] == "outcome"}
    calls = [e for e in events if e["kind"] == "finishing" and e["at"] > since]
    return max(told.get(e["nonce"], now()) - e["at"] for e in calls)


def failovers_are_quick(lab, rounds=2):
    """The limits are the longest waits that docs/reference/limits.md has for three machines."""
    for _ in range(int(rounds)):
        for role in "rank", "leader":
            for how in SIGKILL, SIGSTOP:
                rank = random.choice(lab.ranks())
                own = lab.host_of(rank).pids(rank["name"])
                send(pids := own if role == "rank" else lab.leader().pids("coordinator"), how)
                since = now()
                lab.shows_maps(f"the {role} failed")
                maps = now() - since
                lab.goes_on(f"the {role} failed")
                runs = longest_wait(lab, since)
                lab.say(f"{how.name} of a {role}: runs waited {runs:.1f} s, maps {maps:.1f} s")
                require(runs <= 6 and maps <= 17, f"D17: {runs:.1f} s and {maps:.1f} s")
                send(pids, SIGCONT)
                lab.healthy()
                sleep(5)


def one_rank_is_slow(lab, seconds=15):
    """It runs for a tenth of the time. Runs that wait as long as this lasts would have stalled."""
    pids = lab.host_of(rank := random.choice(lab.ranks())).pids(rank["name"])
    since = now()
    while now() < since + float(seconds):
        send(pids, SIGSTOP)
        sleep(0.9)
        send(pids, SIGCONT)
        sleep(0.1)
    count = len(lab.acknowledged(since))
    lab.say(
        f"{count} runs were acknowledged; the longest wait was {longest_wait(lab, since):.1f} s"
    )
    require(count, "B5: one slow rank stalled every run")


def stored_by(pids):
    return sum(
        int(Path(f"/proc/{pid}/io").read_text().split("write_bytes:")[1].split()[0]) for pid in pids
    )


def runs_are_not_stored(lab, runs=150):
    """It needs bare=1. Checkpoints come meanwhile, and must not hold up the runs."""
    lab.pace(0.5, 0)
    lab.wait(lambda: len(lab.acknowledged()) >= 100, "the first runs", 300)
    pids = [pid for host in lab.everyone for pid in host.pids()]
    folders = [rank["dir"] for rank in lab.ranks()]
    since, before, seen = now(), stored_by(pids), set()

    def checkpoints():
        return {(d, name) for d in folders for name in os.listdir(d) if ".checkpoint" in name}

    old = checkpoints()
    while (count := len(lab.acknowledged(since))) < int(runs):
        seen |= checkpoints() - old
        require(now() < since + 300, "B6: the runs did not go on")
        sleep(0.5)
    values = count * lab.study["cells"] * lab.study["steps"] * lab.study["server"]["replicas"]
    each, wait = (stored_by(pids) - before) / values, longest_wait(lab, since)
    lab.say(f"{each:.2f} bytes a value and copy, {len(seen)} checkpoints, waits to {wait:.1f} s")
    assert seen, "no checkpoint was written"
    require(each < 4, f"B1: {each:.2f} bytes were written for each copy of a float32")
    require(wait < 30, f"B6: a run waited {wait:.0f} s")
    lab.pace(2)
