"""`quorra run` ends or says why it waits, and leaves no job or run forgotten."""

import shutil
import signal
import subprocess

from support import studies
from support.cluster import MakeCluster, wait_until, within
from support.given_values import slurm_study
from support.launched import (
    job_processes,
    manifest_of,
    release,
    said,
    script_solver,
    wait_until_holding,
)
from support.slurm import Slurm
from support.viewer import Viewer


def test_a_study_without_slurms_tools_says_so(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"scheduler": "slurm"}})
    script_solver(cluster)
    (cluster.home / "bin").mkdir()
    (cluster.home / "bin" / "etcd").symlink_to(shutil.which("etcd") or "")
    cluster.environment["PATH"] = str(cluster.home / "bin")
    running = cluster.start_run()
    assert within(30, lambda: running.poll() or "squeue" in said(cluster)), said(cluster)


def test_a_job_that_can_never_start_is_pointed_out(slurm: Slurm, make_cluster: MakeCluster) -> None:
    slurm.call("scontrol", "update", "partitionname=batch", "maxtime=10")
    cluster = slurm_study(make_cluster, slurm)
    cluster.revise({"runs": {"slurm": {"options": ["--time=30"]}}})
    running = cluster.start_run()
    assert within(30, lambda: running.poll() or "limit" in said(cluster).lower()), said(cluster)


def test_a_study_waits_for_nodes_that_its_partition_lacks_for_now(
    slurm: Slurm, make_cluster: MakeCluster
) -> None:
    slurm.call("scontrol", "update", "partitionname=batch", "maxnodes=1")
    cluster = slurm_study(make_cluster, slurm)
    cluster.revise({"runs": {"slurm": {"options": ["--nodes=2"]}}})
    running = cluster.start_run()
    assert within(30, lambda: "PartitionNodeLimit" in said(cluster)), said(cluster)
    slurm.call("scontrol", "update", "partitionname=batch", "maxnodes=3")
    release(cluster)
    assert running.wait(60) == 0, said(cluster)


def test_a_dead_launchers_claim_does_not_hold_the_study_for_ever(
    make_cluster: MakeCluster,
) -> None:
    runs = {"count": 4, "step_timeout": "5s", "silence_timeout": "5s", "command": studies.solver()}
    cluster = make_cluster({"runs": runs}).up()
    Viewer(cluster).json("/v1/claims", {"count": 1, "owner": "my script"})
    cluster.down()
    running = cluster.start_run()
    ended_or_told = within(40, lambda: running.poll() is not None or "my script" in said(cluster))
    assert ended_or_told, said(cluster)


def test_a_queued_jobs_claim_is_kept_while_its_launcher_calls(make_cluster: MakeCluster) -> None:
    runs = {"count": 2, "step_timeout": "4s", "command": studies.solver()}
    cluster = make_cluster({"runs": runs}).up()
    viewer = Viewer(cluster)
    run = viewer.json("/v1/claims", {"count": 1, "owner": "my script"})["granted"][0]["run"]
    running = cluster.start_run()

    def renew() -> bool:
        viewer.json("/v1/claims", {"count": 0, "owner": "my script"})
        return "my script" in said(cluster)

    wait_until(renew, "the launcher to wait for the claim")
    within(7, lambda: not renew())
    assert [one["state"] for one in viewer.json(f"/v1/runs/{run}")["attempts"]] == ["claimed"]
    assert running.wait(60) == 0


def test_reading_a_killed_study_leaves_its_jobs_alone(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 2}})
    script_solver(cluster, "hold()")
    cluster.start_run()
    wait_until_holding(cluster, 2)
    cluster.kill_everything()
    assert len(job_processes(cluster)) == 2

    cluster.quorra("runs", check=False)
    assert len(job_processes(cluster)) == 2


