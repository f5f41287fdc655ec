"""Two whole studies with errors in the fields' units, judged only by sorting what was sent.

    python3 -m audit.by_value takeover NEW_FOLDER   # hosts that launch the runs are switched off
    python3 -m audit.by_value import NEW_FOLDER     # an import is killed again and again

The last line is a JSON object of counts. An assertion fails if a promise is broken.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]
CELLS, STEPS, RUNS, DRY = 3001, 11, 150, -9999.0
FIELDS: dict[str, dict[str, Any]] = {
    "depth": {"absolute_error": 0.01, "thresholds": [0, 0.25, 1], "outside": 0},
    "load": {
        "absolute_error": 0.001,
        "relative_error": 0.005,
        "confirm_relative_error": True,
        "precision": "float64",
        "thresholds": [-1, 100],
        "outside": 0,
    },
    "level": {"absolute_error": 0.02, "thresholds": [1250.25], "missing": DRY, "outside": DRY},
}
PEAK = {"derive": "peak", "from": "depth", "keep_values": True, "absolute_error": 0.01}


def footprint(run: int) -> slice:
    first, end = sorted(random.Random(run).sample(range(CELLS + 1), 2))
    return slice(first, end) if run % 3 else slice(0, CELLS if run % 30 else 0)


def flood(run: int, attempt: int) -> dict[str, Array]:
    """[step, cell], with NaN for dry levels. Some values are at a threshold, or just beside it."""
    chance = np.random.default_rng([run, attempt])
    shape = STEPS, CELLS
    wave = np.sin(np.arange(CELLS) / 90 + np.arange(STEPS)[:, None] / 4)
    depth = np.maximum(chance.gumbel(0, 0.6) + wave + chance.normal(0, 0.05, shape), 0)
    depth = depth.astype(np.float32)
    beside = np.nextafter(np.array([0.25, 0.25, 1, 1], "f4"), np.array([0, 9, 0, 9], "f4"))
    depth[:, ::7] = chance.choice([0, 1e-30, 0.004, 0.25, 1, *beside], depth[:, ::7].shape)
    load = chance.lognormal(0, 6, shape) * chance.choice([-1, 0, 1, 1], shape)
    load[:, ::5] = chance.choice([-1, 100, np.nextafter(100, 101), 1e-200], load[:, ::5].shape)
    level = np.where(depth > 0, depth + np.float32(1250), np.nan).astype(np.float32)
    outside = np.ones(CELLS, bool)
    outside[footprint(run)] = False
    depth[:, outside], load[:, outside], level[:, outside] = 0, 0, np.nan
    return {"depth": depth, "load": load, "level": level}


def judge(file: Path, floods: list[dict[str, Array]], counts: Counter[str]) -> None:
    """`floods` has what each run of the file's manifest sent, in the same order."""
    import xarray

    sent = {name: np.stack([each[name] for each in floods]).astype(float) for name in FIELDS}
    sent["level"] = np.nan_to_num(sent["level"], nan=DRY)
    with xarray.open_dataset(file, decode_timedelta=False) as maps:
        positions = np.ceil(maps["percentile"].values * len(floods) / 100 - 1e-9).astype(int) - 1
        for name, keys in FIELDS.items():
            ordered = np.sort(sent[name], axis=0)
            exact = ordered[positions]
            for suffix, truth in ("", exact), ("_min", ordered[0]), ("_max", ordered[-1]):
                require_near(name + suffix, maps[name + suffix].values, truth, keys)
                counts["values compared"] += truth.size
            assert (maps[name + "_lower"].values <= exact).all(), f"{name}_lower is too high"
            assert (exact <= maps[name + "_upper"].values).all(), f"{name}_upper is too low"
            above = np.stack([(sent[name] > level).sum(axis=0) for level in keys["thresholds"]])
            shown = np.rint(maps[name + "_exceedance"].values * len(floods))
            assert (shown == above).all(), f"{name}_exceedance is not exact"
            counts["values compared"] += above.size
        kept = maps["peak_values"].transpose("run", ...).values
        require_near("peak_values", kept, sent["depth"].max(axis=1), PEAK)
    counts["exports"] += 1


