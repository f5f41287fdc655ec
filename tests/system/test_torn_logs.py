"""A power cut may leave zeros at the end of a log, which a rank cannot tell from a misreading."""

import subprocess
import sys

import numpy as np

from support.cluster import MakeCluster, wait_until
from support.given_values import send_runs
from support.viewer import Viewer

IN_FLIGHT = """
import sys, numpy, quorra
run = quorra.attach(numpy.arange(1000), dir=sys.argv[1], run=199)
print(flush=True)
sys.stdin.read()
"""


def test_an_epoch_that_was_let_go_before_a_power_cut_is_said_to_be_gone(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 200, "silence_timeout": 600}
    cluster = make_cluster({"runs": runs, "server": {"threads": 1, "checkpoint_log_ratio": 0.25}})
    values = np.random.default_rng(1).random((60, 4, 1000))
    send_runs(cluster.up(), values, [0])
    first_logs = list(cluster.dir.glob("nodes/rank-*/*.log"))
    send_runs(cluster, values, range(1, 60), at_once=1)
    wait_until(lambda: not any(log.exists() for log in first_logs), "the first epoch to go")

    command = [sys.executable, "-c", IN_FLIGHT, str(cluster.dir)]
    with subprocess.Popen(
        command, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as solver:
        assert solver.stdout and solver.stdout.readline()
        cluster.kill_everything()
        solver.kill()
    logs = cluster.dir.glob("nodes/rank-0/shard-all-*.log")
    last = max(logs, key=lambda log: log.stat().st_mtime, default=None)
    with open(last or cluster.dir / "nodes/rank-0/shard-all-9999.log", "ab") as torn:
        torn.write(bytes(9000))

    status, answer = Viewer(cluster.up(), patience=40).request("/v1/maps/depth?epoch=1")
    assert status == 410, answer
