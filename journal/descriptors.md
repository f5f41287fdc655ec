# Running out of file descriptors

**The problem.** With `ulimit -n 1024`, 300 runs of 8 senders want 1,200 links on each of two ranks. The listener
accepted until nothing was left, the rank's next `open` failed, and it took that for a failed disk. After each restart
the same senders called again.

**Three measures.**

1. The listener leaves the last 64 descriptors alone. The kernel hands out the lowest free number, so one `dup` shows
   whether they have been reached, and nothing has to be counted.
2. That alone could deadlock. A run needs all its links on every rank, and each rank would keep whoever called first. So
   the leader counts each attempt's links, and admits it whole or not at all.
3. A failover gives a rank more senders after they were admitted. The rank then keeps the attempts that come first in
   the order of staging, which all ranks share, and closes the others' links.

Two rivals to the third were weighed, and not built. Admitting for the worst case, with every sender on one rank, would
allow a 48th of the runs at Lockgate's size. Fencing the youngest attempts would throw away finished work.

**The result,** for 900 runs of 3 s, 300 at once, on a busy machine. `quorra plan` asks for 2,688.

| Limit | Before | After |
|---|---|---|
| 4,096 | | 10.6 s |
| 1,024 | Unfinished after 45 s; 24 restarts of ranks | 17.5 s; none |
| 512 | | 46.2 s; none |

**What failed.** A fixed reserve of 64 left nothing at all under a limit of 64, which an older test of the listener
uses. The reserve is now a quarter of the limit at most.

The change also disturbed a scenario of hung copying, which then failed. The first guess was that a new leader
cleared the copy's timer before it had handed out work. Guarding against that changed nothing, and was taken out again.
A trace showed the true cause: the download began again under the new leader, which measured from zero and took the
same 6,240 bytes for progress. `CopyTimer` now carries how far the download had come.

**Found later, by the seeds.** Once seeds could pick low limits, one of the first 32,400 hung. The leader had a
descriptor for one solver, and the one that was waiting on it had died without closing its link. It had no attempt, so no timer
watched it, and all the others were told to call again for ever. TCP would end such a link after a minute, but not that of a
suspended job. The leader now hangs up on a waiting solver that has not asked again for 3 s.

## The rules in full

These are the details of [the protocol](../docs/internals/protocol.md#attempts), as of 0.5.0.

Every link from a solver costs a rank a file descriptor. Each rank reports how many such links it can afford, and an
`Attach` says how many senders its attempt has. The leader admits an attempt only if all its links fit on every primary.

Links to keepers have 16 descriptors, and any that are free.

A rank that inherits shards may still be called by too many senders. It then closes the links of the attempts that come last in
the order of staging. All ranks share that order, so the first attempts always have all their links and can finish. If the leader
itself has no descriptor to spare for a waiting solver, it tells the solver to hang up and call again. It also hangs up on a waiting solver
that has not asked again for 3 s.
