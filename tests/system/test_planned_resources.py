"""A study that is accepted finishes with the memory and descriptors that its plan asks for."""

import contextlib
import heapq
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster, private_network, send_signal, wait_until
from support.given_values import SERVER, lockgate_like
from support.mounts import needs_mounts, small_disk
from support.studies import HOST, plan_of
from support.synthetic import Ensemble
from support.viewer import Viewer


@pytest.fixture
def make_large_cluster(tmp_path):
    """Makes a Cluster, and afterwards stops it and deletes its gigabytes."""
    made: list[Cluster] = []

    def make(changes):
        made.append(Cluster(tmp_path / f"study-{len(made)}", changes))
        return made[-1]

    yield make
    for cluster in made:
        try:
            cluster.close()
        finally:
            cluster.kill_everything()
            shutil.rmtree(cluster.dir / "nodes", ignore_errors=True)


def start_within(cluster, *arguments, memory=None, descriptors=None):
    """Runs a command that starts servers, on a machine that seems to have only so much.

    `memory` is what /proc/meminfo shows. It does so only in a mount namespace of the servers' own.
    """
    steps = []
    if memory:
        kibibytes = int(memory) // 1024
        meminfo = cluster.home / "meminfo"
        meminfo.write_text(f"MemTotal: {kibibytes} kB\nMemAvailable: {kibibytes} kB\n")
        steps.append(f"mount --bind '{meminfo}' /proc/meminfo")
    if descriptors:
        steps.append(f"ulimit -n {descriptors}")
    line = " && ".join([*steps, 'exec "$@"'])
    return subprocess.run(
        ["unshare", "-m", "sh", "-c", line, "sh", *cluster.command(*arguments)],
        env=cluster.environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )


def was_refused(done):
    """A clear refusal at the start is a fair remedy. Any other failure is the test's own."""
    assert done.returncode == 0 or "cannot fit" in done.stderr or "--hosts" in done.stderr, done
    return done.returncode != 0


def shards_on_disk(status):
    return sum(
        node["stats"]["shards_on_disk"]
        for node in status["nodes"]
        if node["role"] == "rank" and node["state"] != "down"
    )


def memory_of(pid, key="VmRSS"):
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(key):
                return 1024 * int(line.split()[1])
    return 0


