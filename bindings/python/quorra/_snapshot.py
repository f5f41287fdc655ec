"""Keeps one epoch of a running study readable: by a pin, and from maps.nc once the servers stop."""

from __future__ import annotations

import contextlib
import functools
import threading
import weakref
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

import numpy as np
import xarray as xr

from quorra._answers import require
from quorra._api import Api, Stopped
from quorra._basis import check_basis
from quorra._lazy import Indices, LazyArray, Selection
from quorra._manifests import fetch_manifest
from quorra._stopped import basis_on_disk, read_saved
from quorra._variables import attrs_of
from quorra.errors import Expired, QuorraError, Unavailable


class Snapshot:
    """Keeps the newest epoch pinned, until it is closed or nothing refers to it."""

    def __init__(self, api: Api) -> None:
        answer = api.json("/v1/snapshot?manifest=digest")
        self.study = study = api.json("/v1/study")  # the leader's, now that there is a bookmark
        if study["basis"] != answer["basis"]:
            raise Expired("the study was edited while it was being opened.\n  Open it again.")
        self.api = api
        self.epoch: int = answer["epoch"]
        self.planned_runs: int = answer["planned_runs"]
        self.uncounted_runs: int = answer["uncounted_runs"]
        names = study["scenarios"] if len(study["scenarios"]) > 1 else [""]
        require(len(answer["uncounted_by_scenario"]) == len(names), "/v1/snapshot")
        self.uncounted_in = dict(zip(names, answer["uncounted_by_scenario"]))
        self.failed: list[int] = answer["failed"]
        self._identity = {
            "study_id": study["study_id"],
            "bookmark": answer["epoch_bookmark"],
            "uncounted_runs": self.uncounted_runs,
        }
        self.weighting = answer["weighting"]
        self.warning: str = answer.get("warning", "")
        require(isinstance(self.warning, str), "/v1/snapshot")
        ask = functools.partial(_present_basis, api, self.epoch)
        self.check = functools.partial(check_basis, basis=study["basis"], ask=ask)
        closed = threading.Event()
        self.close = weakref.finalize(self, closed.set)
        # Often enough that a new leader, which knows no pins, soon hears of it.
        period = min(answer["pin_seconds"] / 4, 5.0)
        threading.Thread(target=_renew, args=(api, self.epoch, period, closed), daemon=True).start()
        _, self.manifest, self.columns = fetch_manifest(api, study, answer)
        # The dataset has its runs by id. These are their places in the manifest.
        self.places: Indices = np.argsort(np.array(self.manifest, np.int64))

    def array(
        self,
        name: str,
        shape: Iterable[int],
        dtype: str,
        read: Callable[..., Any],
        labels: Sequence[float] = (),
    ) -> _LazyArray:
        """It calls `read`, and turns to that variable of maps.nc once the servers have stopped."""

        def read_from_either(*indices: Indices) -> Any:
            with contextlib.suppress(Stopped):
                return read(*indices)
            saved = (self._identity, self.study["basis"], self.epoch, len(self.manifest))
            return read_saved(_directory_of(self.api), *saved, name, indices, labels)

        return _LazyArray(tuple(shape), dtype, read_from_either)


def _present_basis(api: Api, epoch: int) -> Any:
    with contextlib.suppress(Stopped):
        target = f"/v1/snapshot?epoch={epoch}&brief=true&manifest=digest"
        return api.json(target)["basis"]
    return basis_on_disk(_directory_of(api))


def _directory_of(api: Api) -> Path:
    if api.directory is None:
        raise Unavailable(
            "the study's servers have stopped, so its link can no longer be read.\n  Open the "
            "study again: by its directory, or by the link that `quorra view` prints."
        )
    return api.directory


def _renew(api: Api, epoch: int, period: float, closed: threading.Event) -> None:
    while not closed.wait(period):
        with contextlib.suppress(QuorraError, OSError):  # the next read raises, if it matters
            if api.is_running():
                api.json(f"/v1/snapshot?epoch={epoch}&manifest=digest")


class _LazyArray(LazyArray):
    def variable(self, dimensions: tuple[str, ...], meaning: str, units: str) -> xr.Variable:
        return xr.Variable(dimensions, Selection(self), attrs_of(meaning, units))
