"""Recomputes the maps that were shown, from the values that the solvers sent."""

import base64
import functools
import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

import numpy as np

from audit.checker.binned import is_binned, misses_its_error
from audit.checker.derived import derive
from audit.checker.history import History
from audit.recorder.events import Event
from audit.recorder.values import digest, sends_floats, values_of
from audit.recorder.viewer import EXTRAS, finest_stride
from support.reference import Array, estimator_of, exact_quantiles, reference_readings


def exact_reading(held: Array, kind: str, argument: float, rounded: bool) -> Array:
    """[plane, cell], of a field that keeps these values. A threshold must be a float."""
    real = held.dtype.type
    if kind == "exceedance":
        share, most = (
            above.sum(axis=0).astype(real) / real(len(held))
            for above in (held > argument, held >= argument)
        )
        most = most if rounded and argument else share
        return np.array([share, share, most, (most - share) * real(1 + 2**-20)])
    if kind == "percentile":
        value = exact_quantiles(held, [argument])[0].astype(real)
    else:
        value = held.min(axis=0) if kind == "minimum" else held.max(axis=0)
    value = value + real(0)  # -0 is shown as 0
    loose = rounded & (value != 0)
    ends = (np.finfo(real).min, np.finfo(real).max)
    lower, upper = (np.where(loose, np.nextafter(value, end), value) for end in ends)
    shared = loose & ((held == value).sum(axis=0) > 1)
    return np.array([value, lower, upper, shared.astype(real) * np.finfo("f4").tiny], real)


