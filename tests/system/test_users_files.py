"""A study leaves the user's own files as they are."""

import subprocess

import h5py
import pytest

from support.cluster import MakeCluster
from support.given_values import echo_study, play_ids, write_table
from support.launched import script_solver


def test_a_new_study_destroys_no_file_of_the_users(make_cluster: MakeCluster) -> None:
    cluster = echo_study(make_cluster, [1, 2])
    own = [cluster.dir / name for name in ("runs/0/1/U", "runs/1/1/U", "design.csv", "report.txt")]
    for file in own:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("the only copy")
    cluster.run(check=False)
    files = [file for file in cluster.dir.rglob("*") if file.is_file()]
    kept = [file for file in files if file.stat().st_size == len("the only copy")]
    assert [file.read_bytes() for file in kept].count(b"the only copy") == len(own)


def test_a_template_is_not_copied_into_itself(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 1, "templates": ["."]}})
    script_solver(cluster)
    # The copying ends only when the path is too long. This name leaves room for three levels.
    cluster.dir = cluster.home.joinpath(*["d" * 250] * 4)
    cluster.dir.parent.mkdir(parents=True)
    try:
        cluster.run(check=False)
        found = ["find", "runs", "-name", "secret"]
        if (cluster.dir / "runs").exists():
            assert len(subprocess.check_output(found, cwd=cluster.dir).splitlines()) == 0
    finally:
        subprocess.run(["rm", "-rf", str(cluster.dir / "runs")])


@pytest.mark.ordinary
def test_a_study_in_the_projects_folder_leaves_its_files_and_edits(make_cluster: MakeCluster):
    cluster = echo_study(make_cluster, [1, 2, 3])
    cluster.dir = cluster.home
    cluster.home.chmod(0o700)
    own = [cluster.home / name for name in ("design.csv", "logs/job.out", "meshes/dam.msh")]
    for file in own:
        file.parent.mkdir(exist_ok=True)
        file.write_text("the only copy")
    cluster.revise({"runs": {"templates": ["."]}})
    cluster.run()
    assert not [*cluster.dir.glob("runs/*/*/secret"), *cluster.dir.glob("runs/*/*/runs")]

    (cluster.dir / "runs/2/1").mkdir(parents=True)
    (cluster.dir / "runs/2/1/U").write_text("the only copy")
    write_table(cluster, [1, 2, 30])
    cluster.revise({"runs": {"count": 3}})
    edited = cluster.study_file.read_text()
    cluster.quorra("runs")  # which starts the study as it last was
    assert cluster.study_file.read_text() == edited
    cluster.run()
    kept = [*own, cluster.dir / "runs/2/1.earlier/U"]
    assert [file.read_text() for file in kept] == ["the only copy"] * 4


@pytest.mark.ordinary
def test_an_export_for_paraview_replaces_only_its_own_arrays(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"mesh": {"shape": [50, 20]}}).up()
    play_ids(cluster, range(2))
    with h5py.File(cluster.home / "dam.h5", "w") as model:
        model["bed"] = [1, 2, 3]
    (cluster.home / "notes.h5").write_text("the only copy")
    for name in "dam", "notes":
        before = (cluster.home / f"{name}.h5").read_bytes()
        refused = cluster.quorra("export", cluster.home / f"{name}.xmf", check=False)
        assert (cluster.home / f"{name}.h5").read_bytes() == before
        assert f"{name}.h5" in refused.stderr
    for _ in range(2):
        cluster.quorra("export", cluster.home / "flood.xmf")


@pytest.mark.ordinary
def test_an_export_for_paraview_leaves_its_namesakes_arrays(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"mesh": {"shape": [50, 20]}}).up()
    play_ids(cluster, range(2))
    for first, second in ("a.xmf", "a.xdmf"), ("b&c.xdmf", "b&c.xmf"):
        cluster.quorra("export", cluster.home / first, "--step=0")
        before = (arrays := (cluster.home / first).with_suffix(".h5")).read_bytes()
        refused = cluster.quorra("export", cluster.home / second, "--step=1", check=False)
        assert arrays.read_bytes() == before and first in refused.stderr
        (cluster.home / first).unlink()
        cluster.quorra("export", cluster.home / second)
