"""A solver may make an array at its full size, and stop before it has written all the steps."""

from __future__ import annotations

import itertools
from typing import Any


def steps_written(dataset: Any, axis: int) -> int:
    """Up to the last along that axis for which the h5py dataset has stored anything."""
    shape, chunks = dataset.shape, dataset.chunks
    if not chunks:  # its room is taken at the first write
        return shape[axis] if dataset.is_virtual or dataset.id.get_storage_size() else 0
    starts = [range(0, size, chunk) for size, chunk in zip(shape, chunks)]
    for first in reversed(starts[axis]):
        corners = itertools.product(*starts[:axis], [first], *starts[axis + 1 :])
        if any(dataset.id.get_chunk_info_by_coord(corner).size for corner in corners):
            return min(first + chunks[axis], shape[axis])
    return 0
