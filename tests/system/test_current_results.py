"""No reader gives what an edit has made wrong, and none expires for a harmless edit."""

import random
import re
import shutil
import subprocess
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.given_values import ONE_RANK, csv, give_solver, play_ids, saved
from support.preload import HOLD, FailingCalls
from support.viewer import page_link

SCENARIOS = ["high", "none"]
VALUES = np.random.default_rng(1).permutation(8 * 6).reshape(8, 1, 6)
FIRST: dict[str, Any] = {
    "withdrawn": [0],
    "rates": [0.4, 0.2, 0.08, 0.04],
    "periods": [10],
    "baseline": "none",
    "origin": 0,
    "units": "m",
    "attempts": 5,
}
OTHER: dict[str, Any] = {
    "withdrawn": [3],
    "rates": [0.04, 0.3, 0.07, 0.5],
    "periods": [4],
    "baseline": "high",
    "origin": 1000,
    "units": "ft",
    "attempts": 6,
}
WEIGHTS = {"withdrawn", "rates", "periods"}
# What is read, and the edits for which it may expire.
READS = {
    "depth": WEIGHTS,
    "depth_level": WEIGHTS,
    "depth_at_gauges": WEIGHTS,
    "depth_change": WEIGHTS | {"baseline"},
    "run_weight": WEIGHTS,
    "curve": WEIGHTS | {"origin"},
    "cell_x": {"origin"},
    "depth_peak_max": set[str](),
}


def write(cluster: Cluster, keys: dict[str, Any]) -> None:
    (cluster.home / "rates.csv").write_text(csv({"draw": range(4), "rate": keys["rates"]}))
    depth = {"keep_values": True, "compare_with": keys["baseline"], "units": keys["units"]}
    peak = {"derive": "peak", "from": "depth", "weighted": False}
    cluster.revise(
        {
            "return_periods": keys["periods"],
            "weights": {"table": "rates.csv", "columns": ["rate"], "withdrawn": keys["withdrawn"]},
            "fields": {"depth": depth, "depth_peak": peak},
            "mesh": {"shape": [3, 2], "origin": [keys["origin"], 0]},
            "runs": {"count": len(VALUES), "max_attempts": keys["attempts"]},
        }
    )


@pytest.fixture
def cluster(make_cluster: MakeCluster) -> Cluster:
    scenarios = {name: {"levee": number} for number, name in enumerate(SCENARIOS)}
    made = make_cluster({"cells": 6, "steps": 1, "gauges": [2], "scenarios": scenarios} | ONE_RANK)
    write(made, FIRST)
    give_solver(made, VALUES)
    return made


def read(maps: xarray.Dataset, name: str) -> Any:
    if name == "curve":
        curves = [quorra.hazard_curve(maps, "depth", cell=1, scenario=one) for one in SCENARIOS]
        return np.concatenate([curve[part] for curve in curves for part in ("level", "rate")])
    if "percentile" not in maps[name].dims:
        return maps[name].values
    median = maps.percentile.values.tolist().index(50)
    return maps[name].values.take(median, maps[name].dims.index("percentile"))


