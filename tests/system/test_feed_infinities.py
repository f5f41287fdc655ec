"""An infinity in a solver's file is never taken for dry land or a time, and spoils nothing else."""

from pathlib import Path

import h5py
import numpy as np
import pytest

from system.test_feed_preview import preview

STUDY = 'name = "a"\ncells = 3\ntime.step = 600\nruns.count = 1\nfields.depth.missing = 0\nsteps = '


def write_text(path: Path, **arrays: str) -> None:
    if path.suffix == ".vtk":
        head = "# vtk DataFile Version 3.0\nout\nASCII\nDATASET STRUCTURED_POINTS\n"
        head += "DIMENSIONS 4 2 1\nORIGIN 0 0 0\nSPACING 1 1 1\nCELL_DATA 3\n"
        array, tail = "SCALARS {} float\nLOOKUP_TABLE default\n{}\n", ""
    else:
        head = '<VTKFile type="ImageData"><ImageData WholeExtent="0 3 0 1 0 0">'
        head += '<Piece Extent="0 3 0 1 0 0"><CellData>'
        array = '<DataArray Name="{}" type="Float32" format="ascii">{}</DataArray>'
        tail = "</CellData></Piece></ImageData></VTKFile>"
    path.write_text(head + "".join(array.format(*one) for one in arrays.items()) + tail)


@pytest.mark.parametrize("name", ["out.vtk", "out.vti"])
@pytest.mark.parametrize("word", ["inf", "-INF", "+Infinity", "NaN"])
def test_a_word_in_text_is_read_as_what_it_says(name: str, word: str, tmp_path: Path) -> None:
    write_text(tmp_path / name, froude=f"{word} 1 {word}", inf="1 2 3")  # for infiltration
    done = preview(tmp_path, f"--field=depth={name}:inf", study=STUDY + "1")
    assert done.returncode == 0, done.stderr
    done = preview(tmp_path, f"--field=depth={name}:froude", study=STUDY + "1")
    assert done.returncode == 0 if word == "NaN" else "must be finite" in done.stderr, done.stderr


@pytest.mark.parametrize("value, code", [(1e30, 0), (np.inf, 2), (-np.inf, 2)])
def test_a_valid_range_hides_no_infinity(value: float, code: int, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file["depth"] = [1, value, 3]
        file["depth"].attrs["valid_range"] = [0.0, 100.0]
    done = preview(tmp_path, "--field=depth=out.h5", study=STUDY + "1")
    assert done.returncode == code and ("must be finite" in done.stderr) == bool(code)


@pytest.mark.parametrize("units, steps", [("", ""), ("s", "@times")])
def test_an_infinite_time_is_refused(units: str, steps: str, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "out.h5", "w") as file:
        file["depth"], file["time"] = np.ones((2, 3)), [0, np.inf]
        file["time"].attrs["units"] = units
    done = preview(tmp_path, f"--field=depth=out.h5{steps}", study=STUDY + "2")
    assert done.returncode == 2 and "diverge" in done.stderr
