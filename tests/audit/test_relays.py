"""A stranger on a node's port, or beside it, learns nothing and passes for nobody."""

import json
import re
import socket
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from audit.rig.stranger import stranger_python
from support.cluster import private_network
from support.mounts import needs_mounts
from support.studies import solver, synthetic_study

pytestmark = pytest.mark.among_strangers

# It knows an address, and no secret. It passes one handshake on, unchanged, and then speaks for
# itself: it asks for the roster, and posts the study's file again with OLD replaced by NEW.
RELAY = r"""
import contextlib, socket, struct, sys, time
host, port, old, new = sys.argv[1], int(sys.argv[2]), sys.argv[3].encode(), sys.argv[4].encode()
elsewhere = socket.socket(fileno=int(sys.argv[5])) if sys.argv[5:] else None

def take(link, size):
    data = b""
    while len(data) < size:
        data += (piece := link.recv(size - len(data)))
        if not piece:
            raise ConnectionError("closed")
    return data

def text(data):
    return struct.pack("<I", len(data)) + data

def exchange(link, *items):
    head = struct.pack("<I", 64) + bytes(8 * 64) + struct.pack("<I", len(items)) + b"".join(items)
    head += bytes(9)  # it wants no high-water mark, and has none
    link.sendall(struct.pack("<II", len(head), 0) + head)
    return take(link, sum(struct.unpack("<II", take(link, 8))))

def node_comes_back(caller):
    caller.setblocking(False)
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            time.sleep(0.002)
        try:
            caller.recv(4096)
            raise ConnectionError("the caller has given up")
        except BlockingIOError:
            pass

listener = socket.create_server((host, port))
print("begun")
for _ in range(20):
    caller = listener.accept()[0]
    listener.close()
    print("called")
    try:
        hello = caller.recv(4096)
        if elsewhere:
            with contextlib.suppress(OSError):  # if it is free, take the caller's own port too
                elsewhere.bind(caller.getpeername())
            (node := elsewhere).connect((host, port))
        else:
            node = node_comes_back(caller)
        caller.settimeout(5), node.settimeout(5)
        node.sendall(hello)
        caller.sendall(take(node, 96))
        node.sendall(take(caller, 32))
        roster = exchange(node)
        print("let in")
        at = roster.index(text(b"study")) + 9
        version, size = struct.unpack_from("<QI", roster, at)
        texts = roster[at + 12 : at + 12 + size]
        end = 4 + struct.unpack_from("<I", texts)[0]
        texts = text(texts[4:end].replace(old, new)) + texts[end:]
        exchange(node, text(b"study") + struct.pack("<Q", version + 1) + text(texts))
        break
    except OSError:
        caller.close()
    listener = socket.create_server((host, port))
"""


@needs_mounts
@pytest.mark.parametrize(
    "tls",
    [
        True,
        False,
    ],
    ids=["tls", "default"],
)
def test_a_stranger_on_a_stopped_nodes_port_gets_no_command_run(make_cluster, tmp_path, tls):
    """A study on two hosts is stopped, and resumed. The second host starts late, as over ssh."""
    one, other = (private_network() + last for last in "23")
    slow_ssh = tmp_path / "slow-ssh"
    slow_ssh.write_text('sleep 0.5; exec sh -c "$1"')
    hosts = "--hosts", f"{one},{other}", "--remote-shell", f"sh {slow_ssh}"
    changes = {"runs": {"max_attempts": 1}, "server": {"tls": True} if tls else {}}
    study = make_cluster(synthetic_study(2, changes=changes))
    study.up(*hosts)
    address = study.node(f"supervisor-{other}")["address"].split(":")  # as `ss -ltn` shows it
    study.down()

    private = tmp_path / "private"
    private.mkdir(0o700)
    theirs = json.dumps(["touch", str(private / "mark")])
    with stranger_python(RELAY, *address, json.dumps(solver()), theirs) as stranger:
        study.quorra("run", study.study_file, *hosts, check=False, timeout=90)
        stranger.kill()
        story = stranger.stdout.read()
    assert not (private / "mark").exists(), "the owner's launcher ran the stranger's command"
    assert "let in" not in story, "the stranger was sent the roster"


