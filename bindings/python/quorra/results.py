"""A study's maps, as an xarray Dataset."""

from __future__ import annotations

import bisect
import ctypes
import os
from pathlib import Path
from typing import TYPE_CHECKING, Sequence

import numpy as np

from quorra._folder import held
from quorra._native import library
from quorra.errors import QuorraError

if TYPE_CHECKING:
    import xarray


def open(
    study: str | os.PathLike[str],
    *,
    token: str | None = None,
    authority: str | os.PathLike[str] | None = None,
    patience: float | None = None,
    percentiles: float | Sequence[float] = (),
) -> xarray.Dataset:
    """Opens a study at its newest epoch, and stays there. Only what is sliced is read.

    For each field, `depth`, `depth_lower`, `depth_upper` and `depth_rank_error` are (percentile,
    step, cell), and `depth_min` and `depth_max` are (step, cell). `run` has the counted runs' ids,
    ascending, and `attrs["epoch"]` is the epoch. `failed_run` lists the runs that failed, and so
    are left out. docs/guide/results.md has the rest.

    `study` is the study's directory, or the link to its page, or a coordinator's URL with a
    `token`. The servers must then show that they know the token; or, which is safer if others
    have it too, a certificate from `authority`, a copy of the study's authority.pem.
    A stopped study is read from its maps.nc, which is first written afresh if it is out of date.
    `study` may also be such a file by itself, which has only its own percentiles.

    `percentiles` may be any, in place of the study's. Each has its own bounds, but a stated error
    covers only the study's. For those that maps.nc lacks, a stopped study's servers are started
    for a moment, and write a temporary file.

    A read raises Unavailable if a request has no answer after `patience` seconds. By default it
    bears failures for 30 s, and waits for as long as the ranks make progress. One whose epoch has
    been let go, or whose numbers an edit of the study may have changed, raises Expired. No failure
    ever reads as NaN. If the study stops, reads go on from its maps.nc if that holds the same
    epoch, and otherwise raise at once.
    """
    # Solvers import this package too, and need none of these.
    from quorra._api import Api, Stopped
    from quorra._live import live_maps
    from quorra._stopped import archived_maps, current_maps

    chosen = np.unique(np.asarray(percentiles, float)).tolist()
    if not all(0 < one < 100 for one in chosen):
        raise QuorraError(f"percentiles lie between 0 and 100, and {chosen} do not.")
    if isinstance(study, str) and study.startswith(("http://", "https://")):
        api = Api.of_link(study, token, Path(authority) if authority else None, patience)
    elif os.path.isfile(study):
        return archived_maps(Path(study).absolute(), chosen)
    else:
        directory = Path(study).absolute()
        if not any(os.access(directory / name, os.R_OK) for name in ("secret", "spare/secret")):
            raise QuorraError(
                f"{directory} holds no study that you may read.\n"
                "  Give the --dir of one of yours. Or give a study's maps.nc."
            )
        _check(library().quorra_check_directory(bytes(directory)))
        if _is_copy(directory):
            return current_maps(directory, chosen)
        api = Api.of_directory(directory, patience)
        if not api.is_running():
            return current_maps(directory, chosen)
    try:
        return live_maps(api, chosen)
    except Stopped:  # just now
        if api.directory is None:
            raise
        return current_maps(api.directory, chosen)


def _check(status: int) -> None:
    if status:
        raise QuorraError(library().quorra_error().decode(errors="replace"))


def _is_copy(directory: Path) -> bool:
    """A copy's files would let us in to its original."""
    is_copy = ctypes.c_int()
    with held(directory) as folder:
        _check(library().quorra_directory_is_copy(bytes(folder), ctypes.byref(is_copy)))
    return bool(is_copy.value)


def window(
    maps: xarray.Dataset,
    x: tuple[float, float] = (-np.inf, np.inf),
    y: tuple[float, float] = (-np.inf, np.inf),
) -> xarray.Dataset:
    """The cells whose centres lie within these bounds: window(maps, x=(0, 500), y=(100, 900)).

    No map is read until it is used, and then only there. The cells keep their ids. On a grid,
    `grid_shape` becomes that of the window.
    """
    if not {"cell_x", "cell_y"} <= maps.coords.keys() or "cell" not in maps.dims:
        raise QuorraError(
            "these maps lack cell_x or cell_y, so they have no windows.\n  Give the study a [mesh]."
        )
    shape = np.ravel(maps.attrs.get("grid_shape", ())).tolist()
    if len(shape) == 2 and _is_whole_grid(maps, *shape):
        columns = _within(x, maps.cell_x.variable, range(shape[0]))
        rows = _within(y, maps.cell_y.variable, range(0, shape[0] * shape[1], shape[0]))
        part = maps.isel(cell=np.add.outer(np.array(rows, int), np.array(columns, int)).ravel())
        part.attrs = maps.attrs | {"grid_shape": np.array([len(columns), len(rows)])}
    else:
        xs, ys = maps.cell_x.values, maps.cell_y.values
        part = maps.isel(cell=(x[0] <= xs) & (xs <= x[1]) & (y[0] <= ys) & (ys <= y[1]))
        part.attrs = {name: value for name, value in maps.attrs.items() if name != "grid_shape"}
    if part.sizes["cell"] == 0:
        raise QuorraError(
            f"no cell's centre lies within x = {x} and y = {y}.\n"
            "  Give the least and the greatest of each, in the units of cell_x and cell_y."
        )
    return part


def _is_whole_grid(maps: xarray.Dataset, columns: int, rows: int) -> bool:
    """A selection keeps the `grid_shape` of the dataset from which it was made."""
    ids = maps.indexes["cell"]
    return bool(ids.size == columns * rows and ids.is_monotonic_increasing and ids.is_unique)


def _within(bounds: tuple[float, float], positions: xarray.Variable, cells: range) -> range:
    """Those of `cells`, along which the positions ascend. It reads only a few."""

    def position(cell: int) -> float:
        return float(positions[cell].values)

    first = bisect.bisect_left(cells, bounds[0], key=position)
    return cells[first : bisect.bisect_right(cells, bounds[1], key=position)]


def at_resolution(maps: xarray.Dataset, field: str) -> xarray.DataArray:
    """Where a percentile is known to float32's seven digits, but its rank is not.

    Several runs were rounded to that one value. To rank them, give the field precision = "float64".
    `maps` is a dataset, or a slice of it.
    """
    return maps[field + "_rank_error"] == np.finfo(np.float32).tiny
