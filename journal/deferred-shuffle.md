# Should `send` finish behind the next step?

**The problem.** Each `send` makes a run's ranks meet: for a reduction that shares errors, and for the shuffle. At full size,
`send` took 15 to 27 ms a step, which was most of the 1.1 to 1.6% that solvers lost without faults. But those ranks were
64 threads that shared 8 cores with five other runs.

**What we built.** `experiments/deferred_shuffle` drives the shuffle that ships in three ways, under `mpirun`, and checks the blocks.

- **Blocking** is as it ships.
- **Deferred exchange** still agrees at once, but leaves the all-to-all to end in the next `send`.
- **Deferred both** waits for nothing. The reduction ends in the next `send`, so every rank learns of an error one call late. The
  exchange can begin only then, because ranks in different calls would disagree about its sizes. So it needs two sets of buffers.

The solver does ten iterations a step, and each rank's work in each varies by up to 30%. A *coupled* one ends each iteration with a
reduction, as real flow solvers do. There were 28 ranks of 125,000 cells, on an idle EPYC with 32 cores, and 80 steps of 18 to
25 ms. Each entry is the milliseconds that sending added to a step of the whole run: the median of four trials, and their range.

| Solver | Cells | MPI over | Blocking | Deferred exchange | Deferred both |
|---|---|---|---|---|---|
| coupled | block | memory | 0.5 (0.2-0.7) | 0.5 (0.3-0.7) | 0.4 (-0.1-0.7) |
| coupled | scattered | memory | 2.7 (2.4-2.8) | 2.5 (1.6-2.7) | 2.5 (1.3-2.6) |
| coupled | block | TCP | 1.2 (1.2-1.4) | 0.9 (0.7-1.3) | 0.5 (0.4-0.5) |
| coupled | scattered | TCP | 3.5 (2.8-3.6) | 3.4 (2.8-3.5) | 2.7 (2.4-3.1) |
| uncoupled | block | memory | 2.5 (2.2-2.8) | 2.2 (1.9-2.6) | 1.5 (1.2-1.7) |
| uncoupled | scattered | memory | 3.5 (3.1-4.7) | 3.7 (3.4-4.7) | 3.2 (2.9-3.5) |
| uncoupled | block | TCP | 3.9 (3.8-4.3) | 3.1 (3.1-3.4) | 2.1 (1.8-2.1) |
| uncoupled | scattered | TCP | 4.9 (4.8-5.0) | 4.5 (4.3-4.6) | 2.7 (2.5-3.0) |

**We kept blocking.** With a core for each rank, it costs a coupled solver at most 3.5 ms, which is 0.14% of Lockgate's step of
2.5 s. Most of that is copying, which the same core must do sooner or later. Deferring everything saves at most 0.8 ms, or 0.03%.
For that, an error would no longer come from the call that caused it, and every binding would need more callbacks.

**Where this could be wrong.** Ranks that never otherwise meet do pay for their imbalance at each `send`, and that grows with the
step. Deferring both saved such a solver up to 45% of the cost. And TCP here was loopback: a run that spans nodes on a slow
network also waits for the wire, which deferring could hide.
