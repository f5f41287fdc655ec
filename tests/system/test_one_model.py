"""The runs of one map come from one command and one set of templates, unless the user says."""

import contextlib
import shutil
import signal
import subprocess
import time

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster, send_signal, wait_until
from support.given_values import play_ids, saved
from support.templated import inflows, templated_study
from support.viewer import Viewer

TEXT, EDITED = "Q\n{inflow}\n", "Q\n{inflow}e2\n"


def edit(cluster: Cluster, text: str = EDITED) -> None:
    (cluster.home / "case/in.txt").write_bytes(text.encode())


def start_and_hold(cluster: Cluster) -> "subprocess.Popen[str]":
    """Returns when the first of four runs, which go one at a time, is waiting to send."""
    cluster.revise({"runs": {"count": 4, "concurrency": 1, "overlap": False}})
    (cluster.home / "wait").touch()
    running = cluster.start_run()
    wait_until((cluster.home / "attached").exists, "a run to attach")
    return running


def test_an_edited_template_is_refused_until_it_is_declared_and_then_recorded(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster, TEXT)
    cluster.run()
    first = saved(cluster).attrs["model"]
    assert first in (cluster.dir / "report.txt").read_text()

    edit(cluster, "# a remark\n" + TEXT)
    cluster.revise({"runs": {"count": 4}})
    for command in "run", "up":
        refused = cluster.quorra(command, cluster.study_file, check=False)
        assert refused.returncode == 2
        assert "case/in.txt was changed" in refused.stderr and "--same-model" in refused.stderr
    assert inflows(cluster) == [1, 2]

    cluster.run("--same-model")
    assert inflows(cluster) == [1, 2, 3, 4]
    attributes = saved(cluster).attrs
    for record in attributes["model_statement"], (cluster.dir / "report.txt").read_text():
        assert "2 runs counted, case/in.txt was changed" in " ".join(record.split())
    versions = Viewer(cluster.up()).json("/v1/model")["versions"]
    assert [(one["digest"], one["runs_before"]) for one in versions] == [
        (first, 0),
        (attributes["model"], 2),
    ]


def test_a_refused_edit_can_be_undone_whole(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, TEXT)
    cluster.run()
    command = cluster.study["runs"]["command"]
    cluster.revise({"runs": {"count": 4, "command": [*command, "--turbulent"]}})
    refused = cluster.run(check=False)
    assert refused.returncode == 2 and "runs.command was changed" in refused.stderr

    cluster.revise({"runs": {"count": 2, "command": command}})
    cluster.run()
    assert inflows(cluster) == [1, 2]


@pytest.mark.parametrize("has_work_dirs", [True, False])
def test_a_study_that_recorded_no_model_is_held_to_its_command(
    make_cluster: MakeCluster, has_work_dirs: bool
) -> None:
    cluster = templated_study(make_cluster, TEXT).up()
    play_ids(cluster, [0])
    assert Viewer(cluster).json("/v1/model")["digest"] is None
    cluster.down()
    if has_work_dirs:
        (cluster.dir / "runs").mkdir(exist_ok=True)  # as the launcher of 0.4.0 left it

    command = cluster.study["runs"]["command"]
    cluster.revise({"runs": {"command": [*command, "--turbulent"]}})
    hasty = cluster.quorra("up", cluster.study_file, "--no-wait", check=False)
    assert hasty.returncode == 2 and "runs.command was changed" in hasty.stderr
    for _ in range(2):
        refused = cluster.run(check=False)
        assert refused.returncode == 2 and "runs.command was changed" in refused.stderr
    cluster.revise({"runs": {"command": command}})
    cluster.run()
    assert "None was recorded for the first 1 " in saved(cluster).attrs["model_statement"]


def test_a_supervisor_does_not_apply_an_edit_that_a_slow_start_will_refuse(
    make_cluster: MakeCluster,
) -> None:
    cluster = templated_study(make_cluster, TEXT).up()
    play_ids(cluster, [0])
    ranks = [rank["name"] for rank in cluster.nodes("rank")]
    cluster.down()
    command = cluster.study["runs"]["command"]
    cluster.revise({"runs": {"command": [*command, "--turbulent"]}})

    with contextlib.ExitStack() as absent:  # so that the command cannot finish before it is paused
        for rank in ranks:
            absent.enter_context(cluster.held_down(rank))
        up = subprocess.Popen(cluster.command("up", cluster.study_file), env=cluster.environment)
        wait_until(lambda: cluster.processes("coordinator-0"), "the supervisor to start its nodes")
        up.send_signal(signal.SIGSTOP)
    try:
        cluster.wait_until_healthy()
        time.sleep(2)  # in which the supervisor finds the edit several times
    finally:
        up.send_signal(signal.SIGCONT)
    assert up.wait(TIMEOUT_S) == 2
    assert "--turbulent" not in (cluster.dir / "study.toml").read_text()

    cluster.revise({"runs": {"command": command}})
    assert "another copy" not in cluster.run().stderr


