"""Quorra: per-cell percentile maps of an ensemble of simulation runs, without storing the runs."""

from typing import TYPE_CHECKING, Any

from quorra.errors import (
    Abandoned,
    BadInput,
    Expired,
    OutcomeUnknown,
    QuorraError,
    Refused,
    RunsFailed,
    Unavailable,
)
from quorra.hazard import hazard_curve
from quorra.questions import ask
from quorra.results import at_resolution, open, window
from quorra.solver import Run, attach

if TYPE_CHECKING:
    from quorra.study import Study

__all__ = [
    "Abandoned",
    "BadInput",
    "Expired",
    "OutcomeUnknown",
    "QuorraError",
    "Refused",
    "Run",
    "RunsFailed",
    "Study",
    "Unavailable",
    "ask",
    "at_resolution",
    "attach",
    "hazard_curve",
    "open",
    "window",
]


def __getattr__(name: str) -> Any:
    """A solver needs neither of these, so they are loaded late. `__version__` is libquorra's."""
    if name == "Study":
        from quorra.study import Study

        return Study
    if name != "__version__":
        raise AttributeError(f"module 'quorra' has no attribute '{name}'")
    from quorra._native import library

    return library().quorra_version().decode()
