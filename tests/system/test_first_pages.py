"""The README's example, the tutorial's, and the reference of the commands."""

import doctest
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import BUILD, QUORRA, ROOT, Cluster, MakeCluster


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def shell(cluster: Cluster, script: str) -> None:
    command = ["bash", "-e", "-c", script]
    subprocess.run(command, cwd=cluster.home, env=cluster.environment, check=True)


def test_the_reference_of_commands_is_the_programs_help() -> None:
    tool = sys.executable, ROOT / "tools/site/commands.py", QUORRA
    page = (ROOT / "docs/reference/commands.md").read_text()
    assert page == subprocess.check_output(tool, text=True), "run tools/site/commands.py again"


def test_the_readmes_example_gives_maps_within_its_error(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = make_cluster()
    cluster.dir = cluster.home / "river"
    (solver, reader), [study] = blocks("README.md", "python"), blocks("README.md", "toml")
    (cluster.home / "solver.py").write_text(solver)
    cluster.study_file.write_text(study.replace("count = 100", "count = 10"))
    (cluster.home / "build").symlink_to(BUILD.absolute())
    del cluster.environment["PYTHONPATH"]
    shell(cluster, blocks("README.md", "sh")[1])

    monkeypatch.chdir(cluster.home)
    names: dict[str, Any] = {}
    exec(reader, names)
    with names["maps"] as maps:
        assert maps.run.size == 10
        level = (maps.parameter_inflow.values.max() / 200) ** 0.6  # the p95 of ten, at step 9
        exact = np.maximum(level - np.linspace(0, 4, 1000), 0)
        assert np.abs(maps.depth.sel(percentile=95, step=9) - exact).max() <= 0.01


def test_the_tutorial_draws_and_reads_its_maps(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """test_whole_study.py has the tutorial's last two sections."""
    page, cluster = "docs/start/tutorial.md", make_cluster()
    cluster.dir = cluster.home / "chute"
    shutil.copytree(ROOT / "examples/tutorial", cluster.home, dirs_exist_ok=True)
    study = cluster.study_file.read_text()
    for block in blocks(page, "toml"):
        assert set(block.splitlines()) <= set(study.replace("/usr/bin/", "").splitlines())
    cluster.study_file.write_text(study.replace("count = 200", "count = 4"))
    paths = QUORRA.parent, Path(sys.executable).parent, os.environ["PATH"]
    cluster.environment["PATH"] = ":".join(map(str, paths))
    _, plot, run, _ = blocks(page, "sh")
    shell(cluster, run + plot)
    assert len(list(cluster.home.glob("chute-*.png"))) >= 2

    monkeypatch.chdir(cluster.home)
    names: dict[str, Any] = {}
    for example in doctest.DocTestParser().get_examples("".join(blocks(page, "python"))):
        exec(example.source, names)
    at, gauge = names["at"], quorra.open("chute").depth_at_gauges.sel(step=19).squeeze()
    assert gauge.max() > 0 and (at.depth_lower <= gauge).all() and (gauge <= at.depth_upper).all()
