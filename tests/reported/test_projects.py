"""Ordinary use of a project that still costs more than it does by hand."""

import pytest

from support.cluster import MakeCluster
from support.launched import attempts_started
from system.test_ordinary_projects import study_that_is_looked_at


@pytest.mark.xfail(strict=True, reason="a dead end does not show who tried it")
def test_a_look_at_a_running_attempt_does_not_repeat_it(make_cluster: MakeCluster) -> None:
    assert attempts_started(study_that_is_looked_at(make_cluster)) == [(0, 1), (1, 1)]
