"""What --delete may remove, and how. journal/feed-deletion.md says why these are the rules."""

from __future__ import annotations

import contextlib
import os
import secrets
import stat
from pathlib import Path

from quorra.feed.patterns import matches
from quorra.feed.sharing import stamp_of
from quorra.feed.tree import files_below


def files_near(pattern: str) -> set[Path]:
    """All below the work directory, or a folder in which it may match, without following links."""
    folders = {
        Path(one).resolve() for one in (".", *matches(os.path.join(os.path.dirname(pattern), "")))
    }
    return {file for one in folders for file in files_below(one)}


class Stubs:
    """Files that were deleted while the solver ran, each emptied and under a hidden name.

    A writer on another machine cannot be seen. If one had the file open, its stub grows again.
    """

    def __init__(self) -> None:
        self._stubs: dict[Path, tuple[Path, tuple[int, int]]] = {}

    def replace(self, file: Path) -> None:
        with contextlib.suppress(FileNotFoundError):
            stub = file.rename(file.with_name(f".quorra-sent-{secrets.token_hex(8)}"))
            self._stubs[stub] = file, stamp_of(stub)
            status = stub.lstat()
            if stat.S_ISREG(status.st_mode) and status.st_nlink == 1:  # or it has another name
                stub.chmod(status.st_mode | stat.S_IWUSR)
                os.truncate(stub, 0)
                self._stubs[stub] = file, (0, stamp_of(stub)[1])

    def written_again(self) -> Path | None:
        for stub, (file, stamp) in self._stubs.items():
            with contextlib.suppress(FileNotFoundError):
                if stamp_of(stub) != stamp:
                    return file
        return None

    def remove(self) -> None:
        while self._stubs:
            self._stubs.popitem()[0].unlink(missing_ok=True)
