"""No way of combining, packing or labelling arrays hides what they mean."""

import sys
from pathlib import Path
from typing import Any, Iterator

import h5py
import numpy as np
import pytest

from reported.files_rig import Study, write_netcdf, xdmf_array, xdmf_series
from system.test_feed_preview import preview

SMALL = "cells = 2\nsteps = 1\n"


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    yield (study := Study(tmp_path))
    study.close()


def complaint(folder: Path, field: str, source: str, **arrays: tuple[Any, dict[str, Any]]) -> str:
    with h5py.File(folder / "out.h5", "w") as file:
        for name, (values, attributes) in arrays.items():
            file[name] = values
            file[name].attrs.update(attributes)
    text = f'name = "a"\nruns.count = 1\n{SMALL}[fields.q]\n{field}'
    done = preview(folder, f"--field=q=out.h5:{source}", study=text)
    assert done.returncode in (0, 2) and "Traceback" not in done.stderr, done.stderr
    return str(done.stderr) if done.returncode else ""


def solve(study: Study, fields: str, sends: str) -> None:
    head = "import quorra, h5py, numpy as np\nwith quorra.attach([0, 1]) as run:\n    "
    (study.home / "solver.py").write_text(head + sends)
    assert study.run(f"{SMALL}[fields]\n{fields}\n", [sys.executable, "solver.py"]), study.said


@pytest.mark.parametrize(
    "has, wants, factor",
    [("Pa", "MPa", 1e-6), ("m3/s", "MGD", 22.8), ("ft", "m a. s. l.", 0.3048), ("m/s", "kph", 3.6)]
    + [("radians", "degrees", 57.3), ("t/m3", "t/m2", 0.3), ("gal", "gal/min", 0.3)]
    + [("%", "1", 0.01), ("1", "%", 100), ("°", "rad", 0.01745)],
)
def test_a_fields_unread_units_take_no_others(
    has: str, wants: str, factor: float, tmp_path: Path
) -> None:
    field, h = f'units = "{wants}"', ([1.0, 2], {"units": has})
    assert f"is in {has}" in complaint(tmp_path, field, "h", h=h)
    assert not complaint(tmp_path, field, f"=h * {factor}", h=h)


@pytest.mark.parametrize(
    "has, wants",
    [("MPa", "MPa"), ("m", "m ü. M."), ("m", "m a. s. l."), ("deg", "Degrees"), ("", "MPa")]
    + [("%", "percent"), ("1e-3", "psu"), ("m", "-"), ("ug L-1", "µg/l"), ("degree", "°")]
    + [("W m-2", "W/m²"), ("degree_true", "degrees"), ("degree", "°N"), ("m", "mWC")]
    + [("Wm-2", "W/m2")],
)
def test_they_take_their_own_in_other_spellings(has: str, wants: str, tmp_path: Path) -> None:
    assert not complaint(tmp_path, f'units = "{wants}"', "h", h=([1.0, 2], {"units": has}))


@pytest.mark.parametrize("source, per", [("=a / b", ""), ("=a / sqrt(9.81 * b)", "/s")])
@pytest.mark.parametrize("a, b", [("ft", "m"), ("m", "m"), ("ft", "ft")])
def test_a_pure_number_comes_from_one_system(
    source: str, per: str, a: str, b: str, tmp_path: Path
) -> None:
    arrays = {"a": ([1.0, 2], {"units": a + per}), "b": ([1.0, 2], {"units": b})}
    assert bool(complaint(tmp_path, 'units = "1"', source, **arrays)) == (a != b)
    assert not complaint(tmp_path, 'units = "1"', source + " * 0.3048", **arrays)


@pytest.mark.parametrize("source", ["=u + v", "=v + u", "=hypot(u, v) > 1", "|u,v|"])
@pytest.mark.parametrize("none", [np.nan, -1])
def test_no_array_hides_anothers_infinity(source: str, none: float, tmp_path: Path) -> None:
    u, v = ([1, np.inf], {"_FillValue": -1.0}), ([1.0, none], {"_FillValue": -1.0})
    assert "must be finite" in complaint(tmp_path, "missing = 0", source, u=u, v=v)


@pytest.mark.parametrize("scale, offset", [("scale", "add_offset"), ("scale_factor", "offset")])
def test_numbers_are_not_half_unpacked(scale: str, offset: str, tmp_path: Path) -> None:
    h = np.array([100, 200], "i2"), {scale: 0.01, offset: 10.0}
    assert "holds whole numbers" in complaint(tmp_path, "", "h", h=h)


