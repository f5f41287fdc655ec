"""A field takes an array in its own units under any name, and in no others."""

import itertools
from pathlib import Path

import h5py
import numpy as np
import pytest

from quorra import BadInput
from quorra.feed import meaning
from quorra.feed.output import Step
from system.test_feed_every_way import STUDY
from system.test_feed_preview import preview

# The names on each line are of one unit, at least for water.
UNITS = [
    "m|EL.m|EL. m|El.(m)|ELm|T.P.m|T.P.+m|RL m|m+NAP|NAP+m|mNAVD88|metres (m)|ｍ|m a.s.l.|Meter",
    "ft|El. ft|NAVD88 ft|ftNAVD88|feet [ft]",
    "mm|kg/m2|l/m2",
    "m/s|m s -1|m s–1|meter second-1|m/s N|metres per second",
    "km/h|kph",
    "m3/s|㎥/s|cumecs|t/s",
    "1/s|s-1|/s|per second",
    "m/m|m3 m-3|fraction|kg/kg|t/m3|g/cm3",
    "%|percent|per cent|cm/m|vol%|% saturation",
    "ppt|‰|1e-3|0.001|g/kg|mm/m|m/km|g/l|kg/m3|per mille",
    "ppm|mg/l|g m-3|mg/kg|parts per million",
    "ppb|µg/l|ug L-1|mg/m3",
    "N|newtons|kg m s-2",
    "kN/m|kPa m",
    "MPa|N/mm2",
    "W/m2|watt meter-2|J m-2 s-1",
    "degrees|°|°N|deg|degree_true|degrees from north|degrees clockwise from N|Grad|deg (0-360)",
    "rad|radians|radians clockwise from north",
]


def takes(wants: str, has: str) -> bool:
    try:
        meaning.check(meaning.terms_of("h", Step(np.ones(1), lambda: None, units=has)), "q", wants)
    except BadInput:
        return False
    return True


def test_every_name_passes_for_its_equals_and_for_no_other() -> None:
    lines = {name: line for line in UNITS for name in line.split("|")}
    pairs = itertools.product(lines, repeat=2)
    assert [(a, b) for a, b in pairs if takes(a, b) != (lines[a] == lines[b])] == []


@pytest.mark.parametrize(
    "wants, right, wrong",
    [
        ("1", "1|-|m/m|psu|index", "%|mm/m|ppm|m|kg/m3"),
        ("-", "1|m/m|m", "%|mm/m"),
        ("%", "-|unknown", "1|psu"),
        ("psu", "ppt|1e-3|1|g/kg|g/l|PSS-78", "%|ppm|m"),
        ("ppt", "psu|1", "mg/l"),
        ("degC", "degrees Celsius|degree_C|℃", "degrees clockwise from N|degrees Fahrenheit"),
    ],
)
def test_a_vague_name_takes_only_what_it_may_mean(wants: str, right: str, wrong: str) -> None:
    names = f"{right}|{wrong}".split("|")
    assert [one for one in names if takes(wants, one)] == right.split("|")


@pytest.mark.parametrize(
    "units, right, wrong",
    [
        ("l/s", "1380 * m^2.5", "1.38 * m^2.5"),
        ("l/s", "0.0138 * cm^2.5", "1.38 * cm^2.5"),
        ("m2/s", "0.0017 * cm^1.5", "1.7 * cm^1.5"),
        ("1", "percent / 100", "percent + fraction"),
        ("1", "ppt / 35", "max(ppt, 0)"),
        ("%", "80 * m / m", "m / m"),
        ("m", "m * percent / 100", "m * percent"),
        ("m", "m * fraction", "m * kg"),
        ("kg/m3", "1000 + 0.8 * ppt", "kg"),
    ],
)
def test_a_formula_may_have_coefficients(
    units: str, right: str, wrong: str, tmp_path: Path
) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        for name in "m", "cm", "percent", "fraction", "ppt", "kg":
            file[name] = np.ones((3, 6))
            file[name].attrs["units"] = name
    for formula, code in (right, 0), (wrong, 2):
        study = f'{STUDY}fields.q.units = "{units}"'
        done = preview(tmp_path, f"--field=q=out.h5:={formula}", study=study)
        assert done.returncode == code and (" is in " in done.stderr) == bool(code), done.stderr


@pytest.mark.parametrize(
    "one, same, others",
    [
        ("Grad Celsius", "degC|gradi centigradi|degrés Celsius", "Grad Fahrenheit|Grad|grados F"),
        ("degrees", "Grad|°", "degrees C|degrees Rankine|degree days"),
        ("mil", "mils", "miles|milli"),
        ("ML", "ML", "ml|mL"),
        ("MW", "MW", "mW"),
        ("mM", "mM", "mm|uM"),
        ("mmol m-3", "mmol/m3|mmoles metre-3|MMOL/M3", "mmol m3|mmol m-2|Mmol m-3|mmol"),
        ("mmolN/m3", "mmol N m-3", "mmol P m-3"),
        ("cells/l", "cell per litre", "cells l|1e6 cells/l|cells/100l"),
    ],
)
def test_units_that_only_resemble_each_other_are_told_apart(
    one: str, same: str, others: str
) -> None:
    names = f"{same}|{others}".split("|")
    assert [it for it in names if takes(one, it)] == same.split("|")
    assert [it for it in names if takes(it, one)] == same.split("|")


def test_a_datum_does_not_hide_other_units() -> None:
    assert takes("m NAP", "m NAP") and not takes("m NAP", "ft TAW")
