"""How long acknowledgments take while one fault after another strikes, at a run a second.

Needs root. With --records it only reports on a study that was played on separate machines, as
bench/machines/README.md tells.
"""

import dataclasses
import json
import os
import shutil
import tempfile
import time
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Iterator

from audit.rig.rig import why_not_isolated
from harness import Attempts, Figures, Workload, note, percentile, run_benchmark
from harness.study import _study_file
from harness.testbed import FAULTS, Testbed
from lockgate import Line, Records, check_history, check_values
from support.cluster import merged, wait_until

_LOCKGATE_SHARE = 8_000_000 * 120 / 48
# Variants of other faults, which would make the study too long.
_ON_REQUEST = "deaf mute leader_down leader_paused leader_cut_off leader_of_etcd_cut_off".split()
_CALM = "calm"
_SHED = ("slow", "shed", "down")
_NOTICED_WITHIN_S = 10
_LONGEST_RECOVERY_S = 300


@dataclass(frozen=True)
class Tail(Workload):
    earlier_runs: int = 400  # which make the logs nearly as long as they get
    seconds: float = 10  # of each run
    calm_s: float = 40
    hold_s: float = 25  # how long a fault lasts
    rest_s: float = 10  # at least, after each repair
    cores_each: int = 3  # of each host; with 0, or too few cores, all are shared
    faults: str = ",".join(name for name in FAULTS if name not in _ON_REQUEST)
    records: str = ""


# ---- Playing ----


def strike(bed: Testbed, name: str, workload: Tail) -> None:
    """The next fault comes only when every copy has been made again, and every rank is well."""
    fault = FAULTS[name]
    rank = fault.victim(bed)
    announce(bed, f"{name} {rank.name}" if rank else name)
    with fault.strike(bed, rank):
        time.sleep(workload.hold_s * fault.lasts)
    time.sleep(workload.rest_s)

    def recovered() -> bool:
        time.sleep(1)
        return bed.healthy()

    wait_until(recovered, f"recovery: {name}", _LONGEST_RECOVERY_S)


def announce(bed: Testbed, fault: str) -> None:
    note(f"{time.strftime('%T')} {fault}")
    with (bed.records / "faults-testbed.jsonl").open("a") as file:
        print(json.dumps({"time": time.time(), "fault": fault}), file=file)


def play(workload: Tail, home: Path) -> None:
    roomy = (workload.ranks + 2) * workload.cores_each <= len(os.sched_getaffinity(0))
    share = workload.values_per_run / workload.ranks / _LOCKGATE_SHARE
    study = merged(_study_file(workload), {"server": {"coordinators": 1}})
    solvers = {
        name: vars(workload)[name] for name in ("earlier_runs", "partition", "family", "seed")
    }
    solvers["ranks"] = workload.solver_ranks
    with Testbed(home, study, workload.cores_each * roomy, share) as bed:
        note(f"{time.strftime('%T')} {workload.earlier_runs} earlier runs, in {home}")
        assert bed.client("open_loop.py", "fill", **solvers).wait() == 0
        solving = bed.client("open_loop.py", "solve", seconds=workload.seconds, **solvers)
        viewers = [bed.client("open_loop.py", "probe"), bed.client("machine.py", "watch")]
        announce(bed, _CALM)
        time.sleep(workload.seconds + workload.calm_s)
        for name in filter(None, workload.faults.split(",")):
            strike(bed, name, workload)
        for client in (solving, *viewers):
            client.terminate()
            client.wait(_LONGEST_RECOVERY_S)
        assert bed.client("machine.py", "finish", pairs=workload.checked_pairs).wait() == 0


# ---- The figures ----


@dataclass(frozen=True)
class Spell:
    """From one fault until the next, so that the time after its repair counts too."""

    fault: str
    victim: str
    start: float
    end: float

    def has(self, moment: float) -> bool:
        return self.start <= moment < self.end


def spells_of(faults: list[Line]) -> list[Spell]:
    ends = [fault["time"] for fault in faults[1:]] + [inf]
    words = [fault["fault"].partition(" ") for fault in faults]
    return [Spell(w[0], w[2], fault["time"], end) for w, fault, end in zip(words, faults, ends)]


def read_outages(maps: list[Line]) -> Iterator[tuple[float, float]]:
    """For each request, its time and the wait until it, or any later one, brought a whole map."""
    shown = inf
    for request in sorted(maps, key=lambda line: -line["asked"]):
        shown = min(shown, inf if "error" in request else request["heard"])
        yield request["asked"], shown - request["asked"]


def shortages(health: list[Line], spells: list[Spell]) -> Iterator[tuple[float, float]]:
    """When some shard began to lack a copy, and how long it was until none did. A shortage that is
    noticed soon after a fault is taken to have begun with it."""
    whole_at, short = health[0]["asked"], False
    for status in health:
        if status["fully_replicated"]:
            if short:
                struck = (s.start for s in spells if 0 < whole_at - s.start < _NOTICED_WITHIN_S)
                began = min(struck, default=whole_at)
                yield status["asked"], status["heard"] - began
            whole_at = status["asked"]
        short = not status["fully_replicated"]
    if short:
        yield health[-1]["asked"], inf


