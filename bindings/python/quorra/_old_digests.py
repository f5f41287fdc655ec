"""The digests that studies of release 0.6.0 have recorded. Any change would refuse those."""

from __future__ import annotations

import dis
import functools
import hashlib
import inspect
from pathlib import Path
from types import CodeType, FunctionType
from typing import Any, Iterator

import numpy as np

_PLAIN = int, float, complex, str, bytes, np.generic, Path


def digest_of(value: Any) -> str:
    """A function's is of its code, its bound arguments, and the numbers, texts, settings and
    functions of its own module that it names. Comments and a new start make no difference."""
    return hashlib.sha256(repr(_described(value, set())).encode()).hexdigest()[:16]


def _globals_read(code: CodeType) -> Iterator[str]:
    yield from (each.argval for each in dis.get_instructions(code) if each.opname == "LOAD_GLOBAL")
    for inner in filter(inspect.iscode, code.co_consts):
        yield from _globals_read(inner)


def _is_settings(value: Any) -> bool:
    """A dictionary of named numbers and texts. A cache has other keys, or begins empty."""
    items = value.items() if isinstance(value, dict) else ()
    return bool(items) and all(isinstance(k, str) and isinstance(v, _PLAIN) for k, v in items)


def _named_by(function: FunctionType) -> list[Any]:
    """A list or an array that it names is left out, since that may be its own scratch space."""
    values = [cell.cell_contents for cell in function.__closure__ or ()]
    values += map(function.__globals__.get, _globals_read(function.__code__))
    return [
        value
        for value in values
        if isinstance(value, (*_PLAIN, tuple))
        or _is_settings(value)
        or (inspect.isfunction(value) and value.__module__ == function.__module__)
    ]


def _described(value: Any, seen: set[FunctionType]) -> Any:
    if isinstance(value, _PLAIN):
        return repr(value)
    if hasattr(type(value), "__array__"):  # as pandas' and xarray's objects have too
        array = np.asarray(value)
        if array.dtype.hasobject:
            return _described(array.tolist(), seen)
        return array.shape, hashlib.sha256(array.tobytes()).hexdigest()
    if isinstance(value, (list, tuple)):
        return [_described(each, seen) for each in value]
    if isinstance(value, (dict, set, frozenset)):
        items = value.items() if isinstance(value, dict) else value
        return sorted(repr(_described(item, {*seen})) for item in items)
    if isinstance(value, CodeType):
        return value.co_code, value.co_names, _described(value.co_consts, seen)
    if isinstance(value, functools.partial):
        return _described([value.func, value.args, value.keywords], seen)
    if inspect.ismethod(value):
        return _described(value.__func__, seen)
    if isinstance(value, FunctionType):
        if value in seen:
            return value.__name__
        seen.add(value)
        parts = [value.__code__, value.__defaults__, value.__kwdefaults__, _named_by(value)]
        return _described([*parts, getattr(value, "__wrapped__", None)], seen)
    call = getattr(type(value), "__call__", None)
    inner = getattr(value, "__wrapped__", call if inspect.isfunction(call) else None)
    return _described(inner, seen) if inner else type(value).__qualname__
