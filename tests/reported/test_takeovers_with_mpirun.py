"""A stand-in inside a Slurm allocation starts its runs with `mpirun`. It needs root."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from reported.trigger import TRIGGER
from support.cluster import Cluster, proc_entries, send_signal, wait_until
from support.launched import manifest_of, script_solver
from support.open_bugs import is_open_but_not_run
from support.slurm import MPI_VARIABLES, NODES, Slurm
from support.solvers import MPI_ENVIRONMENT
from system.test_packing import MPI_SOLVER

MPIRUN = ["mpirun", "-n", "{ranks}", "-machinefile", "{nodefile}", "--bind-to", "none"]


class Machines(Slurm):
    """Each node has its own PID namespace, so that Quorra sees separate machines."""

    def __init__(self) -> None:
        super().__init__()
        self.roots: dict[str, int] = {}

    def _start(self, program: str, *arguments: str) -> None:
        if program != "slurmd":
            return super()._start(program, *arguments)
        line = f"/usr/sbin/slurmd {' '.join(arguments)} & wait"
        command = ["unshare", "-p", "-f", "--mount-proc", "--kill-child", "bash", "-c", line]
        with open(self.root / "daemons.log", "a") as log:
            root = subprocess.Popen(
                command, env=os.environ | self.variables, stdout=log, stderr=log
            )
        self.roots[arguments[-1]] = root.pid
        self._daemons.append(root)

    def freeze(self, node: str) -> None:
        space = os.readlink(f"/proc/{self.roots[node]}/ns/pid_for_children")
        for _ in range(2):  # the second time, for those that were forked meanwhile
            for spaces in proc_entries("ns"):
                with contextlib.suppress(OSError):
                    if os.readlink(spaces / "pid") == space:
                        send_signal(int(spaces.parent.name), signal.SIGSTOP)

    def __exit__(self, *_: object) -> None:
        (self.root / "daemons.log").write_text("")
        self._stop_daemons()  # which ends every process of the nodes


@is_open_but_not_run("the takeover sometimes charges an attempt", "it takes minutes")
@pytest.mark.timeout(500)
def test_the_takeover_costs_no_attempt(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in (MPI_ENVIRONMENT | MPI_VARIABLES).items():
        monkeypatch.setenv(name, value)
    packed = {"server_cores": 2, "ranks": 2, "launch": MPIRUN}
    runs = {"scheduler": "packed", "count": 18, "max_attempts": 1, "packed": packed}
    study = Cluster(tmp_path, {"runs": runs, "server": {"ranks": 3}})
    script_solver(study)
    solver = MPI_SOLVER.replace("RELEASED", repr(str(tmp_path)))
    solver = solver.replace('pathlib.Path("holding").touch()', "time.sleep(0.5)")
    (tmp_path / "solver.py").write_text(solver)
    with (slurm := Machines()):
        command = study.command("run", study.study_file, "--allocation", "--server-nodes=3")
        slurm.submit(study, command, "--nodes=3", "--ntasks-per-node=4", "--no-kill")
        wait_until((study.dir / "identity").exists, "the study")
        study.wait_until_healthy()
        study.wait_for_committed(3)
        if TRIGGER:
            slurm.freeze(NODES[0])
        wait_until((study.dir / "report.txt").exists, "the study to end", 400)
        assert manifest_of(study) == list(range(18))
