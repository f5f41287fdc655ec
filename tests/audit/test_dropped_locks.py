"""A lock that is free, gone or unreadable does not mean that its process has stopped."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from errno import ENOLCK, ESTALE
from pathlib import Path

import pytest

import quorra
from audit.rig.site import only_child
from support.cluster import Cluster, send_signal, wait_until, within
from support.launched import job_processes, said, script_solver, wait_until_holding
from support.preload import HOLD
from support.studies import check_file, play, synthetic_study
from support.synthetic import Ensemble


def test_dropped_locks_lose_no_acknowledged_run(make_faulty_cluster, faults):
    ensemble = Ensemble("lognormal", cells=40_000, steps=2)
    server = {"ranks": 2, "checkpoint_log_ratio": 0.5}
    cluster = make_faulty_cluster(
        {"cells": 40_000, "steps": 2, "runs": {"count": 400}, "server": server}
    )
    play(cluster.up(), range(29), ensemble)

    faults.drop_locks()
    # A second process of each rank starts, and checks every file. That is quick here, so it is held
    # up afterwards, for as long as the first needs to count six more runs.
    with faults.during("create", HOLD, "node_rank", "/marks.new"):
        within(10, lambda: faults.struck() >= 2)
        play(cluster, range(29, 35), ensemble)
        time.sleep(2)

    def maps_are_whole() -> bool:
        with contextlib.suppress(quorra.QuorraError):
            if cluster.status()["fully_replicated"]:
                return quorra.open(cluster.dir).load()["run"].values.tolist() == list(range(35))
        return False

    time.sleep(10)
    went_on = within(20, maps_are_whole)
    cluster.kill_everything()  # so that only the files matter
    cluster.up("--no-wait")

    assert within(30, maps_are_whole), "LOST: " + cluster.status()["waiting_for"]
    assert went_on, "nothing was lost this time, but the study had to be restarted by hand"


# Sends runs for 12 s, and prints each that is acknowledged.
FEED = """
import sys, time, numpy as np, quorra
end = time.monotonic() + 12
for number in range(4000):
    with quorra.attach(np.arange(1000), dir=sys.argv[1], run=number, patience=8) as run:
        for step in range(4):
            run.send("depth", step, np.full(1000, float(number)))
    print(number, flush=True)
    time.sleep(0.02)
    if time.monotonic() > end:
        break
