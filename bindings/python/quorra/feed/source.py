"""Where one field's values come from: the argument of --field."""

from __future__ import annotations

import functools
import re
import zlib
from pathlib import Path
from typing import Any, Callable, Iterator

import numpy as np

from quorra._arrays import holds
from quorra.errors import BadInput
from quorra.feed import continued, datums, formula, globe, meaning, patterns, quantities
from quorra.feed.agreement import (
    Times,
    are_apart,
    are_ordered_unlike,
    distance_moved,
    is_renumbered,
)
from quorra.feed.footprints import Footprint
from quorra.feed.names import is_time
from quorra.feed.order import check_none_is_missing
from quorra.feed.output import Output, Step, Wanted, When

# The colons in a name such as wrfout_d01_2020-01-01_00:00:00, which may have wildcards.
_TIME_OF_DAY = r"""(?<=[\d?*\]]) : [\d?*]{1,2}
    (?: : [\d?*]{1,2} (?![\dA-Ya-z]) | (?= (?:[._Z][^:@]*)? : ) )"""
_SYNTAX = re.compile(
    rf"""(?P<field>[\w.]+) = (?P<files> (?: {_TIME_OF_DAY} | [^:] )+? ) (?! {_TIME_OF_DAY} )
        (?: : (?: = .+? | \| (?P<norm>.+) \| | (?P<array>.+?) (?: \[ (?P<component>\d+) \] )? ) )?
        (?: @ (?: (?P<last>last) | (?P<times>times)
                | (?P<first>\d*) : (?P<stop>\d*) (?: : (?P<stride>[1-9]\d*) )? ) )?
    """,
    re.VERBOSE,
)
_NAME = re.compile(r"(?<![\w.])[A-Za-z_][\w.]*(?![\w.]|\s*\()")  # in an expression


