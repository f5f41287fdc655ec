"""The order in which workers take the tests, one at a time, under `--dist loadgroup`."""

import itertools
from pathlib import Path

import pytest

from support.durations import SHORT_S, key_of, recorded

# The system tests of these files may take minutes, as may any test outside tests/system.
LONG_SYSTEM_TESTS = {
    "test_designs",
    "test_error_bounds",
    "test_install",
    "test_large_studies",
    "test_launcher_endings",
    "test_openfoam",
    "test_openfoam_mistakes",
    "test_operations",
    "test_planned_resources",
    "test_site",
}


def shares_a_fixture(test: pytest.Function) -> bool:
    fixtures = test._fixtureinfo.name2fixturedefs.values()
    return any(definitions[-1].scope == "module" for definitions in fixtures)


def is_long(file: Path) -> bool:
    return file.parent.name != "system" or file.stem in LONG_SYSTEM_TESTS


def arrange(tests: list[pytest.Function]) -> None:
    """Long tests come first, so that no worker is left with one when the others have finished.

    The longer a test took when it was last timed, the nearer to the start it is moved. One that
    has not been timed is judged by its file.

    Those of a file are spread out, since together they might want all the memory or all the cores.
    But those that share a fixture go to one worker, in their own order, which makes one long test.
    """
    places, durations = {}, recorded()
    for file, group in itertools.groupby(tests, lambda test: test.path):
        of_file = list(group)
        for index, test in enumerate(of_file):
            if shares_a_fixture(test):
                test.add_marker(pytest.mark.xdist_group(file.stem))
                places[test] = 0.0
            else:
                seconds = durations.get(key_of(test.nodeid), SHORT_S)
                late = 0 if seconds > SHORT_S or is_long(file) else 1
                places[test] = ((index + 0.5) / len(of_file) + late) * SHORT_S / seconds
    tests.sort(key=places.__getitem__)
