# Jobs are started that cannot reach the servers

**How it showed.** With packed runs and no `--host`, a solver on a second machine was still waiting after 45 s.

**Found by.** A model-run test of the documented limits.

**Cause.** The servers listened on loopback whatever the scheduler, and `quorra run` only warned.

**Fix.** A start that names no host takes this machine's, if its scheduler is `slurm` or `packed`. That holds for an allocation of one node too, since others may join it. The warning is gone.

**Cost.** Such a study is open to the network, behind its secret. `--host 127.0.0.1` closes it.

**Test.** `test_a_study_leaves_loopback_when_its_jobs_leave_the_machine`.
