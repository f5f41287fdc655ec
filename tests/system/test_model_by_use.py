"""The model has all that is listed or used, and none of the user's other work."""

import sys

import pytest

from support.cluster import MakeCluster
from support.preload import preload
from system.test_work_dirs import assert_each_run_sent_its_number, study_of

LINES = """
pathlib.Path(f"../results/{run}.txt").write_text("done")
send(run + int(open("../gis/dem.asc").read()))
"""


@pytest.mark.parametrize("file", ["other/a.txt", "results/peak.tif", "gis/project.qgz"])
def test_a_file_that_no_run_uses_may_change(make_cluster: MakeCluster, file: str) -> None:
    cluster = study_of(make_cluster, LINES, count=1)
    for folder in "other", "results", "gis":
        (cluster.home.parent / folder).mkdir(exist_ok=True)
    (cluster.home.parent / "gis/dem.asc").write_text("0")
    (cluster.home.parent / "gis/project.qgz").write_text("saved")
    cluster.run()
    (cluster.home.parent / file).write_text("saved again")
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("notes", ["notes.txt", "case/notes.txt"])
def test_notes_beside_a_script_may_be_edited(make_cluster: MakeCluster, notes: str) -> None:
    command = [sys.executable, "case/solver.py", "{home}"]
    cluster = study_of(make_cluster, "send(run)", count=1, command=command)
    (cluster.home / "solver.py").rename(cluster.home / "case/solver.py")
    (cluster.home / notes).write_text("Began it.\n")
    cluster.run()
    (cluster.home / notes).write_text("Began it. It looks right.\n")
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("heading", ["", "Sat Jan 9\n"])
def test_a_transcript_may_have_a_heading(make_cluster: MakeCluster, heading: str) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1, links=["."])
    (cluster.home / "screen.txt").write_text(heading)
    (cluster.home / "screen.txt").write_text(heading + cluster.run().stdout)
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize("name", ["inflow.dat", "inflow.out", "inflow.d", "inflow.mod"])
def test_an_edit_of_a_listed_file_is_refused(make_cluster: MakeCluster, name: str) -> None:
    lines = 'send(next(pathlib.Path().glob("inflow*")).read_text())'
    cluster = study_of(make_cluster, lines, count=1, links=[name])
    (cluster.home / name).write_text("1")
    cluster.run()
    (cluster.home / name).write_text("22")
    cluster.revise({"runs": {"count": 2}})
    assert f"{name} was changed" in cluster.run(check=False).stderr


def test_an_unspelt_file_in_a_spelt_folder_may_not_change(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'send(open("../gis/" + "DEM".lower()).read())', count=1)
    (cluster.home.parent / "gis").mkdir()
    (dem := cluster.home.parent / "gis/dem").write_text("0")
    cluster.run()
    dem.write_text("10")
    cluster.revise({"runs": {"count": 2}})
    assert "dem was changed" in cluster.run(check=False).stderr


def test_a_run_may_write_over_a_trials_log(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'send(run + os.system("date > trial.log"))')
    (cluster.home / "trial.log").write_text("the trial's")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
    assert (cluster.home / "trial.log").read_text() == "the trial's"


GOES_AS_IT_IS_COPIED = r"""
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int openat(int folder, const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  if (strstr(path, "plot.py") && !(flags & O_NONBLOCK)) unlink(path);
  return syscall(SYS_openat, folder, path, flags, va_arg(more, int));
}
"""


def test_an_edited_file_that_no_run_uses_may_vanish(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1)
    (plot := cluster.home / "plot.py").write_text("# saved")
    cluster.run()
    plot.write_text("# saved again")
    cluster.revise({"runs": {"count": 2}})
    cluster.environment |= preload(GOES_AS_IT_IS_COPIED, cluster.home.with_name("goes.so"))
    cluster.run()
    assert not plot.exists()
    assert_each_run_sent_its_number(cluster)
