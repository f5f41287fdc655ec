"""A run that says where its cells are is refused unless its mesh is the study's."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import ROOT, Cluster, MakeCluster, wait_until
from support.studies import play
from support.viewer import Viewer
from support.meshes import CELLS, corners
from support.solvers import attempts_at

IDS = np.arange(CELLS)
GRID = {"shape": [40, 25], "origin": [-3, 100], "spacing": [0.1, 0.3]}
CENTRES = np.stack([-3 + (IDS % 40 + 0.5) * 0.1, 100 + (IDS // 40 + 0.5) * 0.3], axis=-1)
TRANSPOSED = CENTRES.reshape(25, 40, 2).transpose(1, 0, 2).reshape(-1, 2)
NOT_THE_STUDYS = "its mesh is not the study's"


def attach(cluster: Cluster, run_id: int, centres: Any) -> quorra.Run:
    return quorra.attach(IDS, dir=cluster.dir, run=run_id, centres=centres)


def complete(cluster: Cluster, run_id: int, centres: Any) -> None:
    with attach(cluster, run_id, centres) as run:
        for step in range(run.steps):
            run.send("depth", step, np.ones(CELLS))


def manifest(cluster: Cluster) -> list[int]:
    return quorra.open(cluster.dir)["run"].values.tolist()


def test_even_the_first_run_is_held_to_the_studys_grid(make_cluster: MakeCluster):
    cluster = make_cluster({"mesh": GRID}).up()
    for wrong in TRANSPOSED, np.roll(CENTRES, 1, axis=0), CENTRES * 1000, CENTRES[:, ::-1]:
        with pytest.raises(quorra.BadInput, match=NOT_THE_STUDYS):
            complete(cluster, 0, wrong)
    assert NOT_THE_STUDYS in attempts_at(cluster, 0)[0]["reason"]
    complete(cluster, 1, CENTRES)
    complete(cluster, 2, np.column_stack([CENTRES, np.full(CELLS, 7)]).astype(np.float32))
    complete(cluster, 3, None)
    assert manifest(cluster) == [1, 2, 3]


def test_a_mesh_file_of_any_cells_is_matched_by_any_kind_of_centre(make_cluster, tmp_path: Path):
    subprocess.run(
        [sys.executable, ROOT / "tests/support/meshes.py", "write", tmp_path], check=True
    )
    cluster = make_cluster({"mesh": {"file": tmp_path / "ascii.vtu"}}).up()
    boxes = np.array([np.min(corners(n), axis=0) + np.max(corners(n), axis=0) for n in IDS]) / 2
    cluster.down()
    (tmp_path / "ascii.vtu").unlink()
    cluster.up()
    with pytest.raises(quorra.BadInput, match=NOT_THE_STUDYS):
        complete(cluster, 0, boxes[::-1])
    complete(cluster, 0, boxes)


def test_without_a_mesh_runs_are_held_to_those_that_count_or_yet_may(make_cluster: MakeCluster):
    cluster = make_cluster().up()
    doomed = attach(cluster, 0, TRANSPOSED)
    with pytest.raises(quorra.Refused, match="its mesh is not that of run 0"):
        complete(cluster, 1, CENTRES)
    doomed.abandon("it diverged")
    complete(cluster, 1, CENTRES)

    cluster.kill_everything()
    cluster.up()
    swapped = CENTRES[[1, 0, *IDS[2:]]]
    with pytest.raises(quorra.Refused, match="its mesh is not that of run 1"):
        complete(cluster, 2, swapped)
    assert "not that of run 1" in attempts_at(cluster, 2)[0]["reason"]
    complete(cluster, 2, CENTRES.astype(np.float32))
    assert manifest(cluster) == [1, 2]


def test_a_wrong_mesh_table_can_be_put_right_but_cannot_let_in_a_second_mesh(make_cluster):
    cluster = make_cluster({"mesh": GRID | {"origin": [0, 0]}}).up()
    with pytest.raises(quorra.BadInput, match=NOT_THE_STUDYS):
        complete(cluster, 0, CENTRES)
    cluster.revise({"mesh": GRID})
    complete(cluster.up(), 0, CENTRES)
    cluster.revise({"mesh": {"origin": [7, 100]}})
    assert "changes the mesh" in cluster.quorra("up", cluster.study_file, check=False).stderr
    with pytest.raises(quorra.BadInput, match=NOT_THE_STUDYS):
        complete(cluster, 1, CENTRES + [10, 0])
    complete(cluster, 1, CENTRES)


def test_live_maps_follow_a_grid_that_is_corrected_while_the_study_runs(make_cluster):
    cluster = make_cluster({"mesh": {"shape": [50, 20]}}).up()
    play(cluster, [0])

    def edge_and_second_row() -> tuple[float, list[float]]:
        row = Viewer(cluster).json("/v1/maps/depth?statistics=max&steps=0&box=0:5,1&format=json")
        return float(quorra.open(cluster.dir)["cell_x"].max()), row["values"]

    edge, row = edge_and_second_row()
    cluster.revise({"mesh": {"shape": [20, 50]}})
    cluster.up()
    assert (edge, edge_and_second_row()[0]) == (49.5, 19.5) and edge_and_second_row()[1] != row


def test_a_host_with_its_own_copy_of_the_directory_follows_the_studys_mesh(make_cluster):
    first, second = make_cluster({"mesh": GRID}).up("--host", "127.0.0.1"), make_cluster()
    first.quorra("invite", first.home / "invitation")
    second.quorra("server", "--invitation", first.home / "invitation", "--host", "127.0.0.2")
    with pytest.raises(quorra.BadInput, match=NOT_THE_STUDYS):
        complete(second, 0, CENTRES + [10, 0])
    first.revise({"mesh": {"origin": [7, 100]}})
    revised = (first.up().dir / "fingerprint").read_bytes()
    wait_until(lambda: (second.dir / "fingerprint").read_bytes() == revised, "the new mesh")
    complete(second, 0, CENTRES + [10, 0])


def test_unusable_centres_are_refused(make_cluster: MakeCluster):
    cluster = make_cluster().up()
    for wrong in CENTRES.T, CENTRES[1:], CENTRES[:, :0], np.ones((CELLS, 4)), CENTRES + 0j, 1:
        with pytest.raises(quorra.BadInput, match="gave no usable centres"):
            complete(cluster, 0, wrong)
    with pytest.raises(quorra.BadInput, match="the centre of cell 0, on rank 0, is NaN"):
        complete(cluster, 0, np.ma.masked_equal(CENTRES, CENTRES[0, 0]))