@pytest.mark.parametrize("steps, chosen", [(1, "last"), (2, "times")])
@pytest.mark.parametrize("said", ["DIVERGED", "CORRECT END"])
def test_a_good_end_is_needed_where_no_count_of_steps_shows_it(
    steps: int, chosen: str, said: str, study: Study
) -> None:
    arrays = {"time": ("time", [0.0, 10, 20], {"units": "s"})}
    file = write_netcdf(study.made("out.nc"), arrays | {"h": ("time cell", np.ones((3, 2)), {})})
    (listing := study.made("listing.txt")).write_text(said)
    text = f"cells = 2\nsteps = {steps}\ntime.step = 10\n[fields.h]\n"
    options = "--ended", "listing.txt:CORRECT END"
    counted = study.feed(text, [file, listing], f"h=out.nc:h@{chosen}", options=options)
    assert counted == (said == "CORRECT END") != ("may have crashed" in study.said), study.said


def test_the_feed_computes_nothing_from_a_dry_mark(study: Study) -> None:
    arrays: Any = {"u": ("time cell", [[3.0, -9999]], {}), "v": ("time cell", [[4.0, -9999]], {})}
    file = write_netcdf(study.made("out.nc"), arrays)
    assert study.feed(
        f"{SMALL}[fields.q]\nlow_is_worse = false\nmissing = -9999\n", [file], "q=out.nc:|u,v|"
    ), study.said
    assert study.read("q_max").ravel().tolist() == [5, -9999]


@pytest.mark.parametrize("mark", [-9999, 9999])
def test_the_feed_follows_the_rule_for_dry_ground(study: Study, mark: int) -> None:
    file = write_netcdf(study.made("out.nc"), {"h": ("time cell", [[13.0, mark]], {})})
    keys = f"{SMALL}[fields.depth]\nmissing = {mark}\n"
    assert study.feed(keys, [file], "depth=out.nc:=max(h - 10, 0)"), study.said
    assert study.read("depth_max").ravel().tolist() == [3, 0]


@pytest.mark.parametrize("fill, right", [(None, None), (-1, [2, -1]), (-9999, [2, -0.25])])
def test_the_feed_asks_whether_a_small_mark_in_a_file_is_dry_ground(
    study: Study, fill: int | None, right: list[float] | None
) -> None:
    file = write_netcdf(study.made("out.nc"), {"t": ("time cell", [[8.0, -1]], {})})
    keys = f"{SMALL}[fields.arrival]\nmissing = -1\n" + (f"fill_value = {fill}\n" if fill else "")
    assert study.feed(keys, [file], "arrival=out.nc:=t / 4") == bool(fill), study.said
    if fill:
        assert study.read("arrival_max").ravel().tolist() == right
    else:
        assert "fill_value = -1" in study.said


@pytest.mark.parametrize("neighbour, is_real", [(8, False), (-0.9, True)])
def test_it_asks_about_a_rare_mark_too_unless_real_values_are_near(
    study: Study, neighbour: float, is_real: bool
) -> None:
    values = [[8.0] * 1998 + [neighbour, -1]]
    file = write_netcdf(study.made("out.nc"), {"t": ("time cell", values, {})})
    keys = "cells = 2000\nsteps = 1\n[fields.arrival]\nmissing = -1\n"
    assert study.feed(keys, [file], "arrival=out.nc:=t / 4") == is_real, study.said
    assert is_real or "fill_value = -1" in study.said


def test_it_asks_about_one_in_an_xdmf_function(study: Study) -> None:
    times = '<DataItem Dimensions="2">8 -1</DataItem>'
    item = f'<DataItem ItemType="Function" Function="$0 / 4" Dimensions="2">{times}</DataItem>'
    (file := study.made("out.xmf")).write_text(xdmf_series([xdmf_array("t", item)]))
    keys = f"{SMALL}[fields.arrival]\nmissing = -1\n"
    assert not study.feed(keys, [file], "arrival=out.xmf:t") and "fill_value = -1" in study.said
    assert study.feed(keys + "fill_value = -1\n", [file], "arrival=out.xmf:t"), study.said
    assert study.read("arrival_max").ravel().tolist() == [2, -1]


def test_the_feed_does_not_take_dry_ground_for_deep_water(study: Study) -> None:
    file = write_netcdf(study.made("out.nc"), {"stage": ("time cell", [[11.0, -9999]], {})})
    keys = f'{SMALL}[fields.gap]\nmissing = -9999\nunits = "m"\n'
    assert study.feed(keys, [file], "gap=out.nc:=max(12 - stage, 0)"), study.said
    assert study.read("gap_max").ravel().tolist() == [1, -9999]


