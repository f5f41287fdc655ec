"""A record, indexed for the checks."""

import bisect
import functools
from collections import defaultdict
from dataclasses import dataclass
from typing import Iterable, Optional

from audit.recorder.events import Event
from audit.recorder.values import salt_of


@dataclass(frozen=True)
class Conditions:
    """What the checker must be told about how the record was made."""

    clock_skew_s: float = 0.0
    records_lost: bool = False  # a recording machine was destroyed
    solvers_cut_off: bool = False  # faults struck solvers too, so honest attempts may be lost


@dataclass(frozen=True)
class Verdict:
    """Something that a client was told about an attempt."""

    at: float
    run: int
    attempt: int
    epoch: Optional[int]  # None: it will never count
    source: str


class History:
    def __init__(self, events: Iterable[Event], conditions: Conditions = Conditions()) -> None:
        self.conditions = conditions
        self._events: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event["at"]):
            self._events[event["kind"]].append(event)

    def __getitem__(self, kind: str) -> list[Event]:
        return self._events[kind]

    @property
    def final(self) -> Event:
        return self["final"][-1]

    @functools.cached_property
    def committed(self) -> dict[int, Event]:
        """The attempt of each run that counts in the end."""
        attempts = (attempt for run in self.final["runs"] for attempt in run["attempts"])
        return {attempt["run"]: attempt for attempt in attempts if attempt["state"] == "committed"}

    @functools.cached_property
    def epoch_of(self) -> dict[int, int]:
        """The epoch that brought each run into the last manifest."""
        lengths = self.final["epochs"]
        manifest = enumerate(self.final["manifest"])
        return {run: bisect.bisect_right(lengths, position) for position, run in manifest}

    @functools.cached_property
    def acknowledgments(self) -> list[Event]:
        return [outcome for outcome in self["outcome"] if outcome["status"] == "counted"]

    @functools.cached_property
    def verdicts(self) -> list[Verdict]:
        verdicts = [
            Verdict(e["at"], e["run"], e["attempt"], e["epoch"] or None, "its solver")
            for e in self["outcome"]
            if "attempt" in e and e["status"] not in ("unknown", "failed")
        ]
        for event in self["notices"] + self["fenced"]:
            verdicts += [
                Verdict(event["at"], a["run"], a["attempt"], a.get("epoch"), "a launcher")
                for a in event["attempts"]
                if a["state"] in ("committed", "fenced")
            ]
        return verdicts

    @functools.cached_property
    def winners(self) -> dict[int, Event]:
        """For each run that counts, the solver whose values it must hold, if that was recorded."""
        return {
            event["run"]: event
            for event in self["finishing"] + self.acknowledgments
            if event["attempt"] == self.committed.get(event["run"], {}).get("attempt")
        }

    def salt(self, run: int) -> str:
        if run in self.winners:
            return self.winners[run]["salt"]
        return salt_of(run, self.committed.get(run, {}).get("attempt", 0))

    @functools.cached_property
    def lost(self) -> list[Event]:
        """The outcomes of attempts that had to be acknowledged, and were not."""
        cancelled = {event["run"] for event in self["cancelling"]}
        owed = (e for e in self["outcome"] if e["plan"] in ("honest", "spilling"))
        return [e for e in owed if e["run"] not in cancelled and e["status"] != "counted"]

    def first_map_asked_after(self, moment: float) -> Optional[float]:
        maps = (a for a in self["answer"] if "values" in a and a["pinned"] is None)
        return next((answer["at"] for answer in maps if answer["asked"] > moment), None)

    def first_acknowledgment_begun_after(self, moment: float) -> Optional[float]:
        """One that was already on its way would say nothing of the servers after `moment`."""
        later = {event["process"] for event in self["finishing"] if event["at"] > moment}
        return next((e["at"] for e in self.acknowledgments if e["process"] in later), None)
