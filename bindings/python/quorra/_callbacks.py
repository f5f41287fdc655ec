"""Carries exceptions from Python code that libquorra calls back, which cannot raise through it."""

import ctypes
import signal
import threading
from typing import Any, Callable

# The public functions make an enum of each answer, which would cost a send 0.1 ms.
_plain = getattr(signal, "_signal", signal)
_handler_of = _plain.getsignal
_SIGNALS = sorted(map(int, signal.valid_signals()))
_sigaction = ctypes.CDLL(None).sigaction
_Action = ctypes.c_char * 256  # more than any struct sigaction


def _swap(number: int, handler: Any) -> None:
    """Changes Python's own table only. The kernel may have compiled code's handler, or flags."""
    action = _Action()
    _sigaction(number, None, action)
    try:
        _plain.signal(number, handler)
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

        def caught(*arguments: object) -> int:
            try:
                callback(*arguments)
                return 0
            except BaseException as error:
                self.interrupt(error)
                return 1

        return caught

    def call(self, function: Callable[..., Any], *arguments: object, calls_back: bool) -> Any:
        """Makes a call into libquorra, and then raises what its callbacks did.

        Signal handlers run on entry to a callback, where nothing else could catch their exceptions.
        Wrapping them costs many times as much as a small send.
        """
        handlers: list[tuple[int, Any, Any]] = []
        if calls_back and threading.current_thread() is threading.main_thread():
            handlers = [(n, h, self.catching(h)) for n in _SIGNALS if callable(h := _handler_of(n))]
        try:
            for number, _, wrapped in handlers:
                _swap(number, wrapped)
            self.in_call = True
            result = function(*arguments)
        finally:
            self.in_call = False
            for number, handler, wrapped in handlers:
                if _handler_of(number) is wrapped:  # unless it has replaced itself
                    _swap(number, handler)
            raised, self._raised = self._raised, None
        if raised:
            raise raised
        return result