def check_maps(maps: xarray.Dataset, keys: dict[str, Any]) -> None:
    for number, name in enumerate(SCENARIOS):
        runs = np.setdiff1d(range(number, len(VALUES), 2), keys["withdrawn"])
        np.testing.assert_array_equal(maps.depth_max.sel(scenario=name), VALUES[runs].max(axis=0))
        rate = np.take(keys["rates"], runs // 2).sum()
        assert maps.counted_rate.sel(scenario=name).item() == pytest.approx(rate)
    assert maps.withdrawn_run.values.tolist() == keys["withdrawn"]
    assert maps.return_period.values.tolist() == keys["periods"]
    assert not maps.depth_change.sel(scenario=keys["baseline"]).any()
    assert (maps.cell_x[0], maps.depth.units) == (keys["origin"] + 0.5, keys["units"])


def check_files(cluster: Cluster, keys: dict[str, Any]) -> None:
    # HDF5 does not bear a second handle on a file that a dataset has open.
    maps = xarray.load_dataset(shutil.copy(cluster.dir / "maps.nc", cluster.home / "copy.nc"))
    check_maps(maps, keys)
    assert read(maps, "curve").size == 2 * (len(VALUES) - 1)
    report = " ".join((cluster.dir / "report.txt").read_text().split())
    assert f"withdrawn runs: {keys['withdrawn'][0]}" in report and maps.made_from in report


@dataclass
class Reader:
    kind: str
    maps: xarray.Dataset
    edits: set[str] = field(default_factory=set)  # since it was opened


def open_readers(cluster: Cluster, is_up: bool) -> list[Reader]:
    if is_up:
        sources = {"live": str(cluster.dir), "link": page_link(cluster)}
        return [Reader(kind, quorra.open(one, patience=TIMEOUT_S)) for kind, one in sources.items()]
    return [
        Reader("stopped", quorra.open(cluster.dir)),
        Reader("other percentiles", quorra.open(cluster.dir, percentiles=[50, 60])),
    ]


@pytest.mark.parametrize("seed", range(2))
def test_each_edit_with_every_kind_of_reader_open(cluster: Cluster, seed: int) -> None:
    dice, keys = random.Random(seed), dict(FIRST)
    cluster.run()
    older: list[Reader] = []
    for key in dice.sample(list(keys), len(keys)):
        with quorra.open(cluster.dir) as maps:
            closed = Reader("closed", maps)
        readers = open_readers(cluster, is_up=False) + open_readers(cluster.up(), is_up=True)
        for reader in readers:
            for name in dice.sample(list(READS), 3):
                read(reader.maps, name)  # which it then remembers
        verb = dice.choice(["up", "run", *(["reweight"] * 2 if key in WEIGHTS else [])])
        stops_before, stops_after = verb == "run" or dice.random() < 0.4, dice.random() < 0.3
        print(key, verb, stops_before, stops_after)
        if stops_before:
            cluster.down()
        keys[key] = OTHER[key]
        write(cluster, keys)
        cluster.quorra(verb, cluster.study_file)
        check_files(cluster, keys)
        if stops_after:
            cluster.down()

        answers = []
        for reader in [*readers, *older, closed]:
            reader.edits.add(key)
            for name in [] if reader.kind == "link" and (stops_before or stops_after) else READS:
                try:
                    answers.append((reader.kind, name, read(reader.maps, name)))
                except quorra.Expired:
                    assert reader.edits & READS[name], (reader.kind, name)
        with quorra.open(cluster.dir, patience=TIMEOUT_S) as present:
            check_maps(present, keys)
            for kind, name, values in answers:
                np.testing.assert_array_equal(values, read(present, name), f"{kind}: {name}")
        older = [dice.choice([one for one in readers + older if one.kind != "link"])]
        cluster.down()


@pytest.mark.parametrize("verb", ["run", "export"])
@pytest.mark.parametrize("call", ["create", "rename"])
def test_a_withdrawal_while_the_maps_are_written_is_in_them(
    cluster: Cluster, verb: str, call: str
) -> None:
    if verb == "export":
        cluster.up().run()
    faults, keys = FailingCalls(cluster.home), FIRST | {"withdrawn": [3]}
    command = cluster.command(verb, *([cluster.study_file] if verb == "run" else []))
    with faults.during(call, HOLD, f"quorra_{verb}", "maps.nc", most=1):
        writer = subprocess.Popen(command, env=cluster.environment | faults.environment)
        wait_until(faults.struck, "its draft")
        write(cluster, keys)
        cluster.quorra("reweight", cluster.study_file)
    assert writer.wait(TIMEOUT_S) == 0
    check_files(cluster, keys)


def test_a_report_that_was_left_behind_is_written_again(cluster: Cluster) -> None:
    cluster.run()
    report, keys = cluster.dir / "report.txt", FIRST | {"withdrawn": [3]}
    former = report.read_text()
    write(cluster, keys)
    cluster.quorra("reweight", cluster.study_file)
    report.write_text(former)  # as if that had been killed between its two files
    quorra.open(cluster.dir).close()
    check_files(cluster, keys)

    report.write_text("My own notes")
    cluster.quorra("export")
    assert report.read_text() == "My own notes" and saved(cluster).run.size == len(VALUES)


def test_a_stopped_studys_dataset_outlives_its_directory(
    cluster: Cluster,
) -> None:
    cluster.run()
    maps = quorra.open(cluster.dir)
    moved = cluster.dir.rename(cluster.home / "archived")
    check_maps(maps, FIRST)
    moved.rename(cluster.dir)


@pytest.mark.ordinary
def test_a_read_only_study_gives_its_maps_as_they_are(cluster: Cluster) -> None:
    cluster.run()
    write(cluster, FIRST | {"attempts": 6})
    cluster.up().down()
    subprocess.run(["chmod", "-R", "a-w", cluster.dir], check=True)
    try:
        with pytest.warns(UserWarning, match="its directory is read-only"):
            check_maps(quorra.open(cluster.dir), FIRST)
    finally:
        subprocess.run(["chmod", "-R", "u+w", cluster.dir], check=True)


def test_opening_warns_of_rates_that_were_never_given(cluster: Cluster) -> None:
    cluster.run()
    write(cluster, FIRST | {"rates": OTHER["rates"]})
    with pytest.warns(UserWarning, match="other weights"):
        check_maps(quorra.open(cluster.dir), FIRST)


def test_an_extended_study_states_the_places_of_its_own_count(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"error": 5, "runs": {"count": 10}} | ONE_RANK).up()
    cluster.quorra("extend", 40)
    play_ids(cluster, range(40))
    stated = quorra.open(cluster.dir).stated_error
    assert re.search(r"Among 40 sorted values.* at most \d, \d, 2, \d, \d places", stated)


