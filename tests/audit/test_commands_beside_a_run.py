"""What other commands do while a `quorra run` has the study."""

import contextlib
import subprocess

from support.cluster import TIMEOUT_S, MakeCluster, wait_until
from support.studies import synthetic_study

from audit.rig.site import Site


def test_down_stops_no_host_that_the_run_would_start_again(site: Site) -> None:
    site.revise(server={"ranks": 3})
    site.revise(runs={"command": ["sh", "-c", "touch {home}/began; sleep 600"]})
    n01, n02, n03 = site.add("n01", "n02", "n03")
    n01.start("quorra", "run", site.file, "--dir", site.dir, *site.over(n01, n02))
    wait_until((site.home / "began").exists, "the solver")
    n03.must("server", "--host", "n03")

    for machine in n01, n02:
        supervisor = f"supervisor-{machine.name}"
        before = machine.processes()[supervisor]
        done = machine.quorra("down", "--host", machine.name)
        assert done.returncode == 2 and "Nothing was stopped" in done.stderr
        assert machine.processes()[supervisor] == before

    n03.must("down", "--host", "n03")
    assert not n03.processes()


def test_an_export_waits_for_the_runs_coordinators_to_return(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(synthetic_study(1000, "--seconds=0.2"))
    cluster.start_run()
    cluster.wait_for_committed(1)
    maps = cluster.home / "early.nc"
    with contextlib.ExitStack() as ending:
        with contextlib.ExitStack() as outage:
            for node in cluster.nodes("coordinator"):
                outage.enter_context(cluster.held_down(node["name"]))
            export = subprocess.Popen(
                cluster.command("export", maps), stderr=subprocess.PIPE, text=True
            )
            ending.callback(export.kill)
            assert export.stderr and "Waiting" in export.stderr.readline()
        complaints = export.communicate(timeout=TIMEOUT_S)[1]
        assert export.returncode == 0 and maps.exists(), complaints
