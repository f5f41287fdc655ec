"""Viewers, which ask for maps and record what they are shown."""

import base64
import contextlib
import json
import random
import threading
import time
from array import array
from typing import Any, Callable, Optional

from audit.recorder.api import Api, Expired, NoAnswer, unframe
from audit.recorder.events import Log
from audit.recorder.values import digest

PLANES = "estimate,lower,upper,rank_error"
# Every answer has these after the study's percentiles, as the reference estimator names them.
EXTRAS = {"min": ("minimum", 0), "max": ("maximum", 0), "exceed:0": ("exceedance", 0)}
BUDGETS = ("staged_bytes", "staging_budget", "handoff_bytes", "handoff_budget")
GLANCED_CELLS = 48  # evenly spread, so that an answer spans the shards
MOST_CELLS = 8192  # that are ever looked at


def finest_stride(cells: int) -> int:
    return -(-cells // MOST_CELLS)


def some_cells(cells: int) -> tuple[int, int, int]:
    stride = finest_stride(cells)
    spacing = max(cells // stride // GLANCED_CELLS, 1)
    return random.randrange(spacing) * stride, cells, spacing * stride


class Viewer:
    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._fields = {field["name"]: field for field in api.json("study")["fields"]}
        percentiles = api.study.get("percentiles", (1, 5, 50, 95, 99))
        self._statistics = ",".join([*(f"p{percentile}" for percentile in percentiles), *EXTRAS])

    def watch_newest(self, index: int, stop: threading.Event) -> None:
        """Stays with one coordinator, so that a deposed leader is always being asked."""
        while not stop.wait(random.uniform(0.1, 0.9)):
            with contextlib.suppress(NoAnswer):
                if urls := self._api.urls():
                    self._glance(urls[index % len(urls)])

    def watch_snapshots(self, stop: threading.Event) -> None:
        """Pins an epoch, and reads it for a while as the study moves on."""
        while not stop.wait(0.2):
            with contextlib.suppress(NoAnswer):
                asked = time.time()
                snapshot = json.loads(self._api.ask("snapshot"))
                record_answer(self._log, snapshot, asked=asked, pinned=None)
                self._reread(snapshot["epoch"], stop)

    def watch_gauges(self, stop: threading.Event) -> None:
        while (gauges := self._gauges()) and not stop.wait(1):
            with contextlib.suppress(NoAnswer):
                self._read_gauge(self._api.ask, *random.choice(gauges))

    def watch_status(self, stop: threading.Event) -> None:
        while not stop.wait(0.5):
            with contextlib.suppress(NoAnswer):
                status = json.loads(self._api.ask("status"))
                stats = [node["stats"] for node in status["nodes"] if "stats" in node]
                ranks = [{key: rank[key] for key in BUDGETS} for rank in stats]
                self._log.write(
                    "status", ranks=ranks, **{key: status[key] for key in ("runs", "waiting_for")}
                )

    def hold_snapshot(self, stop: threading.Event) -> None:
        """Pins an epoch that is promised to last, and reads it until `stop`; then all of it."""
        term = self._term()
        epoch = self._api.json("snapshot")["epoch"]
        self._log.write("pinned", epoch=epoch)
        try:
            while not stop.wait(0.3):
                self._glance_unless_busy(epoch)
            self.read_everything(epoch)
        except Expired:
            self._log.write("pin-lost", epoch=epoch, term_before=term, term_after=self._term())

    def read_everything(self, epoch: Optional[int] = None) -> None:
        for field, about in self._fields.items():
            for step in range(about["steps"]):
                cells = (0, about["cells"], finest_stride(about["cells"]))
                asked = time.time()
                answer = self._api.insist(self._route(field, step, cells, epoch), timeout=60)
                self._record_maps(answer, field, step, cells, asked=asked, pinned=epoch)

    def read_every_gauge(self) -> None:
        for gauge in self._gauges():
            self._read_gauge(self._api.insist, *gauge)

    def _gauges(self) -> list[tuple[str, int]]:
        return [(field, cell) for field, about in self._fields.items() for cell in about["gauges"]]

    def _read_gauge(self, ask: Callable[[str], bytes], field: str, cell: int) -> None:
        """Its values are too many to record, so each step has their digest."""
        asked = time.time()
        answer = json.loads(
            ask(f"gauges/{field}?cell={cell}&values=true").replace(b'"never"', b"Infinity")
        )
        kind = "d" if self._fields[field]["precision"] == "float64" else "f"
        (gauge,) = answer["gauges"]
        digests = [digest(array(kind, values)) for values in gauge["values"]]
        reading = {"field": field, "cell": cell, "digests": digests, "shown": gauge["quantiles"]}
        record_answer(self._log, answer, asked=asked, pinned=None, gauge=reading)

    def _term(self) -> int:
        while not (status := self._api.json("status"))["serving"]:
            time.sleep(0.1)
        return status["term"]

    def _reread(self, epoch: int, stop: threading.Event) -> None:
        for _ in range(random.randint(2, 30)):
            if stop.wait(1):
                return
            try:
                self._glance_unless_busy(epoch)
            except Expired:
                self._log.write("expired", epoch=epoch)
                return

    def _glance_unless_busy(self, epoch: int) -> None:
        try:
            self._glance("", epoch)
        except Expired:
            raise
        except NoAnswer:
            pass

    def _glance(self, url: str, epoch: Optional[int] = None) -> None:
        field, about = random.choice(list(self._fields.items()))
        step, cells = random.randrange(about["steps"]), some_cells(about["cells"])
        asked = time.time()
        answer = self._api.ask(self._route(field, step, cells, epoch), url=url)
        self._record_maps(answer, field, step, cells, asked=asked, pinned=epoch, url=url)

    def _route(self, field: str, step: int, cells: tuple[int, ...], epoch: Optional[int]) -> str:
        route = f"maps/{field}?planes={PLANES}&steps={step}&cells={':'.join(map(str, cells))}"
        route += f"&statistics={self._statistics}"
        return route if epoch is None else f"{route}&epoch={epoch}"

    def _record_maps(
        self, answer: bytes, field: str, step: int, cells: tuple[int, ...], **members: Any
    ) -> None:
        header, values = unframe(answer)
        text = base64.b64encode(values).decode()
        members |= {"field": field, "step": step, "cells": cells, "extras": list(EXTRAS)}
        record_answer(self._log, header, values=text, **members)


def record_answer(log: Log, header: dict[str, Any], **members: Any) -> None:
    manifest = None if "kept" in members else digest(header["manifest"])  # it names its own runs
    log.write("answer", epoch=header["epoch"], runs=header["runs"], manifest=manifest, **members)
