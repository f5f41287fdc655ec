"""docs/guide/long-runs.md: runs that share a machine share out its GPUs."""

import socket
from typing import Any

import pytest

from support.cluster import TIMEOUT_S, MakeCluster, wait_until
from support.launched import manifest_of, release, script_solver, wait_until_holding

# It holds a lock for as long as it lives, as it would hold its GPU's memory.
TAKES_ITS_GPUS = """
import fcntl
slot, home = int(sys.argv[1]), pathlib.Path(os.environ["QUORRA_DIR"]).parent
assert os.environ["CUDA_VISIBLE_DEVICES"] == ["2,3", "4,5", "6,7"][slot]
lock = open(home / f"slot-{slot}", "w")
fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
pathlib.Path("holding").touch()
while not (home / f"go-{slot}").exists() and not (home / "released").exists():
    time.sleep(0.05)
"""


@pytest.mark.parametrize("scheduler", ["local", "packed"])
def test_no_two_runs_have_one_gpu_even_when_the_launcher_is_replaced(
    make_cluster: MakeCluster, scheduler: str
) -> None:
    runs: dict[str, Any] = {"count": 7, "concurrency": 6, "max_attempts": 1, "gpus_per_run": 2}
    cluster = make_cluster({"runs": runs | {"scheduler": scheduler, "packed": {"launch": ["env"]}}})
    cluster.revise({"server": {"host": "127.0.0.1"}})
    cluster.environment["CUDA_VISIBLE_DEVICES"] = "2,3,4,5,6,7,8"
    script_solver(cluster, TAKES_ITS_GPUS, "{slot}")
    if scheduler == "packed":
        (cluster.home / "nodes").write_text(f"{socket.gethostname()} 20")
        cluster.environment["QUORRA_NODEFILE"] = str(cluster.home / "nodes")
    running = cluster.start_run(*["--allocation"][: scheduler == "packed"])
    wait_until_holding(cluster, 3)
    cluster.kill(cluster.nodes("launcher")[0]["name"])
    (cluster.home / "go-1").touch()
    wait_until(lambda: running.poll() or cluster.status()["committed"] == 5, "slot 1's five runs")
    release(cluster)
    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == list(range(7))


def test_a_machine_without_gpus_stops_the_study_with_the_remedy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"gpus_per_run": 1, "command": ["true"]}})
    cluster.environment["CUDA_VISIBLE_DEVICES"] = ""
    result = cluster.run(check=False)
    assert result.returncode != 0
    assert "runs.gpus_per_run is 1, but a machine shows 0" in result.stdout + result.stderr
