"""The operator's tools: upgrades, edits of the study file, and restores.

Tests of an upgrade need QUORRA_EARLIER_BUILD, the build folder of release 0.4.0.
"""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import numpy as np
import pytest


from reported.trigger import WITHOUT_TRIGGER
from reported.operator_rig import CELLS, NOW, STEPS, Release, Site, earlier, values

from support.cluster import private_network, to_toml, wait_until

KEPT = {"depth": {"keep_values": True}}
SOLVERS_ONLY = "--ranks", 0, "--coordinators", 0, "--etcd", 0


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    made = Site(tmp_path)
    yield made
    made.close()
    shutil.rmtree(tmp_path, ignore_errors=True)


def all_values(runs: range) -> np.ndarray:
    return np.array([values(run, STEPS, CELLS) for run in runs])


def up_with_a_second_host(site: Site) -> Path:
    """The second only runs solvers, and has a directory of its own, which is returned."""
    network, second, invitation = private_network(), site.home / "second", site.home / "invitation"
    NOW.quorra(site.dir, "up", site.file, "--host", network + "1")
    NOW.quorra(site.dir, "invite", invitation)
    NOW.quorra(second, "server", "--invitation", invitation, "--host", network + "2", *SOLVERS_ONLY)
    return second


def assert_run_19_is_withdrawn(site: Site) -> None:
    maps, warnings = NOW.open(site.dir)
    wrong = (maps["depth_max"] != all_values(range(19)).max(axis=0)).sum()
    assert wrong == 0 or "Warning" in warnings, f"{wrong} maxima are the withdrawn run's"


def test_open_leaves_out_a_run_that_was_withdrawn_from_another_host(site: Site) -> None:
    site.write(fields=KEPT)
    second = up_with_a_second_host(site)
    NOW.send(site.dir, range(20))
    NOW.quorra(site.dir, "export")
    site.write(weights={"withdrawn": [19]})
    NOW.quorra(second, "reweight", site.file)
    if WITHOUT_TRIGGER:
        time.sleep(8)  # the first host then fetches the edit before it stops
    NOW.quorra(second, "down")
    assert_run_19_is_withdrawn(site)


def test_open_leaves_out_a_withdrawn_run_after_a_forced_restore(site: Site) -> None:
    site.write(fields=KEPT)
    backup = site.home / "backups" / "study"
    backup.parent.mkdir()
    NOW.quorra(site.dir, "up", site.file, "--data-dir", site.home / "data")
    NOW.send(site.dir, range(20))
    NOW.quorra(site.dir, "export")
    NOW.quorra(site.dir, "down")
    subprocess.run(["cp", "-a", site.dir, backup], check=True)
    site.write(weights={"withdrawn": [19]})
    NOW.quorra(site.dir, "reweight", site.file)
    if not WITHOUT_TRIGGER:  # "Only D was lost, and you want the newer results under --data-dir"
        shutil.rmtree(site.dir)
        subprocess.run(["cp", "-a", backup, site.dir], check=True)
        NOW.quorra(site.dir, "restore", "--force")
    assert_run_19_is_withdrawn(site)


SOLVER_BY_TIMES = f"""
import numpy as np, quorra
with quorra.attach(np.arange({CELLS})) as run:
    for step, time in enumerate(run.times):
        run.send("depth", step, np.full({CELLS}, time))  # the depth is the time
"""


def test_an_edit_of_the_times_does_not_mix_two_times_in_one_map(site: Site) -> None:
    (site.home / "solver.py").write_text(SOLVER_BY_TIMES)
    runs = {"count": 4, "concurrency": 2, "command": [sys.executable, "solver.py"]}
    site.write(time={"step": 60}, runs=runs)
    NOW.quorra(site.dir, "run", site.file)
    site.write(time={"step": 60 if WITHOUT_TRIGGER else 600}, runs=runs | {"count": 8})
    NOW.quorra(site.dir, "run", site.file, check=False)  # it may refuse the edit, or the runs
    maps, _ = NOW.open(site.dir)
    least, most = maps["depth_min"][1, 0], maps["depth_max"][1, 0]
    assert least == most, f"the map of t = {maps['time'][1]} has values of t = {least} and {most}"


def test_a_study_with_many_gauges_can_grow(site: Site) -> None:
    gauges = list(range(0, 100_000, 2000 if WITHOUT_TRIGGER else 1000))
    runs = {"count": 100, "concurrency": 4, "extensions": [1000]}
    site.write(cells=100_000, steps=1, error=2, gauges=gauges, runs=runs)
    NOW.quorra(site.dir, "up", site.file)
    NOW.quorra(site.dir, "down")
    site.write(runs=runs | {"count": 1000})
    grown = NOW.quorra(site.dir, "up", site.file, check=False)
    assert grown.returncode == 0, grown.stderr
    assert NOW.status(site.dir)["settings"]["run_count"] == 1000


