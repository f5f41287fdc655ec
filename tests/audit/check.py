"""Holds a folder of records against each promise. Prints a JSON object, and fails if any broke."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from audit.checker.analyses import rereadings
from audit.checker.history import Conditions, History
from audit.checker.promises import violations
from audit.recorder.events import read_folder


def reached(history: History) -> dict[str, int]:
    """How far the study got into the states that only some loads bring about."""
    statuses = history["status"]
    fields = history.final["accuracy"].values() if history["final"] else ()
    faults = [event["at"] for event in history["fault"]]
    reread = rereadings(history) if history["final"] else []
    return {
        "answers_of_kept_values": sum("kept" in answer for answer in history["answer"]),
        "answers_of_moments": sum("moments" in answer for answer in history["answer"]),
        "moments_reread_after_a_fault": sum(
            any(answers[0]["at"] < at < answers[-1]["asked"] for at in faults) for answers in reread
        ),
        "most_runs_at_once": max((s["runs"]["running"] for s in statuses if s["runs"]), default=0),
        "most_handoff_bytes": max(
            (r["handoff_bytes"] for s in statuses for r in s["ranks"]), default=0
        ),
        "overflowed_series": sum(field.get("overflowed_series", 0) for field in fields),
    }


def report(history: History) -> dict[str, Any]:
    """Also prints the first violations of each promise."""
    found = violations(history)
    for promise, broken in found.items():
        for how in broken[:10]:
            print(f"VIOLATION of {promise}: {how}", file=sys.stderr)
    times = [event["at"] for event in history.acknowledgments]
    return {
        "violations": sum(map(len, found.values())),
        "broken": {promise: len(broken) for promise, broken in found.items()},
        "runs_lost_to_server_faults": len(history.lost),
        "runs_acknowledged": len(times),
        "longest_gap_s": round(max((b - a for a, b in zip(times, times[1:])), default=0), 2),
        "attempts": dict(Counter(event["plan"] for event in history["started"])),
        "answers": len(history["answer"]),
        "pinned_answers": sum(answer["pinned"] is not None for answer in history["answer"]),
        "pins_expired": len(history["expired"]),
        **reached(history),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="searched for *.jsonl, at any depth")
    parser.add_argument("--clock-skew", type=float, default=0.1, help="between machines, in s")
    parser.add_argument("--records-lost", action="store_true", help="some machine's are missing")
    parser.add_argument("--solvers-cut-off", action="store_true", help="faults struck solvers too")
    options = parser.parse_args()
    conditions = Conditions(options.clock_skew, options.records_lost, options.solvers_cut_off)
    result = report(History(read_folder(options.folder), conditions))
    print(json.dumps(result))
    sys.exit(1 if result["violations"] else 0)


if __name__ == "__main__":
    main()
