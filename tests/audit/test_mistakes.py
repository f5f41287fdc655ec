"""An operator's ordinary mistakes with directories, hosts and jobs.

Quorra may refuse a mistake, if it says why, or may ride it out. It must never lose an acknowledged
run, show a wrong map, or hang.
"""

import contextlib
import os
import shlex
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any, Iterable, Mapping

import numpy as np
import pytest
import xarray

import quorra
from audit.rig.disk import Disk, why_no_disks
from audit.rig.network import why_no_namespaces
from audit.rig.operator import accepts, assert_holds, starts, stopped_with
from support.backups import copy_while_it_runs
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.launched import job_processes, manifest_of, release, script_solver, wait_until_holding
from support.slurm import Slurm, free_ports
from support.studies import check_file, check_live, play, solver, synthetic_study
from support.synthetic import Ensemble

pytestmark = pytest.mark.ordinary

OTHER_ENSEMBLE = Ensemble("lognormal", cells=1000, steps=4, seed=6)
TABLE = {"design": {"table": "cases.csv"}}


def write_table(cluster: Cluster, first: int) -> None:
    rows = "".join(f"{first + run}\n" for run in range(20))
    (cluster.home / "cases.csv").write_text("inflow\n" + rows)


def write_mesh(cluster: Cluster, left: int) -> None:
    """A row of unit squares."""

    def array(attributes: str, numbers: Iterable[int]) -> str:
        return f'<DataArray {attributes} format="ascii">{" ".join(map(str, numbers))}</DataArray>'

    points = [number for x in range(1001) for y in (0, 1) for number in (left + x, y, 0)]
    corners = [2 * cell + corner for cell in range(1000) for corner in (0, 2, 3, 1)]
    cells = {"connectivity": corners, "offsets": list(range(4, 4001, 4)), "types": [9] * 1000}
    (cluster.home / "mesh.vtu").write_text(
        '<VTKFile type="UnstructuredGrid"><UnstructuredGrid>'
        + '<Piece NumberOfPoints="2002" NumberOfCells="1000"><Points>'
        + array('type="Float64" NumberOfComponents="3"', points)
        + "</Points><Cells>"
        + "".join(array(f'type="Int64" Name="{name}"', each) for name, each in cells.items())
        + "</Cells></Piece></UnstructuredGrid></VTKFile>"
    )


def restores_and_starts(copy: Cluster) -> bool:
    return accepts(copy, "restore", "--force") and starts(copy)


# ---- Two studies ----


@pytest.mark.parametrize("first_is", ["running", "stopped"])
def test_two_studies_given_one_data_dir_do_not_harm_each_other(
    make_cluster: MakeCluster, tmp_path: Path, first_is: str
) -> None:
    shared = ("--data-dir", tmp_path / "data")
    first, second = make_cluster().up(*shared), make_cluster()
    play(first, [0, 1, 2])
    if first_is == "stopped":
        first.down()
    if starts(second, *shared):
        play(second, [3, 4])
        assert check_live(second) == [3, 4]
    second.quorra("down", check=False)
    play(first.up(), [5])
    first.down()
    assert_holds(first, [0, 1, 2, 5])


def test_commands_for_a_stopped_study_do_not_reach_another_on_its_ports(
    make_cluster: MakeCluster,
) -> None:
    ports = ("--base-port", free_ports(1)[0])
    first = stopped_with(make_cluster(), [0, 1], *ports)
    second = make_cluster().up(*ports)
    play(second, [2])

    assert not first.status()["serving"]
    late = {"QUORRA_DIR": str(first.dir), "QUORRA_RUN": "3", "QUORRA_PATIENCE_S": "2"}
    assert subprocess.run(solver(), env=first.environment | late, timeout=TIMEOUT_S).returncode
    accepts(first, "drain", "coordinator-0")
    first.down()
    assert second.node("coordinator-0")["state"] in ("leader", "standby")
    assert_holds(second, [2])
    second.down()
    assert_holds(first, [0, 1])


def test_a_stale_quorra_dir_does_not_divert_the_runs_of_a_new_study(
    make_cluster: MakeCluster,
) -> None:
    old, new = make_cluster().up(), make_cluster(synthetic_study(4))
    stale = {"QUORRA_DIR": str(old.dir), "QUORRA_RUN": "7", "QUORRA_CLAIM": "3"}
    new.environment |= stale
    new.run()
    assert sorted(check_file(new)) == [0, 1, 2, 3]
    assert_holds(old, [])


def test_another_studys_file_is_not_taken_for_a_studys_maps(make_cluster: MakeCluster) -> None:
    """The two have the same name, epoch and manifest, and differ only in their values."""
    first, second = stopped_with(make_cluster(), [0, 1]), make_cluster().up()
    play(second, [0, 1], OTHER_ENSEMBLE)
    first.quorra("export")
    accepts(second, "export", first.dir / "maps.nc")
    assert check_live(first) == [0, 1]


