import contextlib
import itertools
from pathlib import Path
from typing import Any, Iterator, Mapping

import pytest

from support.cluster import Cluster, MakeCluster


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
