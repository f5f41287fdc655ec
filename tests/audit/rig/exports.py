"""Files from `quorra export`, recorded as answers like any others."""

import base64
import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import numpy as np
import xarray

from audit.recorder.values import digest
from audit.recorder.viewer import some_cells
from audit.rig.rig import Rig

PLANES = ("", "_lower", "_upper", "_rank_error")


def record(rig: Rig, file: Path, asked: float, heard: float) -> None:
    with xarray.open_dataset(file) as maps:
        manifest = [int(run) for run in maps["run"].values]
        header = {"epoch": int(maps.attrs["epoch"]), "runs": len(manifest), "url": "an export"}
        header |= {"manifest": digest(manifest), "asked": asked, "at": heard, "pinned": None}
        for field in rig.clients.study["fields"]:
            step, cells = random.randrange(maps.sizes["step"]), some_cells(maps.sizes["cell"])
            planes = [maps[field + plane].values[:, step, slice(*cells)] for plane in PLANES]
            values = base64.b64encode(np.stack(planes, axis=1).tobytes()).decode()
            rig.log.write("answer", **header, field=field, step=step, cells=cells, values=values)
    file.unlink()


@contextlib.contextmanager
def exporting(rig: Rig) -> Iterator[None]:
    """An export may fail, but any file that it leaves must be right."""
    stop = threading.Event()

    def repeat() -> Iterator[tuple[Path, float, float]]:
        while not stop.wait(1):
            asked = time.time()
            file = rig.home / f"export-{asked}.nc"
            rig.clients.quorra("export", file, check=False)
            if file.exists():
                yield file, asked, time.time()

    with ThreadPoolExecutor(1) as pool:
        exports = pool.submit(lambda: list(repeat()))
        try:
            yield
        finally:
            stop.set()
    for export in exports.result():  # here, because HDF5 is noisy in other threads
        record(rig, *export)
