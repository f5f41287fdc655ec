"""Carries exceptions from Python code that libquorra calls back, which cannot raise through it."""

import contextlib
import ctypes
import functools
import signal
import threading
from typing import Any, Callable, Iterator

# signal.getsignal makes an enum of each answer, which would cost every send 0.1 ms.
_handler_of = getattr(signal, "_signal", signal).getsignal
_SIGNALS = sorted(map(int, signal.valid_signals()))
_sigaction = ctypes.CDLL(None).sigaction


def _swap(number: int, handler: Any) -> None:
    """Changes Python's own table only. The kernel may have compiled code's handler, or flags."""
    action = ctypes.create_string_buffer(256)  # more than any struct sigaction
    _sigaction(number, None, action)
    try:
        signal.signal(number, handler)
    finally:
        _sigaction(number, action, None)


class Relay:
    def __init__(self) -> None:
        self._raised: BaseException | None = None
        self.in_call = False

    def interrupt(self, error: BaseException) -> None:
        """Ends the wait of the call that is under way, which then raises this."""
        self._raised = self._raised or error

    def interrupted(self, _context: object) -> bool:
        return self._raised is not None

    def catching(self, callback: Callable[..., object]) -> Callable[..., int]:
        """Makes `callback` return 0, or 1 if it raises."""

        @functools.wraps(callback)
        def caught(*arguments: object) -> int:
            try:
                callback(*arguments)
                return 0
            except BaseException as error:
                self.interrupt(error)
                return 1

        return caught

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        """Surrounds a call into libquorra, and then raises what its callbacks did.

        Signal handlers run on entry to a callback, where nothing else could catch their exceptions.
        """
        handlers: dict[int, Any] = {}
        if threading.current_thread() is threading.main_thread():
            handlers = {n: h for n in _SIGNALS if callable(h := _handler_of(n))}
        wrapped = {number: self.catching(handler) for number, handler in handlers.items()}
        try:
            for number, handler in wrapped.items():
                _swap(number, handler)
            self.in_call = True
            yield
        finally:
            self.in_call = False
            for number, handler in handlers.items():
                if _handler_of(number) is wrapped[number]:  # unless it has replaced itself
                    _swap(number, handler)
        raised, self._raised = self._raised, None
        if raised:
            raise raised
