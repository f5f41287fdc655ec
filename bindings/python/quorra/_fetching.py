"""Fetches some steps and cells of a snapshot's field, in requests of a bounded size."""

from __future__ import annotations

import contextlib
import functools
import math
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np
from numpy.typing import NDArray

from quorra._answers import read_gauge, value_shape
from quorra._lazy import WORTHWHILE_GAP, Indices, among, covers
from quorra._snapshot import Snapshot
from quorra.errors import Unavailable

_REQUEST_BYTES = 128 << 20
# Starting a program to read from the ranks repays itself from about this size.
_BULK_BYTES = 16 << 20
_BULK_REQUEST_BYTES = 2 << 30
_MOST_LISTED_STEPS = 2000  # a request's address has to hold them
_CHAIN_STEPS = 8  # which a field with an absolute_error stores together
_GAUGE_VALUES = 1 << 21  # that a coordinator gathers for one answer
_WORTHWHILE_VALUES = 1 << 16  # kept values that cost as much as one more request
_BOX_OVER_CELLS = 4  # how many times the cells that are wanted a box may have
_MOST_ROWS = 4096  # of one box


class _Request(NamedTuple):
    """For a `piece` of the cells that are wanted, which are `picked` from the `cells` that come."""

    piece: slice
    query: str
    cells: int
    picked: Any


