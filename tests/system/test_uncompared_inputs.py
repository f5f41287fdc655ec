"""After an edit of an input that the model's record leaves out, no map may mix two models."""

import os
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, MakeCluster
from support.open_bugs import is_open
from system.test_packages_in_place import extend
from system.test_recorded_model import values
from system.test_work_dirs import study_of


def assert_one_model_after_an_edit(cluster: Cluster, file: Path, form: str = "{}") -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(form.format(1))
    cluster.run()
    file.write_text(form.format(22))
    extend(cluster, 2)
    assert set(values(cluster).values()) == {1}


def study_that_reads(make_cluster: MakeCluster, path: str, **runs: Any) -> Cluster:
    return study_of(make_cluster, f"send(open({path}).read())", count=1, **runs)


@is_open("installed software is not compared")
def test_an_installed_package(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = study_of(make_cluster, "import friction\nsend(friction.K)", count=1)
    installed = tmp_path / "python/lib/site-packages"
    cluster.environment["PYTHONPATH"] += f":{installed}"
    assert_one_model_after_an_edit(cluster, installed / "friction.py", "K = {}")


@is_open("only a tracer could see the file being opened")
def test_a_file_whose_absolute_path_is_computed(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = study_that_reads(make_cluster, 'os.environ["PLACE"][::-1]')
    cluster.environment["PLACE"] = str(file := tmp_path / "far/away/roughness")[::-1]
    assert_one_model_after_an_edit(cluster, file)


@pytest.mark.parametrize(
    "name", ["gauge.dat", pytest.param("gauge.log", marks=is_open("it is taken for a log"))]
)
def test_a_shared_file(make_cluster: MakeCluster, name: str) -> None:
    cluster = study_that_reads(make_cluster, repr(name), links=["{home}/" + name])
    assert_one_model_after_an_edit(cluster, cluster.home / name)


@pytest.mark.parametrize(
    "tiles", [10, pytest.param(2100, marks=is_open("only the first 2,000 are compared"))]
)
def test_the_last_entry_of_a_shared_folder(make_cluster: MakeCluster, tiles: int) -> None:
    cluster = study_that_reads(make_cluster, 'os.environ["TILE"]', links=["{home}/tiles"])
    (cluster.home / "tiles").mkdir()
    for tile in range(tiles):
        (cluster.home / f"tiles/{tile:04}").write_text("0")
    cluster.environment["TILE"] = last = "tiles/" + os.listdir(cluster.home / "tiles")[-1]
    assert_one_model_after_an_edit(cluster, cluster.home / last)


@pytest.mark.parametrize(
    "files", [10, pytest.param(1100, marks=is_open("only the first 1,000 are compared"))]
)
def test_the_last_of_a_counted_runs_own_files(make_cluster: MakeCluster, files: int) -> None:
    cluster = study_of(make_cluster, "send(1)", count=1, links=["rain/{run}"])
    for run in 0, 1:
        (folder := cluster.home / f"rain/{run}").mkdir(parents=True)
        for number in range(files):
            (folder / f"{number:04}").write_text("1")
    cluster.run()
    (cluster.home / f"rain/0/{files - 1:04}").write_text("22")
    assert extend(cluster, 2).returncode == 2
