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

from support.studies import manifest_of
from audit.recorder.values import digest
from audit.recorder.viewer import some_cells
from audit.rig.rig import Rig

PLANES = ("", "_lower", "_upper", "_rank_error")


def record(rig: Rig, file: Path, asked: float, heard: float) -> None:
    with xarray.open_dataset(file, decode_timedelta=False) as maps:
        manifest = manifest_of(maps)
        header = {"epoch": int(maps.attrs["epoch"]), "runs": len(manifest), "url": "an export"}
        header |= {"manifest": digest(manifest), "asked": asked, "at": heard, "pinned": None}
        fields = rig.clients.study["fields"]
        for field in (name for name in fields if fields[name].get("keep", True)):
            planes = np.stack([maps[field + plane].values for plane in PLANES], axis=1)
            planes = planes if planes.ndim == 4 else planes[:, :, None]  # it has a single step
            step, cells = random.randrange(planes.shape[2]), some_cells(planes.shape[3])
            values = base64.b64encode(planes[:, :, step, slice(*cells)].tobytes()).decode()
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
