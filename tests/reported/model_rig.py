"""Small studies in folders of their own, run by the built programs."""

import contextlib
import itertools
import os
import subprocess
import sys
import textwrap
from pathlib import Path
from typing import Iterator

import numpy as np
import pytest
import xarray

from audit.rig.site import Site
from reported.trigger import TRIGGER
from support.cluster import BUILD, Cluster, merged

PYTHON = sys.executable
USUAL = {
    "cells": 2,
    "steps": 1,
    "fields": {"depth": {"keep_values": True}},
    "runs": {"count": 1, "concurrency": 2, "max_attempts": 1},
    "server": {"ranks": 1, "coordinators": 1, "threads": 1, "staging_memory": "64 MB"},
}

# Begins every solver. `until` gives up after so many seconds.
PRELUDE = """
import os, pathlib, sys, time
run = int(os.environ.get("QUORRA_RUN", 0))
def until(condition, seconds=30, pause=0.02):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(pause)
def send(value):
    import quorra
    with quorra.attach([0, 1]) as writer:
        writer.send("depth", 0, [float(value)] * 2)
"""

# A legacy VTK file of two cells, up to its values.
VTK_HEAD = (
    "# vtk DataFile Version 3.0\nout\nASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 3 2 1\n"
    "ORIGIN 0 0 0\nSPACING 1 1 1\nCELL_DATA 2\nSCALARS depth float\nLOOKUP_TABLE default\n"
)


class Study(Cluster):
    def __init__(self, home, changes):
        super().__init__(home, merged(USUAL, changes))
        self.said = ""
        self.environment |= {
            "PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}",
            "PYTHONDONTWRITEBYTECODE": "1",
            "QUORRA_PYTHON": PYTHON,
            "OPENBLAS_NUM_THREADS": "1",
        }

    def write(self, name, text):
        path = self.home / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(text).lstrip("\n"))
        return path

    def script(self, name, lines):
        return self.write(name, PRELUDE + textwrap.dedent(lines))

    def runs(self, **keys):
        self.revise({"runs": keys})

    def call(self, *words, before=(), timeout=100, **variables):
        """`quorra WORDS`, in the study file's folder. Returns its exit code."""
        done = subprocess.run(
            [*map(str, before), *self.command(*words)],
            cwd=self.home,
            timeout=timeout,
            env=self.environment | variables,
            stdin=subprocess.DEVNULL,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self.said = done.stdout
        print(f"quorra {words[0]} exited with {done.returncode}:\n{self.said}")
        return done.returncode

    def go(self, *options, **more):
        """`quorra run`, to its end."""
        code = self.call("run", self.study_file, *options, **more)
        for log in sorted(self.dir.glob("runs/*/*/solver.log"))[:4]:
            self.said += (text := log.read_text(errors="replace"))
            print(log.parent, text[-800:])
        return code

    def maps(self):
        return xarray.load_dataset(self.dir / "maps.nc")

    def counted(self):
        """What each run in maps.nc sent, as a flat list."""
        if not (self.dir / "maps.nc").exists() or not self.maps().sizes.get("run"):
            return {}
        values = self.maps()["depth_values"]
        return {int(run): np.ravel(values.sel(run=run)).tolist() for run in values["run"].values}

    def assert_right(self, wanted: object) -> None:
        assert self.counted() == wanted, self.said

    def assert_right_or_refused(self, wanted: object, refusal: str) -> None:
        """It is refused with the trigger, and right without."""
        self.assert_right({} if TRIGGER else wanted)
        if TRIGGER:
            assert refusal in self.said and "Traceback" not in self.said, self.said

    def without_times_of_access(self):
        """Words before a command, so that it sees this folder as NFS or noatime would show it."""
        line = 'mount --bind -o noatime "$0" "$0" && cd "$0" && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", line, self.home]


@pytest.fixture
def make(tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def make(home=None, **changes):
            home = home or tmp_path / "users" / "lab" / f"project{next(numbers)}" / "model"
            return cleanup.enter_context(Study(home, changes))

        yield make


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(Site(tmp_path)) as made:
        yield made


def feed(source, *command):
    return ["quorra", "feed", "--field", f"depth={source}", "--", *command]


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    with Study(tmp_path / "lab" / "project" / "model", {"runs": {"count": 2}}) as made:
        yield made
