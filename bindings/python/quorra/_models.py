"""Holds the calls of a Study to one model: from one `map` to the next, and in every worker."""

from __future__ import annotations

import contextlib
import os
import secrets
import threading
from concurrent.futures import Executor
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np

from quorra import _old_digests
from quorra._api import Api
from quorra._digests import Model, digest_of, filled_by, model_of
from quorra.errors import BadInput

_FUNCTION, _VARIABLE, _UNSEEN = "the function and all that it uses", "the variable ", "the rest"
_MOST_VARIABLES = 40
_REMEDY = (
    "A map must hold the runs of one model. Give the Study a new directory, or, if the change "
    "alters no result, call map with same_model=True."
)

# A function may keep a cache or scratch space. Its model is as it was before its own calls.
_before_its_calls: dict[str, Model] = {}
_checked: set[tuple[int, tuple[str, ...]]] = set()  # with the process that did
_checking = threading.Lock()


class OtherModel(BadInput):
    """A worker's function is not the caller's."""


class Expected(NamedTuple):
    """What a worker must find. It checks only before its first call, for the same reason."""

    digests: tuple[str, ...]
    blanks: frozenset[str]

    def check(self, function: Callable[..., Any]) -> None:
        if (key := (os.getpid(), self.digests)) in _checked or not self.digests:
            return
        with _checking:
            if key not in _checked and model_of(function, self.blanks).digest not in self.digests:
                raise OtherModel(
                    "a worker has another version of the function, or of something that it uses."
                    "\n  Its process may be from before an edit, so make a new executor. If the "
                    "difference alters no result, call map with same_model=True."
                )
            _checked.add(key)


@contextlib.contextmanager
def one_model(
    api: Api, function: Callable[..., Any], ids: Any, executor: Executor | None, is_same: bool
) -> Iterator[Expected]:
    """Raises BadInput unless it is the model whose runs have counted. Make its calls within."""
    now = model_of(function, filled_by(getattr(executor, "_initializer", None)))
    model = _before_its_calls.get(now.digest, now)
    _offer(api, function, model, np.asarray(ids, np.int64), executor, is_same)
    expected = Expected(() if is_same else (model.digest, now.digest), model.blanks | now.blanks)
    _checked.add((os.getpid(), expected.digests))
    try:
        yield expected
    finally:
        _before_its_calls[digest_of(function)] = model


def _offer(api: Api, function: Any, model: Model, ids: Any, executor: Any, is_same: bool) -> None:
    variables = sorted(model.parts.items())[:_MOST_VARIABLES]
    parts = {_FUNCTION: model.digest, "cell_ids": _old_digests.digest_of(ids)}
    parts |= {_VARIABLE + name: digest for name, digest in variables}
    unseen = model.unseen
    if model.blanks and (initializer := getattr(executor, "_initializer", None)):
        setting = model_of((initializer, executor._initargs))
        parts["the executor's initializer"], unseen = setting.digest, unseen + setting.unseen
    if unseen:
        parts[_UNSEEN] = secrets.token_hex(8)
    counted = api.json("/v1/models", {"parts": parts, "same": is_same})["parts"]
    if counted == parts:
        return
    if counted.get("cell_ids") != parts["cell_ids"]:
        what = "this call's cell_ids differs from the one whose runs have counted"
    elif "the function" in counted and counted["the function"] == _old_digests.digest_of(function):
        return _offer(api, function, model, ids, executor, True)
    elif counted | {_UNSEEN: ""} == parts | {_UNSEEN: ""} and unseen:
        what = f"Quorra cannot tell whether {unseen[0]} has changed since the earlier runs counted"
    else:
        changed = [
            it for it in parts if it != _FUNCTION and counted.get(it, parts[it]) != parts[it]
        ]
        where = "".join(f", in {it}" for it in changed[:1] if it != _UNSEEN)
        what = f"this function differs from the one whose runs have counted{where}"
    raise BadInput(f"{what}, so no run was started.\n  {_REMEDY}")
