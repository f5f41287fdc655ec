"""What must be checked or mended before VTK reads a file.

Its readers take only as many numbers as they need from a text, so a misread one can shift all the
rest without a word. They copy a piece's bytes as whatever type the parallel file declares.
"""

from __future__ import annotations

import base64
import functools
import html
import math
import os
import re
from typing import BinaryIO, Iterator, NamedTuple
from xml.etree import ElementTree

import numpy as np

GHOSTS = "vtkGhostType"
_USUAL_TEXT_BYTES = 1 << 13
# Fortran writes 1e-100 as 1.0-100, and may write D for E.
_FORTRAN_EXPONENT = re.compile(rb"(\.\d+)(?:[dD]|(?=[-+][1-3]\d\d[-\s<]))(?=[-+]?\d+[-\s<])")
# Only as a word of its own, or joined to the number before by its sign: a name may end in Inf.
_INFINITY = re.compile(rb"(?i)(?:(?<=[\s>])\+?|(?<=[\s>\dfyn]-))inf(?:inity)?(?=[-\s<])")
# VTK crashes if such a word ends an array.
_LAST_WORD = re.compile(rb"(?i)<(?<=[-\s>](?:inf|nan)<)")
# The legacy reader cannot parse these, so each gets a stand-in, which both precisions hold exactly.
STAND_INS = {b"nan": -(2.0**127), b"inf": 2.0**126, b"-inf": -(2.0**126)}
_NOT_FINITE = re.compile(rb"(?i)(?<!\S)(?:[-+]?(nan)(?:\(\w*\))?|(-?inf))(?!\S)")
# Where arrays are named: in an attribute, or in a legacy file on the line that gives their type.
_NAMES_IN_XML = re.compile(rb"""\b(?:Name|Source)\s*=\s*(?:"[^"]*"|'[^']*')""")
_NAMES_IN_LEGACY = re.compile(
    rb"(?im)^.*[ \t](?:float|double|bit|string|vtk\w+|\w*(?:char|short|int|long))\b"
)
_TAG = re.compile(
    r"<(VTKFile|Piece|/?(?:CellData|PointData|Points|Coordinates)|DataArray|Array)\b([^>]*)>([^<]*)"
)
_ATTRIBUTE = re.compile(r"""(\w+)\s*=\s*(["'])(.*?)\2""", re.DOTALL)


class Array(NamedTuple):
    table: str  # the tag that it is in, or nothing
    name: str
    kind: tuple[str, str]  # its type, and its number of components
    rows: int  # if that is known
    text: str | None
    stored: int = 0  # its number of values, if they are binary data whose header says

    def fatal_fault(self) -> str:
        """One that VTK may not survive, such as the stars where Fortran had no room."""
        if self.text is None:
            return ""
        if word := re.search(r"[^-+.\de\s]\S{,20}", re.sub("nan|inf", "", self.text.lower())):
            return f"has {word[0]}, which is no number"
        # The numbers may follow a child element, and a grid's axes have lengths of their own.
        found = len(self._words()) if self.table != "Coordinates" else 0
        return self._miscount(found) if 0 < found < self.rows * int(self.kind[1]) else ""

    def fault(self) -> str:
        """One that VTK would pass over."""
        try:
            found = self.stored or len(np.array(self._words(), float))
        except ValueError as error:
            return f"has what is no number ({error})"
        return self._miscount(found) if found > self.rows * int(self.kind[1]) > 0 else ""

    def _words(self) -> list[str]:
        return re.sub(r"-(?<=[\d.nfN]-)", " -", self.text or "").split()

    def _miscount(self, found: int) -> str:
        return f"has {found} numbers, where {self.rows * int(self.kind[1])} belong"


class Rest:
    """What follows an open file's text. It is large, so only what is asked for is read."""

    def __init__(self, file: BinaryIO, start: int) -> None:
        self._file, self._start = file, start

    def whole(self) -> bytes:
        self._file.seek(self._start)
        return self._file.read()

    def head_at(self, offset: int) -> tuple[bytes, bool]:
        """The first bytes of an appended array, and whether they are raw. Raises ValueError."""
        if not 0 <= offset < 1 << 62:
            raise ValueError
        return os.pread(self._file.fileno(), 32, self._data[0] + offset), self._data[1]

    @functools.cached_property
    def _data(self) -> tuple[int, bool]:
        tag = os.pread(self._file.fileno(), _USUAL_TEXT_BYTES, self._start)
        end = tag.index(b"_", tag.index(b">")) + 1
        return self._start + end, b"base64" not in tag[:end]


def text_of(file: BinaryIO, is_legacy: bool) -> tuple[bytes, Rest]:
    """The part of the file that is text, and the rest. A binary legacy file has no text."""
    if is_legacy:
        head = [file.readline(4096) for _ in range(3)]
        text = b"".join([*head, file.read()]) if head[-1].upper().startswith(b"ASCII") else b""
    else:
        text = file.read(_USUAL_TEXT_BYTES)
        while b"<AppendedData" not in text and (more := file.read(8 * len(text))):
            text += more
        text = text.partition(b"<AppendedData")[0]
    return text, Rest(file, len(text))


