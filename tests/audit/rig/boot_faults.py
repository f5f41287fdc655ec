"""Hosts that come back by `quorra boot` or `quorra restore`, with whatever their disks hold."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from audit.rig import damage
from audit.rig.fault import fault
from audit.rig.host import Host
from audit.rig.rig import Rig
from audit.rig.strikes import others
from support.cluster import wait_until


def folders(host: Host) -> list[Path]:
    return [host.dir, *host.data.glob("quorra-*")]


def copy(folder: Path, host: Host) -> Path:
    duplicate = host.home / f"copy-of-{folder.name}"
    subprocess.run(["cp", "-a", "--sparse=always", folder, duplicate], check=True)
    return duplicate


def boot_line(rig: Rig, host: Host) -> tuple[str, ...]:
    invitation = host.home / "boot-invitation"
    invitation.unlink(missing_ok=True)
    others(rig, host)[0].quorra("invite", invitation)
    return "boot", *map(str, host.host_options), "--invitation", str(invitation)


def boot_thrice(rig: Rig, host: Host, line: tuple[str, ...]) -> None:
    """As an eager cron job would. It must add nothing."""
    before = {rank.name for rank in rig.nodes("rank")}
    for _ in range(3):
        host.quorra(*line)
    rig.await_health()
    assert {rank.name for rank in rig.nodes("rank")} == before, "booting changed the ranks"


@fault("host")
def host_boots_on_an_empty_disk(rig: Rig) -> Iterator[None]:
    host = rig.random.choice(rig.hosts)
    line = boot_line(rig, host)
    host.crash()
    for folder in folders(host):
        damage.wipe(folder)
    yield
    boot_thrice(rig, host, line)


@fault("host")
def leaders_host_boots_on_an_old_disk(rig: Rig) -> Iterator[None]:
    """Its directory, ranks and etcd member all go back, and return before they have been missed."""
    host = rig.any("leader").host
    line = boot_line(rig, host)
    with host.frozen():
        copies = {folder: copy(folder, host) for folder in folders(host)}
    for _ in range(3):
        rig.await_health()
    host.crash()
    for folder, old in copies.items():
        damage.restore(folder, old)
    host.quorra(*line)
    yield
    boot_thrice(rig, host, line)


@fault("several")
def all_hosts_boot_and_one_has_forgotten(rig: Rig) -> Iterator[None]:
    """Its disks are old or empty, and it is the first to try. Only cron jobs act."""
    lines = {host: boot_line(rig, host) for host in rig.random.sample(rig.hosts, len(rig.hosts))}
    forgetful = next(iter(lines))
    with forgetful.frozen():
        copies = {folder: copy(folder, forgetful) for folder in folders(forgetful)}
    rig.await_health()
    for host in rig.hosts:
        host.signal_all(signal.SIGSTOP)
    for host in rig.hosts:
        host.crash()
    emptied = rig.random.random() < 0.5
    for folder, old in copies.items():
        damage.restore(folder, old)
        if emptied:
            damage.wipe(folder)

    def all_have_booted() -> bool:
        return not any([host.quorra(*line, check=False).returncode for host, line in lines.items()])

    wait_until(all_have_booted, "every host to boot")
    yield


@fault("change")
def drained_host_boots(rig: Rig) -> Iterator[None]:
    """It was dead when it was drained, so its own disk says that it is still wanted."""
    old = rig.hosts.pop(rig.random.randrange(len(rig.hosts)))
    line = boot_line(rig, old)
    old.crash()
    rig.add_host()
    rig.hosts[0].quorra("drain", old.address)
    old.quorra(*line)
    yield
    assert not rig.nodes("rank", old), "a drained host came back"
    old.crash()


def restore_everywhere(rig: Rig) -> None:
    """A stopped study, from a backup that is made now, and so may lose nothing."""
    for host in *rig.hosts, rig.clients:
        host.quorra("boot")
        assert not host.processes(), "booting restarted a stopped study"
        for folder in folders(host):
            damage.restore(folder, copy(folder, host))
    first, *rest = rig.random.sample(rig.hosts, len(rig.hosts)) + [rig.clients]
    first.quorra("restore", "--host", first.address)

    def restore(host: Host) -> None:
        invitation = shutil.copy(first.dir / "invitation", host.home / "new-invitation")
        host.quorra("restore", "--host", host.address, "--invitation", invitation)

    with ThreadPoolExecutor() as pool:
        list(pool.map(restore, rest))


@fault("several")
def study_restored_from_its_backup(rig: Rig) -> Iterator[None]:
    rig.await_acknowledgment()
    rig.kill_load()
    rig.hosts[0].down()
    restore_everywhere(rig)
    rig.start_load()
    yield
