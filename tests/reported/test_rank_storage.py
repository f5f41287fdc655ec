"""The ranks' files, kept values and pinned epochs, on real processes."""

import contextlib
import errno
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, within
from support.preload import FailingCalls, preload
from support.viewer import Viewer
from reported.trigger import TRIGGER


@pytest.fixture
def make_cluster(tmp_path):
    clusters: list[Cluster] = []

    def make(cells, steps=1, field={}, **server):
        study = {
            "cells": cells,
            "steps": steps,
            "fields": {"depth": dict(field)},
            "runs": {"count": 400},
            "server": {"ranks": 2, "threads": 1, **server},
        }
        clusters.append(Cluster(tmp_path / str(len(clusters)), study))
        return clusters[-1]

    yield make
    for cluster in clusters:
        cluster.close()
    shutil.rmtree(tmp_path, ignore_errors=True)


def values_of(cluster, run, step, wet=None):
    """Cells from `wet` on are dry."""
    values = 1 + np.random.default_rng([run, step]).random(cluster.study["cells"], np.float32)
    values[len(values) if wet is None else wet :] = 0
    return values


def play(cluster, runs, wet=None):
    for run in runs:
        with quorra.attach(np.arange(cluster.study["cells"]), dir=cluster.dir, run=run) as writer:
            for step in range(cluster.study["steps"]):
                writer.send("depth", step, values_of(cluster, run, step, wet))


@contextlib.contextmanager
def playing(cluster, runs, wet=None):
    """Plays one run after another in a child, which may wait for ever, and is then killed."""
    code = "import reported.test_rank_storage as t, types; "
    code += f"t.play(types.SimpleNamespace(study={cluster.study!r}, "
    code += f"dir={str(cluster.dir)!r}), {runs!r}, {wet!r})"
    paths = os.pathsep.join([cluster.environment["PYTHONPATH"], str(Path(__file__).parents[1])])
    environment = cluster.environment | {"PYTHONPATH": paths, "OPENBLAS_NUM_THREADS": "1"}
    child = subprocess.Popen(["/usr/bin/python3", "-B", "-c", code], env=environment)
    try:
        yield
    finally:
        child.kill()
        child.wait()


def counted(cluster):
    return cluster.status()["committed"] or 0


def assert_map_has(cluster, runs, seconds=15):
    """The newest map of the first step is served in that time, and is of exactly these runs."""
    moments = cluster.study["fields"]["depth"].get("moments")
    target = "/v1/maps/depth?steps=0&statistics=max" + (",mean" if moments else "")
    served = within(seconds, lambda: Viewer(cluster).request(target)[0] == 200, pause=0.2)
    assert served, f"no map; the study waits for {cluster.status()['waiting_for']}"
    header, values = Viewer(cluster, patience=10).maps(statistics="max", steps=0)
    assert sorted(header["manifest"]) == list(runs)
    highest = np.max([values_of(cluster, run, 0) for run in runs], axis=0)
    np.testing.assert_array_equal(values.ravel(), highest)


def shards_with_checkpoints(folder):
    return {file.name.split("-")[1] for file in folder.glob("rank-*/shard-*.checkpoint")}


def give_the_scrubbers_time(folder, shards, seconds):
    """They have a low priority, so this lasts until some shard has no checkpoint left."""
    within(seconds if TRIGGER else 2, lambda: shards - shards_with_checkpoints(folder), pause=0.5)
    time.sleep(2)


def test_ranks_delete_nothing_when_their_folder_is_moved_aside(make_cluster):
    for replicas in (2, 2, 1):  # two copies that are scrubbed out of step repair each other
        field = {"keep_values": True, "moments": True}
        cluster = make_cluster(4000, 2, field, replicas=replicas).up()
        nodes, aside = cluster.dir / "nodes", cluster.dir / "nodes.old"
        play(cluster, range(10))
        subprocess.run(["cp", "-a", nodes, cluster.home / "bigger-disk"])
        play(cluster, range(10, 30))
        shards = shards_with_checkpoints(nodes)

        if not TRIGGER:
            cluster.down()
        nodes.rename(aside)
        nodes.symlink_to(cluster.home / "bigger-disk")
        give_the_scrubbers_time(aside, shards, 12)

        # The user sees the mistake, and puts the complete folder back.
        cluster.quorra("down", check=False)
        nodes.unlink()
        aside.rename(nodes)
        cluster.quorra("up", cluster.study_file, "--timeout", 10, check=False)
        assert_map_has(cluster, range(30))
        cluster.down()


def test_the_study_goes_on_once_read_errors_have_passed(make_cluster):
    cluster = make_cluster(200_000, 2, {"keep_values": True})
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    cluster.up().wait_until_healthy()
    play(cluster, range(60))
    cluster.wait_until_healthy()

    viewer = Viewer(cluster)
    look = threading.Thread(target=viewer.request, args=["/v1/maps/depth?steps=0"])
    if TRIGGER:
        faults.begin("read", errno.EIO, "quorra_node_rank", "/shard-")
    look.start()
    time.sleep(1.5)
    faults.end()
    look.join()

    with playing(cluster, range(60, 61)):
        goes_on = within(45, lambda: counted(cluster) == 61, pause=0.5)
    assert goes_on, f"45 s after the last error, it waits for {cluster.status()['waiting_for']}"
    assert_map_has(cluster, range(61))


def adding_ranks_helps(cluster, runs, wet=None):
    with playing(cluster, runs, wet):
        spent = cluster.wait_for(lambda now: "kept_disk" in now["waiting_for"], "a spent budget")
        cluster.quorra("server", "--ranks", 2, "--no-wait")
        return within(45, lambda: counted(cluster) > spent["committed"] + 3, pause=0.5)


