"""One attempt at $QUORRA_RUN, through the C interface: RECORD PLAN SECONDS CELLS."""

import ctypes
import itertools
import os
import random
import signal
import sys
import threading
import time
from array import array
from ctypes import c_char_p, c_int64, c_size_t, c_void_p
from pathlib import Path
from typing import Any

from audit.recorder.events import Log
from audit.recorder.ranks import Ranks
from audit.recorder.values import FLOOD, POISON, footprint_of, salt_of, values_of

STATUSES = ("counted", "bad-input", "refused", "abandoned", "unknown", "failed")
# With twelve, most of them send to a single server rank, and hear nothing from any other.
RANK_COUNTS = (1, 2, 12)
NAN = float("nan")

# These must never count, and send poison.
POISONED = {
    "dies": "is killed at some step, or after its last",
    "abandons": "gives up at some step, or after its last",
    "sends-nan": "sends a NaN in its last step, and tries to finish",
    "zombie": "freezes, is fenced, wakes and tries to finish",
    "late": "starts after its claim was fenced",
    "repeat": "starts, with no claim, after its run was acknowledged or cancelled",
}
# These may count.
SOUND = {
    "honest": "must count, whatever happens to the servers",
    "dies-finishing": "is killed while it waits for the acknowledgment",
    "raced": "is fenced at about the time that it finishes",
    "spilling": "keeps its run on disk, for want of memory, and must count like an honest one",
    "cancelled": "has its run cancelled, at any time",
    "twin": "is one of two processes with the same claim",
}


class Options(ctypes.Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("dir", c_char_p),
        ("run", c_int64),
        ("claim", ctypes.c_uint32),
        ("patience_s", ctypes.c_double),
        ("memory_bytes", ctypes.c_uint64),
        ("callback", c_void_p * 2),
    ]


def load_library() -> ctypes.CDLL:
    build = Path(os.environ.get("QUORRA_BUILD", Path(__file__).resolve().parents[3] / "build"))
    built = build / "lib" / "libquorra.so"
    library = ctypes.CDLL(str(built) if built.exists() else "libquorra.so.0")
    for name in ("attempt", "epoch", "step_count", "field_steps", "field_cells"):
        getattr(library, f"quorra_{name}").restype = c_int64
    for name in ("error", "field_name", "field_place"):
        getattr(library, f"quorra_{name}").restype = c_char_p
    library.quorra_abandon.restype = None
    return library


def span(items: "array[Any]") -> tuple[c_void_p, c_size_t]:
    return c_void_p(items.buffer_info()[0]), c_size_t(len(items))


