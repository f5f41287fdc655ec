"""A study outlives the host of its `quorra run`, and never has two launchers."""

import json
import re
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import netCDF4
import pytest

from audit.rig.site import Machine, Site
from support.cluster import wait_until, within
from support.studies import solver

Process = subprocess.Popen[Any]
RUNS = 20
LONGER_THAN_A_TAKEOVER_S = 16

# It notes where it ran, with a variable that only the user's shell has, and waits to be released.
SCRIPT = (
    'echo "$(hostname) $MODULE" >> {0}/began; until [ -e {0}/released ]; do sleep 0.1; done; '
    'exec "$@"'
)

BOOTS = 'sleep 3; exec quorra boot --dir "$1" --host "$2"'  # once the first host has started

# Queues a SIGTERM that names process 1 as its sender, as at a shutdown.
AS_INIT = """
import ctypes, platform, struct, sys
rt_sigqueueinfo = {"x86_64": 129, "aarch64": 138}[platform.machine()]
details = struct.pack("6i104x", 15, 0, -1, 0, 1, 0)
ctypes.CDLL(None).syscall(rt_sigqueueinfo, int(sys.argv[1]), 15, details)
"""


def launch(
    site: Site, machine: Machine, *options: object, wrapper: str = "sh", variable: str = "A="
) -> Process:
    """Returns once both of its first solvers have begun."""
    command = [wrapper, "-c", SCRIPT.format(site.root), "-", *solver()]
    site.revise(runs={"count": RUNS, "concurrency": 2, "command": command, "max_attempts": 1})
    site.revise(server={"ranks": 3})
    before = len(began(site))
    with open(site.root / "run.log", "a") as log:
        words = (
            "env",
            "MODULE=loaded",
            variable,
            "quorra",
            "run",
            site.file,
            "--dir",
            site.dir,
            *options,
        )
        run = machine.start(*words, stdout=log, stderr=log)
    wait_until(lambda: len(began(site)) >= before + 2, "the first solvers")
    return run


def began(site: Site) -> list[str]:
    file = site.root / "began"
    return file.read_text().splitlines() if file.exists() else []


def next_launcher(site: Site, machines: list[Machine]) -> Machine:
    before = len(began(site))
    wait_until(lambda: len(began(site)) >= before + 2, "another host to start solvers")
    (line,) = set(began(site)[before:])
    return next(machine for machine in machines if line == f"{machine.name} loaded")


def pids_on(machine: Machine, word: str = "") -> list[str]:
    """Of all but its first process and its remote shell, or of those with that word."""
    listing = machine.call("ps", "-eo", "pid=,stat=,args=").stdout.splitlines()
    rows = [line.split(None, 2) for line in listing]
    spared = re.compile("create_server|pid=,stat=")
    return [
        pid
        for pid, state, words in rows
        if word in words and not spared.search(words) and "Z" not in state
    ]


def send(machine: Machine, number: signal.Signals, pids: list[str]) -> None:
    machine.call("kill", f"-{number.value}", *pids)


def finish(site: Site, machines: list[Machine], directory: Path) -> None:
    (site.root / "released").touch()
    wait_until((directory / "report.txt").exists, "the study to finish")
    wait_until(lambda: not any(pids_on(each, "stand-in") for each in machines), "it to exit")
    with netCDF4.Dataset(directory / "maps.nc") as maps:
        assert sorted(maps["run"][:].tolist()) == list(range(RUNS))


def test_a_study_finishes_unattended_after_one_launcher_is_shut_down_and_the_next_dies(
    site: Site,
) -> None:
    machines = list(site.add("n01", "n02", "n03"))
    run = launch(site, machines[0], *site.over(*machines))
    machines[0].call(sys.executable, "-c", AS_INIT, *pids_on(machines[0], "quorra run"))
    run.wait(60)
    machines[0].off()
    second = next_launcher(site, machines[1:])
    machines[0].on()  # the stand-in starts its nodes, as `quorra run` would have
    wait_until(lambda: len(second.nodes("etcd")) == 3, "the first host to be back")
    assert second.is_replicated()
    second.off()
    machines.remove(second)
    next_launcher(site, machines)
    finish(site, machines, site.dir)
    wait_until(lambda: not any(each.processes() for each in machines), "the servers to stop")


def test_boot_lines_finish_a_study_whose_hosts_have_all_rebooted(site: Site) -> None:
    machines = list(site.add("n01", "n02", "n03"))
    launch(site, machines[0], *site.over(*machines))
    for machine in machines:
        machine.off()
    for machine in machines:
        machine.on()
        machine.must("boot", "--host", machine.name)
    assert machines[0].processes()
    next_launcher(site, machines)
    finish(site, machines, site.dir)


