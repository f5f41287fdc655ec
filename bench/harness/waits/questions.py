"""Questions that are put afterwards to a field that keeps its values."""

import csv
from pathlib import Path

import numpy as np
import xarray

from harness.waits.results import time_export
from harness.waits.stopwatch import Stopwatch
from harness.waits.studies import Shape, new_study, require_equal

_RUNS = 40
_CHOSEN = 20


def time_questions(watch: Stopwatch, home: Path, solver: Path, shape: Shape) -> None:
    if not watch.wants(f"{shape.name}.export_where", f"{shape.name}.export_at"):
        return
    kept = {"fields": {"depth": {"units": "m", "keep_values": True}}, "runs": {"count": _RUNS}}
    with new_study(home, shape, kept) as study:
        study.up()
        for _ in range(_RUNS):
            study.solve(solver)
        sent = np.array(list(study.sent.values()))

        file = study.home / "where.nc"
        if time_export(watch, study, "export_where", file, f"--where=run < {_CHOSEN}"):
            with xarray.open_dataset(file) as maps:
                found = maps.depth_max[:, shape.checked_cells]
                require_equal("the chosen runs' highest values", found, sent[:_CHOSEN].max(axis=0))

        file, points = study.home / "at.csv", study.home / "points.csv"
        rows, columns = np.divmod(np.arange(shape.cells)[shape.checked_cells], shape.columns)
        np.savetxt(points, np.c_[columns, rows] + 0.5, "%g", ",", header="x,y", comments="")
        if time_export(watch, study, "export_at", file, f"--at={points}"):
            with open(file) as table:
                highest = np.array([row["max"] for row in csv.DictReader(table)], "f4")
            require_equal("the points' highest values", highest, sent.max(axis=0).ravel())
