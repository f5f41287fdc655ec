"""One call of a Study's function as one attempt, in whichever process an executor chooses."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping

import numpy as np

from quorra.errors import BadInput
from quorra.solver import Run, attach


@dataclass(frozen=True)
class Call:
    directory: Path
    function: Callable[..., Any]
    cell_ids: Any  # or the number of cells

    def __call__(self, run_id: int, positional: tuple[Any, ...], named: dict[str, Any]) -> None:
        ids = np.arange(self.cell_ids) if np.ndim(self.cell_ids) == 0 else self.cell_ids
        with attach(ids, dir=self.directory, run=run_id) as run:
            result = self.function(*positional, **named)
            steps = result if isinstance(result, Iterator) else _steps(run, result, np.ndim(ids))
            for step, values in enumerate(steps):
                for name, of_field in _by_field(run, values).items():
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


def _steps(run: Run, result: Any, cell_axes: int) -> Iterator[dict[str, Any]]:
    fields = {}
    for name, values in _by_field(run, result).items():
        if hasattr(values, "columns"):  # a DataFrame, whose index would choose a column
            values = values.to_numpy()
        axes = np.ndim(values)
        is_single = name in run.fields and run.steps_of(name) == 1
        is_one_step = axes == 0 or (is_single and (axes <= cell_axes or len(values) != 1))
        fields[name] = [values] if is_one_step else values
    for step in range(max(map(len, fields.values()), default=0)):
        yield {name: values[step] for name, values in fields.items() if step < len(values)}
