"""Another user of the same machine, with a real user id and no privilege."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Callable, Iterable, Iterator, Mapping, Sequence

from support.cluster import TIMEOUT_S, Argument, wait_until

NOBODY = 65534
AS_STRANGER = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


def why_no_stranger() -> str:
    with contextlib.suppress(FileNotFoundError):
        if not subprocess.run([*AS_STRANGER, "true"], capture_output=True).returncode:
            return ""
    return "becoming another user needs root, and setpriv"


def stranger_runs(*command: Argument, environment: Mapping[str, str] = {}) -> str:
    return subprocess.run(
        [*AS_STRANGER, *map(str, command)],
        env={"PATH": os.environ["PATH"], **environment},
        cwd="/",
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_S,
    ).stdout


@contextlib.contextmanager
def stranger_does(
    act: str, *arguments: Argument, prefix: Sequence[str] = ()
) -> Iterator[Callable[[], bytes]]:
    """One of prowler.py's acts, for as long as the block lasts. Yields a reader of what it got."""
    program = Path(__file__).with_name("prowler.py").read_text()
    command = [*prefix, *AS_STRANGER, sys.executable, "-Ic", program, act, *map(str, arguments)]
    with tempfile.NamedTemporaryFile("ab") as output:
        loot = Path(output.name).read_bytes
        with subprocess.Popen(command, stdout=output, cwd="/") as process:
            try:
                wait_until(lambda: loot() or process.poll(), f"the stranger to {act}")
                yield loot
                assert process.poll() is None, "the stranger failed"
            finally:
                process.kill()


def ports_of(pids: Iterable[int], prefix: Sequence[str] = ()) -> list[str]:
    """Where these processes listen, as HOST:PORT. `prefix` enters their network namespace."""
    marks = [f"pid={pid}," for pid in pids]
    lines = subprocess.check_output([*prefix, "ss", "-Hltnp"], text=True).splitlines()
    return [line.split()[3] for line in lines if any(mark in line for mark in marks)]


@contextlib.contextmanager
def stranger_python(program, *arguments, prefix=(), **options):
    """Yields the process once it has printed its first line."""
    command = [*prefix, *AS_STRANGER, sys.executable, "-Iuc", program, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd="/", **options) as one:
        try:
            assert one.stdout and one.stdout.readline() == "begun\n"
            yield one
        finally:
            one.kill()