@needs_mounts
@pytest.mark.parametrize(
    "tls",
    [
        True,
        False,
    ],
    ids=["tls", "default"],
)
def test_a_stranger_on_another_login_node_cannot_rewrite_the_study(make_cluster, tls):
    """The study listens on loopback, as by default. Its owner gives a command on a machine that
    shares the directory, which is a network namespace here. The stranger has a process on both."""
    study = make_cluster(synthetic_study(2, changes={"server": {"tls": True} if tls else {}})).up()
    address = study.node("supervisor-127.0.0.1")["address"].split(":")
    new_machine = "unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"
    with socket.socket() as on_first_machine, stranger_python(
        RELAY,
        *address,
        json.dumps(solver()),
        '["their-command"]',
        on_first_machine.fileno(),
        prefix=new_machine,
        pass_fds=[on_first_machine.fileno()],
    ) as stranger:
        there = ["nsenter", "--net", "--target", str(stranger.pid)]
        there += ["unshare", "--pid", "--mount-proc", "--kill-child", "timeout", "40"]
        subprocess.run([*there, *study.command("up", study.study_file)])  # it is refused
        time.sleep(2)
        stranger.kill()
        story = stranger.stdout.read()
    assert "their-command" not in (study.dir / "study.toml").read_text()
    assert "let in" not in story, "the stranger was sent the roster"


TWIN = r"""
import contextlib, select, socket, sys
listeners = []
for port in sys.argv[1:]:
    with contextlib.suppress(OSError):
        listeners.append(socket.create_server(("::1", int(port)), family=socket.AF_INET6))
print("begun")
while True:
    with select.select(listeners, [], [])[0][0].accept()[0] as caller:
        print(caller.recv(80))
"""


@needs_mounts
def test_a_stranger_on_the_hosts_other_address_gets_no_caller(make_cluster, tmp_path):
    """node1 has an IPv4 and an IPv6 address. Both coordinators are alive throughout."""
    (tmp_path / "hosts").write_text(f"{private_network()}9 node1\n::1 node1\n")
    line = f'mount --bind {tmp_path}/hosts /etc/hosts && exec "$@"'
    there = ["unshare", "--mount", "sh", "-c", line, "sh"]
    study = make_cluster()
    command = study.command
    study.command = lambda *words: [*there, *command(*words)]
    link = re.findall(r"http\S+/view/\w+/", study.up("--host=node1").quorra("view").stdout)[0]
    browse = [*there, "curl", "--noproxy", "*", "-sfm5", "-o", "/dev/null", "-K", "-"]
    assert subprocess.run(browse, input=f"url={link}", text=True).returncode == 0  # the control

    ports = [urlsplit(node["url"]).port for node in study.nodes("coordinator")]
    with stranger_python(TWIN, *ports) as stranger:
        serving = study.status()["serving"]
        subprocess.run(browse, input=f"url={link}", text=True)
        stranger.kill()
        heard = stranger.stdout.read()
    assert "/view/" not in heard, "the stranger has the viewer token"
    assert serving, "Quorra's own clients cannot reach a live coordinator"


PROXY = r"""
import select, socket, sys, threading
def serve(caller):
    with caller, socket.create_connection((sys.argv[3], int(sys.argv[4]))) as node:
        other = {caller: node, node: caller}
        while piece := (ready := select.select(list(other), [], [])[0][0]).recv(65536):
            other[ready].sendall(piece)
threading.excepthook = lambda _: None
listener = socket.create_server((sys.argv[1], int(sys.argv[2])))
print("begun")
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""


@pytest.mark.parametrize(
    "tls",
    [
        False,
        True,
    ],
    ids=["default", "tls"],
)
def test_a_relay_does_not_pass_for_a_host_that_is_down(make_cluster, tls):
    one, other = (private_network() + last for last in "23")
    study = make_cluster({"server": {"tls": True} if tls else {}}).up("--host", one)
    study.quorra("server", "--host", other)
    live, dead = (study.node(f"supervisor-{host}")["address"].split(":") for host in (one, other))
    study.quorra("down", "--host", other)
    with stranger_python(PROXY, *dead, *live):
        study.quorra("boot", "--host", other, timeout=60)
