"""A rank may be drained before it has joined, so the ledger has members that nobody has heard."""

from concurrent.futures import ThreadPoolExecutor

from support.cluster import TIMEOUT_S, MakeCluster
from support.given_values import play_ids
from support.viewer import Viewer


def test_the_leader_answers_while_it_records_such_drains(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"server": {"threads": 1}}).up()
    play_ids(cluster, [0])
    cluster.wait_until_healthy()
    viewer = Viewer(cluster, patience=TIMEOUT_S)

    def drain() -> None:
        for number in range(60):
            viewer.json("/v1/drain", {"rank": f"rank-late-{number}", "expected": True})

    def watch(_: int) -> None:
        while not drained.done():
            viewer.status()

    with ThreadPoolExecutor(5) as pool:
        drained = pool.submit(drain)
        list(pool.map(watch, range(4)))
        drained.result()

    for log in cluster.dir.glob("logs/coordinator-*.log"):
        assert "cannot answer" not in log.read_text()
    play_ids(cluster, [1])
