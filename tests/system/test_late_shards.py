"""Runs that were acknowledged without one of the ranks are as safe as any others."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import quorra
import xarray

from support.cluster import Cluster, merged, send_signal, wait_until
from support.studies import ENSEMBLE, check_live, check_maps, play, synthetic_study
from support.synthetic import Ensemble

STUDY = synthetic_study(6, changes={"server": {"ranks": 4, "rank_timeout": "60s"}})
PIDFD_GETFD = 438


def handoffs(cluster: Cluster) -> list[Path]:
    return list(cluster.dir.glob("**/handoff-*"))


def crash_with_handoffs(cluster: Cluster, ensemble: Ensemble = ENSEMBLE) -> Path:
    """Run 2 counts while a rank is paused, and then all is killed. Returns its directory."""
    play(cluster.up(), [0, 1], ensemble)
    rank = cluster.node("rank-1")
    send_signal(rank["pid"], signal.SIGSTOP)
    play(cluster, [2], ensemble)
    cluster.kill_everything()
    assert handoffs(cluster)
    return Path(rank["dir"])


@pytest.mark.parametrize("late_disk", ["kept", "lost"])
def test_a_study_resumes_from_its_handoffs_and_then_deletes_them(make_cluster, late_disk):
    cluster = make_cluster(STUDY)
    directory = crash_with_handoffs(cluster)
    if late_disk == "lost":
        for file in directory.iterdir():
            file.unlink()
    play(cluster.up(), [3])
    assert check_live(cluster) == [0, 1, 2, 3]
    wait_until(lambda: not handoffs(cluster), "the handoffs to be deleted")


def test_a_backup_with_handoffs_can_be_restored_and_exported(make_cluster, tmp_path):
    original, backup = make_cluster(STUDY), make_cluster(STUDY)
    crash_with_handoffs(original)
    shutil.copytree(original.dir, backup.dir)
    backup.quorra("restore", "--force")
    backup.quorra("export", tmp_path / "maps.nc")
    with xarray.open_dataset(tmp_path / "maps.nc") as maps:
        assert check_maps(maps, backup) == [0, 1, 2]


def test_handoffs_of_dry_cells_are_sparse_and_give_the_same_maps(make_cluster):
    dry = Ensemble("mostly-dry", cells=200_000, steps=2, seed=5)
    study = merged(STUDY, {"cells": dry.cells, "steps": dry.steps})
    late, calm = make_cluster(study), make_cluster(study)
    crash_with_handoffs(late, dry)
    dense_bytes = (
        3 * (dry.cells // 4) * dry.steps * 4
    )  # two copies of its primaries, and its backups
    assert sum(file.stat().st_size for file in handoffs(late)) < 0.9 * dense_bytes
    play(calm.up(), [0, 1, 2], dry)
    late.up()
    served, expected = (quorra.open(cluster.dir).load() for cluster in (late, calm))
    xarray.testing.assert_equal(served, expected)


def test_a_full_handoff_budget_makes_runs_wait_and_the_status_says_so(make_cluster):
    cluster = make_cluster(merged(STUDY, {"server": {"handoff_disk": "10 kB"}})).up()
    play(cluster, [0])
    with ThreadPoolExecutor() as pool:
        with cluster.paused("rank-1"):
            playing = pool.submit(play, cluster, range(1, 6))
            status = cluster.wait_for(lambda s: "handoff_disk" in s["waiting_for"], "a full budget")
            assert status["committed"] < 6
            assert sum(file.stat().st_size for file in handoffs(cluster)) <= 3 * 10_000
        playing.result()
    assert check_live(cluster) == list(range(6))


def test_a_keeper_is_drained_only_when_nothing_depends_on_its_handoffs(make_cluster):
    cluster = make_cluster(merged(STUDY, {"server": {"ranks": 5}})).up()
    play(cluster, [0, 1])
    with cluster.paused("rank-1"):
        play(cluster, [2])
        keeper = handoffs(cluster)[0].parent
        cluster.quorra("drain", keeper.name)
        assert not list(keeper.glob("handoff-*"))
        shutil.rmtree(keeper, ignore_errors=True)
        assert check_live(cluster) == [0, 1, 2]


def unread_by(pid: int) -> list[bytes]:
    """What waits in each socket of a paused process."""
    process, found = os.pidfd_open(pid), []
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        if not os.readlink(entry).startswith("socket:"):
            continue
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(entry.name), 0)
        if copy < 0:
            pytest.skip("cannot look into another process's sockets")
        with socket.socket(fileno=copy) as peeker, contextlib.suppress(OSError):
            found.append(peeker.recv(1 << 24, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    os.close(process)
    return found


def test_a_solvers_next_run_does_not_overwrite_what_a_late_rank_has_yet_to_read(make_cluster):
    """The rank may still fold or keep those values. They are encrypted, but must not change."""
    cells = 400_000
    cluster = make_cluster(merged(STUDY, {"cells": cells, "steps": 1})).up()
    first, second = (np.arange(cells, dtype="f4") * sign for sign in (1, -1))

    with quorra.attach(np.arange(cells), dir=cluster.dir, run=0) as attempt:
        cluster.wait_for(lambda _: cluster.node("rank-1")["stats"]["staged_bytes"], "a grant")
        pid = cluster.node("rank-1")["pid"]
        send_signal(pid, signal.SIGSTOP)
        attempt.send("depth", 0, first)
    waiting = max(unread_by(pid), key=len)
    assert len(waiting) > 64 << 10, "the rank has no values to read"
    with quorra.attach(np.arange(cells), dir=cluster.dir, run=1) as attempt:
        attempt.send("depth", 0, second)
    assert any(unread.startswith(waiting) for unread in unread_by(pid))
    send_signal(pid, signal.SIGCONT)
    maps = quorra.open(cluster.dir)
    assert (maps["depth_max"].values == first).all() and (maps["depth_min"].values == second).all()
