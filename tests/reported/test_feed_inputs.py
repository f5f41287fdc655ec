"""Solvers' files and tables are read rightly, or refused."""

import subprocess
from pathlib import Path

import h5py
import numpy as np

from support.cluster import QUORRA, MakeCluster
from support.studies import check_file, synthetic_study
from system.test_feed_every_way import STUDY
from system.test_feed_preview import preview


def test_a_weirs_coefficient_may_give_litres(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file["h"] = np.ones((3, 6))
        file["h"].attrs["units"] = "m"
    study = f'{STUDY}fields.flow.units = "l/s"'
    assert preview(tmp_path, "--field=flow=out.h5:=1380 * h^2.5", study=study).returncode == 0


def test_a_column_that_may_be_all_thousands_is_refused(tmp_path: Path) -> None:
    (tmp_path / "t.csv").write_text("q;gate\n1.950;12\n1.200;15\n2.350;8\n")
    (tmp_path / "study.toml").write_text(f'{STUDY}fields.depth = {{}}\ndesign.table = "t.csv"')
    done = subprocess.run([QUORRA, "plan", tmp_path / "study.toml"], capture_output=True, text=True)
    assert done.returncode == 2 and "thousands" in done.stderr


def test_a_study_that_has_taken_such_points_for_decimal_goes_on(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(2, changes={"design": {"table": "t.csv"}}))
    table = "stage,gate\n1.950,12\n1.200,15\n2.350,8\n"
    (study.home / "t.csv").write_text(table)
    study.up().down()
    (study.home / "t.csv").write_text(table.replace(",", ";"))
    study.up().quorra("extend", 3)
    study.run()
    assert sorted(check_file(study, planned_runs=2)) == [0, 1, 2]
