"""Runs packed into the allocations of a real Slurm, and of a real Grid Engine."""

import json
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from support import grid_engine
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, send_signal, wait_until
from support.launched import (
    attempts_started,
    manifest_of,
    release,
    runs_of,
    script_solver,
    wait_until_holding,
)
from support.slurm import MPI_VARIABLES, NODES, Slurm
from support.solvers import MPI_ENVIRONMENT

MakeStudy = Callable[..., Cluster]

# No run has an attempt to spare.
PACKED: dict[str, Any] = {"scheduler": "packed", "max_attempts": 1, "concurrency": 50}

# Each rank notes where it ran. The test's lines run halfway, as in support.launched.
MPI_SOLVER = """
import os, pathlib, socket, time
import numpy, quorra
from mpi4py import MPI

comm, run = MPI.COMM_WORLD, int(os.environ["QUORRA_RUN"])
node = os.environ.get("SLURMD_NODENAME", socket.gethostname())
pathlib.Path(f"rank-{comm.rank}-of-{comm.size}").write_text(node)
cells = numpy.arange(comm.rank, 1000, comm.size)
with quorra.attach(cells, comm=comm) as writer:
    for step in range(4):
        writer.send("depth", step, numpy.full(len(cells), run))
        pathlib.Path("holding").touch()
        while not os.path.exists(RELEASED):
            time.sleep(0.05)
"""


@pytest.fixture
def slurm(tmp_path: Path) -> Iterator[Slurm]:
    """It comes after `tmp_path`, which decides who the user is."""
    with Slurm() as running:
        yield running


@pytest.fixture
def make_study(make_cluster: MakeCluster) -> MakeStudy:
    """Its solvers hold halfway until they are released."""

    def make(**runs: Any) -> Cluster:
        cluster = make_cluster({"runs": PACKED | runs})
        script_solver(cluster, "hold()", "it's one argument")
        return cluster

    return make


def use_mpi(cluster: Cluster) -> None:
    script_solver(cluster)
    (cluster.home / "solver.py").write_text(
        MPI_SOLVER.replace("RELEASED", repr(str(cluster.home / "released")))
    )


def nodes_of(work_dir: Path) -> Counter[str]:
    """Where the attempt's ranks were, by their own account."""
    return Counter(note.read_text() for note in work_dir.glob("rank-*"))


def join(slurm: Slurm, cluster: Cluster, *options: str) -> str:
    return slurm.submit(cluster, cluster.command("launch"), *options, log="further")


def retried(cluster: Cluster) -> list[int]:
    return [run for run, attempt in attempts_started(cluster) if attempt > 1]


