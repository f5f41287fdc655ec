"""Ordinary use of a project that still costs more than it does by hand."""

import subprocess

import pytest

from support.cluster import MakeCluster
from support.launched import attempts_started
from system.test_ordinary_projects import study_that_is_looked_at
from system.test_work_dirs import assert_each_run_sent_its_number, study_of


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


@pytest.mark.xfail(strict=True, reason="git takes a dead end for a changed file")
def test_a_clean_checkout_is_clean_for_its_runs(make_cluster: MakeCluster) -> None:
    lines = 'send(run + ("dirty" in os.popen("git describe --always --dirty").read()))'
    cluster = study_of(make_cluster, lines)
    (cluster.home / "notes.txt").write_text("no input")
    commit = "git init && git add . && git -c user.name=a -c user.email=a@example.org commit -m a"
    subprocess.run(commit, shell=True, cwd=cluster.home, check=True, capture_output=True)
    cluster.run()
    assert_each_run_sent_its_number(cluster)
