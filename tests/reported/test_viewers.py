"""A viewer of the newest maps takes nothing that was promised to others."""

import random
import subprocess
import time
from pathlib import Path

from reported.three_servers_rig import ThreeServers, map_at, study_of
from reported.trigger import TRIGGER
from support.cluster import MakeCluster, within
from support.open_bugs import is_open_but_not_run
from support.studies import HOST
from support.synthetic import Ensemble
from support.viewer import Viewer


@is_open_but_not_run("a viewer's pins displace a snapshot's", "it must beat the snapshot's 30 s")
def test_one_snapshot_outlives_a_viewer(make_cluster: MakeCluster) -> None:
    fields, runs = {"depth": {"absolute_error": 0.01}}, {"count": 20_000, "concurrency": 32}
    keys = {"cells": 2000, "steps": 2, "fields": fields, "runs": runs, "server": {"threads": 1}}
    study = make_cluster(keys).up()
    command = [str(HOST), *Ensemble("normal", 2000, 2).arguments()]
    command += ["--runs=20000", "--concurrency=32"]
    environment = study.environment | {"QUORRA_DIR": str(study.dir)}
    solvers = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
    try:
        study.wait_for_committed(50)
        viewer, route = Viewer(study), "/v1/maps/depth?statistics=p50&steps=0"
        snapshot, taken = viewer.json("/v1/snapshot?brief=true"), time.monotonic()
        assert snapshot["pin_seconds"] == 30
        while time.monotonic() - taken < 22 and viewer.status()["committed"] < 3000:
            if TRIGGER:
                assert viewer.request(route)[0] in (200, 503)  # as the live page does
            time.sleep(0.5)
        status, answer = viewer.request(f"{route}&epoch={snapshot['epoch']}")
        assert status == 200, answer
    finally:
        solvers.kill()
        solvers.wait()


@is_open_but_not_run("the plan leaves out watched maps", "it takes minutes, and gigabytes")
def test_one_viewer_keeps_a_rank_within_the_planned_memory(tmp_path: Path) -> None:
    study = study_of(49152, 8, 30000, {"expected_range": [-10, 10]}, {"concurrency": 32})
    with ThreeServers(tmp_path, study) as site:
        most = 1.2 * site.plan["rank_host_loss_memory_bytes"]

        def peak() -> int:
            return max(server.peak_memory_of_rank() for server in site.servers)

        solvers = site.play(Ensemble("heavy-tailed", 49152, 8), 20000, 32)
        if TRIGGER:
            site.repeat(lambda: site.get(map_at(random.randrange(8))), 1)
        within(200, lambda: solvers.poll() is not None or peak() > most, 0.3)
        assert peak() <= most
