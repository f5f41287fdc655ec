"""One of the solvers of test_cut_runs.py, which says what its arguments are."""

import contextlib
import itertools
import signal
import sys
from typing import Any

import quorra


def main(way: str, last: int, by_time: int, declares: int, stops: int) -> None:
    told: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: told.append(number))
    with quorra.attach([0]) as run:
        try:
            for send in itertools.count():
                if send == declares:
                    run.ends_at("depth", last)
                if send == stops and way == "error":
                    raise ArithmeticError
                if send == stops and way == "exit":
                    sys.exit(0)
                if send == stops and way == "signal":
                    signal.raise_signal(signal.SIGTERM)
                if told or (send == stops and way == "clock") or send // 2 > last:
                    return
                call: Any = run.send_at if by_time else run.send
                call(["depth", "speed"][send % 2], send // 2, [send + 1])
        finally:
            if way == "error":
                run.finish()


if __name__ == "__main__":
    with contextlib.suppress(ArithmeticError, quorra.BadInput):
        main(sys.argv[1], *map(int, sys.argv[2:]))
