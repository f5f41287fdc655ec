"""A short study like those of lab/campaign.py, and that its checker notices a false record."""

import json
import pickle
import shutil
from pathlib import Path
from typing import Any

import pytest

from audit.lab.campaign import STUDIES, UPGRADES, main
from audit.lab.check import Checker, check
from audit.lab.scenario import FAULTS, TOLERATED, play_apart
from audit.rig.rig import why_not_isolated


def test_the_campaign_names_only_faults_that_exist():
    named = [*TOLERATED, *(word for text in STUDIES.values() for word in text.split()[2:])]
    parts = [part for word in named for part in word.split("+")]
    assert {part.partition(":")[0] for part in parts} <= {*FAULTS, "at_random"}


def test_the_campaign_names_the_studies_that_it_leaves_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.delenv("QUORRA_EARLIER_BUILD", raising=False)
    monkeypatch.setattr("audit.lab.campaign.play", lambda *_: {"studies": 1})
    monkeypatch.setattr("sys.argv", ["campaign", str(tmp_path)])
    assert main() == 0
    notice, totals = capsys.readouterr().out.splitlines()
    assert notice.startswith(f"LEFT OUT {', '.join(UPGRADES)}: QUORRA_EARLIER_BUILD")
    played = len(STUDIES) - len(UPGRADES)
    assert json.loads(totals) == {"studies": played, "studies left out": len(UPGRADES)}

    monkeypatch.setattr("sys.argv", ["campaign", str(tmp_path), "upgrade"])
    with pytest.raises(SystemExit, match="2"):
        main()


def with_other_values(events, answers):
    for event in events:
        event["nonce"] += event["run"] == 3


def with_a_stale_answer(events, answers):
    early = next(a for a in answers if a[4] == 200 and "epoch" not in a[3] and "maps" in a[3])
    answers.append((answers[-1][1], answers[-1][1], *early[2:]))


def with_a_lost_run(events, answers):
    acknowledgment = next(e for e in events if e["kind"] == "outcome" and not e["status"])
    events.append({**acknowledgment, "nonce": 1, "run": 999})


def with_other_maps(events, answers):
    answers[:] = [a for a in answers if not a[3].startswith(("values", "gauges"))]
    with_other_values(events, answers)


def with_a_second_solver(events, answers):
    events.append({**next(e for e in events if e["kind"] == "attached"), "nonce": 1})


def with_an_abandoned_run(events, answers):
    next(e for e in events if e["kind"] == "outcome" and not e["status"])["status"] = 3


def with_a_run_shown_early(events, answers):
    for place, (*asked, route, code, text) in enumerate(answers):
        if code == 200 and route.startswith("attempts"):
            answer = json.loads(text)
            for attempt in answer["ended"]:
                attempt["epoch"] = attempt.get("epoch", 0) + 1
            answers[place] = *asked, route, code, json.dumps(answer)


def with_a_statistic_left_out(events, answers):
    *asked, route, code, text = next(a for a in answers if a[4] == 200 and "maps" in a[3])
    answers.append((*asked, route.replace("statistics=", "statistics=p2,"), code, text))


def with_another_digest_and_past(events, answers):
    *asked, text = next(a for a in reversed(answers) if a[3:5] == ("snapshot", 200))
    answer = json.loads(text)
    answer["manifest_digest"] ^= 1
    answers.append((*asked, json.dumps(answer)))
    told = {"run": 0, "attempt": 999, "state": "fenced", "owner": "mine", "reason": "none"}
    answers.append((*answers[0][:3], "fences", 200, json.dumps({"attempts": [told]})))


def with_a_gauge_left_out_and_another_epoch(events: list[Any], answers: list[Any]) -> None:
    *asked, text = next(a for a in reversed(answers) if a[3:5] == ("snapshot", 200))
    empty = json.loads(text) | {"gauges": [], "percentiles": [1, 5, 50, 95, 99]}
    answers.append((*asked[:3], "gauges/depth?values=true", 200, json.dumps(empty)))
    answers.append((*asked[:3], "epochs", 200, json.dumps({"runs": [0] * (empty["epoch"] + 1)})))


def test_a_restored_study_keeps_its_promises_and_a_false_record_does_not(tmp_path):
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    home, options = tmp_path / "lab", "seconds=1,count=250,trend=1,failing_calls=1"
    faults = "locks_dropped,copies_are_apart,restored,finish"
    assert play_apart(home, "2,1,1", options, faults, timeout=280).returncode == 0

    falsehoods = {"D34": with_other_values, "D8": with_a_stale_answer, "B9": with_a_lost_run}
    falsehoods |= {"B13 D92": with_other_maps, "D5": with_a_second_solver}
    falsehoods |= {"D3": with_an_abandoned_run, "D88 D91": with_another_digest_and_past}
    falsehoods |= {"D1": with_a_run_shown_early, "D11": with_a_statistic_left_out}
    falsehoods |= {"D7 D11": with_a_gauge_left_out_and_another_epoch}
    for rows, falsify in falsehoods.items():
        record, false = Checker(home), shutil.copytree(home, tmp_path / rows, symlinks=True)
        falsify(record.events, record.answers)
        (false / "solvers.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in record.events))
        (false / "answers.pickle").write_bytes(b"".join(map(pickle.dumps, record.answers)))
        assert {*rows.split()} <= {violation.split()[0] for violation in check(false)[0]}


def test_weighted_scenarios_of_long_runs_are_right_and_other_weights_are_not(
    tmp_path: Path,
) -> None:
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    home, options = tmp_path / "lab", "seconds=0.5,count=80,scenarios=2,weighted=1,long_runs=1"
    assert play_apart(home, "2,1,1", options, "finish", timeout=280).returncode == 0
    counts = check(home)[1]
    assert counts["resumed"] and counts["spilled"] and counts["weighted answers"]

    facts = json.loads((home / "facts.json").read_text())
    (true,) = facts["weights"]
    for rows, change in ("D93", {"until": 0}), ("D58 D93 D94", {"rates": [1 / 64] * 40}):
        (home / "facts.json").write_text(json.dumps(facts | {"weights": [true | change]}))
        assert {*rows.split()} <= {violation.split()[0] for violation in check(home)[0]}
