"""The record of which file became which run.

A file's run is saved before any of its values is sent, and only the servers say whether that run
has counted. So an import may be cut off anywhere, and repeated.
"""

from __future__ import annotations

import dataclasses
import json
import os
from pathlib import Path
from typing import Any

from quorra._api import Api
from quorra._definition import replace_text
from quorra.feed.import_files import Contents, Finished, Row

FOLDER = "import"  # in the study's directory
_ATTEMPTS = f"{FOLDER}/attempts"


@dataclasses.dataclass
class Entry:
    """A run, and the file that it is sent from. See Finished and Contents for those facts."""

    run: int
    first_name: str  # which the study's table has
    inputs: Row  # as they were last given
    path: str = ""
    name: str = ""
    stamp: str = ""
    digest: str = ""
    former_paths: list[str] = dataclasses.field(default_factory=list)  # at which it has been seen
    values: str = ""
    has_any_id: bool = False  # so a solver that counts with it is another run
    written: str = ""
    inode: str = ""
    origin: str = ""
    known_at: int = 0
    last_stamp: str = ""  # which spares its digest
    sketches: list[list[float]] = dataclasses.field(default_factory=list)
    timings: dict[str, Any] = dataclasses.field(default_factory=dict)

    def is_of(self, found: Finished) -> bool:
        """Whether that is this run's very file, which has not been written since."""
        if not self.digest or self.digest != found.digest:
            return False
        if found.origin and found.origin == self.origin:
            return True
        is_in_place = found.path in (self.path, *self.former_paths)
        if self.written:
            is_moved = bool(self.inode) and self.inode == found.inode
            return self.written == found.written and (is_in_place or is_moved)
        if found.origin:  # the stamp of a kept run was only its position
            return is_in_place and (self.stamp == found.stamp or len(self.stamp) < 16)
        return is_in_place and (self.stamp == found.stamp or found.known_at <= self.known_at)

    def take(self, found: Finished) -> None:
        """Only until its run has counted."""
        self.path, self.name, self.former_paths = found.path, found.name, []
        self.stamp, self.digest, self.known_at = found.stamp, found.digest, found.known_at
        self.written = self.inode = self.values = ""
        self.origin, self.sketches, self.timings = found.origin or self.origin, [], {}
        self.note(found)

    def note(self, found: Finished) -> None:
        """Where its very file is now, and whatever was not yet known of that."""
        self.former_paths = sorted({*self.former_paths, found.path} - {self.path})
        self.written, self.inode = self.written or found.written, found.inode or self.inode
        self.last_stamp, self.values = found.stamp, self.values or found.contents.values
        self.sketches = self.sketches or found.contents.sketches
        self.timings = self.timings or found.contents.timings

    def contents(self) -> Contents:
        return Contents(self.values, self.sketches, self.timings)


@dataclasses.dataclass
class Record:
    """`keys` are those that imports have given the study, unless it has a file of its own."""

    keys: dict[str, Any] = dataclasses.field(default_factory=dict)
    fields: list[str] = dataclasses.field(default_factory=list)  # as --field had them
    entries: list[Entry] = dataclasses.field(default_factory=list)
    options: dict[str, str] = dataclasses.field(default_factory=dict)  # which go with those
    other_fields: list[str] = dataclasses.field(default_factory=list)  # if runs have had others

    @staticmethod
    def read(file: Path) -> Record:
        if not file.exists():
            return Record()
        saved, unless_known = json.loads(file.read_text()), {"known_at": file.stat().st_mtime_ns}
        entries = [Entry(**unless_known | one) for one in saved["entries"]]
        return Record(**saved | {"entries": entries})

    def save(self, file: Path) -> None:
        replace_text(file, json.dumps(vars(self) | {"entries": [*map(vars, self.entries)]}))


def note_attempt(study: Path, run: int, attempt: int) -> None:
    """Call it before that attempt may count. Any process of the import may."""
    with open(study / _ATTEMPTS, "a") as file:
        print(f"\n{run} {attempt};", end="", file=file, flush=True)  # the last may have been cut
        os.fsync(file.fileno())


def without_the_taken(entries: list[Entry], study: Path) -> list[Entry]:
    """Without those whose ids have counted with a solver's values. Its servers must be up."""
    if not any(entry.has_any_id for entry in entries):
        return entries
    runs = Api.of_directory(study, None).runs("committed")
    attempts = (attempt for run in runs for attempt in run["attempts"])
    counted = {it["run"]: it["attempt"] for it in attempts if it["state"] == "committed"}
    ours = set((study / _ATTEMPTS).read_text(errors="replace").split("\n"))
    taken = {run for run, attempt in counted.items() if f"{run} {attempt};" not in ours}
    return [entry for entry in entries if not (entry.has_any_id and entry.run in taken)]


def begin_attempts(study: Path) -> None:
    """Call it before a record is saved in which some entry `has_any_id`."""
    if not (study / _ATTEMPTS).exists():
        replace_text(study / _ATTEMPTS, "")
