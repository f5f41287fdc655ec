"""What is done to a running host's own directory, under load."""

import shutil
import subprocess
import sys
import tempfile
from typing import Iterator

from audit.rig.fault import fault
from audit.rig.rig import Rig
from support.cluster import QUORRA, TIMEOUT_S, Cluster, wait_until


@fault("host")
def locks_cleaned_and_host_booted(rig: Rig) -> Iterator[None]:
    host = rig.any("leader").host
    ranks = rig.nodes("rank", host)
    before = [host.processes(rank.name) for rank in ranks]
    shutil.rmtree(host.dir / "locks")
    host.boot()
    yield
    assert [host.processes(rank.name) for rank in ranks] == before


@fault("host")
def directory_moved_and_host_booted(rig: Rig) -> Iterator[None]:
    """It is then moved back in the same way."""
    host = rig.any("leader").host
    usual, moved = host.dir, host.home / "moved"
    host.dir = usual.rename(moved)
    host.boot()
    yield
    wait_until(lambda: all(host.processes(rank.name) for rank in rig.nodes("rank", host)), "ranks")
    host.dir = moved.rename(usual)
    host.boot()


@fault("host")
def host_returns_on_an_old_directory(rig: Rig) -> Iterator[None]:
    host = rig.any("leader").host
    earlier = host.home / "earlier"
    subprocess.run(["cp", "-a", host.dir, earlier])  # files may vanish
    rig.await_acknowledgment()
    host.crash()
    shutil.rmtree(host.dir)
    earlier.rename(host.dir)
    yield
    host.quorra("boot")


@fault("host")
def founder_returns_with_nothing(rig: Rig) -> Iterator[None]:
    host, invitation = rig.hosts[0], rig.home / "invitation"
    host.quorra("invite", invitation)
    host.crash()
    for folder in host.dir, *host.data.glob("quorra-*"):
        shutil.rmtree(folder)
    yield
    host.quorra("boot", "--host", host.address, "--invitation", invitation)


@fault("host")
def every_command_given_in_a_copy(rig: Rig) -> Iterator[None]:
    """That is also how the directory looks through a second mount."""
    host = rig.any("leader").host
    with Cluster(host.home / "copy") as copy:
        subprocess.run(["cp", "-a", host.dir, copy.dir])
        for command in "export", "view", "restore", "boot", "server", "pause", "down":
            assert copy.quorra(command, check=False).returncode == 2
    shutil.rmtree(copy.home)
    yield


@fault("host", needs_root=True)
def read_through_a_second_mount(rig: Rig) -> Iterator[None]:
    """One that hides the locks, as sshfs does. Reading may be refused, but must do no harm."""
    host = rig.any("leader").host
    before = host.secret, sorted(host.processes())
    with tempfile.TemporaryDirectory() as mount:
        quorra = f"{QUORRA} export --if-stale --dir {mount}; {QUORRA} view --dir {mount}"
        python = f"{sys.executable} -c 'import quorra; quorra.open(\"{mount}\").depth.load()'"
        script = f"bindfs {host.dir} {mount} || exit; {quorra}; {python}; umount {mount}"
        command = [*host.prefix, "unshare", "--mount", "sh", "-c", script]
        result = subprocess.run(
            command, env=host.environment, capture_output=True, timeout=TIMEOUT_S
        )
        assert not result.returncode, result.stderr
    yield
    assert (host.secret, sorted(host.processes())) == before
