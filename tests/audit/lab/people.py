"""What people do to a study, mostly while something fails. Each is like those of faults.py."""

import json
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL
from time import sleep

from audit.lab import machines
from audit.lab.faults import keeps_going, pick, reboot
from audit.lab.lab import Broken, send, sh

# Hosts come and go


def host_gone(lab, who="any", seconds=0):
    """For good. It is drained only once the study has gone on without it."""
    host = pick(lab, who)
    host.power_off()
    lab.hosts.remove(host)
    keeps_going(lab, f"losing {host}", seconds)
    lab.client.quorra("drain", host.ip)


def host_drained(lab, who="any", meanwhile="nothing"):
    """`meanwhile` is nothing, dies, or a fault of machines.py."""
    host = pick(lab, who)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(lab.client.quorra, "drain", host.ip, check=False)
        sleep(random.uniform(0, 1))
        if meanwhile == "dies":
            host.power_off()
        elif meanwhile != "nothing":
            getattr(machines, meanwhile)(lab)
    if first.result().returncode:
        lab.client.quorra("drain", host.ip)
    lab.hosts.remove(host)
    if meanwhile != "dies":
        host.power_off()


def power_as_a_host_joins(lab):
    lab.invite(lab.leader())
    host = lab.new_host()
    lab.join(host, "--ranks", 2)
    sleep(random.choice([0, 0.1, 0.5, 1.5]))
    host.power_off()
    reboot(lab, [host], 30)


# Stops, resumptions and restores


def stop(lab):
    lab.client.quorra("down")
    lab.wait(lambda: lab.launcher.poll() is not None, "quorra run to end")
    lab.wait(lambda: not any(host.pids() for host in lab.hosts), "the stopped nodes to exit", 10)


def resume(lab):
    first = lab.hosts[0]
    first.quorra("up", lab.file, *first.options, "--no-wait")
    for host in lab.hosts[1:]:
        host.boot()
    sleep(2)
    lab.launch()


def stop_and_resume(lab, meanwhile="nothing"):
    with ThreadPoolExecutor(1) as pool:
        down = pool.submit(lab.client.quorra, "down", check=False)
        if meanwhile == "power":
            sleep(random.uniform(0, 0.3))
            (host := random.choice(lab.hosts)).power_off()
            host.power_on()
    lab.say(f"down gave {down.result().returncode}; left: {[host.pids() for host in lab.hosts]}")
    lab.wait(lambda: lab.launcher.poll() is not None, "quorra run to end")
    resume(lab)


def resumed_elsewhere(lab, count=3, how="stopped", kept=0):
    """As a later batch job would, which has `kept` of the old hosts. It needs shared=1."""
    if how == "stopped":
        stop(lab)
    else:
        send([lab.launcher.pid, *lab.client.pids(), *lab.solvers()], SIGKILL)
        lab.launcher.wait()
        machines.power_all_off(lab)
    lab.hosts = lab.hosts[: int(kept)]
    for host in lab.hosts:
        host.power_on()
    while len(lab.hosts) < int(count):
        lab.new_host()
    cases = "".join(f'{host.ip}) exec {" ".join(host.prefix)} sh -c "$*";;' for host in lab.hosts)
    (lab.home / "ssh").write_text(f"host=$1; shift; case $host in {cases} esac")
    first, names = lab.hosts[0], ",".join(host.ip for host in lab.hosts)
    shell = f"sh {lab.home}/ssh {{host}}"
    first.quorra("up", lab.file, *first.options, "--hosts", names, "--remote-shell", shell)
    lab.launch()


