"""A study's runs on a clock that can go at the real pace, or as fast as the server can follow.

At the real pace a study takes over an hour. Its runs keep their places on the clock at either
speed, so as many are in flight, each as far along, whenever the real pace is taken up again.
"""

import time
from typing import Any, Callable, Iterator

import numpy as np

from support.synthetic import Array, Ensemble

# This many runs end in each stretch of this many seconds, at random times but never in its last
# second. So a window of whole stretches holds a known number of runs.
STRETCH = 10
_SPREAD = 0.3  # of the logarithms of the run times, as in the spillway
_MOST_UNACKNOWLEDGED = 16  # when the clock is hurried


def steps_of(ensemble: Ensemble, run: int, cue: Any) -> Iterator[Array]:
    """Yields each of a run's steps when the semaphore `cue` says that it is due."""
    for step in range(ensemble.steps):
        values = ensemble.whole_step(run, step)
        cue.acquire()
        yield values


class Timetable:
    """The n-th run to end does so at about n seconds, with `in_flight` others under way.

    `start(run)` begins a run, and returns its cue for `steps_of`. `counted()` is how many runs the
    server has taken in. The first runs begin before 0 on the clock.
    """

    def __init__(
        self,
        runs: int,
        steps: int,
        in_flight: int,
        seed: int,
        start: Callable[[int], Any],
        counted: Callable[[], int],
    ) -> None:
        ends_random, lengths_random = (np.random.default_rng([seed, i]) for i in range(2))
        ends = np.arange(runs) // STRETCH * STRETCH + ends_random.uniform(0, STRETCH - 1, runs)
        lengths = in_flight * lengths_random.lognormal(-(_SPREAD**2) / 2, _SPREAD, runs)
        begins = ends - lengths
        by_id = np.argsort(begins)  # as a launcher numbers them
        times = np.linspace(begins[by_id], ends[by_id], steps + 1, axis=1)
        order = np.argsort(times, axis=None)
        self._times, (self._runs, self._steps) = times.ravel()[order], divmod(order, steps + 1)
        self.steps_cued = 0
        self._last_step = steps
        self._start, self._counted = start, counted
        self._cues: dict[int, Any] = {}
        self._next = self._ended = 0
        self._zero = 0.0  # when, at the real pace, the clock would have read 0

    def hurry_to(self, second: float, rest: Callable[[], None] = lambda: None) -> None:
        """Returns when the server has counted every run that ends before then. After each stretch
        it calls `rest`, which may wait for work that the server would have had time for."""
        rested = self._ended
        for _ in self._play_until(second):
            if self._ended >= rested + STRETCH:
                rested = self._ended
                rest()
            self._await_counted(self._ended - _MOST_UNACKNOWLEDGED)
        self._await_counted(self._ended)
        rest()
        self.resume_at(second)

    def resume_at(self, second: float) -> None:
        """Forgets the time that has passed since the clock reached that second."""
        self._zero = time.monotonic() - second

    def pace_to(self, second: float) -> None:
        for due in self._play_until(second):
            self._sleep_until(due)
        self._sleep_until(second)

    def _play_until(self, second: float) -> Iterator[float]:
        """Yields the time of each event, before it happens."""
        while self._next < len(self._times) and self._times[self._next] < second:
            yield self._times[self._next]
            run, step = int(self._runs[self._next]), self._steps[self._next]
            if step == 0:
                self._cues[run] = self._start(run)
            else:
                self._cues[run].release()
                self.steps_cued += 1
            self._ended += step == self._last_step
            self._next += 1

    def _sleep_until(self, second: float) -> None:
        time.sleep(max(0, self._zero + second - time.monotonic()))

    def _await_counted(self, runs: int) -> None:
        deadline = time.monotonic() + 300
        while self._counted() < runs:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the server has counted {self._counted()} of {runs} runs")
            time.sleep(0.002)
