"""No way leads a run to the user's originals, and no trial or earlier run leaves it an input."""

import sys
import time
from typing import Any

import pytest

from support.cluster import Cluster, MakeCluster, wait_until
from support.given_values import counted_runs
from system.test_work_dirs import WAITS, assert_each_run_sent_its_number, study_of, wait_for_all

SOLVER = [sys.executable, "solver.py", "{home}"]

SAVES_LAST = """
send(run)
os.system(f"cd ../RESULTS && rm -rf ./* && echo {run} | tee peak > peak-{run}".lower())
"""


@pytest.mark.parametrize("real", ["results", "scratch"])
def test_what_a_run_does_after_its_finish_harms_no_original(
    make_cluster: MakeCluster, real: str
) -> None:
    cluster = study_of(make_cluster, SAVES_LAST)
    (results := cluster.home.parent / real).mkdir()
    if real != "results":
        results.with_name("results").symlink_to(real)
    (results / "peak").write_text("calibrated")
    cluster.run()
    found = {file.name: file.read_text() for file in results.glob("peak*")}
    assert found == {"peak": "calibrated", "peak-0": "0\n", "peak-1": "1\n"}
    assert {file.read_text() for file in cluster.dir.rglob("peak")} == {"0\n", "1\n"}


def test_after_its_finish_it_can_read_a_crowded_folder_that_it_spells(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, 'send(run)\nos.system("cp ../gauges/7 seen")')
    (gauges := cluster.home.parent / "gauges").mkdir()
    for number in range(2100):
        (gauges / str(number)).write_text(str(number))
    cluster.run()
    assert [file.read_text() for file in cluster.dir.glob("runs/*/1/seen")] == ["7"] * 2


@pytest.mark.parametrize("enters", ["mkdir -p RESULTS; cd RESULTS", "cd results"])
def test_results_are_collected_into_the_studys_own_directory(
    make_cluster: MakeCluster, enters: str
) -> None:
    lines = f'os.system(f"{enters} && echo 1 > peak-{{run}}".lower())\nsend(run)'
    cluster = study_of(make_cluster, lines, remove_work_dirs=True)
    cluster.dir = cluster.home / "results"
    cluster.dir.mkdir()
    cluster.run()
    assert {file.name for file in cluster.dir.glob("peak-*")} == {"peak-0", "peak-1"}


THROUGH_A_DECK = """
deck.write_text(str(run))
meet()
send(deck.read_text())
"""


def test_a_link_to_executable_data_is_no_link_to_a_program(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'deck = pathlib.Path("case/inflow")' + THROUGH_A_DECK)
    (original := cluster.home.parent / "inflow").write_text("9")
    original.chmod(0o755)  # as on a Windows share
    (cluster.home / "case/inflow").symlink_to("../../inflow")
    cluster.run()
    assert original.read_text() == "9"
    assert_each_run_sent_its_number(cluster)


def test_a_search_path_does_not_lead_to_the_originals(make_cluster: MakeCluster) -> None:
    lines = 'import model\ndeck = pathlib.Path(model.__file__).with_name("deck")'
    cluster = study_of(make_cluster, lines + THROUGH_A_DECK)
    (cluster.home / "case/model.py").write_text("K = 1\n")
    folders = [str(cluster.home / "case"), *filter(None, sys.path)]
    cluster.environment["PYTHONPATH"] = ":".join(folders)
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_nor_does_the_one_on_which_the_command_is_found(make_cluster: MakeCluster) -> None:
    lines = 'deck = pathlib.Path(sys.argv[2]).with_name("deck")' + THROUGH_A_DECK
    cluster = study_of(make_cluster, lines, command=["wrapper", *SOLVER], links=["case"])
    (cluster.home / "case/wrapper").write_text('#!/bin/sh\nexec "$@" "$0"\n')
    (cluster.home / "case/wrapper").chmod(0o755)
    cluster.environment["PATH"] += f":{cluster.home}/case"
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_a_file_in_the_command_keeps_its_spelling(make_cluster: MakeCluster) -> None:
    lines = 'send(run if sys.argv[2] == "summer.csv" else -1)'
    cluster = study_of(make_cluster, lines, command=[*SOLVER, "summer.csv"])
    (cluster.home / "summer.csv").write_text("1\n")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


AS_MAKE_WOULD = """
if not deck.exists():
    deck.write_text(str(run))
send(deck.read_text())
"""


def begin_another_study(cluster: Cluster, **runs: Any) -> None:
    runs = {"command": [*SOLVER, "case", "--levee"], "count": 2} | runs
    cluster.revise({"name": "levee", "runs": runs})
    cluster.study_file = cluster.study_file.rename(cluster.home / "levee.toml")
    cluster.dir = cluster.home / "levee"


def test_another_study_is_not_given_a_file_that_each_run_writes(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'deck = pathlib.Path("case/deck")' + AS_MAKE_WOULD)
    cluster.run()
    begin_another_study(cluster)
    cluster.run()
    assert_each_run_sent_its_number(cluster)


