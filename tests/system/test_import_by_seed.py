"""Whatever is done to the files between imports, each true run counts once or is named as left out.

QUORRA_IMPORT_SEEDS=FIRST:STOP plays other seeds.
"""

import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest

import quorra
from quorra._command import run_program
from system.test_import import command, in_a_folder, kill_once_the_servers_are_up  # noqa: F401

SEEDS = range(*map(int, os.environ.get("QUORRA_IMPORT_SEEDS", "0:2").split(":")))
KEYS = "server = {ranks = 1, coordinators = 1, etcd_members = 1}\nfields.depth.keep_values = true\n"


class User:
    """Knows which true run each file holds, and follows each message's advice."""

    def __init__(self, seed: int) -> None:
        self.random, self.has_table = random.Random(seed), bool(seed % 2)
        self.depths: list[float] = []  # of each true run, or NaN if its file is empty
        self.files: dict[Path, int] = {}
        self.offered: set[int] = set()
        self.counted: set[int] = set()
        self.withdrawn: list[int] = []  # the study's ids
        self.withdrawn_depths: list[float] = []
        self.names = (f"n{number}" for number in range(1000))
        self.folder = Path("first")
        Path("more.toml").write_text(KEYS + 'weights.columns = ["rate"]\n' * self.has_table)

    def write(self, file: Path, run: int, is_compressed: bool = False) -> None:
        file.parent.mkdir(exist_ok=True)
        self.files[file] = run
        if np.isnan(self.depths[run]):
            file.write_bytes(b"")
            return
        with netCDF4.Dataset(
            file, "w", format="NETCDF4" if is_compressed else "NETCDF3_CLASSIC"
        ) as data:
            data.createDimension("time", 2)
            data.createDimension("cell", 3)
            data.createVariable("depth", "f4", ("time", "cell"), zlib=is_compressed)[
                :
            ] = self.depths[run]

    def here(self) -> list[Path]:
        return sorted(file for file in self.files if file.parent == self.folder)

    def overwrite(self) -> None:
        for name in "r0.nc", "r1.nc", "r2.nc":
            run = len(self.depths)
            self.depths.append(self.random.choice([0, 0, run + 1, run + 1, np.nan if run else 0]))
            self.write(self.folder / name, run)

    def new_batch(self) -> None:
        self.folder = Path(next(self.names))
        self.overwrite()

    def copy(self) -> None:
        new, copy = Path(next(self.names)), self.random.choice([shutil.copy, shutil.copy2])
        shutil.copytree(self.folder, new, copy_function=copy)
        self.files |= {new / file.name: self.files[file] for file in self.here()}
        self.folder = new

    def move(self) -> None:
        new = self.folder.rename(next(self.names))
        self.files |= {new / file.name: self.files.pop(file) for file in self.here()}
        self.folder = new

    def rename(self) -> None:
        file = self.random.choice(self.here())
        self.files[file.rename(file.with_stem(next(self.names)))] = self.files.pop(file)

    def compress(self) -> None:
        (file := self.random.choice(self.here())).unlink()
        name = self.random.choice([file.stem, next(self.names)])
        self.write(file.with_stem(name), self.files.pop(file), is_compressed=True)

    def protect(self) -> None:
        self.random.choice(self.here()).chmod(0o640)

    def go_back(self) -> None:
        self.folder = self.random.choice(sorted(self.files)).parent

    def withdraw(self) -> None:
        maps = quorra.open("study")
        if len(kept := maps.depth_values[:, 0, 0].dropna("run")) > 1:
            one = self.random.choice(kept)
            self.withdrawn.append(int(one.run))
            self.withdrawn_depths.append(float(one))
            file = Path("study/import/study.toml")
            text = re.sub(r"(?m)^weights.withdrawn = \[[^]]*\]\n", "", file.read_text())
            file.write_text(f"{text}weights.withdrawn = {self.withdrawn}\n")
            run_program(Path("study"), "reweight", file)

    def words(self, files: list[Path]) -> list[str]:
        rows = (f"{it.name},{self.files[it]},{self.rate(self.files[it])}\n" for it in files)
        Path("inputs.csv").write_text("result,inflow,rate\n" + "".join(rows))
        self.offered |= {self.files[file] for file in files}
        return [*map(str, files), "--study=more.toml", *["--table=inputs.csv"] * self.has_table]

    def rate(self, run: int) -> float:
        return (run + 1) / 1000

    def bring(self, files: list[Path], *more: str) -> dict[Path, str]:
        """Returns why each was left out."""
        line = command(*self.words(files), *more)
        if self.counted and self.random.random() < 0.2:
            subprocess.run(
                ["timeout", "--foreground", "-sKILL", f"{self.random.uniform(0.3, 2):f}", *line]
            )
        done = subprocess.run(line, capture_output=True, text=True)
        print(*line[1:], done.stdout, done.stderr)
        named = {
            Path(it): why for it, why in re.findall(r"(?m)^error: (\S+\.nc): (.*)", done.stderr)
        }
        assert done.returncode == bool(named), done.stderr
        self.counted |= {self.files[file] for file in files if file not in named}
        return named

    def import_all(self) -> None:
        named = self.bring(self.here())
        further = {self.files[it]: it for it, why in named.items() if "--as-new" in why}
        if further := {run: file for run, file in further.items() if run not in self.counted}:
            named = self.bring([*further.values()], "--as-new")
            assert all("empty" in why for why in named.values())
        for run in map(self.files.get, self.here()):
            assert run is not None and (run in self.counted) != np.isnan(self.depths[run])

    def check(self) -> None:
        maps = quorra.open("study")
        values = maps.depth_values[:, 0, 0]
        assert sorted(values.run[values.isnull()].values) == sorted(self.withdrawn)
        found = [*values.dropna("run").values, *self.withdrawn_depths]
        assert sorted(found) == sorted(self.depths[run] for run in self.counted)
        if self.has_table:
            assert sorted(maps.parameter_inflow.values) == sorted(self.counted)
            missing = sum(map(self.rate, self.offered - self.counted))
            missing += sum(map(self.rate, maps.parameter_inflow.values[values.isnull()]))
            assert float(maps.missing_rate) == pytest.approx(missing)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_true_run_counts_once_or_is_named(seed: int) -> None:
    user = User(seed)
    user.overwrite()
    user.import_all()
    run_program(Path("study"), "server")
    acts = [user.overwrite, user.new_batch, user.copy, user.move, user.rename, user.compress]
    acts += [user.protect, user.go_back, user.withdraw]
    for _ in range(4):
        for act in user.random.sample(acts, 2):
            print(act.__name__)
            act()
        if {user.files[it] for it in user.here()} - user.counted and user.random.random() < 0.3:
            kill_once_the_servers_are_up(*user.words(user.here()), or_let_it_end=True)
        else:
            user.import_all()
            user.check()