def pauses(seconds: float, steps: int) -> list[float]:
    """Before each step. Most runs mislead whoever predicts their end: three steps take it all."""
    if steps <= 3 or random.random() < 0.25:
        return [seconds / steps] * steps
    first = random.randrange(steps // 4)
    return [seconds / 3 * (first <= step < first + 3) for step in range(steps)]


def die() -> None:
    os.kill(os.getpid(), signal.SIGKILL)


class Attempt:
    def __init__(self, log: Log, plan: str, cells: int) -> None:
        self._log, self._plan = log, plan
        self._library = load_library()
        self._ranks = Ranks(random.choice(RANK_COUNTS))
        self._handles = [c_void_p() for _ in range(self._ranks.size)]
        self._handle = self._handles[0]
        self._who: dict[str, Any] = {
            "process": os.urandom(6).hex(),
            "plan": plan,
            "ranks": self._ranks.size,
            "run": int(os.environ["QUORRA_RUN"]),
            "claim": int(os.environ.get("QUORRA_ATTEMPT", 0)),
        }
        self._is_flood = FLOOD in Path(os.environ["QUORRA_DIR"], "study.toml").read_text()
        self._reached = footprint_of(self._who["run"], cells) if self._is_flood else range(cells)

    def play(self, seconds: float) -> bool:
        """Returns whether the run was acknowledged."""
        self._note("started")
        status = self._attach() or self._send_all(seconds) or self._finish()
        error = self._library.quorra_error().decode(errors="replace") if status else ""
        epoch = 0 if status else self._library.quorra_epoch(self._handle)
        self._note("outcome", status=STATUSES[status], epoch=epoch, error=error)
        for handle in self._handles:
            self._library.quorra_detach(handle)
        return not status

    def _note(self, kind: str, **members: Any) -> None:
        self._log.write(kind, **self._who, **members)

    def _attach(self) -> int:
        options = Options(ctypes.sizeof(Options), run=-1, memory_bytes=self._plan == "spilling")

        def attach(rank: int) -> int:
            ids = array("q", self._reached[rank :: self._ranks.size])
            group, handle = ctypes.byref(self._ranks.groups[rank]), ctypes.byref(
                self._handles[rank]
            )
            return self._library.quorra_attach(ctypes.byref(options), group, *span(ids), handle)

        status = self._ranks.each(attach)
        if not status:
            attempt = self._library.quorra_attempt(self._handle)
            mark = self._who["process"] if self._plan == "twin" else ""
            self._who |= {"attempt": attempt, "salt": salt_of(self._who["run"], attempt) + mark}
            self._note("attached")
        return status

    def _send_all(self, seconds: float) -> int:
        steps = self._library.quorra_step_count(self._handle)
        names = (
            self._library.quorra_field_name(self._handle, c_size_t(i)) for i in itertools.count()
        )
        fields = list(itertools.takewhile(bool, names))
        if status := self._attach_places(fields):
            return status
        fatal_step = random.randrange(steps)
        for step, pause in enumerate(pauses(seconds, steps)):
            time.sleep(pause)
            for field in fields:
                if step >= self._library.quorra_field_steps(self._handle, field):
                    continue
                values = self._values(field, step)
                if self._is_flood:
                    values = values[self._reached.start : self._reached.stop]
                if self._plan == "sends-nan" and step == steps - 1:
                    # Another cell each time: the same bad input twice rightly ends a run.
                    values[-self._who["attempt"] % len(values)] = NAN
                if status := self._send(field, step, values):
                    return status
            if step == fatal_step and self._misbehave():
                return STATUSES.index("abandoned")
        return 0

    def _attach_places(self, fields: list[bytes]) -> int:
        library, first = self._library, self._handle
        places = {
            library.quorra_field_place(first, f): library.quorra_field_cells(first, f)
            for f in fields
        }
        del places[b"mesh"]

        def attach(rank: int) -> int:
            for place, cells in places.items():
                ids = array("q", range(rank, cells, self._ranks.size))
                handle, no_centres = self._handles[rank], (None, c_size_t(0))
                if status := library.quorra_attach_place(handle, place, *span(ids), *no_centres):
                    return status
            return 0

        return self._ranks.each(attach)

    def _send(self, field: bytes, step: int, values: "array[float]") -> int:
        call = getattr(self._library, f"quorra_send_f{8 * values.itemsize}")

        def send(rank: int) -> int:
            own = values[rank :: self._ranks.size]
            return call(self._handles[rank], field, c_int64(step), *span(own))

        return self._ranks.each(send)

    def _values(self, field: bytes, step: int) -> "array[float]":
        """If NaN stands for something in the field, that must be 0."""
        cells = self._library.quorra_field_cells(self._handle, field)
        if self._plan in POISONED:
            return array("d", [random.choice((POISON, -POISON))]) * cells
        values = values_of(self._who["salt"], field.decode(), step, cells)
        if self._library.quorra_field_takes_nan(self._handle, field):
            return array(values.typecode, (value or NAN for value in values))
        return values

    def _misbehave(self) -> bool:
        """Returns whether the attempt was abandoned."""
        if self._plan in ("dies", "abandons", "zombie"):
            time.sleep(0.1)  # for the poison to reach the servers
        if self._plan == "dies":
            die()
        elif self._plan == "zombie":
            os.kill(os.getpid(), signal.SIGSTOP)
        elif self._plan == "abandons":
            abandon = self._library.quorra_abandon
            self._ranks.each(lambda rank: abandon(self._handles[rank], b"as planned"))
        return self._plan == "abandons"

    def _finish(self) -> int:
        self._note("finishing")
        if self._plan == "dies-finishing":
            threading.Timer(random.expovariate(20), die).start()
        return self._ranks.each(lambda rank: self._library.quorra_finish(self._handles[rank]))


def main() -> None:
    """PLAN may be a list such as honest,honest,dies, to choose from."""
    record, plans, seconds, cells = sys.argv[1:]
    attempt = Attempt(Log(Path(record)), random.choice(plans.split(",")), int(cells))
    sys.exit(0 if attempt.play(float(seconds)) else 1)


if __name__ == "__main__":
    main()
