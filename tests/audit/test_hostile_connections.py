"""No caller can crash a server, shut its port or fill its memory."""

import collections
import contextlib
import hashlib
import hmac
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from audit.rig.stranger import AS_STRANGER, ports_of, stranger_does, stranger_python
from support.cluster import MakeCluster, wait_until
from support.given_values import one_run
from support.mounts import needs_mounts
from support.viewer import Viewer

pytestmark = pytest.mark.among_strangers


def etcd_port(study, kind):
    """The member's process, and the address of its client or peer port."""
    pid = study.wait_until_healthy() and study.nodes("etcd")[0]["pid"]
    words = Path(f"/proc/{pid}/cmdline").read_text()
    found = re.search(rf"--(?:initial-)?advertise-{kind}-urls=https?://([\d.]+):(\d+)", words)
    return pid, found and (found[1], int(found[2]))


def test_one_tls_handshake_does_not_crash_etcd(make_cluster, tmp_path):
    """Two self-made certificates of one name. The second has a kind of key that Go lacks."""
    for name, key in ("a", "rsa:2048"), ("b", "ed448"):
        files = "-keyout", tmp_path / f"{name}.key", "-out", tmp_path / f"{name}.pem"
        command = "openssl", "req", "-x509", "-nodes", "-subj", "/CN=x", "-newkey", key, *files
        subprocess.run(command, check=True, capture_output=True)
    both = (tmp_path / "a.pem").read_text() + (tmp_path / "b.pem").read_text()
    (tmp_path / "both.pem").write_text(both)
    study = make_cluster().up()
    pid = etcd_port(study, "client")[0]
    ports = ports_of([pid, *study.processes("etcd-0")])
    assert len(ports) == 3  # the clients', the peers' and the member manager's own

    for chain in "a.pem", "both.pem":  # the first is the control
        tls = ssl._create_unverified_context()
        tls.load_cert_chain(tmp_path / chain, tmp_path / "a.key")
        for host, port in (each.split(":") for each in ports):
            with socket.create_connection((host, int(port))) as call, contextlib.suppress(OSError):
                tls.wrap_socket(call).recv(1)
        time.sleep(3)
        assert etcd_port(study, "client")[0] == pid, f"a handshake with {chain} killed etcd"


def test_etcd_itself_neither_listens_nor_dials_on_the_network(make_cluster):
    """A stranger's certificate would crash it just as well from a port that it had dialled."""
    study = make_cluster({"server": {"etcd_members": 3}}).up()
    study.wait_until_healthy()

    def members():
        pids = [node["pid"] for node in study.nodes("etcd")]
        return all(Path(f"/proc/{pid}/comm").read_text() == "etcd\n" for pid in pids) and pids

    pids: list[int] = wait_until(members, "all three members to start")
    sockets = subprocess.check_output(["ss", "-Hatunp"], text=True)
    assert len(pids) == 3 and f"pid={study.leader()['pid']}," in sockets
    for pid in pids:
        assert f"pid={pid}," not in sockets
        assert subprocess.run([*AS_STRANGER, "ls", os.readlink(f"/proc/{pid}/cwd")]).returncode != 0


def test_silent_connections_to_etcd_do_not_stop_the_study(make_cluster):
    study = make_cluster()
    limited = ["prlimit", "--nofile=1024:1024", *study.command("up", study.study_file)]
    subprocess.run(limited, env=study.environment, check=True)

    def serves_after_its_coordinators_restart():
        for node in study.nodes("coordinator"):
            os.kill(node["pid"], signal.SIGKILL)
        with contextlib.suppress(TimeoutError):
            return wait_until(lambda: study.status()["serving"], "a leader", 45)

    assert serves_after_its_coordinators_restart()  # the control
    address = etcd_port(study, "client")[1]
    if address:
        with stranger_does("hold", 1100, "%s:%d" % address):
            time.sleep(2)
            assert serves_after_its_coordinators_restart(), study.status()["waiting_for"]


