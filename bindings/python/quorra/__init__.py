"""Quorra: per-cell percentile maps of an ensemble of simulation runs, without storing the runs."""

from quorra.errors import (
    Abandoned,
    BadInput,
    Expired,
    OutcomeUnknown,
    QuorraError,
    Refused,
    Unavailable,
)
from quorra.hazard import hazard_curve
from quorra.results import at_resolution, open
from quorra.solver import Run, attach

__all__ = [
    "Abandoned",
    "BadInput",
    "Expired",
    "OutcomeUnknown",
    "QuorraError",
    "Refused",
    "Run",
    "Unavailable",
    "at_resolution",
    "attach",
    "hazard_curve",
    "open",
]


def __getattr__(name: str) -> str:
    """`__version__` is that of libquorra, which is not loaded until it is needed."""
    if name != "__version__":
        raise AttributeError(f"module 'quorra' has no attribute '{name}'")
    from quorra._native import library

    return library().quorra_version().decode()
