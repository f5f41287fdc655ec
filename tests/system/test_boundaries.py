"""Cases that look alike to Quorra.

Where neither a question nor a refusal could close one, its test says why, and checks what the
manual says. Each of the others is an open bug, whose test asserts the right outcome.
"""

import contextlib
import shutil
import socketserver
import subprocess
import threading
from pathlib import Path
from typing import Any, Iterator
from urllib.parse import urlsplit

import h5py
import numpy as np
import pytest
import xarray

from support.browser import Browser
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, private_network, wait_until
from support.given_values import saved, send_runs
from support.open_bugs import is_open
from support.studies import check_live, play, synthetic_study
from support.viewer import page_link
from system.test_feed_every_way import SECONDS, STUDY
from system.test_feed_preview import preview
from system.test_looks import ENTRIES, WALKS
from system.test_work_dirs import WAITS, study_of


def test_a_study_resumes_as_after_a_power_cut_if_all_that_it_wrote_goes_back(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    """guarantees.md, "Lost disks", which shows that no program can tell the two apart."""
    study, notes = make_cluster(synthetic_study(20)), tmp_path / "notes"
    study.environment["XDG_STATE_HOME"] = str(notes)
    play(study.up(), [0])
    study.down()
    for folder in study.dir, notes:
        subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)
    play(study.up(), [1])
    study.down()
    wait_until(lambda: not study.processes(), "the servers to end")
    for folder in study.dir, notes:
        shutil.rmtree(folder)
        Path(f"{folder}.old").rename(folder)
    study.environment["QUORRA_ORIGINAL"] = str(study.dir)  # as a snapshot keeps its inodes
    assert check_live(study.up()) == [0]


def test_a_host_that_is_off_keeps_its_old_maps_until_it_starts(make_cluster: MakeCluster) -> None:
    """results.md, "After an edit". A host that is off hears nothing, and no file changes itself."""
    network = private_network()
    here, there = ("--host", network + "1"), ("--host", network + "2")
    fields = {"depth": {"keep_values": True}}
    keys = {"cells": 2, "steps": 1, "fields": fields, "runs": {"count": 2}}
    first, second = make_cluster(keys).up(*here), make_cluster(keys)
    send_runs(first, np.array([[1.0, 1.0], [9.0, 9.0]]))
    first.quorra("invite", invitation := first.home / "invitation")
    no_nodes = "--ranks", 0, "--coordinators", 0, "--etcd", 0
    second.quorra("server", "--invitation", invitation, *there, *no_nodes)
    second.quorra("export")
    second.quorra("down", *there)
    first.revise({"weights": {"withdrawn": [1]}})
    first.up(*here)
    assert saved(second).depth_max.max() == 9 and "withdrawn_run" not in saved(second)

    def is_renewed() -> bool:
        with contextlib.suppress(OSError):
            return "withdrawn_run" in saved(second)
        return False

    second.quorra("server", *there, *no_nodes)
    wait_until(is_renewed, "new maps")
    assert saved(second).depth_max.max() == 1


# ---- solver-files.md ----


def write(path: Path, times: Any) -> None:
    with h5py.File(path, "w") as file:
        file["depth"], file["time"] = np.ones((len(times), 6)), times


@pytest.mark.parametrize(
    "units", [pytest.param("", marks=is_open("they are compared only in proportion")), "s"]
)
def test_times_that_are_all_off_by_one_factor_are_refused(tmp_path: Path, units: str) -> None:
    write(tmp_path / "out.h5", 2 * SECONDS)
    if units:
        with h5py.File(tmp_path / "out.h5", "a") as file:
            file["time"].attrs["units"] = units
    done = preview(tmp_path, "--field=depth=out.h5", study=STUDY + "[fields.depth]")
    assert done.returncode == 2, done.stderr


@pytest.mark.parametrize("text, status", [("END", 0), ("STORM OVER", 2)])
def test_a_cut_run_is_refused_only_by_a_text_that_its_stop_does_not_write(
    tmp_path: Path, text: str, status: int
) -> None:
    """limits.md, "What is not protected". With "END", a short flood leaves the very same bytes."""
    write(tmp_path / "cut.h5", SECONDS[:2])
    solver = "cp cut.h5 out.h5; echo END >log"
    options = "--field=depth=out.h5", f"--ended=log:{text}", "--", "sh", "-c", solver
    done = preview(tmp_path, *options, study=STUDY + "fields.depth.after_end = 0")
    assert done.returncode == status, done.stderr


# ---- launcher.md ----


@pytest.fixture
def far_down(tmp_path: Path) -> Iterator[MakeCluster]:
    """Makes a study whose project is three folders below `tmp_path`/top."""
    with contextlib.ExitStack() as stack:
        yield lambda *keys: stack.enter_context(Cluster(tmp_path / "top/a/b/project", *keys))


def sent(cluster: Cluster) -> list[float]:
    """By the runs that have counted."""
    if not (cluster.dir / "maps.nc").exists():
        return []
    values: xarray.DataArray = saved(cluster).depth_values.sortby("run")
    return [float(one.flat[0]) for one in values.values]


