"""`quorra feed --delete` removes only what the run's solver wrote, and has finished."""

import os
from pathlib import Path

import h5py
import pytest

from quorra import BadInput
from quorra.feed import series as series_module
from quorra.feed.series import Series
from quorra.feed.sharing import time_on_disk
from support.cluster import MakeCluster
from system.test_feed_formats import TRUE, in_empty_folder, write_mesh  # noqa: F401
from system.test_feed_mistakes import GRID, feed, folder_of


def sent_series() -> Series:
    series = Series("*.vtu", delete=True, ids="", since=time_on_disk())
    write_mesh("out-1.vtu")
    assert len(list(series.whole_outputs(True))) == 1
    return series


def test_a_writer_that_cannot_be_seen_refuses_the_run(monkeypatch: pytest.MonkeyPatch) -> None:
    series = sent_series()
    monkeypatch.setattr(series_module.Writers, "of", lambda *_, **__: "")
    with open("out-1.vtu", "r+") as elsewhere:
        series.empty_spent([])
        assert not Path("out-1.vtu").exists() and sum(map(os.path.getsize, os.listdir())) == 0
        series.check_unchanged()
        elsewhere.write("the real values")
    with pytest.raises(BadInput, match="wrote to out-1.vtu again"):
        series.check_unchanged()


def test_a_file_is_not_emptied_under_a_reader_or_another_name() -> None:
    series, whole = sent_series(), Path("out-1.vtu").read_bytes()
    with open("out-1.vtu", "rb") as copying:
        series.empty_spent([])
        assert copying.read() == whole
    os.link("out-1.vtu", "archived")
    series.empty_spent([])
    series.stubs.remove()
    assert os.listdir() == ["archived"] and Path("archived").read_bytes() == whole


@pytest.mark.parametrize(
    "outputs, left",
    [([], "out.bin out.xmf terrain.bin"), (["out.xmf", "out.bin"], "terrain.bin")],
)
def test_by_hand_only_the_named_arrays_go_with_an_xdmf_file(outputs: list[str], left: str) -> None:
    text = ""
    for array, file in ("level", "out.bin"), ("bed", "terrain.bin"):
        Path(file).touch()
        text += f'<Attribute Name="{array}"><DataItem Format="Binary">{file}</DataItem></Attribute>'
    Path("out.xmf").write_text(f"<Xdmf><Domain><Grid>{text}</Grid></Domain></Xdmf>")
    series = Series("out.xmf", delete=True, ids="", since=0, arrays={"level", "bed"})
    assert len(list(series.whole_outputs(True))) == 1
    series.spare_inputs({Path(one).resolve() for one in outputs})
    assert "inputs" in series.delete_spent()
    assert sorted(os.listdir()) == left.split()


def test_by_hand_only_the_files_that_the_user_names_are_deleted(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(GRID | {"fields": {"bed": {"steps": 1}, "level": {}}}).up()
    arrays = {"bed": TRUE[0]} | {f"out-{step}": TRUE[step] for step in range(3)}
    cases: list[tuple[list[str], list[str]]] = [([], []), (["out-[2-9].h5", "notes"], ["out-2.h5"])]
    for run, (outputs, gone) in enumerate(cases):
        (folder_of(cluster, run) / "notes").touch()
        for name, values in arrays.items():
            with h5py.File(folder_of(cluster, run) / f"{name}.h5", "w") as file:
                file["a"] = values
        before = set(os.listdir(folder_of(cluster, run)))
        options = [f"--outputs={one}" for one in outputs]
        fields = "--field=bed=bed.h5:a", "--field=level=out-*.h5:a"
        done = feed(cluster, run, *fields, "--delete", *options)
        assert done.returncode == 0 and "out-0.h5 may be one of" in done.stderr
        assert sorted(before - set(os.listdir(folder_of(cluster, run)))) == gone
