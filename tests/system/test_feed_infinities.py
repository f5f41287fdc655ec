"""An infinity in a solver's file is never taken for dry land or a time, and spoils nothing else."""

from pathlib import Path

import h5py
import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK
from system.test_feed_mistakes import feed, folder_of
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


@pytest.mark.parametrize("last, right", [("inf", None), ("-9999", 9999), ("9999", 9999), ("-4", 2)])
def test_a_function_of_xdmf_hides_no_infinity_and_computes_with_no_mark(
    make_cluster: MakeCluster, last: str, right: float | None
) -> None:
    depth = {"missing": 9999, "fill_value": -9999}
    cluster = make_cluster({"cells": 2, "steps": 1, "fields": {"depth": depth}} | ONE_RANK).up()
    (folder_of(cluster, 0) / "out.xmf").write_text(
        '<Xdmf><Domain><Grid><Topology TopologyType="Triangle" NumberOfElements="2">'
        '<DataItem Dimensions="2 3" NumberType="Int">0 1 2 1 3 2</DataItem></Topology>'
        '<Geometry GeometryType="XY"><DataItem Dimensions="4 2">0 0 1 0 0 1 1 1</DataItem>'
        '</Geometry><Attribute Name="depth" Center="Cell">'
        '<DataItem ItemType="Function" Function="SQRT($0 * $0) / 2" Dimensions="2">'
        f'<DataItem Dimensions="2">6 {last}</DataItem></DataItem>'
        "</Attribute></Grid></Domain></Xdmf>"
    )
    done = feed(cluster, 0, "--field=depth=out.xmf", "--own-files")
    if right is None:
        assert done.returncode == 2 and "infinite" in done.stderr, done.stderr
    else:
        assert done.returncode == 0, done.stderr
        assert quorra.open(cluster.dir).depth_max.values.ravel().tolist() == [3, right]
