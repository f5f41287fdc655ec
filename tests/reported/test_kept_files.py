"""A rank's kept values outlast a copy made of hard links, and read errors that pass."""

import errno
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from reported import kept_rig
from reported.kept_rig import KEPT, play, values_of
from reported.trigger import TRIGGER
from support.cluster import within
from support.preload import HOLD, FailingCalls
from support.viewer import Viewer

make_cluster = kept_rig.make_cluster


def serves_maps(cluster, seconds):
    return within(seconds, lambda: Viewer(cluster).request("/v1/maps/depth")[0] == 200)


def assert_whole_after_a_restart(cluster, runs):
    cluster.down()
    cluster.quorra("up", cluster.study_file, "--timeout", 8, check=False)
    assert serves_maps(cluster, 8), f"no map; it waits for {cluster.status()['waiting_for']}"
    header, values = Viewer(cluster, patience=10).maps(statistics="p50", steps=0)
    assert sorted(header["manifest"]) == list(range(runs))
    exact = np.sort([values_of(cluster, run) for run in range(runs)], axis=0)[(runs - 1) // 2]
    np.testing.assert_array_equal(values.ravel(), exact)


def test_a_copy_of_hard_links_spares_the_originals_kept_values(make_cluster):
    server = {"ranks": 1, "replicas": 1}
    study = {"cells": 20_000, "fields": KEPT, "runs": {"count": 400}, "server": server}
    for trial in range(4 if TRIGGER else 1):  # the two may begin with different shards
        original, copy = both = [make_cluster(study, f"{name}{trial}") for name in "ab"]
        faults = FailingCalls(original.home), FailingCalls(copy.home)
        for cluster, fault in zip(both, faults):
            cluster.environment |= fault.environment
        play(original.up(), range(40))
        original.down()
        subprocess.run(["cp", "-al" if TRIGGER else "-a", original.dir, copy.dir], check=True)
        copy.quorra("restore")
        play(original.up(), range(40, 50))
        play(copy.up(), range(40, 50))

        # Both are stopped, and so write checkpoints, while their disk stalls for a moment.
        with ThreadPoolExecutor(2) as pool:
            for fault in faults:
                fault.begin("write", HOLD, "quorra_node_rank", ".archive")
            stops = [pool.submit(cluster.down) for cluster in both]
            within(3, lambda: all(fault.struck() for fault in faults))
            for fault in faults:
                time.sleep(0.05)
                fault.end()
            for stop in stops:
                stop.result()
        assert_whole_after_a_restart(original, 50)
        original.down()


def test_two_read_errors_that_pass_cost_no_log(make_cluster):
    cluster = make_cluster(
        {
            "cells": 60,
            "steps": 20,
            "fields": KEPT | {"speed": {"steps": 80}},
            "runs": {"count": 1000},
            "server": {"ranks": 1, "replicas": 1},
        }
    )
    faults = FailingCalls(cluster.home)
    cluster.environment |= faults.environment
    viewer = Viewer(cluster.up())

    def logs():
        return {file.name for file in cluster.dir.glob("nodes/rank-0/shard-all-*.log")}

    def serves_after_errors_in(path):
        look = threading.Thread(target=viewer.request, args=["/v1/maps/depth"])
        with faults.during("read", errno.EIO, "quorra_node_rank", path):
            look.start()
            time.sleep(0.05)
        look.join()
        return serves_maps(cluster, 15)

    runs, checkpoints = 70, 0
    play(cluster, range(runs))
    while checkpoints < 6:
        before = logs()
        # A checkpoint takes so long that one more run is counted meanwhile, as in a large study.
        with faults.during("write", HOLD, "quorra_node_rank", ".checkpoint"):
            play(cluster, [runs])
            time.sleep(0.05)
            if overtaken := faults.struck() > 0:
                play(cluster, [runs + 1])
        runs, checkpoints = runs + 1 + overtaken, checkpoints + overtaken
        if overtaken:
            time.sleep(0.5)
            if not serves_after_errors_in(".log"):
                break
        elif TRIGGER:
            for new in logs() - before:  # the earlier error, while the file has one run
                assert serves_after_errors_in(new)
    assert_whole_after_a_restart(cluster, runs)
