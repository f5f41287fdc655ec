"""The synthetic ensembles are what the other tests take them to be."""

import hashlib

import numpy as np
import pytest

from support.synthetic import FAMILIES, Ensemble

PERCENTILES = [1, 5, 50, 95, 99]


@pytest.mark.parametrize("family", FAMILIES)
def test_values_follow_the_closed_form_quantiles(family: str) -> None:
    ensemble = Ensemble(family, cells=20_000, steps=30, seed=3)
    cells = np.arange(0, 20_000, 67)
    steps = cells % 3 * 7
    values = ensemble.values(range(20_000), cells, steps)

    for p, quantile in zip(
        np.divide(PERCENTILES, 100), ensemble.quantiles(PERCENTILES, cells, steps)
    ):
        tolerance = 5 * np.sqrt(p * (1 - p) / len(values))
        assert np.all((values < quantile).mean(axis=0) <= p + tolerance)
        assert np.all((values <= quantile).mean(axis=0) >= p - tolerance)


@pytest.mark.parametrize("family", FAMILIES)
def test_a_value_does_not_depend_on_the_cells_generated_with_it(family: str) -> None:
    ensemble = Ensemble(family, cells=800, steps=10)
    together = ensemble.values([5], np.arange(800), 4)[0]
    assert [ensemble.values([5], cell, 4)[0] for cell in range(800)] == list(together)


def test_a_run_is_dry_outside_its_footprint() -> None:
    ensemble = Ensemble("valley", cells=20_000, steps=1, footprint=100)
    for run, fewest, most in ((0, 40, 150), (50, 10_000, 10_000)):
        rows, columns = ensemble.reach(run)
        reached = np.zeros(ensemble.shape, bool)
        reached[np.ix_(rows, columns)] = True
        assert fewest <= reached.sum() <= most
        np.testing.assert_array_equal(ensemble.whole_step(run, 0) != 0, reached.ravel())


def test_every_processor_generates_the_same_bits() -> None:
    digest = hashlib.sha256()
    for family in FAMILIES:
        digest.update(Ensemble(family, 5000, 10, seed=1).values(range(8), np.arange(5000), 4).data)
    assert digest.hexdigest()[:16] == "f4bf7bd24b0cc4c4"
