"""An edit of a study has its saved results written again, and spares the user's own files."""

import contextlib

import numpy as np
import pytest
import xarray

from reported import model_rig
from reported.model_rig import Study
from reported.trigger import TRIGGER
from support.cluster import MakeCluster, private_network, wait_until
from support.given_values import saved, send_runs
from system.test_edits import ONLY_SOLVERS

study = model_rig.study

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


def test_saved_maps_do_not_keep_a_run_that_a_start_has_withdrawn(study: Study) -> None:
    send_runs(study.up(), np.array([[1.0, 1.0], [9.0, 9.0]]))
    study.quorra("export")
    study.revise({"weights": {"withdrawn": [1]}})
    study.quorra("up", study.study_file, *(["--no-wait"] if TRIGGER else []))
    if (study.dir / "maps.nc").exists():
        assert study.maps().depth.values.max() == 1


@pytest.mark.parametrize("edit", ["of a stopped study", "on another host"])
def test_saved_maps_follow_an_edit_that_no_command_waits_for(
    make_cluster: MakeCluster, edit: str
) -> None:
    network = private_network()
    here, there = ("--host", network + "1"), ("--host", network + "2")
    keys = {
        "cells": 2,
        "steps": 1,
        "fields": {"depth": {"keep_values": True}},
        "runs": {"count": 2},
    }
    first, second = make_cluster(keys).up(*here), make_cluster(keys)
    send_runs(first, np.array([[1.0, 1.0], [9.0, 9.0]]))
    first.quorra("export")
    old = (maps := first.dir / "maps.nc").read_bytes()
    if edit == "on another host":
        first.quorra("invite", invitation := first.home / "invitation")
        second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
        second.revise({"weights": {"withdrawn": [1]}})
        second.up(*there)
    else:
        first.down()
        first.revise({"weights": {"withdrawn": [1]}})
        first.up(*here, "--no-wait")

    def is_renewed() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return maps.read_bytes() != old and not list(first.dir.glob("*.outdated"))
        return False

    wait_until(is_renewed, "new maps")
    with xarray.open_dataset(maps) as saved:
        assert saved.depth.values.max() == 1
