"""Strikes a lab's study with one fault, and checks the record of what its clients were told.

    python3 -m audit.lab.scenario NEW_FOLDER RANKS OPTIONS FAULT

It exits with 0 if every promise held, 1 if one was broken, and 2 if the scenario itself failed.
It must run in namespaces of its own, so that its processes, mounts and networks end with it.
"""

import json
import os
import shutil
import subprocess
import sys
import traceback
from pathlib import Path
from typing import Any

import pytest

from audit.lab import faults
from audit.lab.check import check
from audit.lab.lab import Broken, Lab
from audit.rig.rig import why_not_isolated
from support.cluster import BUILD, ROOT


def assert_promises_hold(folder: Path, ranks: str, options: str, fault: str) -> None:
    """`ranks` has the number on each host, as in 2,1,1. `options` is like replicas=3,shared=1.

    `fault` names a function of faults.py, and then its arguments, with colons between.
    """
    if why_not_isolated():
        pytest.skip(why_not_isolated())
    home = folder / "lab"
    apart = ["unshare", "-mnpf", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "init"]
    command = [*apart, sys.executable, "-m", __name__, str(home), ranks, options, fault]
    settings = {"PYTHONPATH": f"{ROOT}/tests:{BUILD}/python", "OPENBLAS_NUM_THREADS": "1"}
    try:
        result = subprocess.run(
            command, env=os.environ | settings, capture_output=True, text=True, timeout=280
        )
    finally:
        for image in home.glob("*.image*"):
            image.unlink()
    print(result.stdout, result.stderr)
    assert "RESULT" in result.stdout and result.returncode in (0, 1), "the scenario itself failed"
    assert not result.returncode, result.stdout.rpartition("RESULT")[2][:600]
    shutil.rmtree(home)


def make_lab(home: Path, ranks: str, options: str) -> Lab:
    pairs = (word.split("=") for word in options.split(",") if word)
    server = {key: json.loads(value) for key, value in pairs}
    shared = server.pop("shared", False)
    runs = {"client_memory": server.pop("client_memory")} if "client_memory" in server else {}
    counts = [int(count) for count in ranks.split(",")]
    return Lab(home, counts, {"runs": runs, "server": server}, shared=shared)


def play(home: Path, ranks: str, options: str, fault: str) -> int:
    home.mkdir()
    lab = make_lab(home, ranks, options)
    name, *arguments = fault.split(":")
    broken: list[str] = []
    counts: dict[str, Any] = {}
    try:
        lab.fault(name)
        getattr(faults, name)(lab, *arguments)
        lab.final_reading()
    except Broken as error:
        broken.append(str(error))
        lab.say(f"BROKEN {error}")
    lab.save()
    try:
        found, counts = check(home)
        broken += found
    except Exception:
        if not broken:  # or else the record may well be incomplete
            raise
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
