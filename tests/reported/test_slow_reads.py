"""Maps and the status, where a read takes seconds."""

import sys
import time
from pathlib import Path

from reported.three_servers_rig import ThreeServers, lockgate, map_at
from reported.trigger import TRIGGER
from support.cluster import within
from support.open_bugs import is_open_but_not_run

BY_TIME = "it takes minutes, and judges by the clock"

READS_A_SERIES = """
import sys, quorra
depth = quorra.open(sys.argv[1]).depth
if "scenario" in depth.dims:
    depth = depth.sel(scenario="s1")
print(depth.sel(percentile=95).isel(cell=25000).values.max())
"""


@is_open_but_not_run("a read is never taken back", BY_TIME)
def test_a_map_does_not_wait_for_those_that_nobody_wants(tmp_path: Path) -> None:
    """A viewer tries 14 steps, and leaves each after half a second. A first map takes about 8 s."""
    ensemble, study = lockgate(50_000)
    with ThreeServers(tmp_path, study, disk=20e9) as site:
        assert site.play(ensemble, 100, 16).wait(120) == 0
        site.play(ensemble, 4000, 300, "--first-run=100", "--start-interval=3")
        site.slow_the_reads(bytes_per_s=1.5e6)
        code, usual = site.timed(map_at(119))
        assert code == 200
        for step in range(7, 119, 8):
            if TRIGGER:
                site.get(map_at(step), 0.5)
            else:
                time.sleep(0.5)
        code, seconds = site.timed(map_at(118), 90)
        assert code == 200 and seconds < 3 * usual + 2, (usual, seconds)


@is_open_but_not_run("the status first reads samples of the maps", BY_TIME)
def test_the_status_is_shown_although_maps_are_slow(tmp_path: Path) -> None:
    ensemble, study = lockgate(50_000)
    with ThreeServers(tmp_path, study, disk=20e9) as site:
        assert site.play(ensemble, 100, 1).wait(120) == 0
        site.play(ensemble, 4000, 300, "--first-run=100", "--start-interval=3")
        site.slow_the_reads(reads_per_s=1000 if TRIGGER else 0)
        assert site.status_seconds(10, "--json") < 3
        assert site.status_seconds(10) < 10


@is_open_but_not_run("each new run changes the key by which requests are joined", BY_TIME)
def test_asking_again_joins_the_work_in_a_study_with_scenarios(tmp_path: Path) -> None:
    scenarios = {"scenarios": {f"s{i}": {"levee": i} for i in range(4)}} if TRIGGER else {}
    ensemble, study = lockgate(50_000, **scenarios)
    with ThreeServers(tmp_path, study, disk=20e9) as site:
        assert site.play(ensemble, 100, 1).wait(120) == 0
        site.slow_the_reads(reads_per_s=120)
        site.play(ensemble, 140, 40, "--first-run=100", "--seconds=1000")
        site.play(ensemble, 4000, 300, "--first-run=140", "--start-interval=4")
        time.sleep(6)
        reader = site.start(sys.executable, "-c", READS_A_SERIES, site.servers[0].dir)
        assert within(65, lambda: reader.poll() == 0), "the series takes about 35 s by itself"
