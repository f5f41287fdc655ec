"""Which file became which run. journal/import.md says why these are the rules.

A file's run is saved before any of its values is sent, and only the servers say whether that run
has counted. So an import may be cut off anywhere, and repeated.
"""

from __future__ import annotations

import collections
import dataclasses
import json
import os
from pathlib import Path
from typing import Any, Callable, Collection

from quorra.feed.import_files import Finished, Row, plain_value
from quorra.study import replace_text

FOLDER = "import"  # in the study's directory
_AS_NEW = "If it is a further run, give --as-new."


@dataclasses.dataclass
class Entry:
    run: int
    first_name: str  # which the study's table has
    inputs: Row
    path: str
    name: str
    stamp: str
    digest: str
    former_paths: list[str] = dataclasses.field(default_factory=list)

    def other_input(self, found: Finished) -> str:
        """The name of one that differs, if any does."""
        given = (found.inputs or {}).items()
        return next(
            (it for it, now in given if plain_value(now) != plain_value(self.inputs.get(it, ""))),
            "",
        )

    def follow(self, found: Finished) -> None:
        self.former_paths = sorted({*self.former_paths, self.path} - {"", found.path})
        self.path, self.name = found.path, found.name
        self.stamp, self.digest = found.stamp, found.digest


@dataclasses.dataclass
class Record:
    """`keys` are those of the study file, unless the study has a file of its own."""

    keys: dict[str, Any] = dataclasses.field(default_factory=dict)
    fields: list[str] = dataclasses.field(default_factory=list)  # as --field last had them
    entries: list[Entry] = dataclasses.field(default_factory=list)

    @staticmethod
    def read(file: Path) -> Record:
        saved = json.loads(file.read_text()) if file.exists() else {"entries": []}
        return Record(**saved | {"entries": [Entry(**one) for one in saved["entries"]]})

    def save(self, file: Path) -> None:
        replace_text(file, json.dumps(vars(self) | {"entries": [*map(vars, self.entries)]}))


class Matching:
    """Finds the entry of each run that was found, or adds one with the id that `new_id` gives.

    Attributes:
        runs: what was found, by the id of its run.
        doubts: why each of the others is left out.
    """

    def __init__(
        self,
        entries: list[Entry],
        counted: Collection[int],
        new_id: Callable[[Finished], int],
        as_new: bool,
    ) -> None:
        self.runs: dict[int, Finished] = {}
        self.doubts: list[tuple[Finished, str]] = []
        self._entries, self._counted, self._new_id, self._as_new = entries, counted, new_id, as_new
        self._by: dict[tuple[str, Any], list[Entry]] = collections.defaultdict(list)
        for entry in entries:
            self._index(entry)

    def match(self, found: list[Finished], are_files: bool = True) -> None:
        by_path = {one.path: one for one in found}

        def has_left(entry: Entry) -> bool:
            return entry.path in by_path or not os.path.lexists(entry.path)

        # In order of certainty: it is where it was, its folder was copied, or it was renamed.
        tests: list[Callable[[Entry, Finished], bool]] = [
            lambda entry, one: entry.path == one.path,
            lambda entry, one: entry.name == one.name,
            lambda entry, one: has_left(entry),
        ]
        if self._as_new and are_files:  # a further run may have an old one's bytes, if both are dry
            tests = [lambda entry, one: (entry.path, entry.stamp) == (one.path, one.stamp)]
        for test in tests:
            found = [one for one in found if not self._recognise(one, test)]
        for one in found:
            if doubt := self._place(one):
                self.doubts.append((one, doubt))

    def _index(self, entry: Entry) -> None:
        for key in "digest", "path", "name", "run":
            self._by[key, getattr(entry, key)].append(entry)
        for path in entry.former_paths:
            self._by["path", path].append(entry)

    def _free(self, key: str, value: Any) -> list[Entry]:
        return [entry for entry in self._by[key, value] if entry.run not in self.runs]

    def _take(self, entry: Entry, one: Finished) -> None:
        entry.follow(one)
        self.runs[entry.run] = one

    def _recognise(self, one: Finished, test: Callable[[Entry, Finished], bool]) -> bool:
        for entry in self._free("digest", one.digest):
            if test(entry, one) and not entry.other_input(one):
                self._take(entry, one)
                return True
        return False

    def _place(self, one: Finished) -> str:
        """Returns the doubt, if there is one."""
        if not self._as_new and (doubt := self._doubt_of_twins(one)):
            return doubt
        moved = [it for it in self._free("name", one.name) if not os.path.lexists(it.path)]
        earlier = self._free("path", one.path) + [it for it in moved if not it.other_input(one)]
        if one.inputs and "run" in one.inputs:  # so it can be no other
            earlier = self._by["run", int(one.inputs["run"])]
        mended = [it for it in earlier if it.run not in self._counted and not it.other_input(one)]
        if mended:
            self._take(mended[0], one)
            self._by["digest", one.digest].append(mended[0])
        elif earlier and "run" in earlier[0].inputs:
            return f"run {earlier[0].run} has counted, from a file with other contents."
        elif earlier and not self._as_new:
            return f"it has changed since it became run {earlier[-1].run}, which stays. {_AS_NEW}"
        else:
            run = self._new_id(one)
            self._entries.append(Entry(run, one.name, one.inputs or {}, "", "", "", ""))
            self._take(self._entries[-1], one)
            self._index(self._entries[-1])
        return ""

    def _doubt_of_twins(self, one: Finished) -> str:
        for twin in self._by["digest", one.digest]:
            is_same = twin.name == one.name or not os.path.lexists(twin.path)
            if twin.run not in self.runs and is_same and (name := twin.other_input(one)):
                return (
                    f"it has the bytes of run {twin.run}, whose {name} was {twin.inputs.get(name)}"
                    f", and not {(one.inputs or {})[name]}. {_AS_NEW}"
                )
            has_own_row = one.inputs is not None and (
                twin.run in self.runs or twin.other_input(one)
            )
            if not has_own_row:
                return f"it has the same bytes as {twin.name}, which is run {twin.run}. {_AS_NEW}"
        return ""
