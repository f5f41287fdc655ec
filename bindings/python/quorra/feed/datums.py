"""From what a level or an angle is measured, if its units say so."""

from __future__ import annotations

import functools
import re

# Words such as "asl" and "elevation" fit any of these.
_DATUMS = {
    "NN": "ü?nn",
    "NHN": "ü?nhn",
    "OD": "a?odn?|ordnance datum",
    "MSL": "a?msl|mean sea level",
    "CD": "a?cd|chart datum",
    "NGF": "ngf|ign",
    "TAW": "taw|dng",
} | {
    name: name.lower()
    for name in """TP OP AHD NAP NAVD NGVD CGVD IGLD DVR EGM MLLW MLW MHW MHHW MLWS MHWS LAT
    BGL""".split()
}
_ASPECTS = {
    "datum": {name: rf"(?:\b|(?<=\bm)|(?<=\bft))(?:{it})(?![a-z])" for name, it in _DATUMS.items()},
    "zero": {
        it: rf"\b(?:from|of|wrt|relative to) (?:true |grid )?{it}\b"
        for it in ("north", "east", "south", "west")
    },
    "sense": {
        "anticlockwise": r"(?:counter|anti)[- ]?clockwise|\bccw\b",
        "clockwise": r"clockwise|\bcw\b",
        "up": "positive up",
        "down": "positive down",
    },
}


@functools.cache
def stated_in(units: str) -> dict[str, str]:
    """Its datum, its zero of direction and its sense, as far as it has them."""
    text, found = units.lower().replace(".", "").replace("_", " "), {}
    for aspect, spellings in _ASPECTS.items():
        matches = [
            (-len(it[0]), name)
            for name, spelt in spellings.items()
            if (it := re.search(spelt, text))
        ]
        if matches:
            found[aspect] = min(matches)[1]
    return found


def difference(units: str, others: str) -> str:
    """The aspect that both state, and in which they differ, if there is one."""
    ours, theirs = stated_in(units), stated_in(others)
    return next((it for it in ours if theirs.get(it, ours[it]) != ours[it]), "")
