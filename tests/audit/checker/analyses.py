"""Holds moments, sensitivity, confidence, kept values and stops against what was sent."""

import base64
import bisect
import functools
import itertools
import math
from collections import defaultdict
from typing import Callable, Iterator

import numpy as np

from audit.checker.binned import Field, allowed_error, is_binned, within_error
from audit.checker.history import History
from audit.checker.maps import Slab
from audit.recorder.analyst import MOMENTS, digest_of_bytes
from audit.recorder.events import Event
from audit.recorder.values import INPUTS, NOISE_WIDTH, inputs_of
from support.reference import Array, exact_moments

DEGREE = 6  # of the regression, as docs/guide/sensitivity.md gives it
FEW_RUNS = 100  # with fewer it can be ill-conditioned, and a margin of over 1 then says so


@functools.lru_cache(maxsize=1)
def _slabs(history: History) -> Callable[[str, int], Slab]:
    return functools.cache(functools.partial(Slab, history))


def _about(history: History, field: str) -> Field:
    return next(each for each in history.final["study"]["fields"] if each["name"] == field)


def _held(history: History, answer: Event, field: str, step: int) -> Array:
    """[run, cell]: what was sent, in the field's precision."""
    return _slabs(history)(field, step).sent(answer).astype(_about(history, field)["precision"])


def _answers(history: History, what: str) -> list[Event]:
    runs = len(history.final["manifest"])  # more would break another promise
    return [answer for answer in history["answer"] if what in answer and 0 < answer["runs"] <= runs]


def _readings(history: History, what: str) -> Iterator[tuple[Event, Array, Array]]:
    """Each answer, its values as [statistic, plane, cell], and those sent as [run, cell]."""
    for answer in _answers(history, what):
        reading = answer[what]
        held = _held(history, answer, reading["field"], reading["step"])
        shown = np.frombuffer(base64.b64decode(reading["values"]), held.dtype)
        yield answer, shown.reshape(-1, 2, held.shape[1]), held


def _complaints(answer: Event, what: str, tests: dict[str, Array]) -> Iterator[str]:
    """`tests` has the cells in which each holds."""
    where = f"{answer[what]['field']} at step {answer[what]['step']}, epoch {answer['epoch']}"
    for how, right in tests.items():
        if len(wrong := np.arange(*answer["cells"])[~right]):
            yield f"{where} {how} in {len(wrong)} of {len(right)} cells: {wrong[:8]}"


def _two_valued(held: Array) -> Array:
    """The cells whose values logging leaves as they are."""
    return ((held == 0) | (held == 1)).all(axis=0) & (np.ptp(held, axis=0) > 0)


def kept_values_are_as_sent(history: History) -> Iterator[str]:
    """They are those of the manifest's runs, and every epoch's can still be read.

    That holds bit for bit, or to within the field's `absolute_error`.
    """
    manifest = history.final["manifest"]
    unread = {(field, place) for field in history.final["kept"] for place in range(len(manifest))}
    for answer in _answers(history, "kept"):
        kept = answer["kept"]
        field, places = kept["field"], slice(*kept["places"])
        where = f"{field}, at places {kept['places']} of epoch {answer['epoch']},"
        if kept["ids"] != manifest[: answer["runs"]][places]:
            yield f"{where} names other runs than the manifest does"
        about = _about(history, field)
        for step, text in enumerate(kept.get("values", ())):
            sent = _slabs(history)(field, step).sent(answer)[places]
            values = np.frombuffer(base64.b64decode(text), about["precision"])
            if not within_error(about, values, sent.ravel()).all():
                yield f"{where} is not within its error of what was sent at step {step}"
        for step, shown in enumerate(kept.get("digests", ())):
            if shown != digest_of_bytes(_held(history, answer, field, step)[places].tobytes()):
                yield f"{where} is not what was sent at step {step}"
        if answer["runs"] == len(manifest):
            unread -= {(field, place) for place in range(*kept["places"])}
    if unread:
        yield f"{len(unread)} runs' values were not read at the last epoch"
    for event in history["values-expired"]:
        yield f"at {event['at']:.3f}, {event['field']} had no values for epoch {event['epoch']}"


