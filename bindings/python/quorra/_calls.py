"""One call of a Study's function as one attempt, in whichever process an executor chooses."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping

import numpy as np

from quorra._labels import check_labels
from quorra._models import Expected
from quorra.errors import BadInput
from quorra.solver import Run, attach


@dataclass(frozen=True)
class Call:
    directory: Path
    function: Callable[..., Any]
    cell_ids: Any  # or the number of cells
    model: Expected
    keys: Mapping[str, Any]  # the study's

    def __call__(
        self, run_id: int, positional: tuple[Any, ...], named: dict[str, Any], nonce: str
    ) -> None:
        """The `nonce` is for an executor that would give a repeated call the first one's result."""
        self.model.check(self.function)
        has_ids = np.ndim(self.cell_ids) > 0
        ids = self.cell_ids if has_ids else np.arange(self.cell_ids)
        with attach(ids, dir=self.directory, run=run_id) as run:
            if any("outside" in one for one in self.keys.get("fields", {}).values()):
                run.declare_footprint(int(np.count_nonzero(np.asarray(ids) >= 0)))

            def checked(result: Any) -> Mapping[str, Any]:
                fields = _by_field(run, result)
                for name in (it for it in fields if hasattr(fields[it], "attrs")):
                    if order := check_labels(name, fields[name], self.keys, has_ids):
                        run._declare_order(f"the axes of '{name}'", order)
                return fields

            result = self.function(*positional, **named)
            is_stepwise = isinstance(result, Iterator)
            steps = result if is_stepwise else _steps(run, checked(result), np.ndim(ids))
            for step, values in enumerate(steps):
                for name, of_field in (checked(values) if is_stepwise else values).items():
                    run.send(name, step, of_field)


def _by_field(run: Run, result: Any) -> Mapping[str, Any]:
    if isinstance(result, Mapping):
        return result
    if result is None or len(run.fields) > 1:
        raise BadInput(
            f"the function gave {type(result).__name__}, so run {run.id} was not counted.\n"
            f"  It must return or yield a dictionary of arrays for {run.fields}."
        )
    return {run.fields[0]: result}


def _steps(run: Run, result: Mapping[str, Any], cell_axes: int) -> Iterator[dict[str, Any]]:
    fields = {}
    for name, values in result.items():
        if hasattr(values, "columns"):  # a DataFrame, whose index would choose a column
            values = values.to_numpy()
        axes = np.ndim(values)
        is_single = name in run.fields and run.steps_of(name) == 1
        is_one_step = axes == 0 or (is_single and (axes <= cell_axes or len(values) != 1))
        fields[name] = [values] if is_one_step else values
    for step in range(max(map(len, fields.values()), default=0)):
        yield {name: values[step] for name, values in fields.items() if step < len(values)}
