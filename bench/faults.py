"""A paced study under mixed faults, held against every promise by tests/audit."""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterator

from audit.check import report
from audit.checker.history import History
from audit.recorder.events import read_folder
from audit.rig.fault import Fault
from audit.rig.faults import FAULTS
from audit.rig.layouts import LAYOUTS
from audit.rig.rig import why_not_isolated
from harness import note, percentile
from support.cluster import BUILD
from support.users import can_become_ordinary, ordinary_user

LEAST_FAULTS = 30
SUSPECT_S = 20  # a slower failover breaks no promise, but its logs are worth reading


def mixed_faults(options: argparse.Namespace, names: list[str]) -> Iterator[Fault]:
    """Every kind in a random order: `once`, or again and again until the time is up."""
    obstacle = why_not_isolated()
    if obstacle:
        note(f"Leaving out partitions, full disks and power cuts: {obstacle}")
    kinds = [
        fault for fault in map(FAULTS.__getitem__, names) if not (obstacle and fault.needs_root)
    ]
    chance, deadline = random.Random(options.seed), time.monotonic() + options.seconds
    if options.once or options.layout == "people":
        yield from chance.sample(kinds, len(kinds))
        return
    order = [fault for _ in range(100) for fault in chance.sample(kinds, len(kinds))]
    for count, fault in enumerate(order):
        if count >= LEAST_FAULTS and time.monotonic() > deadline:
            return
        yield fault


def failover_figures(history: History) -> dict[str, Any]:
    """From each fault to the acknowledgment of a run that called finish after it."""
    by_kind, by_scope = defaultdict(list), defaultdict(list)
    for event in history["fault"]:
        if acknowledged := history.first_acknowledgment_begun_after(event["at"]):
            seconds = round(acknowledged - event["at"], 2)
            by_kind[event["fault"]].append(seconds)
            by_scope[event["scope"]].append(seconds)
    return {
        "faults": len(history["fault"]),
        "failover_p99_s": percentile(by_scope["node"], 99) if by_scope["node"] else None,
        "host_failover_p99_s": percentile(by_scope["host"], 99) if by_scope["host"] else None,
        "failover_s": dict(sorted(by_kind.items())),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="default: fresh")
    parser.add_argument("--seconds", type=float, default=540, help="when to stop striking")
    parser.add_argument("--once", action="store_true", help="each kind, however long it takes")
    parser.add_argument(
        "--only", nargs="+", choices=FAULTS, metavar="FAULT", help="these, in order"
    )
    parser.add_argument("--without", nargs="+", choices=FAULTS, metavar="FAULT", default=[])
    parser.add_argument("--layout", choices=LAYOUTS, default="six", help="of ranks on hosts")
    parser.add_argument("--rate", type=float, default=8, help="runs started each second")
    parser.add_argument("--cells", type=int, default=16001, help="enough for sparse parts")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--staging-mb", type=int, help="a little, to overload the ranks")
    parser.add_argument("--scratch", type=Path, default=BUILD, help="where the study goes")
    parser.add_argument("--keep", action="store_true", help="its files, even if all is well")
    return parser.parse_args()


def play(options: argparse.Namespace, home: Path) -> None:
    staging = {"staging_memory": f"{options.staging_mb} MB"} if options.staging_mb else {}
    study = {"cells": options.cells, "server": {"replicas": options.replicas, **staging}}
    chosen = [FAULTS[name] for name in options.only or ()]
    layout = LAYOUTS[options.layout]
    names = [name for name in layout.faults if name not in options.without]
    began = time.monotonic()
    rig = layout.rig(home, options.seed, study, options.rate)
    with rig.playing():
        for fault in chosen or mixed_faults(options, names):
            if rig.has_stopped():
                note("The study has met its tolerance, and stopped")
                break
            note(f"{time.monotonic() - began:4.0f} s: {fault.name}")
            fault.play(rig)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that disks are unmounted
    home = Path(tempfile.mkdtemp(prefix="faults-", dir=options.scratch)).resolve()
    note(f"Seed {options.seed}, in {home}")
    began = time.monotonic()
    if LAYOUTS[options.layout].ordinary and can_become_ordinary():
        with ordinary_user(home):
            play(options, home)
    else:
        play(options, home)
    history = History(read_folder(home / "records"))
    figures = {"seed": options.seed, **report(history), **failover_figures(history)}
    slowest = max((each for kind in figures["failover_s"].values() for each in kind), default=0)
    if figures["violations"] or slowest > SUSPECT_S or options.keep:
        note(f"The study, its logs and the record are kept in {home}")
    else:
        shutil.rmtree(home)
    print(json.dumps(figures | {"wall_s": round(time.monotonic() - began)}))
    sys.exit(1 if figures["violations"] else 0)


if __name__ == "__main__":
    main()
