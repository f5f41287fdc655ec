"""Promises that need a solver or a mesh of their own. Each is like a fault.

Each plays a small study on the solvers' host, beside the lab's, while its nodes are killed.
"""

import contextlib
import csv
import random
import re
import subprocess
import sys
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep
from typing import Any

import numpy as np

from audit.lab import side_solver
from audit.lab.exact import weighted
from audit.lab.lab import Lab, merged, send, sh
from audit.lab.probes import require
from audit.lab.side_solver import NX, NY, STEPS, kind_of, truth
from support.cluster import QUORRA, to_toml

_STUDY = {
    "name": "side",
    "cells": NX * NY,
    "steps": STEPS,
    "mesh": {"shape": [NX, NY], "origin": [400_000, 200_000], "spacing": [10, 20]},
    "time": {"step": 600},
    "fields": {"depth": {"keep_values": True}},
    "runs": {"count": 2, "concurrency": 5, "max_attempts": 2, "stop_early": False},
    "server": {"ranks": 3, "threads": 1},
}
_EXPORTS = [["nc"], ["nc", "--gis"], ["xmf"], ["tif"], ["csv"], ["csv", "--each-run"]]
_EXPORTS += [["gpkg", "--map", "depth*_max", "--above", "5"]]
_COMBINED = {
    "gauges": [3],
    "mesh": {"crs": "EPSG:27700"},
    "parameters": {"inflow": {"distribution": "uniform", "min": 0, "max": 1}},
    "runs": {"count": 24},
}
_RATES = {"table": "rates.csv", "columns": ["now", "later"]}
_SCENARIOS = {"scenarios": {"low": {"levee": 0}, "high": {"levee": 1}}}
_DERIVED = {"from": "depth", "keep_values": True}
_OPTIONS: list[dict[str, Any]] = [
    {"error": 2},
    {"thresholds": [5000]},
    {"weights": _RATES, "return_periods": [10, 50]},
    {"weights": {"withdrawn": [0, 3]}},
    _SCENARIOS,
    {**_SCENARIOS, "fields": {"depth": {"compare_with": "low"}}},
    {"fields": {"depth": {"sensitivity": True, "weighted": False}}},
    {"fields": {"depth": {"tolerance": 1, "weighted": False}}},
    {"fields": {"depth": {"moments": True}}},
    {"fields": {"depth": {"sampling_error": True}}},
    {"fields": {"depth": {"precision": "float64", "missing": -9999, "after_end": "last"}}},
    {"fields": {"volume": {"total": "cell_area * depth"}}},
    {"fields": {"arrival": {"derive": "arrival_time", "above": 9000, **_DERIVED}}},
]


