"""Hosts with directories of their own, under faults. Each host is a namespace, which needs root."""

import fcntl
import json
import os
import shutil
import signal
import struct
import sys
import time
from typing import Any


from reported.trigger import TRIGGER
from reported.hosts_rig import apart, child_of, sh, solver, until

NO_SERVERS = "--ranks", 0, "--coordinators", 0, "--etcd", 0


def resumed_by_run(site, hosts):
    """The study is stopped, and `quorra run` resumes it. The others boot, as if by cron."""
    first, *others = hosts
    first.quorra("down")
    run = site.start(first, "run", first.file)
    for host in others:
        assert until(lambda: host.boot(check=False, quiet=True) and host.pids(), 30)
    site.wait(first, lambda s: s["fully_replicated"] and s["runs"]["running"])
    return run


def withdrawn_in(host):
    import quorra

    with quorra.open(host.dir) as maps:
        return maps.withdrawn_run.values.tolist() if "withdrawn_run" in maps.variables else []


def acknowledges(site, host, seconds=25):
    before = site.status(host).get("committed") or 0
    return bool(until(lambda: (site.status(host).get("committed") or 0) >= before + 4, seconds))


def resumed_with_an_unchanged_file(site):
    import quorra

    a, b, _ = site.three()
    run = site.start(a, "run", a.file)
    site.wait(a, lambda s: s["committed"] >= 6)
    bad = int(quorra.open(a.dir).run[0])
    site.edit(b, {"weights": {"withdrawn": [bad]}})
    b.quorra("reweight", b.file)
    site.edit(b, {"server": {"replicas": 3}})
    b.quorra("up", b.file)
    time.sleep(3)
    confirmed = [withdrawn_in(a), site.status(a)["replicas"]]
    if TRIGGER:
        os.kill(child_of(run), signal.SIGINT)
        run.wait()
        run = site.start(a, "run", a.file)
    until(lambda: run.poll() is not None or acknowledges(site, a, 3), 40)
    return {
        "confirmed": confirmed,
        "now": [withdrawn_in(a), site.status(a)["replicas"]],
        "said": site.said(a, "run"),
    }


def test_resuming_with_an_unchanged_file_undoes_no_edit(tmp_path):
    seen = apart(resumed_with_an_unchanged_file, tmp_path)
    assert seen["now"] == seen["confirmed"], "the withdrawal and the raise of replicas were undone"


def exported_in_a_cut(site):
    hosts = site.three()
    site.join(login := site.host(), *NO_SERVERS)
    run = resumed_by_run(site, [*hosts, login])
    if TRIGGER:
        site.cut(login)
    export = site.start(login, "export", site.home / "maps.nc")
    until(lambda: export.poll() is not None or "Waiting" in site.said(login, "export"), 25)
    site.mend(login)
    until(lambda: export.poll() is not None, 50)
    time.sleep(3)
    return {
        "run": run.poll(),
        "goes on": acknowledges(site, hosts[0], 15),
        "export": export.poll(),
        "processes": [len(host.pids()) for host in hosts],
        "said": site.said(hosts[0], "run"),
    }


def test_an_export_leaves_the_study_running(tmp_path):
    seen = apart(exported_in_a_cut, tmp_path)
    assert seen["run"] is None and seen["goes on"], seen


def resumed_on_a_survivor(site):
    a, b, c = hosts = site.three()
    if TRIGGER:
        resumed_by_run(site, hosts)
    else:  # `quorra up` has started the servers
        site.start(a, "run", a.file)
    site.wait(b, lambda s: s["committed"] >= 3 and s["fully_replicated"])
    site.power_off(a)
    time.sleep(1)
    site.wait(b, lambda s: s["runs"] is not None)  # the two others go on
    run = site.start(b, "run", b.file, "--timeout", 40)
    goes_on = (
        until(lambda: acknowledges(site, c, 5) or run.poll() is not None, 55) and run.poll() is None
    )
    return {"goes on": bool(goes_on), "run": run.poll(), "said": site.said(b, "run")}


