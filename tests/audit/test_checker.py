"""The checker can fail: each test doctors a true record as a broken system would have left it."""

import base64
import copy
import subprocess
import sys
from pathlib import Path
from typing import Callable, Sequence

import numpy as np
import pytest

from audit.checker.analyses import stops_are_earned
from audit.checker.history import Conditions, History
from audit.checker.promises import PROMISES, violations
from audit.recorder.analyst import digest_of_bytes
from audit.recorder.events import Event, parse, read_folder
from audit.recorder.values import GATE_FIELD, NOISE_WIDTH, POISON, digest, values_of
from audit.recorder.viewer import EXTRAS
from audit.rig.layouts import ANALYSED, write_inputs
from audit.rig.rig import STUDY
from support.cluster import Cluster, merged, wait_until
from support.reference import PERCENTILES, Array, estimator_of, exact_moments, reference_readings

Record = list[Event]


@pytest.fixture
def true_record(tmp_path: Path) -> Record:
    study = merged(STUDY, {"cells": 100, "steps": 2, "server": {"ranks": 2}})
    study = merged(study, {"error": 10, "thresholds": [0], "gauges": [99], "runs": {"count": 100}})
    study = merged(study, ANALYSED | {"design": {"table": str(write_inputs(tmp_path))}})
    with Cluster(tmp_path, study).up() as cluster:
        command = [sys.executable, "-S", "-m", "audit.record", "--dir", str(cluster.dir)]
        command += ["--records", str(tmp_path / "records"), "--seed=1", "--run-seconds=0.2"]

        def enough() -> bool:
            history = History(read_folder(tmp_path / "records"))
            fenced = any(not verdict.epoch for verdict in history.verdicts)
            pinned = any(answer["pinned"] for answer in history["answer"])
            cancelled = bool(history["cancelled"])
            return fenced and pinned and cancelled and len(history.acknowledgments) >= 20

        with subprocess.Popen([*command, "load", "--rate=10"], env=cluster.environment) as load:
            wait_until(enough, "a record with something of each kind")
            load.terminate()
        subprocess.run([*command, "finish"], env=cluster.environment, check=True)
    return read_folder(tmp_path / "records")


def sent(history: History, answer: Event) -> Array:
    salts = map(history.salt, history.final["manifest"])
    rows = [values_of(salt, answer["field"], answer["step"], 100) for salt in salts]
    return np.array(rows, float)


def refold(history: History, change: Callable[[Array], Array], cells: Sequence[int]) -> bool:
    """The last map, had `cells` been fed other values. Returns whether that changes any bit."""
    answer = next(a for a in reversed(history["answer"]) if a.get("field") == "depth")
    maps = np.frombuffer(base64.b64decode(answer["values"]), "f4").reshape(-1, 4, 100).copy()
    maps[:, :, cells] = reference_readings(
        change(sent(history, answer))[:, cells],
        cells,
        answer["step"],
        [("percentile", percentile) for percentile in PERCENTILES] + list(EXTRAS.values()),
        planned_runs=history.final["planned_runs"],
        seed=STUDY["seed"],
        rounded=True,
        **estimator_of(history.final["study"]),
    ).transpose(1, 0, 2)
    before, answer["values"] = answer["values"], base64.b64encode(maps.tobytes()).decode()
    return answer["values"] != before


def refold_one_cell(history: History, change: Callable[[Array], Array]) -> None:
    """The first where it shows: while runs are few, one more leaves half the cells as they were."""
    assert any(refold(history, change, [cell]) for cell in range(37, 100))


def edit_map(history: History, edit: Callable[[Array], None], step: int = 1) -> None:
    answers = reversed(history["answer"])
    answer = next(a for a in answers if (a.get("field"), a.get("step")) == ("speed", step))
    maps = np.frombuffer(base64.b64decode(answer["values"]), "f8").reshape(-1, 4, 100).copy()
    edit(maps)
    answer["values"] = base64.b64encode(maps.tobytes()).decode()


def last_acknowledged_run_is_lost(h: History) -> None:
    h.final["manifest"].remove(h.acknowledgments[-1]["run"])


def run_moves_to_another_epoch(h: History) -> None:
    h.acknowledgments[0]["epoch"] += 1


