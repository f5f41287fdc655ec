"""Stalls and crashes under stress.

These need root, and control groups of version 1 for `cpu` and `memory`.
"""

import contextlib
import signal
import subprocess

import numpy as np


from reported.stress_rig import Group, Study, memory_of, repeating, two_machines
from support.cluster import send_signal, wait_until
from support.synthetic import Ensemble
from reported.trigger import TRIGGER


def counted(study):
    return study.brief().get("committed") or 0


def test_ranks_with_a_large_table_fit_the_plans_most_memory(tmp_path):
    """The table has 40,000 rows of 50 numbers, in 14 MB. Without the trigger it has one column."""
    rows, columns = 40_000, 50 if TRIGGER else 1
    names = ",".join(f"c{column}" for column in range(columns))
    table = np.random.default_rng(1).random((rows, columns))
    np.savetxt(tmp_path / "events.csv", table, "%.4f", ",", header=names, comments="")
    ensemble = Ensemble("normal", cells=2000, steps=2, seed=3)
    changes = {
        "cells": ensemble.cells,
        "steps": ensemble.steps,
        "design": {"table": "events.csv"},
        "runs": {"count": rows},
        "server": {"ranks": 2, "threads": 1},
    }
    with Group("memory", "ranks") as group, Study(tmp_path, changes) as study:
        plan = study.plan()
        most = max(plan[key] for key in plan if key.startswith("rank_") and "memory" in key)
        study.up()
        assert study.play(ensemble, 10, 2).wait(60) == 0
        peak = max(memory_of(pid, "VmHWM") for pid in study.rank_pids().values())

        # Only the ranks go into the group, each as soon as it has been started again.
        group.set(limit_in_bytes=2 * int(most))
        old = set(study.rank_pids().values())
        for pid in old:
            send_signal(pid, signal.SIGKILL)

        def confine():
            for pid in set(study.rank_pids().values()) - old:
                group.add(pid)

        solvers = study.play(ensemble, 20, 2, "--first-run=10")
        with repeating(confine, 0.01), contextlib.suppress(subprocess.TimeoutExpired):
            solvers.wait(45)
        kills = int(group.get("oom_control").split()[-1])
        assert solvers.poll() == 0 and kills == 0 and peak <= most, (
            f"a rank took {peak / 1e6:.0f} MB of a planned {most / 1e6:.0f}. With that much each, "
            f"the kernel killed {kills} processes, and the solvers' exit code is {solvers.poll()}"
        )
        assert len(study.check(ensemble)) == 20


def test_runs_that_cannot_reach_the_ranks_do_not_stop_the_others(tmp_path):
    """One machine's firewall lets its 16 solvers call the coordinators, but not the ranks.

    Memory is left at its defaults. A run has 52 MB, so a rank stages 15 to 19 of them.
    """
    ensemble = Ensemble("mostly-dry", cells=1_300_000, steps=10, seed=3)
    changes = {
        "cells": ensemble.cells,
        "steps": ensemble.steps,
        "runs": {"count": 4000, "concurrency": 100},
        "server": {"ranks": 2, "threads": 1, "host": "10.9.0.1"},
    }
    with two_machines() as on_the_other, Study(tmp_path, changes) as study:
        study.up()
        for rank in study.nodes("rank") if TRIGGER else []:
            rule = f"ip rule add ipproto tcp dport {rank['address'].split(':')[1]} prohibit"
            subprocess.run([*on_the_other, *rule.split()], check=True)
        study.play(ensemble, 3016, 16, "--first-run=3000", prefix=on_the_other)

        def have_finished():
            runs = study.brief().get("runs") or {}
            return runs.get("sealed", 0) + runs.get("committed", 0) >= 16

        wait_until(have_finished, "the other machine's runs to finish", 40)
        healthy = study.play(ensemble, 20, 2)
        with contextlib.suppress(subprocess.TimeoutExpired):
            healthy.wait(75)
        manifest = study.check(ensemble)
        done = sum(run < 20 for run in manifest)
        assert done == 20, f"only {done} of the 20 healthy runs were acknowledged in 75 s"


def test_a_study_that_was_extended_within_its_limit_can_be_read(tmp_path):
    """The documents let this study grow to 4,194,304 runs. A refusal that harms nothing will do."""
    ensemble = Ensemble("normal", cells=1000, steps=4, seed=3)
    with Study(tmp_path, {"error": 2, "runs": {"count": 20_000}}) as study:
        study.up()
        assert study.play(ensemble, 40, 4).wait(60) == 0
        study.quorra("extend", 2_000_000 if TRIGGER else 200_000, check=False)
        export = study.quorra("export", tmp_path / "maps.nc", check=False, timeout=90)
        assert export.returncode == 0, export.stderr
        assert study.status()["committed"] == 40
        assert sorted(study.check(ensemble)) == list(range(40))


def test_a_run_on_a_slower_link_is_acknowledged_at_the_least_memory(tmp_path):
    """The run needs 8 s to send its 2 MB. Without the trigger, the ranks have memory to spare."""
    ensemble = Ensemble("normal", cells=50_000, steps=10, seed=3)
    changes = {
        "cells": ensemble.cells,
        "steps": ensemble.steps,
        "runs": {"count": 4000, "concurrency": 100},
        "server": {"ranks": 2, "threads": 1, "host": "10.9.0.1"},
    }
    with (
        two_machines() as on_the_other,
        Group("memory", "servers") as group,
        Study(tmp_path, changes) as study,
    ):
        if TRIGGER:
            group.set(limit_in_bytes=2 * int(study.plan()["rank_least_memory_bytes"]) + 2**20)
        up = [*group.prefix(), *study.command("up", study.study_file)]
        subprocess.run(up, env=study.environment, check=True, capture_output=True, timeout=60)
        for node in study.nodes():
            if node["role"] in ("coordinator", "etcd"):  # the plan leaves them out
                group.release(node["pid"])
        brake = "tc qdisc add dev wire root tbf rate 2mbit burst 16kb latency 100ms"
        subprocess.run([*on_the_other, *brake.split()], check=True)

        study.play(ensemble, 3000, 2, "--seconds=1")
        wait_until(lambda: counted(study) >= 4, "the other runs to get going", 30)
        before = counted(study)
        slow = study.play(ensemble, 3001, 1, "--first-run=3000", prefix=on_the_other)
        with contextlib.suppress(subprocess.TimeoutExpired):
            slow.wait(90)
        assert 3000 in study.check(
            ensemble
        ), f"it was not acknowledged in 90 s, while {counted(study) - before} other runs were"
