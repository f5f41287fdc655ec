"""Runs with bad input, and runs that would never end."""

import json
import subprocess

from support.cluster import QUORRA, TIMEOUT_S, wait_until

SOLVER = """
import os, time, numpy, quorra
run_id, attempt = int(os.environ["QUORRA_RUN"]), int(os.environ["QUORRA_ATTEMPT"])
open("output", "w").close()
with quorra.attach(range(1000)) as run:
    for step in range(4):
        depth = numpy.ones(1000)
        if step == 2:
            {trouble}
        run.send("depth", step, depth)
"""


def study(trouble: str, **runs) -> dict:
    return {"runs": {"command": ["/usr/bin/python3", "-c", SOLVER.format(trouble=trouble)], **runs}}


def test_the_same_bad_input_is_tried_twice_and_only_lost_attempts_keep_their_files(make_cluster):
    # Run 1 diverges in the same cell each time, and run 2 in a different one, three times.
    trouble = (
        "if run_id == 1 or (run_id == 2 and attempt < 4): depth[attempt * (run_id - 1)] = numpy.nan"
    )
    cluster = make_cluster(study(trouble, count=4, remove_work_dirs=True))

    done = cluster.run(check=False)

    assert done.returncode == 1 and "3 of 4 runs counted, 4 resubmitted, 1 failed" in done.stdout
    left = {str(path.relative_to(cluster.dir / "runs")) for path in cluster.dir.glob("runs/*/*")}
    assert left == {"1/1", "1/2", "2/1", "2/2", "2/3"}


def test_a_run_far_slower_than_its_peers_is_pointed_out_and_can_be_cancelled(make_cluster):
    cluster = make_cluster(study("time.sleep(3600 * (run_id == 3))", count=8))
    running = cluster.start_run()

    def quorra(*arguments: str) -> str:
        command = [QUORRA, *arguments, "--dir", cluster.dir]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S).stdout

    wait_until(lambda: "quorra cancel 3" in quorra("status"), "the slow run to be pointed out")
    wait_until(lambda: json.loads(quorra("status", "--json"))["committed"] == 7, "the others")
    assert [run["run"] for run in json.loads(quorra("status", "--json"))["slow_runs"]] == [3]
    assert "Run 3 is given up" in quorra("cancel", "0", "3")

    assert running.wait(TIMEOUT_S) == 1
    report = (cluster.dir / "report.txt").read_text()
    assert "7 of 8 runs counted, 0 resubmitted, 1 failed" in report and "cancelled" in report
