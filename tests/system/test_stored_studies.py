"""A study that any earlier format stored opens whole, and goes on to its end."""

import fcntl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import numpy as np
import pytest
import xarray

import quorra
from stored.studies import (
    CASES,
    CELLS,
    HOSTS,
    RUNS,
    STEPS,
    STORED_RUNS,
    hosts_of,
    put_in_place,
    values,
)
from support.studies import manifest_of
from support.cluster import ROOT, Cluster
from support.given_values import send_runs
from support.reference import estimator_of, exact_quantiles, reference_maps
from support.viewer import Viewer

ARCHIVES = sorted((ROOT / "tests/stored").glob("format-*/*.tar.xz"))
SLOTTED_FORMATS = "format-7", "format-8"


@pytest.fixture(params=ARCHIVES, ids=lambda path: f"{path.parent.name}/{path.name[:-7]}")
def hosts(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[list[Cluster]]:
    """The study, killed here or moved here as the guide says, and not yet started."""
    name = request.param.name.removesuffix(".tar.xz")
    subprocess.run(["tar", "--no-same-owner", "-xf", request.param, "-C", tmp_path], check=True)
    # Two copies of one archive have the same addresses and secret, and would find each other.
    with open(f"/tmp/quorra-stored-{name}.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with hosts_of(CASES[name], tmp_path) as hosts:
            for host in hosts:
                if CASES[name].killed:
                    put_in_place(host)
                else:
                    host.environment["QUORRA_ORIGINAL"] = str(host.dir)
                (host.home / "archive").symlink_to(request.param)
            yield hosts
            print(*(host.log_tails() for host in hosts))


def start(hosts: list[Cluster]) -> None:
    first, *others = hosts
    first.up("--no-wait")
    for host, address in zip(others, HOSTS[1:]):
        host.quorra("boot", "--host", address)
    first.wait_until_healthy()


def served(cluster: Cluster) -> xarray.Dataset:
    cluster.quorra("export", cluster.home / "now.nc")
    return xarray.load_dataset(cluster.home / "now.nc").sortby("run_order")


def assert_same_variables(before: xarray.Dataset, after: xarray.Dataset) -> None:
    for name, variable in before.variables.items():
        np.testing.assert_array_equal(after[name].values, variable.values, err_msg=str(name))


def assert_right_percentiles(cluster: Cluster, maps: xarray.Dataset) -> None:
    sent = values()[manifest_of(maps)].reshape(-1, STEPS * CELLS)
    estimate, lower, upper = (
        maps[name].transpose("percentile", "step", "cell").values.reshape(-1, STEPS * CELLS)
        for name in ("depth", "depth_lower", "depth_upper")
    )
    exact = exact_quantiles(sent)
    assert ((lower <= exact) & (exact <= upper)).all()
    steps, cells = np.divmod(np.arange(STEPS * CELLS), CELLS)
    field = cluster.study["fields"]["depth"]
    if field.get("keep_values"):
        np.testing.assert_array_equal((estimate, lower, upper), (exact,) * 3)
        assert not maps["depth_rank_error"].values.any()
        return
    if error := field.get("absolute_error"):
        assert abs(estimate - exact).max() <= error and (upper - lower).max() <= 2 * error
        np.testing.assert_array_equal(estimate == 0, exact == 0)
        return
    stored_as = (cluster.home / "archive").readlink().parent.name
    np.testing.assert_array_equal(
        (estimate, lower, upper),
        reference_maps(
            sent,
            cells,
            steps,
            precision=field.get("precision", "float32"),
            slotted_runs=STORED_RUNS if stored_as in SLOTTED_FORMATS else 0,
            **estimator_of(Viewer(cluster).json("/v1/study")),
        ),
    )


def test_a_stored_study_opens_whole_and_goes_on_to_its_end(
    hosts: list[Cluster], tmp_path: Path
) -> None:
    first = hosts[0]
    stored = xarray.load_dataset(tmp_path / "served.nc")
    if "run_order" in stored.variables:  # before format 12, a file's runs were in that order
        stored = stored.sortby("run_order")
    assert sorted(stored["run"].values) == list(range(STORED_RUNS))

    start(hosts)
    opened = served(first)
    if "depth_values" in stored:  # whose percentiles were estimates, and are now exact
        assert_right_percentiles(first, opened)
        stored = stored.drop_vars(["depth", "depth_lower", "depth_upper", "depth_rank_error"])
    assert_same_variables(stored, opened)

    send_runs(first, values(), range(STORED_RUNS, RUNS))
    maps = served(first)
    manifest = maps["run"].values
    assert list(manifest[:STORED_RUNS]) == list(stored["run"].values)
    assert sorted(manifest) == list(range(RUNS))
    assert_right_percentiles(first, maps)
    sent, field = values()[manifest].reshape(RUNS, -1), first.study["fields"]["depth"]
    if field.get("moments"):
        mean = maps["depth_mean"].transpose("step", "cell").values.ravel()
        np.testing.assert_allclose(mean, sent.mean(axis=0, dtype=float), rtol=1e-3, atol=1e-2)
    if field.get("keep_values"):
        kept = maps["depth_values"].transpose("run", "step", "cell").values
        np.testing.assert_array_equal(kept, values()[manifest])
    replicas = first.study["server"].get("replicas", 2)
    ranks = first.wait_for(lambda status: status["replicas"] == replicas, "the file's replicas")
    shards = sum(node.get("primaries", 0) for node in ranks["nodes"])
    first.wait_for(
        lambda status: sum(n.get("backups", 0) for n in status["nodes"]) == (replicas - 1) * shards,
        "as many copies as the file asks for",
    )
    if "design" in first.study:
        assert list(maps["parameter_inflow"].values) == list(100 + manifest)

    for host in hosts:  # and what this release has stored on top of it opens too
        host.kill_everything()
    start(hosts)
    assert_same_variables(maps, served(first))


@pytest.mark.parametrize(
    "hosts",
    [path for path in ARCHIVES if "stated-killed" in path.name],
    indirect=True,
    ids=lambda path: path.parent.name,
)
def test_a_conversion_survives_kills_and_a_rank_that_is_away_throughout(
    hosts: list[Cluster],
) -> None:
    """Every moment of a kill is tried in tests/sim/scenarios/upgrade_test.cpp."""
    cluster = hosts[0]
    start(hosts)
    with ThreadPoolExecutor() as pool, cluster.held_down("rank-2"):
        for run, delay in enumerate((0.05, 1.0), STORED_RUNS):
            sending = pool.submit(send_runs, cluster, values(), [run])
            time.sleep(delay)
            for name in ("rank-0", "rank-1", cluster.leader()["name"]):
                cluster.kill(name)
            sending.result()
        send_runs(cluster, values(), range(STORED_RUNS + 2, STORED_RUNS + 30))

    for name in ("rank-0", "rank-1"):  # so that the other's copies are the ones that answer
        cluster.wait_until_healthy()
        with cluster.held_down(name):
            maps = served(cluster)
            assert sorted(maps["run"].values) == list(range(STORED_RUNS + 30))
            assert_right_percentiles(cluster, maps)


def only(pattern: str) -> pytest.MarkDecorator:
    chosen = {path.parent.name: path for path in ARCHIVES if path.match(pattern)}
    return pytest.mark.parametrize("hosts", chosen.values(), ids=chosen, indirect=True)


@only("format-*[7890]/bracketed-stopped.*")  # the maps of format 12 are this release's
def test_the_maps_of_an_earlier_release_are_out_of_date(
    hosts: list[Cluster], tmp_path: Path
) -> None:
    (study,) = hosts
    maps = (tmp_path / "served.nc").rename(study.dir / "maps.nc")
    assert "holds epoch" in study.quorra("export", "--if-stale").stdout
    assert_right_percentiles(study, xarray.load_dataset(maps))
    assert study.quorra("export", "--if-stale").stdout == ""


@only("format-10/bracketed-stopped.*")
@pytest.mark.parametrize("fate", ["rm -r nodes", "find nodes -type f -delete"])
def test_they_are_still_given_if_they_cannot_be_written_again(
    hosts: list[Cluster], tmp_path: Path, fate: str
) -> None:
    (study,) = hosts
    study.up().down()
    (tmp_path / "served.nc").rename(study.dir / "maps.nc")
    finished = "mkdir -p launcher && touch launcher/final-maps"
    subprocess.run(f"{finished} && {fate}", shell=True, cwd=study.dir, check=True)
    with pytest.warns(UserWarning, match="Another release of Quorra wrote it"):
        maps = quorra.open(study.dir)
    np.testing.assert_array_equal(maps.depth_max, values()[:STORED_RUNS].max(axis=0))
