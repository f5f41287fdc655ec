"""`quorra run`, from a study file to maps.nc, while solvers and servers are killed."""

import json
import os
import pty
import random
import runpy
import shutil
import signal
import subprocess
import sys
import time

import numpy as np
import pandas
import pytest

import quorra
from support.cluster import QUORRA, TIMEOUT_S, ROOT, send_signal, wait_until
from support.studies import attempts_started, check_file, check_live, solver, synthetic_study

pytestmark = pytest.mark.ordinary


def test_attempts_killed_at_the_start_halfway_and_after_the_last_send_leave_no_trace(make_cluster):
    each_in_turn = 'at=$(echo start halfway end | cut -d" " -f$((QUORRA_RUN % 3 + 1)))'
    script = each_in_turn + '; exec "$@" --fault=die --fault-attempts=1 --fault-at=$at'
    cluster = make_cluster(
        {
            "fields": {"depth": {}, "speed": {"precision": "float64"}},
            "runs": {"count": 48, "command": ["sh", "-c", script, "sh", *solver()]},
            "server": {"ranks": 3},
        }
    )
    cluster.revise({"runs": {"stop_early": False}})

    output = cluster.run().stdout

    assert sorted(check_file(cluster)) == list(range(48))
    assert "48 of 48 runs counted, 48 resubmitted, 0 failed" in output
    assert "guaranteed" in output and "\r" not in output
    assert cluster.processes() == []


@pytest.mark.parametrize("fault", ["hang", "freeze"])
def test_an_attempt_that_stalls_is_resubmitted(make_cluster, fault):
    options = (f"--fault={fault}", "--fault-at=halfway", "--fault-attempts=1", "--fault-runs=2")
    timeouts = {"runs": {"silence_timeout": 3, "step_timeout": 4}}
    cluster = make_cluster(synthetic_study(4, *options, changes=timeouts))

    cluster.run()

    assert sorted(check_file(cluster)) == [0, 1, 2, 3]
    assert (2, 2) in attempts_started(cluster.dir)


def test_a_slow_run_that_is_alive_is_left_alone(make_cluster):
    script = (
        "import quorra, time\n"
        "with quorra.attach(range(1000)) as run:\n"
        "    for step in range(4):\n"
        "        time.sleep(9 * (step == 2))\n"
        "        run.send('depth', step, [1.0] * 1000)\n"
    )
    runs = {"count": 1, "silence_timeout": 4, "command": ["/usr/bin/python3", "-c", script]}
    assert "1 of 1 runs counted, 0 resubmitted" in make_cluster({"runs": runs}).run().stdout


def test_runs_that_never_succeed_are_listed_and_the_exit_code_says_so(make_cluster):
    always_die = ("--fault=die", "--fault-runs=3,7", "--fault-attempts=9")
    changes = {
        "runs": {"max_attempts": 2},
        "parameters": {"inflow": {"distribution": "uniform", "min": 700, "max": 800}},
    }
    cluster = make_cluster(synthetic_study(12, *always_die, changes=changes))

    result = cluster.run(check=False)

    assert result.returncode == 1
    assert sorted(check_file(cluster)) == sorted(set(range(12)) - {3, 7})
    rows = [line.split() for line in result.stdout.splitlines() if "attempt 2: " in line]
    assert [row[:3] for row in rows] == [["3", "failed", "2"], ["7", "failed", "2"]]
    assert all(700 <= float(row[3]) <= 800 for row in rows)


def test_a_finished_study_only_writes_its_maps_again_until_it_is_extended(make_cluster):
    cluster = make_cluster(synthetic_study(6))
    cluster.run()
    manifest, started = check_file(cluster), attempts_started(cluster.dir)

    (cluster.dir / "maps.nc").unlink()
    cluster.run()
    assert check_file(cluster) == manifest
    assert attempts_started(cluster.dir) == started

    cluster.revise({"runs": {"count": 10}})
    cluster.run()
    extended = check_file(cluster, planned_runs=6)
    assert extended[:6] == manifest and sorted(extended) == list(range(10))


