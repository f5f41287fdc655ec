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
