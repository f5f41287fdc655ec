"""What a solver sends, and is told, means the same in every form and precision."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray

import quorra
from quorra._arrays import Cells
from support.cluster import MakeCluster

WIDE = {"precision": "float64"}


@pytest.mark.parametrize("level", [0.001, 0.7, -0.3])
def test_a_float_at_a_level_is_neither_above_nor_below_it(
    make_cluster: MakeCluster, level: float
) -> None:
    tests = [f"h {sign} {level}" for sign in ("<", "<=", ">", ">=", "==", "!=")]
    tests += [f"{level} < h", "h > 0.99999999"]
    fields: dict[str, Any] = {f"t{at}": {"expression": test} for at, test in enumerate(tests)}
    for kind in "arrival_time", "time_above":
        fields[kind] = {"derive": kind, "from": "h", "above": level}
    study = {"cells": 4, "steps": 2, "time": {"step": 1}, "fields": {"h": {}} | fields}
    cluster, at = make_cluster(study).up(), np.float32(level)
    h = np.array([np.nextafter(at, np.float32(-9)), at, np.nextafter(at, np.float32(9)), 1], "f4")
    for run_id, kind in enumerate(["f4", "f8"]):
        with quorra.attach(range(4), dir=cluster.dir, run=run_id) as run:
            for step in range(2):
                run.send("h", step, h.astype(kind))
    expected = ["1000", "1100", "0011", "0111", "0100", "1011", "0011", "0001", "1100", "0011"]
    maps = quorra.open(cluster.dir)
    for end in "min", "max":
        found = [
            "".join(str(int(it > 0)) for it in maps[f"{name}_{end}"].values.flat[:4])
            for name in fields
        ]
        assert found == expected


def test_hypot_has_the_whole_range_of_a_double(make_cluster: MakeCluster) -> None:
    fields = {"u": WIDE, "size": WIDE | {"expression": "hypot(3 * u, 4 * u)"}}
    cluster = make_cluster({"cells": 5, "steps": 1, "fields": fields}).up()
    sizes = np.array([0, 1e-300, 1e-170, 1, 1e170])
    with quorra.attach(range(5), dir=cluster.dir, run=0) as run:
        run.send("u", 0, sizes)
    np.testing.assert_allclose(quorra.open(cluster.dir).size_max.values.ravel(), 5 * sizes, 1e-15)


def test_a_column_of_numbers_gives_numbers_however_they_are_spelt(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster({"cells": 1, "design": {"table": "storms.csv"}, "runs": {"count": 2}})
    (cluster.home / "storms.csv").write_text(
        "rain,flow,seed,name\n3.50,1.2E+03,9007199254740993,1.50\n1.25,7,1,Bo\n"
    )
    run = quorra.attach([0], dir=cluster.up().dir, run=0)
    assert run.parameters == {"rain": 3.5, "flow": 1200, "seed": 2**53 + 1, "name": "1.50"}
    run.abandon("it has been asked")


def test_a_further_dimension_does_not_hide_a_transposed_array() -> None:
    cells = Cells(xarray.DataArray([[0, 1], [2, 3]], dims=("y", "x")))
    values = xarray.DataArray([[[0.0, 1], [2, 3]]], dims=("time", "y", "x"))
    assert cells.values(values).ravel().tolist() == [0, 1, 2, 3]
    with pytest.raises(ValueError, match="Transpose"):
        cells.values(values.transpose("time", "x", "y"))


def test_floats_that_are_still_packed_are_refused(tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "out.nc", "w") as file:
        file.createDimension("cell", 2)
        values = file.createVariable("depth", "f4", "cell")
        values.scale_factor = 0.5
        values[:] = [1, 2]
        assert Cells([0, 1]).values(values).tolist() == [1, 2]
        values.set_auto_scale(False)
        with pytest.raises(ValueError, match="packed"):
            Cells([0, 1]).values(values)
