"""The solver's side: streams one run into a study. docs/reference/api.md is the guide."""

import ctypes
import functools
import itertools
import operator
import os
import sys
import weakref
from types import ModuleType, TracebackType
from typing import Any, Callable

import numpy as np
import numpy.typing as npt

from quorra import _native
from quorra._arrays import Cells
from quorra._callbacks import Relay
from quorra.errors import BadInput, OutcomeUnknown, QuorraError

_SENDS = {
    ("step", 4): "quorra_send_f32",
    ("step", 8): "quorra_send_f64",
    ("time", 4): "quorra_send_at_f32",
    ("time", 8): "quorra_send_at_f64",
}
# A number comes as text if JSON would alter the way in which it is written.
_PARAMETER_TYPES = {"whole": int, "real": float, "text": str}
_INSTALLED = (
    *(os.path.join(os.path.dirname(file), "") for file in (os.__file__, __file__)),
    *("/usr/bin/", "/usr/lib/", "/usr/lib64/", "/usr/share/", os.path.join(sys.prefix, "bin/")),
)


def _users_modules() -> set[str]:
    """The files that this process has imported, less those that are installed."""
    modules = (it for it in sys.modules.copy().values() if issubclass(type(it), ModuleType))
    # To ask a lazy module for an attribute in the usual way would load it.
    files = (object.__getattribute__(it, "__dict__").get("__file__") for it in modules)
    return {file for file in files if isinstance(file, str) and not is_installed(file)}


def is_installed(file: str) -> bool:
    return file.startswith(_INSTALLED) or "/site-packages/" in file or "/dist-packages/" in file


class _Source:
    """What the study says of a field that a run must send."""

    def __init__(self, handle: ctypes.c_void_p, name: bytes) -> None:
        library = _native.library()
        self.steps: int = library.quorra_field_steps(handle, name)
        self.cells: int = library.quorra_field_cells(handle, name)
        self.place: str = library.quorra_field_place(handle, name).decode()
        self.takes_nan = bool(library.quorra_field_takes_nan(handle, name))