def with_plain_numbers(text: bytes) -> bytes:
    plain, lower = text, text.lower()
    if re.search(rb"-(?<=\d-)|\+(?<=\d\+)|D(?<=\dD)|d(?<=\dd)", text):  # which is far quicker
        plain = _FORTRAN_EXPONENT.sub(rb"\1E", plain)
    if b"inf" in lower:
        plain = _INFINITY.sub(b"inf", plain)
    if text.startswith(b"#") and (b"inf" in lower or b"nan" in lower):
        plain = _NOT_FINITE.sub(lambda it: b"%r" % STAND_INS[(it[1] or it[2]).lower()], plain)
    plain = _LAST_WORD.sub(b" <", plain)
    if plain == text:
        return text
    names = _NAMES_IN_LEGACY if text.startswith(b"#") else _NAMES_IN_XML
    originals = names.finditer(text)
    return names.sub(lambda _: next(originals)[0], plain)


def _sizes(piece: dict[str, str]) -> dict[str, int]:
    if extent := [int(one) for one in piece.get("Extent", "").split()]:
        spans = [last - first for first, last in zip(extent[::2], extent[1::2])]
        points = math.prod(max(one + 1, 0) for one in spans)
        cells = math.prod(max(one, 1) for one in spans) if points else 0
    else:
        kinds = "Cells", "Verts", "Lines", "Strips", "Polys"
        cells = sum(int(piece.get(f"NumberOf{kind}", 0)) for kind in kinds)
        points = int(piece.get("NumberOfPoints", 0))
    return {"CellData": cells, "PointData": points, "Points": points, "Coordinates": points}


def _stored_values(file: dict[str, str], array: dict[str, str], words: str, rest: Rest) -> int:
    """By the header of a binary array, which counts its bytes, or its blocks and their sizes."""
    order = ">" if file.get("byte_order") == "BigEndian" else "<"
    count = np.dtype(f"{order}u{8 if file.get('header_type') == 'UInt64' else 4}")
    try:
        head, is_raw = words.lstrip()[:32].encode(), False
        if array.get("format") == "appended":
            head, is_raw = rest.head_at(int(array["offset"]))
        size = count.itemsize * (3 if file.get("compressor") else 1)
        head = head if is_raw else base64.b64decode(head[: 4 * math.ceil(size / 3)])
        total, *blocks = np.frombuffer(head[:size], count).tolist()
        if blocks:
            total = max(total - 1, 0) * blocks[0] + (blocks[1] or blocks[0]) * (total > 0)
        return int(total * 8 // int(re.sub(r"\D", "", array["type"])))
    except (KeyError, ValueError):
        return 0  # VTK will say what is wrong


@functools.lru_cache(64)  # most of a file's tags are those of the step before
def _attributes_in(text: str) -> dict[str, str]:
    return {name: html.unescape(value) for name, _, value in _ATTRIBUTE.findall(text)}


def arrays_in(text: bytes, rest: Rest) -> Iterator[Array]:
    """By their tags alone, since not all that VTK reads is well formed."""
    sizes: dict[str, int] = {}
    file: dict[str, str] = {}
    table, count = "", 0
    for tag, attributes, words in _TAG.findall(text.decode(errors="replace")):
        known = _attributes_in(attributes)
        if tag == "VTKFile":
            file = known
        elif tag == "Piece":
            sizes = _sizes(known)
        elif not tag.endswith("Array"):
            table, count = "" if tag[0] == "/" or attributes.endswith("/") else tag, 0
        else:
            name = known.get("Name", "") if table.endswith("Data") or not table else str(count)
            kind, count = (known.get("type", ""), known.get("NumberOfComponents", "1")), count + 1
            is_text = known.get("format") == "ascii"
            is_counted = table.endswith("Data") and not is_text
            stored = _stored_values(file, known, words, rest) if is_counted else 0
            yield Array(table, name, kind, sizes.get(table, 0), words if is_text else None, stored)


def declare_as_pieces_do(index: ElementTree.Element, pieces: list[list[Array]]) -> bool:
    """Mends a parallel file. Returns whether it had to, and raises ValueError if it cannot."""
    kinds: dict[tuple[str, str], list[tuple[str, str]]] = {}
    for array in (array for piece in pieces for array in piece if array.rows):
        kinds.setdefault((array.table, array.name), []).append(array.kind)
    before = ElementTree.tostring(index)
    for table in (table for grid in index for table in grid):
        is_named, tag = table.tag.endswith("Data"), table.tag[1:]
        filled = sum(any(one.table == tag and one.rows for one in piece) for piece in pieces)
        if len(kinds.get((tag, GHOSTS), ())) == filled > 0:
            if GHOSTS not in (one.get("Name") for one in table):
                ElementTree.SubElement(table, "PDataArray", Name=GHOSTS)
        for strings in table.findall("*[@type='String']"):  # which VTK would free twice
            table.remove(strings)
        for count, entry in enumerate(table):
            name = entry.get("Name", "") if is_named else str(count)
            found = {(one, str(int(size))) for one, size in kinds.get((tag, name), ())}
            if len(found) > 1:
                what = f"'{name}'" if is_named else "their points"
                raise ValueError(f"its pieces differ in the type or the components of {what}")
            for kind, size in found - {
                (entry.get("type", ""), entry.get("NumberOfComponents", "1"))
            }:
                entry.attrib.update(type=kind, NumberOfComponents=size)
    return ElementTree.tostring(index) != before
