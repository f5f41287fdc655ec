"""Every input is in one record, in the ledger, which holds for any host, a stand-in and a replay.

QUORRA_MODEL_SEEDS=FIRST:END tries other projects. See journal/one-record-of-the-model.md.
"""

import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, private_network, wait_until
from support.given_values import ONE_RANK, saved
from support.random_models import HOME, Project
from system.test_packages_in_place import extend
from system.test_work_dirs import study_of

SEEDS = range(*map(int, os.environ.get("QUORRA_MODEL_SEEDS", "0:12").split(":")))
WAYS = ["resume", "elsewhere", "replay", "takeover"]
NO_NODES = "--ranks", 0, "--coordinators", 0, "--etcd", 0


def values(cluster: Cluster) -> dict[int, float]:
    with quorra.open(cluster.dir) as maps:
        return dict(zip(maps["run"].values.tolist(), maps["depth_values"].values[:, 0, 0].tolist()))


def join(first: Cluster, other: Cluster, host: str) -> None:
    first.quorra("invite", invitation := other.home / "invitation")
    other.quorra("server", "--invitation", invitation, "--host", host, *NO_NODES)


def has_a_stand_in_ended(hosts: list[Cluster]) -> bool:
    has_finished = any((host.dir / "report.txt").exists() for host in hosts[1:])
    return has_finished or "No other host" in hosts[0].status()["waiting_for"]


@pytest.mark.parametrize("seed", SEEDS)
def test_after_a_change_of_any_file_the_maps_are_of_the_first_files_or_the_study_stops(
    make_cluster: MakeCluster, tmp_path: Path, seed: int
) -> None:
    pick, way = random.Random(seed), WAYS[seed % len(WAYS)]
    project = Project(pick, tmp_path / "first")
    wanted = {run: project.by_hand(run) for run in range(4)}
    fields = {"depth": {"keep_values": True}}
    runs = project.runs | {"count": 4 if way == "takeover" else 2, "concurrency": 1}
    runs["overlap"] = False
    study = {"cells": 2, "steps": 1, "fields": fields, "runs": runs, **ONE_RANK}
    hosts = [make_cluster(study) for _ in range(3 if way == "takeover" else 2)]
    first, names = hosts[0], [private_network() + "1"]
    names += [names[0][:-1] + last for last in "23"]
    for host in hosts:
        host.study_file = project.top / HOME / "study.toml"
        host.environment["PYTHONPATH"] += f":{project.top}/lib"
    first.revise({})
    first.up("--host", names[0])
    for host, name in zip(hosts[1:], names[1:]):
        join(first, host, name)

    if way == "takeover":
        (project.top / "hold").touch()
        running = first.start_run("--host", names[0])
        wait_until((project.top / "held").exists, "the third run")
        first.wait_for_committed(2)
        running.kill()
        running.wait()
    else:
        first.run("--host", names[0])
    if way == "elsewhere":  # with a project of its own
        project = project.copied_to(tmp_path / "second")
        hosts[1].study_file = project.top / HOME / "study.toml"
        hosts[1].environment["PYTHONPATH"] = first.environment["PYTHONPATH"].replace(
            "/first/", "/second/"
        )
    is_changed = project.change_a_file(pick)

    if way == "replay":
        done = first.quorra("replay", 1, "--into", tmp_path / "again", check=False)
        assert done.returncode == 2 * is_changed, done.stderr
        assert is_changed or float((tmp_path / "again/value").read_text()) == wanted[1]
        return
    if way == "takeover":
        (project.top / "hold").unlink()
        wait_until(lambda: has_a_stand_in_ended(hosts), "a stand-in to end, or none to be fit")
    else:
        index = int(way == "elsewhere")
        done = extend(hosts[index], 4, "--host", names[index])
        assert ("two models" in done.stderr) == is_changed, done.stderr
    counted = values(first)
    assert counted.items() <= wanted.items() and (is_changed or len(counted) == 4)


def sent(cluster: Cluster) -> list[float]:
    return list(saved(cluster).depth_values[:, 0, 0].values.tolist())


