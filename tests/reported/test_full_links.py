"""Repairs, and one slow server, in a study whose links or disks are nearly full."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from reported.three_servers_rig import ThreeServers, lockgate, map_at
from reported.trigger import TRIGGER
from support.cluster import wait_until
from support.open_bugs import is_open_but_not_run

BY_TIME = "it takes minutes, and judges by the clock"


@is_open_but_not_run("a repair takes the link from the commits", BY_TIME)
def test_runs_do_not_wait_for_a_repair(tmp_path: Path) -> None:
    """Without the trigger, the server is lost with next to no data."""
    ensemble, study = lockgate(500_000)
    with ThreeServers(tmp_path, study) as site:
        site.repeat(site.status, 5)
        need = site.traffic_of_a_run(ensemble, 4)
        if not TRIGGER:
            site.servers[2].plug("down")
            time.sleep(10)
            wait_until(lambda: not site.status().get("late_shards", 1), "the repair", 60)
        for server in site.servers:
            server.limit_link(*(1.8 * need))
        solvers = site.play(ensemble, 60, 300, "--first-run=4", "--start-interval=1", "--seconds=5")
        wait_until(lambda: len(site.attempts()) >= 13, "some runs", 60)
        if TRIGGER:
            site.servers[2].plug("down")
            time.sleep(25)
            site.servers[2].plug("up")
        assert solvers.wait(120) == 0
        assert max(site.waits()) <= 10


@is_open_but_not_run("a repair takes the disk from the maps", BY_TIME)
def test_maps_are_answered_during_a_repair(tmp_path: Path) -> None:
    """Without the trigger, the server is lost before it has any data."""
    ensemble, study = lockgate(60_000)
    with ThreeServers(tmp_path, study, disk=20e9) as site:
        if not TRIGGER:
            site.servers[2].plug("down")
            time.sleep(8)
        assert site.play(ensemble, 600, 16).wait(120) == 0
        site.play(ensemble, 4000, 300, "--first-run=600", "--start-interval=1")
        site.slow_the_reads(bytes_per_s=15e6)
        site.repeat(site.status, 5)
        time.sleep(10)
        site.servers[2].plug("down")
        with ThreadPoolExecutor(14) as viewers:
            looks = []
            for step in range(1, 110, 8):
                looks.append(viewers.submit(site.timed, map_at(step)))
                time.sleep(4.8)
        answers = [look.result() for look in looks]
        assert all(code == 200 and seconds <= 17 for code, seconds in answers), answers


@is_open_but_not_run("one slow copy gives up a whole proposal", BY_TIME)
def test_one_slow_copy_does_not_cut_epochs_to_a_few_runs(tmp_path: Path) -> None:
    """Links are slowed for 3 s at a time: one server's, or without the trigger all three."""
    ensemble, study = lockgate(10_000)
    with ThreeServers(tmp_path, study) as site:
        link = 2.8 * 30 * site.traffic_of_a_run(ensemble, 16)  # 1.8 times, with the checkpoints
        for server in site.servers:
            server.limit_link(*link)
        pace = "--first-run=16", "--start-interval=0.0333", "--seconds=5"
        solvers = site.play(ensemble, 1700, 300, *pace)
        time.sleep(20)
        for share, seconds in [(0.2, 3), (1, 10)] * 3:
            for server in site.servers[2:] if TRIGGER else site.servers:
                server.limit_link(*(share * link))
            time.sleep(seconds)
        assert solvers.wait(120) == 0
        attempts, epochs = site.attempts(), collections.defaultdict(list)
        for one in attempts:
            epochs[one["epoch"]].append(one["ended"])

        def queued(at: float) -> int:
            return sum(one["finish"]["began"] < at < one["ended"] for one in attempts)

        small = [(len(ends), queued(max(ends))) for ends in epochs.values() if len(ends) < 10]
        assert [(runs, queue) for runs, queue in small if queue > 60] == []
