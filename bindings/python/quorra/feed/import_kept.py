"""Another study's kept values, as the runs of an import."""

from __future__ import annotations

import hashlib
import shutil
from pathlib import Path
from typing import Any, Iterator

import numpy as np

import quorra
from quorra._api import Api
from quorra.errors import BadInput
from quorra.feed import datums, quantities
from quorra.feed.import_contents import ArrayDigest, contents_from
from quorra.feed.import_files import Contents, Finished
from quorra.feed.import_record import FOLDER, Record, note_attempt, without_the_taken
from quorra.feed.output import Step

_VALUES_AT_ONCE = 1 << 24


def _why_unfit(field: dict[str, Any]) -> str:
    """To follow its name. Empty if its values can be taken."""
    reasons = {
        "does not keep its values": not field["keep_values"],
        "keeps its values only to within an error": field["absolute_error"] is not None,
        'may be "never", which no run can send': field["never"],
        "is on another place than the study's mesh": field["place"] != "mesh",
    }
    return next((why for why, holds in reasons.items() if holds), "")


def _times_in(field: dict[str, Any]) -> dict[str, Any] | None:
    time = field["time"] if field["steps"] > 1 else None
    names = ("times", "units") if time and time["step"] is None else ("start", "step", "units")
    return time and {name: time[name] for name in names}


def origin_in(study: dict[str, Any]) -> str:
    """How the origin of each of its runs begins."""
    return f"{study['name']}-{study['study_id']}/"


