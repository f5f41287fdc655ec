"""Preparations that a continued run's later jobs lack, and that nothing asks about."""

import pytest

from support.cluster import MakeCluster
from support.given_values import saved
from system.test_continued_inputs import study_of

AFTER_ATTACH = "(step == 0 and edit('made', '12')) or first_in('made', 'beside')"


class WrongMap(Exception):
    """Only this is the expected failure."""


@pytest.mark.xfail(strict=True, raises=WrongMap, reason="it looks like a snapshot or a log")
@pytest.mark.parametrize(
    "prepare, read",
    [
        ("", AFTER_ATTACH),
        ("if step == 0: edit('made.out', '12')", "first_in('made.out', 'beside')"),
    ],
    ids=["after attach", "called like a log"],
)
def test_an_optional_input_that_the_first_job_makes_at_the_top_is_kept_or_asked_about(
    make_cluster: MakeCluster, prepare: str, read: str
) -> None:
    cluster = study_of(make_cluster, prepare, read)
    done = cluster.run(check=False)
    if done.returncode:
        assert "continued_inputs" in done.stderr
    elif (sent := saved(cluster)["depth_max"].values[:, 0].tolist()) != [12] * 3:
        raise WrongMap(sent)
