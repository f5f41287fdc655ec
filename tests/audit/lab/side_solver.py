"""The solvers of side_studies.py. The run's id chooses how each behaves."""

import fcntl
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

NX, NY, STEPS = 4, 3, 3
SOUND_FILES = ["plain", "north first", "x first", "slow"]
BAD_FILES = ["fails", "killed", "cut", "short", "backwards", "hasty", "elsewhere", "borrowed"]
SAVES = ["sound", "damaged", "cut", "borrowed", "stuck"]
ENDINGS = ["whole", "short", "uneven", "stopped", "stopped early", "to be continued"]


def truth(run: int) -> Any:
    """In the order [step][cell]."""
    return run * 1000.0 + np.arange(STEPS)[:, None] * 100 + np.arange(NX * NY)


def kind_of(run: int, kinds: list[str]) -> str:
    return kinds[run % len(kinds)]


def _attach() -> Any:
    import quorra

    return quorra.attach(np.arange(NX * NY))


def _write_step(file: Path, values: Any, seconds: float, kind: str) -> None:
    import netCDF4

    rows = slice(None, None, -1 if kind == "north first" else 1)
    x = 400_005 + 10 * np.arange(NX) + 20 * (kind == "elsewhere")
    axes: dict[str, Any] = {"time": [seconds], "y": (200_010 + 20 * np.arange(NY))[rows], "x": x}
    with netCDF4.Dataset(file, "w", format="NETCDF3_CLASSIC") as out:
        for name, axis in axes.items():
            out.createDimension(name, len(axis))
            out.createVariable(name, "f8", name)[:] = axis
            out[name].units = "s" if name == "time" else "m"
        grid, order = values.reshape(NY, NX)[rows], "xy" if kind == "x first" else "yx"
        depth = out.createVariable("depth", "f4", ("time", *order))
        out.sync()
        time.sleep(0.7 if kind == "slow" else 0.05)
        depth[0] = grid.T if kind == "x first" else grid


def files(run: int, home: Path) -> None:
    kind = kind_of(run, SOUND_FILES + BAD_FILES)
    for step in range(STEPS - (kind == "short")):
        file = Path(f"out-{8 + step}.nc")
        seconds = {"backwards": 1200 - 600 * step, "hasty": 60 * step}.get(kind, 600 * step)
        if kind == "borrowed":
            _write_step(other := home / f"last-{step}.nc", truth(999)[step], seconds, kind)
            file.symlink_to(other)
        else:
            _write_step(file, truth(run)[step], seconds, kind)
    if kind == "cut":
        os.truncate(file, file.stat().st_size - 8)
    if kind == "killed":
        signal.raise_signal(signal.SIGKILL)
    sys.exit(kind == "fails")


def saves(run: int, home: Path) -> None:
    kind, folder = kind_of(run, SAVES), Path(os.environ["QUORRA_RESTART_DIR"])
    first = os.environ["QUORRA_ATTEMPT"] == "1"
    attempt = _attach()
    resumed = attempt.resume() is not None
    with open(home / f"jobs-{run}", "a") as log:
        print("resumed" if resumed else "afresh", file=log)
    if not resumed:
        attempt.send("depth", 0, truth(run)[0])
        attempt.save(0)
    saved = [file for file in folder.rglob("*") if file.is_file()]
    largest = max(saved, key=lambda file: file.stat().st_size)
    data = bytearray(largest.read_bytes())
    if kind == "sound" and not resumed:
        shutil.copytree(folder, draft := home / f"draft-{os.getpid()}")
        draft.rename(home / f"lent-{os.getpid()}")
    elif first and kind == "damaged":
        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        largest.write_bytes(data)
    elif first and kind == "cut":
        largest.write_bytes(data[: random.randrange(len(data))])
    elif first and kind == "borrowed":
        while not (lent := list(home.glob("lent-*"))):
            time.sleep(0.1)
        shutil.rmtree(folder)
        shutil.copytree(lent[0], folder)
    if not resumed or kind == "stuck" and not (home / "mended").exists():
        sys.exit(75)
    for step in range(1, STEPS):
        attempt.send("depth", step, truth(run)[step])
    attempt.finish()


def endings(run: int, home: Path) -> None:
    kind = kind_of(run, sys.argv[3:])
    signal.signal(signal.SIGTERM, lambda *_: None)
    if kind == "stopped early":
        signal.raise_signal(signal.SIGTERM)
    with _attach() as attempt:
        if kind in ("short", "uneven", "stopped"):  # the others had meant to go on
            attempt.ends_at("depth", 1)
        for step in range(STEPS if kind == "whole" else 2):
            for field in ["depth"] if kind == "uneven" and step else ["depth", "speed"]:
                attempt.send(field, step, truth(run)[step])
        if kind == "stopped":
            signal.raise_signal(signal.SIGTERM)
    sys.exit(75 if kind == "to be continued" else 0)


def by_time(run: int, home: Path) -> None:
    with _attach() as attempt:
        for step, at in enumerate(attempt.times):
            attempt.send_at("depth", at, truth(run)[step])


def between_steps(run: int, home: Path) -> None:
    with _attach() as attempt:
        for at in 0, 300, 900, 1200:
            attempt.send_at("depth", at, truth(run)[0] + at / 6)


def slots(run: int, home: Path) -> None:
    gpus = os.environ["CUDA_VISIBLE_DEVICES"].split(",")
    for name in f"slot-{os.environ['QUORRA_SLOT']}", *(f"gpu-{gpu}" for gpu in gpus):
        try:
            fcntl.flock(os.open(home / name, os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            (home / f"shared-{name}").touch()
    time.sleep(random.uniform(0, 1.5))
    if run % 3 == 0 and os.environ["QUORRA_ATTEMPT"] == "1":
        sys.exit(1)
    by_time(run, home)
    time.sleep(random.uniform(0, 1.5))


def templated(run: int, home: Path) -> None:
    shutil.copy("input.txt", home / f"seen-{run}")
    by_time(run, home)


if __name__ == "__main__":
    globals()[sys.argv[1]](int(os.environ["QUORRA_RUN"]), Path(sys.argv[2]))
