# How one rank's error reaches the others

## The problem

A send is collective. If one rank finds a NaN and returns, the rest wait in the all-to-all for ever,
and the job burns its allocation. If it aborts the job instead, the launcher sees an exit code and no
reason. And a rank may not be in a send at all: it may have called `finish`, or raised an exception.

## What we chose

Every call begins with the same five-number minimum: who has failed, who has withdrawn, which call
this is (and its negative, to get the maximum too), and who is ready. So ranks that have strayed into
different calls still meet, and can name both calls. Values are checked and converted *before* it,
and exchanged after it. On a failure the lowest such rank broadcasts its message, the first rank
tells the leader, and nobody returns until it has: the first rank to return usually aborts them all.

We considered two cheaper ways. The second was [built and measured](deferred-shuffle.md) later.

- **A status word in the all-to-all** saves the reduction, but ranks that name fields of different
  precisions would already disagree about the exchange's sizes. It would also make a sparse or
  skipped exchange dense.
- **Learning of errors one call late** lets ranks run ahead, but the same call would no longer
  return the same status everywhere, which is what makes a solver's error path simple.

## What it forced

- **A timeout on one collective.** A rank that abandons must join the reduction, or the others hang.
  But they may be inside one of the solver's own collectives, waiting for it, and then
  `quorra_abandon(...); MPI_Abort(...)` would never reach its second half. So the abandoning rank tells
  the leader itself, and waits for the others for 5 s only. MPI cannot match a blocking collective with
  a non-blocking one, so every reduction is an `MPI_Iallreduce`.
- **Waits that sleep.** That came with it. `MPI_Wait` spins, and 63 ranks spinning while the first
  waits out a recovery would take the cores that the servers need on a small machine. The adaptor
  naps for a fiftieth of the time waited so far. Four MPI ranks that waited 20 s for a stopped study
  used 0.27 to 0.56 CPU-seconds each, MPI's start-up included.
- **Waiting together.** A run too big to keep waits in `send` for room. A sender that waited alone
  would never hear that the attempt had been fenced, because only the first rank is told, and it would
  be in the reduction. So the ranks wait in rounds of 50 ms, and agree after each.

## The same reduction carries the leader's directions

A run of four or more ranks once waited 136 s for a server that was cut off from the other servers. Senders learnt of new routes
only from the server ranks, and one whose whole block lay on that server heard nothing but its heartbeats. The first rank could
have been told, but the others slept in the last reduction until the outcome. Handoffs needed the same path.

A link from every sender to the leader would have cost it 48 times the descriptors. So the reduction gained a sixth number, which
says that a broadcast follows, and `finish` repeats it until the outcome. A run without faults makes no more collectives than
before. The leader sends new routes only to sealed and unbuffered attempts, because it would otherwise repeat them to every run at
each move. With one host of four cut off for 40 s, a run of 12 ranks then waited 2.8 s, before there were handoffs.

The audit had missed this twice over: its solvers had one rank, and any one acknowledgment ended a fault. With 12 ranks it still
caught the old code only once in two tries, so that fault now waits for such a run to attach.

## A rank that fails alone

One that runs out of memory between two collectives withdraws, as one that abandons does. See [the bug](bugs/short-memory-aborts-or-hangs-attach.md).
