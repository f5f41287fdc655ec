"""One function for each promise, which yields its violations. docs/evidence/audit.md lists
them."""

import bisect
import itertools
import re
from collections import Counter, defaultdict
from typing import Callable, Iterator

from audit.checker import analyses
from audit.checker.history import History
from audit.checker.maps import chosen_error, exact_maps, exact_where_promised, stated_error
from audit.recorder.events import Event
from audit.recorder.solver import POISONED
from audit.recorder.values import digest


def acknowledged_runs_stay(history: History) -> Iterator[str]:
    """An acknowledged attempt counts for ever, from the epoch that it was told."""
    for told in history.verdicts:
        attempt = history.committed.get(told.run, {}).get("attempt")
        epoch = history.epoch_of.get(told.run)
        if told.epoch and (told.attempt, told.epoch) != (attempt, epoch):
            yield f"{told}, but in the end attempt {attempt} counts, from epoch {epoch}"


def counted_once(history: History) -> Iterator[str]:
    """At most one attempt at a run counts, and the manifest names exactly the runs that do."""
    attempts = (attempt for run in history.final["runs"] for attempt in run["attempts"])
    lists = {
        "is in the manifest": history.final["manifest"],
        "was acknowledged to a solver": [event["run"] for event in history.acknowledgments],
        "was committed": [a["run"] for a in attempts if a["state"] == "committed"],
    }
    for what, runs in lists.items():
        yield from (f"run {run} {what} {n} times" for run, n in Counter(runs).items() if n > 1)
    for run in set(history.final["manifest"]) ^ set(history.committed):
        yield f"the manifest and the list of runs disagree about run {run}"


def dead_attempts_never_count(history: History) -> Iterator[str]:
    """Only an attempt that called finish can count, and none that anyone was told had ended."""
    for told in history.verdicts:
        if not told.epoch and history.committed.get(told.run, {}).get("attempt") == told.attempt:
            yield f"{told} that it would never count, but it does"
    for run in history.final["manifest"]:
        winner = history.winners.get(run)
        if winner is None and not history.conditions.records_lost:
            yield f"run {run} counts, by an attempt that never called finish"
        elif winner and winner["plan"] in POISONED:
            yield f"run {run} counts, by a '{winner['plan']}' attempt"


def launchers_are_told(history: History) -> Iterator[str]:
    """Every attempt's end is announced, once, and in the same order by every leader."""

    def brief(attempts: list[Event]) -> list[tuple[int, int, str]]:
        return [(attempt["run"], attempt["attempt"], attempt["state"]) for attempt in attempts]

    listed = brief(history.final["ended"])
    announced = Counter((run, attempt) for run, attempt, _ in listed)
    begun = {(e["run"], e["attempt"]) for e in history["claimed"] + history["attached"]}
    for run, attempt in sorted(begun | set(announced)):
        if (times := announced[run, attempt]) != 1:
            yield f"the end of run {run}, attempt {attempt} was announced {times} times"
    heard: dict[str, list[tuple[int, int, str]]] = defaultdict(list)
    for event in history["notices"]:
        heard[event["follower"]] += brief(event["attempts"])
    for follower, notices in heard.items():
        if notices != listed[: len(notices)]:
            yield f"launcher {follower} heard notices that are not the start of the last list"


def claims_are_exclusive(history: History) -> Iterator[str]:
    """An attempt is granted to one owner, and admits one solver."""
    for kind in ("claimed", "attached"):
        times = Counter((event["run"], event["attempt"]) for event in history[kind])
        for (run, attempt), n in times.items():
            if n > 1:
                yield f"run {run}, attempt {attempt} was {kind} {n} times"


def manifests_only_grow(history: History) -> Iterator[str]:
    """An epoch has one manifest for ever, which starts every later one."""
    lengths, manifest = history.final["epochs"], history.final["manifest"]
    if lengths != sorted(lengths) or lengths[-1] != len(manifest):
        yield "the epochs' lengths do not rise to that of the last manifest"
    for epoch, runs, shown in {(a["epoch"], a["runs"], a["manifest"]) for a in history["answer"]}:
        if lengths[epoch : epoch + 1] != [runs] or shown not in (None, digest(manifest[:runs])):
            yield f"epoch {epoch} was shown with {runs} runs, which are not its runs in the end"


def answers_are_fresh(history: History) -> Iterator[str]:
    """An answer is of the epoch asked for; or no older than anything said before the question."""
    said = [(answer["at"], answer["epoch"]) for answer in history["answer"]]
    said = sorted(said + [(told.at, told.epoch) for told in history.verdicts if told.epoch])
    times = [at for at, _ in said]
    newest = [0, *itertools.accumulate((epoch for _, epoch in said), max)]
    for answer in history["answer"]:
        known = newest[bisect.bisect_left(times, answer["asked"] - history.conditions.clock_skew_s)]
        what = f"{answer.get('url')} was asked at {answer['asked']:.3f} and gave {answer['epoch']}"
        if answer["pinned"] is None and answer["epoch"] < known:
            yield f"{what}, after epoch {known} was known"
        elif answer["pinned"] not in (None, answer["epoch"]):
            yield f"{what}, not the pinned epoch {answer['pinned']}"


def cancelled_runs_stay_out(history: History) -> Iterator[str]:
    """A cancelled run is failed until it is retried, unless it had counted. No other run fails."""
    failed = {run for event in history["retrying"] for run in event["runs"]}
    for answer in history["cancelled"]:
        if answer["state"] != ("failed" if answer["run"] in failed else "committed"):
            yield f"run {answer['run']} was {answer['state']} when cancelled, and not in the end"
    if not history.conditions.records_lost:
        for run in failed - {event["run"] for event in history["cancelling"]}:
            yield f"run {run} failed, though nobody cancelled it"


