"""No command stops servers that are another's. Each host has its own directory."""

import contextlib
import random
import subprocess
from typing import Any

import pytest

from audit.rig.site import Machine, Site
from support.cluster import wait_until
from support.studies import solver

Process = subprocess.Popen[Any]


def give(site: Site, machine: Machine, *words: object) -> Process:
    return machine.start("quorra", *words, "--dir", site.dir)


def stopped_study(site: Site) -> tuple[Machine, Machine, Machine]:
    site.revise(runs={"count": 5000, "concurrency": 1, "command": solver("--seconds=1")})
    machines = site.three_apart()
    machines[0].must("down")
    return machines


def resume(site: Site, first: Machine, *others: Machine) -> Process:
    """By `quorra run`, so that the servers are that command's."""
    run = give(site, first, "run", site.file, "--timeout", 300)
    for other in others:
        wait_until(lambda: other.accepts("boot") and other.processes(), "a host to boot")
    return run


def goes_on(run: Process, machine: Machine) -> None:
    def committed() -> int:
        assert run.poll() is None, "`quorra run` was stopped"
        return int(machine.status().get("committed") or 0)

    before = wait_until(committed, "the study to serve")
    wait_until(lambda: committed() > before, "another run to count")


def test_a_reader_on_a_host_that_missed_a_start_leaves_the_study_running(site: Site) -> None:
    n01, n02, n03 = stopped_study(site)
    n03.plug("down")
    run = resume(site, n01, n02)
    export = give(site, n03, "export", "maps.nc")
    wait_until(n03.processes, "the reader to start its host")
    n03.plug("up")
    export.wait(200)
    goes_on(run, n02)


def test_a_start_that_is_given_up_leaves_the_servers_that_it_found(site: Site) -> None:
    n01, n02, n03 = stopped_study(site)
    run = resume(site, n01, n02, n03)
    goes_on(run, n03)
    n03.plug("down")
    assert not n03.accepts("up", site.file, "--timeout", 1, timeout=200)
    assert "supervisor-n03" in n03.processes()
    n03.plug("up")
    goes_on(run, n03)


@pytest.mark.parametrize("seed", [1])
def test_exports_come_and_go_under_faults(site: Site, seed: int) -> None:
    chance, machines = random.Random(seed), stopped_study(site)
    run = resume(site, *machines)
    goes_on(run, machines[0])
    for victim in chance.sample(machines, 3):
        victim.plug("down")
        for machine in chance.sample(machines, 2):
            role = chance.choice(["coordinator", "etcd", "supervisor"])
            pids = [pid for name, pid in machine.processes().items() if name.startswith(role)]
            machine.call("kill", "-KILL", *pids)
        readers = [victim, *chance.choices(machines, k=2)]
        exports = [give(site, each, "export", f"{n}.nc") for n, each in enumerate(readers)]
        with contextlib.suppress(subprocess.TimeoutExpired):
            exports[0].wait(chance.uniform(3, 9))
        victim.plug("up")
        for export in exports:
            export.wait(300)
        goes_on(run, victim)
