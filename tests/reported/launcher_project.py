"""A user's folder with a study in it, whose runs send one number: the input that they used."""

import re
import subprocess
import textwrap
from pathlib import Path
from typing import Any

import xarray
from support.cluster import Cluster
from reported.trigger import TRIGGER

PYTHON = "/usr/bin/python3"
INFLOWS = [101, 102, 103, 104]

SEND = """
import sys, quorra
with quorra.attach([0, 1]) as run:
    run.send("depth", 0, [float(sys.argv[1])] * 2)
"""


class Project(Cluster):
    def __init__(self, top: Path) -> None:
        self.top = top
        super().__init__(
            top / "users" / "lab" / "spillway" / "project",
            {
                "cells": 2,
                "steps": 1,
                "fields": {"depth": {"keep_values": True}},
                "design": {"table": "cases.csv"},
                "runs": {"count": len(INFLOWS), "concurrency": 2, "max_attempts": 1},
                "server": {"ranks": 1, "threads": 1, "staging_memory": "64 MB"},
            },
        )
        self.write("cases.csv", "inflow\n" + "".join(f"{inflow}\n" for inflow in INFLOWS))
        # Far from the study's folder, so that it plays no part in what is copied.
        self.send = f"{PYTHON} {self.write(top / 'send.py', SEND)}"

    def write(self, name: Any, text: str) -> Path:
        path = self.home / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(text).lstrip("\n"))
        if text.lstrip().startswith("#!"):
            path.chmod(0o755)
        return path

    def runs(self, **keys: Any) -> None:
        self.revise({"runs": keys})

    def go(self, *options: str) -> "subprocess.CompletedProcess[str]":
        """`quorra run`, to its end."""
        result = self.quorra("run", self.study_file, *options, check=False, timeout=100)
        print(f"quorra run exited with {result.returncode}:\n{result.stdout}{result.stderr}")
        return result

    def by_hand(self, line: str) -> str:
        """What a shell line prints, if the user types it in the study file's folder."""
        return subprocess.check_output(
            line, shell=True, cwd=self.home, env=self.environment, text=True
        )

    def surviving(self, mark: str) -> list[int]:
        """The numbers that follow `mark` in any CSV file, in the user's folder or the study's."""
        texts = (file.read_text() for file in self.home.rglob("*.csv") if file.is_file())
        return sorted({int(found) for text in texts for found in re.findall(mark + r"(\d+)", text)})

    def counted(self, step: int = 0) -> dict[int, float]:
        """What each run in maps.nc sent."""
        if not (self.dir / "maps.nc").exists():
            return {}
        with xarray.open_dataset(self.dir / "maps.nc") as maps:
            if not maps.sizes.get("run"):
                return {}
            values = maps["depth_values"].values[:, step, 0]
            return dict(sorted(zip(maps["run"].values.tolist(), values.tolist())))

    def check(self, result: Any, right: Any, step: int = 0) -> None:
        """Every counted run sent `right(run)`. A refusal is right too, if it is not silent."""
        counted = self.counted(step)
        wanted = {run: right(run) for run in counted}
        assert counted == wanted, f"{counted} counted, not {wanted}; exit {result.returncode}"
        if result.returncode == 0 or not TRIGGER:
            assert len(counted) == self.study["runs"]["count"]


def own_inflow(run: int) -> int:
    return INFLOWS[run]
