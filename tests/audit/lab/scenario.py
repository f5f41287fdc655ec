"""Strikes a lab's study with faults, and checks the record of what its clients were told.

    python3 -m audit.lab.scenario NEW_FOLDER RANKS OPTIONS FAULTS

It exits with 0 if every promise held, 1 if one was broken, and 2 if the scenario itself failed.
It must run in namespaces of its own, so that its processes, mounts and networks end with it:
campaign.py and the tests see to that.
"""

import json
import os
import random
import resource
import shutil
import subprocess
import sys
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import pytest

from audit.lab import (
    clients,
    crowds,
    edits,
    faults,
    machines,
    mishaps,
    people,
    probes,
    shortages,
    side_studies,
    stored,
    timings,
)
from audit.lab.check import check
from audit.lab.lab import STUDY, Broken, Lab, merged, sh
from audit.rig.rig import why_not_isolated
from support.cluster import BUILD, ROOT


def play_apart(
    home: Path, ranks: str, options: str, names: str, **how: Any
) -> "subprocess.CompletedProcess[str]":
    """`ranks` has the number on each host, as in 2,1,1. `options` is like replicas=3,shared=1.

    `names` has commas between faults. Each is a function of one of MODULES, and then its
    arguments, with colons between. Faults that are joined by + strike at the same time. Or it is
    at_random:COUNT, or finish.
    """
    apart = ["unshare", "-mnpf", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "init"]
    command = [*apart, sys.executable, "-m", __name__, str(home), ranks, options, names]
    settings = {"PYTHONPATH": f"{ROOT}/tests:{BUILD}/python", "OPENBLAS_NUM_THREADS": "1"}
    try:
        return subprocess.run(command, env=os.environ | settings, text=True, **how)
    finally:
        for image in home.glob("*.image*"):
            image.unlink()


def assert_promises_hold(folder: Path, ranks: str, options: str, names: str) -> None:
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    home = folder / "lab"
    result = play_apart(home, ranks, options, names, capture_output=True, timeout=280)
    print(result.stdout, result.stderr)
    assert "RESULT" in result.stdout and result.returncode in (0, 1), "the scenario itself failed"
    assert not result.returncode, result.stdout.rpartition("RESULT")[2][:600]
    shutil.rmtree(home)


def make_lab(home: Path, ranks: str, options: str) -> Lab:
    """Those options that are not named here go to the study file's [server]."""
    pairs = (word.split("=") for word in options.split(",") if word)
    server = {key: json.loads(value) for key, value in pairs}

    def take(*keys: str) -> dict[str, Any]:
        return {key: server.pop(key) for key in keys if key in server}

    own = take("shared", "data_dir", "seconds", "failing_calls", "worn_disks", "project", "earlier")
    own |= take("fickle", "weighted")
    runs = take("client_memory", "concurrency", "count", "max_attempts")
    if "count" in runs:
        runs["stop_at"] = None
    changes: dict[str, Any] = {"runs": runs, "server": server, **take("cells", "steps", "error")}
    changes["seed"] = server.pop("seed", STUDY["seed"])
    fields = changes.setdefault("fields", {})
    if server.pop("trend", False):
        fields["flow"] = {"steps": 1}
    if server.pop("bare", False):
        fields |= {"depth": {"moments": None}, "speed": None, "peak": None, "arrival": None}
    if server.pop("alike", False):  # fields that can share bundles with depth
        fields |= {"height": {"moments": True}, "level": {"moments": True, "keep_values": True}}
    if server.pop("unanalysed", False):
        fields["peak"] = {"sensitivity": None, "tolerance": None}
    if share := server.pop("wet_share", 0):
        for name in merged(STUDY, changes)["fields"]:
            fields.setdefault(name, {})["wet_share"] = share
    if server.pop("long_runs", False):
        runs |= {"continue_codes": [75], "environment": {"LONG_RUNS": "1"}}
    if count := server.pop("scenarios", 0):
        changes["scenarios"] = {f"s{number}": {"levee": number} for number in range(count)}
        fields.setdefault("speed", {})["compare_with"] = "s0"
    if server.pop("packed", False):
        runs["scheduler"] = "packed"
    if server.pop("plain", False):
        changes |= {"error": None, "thresholds": None}
    if megabytes := server.pop("host_mb", 0):  # the memory that each host seems to have
        lines = (f"Mem{kind}: {megabytes * 1000} kB\n" for kind in ("Total", "Available"))
        (home / "meminfo").write_text("".join(lines))
        sh("mount", "--bind", home / "meminfo", "/proc/meminfo")
    if server.pop("no_reserve", False):  # with worn_disks=1
        os.environ["NO_RESERVE"] = "1"
    if limit := server.pop("descriptors", 0):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return Lab(home, [int(count) for count in ranks.split(",")], changes, **own)


MODULES = [clients, crowds, edits, faults, machines, mishaps, people, probes, shortages]
MODULES += [side_studies, stored, timings]
FAULTS = {name: value for module in MODULES for name, value in vars(module).items()}
# Any three hosts with two replicas, and directories of their own, are promised to get over these.
TOLERATED = """cut:any cut:leader:servers cut:any:all:in cut:any:all:out leaders_lost leader_wakes
    leader_wakes:whole etcd_forgets launcher_killed power:any power:any:old power:leader:empty
    blackout disk_full:any:rank:0 disk_fails disk_hangs:any:0 storm:12:y storm:12 export_in_a_storm
    rank_held_down:any:0 full_then_blackout stop_and_resume:power""".split()


def expand(names: str) -> Iterator[str]:
    for name in names.split(","):
        if name.startswith("at_random:"):
            yield from random.choices(TOLERATED, k=int(name.partition(":")[2]))
        else:
            yield name


def strike(lab: Lab, names: str) -> None:
    """Between two faults, the study must go on, and become whole again."""
    last = ""
    for fault in expand(names):
        if last:
            lab.goes_on(f"the end of {last}", 90)
            lab.healthy()
        if fault == "finish":
            lab.run_to_the_end()
            lab.launcher_is_well()
        elif lab.launcher.poll() is None:
            lab.fault(last := fault)
            with ThreadPoolExecutor() as pool:
                parts = [part.split(":") for part in fault.split("+")]
                for struck in [pool.submit(FAULTS[name], lab, *rest) for name, *rest in parts]:
                    struck.result()
        else:
            lab.forgotten["faults that came too late"] += 1


def play(home: Path, ranks: str, options: str, names: str) -> int:
    home.mkdir()
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # or a killed etcd's data would stay there
    lab = make_lab(home, ranks, options)
    broken: list[str] = []
    counts: dict[str, Any] = {}
    try:
        strike(lab, names)
        lab.final_reading()
    except Broken as error:
        broken.append(str(error))
        lab.say(f"BROKEN {error}")
    except Exception:
        lab.save()
        raise
    lab.save()
    try:
        found, counts = check(home)
        broken += found
    except Exception:
        if not broken:  # or else the record may well be incomplete
            raise
    counts = {"violations": len(broken), "faults": lab.faults, **(Counter(counts) + lab.forgotten)}
    print("RESULT", json.dumps({"broken": broken[:12], **counts}), flush=True)
    return int(bool(broken))


if __name__ == "__main__":
    os.umask(0o022)
    try:
        code = play(Path(sys.argv[1]).resolve(), *sys.argv[2:])
    except Exception:
        traceback.print_exc()
        code = 2
    os._exit(code)  # without waiting for the lab's threads