def test_a_host_that_joins_can_run_a_study_with_totals(site: Site) -> None:
    total = "depth" if WITHOUT_TRIGGER else "cell_area * depth"
    site.write(mesh={"shape": [30, 10]}, fields={"depth": {}, "volume": {"total": total}})
    second = up_with_a_second_host(site)
    NOW.send(site.dir, [0])
    sent = NOW.send(second, [1], check=False)
    assert sent.returncode == 0, sent.stderr[-400:]


def test_concurrency_survives_a_reweighting_and_a_restart(site: Site) -> None:
    site.write(fields=KEPT, runs={"count": 20})
    NOW.quorra(site.dir, "up", site.file)
    NOW.send(site.dir, range(3))
    steered = NOW.status(site.dir)["settings"]["concurrency"] // 2 or 2
    NOW.quorra(site.dir, "concurrency", steered)
    site.write(weights={"withdrawn": [1]})
    if not WITHOUT_TRIGGER:
        NOW.quorra(site.dir, "reweight", site.file)
    NOW.quorra(site.dir, "down")
    NOW.quorra(site.dir, "up", site.file)
    assert NOW.status(site.dir)["settings"]["concurrency"] == steered


def test_the_same_command_does_not_undo_another_hosts_edit(site: Site) -> None:
    site.write(fields=KEPT, server={"ranks": 3, "threads": 1})
    second = up_with_a_second_host(site)
    NOW.send(site.dir, range(20))
    edited = site.study | {"weights": {"withdrawn": [19]}}
    edited["server"] = edited["server"] | {"replicas": 3}
    copy = site.home / "copy-on-the-second-host.toml"
    copy.write_text(to_toml(edited))
    NOW.quorra(second, "up", copy)
    time.sleep(8)  # for the first host to fetch the edit
    NOW.quorra(site.dir, "down")
    again = NOW.quorra(site.dir, "up", copy if WITHOUT_TRIGGER else site.file, check=False)
    assert again.returncode == 0, again.stderr
    maps, _ = NOW.open(site.dir)
    now = NOW.status(site.dir)["replicas"], list(maps.get("withdrawn_run", []))
    assert now == (3, [19]), f"replicas and withdrawn runs are {now}: {again.stderr}"


def test_a_finished_study_of_0_4_0_has_exact_maps_of_its_kept_field(site: Site) -> None:
    old = earlier()
    site.write(fields=KEPT, gauges=[3], runs={"count": 200, "concurrency": 6})
    old.quorra(site.dir, "up", site.file)
    old.send(site.dir, range(200))
    if not WITHOUT_TRIGGER:
        old.quorra(site.dir, "export")  # as `quorra run` does at its end
    old.quorra(site.dir, "down")
    maps, _ = NOW.open(site.dir)
    exact = np.sort(all_values(range(200)), axis=0)[[1, 9, 99, 189, 197]]
    wrong = (maps["depth"] != exact).sum()
    assert wrong == 0, f"{wrong} of {exact.size} are off, by up to {maps['depth_rank_error'].max()}"
    assert "depth_values_at_gauges" in maps


def test_an_upgraded_study_finishes_within_its_overflow_memory(site: Site) -> None:
    old, cells = earlier(), 30_000
    site.write(
        cells=cells,
        error=2,
        runs={"count": 400, "concurrency": 8},
        server={"ranks": 2, "threads": 1, "overflow_memory": "1 MB"},
    )
    first = NOW if WITHOUT_TRIGGER else old  # 0.4.0 alone finishes it too
    first.quorra(site.dir, "up", site.file)
    first.send(site.dir, range(200), cells=cells)
    first.quorra(site.dir, "down")
    NOW.quorra(site.dir, "up", site.file)
    assert NOW.send_until_stalled(site.dir, range(200, 400), cells) == ""


def test_a_study_of_0_4_0_opens_on_the_memory_that_it_had(site: Site) -> None:
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("it needs a mount namespace")
    meminfo = site.home / "meminfo"
    meminfo.write_text("MemTotal: 830000 kB\nMemAvailable: 830000 kB\n")
    old, new = Release(earlier().build, meminfo), Release(NOW.build, meminfo)
    server = {"ranks": 2, "threads": 1, "overflow_memory": "1 MB"}
    runs = {"count": 200, "concurrency": 4}
    site.write(cells=200_000, steps=4, error=10, runs=runs, server=server)
    old.quorra(site.dir, "up", site.file)
    old.send(site.dir, range(4), cells=200_000, steps=4)
    old.quorra(site.dir, "down")
    resuming = old if WITHOUT_TRIGGER else new
    exported = resuming.quorra(site.dir, "export", site.home / "a.nc", "--step", 0, check=False)
    resumed = resuming.quorra(site.dir, "up", site.file, check=False)
    assert (exported.returncode, resumed.returncode) == (0, 0), exported.stderr + resumed.stderr


