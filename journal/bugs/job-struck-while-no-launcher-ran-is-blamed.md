# A job that was pre-empted while no launcher ran was blamed

**How it showed.** By reading. The servers fence a silent solver, and count that against its run until the launcher says otherwise. A launcher that
started after the job had ended never did.

**Found by.** Someone reading the code. Who it was is not recorded.

**Cause.** It ignored every ended job that it had not seen running.

**Fix.** From Slurm's first list, it also takes those that were pre-empted or lost a node. Slurm lists them for `MinJobAge`, five minutes by default.

**Test.** `SlurmJobs.ThoseThatWereStruckDownWhileThereWasNoLauncherAreFoundBlameless`.
