"""Faults that are aimed at what the ranks store, and probes that show a study has come that far.

The files are read as docs/internals/formats.md describes them.
"""

import contextlib
import fcntl
import os
import random
import struct
from pathlib import Path
from signal import SIGSTOP
from time import sleep
from typing import Callable, Iterator

from audit.lab import edits, machines, people
from audit.lab.faults import pick, reboot
from audit.lab.lab import Lab, sh
from support.cluster import BUILD

_BLOCK = 4096
_FIBMAP = 1


def _contents(lab: Lab, pattern: str) -> Iterator[bytes]:
    for rank in lab.ranks():
        for file in Path(rank["dir"]).glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                yield file.read_bytes()


def _has_snapshot(marks: bytes) -> bool:
    second_frame = 12 + struct.unpack_from("<I", marks, 8)[0]
    return bool(struct.unpack_from("<I", marks, second_frame + 8)[0] >> 31)


def _checkpoints(lab: Lab) -> Iterator[tuple[int, bool]]:
    """Each one's number of sections, and whether the first is in packed tiles."""
    for data in _contents(lab, "*.checkpoint"):
        with contextlib.suppress(struct.error):  # it is being written
            sections, table = struct.unpack_from("<II", data, 24)
            yield sections, struct.unpack_from("<i", data, 56 + table)[0] == -1


def reached(lab: Lab, *states: str) -> None:
    """A study that never comes to these states would show nothing about them."""
    fields = lab.study["fields"].values()
    slabs = sum(1 if "derive" in f else f.get("steps", lab.study["steps"]) for f in fields)
    signs: dict[str, Callable[[], bool]] = {
        "snapshot": lambda: any(map(_has_snapshot, _contents(lab, "marks"))),
        "shared_log": lambda: any(_contents(lab, "shard-all-*.log")),
        "bundles": lambda: any(sections <= slabs / 2 for sections, _ in _checkpoints(lab)),
        "slots": lambda: {packed for _, packed in _checkpoints(lab)} == {False},
        "tiles": lambda: any(packed for _, packed in _checkpoints(lab)),
    }
    for state in states:
        lab.wait(signs[state], f"the ranks' files to have {state}")


def hurried(lab: Lab, runs: str = "100") -> None:
    """So many runs are counted quickly, which takes the estimators past their warm-up."""
    seconds, misbehaving, _ = (lab.home / "pace").read_text().split()
    lab.pace(0)
    lab.goes_on("the runs became short", 180, int(runs))
    lab.pace(seconds, misbehaving)


def decays_while_stopped(lab: Lab, who: str = "any") -> None:
    """Bits flip below one host's file system, so the index that the stop left still fits."""
    host = pick(lab, who)
    folders = [Path(rank["dir"]) for rank in lab.ranks(host)]
    people.stop(lab)
    assert all((folder / "index").exists() for folder in folders), "the stop left no index"
    sh("sync", "-f", host.home)
    places = []
    for file in (file for folder in folders for file in folder.glob("shard-*")):
        with open(file, "rb") as opened:
            place = random.randrange(len(opened.read().rstrip(b"\0")) or 1)
            mapped = fcntl.ioctl(opened, _FIBMAP, struct.pack("I", place // _BLOCK))
        if block := struct.unpack("I", mapped)[0]:
            places.append(block * _BLOCK + place % _BLOCK)
    assert places, "nothing could be damaged"
    host.power_off()
    with open(host.image, "r+b") as image:
        for place in places:
            (byte,) = os.pread(image.fileno(), 1, place)
            os.pwrite(image.fileno(), bytes([byte ^ 1 << random.randrange(8)]), place)
    host.power_on()
    lab.say(f"{len(places)} bits were flipped")
    people.resume(lab)
    lab.read_everything()


def converted_while_late(lab: Lab) -> None:
    """The earlier release dies with shards late. This one begins a host short, and in a storm."""
    first, *others = lab.hosts
    away = others.pop(random.randrange(len(others)))
    first.signal(SIGSTOP, random.choice(lab.ranks(first))["name"])
    lab.goes_on("a rank was paused", runs=1, maps=False)
    edits.kill_everything(lab)
    away.power_off()
    lab.install(BUILD)
    first.quorra("up", lab.file, *first.options, "--no-wait")
    for host in others:
        host.boot(check=False, timeout=20)
    lab.launch()
    sleep(random.uniform(6, 14))
    lab.say(lab.summary())
    reboot(lab, [away])
    machines.storm(lab, 12)
