"""The samples that a Study has been given, and the table in which its servers get them."""

from __future__ import annotations

import collections
import csv
import io
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Collection, Mapping, Sequence

import numpy as np

from quorra.errors import BadInput

Row = list[Any]


def _plain(value: Any, name: str, row: int) -> int | float | str:
    value = value.item() if isinstance(value, np.generic) else value
    if isinstance(value, (int, str)) or (isinstance(value, float) and math.isfinite(value)):
        return value
    raise BadInput(
        f'"{name}" is {value!r} in sample {row}, so no run was started.\n'
        "  Each input must be a finite number or a text."
    )


def _all_differ(rows: list[Row]) -> bool:
    return len(set(map(tuple, rows))) == len(rows)


@dataclass(frozen=True)
class Samples:
    """One row of inputs for each run. `by_name` says how the function takes them."""

    names: list[str]
    rows: list[Row]
    by_name: bool

    @staticmethod
    def of(given: Any, names: Sequence[str] | None) -> Samples:
        if hasattr(given, "columns"):  # a DataFrame, whose columns each keep their own type
            given = {name: given[name] for name in given.columns}
        elif getattr(getattr(given, "dtype", None), "names", None):
            given = {name: given[name] for name in given.dtype.names}
        elif not isinstance(given, (Mapping, np.ndarray)):
            given = list(given)
            if given and isinstance(given[0], Mapping):
                if any(row.keys() != given[0].keys() for row in given):
                    raise BadInput("the samples do not all have the same names.")
                given = {name: [row[name] for row in given] for name in given[0]}
        if by_name := isinstance(given, Mapping):
            if names is not None:
                raise BadInput("these samples have names of their own, so leave out names=.")
            names, columns = list(map(str, given)), [list(column) for column in given.values()]
            if len(set(map(len, columns))) > 1:
                raise BadInput(f"the columns of the samples have {[*map(len, columns)]} values.")
            rows = list(zip(*columns))
        else:
            table = np.asarray(given)
            if table.ndim != 2 or table.dtype.kind not in "iuf":
                raise BadInput(
                    f"the samples are an array of {table.dtype} with the shape {table.shape}.\n"
                    "  Give a row of numbers for each run, or a dictionary of columns."
                )
            names = [f"x{i}" for i in range(table.shape[1])] if names is None else list(names)
            if len(names) != table.shape[1]:
                raise BadInput(
                    f"each sample has {table.shape[1]} numbers, but there are {len(names)} names."
                )
            rows = table.tolist()
        if not rows or not names:
            raise BadInput("there are no samples, so no run was started.")
        plain = [[_plain(v, n, i) for v, n in zip(row, names)] for i, row in enumerate(rows)]
        return Samples(names, plain, by_name)

    def arguments(
        self, index: int, but: Collection[str] = ()
    ) -> tuple[tuple[Any, ...], dict[str, Any]]:
        row = self.rows[index]
        named = {name: value for name, value in zip(self.names, row) if name not in but}
        return ((), named) if self.by_name else ((np.array(row),), {})


@dataclass
class Table:
    """Every run's inputs, by its id. `batches` has the first run and the length of each call."""

    names: list[str] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    batches: list[list[int]] = field(default_factory=list)

    @staticmethod
    def read(file: Path) -> Table:
        return Table(**json.loads(file.read_text())) if file.exists() else Table()

    def runs_of(self, samples: Samples, weights: Collection[str] = ()) -> list[int]:
        """The samples' run ids. Those that the table has keep theirs, and the rest are added.

        A batch that repeats a row has discrete inputs, which also meet other batches' by chance.
        So it is matched only as a whole, at the start of the samples. A sample that differs from
        a row only in the columns `weights` is that row's run, which takes those.
        """
        self.names = self.names or samples.names
        if sorted(samples.names) != sorted(self.names):
            raise BadInput(
                f"the study's inputs are {self.names}, but these samples have {samples.names}.\n"
                "  No run was started. Give the same inputs, or begin a study in a new directory."
            )
        order = [samples.names.index(name) for name in self.names]
        rows = [[row[column] for column in order] for row in samples.rows]
        inputs = [column for column, name in enumerate(self.names) if name not in weights]

        def without_weights(some: list[Row]) -> list[tuple[Any, ...]]:
            return [tuple(row[column] for column in inputs) for row in some]

        ours, theirs = without_weights(self.rows), without_weights(rows)
        runs: list[int] = []
        for first, count in self.batches if inputs else ():
            if theirs[len(runs) : len(runs) + count] == ours[first : first + count]:
                runs += range(first, first + count)
        matched, given = set(runs), set(map(tuple, rows[len(runs) :]))
        known = self._runs_by_row() if _all_differ(rows) else {}
        known = {row: run for row, run in known.items() if run not in matched}
        spare: dict[Any, list[int]] = collections.defaultdict(list)  # which no sample has whole
        for whole, run in known.items() if inputs else ():
            spare[ours[run]] += [run] * (whole not in given)
        first_new = len(self.rows)
        for row, key in [*zip(rows, theirs)][len(runs) :]:
            run = known.get(tuple(row), len(self.rows))
            runs.append(spare[key].pop() if run == len(self.rows) and spare[key] else run)
            if runs[-1] == len(self.rows):
                self.rows.append(row)
        for run, row in zip(runs, rows):
            if self.rows[run] != row:
                self.rows[run] = row
        if len(self.rows) > first_new:
            self.batches.append([first_new, len(self.rows) - first_new])
        return runs

    def _runs_by_row(self) -> dict[tuple[Any, ...], int]:
        """The first run with each row, among the batches that repeat none."""
        return {
            tuple(self.rows[run]): run
            for first, count in reversed(self.batches)
            if _all_differ(self.rows[first : first + count])
            for run in range(first, first + count)
        }

    def text_columns(self) -> list[str]:
        columns = zip(self.names, zip(*self.rows))
        return [name for name, values in columns if not {*map(type, values)} <= {int, float}]

    def as_csv(self) -> str:
        text = io.StringIO()
        csv.writer(text, lineterminator="\n").writerows([self.names, *self.rows])
        return text.getvalue()

    def as_json(self) -> str:
        return json.dumps(vars(self))
