"""Recomputes the maps that were shown, from the values that the solvers sent."""

import base64
import functools
import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

import numpy as np

from audit.checker.history import History
from audit.recorder.events import Event
from audit.recorder.values import noise
from audit.recorder.viewer import finest_stride
from support.reference import Array, estimator_of, exact_quantiles, reference_readings


class Slab:
    """One field at one step: what the last manifest's runs sent, in the cells ever looked at."""

    def __init__(self, history: History, field: str, step: int) -> None:
        self._final, self._study, self._step = history.final, history.final["study"], step
        self._precision = next(f["precision"] for f in self._study["fields"] if f["name"] == field)
        cells = self._study["cells"]
        self._stride = finest_stride(cells)
        self._sent = np.empty((len(self._final["manifest"]), -(-cells // self._stride)), np.int32)
        for row, run in zip(self._sent, self._final["manifest"]):
            row[:] = np.frombuffer(noise(history.salt(run), field, step, cells), "i4")[
                :: self._stride
            ]

    def sent(self, answer: Event) -> Array:
        """[run, cell]"""
        return self._sent[: answer["runs"], np.arange(*answer["cells"]) // self._stride].astype(
            "f8"
        )

    def expected(self, answer: Event) -> Array:
        """[percentile, plane, cell], as an answer has them."""
        percentiles = self._study["percentiles"]
        return reference_readings(
            self.sent(answer),
            np.arange(*answer["cells"]),
            self._step,
            [("percentile", percentile) for percentile in percentiles],
            percentiles=percentiles,
            precision=self._precision,
            planned_runs=self._final["planned_runs"],
            seed=self._final["seed"],
            **estimator_of(self._study),
        ).transpose(1, 0, 2)

    def flaws(self, answer: Event) -> list[tuple[str, str]]:
        """The promises that `answer` breaks, and how."""
        where = f"{answer['field']} at step {self._step}, epoch {answer['epoch']}"
        shown = np.frombuffer(base64.b64decode(answer["values"]), self._precision)
        cells = np.arange(*answer["cells"])
        shape = (len(self._study["percentiles"]), 4, len(cells))
        if shown.size != np.prod(shape):
            return [("exact_maps", f"{where} has {shown.size} values, not {shape}")]
        shown = shown.reshape(shape)
        if not answer["runs"]:
            return [] if np.isnan(shown).all() else [("exact_maps", f"{where} is not all NaN")]
        bits = f"u{shown.itemsize}"
        differs = (shown.view(bits) != self.expected(answer).view(bits)).any(axis=(0, 1))
        tests = {
            "exact_maps": (differs, "is not the fold of its manifest"),
            "stated_error": (self._beyond_error(shown, answer), "is beyond its stated error"),
        }
        return [
            (promise, f"{where} {how} in {wrong.sum()} of {len(cells)} cells: {cells[wrong][:8]}")
            for promise, (wrong, how) in tests.items()
            if wrong.any()
        ]

    def _beyond_error(self, shown: Array, answer: Event) -> Array:
        """Owes nothing to the reference estimator."""
        sent, percentiles = self.sent(answer), self._study["percentiles"]
        if not self._study["guaranteed"]:
            return np.zeros(sent.shape[1], bool)
        estimate, lower, upper, bound = shown.transpose(1, 0, 2)
        exact = exact_quantiles(sent, percentiles)
        held = sent.astype(shown.dtype)[:, None, :]  # ranks are among the values as rounded
        wanted = np.array(percentiles)[:, None] / 100
        below, up_to = (held < estimate).mean(axis=0), (held <= estimate).mean(axis=0)
        error = np.maximum(below - wanted, wanted - up_to)
        return ~((lower <= exact) & (exact <= upper) & (error <= bound + 1e-6)).all(axis=0)


@functools.lru_cache(maxsize=1)
def _flaws(history: History) -> list[tuple[str, str]]:
    by_slab = defaultdict(list)
    for answer in history["answer"]:
        if "values" in answer and answer["runs"] <= len(history.final["manifest"]):
            by_slab[answer["field"], answer["step"]].append(answer)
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
        if any((field["name"], step) not in read for step in range(study["steps"])):
            yield f"{field['name']} was not read in full at the last epoch, {epoch}"


def stated_error(history: History) -> Iterator[str]:
    """The exact quantile lies in [lower, upper], and the rank error within its bound."""
    yield from (how for promise, how in _flaws(history) if promise == "stated_error")
