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
    "steps, left",
    [
        (["level=out"], ""),
        (["level=out", "level=out_1"], ""),
        (["level=out bed=terrain"], "out terrain"),
        (["level=results bed=out"], "out results"),
        (["level=out bed=terrain"] * 2, "terrain"),
        (["level=initial", "level=out"], "initial"),
    ],
)
def test_by_hand_only_plain_companions_go_with_an_xdmf_file(steps: list[str], left: str) -> None:
    text, arrays = "", set()
    for step, words in enumerate(steps):
        for array, file in (word.split("=") for word in words.split()):
            arrays.add(array)
            Path(f"{file}.bin").touch()
            item = f'<DataItem Format="Binary" Seek="{step}">{file}.bin</DataItem>'
            text += f'<Grid><Attribute Name="{array}">{item}</Attribute></Grid>'
    Path("out.xmf").write_text(f"<Xdmf><Domain>{text}</Domain></Xdmf>")
    series = Series("out.xmf", delete=True, ids="", since=0, arrays=arrays)
    assert len(list(series.whole_outputs(True))) == 1
    assert ("inputs" in series.delete_spent()) == bool(left)
    assert sorted(os.listdir()) == [f"{one}.bin" for one in left.split()]


def test_by_hand_a_bed_that_is_a_field_of_its_own_stays(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(GRID | {"fields": {"bed": {"steps": 1}, "level": {}}}).up()
    for name, values in ("bed", TRUE[0]), ("level", TRUE):
        with h5py.File(folder_of(cluster, 0) / f"{name}.h5", "w") as file:
            file[name] = values
    done = feed(cluster, 0, "--field=bed=bed.h5", "--field=level=level.h5", "--delete")
    assert done.returncode == 0 and "bed.h5 may be one of the solver's inputs" in done.stderr
    assert os.listdir(folder_of(cluster, 0)) == ["bed.h5"]


@pytest.mark.parametrize(
    "ages, left",
    [([3e7, 0, 0], 1), ([1200, 600, 0], 1), ([3e7, 3e7, 0], 2), ([1, 0, 0], 1), ([0, 0, 0], 1)]
    + [([9e4 + 600, 9e4, 1200, 600, 0], 2)],
)
def test_by_hand_an_initial_state_stays(
    make_cluster: MakeCluster, ages: list[float], left: int
) -> None:
    cluster = make_cluster(GRID | {"steps": len(ages), "fields": {"depth": {}}}).up()
    for step, age in enumerate(ages):
        with h5py.File(path := folder_of(cluster, 0) / f"out-{step}.h5", "w") as file:
            file["depth"] = TRUE[0] + step
        os.utime(path, (1.7e9 - age,) * 2)
    done = feed(cluster, 0, "--field=depth=out-*.h5", "--delete")
    assert done.returncode == 0 and "out-0.h5 may be one of" in done.stderr
    assert sorted(os.listdir(folder_of(cluster, 0))) == [f"out-{step}.h5" for step in range(left)]
