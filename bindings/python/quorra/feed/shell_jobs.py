"""Reads just enough of a shell script to tell whether each of its jobs has its own folder.

A subshell shows nothing of its variables, and is forked too soon after mktemp for a clock to tell.
"""

from __future__ import annotations

import re

_IN_BACKGROUND = re.compile(r"(?:\s*\d?>>?(?:&\d|\s*[^\s;&|()]+))*[ \t]*&(?![&>])")
_FUNCTION = re.compile(r"(\w+)\s*\(\)\s*$|function\s+(\w+)\s*$")


def _groups(text: str) -> list[tuple[int, int]]:
    """Where each pair of brackets or braces begins and ends. Nothing, unless all are paired."""
    opened, groups = [], []
    for mark in re.finditer("[(){}]", text):
        if mark[0] in "({":
            opened.append(mark.start())
        elif not opened or text[opened[-1]] + mark[0] not in ("()", "{}"):
            return []
        else:
            groups.append((opened.pop(), mark.end()))
    return [] if opened else groups


def _is_job(text: str, start: int, end: int) -> bool:
    """It is put in the background, or is the body of a function that always is."""
    if not (function := _FUNCTION.search(text[max(start - 200, 0) : start])):
        return text[start - 1 : start] != "$" and bool(_IN_BACKGROUND.match(text, end))
    mentions = list(re.finditer(rf"\b{function[1] or function[2]}\b[^\n;&|()>]*", text))
    return sum(not _IN_BACKGROUND.match(text, one.end()) for one in mentions) == 1


def only_jobs_make_the_fed_folder(script: str) -> bool:
    """Whether the shell itself never learns what mktemp makes, and a feed is given that."""
    text = script.replace("\\\n", " ")
    jobs = [group for group in _groups(text) if _is_job(text, *group)]
    calls = [one.start() for one in re.finditer("mktemp", text)]
    names = re.findall(r"""(\w+)="?(?:\$\(|`)\s*mktemp""", text)
    is_fed = any(re.search(rf"feed\b[^\n;&|]*\$\{{?{name}\b", text) for name in names)
    return is_fed and all(any(start < call < end for start, end in jobs) for call in calls)