@pytest.mark.parametrize("how", ["ctrl-c", "kill run", "kill everything"])
def test_a_study_resumes_and_repeats_no_acknowledged_run(make_cluster, how):
    cluster = make_cluster(synthetic_study(60, "--seconds=0.4"))
    run = cluster.start_run()
    cluster.wait_for_committed(8)
    acknowledged = check_live(cluster)
    started = {attempt for attempt in attempts_started(cluster.dir) if attempt[0] in acknowledged}

    if how == "ctrl-c":
        run.send_signal(signal.SIGINT)
        assert run.wait(TIMEOUT_S) == 130
        assert cluster.processes() == []
    elif how == "kill run":
        run.kill()
        run.wait()
    else:
        cluster.kill_everything()
    cluster.run()

    manifest = check_file(cluster)
    assert manifest[: len(acknowledged)] == acknowledged and sorted(manifest) == list(range(60))
    assert {a for a in attempts_started(cluster.dir) if a[0] in acknowledged} == started
    assert cluster.processes() == []


def test_a_study_may_be_killed_while_it_is_being_created_or_resumed(make_cluster):
    cluster = make_cluster(synthetic_study(30))
    for lifetime in (0, 0.03, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1):
        cluster.start_run()
        time.sleep(lifetime)
        cluster.kill_everything()
    cluster.run()
    assert sorted(check_file(cluster)) == list(range(30))


def test_the_servers_of_a_killed_run_do_not_linger(make_cluster):
    cluster = make_cluster(synthetic_study(1000, "--seconds=0.4"))
    run = cluster.start_run()
    cluster.wait_for_committed(1)
    send_signal(cluster.nodes("supervisor")[0]["pid"], signal.SIGKILL)
    run.kill()
    wait_until(lambda: not cluster.processes(), "the orphans to stop by themselves")


def test_every_process_may_be_killed_at_any_moment(make_cluster):
    seed = random.randrange(2**32)
    print("seed", seed)
    dice = random.Random(seed)
    options = ("--seconds=0.5", "--fault=die", "--fault-at=any", "--fault-share=0.2")
    changes = {"runs": {"max_attempts": 30, "stop_early": False}, "server": {"ranks": 3}}
    cluster = make_cluster(synthetic_study(400, *options, changes=changes))
    run = cluster.start_run()
    cluster.wait_for_committed(1)

    manifest: list[int] = []
    victims = 2 * [node["name"] for node in cluster.nodes()]
    for name in dice.sample(victims, len(victims)):
        time.sleep(dice.uniform(0, 1))
        cluster.kill(name)
        if dice.random() < 0.3:
            earlier, manifest = manifest, check_live(cluster)
            assert manifest[: len(earlier)] == earlier
    assert run.poll() is None, "the study ended before the faults did"
    cluster.quorra("concurrency", 32)

    assert run.wait(2 * TIMEOUT_S) == 0
    final = check_file(cluster)
    assert final[: len(manifest)] == manifest and sorted(final) == list(range(400))


def test_run_uses_a_cluster_that_is_up_and_leaves_it_up(make_cluster):
    cluster = make_cluster(synthetic_study(5)).up()
    pids = [node["pid"] for node in cluster.nodes()]

    cluster.run()

    assert [node["pid"] for node in cluster.nodes()] == pids
    assert check_live(cluster) == check_file(cluster)
    runs = json.loads(cluster.quorra("runs", "--json", "--state", "committed").stdout)
    assert [run["run"] for run in runs] == list(range(5))
    assert json.loads(cluster.quorra("runs", "--json", "--state", "counted").stdout) == runs


