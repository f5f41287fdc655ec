"""`quorra feed` sends steps in the order of their times, or refuses the run."""

import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from quorra import BadInput
from quorra.feed.order import check_writing, in_order
from support.cluster import MakeCluster
from support.given_values import counted_runs
from system.test_feed_mistakes import KEPT, assert_control, feed


def ordered(pattern: str, names: list[str], written: Any, have_times: bool = False) -> list[str]:
    times = {Path(name): written(name) for name in sorted(names)}
    order = in_order(pattern, times)
    if not have_times:
        check_writing(pattern, {path: times[path] for path in order})
    return [str(path) for path in order]


SERIES = [
    ("dam2d-*.vtu", "dam2d-0001 dam2d-0002 dam2d-0010"),
    ("*.vtu", "dam3D-1 dam3D-2 dam3D-10"),
    ("run2e-*.vtu", "run2e-01 run2e-02 run2e-03"),
    ("v1.2d-*.vtu", "v1.2d-001 v1.2d-002 v1.2d-003"),
    ("*.vtu", "case1.9 case1.10 case1.11"),
    ("t*.vtu", "t0.05 t0.1 t0.15 t1"),
    ("t*.vtu", "t0.25 t0.5 t0.75"),
    ("t*.vtu", "t0p25 t0p5 t0p75 t1"),
    ("case1.*.vtu", "case1.0.25 case1.0.5 case1.0.75 case1.1.0"),
    ("case1.*.vtu", "case1.0p25 case1.0p5 case1.0p75"),
    ("t*.vtu", "t1_9 t1_10 t2_0"),
    ("t0_*.vtu", "t0_5 t0_15 t0_25"),
    ("t*.vtu", "t0.5000000 t9.500000 t10.00000"),
    ("t*.vtu", "t5.0E-02 t1.0E-01 t2.0E-01"),
    ("t*.vtu", "t2.0E+00 t5.0E+00 t1.0E+01"),
    ("t*.vtu", "t5e-05 t0.0001 t0.00015"),
    ("t*.vtu", "t0.000 t0.05000 t0.1000"),
    ("run3e-*.vtu", "run3e-0.000e+00 run3e-5.000e-02 run3e-1.000e-01"),
    ("*.vtu", "a98 a99 a100"),
    ("*.vtu", "2020-12-31_23 2021-01-01_00 2021-01-01_01"),
    ("*.vtu", "20200101000000000001 20200101000000000002"),
]


@pytest.mark.parametrize("pattern, stems", SERIES)
@pytest.mark.parametrize("how", ["in turn", "at once", "copied"])
def test_files_are_taken_in_their_order(pattern: str, stems: str, how: str) -> None:
    names = [f"{stem}.vtu" for stem in stems.split()]
    written = {"in turn": names.index, "at once": lambda _: 0, "copied": sorted(names).index}[how]
    assert ordered(pattern, names, written, have_times=how == "copied") == names


@pytest.mark.parametrize(
    "pattern, stems",
    [
        ("*.vtu", "case1.5 case1.15 case1.25"),
        ("*.vtu", "t0.25 t0.5 t0.75"),
        ("*.vtu", "run2e-01 run2e-02"),
    ],
)
def test_names_that_read_in_two_ways_need_their_times(pattern: str, stems: str) -> None:
    names = [f"{stem}.vtu" for stem in stems.split()]
    assert ordered(pattern, names, names.index) == names
    with pytest.raises(BadInput, match="spell out"):
        ordered(pattern, names, lambda _: 0)


@pytest.mark.parametrize(
    "pattern, stems",
    [
        ("case*.vtu", "case1.5 case1.15 case1.25"),
        ("t0.*.vtu", "t0.25 t0.5 t0.75"),
        ("*.vtu", "30-01-2020 31-01-2020 01-02-2020"),
        ("t*.vtu", "t-3 t-2 t-1"),
        ("t*.vtu", "t0_25 t0_5 t0_75 t1_0"),
        ("t*.vtu", "t0_25_0 t0_5_0 t0_75_0"),
        ("case1.*.vtu", "case1.0_25 case1.0_5 case1.0_75"),
        ("t0.*.vtu", "t0.25.0 t0.5.0 t0.75.0"),
        ("t*.vtu", "t1 t01 t2"),
        ("*.vtu", "01012020 15012020 01022020 15022020"),
        ("*.vtu", "012020 072020 012021 072021"),
        ("*.vtu", "122020 012021"),
        ("*.vtu", "31Dec2020 01Dec2021"),
        ("t*.vtu", "t-21000 t-20000"),
        ("t*.vtu", "t-100 t-50"),
        ("h*.vtu", "h12 h18 h00 h06"),
        ("m*.vtu", "m00 m45 m30 m15"),
        ("m*.vtu", "m00 m46 m31 m15"),
        ("n*.vtu", "n000 n400 n800 n200 n600"),
        ("*.vtu", "10012020 9022020 10032020"),
    ],
)
def test_an_order_that_the_times_contradict_is_refused(pattern: str, stems: str) -> None:
    names = [f"{stem}.vtu" for stem in stems.split()]
    with pytest.raises(BadInput):
        ordered(pattern, names, names.index)


