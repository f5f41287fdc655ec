"""A whole study from Python: its servers, its runs and its maps."""

from __future__ import annotations

import inspect
import os
import warnings
from concurrent.futures import Executor, Future
from pathlib import Path
from secrets import token_hex
from typing import TYPE_CHECKING, Any, Callable, Sequence

import numpy as np
import numpy.typing as npt

from quorra import results
from quorra._api import Api
from quorra._attempts import Attempts
from quorra._calls import Call
from quorra._definition import as_toml, export_and_stop, give_table, lock_folder, replace_text
from quorra._models import OtherModel, one_model
from quorra._samples import Samples, Table
from quorra.errors import BadInput

if TYPE_CHECKING:
    import xarray

_SET_BY_MAP = "runs.count", "runs.command", "runs.stop_at", "design", "parameters", "scenarios"


class Study:
    """A study whose runs are calls of a Python function. docs/guide/python.md has an example.

    `directory` is made if need be, and an existing study there goes on. The other arguments are
    the keys of a study file, with a dictionary for each table. The first `map` starts the servers.
    Leaving a `with` block, or `close`, writes the directory's maps.nc and stops them.
    Not thread-safe. One process at a time may use a directory.
    """

    def __init__(self, directory: str | os.PathLike[str], **keys: Any) -> None:
        self.directory = Path(directory).absolute()
        for key in _SET_BY_MAP:
            table, _, name = key.rpartition(".")
            if name in (keys.get(table, {}) if table else keys):
                raise BadInput(f"a Study takes its runs from map(), so leave out {key}.")
        if "cells" not in keys and "nodes" not in keys:
            raise BadInput("a Study needs the number of cells, as in cells=4000.")
        self._keys: dict[str, Any] = {"name": self.directory.name, "steps": 1, **keys}
        # A function that returns all its steps at once sends nothing until then.
        self._keys["runs"] = {"step_timeout": "1000h", **keys.get("runs", {})}
        self._definition = as_toml(self._keys)  # now, since paths go by the present directory
        self._folder = self.directory / "python"
        self._lock: int | None = None
        self._weights: list[str] = []  # the columns that are
        self._given: Table | None = None  # to the servers, if this object has started them

    def map(
        self,
        function: Callable[..., Any],
        samples: Any,
        *,
        executor: Executor | None = None,
        names: Sequence[str] | None = None,
        cell_ids: npt.ArrayLike | None = None,
        same_model: bool = False,
    ) -> list[int]:
        """Counts one run for each sample, and returns their ids, in the samples' order.

        Samples that an earlier call was given are not counted again, so the same call resumes.

        Args:
            function: returns a run's values as [step, cell], or yields one step at a time. With
                several fields, it gives a dictionary of them.
            samples: an array with a row for each run, which `function` gets as its one argument.
                Or a DataFrame, or dictionaries of inputs, which it gets by name.
            executor: makes the calls, which otherwise are made here, one after another.
            names: of an array's columns; by default x0, x1 and so on.
            cell_ids: the id of each value in a step, if they are not simply in order.
            same_model: declares that a change of `function` alters no result.

        Raises RunsFailed, once all the others have counted, if some runs failed in every attempt.
        """
        if not callable(function):
            raise BadInput(f"map() takes a function first, and was given {type(function)}.")
        given = Samples.of(samples, names)
        before, table = self._table(), self._table()
        if before.rows:  # a function that is refused must add no runs, or the study would wait
            self._define(before)
        runs = table.runs_of(given, self._weights)
        if not before.rows:
            self._define(table)
        unwanted = _not_taken_by(function, self._weights) if given.by_name else []
        if table.rows[: len(before.rows)] != before.rows:
            _check_new_weights([it for it in self._weights if it not in unwanted], same_model)
        api = Api.of_directory(self.directory, None)
        if cell_ids is None:
            cell_ids = self._keys.get("cells", self._keys.get("nodes"))
        ids = np.arange(cell_ids) if np.ndim(cell_ids) == 0 else np.ravel(cell_ids)  # type: ignore
        with one_model(api, function, ids, executor, same_model) as model:
            self._define(table)
            call = Call(self.directory, function, cell_ids, model, self._keys)
            stop_early = self._keys["runs"].get("stop_early", True)
            attempts = Attempts(api, executor or _Here(), stop_early, (OtherModel,))
            attempts.make(call, runs, lambda at: (*given.arguments(at, unwanted), token_hex(8)))
        return runs

    @property
    def maps(self) -> xarray.Dataset:
        """The maps of all the runs that have counted, as `quorra.open` gives them."""
        return results.open(self.directory)

    def close(self) -> None:
        """Writes maps.nc and stops the servers. A later `map` starts them again."""
        try:
            if self._given is not None:
                export_and_stop(self.directory)
        finally:
            self._given = None
            if self._lock is not None:
                os.close(self._lock)
                self._lock = None

    def __enter__(self) -> Study:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _table(self) -> Table:
        if self._lock is None:
            if (self.directory / "secret").exists() and not self._folder.exists():
                raise BadInput(
                    f"{self.directory} holds a study that has a study file of its own.\n"
                    "  Read it with quorra.open, or give this Study a new directory."
                )
            self._lock = lock_folder(self._folder, "a Study open")
        return Table.read(self._folder / "table.json")

    def _define(self, table: Table) -> None:
        """Gives the servers this table. It is saved first, so that no run's id is given twice."""
        if table == self._given:
            return
        saved = self._folder / "table.json"
        before = saved.read_text() if saved.exists() else None
        replace_text(saved, table.as_json())
        try:
            self._weights = give_table(self._folder, self._definition, table).weights
        except BadInput:
            saved.unlink() if before is None else replace_text(saved, before)
            raise
        self._given = table


def _not_taken_by(function: Callable[..., Any], names: list[str]) -> list[str]:
    """A weight may change, so it is no input, unless the function has an argument of its name."""
    return [name for name in names if name not in inspect.signature(function).parameters]


def _check_new_weights(passed: list[str], same_model: bool) -> None:
    if passed and not same_model:
        raise BadInput(
            f"earlier samples now have another {passed[0]}, which the function was given, so no "
            "run was started.\n  If its results do not depend on that, call map with "
            "same_model=True. If these are further events, add a column that tells them apart."
        )
    warnings.warn("earlier samples have other weights now, which the maps take.", stacklevel=3)


class _Here(Executor):
    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        future: Future[Any] = Future()
        try:
            future.set_result(function(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)
        return future
