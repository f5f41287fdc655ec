"""A study that states its error, from its plan to its report."""

import re
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import QUORRA, TIMEOUT_S
from support.studies import synthetic_study
from support.synthetic import Ensemble

CELLS = 64


def words(text: str) -> str:
    return " ".join(text.split())


def send_runs(cluster, values: np.ndarray) -> None:
    """One step of each row, in that order."""
    for run, row in enumerate(values):
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, row)


def export(cluster) -> subprocess.CompletedProcess:
    command = [QUORRA, "export", "--dir", cluster.dir]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)


def assert_within(maps: xarray.Dataset, values: np.ndarray, points: list[float]) -> None:
    ordered, runs = np.sort(values.astype("f4"), axis=0), len(values)
    for percentile, error in zip(maps["percentile"].values, points):
        exact, allowed = int(np.ceil(percentile * runs / 100)) - 1, int(error * runs / 100)
        estimate = maps["depth"].sel(percentile=percentile).values.reshape(-1)
        assert np.all(ordered[max(exact - allowed, 0)] <= estimate)
        assert np.all(estimate <= ordered[min(exact + allowed, runs - 1)])


def test_the_plan_the_report_and_the_maps_give_one_statement_which_every_cell_keeps(make_cluster):
    changes = {"error": 5, "thresholds": [1.5], "runs": {"concurrency": 8}}
    crashes = ("--fault=die", "--fault-at=halfway", "--fault-share=0.1")
    cluster = make_cluster(synthetic_study(200, *crashes, changes=changes))
    plan = subprocess.check_output([QUORRA, "plan", cluster.study_file], text=True)

    report = cluster.run().stdout

    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        statement = maps.attrs["stated_error"]
        assert "5 at p50" in statement and "2, 5, 10, 5, 2 places" in statement
        assert "whichever runs fail" in statement
        assert statement in words(plan) and statement in words(report)
        assert maps.attrs["stated_error_verdict"] in words(report)
        assert maps.attrs["cells_outside_stated_error"] == 0 and "warning" not in maps.attrs
        steps, cells = (index.ravel() for index in np.indices((4, 1000)))
        values = Ensemble("lognormal", 1000, 4, seed=5).values(range(200), cells, steps)
        assert_within(maps, values, [1, 2.5, 5, 2.5, 1])
        above = np.count_nonzero(values.astype("f4") > 1.5, axis=0)
        for suffix in ("", "_lower", "_upper"):
            shares = maps["depth_exceedance" + suffix].sel(threshold=1.5).values.reshape(-1)
            np.testing.assert_allclose(200 * shares, above, atol=1e-3)


def sorted_study(make_cluster, order: dict):
    runs = {"count": 600, "concurrency": 1, **order}
    cluster = make_cluster(
        {"cells": CELLS, "steps": 1, "error": 4, "thresholds": [0], "runs": runs}
    )
    cluster.up()
    values = np.sort(np.random.default_rng(1).normal(size=(600, CELLS)), axis=0)
    send_runs(cluster, values)
    return cluster, values


def test_with_a_launcher_of_ones_own_the_error_holds_in_sorted_order(make_cluster):
    cluster, values = sorted_study(make_cluster, {})

    live = quorra.open(cluster.dir)

    assert "any order" in live.attrs["stated_error"]
    assert_within(live, values, [0.8, 2, 4, 2, 0.8])
    assert export(cluster).returncode == 0
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        xarray.testing.assert_identical(maps["depth_exceedance"], live["depth_exceedance"])


def test_the_error_holds_in_sorted_order_even_if_the_file_says_shuffled(make_cluster):
    cluster, values = sorted_study(make_cluster, {"order": "shuffled"})

    assert export(cluster).returncode == 0

    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert maps.attrs["cells_outside_stated_error"] == 0
        assert_within(maps, values, [0.8, 2, 4, 2, 0.8])


@pytest.mark.parametrize("accuracy", [{"error": 4}, {}, {"estimator": "compact"}], ids=str)
def test_live_maps_and_files_state_the_same_error(make_cluster, accuracy):
    cluster = make_cluster({"cells": CELLS, "steps": 1, "runs": {"count": 130}, **accuracy}).up()
    send_runs(cluster, np.random.default_rng(1).lognormal(size=(120, CELLS)))
    with quorra.open(cluster.dir) as unfinished:
        promise = unfinished.attrs["stated_error"]

    cluster.quorra("cancel", *range(120, 130))

    assert export(cluster).returncode == 0
    names = ("stated_error", "stated_error_verdict", "cells_outside_stated_error")
    with quorra.open(cluster.dir) as live:
        told: list = [live.attrs.get(name) for name in names]
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert told == [maps.attrs.get(name) for name in names]
        worst = 100 * maps["depth_rank_error"].max(("step", "cell")).values
    assert told[0].startswith(promise) and (told[2] == 0) == ("error" in accuracy)
    certified = re.findall(r"([\d.]+) at p", (told[1] or told[0]).split("worst cells")[1])
    assert np.all(np.array(certified, float) >= worst * (1 - 1e-5))
    np.testing.assert_allclose(np.array(certified, float), worst, rtol=0.011)


