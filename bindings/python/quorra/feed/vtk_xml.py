"""What must be checked or mended before VTK reads a file.

Its readers take only as many numbers as they need from a text, so a misread one can shift all the
rest without a word. They copy a piece's bytes as whatever type the parallel file declares.
"""

from __future__ import annotations

import html
import math
import re
from pathlib import Path
from typing import Iterator, NamedTuple
from xml.etree import ElementTree

import numpy as np

GHOSTS = "vtkGhostType"
# Fortran writes 1e-100 as 1.0-100, and may write D for E.
_FORTRAN_EXPONENT = re.compile(rb"(\.\d+)(?:[dD]|(?=[-+][1-3]\d\d[-\s<]))(?=[-+]?\d+[-\s<])")
_TAG = re.compile(
    r"<(Piece|/?(?:CellData|PointData|Points|Coordinates)|DataArray|Array)\b([^>]*)>([^<]*)"
)
_ATTRIBUTE = re.compile(r"""(\w+)\s*=\s*(["'])(.*?)\2""", re.DOTALL)


class Array(NamedTuple):
    table: str  # the tag that it is in, or nothing
    name: str
    kind: tuple[str, str]  # its type, and its number of components
    rows: int  # if that is known
    text: str | None

    def bad_word(self) -> str:
        """One that is no number, as when Fortran has no room for it."""
        text = (self.text or "").lower().replace("nan", "").replace("inf", "")
        found = re.search(r"[^-+.\de\s]\S*", text)
        return found[0] if found else ""

    def fault(self) -> str:
        if self.text is None or not self.rows:
            return ""
        try:
            found = len(np.array(re.sub(r"-(?<=[\d.]-)", " -", self.text).split(), float))
        except ValueError as error:
            return f"has what is no number ({error})"
        needed = self.rows * int(self.kind[1])  # VTK itself complains of too few
        return f"has {found} numbers, where {needed} belong" if found > needed else ""


def text_of(path: Path) -> tuple[bytes, bytes]:
    """The part of the file that is text, and the rest. A binary legacy file gives neither."""
    with path.open("rb") as file:
        if path.suffix.lower() == ".vtk":
            head = [file.readline(4096) for _ in range(3)]
            is_text = head[-1].upper().startswith(b"ASCII")
            return b"".join([*head, file.read()]) if is_text else b"", b""
        text, tag, rest = file.read().partition(b"<AppendedData")
    return text, tag + rest


def with_plain_numbers(text: bytes) -> bytes:
    if re.search(rb"-(?<=\d-)|\+(?<=\d\+)|D(?<=\dD)|d(?<=\dd)", text):  # which is far quicker
        text = _FORTRAN_EXPONENT.sub(rb"\1E", text)
    return re.sub(rb"\+?Inf(inity)?(?=[-\s<])", b"inf", text) if b"Inf" in text else text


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


def arrays_in(text: bytes) -> Iterator[Array]:
    """By their tags alone, since not all that VTK reads is well formed."""
    sizes: dict[str, int] = {}
    table, count = "", 0
    for tag, attributes, words in _TAG.findall(text.decode(errors="replace")):
        known = {name: html.unescape(value) for name, _, value in _ATTRIBUTE.findall(attributes)}
        if tag == "Piece":
            sizes = _sizes(known)
        elif not tag.endswith("Array"):
            table, count = "" if tag[0] == "/" or attributes.endswith("/") else tag, 0
        else:
            name = known.get("Name", "") if table.endswith("Data") or not table else str(count)
            kind, count = (known.get("type", ""), known.get("NumberOfComponents", "1")), count + 1
            is_text = known.get("format") == "ascii"
            yield Array(table, name, kind, sizes.get(table, 0), words if is_text else None)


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
