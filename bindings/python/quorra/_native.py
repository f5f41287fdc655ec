"""libquorra, as include/quorra/quorra.h declares it."""

import ctypes
import functools
from ctypes import (
    CFUNCTYPE,
    POINTER,
    c_char_p,
    c_double,
    c_int,
    c_int64,
    c_size_t,
    c_void_p,
)
from pathlib import Path

from quorra.errors import Abandoned, BadInput, OutcomeUnknown, QuorraError, Refused

ERRORS: dict[int, type[QuorraError]] = {
    1: BadInput,
    2: Refused,
    3: Abandoned,
    4: OutcomeUnknown,
}

Minimum = CFUNCTYPE(c_int, c_void_p, c_void_p, c_size_t, c_double)
Broadcast = CFUNCTYPE(c_int, c_void_p, c_void_p, c_size_t, c_int)
Exchange = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_void_p, c_void_p)
Release = CFUNCTYPE(None, c_void_p)
Interrupted = CFUNCTYPE(c_int, c_void_p)


class Group(ctypes.Structure):
    _fields_ = [
        ("rank", c_int),
        ("size", c_int),
        ("context", c_void_p),
        ("minimum", Minimum),
        ("broadcast", Broadcast),
        ("exchange", Exchange),
        ("release", Release),
    ]


class Options(ctypes.Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("dir", c_char_p),
        ("run", c_int64),
        ("claim", ctypes.c_uint32),
        ("patience_s", c_double),
        ("memory_bytes", ctypes.c_uint64),
        ("interrupted", Interrupted),
        ("interrupted_context", c_void_p),
        ("centres", c_void_p),
        ("axes", c_size_t),
        ("threads", ctypes.c_uint32),
    ]


_SEND = (c_int, [c_void_p, c_char_p, c_int64, c_void_p, c_size_t])
_SEND_AT = (c_int, [c_void_p, c_char_p, c_double, c_void_p, c_size_t])
_SIGNATURES: dict[str, tuple[type | None, list]] = {
    "attach": (
        c_int,
        [POINTER(Options), POINTER(Group), c_void_p, c_size_t, POINTER(c_void_p)],
    ),
    "attach_place": (
        c_int,
        [c_void_p, c_char_p, c_void_p, c_size_t, c_void_p, c_size_t],
    ),
    "declare_footprint": (c_int, [c_void_p, c_char_p, c_int64]),
    "declare_order": (c_int, [c_void_p, c_char_p, c_char_p]),
    "send_f32": _SEND,
    "send_f64": _SEND,
    "send_at_f32": _SEND_AT,
    "send_at_f64": _SEND_AT,
    "step_times": (c_int, [c_void_p, c_char_p, c_void_p, POINTER(c_size_t)]),
    "evaluate": (c_int, [c_char_p, c_size_t, c_void_p, c_size_t, c_void_p]),
    "get_parameters": (c_int, [POINTER(Options), POINTER(c_void_p), POINTER(c_size_t)]),
    "refuse_send": (c_int, [c_void_p, c_char_p]),
    "save": (c_int, [c_void_p, c_int64, c_char_p]),
    "resume": (c_int, [c_void_p, c_int64, c_char_p, POINTER(c_int64)]),
    "ends_at": (c_int, [c_void_p, c_char_p, c_double]),
    "declare_ended": (c_int, [c_void_p]),
    "declare_module": (c_int, [c_void_p, c_char_p]),
    "finish": (c_int, [c_void_p]),
    "abandon": (None, [c_void_p, c_char_p]),
    "detach": (None, [c_void_p]),
    "check_directory": (c_int, [c_char_p]),
    "recheck_directory": (c_int, [c_char_p]),
    "check_centres": (c_int, [c_char_p, c_char_p, c_void_p, c_size_t, c_size_t]),
    "directory_is_copy": (c_int, [c_char_p, POINTER(c_int)]),
    "error": (c_char_p, []),
    "version": (c_char_p, []),
    "directory": (c_char_p, [c_void_p]),
    "patience": (c_double, [c_void_p]),
    "run_id": (c_int64, [c_void_p]),
    "attempt": (c_int64, [c_void_p]),
    "epoch": (c_int64, [c_void_p]),
    "sends_may_wait": (c_int, [c_void_p]),
    "cell_count": (c_int64, [c_void_p]),
    "step_count": (c_int64, [c_void_p]),
    "field_name": (c_char_p, [c_void_p, c_size_t]),
    "field_steps": (c_int64, [c_void_p, c_char_p]),
    "field_cells": (c_int64, [c_void_p, c_char_p]),
    "field_place": (c_char_p, [c_void_p, c_char_p]),
    "field_takes_nan": (c_int, [c_void_p, c_char_p]),
}


@functools.cache
def library() -> ctypes.CDLL:
    """The copy inside this package, or else the system's."""
    bundled = Path(__file__).with_name("libquorra.so")
    try:
        loaded = ctypes.CDLL(str(bundled) if bundled.exists() else "libquorra.so.0")
    except OSError as error:
        raise QuorraError(
            f"libquorra cannot be loaded, so no study's directory can be used: {error}. "
            "Run scripts/build, and put build/python on PYTHONPATH."
        ) from error
    for name, (result, arguments) in _SIGNATURES.items():
        if (function := getattr(loaded, f"quorra_{name}", None)) is None:
            raise QuorraError(
                f"the libquorra that was loaded lacks quorra_{name}, so it is older than this "
                "package. Put the library of the same release first on LD_LIBRARY_PATH."
            )
        function.restype, function.argtypes = result, arguments
    return loaded
