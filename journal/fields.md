# One idea of a field

**The problem.** Every field had the study's cells and steps. A trial with OpenFOAM and FreeFem could send neither a wall's pressure nor a nodal
field. Nor could it make the two maps that a flood report wants, the peak and the arrival time. A solver could send its running maximum
as a second field, but that took 120 steps of state to keep one.

## Where a wall's values go

Only the last of these was built. The others were ruled out by arithmetic, and by reading what they would touch.

| Design | Against it |
|---|---|
| Pad every field to the largest | A wall of 12,000 faces would take as much as Lockgate's 8 million cells. |
| Give each place shards of its own | Shards would differ in their slabs. Sequence numbers, grants, handoffs and the log's tables all assume that they do not, and a run would have to reach the wall's shards from a sender of their own. |
| Cut every place over all shards | A small place leaves slabs with no cells, and one of fewer than 16 cells for each shard lies on the first ranks only. |

An empty slab is sent and logged like any other, at a few bytes. So the commit protocol, the handoffs, the log and the estimators did not change. Two
places had taken "no bytes" to mean "nothing": a staged part, and a stream's count of what it had queued. A third mistake got past
the reading, and seed 14 of the simulation found it: an empty slab began at the place's last cell, which is off a tile's boundary.

## Deriving before the shuffle

Each MPI rank derives from its own cells, in the solver's order. At the source's last step, the result goes the way of any other step. The
servers cannot tell a derived field from a sent one, so it is committed with the run for nothing. Deriving at the senders would have been as
short, but a source that is not kept would still have crossed the solver's network at every step.

Such a source makes no slabs, and the leader measured a run's progress in slabs. It would have given up any run longer than `step_timeout`.
Progress now counts the solver's calls.

Nothing is interpolated between steps. A front goes from dry to deep within one step, so a straight line would only pretend to know when. It also makes the
times few and tied, which the estimator likes: in the tutorial, every arrival time that was checked is exact.

## Never

The estimators need finite values, and interpolate between their markers. With 1e38 for "never", any estimate between the last real time and that
would be enormous. So "never" is stored as about one step after the last, and the coordinator maps each answer on its way out: the stored value becomes
infinity, and anything between becomes the last time. That mapping keeps the order, so intervals and rank errors still hold, and it errs towards an earlier
arrival. In JSON it is the word, because null already means that there are no runs.

Times such as 0.05 s are not floats, and a field that has been rounded cannot vouch for its ties, of which these fields are full. So such a
field is float64 by default.

The first test of this failed, and was itself wrong. It required an estimate with no rank error to equal a run's value, but the bracketed estimator may
interpolate between two neighbours.

## What it costs

`quorra plan` gives Lockgate 250 GB of state and 3.84 GB a run. Keeping only the peak and the arrival time, it gives 4.16 GB and 64 MB.

For the solver, keeping a value costs 0.4 ns, and deriving from one that is not kept 0.8 to 2.2 ns for one derived field. (One process, a million random
doubles, on a machine with a load of 110.) At first the arrival time cost 5.7 ns, in mispredicted branches. GCC makes vector code of these loops only once it
is told that comparisons do not trap. The time of the peak is still scalar.

**A study that uses none of this** was timed at 6491239 and at its parent, alternately, on a machine with a load of 110 to 400. These are millions of
values for each CPU-second, as the median and the range.

| Workload | | Before | After |
|---|---|---|---|
| 1,000 runs of 250,000 cells and 20 steps, five times each | Servers | 116 (88-125) | 125 (86-143) |
| | Solvers | 436 (325-504) | 506 (379-515) |
| 120 runs of 2,000 cells and 1,000 steps, three times each | Servers | 14.5 (13.8-15.4) | 13.8 (13.7-14.2) |
| | Solvers | 163 (159-174) | 156 (154-161) |

The first shows nothing but noise. The second is the worst case, since what was added is paid for each send. Callgrind counts 8,437 instructions
for a send of 2,000 cells, against 8,126 before. Neither has been repeated on an idle machine.

**On OpenFOAM's walls,** `scripts/bench openfoam --runs 100` found the same bits as the scalar estimator gives for the solver's own files, and no interval
that missed among 788,800. Ten runs were killed halfway. The mean rank errors of the pressure, its peak and the shear were 0.73, 0.67 and 0.74 points.

## Left as it is

- The error is the study's, and not the field's. In the demo, the p99 of the peak is at most one place from the exact one among 400 runs, and yet that is 1.8 m in the worst
  of 2,000 cells, and 36 mm typically. A small field could afford to keep every value. `Layout::spec_of` is where a field's own estimator would go.
- The ledger compares runs' meshes with each other only on the study's own place.
