"""The feed's own looks at the work directory are not taken for the solver's use of an input."""

import sys

import pytest

from support.cluster import MakeCluster
from system.test_work_dirs import assert_each_run_sent_its_number, study_of

WRITES = """
os.mkdir("1")
h5py.File("{}flood-0.h5", "w")["depth"] = numpy.full(4, float(run))
"""


@pytest.mark.parametrize(
    "options, folder, other",
    [
        ([], "", "trial/flood-0.h5"),
        (["--delete"], "", "trial/flood-0.h5"),  # as in docs/guide/feed.md
        (["--delete"], "", "notes.txt"),
        ([], "*/", "notes.txt"),
        (["--delete"], "*/", "trial/flood-0.h5"),
    ],
    ids=["kept", "guide", "notes", "folder", "both"],
)
def test_the_feed_uses_no_unnamed_file(
    make_cluster: MakeCluster, options: list[str], folder: str, other: str
) -> None:
    feed = ["quorra", "feed", "--field", f"depth={folder}flood-*.h5:depth", *options, "--"]
    command = [*feed, sys.executable, "solver.py", "{home}"]
    cluster = study_of(make_cluster, WRITES.format(folder.replace("*", "1")), command=command)
    (cluster.home / other).parent.mkdir(exist_ok=True)
    (cluster.home / other).write_text("no input")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_a_wildcard_finds_output_below_an_unnamed_file(make_cluster: MakeCluster) -> None:
    feed = ["quorra", "feed", "--field", "depth=*/*/flood-*.h5:depth", "--"]
    command = [*feed, sys.executable, "solver.py", "{home}"]
    cluster = study_of(make_cluster, WRITES.format("out/a/"), command=command)
    (cluster.home / "out/a").mkdir(parents=True)
    (cluster.home / "out/notes.txt").write_text("no input")
    cluster.run()
    assert_each_run_sent_its_number(cluster)
