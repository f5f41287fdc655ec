"""Whatever Python hands to Quorra arrives as it was meant, or is refused."""

import re
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray

import quorra
from support.cluster import Cluster, MakeCluster
from support.solvers import assert_maps_hold_exactly, attempts_at

STUDY = {"cells": 6, "steps": 1, "fields": {"depth": {"precision": "float64"}}}
STUDY |= {"runs": {"count": 40}}
IDS = np.arange(6)
DEPTHS = IDS + 10.0
DRY: Any = np.ma.masked_array(DEPTHS, IDS == 4)
NO_VALUE = "has no value at cell 4"


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    with netCDF4.Dataset(tmp_path / "saved.nc", "w") as file:
        file.createDimension("cell", 6)
        file.createVariable("whole", "f4", "cell")[:] = DEPTHS
        file.createVariable("dry", "f4", "cell", fill_value=-9999)[:] = DRY
        file.createVariable("unwritten", "f4", "cell")[:4] = DEPTHS[:4]
        file.createVariable("packed", "i2", "cell").scale_factor = 0.5
        file["packed"][:] = DEPTHS
    return tmp_path / "saved.nc"


def send(cluster: Cluster, run_id: int, ids: Any, values: Any, step: int = 0) -> None:
    with quorra.attach(ids, dir=cluster.dir, run=run_id) as run:
        run.send("depth", step, values)


def test_what_is_not_data_is_refused_and_leaves_no_trace(make_cluster: MakeCluster, saved: Path):
    cluster = make_cluster(STUDY).up()
    raw = xarray.load_dataset(saved, mask_and_scale=False)
    grid = xarray.DataArray(IDS.reshape(1, 6), dims=["y", "x"])
    with netCDF4.Dataset(saved) as file:
        mistakes = [
            (IDS, DRY, NO_VALUE),
            (IDS, list(DRY), NO_VALUE),
            (IDS, [DRY[:3], DRY[3:]], NO_VALUE),
            (IDS, ([DRY[:3]], [DRY[3:]]), NO_VALUE),
            (IDS, file["dry"], NO_VALUE),
            (IDS, file["unwritten"], NO_VALUE),
            (IDS, raw["dry"], NO_VALUE),
            (IDS, xarray.load_dataset(saved)["unwritten"], NO_VALUE),
            (IDS, xarray.DataArray(DRY.copy()), "at cell 4 on rank 0, is NaN"),
            (IDS, raw["packed"], "scale_factor that was not applied"),
            (IDS, DEPTHS + 0j, "holds complex128"),
            (IDS, [*DEPTHS[:5], None], "holds object"),
            (IDS, IDS.astype("m8[s]"), "holds timedelta64"),
            (IDS, [DEPTHS[:2], DEPTHS[2:]], "parts of unequal shapes"),
            (IDS, IDS + 2**53, "at cell 1 does not fit a float64"),
            (IDS, IDS / np.longdouble(3), "at cell 1 does not fit a float64"),
            (IDS.reshape(2, 3), DEPTHS.reshape(2, 3).T, "has the shape (3, 2)"),
            (grid, grid.T + 10.0, "has the dimensions ('x', 'y')"),
            (np.ma.masked_equal(IDS, 4), DEPTHS, "ids have no value at index 4"),
            (IDS + 0.5, DEPTHS, "ids are float64"),
            (np.arange(-1, 6).astype(np.uint64), np.arange(9.0, 16), f"include {2**64 - 1}"),
        ]
        for run, (ids, values, complaint) in enumerate(mistakes):
            with pytest.raises(quorra.BadInput, match=re.escape(complaint)):
                send(cluster, run, ids, values)
    with pytest.raises(quorra.BadInput, match="is not in the study"):
        send(cluster, 39, IDS, DEPTHS, step=2**64)
    with pytest.raises(quorra.BadInput, match=f"run is {2**64}"):
        send(cluster, 2**64, IDS, DEPTHS)
    assert NO_VALUE in attempts_at(cluster, 0)[0]["reason"]
    assert cluster.status()["committed"] == 0


def test_data_in_any_container_arrives_unchanged(make_cluster: MakeCluster, saved: Path):
    cluster = make_cluster(STUDY).up()
    with netCDF4.Dataset(saved) as file:
        forms = [
            (np.ma.masked_array(IDS), np.ma.masked_array(DEPTHS, False)),
            ([*IDS, -1], np.ma.masked_greater([*DEPTHS, 1e36], 1e30)),
            (range(6), [DEPTHS[:3], DEPTHS[3:]]),
            (IDS, file["whole"]),
            (IDS, file["packed"]),
            (IDS, xarray.load_dataset(saved)["packed"]),
            (IDS.reshape(2, 3).T, DEPTHS.reshape(2, 3).T),
            (IDS.astype(np.uint64), IDS + 10),
            (IDS, DEPTHS.astype(">f4")),
            (IDS, DEPTHS.astype(np.longdouble)),
        ]
        for run, (ids, values) in enumerate(forms):
            send(cluster, run, ids, values)
    assert_maps_hold_exactly(cluster, range(len(forms)), lambda *_: DEPTHS)
