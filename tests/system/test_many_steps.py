"""Small slabs are folded and stored in bundles, which no answer may show."""

import dataclasses

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster
from support.reference import estimator_of, exact_moments, exact_quantiles, reference_maps
from support.studies import ENSEMBLE, play
from support.viewer import Viewer

RUNS = 40
RIVER = dataclasses.replace(ENSEMBLE, cells=37, steps=300)
FIELDS: dict[str, dict[str, bool]] = {
    "a": {},
    "b": {"keep_values": True},
    "c": {"moments": True},
    "d": {},
}


def check_answers(cluster: Cluster) -> None:
    api = Viewer(cluster)
    study = estimator_of(api.json("/v1/study"))
    accuracy = api.json("/v1/accuracy")["fields"]
    steps, cells = np.indices((RIVER.steps, RIVER.cells))
    for index, name in enumerate(FIELDS):
        header, maps = api.maps(name, planes="estimate")
        values = RIVER.values(header["manifest"], cells.ravel(), steps.ravel(), index)
        expected = reference_maps(values, cells.ravel(), steps.ravel(), **study)[0]
        if "keep_values" in FIELDS[name]:
            expected = exact_quantiles(values).astype("f4")
        expected = expected.reshape(-1, *steps.shape)
        np.testing.assert_array_equal(maps[:, 0], expected)

        some = api.maps(name, planes="estimate", steps="257,1,2,129", cells="3:37:11")[1]
        np.testing.assert_array_equal(some[:, 0], expected[:, [257, 1, 2, 129], 3::11])

        values = values.reshape(RUNS, *steps.shape)
        gauge = api.json(f"/v1/gauges/{name}")["gauges"][0]["quantiles"]
        np.testing.assert_allclose(gauge, exact_quantiles(values[..., 36]), rtol=2e-7)
        assert accuracy[name]["series"] == steps.size
        if "keep_values" in FIELDS[name]:
            kept = quorra.open(cluster.dir)[f"{name}_values"]
            np.testing.assert_allclose(kept, values, rtol=2e-7)
        if "moments" in FIELDS[name]:
            lower, upper = api.maps(name, statistics="mean", planes="lower,upper")[1][0]
            mean = exact_moments(values)[0]
            assert np.all((lower <= mean) & (mean <= upper))


@pytest.mark.parametrize("estimator", [{}, {"estimator": "compact"}, {"error": 5}], ids=str)
def test_every_step_of_every_field_has_its_own_answers_also_after_a_restart(
    make_cluster: MakeCluster, estimator: dict[str, object]
) -> None:
    shape = {"cells": RIVER.cells, "steps": RIVER.steps, "gauges": [36], "runs": {"count": RUNS}}
    cluster = make_cluster({**shape, **estimator, "fields": FIELDS}).up()
    play(cluster, range(RUNS), RIVER)
    check_answers(cluster)
    cluster.down()
    check_answers(cluster.up())
