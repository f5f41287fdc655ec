"""Passes a run's steps to the study."""

from __future__ import annotations

import os
from typing import Any, Iterator

import numpy as np

import quorra
from quorra import _native
from quorra.errors import BadInput, Refused
from quorra.feed.agreement import are_ordered_unlike
from quorra.feed.ending import Ending
from quorra.feed.meaning import check_made_fields
from quorra.feed.output import Output
from quorra.feed.source import Source

_MOST_HELD_BYTES = 256 << 20


def misfit_of(study_dir: str, place: str, centres: Any) -> str:
    """Why these are not the cells of the place's mesh, if they are not."""
    library, centres = _native.library(), np.ascontiguousarray(centres, float)
    where = os.fsencode(study_dir), place.encode()
    if library.quorra_check_centres(*where, centres.ctypes.data, *centres.shape) == 0:
        return ""
    return library.quorra_error().decode(errors="replace")


class Sender:
    """Attaches with the first step, since only then can the mesh be checked.

    That starts `step_timeout`. A field with few steps says nothing of the solver's pace, so its
    steps are held back until the other output begins.
    """

    def __init__(self, job: dict[str, Any]) -> None:
        self.run: quorra.Run | None = None
        self._job = job
        self._places: set[str] = set()
        self._placed: dict[str, Source] = {}  # for each place, the first source that had centres
        self._footprints: dict[str, Source] = {}  # for each place, the first source that was sent
        self._sent = dict.fromkeys(job["fields"], 0)  # or held back
        self._held: list[tuple[Source, float, Any]] = []
        self._held_bytes = 0

    def has_begun(self) -> bool:
        return any(self._sent.values())

    def has_attached(self) -> bool:
        return bool(self._places)

    def is_part_way(self) -> bool:
        """Whether some field has begun, and has more steps to come."""
        return any(
            0 < sent < self._job["fields"][name]["steps"] for name, sent in self._sent.items()
        )

    def begin(self, sources: list[Source]) -> None:
        """Call before any is read."""

    def send_from(self, sources: list[Source], output: Output) -> None:
        """Step by step, so that none need wait in memory for another that it is combined with."""
        unspent = {source: self._steps_in(source, output) for source in sources}
        while unspent:
            for source, steps in list(unspent.items()):
                if (values := next(steps, None)) is None:
                    del unspent[source]
                else:
                    self.send(source, values)

    def _steps_in(self, source: Source, output: Output) -> Iterator[Any]:
        return source.steps_in(output)

    def send(self, source: Source, values: Any) -> None:
        if self._sent[source.field] == source.steps and not source.by_time:
            raise BadInput(
                f"{source.files} holds more than the {source.steps} steps of '{source.field}'.\n"
                "  Correct the study's steps, or choose some: @1: leaves out the first."
            )
        if self._sent[source.field] == 0:
            self._check_footprint(source)
        if self._sent[source.field] == 0 and source.centres is not None:
            self._check_mesh(source)
        step = self._sent[source.field] if source.time is None else source.time
        self._sent[source.field] += 1
        if self._may_hold_back(source):
            self._held.append((source, step, values.copy()))
            self._held_bytes += values.nbytes
            return
        held, self._held = self._held, []
        for one in [*held, (source, step, values)]:
            self._pass_on(*one)

    def _may_hold_back(self, source: Source) -> bool:
        if self.has_attached() or not self._job["command"] or all(self._sent.values()):
            return False
        most = max(field["steps"] for field in self._job["fields"].values())
        is_rare = source.steps < most and self._held_bytes < _MOST_HELD_BYTES
        return (source.steps == 1 or is_rare) and not source.by_time

    def _pass_on(self, source: Source, when: float, values: Any) -> None:
        if source.place not in self._places:
            self._attach(source)
        assert self.run
        if source.by_time:
            self.run.send_at(source.field, when, values)
        else:
            self.run.send(source.field, int(when), values)

    def is_on_own_place(self, source: Source) -> bool:
        return source.place == self._job["own_place"]["name"]

    def _attach(self, source: Source) -> None:
        own_place = self._job["own_place"]
        if not self.run:
            own = self._footprints.get(own_place["name"])
            ids = own.ids() if own else np.arange(own_place["cells"])
            is_placed = own and (own is source or own.footprint.ids is not None)
            centres = own.centres_to_attach() if own and is_placed else None
            where = {"dir": self._job["dir"], "run": self._job.get("run")}
            self.run = quorra.attach(ids, centres=centres, **where)
        if not self.is_on_own_place(source):
            self.run.attach_place(source.place, source.ids(), source.centres_to_attach())
        if source.footprint.ids is not None:  # the feed has read the whole run's files
            self.run.declare_footprint(len(source.footprint.ids), source.place)
        self._places.add(source.place)

    def _check_footprint(self, source: Source) -> None:
        is_late = self.has_attached() and source.place not in self._footprints
        if is_late and self.is_on_own_place(source) and source.footprint.ids is not None:
            raise BadInput(
                f"{source.files} has a footprint, but came after the files of another place.\n  "
                "Let the solver write its first step before those."
            )
        first = self._footprints.setdefault(source.place, source)
        if not np.array_equal(first.footprint.ids, source.footprint.ids):
            raise BadInput(
                f"{first.files} and {source.files} have different cells, or another order.\n  "
                "A run has one footprint on each place. Write the same cells for every field."
            )

    def _check_mesh(self, source: Source) -> None:
        """Attaching checks only the centres of the first field on each place, if that has any."""
        if source.footprint.ids is None and (misfit := source.misfit(source.centres)):
            raise BadInput(
                f"the run was refused: in {source.files}, {misfit}.\n  If its cells are in the "
                "study's order all the same, add --any-mesh."
            )
        if source.centres_to_attach() is None:
            return
        if (first := self._placed.setdefault(source.place, source)) is source:
            return
        if are_ordered_unlike(first.centres_to_attach(), source.centres_to_attach()):
            raise BadInput(
                f"{first.files} and {source.files} have the cells of one mesh in different orders."
                "\n  Name an array of their ids with --ids."
            )

    def is_short(self, source: Source) -> bool:
        return bool(source.shortfall(self._sent[source.field]))

    def finish(self, sources: list[Source], ending: Ending) -> None:
        for source in sources:
            if part := source.shortfall(sent := self._sent[source.field]):
                fact = f"the solver has ended, and {source.files} held {part} of '{source.field}'."
                if not (sent and source.may_end_early):
                    raise BadInput(fact)
                if doubt := ending.doubt():
                    raise BadInput(f"{fact}\n  {doubt}")
            source.check_times()
        if ending.is_named and all(one.by_time or one.steps == 1 for one in sources):
            if doubt := ending.doubt():  # no count of steps shows that the run is whole
                raise BadInput(doubt)
        check_made_fields(self._job["made_fields"], {one.field: one.terms for one in sources})
        self._commit(sources)

    def abandon(self, reason: str) -> None:
        if self.run:
            self.run.abandon(reason)

    def _commit(self, sources: list[Source]) -> None:
        assert self.run
        # With --any-mesh there are no centres to show that an edit of the mesh has turned a raster.
        for source in (one for one in sources if one.directions):
            what = f"'{source.field}' along {' and '.join(sorted(source.directions))}"
            order = " and ".join(map(" ".join, source.directions.items()))
            self.run._declare_order(what, order)
        for source in (one for one in sources if one.bare_interval()):
            what = f"the steps of '{source.field}', or their interval,"
            self.run._declare_order(what, source.bare_interval())
        for source in (one for one in sources if one.times_gone_by() is not None):
            now = self.run.times_of(source.field)  # which binds the study to them
            if now.size and not np.allclose(
                now, source.times_gone_by(), 1e-13, 1e-9 * float(np.ptp(now))
            ):
                raise BadInput(
                    f"the times of '{source.field}' were edited during this run.\n  Run it again."
                )
        shared = [it for one in sources for it in one.units_for_all()]
        for what, form, _ in shared:
            self.run._declare_order(what, form)
        self.run._declare_ended()
        try:
            self._finish(self.run)
        except Refused as error:
            for what, _, units in (one for one in shared if f" {one[0]} is not" in str(error)):
                raise BadInput(
                    f"its files say {units}, and the other runs differ in the {what}.\n  One map "
                    "cannot mix them. Convert this run's in an expression, as in =h * 0.3048."
                ) from None
            raise

    def _finish(self, run: quorra.Run) -> None:
        print(f"quorra feed: run {run.id} counts from epoch {run.finish()}.", flush=True)
