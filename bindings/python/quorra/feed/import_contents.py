"""What a finished run's files hold, as far as that shows a copy, or an odd run."""

from __future__ import annotations

import contextlib
import dataclasses
import hashlib
from pathlib import Path
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed import import_timing, import_watch, patterns
from quorra.feed.import_files import Contents, Finished
from quorra.feed.meshes import Sought
from quorra.feed.order import in_order
from quorra.feed.output import NoSuchArray, Output, Step, Wanted, When
from quorra.feed.series import open_output
from quorra.feed.source import Source

_SAMPLED_CELLS = 256  # to see how the values are rounded
_PARTS = 4  # of the steps, which each have a mean
_COARSEST = 0.01  # of a run's range: a coarser rounding leaves too little to compare


def _size_in(output: Output, name: str, is_vector: bool) -> int:
    if not is_vector and (size := output.step_size(name)):
        return size
    for mesh in output.meshes(Sought(0, False, "")):
        for size in mesh.cells, mesh.nodes:
            try:
                next(output.steps(Wanted(name, size, is_vector, any_mesh=True)))
                return size
            except NoSuchArray:
                raise
            except BadInput:
                continue
    raise BadInput(
        f"{output.path} does not say which axes of '{name}' are cells.\n  Give `cells` and `steps` "
        "in a study file, with --study."
    )


def files_of(run: Finished, source: Source) -> list[Path]:
    if not Path(run.shown).is_dir():
        return [Path(run.shown)]
    pattern = f"{run.shown}/{source.files}"
    matched = map(Path, patterns.matches(pattern))
    return in_order(pattern, {one: one.stat().st_mtime_ns for one in matched})


def steps_in(
    files: list[Path], name: str, source: Source, job: dict[str, Any], cells: int = 0
) -> Iterator[tuple[Path, int, Step]]:
    """Each with its file, which is still open, and its size.

    The files say how many cells they have, unless the study's `cells` are given.
    """
    size, any_mesh = cells, bool(cells) or "--any-mesh" in job["for_the_feed"]
    for file in files:
        with contextlib.closing(open_output(file, job["ids"])) as output:
            size = size or _size_in(output, name, source.is_vector)
            import_watch.note_progress(size)
            wanted = Wanted(name, size, source.is_vector, any_mesh=any_mesh)
            for step in output.steps(wanted._replace(may_be_partial=bool(cells))):
                yield file, size, step
                import_watch.note_progress(size)


class ArrayDigest:
    """The same however one array's steps are saved, even in single precision."""

    def __init__(self, dry_values: list[float]) -> None:
        """Those count as NaN."""
        self._dry, self._digest = np.array(dry_values, "f4"), hashlib.sha256()
        self._sums: list[float] = []
        self._least, self._most, self._size = np.inf, -np.inf, 0
        self._sample = np.zeros(0)
        self._rounding = 0.0

    def add(self, step: Step) -> None:
        with np.errstate(over="ignore", invalid="ignore"):
            values = np.ma.filled(step.values.astype("<f4"), np.nan).ravel()
            dry = np.isin(values, self._dry) | np.isnan(values)
            values[dry] = np.nan  # which has many forms, as has zero
            self._digest.update((values + np.float32(0)).data)
            if step.ids is not None:
                self._digest.update(np.asarray(step.ids, "<i8").tobytes())
            values[dry] = 0
            self._least = min(self._least, float(values.min()))
            if (most := float(values.max())) >= self._most:
                self._most, self._sample = most, values[:: 1 + values.size // _SAMPLED_CELLS].copy()
            self._sums.append(float(values.sum(dtype=float)))
        self._size += values.size
        self._rounding = max(self._rounding, step.rounding)

    def digest(self) -> bytes:
        return self._digest.digest()

    def sketch(self) -> list[float]:
        """To what the values are rounded, or 0. Then some numbers that this moves by no more."""
        sample = np.append(self._sample, self._most).astype(float)
        rounding = self._rounding
        for digits in () if rounding or not np.isfinite(sample).all() else range(1, 5):
            is_told = 100 * np.spacing(np.float32(np.abs(sample).max())) < 10**-digits
            if is_told and np.allclose(sample, sample.round(digits), 2e-7, 0):
                rounding = max(rounding, 10**-digits)
        parts = [self._sums[first::_PARTS] for first in range(_PARTS)]
        means = [sum(one) / max(self._size, 1) for one in (self._sums, *parts)]
        is_fine = rounding <= _COARSEST * (self._most - self._least)
        numbers = [rounding * is_fine, *means, self._least, self._most]
        return numbers if np.isfinite(numbers).all() else []


def contents_from(arrays: list[ArrayDigest]) -> Contents:
    digests = sorted(one.digest() for one in arrays)
    values = hashlib.sha256(b"".join(digests)).hexdigest()[:32] if arrays else ""
    return Contents(values, [sketch for one in arrays if (sketch := one.sketch())])


def _read(
    files: list[Path], name: str, source: Source, job: dict[str, Any], cells: int
) -> tuple[ArrayDigest, list[When], str]:
    digest, times, units = ArrayDigest(job["dry_values"][source.field]), [], ""
    for _, _, step in steps_in(files, name, source, job, cells):
        digest.add(step)
        times.append(step.when)
        units = step.units
    return digest, times, units


def contents_of(run: Finished, options: list[str], job: dict[str, Any]) -> Contents:
    """Blank if they cannot be read. The feed will then say why.

    `options` are the feed's --field. The job has each field's `dry_values` and `cells`.
    """
    arrays, timings, units = [], {}, []
    try:
        for source in map(Source.without_study, options):
            files = files_of(run, source)
            times: list[When] = []
            for name in source.arrays:
                try:
                    digest, its_times, its_units = _read(files, name, source, job, 0)
                except NoSuchArray:
                    continue
                except BadInput:
                    cells = job["cells"][source.field]
                    digest, its_times, its_units = _read(files, name, source, job, cells)
                arrays.append(digest)
                units.append(its_units)
                times = max(times, its_times, key=len)
            chosen = times if source.only_last else source.chosen_of(times)
            timings[source.field] = import_timing.timing_of(chosen)
    except Exception:
        return Contents()
    return dataclasses.replace(contents_from(arrays), timings=timings, units=units)


def are_rounded_alike(one: Contents, other: Contents) -> bool:
    """Whether one may be the other, packed or rounded to save room."""

    def are_near(sketch: list[float], its: list[float]) -> bool:
        finer, coarser = sorted([sketch[0], its[0]])
        return coarser > 2 * finer and all(
            abs(a - b) <= coarser + 2e-7 * abs(a) for a, b in zip(sketch[1:], its[1:])
        )

    pairs = [*zip(one.sketches, other.sketches)]
    is_one_rounded = any(are_near(*pair) for pair in pairs)
    return is_one_rounded and all(a == b or are_near(a, b) for a, b in pairs)