class Source:
    """`fields` and `arithmetic` are what src/cli/feed.cpp says of the fields, and of `text`.

    Attributes:
        centres: those of the first step that it has given, if its files say and they matter.
        misfit: says why some centres are not those of the study's mesh, if they are not.
        footprint: which cells its steps have.
        directions: those of the last, if it is a raster.
        time: that of the last, in the study's units, if it is sent by time.
        taken: the files from which it has given a step, in order.
        left_out: the files that have a step which it has not given.
        terms: what the files say that the last step's values are.
    """

    def __init__(
        self,
        text: str,
        fields: dict[str, dict],
        any_mesh: bool = False,
        misfit: Callable[[str, Any], str] = lambda place, centres: "",
        arithmetic: dict[str, Any] | None = None,
    ) -> None:
        name, _, rest = text.partition("=")
        folder, rest = patterns.split(rest)
        if not (parts := _SYNTAX.fullmatch(f"{name}={rest}")):
            raise BadInput(f"--field {text} is not like FIELD=FILES or FIELD=FILES:ARRAY.")
        self.field: str = parts["field"]
        self.files: str = folder + parts["files"]
        if self.field not in fields:
            raise BadInput(f"'{self.field}' is not a field to send. Use: {', '.join(fields)}.")
        field = fields[self.field]
        self.cells: int = field["cells"]
        self.place: str = field["place"]
        self.steps: int = field["steps"]
        self.only_last = bool(parts["last"])
        self.by_time = bool(parts["times"])
        self.time: float | None = None
        self.may_end_early: bool = field.get("may_end_early", False) and not self.only_last
        self.centres: Any = None
        self.directions: dict[str, str] = {}
        self.taken: list[Path] = []
        self.left_out: set[Path] = set()
        self.steps_read = 0
        self.terms: meaning.Terms = frozenset()
        self._inputs: list[meaning.Terms] = []  # from which `terms` were made
        self._norm = bool(parts["norm"])
        self.component = int(parts["component"]) if parts["component"] else None
        names = parts["norm"].split(",") if self._norm else [parts["array"] or self.field]
        self.arrays = arithmetic["names"] if arithmetic else [name.strip() for name in names]
        self._formula = arithmetic
        self.is_vector = len(names) == 1 and (self._norm or self.component is not None)
        facts = field.get("fill_value"), tuple(field.get("grid", ())), field.get("in_degrees")
        self.misfit: Callable[[Any], str] = functools.partial(misfit, self.place)
        self._as_studys = lambda centres: centres
        if (table := field.get("longitudes")) is not None:
            longitudes = globe.Longitudes(table, self.misfit)
            self.misfit, self._as_studys = longitudes.misfit, longitudes.as_studys
        checks = any_mesh, self.misfit, field.get("positions")
        self.footprint = Footprint(self.field, field)
        wanted = Wanted("", self.cells, self.is_vector, *facts, *checks)
        wanted = wanted._replace(may_be_partial=field.get("takes_footprints", False))
        # `missing` is outside the results, but an array may really have it, as a bed at -1 does.
        mark = field.get("dry_mark", 0)
        self._mark = None if -999 < mark < 9999 else mark
        wanted = wanted._replace(dry_mark=self._mark, check_operands=self._check_is_no_mark)
        self._wanted = [wanted._replace(name=name) for name in self.arrays]
        numbers = {"first": 0, "stop": 2**62, "stride": 1}
        self._chosen = range(*(int(parts[name] or usual) for name, usual in numbers.items()))
        self._times = Times(self.files, self.field, self.steps, field.get("time"))
        self._times_seen = Times(self.files, self.field, self.steps, None)  # with those left out
        self._any_times: bool = field.get("any_times", False)
        self._units: str = field.get("units", "")
        self._stated: dict[str, str] = {}  # the units of each array
        self._rows: dict[str, str] = {}  # that it has given, by array
        self._findings = {"times": "not checked, by --any-times"} if self._any_times else {}
        self._may_move: bool = field.get("moving_mesh", False)
        self._first_places: dict[str, Any] = {}  # by what gives them
        self._checked: object = None  # the function that last gave centres
        self._last_mesh: tuple[Any, Any] = None, None  # its centres and corners
        self._has_dry_side: bool = field.get("has_dry_side", False)
        is_doubtful = self._has_dry_side and self._mark is None and "fill_value" not in field
        self._small_mark = mark if is_doubtful else None
        self._newest: list[Any] = []
        self._seen = 0
        self._starts: set[float] = set()  # from which its files' times have counted
        self._frames = continued.Frames()

    @staticmethod
    def without_study(text: str) -> Source:
        """Only for what the text says. Of an expression, `arrays` may have its constants too."""
        field = {text.partition("=")[0]: {"cells": 0, "place": "", "steps": 0}}
        names = _NAME.findall(text.partition(":=")[2].partition("@")[0])
        return Source(text, field, arithmetic={"names": names} if names else None)

    def chosen_of(self, steps: list[When]) -> list[When]:
        """Of all that its files have."""
        chosen = self._chosen
        return steps[-1:] if self.only_last else steps[chosen.start : chosen.stop : chosen.step]

    def plain_units(self, step: Step) -> str:
        """Those of its values, if they are those of that step of its first array."""
        return "" if self._formula else step.units

    def steps_in(self, output: Output) -> Iterator[Any]:
        """The values of those to send now."""
        is_continued = continued.lasts(output.path)
        for arrays in formula.side_by_side([*map(output.steps, self._wanted)], not self._norm):
            self.steps_read += 1
            arrays = tuple(map(self._from_runs_start, arrays))
            first = min(arrays, key=lambda one: (one.when.time is None, one.when.is_beside))
            if is_continued and self._frames.is_repeat(first.when, arrays):
                continue
            self._seen += 1
            self._times_seen.add(first.when)
            if not (self.only_last or self._seen - 1 in self._chosen):
                self.left_out.add(output.path)
                continue
            if self.only_last and self.taken:
                self.left_out.add(self.taken.pop())
            self.taken.append(output.path)
            self._check(output, first.when, arrays)
            if self.only_last:  # its file may be gone by the end
                self._newest = [self._combined(arrays)]
            else:
                yield self._combined(arrays)

    def steps_at_end(self) -> list[Any]:
        return self._newest

    def centres_to_attach(self) -> Any:
        """With their longitudes as the study's mesh has them."""
        if self.footprint.ids is not None:  # which only the study's mesh can check
            return (
                None if self._wanted[0].in_degrees is None else self.footprint.on_grid(self.centres)
            )
        return None if self.centres is None else self._as_studys(self.centres)

    def ids(self) -> Any:
        """Those of the values that it has given."""
        return np.arange(self.cells) if self.footprint.ids is None else self.footprint.ids

    def check_times(self) -> None:
        """Call once all its steps have been given."""
        if self.by_time:
            self._findings["times"] = "they begin with the study's, and are sent as they are"
        elif not self._any_times:
            self._findings["times"] = self._times.check(only_last=self.only_last)
            if len(self.taken) < self.steps and not self._times.are_compared():
                check_none_is_missing([*dict.fromkeys(self.taken)])

    def times_gone_by(self) -> Any:
        """The study's, if check_times() has found them in the files; or None."""
        return None if self._times.bare_interval else self._times.checked_against

    def bare_interval(self) -> str:
        """Between its steps, if their times have no units, and so only other runs can check it."""
        return self._times.bare_interval

    def units_for_all(self) -> Iterator[tuple[str, str, str]]:
        """What its files state, and the field does not, so that only other runs can check it.

        Each is the subject, a form that is the same for every spelling, and the file's own words.
        """
        for name, units in self._stated.items():
            subject = f"'{self.field}'"
            if self._formula:  # another expression may convert others
                code = zlib.crc32(repr(self._formula["program"]).encode())
                subject = f"'{name}' in expression {code:x} of {subject}"
            known = quantities.measure(units)
            if known and (self._formula or not quantities.are_stated(self._units)):
                yield f"units of {subject}", f"{known[0]:.5g} {known[1]}", units
            for aspect, word in datums.stated_in(units).items():
                yield f"{aspect} of {subject}", word, units

    def shortfall(self, sent: int) -> str:
        """How much of a whole run so many steps are, unless they are all of it."""
        if self.time is not None:
            return self._times.shortfall(self.time)
        return f"{sent} of the {self.steps} steps" if sent < self.steps else ""

    def is_in_order_by_own_times(self) -> bool:
        return not self._any_times and self._times_seen.rise_throughout()

    def findings(self) -> list[str]:
        """A line for each check, for a person to read. Call it after check_times()."""
        return [f"{what}: {found}" for what, found in sorted(self._findings.items())]

    def _verdict_on_cells(self, step: Step) -> str:
        ways = " and ".join(map(" ".join, step.directions.items()))
        ways = ways and f", and sent with {ways}"
        if self._wanted[0].any_mesh:
            return f"not checked, by --any-mesh{ways}"
        if not step.placed_by:
            return "not checked: the file does not say where they are"
        if self.centres is None:
            return f"checked only for their directions, by {step.placed_by}{ways}"
        if self.footprint.ids is not None and self.centres_to_attach() is None:
            return "not checked: they are a footprint, and the study has no mesh"
        others = "other runs" if self._wanted[0].in_degrees is None else "the study's mesh"
        others += " when the run attaches" * (self.footprint.ids is not None)
        others += " at the first step only, by --moving-mesh" * self._may_move
        return f"placed by {step.placed_by}{ways}; compared with {others}"

    def _from_runs_start(self, step: Step) -> Step:
        """Only a run's first files show that times count from the start which they all state."""
        self._starts.add(step.when.start)
        time, start = step.when.time, step.when.stated_start
        if time is None or not start or start not in self._starts:
            return step
        return step._replace(when=step.when._replace(time=time + start, start=start))

    def _check(self, output: Output, when: When, arrays: tuple[Step, ...]) -> None:
        """Every array of every step that is sent passes through here, whatever the options."""
        for one in arrays if self._wanted[0].may_be_partial else ():
            self.footprint.check(output.path, one)
        if self.footprint.ids is not None:
            self._findings["footprint"] = f"{len(self.footprint.ids)} of the {self.cells} cells"
        self._times.add(when, [one.when for one in arrays])
        if self.by_time:
            self.time = self._times.as_studys(when, self._any_times)

        inputs = [self._meaning_of(name, output, one) for name, one in zip(self.arrays, arrays)]
        if inputs != self._inputs:  # the steps of one file seldom differ
            self.terms = (
                meaning.through(self._formula, inputs) if self._formula else meaning.sum_of(inputs)
            )
            meaning.check(self.terms, self.field, self._units)
            self._inputs = inputs
        own = " and ".join(dict.fromkeys(one.units for one in arrays if one.units))
        own = f"in {own}" if own else "the file gives no units"
        self._findings["values"] = f"{own}; the field's are {self._units or 'not given'}"

        placed = max(arrays, key=lambda one: (one.is_turned, bool(one.placed_by), one.when is when))
        if len(arrays) > 1 and self.taken[-2:-1] != [output.path]:
            self._check_places_agree(output, placed, arrays)
        self.directions = placed.directions
        self._check_cells(output, placed)
        self._findings.setdefault("cells", self._verdict_on_cells(placed))

    def _check_places_agree(self, output: Output, placed: Step, arrays: tuple[Step, ...]) -> None:
        its_name = next(name for name, one in zip(self.arrays, arrays) if one is placed)
        for name, one in zip(self.arrays, arrays):
            if placed.is_turned and not (one.placed_by or one.is_turned):
                raise BadInput(
                    f"'{its_name}' in {output.path} must be turned to fit the study, and nothing "
                    f"says whether '{name}' must.\n  Give both the same coordinates."
                )
            if not self._wanted[0].any_mesh and are_apart(placed.centres(), one.centres()):
                raise BadInput(
                    f"'{its_name}' and '{name}' in {output.path} are not at the same places.\n  "
                    "To combine them cell by cell all the same, add --any-mesh."
                )

    def _meaning_of(self, name: str, output: Output, step: Step) -> meaning.Terms:
        what = f"'{name}' in {output.path}"
        if not self._formula and (aspect := datums.difference(step.units, self._units)):
            raise BadInput(
                f"{what} is in {step.units}, and the maps would show it as {self._units}, which "
                f"has another {aspect}.\n  Convert it in an expression, as in =level - 2.33."
            )
        self._stated[name] = step.units or self._stated.get(name, "")
        if (first := self._rows.setdefault(name, step.row)) != step.row:
            raise BadInput(
                f"the rows of {what} are not steps: one is {first}, and another {step.row}.\n"
                "  Choose one: @0:1 sends the first."
            )
        holds_times = quantities.is_time(step.units) or is_time(step.row)
        if step.row and holds_times and not quantities.is_time(self._units):
            raise BadInput(
                f"the row '{step.row}' of {what} holds times, and '{self.field}' does not.\n  @0:1 "
                f'sends the first row. To map the times, give the field units = "{step.units}".'
            )
        return meaning.terms_of(what, step._replace(hints=quantities.in_name(name) or step.hints))

    def _check_cells(self, output: Output, step: Step) -> None:
        if self._wanted[0].any_mesh or step.centres is self._checked:
            return
        self._checked, centres = step.centres, step.centres()
        if centres is not None and centres is not self._last_mesh[0]:
            self._check_order(output, step, centres)
        if not self._may_move:
            self._check_is_still(output, step.landmarks() | {"the cells' centres": centres})

    def _check_is_still(self, output: Output, places: dict[str, Any]) -> None:
        for name, now in (one for one in places.items() if one[1] is not None):
            first = self._first_places.setdefault(name, now)
            if distance := first is not now and distance_moved(first, now):
                raise BadInput(
                    f"the mesh moves: in {output.path}, {name} changed by up to {distance:.3g} "
                    f"since the first step of '{self.field}'.\n  The maps would show each value "
                    "where its cell began. Interpolate the output to a fixed mesh. If the maps are "
                    "meant to follow each cell wherever it goes, add --moving-mesh."
                )

    def _check_order(self, output: Output, step: Step, centres: Any) -> None:
        if self.centres is None:
            self.centres, self._last_mesh = centres, (centres, step.corners())
            return
        (last_centres, last_corners), corners = self._last_mesh, step.corners()
        self._last_mesh = centres, corners
        # Cells that move may pass each other's places, but they keep their corners.
        is_remade = not np.array_equal(corners, last_corners)
        if is_renumbered(self.centres, centres) or (
            is_remade and are_ordered_unlike(last_centres, centres)
        ):
            raise BadInput(
                f"{output.path} has the cells of the mesh in another order than the steps before "
                "it, so its values would be misplaced.\n  Name an array of their ids with --ids."
            )

    def _check_is_no_mark(self, values: Any) -> None:
        """A value that just happens to be a small mark is rare, and has others near it."""
        if self._small_mark is None or not (found := holds(values, [self._small_mark])).any():
            return
        has_company = ((values / self._small_mark > 0.5) & ~found).any(axis=1)
        if found.sum() <= values.size / 1000 and has_company[found.any(axis=1)].all():
            return
        raise BadInput(
            f"the arrays of {self.field} have {self._small_mark:g}, which may be a real value "
            f"or may stand for dry ground.\n  If it is dry, give the field fill_value = "
            f"{self._small_mark:g}. If it is real, give it a fill_value that the files never have."
        )

    def _combined(self, arrays: tuple[Step, ...]) -> Any:
        values = arrays[0].values
        if self._norm or self._formula:
            parts = np.ma.vstack([one.values.reshape(len(values), -1).T for one in arrays])
            missing = np.ma.getmaskarray(parts) | holds(parts.data, [self._wanted[0].fill_value])
            known = np.where(missing, 0, parts.data)
            self._check_is_no_mark(known)
            marked = holds(known, [self._mark])
            if self._formula and self._has_dry_side:  # the library then knows dry ground
                inputs = np.where(marked, self._formula["dry"], known.astype(float))
                values, marked = formula.evaluate(self._formula, inputs), np.zeros_like(marked)
            elif self._formula:
                values = formula.evaluate(self._formula, known)
            else:
                values = np.sqrt(sum(np.square(known, dtype=float)))
            # Otherwise it is dry, unless the result is another array, as max's is.
            missing |= marked & ~((known == values) & np.logical_not(marked)).any(axis=0)
            diverged = np.isinf(known).any(axis=0)  # whatever the other arrays have there
            values = np.where(diverged, np.inf, values)
            values = np.ma.array(values, mask=missing.any(axis=0) & ~diverged)
        elif self.component is not None:
            if self.component >= values.shape[1]:
                raise BadInput(f"'{self._wanted[0].name}' has only {values.shape[1]} components.")
            values = values[:, self.component]
        return values