def test_an_invitation_does_not_take_over_another_studys_directory(
    make_cluster: MakeCluster,
) -> None:
    first, second = stopped_with(make_cluster(), [0, 1]), make_cluster().up("--host", "127.0.0.2")
    second.quorra("invite", second.home / "invitation")
    assert not accepts(first, "server", "--invitation", second.home / "invitation")
    assert_holds(first, [0, 1])


# ---- One study, by two paths ----


def test_a_study_started_again_through_a_link_is_the_same_study(make_cluster: MakeCluster) -> None:
    study, linked = make_cluster().up(), make_cluster()
    play(study, [0])
    linked.dir.symlink_to(study.dir)
    before = sorted(study.processes())
    play(linked.up(), [1])
    assert sorted(study.processes()) == before
    linked.down()
    assert not study.processes()
    assert_holds(study, [0, 1])


def test_a_study_started_several_times_at_once_runs_once(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(8))
    command = study.command("run", study.study_file)
    commands = [subprocess.Popen(command, env=study.environment) for _ in range(4)]
    codes = [each.wait(TIMEOUT_S) for each in commands]
    assert 0 in codes and set(codes) <= {0, 2}
    assert sorted(check_file(study)) == list(range(8))
    assert not study.processes()


@pytest.mark.parametrize("while_it_is", ["running", "stopped"])
def test_a_study_that_is_moved_keeps_its_runs(make_cluster: MakeCluster, while_it_is: str) -> None:
    old, new = make_cluster().up(), make_cluster()
    play(old, [0, 1])
    if while_it_is == "stopped":
        old.down()
    old.dir.rename(new.dir)
    try:
        assert_holds(new, [0, 1])
        new.down()
        wait_until(lambda: not old.processes(), "the nodes of the old path to stop")
        assert check_live(new) == [0, 1, 19]
    finally:
        old.kill_everything()


@pytest.mark.parametrize("command", ["up", "server"])
def test_the_nodes_of_a_moved_studys_old_path_are_not_taken_for_its_own(
    make_cluster: MakeCluster, command: str
) -> None:
    """The old supervisor is slow to notice the move, and the other nodes still serve."""
    old, new = make_cluster().up(), make_cluster()
    play(old, [0])
    with old.paused("supervisor-127.0.0.1"):
        old.dir.rename(new.dir)
        new.quorra(command, *([new.study_file] if command == "up" else []))
        assert not old.processes()
    play(new, [1])
    assert check_live(new) == [0, 1]


def test_a_study_moved_aside_as_it_runs_leaves_its_successor_alone(
    make_cluster: MakeCluster,
) -> None:
    study, aside = make_cluster().up(), make_cluster()
    play(study, [0, 1])
    study.dir.rename(aside.dir)
    play(study.up("--allow-new"), [2])
    assert_holds(aside, [0, 1])
    aside.down()
    study.down()
    assert_holds(study, [2])


def test_commands_given_in_a_copy_do_not_reach_the_running_original(
    make_cluster: MakeCluster,
) -> None:
    study, copy = make_cluster().up(), make_cluster()
    play(study, [0, 1])
    copy_while_it_runs("cp", "-a", study.dir, copy.dir)
    accepts(copy, "extend", 30)
    accepts(copy, "down")
    status = study.status()
    assert status["serving"] and status["runs"]["total"] == 20
    assert_holds(study, [0, 1])


def test_a_copy_of_a_running_study_started_elsewhere_takes_no_run_from_it(
    make_cluster: MakeCluster,
) -> None:
    study, copy = make_cluster().up("--host", "127.0.0.2"), make_cluster()
    play(study, [0])
    copy_while_it_runs("cp", "-a", study.dir, copy.dir)
    play(study, [1])
    if not starts(copy, "--host", "127.0.0.3") and accepts(copy, "restore", "--force"):
        starts(copy, "--host", "127.0.0.3")
    play(study, [2])
    copy.kill_everything()
    study.down()
    assert_holds(study, [0, 1, 2])