def changes(health: list[Line]) -> Iterator[tuple[float, str, Line, Line]]:
    """The time, a rank's name, and what the last status and this one said of it."""
    last: dict[str, Line] = {}
    for status in health:
        for name, rank in status["ranks"].items() if status["serving"] else ():
            yield status["heard"], name, last.get(name, rank), rank
            last[name] = rank


def values_kept(health: list[Line]) -> Iterator[tuple[float, int]]:
    """A rank's counter begins again when it restarts, and reads 0 while it is not heard."""
    last: dict[str, int] = {}
    for moment, name, before, now in changes(health):
        if kept := now["values_kept"]:
            earlier = last.get(name, before["values_kept"])
            yield moment, kept - earlier if kept >= earlier else kept
            last[name] = kept


def spell_figures(spell: Spell, spells: list[Spell], records: Records, paced: Attempts) -> Figures:
    health = sorted(records.answered("health"), key=lambda status: status["asked"])
    ended = paced.ending(spell.start, spell.end)

    def during(events: Iterator[tuple[float, float]]) -> list[float]:
        return [value for moment, value in events if spell.has(moment)]

    shed = {
        name
        for moment, name, before, now in changes(health)
        if spell.has(moment) and now["state"] in _SHED and before["state"] not in _SHED
    }
    last = [status for status in health if status["serving"] and status["heard"] < spell.end][-1]
    return {
        "fault": spell.fault,
        "runs": len(ended.counted),
        "ack_p50_s": percentile(ended.ack_times(), 50),
        "longest_wait_s": percentile(ended.ack_times(), 100),
        "read_outage_s": max(during(read_outages(records.lines("maps"))), default=inf),
        "short_of_copies_s": max(during(shortages(health, spells)), default=0.0),
        "runs_handed_off": sum(during(values_kept(health))) / records.workload.values_per_run,
        "healthy_ranks_shed": len(shed - {spell.victim}),
        "primaries": [rank["primaries"] for rank in last["ranks"].values()],
    }


def report(folder: Path) -> Figures:
    records = Records(folder)
    attempts, workload, earlier_runs = (
        records.attempts,
        records.workload,
        records.options["earlier_runs"],
    )
    paced = Attempts([attempt for attempt in attempts.all if attempt["run"] >= earlier_runs])
    earlier = Attempts([attempt for attempt in attempts.all if attempt["run"] < earlier_runs])
    spells = spells_of(records.faults)
    each = [spell_figures(spell, spells, records, paced) for spell in spells]
    calm = next(spell for spell in each if spell["fault"] == _CALM)
    of_leader = [spell for spell in each if spell["fault"].startswith("leader")]
    of_ranks = [spell for spell in each if spell is not calm and spell not in of_leader]

    violations: list[str] = []
    checked = check_values(records, violations)
    # The study stopped short of its plan, but every run that was begun must count.
    records.workload = dataclasses.replace(workload, runs=1 + max(a["run"] for a in attempts.all))
    checked |= check_history(records, violations)
    for violation in violations[:20]:
        note(violation)

    def longest(figure: str, among: list[Figures]) -> float:
        return max((spell[figure] for spell in among), default=0.0)

    for spell in each:
        note(" ".join(f"{k}={v:.3g}" if type(v) is float else f"{k}={v}" for k, v in spell.items()))
    return {
        "correct": not violations,
        "faults": each,
        **checked,
        "share_of_lockgate_rank": workload.values_per_run / workload.ranks / _LOCKGATE_SHARE,
        "earlier_ack_p99_s": percentile(earlier.ack_times(), 99),
        **paced.figures(),
        "admission_max_s": max(attempt["attach"]["seconds"] for attempt in paced.all),
        "rank_fault_longest_wait_s": longest("longest_wait_s", of_ranks),
        "leader_fault_longest_wait_s": longest("longest_wait_s", of_leader),
        "longest_read_outage_s": longest("read_outage_s", each),
        "longest_short_of_copies_s": longest("short_of_copies_s", each),
        "handed_off_share": calm["runs_handed_off"] / calm["runs"],
        "handed_off_share_overall": sum(s["runs_handed_off"] for s in each) / len(paced.counted),
        "runs_lost": attempts.figures()["runs_lost"],
        "healthy_ranks_shed": sum(spell["healthy_ranks_shed"] for spell in each),
        "violations": len(violations),
    }


def measure(workload: Tail) -> Figures:
    if workload.records:
        return report(Path(workload.records))
    if obstacle := why_not_isolated():
        raise SystemExit(f"The hosts cannot be imitated here: {obstacle}")
    home = Path(tempfile.mkdtemp(prefix="tail-", dir=workload.scratch)).resolve()
    try:
        play(workload, home)
        return report(home / "records")
    finally:
        for data in home.glob("*/data"):
            shutil.rmtree(data, ignore_errors=True)
        note(f"The logs and records are in {home}") if workload.keep else shutil.rmtree(home)


if __name__ == "__main__":
    run_benchmark(
        measure,
        Tail(runs=4000, cells=448_000, steps=120, ranks=8, solver_ranks=8, partition="scattered"),
    )
