"""Which edits of a study end a dataset's variables: those that can change their numbers."""

from __future__ import annotations

from typing import Callable

from quorra._variables import (
    CHANGES,
    DIRECTIONS,
    FROM_BELOW,
    MOMENTS,
    RATES,
    SENSITIVITY,
    VARIABLES,
)
from quorra.errors import Expired

Basis = dict[str, str]  # as in docs/reference/http-api.md

_MAPS = [*VARIABLES, *MOMENTS, *SENSITIVITY, *RATES, *CHANGES, *DIRECTIONS, *FROM_BELOW.values()]
_SUFFIXES = {one[0] for one in _MAPS} | {"_values", "_at_gauges", "_values_at_gauges"}
_CHANGED = {
    "study": "the study has been restored or replaced since this dataset was opened",
    "weights": "the study now has other weights or withdrawn runs than this dataset",
    "baseline": "the study now has another compare_with than this dataset",
    "positions": "the study now has another mesh than this dataset",
}


def _rests_on(variable: str, member: str) -> bool:
    owner, _, kind = member.rpartition(".")
    if kind == "study":
        return True
    if not owner:
        return variable in ("run_weight", "counted_rate", "missing_rate")
    if kind == "positions":
        cell = "cell" if owner == "mesh" else f"{owner}_cell"
        return variable in (f"{cell}_{axis}" for axis in "xyz")
    suffix = variable.removeprefix(owner)
    is_own = variable.startswith(owner) and suffix in _SUFFIXES
    return is_own and (kind == "weights" or suffix.startswith("_change"))


def basis_of(variable: str, basis: Basis) -> Basis:
    return {member: value for member, value in basis.items() if _rests_on(variable, member)}


def check_basis(variable: str, basis: Basis, ask: Callable[[], Basis | None]) -> None:
    """Raises Expired if the variable rests on a member of `basis` that `ask` gives otherwise.

    That gives None if there is no longer a study to ask.
    """
    members = basis_of(variable, basis)
    present = ask() if members else None
    for member in members:
        if present is not None and present.get(member) != basis[member]:
            raise Expired(
                f"{_CHANGED[member.rpartition('.')[2]]}, so its {variable} can be read no further."
                "\n  Open the study again, with quorra.open."
            )
