"""Marks for the tests of open bugs, each of which is in docs/operating/known-issues.md.

Such a test asserts the right outcome. Remove its mark when the bug is mended.
"""

import pytest


def is_open(reason: str) -> pytest.MarkDecorator:
    """For a quick test that fails every time."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def is_open_but_not_run(reason: str, why_not: str) -> pytest.MarkDecorator:
    """For one that is too long or too large for the suite, or that judges by the clock."""
    return pytest.mark.xfail(run=False, reason=f"{reason} ({why_not}, so give --runxfail)")
