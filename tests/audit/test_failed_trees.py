"""The trees of failed attempts, on a disk that has few inodes, as under a quota."""

import json
import re
import shlex
from typing import Any

from support.cluster import TIMEOUT_S, wait_until
from support.studies import solver

FULL = "No space left on device"


def start_on_a_small_disk(site: Any, node: Any, before_failing: str = "true") -> Any:
    """Each run fails once, and its script lies beside folders that it does not use."""
    node.shell(f"mount -t tmpfs -o size=200M,nr_inodes=3000,mode=755 none {site.local}")
    site.dir = site.local / "D"
    for n in range(400):
        (site.home / f"unrelated/{n}").mkdir(parents=True)
        (site.home / f"unrelated/{n}/note.txt").write_text("x")
    script = site.home / "solve.sh"
    script.write_text(
        f'#!/bin/sh\n[ "$QUORRA_ATTEMPT" = 1 ] && {before_failing} && exit 3\n'
        f"exec {shlex.join(solver())}\n"
    )
    script.chmod(0o755)
    runs = {"count": 8, "concurrency": 1, "stop_early": False, "remove_work_dirs": True}
    site.revise(runs=runs | {"command": [str(script)]})
    return node.start(
        "quorra", "run", site.file, "--dir", site.dir, "--data-dir", site.root / "data"
    )


def launchers_log(site: Any, node: Any) -> str:
    return str(node.call("cat", site.dir / "logs/launcher.log").stdout)


def test_the_launcher_outlasts_a_full_disk(site: Any) -> None:
    (node,) = site.add("n01")
    # A failed attempt takes every inode, so the disk stays too full for another tree.
    running = start_on_a_small_disk(site, node, "{ touch $(seq 3000) 2>/dev/null; true; }")
    wait_until(lambda: launchers_log(site, node).count(FULL) >= 2, "a second refusal")
    node.shell(f"mount -o remount,nr_inodes=100000 {site.local}")
    assert running.wait(TIMEOUT_S) == 0
    assert launchers_log(site, node).count("launcher starts") == 1


def test_folders_that_no_run_uses_do_not_fill_the_disk(site: Any) -> None:
    (node,) = site.add("n01")
    running = start_on_a_small_disk(site, node)
    wait_until(lambda: running.poll() == 0 or FULL in launchers_log(site, node), "an outcome")
    assert FULL not in launchers_log(site, node)


def test_the_status_tells_of_refused_attempts_and_they_leave_no_trees(site: Any) -> None:
    (node,) = site.add("n01")
    node.shell(f"mount -t tmpfs -o size=200M,mode=755 none {site.local}")
    site.dir = site.local / "D"
    (site.home / "terrain").write_bytes(b"x" * 5_000_000)
    fill = f"rm terrain; cat /dev/zero > {site.local}/filler; exit 3"
    line = f'[ "$QUORRA_ATTEMPT" = 1 ] && {{ {fill}; }}; exec {shlex.join(solver())}'
    runs = {"count": 1, "stop_early": False, "remove_work_dirs": True, "links": ["terrain"]}
    site.revise(runs=runs | {"command": ["sh", "-c", line]})
    running = node.start(
        "quorra", "run", site.file, "--dir", site.dir, "--data-dir", site.root / "data"
    )

    def waiting_for() -> str:
        status = node.call("quorra", "status", "--json", "--dir", site.dir).stdout
        return str(json.loads(status or "{}").get("waiting_for"))

    wait_until(lambda: FULL in launchers_log(site, node), "a refusal")
    wait_until(lambda: re.search(f"able to start a run: .*{FULL}", waiting_for()), "the status")
    node.shell(f"rm {site.local}/filler")
    assert running.wait(TIMEOUT_S) == 0
    assert node.call("find", site.dir, "-name", "terrain", "-type", "f").stdout == ""
