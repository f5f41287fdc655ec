"""A host returns with an empty disk. Whatever is given there, the study keeps its own nodes."""

import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from audit.lab.lab import sh
from reported.hosts_rig import Site, apart, child_of, until
from reported.test_separate_hosts import acknowledges, resumed_by_run, send_runs
from reported.trigger import TRIGGER

LONG = {"runs": {"count": 4000}}
Seen = dict[str, Any]


def two(site: Site) -> list[Any]:
    hosts = a, b = [site.host(LONG | {"server": {"ranks": 2}}) for _ in range(2)]
    a.quorra("up", a.file, *a.options, "--ranks", 1, "--no-wait")
    site.invite(a)
    site.join(b)
    site.wait(a, lambda s: s["fully_replicated"])
    site.invite(a)
    return hosts


def homes_of_ranks(site: Site, host: Any) -> dict[str, str]:
    return {n["name"]: n["host"] for n in site.status(host)["nodes"] if n["role"] == "rank"}


def lose_the_disk_of_the_run(site: Site, hosts: list[Any]) -> Seen:
    """The first of the hosts has `quorra run`."""
    emptied, other = hosts[:2]
    resumed_by_run(site, hosts)
    status = site.wait(other, lambda s: s["committed"] >= 10 and s["fully_replicated"])
    before = {"committed": status["committed"], "ranks": homes_of_ranks(site, other)}
    site.power_off(emptied)
    if TRIGGER:
        sh("rm", "-rf", emptied.dir)
    site.power_on(emptied)
    return before


def check_goes_on(site: Site, hosts: list[Any], before: Seen) -> bool:
    emptied, other = hosts[:2]
    assert acknowledges(site, other, 60), site.said(emptied, "run")
    for host in hosts:  # the cron job
        host.boot()
    assert acknowledges(site, other, 60)
    for host in hosts:
        status = site.wait(host, lambda s: s["fully_replicated"])
        assert status["committed"] >= before["committed"]
        assert homes_of_ranks(site, host) == before["ranks"]
        own = {name for name, home in before["ranks"].items() if home == host.ip}
        assert {folder.name for folder in host.dir.glob("nodes/rank-*")} == own
        names = [n["name"] for n in status["nodes"] if n["role"] == "supervisor"]
        assert len(names) == len(hosts)
    return True


def boot_and_run(site: Site, hosts: list[Any]) -> bool:
    before, emptied = lose_the_disk_of_the_run(site, hosts), hosts[0]
    emptied.boot()
    site.start(emptied, "run", emptied.file, *emptied.options)
    return check_goes_on(site, hosts, before)


def first_of_three(site: Site) -> bool:
    return boot_and_run(site, site.three(LONG))


def second_of_three(site: Site) -> bool:
    a, b, c = site.three(LONG)
    return boot_and_run(site, [b, a, c])


def second_of_two(site: Site) -> bool:
    return boot_and_run(site, two(site)[::-1])


def first_of_two_with_two_boots_and_up(site: Site) -> bool:
    hosts = two(site)
    before, emptied = lose_the_disk_of_the_run(site, hosts), hosts[0]
    line = emptied.command("boot", *emptied.options, "--invitation", site.invitation)
    boots = [subprocess.Popen(line) for _ in range(2)]
    assert [boot.wait() for boot in boots] == [0, 0]
    emptied.quorra("up", emptied.file, *emptied.options)
    site.start(emptied, "run", emptied.file)
    return check_goes_on(site, hosts, before)


def run_that_names_no_host(site: Site) -> bool:
    hosts = two(site)[::-1]
    before, emptied = lose_the_disk_of_the_run(site, hosts), hosts[0]
    # The machine's first address is now another than the one by which the study knows it.
    emptied.shell(
        "ip link add spare index 2000 type veth peer name spare2 index 2001; "
        f"mkdir -p /dev/shm/etc; echo 10.99.0.1 {emptied.name} > /dev/shm/etc/hosts; "
        "ip address add 10.99.0.1/24 dev spare; ip link set spare up; "
        "mount --bind /dev/shm/etc/hosts /etc/hosts"
    )
    emptied.boot()
    site.start(emptied, "run", emptied.file)
    return check_goes_on(site, hosts, before)


def server_without_the_invitation(site: Site) -> bool:
    hosts = two(site)
    before, emptied = lose_the_disk_of_the_run(site, hosts), hosts[0]
    emptied.boot()
    emptied.quorra("server", *emptied.options, "--no-wait")
    site.start(emptied, "run", emptied.file)
    return check_goes_on(site, hosts, before)


def boot_that_was_cut_short(site: Site) -> bool:
    hosts = two(site)[::-1]
    before, emptied = lose_the_disk_of_the_run(site, hosts), hosts[0]
    emptied.boot()
    if TRIGGER:  # as if it had been killed before it stored any of the roster
        site.power_off(emptied)
        sh("rm", "-rf", *(emptied.dir / name for name in ("roster", "spare/roster", "nodes")))
        site.power_on(emptied)
        for words in (
            ["run", emptied.file, *emptied.options],
            ["up", emptied.file, *emptied.options],
            ["server", *emptied.options],
            ["boot", *emptied.options],
            ["export", site.home / "maps.nc"],
        ):
            refused = emptied.quorra(*words, check=False, timeout=60)
            assert refused.returncode and "--invitation FILE" in refused.stderr, words
            assert not emptied.pids() and not list(emptied.dir.glob("nodes/*"))
    assert until(lambda: not emptied.boot(check=False).returncode, 30)
    site.start(emptied, "run", emptied.file, *emptied.options)
    return check_goes_on(site, hosts, before)


def all_but_the_folder_of_nodes(site: Site) -> bool:
    """Its `quorra run` had yet to launch, so no stand-in comes, and its boot starts nothing."""
    emptied, other = hosts = two(site)[::-1]
    send_runs(emptied, range(10))
    before = {"committed": 10, "ranks": homes_of_ranks(site, other)}
    emptied.quorra("down")
    run = site.start(emptied, "run", emptied.file)
    assert until(lambda: site.status(emptied).get("stopped") is False, 30)
    os.kill(child_of(run), signal.SIGSTOP)
    assert until(lambda: other.boot(check=False, quiet=True) and other.pids(), 30)
    site.wait(other, lambda s: s["fully_replicated"])
    os.kill(child_of(emptied.init), signal.SIGKILL)
    run.send_signal(signal.SIGCONT)  # nsenter has stopped with its child, which it must reap
    emptied.init.wait()
    emptied.prefix = emptied.network
    lost = [emptied.dir / "roster", emptied.dir / "spare", *emptied.dir.glob("nodes/rank-*")]
    sh("rm", "-rf", *lost)
    site.power_on(emptied)
    emptied.boot()
    site.start(emptied, "run", emptied.file, *emptied.options)
    return check_goes_on(site, hosts, before)


@pytest.mark.parametrize(
    "scenario",
    [
        first_of_three,
        second_of_three,
        second_of_two,
        first_of_two_with_two_boots_and_up,
        run_that_names_no_host,
        server_without_the_invitation,
        boot_that_was_cut_short,
        all_but_the_folder_of_nodes,
    ],
)
def test_the_study_resumes_with_its_own_nodes(scenario: Any, tmp_path: Path) -> None:
    assert apart(scenario, tmp_path, 400)