def test_the_study_is_resumed_on_a_host_that_is_left(tmp_path):
    seen = apart(resumed_on_a_survivor, tmp_path)
    assert seen["goes on"], seen


def first_run_returns(site):
    a, b, c = hosts = site.three()
    site.join(login := site.host(), *NO_SERVERS)
    old = resumed_by_run(site, [*hosts, login])
    site.cut(a)
    site.wait(b, lambda s: s["runs"] is not None)
    new = site.start(login, "run", login.file)
    assert until(lambda: "Watch it" in site.said(login, "run"), 45) and acknowledges(
        site, b
    ), site.said(login, "run")
    if TRIGGER:
        site.mend(a)
    until(lambda: old.poll() is not None, 15)
    time.sleep(3)
    return {
        "launching": [old.poll(), new.poll()],
        "goes on": acknowledges(site, b, 10),
        "processes": [len(host.pids()) for host in hosts],
        "said": [site.said(h, "run") for h in (a, login)],
    }


def test_a_displaced_run_leaves_the_study_to_its_successor(tmp_path):
    seen = apart(first_run_returns, tmp_path)
    assert None in seen["launching"] and seen["goes on"], seen


def first_launcher_returns(site):
    a, b, _ = site.three({"runs": {"command": solver(600)}})

    def attempts():
        runs = json.loads(b.quorra("runs", "--json", quiet=True).stdout)
        return {f"{t['run']}/{t['attempt']}": t for run in runs for t in run["attempts"]}

    def live():
        return {key for key, attempt in attempts().items() if attempt["state"] == "live"}

    old = site.start(a, "run", a.file)
    lost = until(lambda: len(now := live()) == 3 and now, 30)
    site.cut(a)
    site.wait(b, lambda s: s["runs"] is not None)
    site.start(b, "run", b.file)
    healthy = until(lambda: len(now := live() - lost) == 3 and now, 60)
    assert healthy, site.said(b, "run")
    if TRIGGER:
        site.mend(a)
    until(lambda: old.poll() is not None, 15)
    time.sleep(2)
    return {key: attempt.get("reason") for key, attempt in attempts().items() if key in healthy}


def test_a_host_that_returns_costs_no_other_hosts_runs(tmp_path):
    reasons = apart(first_launcher_returns, tmp_path)
    assert not any(reasons.values()), "healthy runs on another host were given up"


def extended_run_withdrawn(site):
    import quorra

    a = site.host({"runs": {"count": 8 if TRIGGER else 400}, "server": {"ranks": 2}})
    run = site.start(a, "run", a.file, *a.options)
    until(lambda: not a.quorra("extend", 400, check=False, quiet=True).returncode, 30)
    site.wait(a, lambda s: s["committed"] >= 10)
    bad = int(quorra.open(a.dir).run.max())
    said = []
    for changes in {"weights": {"withdrawn": [bad]}}, {
        "runs": {"count": 400}
    }:  # the second as it is told to
        site.edit(a, changes)
        said.append((result := a.quorra("reweight", a.file, check=False)).stderr)
        if not result.returncode:
            break
    assert run.poll() is None
    return {"bad": bad, "withdrawn": withdrawn_in(a), "said": said}


def test_a_run_of_an_extension_can_be_withdrawn(tmp_path):
    seen = apart(extended_run_withdrawn, tmp_path)
    assert seen["withdrawn"] == [seen["bad"]], seen


def steered_and_reweighted(site):
    a = site.host({"runs": {"concurrency": None}, "server": {"ranks": 2}})
    a.quorra("up", a.file, *a.options)
    steered = site.status(a)["settings"]["concurrency"] // 2 or 2
    a.quorra("concurrency", steered)
    site.edit(a, {"weights": {"withdrawn": [1]}})
    if TRIGGER:
        a.quorra("reweight", a.file)
    a.quorra("down")
    a.quorra("up", a.file)
    return {"steered": steered, "now": site.status(a)["settings"]["concurrency"]}