def _requests(snapshot: Snapshot, field: Any, cells: Indices, most: int) -> Iterator[_Request]:
    """Each is for at most `most` cells. On a grid, a window's rows are asked for together."""
    place = next(one for one in snapshot.study["places"] if one["name"] == field["place"])
    if len(place["grid_shape"]) == 2 and np.count_nonzero(np.diff(cells) != 1) > 1:
        rows, columns = np.divmod(cells, value_shape(place)[0])
        west, width = columns.min(), np.ptp(columns) + 1
        if width <= most and width * (np.ptp(rows) + 1) <= _BOX_OVER_CELLS * cells.size:
            for piece, band in covers(rows, min(most // width, _MOST_ROWS), strided=False):
                picked = (rows[piece] - band.start) * width + columns[piece] - west
                box = f"box={west}:{west + width},{band.start}:{band.stop}"
                yield _Request(piece, box, int(width) * len(band), picked)
            return
    for piece, cover in covers(cells, most):
        query = f"cells={cover.start}:{cover.stop}:{cover.step}"
        yield _Request(piece, query, len(cover), among(cover, cells[piece]))


def fetch_maps(
    snapshot: Snapshot,
    field: dict[str, str],
    query: str,
    steps: Indices,
    cells: Indices,
    statistics: list[str],
    planes: list[str],
) -> NDArray[Any]:
    values = np.empty((len(statistics), len(planes), steps.size, cells.size), field["precision"])
    common = (
        f"/v1/maps/{field['name']}?epoch={snapshot.epoch}&manifest=false&planes={','.join(planes)}"
        f"&statistics={','.join(statistics)}{query}"
    )
    together = min(_CHAIN_STEPS, max(steps.size, 1)) if field.get("absolute_error") else 1
    requests = functools.partial(_requests, snapshot, field, cells)
    fill = functools.partial(
        _fill, values, steps, together, requests, common, field["name"], snapshot.epoch
    )
    return _by_the_quickest_way(snapshot, values, fill)


def _by_the_quickest_way(
    snapshot: Snapshot, values: NDArray[Any], fill: Callable[..., NDArray[Any]]
) -> NDArray[Any]:
    """`fill` fills the values, given a way to read and the most bytes to ask for at once."""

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
    together: int,
    requests: Callable[[int], Iterator[_Request]],
    common: str,
    field: str,
    epoch: int,
    read: Callable[..., NDArray[Any]],
    request_bytes: int,
) -> NDArray[Any]:
    most = max(1, request_bytes // (math.prod(values.shape[:2]) * values.itemsize * together))
    are_consecutive = bool((np.diff(steps) == 1).all())
    most_steps = most if are_consecutive else _MOST_LISTED_STEPS // together
    for piece, query, count, picked in requests(most):
        at_once = min(most // count, most_steps) * together
        for first in range(0, steps.size, at_once):
            some = slice(first, first + at_once)
            asked = steps[some]
            named = f"{asked[0]}:{asked[-1] + 1}" if are_consecutive else ",".join(map(str, asked))
            answer = read(
                f"{common}&steps={named}&{query}",
                field=field,
                epoch=epoch,
                dtype=values.dtype.name,
                shape=[*values.shape[:2], steps[some].size, count],
            )[..., picked]
            if answer.shape == values.shape and answer.flags.writeable:
                return answer  # so `values` never takes any memory
            values[:, :, some, piece] = answer
    return values


def fetch_kept(snapshot: Snapshot, field: Any, *indices: Indices) -> Any:
    """The indices are of the runs by id, the steps if the field has that axis, and the cells."""
    row_of = np.argsort(snapshot.places[indices[0]])
    runs, cells = snapshot.places[indices[0]][row_of], indices[-1]
    steps = indices[1] if len(indices) == 3 else np.array([0])
    values = np.empty((runs.size, steps.size, cells.size), field["precision"])
    same_weights = f"&weights_digest={snapshot.weighting['digest']}" * field["keep_values"]

    def fill(read: Callable[..., NDArray[Any]], request_bytes: int) -> NDArray[Any]:
        # The ranks read every step, and the cells in between.
        most = max(1, request_bytes // (field["steps"] * values.itemsize))
        for piece, query, count, picked in _requests(snapshot, field, cells, most):
            spanned = count if query.startswith("box") else np.ptp(cells[piece]) + 1
            at_once = max(1, most // spanned)
            gap = 1 + min(WORTHWHILE_GAP, _WORTHWHILE_VALUES // (count * steps.size))
            for rows, places in covers(runs, at_once, strided=False, gap=gap):
                for first in range(0, steps.size, _MOST_LISTED_STEPS):
                    some = slice(first, first + _MOST_LISTED_STEPS)
                    answer = read(
                        f"/v1/values/{field['name']}?epoch={snapshot.epoch}"
                        f"&runs={places.start}:{places.stop}"
                        f"&steps={','.join(map(str, steps[some]))}"
                        f"&{query}{same_weights}",
                        field=field["name"],
                        epoch=snapshot.epoch,
                        run_ids=snapshot.manifest[places.start : places.stop],
                        dtype=values.dtype.name,
                        shape=[len(places), steps[some].size, count],
                    )
                    answer = answer[among(places, runs[rows])]
                    values[row_of[rows], some, piece] = answer[..., picked]
        return values

    return _by_the_quickest_way(snapshot, values, fill).reshape([one.size for one in indices])


def fetch_values_at_gauges(
    snapshot: Snapshot, field: Any, gauges: Indices, *indices: Indices
) -> Any:
    """The other indices are as for fetch_kept()."""
    cells = np.array(field["gauges"])[gauges, None]
    return np.stack([fetch_kept(snapshot, field, *indices, cell)[..., 0] for cell in cells])


def fetch_gauges(snapshot: Snapshot, study: Any, field: Any, query: str, *indices: Indices) -> Any:
    """The indices are of percentiles, of steps if the field has that axis, and of gauges."""
    percentiles, gauges = indices[0], indices[-1]
    steps = indices[1] if len(indices) == 3 else np.array([0])
    values = np.empty((percentiles.size, steps.size, gauges.size), field["precision"])
    at_once = max(1, _GAUGE_VALUES // (len(snapshot.manifest) + 10 * len(study["percentiles"])))
    for piece, cover in covers(steps, at_once):
        for column, cell in enumerate(field["gauges"][gauge] for gauge in gauges):
            answer = snapshot.api.json(
                f"/v1/gauges/{field['name']}?epoch={snapshot.epoch}&cell={cell}&manifest=digest"
                f"&steps={cover.start}:{cover.stop}:{cover.step}"
                f"&percentiles={','.join(map(str, study['percentiles']))}{query}"
            )
            read = read_gauge(answer, snapshot.epoch, cell, (len(study["percentiles"]), len(cover)))
            picked = (steps[piece] - cover.start) // cover.step
            values[:, piece, column] = read[np.ix_(percentiles, picked)]
    return values.reshape([one.size for one in indices])
