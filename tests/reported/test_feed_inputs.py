"""Solvers' files and tables are read rightly, or refused."""

import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest

from support.cluster import QUORRA, MakeCluster
from system.test_feed_every_way import SECONDS, STUDY
from system.test_feed_labels import write
from system.test_feed_mistakes import feed, folder_of
from system.test_feed_preview import preview


@pytest.mark.xfail(strict=True, reason="a term whose constant has a dimension is not checked")
def test_a_velocity_head_in_feet_is_not_mapped_as_metres(tmp_path: Path) -> None:
    write(tmp_path / "out.h5", SECONDS, "out/v", {"units": "ft/s"}, "v")
    study = f'{STUDY}fields.head.units = "m"'
    assert preview(tmp_path, "--field=head=out.h5:='out/v'^2 / 64.4", study=study).returncode == 2


@pytest.mark.xfail(strict=True, reason="by hand, nothing shows who wrote a series' first file")
def test_delete_by_hand_spares_an_initial_state(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 6, "steps": 3, "fields": {"depth": {}}}).up()
    files = [folder_of(cluster, 0) / f"out-{step}.h5" for step in range(3)]
    for path in files:
        with h5py.File(path, "w") as file:
            file["depth"] = np.ones(6)
    subprocess.run(["touch", "-d", "last year", files[0]], check=True)
    assert feed(cluster, 0, "--field=depth=out-*.h5", "--delete").returncode == 0
    assert files[0].exists()


@pytest.mark.xfail(strict=True, reason="thousands are doubted only beside other numbers")
def test_a_column_that_may_be_all_thousands_is_refused(tmp_path: Path) -> None:
    (tmp_path / "t.csv").write_text("q;gate\n1.950;12\n1.200;15\n2.350;8\n")
    (tmp_path / "study.toml").write_text(f'{STUDY}fields.depth = {{}}\ndesign.table = "t.csv"')
    done = subprocess.run([QUORRA, "plan", tmp_path / "study.toml"], capture_output=True, text=True)
    assert done.returncode == 2 and "thousands" in done.stderr
