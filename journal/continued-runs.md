# Runs that outlast a job

## The problem

A solver that restarted from its own checkpoint was told that step 0 was skipped, and each planned exit cost an attempt.

## Where the first part waits

It could have stayed on the servers, as an attempt that sleeps. That is new state in the ledger and in every failover, and it holds staging while a job waits in a queue.
We chose files beside the solver's checkpoint. The last attempt sends the whole run, so it counts exactly once for the reason that any run does. Only this design was built.

## Two checkpoints that cannot be written at once

A save has the solver's own number, and the last three are kept. Whichever is written first, one number is then whole on both sides after a kill.
Each rank syncs its part, and only then does the first rank give the save its name. A unit test cuts the power or fills the disk at 3,600 random moments.
Files carry their attempt's number, because a job that was given up may only be suspended.

A refused save would be refused for ever, so the library leaves a mark, and the launcher sets the folder aside. The folder's name has the model's digest:
a check inside the save would not have kept the solver's own checkpoint from passing to another model.

Ranks must divide the cells as before. The slabs are in the cells' order, and could be dealt out afresh, but derived values are in each rank's own.

Runs of any length opened two ways to a wrong map, which are now refused. A solver that sends by time and forgets to resume would get the peak of its last job;
so the first time that a run sends is noted in its folder. And one that saves, leaves its loop and finishes would count as a short storm.

## What earns a free job

Exit codes alone would let a run loop for ever. Counting its sends would stop a solver that sends only at its end. So a job must save a higher number,
or change a file if the solver never saves, and `max_continuations` bounds both. We first demanded a strictly higher number. But a solver that is killed between its save
and its own checkpoint must reach that number again, so each may be repeated once.

"Higher" first meant higher than any job had saved. In [an audit](audit.md), a power cut took a solver's own checkpoint, which it had not synced, and every job that repeated saved steps cost an attempt.
A job is now compared with where the one before it left off. The job that falls back is free too, if it saved anything, but only from further on than the run has fallen before.
Were every fall free, a solver that never resumes, and whose jobs reach 98, 101 and 99, would get all of `max_continuations`. Syncing the solver's files for it was not built: they may be in another machine's cache.

## The feed

It does not save. It sees neither the solver's checkpoints nor which files a restart will write again, so it reads the restart folder when the last job has ended.
That costs the disk for one run's output.

## What a tester who had not written it found

Ranks that saved at different steps were refused, another study's folder was not used, and real Slurm's time limit cost no attempt.
Runs that send every step held, but for the mended solver and the trial below. Those that are sent by time, or may end early, counted without a part in these ways, each now in `test_partial_runs.py`.

| The solver | Now |
|---|---|
| saved, sent a last output or a field of one step, and finished | It has not reached [the end that it gave](runs-of-any-length.md#the-run-must-say-where-it-ends), so it is a pause, and earns a free job. We first counted the sends since the save, which missed the last row, and cost a storm that truly ended on a save one more job. |
| did not resume, but sent its initial state first, or began its clock anew | If the folder has its files, sends 1, 2, 4, 8 and so on must be as before. A digest of every send would cost a write to a shared disk each time. |
| loaded a later checkpoint than `resume()` had chosen | Its first interval may not be twice the earlier attempt's. To demand the same time would refuse adaptive time steps. [Two cases are let through](bugs/sound-continuations-begin-again.md). |
| kept its checkpoint elsewhere | The fresh folder had lost the note that refused it. That note now stays. |
| was fed, and wrote over its earlier output | The feed notes the first two frames before each job. |
| was fed, and copied a trial's output to its folder | A file that is older than the folder is not sent, if the file system says when that was made. |
| failed for good, was mended and retried | It had resumed the old solver's diverging values. A folder that was stuck is set aside; one that was still getting further is kept. |
| finished far from any save, and exited with 75 | [A pause too](bugs/a-run-that-finishes-and-asks-to-be-continued-counts.md). |

The feed had also refused a restart's repeated frames, and killed a solver 1.5 s into the checkpoint that it wrote at its time limit. A run whose folder was deleted earned no job until it had got as far as before.

## What it costs

`scripts/bench saves`, on a machine with a load average of 50 to 70. Each range covers the medians of three in C, C++, Fortran and Python, which do not differ.

| Cells × steps | Save, ms | Resume, ms | A plain write and sync of as many bytes, ms |
|---|---|---|---|
| 1,000 × 10 | 16 to 24 | 1 to 4 | 1 to 3 |
| 64 × 10,000 | 40 to 42 | 14 to 23 | 4 to 9 |
| 2,000,000 × 10 | 63 to 75 | 34 to 52 | 70 to 81 |

A small save is five syncs. A later save writes only the new slabs, and the derived values again.
