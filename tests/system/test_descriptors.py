"""A lack of file descriptors may delay runs, but kills no node and loses no run."""

import contextlib
import json
import resource
import subprocess
import time
from typing import Iterator

import pytest

from support.cluster import TIMEOUT_S, QUORRA, Cluster
from support.studies import check_file, check_live, solver, synthetic_study

RUNS = 400
SHORTAGE = "too few file descriptors"


def up_with_limit(cluster: Cluster, soft: int, hard: int) -> str:
    command = ["prlimit", f"--nofile={soft}:{hard}", *cluster.command("up", cluster.study_file)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stderr


def plan(cluster: Cluster) -> int:
    command = [str(QUORRA), "plan", str(cluster.study_file), "--solver-ranks=8", "--json"]
    return json.loads(subprocess.check_output(command))["descriptors"]


@contextlib.contextmanager
def all_runs_at_once(cluster: Cluster) -> Iterator[None]:
    command = [word for word in solver() if not word.startswith("--ranks")]
    command += ["--ranks=8", f"--runs={RUNS}", f"--concurrency={RUNS}", "--seconds=1"]
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir)}
    with subprocess.Popen(command, env=environment) as solvers:
        try:
            yield
            assert solvers.wait(2 * TIMEOUT_S) == 0
        finally:
            solvers.kill()
    assert sorted(check_live(cluster)) == list(range(RUNS))


def starts(cluster: Cluster) -> dict[str, int]:
    return {log.stem: log.read_text().count(" starts, as") for log in cluster.dir.glob("logs/*")}


def logs(cluster: Cluster) -> str:
    return "".join(log.read_text() for log in cluster.dir.glob("logs/*"))


@pytest.fixture
def crowded(make_cluster) -> Cluster:
    return make_cluster({"runs": {"count": RUNS, "concurrency": RUNS}, "server": {"ranks": 3}})


def test_far_more_runs_than_descriptors_wait_their_turn_even_as_nodes_fail(crowded):
    assert "ulimit -Hn" in up_with_limit(crowded, 448, 448)
    leader = crowded.leader()["name"]

    with contextlib.ExitStack() as faults, all_runs_at_once(crowded):
        crowded.wait_for_committed(1)
        faults.enter_context(crowded.held_down("rank-2"))
        faults.enter_context(crowded.held_down(leader))

    survivors = {name: n for name, n in starts(crowded).items() if name not in ("rank-2", leader)}
    assert set(survivors.values()) == {1}
    assert SHORTAGE in logs(crowded)


def test_the_plan_allows_one_of_three_ranks_every_sender(crowded):
    assert plan(crowded) > 6 * RUNS  # six of a solver's eight ranks send


def test_a_hard_limit_of_what_the_plan_asks_for_is_enough(crowded):
    assert "ulimit" not in up_with_limit(crowded, 128, plan(crowded))
    with crowded.held_down("rank-2"), all_runs_at_once(crowded):
        pass
    assert SHORTAGE not in logs(crowded)


def test_nodes_that_can_open_nothing_for_a_while_wait_and_go_on(make_cluster):
    """As when the whole machine runs out."""
    server = {"checkpoint_log_ratio": 0.01}
    cluster = make_cluster(synthetic_study(60, "--seconds=0.2", changes={"server": server}))
    run = cluster.start_run()
    cluster.wait_for_committed(1)

    for names in ["rank-0", "rank-1"], ["launcher"], [cluster.leader()["name"]]:
        pids = [cluster.node(name)["pid"] for name in names]
        soft, hard = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
        time.sleep(2)
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, hard))

    assert run.wait(TIMEOUT_S) == 0
    assert sorted(check_file(cluster)) == list(range(60))
    assert set(starts(cluster).values()) == {1}
