"""A real Grid Engine of our own. Each node is a set of namespaces, so it needs root."""

import contextlib
import os
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.cluster import Cluster, wait_until

NODES = {"ge1": "192.0.2.1", "ge2": "192.0.2.2", "ge3": "192.0.2.3"}
MASTER = "ge1"
PROGRAMS = Path("/usr/lib/gridengine")
DEFAULTS = Path("/usr/share/gridengine")

PARALLEL_ENVIRONMENT = """pe_name mpi
slots 999
user_lists NONE
xuser_lists NONE
start_proc_args NONE
stop_proc_args NONE
allocation_rule $round_robin
control_slaves TRUE
job_is_first_task FALSE
urgency_slots min
accounting_summary TRUE
qsort_args NONE
"""


def amended(settings: str, **changes: object) -> str:
    """Of a file whose lines are each a name and a value."""
    kept = [line for line in settings.splitlines() if not changes.keys() & line.split()[:1]]
    return "\n".join([*kept, *(f"{name} {value}" for name, value in changes.items()), ""])


class GridEngine:
    def __init__(self, cores_per_node: int) -> None:
        self.cores_per_node = cores_per_node
        self.root = Path(tempfile.mkdtemp(prefix="sge-"))
        self._variables = {"SGE_ROOT": str(self.root), "SGE_CELL": "default"}
        self._holders: dict[str, subprocess.Popen[str]] = {}
        self._first_pids: dict[str, str] = {}

    def __enter__(self) -> "GridEngine":
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.__exit__)
            self._make_nodes()
            self._start_master()
            self._make_queue()
            for node in NODES:
                self.call("sge_execd", node=node)
            wait_until(lambda: self.call("qselect", "-qs", "u", check=False) == "", "the nodes")
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for node in list(self._holders):
            self.destroy(node)
        for log in self.root.rglob("messages"):
            print(log.read_text()[-2000:])  # shown if the test fails
        shutil.rmtree(self.root)

    def destroy(self, node: str) -> None:
        """Ends all its processes at one instant."""
        holder = self._holders.pop(node)
        holder.kill()
        holder.communicate()

    def call(self, *command: object, node: str = MASTER, check: bool = True) -> str:
        enter = [
            "nsenter",
            "--target",
            self._first_pids[node],
            "--net",
            "--uts",
            "--mount",
            "--pid",
        ]
        with tempfile.TemporaryFile("w+") as output:  # a daemon would hold a pipe open
            environment = os.environ | self._variables
            words = [*enter, *map(str, command)]
            code = subprocess.call(words, env=environment, stdout=output, stderr=output)
            output.seek(0)
            assert not (check and code), f"{command}: {output.read()}"
            return "" if code else output.read()

    def submit(self, cluster: Cluster, command: list[str], *options: str) -> str:
        """A job that becomes `command`, and writes to run.log. Returns its id."""
        script = cluster.home / "job.sh"
        paths = [f"{name}={cluster.environment[name]}" for name in ("PATH", "PYTHONPATH")]
        script.write_text(f"exec {shlex.join(['env', *paths, *command])}\n")
        output = ["-j", "y", "-o", cluster.home / "run.log"]
        return self.call("qsub", "-terse", "-V", "-S", "/bin/sh", *output, *options, script).strip()

    def _make_nodes(self) -> None:
        hosts = self.root / "hosts"
        lines = [f"{address} {node}\n" for node, address in NODES.items()]
        hosts.write_text("127.0.0.1 localhost\n" + "".join(lines))
        apart = ["unshare", "--net", "--uts", "--mount", "--pid", "--mount-proc", "--kill-child"]
        for node in NODES:
            # The shell is the namespace's first process, and so reaps its orphans.
            start = f"hostname {node}; mount --bind {hosts} /etc/hosts; echo; sleep inf & wait"
            holder = subprocess.Popen(
                [*apart, "sh", "-ec", start], stdout=subprocess.PIPE, text=True
            )
            self._holders[node] = holder
            assert holder.stdout and holder.stdout.readline()
            children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(holder.pid)])
            self._first_pids[node] = children.decode().strip()
        self.call("ip", "link", "add", "eth0", "type", "bridge")
        for node, address in NODES.items():
            if node != MASTER:
                here = ["netns", self._first_pids[MASTER]]
                there = ["peer", "name", "eth0", "netns", self._first_pids[node]]
                subprocess.check_call(["ip", "link", "add", node, *here, "type", "veth", *there])
                self.call("ip", "link", "set", node, "master", "eth0", "up")
            up = f"ip address add {address}/24 dev eth0; ip link set eth0 up; ip link set lo up"
            self.call("sh", "-ec", up, node=node)

    def _start_master(self) -> None:
        common = self.root / "default" / "common"
        for folder in (common, self.root / "db", self.root / "master", self.root / "nodes"):
            folder.mkdir(parents=True)
        for name in ("bin", "lib", "util", "utilbin"):
            (self.root / name).symlink_to(f"/var/lib/gridengine/{name}")
        (common / "act_qmaster").write_text(MASTER + "\n")
        places = {"spooling_params": self.root / "db", "qmaster_spool_dir": self.root / "master"}
        bootstrap = (DEFAULTS / "default-bootstrap").read_text()
        (common / "bootstrap").write_text(amended(bootstrap, admin_user="root", **places))
        usual = (DEFAULTS / "default-configuration").read_text()
        ours = {
            "execd_spool_dir": self.root / "nodes",
            "mailer": "/bin/true",
            "login_shells": "csh",
        }
        configuration = self._file(amended(usual, min_uid=0, min_gid=0, **ours))
        self.call(PROGRAMS / "spoolinit", "berkeleydb", "libspoolb", self.root / "db", "init")
        self.call(PROGRAMS / "spooldefaults", "configuration", configuration)
        self.call(PROGRAMS / "spooldefaults", "complexes", DEFAULTS / "util/resources/centry")
        self.call(PROGRAMS / "spooldefaults", "usersets", DEFAULTS / "util/resources/usersets")
        self.call(PROGRAMS / "spooldefaults", "managers", "root")
        self.call("sge_qmaster")
        wait_until(lambda: self.call("qconf", "-sh", check=False), "sge_qmaster")

    def _make_queue(self) -> None:
        self.call("qconf", "-ah", ",".join(node for node in NODES if node != MASTER))
        self.call("qconf", "-as", ",".join(NODES))
        self.call("qconf", "-Ap", self._file(PARALLEL_ENVIRONMENT))
        scheduler = amended(self.call("qconf", "-ssconf"), schedule_interval="0:0:1")
        self.call("qconf", "-Msconf", self._file(scheduler))
        template = self.call("env", "SGE_SINGLE_LINE=1", "qconf", "-sq")
        ours = {"hostlist": " ".join(NODES), "slots": self.cores_per_node, "pe_list": "mpi"}
        queue = amended(template, qname="batch", load_thresholds="NONE", shell="/bin/sh", **ours)
        self.call("qconf", "-Aq", self._file(queue))

    def _file(self, text: str) -> Path:
        (self.root / "settings").write_text(text)
        return self.root / "settings"
