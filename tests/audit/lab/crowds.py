"""Faults at the door of a leader that has many long runs. Each is like those of faults.py."""

import contextlib
import json
import os
import socket
import subprocess
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep
from typing import Any

from audit.lab.faults import pick
from audit.lab.lab import Lab, now, send
from audit.lab.probes import require


def one_election(lab: Lab, how: str = "killed", seconds: str = "40") -> None:
    """The leader is killed, or cut off from the solvers. The next one stays, and no run is lost."""

    def elected() -> int:
        logs = [log for host in lab.hosts for log in host.dir.glob("logs/coordinator*")]
        return sum(log.read_text().count(" I elected\n") for log in logs)

    host, before = pick(lab, "leader"), elected()
    cursor, since = json.loads(lab.insist("attempts?cursor=0"))["cursor"], now()
    host.signal(SIGKILL, "coordinator") if how == "killed" else lab.cut([host], [lab.client])
    lab.goes_on(f"the leader was {how}")
    sleep(max(0, since + float(seconds) - now()))
    elections = elected() - before
    ended = json.loads(lab.insist(f"attempts?cursor={cursor}"))["ended"]
    lab.heal()
    honest = {(e["run"], e["attempt"]) for e in lab.events() if e["plan"] == "honest"}
    lost = [a for a in ended if a["state"] == "fenced" and (a["run"], a["attempt"]) in honest]
    lab.say(f"{elections} elections, {len(ended)} attempts ended, load {os.getloadavg()[0]:.0f}")
    require(elections == 1, f"D78: {elections} elections")
    require(not lost, f"D78: {len(lost)} sound attempts were lost, such as {lost[:1]}")


def _next_admission(lab: Lab) -> Any:
    with open(lab.record) as record:
        record.seek(0, os.SEEK_END)
        end = now() + 60
        while not ('"attached"' in (line := record.readline()) and '"honest"' in line):
            require(now() < end, "B4: no solver attached")
            sleep(0 if line else 0.001)
    return json.loads(line)


def twins_as_leaders_die(lab: Lab, rounds: str = "6") -> None:
    """The leader dies as it admits a solver, whose twin then reaches the next leader first.

    Nobody views meanwhile, since a read would hasten the ledger.
    """
    lab.stop_viewers()
    for _ in range(int(rounds)):
        lab.healthy()
        leader = lab.leader().pids("coordinator")
        sleep(12)  # for it to learn that its runs are long
        first = _next_admission(lab)
        send(leader, SIGKILL)
        send([first["pid"]], SIGSTOP)
        lab.frozen.append(first["nonce"])
        command, variables = (
            Path(f"/proc/{first['pid']}/{name}").read_text().split("\0")[:-1]
            for name in ("cmdline", "environ")
        )
        twin = subprocess.Popen(command, env=dict(each.split("=", 1) for each in variables))

        def told(pid: int = twin.pid) -> list[Any]:
            return [e for e in lab.events() if e["pid"] == pid and e["kind"] != "started"]

        lab.say(f"the twin of {first['run']}: {lab.wait(told, 'an answer to the twin')[0]}")
        send([first["pid"]], SIGCONT)
    lab.start_viewers()


def calls_are_swallowed(lab: Lab, role: str = "coordinator", seconds: str = "8") -> None:
    """For a while, a relay takes the solvers' new calls to such nodes. It holds them for good."""
    ports = {n["address"].rpartition(":")[2] for n in lab.status()["nodes"] if n["role"] == role}
    with socket.create_server(("127.0.0.1", 0)) as relay, contextlib.ExitStack() as held:
        rule = f"tcp dport {{ {','.join(ports)} }} redirect to :{relay.getsockname()[1]};"
        chain = f"chain output {{ type nat hook output priority -100; {rule} }};"
        lab.client.shell(f"nft 'table ip relay {{ {chain} }}'")
        relay.settimeout(0.1)
        since, calls = now(), 0
        while now() < since + float(seconds) or not calls:
            require(now() < since + 60, "B4: no solver called")
            with contextlib.suppress(TimeoutError):
                held.enter_context(relay.accept()[0])
                calls += 1
        # The table stays, or the calls that it has turned would be reset.
        lab.client.shell("nft insert rule ip relay output accept")
        begun = {e["pid"] for e in lab.events() if e["plan"] == "honest"}
        since = now()
        lab.goes_on(f"{calls} calls were swallowed")
        lab.wait(lambda: not begun & {*lab.solvers()}, "D14: the solvers that had called", 90)
        lab.say(f"their solvers had ended by {now() - since:.1f} s")
    lab.heal()
