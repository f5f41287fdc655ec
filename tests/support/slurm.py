"""A real Slurm of our own: munged, slurmctld and several slurmd, on free loopback ports."""

import contextlib
import getpass
import os
import random
import shlex
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from support.cluster import Cluster, wait_until

# Named by their addresses, because servers are reached by the name of their node.
NODES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]

# For ranks that `srun --mpi=pmix` starts. Their files would clash in the nodes' one /dev/shm.
MPI_VARIABLES = {
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,tcp",
    "OMPI_MCA_btl_tcp_if_include": "lo",
}

CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={root}/munge.socket
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation={root}/state
SlurmdSpoolDir={root}/spool-%n
SlurmctldPidFile={root}/slurmctld.pid
SlurmdPidFile={root}/slurmd-%n.pid
TmpFS={root}/spool-%n
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
ReturnToService=2
KillWait=20
{nodes}
PartitionName=batch Nodes=ALL Default=YES State=UP
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
"""


class Job(NamedTuple):
    id: str
    state: str
    node: str


_CLAIMS: list[socket.socket] = []


def free_ports(count: int) -> list[int]:
    """From below the kernel's own range, where any connection could take one before Slurm does."""
    ports: set[int] = set()
    while len(ports) < count:
        port = random.SystemRandom().randrange(20_000, 32_000)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            name = f"\0quorra-test-port-{port}"  # or another worker could choose it meanwhile
            _CLAIMS.append(socket.create_server(name, family=socket.AF_UNIX))
            ports.add(port)
    return list(ports)


class Slurm:
    """Programs reach it if their environment has `variables`."""

    def __init__(self, nodes: list[str] = NODES, cpus_per_node: int = 4) -> None:
        self.nodes, self.cpus_per_node = nodes, cpus_per_node
        # Not pytest's folder, whose path can be too long for a socket's.
        self.root = Path(tempfile.mkdtemp(prefix="slurm-"))
        self.variables = {"SLURM_CONF": str(self.root / "slurm.conf")}
        self._daemons: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "Slurm":
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self._stop_daemons)
            self._configure()
            self._start_munge()
            self._start("slurmctld", "-D", "-i")
            wait_until(lambda: "UP" in self.call("scontrol", "ping", check=False), "slurmctld")
            for node in self.nodes:
                # Without it slurmd cannot cache the machine's layout, and each step looks again.
                (self.root / f"spool-{node}").mkdir()
                self._start("slurmd", "-D", "-N", node)
            idle = ["idle"] * len(self.nodes)
            wait_until(lambda: self.call("sinfo", "-hNpbatch", "-o%T").split() == idle, "the nodes")
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.call("scancel", "--me", "--full", "--signal=KILL", check=False)
            wait_until(lambda: not self.jobs(), "Slurm's jobs to end")
        finally:
            self._stop_daemons()

    def call(self, *command: str, check: bool = True) -> str:
        environment = os.environ | self.variables
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert not (check and result.returncode), f"{command}: {result.stderr}"
        return result.stdout

    def submit(self, cluster: Cluster, command: list[str], *options: str, log: str = "run") -> str:
        """A job that becomes `command`, and writes to a log in the study's home. Returns its id."""
        output = [f"--output={cluster.home}/{log}.log", "--open-mode=append"]
        exported = f"--export=ALL,PYTHONPATH={cluster.environment['PYTHONPATH']}"
        line = f"--wrap=exec {shlex.join(command)}"
        return self.call("sbatch", "--parsable", *options, *output, exported, line).strip()

    def jobs(self, states: str = "pending,running,completing") -> list[Job]:
        lines = self.call("squeue", "-h", f"--states={states}", "-o%i,%T,%N").splitlines()
        return [Job(*line.split(",", 2)) for line in lines]

    def _configure(self) -> None:
        port, *node_ports = free_ports(1 + len(self.nodes))
        nodes = "\n".join(
            f"NodeName={node} NodeHostname=localhost NodeAddr=127.0.0.1 Port={node_port}"
            f" CPUs={self.cpus_per_node}"
            for node, node_port in zip(self.nodes, node_ports)
        )
        text = CONFIGURATION.format(port=port, user=getpass.getuser(), root=self.root, nodes=nodes)
        (self.root / "slurm.conf").write_text(text)

    def _start_munge(self) -> None:
        key = self.root / "munge.key"
        key.touch(0o600)
        key.write_bytes(os.urandom(128))
        files = [f"--{kind}-file={self.root}/munge.{kind}" for kind in ("key", "pid", "seed")]
        self._start(
            "munged", "--foreground", "--force", f"--socket={self.root}/munge.socket", *files
        )
        wait_until((self.root / "munge.socket").exists, "munged")

    def _start(self, program: str, *arguments: str) -> None:
        with open(self.root / "daemons.log", "a") as log:
            command = [f"/usr/sbin/{program}", *arguments]
            environment = os.environ | self.variables
            self._daemons.append(subprocess.Popen(command, env=environment, stdout=log, stderr=log))

    def _stop_daemons(self) -> None:
        for daemon in self._daemons:
            daemon.kill()
            daemon.wait()
        print((self.root / "daemons.log").read_text()[-3000:])  # shown if the test fails
        shutil.rmtree(self.root)
