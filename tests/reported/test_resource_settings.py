"""A study keeps to its settings for ranks, disks, addresses and concurrency.

Those with mounts or machines need root.
"""

import shlex
import shutil
import socket
import subprocess
import time

from reported import model_rig
from reported.model_rig import PYTHON
from reported.trigger import TRIGGER
from support.cluster import wait_until, within
from support.mounts import small_disk
from support.solvers import MPI_ENVIRONMENT
from support.studies import solver

make = model_rig.make
site = model_rig.site


def ranks_of(machine):
    return sorted(node["name"] for node in machine.nodes("rank"))


def test_a_file_that_is_refused_drains_no_rank(site):
    n01, n02, n03 = site.three_apart()
    before = site.study
    n03.must("down", "--host", "n03")
    if TRIGGER:  # an edit that n03 misses
        site.revise(fields={"depth": {"units": "metres"}})
        n01.must("up", site.file, "--host", "n01")
    n01.quorra("down")
    site.study = before
    site.revise(server={"ranks": 2})
    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    is_drained = within(20, lambda: len(ranks_of(n01)) == 2, 1)
    logs = "".join(log.read_text() for log in n03.disk.glob("D/logs/supervisor*"))
    assert is_drained != ("refused" in logs), "the file was refused, and yet a rank was drained"


def test_a_host_that_missed_a_drain_keeps_as_many_ranks_as_its_file_says(site):
    n01, n02, n03 = site.three_apart()
    site.revise(server={"ranks": 5})
    n01.must("up", site.file, "--host", "n01")
    wait_until(lambda: len(ranks_of(n03)) == 5, "five ranks", 30)
    n03.must("down", "--host", "n03")
    if TRIGGER:
        n01.must("drain", "rank-0")
    n01.quorra("down")
    site.revise(server={"ranks": 3})
    n03.must("up", site.file, "--host", "n03", "--no-wait")
    for machine in n01, n02:
        machine.must("boot", "--host", machine.name)
    assert n01.is_replicated()
    within(20, lambda: len(ranks_of(n01)) == 2, 1)
    assert len(ranks_of(n01)) == 3


def test_kept_values_leave_room_for_a_disks_other_users(make, tmp_path):
    cells, size = 500_000, 200e6
    with small_disk(tmp_path / "disk", size) as disk:
        study = make(
            cells=cells,
            estimator="compact",
            percentiles=[50],
            runs={"count": 150},
            fields={"depth": {"keep_values": True, "wet_share": 0.01}},
            server={} if TRIGGER else {"kept_disk": "50 MB"},
        )
        study.script(
            "solver.py",
            f"""
            import numpy, quorra
            for run in range(150):
                with quorra.attach(numpy.arange({cells}), dir=sys.argv[1], run=run) as writer:
                    writer.send("depth", 0, numpy.random.default_rng(run).random({cells}))
            """,
        )
        study.up("--data-dir", disk / "data")
        solver = subprocess.Popen(
            [PYTHON, study.home / "solver.py", study.dir], env=study.environment
        )
        try:
            counts = [-1]
            while len(counts) < 18 and (
                len(counts) < 2 or counts[-1] > counts[-2] or not counts[-1]
            ):
                time.sleep(4)
                counts.append(study.status()["committed"])
            free = shutil.disk_usage(disk).free
        finally:
            solver.kill()
            solver.wait()
            study.close()
    assert (
        counts[-1] > 10 and free > size / 10
    ), f"{free / 1e6:.1f} MB are free after {counts[-1]} runs"


def test_jobs_are_not_started_where_they_cannot_reach_the_servers(site):
    n01, _ = site.add("n01", "n02")
    (site.home / "nodes").write_text("n01 4\nn02 4\n")
    (site.home / "solver.py").write_text(
        'import quorra\nwith quorra.attach([0, 1]) as run:\n    run.send("depth", 0, [1, 1])\n'
    )
    step = f"env $(env | grep -E '^QUORRA_(DIR|RUN|CLAIM)=' | xargs) {PYTHON} {site.home}/solver.py"
    command = ["sh", "-c", f'{PYTHON} {site.root}/ssh.py n02 "{step}"']
    site.revise(
        cells=2,
        steps=1,
        server={"ranks": 1},
        runs={"count": 1, "scheduler": "packed", "packed": {"script": True}, "command": command},
    )
    done = n01.quorra(
        "run",
        site.file,
        *["--host", "auto"] * (not TRIGGER),
        QUORRA_NODEFILE=str(site.home / "nodes"),
    )
    assert done.returncode == 0, done.stderr


def test_allocations_keep_within_concurrency_without_overlap(make):
    line = f'printf + >>"$0"; {shlex.join(solver())} && sleep 2; printf - >>"$0"'
    study = make(
        cells=1000,
        steps=4,
        runs={
            "count": 12,
            "concurrency": 1,
            "overlap": False,
            "scheduler": "packed",
            "packed": {"script": True},
            "command": ["sh", "-c", line, "{home}/licences"],
        },
    )
    nodes = study.write("nodes", f"{socket.gethostname()} 6\n")
    study.environment |= MPI_ENVIRONMENT | {"QUORRA_NODEFILE": str(nodes)}
    licences = study.write("licences", "")
    running = study.start_run()
    wait_until(licences.read_text, "the first run", 40)
    for name in "bcd" * TRIGGER:
        environment = study.environment | {"QUORRA_ALLOCATION_NAME": name}
        study._started.append(subprocess.Popen(study.command("launch"), env=environment))
    for _ in range(4):
        study.quorra("pause")
        time.sleep(4.5)
        study.quorra("resume")
        time.sleep(1.5)
    assert running.wait(60) == 0
    assert "++" not in licences.read_text()


def test_a_rank_timeout_that_is_accepted_does_not_unseat_healthy_ranks(make):
    study = make(cells=200_000, server={"ranks": 3, "rank_timeout": "0.3s" if TRIGGER else "3s"})
    if study.call("up", study.study_file):
        assert TRIGGER and "rank_timeout" in study.said
        return
    study.wait_until_healthy()
    log = study.dir / "logs/coordinator-0.log"
    before = log.read_text().count("moved shard")
    time.sleep(10)
    assert log.read_text().count("moved shard") - before == 0, "shards move in an idle study"