def require_near(name: str, shown: Array, exact: Array, keys: dict[str, Any]) -> None:
    allowed = np.maximum(keys["absolute_error"], keys.get("relative_error", 0) * abs(exact))
    assert (abs(shown - exact) <= allowed).all(), f"{name} is outside its error"
    dry = keys.get("missing", 0)
    assert ((shown == dry) == (exact == dry)).all(), f"{name} confuses wet and dry"


def solve(record: Path) -> None:
    """One attempt in seven dies halfway. The field `stamp` shows which attempt counted."""
    import quorra

    number, attempt = int(os.environ["QUORRA_RUN"]), int(os.environ["QUORRA_ATTEMPT"])
    cells = np.random.default_rng(attempt).permutation(np.arange(CELLS)[footprint(number)])
    dies = random.Random(f"{number}/{attempt}").random() < 1 / 7
    values = flood(number, attempt)

    def note(what: str) -> None:
        with open(record, "a") as file:
            file.write(f"{what} {number} {attempt} {os.uname().nodename}\n")

    note("began")
    with quorra.attach(cells) as run:
        run.declare_footprint(len(cells))
        run.send("stamp", 0, np.full(len(cells), float(attempt)))
        for step in range(STEPS):
            for name in FIELDS:
                run.send(name, step, values[name][step, cells])
            if dies and step == STEPS // 2:
                os.kill(os.getpid(), signal.SIGKILL)
            time.sleep(0.1)
        note("finishing")
    note("acknowledged")


def take_over(folder: Path, counts: Counter[str]) -> None:
    import xarray

    from audit.rig.site import Machine, Site
    from support.cluster import wait_until

    record = folder / "record"
    record.touch()

    def noted(what: str) -> list[tuple[int, int, str]]:
        rows = (line.split() for line in record.read_text().split("\n")[:-1])
        return [(int(run), int(attempt), host) for kind, run, attempt, host in rows if kind == what]

    def export(machine: Machine) -> list[int]:
        owed = noted("acknowledged")
        machine.must("export", folder / "live.nc", timeout=120)
        return check(folder / "live.nc", owed)

    def check(file: Path, owed: list[tuple[int, int, str]]) -> list[int]:
        with xarray.open_dataset(file, decode_timedelta=False) as maps:
            runs = maps["run"].values.tolist()
            order = [runs[at] for at in np.argsort(maps["run_order"].values)]
            stamps = maps["stamp_values"].max("cell").values.astype(int).tolist()
        finished = {(run, attempt) for run, attempt, _ in noted("finishing")}
        # A run with no cells has no stamp, and is the same in every attempt.
        winners = {run: stamp for run, stamp in zip(runs, stamps)}
        assert len(winners) == len(runs), "a run is in the manifest twice"
        assert all(not stamp or (run, stamp) in finished for run, stamp in winners.items())
        assert all(winners.get(run) in (0, attempt) for run, attempt, _ in owed), "a run is lost"
        judge(file, [flood(*each) for each in winners.items()], counts)
        return order

    site = Site(folder)
    try:
        machines = list(site.add("n01", "n02", "n03"))
        shutil.copy(__file__, site.home / "solver.py")
        command = [sys.executable, "solver.py", "solve", str(record)]
        stamp = {"steps": 1, "keep_values": True, "outside": 0}
        site.revise(cells=CELLS, steps=STEPS, fields=FIELDS | {"peak": PEAK, "stamp": stamp})
        site.revise(runs={"count": RUNS, "concurrency": 4, "command": command, "max_attempts": 20})
        site.revise(server={"ranks": 3})
        with open(folder / "run.log", "w") as log:
            words = "quorra", "run", site.file, "--dir", site.dir, *site.over(*machines)
            machines[0].start(*words, stdout=log, stderr=log)
        manifests = []
        for goal in 25, 55, 85:
            wait_until(lambda: len(noted("acknowledged")) >= goal, f"{goal} runs")
            launcher = next(each for each in machines if each.name == noted("began")[-1][2])
            assert launcher.is_replicated(120)
            launcher.off()
            counts["launchers lost"] += 1
            before = len(noted("acknowledged"))
            wait_until(lambda: len(noted("acknowledged")) >= before + 5, "a stand-in's runs")
            manifests.append(export(next(each for each in machines if each is not launcher)))
            launcher.on()
            launcher.must("boot", "--host", launcher.name, timeout=120)
            wait_until(lambda: len(launcher.nodes("etcd")) == 3, "the host to be back")
        wait_until((site.dir / "report.txt").exists, "the study to finish", 300)
    finally:
        site.close()
    final = check(site.dir / "maps.nc", noted("acknowledged"))
    assert sorted(final) == list(range(RUNS))
    assert all(final[: len(earlier)] == earlier for earlier in manifests), "a manifest changed"
    for what in "began", "acknowledged":
        assert len({each[:2] for each in noted(what)}) == len(noted(what))
        counts[what] = len(noted(what))