def test_a_further_allocation_waits_for_a_study_that_is_resuming(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"runs": {"count": 2}})
    script_solver(cluster)
    cluster.run()
    cluster.revise({"runs": {"count": 4, "scheduler": "packed", "packed": {"launch": ["env"]}}})
    (cluster.home / "nodes").write_text("localhost 2\n")
    environment = cluster.environment | {"QUORRA_NODEFILE": str(cluster.home / "nodes")}

    running = cluster.start_run()
    wait_until(cluster.processes, "the servers to be starting")
    running.send_signal(signal.SIGSTOP)  # large servers take a while
    further = subprocess.Popen(cluster.command("launch"), env=environment)
    try:
        left = within(4, lambda: further.poll() is not None)
        running.send_signal(signal.SIGCONT)
        assert not left, "the allocation was given back"
        assert running.wait(60) == 0 and manifest_of(cluster) == [0, 1, 2, 3]
    finally:
        further.terminate()
        further.wait()


def test_exit_code_0_means_that_every_run_was_counted(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 2}})
    script_solver(cluster, "hold()")
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    running.send_signal(signal.SIGSTOP)  # stands for the minutes that a large maps.nc takes
    release(cluster)
    cluster.wait_for_committed(2)
    within(10, (cluster.dir / "launcher" / "ending.json").exists)
    extended = cluster.quorra("extend", 6, check=False).returncode == 0
    running.send_signal(signal.SIGCONT)
    if running.wait(60) == 0 and extended:
        assert manifest_of(cluster) == list(range(6))


def test_jobs_that_a_stop_could_not_cancel_are_not_forgotten(
    slurm: Slurm, make_cluster: MakeCluster
) -> None:
    cluster = slurm_study(make_cluster, slurm, count=2)
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    slurm._daemons[1].terminate()  # slurmctld is being restarted
    slurm._daemons[1].wait()
    running.send_signal(signal.SIGINT)
    within(30, lambda: running.poll() is not None)
    slurm._start("slurmctld", "-D", "-i")
    wait_until(lambda: "UP" in slurm.call("scontrol", "ping", check=False), "slurmctld")
    running.wait(60)

    cluster.down()
    assert within(15, lambda: not slurm.jobs("pending,running")), slurm.jobs()


def test_many_stops_by_a_program_that_does_not_wait_fail_no_run(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 1, "max_attempts": 2}})
    script_solver(cluster, "hold()")

    def held() -> set:
        return set(cluster.dir.glob("runs/*/*/holding"))

    for _ in range(16):
        before, run = held(), cluster.start_run()
        wait_until(lambda: held() - before or run.poll(), "a run")
        assert run.poll() is None, said(cluster)
        subprocess.run(["sh", "-c", f"kill {cluster.processes('launcher')[0]} {run.pid}"])
        run.wait(60)
    release(cluster)
    cluster.run()


def test_an_earlier_term_claims_nothing_and_writes_no_maps(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"count": 2}})
    script_solver(cluster, "hold()")
    running = cluster.up().start_run()
    wait_until_holding(cluster, 2)
    api = Viewer(cluster)
    earlier = api.json("/v1/launcher")["term"]
    assert api.request("/v1/leases", {"action": "inherit", "term": earlier})[0] == 409

    running.send_signal(signal.SIGSTOP)
    release(cluster)
    wait_until((cluster.dir / "launcher/ending.json").exists, "its launcher to end")
    cluster.quorra("extend", 4)
    cluster.quorra("node", "launcher", "--name", "launcher")  # as a former holder may start one
    assert api.json("/v1/attempts")["runs"]["waiting"] == 2
    later = api.json("/v1/leases", {"action": "take", "term": earlier})["term"]
    running.send_signal(signal.SIGCONT)
    assert running.wait(60) == 2 and "has taken over" in said(cluster)
    assert not [*cluster.dir.glob("maps.nc*"), *cluster.dir.glob("report.txt")]

    def claim(run: int, term: int) -> int:
        one = {"run": run, "attempt": 1, "owner": f"quorra launcher #{term:016x}"}
        return Viewer(cluster).request("/v1/claims", {"claims": [one]})[0]

    assert (claim(2, earlier), claim(2, later)) == (409, 200)
    cluster.down()
    cluster.up()  # whose leader has only the ledger to go by
    assert claim(3, earlier) == 409