"""


def sharing_with_local_locks(site):
    if not shutil.which("bindfs"):
        pytest.skip("it needs bindfs")
    first, second = site.add("login1", "login2")
    scratch, files = site.home / "scratch", site.root / "files"
    scratch.mkdir()
    files.mkdir()
    site.dir = scratch / "D"
    for machine in first, second:  # with bindfs, locks work, but only within each machine
        machine.shell(f"bindfs --multithreaded {files} {scratch}")
    return first, second


def test_a_reader_does_not_destroy_a_study_whose_locks_are_local(site):
    site.revise(runs={"count": 4000})
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file)
    feeder = first.start(sys.executable, "-c", FEED, site.dir, stdout=subprocess.PIPE, text=True)
    counted = [int(feeder.stdout.readline()) for _ in range(30)]
    second.quorra("runs", timeout=15)
    counted += map(int, feeder.stdout.read().split())
    second.off()
    first.quorra("down")

    first.must("up", site.file, "--timeout", 10)
    assert set(counted) <= set(first.manifest()), "acknowledged runs are lost"
    assert feeder.wait() == 0, "the reader cut the solvers off"


def four_runs_under_way(cluster: Cluster) -> "subprocess.Popen[str]":
    run = cluster.start_run()
    cluster.wait_for(lambda status: status["runs"]["running"] == 4, "four runs to start")
    return run


def test_a_study_goes_on_after_its_locks_are_dropped(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8, "--seconds=8"))
    run = four_runs_under_way(cluster)

    faults.drop_locks()

    assert within(75, lambda: run.poll() is not None), said(cluster)[-200:]
    assert run.returncode == 0, said(cluster)[-200:]
    assert sorted(check_file(cluster)) == list(range(8))


def test_down_stops_nodes_whose_locks_were_dropped(make_faulty_cluster, faults):
    cluster = make_faulty_cluster(synthetic_study(8)).up()
    play(cluster, [0])

    faults.drop_locks()
    result = cluster.quorra("down", check=False)

    stopped = within(20, lambda: not cluster.processes())
    assert result.returncode == 0, result.stderr
    assert stopped, f"{result.stdout} {cluster.processes()} are running."


@pytest.mark.parametrize("call, error", [("getlk", ENOLCK), ("open", ESTALE)])
def test_one_failed_look_at_a_lock_costs_no_simulation(make_faulty_cluster, faults, call, error):
    cluster = make_faulty_cluster(synthetic_study(4, "--seconds=10"))
    run = four_runs_under_way(cluster)

    faults.begin(call, error, "node_launcher", "/locks/run", most=1)

    assert run.wait(100) == 0
    [summary] = [line for line in said(cluster).splitlines() if "runs counted" in line]
    assert "4 of 4 runs counted, 0 resubmitted" in summary


@pytest.mark.parametrize("case", ["supervisor just died", "rank was replaced", "another host"])
def test_down_succeeds_only_if_the_nodes_have_stopped(site, case):
    n01, n02, n03 = site.three_apart()
    options: tuple[str, ...] = ()
    if case == "supervisor just died":
        n03.shell(f"kill -9 {n03.processes()['supervisor-n03']}")
    elif case == "rank was replaced":
        n03.plug("down")
        n01.must("server", "--replace", "rank-n03-0")
        n03.plug("up")
        time.sleep(8)
    else:
        options = ("--host", "n03")
    if n01.accepts("down", *options, timeout=60):
        time.sleep(10)
        assert not n03.processes(), "`quorra down` succeeded"


def test_a_killed_run_command_stops_its_jobs_though_its_lock_was_deleted(
    tmp_path: Path,
) -> None:
    with Cluster(tmp_path) as study:
        script_solver(study, "hold()")
        command = study.start_run()
        wait_until_holding(study, 4)
        command.send_signal(signal.SIGSTOP)  # so that it cannot put the file back
        (study.dir / "locks" / "run").unlink()
        command.kill()
        assert within(
            30, lambda: not study.processes() and not job_processes(study)
        ), f"{len(study.processes())} nodes and {len(job_processes(study))} solvers go on"


def test_a_frozen_machine_that_was_taken_for_dead_harms_nothing_when_it_wakes(site):
    """Its locks are local, so only its heartbeats could have shown that it runs."""
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file)
    assert first.counts(0, 1)
    nodes = " ".join(first.processes().values())

    first.shell(f"kill -STOP {nodes}")
    second.must("up", site.file)
    assert second.counts(2, 3)
    successors = second.processes()
    first.shell(f"kill -CONT {nodes}")

    assert within(30, lambda: not first.processes()), first.processes()
    assert second.counts(4) and second.processes() == successors
    second.must("down")
    first.must("up", site.file)
    assert first.manifest() == [0, 1, 2, 3, 4]


def test_down_waits_for_another_machine_whose_locks_are_local(site):
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file)

    assert not second.accepts("down", "--host", "127.0.0.1")
    second.must("down")

    assert set(first.processes()) <= {"supervisor-127.0.0.1"}  # which is then exiting
    assert within(10, lambda: not first.processes())


def test_down_fails_while_another_machine_is_frozen_though_its_locks_are_free(site):
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file, "--host", first.name)
    first.shell(f"kill -STOP {' '.join(first.processes().values())}")

    assert not second.accepts("down", "--host", first.name)

    first.off()
    first.on()  # so that it can say that nothing listens there
    second.must("down")


@pytest.mark.parametrize("host", ["login1", "127.0.0.1"])
def test_down_fails_while_another_machine_is_frozen_and_out_of_reach(site, host):
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file, "--host", host)
    first.shell(f"kill -STOP {' '.join(first.processes().values())}")
    first.plug("down")

    for _ in range(2):
        assert f"may still be running on {host}" in second.quorra("down").stderr

    first.off()
    first.on()
    first.shell(f"bindfs {site.root}/files {site.dir.parent}")
    first.must("down")


def test_down_finds_a_stopped_node_that_no_file_names(make_cluster):
    cluster = make_cluster().up()
    [rank] = cluster.processes("rank-0")
    send_signal(rank, signal.SIGSTOP)
    (cluster.dir / "locks" / "rank-0").unlink()

    assert "not a host" in cluster.quorra("down", "--host", "misspelt", check=False).stderr
    cluster.down()

    assert not cluster.processes()


def test_down_fails_while_another_host_is_frozen_though_its_lock_files_are_gone(site):
    n01, n02, n03 = site.three_sharing()
    n03.shell(f"kill -STOP {' '.join(n03.processes().values())}")
    n01.shell("rm D/locks/*")

    assert not n01.accepts("down", timeout=80)

    n03.off()
    n03.on()
    n01.must("down")


@contextlib.contextmanager
def held_in_up(machine, faults, call, path, *options):
    """Its `quorra up` waits at that call for as long as the block lasts, and then ends."""
    site = machine.site
    variables = [f"{name}={value}" for name, value in faults.environment.items()]
    command = "quorra", "up", site.file, "--timeout", 5, "--dir", site.dir, *options
    with faults.during(call, HOLD, "quorra_up", path, most=1):
        up = machine.start("env", *variables, *command)
        assert within(20, faults.struck)
        yield
    up.wait()


def test_a_study_is_not_created_over_one_that_another_machine_has_just_created(site, faults):
    first, second = sharing_with_local_locks(site)
    with held_in_up(second, faults, "stat", "/local/data", *site.data):  # as by a large mesh
        first.must("up", site.file)
        assert first.counts(0, 1)

    assert first.manifest() == [0, 1]


def test_the_slower_of_two_starts_does_not_stop_the_study(site, faults):
    first, second = sharing_with_local_locks(site)
    first.must("up", site.file)
    first.must("down")
    with held_in_up(second, faults, "create", "/roster/"):
        first.must("up", site.file)

    assert first.counts(0, timeout=10)


def test_a_batch_job_that_is_suspended_in_its_turn_does_not_keep_the_others_waiting(site, faults):
    site.environment |= faults.environment
    n01, n02 = site.add("n01", "n02")
    n01.must("up", site.file, "--host", "n01")
    with faults.during("rename", HOLD, "quorra_server", "/roster/", most=1):
        job = n02.start("quorra", "server", "--dir", site.dir, "--host", "n02", "--foreground")
        wait_until(faults.struck, "its turn")
        os.kill(only_child(job), signal.SIGSTOP)

    added = n01.accepts("server", "--host", "n01", "--ranks", 1, timeout=60)

    job.send_signal(signal.SIGCONT)  # nsenter stops with its child, and passes this on
    assert added
    wait_until(lambda: len(n01.nodes("rank")) == 4, "the job to join")
    assert n01.counts(0)


def test_a_creation_that_hangs_at_its_last_write_does_not_replace_another(site, faults):
    first, second = sharing_with_local_locks(site)
    with held_in_up(second, faults, "rename", "/spare/identity"):
        first.must("up", site.file)
        assert first.counts(0, 1)
        identity = (site.root / "files/D/spare/identity").read_bytes()

    assert (site.root / "files/D/spare/identity").read_bytes() == identity
    assert first.manifest() == [0, 1]


def test_of_two_starts_at_the_same_moment_one_creates_the_study_and_it_serves(site):
    machines = sharing_with_local_locks(site)
    command = "quorra", "up", site.file, "--timeout", 5, "--dir", site.dir
    codes = [up.wait() for up in [machine.start(*command) for machine in machines]]

    assert sorted(codes) == [0, 2]
    assert machines[codes.index(0)].counts(0) and not machines[codes.index(2)].processes()
