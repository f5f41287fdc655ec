"""How long the long tests take, so that order.py can start them first.

Give this script the JUnit files that `scripts/test` leaves in build/test-results. It updates
tests/durations.json with the tests that they name.
"""

import json
import sys
from pathlib import Path
from typing import Iterable
from xml.etree import ElementTree

FILE = Path(__file__).parents[1] / "durations.json"
SHORT_S = 20  # a test that takes no longer is not recorded


def key_of(node_id: str) -> str:
    """A test's name as JUnit has it: tests/a/test_b.py::test_c is tests.a.test_b.test_c."""
    path, _, name = node_id.partition("::")
    return f"{path.removesuffix('.py').replace('/', '.')}.{name}"


def recorded() -> dict[str, int]:
    return json.loads(FILE.read_text())


def updated(durations: dict[str, int], reports: Iterable[str | Path]) -> dict[str, int]:
    """The longest come first. A test that was skipped, or has failed, keeps its earlier figure."""
    timed = {
        f"{case.attrib['classname']}.{case.attrib['name']}": round(float(case.attrib["time"]))
        for report in reports
        for case in ElementTree.parse(report).iter("testcase")
        if case.get("classname", "").startswith("tests.") and len(case) == 0
    }
    longest = sorted((durations | timed).items(), key=lambda test: (-test[1], test[0]))
    return {name: seconds for name, seconds in longest if seconds > SHORT_S}


if __name__ == "__main__":
    FILE.write_text(json.dumps(updated(recorded(), sys.argv[1:]), indent=0) + "\n")
