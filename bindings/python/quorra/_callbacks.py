"""Carries exceptions from Python code that libquorra calls back, which cannot raise through it."""

import contextlib
import functools
import signal
import threading
from typing import Any, Callable, Iterator

_SIGNALS = [signal.SIGINT, signal.SIGTERM, signal.SIGALRM, signal.SIGUSR1, signal.SIGUSR2]


class Relay:
    def __init__(self) -> None:
        self._raised: BaseException | None = None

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
                self._raised = self._raised or error
                return 1

        return caught

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        """Surrounds a call into libquorra, and then raises what its callbacks did.

        Signal handlers run on entry to a callback, where nothing else could catch their exceptions.
        """
        handlers: dict[int, Any] = {}
        if threading.current_thread() is threading.main_thread():
            handlers = {n: h for n in _SIGNALS if callable(h := signal.getsignal(n))}
        try:
            for number, handler in handlers.items():
                signal.signal(number, self.catching(handler))
            yield
        finally:
            for number, handler in handlers.items():
                signal.signal(number, handler)
        raised, self._raised = self._raised, None
        if raised:
            raise raised
