"""Studies of the synthetic solver, and the check that their maps are exactly right."""

import json
import subprocess
from pathlib import Path
from typing import Any, Iterable, Mapping

import numpy as np
import xarray

from support.cluster import BUILD, QUORRA, TIMEOUT_S, Cluster, merged
from support.reference import exact_quantiles, reference_maps
from support.synthetic import Ensemble

HOST = BUILD / "bin" / "quorra-synthetic-host"
ENSEMBLE = Ensemble("lognormal", cells=1000, steps=4, seed=5)


def solver(*options: str, ensemble: Ensemble = ENSEMBLE) -> list[str]:
    """One attempt at $QUORRA_RUN, on three ranks. An attempt that fails first sends poison."""
    return [str(HOST), *ensemble.arguments(), "--ranks=3", "--partition=scattered", *options]


def synthetic_study(runs: int, *options: str, changes: Mapping[str, Any] = {}) -> dict[str, Any]:
    """Changes to SMALL_STUDY, for `make_cluster`."""
    return merged({"runs": {"count": runs, "command": solver(*options)}}, changes)


def plan_of(cluster: Cluster) -> dict[str, Any]:
    """Also of a study that does not fit this machine."""
    done = subprocess.run([QUORRA, "plan", cluster.study_file, "--json"], capture_output=True)
    assert done.stdout, done.stderr
    return json.loads(done.stdout)


def play(cluster: Cluster, runs: Iterable[int], ensemble: Ensemble = ENSEMBLE) -> None:
    """Returns once each run has been acknowledged, in an epoch of its own."""
    for run in runs:
        where = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
        command = solver(ensemble=ensemble)
        subprocess.run(command, env=cluster.environment | where, check=True, timeout=TIMEOUT_S)


def manifest_of(maps: xarray.Dataset) -> list[int]:
    """Its runs, in the order in which they were counted."""
    return maps["run"].values[np.argsort(maps["run_order"].values)].tolist()


def check_maps(maps: xarray.Dataset, cluster: Cluster, planned_runs: int = 0) -> list[int]:
    """Compares every bit with the scalar estimator fed the manifest in order. Returns that."""
    manifest = manifest_of(maps)
    assert len(set(manifest)) == len(manifest)
    if not manifest:
        return manifest
    steps, cells = (index.ravel() for index in np.indices((ENSEMBLE.steps, ENSEMBLE.cells)))
    for index, (name, field) in enumerate(sorted(cluster.study["fields"].items())):
        values = ENSEMBLE.values(manifest, cells, steps, index)
        expected = reference_maps(
            values,
            cells,
            steps,
            precision=field.get("precision", "float32"),
            planned_runs=planned_runs or cluster.study["runs"]["count"],
        )
        served = [maps[name + suffix].values for suffix in ("", "_lower", "_upper")]
        for actual, wanted in zip(served, expected):
            assert actual.dtype == wanted.dtype
            np.testing.assert_array_equal(
                actual.reshape(wanted.shape).view("u1"), wanted.view("u1")
            )
        exact = exact_quantiles(values).reshape(served[0].shape)
        assert np.all((served[1] <= exact) & (exact <= served[2]))
    return manifest


def check_file(cluster: Cluster, planned_runs: int = 0) -> list[int]:
    """check_maps, for the maps.nc that `quorra run` wrote."""
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        return check_maps(maps, cluster, planned_runs)


def check_live(cluster: Cluster, planned_runs: int = 0) -> list[int]:
    """check_maps, for what the cluster serves now."""
    import quorra

    return check_maps(quorra.open(cluster.dir), cluster, planned_runs)


def attempts_started(directory: Path) -> set[tuple[int, int]]:
    """Each (run, attempt) that the launcher has made a work directory for."""
    return {(int(path.parent.name), int(path.name)) for path in directory.glob("runs/*/*")}
