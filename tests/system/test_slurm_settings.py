"""What sites and users tell Slurm does not hold a study up in silence."""

import shlex
import sys

import pytest

from support.cluster import MakeCluster, wait_until
from support.launched import said, script_solver
from support.slurm import Slurm


@pytest.mark.parametrize("export, more", [("NONE", ""), ("ALL", "SLURM_EXACT=1")])
def test_a_jobs_own_settings_do_not_reach_quorras_steps(
    slurm: Slurm, make_cluster: MakeCluster, export: str, more: str
) -> None:
    runs = {"scheduler": "packed", "max_attempts": 1, "count": 2, "packed": {"script": True}}
    cluster = make_cluster({"runs": runs})
    script_solver(cluster)
    line = f"$QUORRA_LAUNCH {sys.executable} solver.py"
    cluster.revise({"runs": {"command": ["sh", "-c", line]}})
    paths = [f"{name}={cluster.environment[name]}" for name in ("PATH", "PYTHONPATH")]
    run = cluster.command("run", cluster.study_file, "--allocation", "--server-nodes=2")
    (job := cluster.home / "first.sh").write_text(
        f"#!/bin/bash\n#SBATCH --nodes=3 --ntasks-per-node=4 --export={export}\n"
        f"export {shlex.join(paths)} SLURM_CONF={slurm.variables['SLURM_CONF']} {more}\n"
        f"exec {shlex.join(run)}\n"
    )
    slurm.call("sbatch", f"--output={cluster.home}/run.log", str(job))
    wait_until(lambda: not slurm.jobs(), "the end of the job", 120)
    assert "2 of 2 runs counted" in said(cluster), said(cluster)


@pytest.mark.parametrize("limit", ["QOSMaxWallDurationPerJobLimit", "QOSMinGRES"])
def test_a_limit_that_sbatch_enforces_stops_the_study(
    make_cluster: MakeCluster, limit: str
) -> None:
    cluster = make_cluster({"runs": {"scheduler": "slurm", "count": 2}})
    script_solver(cluster)
    (tools := cluster.home / "tools").mkdir()
    refusal = f'echo "sbatch: error: {limit}\nJob violates accounting/QOS policy" >&2; exit 1'
    for name in ("sbatch", "squeue", "scancel", "sinfo", "scontrol"):
        (tools / name).write_text("#!/bin/sh\n" + (refusal if name == "sbatch" else ""))
        (tools / name).chmod(0o755)
    cluster.environment["PATH"] = f"{tools}:{cluster.environment['PATH']}"
    assert cluster.start_run().wait(60) != 0
    assert "the study was stopped" in said(cluster) and limit in said(cluster)


def test_a_quiet_sbatch_still_names_its_job(slurm: Slurm, make_cluster: MakeCluster) -> None:
    spec = {"poll_interval": 0.5, "options": ["--quiet"]}
    cluster = make_cluster({"runs": {"scheduler": "slurm", "count": 2, "slurm": spec}})
    cluster.environment |= slurm.variables
    script_solver(cluster)
    assert cluster.start_run().wait(90) == 0
