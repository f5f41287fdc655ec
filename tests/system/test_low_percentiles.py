"""Percentiles that look like fractions need the user's word, once."""

import subprocess

import pytest

from support.cluster import QUORRA, MakeCluster

STUDY = {"cells": 2, "steps": 1, "fields": {"depth": {}}}


@pytest.mark.parametrize(
    "percentiles, code",
    [([0.05, 0.5, 0.95], 2), ([0.01, 0.1], 2), ([0.5, 0.9, 1], 2), ([0.1, 1], 0), ([0.5, 50], 0)],
)
def test_fractions_are_refused(make_cluster: MakeCluster, percentiles: list, code: int) -> None:
    file = make_cluster(STUDY | {"percentiles": percentiles}).study_file
    done = subprocess.run([QUORRA, "plan", file], capture_output=True, text=True)
    assert done.returncode == code and ("low_percentiles = true" in done.stderr) == bool(code)


def test_a_study_that_has_begun_is_not_asked_again(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY | {"percentiles": [0.1, 0.5]})
    plain = cluster.study_file.read_text()
    assert "low_percentiles" in cluster.quorra("up", cluster.study_file, check=False).stderr
    for text in f"low_percentiles = true\n{plain}", plain:
        cluster.study_file.write_text(text)
        cluster.quorra("up", cluster.study_file)
        cluster.quorra("down")
