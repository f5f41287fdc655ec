"""Dry marks that are still misjudged."""

from pathlib import Path

import numpy as np

from reported.files_rig import Study
from reported.test_fed_meanings import solve


def test_water_never_arrives_on_ground_with_a_high_mark(tmp_path: Path) -> None:
    fields = 'h.missing = 9999\na = {derive = "arrival_time", from = "h", above = 0.1}'
    study = Study(tmp_path)
    try:
        solve(study, fields, "run.send('h', 0, [1, np.nan])")
        assert study.read("a_max").ravel().tolist() == [0, np.inf]
    finally:
        study.close()