# Fills each port with callers, who then all ask for a costly key exchange at once.
HELLOS = """
import contextlib, resource, socket, ssl, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
tls, sent = ssl._create_unverified_context(), ssl.MemoryBIO()
tls.set_ecdh_curve("secp384r1")
with contextlib.suppress(ssl.SSLWantReadError):
    tls.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
hello = sent.read()
print("begun")
while True:
    callers = [socket.create_connection(port.split(":")) for port in sys.argv[1:] * 1000]
    time.sleep(0.3)
    for caller in callers:
        with contextlib.suppress(OSError):
            caller.sendall(hello)
    time.sleep(1)
"""


def test_a_strangers_handshakes_with_etcd_do_not_unseat_the_leader(make_cluster):
    study = make_cluster().up()
    with stranger_python(HELLOS, *ports_of(study.processes("etcd-0"))):
        time.sleep(12)
    study.wait_until_healthy()
    assert "no longer leading" not in study.log_tails(100)


def peak_megabytes(pid):
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def test_headers_without_end_do_not_fill_a_coordinators_memory(make_cluster):
    """No credential. Each TLS record is one long header, and the first letter of the next."""
    leader = make_cluster().up().leader()
    url = urlsplit(leader["url"])
    before = peak_megabytes(leader["pid"])
    with socket.create_connection((url.hostname, url.port), 20) as connection:
        with ssl._create_unverified_context().wrap_socket(connection) as tls:
            with contextlib.suppress(OSError):
                tls.sendall(b"GET / HTTP/1.1\r\na:\r\na")
                for _ in range(512):
                    tls.sendall((b":" + b"x" * 16380 + b"\r\na") * 64)  # 1 MiB
    assert peak_megabytes(leader["pid"]) - before < 64


def test_a_viewers_requests_are_dropped_with_their_connections(make_cluster):
    """The documents allow 512 connections, which could hold two copies of a 1 MiB body each."""
    study = make_cluster().up()
    leader = study.leader()
    url = urlsplit(leader["url"])
    token = hmac.new(study.secret.encode(), b"quorra viewer", hashlib.sha256).hexdigest()[:32]
    head = f"GET /view/{token}/v1/attempts?wait=10 HTTP/1.1\r\nContent-Length: {1 << 20}\r\n\r\n"
    request, most = head.encode() + bytes(1 << 20), 1300
    recent: collections.deque[socket.socket] = collections.deque()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and peak_megabytes(leader["pid"]) < most:
        recent.append(socket.create_connection((url.hostname, url.port), 20))
        with contextlib.suppress(OSError):
            recent[-1].sendall(request)
        time.sleep(0.003)
        if len(recent) > 50:
            recent.popleft().close()
    for connection in recent:
        connection.close()
    assert peak_megabytes(leader["pid"]) < most


def test_a_viewers_unfinished_requests_take_little_memory(make_cluster):
    study = make_cluster().up()
    leader = study.leader()
    viewer = Viewer(study, leader["url"])
    path = f"/view/{viewer.credentials.token(False)}/v1/status?"
    before = peak_megabytes(leader["pid"])
    for query in "", "&".join(f"{number:x}" for number in range(6000)):
        request = f"GET {path}{query} HTTP/1.1\r\nContent-Length: {1 << 20}\r\n\r\n"
        with contextlib.ExitStack() as held:
            for _ in range(100):
                held.enter_context(viewer.raw(request + "x" * 1_000_000))
            time.sleep(1)
    assert peak_megabytes(leader["pid"]) - before < 32


def test_an_empty_selection_keeps_to_the_memory_limit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster({"cells": 16, "steps": 50_000}).up()
    leader = cluster.leader()
    planes = "estimate,lower,upper,rank_error,confidence_lower,confidence_upper"
    statistics = ",".join(["min"] * 128)
    Viewer(cluster).request(
        f"/v1/maps/depth?cells=0:0&format=json&planes={planes}&statistics={statistics}"
    )
    status = Path(f"/proc/{leader['pid']}/status").read_text()
    peak_gib = int(status.partition("VmHWM:")[2].split()[0]) / 2**20
    assert peak_gib < 1.5