FINDS_FAR_AWAY = """
send(len(os.popen(f"/usr/bin/find {place} -name '*.dat'").readlines()))
"""


@pytest.mark.parametrize(
    "place, right",
    [
        pytest.param(
            'os.path.join(*[os.pardir] * 3, "RAIN".lower())',
            ([], [1]),
            marks=is_open("`find` passes over a dead end, and leaves no trace"),
        ),
        ('"../../../rain"', ([1],)),
    ],
    ids=["computed", "spelt"],
)
def test_a_search_of_an_unlisted_folder_finds_its_files_or_does_not_count(
    far_down: MakeCluster, tmp_path: Path, place: str, right: tuple[list[int], ...]
) -> None:
    cluster = study_of(far_down, f"place = {place}{FINDS_FAR_AWAY}", count=1)
    (tmp_path / "top/rain").mkdir()
    (tmp_path / "top/rain/1.dat").write_text("1")
    cluster.run(check=[] not in right)
    assert sent(cluster) in right


@pytest.mark.parametrize(
    "name, right",
    [
        pytest.param("RAIN", ([], [1]), marks=is_open("the second name is a link")),
        ("../RAIN", ([1],)),
    ],
)
def test_tar_gets_a_listed_folders_files_or_the_run_does_not_count(
    make_cluster: MakeCluster, name: str, right: tuple[list[int], ...]
) -> None:
    line = f"'test -d ../rain; tar cf - ' + {name!r}.lower() + ' | tar tf - | grep dat'"
    cluster = study_of(
        make_cluster, f"send(len(os.popen({line}).readlines()))", count=1, links=["../rain"]
    )
    (cluster.home / "../rain").mkdir()
    (cluster.home / "../rain/1.dat").write_text("1")
    cluster.run(check=[] not in right)
    assert sent(cluster) in right


@pytest.mark.xfail(strict=False, reason="a walk within 3 s of your own command is taken for yours")
def test_a_run_that_misses_a_file_does_not_count_while_you_look_at_it(
    make_cluster: MakeCluster,
) -> None:
    cluster = study_of(make_cluster, f"{ENTRIES}{WAITS}\nsend({WALKS})", count=1)
    (cluster.home / "rain.dat").write_text("1")
    running = cluster.start_run()
    wait_until((cluster.home / "ready-0").exists, "the run")
    line = f"touch {cluster.home}/go; while :; do sleep 0.1; done"
    with subprocess.Popen(line, shell=True, cwd=cluster.dir / "runs/0/1") as shell:
        with contextlib.ExitStack() as ending:
            ending.callback(shell.kill)
            running.wait(TIMEOUT_S)
    assert sent(cluster) in ([], [1])


RAISES_A_LEVEE_UNSEEN = """
def until(name):
    while not (home / name).exists():
        time.sleep(0.05)
if run == 0:
    until("ready")
    before, terrain = os.stat("terrain"), numpy.memmap("terrain", mode="r+")
    terrain[0] = 9
    (home / "raised").touch()
    until("read")
    terrain[0] = 5
    os.utime("terrain", ns=(before.st_atime_ns, before.st_mtime_ns))
    (home / "restored").touch()
    send(9)
else:
    (home / "ready").touch()
    until("raised")
    levee = open("terrain", "rb").read(1)[0]
    (home / "read").touch()
    until("restored")
    send(levee)
"""


@pytest.mark.parametrize("key", ["links", "templates"])
def test_an_unseen_write_to_a_large_input_reaches_no_other_run(
    make_cluster: MakeCluster, key: str
) -> None:
    cluster = study_of(make_cluster, RAISES_A_LEVEE_UNSEEN, **{key: ["terrain"]})
    (cluster.home / "terrain").write_bytes(bytes([5]) + bytes(70 << 20))
    cluster.run()
    assert sent(cluster) == [9, 5]


@pytest.mark.parametrize(
    "keys",
    [pytest.param({}, marks=is_open("by default the page has no TLS")), {"tls": True}],
    ids=["default", "tls"],
)
def test_a_browser_does_not_send_the_link_to_whoever_has_its_port(
    make_cluster: MakeCluster, page: Browser, keys: dict[str, bool]
) -> None:
    """security.md, "The HTTP API"."""
    host = private_network() + "1"
    cluster = make_cluster({"server": {"ranks": 1, "coordinators": 1, **keys}})
    link = urlsplit(page_link(cluster.up("--host", host, "--base-port", 10500)))
    cluster.down()
    wait_until(lambda: not cluster.processes(), "the servers to end")
    heard: list[bytes] = []

    class Listener(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            heard.append(self.request.recv(65536))
            self.request.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server((host, link.port or 0), Listener) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.script("location = arguments[0]", link.geturl())
        wait_until(lambda: any(heard), "a request")
        server.shutdown()
    assert link.path.encode() not in b"".join(heard)