def import_with_kills(folder: Path, counts: Counter[str]) -> None:
    import xarray

    from support.cluster import Cluster, send_signal, to_toml, wait_until

    files = folder / "runs"
    files.mkdir()
    numbers = [run for run in range(RUNS) if run % 30]  # all-dry runs would be copies of each other
    for run in numbers:
        arrays = {name: (("time", "cell"), each) for name, each in flood(run, 1).items()}
        xarray.Dataset(arrays).to_netcdf(files / f"flood{run}.nc")
    (folder / "inputs.csv").write_text(
        "result,number\n" + "".join(f"flood{run}.nc,{run}\n" for run in reversed(numbers))
    )
    whole = {name: {k: v for k, v in FIELDS[name].items() if k != "outside"} for name in FIELDS}
    (folder / "more.toml").write_text(to_toml({"fields": whole | {"peak": PEAK}}))
    options = [f"--study={folder}/more.toml", f"--table={folder}/inputs.csv", "--jobs=2"]
    options += [word for name in FIELDS for word in ("--field", f"{name}={name}")]
    before = {file.name: file.read_bytes() for file in files.iterdir()}
    with Cluster(folder / "home") as cluster, open(folder / "import.log", "w") as log:

        def committed() -> int:
            status = cluster.quorra("status", "--json", check=False).stdout
            return int((json.loads(status or "{}").get("runs") or {}).get("committed", 0))

        for goal in range(1, 100, 16):
            command = cluster.command("import", f"{files}/*.nc", *options)
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
            wait_until(lambda: process.poll() is not None or committed() >= goal, f"{goal} runs")
            if process.poll() == 0:
                break
            send_signal(-process.pid, signal.SIGKILL)
            assert process.wait() == -signal.SIGKILL, "the import failed"
            counts["kills"] += 1
            if counts["kills"] % 2:
                cluster.kill_everything()
        for name in "moved", "moved again":
            files = files.rename(folder / name)
            print(cluster.quorra("import", f"{files}/*.nc", *options).stdout, end="")
        cluster.quorra("export", folder / "maps.nc")
    assert before == {file.name: file.read_bytes() for file in files.iterdir()}
    with xarray.open_dataset(folder / "maps.nc", decode_timedelta=False) as maps:
        counted = maps["parameter_number"].values.astype(int).tolist()
    assert sorted(counted) == numbers, "not every file counts exactly once"
    judge(folder / "maps.nc", [flood(run, 1) for run in counted], counts)
    counts["acknowledged"] = len(counted)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["takeover", "import", "solve"])
    parser.add_argument("path", type=Path)
    options = parser.parse_args()
    if options.what == "solve":
        return solve(options.path)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the hosts are ended
    options.path.mkdir()
    counts: Counter[str] = Counter()
    (take_over if options.what == "takeover" else import_with_kills)(options.path.resolve(), counts)
    print(json.dumps(counts))


if __name__ == "__main__":
    main()