def test_parts_and_copies_are_remembered_apart_and_expire_unless_loaded(cluster: Cluster) -> None:
    cluster.run()
    parts, loaded = [], []
    for reader in open_readers(cluster, is_up=False) + open_readers(cluster.up(), is_up=True):
        part = reader.maps.depth_max.sel(scenario="none")
        copy = part.copy()
        copy.values[:] = -1
        assert copy.max() == -1 and copy[0, 0] == -1 and part.min() >= 0
        parts += [part, part.T, part[0, 0], part.copy(), reader.maps.depth_min.T]
        loaded.append(part.copy().load())
    write(cluster, FIRST | {"withdrawn": [3]})
    cluster.quorra("reweight", cluster.study_file)
    for part in parts:
        with pytest.raises(quorra.Expired):
            part.values
    for part in loaded:
        np.testing.assert_array_equal(part, VALUES[1::2].max(axis=0))


def test_reweight_outlasts_servers_that_stop_before_its_edit(cluster: Cluster) -> None:
    cluster.up().run()
    faults, keys = FailingCalls(cluster.home), FIRST | {"withdrawn": [3]}
    write(cluster, keys)
    command = cluster.command("reweight", cluster.study_file)
    with faults.during("open,read", HOLD, "quorra_reweight", ".given", most=1):
        editor = subprocess.Popen(command, env=cluster.environment | faults.environment)
        wait_until(faults.struck, "it to compare the file with the last one given")
        cluster.down()
    assert editor.wait(TIMEOUT_S) == 0
    check_files(cluster, keys)
    assert not any(node["running"] for node in cluster.nodes())


def test_an_export_takes_the_place_of_no_folder(cluster: Cluster) -> None:
    cluster.up().run()
    for name in "a.xmf", "a.tif", "a.nc":
        (cluster.home / name).mkdir()
        assert cluster.quorra("export", cluster.home / name, check=False).returncode == 2
        assert all(path.is_dir() for path in cluster.home.glob("a.*"))