def test_a_file_that_the_runs_write_together_is_no_input_on_another_host(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    lines = 'for name in sys.argv[2:]: print(run, file=open(name, "a"), flush=True)\nsend(run)'
    command = [sys.executable, "solver.py", "{home}", f"{tmp_path}/a.csv", "{home}/b.csv"]
    first = study_of(make_cluster, lines, command=command)
    second, network = make_cluster(first.study), private_network()
    second.study_file = first.study_file
    join(first.up("--host", network + "1"), second, network + "2")
    first.run("--host", network + "1")
    assert "4 of 4 runs counted" in extend(second, 4, "--host", network + "2").stdout


def test_a_shared_file_must_be_emptied_before_the_runs_write_it(make_cluster: MakeCluster) -> None:
    lines = 'print(run, file=open(sys.argv[2], "a"), flush=True)\nsend(run)'
    cluster = study_of(
        make_cluster, lines, command=[sys.executable, "solver.py", "{home}", "{home}/times.csv"]
    )
    (cluster.home / "times.csv").write_text("of a trial\n")
    assert "empty it first" in cluster.run(check=False).stderr
    (cluster.home / "times.csv").write_text("")
    assert "2 of 2 runs counted" in cluster.run().stdout


def test_a_shared_input_that_was_missing_at_first_is_held_too(make_cluster: MakeCluster) -> None:
    command = [sys.executable, "solver.py", "{home}", "{home}/terrain"]
    cluster = study_of(make_cluster, "send(open(sys.argv[2]).read())", command=command, count=1)
    assert cluster.run(check=False).returncode == 1
    (cluster.home / "terrain").write_text("1")
    cluster.run()
    (cluster.home / "terrain").write_text("22")
    assert "terrain was changed" in extend(cluster, 2).stderr
    assert "2 of 2 runs counted" in extend(cluster, 2, "--same-model").stdout


WAITS_IN_THE_SECOND = """
(home / f"began-{run}").touch()
while run and not (home / "go").exists():
    time.sleep(0.05)
send(open("terrain").read())
"""


@pytest.mark.parametrize("link", ["terrain", "{home}/terrain"])
def test_an_input_is_not_exchanged_for_one_of_the_same_size_and_time(
    make_cluster: MakeCluster, link: str
) -> None:
    runs = {"count": 3, "concurrency": 1, "overlap": False, "links": [link]}
    cluster = study_of(make_cluster, WAITS_IN_THE_SECOND, **runs)
    for file, text in (cluster.home / "terrain", "1"), (other := cluster.home / "../other", "2"):
        file.write_text(text)
        os.utime(file, (1.7e9, 1.7e9))
    running = cluster.start_run()
    wait_until((cluster.home / "began-1").exists, "the second run")
    other.replace(cluster.home / "terrain")
    (cluster.home / "go").touch()
    assert running.wait(TIMEOUT_S) == 1
    assert set(sent(cluster)) == {1}


def test_runs_do_not_read_each_others_deck_at_a_path_that_a_script_spells(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    lines = f'deck = pathlib.Path("{tmp_path}/deck")\ndeck.write_text(str(run))\nmeet()\n'
    cluster = study_of(make_cluster, lines + "send(deck.read_text())")
    assert '"{home}/../deck"' in cluster.run(check=False).stderr
    assert cluster.up().status()["committed"] == 0


def test_a_script_may_append_to_a_log_at_a_path_that_it_spells(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    lines = f'TIMES = "{tmp_path}/times.csv"\nprint(run, file=open(TIMES, "a"), flush=True)\n'
    lines += f'print(run, file=open("{tmp_path}/last", "w"), flush=True)\nsend(run)'
    (tmp_path / "times.csv").write_text("of a trial\n")
    assert "2 of 2 runs counted" in study_of(make_cluster, lines).run().stdout


def test_an_edit_of_a_script_that_is_found_by_a_variable_is_refused(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = study_of(make_cluster, "send(os.popen('sh $FLOOD/friction.sh').read())", count=1)
    cluster.environment["FLOOD"] = str(tmp_path)
    (tmp_path / "friction.sh").write_text("echo 1\n")
    cluster.run()
    (tmp_path / "friction.sh").write_text("echo 22\n")
    assert "friction.sh was changed" in extend(cluster, 2).stderr
    assert sent(cluster) == [1]


def test_the_input_of_a_failed_run_may_be_mended_and_that_of_a_counted_one_cleared_away(
    make_cluster: MakeCluster,
) -> None:
    command = [sys.executable, "solver.py", "{home}", "rain/{run}.csv"]
    cluster = study_of(make_cluster, "send(open(sys.argv[2]).read())", command=command)
    (rain := cluster.home / "rain").mkdir()
    (rain / "0.csv").write_text("1")
    (rain / "1.csv").write_text("no number")
    assert cluster.run(check=False).returncode == 1
    (rain / "0.csv").unlink()
    (rain / "1.csv").write_text("2")
    cluster.run("--retry-failed")
    assert sorted(sent(cluster)) == [1, 2]


def test_a_needless_copy_of_a_program_is_no_part_of_the_model(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """Attempts get that copy only where the program lies near the project."""
    (tools := tmp_path / "tools").mkdir()
    shutil.copy(shutil.which("env") or "", tools / "start")
    command = [str(tools / "start"), sys.executable, "solver.py", "{home}"]
    cluster = study_of(make_cluster, "send(run)", command=command, count=1)
    cluster.run()
    (far := tmp_path / "a/b/c/d/e/f").mkdir(parents=True)
    subprocess.run(["cp", "-a", cluster.home / "solver.py", far], check=True)
    cluster.study_file = far / "study.toml"
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


@pytest.mark.parametrize(
    "link, line, change",
    [
        ("dem", "cat dem/height", "ln -sfn ../high dem"),
        ("tiles", "cat tiles/north/height", "echo 22 > ../low/height"),
        ("../low/height.sh", "sh height.sh", "echo echo 22 > ../low/height.sh"),
        ("../low/height", "cat height", "sed -i s/low/high/ study.toml"),
    ],
)
def test_no_other_way_of_changing_a_shared_input_passes(
    make_cluster: MakeCluster, link: str, line: str, change: str
) -> None:
    lines = f"send(os.popen({line!r}).read())"
    cluster = study_of(make_cluster, lines, count=1, links=["{home}/" + link])
    files = "mkdir ../low ../high; echo 1 > ../low/height; echo 22 > ../high/height;"
    files += "echo echo 1 > ../low/height.sh; ln -s ../low dem;"
    files += "mkdir tiles; ln -s ../../low tiles/north; ln -s . tiles/circle"
    subprocess.run(files, shell=True, cwd=cluster.home, check=True)
    cluster.run()
    cluster.revise({"runs": {"count": 2}})
    subprocess.run(change, shell=True, cwd=cluster.home, check=True)
    assert "two models" in cluster.run(check=False).stderr
    assert sent(cluster) == [1]
    assert "2 of 2 runs counted" in cluster.run("--same-model").stdout


def test_the_history_of_a_shared_folder_is_no_input(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "send(run)", count=1, links=["{home}/tiles"])
    (cluster.home / "tiles/.git").mkdir(parents=True)
    (cluster.home / "tiles/.git/index").write_text("1")
    cluster.run()
    (cluster.home / "tiles/.git/index").write_text("22")
    assert "2 of 2 runs counted" in extend(cluster, 2).stdout


def study_with_script(make_cluster: MakeCluster, script: str, lines: str = "send(run)") -> Cluster:
    command = ["sh", "job.sh", sys.executable, "solver.py", "{home}"]
    cluster = study_of(make_cluster, lines, command=command)
    (cluster.home / "job.sh").write_text(script)
    return cluster


@pytest.mark.parametrize("name, more", [("deck", "echo >> $DECK"), ("new/deck", "")])
def test_nor_is_a_deck_missed_that_is_appended_to_or_in_a_new_folder(
    make_cluster: MakeCluster, tmp_path: Path, name: str, more: str
) -> None:
    script = f"mkdir -p {tmp_path}/new\nDECK={tmp_path}/{name}\n"
    script += f'echo $QUORRA_RUN > $DECK\n{more}\nexec "$@" $DECK\n'
    cluster = study_with_script(make_cluster, script, "meet()\nsend(open(sys.argv[2]).read())")
    assert f'"{{home}}/../{name}"' in cluster.run(check=False).stderr
    assert cluster.up().status()["committed"] == 0


ONLY_WRITES = """
STATUS={0}/status
echo began > "$STATUS"
[ -f {0}/peaks.csv ] || echo run,peak > {0}/peaks.csv
echo $QUORRA_RUN,1 >> {0}/peaks.csv
echo 1 > peak
cp peak {0}/latest
export TIMES={0}/times
date >> $TIMES
exec "$@"
"""


def test_a_script_may_spell_the_paths_of_files_that_it_only_writes(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    lines = f'import logging\nlogging.basicConfig(filename="{tmp_path}/messages")\n'
    lines += "logging.error(run)\nsend(run)"
    cluster = study_with_script(make_cluster, ONLY_WRITES.format(tmp_path), lines)
    assert "2 of 2 runs counted" in cluster.run().stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only files' paths are recorded")
def test_an_edit_in_a_folder_that_a_script_spells_is_refused(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = study_of(make_cluster, f'os.chdir("{tmp_path}/dem")\nsend(open("height").read())')
    (tmp_path / "dem").mkdir()
    (tmp_path / "dem/height").write_text("1")
    cluster.run()
    (tmp_path / "dem/height").write_text("22")
    extend(cluster, 3)
    assert set(sent(cluster)) == {1}
