"""The fields that are derived over a run, as docs/reference/study-file.md defines them."""

from typing import Any, Mapping

import numpy as np

from support.reference import Array


def derive(how: Mapping[str, Any], steps: Array, times: Array) -> Array:
    """`how` is a field's `derived` in /v1/study, and `steps` its source, as [step, cell]."""
    above = steps > (-np.inf if how["above"] is None else how["above"])
    rules = {
        "peak": lambda: steps.max(axis=0),
        "lowest": lambda: steps.min(axis=0),
        "time_of_peak": lambda: np.where(above.any(axis=0), times[steps.argmax(axis=0)], np.inf),
        "arrival_time": lambda: np.where(above.any(axis=0), times[above.argmax(axis=0)], np.inf),
        "time_above": lambda: np.trapz(above.astype(float), times, axis=0),
    }
    return rules[how["kind"]]()