def no_run_lost_to_servers(history: History) -> Iterator[str]:
    """A solver that does nothing wrong is acknowledged, whatever happens to the servers."""
    if not history.conditions.solvers_cut_off:
        for e in history.lost:
            yield f"run {e['run']}/{e['claim']} at {e['at']:.3f}: {e['status']}: {e['error']}"


def study_goes_on(history: History) -> Iterator[str]:
    """Nothing hangs, no right request is called wrong, and every run that was begun counts."""
    yield from (f"hang at {event['at']:.3f}: {event['what']}" for event in history["hang"])
    for event in history["http-error"]:
        yield f"{event['url']} gave {event['status']} for {event['route']}: {event['error']}"
    for run in history.final["runs"] if history["final"] else []:
        if run["state"] != "committed":
            yield f"run {run['run']} was begun, and is {run['state']} in the end"


def _is_repeated(answer: Event, history: History) -> bool:
    """The leader keeps an answer for 3 s after its last use, and needs no copy to give it again."""
    keys = "epoch", "manifest", "field", "step", "cells", "values"
    return any(
        answer["asked"] - 4 < earlier["at"] < answer["asked"]
        and all(earlier.get(key) == answer.get(key) for key in keys)
        for earlier in history["answer"]
    )


def refuses_without_copies(history: History) -> Iterator[str]:
    """With no copy of a shard, nothing is acknowledged or shown, and the status says what to do."""
    for outage in history["outage"]:
        began, ended = outage["began"], outage["at"]
        if (history.first_acknowledgment_begun_after(began) or ended) < ended:
            yield "a run was acknowledged while shards had no copy"
        for answer in history["answer"]:
            of_cells = "cells" in answer and answer["runs"]
            if of_cells and began < answer["asked"] < answer["at"] < ended:
                if _is_repeated(answer, history):
                    continue
                yield f"a map of epoch {answer['epoch']} was shown while shards had no copy"
        text = outage["explanation"]
        if not re.search(r"shards? \d", text) or not any(d in text for d in outage["directories"]):
            yield f"the refusal does not name shards and directories: {text!r}"


def waits_without_voters(history: History) -> Iterator[str]:
    """With too few voters nothing is acknowledged, and the status names the rank and the remedy."""
    for stall in history["stall"]:
        if (history.first_acknowledgment_begun_after(stall["began"]) or stall["at"]) < stall["at"]:
            yield f"a run was acknowledged with too few voters, after {stall['began']:.3f}"
        if not all(word in stall["explanation"] for word in stall["words"]):
            yield f"the status does not have all of {stall['words']}: {stall['explanation']!r}"


def late_shards_are_explained(history: History) -> Iterator[str]:
    """The status names the rank that keeps shards late, and says when handoffs have no room."""
    for event in history["explained"]:
        if not event["said"]:
            yield f"before {event['at']:.3f}, the status never named {event['what']}"


def budgets_are_kept(history: History) -> Iterator[str]:
    """No rank stages more values, or keeps more handoffs, than it has room for."""
    for status in history["status"]:
        for rank in status["ranks"]:
            for used, room in (("staged", "staging"), ("handoff", "handoff")):
                if rank[f"{used}_bytes"] > rank[f"{room}_budget"]:
                    yield f"at {status['at']:.3f} a rank was over its {room} budget: {rank}"


def window_is_kept(history: History) -> Iterator[str]:
    """Quorra's launcher never has more runs started and not counted than `runs.window`."""
    window = (history.final["study"]["stated_error"] or {}).get("window")
    if not window or history["claimed"]:  # those come from the recorder's own launcher
        return
    starts = sorted({e["run"]: e["at"] for e in reversed(history["started"])}.values())
    for event in history["finishing"]:
        if event["attempt"] == history.committed.get(event["run"], {}).get("attempt"):
            started = bisect.bisect(starts, event["at"] - history.conditions.clock_skew_s)
            counted = history.final["epochs"][history.epoch_of.get(event["run"], 0) - 1]
            if started - counted > window:
                yield f"at {event['at']:.3f}, {started} runs had started and {counted} counted"


def pins_outlast_moves(history: History) -> Iterator[str]:
    """While its leader and the ranks that held it stay, a snapshot can be read."""
    for pin in history["pin-lost"]:
        if pin["term_before"] == pin["term_after"]:
            yield f"epoch {pin['epoch']} was let go at {pin['at']:.3f}, under the same leader"


PROMISES: tuple[Callable[[History], Iterator[str]], ...] = (
    acknowledged_runs_stay,
    counted_once,
    dead_attempts_never_count,
    launchers_are_told,
    claims_are_exclusive,
    manifests_only_grow,
    answers_are_fresh,
    exact_maps,
    stated_error,
    chosen_error,
    exact_where_promised,
    analyses.kept_values_are_as_sent,
    analyses.moments_within_margins,
    analyses.shares_fit_the_runs,
    analyses.epochs_keep_their_bits,
    analyses.confidence_is_earned,
    analyses.stops_are_earned,
    cancelled_runs_stay_out,
    no_run_lost_to_servers,
    study_goes_on,
    refuses_without_copies,
    waits_without_voters,
    late_shards_are_explained,
    budgets_are_kept,
    window_is_kept,
    pins_outlast_moves,
)


def violations(history: History) -> dict[str, list[str]]:
    """By promise, leaving out those that were kept."""
    if not history["final"] or not history.acknowledgments:
        unfinished = "the record has no acknowledgment, or no final reading"
        return {study_goes_on.__name__: [*study_goes_on(history), unfinished]}
    found = {promise.__name__: list(promise(history)) for promise in PROMISES}
    return {name: broken for name, broken in found.items() if broken}