class Run:
    """One rank's handle on one attempt at a run, made by `attach`. Not thread-safe.

    As a context manager, it finishes on leaving the block, and abandons the attempt if the block
    raises. `send` and `finish` are collective, and raise the same error on every rank. A forked
    child may leave the block in any way, which does nothing to its parent's attempt.

    Attributes:
        id: the run's id, from 0.
        attempt: which attempt at the run this is: 1, 2, ...
        cells: how many cells the study's own place has, over all ranks.
        steps: how many steps of each field a run must send; if the fields differ, the most.
        fields: the names of the fields that a run must send, which leaves out derived ones.
        epoch: the epoch in which the run was counted; None until `finish` has returned.
    """

    def __init__(
        self,
        cell_ids: npt.ArrayLike,
        comm: Any,
        options: _native.Options,
        centres: npt.ArrayLike | None = None,
    ) -> None:
        self._library = library = _native.library()
        self._relay = relay = Relay()
        self._deferred_reason: str | None = None
        self._finishing = False
        self._modules: set[str] = set()
        self._is_the_solver = True  # or else this process's modules are no part of the model
        options.interrupted = _native.Interrupted(relay.interrupted)
        callbacks = None
        if comm is not None:
            from quorra._mpi import MpiGroup

            callbacks = MpiGroup(comm, relay).callbacks
        self._handle = handle = ctypes.c_void_p()
        self._detach = weakref.finalize(self, _detach, handle, (options, callbacks))
        self._process = os.getpid()
        self._rank = 0 if comm is None else comm.Get_rank()

        self._places: dict[str, Cells] = {}

        def begin(ids: Any, count: int, rows: int | None, axes: int) -> None:
            options.centres, options.axes = rows, axes
            self._call(
                library.quorra_attach,
                options,
                callbacks,
                ids,
                count,
                ctypes.byref(handle),
            )

        try:
            self._give_ids("mesh", cell_ids, centres, begin)
        except BaseException:
            self._detach()
            raise

        self.id: int = library.quorra_run_id(handle)
        self.attempt: int = library.quorra_attempt(handle)
        self.cells: int = library.quorra_cell_count(handle)
        self.steps: int = library.quorra_step_count(handle)
        names = (library.quorra_field_name(handle, index) for index in itertools.count())
        self.fields: list[str] = [name.decode() for name in itertools.takewhile(bool, names)]
        self.epoch: int | None = None
        self._options = options  # for `parameters`, even if the environment has changed by then
        options.dir, options.run = library.quorra_directory(handle), self.id
        options.patience_s = library.quorra_patience(handle)
        self._sends_call_back = bool(library.quorra_sends_may_wait(handle)) or (
            comm is not None and comm.Get_size() > 1
        )
        self._sources = {name: _Source(handle, name.encode()) for name in self.fields}

    def attach_place(
        self, place: str, cell_ids: npt.ArrayLike, centres: npt.ArrayLike | None = None
    ) -> None:
        """Gives this rank's ids on one of the study's [places], as `attach` does for its own.

        Collective. A run of one rank need not call it, if its values are in the order of their ids.
        """
        name = place.replace("\0", "\\0").encode()
        call = functools.partial(
            self._call, self._library.quorra_attach_place, self._live_handle(), name
        )
        self._give_ids(place, cell_ids, centres, call)

    def declare_footprint(self, cells: int, place: str = "mesh") -> None:
        """Refuses the run unless its ranks have attached so many cells. Collective, before sending.

        A run that leaves cells out must call it if any rank has none, or if `comm` is smaller than
        its MPI job. A run that reaches nothing declares 0.
        """
        count = max(-1, min(operator.index(cells), 2**63 - 1))  # ctypes would wrap it
        name = place.replace("\0", "\\0").encode()
        self._call(self._library.quorra_declare_footprint, self._live_handle(), name, count)

    def _declare_order(self, what: str, order: str) -> None:
        declare = self._library.quorra_declare_order
        self._call(declare, self._live_handle(), what.encode(), order.encode())

    def _declare_ended(self) -> None:
        self._call(self._library.quorra_declare_ended, self._live_handle())

    def _declare_modules(self) -> None:
        for file in _users_modules() - self._modules if self._is_the_solver else ():
            arguments = self._live_handle(), os.fsencode(file)
            self._call(self._library.quorra_declare_module, *arguments, calls_back=False)
            self._modules.add(file)

    def steps_of(self, field: str) -> int:
        """How many steps of one of `fields` a run must send."""
        return self._sources[field].steps

    def cells_of(self, field: str) -> int:
        """How many values each of those steps has, over all ranks."""
        return self._sources[field].cells

    def times_of(self, field: str) -> npt.NDArray[np.float64]:
        """The times of those steps, in the units of the field's [time]. Empty if it has none."""
        times, count = np.empty(self.steps_of(field)), ctypes.c_size_t()
        arguments = self._live_handle(), field.encode(), times.ctypes.data, ctypes.byref(count)
        self._call(self._library.quorra_step_times, *arguments, calls_back=False)
        return times[: count.value]

    @functools.cached_property
    def times(self) -> npt.NDArray[np.float64]:
        """The times of the run's `steps`, as `times_of` gives them."""
        first, *others = (
            self.times_of(it) for it in self.fields if self.steps_of(it) == self.steps
        )
        if first.size and all(np.array_equal(first, other) for other in others):
            return first
        raise BadInput(
            "the study's fields have no times in common.\n  Give it a [time] table, or ask for one "
            "field's with run.times_of(field)."
        )

    @functools.cached_property
    def parameters(self) -> dict[str, Any]:
        """The run's parameters, by name. The first use asks the study, and is not collective."""
        text, size = ctypes.c_void_p(), ctypes.c_size_t()
        fetch = self._library.quorra_get_parameters
        self._raise_for(self._relay.call(fetch, self._options, text, size, calls_back=True))
        words = ctypes.string_at(text, size.value).decode().split("\0")
        return {
            name: _PARAMETER_TYPES[kind](value)
            for name, kind, value in zip(words[::3], words[1::3], words[2::3])
        }

    def send(
        self,
        field: str,
        step: Any = None,
        values: npt.ArrayLike | None = None,
        *,
        time: float | None = None,
    ) -> None:
        """Copies one step of one field, ordered like the cell ids, without waiting for a server.

        `send(field, values, time=t)` is `send_at(field, t, values)`.
        """
        if time is None:
            self._send(field, "step", operator.index(step), values)
        elif step is None or values is None:
            self.send_at(field, time, step if values is None else values)
        else:
            raise TypeError("send takes a step or a time, but not both")

    def send_at(self, field: str, time: float, values: npt.ArrayLike) -> None:
        """Like `send`, but as often as you like. `time` is in the units of the field's [time]."""
        self._send(field, "time", float(time), values)

    def ends_at(self, field: str, last: float) -> None:
        """Gives the field's last step, or its last time if it is sent by time. Collective.

        A short run counts only if it said this before that send, and then stopped just there.
        """
        arguments = self._live_handle(), field.replace("\0", "\\0").encode(), float(last)
        self._call(self._library.quorra_ends_at, *arguments, calls_back=self._sends_call_back)

    def save(self, checkpoint: int, folder: str | os.PathLike[str] = "") -> None:
        """Saves what has been sent, with the solver's own checkpoint of this number. Collective.

        `folder` is this run's alone; by default $QUORRA_RESTART_DIR. See docs/guide/long-runs.md.
        """
        number = _within(checkpoint, 2**63, "checkpoint")
        self._declare_modules()
        self._call(self._library.quorra_save, self._live_handle(), number, os.fsencode(folder))

    def resume(
        self, checkpoint: int | None = None, folder: str | os.PathLike[str] = ""
    ) -> int | None:
        """Takes up an earlier attempt's save, by default its newest. Collective, before any send.

        Returns the checkpoint from which the solver must go on, or None if there is no newest.
        If the choice was left to it, call it again with the number in the checkpoint once that is
        loaded, so that a longer first time step is not taken for sends that are missing.
        """
        number = -1 if checkpoint is None else _within(checkpoint, 2**63, "checkpoint")
        found = ctypes.c_int64()
        arguments = self._live_handle(), number, os.fsencode(folder), ctypes.byref(found)
        self._call(self._library.quorra_resume, *arguments)
        return None if found.value < 0 else found.value

    def finish(self) -> int:
        """Waits for the acknowledgment, and returns the epoch from which the run counts."""
        if self.epoch is None:
            self._declare_modules()
            self._finishing = True
            try:
                self._call(self._library.quorra_finish, self._live_handle())
            finally:
                self._finishing = False
            self.epoch = int(self._library.quorra_epoch(self._handle))
        return self.epoch

    def abandon(self, reason: str) -> None:
        """Gives the attempt up, from any one rank. Does nothing if it is over.

        A signal handler may call it. A call that was under way then raises.
        """
        if not self._detach.alive:
            return
        if self._relay.in_call:  # which is using the handle
            self._deferred_reason = reason
            failure = QuorraError
            if self._finishing:  # libquorra then tells the study, unless the run counts first
                self._library.quorra_abandon(self._handle, reason.encode(errors="replace"))
                failure = OutcomeUnknown
            return self._relay.interrupt(failure(f"the solver gave its run up: {reason}"))

        def give_up() -> None:
            self._library.quorra_abandon(self._handle, reason.encode(errors="replace"))
            self._detach()

        self._relay.call(give_up, calls_back=True)

    def __enter__(self) -> "Run":
        return self

    def __exit__(
        self,
        kind: type | None,
        error: BaseException | None,
        _trace: TracebackType | None,
    ) -> None:
        if kind:
            self.abandon(f"{kind.__name__}: {error}")
        elif self._handle and os.getpid() == self._process:
            try:
                self.finish()
            finally:
                self._detach()

    def _give_ids(self, place: str, cell_ids: Any, centres: Any, call: Callable[..., None]) -> None:
        """`call` takes the ids, their count, the centres and their axes, as C does."""
        # A null pointer makes libquorra refuse the run on every rank.
        ids: tuple[Any, int] = (None, 1)
        positions: tuple[int | None, int] = (None, 0)
        what, mistake = "cell ids", ""
        try:
            cells = Cells(cell_ids)
            ids = (cells.ids.ctypes, cells.ids.size)
            if centres is not None:
                what, positions = "centres", (None, 1)
                rows = cells.centres(centres)
                positions = (rows.ctypes.data, rows.shape[1])
        except ValueError as error:
            mistake = f"\n  On this rank, the {what} {error}."
        try:
            call(*ids, *positions)
        except BadInput as error:
            raise BadInput(f"{error}{mistake}") from None
        self._places[place] = cells

    def _send(self, field: str, by: str, when: float, values: Any) -> None:
        handle = self._live_handle()
        try:
            if "\0" in field or (by == "step" and abs(when) >= 2**63):  # C would see another
                raise ValueError(f"is not in the study. Check the field's name and the {by}")
            array = self._plain(field, values)
        except ValueError as mistake:
            reason = f'{by} {when} of "{field}", on rank {self._rank}, {mistake}'
            reason = reason.replace("\0", "\\0")
            return self._call(self._library.quorra_refuse_send, handle, reason.encode())
        send = getattr(self._library, _SENDS[by, array.itemsize])
        arguments = handle, field.encode(), when, array.ctypes.data, array.size
        self._call(send, *arguments, calls_back=self._sends_call_back)

    def _plain(self, field: str, values: npt.ArrayLike) -> npt.NDArray[Any]:
        source = self._sources.get(field)
        if source is None:  # libquorra will say so
            return np.empty(0)
        if source.place not in self._places:
            self._places[source.place] = Cells(np.arange(source.cells))
        return self._places[source.place].values(values, source.takes_nan)

    def _live_handle(self) -> ctypes.c_void_p:
        if not self._handle:
            raise BadInput(f"run {self.id} has detached, so it can do no more. Attach anew.")
        return self._handle

    def _call(
        self, function: Callable[..., int], *arguments: object, calls_back: bool = True
    ) -> None:
        def unless_detached() -> int:
            if not self._detach.alive:  # by a signal handler, just now
                self._live_handle()
            return function(*arguments)

        try:
            status = self._relay.call(unless_detached, calls_back=calls_back)
        finally:
            reason, self._deferred_reason = self._deferred_reason, None
            if reason is not None:
                self.abandon(reason)
        self._raise_for(status)

    def _raise_for(self, status: int) -> None:
        if status != 0:
            message = self._library.quorra_error().decode(errors="replace")
            raise _native.ERRORS.get(status, QuorraError)(message)


