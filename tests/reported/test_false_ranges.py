"""A rank keeps within the plan's memory, although the study file's range is false."""

from pathlib import Path

import pytest

from reported.three_servers_rig import ThreeServers, study_of
from reported.trigger import TRIGGER
from support.cluster import within
from support.open_bugs import is_open_but_not_run
from support.synthetic import Ensemble


@is_open_but_not_run("the plan's largest summary rests on the range", "it takes many minutes")
@pytest.mark.timeout(1800)
def test_a_fine_error_with_far_too_narrow_a_range(tmp_path: Path) -> None:
    field = {"absolute_error": 1e-6, "expected_range": [0, 1e-5] if TRIGGER else [-10, 10]}
    with ThreeServers(tmp_path, study_of(3072, 1, 60_000, field, {"concurrency": 32})) as site:
        most = 1.5 * site.plan["rank_host_loss_memory_bytes"]

        def peak() -> int:
            return max(server.peak_memory_of_rank() for server in site.servers)

        solvers = site.play(Ensemble("normal", 3072, 1), 60_000, 32)
        assert within(1500, lambda: solvers.poll() is not None or peak() > most, 0.3)
        assert peak() <= most