def hold_requests(held, viewer, target, count):
    request = f"GET /view/{viewer.credentials.token(False)}{target} HTTP/1.1\r\n\r\n"
    for _ in range(count):
        held.enter_context(viewer.raw(request))
        time.sleep(0.002)


def test_a_viewer_who_waits_for_news_does_not_shut_other_viewers_out(make_cluster):
    study = make_cluster().up()
    viewer = Viewer(study)
    with contextlib.ExitStack() as held:
        hold_requests(held, viewer, "/v1/attempts?wait=10", 600)
        assert viewer.request("/v1/status")[0] == 200


def test_a_viewer_who_reads_nothing_does_not_cut_the_owner_off(make_cluster):
    study = make_cluster({"cells": 400_000}).up()
    viewer = Viewer(study)
    owner = viewer.credentials.connection(viewer.address.netloc, study.secret, 60)
    headers = {"Authorization": f"Bearer {study.secret}"}
    owner.request("GET", "/v1/maps/depth", headers=headers)
    answer = owner.getresponse()
    with contextlib.ExitStack() as held, contextlib.closing(owner):
        for _ in range(60):
            hold_requests(held, viewer, "/v1/maps/depth", 10)
            assert answer.read(1 << 16)
        assert answer.read()


IN_READ_ONLY_FOLDERS = """
mount --bind "$1" "$1"; cd "$1"
for folder in $2; do mount --rbind $folder $folder; mount -o remount,bind,ro $folder; done
shift 2; exec "$@"
"""


@needs_mounts
@pytest.mark.parametrize("useless", ["/tmp", "/tmp /dev/shm"])
def test_etcds_sockets_are_private_wherever_they_have_to_be(make_cluster, useless):
    study = make_cluster()
    shell = ["unshare", "--mount", "sh", "-ec", IN_READ_ONLY_FOLDERS, "-", study.home, useless]
    subprocess.run([*shell, *study.command("up", study.study_file)], check=True)
    pid = etcd_port(study, "client")[0]
    folder = Path(os.readlink(f"/proc/{pid}/cwd"))
    assert folder.is_relative_to(study.dir if "shm" in useless else "/dev/shm")
    assert subprocess.run([*AS_STRANGER, "ls", folder]).returncode != 0
    study.down()
    assert not folder.exists()


def test_a_solver_does_not_heap_calls_on_a_coordinator_that_is_behind(make_cluster: MakeCluster):
    """Or hundreds of them keep it behind for good, as the lab's study `crowd` shows."""
    cluster = make_cluster({"server": {"coordinators": 1}}).up()
    port = cluster.leader()["address"].rpartition(":")[2]
    with contextlib.ExitStack() as paused:
        pids = [node["pid"] for node in cluster.nodes() if node["role"] != "etcd"]
        for pid in pids:  # the ranks too, so that only the solver calls
            os.kill(pid, signal.SIGSTOP)
            paused.callback(os.kill, pid, signal.SIGCONT)
        assert not one_run(cluster, 0, seconds=15)
        listed = subprocess.check_output(["ss", "-Hltn", f"sport = :{port}"], text=True)
        assert int(listed.split()[1]) <= 10, "so many connections wait to be accepted"


def test_a_viewer_does_not_cut_off_an_owner_who_asks_a_standby(make_cluster):
    study = make_cluster({"cells": 800_000}).up()
    study.wait_until_healthy()
    credentials = Viewer(study).credentials
    urls = {node["state"]: urlsplit(node["url"]) for node in study.nodes("coordinator")}
    leader = urls["leader"].hostname, urls["leader"].port
    owner = credentials.connection(urls["standby"].netloc, study.secret, 60)
    owner.request("GET", "/v1/maps/depth", headers={"Authorization": f"Bearer {study.secret}"})
    answer = owner.getresponse()
    request = f"GET /view/{credentials.token(False)}/v1/maps/depth HTTP/1.1\r\n\r\n".encode()
    with contextlib.ExitStack() as held, contextlib.closing(owner):
        for _ in range(60):
            for _ in range(10):
                held.enter_context(socket.create_connection(leader)).sendall(request)
                time.sleep(0.002)
            assert answer.read(1 << 16)
        assert answer.read()
