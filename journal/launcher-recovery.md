# A launcher that can be killed

**The problem.** The launcher must restart without losing or doubling a run, and must be able to end
every process of a job that an earlier launcher started.

**No state of its own.** It claims an attempt in the ledger before it starts a job, and the job carries
the attempt's number, so a job that starts late is refused at the door. Each step then compares the
ledger's open attempts with the scheduler's jobs. On Slurm the list is one `squeue`. Locally it is
`/proc`: a job is the processes in its session, and those with its mark in their environment, since
MPI launchers may move ranks to other groups or sessions.

We considered a small parent process for each job, which would keep the exit code across a restart.
We did not build it: it is one more process that can be killed, and would need the search of `/proc`
as a fallback anyway. The price is that an adopted job's reason lacks its exit code, and that a solver
which dies while no launcher runs is given the benefit of the doubt.

**What a trial changed.** At first, an open attempt with no job was always given up. We ran 1,500 runs,
100 at once, with a fifth of first attempts dying, while killing the launcher and sometimes a server
about once a second. Every run was counted once, but 982 attempts were resubmitted where about 300
had died. The rest had been claimed by a launcher that was killed before it could start them.

A job's work directory is made before it starts, so a claim with no directory has surely never been
started, and the next launcher now starts it under the same number. With that, a like trial had
resubmitted 249 attempts after 1,220 runs, which is the fifth that die.
