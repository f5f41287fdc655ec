"""An export that fails says why, and leaves the earlier one whole."""

import errno
import os
import subprocess
from pathlib import Path
from typing import Any

from support.cluster import QUORRA, Cluster, MakeCluster
from support.mounts import Mount
from support.preload import FailingCalls
from support.studies import play, solver
from support.synthetic import Ensemble


def test_a_spent_quota_is_named_and_changes_no_file(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster({"mesh": {"shape": [50, 20]}}).up()
    folder, faults = tmp_path / "exports", FailingCalls(tmp_path)
    folder.mkdir()
    exports: dict[str, list[str | Path]] = {  # by a file that each writes
        "a.nc": [folder / "a.nc"],
        "b.nc": [folder / "b.nc", "--gis"],
        "c.tif": [folder / "c.tif"],
        "d.h5": [folder / "d.xmf"],
        "d.xmf": [folder / "d.xmf"],
    }

    def files() -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in folder.iterdir()}

    for arguments in exports.values():
        cluster.quorra("export", *arguments)
    before = files()
    assert before.keys() == exports.keys()
    play(cluster, [0])
    cluster.environment |= faults.environment
    outcomes = {}
    for name, arguments in exports.items():
        with faults.during("write", errno.EDQUOT, "export", name):
            complaint = cluster.quorra("export", *arguments, check=False).stderr
        outcomes[name] = os.strerror(errno.EDQUOT) in complaint, files() == before
    assert outcomes == dict.fromkeys(exports, (True, True))


def test_a_study_whose_maps_do_not_fit_is_warned_of_and_has_its_report(
    mount: Mount, tmp_path: Path
) -> None:
    percentiles = list(range(1, 100))
    command = solver(ensemble=Ensemble("lognormal", cells=50_000, steps=4, seed=5))
    study: dict[str, Any] = {"cells": 50_000, "steps": 4, "percentiles": percentiles}
    study |= {"fields": {"depth": {"absolute_error": 1}}, "runs": {"count": 2, "command": command}}
    with Cluster(mount(tmp_path / "disk", 300e6), study) as cluster:
        words = [str(QUORRA), "plan", str(cluster.study_file)]
        plan = subprocess.run(words, cwd=cluster.home, capture_output=True, text=True).stdout
        assert "it may fit" in plan and "maps.nc will need 3" in plan
        done = cluster.quorra("run", cluster.study_file, check=False)
        assert done.returncode == 1 and "maps.nc will need" in done.stderr, done.stderr
        assert "2 of 2 runs counted" in (cluster.dir / "report.txt").read_text()
