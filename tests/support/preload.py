"""Libraries that are loaded into `quorra` first, to make its system calls fail or hang."""

import contextlib
import mmap
import subprocess
import sys
import time
from pathlib import Path

HOLD = -1  # in place of an errno


class FailingCalls:
    """The rule that failing_calls.c follows, in every process that has `environment`."""

    def __init__(self, folder: Path) -> None:
        self.library, self.file = folder / "faults.so", folder / "rule"
        source = Path(__file__).with_name("failing_calls.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source, "-ldl"], check=True)
        self.environment = {"LD_PRELOAD": str(self.library), "FAULT_RULE": str(self.file)}
        self.file.write_bytes(bytes(4096))
        with open(self.file, "r+b") as file:
            self.rule = mmap.mmap(file.fileno(), 4096)

    def begin(self, calls: str, error: int, who: str, path: str, most=10**9, spare=0) -> None:
        text = f",{calls}, {error} 1000 {most} {who} {path}\0".encode()
        self.end()
        self.rule[2048:2052] = (-spare).to_bytes(4, sys.byteorder, signed=True)
        self.rule[1 : len(text)] = text[1:]
        self.rule[0] = text[0]

    def end(self) -> None:
        self.rule[0] = 0

    def struck(self) -> int:
        """How many calls the present rule has met."""
        return int.from_bytes(self.rule[2048:2052], sys.byteorder)

    @contextlib.contextmanager
    def during(self, *rule, **options):
        self.begin(*rule, **options)
        try:
            yield
        finally:
            self.end()

    def drop_locks(self) -> None:
        """Each process that is running loses its locks, once."""
        with self.during("unlock", 1, "quorra", "/locks/"):
            time.sleep(0.7)


def preload(source: str, library: Path) -> dict[str, str]:
    """Compiles C, and returns the environment that loads it."""
    command = ["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=source, text=True, check=True)
    return {"LD_PRELOAD": str(library)}