class _Side:
    def __init__(self, lab: Lab, solver: str, changes: dict[str, Any]) -> None:
        self.lab, self.home = lab, lab.home / f"side-{len(list(lab.home.glob('side-*')))}"
        self.home.mkdir()
        self.dir, self.file = self.home / "study", self.home / "study.toml"
        self.solver = [sys.executable, side_solver.__file__, solver, str(self.home)]
        self.study = merged(_STUDY, {"seed": lab.study["seed"], "runs": {"command": self.solver}})
        self.revise(changes)

    def revise(self, changes: dict[str, Any]) -> None:
        self.study = merged(self.study, changes)
        self.file.write_text(to_toml(self.study))

    def nodes(self, names: str) -> list[int]:
        found = sh("pgrep", "-f", f" node ({names}) .*{self.dir}", check=False)
        return [*map(int, found.stdout.split())]

    def start(self, *options: str) -> "subprocess.Popen[bytes]":
        command = [str(QUORRA), "run", str(self.file), "--dir", str(self.dir), *options]
        with open(self.home / "run.log", "a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def run(self, *options: str, kill: str = "rank|coordinator|launcher") -> int:
        running = self.start(*options)
        for _ in range(8):
            with contextlib.suppress(subprocess.TimeoutExpired):
                return running.wait(random.uniform(2, 4))
            pids = self.nodes(kill)
            send(killed := random.sample(pids, min(1, len(pids))), SIGKILL)
            self.lab.forgotten["nodes killed in side studies"] += len(killed)
        return running.wait(240)

    def export(self, name: str, *options: Any) -> Path:
        done = sh(QUORRA, "export", "--dir", self.dir, self.home / name, *options, check=False)
        require(not done.returncode, f"D58: {done}")
        return self.home / name

    def counted(self) -> dict[int, Any]:
        import netCDF4

        with netCDF4.Dataset(self.export("counted.nc")) as file:
            return dict(zip(map(int, file["run"][:]), file["depth_values"][:]))

    def counts_just(self, kinds: list[str], sound: list[str], promise: str) -> None:
        counted = self.counted()
        for run in range(self.study["runs"]["count"]):
            kind, wanted = kind_of(run, kinds), truth(run)
            wanted[2:] *= kind != "short"
            what = f"{promise}: run {run} of {self.home}, '{kind}', has {counted.get(run)}"
            require(np.array_equal(counted.get(run, []), wanted if kind in sound else []), what)


def files_are_fed(lab: Lab) -> None:
    kinds = side_solver.SOUND_FILES + side_solver.BAD_FILES
    side = _Side(lab, "files", {"runs": {"count": 2 * len(kinds)}})
    feed = [str(QUORRA), "feed", "--field", "depth=out-*.nc", "--"]
    side.revise({"runs": {"command": feed + side.solver}})
    require(side.run() == 1, "D41: quorra run did not exit with 1")
    side.counts_just(kinds, side_solver.SOUND_FILES, "D61, D76, D77")


def placeholders_are_filled(lab: Lab) -> None:
    texts = """{inflow};{{ inflow }};{{inflow}};{inflow:8.2f};{inflow:e};{ inflow };{inflw};{Inflow}
        {inflow*1};{inflow!r};{{ inflow | float }};{inflow:d};{inflow:%.2f}"""
    for text in re.split(r";|\n *", texts):
        changes = {"runs": {"templates": ["input.txt"]}, "design": {"table": "cases.csv"}}
        side = _Side(lab, "templated", changes)
        (side.home / "cases.csv").write_text("inflow\n1.25\n2.25\n")
        encoding = random.choice(["utf-8", "utf-8-sig", "utf-16", "latin-1"])
        (side.home / "input.txt").write_text(f"débit = {text}\r\n", encoding)
        code = side.run()
        seen = [file.read_text(encoding) for file in sorted(side.home.glob("seen-*"))]
        numbers = [float(n) for each in seen for n in re.findall(r"= +([\d.e+]+)$", each)]
        lab.say(f"{text} in {encoding} gave {code}, and {seen}")
        require((code, seen) == (2, []) or (code, numbers) == (0, [1.25, 2.25]), f"D75: {text}")


def saves_are_spoilt(lab: Lab) -> None:
    runs = {"count": 15, "continue_codes": [75], "max_attempts": 3}
    side, kinds = _Side(lab, "saves", {"runs": runs}), side_solver.SAVES

    def fresh_starts(run: int) -> int:
        return (side.home / f"jobs-{run}").read_text().count("afresh")

    require(side.run() == 1, "D101: runs that got no further did not fail")
    side.counts_just(kinds, kinds[:-1], "D99, D101")
    require(len((side.home / "jobs-4").read_text().split()) < 20, "D101: idle jobs were free")
    (side.home / "mended").touch()
    require(side.run("--retry-failed") == 0, "D101: the retry failed")
    side.counts_just(kinds, kinds, "D99")
    used = [run for run in range(15) if kind_of(run, kinds) != "sound" and fresh_starts(run) < 2]
    require(not used, f"D100, D101: runs {used} did not begin afresh")


def slots_are_private(lab: Lab) -> None:
    side = _Side(lab, "slots", {"runs": {"count": 45, "gpus_per_run": 2, "gpus_per_node": 7}})
    require(side.run(kill="launcher") == 0, "D103: the study did not finish")
    side.counts_just(["whole"], ["whole"], "B9")
    require(not (shared := list(side.home.glob("shared-*"))), f"D103: {shared}")


def slots_outlast_outages(lab: Lab, rounds: str = "12") -> None:
    """One rank of two is paused, so that the launcher's claims take effect after it gave up."""
    runs = {"count": 80, "gpus_per_run": 1, "gpus_per_node": 5, "concurrency": 5, "overlap": False}
    side = _Side(lab, "slots", {"runs": runs, "server": {"ranks": 2}})
    running = side.start()
    for _ in range(int(rounds)):
        sleep(2)
        send(paused := side.nodes("rank")[:1], SIGSTOP)
        sleep(6)
        send(paused, SIGCONT)
    require(running.wait(240) == 0, "D103: the study did not finish")
    require(not (shared := list(side.home.glob("shared-*"))), f"D103: {shared}")
    require(len(list(side.home.glob("slot-*"))) <= 5, "D54: there were more runs than slots")


def runs_end_early(lab: Lab, *kinds: str) -> None:
    """None of these kinds of ending may count. They are side_solver.py's, with _ for a space."""
    endings = ["whole", "short", *(kind.replace("_", " ") for kind in kinds)]
    assert {*endings} <= {*side_solver.ENDINGS}
    fields = {"depth": {"after_end": 0}, "speed": {"after_end": 0}}
    side = _Side(lab, "endings", {"fields": fields, "runs": {"count": 4 * len(endings)}})
    side.revise({"runs": {"command": side.solver + endings, "continue_codes": [75]}})
    side.run()
    bad = {kind_of(run, endings) for run in side.counted()} - {*endings[:2]}
    require(not bad, f"D99, D104: runs counted that were {bad}")
    side.counts_just(endings, endings[:2], "D104")


def areas_and_times_are_edited(lab: Lab) -> None:
    edits = [("mesh", "spacing", [10, 21]), ("time", "step", 601), ("time", "start", 1)]
    for table, key, value in edits:
        side = _Side(lab, "by_time", {"fields": {"volume": {"total": "cell_area * depth"}}})
        require(side.run() == 0, "B3: the study did not finish")
        side.revise({table: {key: value}, "runs": {"count": 5}})
        side.run()
        require(len(side.counted()) == 2, f"D105: runs counted before and after a new {key}")


def fields_are_computed(lab: Lab) -> None:
    import netCDF4

    fields = {
        "ebb": {
            "expression": "where(cell_x > 400020, 1 - depth, depth * 2^2)",
            "keep_values": True,
        },
        "volume": {"total": "cell_area * depth"},
        "then": {"derive": "at_peak", "from": "depth", "peak_of": "ebb", "keep_values": True},
    }
    side = _Side(lab, "between_steps", {"fields": fields, "runs": {"count": 40}})
    require(side.run() == 0, "B3: the study did not finish")
    side.counts_just(["whole"], ["whole"], "D108")
    with netCDF4.Dataset(side.dir / "maps.nc") as file:
        for place, run in enumerate(file["run"][:]):
            ebb = np.where(np.arange(NX * NY) % NX > 1, 1 - (depth := truth(run)), depth * 4)
            then = depth[ebb.argmax(0), range(NX * NY)]
            for name, wanted in ("ebb", ebb), ("volume", 200 * depth.sum(1)), ("then", then):
                same = np.allclose(file[f"{name}_values"][place].squeeze(), wanted, 1e-7, 0)
                require(same, f"D108: {name} of run {run}")


def low_levels_are_reweighted(lab: Lab) -> None:
    """The stopped study gets new weights and withdrawals, by commands that are killed midway."""
    import netCDF4

    low: dict[str, Any] = {"derive": "lowest", **_DERIVED, "thresholds": [5000]}
    changes = {"fields": {"low": low}, "runs": {"count": 24}, "return_periods": [10]}
    side = _Side(lab, "by_time", changes)
    for number in range(8):
        rates, withdrawn = np.random.choice([1, 7, 40], 24) / 1024, random.sample(range(24), 2)
        rows = "".join(f"{run},{rate}\n" for run, rate in enumerate(rates))
        (side.home / "rates.csv").write_text("run,rate\n" + rows)
        weights = {"table": "rates.csv", "columns": ["rate"], "withdrawn": withdrawn}
        side.revise({"weights": weights})
        command = QUORRA, "reweight" if number else "run", side.file, "--dir", side.dir
        sh("timeout", "-sKILL", random.uniform(0.05, 1.5), *command, check=False)
        # `reweight` may meet the killed command's servers as they end, and ask to be repeated.
        lab.wait(lambda: not sh(*command, check=False).returncode, "D40, D93", 30 if number else 0)
        rates[withdrawn] = 0
        values = np.array([truth(run)[0] for run in range(24)])
        level, rate = -weighted("level:10", -values, rates), rates @ (values <= 5000)
        with netCDF4.Dataset(side.export("low.nc")) as file:
            file.set_auto_mask(False)
            for name, wanted in ("low_level", level), ("low_rate", rate):
                require(np.array_equal(file[name][0], wanted, True), f"D93: {name}, {side.home}")
        sh(QUORRA, "down", "--dir", side.dir)


def tables_are_read(lab: Lab) -> None:
    tables = ["a;inflow\r\n0;1,25\r\n0;2,25\r\n;\r\n", "a\tinflow\n0\t1,25\n\n0\t2,25"]
    tables += [",inflow\n0,1.25\n1,2.25\n", '"","inflow"\n"1",1.25\n"2",2.25\n']
    for table in *tables, "inflow\nm3/s\n1.25\n2.25\n", 'inflow\n1.25\n"2,250"\n':
        changes = {"runs": {"templates": ["input.txt"]}, "design": {"table": "cases.csv"}}
        side = _Side(lab, "templated", changes)
        (side.home / "cases.csv").write_text(table, random.choice(["utf-8-sig", "utf-16"]))
        (side.home / "input.txt").write_text("{inflow}")
        outcome = side.run(), [file.read_text() for file in sorted(side.home.glob("seen-*"))]
        wanted = (0, ["1.25", "2.25"]) if table in tables else (2, [])
        require(outcome == wanted, f"D109: {table!r} gave {outcome}")


def exports_run_out_of_room(lab: Lab) -> None:
    side = _Side(lab, "by_time", {"gauges": [3], "mesh": {"crs": "EPSG:27700"}})
    require(side.run() == 0, "B3: the study did not finish")
    (folder := side.home / "small").mkdir()

    def contents() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in folder.iterdir()}

    for kind, *options in _EXPORTS:
        sh("mount", "-t", "tmpfs", "-osize=9m,mode=755", "none", folder)
        file = side.export(f"small/a.{kind}", *options)
        before = contents()
        pages = sum(-(-len(data) // 4096) for data in before.values())
        for spare in {0, pages // 2, pages - 1}:
            sh("mount", f"-oremount,size={4 * (pages + spare)}k", folder)
            done = sh(QUORRA, "export", "--dir", side.dir, file, *options, check=False)
            require(done.returncode in (1, 2) and contents() == before, f"D110: {done}")
        sh("umount", folder)


def options_are_combined(lab: Lab, rounds: str = "12") -> None:
    """A file is refused before any run starts, or else its study ends and can be exported."""
    for _ in range(int(rounds)):
        side = _Side(lab, "by_time", _COMBINED)
        chosen = [option for option in _OPTIONS if random.random() < 0.45]
        for option in chosen:
            side.revise(option)
        draws = 24 // len(side.study.get("scenarios", [0]))
        (side.home / "rates.csv").write_text("now,later\n" + "0.01,0.02\n" * draws)
        code = side.run()
        lab.forgotten[f"combinations that gave {code}"] += 1
        said = (side.home / "run.log").read_text()[-400:]
        require(not code or not list(side.dir.glob("runs/*")), f"B3: {chosen} gave {said}")
        for number, (kind, *options) in enumerate([] if code else _EXPORTS):
            side.export(f"{number}.{kind}", "--field", "depth", *options)


def exports_are_placed(lab: Lab) -> None:
    """The mesh is in kilometres, the system in metres, and the date has a zone. GDAL reads them."""
    import netCDF4

    mesh: dict[str, Any] = {
        "origin": [400, 200],
        "spacing": [0.01, 0.02],
        "units": "km",
        "crs": "EPSG:27700",
    }
    time = {"start": 1, "step": 2, "units": "hours since 2020-03-31 18:00 +01:00"}
    gauges = {"weir": [400.035, 200.01]}
    side = _Side(lab, "by_time", {"mesh": mesh, "time": time, "gauges": gauges})
    require(side.run() == 0, "B3: the study did not finish")
    raster, cf = side.export("a.tif", "--map", "depth_max"), side.export("a.nc", "--gis")
    for source in raster, f"NETCDF:{cf}:depth_max":
        for cell in range(NX * NY):
            place = 400_005 + cell % NX * 10, 200_010 + cell // NX * 20
            found = sh("gdallocationinfo", "-valonly", "-l_srs", "EPSG:27700", source, *place)
            same = np.array_equal([*map(float, found.stdout.split())], truth(1)[:, cell])
            require(same, f"D82: {source} has {found.stdout} at {place}")
    with netCDF4.Dataset(cf) as file:
        hours = [date.hour for date in netCDF4.num2date(file["time"][:], file["time"].units)]
    require(hours == [18, 20, 22], f"D82: the steps are at {hours} o'clock")
    outline = side.export("a.gpkg", "--map", "depth_max", "--above", 1210.5)
    said = sh("ogrinfo", "-so", outline, "depth_max").stdout
    box = [*map(float, re.findall(r"\d{6}\.\d+", said.partition("Extent")[2])[:4])]
    require(box == [400_030, 200_040, 400_040, 200_060], f"D82: the outline is at {box}")
    rows = list(csv.reader(side.export("a.csv").read_text().splitlines()))[1:]
    for row, hour, value in zip(rows, hours, truth(1)[:, 3], strict=True):
        date = str(netCDF4.num2date(float(row[5]), row[6]))
        placed = (date, float(row[-1])) == (f"2020-03-31 {hour}:00:00", value)
        require(placed, f"D82: the gauge has {row}")