def run_is_listed_twice(h: History) -> None:
    h.final["manifest"].append(h.final["manifest"][0])


def two_solvers_are_acknowledged(h: History) -> Event:
    return h.acknowledgments[0] | {"process": "another"}


def run_counts_without_finishing(h: History) -> None:
    h.final["manifest"].append(STUDY["runs"]["count"])


def fenced_attempt_counts(h: History) -> Event:
    counted = h.acknowledgments[0]
    attempt = {"run": counted["run"], "attempt": counted["attempt"], "state": "fenced"}
    return {"kind": "fenced", "at": counted["at"], "attempts": [attempt]}


def zombie_counts(h: History) -> None:
    h.acknowledgments[0]["plan"] = "zombie"


def death_is_never_announced(h: History) -> None:
    h.final["ended"].remove(next(a for a in h.final["ended"] if a["state"] == "fenced"))


def notice_is_skipped(h: History) -> None:
    del h["notices"][0]["attempts"][0]


def claim_is_granted_twice(h: History) -> Event:
    return h["claimed"][0] | {"owner": "another"}


def manifest_is_reordered(h: History) -> None:
    h["answer"][-1]["manifest"] = digest(h.final["manifest"][::-1])


def deposed_leader_answers(h: History) -> Event:
    old = next(answer for answer in h["answer"] if answer["pinned"] is None)
    return old | {"asked": h.final["at"] + 1, "at": h.final["at"] + 2}


def pin_slips(h: History) -> None:
    next(answer for answer in h["answer"] if answer["pinned"])["pinned"] -= 1


def run_is_folded_twice_in_one_cell(h: History) -> None:
    refold_one_cell(h, lambda values: np.vstack([values, values[-1]]))


def dead_attempt_leaves_a_step_in_one_cell(h: History) -> None:
    refold_one_cell(h, lambda values: np.vstack([values[:-1], np.full(100, POISON)]))


def half_the_cells_are_an_epoch_behind(h: History) -> None:
    refold(h, lambda values: values[: h.final["epochs"][-2]], range(50))


def one_bit_is_wrong(h: History) -> None:
    def flip(maps: Array) -> None:
        maps.view("u8")[2, 0, 5] ^= np.uint64(1)

    edit_map(h, flip)


def last_map_is_not_read(h: History) -> None:
    for answer in h["answer"]:
        if answer.get("step"):
            answer["kind"] = "nothing"


def interval_misses_the_quantile(h: History) -> None:
    edit_map(h, lambda maps: maps[2, 1].fill(2.0**31))


def rank_error_is_understated(h: History) -> None:
    edit_map(h, lambda maps: maps[2, 0].fill(2.0**31))


def dry_cell_is_not_exact(h: History) -> None:
    edit_map(h, lambda maps: maps[2, 2, :1].fill(1e-300), step=0)


def maximum_is_too_high(h: History) -> None:
    edit_map(h, lambda maps: maps[6, 0].fill(2.0**31))


def percentiles_cross(h: History) -> None:
    edit_map(h, lambda maps: np.copyto(maps[1, 0], maps[3, 0]))


def exceedance_is_outside_its_bounds(h: History) -> None:
    edit_map(h, lambda maps: maps[7, 1:3].fill(1))


def cancelled_run_counts(h: History) -> Event:
    return {"kind": "cancelled", "at": 0, "run": STUDY["runs"]["count"], "state": "failed"}


def run_fails_uncancelled(h: History) -> None:
    h["retrying"][0]["runs"].append(STUDY["runs"]["count"])


def study_ends_early(h: History) -> None:
    h.final["run_count"] += 1


