"""No option of `quorra feed` gets a wrong file past its checks, or changes a right one's values."""

import dataclasses
import os
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import counted_runs
from system.test_feed_mistakes import feed, folder_of
from system.test_feed_preview import preview

SEED = int(os.environ.get("QUORRA_TEST_SEED", 1))
SECONDS = 600.0 * np.arange(3)
NORTH_FIRST = "0 10 0 20 0 -10"
# Each gives the depth. `gate` is 1 everywhere, and `bed` and `still` are 0.
WAYS = [
    "out/h",
    "|out/h,calm/still|",
    "=('out/h' + 'calm/still') - 'land/bed'",
    "=where('land/gate' > 0, max('out/h', 0.01), 0)",
    "=('out/h' > 0.01) * 'out/h' * 'land/gate'",
    "=sqrt('calm/still'^2 + 'out/h'^2)",
    "=('out/h' + 'out/h') / 2",
]
FIELDS = [
    '[fields.depth]\nunits = "m"',
    '[fields.depth]\nunits = "m"\nkeep = false\n[fields.peak]\nderive = "peak"\nfrom = "depth"',
    '[fields.depth]\nkeep = false\n[fields.peak]\nderive = "peak"\nfrom = "depth"\nunits = "m"',
    '[fields.depth]\nkeep = false\n[fields.above]\nexpression = "depth - 0.1"\nunits = "m"',
]
STUDY = 'name = "a"\ncells = 6\nsteps = 3\ntime.step = 600\nruns.count = 1\n'
MESH = "mesh = {shape = [3, 2], spacing = [10, 10]}\n"


@dataclasses.dataclass
class File:
    label: tuple[str, str, Any] = ("out/h", "units", "m")
    seconds: Any = dataclasses.field(default_factory=lambda: SECONDS)
    place: str = NORTH_FIRST
    start: float = 0

    def write(self, path: Path, depth: Any) -> None:
        with h5py.File(path, "w") as file:
            depth = depth[: len(self.seconds)]
            file["out/h"], file["calm/still"] = depth[:, ::-1], 0 * depth
            file["land/bed"], file["land/gate"] = np.zeros((2, 3)), np.ones((2, 3), "i4")
            file["land/gate"].attrs.update(flag_values=[0, 1], flag_meanings="shut open")
            file["time"] = self.seconds
            file["time"].attrs["units"] = "s"
            file.attrs.update(GeoTransform=NORTH_FIRST, starttime=self.start)
            file["out"].attrs["GeoTransform"] = self.place
            file[self.label[0]].attrs[self.label[1]] = self.label[2]


WRONG = {
    "feet": (File(("out/h", "units", "ft")), "is in ft"),
    "feet above a datum": (File(("out/h", "units", "ft a.s.l.")), "is in ft"),
    "feet by the quantity": (File(("out/h", "Stage", "ft")), "is in ft"),
    "feet in a list": (File(("out/h", "Labels", [b"Depth", b"ft"])), "is in ft"),
    "feet in a title": (File(("out/h", "long_name", "Depth (ft)")), "is in ft"),
    "feet throughout": (File(("/", "Units System", "US Customary")), "is in ft"),
    "unknown units": (File(("out/h", "units", "fathoms")), "is in fathoms"),
    "falling times": (File(seconds=SECONDS[[0, 2, 1]]), "is followed by"),
    "half the times": (File(seconds=SECONDS / 2), "the times"),
    "stopped on a late clock": (File(seconds=SECONDS[:2] + 9000), "begins at|2 of the 3"),
    "stopped after a late start": (File(seconds=SECONDS[:2], start=600), "begins at|2 of the 3"),
    "elsewhere": (File(place="500 10 0 20 0 -10"), "--any-mesh"),
}


