"""Usage: PYTHONPATH=tests:build/python /usr/bin/python3 tests/stored/freeze.py FOLDER

Stores each study of studies.py with this build, half done, as FOLDER/CASE.tar.xz. Each archive also
has the maps that were last served. The secrets in them guard nothing.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from stored.studies import CASES, HOSTS, STORED_RUNS, Case, hosts_of, values
from support.cluster import Cluster
from support.given_values import send_runs


def start_apart(hosts: list[Cluster]) -> None:
    first, *others = hosts
    invitation = first.home.parent / "invitation"
    first.up("--host", HOSTS[0], "--base-port", 24886, "--ranks", 1, "--no-wait")
    first.quorra("invite", invitation)
    for host, address in zip(others, HOSTS[1:]):
        place = "--host", address, "--base-port", 24886
        host.quorra("server", "--invitation", invitation, *place, "--no-wait")


def if_stored(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Leaves out the messages for people, and the megabyte of noise that holds a rank's room."""
    return None if Path(member.name).name in ("logs", "room") else member


def freeze(case: Case, archive: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="stored-") as folder:
        home = Path(folder)
        with hosts_of(case, home) as hosts:
            first = hosts[0]
            first.revise(case.earlier or {})
            start_apart(hosts) if case.apart else first.up()
            first.wait_until_healthy()
            send_runs(first, values(), range(STORED_RUNS))
            if case.earlier:
                first.revise(case.study)
                first.up().wait_until_healthy()
            first.quorra("export", home / "served.nc")
            first.kill_everything() if case.killed else first.down()
            with tarfile.open(archive, "w:xz") as packed:
                packed.add(home, ".", filter=if_stored)


if __name__ == "__main__":
    target = Path(sys.argv[1])
    target.mkdir(exist_ok=True)
    for name, each in CASES.items():
        if not (archive := target / f"{name}.tar.xz").exists():  # none is ever made again
            freeze(each, archive)