@contextlib.contextmanager
def solvers(cluster, ensemble, runs, at_once):
    process = subprocess.Popen(
        [HOST, *ensemble.arguments(), f"--runs={runs}", f"--concurrency={at_once}"],
        env=cluster.environment | {"QUORRA_DIR": str(cluster.dir)},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


@needs_mounts
@pytest.mark.parametrize("error", [None, 2])
def test_a_study_that_is_accepted_fits_in_its_machine(make_large_cluster, error):
    """No fault is needed."""
    ensemble = Ensemble("normal", cells=10_000, steps=120, seed=3)
    study = {**lockgate_like(ensemble.cells, 2), "error": error}
    cluster = make_large_cluster({key: value for key, value in study.items() if value})
    memory = 1.02 * 2 * plan_of(cluster)["rank_least_memory_bytes"]
    up = start_within(cluster, "up", cluster.study_file, memory=memory)
    assert up.returncode == 0, up.stderr

    assert many_runs(cluster, ensemble, 300, 240, "--concurrency=4")

    peak = sum(memory_of(node["pid"], "VmHWM") for node in cluster.nodes("rank"))
    assert peak <= memory, f"the ranks took {peak / 1e9:.2f} GB, of {memory / 1e9:.2f} GB"


@needs_mounts
def test_a_pause_of_one_host_does_not_exhaust_the_others_memory(make_large_cluster):
    """Needs 6 GB of memory. Each of two hosts has two ranks, and just what the plan asks for."""
    ensemble = Ensemble("normal", cells=4_000_000, steps=4, seed=3)
    size: dict[str, Any] = {"cells": ensemble.cells, "steps": ensemble.steps}
    server = {"ranks": 4, "threads": 2}
    cluster = make_large_cluster({**size, "runs": {"concurrency": 1}, "server": server})
    memory = 1.02 * 2 * plan_of(cluster)["rank_least_memory_bytes"]
    network = private_network()
    ours, other = network + "1", network + "2"
    hosts = ("--hosts", f"{ours},{other}", "--remote-shell", "sh -c")
    up = start_within(cluster, "up", cluster.study_file, *hosts, memory=memory)
    assert up.returncode == 0, up.stderr
    ranks = [node for node in cluster.wait_until_healthy()["nodes"] if node["role"] == "rank"]

    def peak():
        return sum(memory_of(node["pid"], "VmHWM") for node in ranks if node["host"] == ours)

    assert many_runs(cluster, ensemble, 10, 240)
    calm = peak()
    assert calm <= memory, "the control failed"
    with contextlib.ExitStack() as pauses:
        for node in ranks:
            if node["host"] == other:
                pauses.enter_context(cluster.paused(node["name"]))
        time.sleep(25)
        assert peak() <= memory, (
            f"the ranks of a host with {memory / 1e9:.2f} GB took {calm / 1e9:.2f} GB before the "
            f"other host paused, and {peak() / 1e9:.2f} GB then"
        )
    assert many_runs(cluster, ensemble, 11, 240, "--first-run=10")
    assert peak() <= memory


@needs_mounts
def test_a_study_that_lacks_a_hosts_memory_goes_on_from_disk_until_it_has_another(
    make_large_cluster,
):
    ensemble = Ensemble("normal", cells=300_000, steps=4, seed=3)
    size: dict[str, Any] = {"cells": ensemble.cells, "steps": ensemble.steps}
    cluster = make_large_cluster({**size, "server": {"ranks": 3, "threads": 1}})
    memory = 1.02 * plan_of(cluster)["rank_least_memory_bytes"]
    network = private_network()
    hosts = ("--hosts", ",".join(network + last for last in "123"), "--remote-shell", "sh -c")
    up = start_within(cluster, "up", cluster.study_file, *hosts, memory=memory)
    assert up.returncode == 0, up.stderr
    assert many_runs(cluster, ensemble, 3, 120)
    cluster.wait_until_healthy()
    before = quorra.open(cluster.dir).depth_max.values

    drain = cluster.quorra("drain", "rank-2", check=False)
    assert drain.returncode != 0 and "memory" in drain.stderr, drain.stderr
    with cluster.held_down("rank-2"):
        cluster.wait_for(shards_on_disk, "states to be left on disk")
        np.testing.assert_array_equal(quorra.open(cluster.dir).depth_max.values, before)
        assert many_runs(cluster, ensemble, 6, 120, "--first-run=3")
        for name in ("rank-0", "rank-1"):
            assert 0 < max(memory_of(pid, "VmHWM") for pid in cluster.processes(name)) <= memory
        join = start_within(cluster, "server", "--host", network + "4", memory=memory)
        assert join.returncode == 0, join.stderr
        cluster.wait_for(lambda status: not shards_on_disk(status), "them to be back in memory")
        assert many_runs(cluster, ensemble, 9, 120, "--first-run=6")


@needs_mounts
def test_an_extension_is_accepted_just_if_a_start_would_be(make_cluster):
    runs = {"count": 20, "concurrency": 1}
    cluster = make_cluster({"cells": 200_000, "error": 0.5, "runs": runs, "server": SERVER})
    memory = 2 * SERVER["ranks"] * plan_of(cluster)["rank_least_memory_bytes"]
    assert start_within(cluster, "up", cluster.study_file, memory=memory).returncode == 0
    cluster.wait_until_healthy()

    for count in range(25, 400, 5):
        extended = cluster.quorra("extend", count, check=False)
        if extended.returncode != 0:
            break
    assert count > 25 and "memory" in extended.stderr, extended.stderr

    cluster.down()
    cluster.revise({"runs": {"count": count}})
    assert was_refused(start_within(cluster, "up", cluster.study_file, memory=memory))
    cluster.revise({"runs": {"count": count - 5}})
    assert not was_refused(start_within(cluster, "up", cluster.study_file, memory=memory))


@pytest.mark.parametrize(
    "changes, at_once",
    [
        ({}, 4),
        ({"cells": 100_000, "fields": {"depth": {"keep_values": True}}}, 32),
        ({"cells": 20_000, "server": {"tls": True}}, 200),
    ],
    ids=["tiny", "kept_values", "many_tls_links"],
)
def test_a_rank_stays_within_the_plans_most_memory(make_large_cluster, changes, at_once):
    cluster = make_large_cluster({"runs": {"count": 300, "concurrency": at_once}})
    cluster.revise({"server": {"threads": 2}})
    cluster.revise(changes)
    ensemble = Ensemble("normal", cells=cluster.study["cells"], steps=4, seed=3)

    assert many_runs(cluster.up(), ensemble, 299, 240, f"--concurrency={at_once}")
    cluster.quorra("export")

    peak = max(memory_of(node["pid"], "VmHWM") for node in cluster.nodes("rank"))
    assert peak <= plan_of(cluster)["rank_most_memory_bytes"]


def many_runs(cluster: Cluster, ensemble: Ensemble, runs: int, seconds: float, *more: str) -> bool:
    """Whether the runs below that id are all acknowledged in that time."""
    command = [str(HOST), *ensemble.arguments(), f"--runs={runs}", *more]
    environment = cluster.environment | {"QUORRA_DIR": str(cluster.dir)}
    try:
        result = subprocess.run(command, env=environment, timeout=seconds, capture_output=True)
        return result.returncode == 0
    except subprocess.TimeoutExpired:
        return False


@contextlib.contextmanager
def killed_above(cluster: Cluster, limit: int) -> Iterator[list[int]]:
    """Does to a rank what the kernel does when its host's memory is used up. Yields the victims."""
    victims: list[int] = []
    over = threading.Event()

    def watch() -> None:
        while not over.is_set():
            pids = cluster.processes("rank-0") + cluster.processes("rank-1")
            for pid in pids * 10:
                with contextlib.suppress(OSError):
                    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                    if pages * os.sysconf("SC_PAGE_SIZE") > limit and pid not in victims:
                        victims.append(pid)
                        send_signal(pid, signal.SIGKILL)
                time.sleep(0.01)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield victims
    finally:
        over.set()
        watcher.join()


@needs_mounts
@pytest.mark.parametrize("planned", ["least", "failover"], ids=["accepted", "control_roomy"])
def test_a_rank_does_not_inherit_more_than_its_host_can_hold(make_cluster, tmp_path, planned):
    """Needs 4 GB of memory. Each rank has a host of its own, whose /proc/meminfo tells its size."""
    ensemble = Ensemble("normal", cells=4_000_000, steps=4, seed=5)
    size: dict[str, Any] = {"cells": ensemble.cells, "steps": ensemble.steps}
    cluster = make_cluster({**size, "runs": {"concurrency": 1}, "server": {"threads": 2}})
    memory = int(1.05 * plan_of(cluster)[f"rank_{planned}_memory_bytes"])
    meminfo = tmp_path / "meminfo"
    meminfo.write_text(f"MemTotal: {memory // 1024} kB\nMemAvailable: {memory // 1024} kB\n")
    disguise = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"']
    hosts = ["--hosts", "127.0.0.2,127.0.0.3", "--remote-shell", "sh -c"]
    command = [*disguise, str(meminfo), *cluster.command("up", cluster.study_file, *hosts)]
    up = subprocess.run(command, capture_output=True, text=True)
    assert up.returncode == 0, up.stderr
    print(up.stdout, up.stderr)

    with killed_above(cluster, memory) as victims:
        assert many_runs(cluster, ensemble, 10, seconds=120)
        cluster.wait_until_healthy()
        assert not victims, "the study must fit while all is well"
        with cluster.held_down("rank-1"):
            time.sleep(25)

    assert not victims, f"rank-0 ran out of memory {len(victims)} times in 25 s"


def retry_the_largest_floods(cluster: Cluster, figure: str) -> dict[str, float]:
    """On a machine that has just that figure of the plan, a fifth of the runs fail halfway and are
    retried at the end. Returns the most shards that were on disk, before the retries and during
    them, and the share of its memory that a rank used."""
    cells, steps, runs = (
        cluster.study["cells"],
        cluster.study["steps"],
        cluster.study["runs"]["count"],
    )
    random = np.random.default_rng(2)
    flood, noise = random.standard_normal(runs, "f4"), random.standard_normal(
        cells * (steps + 1), "f4"
    )
    wet = random.random(cells) < cluster.study["fields"]["depth"].get("wet_share", 1)
    starts = random.integers(cells, size=runs)

    def depths(run: int, step: int) -> np.ndarray:
        return np.exp(flood[run] + 0.05 * noise[starts[run] + step * cells :][:cells]) * wet

    def play(run: int, fails: bool) -> int:
        with contextlib.suppress(ArithmeticError):
            with quorra.attach(np.arange(cells), dir=cluster.dir, run=int(run)) as attempt:
                for step in range(steps):
                    if fails and step == steps // 2:
                        raise ArithmeticError
                    attempt.send("depth", step, depths(run, step))
        return shards_on_disk(cluster.status()) if run % 10 == 0 else 0

    memory = int(plan_of(cluster)[figure]) + 1024
    up = start_within(cluster, "up", cluster.study_file, memory=SERVER["ranks"] * memory)
    assert up.returncode == 0, up.stderr
    fails = flood > np.quantile(flood, 0.8)
    with killed_above(cluster, memory) as victims, ThreadPoolExecutor(8) as pool:
        before = max(pool.map(play, range(runs), fails))
        during = max(pool.map(play, np.flatnonzero(fails), [False] * runs))
        with quorra.open(cluster.dir) as maps:
            assert maps.sizes["run"] == runs
            p95 = maps["depth"].sel(percentile=95, step=1).values[::97]
    assert not victims
    ordered = np.sort([depths(run, 1)[::97] for run in range(runs)], axis=0)
    assert ((ordered[runs * 94 // 100 - 1] <= p95) & (p95 <= ordered[runs * 96 // 100 - 1])).all()
    used = max(memory_of(node["pid"], "VmHWM") for node in cluster.nodes("rank")) / memory
    assert used <= 1
    return {"before": before, "during": during, "used": used}


@needs_mounts
@pytest.mark.parametrize("figure, wet_share", [("least", 1), ("full_speed", 1), ("least", 0.2)])
def test_retried_runs_keep_their_error_within_the_plans_memory(
    make_large_cluster, figure: str, wet_share: float
) -> None:
    size: dict[str, Any] = {"cells": 30_000, "steps": 16, "runs": {"count": 600, "concurrency": 8}}
    fields = {"depth": {"wet_share": wet_share}}
    cluster = make_large_cluster({**size, "error": 2, "fields": fields, "server": SERVER})

    on_disk = retry_the_largest_floods(cluster, f"rank_{figure}_memory_bytes")

    assert on_disk["before"] == 0
    assert on_disk["during"] == 0 or figure == "least"


@needs_mounts
def test_states_that_outgrow_the_least_memory_go_on_from_disk_within_it(make_large_cluster) -> None:
    size: dict[str, Any] = {"cells": 6000, "steps": 16, "runs": {"count": 1500, "concurrency": 8}}
    accuracy: dict[str, Any] = {"percentiles": [10, 30, 50, 70, 95], "error": [1] * 5}
    cluster = make_large_cluster({**size, **accuracy, "server": SERVER})

    on_disk = retry_the_largest_floods(cluster, "rank_least_memory_bytes")

    assert on_disk["before"] + on_disk["during"] > 0


def test_probes_with_many_steps_stay_within_the_plans_memory(make_large_cluster):
    cells, probes = 200_000, 16

    def peak_and_plan(steps):
        cluster = make_large_cluster(
            {
                "cells": cells,
                "places": {"probes": {"cells": probes}},
                "fields": {"depth": {}, "level": {"place": "probes", "steps": steps}},
                "runs": {"count": 4000, "concurrency": 2},
                "server": {"threads": 2},
            }
        ).up()
        for run in range(12):
            random = np.random.default_rng(run)
            with quorra.attach(np.arange(cells), dir=cluster.dir, run=run) as attempt:
                for step in range(4):
                    attempt.send("depth", step, random.standard_normal(cells))
                for step, values in enumerate(random.standard_normal((steps, probes))):
                    attempt.send("level", step, values)
        peak = max(memory_of(node["pid"], "VmHWM") for node in cluster.nodes("rank"))
        cluster.down()
        return peak, plan_of(cluster)["rank_failover_memory_bytes"]

    peak, planned = peak_and_plan(100)
    assert peak <= planned, "the control failed"
    peak, planned = peak_and_plan(20_000)
    assert peak <= planned, f"a rank took {peak / 1e9:.2f} GB, of {planned / 1e9:.2f} GB planned"


def test_no_slab_outgrows_the_4_gibibytes_that_a_checkpoint_can_hold(make_large_cluster):
    """To see such a slab abort its rank takes 28 GB of memory. So this weighs the real checkpoints
    of a study with the same series, and scales them to the shards of the large one."""
    large, small, count = 16_400_000, 2048, 550
    runs = {"count": count, "concurrency": 2, "order": "any"}
    changes = {"cells": large, "steps": 1, "error": 0.1, "runs": runs}
    fields = {"depth": {"precision": "float64"}}
    server = {"ranks": 1, "threads": 2, "checkpoint_log_ratio": 0.01}
    cluster = make_large_cluster({**changes, "fields": fields, "server": server})
    cells_in_shard = large / plan_of(cluster)["shards"]  # each shard is one slab
    cluster.revise({"cells": small})
    cells_in_small_shard = small / plan_of(cluster)["shards"]
    sizes = [0]

    def bytes_per_cell():
        for file in cluster.dir.glob("nodes/rank-0/*.checkpoint"):
            with contextlib.suppress(OSError):
                sizes.append(file.stat().st_size)
        return max(sizes) / cells_in_small_shard

    with solvers(cluster.up(), Ensemble("normal", cells=small, steps=1), count, 2) as playing:
        wait_until(lambda: bytes_per_cell() and playing.poll() is not None, "the runs")
    assert cluster.status()["committed"] == count
    wait_until(lambda: bytes_per_cell() * large / 16 > 2**32, "a size that 16 shards cannot hold")

    assert bytes_per_cell() * cells_in_shard < 2**32


# Finishes runs in the order of a file's rows: eight at a time, and the last few one by one.
FINISHER = """
import sys, numpy as np, quorra
from concurrent.futures import ThreadPoolExecutor
values, in_turn = np.load(sys.argv[2]), int(sys.argv[3])
def finish(run):
    with quorra.attach(np.arange(values.shape[2]), dir=sys.argv[1], run=run) as attempt:
        for step, row in enumerate(values[run]):
            attempt.send("depth", step, row)
with ThreadPoolExecutor(8) as pool:
    list(pool.map(finish, range(len(values) - in_turn)))
list(map(finish, range(len(values) - in_turn, len(values))))
"""


def assert_finishes_on_a_small_machine(cluster, values, in_turn: int = 0) -> None:
    """The servers get their default budgets, on a machine with four times the planned state, or
    with the plan's least memory if that is more."""
    plan = plan_of(cluster)
    each = max(4 * plan["rank_state_bytes"], plan["rank_least_memory_bytes"] + 1024)
    kib = int(SERVER["ranks"] * each / 1024)
    (cluster.home / "meminfo").write_text(f"MemTotal: {kib} kB\nMemAvailable: {kib} kB\n")
    script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    small = ["unshare", "--mount", "sh", "-c", script, cluster.home / "meminfo"]
    command = small + cluster.command("up", cluster.study_file)
    up = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
    assert up.returncode == 0, up.stderr

    np.save(cluster.home / "values.npy", values.astype("f4"))
    arguments = [str(word) for word in (cluster.dir, cluster.home / "values.npy", in_turn)]
    solvers = subprocess.Popen(
        [sys.executable, "-c", FINISHER, *arguments], env=cluster.environment
    )
    try:
        waits, standstill, committed = 0, 0, 0  # the first two are seconds in a row
        while waits < 10 and standstill < 30:
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert solvers.wait(1) == 0
                return
            status = cluster.status()
            waits = waits + 1 if "memory" in status["waiting_for"] else 0
            before, committed = committed, max(committed, status["committed"] or 0)
            standstill = standstill + 1 if committed == before else 0
        pytest.fail(f"it has stopped at {status['committed']} runs, for {status['waiting_for']}")
    finally:
        solvers.kill()
        solvers.wait()


# The stalls that scripts/shake injects add up over thousands of epochs.
many_epochs = pytest.mark.timeout(900 if "libshake" in os.environ.get("LD_PRELOAD", "") else 300)


@needs_mounts
@many_epochs
@pytest.mark.parametrize(
    "slow",
    [
        False,
        True,
    ],
    ids=["control_equal_times", "floods_are_slow"],
)
def test_a_study_finishes_although_its_largest_floods_are_slow(make_cluster, slow):
    runs, slots, cells, steps = 4000, 300, 512, 4
    random = np.random.default_rng(1)
    flood = random.normal(size=runs)  # so the launches are shuffled
    values = np.exp(0.3 * flood)[:, None, None] * random.uniform(1, 2, (steps, cells))
    times = np.exp(0.1 * random.normal(size=runs))
    if slow:  # the largest twentieth take twenty times as long
        times *= np.exp(0.1 * flood) * np.where(flood > 1.645, 20, 1)
    running: list[tuple[float, int]] = []
    order, now = [], 0.0
    for run in range(runs + slots):
        if run >= slots:
            now, ended = heapq.heappop(running)
            order.append(ended)
        if run < runs:
            heapq.heappush(running, (now + times[run], run))
    launches = {"count": runs, "concurrency": slots, "order": "shuffled"}
    changes = {"cells": cells, "steps": steps, "error": 2, "runs": launches, "server": SERVER}

    assert_finishes_on_a_small_machine(make_cluster(changes), values[order], in_turn=slots)


@needs_mounts
@many_epochs
@pytest.mark.parametrize(
    "percentiles",
    [
        [1, 5, 50, 95, 99],
        [95],
    ],
    ids=["control_five", "p95"],
)
def test_a_study_of_normal_data_in_random_order_finishes(make_cluster, percentiles):
    values = np.random.default_rng(1).standard_normal((6000, 1, 2048), "f4")
    launches = {"count": 6000, "concurrency": 8, "order": "shuffled"}
    changes = {"cells": 2048, "steps": 1, "error": 2, "percentiles": percentiles}
    cluster = make_cluster({**changes, "runs": launches, "server": SERVER})

    assert_finishes_on_a_small_machine(cluster, values)


@pytest.mark.parametrize(
    "limit",
    [
        256,
        768,
    ],
    ids=["low", "control_as_planned"],
)
def test_a_study_with_few_descriptors_still_finishes(make_cluster, limit):
    ensemble = Ensemble("lognormal", cells=110_000, steps=2, seed=5)
    runs, server = {"count": 60, "concurrency": 1}, {"ranks": 3, "replicas": 3}
    size: dict[str, Any] = {"cells": ensemble.cells, "steps": ensemble.steps}
    cluster = make_cluster({**size, "runs": runs, "server": server})
    command = ["prlimit", f"--nofile={limit}:{limit}", *cluster.command("up", cluster.study_file)]
    up = subprocess.run(command, capture_output=True, text=True)
    assert up.returncode == 0, up.stderr

    finished = many_runs(cluster, ensemble, 60, seconds=90)

    status = cluster.status()
    assert finished, f"stuck at {status['committed']} runs, waiting for {status['waiting_for']!r}"


@pytest.mark.parametrize(
    "reader",
    [
        "pins",
        "control_no_reader",
    ],
)
def test_the_planned_limit_is_enough_while_a_reader_pins_epochs(make_cluster, reader):
    ensemble = Ensemble("lognormal", cells=70_000, steps=2, seed=5)
    size = {"cells": ensemble.cells, "steps": ensemble.steps}
    fields = {"depth": {"keep_values": True}}  # only so that the logs grow sooner
    cluster = make_cluster({**size, "fields": fields, "runs": {"count": 200, "concurrency": 1}})
    limit = plan_of(cluster)["descriptors"]
    command = ["prlimit", f"--nofile={limit}:{limit}", *cluster.command("up", cluster.study_file)]
    subprocess.run(command, check=True, capture_output=True)
    viewer = Viewer(cluster, patience=10)

    for run in range(200):
        counted = many_runs(cluster, ensemble, run + 1, 40, f"--first-run={run}")
        files = len(list(cluster.dir.glob("nodes/rank-0/*")))
        assert counted, f"stuck at {run} runs, with {files} files under a limit of {limit}"
        if reader == "pins":
            viewer.json("/v1/snapshot")


@needs_mounts
def test_a_study_finishes_with_the_descriptors_that_its_plan_asks_for(make_large_cluster):
    ensemble = Ensemble("normal", cells=200, steps=10, seed=3)

    def runs_counted(field):
        cluster = make_large_cluster(
            {
                "cells": ensemble.cells,
                "steps": ensemble.steps,
                "fields": {"depth": field},
                "runs": {"count": 4000, "concurrency": 4},
            }
        )
        done = start_within(
            cluster, "up", cluster.study_file, descriptors=plan_of(cluster)["descriptors"]
        )
        assert done.returncode == 0 and "descriptors" not in done.stderr, done.stderr
        counted, progress_at = 0, time.monotonic()
        with solvers(cluster, ensemble, 600, 1):
            while counted < 600 and time.monotonic() - progress_at < 50:
                time.sleep(1)
                if (now := cluster.status()["committed"] or 0) > counted:
                    counted, progress_at = now, time.monotonic()
        return counted, cluster.log_tails(3)

    assert runs_counted({})[0] == 600, "the control failed"
    counted, logs = runs_counted({"tolerance": 0.01})
    assert counted == 600, logs


def test_a_rank_logs_the_disk_that_the_plan_gives_it(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 50_000, "error": 0.5, "runs": {"count": 4000}}).up()
    logged = re.findall(r"need up to ([\d.]+) MB", (cluster.dir / "logs/rank-0.log").read_text())
    assert float(logged[0]) * 1e6 == pytest.approx(plan_of(cluster)["rank_disk_bytes"], rel=0.01)


_WIDE_FLOOD = """
import sys, numpy, quorra
depths = numpy.random.default_rng(1).uniform(0, 5000, (2, 1_000_000)).astype("float32")
with quorra.attach(numpy.arange(1_000_000), dir=sys.argv[1], run=0) as writer:
    writer.declare_footprint(1_000_000)
    for step in range(writer.steps):
        writer.send("depth", step, depths[step % 2])
"""


# It is not strict, since a rank that is slow may give some of the run to others.
@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the plan has room only for a usual run's records"
)
def test_one_run_far_wider_than_planned_fits_in_the_most_memory(make_cluster: MakeCluster) -> None:
    depth = {"absolute_error": 0.01, "outside": 0, "expected_range": [0, 3], "wet_share": 0.01}
    cluster = make_cluster(
        {
            "cells": 3_000_000,
            "steps": 120,
            "fields": {"depth": depth},
            "runs": {"count": 100},
            "server": {"ranks": 3, "threads": 1},
        }
    ).up()
    cluster.wait_until_healthy()
    flood = [sys.executable, "-c", _WIDE_FLOOD, str(cluster.dir)]
    subprocess.run(flood, env=cluster.environment, timeout=120, check=True)
    cluster.wait_for(
        lambda status: status["fully_replicated"]
        and not any(node.get("handoffs") for node in status["nodes"]),
        "every copy of the run",
    )
    for rank in cluster.nodes("rank"):
        status = Path(f"/proc/{rank['pid']}/status").read_text()
        peak = 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0])
        assert peak <= plan_of(cluster)["rank_most_memory_bytes"]


@needs_mounts
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a first count waits for 128 runs")
def test_a_busy_shard_is_first_counted_while_there_is_room_to(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    ensemble = Ensemble("valley", 10_000, 240, footprint=7500)
    depth = {"absolute_error": 1.5, "outside": 0, "expected_range": [0, 3], "wet_share": 0.02}
    cluster = make_cluster(
        {
            "cells": 491_520,
            "steps": 240,
            "fields": {"depth": depth},
            "runs": {"count": 200, "concurrency": 4, "footprint_share": 0.02},
            "server": {"ranks": 1, "replicas": 1, "threads": 1},
        }
    )
    with small_disk(tmp_path / "disk", 35e6) as disk:
        try:
            cluster.up("--data-dir", disk)
            counted, progress_at = 0, time.monotonic()
            with solvers(cluster, ensemble, 200, 1):
                while counted < 200 and time.monotonic() - progress_at < 15:
                    time.sleep(1)
                    if (now := cluster.status()["committed"] or 0) > counted:
                        counted, progress_at = now, time.monotonic()
            assert counted == 200, cluster.status()["waiting_for"]
        finally:
            cluster.kill_everything()