def _within(number: int, limit: int, name: str) -> int:
    """ctypes would wrap a number that is too large for its C type."""
    if 0 <= operator.index(number) < limit:
        return operator.index(number)
    raise BadInput(f"{name} is {number}, so nothing was done. Give one from 0 to {limit - 1}.")


def _detach(handle: ctypes.c_void_p, _callbacks: object) -> None:
    _native.library().quorra_detach(handle)
    handle.value = None


def attach(
    cell_ids: npt.ArrayLike,
    comm: Any = None,
    dir: str | os.PathLike[str] | None = None,
    run: int | None = None,
    *,
    # Give these whenever the solver knows them: quorra.h has the gain, and why they are optional.
    # See journal/mesh-fingerprint.md.
    centres: npt.ArrayLike | None = None,
    claim: int | None = None,
    patience: float | None = None,
    memory: int | None = None,
    threads: int | None = None,
) -> Run:
    """Begins an attempt at a run. Collective over `comm`, an mpi4py communicator, if one is given.

    Args:
        cell_ids: the global id of each value that this rank will send, in any order. Over all
            ranks, each cell appears exactly once; or at most once, if the fields have `outside`.
            A negative id marks a ghost cell, to be ignored.
        dir: the study's directory; by default $QUORRA_DIR.
        run: the run's id; by default $QUORRA_RUN.
        centres: a row of one to three coordinates for each id. If they are given, the attempt is
            refused unless its mesh is the study's [mesh], and that of the runs that gave theirs.
        claim: the token that a launcher was granted for this solver; by default $QUORRA_CLAIM.
        patience: how many seconds to wait for a study that does not answer; by default an hour.
        memory: how many bytes a rank may keep for resending; by default runs.client_memory.
        threads: how many may code a field that has an absolute_error; by default $QUORRA_THREADS,
            or 1.
    """
    options = _native.Options(
        struct_size=ctypes.sizeof(_native.Options),
        dir=None if dir is None else os.fsencode(dir),
        run=-1 if run is None else _within(run, 2**32, "run"),
        claim=_within(claim or 0, 2**32, "claim"),
        patience_s=patience or 0,
        memory_bytes=_within(memory or 0, 2**64, "memory"),
        threads=_within(threads or 0, 2**32, "threads"),
    )
    return Run(cell_ids, comm, options, centres)