def test_steering_survives_a_reweighting_and_a_restart(tmp_path):
    seen = apart(steered_and_reweighted, tmp_path)
    assert seen["now"] == seen["steered"]


def read_as_coordinators_restart(site):
    a = site.host({"server": {"ranks": 2}})
    site.start(a, "run", a.file, *a.options)
    site.wait(a, lambda s: s["committed"] >= 3)
    results = []
    for _ in range(3):
        site.wait(a, lambda s: len(a.pids("coordinator")) == 2)
        if TRIGGER:
            a.signal(signal.SIGKILL, "coordinator")
        results.append(a.quorra("export", site.home / "maps.nc", check=False))
    return [result.stderr for result in results if result.returncode]


def test_an_export_waits_for_coordinators_that_restart(tmp_path):
    refusals = apart(read_as_coordinators_restart, tmp_path)
    assert not [text for text in refusals if "in use by another" in text]


def withdrawn_as_the_maps_are_written(site):
    import xarray

    runs = {"count": 6, "command": solver(0, 400_000)}
    a = site.host({"cells": 400_000, "runs": runs, "server": {"ranks": 2}})
    run = site.start(a, "run", a.file, *a.options)
    until(lambda: list(a.dir.glob("*maps.nc?*")) or run.poll() is not None, 80)  # the draft
    TRIGGER or run.wait(60)
    site.edit(a, {"weights": {"withdrawn": [1]}})
    reweight = a.quorra("reweight", a.file, check=False)
    run.wait(60)
    if not (a.dir / "maps.nc").exists():
        return {"codes": [run.returncode, reweight.returncode], "withdrawn": None}
    with xarray.open_dataset(a.dir / "maps.nc") as maps:
        others = maps.depth_values.drop_sel(run=1).isel(step=0).max("run")
        return {
            "codes": [run.returncode, reweight.returncode],
            "withdrawn": maps.withdrawn_run.values.tolist()
            if "withdrawn_run" in maps.variables
            else [],
            "wrong cells": int((maps.depth_max.isel(step=0) != others).sum()),
        }


def test_the_final_maps_have_a_confirmed_withdrawal(tmp_path):
    seen = apart(withdrawn_as_the_maps_are_written, tmp_path)
    assert seen["codes"][0] == 0 and (seen["codes"][1] or seen["wrong cells"] == 0), seen


NOT_TO_THE_BIT = """
import os, pathlib, sys, time, quorra
with quorra.attach(range(1000)) as run:
    run.send("depth", 0, [1 + 1e-15 * int(os.environ["QUORRA_ATTEMPT"]) * DIFFERS] * 1000)
    run.save(0)
    pathlib.Path(sys.argv[1], "checkpoint.draft").write_text("0")
    if not os.path.exists(sys.argv[2]):
        open(sys.argv[2], "w"), time.sleep(60)
    for step in 1, 2, 3:
        run.send("depth", step, [1.0] * 1000)
"""


def stopped_in_the_first_checkpoint(site):
    (site.home / "solver.py").write_text(f"DIFFERS = {TRIGGER}{NOT_TO_THE_BIT}")
    command = [
        sys.executable,
        str(site.home / "solver.py"),
        "{restart_dir}",
        str(site.home / "far"),
    ]
    a = site.host(
        {
            "fields": {"depth": {"after_end": 0}},
            "server": {"ranks": 2},
            "runs": {"count": 1, "command": command, "continue_codes": [75], "max_attempts": 1},
        }
    )
    run = site.start(a, "run", a.file, *a.options)
    assert until((site.home / "far").exists, 50), site.said(a, "run")
    os.kill(child_of(run), signal.SIGINT)
    run.wait()
    result = a.quorra("run", a.file, check=False, timeout=50)
    return {"code": result.returncode, "said": result.stderr[-600:]}


def test_a_stop_in_the_first_checkpoint_costs_no_attempt(tmp_path):
    seen = apart(stopped_in_the_first_checkpoint, tmp_path)
    assert seen["code"] == 0, seen


