# Checkpoints and scrubbing beside commits

**The problem.** `scripts/bench checkpoint` missed its bar, and housekeeping took 10 ms a run in `paced`. All figures here are from a very busy machine.

**Removing files held commits up.** We expected the writing of checkpoints to. But most system calls of over 25 ms were `unlinkat`, on ext4 with `discard`, and appends stalled beside them.
A probe appended and synced 4 MiB while two files of 180 MiB were written or removed. These are its longest waits in ms, in three rounds:

| Meanwhile | |
|---|---|
| Removing at once | 45, 20, 42 |
| Truncating by 16 MiB | 20, 19, 30 |
| **Truncating by 4 MiB** | 10, 12, 9 |
| The same, resting as long as each step took | 11, 13, 9 |
| Writing at full speed | 27, 30, 31 |

So a file that is not in use and has no other name is freed 4 MiB at a time. And writing, fetching and checking a checkpoint pause during a commit (`RightOfWay`), but never for longer than the calm before it.

**Scrubbing** read 16 of the 20 MB that two ranks read each second, at 32,000 cells, where the background threads took 6.4 ms a run. Yet a running study replaces its files within minutes.
It now reads 1 MB a second in place of 8, or as much of those 8 as a round of 30 minutes needs while little is written. Damage is found that much later.

**Truncation** searched every record at every tick, for 1.4% of the ranks' time. It now remembers that all were needed.

**What is left.** In one `paced` pair at 24,000 cells, these changes together left the background threads 7.2 ms a run, where `48a8698c` took 9.6. The floor is 1.
`checkpoint` has not been run with them. A checkpoint is still copied twice as it is made, and read from disk three times.
Commits still wait for an overdue checkpoint that is written at a low priority.
