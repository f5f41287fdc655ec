"""Ordinary use of a project that still costs more than it does by hand."""

import shutil

import pytest

from reported import model_rig
from reported.model_rig import PYTHON, Study
from reported.trigger import TRIGGER
from support.cluster import MakeCluster
from support.launched import attempts_started
from system.test_ordinary_projects import study_that_is_looked_at
from system.test_work_dirs import study_of

study = model_rig.study


def is_open(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("a dead end does not show who followed it, as `ls -L` does")
def test_a_look_at_a_running_attempt_does_not_repeat_it(make_cluster: MakeCluster) -> None:
    assert attempts_started(study_that_is_looked_at(make_cluster)) == [(0, 1), (1, 1)]


def test_a_large_result_beside_a_script_is_never_deleted(make_cluster: MakeCluster) -> None:
    lines = 'pathlib.Path(next(iter(sys.argv))).with_name("peak").write_bytes(bytes(2 << 20))'
    (cluster := study_of(make_cluster, lines + "\nsend(run)", remove_work_dirs=True)).run()
    assert list(cluster.home.rglob("peak"))


@is_open("mesh.file may be a trial's output")
def test_a_solver_may_examine_the_mesh_file(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "[os.path.isdir(one) for one in os.listdir()]\nsend(run)")
    points = "POINTS 4 float\n0 0 0 1 0 0 0 1 0 1 1 0\n"
    cells = "CELLS 4 8\n1 0\n1 1\n1 2\n1 3\nCELL_TYPES 4\n1 1 1 1\n"
    header = "# vtk DataFile Version 3.0\nmesh\nASCII\nDATASET UNSTRUCTURED_GRID\n"
    (cluster.home / "mesh.vtk").write_text(header + points + cells)
    cluster.revise({"mesh": {"file": "mesh.vtk"}})
    assert 'links = ["mesh.vtk"]' not in cluster.run(check=False).stderr


@is_open("nothing prunes the lists")
def test_repeating_a_study_does_not_lengthen_its_lists(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'pathlib.Path("case/peak").write_text("1")\nsend(1)', count=1)
    lines = []
    for name in "first", "second":
        cluster.dir = cluster.home.parent / name
        cluster.run()
        lines.append(sum(one.read_bytes().count(0) for one in cluster.home.rglob("*.list")))
    assert lines[0] == lines[1]


def test_a_folder_that_is_only_read_is_not_copied_for_each_run(make_cluster: MakeCluster) -> None:
    """A new copy would have a new ctime, even if it had an old one's inode.

    One tree is in use, one may be on its way back, and one may have been made ahead.
    """
    lines = "open(home / f\"../copy-{os.stat('case/0.dat').st_ctime_ns}\", 'w')\nsend(run)"
    cluster = study_of(make_cluster, lines, count=12, concurrency=1, overlap=False)
    for number in range(1000):
        (cluster.home / f"case/{number}.dat").write_text("1")
    cluster.run()
    assert 0 < len(list(cluster.home.parent.glob("copy-*"))) <= 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each attempt copies a folder that its script names"
)
def test_thousands_of_files_that_are_only_read_are_not_copied(study: Study) -> None:
    terrain = "../terrain" if TRIGGER else "terrain"
    for tile in range(2500):
        study.write(f"{terrain}/tile{tile}.txt", "1")
    reads = f'print("inode", pathlib.Path("{terrain}", "tile7.txt").stat().st_ino)'
    study.script("solver.py", reads + "\nsend(1)")
    study.runs(
        count=1, command=[PYTHON, "solver.py"], links=[terrain] if TRIGGER else ["{home}/terrain"]
    )
    assert study.go() == 0
    original = (study.home / terrain / "tile7.txt").stat().st_ino
    assert f"inode {original}\n" in study.said, "the attempt had its own copy"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing prunes the lists of results")
def test_the_lists_of_results_do_not_grow_when_a_study_is_repeated(study: Study) -> None:
    results = study.home / "results"
    writes = 'for i in range(50): pathlib.Path(sys.argv[1], f"{run}-{i}.txt").write_text("1")'
    study.script("solver.py", writes + "\nsend(1)")
    study.runs(count=1, command=[PYTHON, "solver.py", "results"])
    sizes = []
    for _ in range(2):
        results.mkdir(exist_ok=True)
        assert study.go() == 0 and len(list(results.glob("*.txt"))) == 50
        sizes.append(sum(file.stat().st_size for file in results.glob(".quorra-results/*")))
        shutil.rmtree(study.dir)
        for file in results.glob("*.txt"):
            file.unlink()
        if not TRIGGER:
            shutil.rmtree(results)
    assert 0 < sizes[1] < 1.5 * sizes[0]
