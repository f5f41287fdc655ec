"""Quorra: per-cell percentile maps of an ensemble of simulation runs, without storing the runs."""

from quorra.errors import Abandoned, BadInput, OutcomeUnknown, QuorraError, Refused
from quorra.solver import Run, attach

__all__ = ["Abandoned", "BadInput", "OutcomeUnknown", "QuorraError", "Refused", "Run", "attach"]
