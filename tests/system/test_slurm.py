"""Studies on a real slurmctld and slurmd."""

import os
import signal
from typing import Any, Callable

import pytest

from support.cluster import (
    TIMEOUT_S,
    Cluster,
    MakeCluster,
    private_network,
    send_signal,
    wait_until,
)
from support.launched import (
    attempts_started,
    job_processes,
    manifest_of,
    release,
    runs_of,
    script_solver,
    wait_until_holding,
)
from support.slurm import NODES, Slurm

MakeStudy = Callable[..., Cluster]


@pytest.fixture
def make_study(slurm: Slurm, make_cluster: MakeCluster) -> MakeStudy:
    """Its solvers hold halfway until they are released."""

    def make(**runs: Any) -> Cluster:
        defaults = {"scheduler": "slurm", "max_attempts": 1, "slurm": {"poll_interval": 0.5}}
        cluster = make_cluster({"runs": defaults})
        cluster.revise({"runs": runs})
        cluster.environment |= slurm.variables
        script_solver(cluster, "hold()", "it's one argument")
        return cluster

    return make


def test_cancelled_preempted_and_node_failed_jobs_are_resubmitted_at_no_cost(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=3, concurrency=3, slurm={"options": ["--exclusive"]})
    running = cluster.start_run()
    wait_until_holding(cluster, 3)
    cancelled, preempted, stranded = slurm.jobs()
    slurm.call("scancel", cancelled.id)
    urgent = ["--partition=urgent", "--exclusive", f"--nodelist={preempted.node}"]
    slurm.call("sbatch", *urgent, "--output=/dev/null", "--wrap=true")
    slurm.call("scontrol", "update", f"nodename={stranded.node}", "state=down", "reason=test")
    ends = "cancelled,preempted,node_fail"
    wait_until(lambda: len(slurm.jobs(ends)) == 3, "the three jobs to end")
    release(cluster)

    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == [0, 1, 2]
    assert attempts_started(cluster) == [(run, attempt) for run in range(3) for attempt in (1, 2)]


def test_a_job_that_reaches_its_time_limit_is_resubmitted_and_counts(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=1, max_attempts=2)
    running = cluster.start_run()
    wait_until_holding(cluster, 1)
    slurm.call("scontrol", "update", f"jobid={slurm.jobs()[0].id}", "endtime=now+1")
    wait_until(lambda: slurm.jobs("timeout"), "Slurm to enforce the limit")
    release(cluster)

    assert running.wait(TIMEOUT_S) == 0
    lost, _ = runs_of(cluster.up())[0]["attempts"]
    assert lost["counts"] and "time limit" in lost["reason"]


def test_a_restarted_launcher_adopts_its_jobs_and_stopping_leaves_none(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=6, concurrency=4, slurm={"options": ["--exclusive"]})
    running = cluster.start_run()
    wait_until_holding(cluster, 3)
    wait_until(lambda: slurm.jobs("pending"), "a job to queue")
    before = set(slurm.jobs())
    killed = cluster.node("launcher")["pid"]
    os.kill(killed, signal.SIGKILL)
    cluster.quorra("concurrency", 5)
    wait_until(lambda: len(slurm.jobs("all")) >= 5, "the next launcher to submit")
    assert before < set(slurm.jobs()) and len(slurm.jobs("all")) == 5

    running.send_signal(signal.SIGINT)
    running.wait(TIMEOUT_S)
    assert slurm.jobs("pending,running") == []
    wait_until(lambda: not job_processes(cluster), "the cancelled jobs to end")
    release(cluster)
    cluster.run()
    assert manifest_of(cluster) == list(range(6))


def test_a_refused_submission_is_tried_again_unless_it_is_a_mistake(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=2, slurm={"options": ["--partition=bacth"]})
    assert "invalid partition" in cluster.run(check=False).stderr

    cluster.revise({"runs": {"slurm": {"options": []}}})
    release(cluster)
    slurm.call("scontrol", "update", "partitionname=batch", "state=inactive")
    running = cluster.start_run()
    log = cluster.home / "run.log"
    wait_until(lambda: "Slurm refused" in log.read_text(), "the user to be told")
    slurm.call("scontrol", "update", "partitionname=batch", "state=up")
    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == [0, 1]


