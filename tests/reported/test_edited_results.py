"""What else happens when an edit has the saved results written again."""

import numpy as np
import pytest

from support.cluster import MakeCluster
from support.given_values import saved, send_runs

KEYS = {"cells": 2, "steps": 1, "fields": {"depth": {"keep_values": True}}, "runs": {"count": 2}}


@pytest.mark.parametrize("command", ["reweight", "up"])
def test_an_edit_leaves_a_report_that_the_user_wrote(
    make_cluster: MakeCluster, command: str
) -> None:
    study = make_cluster(KEYS).up()
    send_runs(study, np.array([[1.0, 1.0], [9.0, 9.0]]))
    (report := study.dir / "report.txt").write_text("My own notes.\n")
    study.quorra("export")
    assert report.read_text() == "My own notes.\n"

    study.revise({"weights": {"withdrawn": [1]}})
    study.quorra(command, study.study_file)

    assert saved(study).depth.values.max() == 1
    assert report.read_text() == "My own notes.\n"
