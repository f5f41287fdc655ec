"""Small studies with kept values, whose runs the test sends itself."""

import contextlib
import shutil

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, merged

KEPT = {"depth": {"keep_values": True}}
GRID = {"shape": [40, 25]}


@pytest.fixture
def make_cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)

        def make(changes, name="first", files={}):
            (tmp_path / name).mkdir()
            for file, text in files.items():
                (tmp_path / name / file).write_text(text)
            study = merged({"steps": 1, "server": {"threads": 1}}, changes)
            return stack.enter_context(Cluster(tmp_path / name, study))

        yield make


def values_of(cluster, run, step=0):
    return 1 + np.random.default_rng([run, step]).random(cluster.study["cells"], np.float32)


def play(cluster, runs):
    study = cluster.study
    for run in runs:
        with quorra.attach(np.arange(study["cells"]), dir=cluster.dir, run=run) as writer:
            for name, field in study["fields"].items():
                for step in range(field.get("steps", study["steps"])):
                    writer.send(name, step, values_of(cluster, run, step))
