"""`quorra import` and `quorra.Study` check their directory before they read or write in it."""

import os
from pathlib import Path

import numpy as np
import pytest

import quorra
from system.test_import import flood, imported, in_a_folder, save  # noqa: F401


def begin(way: str, is_refused: bool = False) -> None:
    if way == "import":
        save("runs/a.nc", flood(0))
        imported("runs", code=2 * is_refused)
        return
    try:
        with quorra.Study("study", cells=2, fields={"depth": {}}) as study:
            study.map(lambda x: np.ones(2), [[1.0]])
    except quorra.BadInput:
        assert is_refused
    else:
        assert not is_refused


@pytest.mark.parametrize("way", ["python", "import"])
@pytest.mark.parametrize("open_to_all", ["study", "study/{}"])
def test_nothing_is_written_where_others_can_plant_a_link(way: str, open_to_all: str) -> None:
    Path("notes").write_text("mine")
    Path("study", way).mkdir(parents=True)
    Path("study", way, "samples.new").symlink_to(Path("notes").absolute())
    os.chmod("study", 0o755)
    os.chmod(open_to_all.format(way), 0o777)
    begin(way, is_refused=True)
    assert Path("notes").read_text() == "mine" and os.listdir(f"study/{way}") == ["samples.new"]


@pytest.mark.parametrize("way", ["python", "import"])
@pytest.mark.parametrize("is_empty", [True, False])
def test_the_runs_inputs_are_private(way: str, is_empty: bool) -> None:
    os.mkdir("study")
    os.chmod("study", 0o755)
    if not is_empty:
        Path("study/notes").touch()
    begin(way)
    assert not Path("study", way).stat().st_mode & 0o077
    assert bool(Path("study").stat().st_mode & 0o077) != is_empty