@pytest.mark.ordinary
def test_mpi_runs_fill_the_cores_that_the_servers_leave_in_a_slurm_job(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(
        count=7, packed={"ranks": 3, "options": ["--mpi=pmix"]}, environment=MPI_VARIABLES
    )
    use_mpi(cluster)
    command = cluster.command("run", cluster.study_file, "--allocation", "--server-nodes=1")
    job = slurm.submit(cluster, command, "--nodes=3", "--ntasks-per-node=4")
    wait_until_holding(cluster, 3)
    places = [nodes_of(holding.parent) for holding in cluster.dir.glob("runs/*/*/holding")]
    # Two server ranks and the rest of the servers have three cores of the first node.
    assert sum(places, Counter()) == {NODES[0]: 1, NODES[1]: 4, NODES[2]: 4}
    assert sorted(map(len, places)) == [1, 1, 3]
    assert len(attempts_started(cluster)) == 3

    release(cluster)
    wait_until(lambda: not slurm.jobs(), "the study to end")
    assert [done.id for done in slurm.jobs("completed")] == [job]
    assert manifest_of(cluster) == list(range(7)) and retried(cluster) == []
    assert "of their time computing" in " ".join((cluster.dir / "report.txt").read_text().split())


@pytest.mark.ordinary
def test_allocations_join_and_end_in_any_way_at_no_cost_to_their_runs(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=12, silence_timeout="12s")
    cancelled = join(slurm, cluster, "--ntasks=2", f"--nodelist={NODES[0]}")  # before the study
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    killed = join(slurm, cluster, "--ntasks=3", f"--nodelist={NODES[1]}")
    wait_until_holding(cluster, 5)
    slurm.call("scancel", cancelled)
    slurm.call("scancel", "--full", "--signal=KILL", killed)
    wait_until(lambda: not slurm.jobs(), "both allocations to end")
    log = cluster.home / "run.log"
    wait_until(lambda: "no allocation has room" in log.read_text(), "the user to be told")

    release(cluster)
    last = join(slurm, cluster, "--ntasks=4")
    assert running.wait(TIMEOUT_S) == 0
    assert manifest_of(cluster) == list(range(12)) and len(retried(cluster)) == 5
    assert "lost attempts (0.0%)" not in " ".join((cluster.dir / "report.txt").read_text().split())
    needless = join(slurm, cluster)
    wait_until(lambda: not slurm.jobs(), "the allocations to be given back")
    assert {last, needless} <= {job.id for job in slurm.jobs("completed")}


def test_a_lost_node_costs_only_its_own_runs_and_no_attempt_but_a_crash_counts(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=9)
    script_solver(cluster, "hold()\nif run == 8: os._exit(3)")
    running = cluster.start_run()
    join(slurm, cluster, "--nodes=3", "--ntasks-per-node=2", "--no-kill")
    wait_until_holding(cluster, 6)
    places = {int(f.parts[-3]): f.read_text() for f in cluster.dir.glob("runs/*/1/quorra-nodes")}
    stranded = sorted(run for run, nodes in places.items() if NODES[2] in nodes)
    slurm.call("scontrol", "update", f"nodename={NODES[2]}", "state=down", "reason=test")
    wait_until(lambda: "is lost" in further_log(cluster), "a check")
    release(cluster)

    assert running.wait(TIMEOUT_S) == 1
    assert manifest_of(cluster) == list(range(8))
    assert retried(cluster) == stranded and len(stranded) == 2


def further_log(cluster: Cluster) -> str:
    return (cluster.home / "further.log").read_text()


def test_killed_launchers_and_a_killed_leader_neither_lose_nor_double_a_run(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=20, packed={"server_cores": 2})
    command = cluster.command("run", cluster.study_file, "--allocation")
    slurm.submit(cluster, command, "--ntasks=4", f"--nodelist={NODES[0]}")
    join(slurm, cluster, "--ntasks=3", f"--nodelist={NODES[1]}")
    wait_until_holding(cluster, 5)
    before = [cluster.node("launcher")["pid"], *cluster.further_launchers()]
    for pid in [*before, cluster.leader()["pid"]]:
        send_signal(pid, signal.SIGKILL)

    def posts() -> list[dict[str, Any]]:
        texts = [file.read_text() for file in (cluster.dir / "launcher/posts").iterdir()]
        return [json.JSONDecoder().raw_decode(text)[0] for text in texts]

    cluster.leader()
    beats = sum(post["beat"] for post in posts())
    wait_until(lambda: set(cluster.further_launchers()) - set(before), "another launcher")
    wait_until(lambda: sum(post["beat"] for post in posts()) > beats + 8, "both to have looked")
    assert len(attempts_started(cluster)) == 5  # the adopted jobs still hold their cores
    release(cluster)

    wait_until(lambda: not slurm.jobs(), "the study to end")
    assert manifest_of(cluster) == list(range(20))
    assert attempts_started(cluster) == [(run, 1) for run in range(20)]


def test_no_run_starts_that_would_outlast_its_allocation(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=2, packed={"duration": "10min", "server_cores": 1})
    release(cluster)
    command = cluster.command("run", cluster.study_file, "--allocation")
    slurm.submit(cluster, command, "--ntasks=3", "--time=9")
    wait_until(lambda: not slurm.jobs(), "the allocation to be given back")
    assert "No other run would finish" in (cluster.home / "run.log").read_text()
    assert attempts_started(cluster) == []

    slurm.submit(cluster, command, "--ntasks=3", "--time=20")
    wait_until(lambda: not slurm.jobs(), "the study to end")
    assert manifest_of(cluster) == [0, 1]


def test_a_mistake_in_the_launch_command_stops_the_study_and_costs_no_attempt(
    slurm: Slurm, make_study: MakeStudy
) -> None:
    cluster = make_study(count=2, packed={"options": ["--mpy=pmix"], "server_cores": 1})
    release(cluster)
    slurm.submit(cluster, cluster.command("run", cluster.study_file, "--allocation"), "--ntasks=3")
    wait_until(lambda: not slurm.jobs(), "the study to stop")
    said = (cluster.home / "run.log").read_text()
    assert "unrecognized option '--mpy=pmix'" in said and "runs.packed.options" in said
    assert [run["state"] for run in runs_of(cluster.up())] == ["waiting"] * 2


@pytest.mark.parametrize("variable", ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "OAR_NODEFILE"])
def test_a_script_starts_its_own_ranks_on_its_share_of_a_node_file(
    make_study: MakeStudy, variable: str
) -> None:
    """These three batch systems are only imitated, by their variables."""
    line = f"echo $QUORRA_LAUNCH > launch; exec {sys.executable} {{home}}/solver.py"
    packed = {"ranks": 2, "script": True, "launch": ["true", "{ranks}", "{hosts}"]}
    cluster = make_study(count=3, packed=packed)
    cluster.revise({"runs": {"command": ["sh", "-c", line]}})
    (cluster.home / "nodes").write_text("a\nb\na\nc\n")
    cluster.environment[variable] = str(cluster.home / "nodes")
    cluster.environment["QUORRA_ALLOCATION_END"] = str(int(time.time()) + 3600)
    running = cluster.start_run()
    wait_until_holding(cluster, 2)
    launches = sorted(file.read_text() for file in cluster.dir.glob("runs/*/1/launch"))
    assert [line.split(" /bin/sh ")[0] for line in launches] == ["true 2 a:2", "true 2 b:1,c:1"]
    release(cluster)
    assert running.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("folder", ["plain", "with a space"])
