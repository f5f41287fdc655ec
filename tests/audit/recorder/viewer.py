"""Viewers, which ask for maps and record what they are shown."""

import base64
import contextlib
import json
import random
import threading
import time
from typing import Any, Optional

from audit.recorder.api import Api, Expired, NoAnswer, unframe
from audit.recorder.events import Log
from audit.recorder.values import digest

PLANES = "estimate,lower,upper,rank_error"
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
        self._cells = api.study["cells"]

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
                self._record(snapshot, asked=asked, pinned=None)
                self._reread(snapshot["epoch"], stop)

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
        for field in self._api.study["fields"]:
            for step in range(self._api.study["steps"]):
                cells = (0, self._cells, finest_stride(self._cells))
                asked = time.time()
                answer = self._api.insist(self._route(field, step, cells, epoch), timeout=60)
                self._record_maps(answer, field, step, cells, asked=asked, pinned=epoch)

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
        field = random.choice(list(self._api.study["fields"]))
        step = random.randrange(self._api.study["steps"])
        cells = some_cells(self._cells)
        asked = time.time()
        answer = self._api.ask(self._route(field, step, cells, epoch), url=url)
        self._record_maps(answer, field, step, cells, asked=asked, pinned=epoch, url=url)

    @staticmethod
    def _route(field: str, step: int, cells: tuple[int, ...], epoch: Optional[int]) -> str:
        route = f"maps/{field}?planes={PLANES}&steps={step}&cells={':'.join(map(str, cells))}"
        return route if epoch is None else f"{route}&epoch={epoch}"

    def _record_maps(
        self, answer: bytes, field: str, step: int, cells: tuple[int, ...], **members: Any
    ) -> None:
        header, values = unframe(answer)
        text = base64.b64encode(values).decode()
        self._record(header, field=field, step=step, cells=cells, values=text, **members)

    def _record(self, header: dict[str, Any], **members: Any) -> None:
        manifest = digest(header["manifest"])
        self._log.write(
            "answer", epoch=header["epoch"], runs=header["runs"], manifest=manifest, **members
        )
