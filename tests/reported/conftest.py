"""Each file of open/ is one of the manual's known issues: what goes wrong, and then its tests.

These must fail. But "by chance" follows one whose bug is a race, or depends on the machine.
"""

from pathlib import Path

import pytest

from reported.trigger import TRIGGER

HERE = Path(__file__).parent


def open_bugs() -> dict[str, pytest.MarkDecorator]:
    marks = {}
    for file in HERE.glob("open/*.txt"):
        reason, _, *lines = file.read_text().splitlines()
        for line in lines:
            test = line.removesuffix(" by chance")
            marks[test] = pytest.mark.xfail(reason=reason, strict=test == line)
    return marks


OPEN = open_bugs() if TRIGGER else {}


def pytest_itemcollected(item: pytest.Function) -> None:
    if mark := OPEN.get(f"{item.path.name}::{item.originalname}"):
        item.add_marker(mark)