def test_a_scripts_ranks_get_their_umask_and_gpus_whatever_their_login_has(
    tmp_path: Path, folder: str
) -> None:
    (login := tmp_path / "login").write_text('umask 0; CUDA_VISIBLE_DEVICES=5,6 exec "$@"')
    (tmp_path / "nodes").write_text("a 2\n")
    packed = {"script": True, "launch": ["sh", str(login)]}
    runs = PACKED | {"count": 2, "gpus_per_run": 1, "gpus_per_node": 2, "packed": packed}
    with Cluster(tmp_path / folder, {"runs": runs}) as cluster:
        note = 'pathlib.Path("gpu").write_text(os.environ["CUDA_VISIBLE_DEVICES"])\nhold()'
        script_solver(cluster, note)
        script = ["sh", "-c", '$QUORRA_LAUNCH "$@"', "sh"]
        cluster.revise({"runs": {"command": script + cluster.study["runs"]["command"]}})
        cluster.environment["QUORRA_NODEFILE"] = str(tmp_path / "nodes")
        running = cluster.start_run()
        wait_until_holding(cluster, 2)
        notes = list(cluster.dir.glob("runs/*/1/gpu"))
        assert [file.stat().st_mode & 0o022 for file in notes] == [0, 0]
        assert sorted(file.read_text() for file in notes) == ["5", "6"]
        for name in "quorra-nodes", "quorra-rank.sh":
            assert notes[0].with_name(name).stat().st_mode & 0o777 == 0o600
        release(cluster)
        assert running.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("folder", ["plain", "with a space"])
@pytest.mark.parametrize("passes_on", ['"$@"', 'sh -c "$*"'], ids=["like srun", "like ssh"])
def test_a_scripts_ranks_are_launched_however_it_spells_the_command(
    tmp_path: Path, folder: str, passes_on: str
) -> None:
    (login := tmp_path / "login").write_text(f"CUDA_VISIBLE_DEVICES=5,6 exec {passes_on}")
    (tmp_path / "nodes").write_text("a 1\n")
    ways = [
        "$QUORRA_LAUNCH ./rank",
        "$QUORRA_LAUNCH rank",
        'eval "$QUORRA_LAUNCH ./rank"',
        'bash -c "$QUORRA_LAUNCH ./rank"',
        "bash -O nullglob -c '$QUORRA_LAUNCH ./rank'",
    ]
    rank = "printf '#!/bin/sh\\necho $CUDA_VISIBLE_DEVICES' > rank; chmod +x rank"
    lines = [rank, *(f'echo "$({way})" >> seen' for way in ways), 'exec "$@"']
    packed = {"script": True, "launch": ["sh", str(login)]}
    runs = PACKED | {"count": 1, "gpus_per_run": 1, "gpus_per_node": 2, "packed": packed}
    with Cluster(tmp_path / folder, {"runs": runs}) as cluster:
        script_solver(cluster)
        (cluster.home / "job.sh").write_text("\n".join(lines))
        cluster.revise({"runs": {"command": ["sh", "job.sh", *cluster.study["runs"]["command"]]}})
        cluster.environment["QUORRA_NODEFILE"] = str(tmp_path / "nodes")
        cluster.run()
        (seen,) = cluster.dir.glob("runs/*/1/seen")
        assert dict(zip(ways, seen.read_text().splitlines())) == dict.fromkeys(ways, "5")


@pytest.mark.skipif(os.geteuid() != 0, reason="its nodes are namespaces")
def test_mpirun_packs_a_grid_engine_job_and_a_lost_node_costs_no_attempt(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in MPI_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    packed = {"ranks": 3, "server_cores": 1, "duration": "10min"}
    runs = {**PACKED, "count": 6, "packed": packed}
    cluster = Cluster(tmp_path, {"runs": runs})  # it ends with the nodes
    use_mpi(cluster)
    command = cluster.command("run", cluster.study_file, "--allocation", "--server-nodes=2")
    log = cluster.home / "run.log"
    place = ["-pe", "mpi", "12", "-masterq", f"batch@{grid_engine.MASTER}"]
    with grid_engine.GridEngine(cores_per_node=4) as engine:
        engine.submit(cluster, command, *place, "-l", "h_rt=0:9:0")
        wait_until(lambda: log.exists() and "No other run would" in log.read_text(), "a stop")
        engine.submit(cluster, command, *place, "-l", "h_rt=1:0:0")
        wait_until_holding(cluster, 3)
        holding = [note.parent for note in cluster.dir.glob("runs/*/*/holding")]
        assert sum(map(nodes_of, holding), Counter()) == {node: 3 for node in grid_engine.NODES}
        servers = json.loads(engine.call(*cluster.command("status", "--json")))["nodes"]
        (spare,) = grid_engine.NODES.keys() - {server["host"] for server in servers}
        stranded = [int(folder.parent.name) for folder in holding if spare in nodes_of(folder)]
        engine.destroy(spare)
        release(cluster)
        wait_until(lambda: "The maps are in" in log.read_text(), "the study to end")
    assert manifest_of(cluster) == list(range(6)) and retried(cluster) == stranded
