"""Runs the solver, and sends its steps as they become whole."""

from __future__ import annotations

import json
import os
import signal
import sys
import time
from typing import Any

import numpy as np

import quorra
from quorra.errors import BadInput, QuorraError
from quorra.feed.child import STOP_SIGNALS, Child, SolverFailed
from quorra.feed.output import Step
from quorra.feed.series import Series
from quorra.feed.source import Source

_REFUSED = 2  # as for the other commands
_PAUSES_S = (0.05, 2.0)  # between two looks at the files, which may be on a shared disk
_CLOCK_SLACK_S = 1


class Stopped(BaseException):
    """By the signal whose number is the argument."""


class Sender:
    """Attaches with the first step, since only then can the mesh be checked."""

    def __init__(self, job: dict[str, Any]) -> None:
        self.run: quorra.Run | None = None
        self._job = job
        self._places: set[str] = set()
        self._sent = dict.fromkeys(job["fields"], 0)

    def send(self, source: Source, step: Step) -> None:
        if self._sent[source.field] == source.steps:
            raise BadInput(
                f"{source.files} holds more than the {source.steps} steps of '{source.field}'.\n"
                "  Correct the study's steps, or choose some: @1: leaves out the first."
            )
        if source.place not in self._places:
            self._attach(source, step.centres() if self._job["check_mesh"] else None)
        assert self.run
        self.run.send(source.field, self._sent[source.field], step.values)
        self._sent[source.field] += 1

    def is_on_own_place(self, source: Source) -> bool:
        return source.place == self._job["own_place"]["name"]

    def _attach(self, source: Source, centres: Any) -> None:
        is_own = self.is_on_own_place(source)
        if not self.run:
            ids = np.arange(self._job["own_place"]["cells"])
            self.run = quorra.attach(ids, dir=self._job["dir"], centres=centres if is_own else None)
        if not is_own:
            self.run.attach_place(source.place, np.arange(source.cells), centres)
        self._places.add(source.place)

    def finish(self, sources: list[Source]) -> None:
        for source in sources:
            if (sent := self._sent[source.field]) < source.steps:
                raise BadInput(
                    f"the solver has ended, and {source.files} held {sent} of the {source.steps} "
                    f"steps of '{source.field}'."
                )
        assert self.run
        print(f"quorra feed: run {self.run.id} counts from epoch {self.run.finish()}.", flush=True)


def _read_sources(job: dict[str, Any]) -> list[Source]:
    """Those on the study's own place come first, since its mesh is checked only on attaching."""
    sources = [Source(text, job["fields"]) for text in job["sources"]]
    sources.sort(key=lambda source: source.place != job["own_place"]["name"])
    for field in job["fields"]:
        if sum(source.field == field for source in sources) != 1:
            raise BadInput(f"'{field}' needs exactly one --field {field}=FILES:ARRAY.")
    return sources


def _send_whole(series: Series, sources: list[Source], sender: Sender, ended: bool) -> None:
    try:
        for output in series.whole_outputs(ended):
            for source in sources:
                for step in source.steps_in(output):
                    sender.send(source, step)
        for source in sources if series.exhausted else []:
            for step in source.steps_at_end():
                sender.send(source, step)
    except QuorraError:
        raise
    except ImportError as error:
        raise BadInput(
            f"{sys.executable} cannot read {series.pattern}: {error}.\n  Install that package, or "
            "set QUORRA_PYTHON to a Python that has it."
        ) from None
    except (OSError, EOFError, RuntimeError, ValueError) as error:
        raise BadInput(f"cannot read a file of {series.pattern}: {error}") from None


def _feed(job: dict[str, Any], sender: Sender) -> None:
    sources = _read_sources(job)
    began = time.monotonic()
    since = time.time() - _CLOCK_SLACK_S if job["command"] else 0
    all_series = [
        Series(pattern, delete=job["delete"], ids=job["ids"], since=since)
        for pattern in dict.fromkeys(source.files for source in sources)
    ]
    if job["command"] and (stale := [path for one in all_series for path in one.unread()]):
        raise BadInput(f"{stale[0]} is there before the solver has begun. Remove it.")
    child = Child()
    try:
        child.start(job["command"])
        # Our locks could stop the solver from opening its own files. It keeps its own setting.
        os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
        ended = False
        while not all(series.exhausted for series in all_series):
            age = time.monotonic() - began
            if not sender.run and 0 < job["start_timeout"] < age:
                raise BadInput(f"no step was whole within {job['start_timeout']:g} s.")
            pause = float(np.clip(age / 50, *_PAUSES_S))
            time.sleep(pause * ended)
            ended = child.has_ended(pause)
            for series in (one for one in all_series if not one.exhausted):
                its_sources = [source for source in sources if source.files == series.pattern]
                _send_whole(series, its_sources, sender, ended)
                if not (sender.run or series.exhausted) and sender.is_on_own_place(its_sources[0]):
                    break  # or the next would attach without that place's centres
    except BadInput:
        child.has_ended()  # if it has failed, that is the cause
        raise
    finally:
        child.end()
    for series in all_series:
        series.check_unchanged()
    sender.finish(sources)


def _stop(number: int, _: object) -> None:
    raise Stopped(number)


def main(job_text: str) -> int:
    """`job_text` is the JSON that src/cli/feed.cpp makes. Returns the exit code."""
    for number in STOP_SIGNALS:
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, _stop)
    job = json.loads(job_text)
    sender = Sender(job)
    try:
        _feed(job, sender)
        return 0
    except Stopped as stop:
        # As a linked solver would die, so that the launcher alone decides who is to blame.
        signal.signal(stop.args[0], signal.SIG_DFL)
        signal.raise_signal(stop.args[0])
        raise
    except (QuorraError, SolverFailed) as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        if sender.run:
            sender.run.abandon(str(error))
        return error.code if isinstance(error, SolverFailed) else _REFUSED
