"""The feed of a run whose jobs all write in its restart folder."""

import sys
from pathlib import Path
from typing import Iterator

import numpy as np
import pytest
import xarray

from reported.files_rig import Study, write_netcdf
from support.cluster import QUORRA, MakeCluster
from support.open_bugs import is_open

ENDS = "seq 3 >log; echo NORMAL END >>log"
LIKE_A_COPY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be an old copy")


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    yield (made := Study(tmp_path))
    made.close()


def write_job(study: Study, job: int, times: object, units: str, values: list[int]) -> None:
    variables = {
        "time": ("time", times, {"units": units}),
        "h": ("time cell", np.c_[values, values].astype(float), {}),
    }
    write_netcdf(study.made(f"o{job}.nc"), variables)


def run_two_jobs(study: Study, keys: str, *options: str, first: str = ":", last: str = ":") -> bool:
    made = study.made("")
    solver = f"cd {{restart_dir}}; if [ -e o0.nc ]; then cp {made}/o1.nc .; {last}; "
    solver += f"else cp {made}/o0.nc .; {first}; exit 75; fi"
    feed = ["quorra", "feed", "--field", "h={restart_dir}/o*.nc", *options]
    text = f"cells = 2\nsteps = 5\ntime.step = 10\n{keys}"
    return study.run(text, [*feed, "--", "sh", "-c", solver], runs="continue_codes = [75]")


@pytest.mark.parametrize(
    "ended, first, last, refusal",
    [
        ("log:END", "echo paused >log", "echo END >>log", ""),
        ("log:END", "echo END >log", "echo END >>log", ""),
        ("log:END", "echo 1 END >log", "echo 2 END >log", ""),
        ("log", "touch log", "touch log", ""),
        ("log:END", "echo END >log", "echo diverged >>log", "only where an earlier attempt did"),
        ("log:END", "echo END >log", "touch log", "only where an earlier attempt did"),
        ("log:END", ENDS, "sed -i 1d log; echo END >>log", ""),
        ("log:END", ENDS, "sed -i 1d log; echo diverged >>log", "only where an earlier"),
        ("log:END", ENDS, "sed -i 1cagain log", "only where an earlier"),
        ("log:END", ENDS, "tail -c 6 log >cut; mv cut log", "only where an earlier"),
        ("log:END", ENDS, "sed -i s/^/old:/ log", "only where an earlier"),
        ("log:END", ENDS, "(seq 4 6; echo NORMAL END) >log", ""),
        ("log:END", ENDS, "(seq 4 6; echo NORMAL END) >log; grep END log", ""),
        ("log:END", ENDS, "(seq 4 6; tail -1 log) >new; mv new log", "only where an earlier"),
        ("log:END", ENDS, "(seq 4 6; tail -1 log) >new; cat new >log", "only where an earlier"),
        ("log:END", f"{ENDS}; cp log old", "cp old log", "only where an earlier"),
        pytest.param("log:END", ENDS, ENDS, "", marks=LIKE_A_COPY),
        ("log", "touch -d tomorrow log", ":", "from before this attempt"),
    ],
)
def test_only_the_last_job_can_say_that_a_short_run_has_ended(
    study: Study, ended: str, first: str, last: str, refusal: str
) -> None:
    write_job(study, 0, [0.0, 10], "s", [1, 2])
    write_job(study, 1, [20.0, 30], "s", [3, 4])
    option = f"--ended={{restart_dir}}/{ended}"
    counted = run_two_jobs(study, "fields.h.after_end = 0", option, first=first, last=last)
    assert counted == (not refusal), study.said
    if refusal:
        assert refusal in (study.home / "study/runs/0/2/solver.log").read_text()
    else:
        assert study.read("h_max")[:, 0].tolist() == [1, 2, 3, 4, 0]


@pytest.mark.parametrize(
    "unit, kind, at_seam", [("seconds", "f8", 3), ("hours", "f4", 3), ("seconds", "f8", 9)]
)
def test_a_frame_that_is_repeated_under_another_date_is_sent_once(
    study: Study, unit: str, kind: str, at_seam: int
) -> None:
    times = (np.array([0, 10, 20]) / (3600 if unit == "hours" else 1)).astype(kind)
    write_job(study, 0, times, f"{unit} since 2020-01-01 00:00:00", [1, 2, 3])
    write_job(study, 1, times, f"{unit} since 2020-01-01 00:00:20", [at_seam, 4, 5])
    counted = run_two_jobs(study, "[fields.h]")
    assert counted == (at_seam == 3), study.said
    if counted:
        assert study.read("h_max")[:, 0].tolist() == [1, 2, 3, 4, 5]
    else:
        assert "more than the 5 steps" in (study.home / "study/runs/0/2/solver.log").read_text()


# Writes SELAFIN. The first job has a checkpoint at step 2, writes on, and is killed.
IS_KILLED_ONCE = """
import os, signal, sys, numpy as np
folder, torn, noise = os.environ["QUORRA_RESTART_DIR"], int(sys.argv[1]), float(sys.argv[2])
def record(data):
    size = np.array(len(data), ">i4").tobytes()
    return size + data + size
def ints(*values): return record(np.array(values, ">i4").tobytes())
def reals(*values): return record(np.array(values, ">f4").tobytes())
def frame(step, noise=0): return reals(60 * step) + reals(*[(1 + step) * (1 + noise)] * 4)
header = record(b" " * 80) + ints(1, 0) + record(b"WATER DEPTH     M".ljust(32))
header += ints(1, *[0] * 9) + ints(2, 4, 3, 1) + ints(1, 2, 3, 2, 4, 3) + ints(1, 2, 4, 3)
header += reals(0, 1, 0, 1) + reals(0, 0, 1, 1)
if not os.path.exists(folder + "/checkpoint"):
    open(folder + "/checkpoint", "w").write("2")
    with open(folder + "/r2d-1.slf", "wb") as out:
        out.write(header + b"".join(map(frame, range(4))) + frame(4)[:torn])
    os.kill(os.getpid(), signal.SIGKILL)
with open(folder + "/r2d-2.slf", "wb") as out:
    out.write(header + frame(2) + b"".join(frame(step, noise) for step in range(3, 6)))
"""


@pytest.mark.parametrize(
    "torn_bytes, noise",
    [
        (0, 0),
        pytest.param(20, 0, marks=is_open("an earlier job's torn file is refused")),
        pytest.param(0, 2e-7, marks=is_open("only equal bits make a frame a repeat")),
    ],
)
def test_a_killed_job_loses_only_the_steps_since_its_checkpoint(
    make_cluster: MakeCluster, torn_bytes: int, noise: float
) -> None:
    command = [str(QUORRA), "feed", "--field", "depth={restart_dir}/r2d-*.slf:WATER DEPTH", "--"]
    command += [sys.executable, "solver.py", str(torn_bytes), str(noise)]
    runs = {"count": 1, "max_attempts": 2, "command": command, "continue_codes": [75]}
    cluster = make_cluster({"steps": 6, "time": {"step": 60}, "runs": runs})
    del cluster.study["cells"]
    cluster.revise({"nodes": 4})
    (cluster.home / "solver.py").write_text(IS_KILLED_ONCE)
    cluster.run()
    depths = xarray.load_dataset(cluster.dir / "maps.nc").depth_max[:, 0]
    np.testing.assert_allclose(depths, [1, 2, 3, 4, 5, 6], rtol=1e-6)
