"""The estimator's real and guaranteed errors, beside classic Robbins-Monro
(docs/reference/accuracy.md)."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterable

import numpy as np
from support.synthetic import BUILD

Row = dict[str, Any]

DEFAULT = "bracketed"
ESTIMATORS = (DEFAULT, "compact", "tuned-classic", "melissa")
FIELDS = ("alpha", "p", "u")
REALISTIC = ("random", "completion")
DATA = Path(__file__).resolve().parents[1] / "tests" / "data" / "dambreak.npz"


def trial(*arguments: object) -> list[Row]:
    """One row for each source, order and estimator, printing the default's as they come."""
    command = [str(part) for part in (BUILD / "bin" / "quorra-accuracy-trial", *arguments)]
    rows = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        for row in map(json.loads, process.stdout):
            rows.append(row)
            if row["estimator"] == DEFAULT:
                figures = "".join(f"{100 * value:13.3f}" for value in errors([row]).values())
                print(f"{row['source']:16}{row['order']:12}{figures}", flush=True)
    if process.returncode != 0:
        sys.exit(f"{command[0]} failed, so nothing was measured.")
    return rows


def solver_trial(data: Path, *arguments: object) -> list[Row]:
    rows = []
    with np.load(data) as arrays, tempfile.TemporaryDirectory() as scratch:
        for field in FIELDS:
            file = Path(scratch) / f"dambreak-{field}"
            np.ascontiguousarray(arrays[field].T, np.float64).tofile(file)
            rows += trial(*arguments, f"--runs={len(arrays[field])}", file)
    return rows


def errors(rows: list[Row]) -> dict[str, float]:
    """Each figure at its worst source, order and percentile."""
    columns = {
        "mean_rank_error": "mean_error",
        "max_rank_error": "max_error",
        "mean_certified_error": "mean_bound",
        "max_certified_error": "max_bound",
    }
    return {name: round(max(max(row[key]) for row in rows), 6) for name, key in columns.items()}


def among(rows: Iterable[Row], estimator: str, orders: Iterable[str]) -> list[Row]:
    return [row for row in rows if row["estimator"] == estimator and row["order"] in orders]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=DATA, help="see tests/data/README.md")
    parser.add_argument("--cells", type=int, default=20_000, help="of each synthetic family")
    parser.add_argument("--runs", type=int, default=4000, help="of each synthetic family")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--rows", type=Path, help="a JSON file for every figure of every trial")
    options = parser.parse_args()

    print(f"{'rank error, in %':28}   worst mean   worst cell   mean bound  worst bound")
    common = (f"--seed={options.seed}", f"--threads={options.threads}")
    rows = solver_trial(options.data, *common)
    rows += trial(*common, f"--cells={options.cells}", f"--runs={options.runs}")
    if options.rows:
        options.rows.write_text(json.dumps(rows))

    broken = sum(row["broken"] for row in rows)
    figures = {
        "correct": broken == 0,
        "broken_intervals": broken,
        **errors(among(rows, DEFAULT, REALISTIC)),
        **{order: errors(among(rows, DEFAULT, [order])) for order in ("sorted", "adversarial")},
        "others": {name: errors(among(rows, name, REALISTIC)) for name in ESTIMATORS[1:]},
        "series": sum(row["cells"] for row in among(rows, DEFAULT, ["random"])),
        "runs": options.runs,
        "data": options.data.name,
    }
    print(json.dumps(figures))
    sys.exit(0 if broken == 0 else 1)


if __name__ == "__main__":
    main()
