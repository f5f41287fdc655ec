"""Usage: reader.py quorra|xarray PATH. Prints the seconds that each read took, and its digest."""

import json
import sys
import time
import zlib
from typing import Any, Callable

import numpy as np
import xarray

import quorra

READS: dict[str, Callable[[Any], list[Any]]] = {
    "map": lambda maps: [maps.depth.sel(percentile=95).isel(step=1).values],
    "series": lambda maps: [maps.depth.isel(cell=777).values],
    "ten_series": lambda maps: [maps.depth.sel(percentile=50)[:, 3 :: maps.cell.size // 10].values],
    "load": lambda maps: [maps.load()[name].values for name in sorted(maps) if "depth" in name],
}


def main(opener: str, path: str) -> None:
    began = time.monotonic()
    maps = quorra.open(path) if opener == "quorra" else xarray.open_dataset(path)
    found = {"open": (time.monotonic() - began, 0)}
    for name, read in READS.items():
        began, digest = time.monotonic(), 0
        arrays, seconds = read(maps), time.monotonic() - began
        for array in arrays:
            digest = zlib.crc32(np.ascontiguousarray(array).data, digest)
        found[name] = seconds, digest
    print(json.dumps(found))


if __name__ == "__main__":
    main(*sys.argv[1:])
