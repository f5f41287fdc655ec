"""Whether a result whose axes have names, as xarray's and pandas' do, is in the study's order."""

from __future__ import annotations

from typing import Any, Iterator, Mapping

import numpy as np

from quorra.errors import BadInput
from quorra.feed import datums, names, quantities


def _axes(values: Any) -> Iterator[tuple[str, str | None, Any]]:
    """The name, the role and the labels of each."""
    if hasattr(values, "dims") and hasattr(values, "coords"):
        for name, size in zip(map(str, values.dims), values.shape):
            labels = values.coords[name] if name in values.coords else None
            stated = {} if labels is None else labels.attrs
            clues = name, *(str(stated.get(it, "")) for it in ("axis", "standard_name", "units"))
            role = next(filter(None, map(names.role_of, clues)), None)
            role = "time" if name.lower() in ("step", "steps") else role
            yield name, role, np.arange(size) if labels is None else labels.values
    elif hasattr(values, "iloc"):
        yield from ((str(it.name), names.role_of(str(it.name)), it.values) for it in values.axes)


def _falls(labels: Any) -> bool:
    return labels.dtype.kind in "iufmM" and bool((labels[1:] < labels[:-1]).any())


def check_labels(field: str, values: Any, keys: Mapping[str, Any], has_ids: bool) -> str:
    """`keys` are the study's. If the user `has_ids` for the values, those settle the cells' order.

    Returns that order in words, if nothing but other runs can check it.
    """
    ours = keys.get("fields", {}).get(field, {}).get("units", "")
    units = str(getattr(values, "attrs", {}).get("units", ""))
    if quantities.are_unlike(units, ours) or datums.difference(units, ours):
        raise BadInput(
            f"the function gave '{field}' in {units}, and the maps would show it as {ours}.\n  "
            "Convert it, or correct its attribute `units`."
        )
    axes = [one for one in _axes(values) if len(one[2]) > 1]
    timed = [one for one in axes if one[1] == "time"]
    space = [one for one in axes if one[1] in ("x", "y", "z", "layer")]
    roles = ["z" if role == "layer" else str(role) for _, role, _ in space]
    sizes = dict(zip("xyz", keys.get("mesh", {}).get("shape", ())))
    is_on_a_grid = bool(sizes and {"x", "y"} & {*roles}) and not has_ids
    wrong = any(one is not axes[0] or _falls(one[2]) for one in timed)
    if is_on_a_grid:
        wrong |= roles != sorted(roles, reverse=True) or any(_falls(one[2]) for one in space)
        nodes = "nodes" in keys
        for role, (name, _, labels) in zip(roles, space):
            if role in sizes and len(labels) not in (sizes[role], sizes[role] + nodes):
                raise BadInput(
                    f"the function gave '{field}' with {len(labels)} values along {name}, and "
                    f"mesh.shape has {sizes[role]}.\n  That lists x first."
                )
    elif axes and not has_ids and not space and (labels := axes[-1][2]).dtype.kind in "iu":
        wrong |= _falls(labels) and np.array_equal(np.sort(labels), np.arange(len(labels)))
    if wrong:
        order = [it[0] for it in timed + sorted(space, key=lambda one: str(one[1]), reverse=True)]
        remedy = f".transpose({str(order)[1:-1]}, ...).sortby({order})" if order else "it, sorted"
        raise BadInput(
            f"the labels of '{field}' are not in the study's order, so its values would go to the "
            f"wrong cells or steps.\n  Return {remedy}, or give map the cell_ids."
        )
    if is_on_a_grid or has_ids:
        return ""
    return ", ".join(f"{role} {'falls' if _falls(it) else 'rises'}" for _, role, it in space)
