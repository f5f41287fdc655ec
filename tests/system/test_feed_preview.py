"""`quorra feed --preview` shows what would be sent, and refuses what the feed would."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest

from support.cluster import QUORRA, MakeCluster
from support.given_values import counted_runs
from system.test_feed_mistakes import KEPT, TRUE, feed, folder_of, write_mesh

STUDY = """
name = "preview"
cells = 20
steps = 3
[mesh]
shape = [5, 4]
[time]
step = 1
units = "min"
[fields.depth]
units = "m"
[runs]
count = 2
"""


def write(path: Path, values: Any, time: float, shift: float = 0) -> None:
    with netCDF4.Dataset(path, "w") as file:
        axes: Any = {"time": [time], "y": 3.5 - np.arange(4), "x": np.arange(5) + 0.5 + shift}
        for name, places in axes.items():
            file.createDimension(name, len(places))
            file.createVariable(name, "f8", name)[:] = places
        file.createVariable("depth", "f8", tuple(axes))[:] = values.reshape(1, 4, 5)[:, ::-1]
        file["time"].units, file["depth"].units = "seconds", "m"


def preview(folder: Path, *arguments: str, study: str = STUDY, **variables: str) -> Any:
    (folder / "study.toml").write_text(study)
    (scratch := folder / "tmp").mkdir(exist_ok=True)
    done = subprocess.run(
        [QUORRA, "feed", "--preview", "--study", "study.toml", *arguments],
        cwd=folder,
        env=os.environ | {"TMPDIR": str(scratch), "QUORRA_PYTHON": sys.executable} | variables,
        capture_output=True,
        text=True,
    )
    assert not list(scratch.iterdir())
    return done


def test_a_preview_shows_each_step_before_the_study_has_begun(tmp_path: Path) -> None:
    for step, number in enumerate([8, 9, 10, 11]):
        write(tmp_path / f"out-{number}.nc", TRUE[step - 1], 60 * step)
    done = preview(tmp_path, "--field=depth=out-*.nc@1:", "--delete")
    assert done.returncode == 0, done.stderr
    rows = [line.split() for line in done.stdout.splitlines() if line.startswith("  out-")]
    assert [" ".join(row[:1] + row[3:]) for row in rows] == [
        "out-8.nc 0 seconds -",
        "out-9.nc 60 seconds 0 0 min 1 20 0",
        "out-10.nc 120 seconds 1 1 min 101 120 0",
        "out-11.nc 180 seconds 2 2 min 201 220 0",
    ]
    for words in "in m.", "x from 0.5 to 4.5, y from 0.5 to 3.5", "they are: not checked":
        assert words in done.stdout
    assert len(list(tmp_path.glob("out-*.nc"))) == 4


def test_a_preview_checks_against_a_mesh_in_a_file_and_ends_with_its_refusal(
    tmp_path: Path,
) -> None:
    study = STUDY.replace("shape = [5, 4]", 'file = "mesh.vtu"')
    for step in range(3):
        write_mesh(tmp_path / f"out-{step}.vtu", TRUE[step])
    for stride, options, code in (1, "", 0), (-1, "", 2), (-1, "--any-mesh", 0):
        write_mesh(tmp_path / "mesh.vtu", TRUE[0], slice(None, None, stride))
        done = preview(tmp_path, "--field=depth=out-*.vtu:H", *options.split(), study=study)
        assert done.returncode == code, done.stderr
        assert ("its mesh is not the study's" in done.stdout) == bool(code)


def test_a_preview_runs_the_solver_and_passes_its_failure_on(tmp_path: Path) -> None:
    for step in range(3):
        write(tmp_path / f"made-{step}", TRUE[step], 60 * step)
    for code in 0, 7:
        solver = f"for i in 0 1 2; do cp made-$i {code}-$i.nc; done; exit {code}"
        done = preview(tmp_path, f"--field=depth={code}-*.nc", "--delete", "--", "sh", "-c", solver)
        assert done.returncode == code, done.stderr
        assert len(list(tmp_path.glob(f"{code}-*.nc"))) == 3


def test_a_preview_of_a_run_asks_whose_the_files_are(tmp_path: Path) -> None:
    for step in range(3):
        write(tmp_path / f"run1-{step}.nc", TRUE[step], 60 * step)
    assert "--own-files" in preview(tmp_path, "--field=depth=run1-*.nc", QUORRA_RUN="1").stderr
    assert preview(tmp_path, "--field=depth=run{run}-*.nc", QUORRA_RUN="1").returncode == 0


@pytest.mark.parametrize("dry", [{}, {"missing": 0, "fill_value": 1e300}])
def test_a_preview_refuses_just_what_the_feed_does(make_cluster: MakeCluster, dry: Any) -> None:
    study = {"time": {"step": 1, "units": "min"}, "fields": {"depth": dry}, "runs": {"count": 9}}
    cluster = make_cluster(KEPT | study).up()
    faults: list[dict[str, Any]] = [{}, {"value": np.nan}, {"value": 1e300}, {"value": np.inf}]
    faults += [{"shift": 50}, {"interval": 3600}, {"steps": 2}]
    for run, fault in enumerate(faults):
        for step in range(fault.get("steps", 3)):
            values = np.where(np.arange(20) == 7, fault.get("value", 1), TRUE[step])
            file = folder_of(cluster, run) / f"out-{step}.nc"
            write(file, values, step * fault.get("interval", 60), fault.get("shift", 0))

    def codes(*options: str) -> list[int]:
        runs = range(len(faults))
        return [feed(cluster, run, "--field=depth=out-*.nc", *options).returncode for run in runs]

    expected = [0, *[0 if dry else 2] * 2, 2, 2, 2, 2]
    cluster.quorra("down")
    assert codes("--preview") == expected
    assert counted_runs(cluster.up()) == []
    assert codes() == expected