def test_a_model_that_has_counted_no_run_may_be_mended(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, "{inflow} m3/s")
    cluster.revise({"runs": {"max_attempts": 1}})
    assert cluster.run(check=False).returncode == 1
    edit(cluster, TEXT)
    cluster.run("--retry-failed")
    assert inflows(cluster) == [1, 2]
    assert "declared" not in saved(cluster).attrs["model_statement"]


def test_a_move_line_ends_and_logs_are_no_change(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, TEXT)
    cluster.revise({"runs": {"templates": ["."]}})
    (cluster.home / "attached").touch()
    cluster.run()

    moved = make_cluster()
    shutil.rmtree(moved.home)
    cluster.home.rename(moved.home)
    moved.environment = cluster.environment
    moved.study = cluster.study
    moved.revise({"runs": {"count": 3}})
    edit(moved, TEXT.replace("\n", "\r\n"))
    for name in "slurm-17.out", "case/log.solver", "case/in.txt~":
        (moved.home / name).write_text("Q = {inflw}")
    with (moved.home / "cases.csv").open("a") as table:
        table.write("7\n")
    moved.run()
    assert inflows(moved) == [1, 2, 3]


def test_an_edit_while_the_launcher_runs_reaches_no_run(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, TEXT)
    running = start_and_hold(cluster)
    edit(cluster)
    (cluster.home / "wait").unlink()
    assert running.wait(60) == 0
    assert inflows(cluster) == [1, 2, 3, 4]


def test_a_launcher_that_restarts_after_an_edit_starts_no_run(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, TEXT)
    running = start_and_hold(cluster)
    edit(cluster)
    cluster.kill("launcher")
    (cluster.home / "wait").unlink()
    assert running.wait(60) == 1
    assert "case/in.txt was changed" in (cluster.home / "run.log").read_text()
    assert len(inflows(cluster)) == 1 and max(inflows(cluster)) <= 4


def test_a_run_in_flight_holds_the_model_too(make_cluster: MakeCluster) -> None:
    cluster = templated_study(make_cluster, TEXT).up()
    running = start_and_hold(cluster)
    launcher = cluster.node("launcher")["pid"]
    send_signal(launcher, signal.SIGSTOP)  # or it would end its job
    running.kill()
    running.wait()
    send_signal(launcher, signal.SIGKILL)
    edit(cluster)
    refused = cluster.run(check=False)
    assert refused.returncode == 2 and "may yet count" in refused.stderr


@pytest.mark.parametrize("text", [TEXT, EDITED], ids=["same", "edited"])
def test_a_further_allocation_launches_only_the_same_model(
    make_cluster: MakeCluster, text: str
) -> None:
    cluster = templated_study(make_cluster, TEXT)
    (cluster.home / "nodes").write_text("localhost 1\n")
    cluster.environment["QUORRA_NODEFILE"] = str(cluster.home / "nodes")
    packed = {"launch": ["env"], "server_cores": 0}
    runs = {"count": 4, "concurrency": 4, "scheduler": "packed", "packed": packed}
    cluster.revise({"runs": runs})
    (cluster.home / "wait").touch()
    running = cluster.start_run()
    wait_until((cluster.home / "attached").exists, "a run to attach")
    (cluster.home / "attached").unlink()

    edit(cluster, text)
    (cluster.home / "more").write_text("localhost 1\n")
    environment = cluster.environment | {"QUORRA_NODEFILE": str(cluster.home / "more")}
    command = cluster.command("launch")
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as further:
        try:
            if text == TEXT:
                wait_until((cluster.home / "attached").exists, "its run to attach")
            else:
                assert "case/in.txt was changed" in further.communicate(timeout=60)[0]
            (cluster.home / "wait").unlink()
            assert running.wait(60) == 0
        finally:
            further.terminate()
    assert inflows(cluster) == [1, 2, 3, 4]