def test_a_copy_does_not_write_in_the_originals_data_dir(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study, copy = stopped_with(make_cluster(), [0], "--data-dir", tmp_path / "data"), make_cluster()
    subprocess.run(["cp", "-a", study.dir, copy.dir], check=True)
    if starts(copy) or restores_and_starts(copy):
        play(copy, [1])
    copy.quorra("down", check=False)
    assert_holds(study, [0])


@pytest.mark.parametrize("while_it_is", ["running", "stopped"])
def test_a_copy_made_of_hard_links_does_not_change_the_original(
    make_cluster: MakeCluster, while_it_is: str
) -> None:
    """As `cp -al` makes, to save room."""
    study, copy = make_cluster().up(), make_cluster()
    play(study, [0])
    if while_it_is == "stopped":
        study.down()
    copy_while_it_runs("cp", "-al", study.dir, copy.dir)
    if starts(copy) or restores_and_starts(copy):
        play(copy, [1])
        copy.down()
    assert_holds(study, [0])


def test_a_copy_does_not_write_through_a_link_to_the_originals_data(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """The operator had moved nodes/ to a larger disk, and left a link to it."""
    study, copy = stopped_with(make_cluster(), [0]), make_cluster()
    (study.dir / "nodes").rename(tmp_path / "nodes")
    (study.dir / "nodes").symlink_to(tmp_path / "nodes")
    subprocess.run(["cp", "-a", study.dir, copy.dir], check=True)
    stopped_with(study, [1])
    if starts(copy) or restores_and_starts(copy):
        play(copy, [2])
        copy.down()
    assert_holds(study, [0, 1])


@pytest.mark.parametrize("while_it_is", ["running", "stopped"])
def test_restoring_the_study_itself_by_mistake_costs_no_run(
    make_cluster: MakeCluster, tmp_path: Path, while_it_is: str
) -> None:
    study = make_cluster().up("--data-dir", tmp_path / "data")
    play(study, [0, 1])
    if while_it_is == "stopped":
        study.down()
    accepts(study, "restore")
    assert_holds(study, [0, 1])


# ---- Parts of a directory ----


@pytest.mark.parametrize("lost", ["nodes", "nodes witness", "nodes witness roster coordinators"])
def test_the_only_maps_outlive_the_loss_of_the_servers_data(
    make_cluster: MakeCluster, lost: str
) -> None:
    """As when a finished study is tidied up, or only its top files are copied."""
    study = make_cluster(synthetic_study(4))
    study.run()
    for name in lost.split():
        shutil.rmtree(study.dir / name)
    accepts(study, "export", "--if-stale")  # as quorra.open does
    assert sorted(check_file(study)) == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "lost", ["secret", "identity", "origin", "study.toml", "roster", "coordinators", "locks"]
)
@pytest.mark.parametrize("while_it_is", ["running", "stopped"])
def test_cleaning_scratch_of_old_files_costs_no_run(
    make_cluster: MakeCluster, tmp_path: Path, lost: str, while_it_is: str
) -> None:
    """These are written once, and so are the first to go. They are put back only if need be."""
    study = make_cluster().up()
    play(study, [0, 1])
    if while_it_is == "stopped":
        study.down()
    try:
        (study.dir / lost).rename(tmp_path / lost)
        if starts(study):
            assert len(study.processes("rank-0")) == 1
            play(study, [2])
        else:
            subprocess.run(["cp", "-a", tmp_path / lost, study.dir], check=True)
            play(study.up(), [2])
        study.down()
        wait_until(lambda: not study.processes(), "every node to stop", 30)
        assert_holds(study, [0, 1, 2])
    finally:
        study.kill_everything()


def test_two_ranks_directories_that_are_swapped_cost_no_run(make_cluster: MakeCluster) -> None:
    study = make_cluster().up()
    play(study, [0, 1])
    first, second = (Path(rank["dir"]) for rank in study.nodes("rank"))
    study.down()

    def swap() -> None:
        between = first.rename(study.home / "between")
        second.rename(first)
        between.rename(second)

    swap()
    if not starts(study):
        study.down()
        swap()
    assert_holds(study, [0, 1])


def test_a_data_dir_that_is_mounted_late_costs_no_run(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    data, unmounted = tmp_path / "data", tmp_path / "unmounted"
    study = stopped_with(make_cluster(), [0, 1], "--data-dir", data)
    data.rename(unmounted)
    data.mkdir()
    assert not starts(study)
    assert not study.status()["serving"]
    study.down()
    shutil.rmtree(data)
    unmounted.rename(data)
    assert_holds(study, [0, 1])


def test_a_relative_data_dir_is_found_from_another_folder(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    with contextlib.chdir(tmp_path):
        study = stopped_with(make_cluster(), [0, 1], "--data-dir", "data")
    with contextlib.chdir(study.home):
        assert_holds(study, [0, 1])


def test_a_different_data_dir_on_resuming_costs_no_run(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = stopped_with(make_cluster(), [0, 1], "--data-dir", tmp_path / "data")
    assert_holds(study, [0, 1], "--data-dir", tmp_path / "other")


def test_maps_from_before_a_restore_are_not_shown_after_it(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """The backup is copied over the study, which leaves its maps.nc. The epochs then coincide."""
    study = stopped_with(make_cluster(), [0])
    subprocess.run(["cp", "-a", study.dir, tmp_path / "backup"], check=True)
    stopped_with(study, [1]).quorra("export")
    subprocess.run(["cp", "-aT", tmp_path / "backup", study.dir], check=True)
    study.quorra("restore")
    stopped_with(study, [2])
    assert check_live(study) in ([0, 2], [0, 1, 2])


def test_an_open_dataset_reads_nothing_from_after_a_restore(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """A run is done again, with other values. The epoch and the manifest are then as they were."""
    study = stopped_with(make_cluster(), [0])
    subprocess.run(["cp", "-a", study.dir, tmp_path / "backup"], check=True)
    play(study.up(), [1])
    maps = quorra.open(study.dir)
    study.down()
    subprocess.run(["cp", "-aT", tmp_path / "backup", study.dir], check=True)
    study.quorra("restore")
    play(study.up(), [1], OTHER_ENSEMBLE)
    study.quorra("export")
    study.down()
    with pytest.raises(quorra.Unavailable, match="no maps.nc holds"):
        maps["depth"].load()


@pytest.mark.as_root
@pytest.mark.parametrize("data", ["in the directory", "elsewhere"])
def test_a_power_cut_just_after_a_restore_costs_no_run(tmp_path: Path, data: str) -> None:
    """`cp` does not wait for the disk, and new runs build on what it has copied."""
    if why_no_disks():
        pytest.skip(why_no_disks())
    with contextlib.closing(Disk(tmp_path / "disk")) as disk, Cluster(disk.path / "home") as study:
        where = ["--data-dir", str(disk.path / "data")] if data == "elsewhere" else []
        stopped_with(study, [0, 1], *where)
        for folder in [str(study.dir), *where[1:]]:
            os.rename(folder, f"{folder}.old")
            subprocess.run(["cp", "-a", f"{folder}.old", folder], check=True)
        study.quorra("restore")
        play(study.up(), [2])
        disk.fail()
        study.kill_everything()
        disk.remount()
        study.revise({})  # nothing had synced the user's own file
        assert_holds(study, [0, 1, 2])


def test_a_study_runs_on_though_its_origin_is_missing_for_a_moment(
    make_cluster: MakeCluster,
) -> None:
    """As other hosts see it on NFS, where a file that is open is renamed aside to be replaced."""
    study = make_cluster().up()
    pids, origin = sorted(study.processes()), study.dir / "origin"
    for _ in range(20):
        aside = origin.rename(study.dir / ".nfs0001")
        time.sleep(0.02)
        aside.rename(origin)
        time.sleep(0.21)
    assert sorted(study.processes()) == pids
    assert_holds(study, [])


@pytest.mark.parametrize("lost", ["logs", "runs", "launcher", "witness"])
def test_a_study_finishes_though_a_folder_is_cleaned_away(
    make_cluster: MakeCluster, lost: str
) -> None:
    study = make_cluster({"runs": {"count": 4, "concurrency": 2}})
    script_solver(study, "hold()")
    run = study.start_run()
    wait_until_holding(study, 2)

    def clean_away() -> bool:
        with contextlib.suppress(OSError):  # the study wrote there meanwhile
            shutil.rmtree(study.dir / lost)
            return True
        return False

    wait_until(clean_away, f"{lost} to be removed")
    for name in ("rank-0", study.leader()["name"], "launcher"):
        study.kill(name)
    release(study)
    assert run.wait(TIMEOUT_S) == 0
    assert manifest_of(study) == [0, 1, 2, 3]


def test_a_study_finishes_though_its_locks_are_cleaned_away(make_cluster: MakeCluster) -> None:
    study = make_cluster({"runs": {"count": 4, "concurrency": 2}})
    script_solver(study, "hold()")
    run = study.start_run()
    wait_until_holding(study, 2)
    shutil.rmtree(study.dir / "locks")
    wait_until((study.dir / "locks" / "run").exists, "`quorra run` to take its lock again")
    release(study)
    assert run.wait(TIMEOUT_S) == 0
    assert manifest_of(study) == [0, 1, 2, 3]
    assert not study.processes()


def test_quorra_run_is_not_taken_for_dead_while_its_lock_file_is_missing(
    make_cluster: MakeCluster,
) -> None:
    study = make_cluster({"runs": {"count": 2, "concurrency": 2}})
    script_solver(study, "hold()")
    run = study.start_run()
    wait_until_holding(study, 2)
    pids = set(study.processes() + job_processes(study))
    run.send_signal(signal.SIGSTOP)
    (study.dir / "locks" / "run").unlink()
    time.sleep(2)  # the supervisor and the launcher each look in this time
    run.send_signal(signal.SIGCONT)
    wait_until((study.dir / "locks" / "run").exists, "`quorra run` to take its lock again")
    assert pids <= set(study.processes() + job_processes(study))
    run.kill()
    wait_until(lambda: not study.processes(), "the new lock to show that `quorra run` has died")


def test_down_stops_nodes_whose_locks_have_just_been_cleaned_away(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study = make_cluster().up()
    time.sleep(5)  # a supervisor waits for younger nodes in any case
    with study.paused("rank-0"):  # so that it is late to take its lock again
        (study.dir / "locks").rename(tmp_path / "locks")
        down = subprocess.Popen(study.command("down"))
        time.sleep(2)
    assert down.wait(TIMEOUT_S) == 0
    assert not study.processes()


@pytest.mark.as_root
def test_a_study_whose_own_directory_is_full_can_be_stopped_and_resumed(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """The ranks' disk has room."""
    if why_no_disks():
        pytest.skip(why_no_disks())
    with contextlib.closing(Disk(tmp_path / "disk")) as disk, Cluster(disk.path / "home") as study:
        play(study.up("--data-dir", tmp_path / "data"), [0])
        with disk.full() as fill_again:
            play(study, [1])
            study.down()
            assert not study.processes()
            fill_again()  # a file that was being replaced just then has freed a block
            assert check_live(study.up()) == [0, 1]
        assert_holds(study, [0, 1])


# ---- Edits between resumes ----


def test_an_edited_table_never_changes_the_parameters_of_counted_runs(
    make_cluster: MakeCluster,
) -> None:
    study = make_cluster(TABLE)
    write_table(study, 100)
    play(study.up(), [0, 1])
    write_table(study, 500)
    for coordinator in study.nodes("coordinator"):
        study.kill(coordinator["name"])
    study.wait_until_healthy()
    assert quorra.open(study.dir)["parameter_inflow"].values.tolist() == [100, 101]
    study.down()
    assert not starts(study)
    (study.home / "cases.csv").unlink()
    assert quorra.open(study.dir)["parameter_inflow"].values.tolist() == [100, 101]


def test_an_edit_to_the_directorys_own_study_file_never_changes_parameters(
    make_cluster: MakeCluster,
) -> None:
    uniform = {"distribution": "uniform", "min": 100, "max": 200}
    study = stopped_with(make_cluster({"parameters": {"inflow": uniform}}), [0, 1])
    sent = quorra.open(study.dir)["parameter_inflow"].values.tolist()
    own = study.dir / "study.toml"
    own.write_text(own.read_text().replace("200", "900"))
    if accepts(study, "export"):
        assert quorra.open(study.dir)["parameter_inflow"].values.tolist() == sent
    if accepts(study, "up", own):
        assert quorra.open(study.dir)["parameter_inflow"].values.tolist() == sent


def test_maps_follow_a_corrected_mesh_and_time(make_cluster: MakeCluster) -> None:
    study = make_cluster({"mesh": {"shape": [50, 20]}, "time": {"step": 1}})
    stopped_with(study, [0, 1]).quorra("export")
    study.revise({"mesh": {"shape": [20, 50]}, "time": {"step": 5}})
    study.up().down()
    maps = quorra.open(study.dir)
    assert list(maps.grid_shape) == [20, 50]
    assert np.diff(maps["time"].values).tolist() == [5, 5, 5]


def test_a_finished_study_run_again_writes_its_corrected_mesh(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(2, changes={"mesh": {"shape": [50, 20]}}))
    study.run()
    study.revise({"mesh": {"shape": [20, 50]}})
    study.run()
    with xarray.open_dataset(study.dir / "maps.nc") as maps:
        assert list(maps.grid_shape) == [20, 50]


def test_a_project_that_is_copied_runs_its_own_solver(make_cluster: MakeCluster) -> None:
    study, copy = make_cluster({"runs": {"count": 1}}), make_cluster({"runs": {"count": 2}})
    script_solver(study)
    study.run()
    study.dir.rename(copy.dir)
    script_solver(copy)
    shutil.copy(study.home / "solver.py", copy.home)
    script_solver(study, "sys.exit('the old solver')")
    copy.run()
    assert manifest_of(copy) == [0, 1]


def test_a_project_that_is_moved_keeps_its_table(make_cluster: MakeCluster, tmp_path: Path) -> None:
    """Another project then takes its place."""
    study = make_cluster(TABLE)
    write_table(study, 100)
    stopped_with(study, [0, 1]).home.rename(tmp_path / "moved")
    study.home.mkdir()
    write_table(study, 500)
    maps = quorra.open(tmp_path / "moved" / "study")
    assert maps["parameter_inflow"].values.tolist() == [100, 101]


def test_a_project_that_is_moved_keeps_its_mesh(make_cluster: MakeCluster, tmp_path: Path) -> None:
    """Another project then takes its place, with a mesh of as many cells."""
    study = make_cluster({"mesh": {"file": "mesh.vtu"}})
    write_mesh(study, 0)
    stopped_with(study, [0, 1]).home.rename(tmp_path / "moved")
    study.home.mkdir()
    write_mesh(study, 5000)
    assert quorra.open(tmp_path / "moved" / "study")["cell_x"].values[0] == 0.5


@pytest.mark.parametrize("server", [{"ranks": 1, "replicas": 1}, {"ranks": 3, "replicas": 3}])
def test_changing_the_replicas_costs_no_run(
    make_cluster: MakeCluster, server: Mapping[str, Any]
) -> None:
    study = stopped_with(make_cluster(), [0, 1])
    study.revise({"server": server})
    if not starts(study):
        study.down()
        study.revise({"server": {"ranks": 2, "replicas": 2}})
    assert_holds(study, [0, 1])


# ---- Hosts ----


def on_another_machine(script: str) -> "subprocess.CompletedProcess[str]":
    """It shares every file, and no port or process. It loses power as the script ends."""
    machine = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "bash", "-c"]
    result = subprocess.run(
        [*machine, f"ip link set lo up; {script}; exit $?"],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        start_new_session=True,
    )
    print(result)
    return result


def joined(make_cluster: MakeCluster, founder: Cluster, host: str) -> Cluster:
    other = make_cluster()
    founder.quorra("invite", other.home / "invitation")
    other.quorra("server", "--invitation", other.home / "invitation", "--host", host)
    return other


@pytest.mark.parametrize("data", ["in the directory", "elsewhere"])
def test_a_renamed_host_keeps_its_runs(
    make_cluster: MakeCluster, tmp_path: Path, data: str
) -> None:
    where = ["--data-dir", str(tmp_path / "data")] if data == "elsewhere" else []
    study = stopped_with(make_cluster(), [0, 1], "--host", "127.0.0.2", *where)
    assert_holds(study, [0, 1], "--host", "127.0.0.3")


def test_an_invitation_to_a_study_that_is_gone_does_not_join_its_successor(
    make_cluster: MakeCluster,
) -> None:
    host_options = ("--host", "127.0.0.2", "--base-port", free_ports(1)[0])
    old, late = make_cluster().up(*host_options), make_cluster()
    invitation = old.home / "invitation"
    old.quorra("invite", invitation)
    old.down()
    new = make_cluster().up(*host_options)
    assert not accepts(late, "server", "--invitation", invitation, "--host", "127.0.0.3")
    assert len(new.nodes("rank")) == 2

    new.quorra("invite", invitation)
    late.quorra("server", "--invitation", invitation, "--host", "127.0.0.3")
    assert_holds(new, [])


def test_hosts_that_join_at_the_same_moment_get_ranks_of_their_own(
    make_cluster: MakeCluster,
) -> None:
    study = make_cluster().up("--host", "127.0.0.2")
    invitation = study.home / "invitation"
    study.quorra("invite", invitation)
    hosts = ["127.0.0.3", "127.0.0.4", "127.0.0.5"]
    commands = [
        make_cluster().command("server", "--invitation", invitation, "--host", host)
        for host in hosts
    ]
    joins = [subprocess.Popen(command) for command in commands]
    assert [join.wait(TIMEOUT_S) for join in joins] == [0, 0, 0]
    study.wait_until_healthy()
    assert sorted(rank["host"] for rank in study.nodes("rank")) == ["127.0.0.2"] * 2 + hosts
    assert_holds(study, [])


def test_a_drained_host_that_boots_again_does_no_harm(make_cluster: MakeCluster) -> None:
    study = make_cluster().up("--host", "127.0.0.2")
    other = joined(make_cluster, study, "127.0.0.3")
    play(study, [0])
    other.kill_everything()
    study.quorra("drain", "127.0.0.3")
    play(study, [1])
    accepts(other, "server")
    study.wait_until_healthy()
    assert_holds(study, [0, 1])


def test_a_machine_that_was_replaced_may_come_back(make_cluster: MakeCluster) -> None:
    """Two hosts then have a directory for one rank."""
    study = make_cluster().up("--host", "127.0.0.2", "--ranks", 1, "--no-wait")
    old = joined(make_cluster, study, "127.0.0.3")
    play(study, [0])
    (rank,) = (rank["name"] for rank in study.nodes("rank") if rank["host"] == "127.0.0.3")
    old.kill_everything()
    study.quorra("server", "--replace", rank)
    play(study, [1])
    accepts(old, "server", "--no-wait")
    play(study, [2])
    old.kill_everything()
    stop = study.quorra("down", check=False)
    assert stop.returncode == 1 and "127.0.0.3 could not be told" in stop.stderr
    assert_holds(study, [0, 1, 2])


@pytest.mark.parametrize("dead", ["the first, with etcd and most ranks", "the second"])
def test_either_of_two_hosts_can_be_drained_when_it_is_dead(
    make_cluster: MakeCluster, dead: str
) -> None:
    first = make_cluster({"server": {"ranks": 3}}).up("--host", "127.0.0.2")
    second = joined(make_cluster, first, "127.0.0.3")
    second.quorra("server", "--ranks", 1)
    play(first, [0])
    first.wait_until_healthy()
    lost, left = (second, first) if dead == "the second" else (first, second)
    lost.kill_everything()
    left.quorra("drain", "127.0.0.3" if lost is second else "127.0.0.2")
    play(left, [1])
    left.wait_until_healthy()
    assert check_live(left) == [0, 1]


@pytest.mark.parametrize("old_host", ["counts nothing", "counts a run"])
def test_a_host_from_before_the_study_grew_gives_way_or_stops_the_study(
    make_cluster: MakeCluster, tmp_path: Path, old_host: str
) -> None:
    first = stopped_with(make_cluster(), [0], "--host", "127.0.0.2")
    for name in ("nodes", "witness"):
        shutil.copytree(first.dir / name, tmp_path / "snapshot" / name)
    second = joined(make_cluster, first.up(), "127.0.0.3")
    first.wait_until_healthy()
    play(first, [1, 2])
    first.down()
    for name in ("nodes", "witness"):
        shutil.rmtree(first.dir / name)
        shutil.copytree(tmp_path / "snapshot" / name, first.dir / name)
    (first.dir / "witness/name").unlink()  # as if the home had gone back too
    first.quorra("server")
    if old_host == "counts a run":
        play(first, [3])
    second.quorra("server", "--no-wait")

    if old_host == "counts a run":
        wait_until(lambda: "two histories" in first.status()["waiting_for"], "the study to stop")
        status = first.status()
        assert not status["serving"]
        assert all(f"{host.dir}/nodes/rank" in status["waiting_for"] for host in (first, second))
        first.down()
        for folder in (*first.dir.glob("nodes/*"), first.dir / "witness", second.dir / "witness"):
            shutil.rmtree(folder, ignore_errors=True)
        first.quorra("server", "--no-wait")
        second.quorra("server", "--no-wait")
    first.wait_for_committed(3)
    first.wait_until_healthy()
    assert check_live(first) == [0, 1, 2]


def test_a_host_left_behind_never_exports_old_maps_as_new(make_cluster: MakeCluster) -> None:
    """Its own directory looks like that of a stopped study."""
    study = make_cluster().up("--host", "127.0.0.2")
    other = joined(make_cluster, study, "127.0.0.3")
    joined(make_cluster, study, "127.0.0.4")  # one of two hosts could not go on alone
    play(study, [0])
    study.wait_until_healthy()
    other.quorra("export")
    other.quorra("down", "--host", "127.0.0.3")
    play(study, [1])
    stop = study.quorra("down", check=False)
    assert stop.returncode == 1 and "127.0.0.3 could not be told" in stop.stderr
    with contextlib.suppress(quorra.QuorraError):
        assert check_live(other) == [0, 1]


@pytest.mark.parametrize("while_it_is", ["running", "stopped"])
def test_an_invited_host_takes_no_other_mesh_for_the_studys(
    make_cluster: MakeCluster, while_it_is: str
) -> None:
    """It has no copy of the mesh, and finds another, of as many cells, at the mesh's path."""
    study = make_cluster({"mesh": {"file": "mesh.vtu"}})
    write_mesh(study, 0)
    other = joined(make_cluster, study.up("--host", "127.0.0.2"), "127.0.0.3")
    joined(make_cluster, study, "127.0.0.4")  # one of two hosts could not go on alone
    play(study, [0])
    study.wait_until_healthy()
    write_mesh(study, 5000)
    if while_it_is == "stopped":
        other.quorra("down", "--host", "127.0.0.3")

    assert "is not the mesh" in other.quorra("export").stderr
    with xarray.open_dataset(other.dir / "maps.nc") as maps:
        assert "cell_x" not in maps
    assert not accepts(other, "export", other.home / "maps.xmf")
    study.quorra("export")
    with xarray.open_dataset(study.dir / "maps.nc") as maps:
        assert maps["cell_x"].values[0] == 0.5

    write_mesh(study, 0)
    other.quorra("export")
    with xarray.open_dataset(other.dir / "maps.nc") as maps:
        assert maps["cell_x"].values[0] == 0.5


@pytest.mark.as_root
@pytest.mark.parametrize("command", ["down", "up", "export"])
def test_a_command_from_another_login_node_works_or_says_why_not(
    make_cluster: MakeCluster, command: str
) -> None:
    """That node shares the directory, but has a loopback and processes of its own."""
    if why_no_namespaces():
        pytest.skip(why_no_namespaces())
    study = make_cluster().up()
    play(study, [0])
    study.quorra("export")
    play(study, [1])
    arguments = {"up": [str(study.study_file)], "export": ["--if-stale"]}.get(command, [])
    result = on_another_machine(shlex.join(study.command(command, *arguments)))
    if command == "down":
        assert result.returncode == 0 and not study.processes(), result.stderr
    else:
        assert result.returncode == 2 and "not on this machine" in result.stderr, result.stderr
        assert study.status()["serving"]
    assert_holds(study, [0, 1])


@pytest.mark.as_root
def test_a_start_that_fails_on_another_host_leaves_the_study_up(make_cluster: MakeCluster) -> None:
    """That host has a name of its own, so it is not refused, but it cannot reach the servers."""
    if why_no_namespaces():
        pytest.skip(why_no_namespaces())
    study = make_cluster().up()
    play(study, [0])
    up = study.command("up", study.study_file, "--host", "127.0.0.3", "--timeout", 2)
    result = on_another_machine(f"{shlex.join(up)}; ! grep -la supervisor[-] /proc/*/cmdline")
    assert "cannot serve" in result.stderr and not result.returncode
    assert study.status()["serving"]
    assert {node["host"] for node in study.nodes()} == {"127.0.0.1"}
    assert_holds(study, [0])


def test_a_new_host_that_cannot_listen_is_not_left_in_the_study(make_cluster: MakeCluster) -> None:
    study = make_cluster().up()
    with socket.create_server(("127.0.0.3", 0)) as taken:
        port = taken.getsockname()[1]
        assert not accepts(study, "server", "--host", "127.0.0.3", "--base-port", port)
    assert {node["host"] for node in study.nodes()} == {"127.0.0.1"}
    study.quorra("server", "--host", "127.0.0.3")
    study.wait_until_healthy()
    assert len(study.nodes("rank")) == 3


@pytest.mark.as_root
def test_after_a_reboot_no_process_is_taken_for_a_node_by_its_id(make_cluster: MakeCluster) -> None:
    if why_no_namespaces():
        pytest.skip(why_no_namespaces())
    study = make_cluster()
    up, down = shlex.join(study.command("up", study.study_file)), shlex.join(study.command("down"))
    assert not on_another_machine(up).returncode
    others = "for n in $(seq 200); do sleep 600 & others+=($!); done"
    alive = 'for pid in "${others[@]}"; do kill -0 $pid || exit; done'
    assert not on_another_machine(f"{others}; {down} && {up} && {down} && {alive}").returncode


# ---- Jobs ----


@pytest.mark.as_root
def test_a_job_that_is_requeued_counts_once(make_cluster: MakeCluster) -> None:
    with Slurm() as slurm:
        runs = {"count": 1, "scheduler": "slurm", "slurm": {"poll_interval": "0.2s"}}
        study = make_cluster({"runs": runs})
        study.environment |= slurm.variables
        script_solver(study, "attempt == 1 and hold()")
        run = study.start_run()
        wait_until_holding(study, 1)
        (job,) = slurm.jobs()
        slurm.call("scontrol", "update", f"JobId={job.id}", "Requeue=1")  # Quorra had forbidden it
        slurm.call("scontrol", "requeue", job.id)
        assert run.wait(TIMEOUT_S) == 0
        assert manifest_of(study) == [0]
        wait_until(lambda: not slurm.jobs(), "the requeued job to go")


def test_a_study_outlives_the_reader_of_its_output(make_cluster: MakeCluster) -> None:
    """As in `quorra run | head`. The same command must then finish it."""
    study = make_cluster(synthetic_study(8))
    line = shlex.join(study.command("run", study.study_file)) + " 2>&1 | head -1"
    subprocess.run(line, shell=True, env=study.environment, timeout=TIMEOUT_S)
    study.run()
    assert sorted(check_file(study)) == list(range(8))
    assert not study.processes()


# ---- Exports ----


@pytest.mark.as_root
def test_an_export_onto_a_full_disk_leaves_the_old_file(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    if why_no_disks():
        pytest.skip(why_no_disks())
    study = make_cluster().up()
    play(study, [0])
    with contextlib.closing(Disk(tmp_path / "disk")) as disk:
        for name in ("maps.nc", "maps.xmf"):
            study.quorra("export", disk.path / name)
        play(study, [1])
        before = {file: file.read_bytes() for file in disk.path.glob("*maps*")}
        with disk.full():
            for name in ("maps.nc", "maps.xmf"):
                assert not accepts(study, "export", disk.path / name)
        assert {file: file.read_bytes() for file in disk.path.glob("*maps*")} == before


def test_exports_at_the_same_moment_leave_a_right_file(make_cluster: MakeCluster) -> None:
    study = stopped_with(make_cluster(), [0, 1])
    exports = [subprocess.Popen(study.command("export")) for _ in range(4)]
    codes = [export.wait(TIMEOUT_S) for export in exports]
    assert 0 in codes and set(codes) <= {0, 1, 2}
    assert check_file(study) == [0, 1]
    assert not study.processes()


def test_a_partial_export_is_not_taken_for_the_studys_maps(make_cluster: MakeCluster) -> None:
    study = stopped_with(make_cluster(), [0, 1])
    study.quorra("export", study.dir / "maps.nc", "--percentile", 42)
    assert check_live(study) == [0, 1]


def test_a_half_copied_file_is_not_taken_for_the_studys_maps(make_cluster: MakeCluster) -> None:
    study = stopped_with(make_cluster(), [0, 1])
    study.quorra("export")
    file = study.dir / "maps.nc"
    os.truncate(file, file.stat().st_size // 2)
    assert check_live(study) == [0, 1]
