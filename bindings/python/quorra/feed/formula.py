"""Arithmetic on a file's arrays. The `quorra` program has parsed it, and libquorra works it out."""

from __future__ import annotations

import itertools
from typing import Any, Iterator

import numpy as np

from quorra import _native
from quorra.errors import QuorraError
from quorra.feed.output import Step, When


def evaluate(formula: dict[str, Any], inputs: Any) -> Any:
    """`formula` is as src/cli/feed.cpp describes it. `inputs` has a row for each of its names."""
    library, code = _native.library(), bytes(formula["code"])
    inputs, results = np.ascontiguousarray(inputs, float), np.empty(inputs.shape[1])
    assert len(inputs) == len(formula["names"])
    if library.quorra_evaluate(code, len(code), inputs.ctypes, results.size, results.ctypes):
        raise QuorraError(library.quorra_error().decode(errors="replace"))
    results[np.isnan(inputs).any(axis=0)] = np.nan  # which `depth > 0.1` would hide
    return results


def side_by_side(arrays: list[Iterator[Step]], may_last: bool) -> Iterator[tuple[Step, ...]]:
    """Each step of them all. One that has no axis of time, such as the bed, is in every step.

    So is one that has just one step, if it `may_last`.
    """
    firsts = [list(itertools.islice(steps, 2 * (len(arrays) > 1))) for steps in arrays]
    others_go_on = any(len(one) > 1 for one in firsts)
    lasting = {
        at: one[0]._replace(when=When())
        for at, one in enumerate(firsts)
        if len(one) == 1 and (one[0].when.is_beside or (others_go_on and may_last))
    }
    if len(lasting) == len(arrays):
        lasting = {}
    moving = [at for at in range(len(arrays)) if at not in lasting]
    for steps in itertools.zip_longest(*(itertools.chain(firsts[at], arrays[at]) for at in moving)):
        if any(one is None for one in steps):
            raise ValueError("the arrays that are combined have different numbers of steps")
        found = lasting | dict(zip(moving, steps))
        yield tuple(found[at] for at in range(len(arrays)))