def test_a_study_that_outgrows_its_overflow_waits_and_names_the_remedy(make_cluster):
    runs = {"count": 300, "concurrency": 1}
    changes: dict = {"cells": CELLS, "steps": 1, "error": 1, "runs": runs}
    cluster = make_cluster({**changes, "server": {"overflow_memory": "2 kB"}}).up()
    ordered = np.sort(np.random.default_rng(2).normal(size=(300, CELLS)), axis=0)
    values = np.stack([ordered[:150], ordered[:149:-1]], axis=1).reshape(300, CELLS)  # closing in

    with ThreadPoolExecutor() as pool:
        sent = pool.submit(send_runs, cluster, values)
        try:
            cluster.wait_for(lambda told: "overflow_memory" in (told["waiting_for"] or ""), "why")
            counted = quorra.open(cluster.dir).sizes["run"]  # reads go on meanwhile
            with pytest.raises(TimeoutError):
                sent.result(timeout=1)
            assert quorra.open(cluster.dir).sizes["run"] == counted < 300
        finally:  # only the remedy lets the sender end
            cluster.down()
            cluster.revise({"server": {"overflow_memory": "100 MB"}})
            cluster.up()
        sent.result()

    assert_within(quorra.open(cluster.dir), values, [0.2, 0.5, 1, 0.5, 0.2])


def overwrite_in_memory(pid: int, old: bytes, new: bytes) -> None:
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights = line.split()[:2]
            start, end = (int(address, 16) for address in span.split("-"))
            if rights != "rw-p" or end - start > 64 << 20:
                continue
            memory.seek(start)
            for found in re.finditer(re.escape(old), memory.read(end - start)):
                memory.seek(start + found.start())
                memory.write(new)


def test_cells_outside_the_error_are_owned_up_to_first_and_in_the_exit_code(make_cluster):
    """Only a bug can make a cell miss, so the ranks are made to judge by a stricter error."""
    error, runs = 9.87654321, {"count": 200, "command": ["true"]}
    cluster = make_cluster({"cells": CELLS, "steps": 1, "error": error, "runs": runs}).up()
    send_runs(cluster, np.random.default_rng(1).normal(size=(200, CELLS)))
    for rank in cluster.nodes("rank"):
        with cluster.paused(rank["name"]):
            try:
                overwrite_in_memory(rank["pid"], struct.pack("d", error), struct.pack("d", 0.1))
            except PermissionError:
                pytest.skip("this user may not write to the memory of its own processes")

    done = export(cluster)

    assert done.returncode == 3 and "outside the stated error" in done.stderr
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps, quorra.open(cluster.dir) as live:
        assert next(iter(maps.attrs)) == "warning"
        assert (maps.attrs["source"], maps.attrs["planned_runs"]) == ("Quorra", 200)
        assert maps.attrs["cells_outside_stated_error"] > 0
        assert "outside the stated error" in live.attrs["warning"]
    assert cluster.run(check=False).returncode == 3
    assert (cluster.dir / "report.txt").read_text().startswith("WARNING")


def test_an_ended_study_opens_although_a_shard_is_down(make_cluster):
    changes: dict = {"cells": 4096, "steps": 1, "error": 4, "runs": {"count": 1}}
    cluster = make_cluster({**changes, "server": {"ranks": 5}}).up()
    with quorra.attach(np.arange(4096), dir=cluster.dir, run=0) as attempt:
        attempt.send("depth", 0, np.ones(4096))

    with cluster.held_down("rank-0"), cluster.held_down("rank-1"):
        with quorra.open(cluster.dir, patience=5) as live:
            assert "Not every cell could be checked" in live.attrs["stated_error_verdict"]
            assert "cells_outside_stated_error" not in live.attrs
            assert live["depth"].sel(percentile=50, step=0, cell=4095) == 1


def test_an_extension_is_refused_unless_it_has_the_memory_to_keep_the_error(make_cluster):
    changes: dict = {"cells": CELLS, "steps": 1, "error": 0, "runs": {"count": 5}}
    cluster = make_cluster({**changes, "server": {"overflow_memory": "20 kB"}}).up()
    values = np.random.default_rng(3).normal(size=(200, CELLS))

    cluster.quorra("extend", 10)
    command = cluster.command("extend", 200)
    refused = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    assert refused.returncode != 0 and "server.overflow_memory" in refused.stderr
    cluster.down()
    cluster.revise({"runs": {"count": 200}})  # so it is checked against the machine, and planned
    send_runs(cluster.up(), values)
    assert_within(quorra.open(cluster.dir), values, [0] * 5)
