"""Steps that were never written do not count, and XDMF computes only with true values."""

import contextlib
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest

from quorra.errors import BadInput
from quorra.feed.array_files import Hdf5, Netcdf
from quorra.feed.output import Wanted
from quorra.feed.xdmf import Xdmf
from support.open_bugs import is_open

STEPS, NODES = 6, 4


def xdmf(folder: Path, items: list[str]) -> Xdmf:
    grids = "".join(f'<Grid><Attribute Name="H">{item}</Attribute></Grid>' for item in items)
    text = f'<Xdmf><Domain><Grid CollectionType="Temporal">{grids}</Grid></Domain></Xdmf>'
    (folder / "out.xmf").write_text(text)
    return Xdmf(folder / "out.xmf", "")


def values_of(output: Any, **more: Any) -> list[Any]:
    return [step.values.tolist() for step in output.steps(Wanted("H", NODES, **more))]


def slab(step: int, whole: str) -> str:
    choice = f'<DataItem Dimensions="3 2">{step} 0 1 1 1 {NODES}</DataItem>'
    return f'<DataItem ItemType="HyperSlab">{choice}{whole}</DataItem>'


@pytest.mark.parametrize("form", ["hdf5", "netcdf", "slabs", "datasets"])
@pytest.mark.parametrize("written", [3, STEPS])
def test_a_run_ends_with_the_last_step_that_it_stored(
    tmp_path: Path, form: str, written: int
) -> None:
    """The last of those is dry, and is a step all the same."""
    steps = [[1.0 + step] * NODES for step in range(written - 1)] + [[0.0] * NODES]
    with h5py.File(tmp_path / "out.h5", "w") as file:
        whole = file.create_dataset("H", (STEPS, NODES), "f4", chunks=(1, 2))
        each = [file.create_dataset(f"each/{step}", NODES, "f4") for step in range(STEPS)]
        for step, values in enumerate(steps):
            whole[step] = each[step][:] = values
    with netCDF4.Dataset(tmp_path / "out.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("node", NODES)
        file.createVariable("time", "f8", "time")[:] = range(STEPS)
        file.createVariable("H", "f4", ("time", "node"))[:written] = np.ma.masked_equal(steps, 0)
    stored = '<DataItem Format="HDF">out.h5:/{}</DataItem>'.format
    items = [slab(n, stored("H")) if form == "slabs" else stored(f"each/{n}") for n in range(STEPS)]
    others = {"hdf5": Hdf5(tmp_path / "out.h5", ""), "netcdf": Netcdf(tmp_path / "out.nc", "")}
    found = values_of(others.get(form) or xdmf(tmp_path, items))
    assert [[value or 0 for value in step] for step in found] == steps


@pytest.mark.parametrize("form", ["hdf5", "netcdf", "xdmf"])
@pytest.mark.parametrize("axes", [("node",), ("time", "node")])
@pytest.mark.parametrize("is_written", [False, True])
def test_an_array_that_was_never_written_is_not_a_dry_run(
    tmp_path: Path, form: str, axes: tuple[str, ...], is_written: bool
) -> None:
    shape = (STEPS, NODES)[-len(axes) :]
    with h5py.File(tmp_path / "out.h5", "w") as h5, netCDF4.Dataset(tmp_path / "out.nc", "w") as nc:
        nc.createDimension("time", STEPS), nc.createDimension("node", NODES)
        plain, filled = h5.create_dataset("H", shape, "f4"), nc.createVariable("H", "f4", axes)
        if is_written:
            plain[:], filled[:] = 0, np.ma.masked_all(shape, "f4")
    item = '<DataItem Format="HDF">out.h5:/H</DataItem>'
    items = [slab(step, item) for step in range(STEPS)] if "time" in axes else [item]
    others = {"hdf5": Hdf5(tmp_path / "out.h5", ""), "netcdf": Netcdf(tmp_path / "out.nc", "")}
    output = others.get(form) or xdmf(tmp_path, items)
    if is_written:
        assert len(values_of(output)) == len(items)
    else:
        with pytest.raises(BadInput, match="none of its values was ever written"):
            values_of(output)


@pytest.mark.parametrize("written", [3, STEPS])
def test_unwritten_steps_are_found_where_netcdf_fills_nothing(tmp_path: Path, written: int) -> None:
    with netCDF4.Dataset(tmp_path / "out.nc", "w") as file:
        file.createDimension("time", STEPS), file.createDimension("node", NODES)
        keys: Any = {"fill_value": False, "chunksizes": (1, NODES)}
        file.createVariable("H", "f4", ("time", "node"), **keys)[:written] = 1
    assert values_of(Netcdf(tmp_path / "out.nc", "")) == [[1] * NODES] * written


@pytest.mark.parametrize("form", ["HDF", "Binary", "XML"])
@pytest.mark.parametrize("formula", ["SQRT($0 * $0)", "$0 / 1"])
def test_a_function_keeps_infinities_and_dry_ground(
    tmp_path: Path, form: str, formula: str
) -> None:
    values = np.array([[0, 0, 0, 0], [3, np.inf, -9999, -999]], "f4")
    values.tofile(tmp_path / "u.bin")
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file["u"] = values
    text = {"HDF": "u.h5:/u", "Binary": "u.bin", "XML": " ".join(map(str, values.flat))}[form]
    whole = f'<DataItem Format="{form}" Dimensions="2 {NODES}">{text}</DataItem>'
    item = f'<DataItem ItemType="Function" Function="{formula}">{slab(1, whole)}</DataItem>'
    assert values_of(xdmf(tmp_path, [item]), fill_value=-9999, dry_mark=-999) == [
        [3, np.inf, None, None]
    ]


@is_open("nothing in the file tells such a step from a dry one, and the feed does not ask")
@pytest.mark.parametrize("form", ["classic", "contiguous", "skipped"])
def test_a_step_that_was_never_written_is_not_sent_as_dry(tmp_path: Path, form: str) -> None:
    written = [0, 1, 2, 4, 5] if form == "skipped" else [0, 1, 2]
    with h5py.File(tmp_path / "out.h5", "w") as file:
        chunks = (1, NODES) if form == "skipped" else None
        file.create_dataset("H", (STEPS, NODES), "f4", chunks=chunks)[written] = np.ones(
            (len(written), NODES)
        )
    with netCDF4.Dataset(tmp_path / "out.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", STEPS), file.createDimension("node", NODES)
        file.createVariable("H", "f4", ("time", "node"))[written] = 1
    output = Netcdf(tmp_path / "out.nc", "") if form == "classic" else Hdf5(tmp_path / "out.h5", "")
    with contextlib.suppress(BadInput):
        assert values_of(output) == [[1] * NODES] * 3
