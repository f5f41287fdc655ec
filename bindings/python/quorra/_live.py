"""One epoch of a running study, as an xarray backend with the same variables as maps.nc."""

from __future__ import annotations

import contextlib
import functools
import math
import threading
import weakref
from typing import Any, Callable, Iterator
from urllib.parse import quote

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from quorra._answers import require
from quorra._api import Api, Stopped
from quorra._stopped import read_saved
from quorra.errors import QuorraError, Unavailable

_REQUEST_BYTES = 128 << 20
# Starting a program to read from the ranks repays itself from about this size.
_BULK_BYTES = 16 << 20
_BULK_REQUEST_BYTES = 2 << 30
_MOST_LISTED_STEPS = 2000  # a request's address has to hold them
_WORTHWHILE_GAP = 4096  # cells that cost as much as one more request

# The suffix, the statistic (or the axis that has one at each place), the plane and the meaning.
_VARIABLES = [
    ("", "percentile", "estimate", "percentile of {} over the runs"),
    ("_lower", "percentile", "lower", "lower bound on the exact percentile of {}"),
    ("_upper", "percentile", "upper", "upper bound on the exact percentile of {}"),
    (
        "_rank_error",
        "percentile",
        "rank_error",
        "bound on the rank error of the percentile of {}, as a fraction of the runs",
    ),
    ("_min", "min", "estimate", "minimum of {} over the runs"),
    ("_max", "max", "estimate", "maximum of {} over the runs"),
    (
        "_exceedance",
        "threshold",
        "estimate",
        "share of the runs in which {} is above the threshold",
    ),
    ("_exceedance_lower", "threshold", "lower", "lower bound on the exceedance of {}"),
    ("_exceedance_upper", "threshold", "upper", "upper bound on the exceedance of {}"),
]

Indices = NDArray[np.int64]


class Snapshot:
    """Keeps the newest epoch pinned, until it is closed or nothing refers to it."""

    def __init__(self, api: Api, study_id: str) -> None:
        answer = api.json("/v1/snapshot")
        self.api = api
        self.epoch: int = answer["epoch"]
        self.manifest: list[int] = answer["manifest"]
        self.planned_runs: int = answer["planned_runs"]
        self.failed: list[int] = answer["failed"]
        self._identity = {"study_id": study_id, "bookmark": answer["epoch_bookmark"]}
        closed = threading.Event()
        self.close = weakref.finalize(self, closed.set)
        # Often enough that a new leader, which knows no pins, soon hears of it.
        period = min(answer["pin_seconds"] / 4, 5.0)
        threading.Thread(target=_renew, args=(api, self.epoch, period, closed), daemon=True).start()

    def lasting(self, name: str, read: Callable[..., Any]) -> Callable[..., Any]:
        """`read`, which turns to that variable of maps.nc once the servers have stopped."""

        def read_from_either(*indices: Indices) -> Any:
            with contextlib.suppress(Stopped):
                return read(*indices)
            saved = (self.api.directory, self._identity, self.epoch, len(self.manifest))
            return read_saved(*saved, name, indices)

        return read_from_either


def _renew(api: Api, epoch: int, period: float, closed: threading.Event) -> None:
    while not closed.wait(period):
        with contextlib.suppress(QuorraError):  # the next read raises, if it matters
            if api.is_running():
                api.json(f"/v1/snapshot?epoch={epoch}")


def _indices(key: Any, size: int) -> Indices:
    if isinstance(key, slice):
        return np.arange(*key.indices(size))
    if np.any((key < -size) | (key >= size)):
        raise IndexError(f"index {key} is out of bounds for a dimension of size {size}")
    return np.asarray(key % size)


class _LazyArray(BackendArray):
    """`read` gets distinct ascending indices for each axis, none of them empty."""

    def __init__(self, shape: tuple[int, ...], dtype: str, read: Callable[..., Any]) -> None:
        self.shape = shape
        self.dtype = np.dtype(dtype)
        self._read = read

    def __deepcopy__(self, memo: Any) -> _LazyArray:
        return self  # it never changes

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, indexing.VectorizedIndexer):
            return self._outer(key.tuple)  # xarray 2023.1's adapter gets reversed slices wrong
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._outer)

    def _outer(self, key: tuple[Any, ...]) -> NDArray[Any]:
        wanted = [_indices(one, size) for one, size in zip(key, self.shape)]
        shape = tuple(one.size for one in wanted if one.ndim > 0)
        if 0 in shape:
            return np.empty(shape, self.dtype)
        flat = [one.ravel() for one in wanted]
        distinct = [one if np.all(one[1:] > one[:-1]) else np.unique(one) for one in flat]
        values = self._read(*distinct)
        for axis, (asked, read) in enumerate(zip(flat, distinct)):
            if asked is not read:
                values = values.take(np.searchsorted(read, asked), axis)
        return np.asarray(values).reshape(shape)

    def variable(self, dimensions: tuple[str, ...], meaning: str, units: str) -> xr.Variable:
        return xr.Variable(dimensions, indexing.LazilyIndexedArray(self), _labels(meaning, units))