def test_a_study_of_0_4_0_can_be_reweighted(site: Site) -> None:
    old = earlier()
    rows = "".join(f"{100 + run},{run % 3}\n" for run in range(20))
    empty_rows = "" if WITHOUT_TRIGGER else ",\n,\n"  # as a spreadsheet leaves them
    (site.home / "cases.csv").write_text("inflow,gate\n" + rows + empty_rows)
    site.write(fields=KEPT, design={"table": "cases.csv"})
    old.quorra(site.dir, "up", site.file)
    old.send(site.dir, range(20))
    old.quorra(site.dir, "down")
    NOW.quorra(site.dir, "up", site.file)
    site.write(weights={"withdrawn": [19]})
    NOW.quorra(site.dir, "reweight", site.file)
    assert_run_19_is_withdrawn(site)


def test_one_forced_restore_keeps_the_newer_results(site: Site) -> None:
    site.write()
    backup = site.home / "backups" / "study"
    backup.parent.mkdir()
    NOW.quorra(site.dir, "up", site.file, "--data-dir", site.home / "data")
    NOW.send(site.dir, range(5))
    NOW.quorra(site.dir, "down")
    subprocess.run(["cp", "-a", site.dir, backup], check=True)
    NOW.quorra(site.dir, "up", site.file)
    NOW.send(site.dir, range(5, 10))
    NOW.quorra(site.dir, "down")
    shutil.rmtree(site.dir)
    subprocess.run(["cp", "-a", backup, site.dir], check=True)
    if WITHOUT_TRIGGER:
        NOW.quorra(site.dir, "restore")  # a step that the guide does not have
    NOW.quorra(site.dir, "restore", "--force")
    resumed = NOW.quorra(site.dir, "up", site.file, "--timeout", 20, check=False)
    assert resumed.returncode == 0, resumed.stderr[-500:]
    assert NOW.status(site.dir)["committed"] == 10


def second_host_misses_an_edit(site: Site) -> tuple[Path, str, Path]:
    """Returns the stopped host's directory, its name, and its own copy of the old file."""
    site.write(fields=KEPT, server={"ranks": 3, "threads": 1})
    second = up_with_a_second_host(site)
    host = max(node["host"] for node in NOW.status(second)["nodes"])
    NOW.send(site.dir, range(20))
    NOW.quorra(second, "down", "--host", host)
    copy = site.home / "copy-on-the-second-host.toml"
    copy.write_text(site.file.read_text())
    site.write(weights={"withdrawn": [19]}, server={"ranks": 3, "threads": 1, "replicas": 3})
    NOW.quorra(site.dir, "up", site.file)
    return second, host, copy


def assert_the_edit_stands(site: Site, exit_code: int) -> None:
    maps, _ = NOW.open(site.dir)
    now = NOW.status(site.dir)["replicas"], list(maps.get("withdrawn_run", []))
    assert now == (3, [19]), f"exit {exit_code}, and replicas and withdrawn runs are {now}"


def test_a_host_that_missed_an_edit_does_not_undo_it_with_its_own(site: Site) -> None:
    second, host, copy = second_host_misses_an_edit(site)
    if not WITHOUT_TRIGGER:
        copy.write_text(copy.read_text() + "# resumed on Monday\n")
    late = NOW.quorra(second, "up", copy, "--host", host, check=False)  # to be refused once
    assert_the_edit_stands(site, late.returncode)


def test_a_host_that_missed_an_edit_does_not_undo_it_after_boot(site: Site) -> None:
    second, host, copy = second_host_misses_an_edit(site)
    if not WITHOUT_TRIGGER:
        NOW.quorra(second, "boot", "--host", host)  # as its cron job does
    late = NOW.quorra(second, "up", copy, "--host", host, check=False)
    assert_the_edit_stands(site, late.returncode)


def test_a_refused_edit_leaves_the_users_table_alone(site: Site) -> None:
    (site.home / "design.csv").write_text("x\n" + "".join(f"{row}\n" for row in range(40)))
    site.write(design={"table": "design.csv"})
    second = up_with_a_second_host(site)
    first_host, second_host = sorted({node["host"] for node in NOW.status(second)["nodes"]})
    NOW.quorra(second, "down", "--host", second_host)
    site.write(runs=site.study["runs"] | {"max_attempts": 9})
    NOW.quorra(site.dir, "up", site.file)
    NOW.quorra(site.dir, "down", "--host", first_host)

    folder = second  # which has the only copies of the file and the table on that host
    if WITHOUT_TRIGGER:
        (folder := site.home / "elsewhere").mkdir()
        for name in "study.toml", "design.csv":
            shutil.copy(second / name, folder)
    table = folder / "design.csv"
    table.write_text(table.read_text() + "777\n")
    with ThreadPoolExecutor() as pool:
        words = "up", folder / "study.toml", "--host", second_host
        late = pool.submit(NOW.quorra, second, *words, check=False)
        wait_until((second / "definition.proposed").exists, "the edit to be proposed", 30)
        NOW.quorra(site.dir, "boot", "--host", first_host)
    assert "777" in table.read_text(), f"the new row is gone: {late.result().stderr[-250:]}"
