"""The finished runs that a pattern matches, and the row of a table that belongs to each."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import glob
import hashlib
import math
import os
import re
import sys
import unicodedata
from pathlib import Path
from typing import Any, Iterator, Sequence
from xml.etree import ElementTree

from quorra.errors import BadInput
from quorra.feed import patterns
from quorra.feed.series import has_a_reader, parts_of
from quorra.feed.sharing import birth_of

PLACEHOLDER = re.compile(r"\{([A-Za-z_]\w*)\}")
_NOTES = (".csv", ".toml", ".txt", ".md", ".log", ".xlsx", ".db", ".ini")  # and no solver's output

_ROUND_OFF = 1e-8

Row = dict[str, str]


@dataclasses.dataclass
class Contents:
    """Of a run's fields. import_contents.py reads them."""

    values: str = ""  # a digest of their arrays, unless those cannot be read
    sketches: list[list[float]] = dataclasses.field(default_factory=list)  # of each array
    timings: dict[str, Any] = dataclasses.field(default_factory=dict)  # a Timing for each field
    units: list[str] = dataclasses.field(default_factory=list)  # of each array


@dataclasses.dataclass
class Finished:
    """One run: a file, or a folder. A row of the table that has neither has no `path`."""

    shown: str  # as the user wrote it
    path: str  # the real one
    name: str  # from below the folder that the pattern begins with
    filled: Row = dataclasses.field(default_factory=dict)  # the pattern's placeholders
    inputs: Row | None = None  # unless no table was given
    stamp: str = ""  # of its files' sizes and all their times
    digest: str = ""  # of their bytes
    contents: Contents = dataclasses.field(default_factory=Contents)
    written: str = ""  # of their sizes and the times of their writing, which a move keeps
    inode: str = ""  # of the first, unless that has several names
    known_at: int = 0  # a time after which they were not written
    size: int = 0
    origin: str = ""  # the study and the run, if it comes from another study
    row: int | None = None  # of the table
    fault: str = ""  # why it cannot be sent, if that is known
    otherwise: list[Row] = dataclasses.field(default_factory=list)  # that could fill the pattern

    def examine(self, files: list[Path]) -> None:
        every = [*map(Path.stat, files)]
        self.stamp = _stamp([(it.st_size, it.st_mtime_ns, it.st_ctime_ns) for it in every])
        self.written = _stamp([(it.st_size, it.st_mtime_ns) for it in every])
        self.inode = f"{every[0].st_ino} {birth_of(files[0])}" * (every[0].st_nlink == 1)
        self.known_at = max(it.st_mtime_ns for it in every)
        self.size = sum(it.st_size for it in every)

    def files(self, within: Sequence[str]) -> list[Path]:
        """Those that hold its values. `within` are the patterns of a folder's fields."""
        found = [it for one in within for it in patterns.matches(os.path.join(self.path, one))]
        own = sorted(map(Path, set(found) if within else [self.path]))
        return [*filter(Path.is_file, dict.fromkeys(own + _named_by(own)))]


def warn(text: str) -> None:
    print(f"warning: {text}", file=sys.stderr)


def _named_by(files: list[Path]) -> list[Path]:
    """The pieces of parallel files, and the arrays of XDMF files."""
    named: list[Path] = []
    for file in filter(Path.is_file, files):
        with contextlib.suppress(ElementTree.ParseError, OSError):  # its reader will say so
            named += (part.file for part in parts_of(file) if part.file != file)
    return named


def _stamp(facts: Any) -> str:
    return hashlib.sha256(repr(facts).encode()).hexdigest()[:16]


def digest_of_all(files: list[Path]) -> str:
    digest = hashlib.sha256()
    for file in files:
        with file.open("rb", buffering=0) as stream:
            while block := stream.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()[:32]


def _fillings(parts: list[str], text: str, at: int = 0) -> Iterator[Row]:
    """Each way in which the pattern's `parts` match it, with the longest wildcards first.

    Texts alternate with wildcards and placeholders. No placeholder has only a part of a number.
    """
    if not text.startswith(parts[0], at):
        return
    at += len(parts[0])
    if len(parts) == 1:
        if at == len(text):
            yield {}
        return
    name = parts[1][1:-1] if PLACEHOLDER.fullmatch(parts[1]) else ""
    longest = (text + "/").index("/", at)
    for end in range(longest, at - (not name), -1):
        for rest in _fillings(parts[2:], text, end):
            is_cut = (parts[0] == "" and _is_in_a_number(text, at)) or (
                parts[2] == "" and _is_in_a_number(text, end)
            )
            if not (name and is_cut):
                yield {name: text[at:end]} | rest if name else rest


def _is_in_a_number(text: str, at: int) -> bool:
    return any(one.start() < at < one.end() for one in re.finditer(r"\d+(\.\d+)?", text))