class KeptRuns:
    """The runs that have counted in the study at `directory`, whose servers must be up.

    `chosen` are the arguments of --field, as NEW or NEW=KEPT. By default all that fit are taken.
    """

    def __init__(self, directory: Path, chosen: list[str]) -> None:
        self._directory = directory
        self._study = Api.of_directory(directory, None).json("/v1/study")
        every = {one["name"]: one for one in self._study["fields"]}
        self.chosen = chosen or [name for name in every if not _why_unfit(every[name])] or [*every]
        self._fields = {}
        for text in self.chosen:
            name, _, kept = text.partition("=")
            field = every.get(kept or name)
            if why := _why_unfit(field) if field else "is no field":
                raise BadInput(
                    f"'{kept or name}' of {directory} {why}, so nothing was imported.\n  Choose "
                    "fields that have keep_values and no absolute_error, or import the runs' files."
                )
            self._fields[name] = every[kept or name]
        if len(self._study["scenarios"]) > 1:
            raise BadInput(f"{directory} has several scenarios, which one map would mix.")
        self._maps = quorra.open(directory)
        self._record = Record.read(directory / FOLDER / "runs.json")
        self._imported = {it.run: it for it in without_the_taken(self._record.entries, directory)}
        self._positions: dict[str, int] = {}  # in the maps, by how each run is shown

    def is_weighted(self) -> bool:
        weights = np.ravel(self._maps.get("run_weight", []))
        return len(np.unique(weights[weights > 0])) > 1

    def fields_of_files(self) -> list[str]:
        """The --field with which its runs' files were imported, if that gave these fields."""
        names = [text.partition("=")[0].partition("@")[0] for text in self._record.fields]
        is_same = sorted(names) == sorted(self.chosen) and not self._record.other_fields
        return self._record.fields if is_same else [*self._fields]

    def found(self) -> list[Finished]:
        """Without the withdrawn ones. One that was imported there is known as it was before."""
        maps, runs = self._maps, []
        columns = {name: maps[f"parameter_{name}"].values for name in self._study["parameters"]}
        any_field = self._values(next(iter(self._fields.values())))
        is_withdrawn = np.isnan(any_field[(slice(None), *[0] * (any_field.ndim - 1))].values)
        for index in np.flatnonzero(~is_withdrawn):
            run = int(maps.run[index])
            one = self._run(run, {name: str(column[index]) for name, column in columns.items()})
            self._positions[one.shown] = int(index)
            one.path = one.name
            if (entry := self._imported.get(run)) and entry.digest:
                one.path, one.stamp, one.contents = entry.path, entry.stamp, entry.contents()
                one.written, one.inode, one.known_at = entry.written, entry.inode, entry.known_at
            runs.append(one)
        if not runs:
            raise BadInput(f"no run has counted in {self._directory}.")
        return runs

    def missing(self) -> list[Finished]:
        """The runs that found() has passed over. They have no `path`."""
        runs, counted = [], set(self._maps.run.values.tolist())
        for it in Api.of_directory(self._directory, None).runs():
            one = self._run(it["run"], {name: str(v) for name, v in it["parameters"].items()})
            if it["run"] not in counted:  # and not only withdrawn
                one.fault = "it has not counted there, so its rate is missing here too."
            runs += [one] * (one.shown not in self._positions)
        return runs

    def _run(self, run: int, inputs: dict[str, str]) -> Finished:
        """Its origin is the first study of a chain, so it is one run by whichever way it comes."""
        entry = self._imported.get(run)
        origin = entry.origin if entry and entry.origin else f"{origin_in(self._study)}{run}"
        one = Finished(f"run {run} of {self._directory}", "", origin, {}, inputs, origin=origin)
        one.digest = hashlib.sha256(origin.encode()).hexdigest()[:32]
        if entry and entry.name:
            one.name, one.digest = entry.name, entry.digest or one.digest
        return one

    def contents_of(self, found: Finished, dry_values: dict[str, list[float]]) -> Contents:
        """As a file with its values would have them."""
        arrays = []
        for name, field in self._fields.items():
            arrays.append(ArrayDigest([field.get("dry_mark", np.nan), *dry_values[name]]))
            for values in self._steps(field, found, 0, field["steps"]):
                arrays[-1].add(Step(values))
        return contents_from(arrays)

    def _steps(self, field: dict[str, Any], found: Finished, first: int, end: int) -> Iterator[Any]:
        values = self._values(field)[self._positions[found.shown]]
        at_once = max(1, _VALUES_AT_ONCE // field["cells"])
        for step in range(first, min(end, field["steps"]), at_once):
            yield from np.asarray(
                values[step : min(step + at_once, end)] if values.ndim > 1 else [values]
            )

    def keys(self, mesh: dict[str, Any] | None, mesh_file: Path) -> dict[str, Any]:
        """For a new study. `mesh` is this one's [mesh], whose file is copied to `mesh_file`."""
        if mesh and "file" in mesh:
            mesh = mesh | {"file": shutil.copyfile(mesh["file"], mesh_file)}
        longest = max(self._fields.values(), key=lambda field: field["steps"])
        keys = {self._study["places"][0]["at"]: self._study["cells"], "mesh": mesh, "fields": {}}
        for name, field in self._fields.items():
            own = {key: field[key] or None for key in ("units", "precision", "keep_values")}
            if field["low_is_worse"] or (self._study["weighting"] or {}).get("return_periods"):
                own["low_is_worse"] = field["low_is_worse"]
            if (field["steps"], _times_in(field)) != (longest["steps"], _times_in(longest)):
                own |= {"steps": field["steps"], "time": _times_in(field)}
            keys["fields"][name] = own | {"missing": field.get("dry_mark")}
        return keys | {"steps": longest["steps"], "time": _times_in(longest)}

    def check_fits(self, target: dict[str, Any], stated: dict[str, Any]) -> None:
        """`target` is the other study's description, and `stated` the keys given for its fields.

        Attaching compares the meshes.
        """
        if target["study_id"] == self._study["study_id"]:
            raise BadInput(f"{self._directory} is this very study, so its runs would count twice.")
        for theirs in (one for one in target["fields"] if one["name"] in self._fields):
            ours = self._fields[theirs["name"]]
            differences = {
                "cells": ours["cells"] != theirs["cells"],
                "steps": ours["steps"] != theirs["steps"],
                "units": quantities.are_unlike(ours["units"], theirs["units"])
                or bool(datums.difference(ours["units"], theirs["units"])),
                "low_is_worse": ours["low_is_worse"] > theirs["low_is_worse"]
                and "low_is_worse" not in stated.get(theirs["name"], {}),
                "time": len({repr(it) for it in map(_times_in, (ours, theirs)) if it}) > 1,
                "dry_mark": ours.get("dry_mark") not in (None, theirs.get("dry_mark")),
            }
            for key in (key for key, differs in differences.items() if differs):
                raise BadInput(
                    f"'{ours['name']}' of {self._directory} has the {key} {ours.get(key)}, and the "
                    f"study's '{theirs['name']}' has {theirs.get(key)}. Nothing was imported."
                )

    def centres(self) -> Any:
        axes = [
            self._maps[name].values for name in ("cell_x", "cell_y", "cell_z") if name in self._maps
        ]
        return np.stack(axes, -1) if axes else None

    def send(self, run_id: int, found: Finished, target: Path, centres: Any, notes: bool) -> None:
        """Any thread may call it. It `notes` its attempt if the run may have any id."""
        cells = self._study["cells"]
        with quorra.attach(np.arange(cells), dir=target, run=run_id, centres=centres) as run:
            if notes:
                note_attempt(target, run_id, run.attempt)
            at_once = max(1, _VALUES_AT_ONCE // cells)
            for first in range(0, run.steps, at_once):
                for name, field in self._fields.items():
                    steps = self._steps(field, found, first, first + at_once)
                    for step, of_step in enumerate(steps, first):
                        is_dry = of_step == field.get("dry_mark", np.nan)
                        run.send(name, step, np.where(is_dry, np.nan, of_step))

    def _values(self, field: dict[str, Any]) -> Any:
        return self._maps[f"{field['name']}_values"].variable
