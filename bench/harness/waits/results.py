"""Reading a study's maps: exports, and Python."""

import json
import sys
from pathlib import Path

import numpy as np
import xarray
from osgeo import gdal

from harness.waits import reader
from harness.waits.stopwatch import Stopwatch, Taken, call, disk_s, start_s
from harness.waits.studies import Shape, TimedStudy, require_equal
from harness.workload import WrongAnswer
from support.reference import Array

_WINDOW = 20  # cells on each side
# Each one's file, and its options.
_EXPORTS = {
    "export_netcdf": ("all.nc",),
    "export_netcdf_gis": ("gis.nc", "--gis"),
    "export_window": ("window.nc", f"--window=0,0,{_WINDOW},{_WINDOW}"),
    "export_geotiff_one_band": ("one.tif", "--map=depth_p95", "--step=1"),
    "export_geotiff_all_steps": ("all.tif", "--map=depth_p95"),
}
EXPORTS = tuple(_EXPORTS)


def reads(state: str) -> list[str]:
    return [f"{state}_{part}" for part in ("open", *reader.READS)]


def time_export(watch: Stopwatch, study: TimedStudy, wait: str, file: Path, *options: str) -> bool:
    """Returns whether it was chosen, and so has left the file."""

    def export() -> Taken:
        file.unlink(missing_ok=True)
        return study.timed("export", file, *options)

    watch.compare(
        f"{study.shape.name}.{wait}",
        export,
        lambda: start_s() + disk_s(study.home, file.stat().st_size),
        "quorra --version, and writing the file's bytes",
    )
    return file.exists()


def _p95_in(file: Path) -> Array:
    if file.suffix == ".tif":
        return np.asarray(gdal.Open(str(file)).ReadAsArray())[..., ::-1, :]  # north comes first
    with xarray.open_dataset(file, decode_times=False) as maps:
        return np.asarray(maps.depth_p95 if "depth_p95" in maps else maps.depth.sel(percentile=95))


def _expected(wait: str, shape: Shape, whole: Path) -> Array:
    p95 = _p95_in(whole).reshape(shape.steps, shape.rows, shape.columns)
    return {"export_window": p95[:, :_WINDOW, :_WINDOW], "export_geotiff_one_band": p95[1]}.get(
        wait, p95
    )


def time_exports(watch: Stopwatch, study: TimedStudy, whole: Path) -> None:
    """`whole` is an export that has been checked."""
    for wait, (name, *options) in _EXPORTS.items():
        if time_export(watch, study, wait, file := study.home / name, *options):
            expected = _expected(wait, study.shape, whole)
            require_equal(f"the maps in {name}", _p95_in(file).ravel(), expected.ravel())
            file.unlink()


def read_parts(study: TimedStudy, opener: str, path: Path) -> dict[str, tuple[float, int]]:
    output = call(sys.executable, "-P", reader.__file__, opener, path, env=study.environment).output
    return dict(json.loads(output))


def time_reads(watch: Stopwatch, study: TimedStudy, state: str, whole: Path) -> None:
    names = [f"{study.shape.name}.{wait}" for wait in reads(state)]
    for _ in range(watch.repeats * watch.wants(*names)):
        ours, plain = read_parts(study, "quorra", study.dir), read_parts(study, "xarray", whole)
        for name, (s, digest), (floor_s, expected) in zip(names, ours.values(), plain.values()):
            if digest != expected:
                raise WrongAnswer(f"{name} gave other values than an export has")
            watch.record(name, Taken(s), floor_s, "the same with xarray, from an export")
