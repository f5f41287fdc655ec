"""Making an export, and seeing it as QGIS does."""

import json
import subprocess
import sys
from typing import Any

from support import qgis_mesh
from support.cluster import TIMEOUT_S, Cluster


def export(cluster: Cluster, name: str, *options: str) -> str:
    cluster.quorra("export", cluster.home / name, *options)
    return str(cluster.home / name)


def in_qgis(file: str) -> Any:
    command = [sys.executable, qgis_mesh.__file__, file]
    return json.loads(subprocess.check_output(command, timeout=TIMEOUT_S).splitlines()[-1])
