"""A file that no run uses may change or go. One that a run does use may not."""

import shutil

import pytest

from support.cluster import MakeCluster
from system.test_packages_in_place import extend
from system.test_work_dirs import study_of


@pytest.mark.parametrize("change", ["grows", "is edited", "is removed"])
def test_an_unused_folder_with_a_namesake_of_the_script_may_change(
    make_cluster: MakeCluster, change: str
) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1)
    (archive := cluster.home / "archive").mkdir()
    shutil.copy(cluster.home / "solver.py", archive)
    cluster.run()
    if change == "grows":
        for number in range(2100):
            (archive / f"{number}.png").write_text("1")
    elif change == "is edited":
        (archive / "solver.py").write_text("print(22)\n")
    else:
        shutil.rmtree(archive)
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


def test_an_unused_file_may_be_removed(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1)
    (unused := cluster.home / "case/unused.dat").write_text("1")
    cluster.run()
    unused.unlink()
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


@pytest.mark.parametrize("change", ["removed", "emptied", "linked"])
@pytest.mark.parametrize(
    "lines",
    [
        'send(sum(one.is_file() for one in pathlib.Path("case").iterdir()))',
        'send(os.path.exists("case/we" + "ir.dat"))',
    ],
    ids=["listed", "optional"],
)
def test_a_used_file_that_no_script_names_may_not_go(
    make_cluster: MakeCluster, lines: str, change: str
) -> None:
    cluster = study_of(make_cluster, lines, count=1)
    (cluster.home / "case/other.dat").write_text("2")
    (weir := cluster.home / "case/weir.dat").write_text("1")
    cluster.run()
    weir.unlink()
    if change == "emptied":
        weir.touch()
    elif change == "linked":
        weir.symlink_to("other.dat")
    assert "weir.dat was removed" in extend(cluster, 2).stderr
    assert "2 of 2 runs counted" in extend(cluster, 2, "--same-model").stdout


def test_a_namesake_that_runs_do_use_may_not_be_edited(make_cluster: MakeCluster) -> None:
    lines = 'send(len(open("arch" + "ive/solver.py").read()))'
    cluster = study_of(make_cluster, lines, count=1)
    (archive := cluster.home / "archive").mkdir()
    (archive / "solver.py").write_text("K = 1\n")
    cluster.run()
    (archive / "solver.py").write_text("K = 22\n")
    assert "archive/solver.py was changed" in extend(cluster, 2).stderr
