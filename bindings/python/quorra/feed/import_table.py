"""The --table of an import that numbers its own runs."""

from __future__ import annotations

import collections

from quorra.errors import BadInput
from quorra.feed import import_files
from quorra.feed.import_files import Finished, Row, warn
from quorra.feed.import_record import Entry

_RESERVED = "run", "attempt", "home", "file"  # as names of the study's parameters


def as_inputs(row: Row, but: list[str]) -> Row:
    return {"table_" * (name in _RESERVED) + name: row[name] for name in row if name not in but}


class InputTable:
    """Raises BadInput unless each of the runs that were `found` has one of its `rows`."""

    def __init__(self, file: str, rows: list[Row], found: list[Finished]) -> None:
        self._file, self._rows = file, rows
        self._naming = import_files.rows_of(found, rows, file)[1]
        self._inputs = [as_inputs(row, self._naming) for row in rows]
        self._placeholders = [*as_inputs(found[0].filled, [])]

    def give_inputs(self, found: list[Finished], studys: list[str] | None) -> list[Finished]:
        """Only the `studys` inputs, if it has begun. Returns the rows that have no file."""
        columns = self._columns_for(studys)
        self._inputs = [{name: row[it] for name, it in columns.items()} for row in self._inputs]
        self._placeholders = [name for name, it in columns.items() if it in self._placeholders]
        for one in found:
            assert one.row is not None
            one.inputs = self._inputs[one.row]
        others = []
        for row in sorted({*range(len(self._rows))} - {one.row for one in found}):
            name = self._rows[row][self._naming[0]] if self._naming else "(no file)"
            others.append(Finished(name, "", name, {}, self._inputs[row], row=row))
        if others:
            warn(f"{len(others)} of the rows of {self._file} have no file.")
        return others

    def entries_by_row(self, entries: list[Entry]) -> dict[int, list[Entry]]:
        """Those that each row may be of, by their names or by the pattern's placeholders."""
        files = [Finished(it.path or it.name, it.path, it.name) for it in entries]
        if self._naming:
            rows = import_files.rows_by_name(files, self._rows, self._naming[0])
        else:
            for file, entry in zip(files, entries):
                file.filled = {name: entry.inputs.get(name, "") for name in self._placeholders}
            is_keyed = files and self._placeholders
            rows = import_files.rows_by_placeholders(files, self._inputs, "") if is_keyed else []
        by_row = collections.defaultdict(list)
        for entry, its_rows in zip(entries, rows):
            for row in its_rows:
                by_row[row].append(entry)
        return by_row

    def _columns_for(self, studys: list[str] | None) -> dict[str, str]:
        """For each of the study's inputs, which its first import fixed, the table's column."""
        given = [*self._inputs[0]]
        in_any_case, columns = {name.casefold(): name for name in given}, {}
        for name in given if studys is None else studys:
            columns[name] = name if name in given else in_any_case.get(name.casefold(), "")
            if not columns[name]:
                raise BadInput(
                    f"{self._file} lacks the study's input {name}, so nothing was imported."
                )
        if extra := ", ".join(name for name in given if name not in columns.values()):
            warn(f"the study began without {extra}, of {self._file}.")
        return columns
