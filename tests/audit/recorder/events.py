"""The record: files of JSON lines, which any number of processes append to."""

import json
import os
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Log:
    def __init__(self, path: Path) -> None:
        self.path = path
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, kind: str, **members: Any) -> None:
        """`at` is taken here: after whatever was heard, and before whatever is done next."""
        line = json.dumps({"kind": kind, "at": time.time(), **members})
        os.write(self._file, f"\n{line}".encode())  # one write; it also ends a torn line


def parse(text: bytes) -> list[Event]:
    """Leaves out lines that were torn by a killed writer."""
    events = []
    for line in text.splitlines():
        try:
            events.append(json.loads(line))
        except ValueError:
            continue
    return events


def read_folder(folder: Path) -> list[Event]:
    events = [event for file in folder.rglob("*.jsonl") for event in parse(file.read_bytes())]
    return sorted(events, key=lambda event: event["at"])