def _labels(meaning: str, units: str = "") -> dict[str, str]:
    return {"long_name": meaning, "units": units} if units else {"long_name": meaning}


def _covers(cells: Indices, most: int) -> Iterator[tuple[slice, range]]:
    """Cuts `cells` into pieces, each with a range of at most `most` cells that includes it."""
    gaps = np.diff(cells)
    stride = int(np.gcd.reduce(gaps)) or 1
    breaks = np.flatnonzero(gaps > _WORTHWHILE_GAP * stride) + 1
    for first, end in zip([0, *breaks], [*breaks, cells.size]):
        while first < end:
            stop = min(end, int(np.searchsorted(cells, cells[first] + most * stride)))
            yield slice(first, stop), range(cells[first], cells[stop - 1] + 1, stride)
            first = stop


def _read_maps(
    snapshot: Snapshot,
    field: dict[str, str],
    plane: str,
    statistics: list[str],
    chosen: Indices,
    steps: Indices,
    cells: Indices,
) -> NDArray[Any]:
    values = np.empty((chosen.size, steps.size, cells.size), field["precision"])
    common = (
        f"/v1/maps/{field['name']}?epoch={snapshot.epoch}&manifest=false&planes={plane}"
        f"&statistics={','.join(statistics[i] for i in chosen)}"
    )
    fill = functools.partial(_fill, values, steps, cells, common, field["name"], snapshot.epoch)

    def read_by_size(target: str, **expected: Any) -> NDArray[Any]:
        bulk = math.prod(expected["shape"]) * values.itemsize >= _BULK_BYTES
        return (snapshot.api.maps_from_ranks if bulk else snapshot.api.maps)(target, **expected)

    if snapshot.api.directory and values.nbytes >= _BULK_BYTES:
        with contextlib.suppress(Unavailable):
            return fill(read_by_size, _BULK_REQUEST_BYTES)
    return fill(snapshot.api.maps, _REQUEST_BYTES)


