# One directory for all the jobs of a run

## The problem

Each job of a continued run got [a new tree](continued-inputs.md), and the launcher guessed which of the last job's files to carry over, to withhold or to rewrite.
A model's test of 0.6.0 found [nine ways](bugs/a-continued-run-lost-its-files-between-jobs.md) in which that went wrong, most of them with a wrong map.

## The design

A run's first job gets an ordinary tree, and later jobs work in that same one. A note lists what Quorra has put there, and all else is the run's own.
Before each later job the launcher takes out what belonged to the last one: its log, Quorra's marks and the dead ends. It then plans the tree as for a first job,
and makes only the pieces that are absent and that the run has not removed. So dead ends, tripwires and the door come from the usual code, and nothing is carried.

For `"fresh"`, whatever differs from the note is first moved to the last attempt's folder, apart from results. The same code then makes the inputs again.

## When to ask

These were weighed by argument.

| Option | Verdict |
|---|---|
| Always keep | A script that scales an input in every job, as the manual used to allow, would scale it twice in silence. |
| Ask every study with `continue_codes` before its first run | Safe, but it stops studies for which both answers are the same. |
| **Ask before a later job, if `"kept"` and `"fresh"` would give it other files** | Chosen. It compares bytes and names, so it is no guess. The run goes on from its checkpoint afterwards. |

## A job that may still be alive

Each job has a folder in which its watchers keep marks. The next launcher removes it if it is empty. That one call shows that the job has ended, or keeps it from ever beginning,
so an `sbatch` that failed or timed out costs no copy. Marks are ignored if the scheduler saw the job end, or if they are from the launcher's own machine and it finds no such process.

A solver lets go of its run before its job has ended. So an allocation does not claim a run while another's post still lists its last job.

A job that is still marked after all that may wake, and write by its current folder, by an open file or by a full path.

| Option | Verdict |
|---|---|
| Rename the folders | Its open files and current folder follow. |
| Put copies at the same paths | It writes by path in its successor's files. `{restart_dir}` is such a path. |
| Copies at new paths, with links from the old | The same. |
| **Copies at new paths, and a plain file at the old** | Chosen. Every late write fails, or goes nowhere. |

A path that the run has saved is then false. So the launcher searches the run's files for the old names, and begins the run again if it finds one. That guess can only cost time.
If it misses a path, as in a compressed checkpoint, the path leads to no folder. A solver that takes a missing file for "start from rest" would not notice.

## What it costs

A first job's inputs are synced, since a checkpoint must not outlast them. Unless the study says `"kept"`, each later job's inputs are read once, where they used to be copied.
A run that waits for its next job keeps its copies on the disk. A run that was under way in 0.6.0 has no note, and begins again.
