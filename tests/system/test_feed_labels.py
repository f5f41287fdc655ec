"""The feed takes from a file's labels the units and the start that they give, and nothing else."""

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed import meaning
from quorra.feed.output import Step
from system.test_feed_every_way import SECONDS, STUDY
from system.test_feed_preview import preview


def write(path: Path, seconds: Any, where: str, labels: dict[str, Any], name: str = "h") -> None:
    with h5py.File(path, "w") as file:
        file[f"out/{name}"], file["time"] = np.ones((len(seconds), 6)), seconds
        file["time"].attrs["units"] = "s"
        file[where].attrs.update(labels)


@pytest.mark.parametrize(
    "right, wrong, spellings",
    [
        ("m", "ft", "mODN|mRL|mLAT|mamsl|müNN|m ü.M.|msnm|m in NAVD88|mètres|metros"),
        ("ft", "m", "Foot_US|us-ft|ft (US)|survey feet|ft us survey"),
        ("m/s", "ft/s", "m/s in x|m/s, positive N"),
        ("m2/s", "ft2/s", "m3/(s m)|m3/(m*s)"),
        ("Pa", "psf", "Nm-2|kg/(m s2)"),
        ("psf", "Pa", "lbs/ft2|lb ft-2"),
        ("degC", "K", "oC|ºC|deg. C|℃|DEGRES C"),
        ("mg/l", "g/l", "mgN/l|mg O2/l|g N m-3|mg/L as N|gm-3"),
        ("mm/h", "m/s", "mmh-1|kg m-2 h-1"),
        ("mm/s", "mm/h", "kg m-2 s-1"),
        ("mm", "m", "kg/m2"),
    ],
)
def test_a_spelling_is_read_as_what_it_means(right: str, wrong: str, spellings: str) -> None:
    for units in spellings.split("|"):
        terms = meaning.terms_of("h", Step(np.ones(1), lambda: None, units=units))
        meaning.check(terms, "depth", right)
        with pytest.raises(BadInput, match="would show it"):
            meaning.check(terms, "depth", wrong)


@pytest.mark.parametrize(
    "where, labels, right, wrong",
    [
        ("out/h", {"resolution": "10 m"}, "m", ""),
        ("out/h", {"return_period": "100 years"}, "m", ""),
        ("out/h", {"long_name": "Depth on the fine grid (2 m)"}, "m", ""),
        ("out/h", {"xy_units": "m"}, "m/s", ""),
        ("out/h", {"note": h5py.Empty("S1"), "case": "km2020"}, "m", ""),
        ("out/h", {"units": 0}, "m", ""),
        ("out/h", {"units": np.bytes_("m²/s".encode())}, "m2/s", "ft2/s"),
        ("out/h", {"units": "Depth (m)"}, "m", "ft"),
        ("out/h", {"long_name": "water depth in feet"}, "ft", "m"),
        ("out/h_ft", {}, "ft", "m"),
        ("out", {"units": "cm"}, "cm", "m"),
        ("/", {"Units System": "SI Units"}, "mm", "ft"),
        ("/", {"units": "m"}, "mm", "ft"),
    ],
)
def test_only_a_label_of_the_values_gives_their_units(
    where: str, labels: dict[str, Any], right: str, wrong: str, tmp_path: Path
) -> None:
    name = where[4:] or "h"
    write(tmp_path / "out.h5", SECONDS, where, labels, name)
    for units in filter(None, (right, wrong)):
        study = f'{STUDY}fields.depth.units = "{units}"'
        done = preview(tmp_path, f"--field=depth=out.h5:out/{name}", study=study)
        assert done.returncode == 2 * (units == wrong), done.stderr
        assert (" is in " in done.stderr) == (units == wrong)


@pytest.mark.parametrize("steps", ["", "@times"])
@pytest.mark.parametrize("stated, start", [(600, 600), (900, 900), (100, 100), (20200101, 0)])
def test_each_steps_file_counts_from_the_same_start(
    stated: int, start: int, steps: str, tmp_path: Path
) -> None:
    for step, time in enumerate(SECONDS):
        write(tmp_path / f"out{step}.h5", [time], "/", {"start_time": stated})
    study = f"{STUDY}time.start = {start}\nfields.depth = {{}}"
    done = preview(tmp_path, f"--field=depth=out*.h5:out/h{steps}", study=study)
    assert done.returncode == 0, done.stderr
    if steps:
        rows = [line.split() for line in done.stdout.splitlines() if line.startswith("  out")]
        assert [float(row[-5]) for row in rows] == [*SECONDS + start], done.stdout


@pytest.mark.parametrize(
    "expression, units, code",
    [
        ("v^2 / 19.62", "m", 2),
        ("v^2 / (2 * 9.81)", "m", 2),
        ("v^2 / 64.4", "ft", 0),
        ("(v * 0.3048)^2 / 19.62", "m", 0),
        ("v", "mg/l", 0),
    ],
)
def test_a_constant_does_not_hide_a_files_system(
    expression: str, units: str, code: int, tmp_path: Path
) -> None:
    write(tmp_path / "out.h5", SECONDS, "/", {"Units System": "US Customary"}, "v")
    field = "--field=head=out.h5:=" + expression.replace("v", "'out/v'")
    done = preview(tmp_path, field, study=f'{STUDY}fields.head.units = "{units}"')
    assert done.returncode == code and (" is in ft" in done.stderr) == bool(code), done.stderr
