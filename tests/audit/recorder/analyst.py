"""A viewer of moments, sensitivity, confidence intervals and kept values."""

import base64
import contextlib
import hashlib
import json
import random
import threading
import time
from typing import Callable, Optional

from audit.recorder.api import Api, Expired, NoAnswer, unframe
from audit.recorder.events import Log
from audit.recorder.viewer import GLANCED_CELLS, finest_stride, record_answer

MOMENTS = ("mean", "sd", "skewness", "kurtosis")
RUNS_AT_ONCE = 200
Ask = Callable[[str], bytes]


class Analyst:
    """It asks nothing of a study that has neither moments nor kept values."""

    def __init__(self, api: Api, log: Log) -> None:
        self._api, self._log = api, log
        self._fields = {field["name"]: field for field in api.json("study")["fields"]}
        self._with_moments = [name for name, about in self._fields.items() if about["moments"]]
        self._kept = [name for name, its in api.study["fields"].items() if its.get("keep_values")]

    def watch_moments(self, stop: threading.Event) -> None:
        """Reads the newest, and then an earlier answer again, which a fault may have come after."""
        earlier: list[tuple[str, int, int]] = []
        while self._with_moments and not stop.wait(0.7):
            field = random.choice(self._with_moments)
            step = random.randrange(self._fields[field]["steps"])
            with contextlib.suppress(NoAnswer):
                epoch = self._read_moments(self._api.ask, field, step, None, GLANCED_CELLS)
                earlier = [*earlier[-15:], (field, step, epoch)]
                self._read_moments(self._api.ask, *random.choice(earlier), GLANCED_CELLS)
                self._read_confidence(self._api.ask, field, step, GLANCED_CELLS)

    def watch_kept_values(self, stop: threading.Event) -> None:
        """Of the newest epoch, or of any earlier one."""
        while self._kept and not stop.wait(0.7):
            with contextlib.suppress(NoAnswer):
                lengths = json.loads(self._api.ask("epochs"))["runs"]
                epoch = random.choice((None, random.randrange(len(lengths))))
                if runs := lengths[-1 if epoch is None else epoch]:
                    first = random.randrange(runs)
                    places = (first, min(first + 20, runs))
                    field = random.choice(self._kept)
                    self._read_values(self._api.ask, field, places, epoch, GLANCED_CELLS)

    def read_everything(self) -> None:
        def insist(route: str) -> bytes:
            return self._api.insist(route, timeout=60)

        for field in self._with_moments:
            for step in range(self._fields[field]["steps"]):
                self._read_moments(insist, field, step, None, self._fields[field]["cells"])
                self._read_confidence(insist, field, step, 1000)
        runs = self._api.json("epochs")["runs"][-1]
        for field in self._kept:
            for first in range(0, runs, RUNS_AT_ONCE):
                places = (first, min(first + RUNS_AT_ONCE, runs))
                self._read_values(insist, field, places, None, self._fields[field]["cells"])

    def _read_moments(
        self, ask: Ask, field: str, step: int, epoch: Optional[int], count: int
    ) -> int:
        shares = [f"sensitivity:{name}" for name in self._fields[field]["sensitivity"]]
        statistics = [*MOMENTS, *shares] + ["unexplained"] * bool(shares)
        query = f"statistics={','.join(statistics)}&planes=estimate,rank_error"
        return self._read_maps(ask, "moments", field, step, query, epoch, count)

    def _read_confidence(self, ask: Ask, field: str, step: int, count: int) -> None:
        query = "planes=confidence_lower,confidence_upper"
        self._read_maps(ask, "confidence", field, step, query, None, count)

    def _read_maps(
        self,
        ask: Ask,
        what: str,
        field: str,
        step: int,
        query: str,
        epoch: Optional[int],
        count: int,
    ) -> int:
        cells, asked = self._cells(field, count), time.time()
        header, values = unframe(ask(f"maps/{field}?{query}&steps={step}&{where(cells, epoch)}"))
        reading = {"field": field, "step": step, "values": base64.b64encode(values).decode()}
        reading |= {"uncounted": header["uncounted_runs"]}
        record_answer(self._log, header, asked=asked, pinned=epoch, cells=cells, **{what: reading})
        return int(header["epoch"])

    def _read_values(
        self, ask: Ask, field: str, places: tuple[int, int], epoch: Optional[int], count: int
    ) -> None:
        """Exact ones are too many to record, so each step has their digest."""
        cells, asked = self._cells(field, count), time.time()
        try:
            route = f"values/{field}?runs={places[0]}:{places[1]}&{where(cells, epoch)}"
            header, values = unframe(ask(route))
        except Expired:
            self._log.write("values-expired", field=field, epoch=epoch)
            raise
        steps = self._fields[field]["steps"]
        size = len(values) // (places[1] - places[0]) // steps
        rows = [values[first : first + size] for first in range(0, len(values), size)]
        by_step = [b"".join(rows[step::steps]) for step in range(steps)]
        reading = {"field": field, "places": places, "ids": header["run_ids"]}
        if self._fields[field]["absolute_error"]:
            reading["values"] = [base64.b64encode(each).decode() for each in by_step]
        else:
            reading["digests"] = list(map(digest_of_bytes, by_step))
        record_answer(self._log, header, asked=asked, pinned=epoch, cells=cells, kept=reading)

    def _cells(self, field: str, count: int) -> tuple[int, int, int]:
        """Always the same ones, so that answers can be compared."""
        cells = self._fields[field]["cells"]
        stride = finest_stride(cells)
        return 0, cells, max(cells // stride // count, 1) * stride


def where(cells: tuple[int, int, int], epoch: Optional[int]) -> str:
    return f"cells={':'.join(map(str, cells))}" + ("" if epoch is None else f"&epoch={epoch}")


def digest_of_bytes(values: bytes) -> str:
    return hashlib.sha256(values).hexdigest()[:16]
