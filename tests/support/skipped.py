"""Says how many tests were skipped and why, if any were, from pytest's and CTest's JUnit files."""

import re
import sys
from collections import Counter
from typing import Iterator
from xml.etree import ElementTree

# To CTest a whole program is one test, so only its output shows what GoogleTest skipped.
_GOOGLE_TEST = re.compile(r":\d+: Skipped\n(.*)")


def reasons_in(file: str) -> Iterator[str]:
    for case in ElementTree.parse(file).iter("testcase"):
        own = [one for one in case.iter("skipped") if one.get("type") != "pytest.xfail"]
        inner = _GOOGLE_TEST.findall(case.findtext("system-out", ""))
        yield from inner or (one.get("message", "") for one in own)


if __name__ == "__main__":
    if reasons := Counter(reason for file in sys.argv[1:] for reason in reasons_in(file)):
        print(f"No check failed, but {reasons.total()} of the tests did not run:")
        for reason, count in reasons.most_common():
            print(f"{count:5} skipped: {reason}")