def moments_within_margins(history: History) -> Iterator[str]:
    """A margin is no wider than promised. Values of 0 and 1 show a single run too many or few."""
    for answer, shown, held in _readings(history, "moments"):
        rounding = np.spacing(abs(shown[:4, 0])).astype(float)
        estimate, margin = shown[:4].astype(float).transpose(1, 0, 2)
        moved = held.astype(float) - held[0]  # so that the checker's own sums lose nothing
        exact, spread = exact_moments(moved), np.ptp(moved, axis=0)
        estimate[0] -= held[0]
        error = abs(estimate - exact)
        within = (error <= margin + rounding) | (np.isnan(estimate) & np.isnan(exact))
        tests = {f"has its {name} beyond its margin": row for name, row in zip(MOMENTS, within)}
        # Doubles that were sent to a float32 field are rounded, and so is the estimate.
        promised = 0.00401 * spread + 3 * np.spacing(abs(held).max(axis=0))
        if is_binned(about := _about(history, answer["moments"]["field"])):
            # A deviation of two runs can move by the root of 2 times as much as they do.
            promised += 1.5 * allowed_error(about, held).max(axis=0)
        else:
            tests["miscounts its runs"] = ~_two_valued(held) | (error[:2] < 1e-6).all(axis=0)
        tests["has too wide a margin"] = (margin[:2] <= promised).all(axis=0)
        yield from _complaints(answer, "moments", tests)


def shares_fit_the_runs(history: History) -> Iterator[str]:
    """They add up to 1, exist when they should, and are those of a regression of what was sent."""
    inputs = np.array([inputs_of(run) for run in history.final["manifest"]])
    terms = np.polynomial.legendre.legvander(2 * inputs - 1, DEGREE)[:, :, 1:]
    for answer, shown, held in _readings(history, "moments"):
        shares, runs = shown[len(MOMENTS) :, 0], len(held)
        if not len(shares):
            continue
        exist = (np.ptp(held, axis=0) > 0) & (runs >= 2 * DEGREE * len(INPUTS) + 2)
        whole = np.where(exist, abs(shares.sum(axis=0) - 1) < 1e-5, np.isnan(shares).all(axis=0))
        fitting = np.ones_like(exist)
        if (judged := exist & _two_valued(held)).any():
            series = held[:, judged].astype(float)
            rest = _unexplained(terms[:runs], series)
            expected = [_unexplained(np.delete(terms[:runs], i, 1), series) - rest for i in (0, 1)]
            slack = 0.01 + runs**-0.5 + 15 / runs  # for another way to divide what is explained
            if runs < FEW_RUNS:
                margins = shown[len(MOMENTS) : -1, 1][:, judged]
                slack = np.where(margins.max(axis=0) > 1, np.inf, np.maximum(slack, margins))
            fitting[judged] = (abs(shares[:-1, judged] - expected) < slack).all(axis=0)
        tests = {"has shares that are not of a whole": whole, "has the wrong shares": fitting}
        yield from _complaints(answer, "moments", tests)


def _unexplained(terms: Array, series: Array) -> Array:
    design = np.column_stack([np.ones(len(terms)), terms.reshape(len(terms), -1)])
    residuals = series - design @ np.linalg.lstsq(design, series, rcond=None)[0]
    return (residuals**2).sum(axis=0) / (len(series) - design.shape[1]) / series.var(0, ddof=1)


def epochs_keep_their_bits(history: History) -> Iterator[str]:
    """An epoch's moments and shares are the same whenever they are read, and whoever gives them."""
    for answers in rereadings(history):
        if len({answer["moments"]["values"] for answer in answers}) > 1:
            times = [round(answer["at"], 3) for answer in answers]
            yield f"the moments of epoch {answers[0]['epoch']} differ between readings at {times}"


def rereadings(history: History) -> list[list[Event]]:
    alike = defaultdict(list)
    for answer in _answers(history, "moments"):
        reading = answer["moments"]
        alike[(answer["epoch"], reading["field"], reading["step"], *answer["cells"])].append(answer)
    return [answers for answers in alike.values() if len(answers) > 1]