def restored(lab, change=lambda: None, undo=lambda: None):
    """As docs/operating/backups.md says. What followed the backup is checked, and then forgotten.

    That includes `change`, after which `undo` puts the study's file back.
    """
    holders = [lab.client] if lab.shared else [*lab.hosts, lab.client]
    stop(lab)
    lab.stop_viewers()
    mark = lab.mark_record()
    folders = [host.dir for host in holders] + list(lab.home.glob("h*/data/quorra-*"))
    backup = lab.home / f"backup-{lab.faults}"
    backup.mkdir()
    for number, folder in enumerate(folders):
        sh("cp", "-a", folder, backup / str(number))
    resume(lab)
    lab.start_viewers()
    lab.goes_on("the backup", 90)
    change()
    lab.healthy()
    machines.leaders_lost(lab, 2)
    lab.goes_on("losing leaders")
    lab.client.quorra("pause")
    lab.wait(lambda: (lab.status().get("runs") or {}).get("running") == 0, "the last runs")
    lab.stop_viewers()
    lab.read_everything()
    stop(lab)
    lab.check_and_forget_since(mark)
    undo()

    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        sh("cp", "-a", backup / str(number), folder)
    shutil.rmtree(backup)
    if lab.shared:
        lab.client.quorra("restore")
    else:
        first, *others = holders
        first.quorra("restore", *first.options)
        sh("cp", "-a", first.dir / "invitation", lab.invitation)
        for host in others:
            host.quorra("restore", *host.options, "--invitation", lab.invitation)
    resume(lab) if lab.shared else lab.launch()
    lab.learn_secret()
    lab.healthy()
    lab.invite()
    lab.start_viewers()


# Steering


def confirmed(lab, *command):
    lab.wait(lambda: not lab.client.quorra(*command, check=False).returncode, command[0])


def steered_in_a_storm(lab, count=250):
    """Whatever a command has confirmed must still hold after a blackout."""
    commands = [("extend", count), ("concurrency", limit := random.choice([4, 5])), ("pause",)]
    with ThreadPoolExecutor(1) as pool:
        raging = pool.submit(machines.storm, lab, 8)
        for command in commands:
            sleep(random.uniform(0, 2))
            confirmed(lab, *command)
        raging.result()
    machines.blackout(lab)
    got = lab.wait(lambda: lab.status().get("settings"), "a status")
    if (got["run_count"], got["concurrency"], got["paused"]) != (int(count), limit, True):
        raise Broken(f"D55: the settings went back to {got}")
    lab.client.quorra("resume")


def apply_file(lab, host):
    def applied():
        return not host.quorra("up", lab.file, *host.options, check=False).returncode

    lab.wait(applied, "quorra up", 180)


def replicas_changed(lab, count=3):
    """By an edit of the file, while the study runs."""
    lab.revise({"server": {"replicas": int(count)}})
    apply_file(lab, lab.hosts[0])
    lab.wait(lambda: lab.status().get("replicas") == int(count), "D55: the new number of replicas")


def runs_in(lab, state):
    return {run["run"] for run in json.loads(lab.insist(f"runs?state={state}"))["runs"]}


def cancelled_in_a_storm(lab, then="retry"):
    """Runs that wait or run are cancelled, and must stay failed until they are retried."""
    cancelled = set()
    with ThreadPoolExecutor(1) as pool:
        raging = pool.submit(machines.storm, lab, 8)
        while not raging.done():
            runs = [*runs_in(lab, "running"), *list(runs_in(lab, "waiting"))[:2]][-4:]
            answer = json.loads(lab.insist("cancellations", 120, {"runs": runs}))
            cancelled |= {run["run"] for run in answer["runs"] if run["state"] == "failed"}
            sleep(2)
        raging.result()
    machines.blackout(lab)
    lab.goes_on("the blackout", 90)
    if back := cancelled - runs_in(lab, "failed"):
        raise Broken(f"D55: runs {back} were cancelled, but have not failed")
    if then == "retry":
        confirmed(lab, "retry")


# Endings. They need the options count and trend=1.


def ends(lab, code=0):
    """The study runs to its end, and its maps must be within the stated error."""
    lab.run_to_the_end()
    sh("cp", lab.client.dir / "maps.nc", lab.home / f"export-{lab.faults}.nc")
    if lab.launcher.returncode != int(code):
        lab.launcher_is_well()
        raise Broken("D41: quorra run exited with 0, though runs had failed")
    lab.launcher = None


def largest_runs_fail(lab, share=0.25):
    """Those with the largest values fail for good, and are retried when the rest have ended."""
    lab.fails_above = 1 - float(share)
    ends(lab, 1)
    lab.fails_above = 1
    lab.pace(0.3, 0)
    lab.launch("--retry-failed")
    machines.leaders_lost(lab, 2)


def extended_unawares(lab, count=500):
    """A study that has finished is extended to a count that it had not declared."""
    ends(lab)
    lab.revise({"runs": {"count": int(count)}})
    lab.pace(0.3, 0)
    lab.launch()
    machines.leaders_lost(lab, 2)
