"""Solvers that a test starts by itself."""

import contextlib
import subprocess
import sys
from typing import Any

from support.cluster import Cluster
from support.solvers import MPI_ENVIRONMENT


def environment_of(cluster: Cluster, run: int) -> dict[str, str]:
    own = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run), "OPENBLAS_NUM_THREADS": "1"}
    return cluster.environment | MPI_ENVIRONMENT | own | {"QUORRA_PYTHON": sys.executable}


def ending_of(cluster: Cluster, run: int, command: list[Any], seconds: float) -> int | None:
    """The exit code, or None if it is still running after so long."""
    settings = environment_of(cluster, run)
    with subprocess.Popen(command, env=settings, stdin=subprocess.DEVNULL) as process:
        try:
            return process.wait(seconds)
        except subprocess.TimeoutExpired:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
            return None
