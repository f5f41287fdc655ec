"""The dam-break example, made to write its own output too, so that the maps can be checked."""

import functools
import os
import re
import subprocess
import tomllib
from pathlib import Path
from typing import Any, Mapping

import numpy as np

from support.cluster import ROOT, Cluster, merged
from support.reference import Array
from support.solvers import MPI_ENVIRONMENT

EXAMPLE = ROOT / "examples" / "openfoam"
SOURCES = {"water": "alpha.water", "speed": "U", "pressure": "p"}
SOURCES |= {"wall_pressure": "p", "wall_shear": "wallShearStress"}
ENVIRONMENT = os.environ | {"WM_PROJECT_DIR": "/usr/share/openfoam"}


def dam_break(home: Path, changes: Mapping[str, Any]) -> Cluster:
    subprocess.run([EXAMPLE / "prepare", home], check=True)
    study = tomllib.loads((home / "study.toml").read_text())
    study["runs"]["environment"] |= MPI_ENVIRONMENT
    return Cluster(home, merged(study, changes))


def edit_controls(case: Path, pattern: str, replacement: str) -> None:
    controls = case / "system" / "controlDict"
    text, count = re.subn(pattern, replacement, controls.read_text(), count=1, flags=re.DOTALL)
    assert count == 1
    controls.write_text(text)


def keep_own_output(case: Path) -> None:
    own = "writeControl adjustableRunTime; writeInterval 0.05; writeFormat binary;"
    edit_controls(case, r"writeControl +timeStep;.*?;", own)


def time_directories(case: Path) -> list[Path]:
    return sorted(
        (path for path in case.glob("[0-9]*") if path.name != "0"), key=lambda p: float(p.name)
    )


def last_case(cluster: Cluster, run: int) -> Path:
    attempts = (cluster.dir / "runs" / str(run)).iterdir()
    return max(attempts, key=lambda path: int(path.name)) / "case"


@functools.cache
def _whole_output(case: Path) -> list[Path]:
    if (case / "processor0").exists():
        subprocess.check_output(["reconstructPar", "-case", case], env=ENVIRONMENT)
    return time_directories(case)


def own_output(cluster: Cluster, run: int, field: str, step: int) -> Array:
    """What the solver wrote to disk for one of the study's fields."""
    case = last_case(cluster, run)
    if field == "peak_wall_pressure":
        steps = range(cluster.study["steps"])
        return np.max([own_output(cluster, run, "wall_pressure", each) for each in steps], axis=0)
    data = (_whole_output(case)[step] / SOURCES[field]).read_bytes()
    part = rb"boundaryField\s*{\s*walls\s*{[^}]*?value" if "wall" in field else rb"internalField"
    header = re.search(part + rb"\s+nonuniform\s+List<(\w+)>\s*(\d+)\s*\(", data)
    assert header
    vectors = header[1] == b"vector"
    values = np.frombuffer(data, "<f8", int(header[2]) * (3 if vectors else 1), header.end())
    return np.sqrt(values[0::3] ** 2 + values[1::3] ** 2 + values[2::3] ** 2) if vectors else values