@pytest.mark.parametrize("fault", WRONG)
def test_a_wrong_file_is_refused_through_every_option(fault: str, tmp_path: Path) -> None:
    (file, words), random = WRONG[fault], np.random.default_rng([SEED, [*WRONG].index(fault)])
    file.write(tmp_path / "out.h5", random.uniform(1, 9, (3, 2, 3)))
    ways = WAYS[:-1] if fault == "unknown units" else WAYS  # which any factor may convert
    for turn, way in enumerate(np.resize(random.permutation(ways), 2 * len(FIELDS))):
        steps, fields = ["", "@times"][turn % 2], FIELDS[turn // 2]
        done = preview(tmp_path, f"--field=depth=out.h5:{way}{steps}", study=STUDY + MESH + fields)
        is_refused = done.returncode == 2 and any(it in done.stderr for it in words.split("|"))
        assert is_refused, (SEED, way, steps, fields, done.stderr)


def test_a_right_file_gives_the_same_values_through_every_option(make_cluster: MakeCluster) -> None:
    random = np.random.default_rng(SEED)
    depth = random.uniform(1, 9, (3, 2, 3))
    ways = [way + steps for way in WAYS for steps in ("", "@times")]
    study = {"cells": 6, "steps": 3, "time": {"step": 600}, "runs": {"count": len(ways)}}
    fields = {"depth": {"units": "m", "keep_values": True}}
    cluster = make_cluster(study | {"fields": fields}).up()
    labels = [
        ("out/h", "units", one) for one in ("m", "m a.s.l.", "metres above datum", "-", "ft or m")
    ]
    labels += [("out/h", "Stage", "m"), ("out/h", "name", "h"), ("/", "Units System", "SI Units")]
    for run, way in enumerate(random.permutation(ways)):
        File(labels[run % len(labels)]).write(folder_of(cluster, run) / "out.h5", depth)
        done = feed(cluster, run, f"--field=depth=out.h5:{way}")
        assert done.returncode == 0, (SEED, way, done.stderr)
    found = quorra.open(cluster.dir).depth_values
    np.testing.assert_allclose(found, [depth.reshape(3, 6)] * len(ways), rtol=1e-6)


@pytest.mark.parametrize(
    "expression, right, wrong",
    [
        ("ft * 0.3048", "m", "cm"),
        ("ft / 3.28 + m", "m", "ft"),
        ("0.5 * (ft + ft) * 12 * 0.0254", "m", "mm"),
        ("ft * fps", "ft2/s", "m2/s"),
        ("m * (mps + 0.5) + 1", "m2/s", "ft2/s"),
        ("m + mps^2 / (2 * 9.81)", "m", "ft"),
        ("max(m, m * mps)", "m2/s", "ft"),
        ("m * mps / max(m, 0.001)", "m/s", "m"),
        ("where(ft > 1, mps, -1)", "m/s", "ft"),
        ("1000 * 9.81 * m", "Pa", "ft"),
        ("fps^2 / 64.4", "ft", "m"),
        ("fps^2 / (2 * 9.81)", None, "m"),
        ("m + fps^2 / 19.62", None, "m"),
        ("mps^2 / 19.62", "m", "cm"),
        ("(0.3048 * fps)^2 / 19.62", "m", "mm"),
        ("fps^2 / 64.4 * 0.3048", "m", "mm"),
        ("v_fps^2 / 64.4", "ft", "m"),
        ("1.7 * m^1.5", "m2/s", "ft2/s"),
        ("62.4 * ft", "psf", "Pa"),
        ("9.81 * m", "kPa", "psi"),
        ("25 * ft * fps", "cfs", "m3/s"),
        ("rain * 86400", "mm/day", "mm/h"),
        ("rain * 3600 / 25.4", "in/h", "in/day"),
        ("snow / 25.4", "in", "ft"),
        ("1.38 * m^2.5 * 1000", "l/s", "cfs"),
        ("(kelvin - 273.15) * 1.8 + 32", "degF", None),
        ("m - ft", None, ""),
        ("m > ft", None, ""),
    ],
)
def test_units_follow_the_values(expression: str, right: Any, wrong: Any, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        for name in "m", "ft", "mps", "fps", "kelvin", "rain", "snow":
            file[name] = np.ones((3, 6))
            file[name].attrs["units"] = {"rain": "kg m-2 s-1", "snow": "kg m-2"}.get(name, name)
        file["v_fps"] = np.ones((3, 6))
    for units, code in (one for one in [(right, 0), (wrong, 2)] if one[0] is not None):
        study = f'{STUDY}fields.depth.units = "{units}"'
        done = preview(tmp_path, f"--field=depth=out.h5:={expression}", study=study)
        assert done.returncode == code and (" is in " in done.stderr) == bool(code), done.stderr


@pytest.mark.parametrize(
    "others, words",
    [
        ({"calm/time": SECONDS + 600}, "not at the same times"),
        ({"calm/x": [10.0, 20, 30], "calm/y": [15.0, 5]}, "not at the same places"),
        ({}, "nothing says whether 'calm/still' must"),
    ],
)
def test_arrays_that_are_combined_must_agree(others: Any, words: str, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file["out/h"] = file["calm/still"] = np.ones((3, 2, 3))
        file.update({"out/time": SECONDS} | others)
        file["/" if "calm/time" in others else "out"].attrs["GeoTransform"] = NORTH_FIRST
    for way in "|calm/still,out/h|", "='out/h' - 'calm/still'":
        done = preview(tmp_path, f"--field=depth=out.h5:{way}", study=STUDY + FIELDS[0])
        assert done.returncode == 2 and words in done.stderr, done.stderr


def test_a_bed_with_one_step_goes_with_every_step(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file.update({"bed/z": np.ones((1, 6)), "bed/time": [99.0], "out/time": SECONDS})
        file["out/level"] = np.repeat([[2], [3], [4]], 6, 1)
    field = "--field=depth=out.h5:=-'bed/z' + 'out/level'"
    done = preview(tmp_path, field, study=STUDY + FIELDS[0])
    rows = [line.split() for line in done.stdout.splitlines() if line.startswith("  out.h5")]
    assert done.returncode == 0 and [row[-2] for row in rows] == ["1", "2", "3"], done.stderr


@pytest.mark.parametrize("minutes, has_dates", [(10, False), (7, True), (7, False)])
def test_a_rounded_time_is_never_sent(minutes: int, has_dates: bool, tmp_path: Path) -> None:
    times = np.arange(0, 22, minutes)
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file["depth"], file["time"] = np.ones((len(times), 6)), np.float32(60000 + times / 1440)
        file["time"].attrs["units"] = "days since 1858-11-17"
        if has_dates:
            file["timestamp"] = [f"2023-02-25T00:{one:02}:00".encode() for one in times]
    study = f'{STUDY}time.units = "s since 2023-02-25"\n{FIELDS[0]}'
    done = preview(tmp_path, "--field=depth=out.h5@times", study=study)
    if has_dates or minutes == 10:
        rows = [line.split() for line in done.stdout.splitlines() if line.startswith("  out.h5")]
        assert [float(row[-7]) for row in rows] == pytest.approx(60 * times, abs=1e-3)
    else:
        assert done.returncode == 2 and "only to the nearest 338 s" in done.stderr


def test_times_without_units_are_held_to_other_runs(make_cluster: MakeCluster) -> None:
    study = {"cells": 6, "steps": 3, "time": {"step": 600}, "runs": {"count": 5}}
    cluster = make_cluster(study | {"fields": {"depth": {}}}).up()
    for run, times in enumerate([SECONDS, SECONDS + [0, 7, 3], SECONDS * 2, SECONDS / 60]):
        with h5py.File(folder_of(cluster, run) / "out.h5", "w") as file:
            file["depth"], file["time"] = np.ones((3, 6)), times
        done = feed(cluster, run, "--field=depth=out.h5")
        assert ("their interval" in done.stderr) == (run > 1), done.stderr
    assert counted_runs(cluster) == [0, 1]


@pytest.mark.parametrize("steps", [2, 3])
def test_late_times_in_no_usual_unit_are_held_to_other_runs(
    steps: int, make_cluster: MakeCluster
) -> None:
    study = {"cells": 6, "steps": steps, "time": {"step": 600}, "runs": {"count": 3}}
    cluster = make_cluster(study | {"fields": {"depth": {}}}).up()
    for run, times in enumerate([[0, 41, 80.5], [0, 40.2, 83], [0, 81, 160.5]]):
        with h5py.File(folder_of(cluster, run) / "out.h5", "w") as file:
            file["depth"], file["time"] = np.ones((steps, 6)), times[:steps]
        done = feed(cluster, run, "--field=depth=out.h5")
        assert ("their interval" in done.stderr) == (run > 1), done.stderr
    assert counted_runs(cluster) == [0, 1]


@pytest.mark.parametrize("unit", [1, 60, 15])
def test_a_short_run_without_units_must_begin_with_the_study(unit: int, tmp_path: Path) -> None:
    study = f"{STUDY}time.start = 600\nfields.depth.after_end = 0"
    (tmp_path / "log").write_text("END")
    for start, code in (600, 0), (0, 2), (1200, 2):
        with h5py.File(tmp_path / "out.h5", "w") as file:
            file["depth"], file["time"] = np.ones((2, 6)), (start + SECONDS[:2]) / unit
        done = preview(tmp_path, "--field=depth=out.h5", "--ended=log:END", study=study)
        assert done.returncode == code and ("begins at" in done.stderr) == bool(code), done.stderr
