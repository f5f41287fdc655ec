"""Ordinary use of a project that still costs more than it does by hand."""

import pytest

from support.cluster import MakeCluster
from support.launched import attempts_started
from system.test_ordinary_projects import study_that_is_looked_at
from system.test_work_dirs import study_of


@pytest.mark.xfail(strict=True, reason="a dead end does not show who tried it")
def test_a_look_at_a_running_attempt_does_not_repeat_it(make_cluster: MakeCluster) -> None:
    assert attempts_started(study_that_is_looked_at(make_cluster)) == [(0, 1), (1, 1)]


@pytest.mark.xfail(strict=True, reason="all the data in a named folder is part of the model")
def test_runs_may_append_to_a_table_among_their_inputs_by_its_absolute_path(
    make_cluster: MakeCluster,
) -> None:
    lines = 'print(run, file=open(home / "case/peaks.csv", "a"), flush=True)\nsend(run)'
    cluster = study_of(make_cluster, lines, count=1)
    cluster.run()
    cluster.revise({"runs": {"count": 2}})
    cluster.run()