@pytest.mark.parametrize("option", ["--array=1-3", "--wait"])
def test_an_attempt_is_neither_an_array_nor_waited_for(
    slurm: Slurm, make_study: MakeStudy, option: str
) -> None:
    cluster = make_study(count=2, slurm={"options": ["--wait-all-nodes=1", option]})
    release(cluster)
    assert f"Remove {option} from" in cluster.run(check=False).stderr
    assert slurm.jobs("all") == []


def allocate_servers(slurm: Slurm, cluster: Cluster, nodes: list[str]) -> str:
    """Returns the job's id."""
    command = cluster.command("run", cluster.study_file, "--allocation")
    return slurm.submit(cluster, command, "--nodes=2", f"--nodelist={','.join(nodes)}")


def test_servers_spread_over_an_allocation_and_the_study_resumes_in_the_next(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=4, concurrency=4)
    script_solver(cluster, "assert os.environ['SLURM_JOB_NUM_NODES'] == '1'\nif run >= 2: hold()")
    first = allocate_servers(slurm, cluster, NODES[:2])
    wait_until_holding(cluster, 2)
    cluster.wait_for_committed(2)
    assert {rank["host"] for rank in cluster.nodes("rank")} == set(NODES[:2])
    slurm.call("scancel", first)
    wait_until(lambda: not slurm.jobs(), "the allocation and its runs to end")
    assert cluster.processes() == []

    release(cluster)
    second = allocate_servers(slurm, cluster, NODES[1:])
    wait_until(lambda: not slurm.jobs(), "the study to end")
    assert second in [job.id for job in slurm.jobs("completed")]
    assert manifest_of(cluster) == [0, 1, 2, 3]
    assert "of their time computing" in " ".join((cluster.dir / "report.txt").read_text().split())
    assert attempts_started(cluster) == [(0, 1), (1, 1), (2, 1), (2, 2), (3, 1), (3, 2)]


@pytest.mark.parametrize("export", ["NONE", "KEPT"])
def test_a_job_that_is_kept_from_the_users_variables_still_has_its_own(
    make_study: MakeStudy, export: str
) -> None:
    cluster = make_study(count=2, slurm={"options": [f"--export={export}"]})
    cluster.environment |= {"KEPT": "1", "OTHER": "1"}
    cluster.revise({"runs": {"environment": {"PYTHONPATH": cluster.environment["PYTHONPATH"]}}})
    seen = "[name for name in ('KEPT', 'OTHER') if name in os.environ]"
    script_solver(cluster, f"assert {seen} == {['KEPT'][: export == 'KEPT']}")
    cluster.run()
    assert manifest_of(cluster) == [0, 1]


def test_another_host_adopts_the_jobs_of_a_lost_launcher_and_finishes(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=5, concurrency=2)
    hosts = [private_network() + "1" for _ in range(3)]
    cluster.revise({"server": {"ranks": 3, "host": hosts[0]}})
    # As with ssh, the other hosts have none of the user's variables.
    shell = f"env -i PATH={os.environ['PATH']} sh -c"
    running = cluster.start_run("--hosts", ",".join(hosts), "--remote-shell", shell)
    wait_until_holding(cluster, 2)
    names = [node["name"] for node in cluster.nodes() if node["host"] == hosts[0]]
    lost = [running.pid, *(pid for name in names for pid in cluster.processes(name))]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in lost:
            send_signal(pid, number)
    wait_until(lambda: cluster.processes("launcher"), "another launcher")
    release(cluster)
    wait_until(lambda: cluster.status()["stopped"], "the study to end")
    assert manifest_of(cluster) == list(range(5))
    assert attempts_started(cluster) == [(run, 1) for run in range(5)]
