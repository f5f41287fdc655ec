"""A benchmark's figures count only if its answers are right, so its check must be able to fail."""

from dataclasses import replace
from pathlib import Path

import pytest

from harness import Study, Workload
from harness.answers import check_answers
from harness.workload import WrongAnswer


def test_hosted_runs_are_retried_and_only_their_true_maps_pass_the_check(tmp_path: Path) -> None:
    workload = Workload(
        runs=60,
        cells=800,
        steps=5,
        ranks=2,
        concurrency=10,
        solver_ranks=5,
        partition="uneven",
        family="spillway",
        scratch=str(tmp_path),
    )
    with Study(workload) as study:
        attempts = study.play(fault="die", fault_at="any", fault_share=0.3, fault_attempts=2)

        poisoned = [attempt for attempt in attempts.all if attempt["poisoned"]]
        assert {len(attempt["sends"]) for attempt in poisoned} == {1, 3, 5}
        assert {attempt["outcome"] for attempt in poisoned} == {"abandoned"}
        assert sorted(attempt["run"] for attempt in attempts.counted) == list(range(60))
        assert study.check()["checked_pairs"] == 800 * 5

        with pytest.raises(WrongAnswer, match="differ from the scalar estimator"):
            check_answers(study.api, replace(workload, seed=2), range(60))
        with pytest.raises(WrongAnswer, match=r"has \[59\] twice or unacknowledged"):
            check_answers(study.api, workload, range(59))
        with pytest.raises(WrongAnswer, match=r"lacks the acknowledged runs \[7\]"):
            check_answers(study.api, workload, [*range(60), 7])