def _fill(
    values: NDArray[Any],
    steps: Indices,
    cells: Indices,
    common: str,
    field: str,
    epoch: int,
    read: Callable[..., NDArray[Any]],
    request_bytes: int,
) -> NDArray[Any]:
    most = max(1, request_bytes // (len(values) * values.itemsize))
    for piece, cover in _covers(cells, most):
        whole = len(cover) == piece.stop - piece.start
        picked: Any = slice(None) if whole else (cells[piece] - cover.start) // cover.step
        at_once = min(most // len(cover), _MOST_LISTED_STEPS)
        for first in range(0, steps.size, at_once):
            some = slice(first, first + at_once)
            answer = read(
                f"{common}&steps={','.join(map(str, steps[some]))}"
                f"&cells={cover.start}:{cover.stop}:{cover.step}",
                field=field,
                epoch=epoch,
                dtype=values.dtype.name,
                shape=[len(values), 1, steps[some].size, len(cover)],
            )
            values[:, some, piece] = answer[:, 0][..., picked]
    return values


def _maps(snapshot: Snapshot, study: Any, field: dict[str, str]) -> dict[str, xr.Variable]:
    axes = {
        "percentile": [f"p{percentile}" for percentile in study["percentiles"]],
        "threshold": [quote(f"exceed:{threshold}") for threshold in study["thresholds"]],
    }
    variables = {}
    for suffix, statistic, plane, meaning in _VARIABLES:
        sizes = {"step": study["steps"], "cell": study["cells"]}
        if statistic not in axes:
            read = functools.partial(_read_extreme, snapshot, field, statistic)
        elif axes[statistic]:
            sizes = {statistic: len(axes[statistic]), **sizes}
            read = functools.partial(_read_maps, snapshot, field, plane, axes[statistic])
        else:
            continue
        units = "1" if plane == "rank_error" or statistic == "threshold" else field["units"]
        name = field["name"]
        read_lasting = snapshot.lasting(name + suffix, read)
        array = _LazyArray(tuple(sizes.values()), field["precision"], read_lasting)
        variables[name + suffix] = array.variable(tuple(sizes), meaning.format(name), units)
    return variables


def _read_extreme(
    snapshot: Snapshot,
    field: dict[str, str],
    statistic: str,
    steps: Indices,
    cells: Indices,
) -> Any:
    return _read_maps(snapshot, field, "estimate", [statistic], np.array([0]), steps, cells)[0]


def _positions(snapshot: Snapshot, study: Any) -> dict[str, xr.Variable]:
    if study["mesh"] is None:
        return {}
    fetch_mesh = functools.cache(lambda: snapshot.api.mesh(study))

    def read(axis: int, cells: Indices) -> Any:
        mesh, arrays = fetch_mesh()
        if mesh["kind"] == "grid":
            index = np.unravel_index(cells, mesh["shape"], order="F")[axis]
            return mesh["origin"][axis] + (index + 0.5) * mesh["spacing"][axis]
        where = mesh["arrays"]["centres"]
        centres = np.frombuffer(arrays, where["dtype"], where["count"], where["offset"])
        return centres.reshape(-1, 3)[cells, axis]

    return {
        f"cell_{name}": _LazyArray(
            (study["cells"],),
            "float64",
            snapshot.lasting(f"cell_{name}", functools.partial(read, axis)),
        ).variable(("cell",), f"{name} of the cell's centre", study["mesh_units"])
        for axis, name in enumerate("xyz"[: len(study["grid_shape"]) or 3])
    }


def _parameters(snapshot: Snapshot, names: list[str]) -> dict[str, xr.Variable]:
    # A run that had failed may be running again by now, but will always have lost an attempt.
    runs = snapshot.api.json("/v1/runs?state=committed,resubmitted")["runs"] if names else []
    rows = {run["run"]: run["parameters"] for run in runs}
    listed = snapshot.manifest + snapshot.failed
    require(all(rows.get(run, {}).keys() >= set(names) for run in listed), "/v1/runs")
    return {
        f"{prefix}parameter_{name}": xr.Variable(
            f"{prefix}run",
            [rows[run][name] for run in ids],
            _labels(f"{name} of each {noun}"),
        )
        for prefix, noun, ids in [
            ("", "run", snapshot.manifest),
            ("failed_", "failed run", snapshot.failed),
        ]
        for name in names
    }


def _axes(snapshot: Snapshot, study: Any) -> dict[str, Any]:
    steps = np.arange(study["steps"])
    axes = {
        "percentile": (
            "percentile",
            study["percentiles"],
            _labels("percentile", "percent"),
        ),
        "step": ("step", steps, _labels("timestep")),
        "cell": ("cell", np.arange(study["cells"]), _labels("global cell id")),
        "run": (
            "run",
            np.array(snapshot.manifest, np.int64),
            _labels("run id, in commit order"),
        ),
        "failed_run": (
            "failed_run",
            np.array(snapshot.failed, np.int64),
            _labels("id of a run that failed, and is not in the maps"),
        ),
    }
    if thresholds := study["thresholds"]:
        axes["threshold"] = (
            "threshold",
            thresholds,
            _labels("threshold, in the field's units"),
        )
    if time := study["time"]:
        times = time["start"] + steps * time["step"]
        axes["time"] = ("step", times, _labels("simulated time", time["units"]))
    return axes


class LiveStudy(BackendEntrypoint):
    open_dataset_parameters = ("filename_or_obj", "drop_variables")

    def open_dataset(self, filename_or_obj: Any, drop_variables: Any = None, **_: Any) -> Any:
        api: Api = filename_or_obj
        study = api.json("/v1/study")
        snapshot = Snapshot(api, study["study_id"])
        variables = _parameters(snapshot, study["parameters"])
        for field in study["fields"]:
            variables.update(_maps(snapshot, study, field))
        labels = {
            "title": study["name"],
            "epoch": snapshot.epoch,
            "estimator": study["estimator"],
        }
        labels["planned_runs"] = snapshot.planned_runs
        if snapshot.failed:
            labels["warning"] = (
                f"{len(snapshot.failed)} of the {snapshot.planned_runs} planned runs failed: see "
                "failed_run. The maps leave them out, which biases the percentiles if failure "
                "depends on the parameters."
            )
        if study["stated_error"]:
            labels["stated_error"] = study["stated_error"]["statement"]
        if study["grid_shape"]:
            labels["grid_shape"] = np.array(study["grid_shape"])
        dataset = xr.Dataset(
            variables, _axes(snapshot, study) | _positions(snapshot, study), labels
        )
        dataset.set_close(snapshot.close)
        return dataset.drop_vars(drop_variables) if drop_variables else dataset
