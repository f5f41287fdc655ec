"""Wrong runs whose files are, byte for byte, those of a sound one."""

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

from system.test_feed_every_way import SECONDS, STUDY
from system.test_feed_preview import preview


def write(path: Path, times: Any) -> None:
    with h5py.File(path, "w") as file:
        file["depth"], file["time"] = np.ones((len(times), 6)), times


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they may count steps of 0.5 s")
def test_bare_times_of_twice_the_interval_are_refused(tmp_path: Path) -> None:
    write(tmp_path / "out.h5", 2 * SECONDS)
    assert preview(tmp_path, "--field=depth=out.h5", study=STUDY + "[fields.depth]").returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a short storm leaves the same")
def test_a_run_that_a_stop_file_has_cut_is_refused(tmp_path: Path) -> None:
    write(tmp_path / "whole.h5", SECONDS)
    write(tmp_path / "cut.h5", SECONDS[:2])
    (tmp_path / "STOP").touch()
    solver = "if rm STOP; then cp cut.h5 out.h5; else cp whole.h5 out.h5; fi; echo END >log"
    options = "--field=depth=out.h5", "--ended=log:END", "--", "sh", "-c", solver
    assert preview(tmp_path, *options, study=STUDY + "fields.depth.after_end = 0").returncode