def confidence_is_earned(history: History) -> Iterator[str]:
    """The true percentile is between the ends with 95% confidence, whatever the uncounted runs."""
    launches = sorted({e["run"]: e["at"] for e in reversed(history["attached"])}.values())
    finished = {(e["run"], e["attempt"]): e["at"] for e in history["finishing"]}
    manifest, committed = history.final["manifest"], history.committed
    ends = (finished.get((run, committed.get(run, {}).get("attempt")), 0) for run in manifest)
    latest: list[float] = list(itertools.accumulate(ends, max))
    for answer, shown, held in _readings(history, "confidence"):
        runs, uncounted = len(held), answer["confidence"]["uncounted"]
        launched = bisect.bisect(launches, latest[runs - 1] - history.conditions.clock_skew_s)
        if runs + uncounted < launched:
            yield f"epoch {answer['epoch']} allows for {runs + uncounted} runs, not {launched}"
        tests = {}
        for percentile, (lower, upper) in zip(history.final["study"]["percentiles"], shown):
            # The interval holds if this many of all the runs are below the true percentile.
            least = np.where(lower == -np.inf, 0, (held < lower).sum(axis=0) + uncounted + 1)
            end = np.where(upper == np.inf, runs + uncounted + 1, (held <= upper).sum(axis=0))
            fewer = _chance_of_fewer(runs + uncounted, percentile / 100)
            tests[f"is too sure of p{percentile}"] = fewer[end] - fewer[least] >= 0.95 - 1e-9
        yield from _complaints(answer, "confidence", tests)


def _chance_of_fewer(trials: int, chance: float) -> Array:
    """Than 0, 1 and so on up to `trials` + 1 successes."""
    hits = np.arange(trials + 1)
    factorials = np.array([math.lgamma(count + 1) for count in hits])
    logs = factorials[-1] - factorials - factorials[::-1]
    logs += hits * math.log(chance) + hits[::-1] * math.log1p(-chance)
    return np.concatenate([[0], np.cumsum(np.exp(logs))])


def stops_are_earned(history: History) -> Iterator[str]:
    """Each declared count is judged with nothing running, and the last only if it is good enough.

    A field with a tolerance must be all noise at step 0.
    """
    stops, manifest = history.final["study"]["stop_at"], history.final["manifest"]
    if not stops:
        return
    runs, verdict = len(manifest), history.final["tolerances"]
    if sorted(manifest) != list(range(runs)) or runs not in (*stops, history.final["planned_runs"]):
        yield f"the study ended with {runs} runs, which are not those of a declared count"
    for stop in stops:
        ends = [event["at"] for event in history["finishing"] if event["run"] < stop]
        judged = max(ends, default=0) - history.conditions.clock_skew_s
        if early := [e["run"] for e in history["started"] if e["run"] >= stop and e["at"] < judged]:
            yield f"runs {early[:8]} began before the first {stop} had ended"
    if runs < history.final["planned_runs"] and not verdict["met"]:
        yield f"the study stopped early, though its verdict is {verdict['verdict']!r}"
    for name, field in verdict["fields"].items():
        if field["met"] and (share := _share_beyond(history, name, field["tolerance"])) > 0.1:
            yield f"{name} is said to meet its tolerance, but {share:.0%} of its cells miss it"


def _share_beyond(history: History, field: str, tolerance: float) -> float:
    """Of the last map, from the true percentile. 5% of cells are exempt, and 5% may be unlucky."""
    last = next(
        a for a in reversed(history["answer"]) if (a.get("field"), a.get("step")) == (field, 0)
    )
    truth = (np.array(history.final["study"]["percentiles"])[:, None] / 100 - 0.5) * NOISE_WIDTH
    shown = np.frombuffer(base64.b64decode(last["values"]), "f4")
    estimates = shown.reshape(-1, 4, len(range(*last["cells"])))[: len(truth), 0]
    return float((abs(estimates - truth) > tolerance).mean(axis=1).max())
