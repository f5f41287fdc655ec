# Starting the next run before the acknowledgment

**The problem.** A run kept its cores through `finish`, its solver's exit and the launcher's next look. Under Slurm that
look came every 10 s. None of this time computes anything, and a slow acknowledgment adds to it.

**How the launcher learns that a run has sent its last step.** These were weighed, and only the last was built.

| Way | Against it |
|---|---|
| Ask the leader more often | Each answer lists every open attempt. The launcher had only just been made to ask less, to keep the coordinators cheap. |
| A file in the work directory | Hundreds must be polled, and NFS remembers for many seconds that a file was missing. |
| A datagram from the solver, its *notice* | It can be lost. The run then keeps its cores until it exits, as before. |

The launcher sleeps on that socket and on SIGCHLD, so it acts at once, and takes no more steps while nothing happens.

**Memory.** The launcher cannot see other machines, but the solver's ranks can. Each divides three quarters of the memory
that is available by its own peak, and the notice has the least of these. A run gives way only if its ranks, and those
that wait there already, are within that number. The quarter is a guess, for neighbours that are still growing.

**Do waiting ranks sleep?** Eight under `mpirun`, held in `finish` by pausing the servers, used 0.25 to 0.57% of a core each.

**What still costs.** A new run needs a claim and an admission, and both need a leader. A run that finishes during a
failover therefore frees its cores, but its successor waits for the new leader. In `scripts/bench packing` no run waited over 6.4 s. Claiming
runs ahead would hide it behind the solver's start-up, but such claims would have to be given back at each pause, and near the end of
an allocation or of the study. We did not build it.
