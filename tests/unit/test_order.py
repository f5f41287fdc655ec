"""Tests that took long in one run start first in the next."""

import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from support import durations, order


class Collected:
    """What `arrange` reads of a test."""

    def __init__(self, nodeid: str) -> None:
        self.nodeid = nodeid
        self.path = Path(nodeid.partition("::")[0])
        self._fixtureinfo = SimpleNamespace(name2fixturedefs={})


def test_the_longest_tests_start_first(monkeypatch: pytest.MonkeyPatch) -> None:
    names = [f"tests/system/test_{file}.py::test_{case}" for file in "abc" for case in "xyz"]
    timed = {"tests.system.test_c.test_z": 280, "tests.system.test_b.test_z": 60}
    monkeypatch.setattr(order, "recorded", lambda: timed)
    tests: list[Any] = [Collected(name) for name in names]
    order.arrange(tests)
    assert [test.nodeid for test in tests[:2]] == [names[8], names[5]]
    assert sorted(test.nodeid for test in tests) == names


def test_a_report_gives_the_durations_under_the_names_that_are_looked_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "tests").mkdir()
    (tmp_path / "pytest.ini").touch()
    (tmp_path / "tests/test_a.py").write_text(
        "import pytest\n"
        "@pytest.mark.parametrize('case', ['x/y.py'])\n"
        "def test_runs(case): pass\n"
        "def test_skips(): pytest.skip()\n"
    )
    command = [sys.executable, "-m", "pytest", "--junitxml=report.xml"]
    subprocess.run(command, cwd=tmp_path, check=True)
    runs = durations.key_of("tests/test_a.py::test_runs[x/y.py]")
    skips = durations.key_of("tests/test_a.py::test_skips")
    monkeypatch.setattr(durations, "SHORT_S", -1)
    after = durations.updated({runs: 9999, skips: 50}, [tmp_path / "report.xml"])
    assert after.keys() == {runs, skips}
    assert after[runs] < 9999 and after[skips] == 50
