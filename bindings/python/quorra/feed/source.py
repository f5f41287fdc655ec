"""Where one field's values come from: the argument of --field."""

from __future__ import annotations

import re
from typing import Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed.output import Output, Step, Wanted

_SYNTAX = re.compile(
    r"""(?P<field>[\w.]+) = (?P<files>[^:]+?)
        (?: : (?: \| (?P<norm>.+) \| | (?P<array>.+?) (?: \[ (?P<component>\d+) \] )? ) )?
        (?: @ (?: (?P<last>last) | (?P<first>\d*) : (?P<stop>\d*) (?: : (?P<stride>[1-9]\d*) )? ) )?
    """,
    re.VERBOSE,
)


class Source:
    """`fields` is what src/cli/feed.cpp says of each field that a run must send."""

    def __init__(self, text: str, fields: dict[str, dict]) -> None:
        if not (parts := _SYNTAX.fullmatch(text)):
            raise BadInput(f"--field {text} is not like FIELD=FILES or FIELD=FILES:ARRAY.")
        self.field: str = parts["field"]
        self.files: str = parts["files"]
        if self.field not in fields:
            raise BadInput(f"'{self.field}' is not a field to send. Use: {', '.join(fields)}.")
        self.cells: int = fields[self.field]["cells"]
        self.place: str = fields[self.field]["place"]
        self.steps: int = fields[self.field]["steps"]
        self._norm = bool(parts["norm"])
        self._component = int(parts["component"]) if parts["component"] else None
        names = parts["norm"].split(",") if self._norm else [parts["array"] or self.field]
        vector = len(names) == 1 and (self._norm or self._component is not None)
        self._wanted = [Wanted(name.strip(), self.cells, vector) for name in names]
        numbers = {"first": 0, "stop": 2**62, "stride": 1}
        self._chosen = range(*(int(parts[name] or usual) for name, usual in numbers.items()))
        self._only_last = bool(parts["last"])
        self._newest: list[Step] = []
        self._seen = 0

    def steps_in(self, output: Output) -> Iterator[Step]:
        """Those to send now."""
        for arrays in zip(*map(output.steps, self._wanted), strict=True):
            self._seen += 1
            step = self._combined(arrays)
            if self._only_last:  # its file may be gone by the end
                centres = self._newest[0].centres() if self._newest else step.centres()
                self._newest = [Step(step.values, lambda: centres)]
            elif self._seen - 1 in self._chosen:
                yield step

    def steps_at_end(self) -> list[Step]:
        return self._newest

    def _combined(self, arrays: tuple[Step, ...]) -> Step:
        values = arrays[0].values
        if self._norm:
            squares = [np.square(one.values.reshape(self.cells, -1), dtype=float) for one in arrays]
            values = np.sqrt(sum(column for one in squares for column in one.T))
        elif self._component is not None:
            if self._component >= values.shape[1]:
                raise BadInput(f"'{self._wanted[0].name}' has only {values.shape[1]} components.")
            values = values[:, self._component]
        return Step(values, arrays[0].centres)
