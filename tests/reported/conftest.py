"""Each file of open/ is one of the README's known issues: what goes wrong, and then its tests."""

from pathlib import Path

import pytest

from reported.trigger import TRIGGER

HERE = Path(__file__).parent


def open_bugs() -> dict[str, str]:
    """What goes wrong in each test that is expected to fail, or in each such case of a test."""
    reasons = {}
    for file in HERE.glob("open/*.txt"):
        reason, *tests = file.read_text().splitlines()
        reasons.update({test: reason for test in tests if test})
    return reasons


OPEN = open_bugs() if TRIGGER else {}


def pytest_itemcollected(item: pytest.Function) -> None:
    for name in {item.name, item.originalname}:
        if reason := OPEN.get(f"{item.path.name}::{name}"):
            item.add_marker(pytest.mark.xfail(reason=reason, strict=True))
