# A packed run hangs after its job is suspended and resumed

**Found by.** A model-run test of stopping and resuming, on real Slurm daemons, which failed in 4 of 25 tries.

**How it showed.** 40 s after the job was resumed, it still had runs that should take a second.

**Cause.** Slurm refuses new steps as soon as a job is suspended, but stops its processes about 2 s later. An `srun` that asks in between sleeps before it asks again, for about `SlurmctldTimeout`, and the resumption does not wake it. Of 30 plain `srun`s that were started around a suspension on 22.05, the last 23 had no step 12 s after the resumption. Nine more tries of the first test all passed, so none of its own failures was seen in a log. The new test showed the same symptom, with an `srun` in `poll` and no step.

**Fix.** The launcher hears of its own resumption by SIGCONT. A packed run that began in the 10 s before the suspension, and has not attached, starts again, uncharged. Nor does a suspension use up a solver's time to attach, as it did.

**Weighed.** `srun --immediate` would also fail steps that wait for a busy controller. A gap between the launcher's steps is no sign of a suspension, since copying inputs leaves one too.

**Cost and limits.** Up to 10 s of a run's work. A script's later `srun` can still sleep so, once.

**Tests.** `test_a_run_that_starts_as_its_job_is_suspended_does_not_hang` in `tests/reported/test_restore.py`, whose `srun` suspends its own job first, and `Packing.ASuspensionUsesUpNoTimeToAttach`.
