"""How long `quorra export` takes, beside writing and syncing as many bytes to the same folder.

The two take turns. --file gives the format by its ending.
"""

import statistics
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xarray

from harness import Figures, Study, Workload, note, run_benchmark
from harness.waits import stopwatch
from harness.workload import WrongAnswer


@dataclass(frozen=True)
class Export(Workload):
    counted: int = 100
    turns: int = 3
    file: str = "export.nc"  # only NetCDF is read back


def check_file(study: Study, file: Path) -> None:
    """Every value of every percentile must be what the servers give, which study.check() tries."""
    planes = {"estimate": "", "lower": "_lower", "upper": "_upper", "rank_error": "_rank_error"}
    with xarray.open_dataset(file) as saved:
        for step in range(study.workload.steps):
            header, maps = study.api.maps(steps=step, planes=",".join(planes))
            for index, suffix in enumerate(planes.values()):
                if not np.array_equal(saved["depth" + suffix][:, step], maps[:, index, 0]):
                    raise WrongAnswer(f"depth{suffix} differs from the servers' at step {step}")
        if saved.run.sortby(saved.run_order).values.tolist() != header["manifest"]:
            raise WrongAnswer("the file has another manifest")


def measure(workload: Export) -> Figures:
    rows, columns = workload.ensemble.shape
    with Study(workload, {"mesh": {"shape": [columns, rows]}}) as study:
        study.play(range(workload.counted))
        folder = study.home / "exports"
        folder.mkdir()
        export_s, cpu_s, disk_s = [], [], []
        for _ in range(workload.turns):
            for file in folder.iterdir():
                file.unlink()
            command = study.cluster.command("export", folder / workload.file)
            taken = stopwatch.call(*command, env=study.cluster.environment)
            export_s.append(taken.s)
            cpu_s.append(taken.cpu_s)
            size = sum(file.stat().st_size for file in folder.iterdir())
            disk_s.append(stopwatch.disk_s(folder, size))
            note(f"{size} bytes: {export_s[-1]:.2f} s, and {disk_s[-1]:.2f} s for the disk")
        if workload.file.endswith(".nc"):
            check_file(study, folder / workload.file)
        return {
            "bytes": size,
            "export_s": export_s,
            "export_cpu_s": cpu_s,
            "disk_s": disk_s,
            "times_the_disk": statistics.median(export_s) / statistics.median(disk_s),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, Export(runs=1000, cells=500_000, steps=16, ranks=4, concurrency=8))