class Slab:
    """One field at one step: what the last manifest's runs sent, in the cells ever looked at."""

    def __init__(self, history: History, field: str, step: int) -> None:
        self._final, self._study, self._step = history.final, history.final["study"], step
        self._field = next(about for about in self._study["fields"] if about["name"] == field)
        self._precision = self._field["precision"]
        cells = self._field["cells"]
        self._stride = finest_stride(cells)
        salts = [history.salt(run) for run in self._final["manifest"]]
        self._floats = [sends_floats(salt) or self._is_a_time() for salt in salts]
        self._sent = np.empty((len(salts), -(-cells // self._stride)))
        for row, salt in zip(self._sent, salts):
            row[:] = self._values_of(salt)[:: self._stride]

    def _is_a_time(self) -> bool:
        """The study's times must be floats."""
        return bool(self._field["derived"]) and "time" in self._field["derived"]["kind"]

    def _values_of(self, salt: str) -> Array:
        """A derived field's source must have the study's own steps."""
        cells, how = self._field["cells"], self._field["derived"]
        if not how:
            return np.asarray(values_of(salt, self._field["name"], self._step, cells))
        times = np.array(self._study["time"]["times"], float)
        steps = [values_of(salt, how["from"], step, cells) for step in range(len(times))]
        return derive(how, np.array(steps), times)

    def sent(self, answer: Event) -> Array:
        """[run, cell]"""
        return self._sent[: answer["runs"], np.arange(*answer["cells"]) // self._stride]

    def expected(self, answer: Event) -> Array:
        """[statistic, plane, cell], as an answer has them."""
        percentiles = self._study["percentiles"]
        statistics = [("percentile", percentile) for percentile in percentiles]
        statistics += [EXTRAS[name] for name in answer.get("extras", ())]
        rounded = self._precision == "float32" and not all(self._floats[: answer["runs"]])
        if self._field.get("keep_values"):
            held = self.sent(answer).astype(self._precision)
            return np.array([exact_reading(held, *one, rounded) for one in statistics])
        return reference_readings(
            self.sent(answer),
            np.arange(*answer["cells"]),
            self._step,
            statistics,
            percentiles=percentiles,
            precision=self._precision,
            planned_runs=self._final["planned_runs"],
            seed=self._final["seed"],
            rounded=rounded,
            **estimator_of(self._study | {"thresholds": self._field["thresholds"]}),
        ).transpose(1, 0, 2)

    def flaws(self, answer: Event) -> list[tuple[str, str]]:
        """The promises that `answer` breaks, and how."""
        where = f"{self._field['name']} at step {self._step}, epoch {answer['epoch']}"
        if "gauge" in answer:
            how = f"{where} is wrong at the gauge {answer['gauge']['cell']}"
            return [] if self._gauge_is_exact(answer) else [("exact_where_promised", how)]
        shown = np.frombuffer(base64.b64decode(answer["values"]), self._precision)
        cells = np.arange(*answer["cells"])
        count = len(self._study["percentiles"])
        shape = (count + len(answer.get("extras", ())), 4, len(cells))
        if shown.size != np.prod(shape):
            return [("exact_maps", f"{where} has {shown.size} values, not {shape}")]
        shown = shown.reshape(shape)
        if not answer["runs"]:
            return [] if np.isnan(shown).all() else [("exact_maps", f"{where} is not all NaN")]
        bits = f"u{shown.itemsize}"
        # The reference estimator knows nothing of "never" or bins, which are left to other checks.
        unknown = self._field["never"] or is_binned(self._field)
        expected = shown if unknown else self.expected(answer)
        differs = (shown.view(bits) != expected.view(bits)).any(axis=(0, 1))
        # The others owe nothing to the reference estimator.
        sent, percentiles, extras = self.sent(answer), shown[:count], shown[count:]
        tests = {
            "exact_maps": (differs, "is not the fold of its manifest"),
            "stated_error": (self._beyond_bound(percentiles, sent), "is beyond its own bound"),
            "chosen_error": (self._beyond_choice(shown, sent), "misses its chosen error"),
            "exact_where_promised": (self._inexact(percentiles, extras, sent), "is not exact"),
        }
        return [
            (promise, f"{where} {how} in {wrong.sum()} of {len(cells)} cells: {cells[wrong][:8]}")
            for promise, (wrong, how) in tests.items()
            if wrong.any()
        ]

    def _gauge_is_exact(self, answer: Event) -> bool:
        """Every run's value, and their percentiles. Gauges must be among the cells looked at."""
        gauge = answer["gauge"]
        sent = self._sent[: answer["runs"], gauge["cell"] // self._stride].astype(self._precision)
        shown = np.array(gauge["shown"], self._precision)[:, self._step]
        return gauge["digests"][self._step] == digest(sent.tolist()) and (
            not len(sent) or (shown == exact_quantiles(sent, self._study["percentiles"])).all()
        )

    def _beyond_bound(self, shown: Array, sent: Array) -> Array:
        percentiles = self._study["percentiles"]
        if not self._study["guaranteed"]:
            return np.zeros(sent.shape[1], bool)
        estimate, lower, upper, bound = shown.transpose(1, 0, 2)
        exact = exact_quantiles(sent, percentiles)
        held = sent.astype(shown.dtype)[:, None, :]  # ranks are among the values as rounded
        target = exact_quantiles(np.arange(1, len(sent) + 1), percentiles)[:, None]
        below, up_to = (held < estimate).sum(axis=0), (held <= estimate).sum(axis=0)
        error = np.maximum(below + 1 - target, target - up_to) / len(sent)
        return ~((lower <= exact) & (exact <= upper) & (error <= bound + 1e-6)).all(axis=0)

    def _beyond_choice(self, shown: Array, sent: Array) -> Array:
        if is_binned(self._field):
            return misses_its_error(self._field, self._study["percentiles"], shown, sent)
        return self._beyond_statement(shown, sent)

    def _beyond_statement(self, shown: Array, sent: Array) -> Array:
        """The estimate is within so many places of the exact one, and the interval twice that."""
        runs, stated = len(sent), self._study["stated_error"]
        wrong = np.zeros(sent.shape[1], bool)
        if not stated:
            return wrong
        ordered = np.sort(sent.astype(shown.dtype), axis=0)
        targets = exact_quantiles(np.arange(runs), self._study["percentiles"])
        for (estimate, lower, upper, bound), k, points in zip(shown, targets, stated["points"]):
            places = int(points * runs / 100 + 1e-9)
            far_below, below, above, far_above = (
                ordered[np.clip(k + times * places, 0, runs - 1)] for times in (-2, -1, 1, 2)
            )
            wrong |= ~((below <= estimate) & (estimate <= above) & (bound <= points / 100 + 1e-6))
            wrong |= (lower < np.nextafter(far_below, -np.inf)) | (
                upper > np.nextafter(far_above, np.inf)
            )
        return wrong

    def _inexact(self, percentiles: Array, extras: Array, sent: Array) -> Array:
        """Dry cells, the extremes and a listed threshold; and percentiles stay in their order."""
        held = sent.astype(percentiles.dtype)
        least, most = held.min(axis=0), held.max(axis=0)
        if is_binned(self._field):  # whose extremes are only within its error
            least, most = extras[:2, 0] if len(extras) else percentiles[[0, -1], 0]
        rising = np.vstack([least, percentiles[:, 0], most])
        wrong = (rising[1:] < rising[:-1]).any(axis=0)
        wrong |= ~sent.any(axis=0) & percentiles[:, :3].any(axis=(0, 1))
        if len(extras):
            minimum, maximum, (estimate, lower, upper, _) = extras
            share = (sent > 0).mean(axis=0)
            wrong |= (minimum[0] != least) | (maximum[0] != most)
            wrong |= self._study["guaranteed"] & ((share < lower - 1e-6) | (share > upper + 1e-6))
            wrong |= (0 in self._field["thresholds"]) & ~(abs(estimate - share) < 1e-6)
        return wrong


@functools.lru_cache(maxsize=1)
def _flaws(history: History) -> list[tuple[str, str]]:
    by_slab = defaultdict(list)
    for answer in history["answer"]:
        if answer["runs"] > len(history.final["manifest"]):
            continue  # which breaks another promise
        if "values" in answer:
            by_slab[answer["field"], answer["step"]].append(answer)
        elif gauge := answer.get("gauge"):
            for step in range(len(gauge["digests"])):
                by_slab[gauge["field"], step].append(answer)
    found = []
    with ThreadPoolExecutor(min(8, os.cpu_count() or 1)) as pool:
        for (field, step), answers in by_slab.items():
            for flaws in pool.map(Slab(history, field, step).flaws, answers):
                found += flaws
    return found


def exact_maps(history: History) -> Iterator[str]:
    """Every map is, bit for bit, the fold of its manifest's runs, each once and in order."""
    yield from (how for promise, how in _flaws(history) if promise == "exact_maps")
    study, epoch = history.final["study"], len(history.final["epochs"]) - 1
    read = {(a.get("field"), a.get("step")) for a in history["answer"] if a["epoch"] == epoch}
    for field in study["fields"]:
        if any((field["name"], step) not in read for step in range(field["steps"])):
            yield f"{field['name']} was not read in full at the last epoch, {epoch}"


def stated_error(history: History) -> Iterator[str]:
    """The exact quantile lies in [lower, upper], and the rank error within its bound."""
    yield from (how for promise, how in _flaws(history) if promise == "stated_error")


def chosen_error(history: History) -> Iterator[str]:
    """If a study or a field states its error, every cell keeps that error in every answer."""
    yield from (how for promise, how in _flaws(history) if promise == "chosen_error")
    runs, planned = len(history.final["manifest"]), history.final["run_count"]
    if history.final["study"]["stated_error"] and runs != planned:
        yield f"the study ended with {runs} of its {planned} runs"
    for name, field in history.final["accuracy"].items():
        if field["broken_intervals"] or any(p.get("outside") for p in field["percentiles"]):
            yield f"Quorra itself reports that {name} misses its error: {field}"


def exact_where_promised(history: History) -> Iterator[str]:
    """Gauges, extremes, dry cells and listed thresholds are exact, and percentiles never cross."""
    yield from (how for promise, how in _flaws(history) if promise == "exact_where_promised")
