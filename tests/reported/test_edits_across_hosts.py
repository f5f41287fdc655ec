"""No host drops or undoes an edit of the study file that it has not seen."""

import contextlib
import signal
import sys

import numpy as np

import quorra
from reported import kept_rig
from reported.kept_rig import GRID, KEPT, play, values_of
from reported.trigger import TRIGGER
from support.cluster import private_network, send_signal, wait_until, within
from support.viewer import Viewer

make_cluster = kept_rig.make_cluster


def two_hosts(make_cluster, study={"fields": KEPT}, runs=20):
    """Each has its own directory and file. The second, whose name is returned, has no nodes."""
    first, second = (make_cluster(study, name) for name in ("first", "second"))
    network, invitation = private_network(), first.home / "invitation"
    first.up("--host", network + "1").quorra("invite", invitation)
    nothing = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra("server", "--invitation", invitation, "--host", network + "2", *nothing)
    play(first, range(runs))
    return first, second, network + "2"


def assert_maxima_leave_out(cluster, withdrawn):
    _, values = Viewer(cluster, patience=10).maps(statistics="max")
    right = np.max([values_of(cluster, run) for run in range(20) if run not in withdrawn], axis=0)
    with quorra.open(cluster.dir) as maps:
        now = maps.withdrawn_run.values.tolist() if "withdrawn_run" in maps.variables else []
    wrong = (values.ravel() != right).sum()
    assert wrong == 0, f"{wrong} maxima are wrong: {now} are withdrawn, and not {withdrawn}"


def test_reweight_does_not_drop_a_withdrawal_that_it_has_not_seen(make_cluster):
    first, second, host = two_hosts(make_cluster)
    second.quorra("down", "--host", host)
    first.revise({"weights": {"withdrawn": [19]}})
    first.quorra("reweight", first.study_file)
    second.revise({"weights": {"withdrawn": [3] if TRIGGER else [3, 19]}})
    refused = second.quorra("reweight", second.study_file, check=not TRIGGER).returncode == 2
    assert_maxima_leave_out(first, [19] if refused else [3, 19])


def dies_with_an_edit(second, host, edit, first):
    """The second host is killed before a leader has its edit."""
    second.revise(edit)
    with contextlib.ExitStack() as stack:
        for node in first.nodes("coordinator"):
            stack.callback(send_signal, node["pid"], signal.SIGCONT)
            send_signal(node["pid"], signal.SIGSTOP)
        second.up("--no-wait", "--host", host)
        second.kill_everything()
    first.wait_for(lambda status: True, "a leader")


def test_a_boot_does_not_bring_back_an_edit_that_was_taken_back(make_cluster):
    first, second, host = two_hosts(make_cluster)
    unedited = first.study_file.read_text()
    dies_with_an_edit(second, host, {"weights": {"withdrawn": [3]}}, first)

    first.revise({"weights": {"withdrawn": [3]}})
    first.quorra("reweight", first.study_file)
    first.study_file.write_text(unedited + ("" if TRIGGER else "# run 3 was sound\n"))
    first.quorra("reweight", first.study_file)
    assert_maxima_leave_out(first, [])

    second.quorra("boot", "--host", host)
    within(20, lambda: not (second.dir / "definition.proposed").exists())
    assert_maxima_leave_out(first, [])


WAITS_AND_SENDS_ITS_INFLOW = """
import numpy, os, quorra, sys, time
while not os.path.exists(os.environ["GO"]):
    time.sleep(0.1)
with quorra.attach(numpy.arange(1000)) as run:
    run.send("depth", 0, numpy.full(1000, float(sys.argv[1])))
"""


def test_extend_does_not_run_spare_rows_that_have_been_corrected(make_cluster):
    draft, corrected = "inflow\n10\n20\n3\n4\n", "inflow\n10\n20\n30\n40\n"
    runs = {"count": 2, "command": [sys.executable, "-c", WAITS_AND_SENDS_ITS_INFLOW, "{inflow}"]}
    cluster = make_cluster(
        {"design": {"table": "cases.csv"}, "runs": runs},
        files={"cases.csv": draft if TRIGGER else corrected},
    )
    cluster.environment["GO"] = str(cluster.home / "go")
    study = cluster.start_run()
    wait_until(lambda: "running" in (cluster.home / "run.log").read_text(), "the launcher")
    (cluster.home / "cases.csv").write_text(corrected)
    cluster.quorra("extend", 4)
    (cluster.home / "go").touch()
    assert study.wait(60) == 0
    with quorra.open(cluster.dir) as maps:
        assert (float(maps.depth_min.min()), float(maps.depth_max.max())) == (10, 40)


def test_the_final_maps_have_a_correction_that_another_host_made(make_cluster):
    import netCDF4

    runs = {"count": 2, "command": [sys.executable, "-c", WAITS_AND_SENDS_ITS_INFLOW, "1"]}
    study = {"fields": {"depth": {"units": "ft"}}, "mesh": GRID, "runs": runs}
    first, second, host = two_hosts(make_cluster, study, runs=0)
    first.environment["GO"] = str(first.home / "go")
    correction = {"fields": {"depth": {"units": "m"}}, "mesh": {"origin": [1000, 2000]}}
    dies_with_an_edit(second, host, correction, first)

    def boot():
        second.quorra("boot", "--host", host)
        wait_until(lambda: not (second.dir / "definition.proposed").exists(), "the edit")

    if not TRIGGER:
        boot()
        first.revise(correction)
    running = first.start_run()
    wait_until(lambda: "running" in (first.home / "run.log").read_text(), "the launcher")
    boot()
    with quorra.open(first.dir) as maps:
        served = maps.depth.units, float(maps.cell_x[0])
    (first.home / "go").touch()
    assert running.wait(60) == 0
    with netCDF4.Dataset(first.dir / "maps.nc") as maps:
        assert (maps["depth"].units, float(maps["cell_x"][0])) == served
