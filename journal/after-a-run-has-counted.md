# After a run has counted

## The problem

A solver often writes its own files after `finish`. It [was killed a minute later](bugs/a-solver-that-is-still-writing-is-killed.md), and what it had written was collected as if whole.
But solvers also hang there, as in `MPI_Finalize`, and the study must finish.

## The options

None was measured: they differ in what they get wrong.

| Option | Verdict, by argument |
|---|---|
| Never kill a counted job | One hang holds the study for ever. |
| A longer fixed time | Every hang costs all of it. |
| Watch its work directory | A solver may compute for minutes, or write elsewhere. |
| Kill only an idle job | A hung MPI rank spins, and a monitor that a script left running writes for ever. |
| **Kill an idle job after a minute, and any after an hour** | Chosen. An `exit_timeout` that is set remains a fixed limit, for all but idle daemons. |

Idle means that its processes wrote nothing, waited for no disk, and used under a hundredth of a core. Only the local scheduler can see that. Elsewhere, not knowing is not taken for idleness.

What a command leaves in the background is as often a daemon or a monitor as work. So it has a minute, and longer only while it uses a tenth of a core. If it is idle for 10 s with no file open for writing,
it is killed and the run's files are collected, or else one `ssh` master would hold back every run's results.

Any other kill leaves the files in the work directory. It is recorded in `launcher/bad-endings` first, so that no later launcher collects them. The same record has each counted job that failed, for the report.

## What it costs

- A solver that spins after `finish`, or hangs on other nodes, holds its job for an hour, where it was a minute.
- A script that leaves a monitor writing holds its job for a minute, and the monitor's files stay in the work directory.

## What remains

- The watcher's mark tells of [a command that died unseen](bugs/a-job-that-dies-unseen-is-collected.md), but not of what a command had left in the background.
- Slurm and `mpirun` kill a job's background processes themselves, and do not say so.
