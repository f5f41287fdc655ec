"""Makes attempts at runs through an executor."""

from __future__ import annotations

import queue
import random
import time
from collections import Counter, deque
from concurrent.futures import BrokenExecutor, Executor, Future, wait
from typing import Any, Callable

from quorra._api import Api
from quorra.errors import Refused, RunsFailed

_MOST_SUBMITTED = 10_000
_FAILURES_OF_A_BROKEN_FUNCTION = 10


class Attempts:
    """Submits runs until each has counted or has used its attempts. The servers say which."""

    def __init__(
        self,
        api: Api,
        executor: Executor,
        stop_early: bool,
        final: tuple[type[Exception], ...] = (),
        on_end: Callable[[int], object] = lambda run: None,
    ) -> None:
        """A `final` error ends its run at once. `on_end` hears of each that counts or fails."""
        self._api, self._executor, self._stop_early = api, executor, stop_early
        self._final, self._on_end = final, on_end
        self._errors: dict[int, BaseException] = {}

    def make(
        self,
        call: Callable[..., None],
        runs: list[int],
        arguments: Callable[[int], tuple[Any, ...]],
    ) -> None:
        """`call` gets a run's id, and then the `arguments` of its place in `runs`."""
        counted = set(self._api.json("/v1/manifest")["run_ids"])
        index_of = {run: index for index, run in enumerate(runs) if run not in counted}
        # Maps that are read meanwhile are then of a fair sample, however the samples were sorted.
        waiting = deque(random.Random(len(runs)).sample(list(index_of), len(index_of)))
        most_attempts = self._give_attempts_anew(set(waiting))
        tries: Counter[int] = Counter()
        submitted: dict[Future[None], int] = {}
        ended: queue.SimpleQueue[Future[None]] = queue.SimpleQueue()
        any_counted, is_broken = bool(counted), False
        try:
            while waiting or submitted:
                if waiting and ended.empty() and len(submitted) < _MOST_SUBMITTED:
                    run = waiting.popleft()
                    future = self._executor.submit(call, run, *arguments(index_of[run]))
                    submitted[future] = run
                    future.add_done_callback(ended.put)
                    continue
                future = ended.get()
                run = submitted.pop(future)
                if self._counted(run, future):
                    any_counted = True
                    self._on_end(run)
                    continue
                tries[run] += 1
                if tries[run] < most_attempts and not isinstance(self._errors[run], self._final):
                    waiting.append(run)
                else:
                    self._on_end(run)
                if self._stop_early and not any_counted and self._looks_broken():
                    raise self._failure("none has counted, so the rest were not started")
        except BrokenExecutor as error:
            is_broken = True
            raise type(error)(
                f"{error}\n  No run was lost. Repeat the call with a new executor, to go on."
            ) from error
        finally:
            # A broken pool fails them itself, and never ends its workers if one is cancelled.
            wait([] if is_broken else [future for future in submitted if not future.cancel()])
        if self._errors:
            raise self._failure("the maps are without them")

    def _give_attempts_anew(self, runs: set[int]) -> int:
        """Returns how many attempts a run has."""
        first = 0
        while first is not None:
            page = self._api.json(f"/v1/runs?state=failed&limit=1000&first={first}")
            if failed := [each["run"] for each in page["runs"] if each["run"] in runs]:
                self._api.json("/v1/retries", {"runs": failed})
            first = page["next"]
        return page["settings"]["max_attempts"]

    def _counted(self, run: int, future: Future[None]) -> bool:
        self._errors.pop(run, None)
        error = future.exception()
        if error is None:
            return True
        if isinstance(error, (BrokenExecutor, KeyboardInterrupt)):
            raise error
        # Its attempt, or one of an earlier program that was killed, may not have been ended yet.
        while (state := self._api.json(f"/v1/runs/{run}")["state"]) == "running":
            time.sleep(0.05)
        if state != "committed":
            self._errors[run] = error
        return state == "committed"

    def _looks_broken(self) -> bool:
        own = [error for error in self._errors.values() if not isinstance(error, Refused)]
        return len(own) >= _FAILURES_OF_A_BROKEN_FUNCTION

    def _failure(self, consequence: str) -> RunsFailed:
        errors = dict(sorted(self._errors.items()))
        run, first = next(iter(errors.items()))
        failure = RunsFailed(
            f"{len(errors)} of the runs failed, and {consequence}. "
            f"Run {run} raised {type(first).__name__}: {first}\n"
            "  Repeat the call to try them again."
        )
        failure.errors, failure.__cause__ = errors, first
        return failure