def test_dry_ground_falls_in_no_class_by_default(study: Study) -> None:
    wanted = {
        "where(h * (v + 0.5) < 0.75, 1, where(h * (v + 0.5) < 2, 2, 3))": [2, -9999],
        "where(not hypot(h, v) < 1, 2, 1)": [2, -9999],
        "where(h > 0.1 and h * v > 0.5, 2, 1)": [2, 1],
        "where(h < 0.1 or h * v < 0.5, 1, 2)": [2, 1],
        "h * v != 0": [1, 0],
    }
    made = "".join(f'z{at}.expression = "{text}"\n' for at, text in enumerate(wanted))
    sends = "for name in 'hv': run.send(name, 0, [1, np.nan])"
    solve(study, f"h.missing = -9999\nv.missing = -9999\nv.low_is_worse = false\n{made}", sends)
    found = {text: study.read(f"z{at}_max").ravel().tolist() for at, text in enumerate(wanted)}
    assert found == wanted


def test_dry_ground_stays_safe_in_a_field_that_falls_with_the_level(study: Study) -> None:
    fields = """level.missing = -9999
        freeboard = { expression = "10 - level", low_is_worse = true }
        excess.expression = "-freeboard"
        overtopped.expression = "freeboard < 0 or excess > 0" """
    solve(study, fields, "run.send('level', 0, [9, np.nan])")
    for name, values in ("freeboard", [1, 9999]), ("excess", [-1, -9999]), ("overtopped", [0, 0]):
        assert study.read(f"{name}_max").ravel().tolist() == values


def test_undecoded_unsigned_bytes_are_sent_as_unsigned(study: Study) -> None:
    sends = "f = h5py.File('x.h5', 'w'); f['a'] = np.array([-56, -1], 'i1'); "
    sends += "f['a'].attrs.update(_Unsigned='true', _FillValue=-1); run.send('h', 0, f['a'])"
    solve(study, "h.missing = 0", sends)
    assert study.read("h_max").ravel().tolist() == [200, 0]


@pytest.mark.parametrize("mark, source, wanted", [(-1, "a - b", 3), (-9999, "max(a, b)", 2)])
def test_an_array_that_has_the_mark_dries_no_wet_cell(
    mark: int, source: str, wanted: int, study: Study
) -> None:
    arrays: Any = {"a": ("time cell", [[2.0, 2]], {}), "b": ("time cell", [[0.0, mark]], {})}
    file = write_netcdf(study.made("out.nc"), arrays)
    text = f"{SMALL}[fields.q]\nlow_is_worse = false\nmissing = {mark}\n"
    if mark == -1:  # only the user can say that this one is real
        assert not study.feed(text, [file], f"q=out.nc:={source}") and "fill_value" in study.said
        text += "fill_value = -9999\n"
    assert study.feed(text, [file], f"q=out.nc:={source}"), study.said
    assert study.read("q_max").ravel().tolist() == [2, wanted]


def test_dry_ground_is_not_supercritical(study: Study) -> None:
    fields = 'h.missing = -9999\nv.missing = 0\nfroude.expression = "v / sqrt(9.81 * h)"'
    solve(study, fields, "for name in 'hv': run.send(name, 0, [1, np.nan])")
    assert study.read("froude_max").ravel()[1] == -9999


def test_a_field_of_one_step_does_not_show_a_good_end(study: Study) -> None:
    arrays: Any = {"h": ("time cell", np.ones((3, 2)), {}), "bed": ("cell", [1.0, 2], {})}
    file = write_netcdf(study.made("out.nc"), arrays)
    text, sources = f"{SMALL}[fields.h]\n[fields.bed]\n", ("h=out.nc@last", "bed=out.nc")
    assert not study.feed(text, [file], *sources, options=("--ended", "listing.txt"))
    assert "may have crashed" in study.said


def test_a_small_mark_stays_outside_the_values_of_a_field_that_inherits_it(study: Study) -> None:
    solve(study, 'h.missing = -1\nroom.expression = "3 - h"', "run.send('h', 0, [0.5, np.nan])")
    wet, dry = study.read("room_max").ravel()
    assert dry > wet


def test_water_never_arrives_on_ground_with_a_high_mark(tmp_path: Path) -> None:
    fields = 'h.missing = 9999\na = {derive = "arrival_time", from = "h", above = 0.1}'
    study = Study(tmp_path)
    try:
        solve(study, fields, "run.send('h', 0, [1, np.nan])")
        assert study.read("a_max").ravel().tolist() == [0, np.inf]
    finally:
        study.close()