def _matches(pattern: str) -> Iterator[tuple[str, list[Row]]]:
    if os.path.lexists(pattern):
        yield pattern, [{}]
        return
    folder, rest = patterns.split(pattern)
    rest = rest.rstrip("/")
    parts = re.split(rf"(\{{[A-Za-z_]\w*\}}|{patterns.WILDCARD.pattern})", rest)
    for path in sorted(patterns.matches(folder + PLACEHOLDER.sub("*", rest))):
        ways = [*_fillings(parts, path[len(folder) :])] if PLACEHOLDER.search(rest) else [{}]
        if not ways:
            raise BadInput(
                f"{pattern} would divide a number in {path}, so nothing was imported.\n  Write "
                "out what stands on each side of the placeholder."
            )
        yield path, ways


def _without_notes(paths: list[str]) -> list[str]:
    """Of all that a folder holds. A damaged run still has the suffix of the others."""
    paths = [path for path in paths if not path.lower().endswith(_NOTES)]
    suffixes = {Path(path).suffix for path in paths if has_a_reader(Path(path))}
    others = [path for path in paths if suffixes and Path(path).suffix not in suffixes]
    if others:
        warn(f"passed over {len(others)} files in no solver's format, such as {others[0]}.")
    return [path for path in paths if not suffixes or Path(path).suffix in suffixes]


def find_runs(given: list[str], are_folders: bool, study: Path) -> list[Finished]:
    """One folder by itself stands for the files in it, unless the runs `are_folders`."""
    found: list[tuple[str, list[Row]]] = []
    if len(given) == 1 and os.path.isdir(given[0]) and not are_folders:
        given = [os.path.join(given[0], "*")]
    for pattern in given:
        its_own = {
            path: ways
            for path, ways in _matches(pattern)
            if os.path.isdir(path) == are_folders and os.path.realpath(path) != str(study)
        }
        is_anything = pattern.endswith("*") and not are_folders
        if not (paths := _without_notes([*its_own]) if is_anything else [*its_own]):
            raise BadInput(
                f"{pattern} matches no {'folder' if are_folders else 'file'}.\n  If each run is a "
                "file, give --field depth=ARRAY. If it is a folder, give --field depth=FILES:ARRAY."
            )
        found += ((path, its_own[path]) for path in paths)
    heads = (patterns.split(one.rstrip("/"))[0] for one in given)
    top = os.path.commonpath([os.path.abspath(one) for one in heads])
    runs: dict[str, Finished] = {}
    for path, (filled, *others) in found:  # two links to one file are one run
        real, name = os.path.realpath(path), os.path.relpath(path, top)
        runs.setdefault(real, Finished(path, real, name, filled, otherwise=others))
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


def are_equal(one: str, other: str) -> bool:
    """Of two inputs. A spreadsheet may have saved one with fewer digits."""
    a, b = plain_value(one), plain_value(other)
    are_rounded = isinstance(a, float) and isinstance(b, float)
    return a == b or (are_rounded and math.isclose(a, b, rel_tol=_ROUND_OFF))


def _tails(path: str) -> list[tuple[str, ...]]:
    """The longest first. Windows has backslashes, and ignores case."""
    parts = re.split(r"[/\\]+", unicodedata.normalize("NFC", path).casefold().strip(" /\\"))
    return [tuple(parts[first:]) for first in range(len(parts))]


def rows_by_name(runs: list[Finished], rows: list[Row], column: str) -> list[list[int]]:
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


def rows_by_placeholders(runs: list[Finished], rows: list[Row], table: str) -> list[list[int]]:
    names = list(runs[0].filled)
    if unknown := [name for name in names if name not in rows[0]]:
        raise BadInput(
            f"the pattern has {{{unknown[0]}}}, but {table} has only: {', '.join(rows[0])}."
        )
    having = collections.defaultdict(list)
    for index, row in enumerate(rows):
        having[tuple(plain_value(row[name]) for name in names)].append(index)

    def of(run: Finished) -> list[int]:
        keys = (
            tuple(plain_value(way.get(it, "")) for it in names)
            for way in (run.filled, *run.otherwise)
        )
        return sorted({index for key in keys for index in having.get(key, ())})

    return [*map(of, runs)]


def _fault_in(runs: list[Finished], found: list[list[int]], table: str) -> str:
    taken: dict[int, Finished] = {}
    for run, rows in zip(runs, found):
        if len(rows) != 1:
            return f"{table} has {len(rows) or 'no'} rows for {run.shown}"
        if (other := taken.setdefault(rows[0], run)) is not run:
            return f"{other.shown} and {run.shown} have the same row of {table}"
    return ""


def rows_of(runs: list[Finished], rows: list[Row], table: str) -> tuple[list[Row], list[str]]:
    """Each run's row, which it notes, and the columns that only name the files.

    The rows' order never decides.
    """
    if runs[0].filled:
        ways = {"": rows_by_placeholders(runs, rows, table)}
    else:
        ways = {name: rows_by_name(runs, rows, name) for name in rows[0]}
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
    for run, (index,) in zip(runs, sound[first]):
        run.row = index
    return [rows[index] for index, in sound[first]], [name for name in sound if name]
