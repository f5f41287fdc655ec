# The next state: beside the old one, or in place

> **Superseded.** Both designs lost to [frozen keys](frozen-keys.md).

[experiments/folding](../experiments/folding/README.md) says how to build both designs.

A primary folds a proposal before it knows that it will commit. It can build the next state beside the
present one, which doubles the memory. Or it can overwrite the state, and when a proposal fails rebuild
it from the checkpoint and the log.

## The trial

`experiment-folding beside` and `experiment-folding in-place` play whole studies through the shipping
estimator, on four shards of `scripts/bench throughput` (3,920 cells x 20 steps each). **This is a
stand-alone program on one thread. Updating in place was never run in the cluster,** so the times are
CPU time for an epoch, not acknowledgments. Its checkpoints and logs are in memory, which flatters its
aborts. Both end with the same bits. Three trials each, side by side on a busy machine:

| | Beside | In place |
|---|---|---|
| Bytes a series | 258 | 137, with one shard in 16 copied for its checkpoint |
| **Batches of 100, 4,000 runs** | | |
| ns a value | 3.2, 3.4, 3.6 | 3.4, 3.5, 4.2 |
| Median epoch, ms | 77-84 | 77-98 |
| Slowest epoch, ms | 669-717 | 699-741 |
| Undoing a proposal, median and worst, ms | 0 | 143-156, 397-616 |
| **Batches of 4, 1,000 runs** | | |
| ns a value | 11.7, 13.3, 13.9 | 10.4, 11.6, 11.9 |
| Median epoch, ms | 12-15 | 11-13 |
| Slowest epoch, ms | 63-71 | 55-71 |
| Undoing a proposal, median and worst, ms | 0 | 526-597, 770-1,007 |

We expected in place to be clearly faster, since it touches half the memory. With large batches it is no
faster at all, and with small ones about 13%. The kernel writes the new state with streaming stores, so
a second copy is never read in. (In place used the same stores; ordinary ones might suit it better.)

## Why beside stays

In place wins on memory, by nearly half. It loses where a study is least able to wait.

- **A failed proposal costs 40 to 80 small epochs,** before any reading from disk. Proposals fail when a
  rank dies or shards move, and then *every* primary would replay its whole log, not only those that take
  over. Small batches are the ordinary case: a paced study commits a few runs at a time.
- **Maps could not be read during a fold.** The published state would be gone from the start of each
  proposal until its publication, which under load is always. Readers would wait, or replay from disk.

A study that does not fit twice can add ranks or choose `compact`.