def test_an_open_dataset_does_not_keep_kept_disk_spent(make_cluster):
    cluster = make_cluster(20_000, field={"keep_values": True}, kept_disk="3 MB").up()
    play(cluster, range(5))
    with contextlib.ExitStack() as readers:
        if TRIGGER:
            readers.enter_context(quorra.open(cluster.dir))
        helps = adding_ranks_helps(cluster, range(5, 100))
    assert helps, f"with twice the ranks, it waits for {cluster.status()['waiting_for']}"


def test_added_ranks_relieve_the_rank_that_has_spent_kept_disk(make_cluster):
    """The water is in two shards of eight, so four ranks have room for twice as much."""
    cluster = make_cluster(32_000, field={"keep_values": True}, kept_disk="1 MB").up()
    helps = adding_ranks_helps(cluster, range(100), wet=8000 if TRIGGER else None)
    assert helps, f"with twice the ranks, it waits for {cluster.status()['waiting_for']}"


def test_a_generous_handoff_disk_does_not_cost_the_pins(make_cluster, tmp_path):
    free = shutil.disk_usage(tmp_path).free
    assert free > 5e9
    cluster = make_cluster(20_000, 2, **({"handoff_disk": 2 * free} if TRIGGER else {}))
    cluster.up()
    play(cluster, range(5))
    viewer = Viewer(cluster, patience=20)
    epoch = viewer.json("/v1/snapshot")["epoch"]
    play(cluster, range(5, 120))
    time.sleep(1)
    status, body = viewer.request(f"/v1/maps/depth?epoch={epoch}")
    assert status == 200, f"with {free / 1e9:.0f} GB free, the only snapshot gives {body[:100]!r}"


def test_short_reads_cost_no_file(make_cluster):
    cluster = make_cluster(40_000, 2, {"keep_values": True, "moments": True})
    flag, source = cluster.home / "short", Path(__file__).with_name("short_reads.c")
    cluster.environment |= preload(source.read_text(), cluster.home / "short.so")
    cluster.environment["SHORT_READS"] = str(flag)
    cluster.up().wait_until_healthy()
    play(cluster, range(100))
    shards = shards_with_checkpoints(cluster.dir / "nodes")

    if TRIGGER:
        flag.touch()
    Viewer(cluster).request("/v1/maps/depth")
    give_the_scrubbers_time(cluster.dir / "nodes", shards, 40)
    flag.unlink(missing_ok=True)

    time.sleep(2)
    cluster.down()
    cluster.quorra("up", cluster.study_file, "--timeout", 10, check=False)
    assert_map_has(cluster, range(100))


def pin(viewer):
    return f"/v1/maps/depth?epoch={viewer.json('/v1/snapshot')['epoch']}"


def play_until_each_shard_has_another_checkpoint(cluster):
    def newest():
        files = cluster.dir.glob("nodes/rank-*/shard-*.checkpoint")
        return {file.relative_to(cluster.dir) for file in files}

    first, before = counted(cluster), newest()
    play(cluster, range(first, first + 100))
    time.sleep(1)
    assert len(newest() - before) >= 16  # eight shards, on two ranks


def test_a_read_error_that_passes_does_not_end_a_snapshot(make_cluster):
    cluster = make_cluster(4000, 2, checkpoint_log_ratio=0.25)
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    play(cluster.up(), range(60))
    viewer = Viewer(cluster, patience=20)
    target = pin(viewer)
    play_until_each_shard_has_another_checkpoint(cluster)
    for name in ("rank-0", "rank-1"):  # a state as small as this would be read from memory
        cluster.kill(name)
        time.sleep(2)
        cluster.wait_until_healthy()
    time.sleep(2)
    hasty = Viewer(cluster)

    if TRIGGER:
        faults.begin("read", errno.EIO, "quorra_node_rank", "/shard-")
    hasty.request(target)
    faults.end()

    readable = within(30, lambda: viewer.request(target)[0] == 200, pause=1)
    assert readable, f"30 s after the last error: {viewer.request(target)}"


def test_a_snapshot_of_no_runs_takes_no_other_snapshots_place(make_cluster):
    cluster = make_cluster(4000, 2, checkpoint_log_ratio=0.25).up()
    viewer = Viewer(cluster, patience=20)
    with contextlib.ExitStack() as readers:
        if TRIGGER:
            readers.enter_context(quorra.open(cluster.dir))
        play(cluster, range(60))
        first = pin(viewer)
        play_until_each_shard_has_another_checkpoint(cluster)
        second = pin(viewer)
        play_until_each_shard_has_another_checkpoint(cluster)
        time.sleep(6)
        assert [viewer.request(target)[0] for target in (first, second)] == [200, 200]


def test_read_errors_that_pass_leave_no_second_copy_of_the_kept_values(make_cluster):
    cluster = make_cluster(4000, 2, {"keep_values": True}, kept_disk="5 MB")
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    play(cluster.up(), range(140))  # 4.5 MB of values

    def archived():
        return sum(file.stat().st_size for file in cluster.dir.glob("nodes/rank-1/*.archive"))

    for _ in range(4):
        if TRIGGER:
            faults.begin("read", errno.EIO, "rank-1_", ".archive")
        time.sleep(3)
        faults.end()
        time.sleep(5)
    cluster.down()
    cluster.up().wait_until_healthy()
    assert within(15, lambda: archived() <= 5e6, pause=1), f"{archived()} bytes of archives"
