"""The estimator's real and guaranteed errors, beside classic Robbins-Monro; or, with --error, how
a stated error is kept and what it costs (docs/reference/accuracy.md)."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterable

import numpy as np
from support.synthetic import BUILD, Array

Row = dict[str, Any]

DEFAULT = "bracketed"
STATED = "stated"
ESTIMATORS = (DEFAULT, "compact", "tuned-classic", "melissa")
FIELDS = ("alpha", "p", "u")
REALISTIC = ("random", "completion")
COSTS = ("bytes_per_series", "peak_bytes_per_series", "log_bytes_per_value")
SMALLER_STUDIES = (200, 1000)
RESHUFFLED_SERIES = 4096
DATA = Path(__file__).resolve().parents[1] / "tests" / "data" / "dambreak.npz"


def trial(program: str, *arguments: object) -> list[Row]:
    """One row for each source, order and estimator, printing the chief one's as they come."""
    command = [str(part) for part in (BUILD / "bin" / program, *arguments)]
    rows = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        for row in map(json.loads, process.stdout):
            rows.append(row)
            if row["estimator"] in (DEFAULT, STATED):
                figures = "".join(f"{100 * value:13.3f}" for value in errors([row]).values())
                costs = "".join(f"{row[key]:9.2f}" for key in COSTS if key in row)
                print(f"{row['source']:16}{row['order']:19}{figures}{costs}", flush=True)
    if process.returncode != 0:
        sys.exit(f"{command[0]} failed, so nothing was measured.")
    return rows


def solver_trial(program: str, fields: dict[str, Array], *arguments: object) -> list[Row]:
    """Each field is [run, series]."""
    rows = []
    with tempfile.TemporaryDirectory() as scratch:
        for field, values in fields.items():
            file = Path(scratch) / f"dambreak-{field}"
            np.ascontiguousarray(values.T, np.float64).tofile(file)
            rows += trial(program, *arguments, f"--runs={len(values)}", file)
    return rows


def reshuffled(values: Array, runs: int, random: np.random.Generator) -> Array:
    """Many series from few: each is drawn from one of them, in an order of its own."""
    copies = np.tile(values, -(-RESHUFFLED_SERIES // values.shape[1]))
    return random.permuted(copies, axis=0)[:runs]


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


def compare_estimators(
    options: argparse.Namespace, fields: dict[str, Array]
) -> tuple[list[Row], Row]:
    program, common = "quorra-accuracy-trial", common_arguments(options)
    rows = solver_trial(program, fields, *common)
    rows += trial(program, *common, f"--runs={options.runs}")
    return rows, {
        **errors(among(rows, DEFAULT, REALISTIC)),
        **{order: errors(among(rows, DEFAULT, [order])) for order in ("sorted", "adversarial")},
        "others": {name: errors(among(rows, name, REALISTIC)) for name in ESTIMATORS[1:]},
        "series": sum(row["cells"] for row in among(rows, DEFAULT, ["random"])),
    }


def try_stated_error(
    options: argparse.Namespace, fields: dict[str, Array]
) -> tuple[list[Row], Row]:
    program = "quorra-stated-error-trial"
    failed = (f"--failed={percent}" for percent in options.failed)
    common = (*common_arguments(options), f"--error={options.error}", *failed)
    random = np.random.default_rng(options.seed)
    rows = []
    for runs in sorted({options.runs, *(n for n in SMALLER_STUDIES if n < options.runs)}):
        print(f"{runs} runs; then bytes a series at the end and at most, and log bytes a value")
        drawn = {name: reshuffled(values, runs, random) for name, values in fields.items()}
        rows += solver_trial(program, drawn, *common)
        rows += trial(program, *common, f"--runs={runs}")

    def figures(runs: int, orders: Iterable[str]) -> Row:
        chosen = [row for row in among(rows, STATED, orders) if row["runs"] == runs]
        intervals = 2 * sum(row["cells"] for row in chosen)
        return {
            **errors(chosen),
            "vacuous_tail_share": round(sum(r["vacuous_tails"] for r in chosen) / intervals, 6),
            "wide_shoulder_share": round(sum(r["wide_shoulders"] for r in chosen) / intervals, 6),
            **{key: round(max(r[key] for r in chosen), 4) for key in (*COSTS, "overflowed_share")},
        }

    other_orders = dict.fromkeys(row["order"] for row in rows if row["order"] not in REALISTIC)
    return rows, {
        "error": options.error,
        "cells_outside_stated_error": sum(row["outside"] for row in rows),
        **figures(options.runs, REALISTIC),
        **{order: figures(options.runs, [order]) for order in other_orders},
        "smaller": {n: figures(n, REALISTIC) for n in SMALLER_STUDIES if n < options.runs},
        "series": sum(row["cells"] for row in rows),
    }


def common_arguments(options: argparse.Namespace) -> list[str]:
    return [f"--{name}={getattr(options, name)}" for name in ("seed", "threads", "cells")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--error", type=float, help="try this stated error, in percentile points")
    parser.add_argument(
        "--failed",
        type=float,
        nargs="*",
        default=[1, 10, 35],
        help="with --error: percentages of the runs that fail, for good or until they are retried",
    )
    parser.add_argument("--data", type=Path, default=DATA, help="see tests/data/README.md")
    parser.add_argument("--cells", type=int, default=20_000, help="of each synthetic family")
    parser.add_argument("--runs", type=int, default=4000, help="of each synthetic family")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--rows", type=Path, help="a JSON file for every figure of every trial")
    options = parser.parse_args()
    with np.load(options.data) as arrays:
        fields = {field: arrays[field] for field in FIELDS}

    print(f"{'rank error, in %':35}   worst mean   worst cell   mean bound  worst bound")
    measure = compare_estimators if options.error is None else try_stated_error
    rows, figures = measure(options, fields)
    if options.rows:
        options.rows.write_text(json.dumps(rows))

    broken = sum(row["broken"] for row in rows)
    correct = broken == 0 and not figures.get("cells_outside_stated_error")
    scope = {"runs": options.runs, "data": options.data.name}
    print(json.dumps({"correct": correct, "broken_intervals": broken, **figures, **scope}))
    sys.exit(0 if correct else 1)


if __name__ == "__main__":
    main()
