"""A fault begins and ends with a healthy study, and stays within what is promised.

A fault that the study should ride out is held until a new run has been acknowledged, and all
those that were under way, so that it is never a restart that ends the outage.
"""

import contextlib
from dataclasses import dataclass
from typing import Callable, Iterator

from audit.rig.rig import Rig


VIEWER_TIMEOUT_S = 4  # by then a viewer has put a new question to a frozen coordinator


@dataclass(frozen=True)
class Fault:
    """`steps` yields once, at the moment when the fault has struck."""

    name: str
    steps: Callable[[Rig], Iterator[None]]
    scope: str  # one "node", one "host", "several" at once, or a "change" of membership
    needs_root: bool

    def play(self, rig: Rig) -> None:
        rig.log.write("striking", fault=self.name)
        try:
            with contextlib.contextmanager(self.steps)(rig):
                rig.log.write("fault", fault=self.name, scope=self.scope)
                rig.await_acknowledgment()
                rig.await_runs_under_way()
            rig.await_health()
        except TimeoutError as error:
            raise TimeoutError(f"{self.name}: {error}") from error


def fault(
    scope: str, needs_root: bool = False
) -> Callable[[Callable[[Rig], Iterator[None]]], Fault]:
    def describe(steps: Callable[[Rig], Iterator[None]]) -> Fault:
        return Fault(steps.__name__, steps, scope, needs_root)

    return describe
