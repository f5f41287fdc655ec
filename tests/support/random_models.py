"""Random projects whose solver reaches its inputs in all the ways that the model covers.

The solver sends a checksum of all that it read. After two runs it waits while `hold` is there.
"""

import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

HOME = "lab/team/project"

SOLVER = """
import importlib, os, pathlib, sys, time, zlib
run, backwards = sys.argv[1], lambda text: text[::-1]
read = lambda path: pathlib.Path(path).read_text()
top = pathlib.Path(backwards({top!r}))
while (top / "hold").exists() and len(list(top.glob("sent-*"))) >= 2:
    (top / "held").touch()
    time.sleep(0.05)
seen = [run]
{lines}
value = zlib.crc32(repr(seen).encode()) % 10**6
if "QUORRA_RUN" not in os.environ:
    sys.exit(print(value))
pathlib.Path("value").write_text(str(value))
import quorra
with quorra.attach([0, 1]) as writer:
    writer.send("depth", 0, [float(value)] * 2)
(top / f"sent-{{run}}").touch()
"""
FINDS_ITSELF = "import pathlib\nHERE = pathlib.Path(__file__).parent\n"
READS_ALL = "K = sorted(one.read_text() for one in HERE.glob('*.dat'))\n"
KINDS = ["listed", "shared", "shared folder", "argument", "pasted", "spelt", "computed", "own"]
KINDS += ["package", "lone module", "computed module", "program", "log", "results"]


class Project:
    def __init__(self, pick: random.Random, top: Path) -> None:
        self.top = top
        self.inputs: list[str] = []  # from the top; or absolute, if a copy leaves them behind
        self.runs: dict[str, Any] = {"links": [], "command": [sys.executable, "solver.py", "{run}"]}
        self.pick = pick
        lines = [self.add(kind) for kind in ["listed", *pick.sample(KINDS[1:], 6)]]
        text = SOLVER.format(top=str(top)[::-1], lines="\n".join(lines))
        self.write(f"{HOME}/solver.py", text)
        self.write(f"{HOME}/plot.py", "# No run uses this.\n")

    def write(self, name: str, text: str) -> None:
        (self.top / name).parent.mkdir(parents=True, exist_ok=True)
        (self.top / name).write_text(text)

    def input(self, name: str, form: str = "{}") -> None:
        self.write(name, form.format(self.pick.randrange(1000, 10000)))
        self.inputs.append(name)

    def argument(self, word: str) -> str:
        self.runs["command"].append(word)
        place = self.runs["command"].index(word) - self.runs["command"].index("solver.py")
        return f"sys.argv[{place}]"

    def add(self, kind: str) -> str:
        """Returns the solver's line."""
        outside = self.top.parent / "store"
        if kind in ("listed", "shared"):
            self.input(f"{HOME}/{kind}.dat")
            self.runs["links"].append("{home}/" * (kind == "shared") + f"{kind}.dat")
            return f"seen.append(read('{kind}.dat'))"
        if kind == "shared folder":
            self.input(f"{HOME}/tiles/north/1.dat")
            self.runs["links"].append("{home}/tiles")
            return "seen.append(read('tiles/north/1.dat'))"
        if kind == "argument":
            self.input("lab/levee.dat")
            return f"seen.append(read({self.argument('{home}/../../levee.dat')}))"
        if kind in ("pasted", "spelt"):
            self.input(path := f"{outside}/{kind}.dat")
            return f"seen.append(read({self.argument(path) if kind == 'pasted' else repr(path)}))"
        if kind == "computed":
            self.input("lab/team/gis/dem.dat")
            return f"seen.append(read(backwards({'../gis/dem.dat'[::-1]!r})))"
        if kind == "own":
            for run in range(4):
                self.write(f"{HOME}/rain/{run}.dat", str(run))
            self.inputs.append(f"{HOME}/rain")
            return f"seen.append(read({self.argument('rain/{run}.dat')}))"
        if kind == "package":
            self.write("lib/flood/__init__.py", FINDS_ITSELF + READS_ALL)
            self.input("lib/flood/manning.dat")
            return "import flood; seen.append(flood.K)"
        if kind == "lone module":
            self.write("lib/weir.py", FINDS_ITSELF + READS_ALL)
            self.input("lib/height.dat")
            return "import weir; seen.append(weir.K)"
        if kind == "computed module":
            self.input("lib/broad_law.py", "K = {}\n")
            return "seen.append(importlib.import_module(backwards('wal_daorb')).K)"
        if kind == "program":
            outside.mkdir(parents=True, exist_ok=True)
            self.runs["command"].insert(0, shutil.copy("/usr/bin/env", f"{outside}/env"))
            return ""
        if kind == "log":
            outside.mkdir(parents=True, exist_ok=True)
            log = self.argument(self.pick.choice([f"{outside}/times.csv", "{home}/times.csv"]))
            return f"if 'QUORRA_RUN' in os.environ: print(run, file=open({log}, 'a'), flush=True)"
        self.write("lib/tally/__init__.py", FINDS_ITSELF)
        return (
            "import tally\n"
            "if 'QUORRA_RUN' in os.environ: (tally.HERE / f'peak-{run}.dat').write_text(run)"
        )

    def by_hand(self, run: int) -> float:
        home = self.top / HOME
        words = [word.format(run=run, home=home) for word in self.runs["command"]]
        environment = {"PYTHONPATH": f"{self.top}/lib", "PYTHONDONTWRITEBYTECODE": "1"}
        return float(subprocess.check_output(words, cwd=home, env=environment))

    def copied_to(self, top: Path) -> "Project":
        subprocess.run(["cp", "-a", self.top, top], check=True)
        self.top = top
        return self

    def change_a_file(self, pick: random.Random) -> bool:
        """Returns whether the runs read it. It may keep its size and its time of writing."""
        if pick.random() < 0.25:
            self.write(f"{HOME}/plot.py", "# No run uses this, even now.\n")
            return False
        place, keeps_time = self.top / pick.choice(self.inputs), pick.random() < 0.5
        for file in list(place.iterdir()) if place.is_dir() else [place]:
            before = file.stat()
            file.write_text(file.read_text().translate(str.maketrans("0123456789", "1234567891")))
            if keeps_time:
                os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        return True
