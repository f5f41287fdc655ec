"""What `scripts/test` says of the tests that did not run."""

import subprocess
import sys
from pathlib import Path

from support.skipped import reasons_in

TESTS = """
import pytest
def test_passes(): pass
def test_is_known(): pytest.xfail("an open bug")
def test_cannot_run(): pytest.skip("it needs root")
"""


def test_pytests_skips_are_found_but_not_its_expected_failures(tmp_path: Path) -> None:
    (tmp_path / "test_some.py").write_text(TESTS)
    subprocess.run([sys.executable, "-m", "pytest", "--junitxml=out.xml"], cwd=tmp_path, check=True)
    assert [*reasons_in(f"{tmp_path}/out.xml")] == ["it needs root"]


def test_a_skip_is_found_within_a_program_that_passes(tmp_path: Path) -> None:
    test = 'add_test(one /bin/echo "a_test.cpp:3: Skipped\nKnown issue")'
    (tmp_path / "CTestTestfile.cmake").write_text(test)
    subprocess.run(["ctest", "--output-junit", "out.xml"], cwd=tmp_path, check=True)
    assert [*reasons_in(f"{tmp_path}/out.xml")] == ["Known issue"]
