"""A sweep proves nothing about what its seeds never get into. So each situation that the census
knows, and each fault on top of late shards, must really arise."""

import re
import subprocess
from collections import Counter
from pathlib import Path

PROGRAM = Path(__file__).resolve().parents[2] / "build" / "bin" / "quorra-sim"
MOST_SEEDS = 20_000  # the rarest situation takes some hundreds
SEEDS_AT_ONCE = 100

FAULTS = [
    "kill a rank, on a keeper",
    "destroy a machine, on a keeper",
    "drain a rank, on a keeper",
    "restore an old disk, on a keeper",
    "flip bits, on a keeper",
    "fail reads, on a keeper",
    "harm all the disks of a host, after a drain",
    "harm all the disks of a host, in a study that has been on one",
    "raise replicas",
    "lower replicas, with a disk harmed",
    "harm a disk that only a raise of replicas allows",
    "cut all power, with handoffs outstanding",
    "stop and resume, with handoffs outstanding",
    "begin an export, with handoffs outstanding",
    "misread every copy, with handoffs outstanding",
    "cut one way, with handoffs outstanding",
    "cut a rank from the servers, with handoffs outstanding",
]


def test_the_seeds_get_into_every_situation() -> None:
    tally: Counter[str] = Counter()
    for seed in range(1, MOST_SEEDS, SEEDS_AT_ONCE):
        command = f"{PROGRAM} --seed {seed} --count {SEEDS_AT_ONCE} --tally"
        report = subprocess.run(command.split(), capture_output=True, text=True, check=True).stdout
        tally.update({name: int(n) for n, name in re.findall(r"^ +(\d+) (.*)", report, re.M)})
        situations = [name for name in tally if name.startswith("(studies")]
        assert situations
        missing = [name for name in situations + FAULTS if tally[name] == 0]
        if not missing:
            return
    assert not missing
