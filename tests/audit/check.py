"""Holds a folder of records against each promise. Prints a JSON object, and fails if any broke."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from audit.checker.history import Conditions, History
from audit.checker.promises import violations
from audit.recorder.events import read_folder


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
