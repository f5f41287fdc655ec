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

from quorra._api import Api
from quorra.feed.import_files import Finished, Row, plain_value
from quorra.study import replace_text

FOLDER = "import"  # in the study's directory
_ATTEMPTS = f"{FOLDER}/attempts"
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
    values: str = ""
    has_any_id: bool = False  # so a solver that counts with it is another run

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
        self.values = found.values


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
        for key in "digest", "values", "path", "name", "run":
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
        if not self._as_new and (doubt := self._doubt_of_twins(one) or self._doubt_of_values(one)):
            return doubt
        alike = [it for it in self._with_values_of(one) if self._is_unsent(it)]
        moved = [it for it in self._free("name", one.name) + alike if not os.path.lexists(it.path)]
        earlier = self._free("path", one.path) + [it for it in moved if not it.other_input(one)]
        if one.inputs and "run" in one.inputs:  # so it can be no other
            earlier = self._by["run", int(one.inputs["run"])]
        mended = [it for it in earlier if it.run not in self._counted and not it.other_input(one)]
        if mended:
            self._take(mended[0], one)
            self._by["digest", one.digest].append(mended[0])
            self._by["values", one.values].append(mended[0])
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
            if not self._has_own_row(one, twin):
                return f"it has the same bytes as {twin.name}, which is run {twin.run}. {_AS_NEW}"
        return ""

    def _is_unsent(self, entry: Entry) -> bool:
        return entry.run not in self._counted and entry.run not in self.runs

    def _with_values_of(self, one: Finished) -> list[Entry]:
        twins = self._by["values", one.values] if one.values else []
        return [twin for twin in twins if twin.values == one.values]

    def _doubt_of_values(self, one: Finished) -> str:
        """It may be a run that was saved again, or a further one that is just as dry."""
        for twin in self._with_values_of(one):
            if not (self._is_unsent(twin) or self._has_own_row(one, twin)):
                return (
                    f"it has the same values as {twin.name} had, which is run {twin.run}, and may "
                    f"be that run saved again. {_AS_NEW}"
                )
        return ""

    def _has_own_row(self, one: Finished, twin: Entry) -> bool:
        return one.inputs is not None and (twin.run in self.runs or bool(twin.other_input(one)))


def note_attempt(study: Path, run: int, attempt: int) -> None:
    """Call it before that attempt may count. Any process of the import may."""
    with open(study / _ATTEMPTS, "a") as file:
        print(f"\n{run} {attempt};", end="", file=file, flush=True)  # the last may have been cut
        os.fsync(file.fileno())


def without_the_taken(entries: list[Entry], study: Path) -> list[Entry]:
    """Without those whose ids have counted with a solver's values. Its servers must be up."""
    if not any(entry.has_any_id for entry in entries):
        return entries
    api, first = Api.of_directory(study, None), 0
    counted: dict[int, int] = {}
    while first is not None:
        page = api.json(f"/v1/runs?state=committed&limit=1000&first={first}")
        attempts = (attempt for run in page["runs"] for attempt in run["attempts"])
        counted |= {it["run"]: it["attempt"] for it in attempts if it["state"] == "committed"}
        first = page["next"]
    ours = set((study / _ATTEMPTS).read_text(errors="replace").split("\n"))
    taken = {run for run, attempt in counted.items() if f"{run} {attempt};" not in ours}
    return [entry for entry in entries if not (entry.has_any_id and entry.run in taken)]


def begin_attempts(study: Path) -> None:
    """Call it before a record is saved in which some entry `has_any_id`."""
    if not (study / _ATTEMPTS).exists():
        replace_text(study / _ATTEMPTS, "")
