"""The finished runs that a pattern matches, and the row of a table that belongs to each."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import glob
import hashlib
import os
import re
import unicodedata
from pathlib import Path
from typing import Any, Iterator, Sequence
from xml.etree import ElementTree

from quorra.errors import BadInput
from quorra.feed import patterns
from quorra.feed.series import parts_of

PLACEHOLDER = re.compile(r"\{([A-Za-z_]\w*)\}")
_NOTES = (".csv", ".toml", ".txt", ".md", ".log", ".xlsx", ".db", ".ini")  # and no solver's output

Row = dict[str, str]


@dataclasses.dataclass
class Finished:
    """One run: a file, or a folder."""

    shown: str  # as the user wrote it
    path: str  # the real one
    name: str  # from below the folder that the pattern begins with
    filled: Row = dataclasses.field(default_factory=dict)  # the pattern's placeholders
    inputs: Row | None = None  # unless no table was given
    stamp: str = ""  # of its files' sizes and times
    digest: str = ""  # of their bytes
    values: str = ""  # a digest of their fields' arrays, unless those cannot be read

    def files(self, within: Sequence[str]) -> list[Path]:
        """Those that hold its values. `within` are the patterns of a folder's fields."""
        found = [it for one in within for it in patterns.matches(os.path.join(self.path, one))]
        own = sorted(map(Path, set(found) if within else [self.path]))
        return [*filter(Path.is_file, dict.fromkeys(own + _named_by(own)))]


def _named_by(files: list[Path]) -> list[Path]:
    """The pieces of parallel files, and the arrays of XDMF files."""
    named: list[Path] = []
    for file in files:
        with contextlib.suppress(ElementTree.ParseError, OSError):  # its reader will say so
            named += (part.file for part in parts_of(file) if part.file != file)
    return named


def stamp_of_all(files: list[Path]) -> str:
    facts = [(it.st_size, it.st_mtime_ns, it.st_ctime_ns) for it in map(Path.stat, files)]
    return hashlib.sha256(repr(facts).encode()).hexdigest()[:16]


def digest_of_all(files: list[Path]) -> str:
    digest = hashlib.sha256()
    for file in files:
        with file.open("rb", buffering=0) as stream:
            while block := stream.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()[:32]


def _matches(pattern: str) -> Iterator[tuple[str, Row]]:
    if os.path.lexists(pattern):
        yield pattern, {}
        return
    folder, rest = patterns.split(pattern)
    pieces = PLACEHOLDER.split(rest.rstrip("/"))
    texts = ("[^/]*".join(map(re.escape, patterns.WILDCARD.split(it))) for it in pieces[::2])
    syntax = "([^/]+)".join(texts)
    for path in sorted(patterns.matches(folder + "*".join(pieces[::2]))):
        if parts := re.fullmatch(syntax, path[len(folder) :], re.DOTALL):
            yield path, dict(zip(pieces[1::2], parts.groups()))


def find_runs(given: list[str], are_folders: bool, study: Path) -> list[Finished]:
    """One folder by itself stands for the files in it, unless the runs `are_folders`."""
    found = []
    if len(given) == 1 and os.path.isdir(given[0]) and not are_folders:
        given = [os.path.join(given[0], "*")]
    for pattern in given:
        its_own = [
            (path, filled)
            for path, filled in _matches(pattern)
            if os.path.isdir(path) == are_folders and os.path.realpath(path) != str(study)
            if not (pattern.endswith("*") and path.lower().endswith(_NOTES))
        ]
        if not its_own:
            raise BadInput(
                f"{pattern} matches no {'folder' if are_folders else 'file'}.\n  If each run is a "
                "file, give --field depth=ARRAY. If it is a folder, give --field depth=FILES:ARRAY."
            )
        found += its_own
    heads = (patterns.split(one.rstrip("/"))[0] for one in given)
    top = os.path.commonpath([os.path.abspath(one) for one in heads])
    runs: dict[str, Finished] = {}
    for path, filled in found:  # two links to one file are one run
        real = os.path.realpath(path)
        runs[real] = runs.get(real) or Finished(path, real, os.path.relpath(path, top), filled)
    parts = {str(file.resolve()) for file in _named_by([*map(Path, runs)])}
    return [run for path, run in runs.items() if path not in parts]