def median_is_a_place_too_far(h: History) -> None:
    answer = h["answer"][-1]
    ordered = np.sort(sent(h, answer), axis=0)
    places = h.final["study"]["stated_error"]["points"][2] * len(ordered) // 100
    edit_map(h, lambda maps: np.copyto(maps[2, 0], ordered[len(ordered) // 2 + int(places)]))


def interval_is_too_wide(h: History) -> None:
    edit_map(h, lambda maps: np.copyto(maps[2, 2], maps[6, 0]))


def bound_exceeds_the_statement(h: History) -> None:
    edit_map(h, lambda maps: maps[2, 3].fill(0.11))


def threshold_is_not_exact(h: History) -> None:
    edit_map(h, lambda maps: maps[7, 0].fill(0.5))


def last_gauge(h: History) -> Event:
    return next(answer["gauge"] for answer in reversed(h["answer"]) if "gauge" in answer)


def gauge_has_other_values(h: History) -> None:
    last_gauge(h)["digests"].reverse()


def gauge_has_other_percentiles(h: History) -> None:
    last_gauge(h)["shown"].reverse()


def last_of_the_gate(h: History, what: str) -> tuple[Event, Array]:
    """That reading, and what was sent for it."""
    answer = next(a for a in reversed(h["answer"]) if a.get(what, {}).get("field") == GATE_FIELD)
    return answer[what], sent(h, {"field": GATE_FIELD, "step": 0}).astype("f4")


def keep_instead(h: History, change: Callable[[Array], Array]) -> None:
    reading, values = last_of_the_gate(h, "kept")
    assert reading["digests"] == [digest_of_bytes(values.tobytes())]
    reading["digests"] = [digest_of_bytes(change(values).tobytes())]


def kept_value_is_a_bit_off(h: History) -> None:
    def flip(values: Array) -> Array:
        values.view("u4")[7, 65] ^= np.uint32(1)
        return values

    keep_instead(h, flip)


def dead_attempts_values_are_kept(h: History) -> None:
    keep_instead(h, lambda values: np.vstack([values[:-1], np.full(100, POISON, "f4")]))


def kept_runs_are_misnamed(h: History) -> None:
    last_of_the_gate(h, "kept")[0]["ids"].reverse()


def kept_values_are_not_read(h: History) -> None:
    h.final["kept"].append("depth")


def kept_values_expire(h: History) -> Event:
    return {"kind": "values-expired", "at": 0, "field": GATE_FIELD, "epoch": 1}


def edit_reading(h: History, what: str, edit: Callable[[Array, Array], object]) -> None:
    """`edit` is given [statistic, plane, cell], and what was sent."""
    reading, values = last_of_the_gate(h, what)
    shown = np.frombuffer(base64.b64decode(reading["values"]), "f4").reshape(-1, 2, 100).copy()
    edit(shown, values.astype(float))
    reading["values"] = base64.b64encode(shown.tobytes()).decode()


def sum_instead(h: History, change: Callable[[Array], Array], cell: int) -> None:
    def edit(shown: Array, values: Array) -> None:
        shown[:4, 0, cell] = exact_moments(change(values[:, cell]))

    edit_reading(h, "moments", edit)


def dead_attempt_is_in_one_mean(h: History) -> None:
    sum_instead(h, lambda values: np.append(values[:-1], POISON), cell=65)


def run_is_summed_twice_in_one_cell(h: History) -> None:
    sum_instead(h, lambda values: np.append(values, values[-1]), cell=50)


def deviation_is_too_large(h: History) -> None:
    edit_reading(h, "moments", lambda shown, v: np.copyto(shown[1, 0], 1.02 * v.std(axis=0)))


def margin_says_nothing(h: History) -> None:
    edit_reading(h, "moments", lambda shown, _: shown[0, 1].fill(2.0**31))


def inputs_are_swapped(h: History) -> None:
    edit_reading(h, "moments", lambda shown, _: np.copyto(shown[4:6], shown[[5, 4]]))


def shares_exceed_the_whole(h: History) -> None:
    edit_reading(h, "moments", lambda shown, _: shown[6, 0].fill(1))


def mean_changes_by_a_bit(h: History) -> Event:
    reading = last_of_the_gate(h, "moments")[0]
    before = copy.deepcopy(next(a for a in h["answer"] if a.get("moments") is reading))
    edit_reading(h, "moments", lambda shown, _: np.copyto(shown, np.nextafter(shown, np.inf)))
    return before


def confidence_is_that_of_the_estimate(h: History) -> None:
    edit_reading(h, "confidence", lambda shown, v: np.copyto(shown[2, 0], np.median(v, axis=0)))


def runs_in_flight_are_not_allowed_for(h: History) -> Event:
    return {**h["attached"][0], "run": 100}


def stop(h: History, counts: list[int], met: bool = True, tolerance: float = NOISE_WIDTH) -> None:
    """Makes it a study of 200 runs that stopped after its 100."""
    fields = {"depth": {"met": met, "tolerance": tolerance}}
    h.final.update(planned_runs=200, tolerances={"met": met, "verdict": "", "fields": fields})
    h.final["study"]["stop_at"] = counts


def study_stops_between_counts(h: History) -> None:
    stop(h, [150])


def count_is_judged_with_runs_in_flight(h: History) -> None:
    stop(h, [50, 100])


def study_stops_short_of_its_tolerance(h: History) -> None:
    stop(h, [100], met=False)


def tolerance_is_wrongly_called_met(h: History) -> None:
    stop(h, [100], tolerance=NOISE_WIDTH / 100)


def report_admits_a_miss(h: History) -> None:
    h.final["accuracy"]["depth"]["percentiles"][0]["outside"] = 1


def late_rank_is_not_named(h: History) -> Event:
    return {"kind": "explained", "at": 0, "what": "rank-1", "said": False}


def rank_stages_too_much(h: History) -> None:
    rank = h["status"][-1]["ranks"][0]
    rank["staged_bytes"] = rank["staging_budget"] + 1


def rank_keeps_too_many_handoffs(h: History) -> None:
    rank = h["status"][-1]["ranks"][0]
    rank["handoff_bytes"] = rank["handoff_budget"] + 1


def launcher_outruns_its_window(h: History) -> None:
    h.final["study"]["stated_error"]["window"] = 1
    for event in h["claimed"]:
        event["kind"] = "nothing"


def honest_solver_is_refused(h: History) -> Event:
    return {
        **h["started"][0],
        "kind": "outcome",
        "plan": "honest",
        "status": "refused",
        "error": "",
    }


def spilled_run_is_refused(h: History) -> Event:
    return {**honest_solver_is_refused(h), "plan": "spilling"}


def run_is_left_waiting(h: History) -> None:
    h.final["runs"][0]["state"] = "waiting"


def solver_hangs(h: History) -> Event:
    return {"kind": "hang", "at": 0, "what": "a solver"}


def study_never_answers_again(h: History) -> None:
    h.final["kind"] = "nothing"


def outage(h: History, began: float, explanation: str) -> Event:
    members = {"began": began, "explanation": explanation, "directories": ["/data/rank-1"]}
    return {"kind": "outage", "at": h.final["at"] + 2, **members}


def study_goes_on_without_copies(h: History) -> Event:
    return outage(h, 0, "shard 3 needs /data/rank-1")


def map_is_shown_without_copies(h: History) -> Event:
    """So long after every other answer that the leader cannot have kept it."""
    answer = [a for a in h["answer"] if "cells" in a][-1]
    answer["asked"], answer["at"] = h.final["at"] + 5, h.final["at"] + 6
    return outage(h, h.final["at"], "shard 3 needs /data/rank-1") | {"at": h.final["at"] + 7}


def refusal_names_nothing(h: History) -> Event:
    return outage(h, h.final["at"], "waiting")


def stall(h: History, began: float, explanation: str) -> Event:
    return outage(h, began, explanation) | {"kind": "stall", "words": ["rank-1", "--replace"]}


def study_goes_on_without_voters(h: History) -> Event:
    return stall(h, 0, "give --replace rank-1")


def stall_names_no_remedy(h: History) -> Event:
    return stall(h, h.final["at"], "waiting for rank-1")


def pin_is_let_go(h: History) -> Event:
    return {"kind": "pin-lost", "at": 0, "epoch": 1, "term_before": 1, "term_after": 1}


DOCTORS: dict[str, list[Callable[[History], object]]] = {
    "acknowledged_runs_stay": [last_acknowledged_run_is_lost, run_moves_to_another_epoch],
    "counted_once": [run_is_listed_twice, two_solvers_are_acknowledged],
    "dead_attempts_never_count": [
        run_counts_without_finishing,
        fenced_attempt_counts,
        zombie_counts,
    ],
    "launchers_are_told": [death_is_never_announced, notice_is_skipped],
    "claims_are_exclusive": [claim_is_granted_twice],
    "manifests_only_grow": [manifest_is_reordered],
    "answers_are_fresh": [deposed_leader_answers, pin_slips],
    "exact_maps": [
        run_is_folded_twice_in_one_cell,
        dead_attempt_leaves_a_step_in_one_cell,
        half_the_cells_are_an_epoch_behind,
        one_bit_is_wrong,
        last_map_is_not_read,
    ],
    "stated_error": [interval_misses_the_quantile, rank_error_is_understated],
    "chosen_error": [
        study_ends_early,
        report_admits_a_miss,
        median_is_a_place_too_far,
        interval_is_too_wide,
        bound_exceeds_the_statement,
    ],
    "exact_where_promised": [
        dry_cell_is_not_exact,
        maximum_is_too_high,
        percentiles_cross,
        exceedance_is_outside_its_bounds,
        threshold_is_not_exact,
        gauge_has_other_values,
        gauge_has_other_percentiles,
    ],
    "kept_values_are_as_sent": [
        kept_value_is_a_bit_off,
        dead_attempts_values_are_kept,
        kept_runs_are_misnamed,
        kept_values_are_not_read,
        kept_values_expire,
    ],
    "moments_within_margins": [
        dead_attempt_is_in_one_mean,
        run_is_summed_twice_in_one_cell,
        deviation_is_too_large,
        margin_says_nothing,
    ],
    "shares_fit_the_runs": [inputs_are_swapped, shares_exceed_the_whole],
    "epochs_keep_their_bits": [mean_changes_by_a_bit],
    "confidence_is_earned": [
        confidence_is_that_of_the_estimate,
        runs_in_flight_are_not_allowed_for,
    ],
    "stops_are_earned": [
        study_stops_between_counts,
        count_is_judged_with_runs_in_flight,
        study_stops_short_of_its_tolerance,
        tolerance_is_wrongly_called_met,
    ],
    "cancelled_runs_stay_out": [cancelled_run_counts, run_fails_uncancelled],
    "no_run_lost_to_servers": [honest_solver_is_refused, spilled_run_is_refused],
    "study_goes_on": [run_is_left_waiting, solver_hangs, study_never_answers_again],
    "refuses_without_copies": [
        study_goes_on_without_copies,
        map_is_shown_without_copies,
        refusal_names_nothing,
    ],
    "waits_without_voters": [study_goes_on_without_voters, stall_names_no_remedy],
    "late_shards_are_explained": [late_rank_is_not_named],
    "budgets_are_kept": [rank_stages_too_much, rank_keeps_too_many_handoffs],
    "window_is_kept": [launcher_outruns_its_window],
    "pins_outlast_moves": [pin_is_let_go],
}


def doctored(record: Record, doctor: Callable[[History], object]) -> Record:
    """A doctor changes events in place, or returns one more."""
    events = copy.deepcopy(record)
    added = doctor(History(events))
    return events + [added] if isinstance(added, dict) else events


def test_each_broken_promise_is_caught(true_record: Record) -> None:
    """One test, so that the record is made once."""
    assert not violations(History(true_record))
    assert set(DOCTORS) == {promise.__name__ for promise in PROMISES}
    for promise in PROMISES:
        for doctor in DOCTORS[promise.__name__]:
            history = History(doctored(true_record, doctor))
            caught = any(promise(history)) if history["final"] else violations(history)
            assert caught, doctor.__name__

    unchanged = doctored(true_record, lambda h: refold(h, lambda values: values, range(100)))
    assert not violations(History(unchanged)), "the doctors' own fold is wrong"

    assert not any(stops_are_earned(History(doctored(true_record, lambda h: stop(h, [100])))))

    stale = doctored(true_record, deposed_leader_answers)
    assert not violations(History(stale, Conditions(clock_skew_s=1000)))
    first_run = next(
        e["run"] for e in History(true_record).acknowledgments if e["plan"] == "honest"
    )
    unwitnessed = [event for event in true_record if event.get("run") != first_run]
    assert "dead_attempts_never_count" in violations(History(unwitnessed))
    assert not violations(History(unwitnessed, Conditions(records_lost=True)))


def test_a_line_torn_by_a_killed_writer_costs_no_other() -> None:
    assert parse(b'\n{"a": 1}\n{"b"\n{"c": 3}') == [{"a": 1}, {"c": 3}]
