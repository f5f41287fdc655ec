"""docs/reference/http-api.md: lists that grow with the runs cannot exhaust a large study's
leader."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import TIMEOUT_S, MakeCluster
from support.studies import play
from support.viewer import Viewer

RUNS, PARAMETERS, READERS, LOST = 20_000, 20, 24, 2000


def peak_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def test_many_readers_of_long_lists_are_answered_in_little_memory(
    make_cluster: MakeCluster,
) -> None:
    uniform = {"distribution": "uniform", "min": 0, "max": 1}
    parameters = {f"p{i}": uniform for i in range(PARAMETERS)}
    cluster = make_cluster({"runs": {"count": RUNS}, "parameters": parameters}).up()
    leader = cluster.leader()
    api = Viewer(cluster, leader["url"], patience=TIMEOUT_S)
    for first in range(0, LOST, 1000):
        attempts = [{"run": run, "attempt": 1} for run in range(first, first + 1000)]
        api.json("/v1/claims", {"claims": [one | {"owner": "test"} for one in attempts]})
        api.json("/v1/fences", {"fences": [one | {"reason": "lost"} for one in attempts]})
    api.json("/v1/runs/0")  # which draws the parameters
    before = peak_bytes(leader["pid"])

    def read(reader: int) -> int:
        first = reader % 4  # so some ask the same as others, and some do not
        status, body = api.request(f"/v1/runs?first={first}")
        assert status == 200 and body.count(b'"parameters"') == RUNS - first
        return len(body)

    with ThreadPoolExecutor(READERS) as pool:
        sizes = pool.map(read, range(READERS))
        play(cluster, [RUNS - 1])
        largest = max(sizes)
    assert peak_bytes(leader["pid"]) - before < 12 * largest
    whole = json.loads(api.request("/v1/runs")[1])
    assert whole["next"] is None and whole["runs"][-1]["state"] == "committed"
    assert whole["runs"][1500:1510] == api.json("/v1/runs?first=1500&limit=10")["runs"]
    assert [run["run"] for run in api.json("/v1/runs?state=committed")["runs"]] == [RUNS - 1]
    ended = api.json("/v1/attempts?cursor=0")["ended"]
    assert [attempt["run"] for attempt in ended] == [*range(LOST), RUNS - 1]