def as_pattern(run: Finished) -> str:
    """For its one file, from that file's folder."""
    return glob.escape(os.path.basename(run.path)).replace("{", "[{]")


def plain_value(text: str) -> Any:
    """The same for 007, 7 and 7.0, as a spreadsheet may have turned one into another."""
    for kind in (int, float) if re.fullmatch(r"[-+.\deE]+", text) else ():
        with contextlib.suppress(ValueError):
            return kind(text)
    return unicodedata.normalize("NFC", text)


def _tails(path: str) -> list[tuple[str, ...]]:
    """The longest first. Windows has backslashes, and ignores case."""
    parts = re.split(r"[/\\]+", unicodedata.normalize("NFC", path).casefold().strip(" /\\"))
    return [tuple(parts[first:]) for first in range(len(parts))]


def _rows_by_name(runs: list[Finished], rows: list[Row], column: str) -> list[list[int]]:
    named = collections.defaultdict(list)
    for index, row in enumerate(rows):
        if isinstance(plain_value(row[column]), str):  # a number may be any input
            for tail in _tails(row[column]):
                named[tail].append(index)

    def of(run: Finished) -> list[int]:
        path = os.path.abspath(run.shown)
        ways = [path, os.path.splitext(path)[0], *[os.path.dirname(path)] * ("/" in run.name)]
        return next((named[it] for way in ways for it in _tails(way) if it in named), [])

    return [*map(of, runs)]


def _rows_by_placeholders(runs: list[Finished], rows: list[Row], table: str) -> list[list[int]]:
    names = list(runs[0].filled)
    if unknown := [name for name in names if name not in rows[0]]:
        raise BadInput(
            f"the pattern has {{{unknown[0]}}}, but {table} has only: {', '.join(rows[0])}."
        )
    having = collections.defaultdict(list)
    for index, row in enumerate(rows):
        having[tuple(plain_value(row[name]) for name in names)].append(index)
    return [having[tuple(plain_value(it.filled.get(name, "")) for name in names)] for it in runs]


def _fault_in(runs: list[Finished], found: list[list[int]], table: str) -> str:
    taken: dict[int, Finished] = {}
    for run, rows in zip(runs, found):
        if len(rows) != 1:
            return f"{table} has {len(rows) or 'no'} rows for {run.shown}"
        if (other := taken.setdefault(rows[0], run)) is not run:
            return f"{other.shown} and {run.shown} have the same row of {table}"
    return ""


def rows_of(runs: list[Finished], rows: list[Row], table: str) -> tuple[list[Row], list[str]]:
    """Each run's row, and the columns that only name the files. Their order never decides."""
    if runs[0].filled:
        ways = {"": _rows_by_placeholders(runs, rows, table)}
    else:
        ways = {name: _rows_by_name(runs, rows, name) for name in rows[0]}
        ways = {name: found for name, found in ways.items() if any(found)}
    if not ways:
        raise BadInput(
            f"no column of {table} names the files, so nothing says which row is "
            f"{runs[0].shown}'s.\n  Add a column with their names. Or write a column's name in "
            f"the pattern, where its value stands, as in 'runs/flood_{{{next(iter(rows[0]))}}}.nc'."
        )
    sound = {name: found for name, found in ways.items() if not _fault_in(runs, found, table)}
    if not sound:
        best = max(ways.values(), key=lambda found: sum(len(rows) == 1 for rows in found))
        raise BadInput(
            f"{_fault_in(runs, best, table)}, so nothing was imported.\n  Give each run one row, "
            "or narrow the pattern."
        )
    first, *others = sound
    if rival := next((name for name in others if sound[name] != sound[first]), None):
        raise BadInput(
            f"the columns {first} and {rival} of {table} both name the files, in different rows."
            f"\n  Write the right one in the pattern, as in 'runs/{{{first}}}'."
        )
    return [rows[index] for index, in sound[first]], [name for name in sound if name]
