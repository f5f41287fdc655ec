"""`quorra feed --preview`: all the feed's reading and checking, and a report in place of a run."""

from __future__ import annotations

import contextlib
import dataclasses
import datetime
import os
from typing import Any, Iterator

import numpy as np

from quorra._arrays import Cells, holds
from quorra.errors import BadInput
from quorra.feed.output import Output, Step, Wanted
from quorra.feed.sender import Sender
from quorra.feed.source import Source


@dataclasses.dataclass
class _Row:
    """One step in the files."""

    file: str
    written: str
    time: str
    step: int | None = None  # of the study, unless it is left out
    sent_at: float | None = None  # if it is sent by time
    least: float = np.nan
    greatest: float = np.nan
    missing: int = 0


class _Watched(Output):
    """Adds a row for each step, as the first of its arrays is read."""

    def __init__(self, output: Output, rows: list[_Row]) -> None:
        super().__init__(output.path, output.ids)
        self._output, self._rows, self._first = output, rows, len(rows)

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        written = datetime.datetime.fromtimestamp(self.path.stat().st_mtime)
        for at, step in enumerate(self._output.steps(wanted), self._first):
            if at == len(self._rows):
                self._rows.append(_Row(str(self.path), written.isoformat(" ", "milliseconds"), "-"))
            if step.when.time is not None:
                self._rows[at].time = _time(step.when.time, step.when.units)
            yield step


def _time(value: float, units: str) -> str:
    return f"{value:.10g} {units}".strip()


def _studys_time(time: dict[str, Any] | None, step: int, at: float | None) -> str:
    if not time:
        return "-"
    if at is None:
        at = time["times"][step] if time["times"] else time["start"] + time["step"] * step
    return _time(at, time["units"])


def _aligned(table: list[list[str]]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*table)]
    return ("  ".join(map(str.ljust, row, widths)).rstrip() for row in table)


class Preview(Sender):
    """Prints its report when the run would have been finished, or abandoned."""

    def __init__(self, job: dict[str, Any]) -> None:
        super().__init__(job)
        self._rows: dict[Source, list[_Row]] = {}
        self._cells: dict[Source, Cells] = {}

    def begin(self, sources: list[Source]) -> None:
        self._rows = {source: [] for source in sources}

    def _steps_in(self, source: Source, output: Output) -> Iterator[Any]:
        return source.steps_in(_Watched(output, self._rows[source]))

    def send(self, source: Source, values: Any) -> None:
        row, step = self._rows[source][source.steps_read - 1], self._sent[source.field]
        if step < source.steps or source.by_time:
            row.step, row.sent_at = step, source.time
            self._measure(source, row, values)
        super().send(source, values)

    def abandon(self, reason: str) -> None:
        self._report(f"The feed would refuse this run, and check no further: {reason}")

    def _pass_on(self, source: Source, when: float, values: Any) -> None:
        self._places.add(source.place)

    def _commit(self, sources: list[Source]) -> None:
        order = "not checked, by --by-name" if self._job["by_name"] else "nothing contradicts it"
        whose = "not checked" if self._job["own_files"] else "this run's alone"
        self._report(
            f"The order of the files' names: {order}.",
            f"Whose output they are: {whose}.",
            "Not checked, since only the servers can: whether earlier runs had the same cells.",
            "The feed would send this run. Nothing was sent or deleted.",
        )

    def _measure(self, source: Source, row: _Row, values: Any) -> None:
        """Raises BadInput for what the solver's library would refuse."""
        field, what = self._job["fields"][source.field], f"step {row.step} of '{source.field}'"
        if source not in self._cells:
            self._cells[source] = Cells(source.ids())
        try:
            plain = self._cells[source].values(values, field["takes_nan"]).ravel()
        except ValueError as mistake:
            raise BadInput(f"{what} {mistake}.") from None
        is_missing = np.isnan(plain) | holds(plain, [field.get("fill_value")])
        is_missing &= field["takes_nan"]
        known, row.missing = plain[~is_missing], int(is_missing.sum())
        if known.size:
            row.least, row.greatest = known.min(), known.max()
        with np.errstate(over="ignore"):
            is_bad = ~is_missing & ~np.isfinite(plain.astype("f4") if field["is_single"] else plain)
        if is_bad.any():
            cell = is_bad.argmax()
            raise BadInput(
                f"{what} is {plain[cell]:g} at cell {source.ids()[cell]}.\n  Values must be "
                "finite, in the field's precision. If NaN means dry, give the field missing = 0."
            )

    def _report(self, *verdict: str) -> None:
        lines = [*(line for source in self._rows for line in self._describe(source)), *verdict, ""]
        with contextlib.suppress(BrokenPipeError), open(1, "wb", closefd=False) as output:
            output.write(os.fsencode("\n".join(lines)))  # a file's name may be in any encoding

    def _describe(self, source: Source) -> Iterator[str]:
        field, rows = self._job["fields"][source.field], self._rows[source]
        units = f"in {field['units']}" if field["units"] else "with no units"
        yield f"{source.field}, from {', '.join(source.arrays)} in {source.files}"
        yield f"  The study has {source.steps} steps of {source.cells} values, {units}."
        for line in *self._table(rows, field), *self._axes(source), *source.findings():
            yield f"  {line}"
        yield ""

    def _table(self, rows: list[_Row], field: dict[str, Any]) -> Iterator[str]:
        table = [
            ["file", "written", "time", "step", "study's time", "least", "greatest", "missing"]
        ]
        for row in rows:
            sent = ["-", "", "", "", ""]
            if row.step is not None:
                sent = [str(row.step), _studys_time(field.get("time"), row.step, row.sent_at)]
                sent += [f"{row.least:g}", f"{row.greatest:g}", str(row.missing)]
            table.append([row.file, row.written, row.time, *sent])
        return _aligned(table) if rows else iter(["No step was read."])

    def _axes(self, source: Source) -> Iterator[str]:
        if source.centres is not None:
            columns = zip("xyz", np.transpose(source.centres))
            spans = (f"{axis} from {at.min():.10g} to {at.max():.10g}" for axis, at in columns)
            yield f"axes: {', '.join(spans)}"
