import contextlib
import itertools
from pathlib import Path
from typing import Any, Iterator, Mapping

import pytest

from support.cluster import Cluster, MakeCluster
from support.users import can_become_ordinary, ordinary_user


@pytest.fixture
def tmp_path(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    """A test that is marked `ordinary` runs as an ordinary user, in a folder of that user's lab."""
    marks = {mark.name for mark in request.node.iter_markers()}
    if "ordinary" in marks and "as_root" not in marks and can_become_ordinary():
        with ordinary_user() as lab:
            yield lab
    else:
        yield tmp_path


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[MakeCluster]:
    """Makes studies from changes to SMALL_STUDY, and stops them after the test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def make(changes: Mapping[str, Any] = {}) -> Cluster:
            cluster = cleanup.enter_context(Cluster(tmp_path / str(next(numbers)), changes))
            cleanup.callback(lambda: print(cluster.log_tails()))  # shown if the test fails
            return cluster

        yield make
