"""The keys of a study file that the runs' own files show: the cells, steps, times and units."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import re
from pathlib import Path
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed import clock, import_watch
from quorra.feed.agreement import in_units_of
from quorra.feed.grid import single_round_off
from quorra.feed.import_contents import files_of, steps_in
from quorra.feed.import_files import Finished, warn
from quorra.feed.import_timing import begin_alike, misfits, timing_of
from quorra.feed.mesh_file import chosen_mesh
from quorra.feed.meshes import Sought
from quorra.feed.output import NoSuchArray, Step, When
from quorra.feed.series import open_output
from quorra.feed.source import Source

READING_ERRORS = OSError, EOFError, LookupError, RuntimeError, ValueError, MemoryError
_SAMPLED_RUNS = 3  # so that one which was cut short does not set the study's steps
_MOST_TRIED = 12
_PLAIN_DATE = r"\d{4}-\d\d?-\d\d?([t ]\d\d?:\d\d(:\d\d(\.\d+)?)?( ?(z|utc|[-+]\d\d:\d\d))?)?"


@dataclasses.dataclass
class _Seen:
    """One field of one run."""

    file: Path
    size: int
    first: Step
    times: list[When]
    has_gaps: bool


def _spread(runs: list[Finished]) -> Iterator[tuple[int, Finished]]:
    """Some of them, with their positions."""
    chosen = [0, len(runs) - 1, len(runs) // 2, *range(1, min(_MOST_TRIED, len(runs)))]
    return ((index, runs[index]) for index in dict.fromkeys(chosen))


def only_field(runs: list[Finished], ids: str) -> str:
    """The --field that is meant, if the files have one result."""
    errors = []
    for index, run in _spread(runs):
        try:
            with import_watch.reading(index, run.size):
                with contextlib.closing(open_output(Path(run.shown), ids)) as output:
                    names = output.results()
        except READING_ERRORS as error:
            errors.append(f"{run.shown} cannot be read: {error}")
            continue
        if len(names) != 1:
            raise BadInput(
                f"{run.shown} has these arrays: {', '.join(names) or 'none'}.\n  Name each that "
                f"you want mapped, as in --field 'depth={(names or ['H'])[0]}'."
            )
        name = "".join(it if it.isascii() and it.isalnum() else "_" for it in Path(names[0]).name)
        return f"{name}={names[0]}"
    raise BadInput(errors[0])


def _look_at(run: Finished, source: Source, job: dict[str, Any]) -> _Seen:
    files = files_of(run, source)
    found, lacking = [], []
    for name in source.arrays:  # some may be constant, as a bed is
        try:
            found.append(_array_in(files, name, source, job))
        except NoSuchArray as error:
            lacking.append(error)
    if not found:
        raise lacking[0]
    longest = max(found, key=lambda seen: len(seen.times))
    if not (times := source.chosen_of(longest.times)):
        raise BadInput(f"{run.shown} has none of the chosen steps of '{source.field}'.")
    return dataclasses.replace(longest, times=times, has_gaps=any(it.has_gaps for it in found))


def _array_in(files: list[Path], name: str, source: Source, job: dict[str, Any]) -> _Seen:
    seen: _Seen | None = None
    for file, size, step in steps_in(files, name, source, job):
        if not seen:
            centres = step.centres()
            seen = _Seen(file, size, step._replace(centres=lambda: centres), [], False)
        seen.times.append(step.when)
        seen.has_gaps |= np.ma.is_masked(step.values) or bool(np.isnan(step.values).any())
    if not seen:
        raise BadInput(f"no file of '{source.field}' has a step: {source.files}")
    return seen


def _agreeing(sample: list[_Seen]) -> list[_Seen]:
    """The most of them that have the same units and times."""

    def like(one: _Seen) -> list[_Seen]:
        usual = [timing_of(one.times)]
        alike = (it for it in sample if it.first.units == one.first.units)
        return [
            it for it in alike if not misfits("", {0: timing_of(it.times)}, usual, False, False)
        ]

    return max(map(like, sample), key=lambda some: (len(some), bool(some[0].first.units)))


def _usual(runs: list[Finished], source: Source, job: dict[str, Any]) -> list[_Seen]:
    """Those of a few runs that have the commonest shape, and the same units and times if any do."""
    by_shape: dict[tuple[int, int], list[_Seen]] = collections.defaultdict(list)
    errors = []
    for index, run in _spread(runs):
        try:
            with import_watch.reading(index, run.size):
                seen = _look_at(run, source, job)
            (alike := by_shape[seen.size, len(seen.times)]).append(seen)
            if len(alike) == _SAMPLED_RUNS or len(_agreeing(alike)) > _SAMPLED_RUNS // 2:
                break
        except READING_ERRORS as error:
            is_ours = isinstance(error, BadInput)
            errors.append(str(error) if is_ours else f"{run.shown} cannot be read: {error}")
    if not by_shape:
        raise BadInput(errors[0])
    sample = by_shape[max(by_shape, key=lambda shape: (len(by_shape[shape]), shape))]
    most = _agreeing(sample)
    return most if most[1:] else most + [one for one in sample if one is not most[0]]


def _time(sample: list[_Seen]) -> dict[str, Any] | None:
    first, *_ = whens = sample[0].times
    word, moment = clock.split_units(first.units)
    times = np.array([in_units_of(one, first).time for one in whens], float)
    if len(times) < 2 or not clock.seconds_in(word) or not (np.diff(times) > 0).all():
        return None
    usual, *others = (timing_of(one.times) for one in sample)
    if not all(begin_alike(one, usual) for one in others):
        warn("the runs begin at different times, so the maps' times count from each first step.")
        return {"times": (times - times[0]).tolist(), "units": word}
    is_standard = first.calendar in ("", "standard", "gregorian", "proleptic_gregorian")
    is_shared = all(begin_alike(one.by_calendar(), usual.by_calendar()) for one in others)
    if moment and usual.zero is None:
        warn(f'the date in "{first.units}" cannot be read, so the maps\' times have none.')
    if usual.zero is None or not (is_standard and is_shared):
        return {"times": times.tolist(), "units": word}
    if re.fullmatch(_PLAIN_DATE, moment) and "!" not in first.units:
        return {"times": times.tolist(), "units": first.units}
    return {"times": times.tolist(), "units": f"{word} since {clock.moment_at(usual.zero)}"}


def even_grid(centres: Any) -> dict[str, Any] | None:
    """The [mesh] that has these centres, in this order, if it is a grid of x and y."""
    if centres is None or centres.shape[1] < 2 or np.ptp(centres[:, 2:], axis=0).any():
        return None
    axes = [np.unique(centres[:, axis]) for axis in (0, 1)]
    if min(map(len, axes)) < 2 or len(axes[0]) * len(axes[1]) != len(centres):
        return None
    lines = [*map(_even_line, axes, single_round_off(centres[:, :2]))]
    in_order = np.stack(np.meshgrid(*axes), -1).reshape(-1, 2)
    if None in lines or not np.array_equal(in_order, centres[:, :2]):
        return None
    origin, spacing = zip(*filter(None, lines))
    return {"shape": [*map(len, axes)], "origin": [*origin], "spacing": [*spacing]}


def _even_line(centres: Any, round_off: float) -> tuple[float, float] | None:
    """Its origin and spacing. If its centres have been rounded, the shortest that give those."""
    centres, steps = np.asarray(centres, float), np.arange(len(centres)) + 0.5
    exact = float(np.ptp(centres) / (len(centres) - 1))
    if np.abs(centres[0] + (steps - 0.5) * exact - centres).max() <= 1e-3 * exact:
        return float(centres[0] - exact / 2), exact
    doubt = 2 * round_off / (len(centres) - 1)
    for spacing in (
        float(f"{near:.{digits}g}")
        for digits in range(1, 10)
        for near in exact + doubt * np.array([0, -0.5, 0.5, -1, 1])
    ):
        origins = centres - steps * spacing
        middle = float(origins.max() + origins.min()) / 2
        for origin in (round(middle, digits) for digits in range(10)):
            if np.abs(origins - origin).max() <= min(round_off, spacing / 4):
                return origin, spacing
    return None


def _place(seen: _Seen, ids: str, mesh_file: Path) -> dict[str, Any]:
    with contextlib.closing(open_output(seen.file, ids)) as output:
        try:
            every = list(output.meshes(Sought(seen.size, False, "")))
        except BadInput:
            every = []
        fitting = [one for one in every if seen.size in (one.cells, one.nodes)]
        if not fitting:
            return {"cells": seen.size}
        sought = Sought(seen.size, fitting[0].cells != seen.size, fitting[0].units)
    units = {"units": sought.units} if sought.units else {}
    if not sought.at_nodes and seen.first.directions and (grid := even_grid(seen.first.centres())):
        return {"cells": seen.size, "mesh": grid | units}
    mesh_file.write_bytes(chosen_mesh(seen.file, sought, ids=ids).as_vtu())
    return {"nodes" if sought.at_nodes else "cells": seen.size, "mesh": {"file": mesh_file} | units}


def _check_are_runs(runs: list[Finished], sample: list[_Seen]) -> None:
    """Files of one step each may be the steps of a run, whose percentiles would mean nothing."""
    folders = collections.Counter(Path(one.name).parent for one in runs)
    are_grouped = 1 < len(folders) < len(runs)
    if are_grouped or len({one.times[0].time for one in sample}) > 1:
        raise BadInput(
            f"{sample[0].file} and the others have one step each, and may be the steps of a run."
            "\n  If so, match each run's folder, and give --field 'depth=out-*.vtu:ARRAY'. If each "
            "is a whole run, say `steps = 1` in a study file, with --study."
        )


def keys_of(
    runs: list[Finished], options: list[str], job: dict[str, Any], mesh_file: Path
) -> dict[str, Any]:
    """For a new study. A mesh that is no grid is written to `mesh_file`.

    `options` are the feed's --field. Call it in a worker.
    """
    sources = [*map(Source.without_study, options)]
    given, samples = job["keys"], {one.field: _usual(runs, one, job) for one in sources}
    main = max(samples.values(), key=lambda sample: len(sample[0].times))
    keys: dict[str, Any] = {"steps": len(main[0].times), "time": _time(main), "fields": {}}
    are_files = main[0].file.name in {Path(one.shown).name for one in runs}
    if are_files and keys["steps"] == 1 and "steps" not in given:
        if not any(one.only_last for one in sources):
            _check_are_runs(runs, main)
    for source in sources:
        seen = (sample := samples[source.field])[0]
        field: dict[str, Any] = {"units": source.plain_units(seen.first) or None}
        keys["fields"][source.field] = field
        if seen.size != main[0].size:
            raise BadInput(
                f"'{source.field}' has {seen.size} values in a step, and another field has "
                f"{main[0].size}.\n  Describe their [places] in a study file, with --study."
            )
        if len(seen.times) != keys["steps"]:
            field |= {"steps": len(seen.times), "time": _time(sample)}
        stated = given.get("fields", {}).get(source.field, {}) | job["of_new_fields"]
        if "missing" not in stated and (gaps := [one for one in sample if one.has_gaps]):
            raise BadInput(
                f"'{source.field}' in {gaps[0].file} has NaN or masked values.\n  Say what "
                "they stand for: --missing 0, if that is dry ground and the field is a depth."
            )
    if {"file", "shape"} & given.get("mesh", {}).keys() or "--any-mesh" in job["for_the_feed"]:
        return keys | {"cells": main[0].size}
    return keys | _place(main[0], job["ids"], mesh_file)