@pytest.mark.parametrize(
    "deck, runs",
    [("case/deck", {}), ("../bed/deck", {}), ("case/deck", {"templates": ["case"]})],
    ids=["named", "outside", "template"],
)
def test_nor_one_that_a_single_run_wrote(
    make_cluster: MakeCluster, deck: str, runs: dict[str, Any]
) -> None:
    cluster = study_of(make_cluster, f'deck = pathlib.Path("{deck}")' + AS_MAKE_WOULD, count=1)
    (cluster.home / "../bed").mkdir()
    cluster.run()
    begin_another_study(cluster, **runs)
    refusal = " ".join(cluster.run(check=False).stderr.split())
    assert "another study" in refusal and f'"{deck}"' in refusal.partition("links = ")[2]
    assert not counted_runs(cluster.up())


SPINS_UP = """
if "--levee" not in sys.argv:
    os.mkdir("case/state")
    pathlib.Path("case/state/level").write_text("7")
send(run + sum(int(open(one).read()) for one in os.popen("find case -type f").read().split()) - 7)
"""


@pytest.mark.parametrize("listed", ["case/state", "case/state/level"])
def test_a_spin_ups_result_costs_one_line(make_cluster: MakeCluster, listed: str) -> None:
    cluster = study_of(make_cluster, SPINS_UP, count=1)
    cluster.run()
    begin_another_study(cluster)
    assert '"case/state/level"' in cluster.run(check=False).stderr
    cluster.revise({"runs": {"links": [listed]}})
    cluster.run()
    assert_each_run_sent_its_number(cluster)


READS_AN_EVENT = """
os.makedirs("case/events", exist_ok=True)
own = pathlib.Path(f"case/events/{run}.txt")
send(own.read_text() if own.exists() else 0)
"""


def test_a_new_input_in_a_folder_that_a_run_made_is_given(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, READS_AN_EVENT, count=1)
    cluster.run()
    (cluster.home / "case/events/1.txt").write_text("1")
    cluster.revise({"runs": {"count": 2}})
    cluster.run("--same-model")
    assert_each_run_sent_its_number(cluster)


def test_a_trials_empty_marker_is_given_to_no_run(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'send(7 if os.path.exists("prepared") else run)')
    (cluster.home / "prepared").touch()
    assert 'links = ["prepared"]' in cluster.run(check=False).stderr


def run_beside_a_trial(cluster: Cluster) -> None:
    running = cluster.start_run()
    wait_for_all(cluster, "ready")
    (cluster.home / "prepared").touch()
    time.sleep(1)  # in which it might be passed on
    (cluster.home / "go").touch()
    running.wait(120)


def test_nor_is_one_that_appears_while_they_run(make_cluster: MakeCluster) -> None:
    lines = f'run or open("prepared", "w")\n{WAITS}\nsend(run and not os.path.exists("prepared"))'
    run_beside_a_trial(cluster := study_of(make_cluster, lines))
    assert_each_run_sent_its_number(cluster)


def test_even_if_no_run_has_made_its_own_yet(make_cluster: MakeCluster) -> None:
    lines = WAITS + 'send(7 if os.path.exists("prepared") else run)'
    run_beside_a_trial(cluster := study_of(make_cluster, lines))
    assert_each_run_sent_its_number(cluster)


def test_a_wildcard_in_links_is_explained(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, "send(run)", links=["*.dat"])
    (cluster.home / "rain.dat").write_text("1")
    refusal = " ".join(cluster.run(check=False).stderr.split())
    assert "runs.links names *.dat" in refusal and "wildcards" in refusal


def test_a_trials_output_is_left_out_of_a_folder_that_is_fed(make_cluster: MakeCluster) -> None:
    lines = 'h5py.File("case/d.h5", "w")["depth"] = numpy.full(4, float(run))'
    command = ["quorra", "feed", "--field", "depth=case/*.h5", "--", *SOLVER, "--outdir", "case"]
    cluster = study_of(make_cluster, lines, command=command)
    (cluster.home / "case/d.h5").write_text("a trial's")
    cluster.run()
    assert_each_run_sent_its_number(cluster)


def test_an_empty_folder_outside_the_project_is_no_result(make_cluster: MakeCluster) -> None:
    cluster = study_of(make_cluster, 'os.mkdir("../EMPTY".lower())\nsend(run)')
    cluster.run()
    assert [path.name for path in cluster.home.parent.iterdir()] == [cluster.home.name]


@pytest.mark.ordinary
def test_a_collected_folder_that_is_now_closed_stops_no_study(make_cluster: MakeCluster) -> None:
    lines = 'os.system(f"mkdir ../OUT{run}; touch ../OUT{run}/peak".lower())\nsend(run)'
    cluster = study_of(make_cluster, lines)
    cluster.run()
    (cluster.home.parent / "out0").chmod(0)
    cluster.revise({"runs": {"count": 3}})
    assert "3 of 3 runs counted" in cluster.run().stdout


AWAITS_A_FILE = """
(home / "started").write_text("yes")
while not os.path.exists(sys.argv[2]):
    time.sleep(0.05)
send(run)
"""


def test_a_run_sees_a_file_appear_that_the_command_names_from_home(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, AWAITS_A_FILE, count=1, command=[*SOLVER, "{home}/STOP"])
    running = cluster.start_run()
    wait_until((cluster.home / "started").exists, "the run to start")
    with cluster.held_down("launcher"):
        (cluster.home / "STOP").touch()
    assert running.wait(120) == 0
