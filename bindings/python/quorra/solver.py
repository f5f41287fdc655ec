"""The solver's side: streams one run into a study. docs/api.md is the guide."""

import ctypes
import itertools
import operator
import os
import weakref
from types import TracebackType
from typing import Any, Callable

import numpy as np
import numpy.typing as npt

from quorra import _native
from quorra._callbacks import Relay
from quorra.errors import BadInput, QuorraError


class Run:
    """One rank's handle on one attempt at a run, made by `attach`. Not thread-safe.

    As a context manager, it finishes on leaving the block, and abandons the attempt if the block
    raises. `send` and `finish` are collective, and raise the same error on every rank.
    """

    def __init__(self, cell_ids: npt.ArrayLike, comm: Any, options: _native.Options) -> None:
        self._library = library = _native.library()
        self._relay = relay = Relay()
        options.interrupted = _native.Interrupted(relay.interrupted)
        callbacks = None
        if comm is not None:
            from quorra._mpi import MpiGroup

            callbacks = MpiGroup(comm, relay).callbacks
        self._handle = handle = ctypes.c_void_p()
        self._detach = weakref.finalize(self, _detach, handle, os.getpid(), (options, callbacks))

        ids, mistake = _as_cell_ids(cell_ids)
        try:
            self._call(library.quorra_attach, options, callbacks, *ids, ctypes.byref(handle))
        except BaseException as error:
            self._detach()
            if mistake and isinstance(error, BadInput):
                raise BadInput(f"{error}\n  {mistake}") from None
            raise

        self.id: int = library.quorra_run_id(handle)
        self.attempt: int = library.quorra_attempt(handle)
        self.cells: int = library.quorra_cell_count(handle)
        self.steps: int = library.quorra_step_count(handle)
        names = (library.quorra_field_name(handle, index) for index in itertools.count())
        self.fields: list[str] = [name.decode() for name in itertools.takewhile(bool, names)]
        self.epoch: int | None = None  # in which the run was counted

    def send(self, field: str, step: int, values: npt.ArrayLike) -> None:
        """Copies one step of one field, ordered like the cell ids, without waiting for a server."""
        array = np.asarray(values)
        if array.dtype.kind not in "biuf":
            raise TypeError(f'step {step} of "{field}" holds {array.dtype}. Send real numbers.')
        single = array.dtype == np.float32
        array = np.ascontiguousarray(array, np.float32 if single else np.float64)
        send = self._library.quorra_send_f32 if single else self._library.quorra_send_f64
        arguments = field.encode(), operator.index(step), array.ctypes.data, array.size
        self._call(send, self._live_handle(), *arguments)

    def finish(self) -> int:
        """Waits for the acknowledgment, and returns the epoch from which the run counts."""
        if self.epoch is None:
            self._call(self._library.quorra_finish, self._live_handle())
            self.epoch = int(self._library.quorra_epoch(self._handle))
        return self.epoch

    def abandon(self, reason: str) -> None:
        """Gives the attempt up, from any one rank. Does nothing if it is over."""
        with self._relay.call():
            self._library.quorra_abandon(self._handle, reason.encode(errors="replace"))
            self._detach()

    def __enter__(self) -> "Run":
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, _trace: TracebackType | None
    ) -> None:
        if kind:
            self.abandon(f"{kind.__name__}: {error}")
        elif self._handle:
            try:
                self.finish()
            finally:
                self._detach()

    def _live_handle(self) -> ctypes.c_void_p:
        if not self._handle:
            raise BadInput(f"run {self.id} has detached, so it can do no more. Attach anew.")
        return self._handle

    def _call(self, function: Callable[..., int], *arguments: object) -> None:
        with self._relay.call():
            status = function(*arguments)
        if status != 0:
            message = self._library.quorra_error().decode(errors="replace")
            raise _native.ERRORS.get(status, QuorraError)(message)


def _as_cell_ids(cell_ids: npt.ArrayLike) -> tuple[tuple[Any, int], str]:
    """The pointer and count for libquorra, and what is wrong with the ids, if anything.

    Unusable ids become a null pointer, so that the error reaches every rank.
    """
    ids = np.asarray(cell_ids)
    if ids.size > 0 and ids.dtype.kind not in "iu":
        return (None, ids.size), f"On this rank they are {ids.dtype}."
    return (np.ascontiguousarray(ids, np.int64).ctypes, ids.size), ""


def _detach(handle: ctypes.c_void_p, owner: int, _callbacks: object) -> None:
    if os.getpid() == owner:  # A forked child has a copy of the handle, but not its thread.
        _native.library().quorra_detach(handle)
    handle.value = None


def attach(
    cell_ids: npt.ArrayLike,
    comm: Any = None,
    dir: str | os.PathLike[str] | None = None,
    run: int | None = None,
    *,
    claim: int | None = None,
    patience: float | None = None,
    memory: int | None = None,
) -> Run:
    """Begins an attempt at a run. Collective over `comm`, an mpi4py communicator, if one is given.

    cell_ids: the global id of each value that this rank will send, in any order. Over all ranks,
        each cell appears exactly once. A negative id marks a ghost cell, which is ignored.
    dir, run: the study's directory and the run's id; by default $QUORRA_DIR and $QUORRA_RUN.
    claim: the attempt that a launcher claimed for this solver; by default $QUORRA_CLAIM.
    patience: how many seconds to wait for a study that does not answer; by default an hour.
    memory: how many bytes a rank may keep for resending; by default runs.client_memory.
    """
    if run is not None and run < 0:
        raise BadInput(f"run {run} was refused: run ids count from 0. Nothing was counted.")
    options = _native.Options(
        struct_size=ctypes.sizeof(_native.Options),
        dir=None if dir is None else os.fsencode(dir),
        run=-1 if run is None else operator.index(run),
        claim=claim or 0,
        patience_s=patience or 0,
        memory_bytes=memory or 0,
    )
    return Run(cell_ids, comm, options)
