"""A copy that `cp -al` has made shares its files with the original, so neither writes to those."""

import subprocess
from pathlib import Path

import pytest

from support.cluster import TIMEOUT_S, Cluster, MakeCluster
from support.studies import play, synthetic_study
from support.viewer import Viewer

STUDY = synthetic_study(100, changes={"fields": {"depth": {"keep_values": True}}})


def contents(folder: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def changed_since(before: dict[Path, bytes]) -> list[Path]:
    return [file for file, data in before.items() if file.read_bytes() != data]


def runs_in_the_maps(cluster: Cluster) -> list[int]:
    """The maps of kept values are made from every one of those."""
    header, _ = Viewer(cluster, patience=TIMEOUT_S).maps()
    return sorted(header["manifest"])


@pytest.mark.parametrize("goes_on", ["original", "copy"])
def test_the_one_that_goes_on_changes_no_file_of_the_other(
    make_cluster: MakeCluster, goes_on: str
) -> None:
    original, copy = make_cluster(STUDY), make_cluster(STUDY)
    play(original.up(), range(40))
    original.down()
    assert list(original.dir.glob("nodes/*/*.archive"))
    subprocess.run(["cp", "-al", original.dir, copy.dir], check=True)
    busy, idle = (original, copy) if goes_on == "original" else (copy, original)
    before = contents(idle.dir)

    if busy is copy:
        copy.quorra("restore")
    play(busy.up(), range(40, 80))
    assert runs_in_the_maps(busy) == list(range(80))
    busy.down()
    assert changed_since(before) == []


def test_running_ranks_leave_the_files_that_are_linked_elsewhere(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    study, links = make_cluster(STUDY), tmp_path / "links"
    play(study.up(), range(40))
    links.mkdir()
    subprocess.run(["cp", "-al", *study.dir.glob("nodes/rank-*"), study.dir / "witness", links])
    play(study, range(40, 80))
    study.down()

    def shared(pattern: str) -> list[Path]:
        files = list(study.dir.glob(pattern))
        assert files
        return [file for file in files if file.stat().st_nlink > 1]

    assert shared("nodes/rank-*/marks") == shared("witness/coordinator-*") == []
    archives = "nodes/rank-*/*.archive"
    assert len(shared(archives)) < len(list(study.dir.glob(archives)))
    assert runs_in_the_maps(study.up()) == list(range(80))
