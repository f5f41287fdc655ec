"""Commands that read a stopped study share one start of its servers."""

import signal
import subprocess

from support.cluster import TIMEOUT_S, MakeCluster, send_signal, wait_until
from support.studies import play, synthetic_study


def test_the_reader_that_started_the_servers_waits_for_another(make_cluster: MakeCluster) -> None:
    study = make_cluster(synthetic_study(4)).up()
    play(study, [0])
    study.down()
    pipe = subprocess.PIPE
    with subprocess.Popen(study.command("view"), stdout=pipe, stderr=pipe, text=True) as view:
        try:
            assert view.stdout and view.stderr and "/view/" in view.stdout.readline()
            ranks = [node["pid"] for node in study.status()["nodes"] if node["role"] == "rank"]
            for pid in ranks:
                send_signal(pid, signal.SIGSTOP)
            export = subprocess.Popen(study.command("export"))
            wait_until(lambda: f" {export.pid} " in open("/proc/locks").read(), "it to join")
        finally:
            view.terminate()
        waits = any("other commands" in line for line in view.stderr)
        for pid in ranks:
            send_signal(pid, signal.SIGCONT)
        assert export.wait(TIMEOUT_S) == 0 and waits
    assert study.status()["stopped"]


def test_a_host_that_is_started_while_it_stops_comes_up_again(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"runs": {"command": ["sleep", "600"]}})
    running = cluster.start_run()
    cluster.wait_until_healthy()
    # It passes for a node that is slow to stop, and so holds up the supervisor for some seconds.
    words = "node", "--name", "rank-0", "--dir", str(cluster.dir.resolve())
    script = "trap '' TERM; echo; read line"
    pipe = subprocess.PIPE
    with subprocess.Popen(["sh", "-c", script, *words], stdin=pipe, stdout=pipe) as slow:
        assert slow.stdout and slow.stdout.readline()
        running.kill()
        wait_until(lambda: not cluster.processes("coordinator"), "the host to begin stopping")
        cluster.quorra("server", "--no-wait")
    cluster.wait_until_healthy()
