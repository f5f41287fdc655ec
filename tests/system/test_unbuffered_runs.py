"""Runs that are too big for their solvers to keep, under load."""

from pathlib import Path

from pinned_runs import UnbufferedRuns, measure


def test_unbuffered_and_ordinary_runs_all_count_through_scarce_staging_and_a_crash(tmp_path: Path):
    workload = UnbufferedRuns(
        runs=100,
        pinned_runs=40,
        concurrency=30,
        pinned_concurrency=10,
        cells=30_000,
        steps=12,
        ranks=3,
        staging_mb=3,  # for six runs
        memory_mib=1,
        seconds=0.1,
        checked_pairs=500,
        scratch=str(tmp_path),
    )

    figures = measure(workload)  # which checks the maps

    assert figures["pinned"]["runs_counted"] == 40
    assert figures["ordinary"]["runs_counted"] == 60
    assert figures["ordinary_runs_lost"] == 0
