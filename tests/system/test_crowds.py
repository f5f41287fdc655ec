"""A crowd of solvers may delay a study, but unseats no leader and loses no run."""

import os
import signal
from pathlib import Path

from crowd import await_attached, in_logs
from harness import Study, Workload


def test_a_crowd_outlives_its_leader_with_one_election_and_no_run_lost(tmp_path: Path) -> None:
    workload = Workload(
        runs=1500, concurrency=1500, cells=256, steps=4, ranks=2, threads=1, scratch=str(tmp_path)
    )
    with Study(workload, {"server": {"coordinators": 2}}) as study:
        hosts = study.start_runs(seconds=15)
        await_attached(study, workload.runs)
        os.kill(study.cluster.leader()["pid"], signal.SIGKILL)
        attempts = study.wait_for(hosts)

        assert len(attempts.all) == len(attempts.counted) == workload.runs
        assert in_logs(study, " I elected") == 2
        study.check()
