"""What the audit's solvers send. Each attempt has its own values, so none can pass for another."""

import hashlib
from typing import Sequence

POISON = 1e30


def salt_of(run: int, attempt: int) -> str:
    return f"{run}/{attempt}"


def noise(salt: str, field: str, step: int, cells: int) -> bytes:
    """A 32-bit signed integer for each cell, which is sent as a double."""
    return hashlib.shake_128(f"{salt}/{field}/{step}".encode()).digest(4 * cells)


def digest(manifest: Sequence[int]) -> str:
    return hashlib.sha256(repr(list(manifest)).encode()).hexdigest()[:16]