def test_a_terminal_gets_a_bar_that_is_redrawn(make_cluster):
    cluster = make_cluster(synthetic_study(8, "--seconds=0.3"))
    screen, terminal = pty.openpty()
    run = subprocess.Popen(cluster.command("run", cluster.study_file), stdout=terminal)
    os.close(terminal)
    shown = b""
    with pytest.raises(OSError):  # which is how a terminal says that the program has ended
        while True:
            shown += os.read(screen, 4096)
    os.close(screen)

    assert run.wait() == 0
    assert "\r██████████" in shown.decode() and "8/8 runs" in shown.decode()


def test_the_tutorial_runs(make_cluster):
    cluster = make_cluster()
    shutil.copy(ROOT / "examples/tutorial/chute.py", cluster.home)
    study = (ROOT / "examples/tutorial/study.toml").read_text()
    cluster.study_file.write_text(study.replace("count = 200", "count = 4"))
    assert "4 of 4 runs counted" in cluster.run().stdout
    report = [sys.executable, ROOT / "examples/tutorial/report.py", cluster.dir, cluster.home]
    checks = subprocess.check_output(report, env=cluster.environment, text=True).splitlines()
    assert len(checks) == 5 and all("in 400 of 400 cells" in line for line in checks)
    for line in checks:
        assert float(line.split()[4]) <= (0.01 if line.startswith("peak") else 0.1)


def test_the_tutorial_goes_from_a_pilot_to_losses_by_building(make_cluster):
    cluster = make_cluster()
    shutil.copytree(ROOT / "examples/tutorial", cluster.home, dirs_exist_ok=True)
    study = cluster.study_file.read_text()
    for count in (3, 8):
        cluster.study_file.write_text(study.replace("count = 200", f"count = {count}"))
        cluster.run()
    section = (ROOT / "docs/start/tutorial.md").read_text().partition("## 6.")[2]
    command = section.split("```sh\n")[1].split("```")[0].replace("--dir chute", "--dir study")
    path = {"PATH": f"{QUORRA.parent}:{os.environ['PATH']}"}
    subprocess.run(
        command, shell=True, cwd=cluster.home, env=cluster.environment | path, check=True
    )

    maps, buildings = quorra.open(cluster.dir), pandas.read_csv(cluster.home / "buildings.csv")
    flood = runpy.run_path(str(cluster.home / "chute.py"))["flood"]
    inputs = (maps[f"parameter_{name}"].values[:, None] for name in ("inflow", "roughness"))
    depths = np.max(list(flood(*inputs, 30)), axis=0)[:, buildings.x.astype(int)]
    shares = np.interp(depths - buildings.floor.values, [0, 0.5, 2], [0, 0.3, 0.8])
    losses = buildings.value.values * shares
    right = np.c_[losses, losses.sum(axis=1)].max(axis=0)  # the p95 of eight
    table = pandas.read_csv(cluster.home / "losses.csv")
    assert table.feature.fillna(table.field).tolist() == [*buildings.name, "loss_sum"]
    assert right[-1] > 0 and set(table.runs) == {8}
    assert (table.p95_lower <= right + 1).all() and (right - 1 <= table.p95_upper).all()
    assert (table.p95_upper - table.p95_lower <= 0.6 * 0.02 * buildings.value.sum()).all()


def test_the_cluster_guide_plans_the_study_that_it_shows(tmp_path):
    guide = (ROOT / "docs/guide/cluster.md").read_text()
    (tmp_path / "study.toml").write_text(guide.split("```toml\n")[1].split("```")[0])
    command = "quorra plan {} --solver-ranks 64 --run-time 300"
    for folder, file in (tmp_path, "study.toml"), (ROOT / "examples/tutorial", "lockgate.toml"):
        printed = subprocess.check_output(
            [QUORRA, *command.format(file).split()[1:]], cwd=folder, text=True
        )
        summary = printed.split("\n\n")[0]  # the rest depends on this machine's cores
        assert f"$ {command.format('study.toml')}\n{summary}\n" in guide