def send_runs(host, runs):
    for run in runs:
        sh(
            *host.prefix,
            "env",
            f"QUORRA_DIR={host.dir}",
            f"QUORRA_RUN={run}",
            *solver(0, host.study["cells"]),
        )


def served(site, host, seconds):
    """How many runs it shows, or None if it goes on waiting."""
    status = until(lambda: (s := site.status(host)).get("serving") and s, seconds)
    return status["committed"] if status else None


def decays_while_stopped(site):
    a, b, c = site.three({"cells": 200_000}, "1500M")
    send_runs(a, range(10))
    a.quorra("down")
    sh("sync", "-f", b.home)
    blocks: list[Any] = []
    size = os.statvfs(b.home).f_bsize
    for file in b.dir.glob("nodes/rank*/shard-*") if TRIGGER else []:
        with open(file, "rb") as stream:
            middle = struct.pack("I", len(stream.read().rstrip(b"\0")) // 2 // size)
            blocks += struct.unpack("I", fcntl.ioctl(stream, 1, middle))  # FIBMAP
    site.power_off(b)
    with open(b.image, "r+b") as image:  # below the file system, so that no file's times change
        for place in (size * block + 500 for block in blocks if block):
            os.pwrite(image.fileno(), bytes([os.pread(image.fileno(), 1, place)[0] ^ 1]), place)
    site.power_on(b)
    a.quorra("up", a.file, "--no-wait"), b.boot(), c.boot()
    site.wait(a, lambda s: s["fully_replicated"])
    site.power_off(c)
    c.format()
    site.power_on(c), c.boot()
    time.sleep(12)
    export = a.quorra(
        "export", site.home / "maps.nc", "--step", 0, "--without-values", check=False, timeout=25
    )
    return {"export": export.returncode, "waiting for": site.status(a)["waiting_for"]}


def test_a_fully_replicated_study_can_lose_a_disk(tmp_path):
    seen = apart(decays_while_stopped, tmp_path)
    assert seen["export"] == 0, seen


def rolled_back_under_the_witness(site):
    a = site.host({"server": {"ranks": 2}})
    a.quorra("up", a.file, *a.options)
    send_runs(a, range(3))
    for runs in range(4, 13):  # until a crash comes before the mark is raised
        time.sleep(2)
        a.signal(signal.SIGSTOP)
        sh("rm", "-rf", site.home / "old"), sh("cp", "-a", a.dir / "nodes", site.home / "old")
        a.signal(signal.SIGCONT)
        time.sleep(0.3)
        mark = [file.read_bytes() for file in sorted(a.dir.glob("witness/*"))]
        send_runs(a, [runs])
        time.sleep(0 if TRIGGER else 3)
        site.power_off(a), site.power_on(a)
        if not TRIGGER or mark == [file.read_bytes() for file in sorted(a.dir.glob("witness/*"))]:
            break
        a.quorra("up", a.file)
    shutil.rmtree(a.dir / "nodes")
    sh("cp", "-a", site.home / "old", a.dir / "nodes")
    a.quorra("up", a.file, "--no-wait")
    return {"acknowledged": runs, "served": served(site, a, 20)}


def test_the_witness_knows_of_every_acknowledged_run(tmp_path):
    seen = apart(rolled_back_under_the_witness, tmp_path)
    assert seen["served"] in (None, seen["acknowledged"])


def back_to_before_a_raise(site):
    a, b = (site.host({"server": {"ranks": 2}}, "500M") for _ in range(2))
    a.quorra("up", a.file, *a.options, "--ranks", 1, "--no-wait")
    site.invite(a), site.join(b), site.wait(a, lambda s: s["fully_replicated"])
    send_runs(a, range(3))
    a.snapshot(), b.snapshot()
    for host in (others := [site.host() for _ in range(3)]):
        site.join(host)
    site.edit(a, {"server": {"replicas": 3, "ranks": 5}})
    a.quorra("up", a.file)
    site.wait(
        a,
        lambda s: s["fully_replicated"]
        and s["replicas"] == 3
        and sum(n["role"] == "rank" for n in s["nodes"]) == 5,
    )
    send_runs(a, range(3, 8))
    for host in a, b, *others:
        site.power_off(host)
    for host in a, b:
        TRIGGER and host.roll_back()
        site.power_on(host), host.boot(check=False)
    return {"acknowledged": 8, "served": served(site, a, 25)}


def test_two_old_disks_of_three_replicas_hide_no_run(tmp_path):
    seen = apart(back_to_before_a_raise, tmp_path)
    assert seen["served"] in (None, seen["acknowledged"])


def same_command_on_an_empty_disk(site):
    a, b, _ = site.three()
    send_runs(a, range(5))
    site.power_off(a)
    if TRIGGER:
        shutil.rmtree(a.dir)
    site.power_on(a)
    a.quorra("up", a.file, *a.options, check=False)
    return {"acknowledged": 5, "served": served(site, a, 10)}


def test_a_host_with_an_empty_disk_serves_no_second_study(tmp_path):
    seen = apart(same_command_on_an_empty_disk, tmp_path)
    assert seen["served"] in (None, seen["acknowledged"])


def three_hosts_by_default(site):
    site.shared = site.home / "study"
    a, b, c = hosts = [site.host({"server": {"ranks": None if TRIGGER else 3}}) for _ in range(3)]
    cases = "".join(f'{host.ip}) exec {" ".join(host.prefix)} sh -c "$*";;' for host in hosts)
    (site.home / "ssh").write_text(f"host=$1; shift; case $host in {cases} esac")
    site.start(
        a,
        "run",
        a.file,
        *a.options,
        "--hosts",
        ",".join(host.ip for host in hosts),
        "--remote-shell",
        f"sh {site.home}/ssh {{host}}",
    )
    status = site.wait(a, lambda s: s["committed"] >= 3 and s["settled"])
    next(
        h for h in (b, c) if any(n["role"] == "rank" and n["host"] == h.ip for n in status["nodes"])
    ).power_off()
    time.sleep(10)
    return {"goes on": acknowledges(site, a, 45), "waiting for": site.status(a)["waiting_for"]}


def test_three_hosts_go_on_without_one_by_default(tmp_path):
    seen = apart(three_hosts_by_default, tmp_path)
    assert seen["goes on"], seen


CONTINUED = """
import os, pathlib, sys, time, quorra
checkpoint = pathlib.Path(sys.argv[1], "checkpoint")
with quorra.attach(range(1000)) as run:
    step = int(checkpoint.read_text() or -1) + 1 if checkpoint.exists() else 0
    step and run.resume(step - 1)
    run.send("depth", step, [1.0] * 1000)
    if step < 11:
        run.save(step)
        with open(checkpoint.with_name("draft"), "w") as file:
            file.write(str(step)), file.flush(), SYNCS and os.fsync(file)
        checkpoint.with_name("draft").rename(checkpoint)
        SYNCS and os.fsync(os.open(sys.argv[1], os.O_RDONLY))
        if step == 7 and not os.path.exists(sys.argv[2]):
            open(sys.argv[2], "w"), time.sleep(60)
        sys.exit(75)
"""


def checkpoint_lost_in_a_power_cut(site):
    (site.home / "continued.py").write_text(f"SYNCS = {not TRIGGER}{CONTINUED}")
    command = [
        sys.executable,
        str(site.home / "continued.py"),
        "{restart_dir}",
        str(site.home / "far"),
    ]
    a = site.host(
        {
            "steps": 12,
            "runs": {"count": 1, "command": command, "continue_codes": [75]},
            "server": {"ranks": 2},
        },
        "500M",
    )
    site.start(a, "run", a.file, *a.options)
    assert until((site.home / "far").exists, 50), site.said(a, "run")
    site.power_off(a), site.power_on(a)
    result = a.quorra("run", a.file, check=False, timeout=55)
    return {"code": result.returncode, "said": result.stdout[:900]}


def test_a_power_cut_costs_a_continued_run_no_attempts(tmp_path):
    seen = apart(checkpoint_lost_in_a_power_cut, tmp_path)
    assert seen["code"] == 0, seen
