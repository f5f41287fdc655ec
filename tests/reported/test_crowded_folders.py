"""Results in a crowded folder, and the comment that a stale study file needs."""

import pytest

from support.cluster import MakeCluster, private_network
from system.test_edits import ONLY_SOLVERS
from system.test_work_dirs import study_of

WRITES_AFTER_FINISH = 'send(run)\npathlib.Path(f"../GAUGES/peak-{run}".lower()).write_text("1")'


@pytest.mark.parametrize("others", [5, 40, 300])
@pytest.mark.parametrize("mode", [0o1777, 0o755])
def test_a_folder_in_a_common_place_takes_results_after_finish(
    make_cluster: MakeCluster, others: int, mode: int
) -> None:
    cluster = study_of(make_cluster, WRITES_AFTER_FINISH, count=1)
    (common := cluster.home.parent).chmod(mode)
    for name in ["gauges", *(f"other-{number}" for number in range(others))]:
        (common / name).mkdir()
    cluster.run()
    assert (common / "gauges/peak-0").exists()


@pytest.mark.parametrize("is_new", [True, False])
def test_the_comment_that_extend_asks_for_is_enough(
    make_cluster: MakeCluster, is_new: bool
) -> None:
    network, study = private_network(), {"design": {"table": "t.csv"}, "runs": {"count": 2}}
    here, there = ("--host", network + "1"), ("--host", network + "2")
    first, second = make_cluster(study), make_cluster()
    (table := first.home / "t.csv").write_text("q\n1\n2\n")
    first.up(*here).quorra("invite", invitation := first.home / "invitation")
    second.quorra("server", "--invitation", invitation, *there, *ONLY_SOLVERS)
    first.revise({"runs": {"max_attempts": 9}})
    first.up(*here).down()
    for record in [*first.dir.rglob("*.given"), *second.dir.rglob("*.given")]:
        record.unlink()  # earlier releases kept none
    first.quorra("server", *here)

    commented = first.study_file.read_text() + "# This one is right.\n"
    if not is_new:
        first.study_file.write_text(commented)
    table.write_text("q\n1\n2\n3\n")
    if "add a comment" not in first.quorra("extend", 3, check=False).stderr:
        pytest.fail("no comment was asked for")
    first.study_file.write_text(commented)
    assert first.quorra("up", first.study_file, check=False).returncode == (0 if is_new else 2)