def test_and_so_they_do_if_its_maps_were_read_meanwhile(site: Site) -> None:
    machines = list(site.three_sharing())
    machines[0].must("down")
    launch(site, machines[0], *site.over(*machines))
    for machine in machines:
        machine.off()
    for machine in machines:
        machine.on()
    machines[0].must("export", site.root / "so-far.nc", timeout=90)
    for machine in machines:
        machine.must("boot", "--host", machine.name)
    next_launcher(site, machines)
    finish(site, machines, site.dir)


def test_a_paused_batch_script_that_wakes_takes_the_launching_back(site: Site) -> None:
    """If it ended, so would its job, with all the servers."""
    n01, *others = machines = list(site.add("n01", "n02", "n03"))
    (site.root / "nodes").write_text("n01 2\nn02 2\nn03 2\n")
    options = "--allocation", "--host", "n01", *site.over(*machines)[-2:]
    run = launch(site, n01, *options, variable=f"QUORRA_NODEFILE={site.root}/nodes")
    frozen = pids_on(n01)
    send(n01, signal.SIGSTOP, frozen)
    next_launcher(site, others)
    (draft := site.dir / "maps.nc.0123abcd.partial").touch()  # as a paused holder leaves it
    send(n01, signal.SIGCONT, frozen)
    run.send_signal(signal.SIGCONT)
    wait_until(lambda: began(site).count("n01 loaded") == 4, "it to launch again")
    finish(site, machines, site.dir)
    assert run.wait(60) == 0 and not draft.exists()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="no host is left to tell it")
def test_a_cut_off_command_ends_though_the_stand_in_has_finished_meanwhile(site: Site) -> None:
    n01, *others = site.three_apart()
    n01.must("down")
    for machine in others:
        machine.start("sh", "-c", BOOTS, "-", site.dir, machine.name)
    run = launch(site, n01, "--host", "n01")
    n01.plug("down")
    stand_in = next_launcher(site, others)
    finish(site, others, stand_in.disk / "D")
    n01.plug("up")
    assert within(10, lambda: run.poll() == 2)


def test_a_paused_launcher_that_wakes_starts_nothing_and_stops_nothing(site: Site) -> None:
    n01, *others = machines = list(site.add("n01", "n02", "n03"))
    run = launch(site, n01, *site.over(*machines))
    frozen = pids_on(n01)
    send(n01, signal.SIGSTOP, frozen)
    next_launcher(site, others)
    send(n01, signal.SIGCONT, frozen)
    run.send_signal(signal.SIGCONT)  # nsenter stops when its child does
    assert run.wait(60) == 2 and "has taken over" in (site.root / "run.log").read_text()
    wait_until(lambda: not pids_on(n01, "released"), "its solvers to be ended")
    finish(site, machines, site.dir)
    assert len(began(site)) == RUNS + 2 and began(site).count("n01 loaded") == 2


def test_a_cut_off_launcher_gives_way_and_the_user_can_take_over_and_stop(site: Site) -> None:
    n01, n02, n03 = site.three_apart()
    run = launch(site, n01)
    n01.plug("down")
    stand_in = next_launcher(site, [n02, n03])
    n01.plug("up")
    assert run.wait(60) == 2 and began(site).count("n01 loaded") == 2

    launch(site, n01)
    wait_until(lambda: not pids_on(stand_in, "stand-in"), "the stand-in to give way")
    assert not pids_on(stand_in, "released")
    for _ in range(2):  # the second Ctrl-C ends the command on the spot
        send(n01, signal.SIGINT, pids_on(n01, "quorra run"))
    before = began(site)
    assert not within(LONGER_THAN_A_TAKEOVER_S, lambda: began(site) != before)
    assert n02.status()["serving"] and n02.status()["waiting_for"] == ""


def test_down_stops_a_stand_in_and_up_does_not_bring_it_back(site: Site) -> None:
    n01, *others = machines = list(site.three_sharing())
    launch(site, n01)
    send(n01, signal.SIGKILL, pids_on(n01, "quorra run"))
    next_launcher(site, others)
    n01.must("down")
    wait_until(lambda: not any(map(pids_on, machines)), "every process to end")
    n01.must("up", site.file, *site.over(*machines))
    assert not within(LONGER_THAN_A_TAKEOVER_S, lambda: any(pids_on(m, "stand-in") for m in others))
    assert len(began(site)) == 4


def test_the_status_gives_the_command_if_no_host_can_take_over(site: Site) -> None:
    n01, n02, _ = site.three_sharing()
    n01.shell(f"cp /bin/sh {site.local}/wrapper")
    launch(site, n01, wrapper=f"{site.local}/wrapper")
    n01.off()
    wait_until(lambda: "No other host" in n02.status()["waiting_for"], "the status to say so")
    said = n02.status()["waiting_for"]
    assert f"n02: it does not have the program {site.local}/wrapper" in said
    assert re.sub("'", "", said).count(f"`quorra run {site.file} --dir {site.dir}`") == 1
    assert not any(
        run["state"] == "failed" for run in json.loads(n02.quorra("runs", "--json").stdout)
    )
