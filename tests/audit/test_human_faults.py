"""Mistakes and strangers under load, with the checker judging what clients saw."""

from pathlib import Path

import pytest

from audit.checker.promises import violations
from audit.rig import directory_faults, human_faults
from audit.rig.faults import faults_in
from audit.rig.layouts import LAYOUTS
from audit.rig.rig import why_not_isolated
from audit.rig.stranger import why_no_stranger

FAULTS = faults_in(human_faults)
pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("who", ["operator", "stranger"])
def test_every_promise_is_kept_whatever_people_do(tmp_path: Path, who: str) -> None:
    if who == "stranger" and why_no_stranger():
        pytest.skip(why_no_stranger())
    rig = LAYOUTS["six"].rig(tmp_path, 1, {}, rate=4)
    with rig.playing():
        for name, fault in FAULTS.items():
            if name.startswith("stranger") == (who == "stranger"):
                fault.play(rig)
    assert not violations(rig.history()), f"the study and its record are in {tmp_path}"


@pytest.mark.parametrize("owner", ["root", pytest.param("ordinary", marks=pytest.mark.ordinary)])
def test_every_promise_is_kept_whatever_is_done_to_a_hosts_directory(
    tmp_path: Path, owner: str
) -> None:
    rig = LAYOUTS["six"].rig(tmp_path, 1, {}, rate=4)
    with rig.playing():
        for fault in faults_in(directory_faults).values():
            if not (fault.needs_root and why_not_isolated()):
                fault.play(rig)
    assert not violations(rig.history()), f"the study and its record are in {tmp_path}"