@pytest.mark.parametrize("first, stride", [(0, 1), (1, 1), (8, 1), (0, 250), (0.5, 0.5)])
def test_plain_counts_may_be_copied_in_the_order_of_the_alphabet(first: Any, stride: Any) -> None:
    names = [f"out-{first + stride * step}.vtu" for step in range(25)]
    assert ordered("out-*.vtu", names, sorted(names).index) == names


def test_plain_counts_may_be_written_by_several_workers() -> None:
    names = [f"out-{step:04}.vtu" for step in range(6)]
    assert ordered("out-*.vtu", names, dict(zip(names, [1, 0, 3, 2, 5, 4])).get) == names


# It is told whether its files have times, and then each NAME=STEP in the order of writing.
SOLVER = """
import sys, time, netCDF4
for name, step in (one.split("=") for one in sys.argv[2:]):
    with netCDF4.Dataset(f"out_{name}.nc", "w") as file:
        file.createDimension("cell", 20)
        file.createDimension("time", 1)
        file.createVariable("depth", "f8", ("time", "cell"))[:] = float(step)
        if sys.argv[1] == "timed":
            file.createVariable("time", "f8", "time")[:] = float(step)
            file["time"].units = "s"
    time.sleep(0.05)
"""


def test_names_that_were_written_in_another_order_need_times_or_the_users_word(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(KEPT | {"runs": {"count": 9}}).up()
    dated, shuffled = "01012020=0 15012020=1 01022020=2", "5=1 7=2 1=0"
    cases: list[tuple[str, list[str], str]] = [
        ("plain 1=0 5=1 7=2", [], ""),
        (f"plain {dated}", [], "was written before"),
        (f"timed {dated}", [], "out/"),
        (f"plain {shuffled}", [], "--by-name"),
        (f"plain {shuffled}", ["--by-name"], ""),
        (f"timed {shuffled}", [], ""),
    ]
    for run, (steps, options, refusal) in enumerate(cases):
        solver = f'mkdir a; cd a; {sys.executable} -c "$0" {steps}; cd ..; mv a out'
        done = feed(
            cluster, run, "--field=depth=out/*.nc", *options, "--", "sh", "-c", solver, SOLVER
        )
        if refusal:
            assert run not in counted_runs(cluster) and "error" in done.stderr
            assert refusal in done.stderr, done.stderr
        else:
            assert_control(cluster, run, np.repeat([[0], [1], [2]], 20, axis=1))


@pytest.mark.parametrize(
    "stems",
    [
        "01012020 15012020 01022020 15022020",
        "12302020 12312020 01012021",
        "30-01-2020 31-01-2020 01-02-2020",
        "012020 072020 012021 072021",
        "31122020_2300 01012021_0000",
    ],
)
@pytest.mark.parametrize("how", ["copied", "at once"])
def test_dates_that_end_with_the_year_are_refused_though_a_copy_hides_it(
    stems: str, how: str
) -> None:
    names = [f"out_{stem}.nc" for stem in stems.split()]
    with pytest.raises(BadInput, match="year first"):
        ordered("out_*.nc", names, lambda name: sorted(names).index(name) * (how == "copied"))


@pytest.mark.parametrize(
    "stems",
    [
        "0 600 1200 1800 2000",
        "97 203 1011 1450",
        "1_t60 2_t120 9_t540 10_t600",
        "01012020 15012020 31012020",
        "01312020 02012020 03012020",
        "20121220 20121920 20122020",
        "001900 002000 012000 022000",
    ],
)
def test_any_numbers_may_be_copied_in_the_order_of_the_alphabet(stems: str) -> None:
    names = [f"out_{stem}.nc" for stem in stems.split()]
    assert ordered("out_*.nc", names, sorted(names).index) == names


def test_uneven_numbers_from_zero_may_be_copied_in_their_folders_order() -> None:
    names = [f"out-{step:04}.vtu" for step in (0, 97, 203, 290, 411, 500)]
    assert ordered("out-*.vtu", names, dict(zip(names, [1, 0, 3, 2, 5, 4])).get) == names
