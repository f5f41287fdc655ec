"""The whole audit: every layout of `scripts/bench faults`, struck once by each of its faults."""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from audit.rig.layouts import LAYOUTS
from harness import note

SUMMED = ("violations", "runs_lost_to_server_faults", "faults", "runs_acknowledged", "answers")
SLOWEST = ("failover_p99_s", "host_failover_p99_s")


def audit(layout: str, options: list[str]) -> dict[str, Any]:
    """One that ends without figures counts as a violation."""
    program = [sys.executable, str(Path(__file__).with_name("faults.py"))]
    command = [*program, "--layout", layout, "--once", "--rate", "4", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    note(f"--- {layout}\n{result.stderr}")
    last_line = result.stdout.rstrip().rpartition("\n")[2]
    return json.loads(last_line) if '"violations"' in last_line else {"violations": 1}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed on.")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="each takes about a core")
    options, others = parser.parse_known_args()
    names = sorted(options.layouts, key=lambda name: -len(LAYOUTS[name].faults))
    began = time.monotonic()
    with ThreadPoolExecutor(options.jobs) as pool:
        layouts = dict(zip(names, pool.map(lambda name: audit(name, others), names)))
    figures = {key: sum(each.get(key, 0) for each in layouts.values()) for key in SUMMED}
    figures |= {key: max(each.get(key) or 0 for each in layouts.values()) for key in SLOWEST}
    print(json.dumps(figures | {"wall_s": round(time.monotonic() - began), "layouts": layouts}))
    sys.exit(1 if figures["violations"] else 0)


if __name__ == "__main__":
    main()
