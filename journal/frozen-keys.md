# Frozen keys

At the study's real pace, one run ends each second, and so each epoch has one run. To add that one value to a series, 0.2.0 read its
128 bytes and wrote them again beside the old ones. A profile of real ranks showed 10 ns a value in that copy, and 4 to 6 in classifying,
which read the same bytes. Melissa's whole server takes 4.4. A rank also needed two copies of its state.

**A slab's keys now change only at its rounds, so a commit appends codes and touches nothing else.**
[The architecture](../docs/internals/architecture.md#frozen-keys) describes it.

## The designs that lost

These were prototypes, timed in CPU nanoseconds a value on a shared Zen 5. The first table is one thread with one-run epochs, on 2.2 GB of state.

| | At 300 runs | 1,000 | 3,500 |
|---|---|---|---|
| 0.2.0 | 12.1 | 8.5 | 8.0 |
| **Longer epochs:** the same with 16 runs in each | 2.5 | 1.6 | 0.9 |
| Keys apart from counts, changed in place with an **undo log** | 5.5 | 4.1 | 3.2 |
| That, with a 16-bit copy of the keys | 5.0 | 3.1 | 2.5 |
| That, with 16 staged runs classified ahead instead | 4.2 | 2.0 | 1.3 |

- **Longer epochs** need no new code, but ten-second epochs give up the acknowledgment within 3 s, and keep both copies of the state.
- **The undo log** keeps 0.2.0's bits. But whenever a key moves, its tile must be classified again for every run ahead, which was 28% of all
  rows at 300 runs. Readers need a lock on each slab, and in the warm-up the undo log is a whole second copy. In a harness of a primary and its
  backup, over a whole study, it took 3.21 to 3.23 ns a value, against 2.06 to 2.37 for frozen keys. It is in
  [experiments/folding](../experiments/folding/README.md).
- **Classifying on arrival** reads the keys once for each run. It took 2.3 to 2.5 ns, against 0.8 in batches of 4 and 0.42 in batches of 16.

## What we changed from the prototype

- **The backlog is the log's own bytes.** The prototype kept a plain copy of each run's codes. Keeping the packed ones makes settling and replay
  the same code, and a dry slab's backlog is nearly empty. It costs unpacking, which is 3% of the fold on noise.
- **A slab's phase comes from its step alone.** A phase for each block of cells would give a slab several, depending on where it is cut. The price
  is that a study of one step has all its rounds at once, which costs about what every epoch did before.
- **Escapes wait as a summary, never as a list.** The prototype's list had no bound, and in sorted order every value escapes. Only the counts that
  are not 0 are stored, which comes to about 2 bytes a series on normal values, and under 20 in sorted order.
- **The warm-up is sorted as it goes,** every 6 to 11 runs, with slabs taking turns. So there is no moment at which every value is held twice.
  Its 33rd value is never stored, but makes the first markers symmetric, and keeps the first 32 runs exact.
- **An epoch is capped by bytes.** A round inside an epoch doubles its slab until publication. The leader knows when each step has its round, and
  ends the epoch before a tenth of a rank's state, or 256 MB, is doubled. That one rule also ends an epoch with the warm-up, and leaves small
  studies alone. An epoch's values are capped too, for the reason under [Memory](#memory).

## Accuracy

Half as many moves left smooth data as accurate as before, as the prototype had found. Two other things got worse, and both are now better than
in 0.2.0. Over three seeds of the whole benchmark, in random and biased order, the worst family's mean error is 0.195 to 0.198 points, as it
was, and the worst cell 2.85 to 2.88, for 2.85 to 3.0. No interval broke in any order. The table has rank errors in points at 4,000 runs, as the mean and the worst cell, with 4,096 cells of each family.

| | 0.2.0 | As in the prototype | Now |
|---|---|---|---|
| The 14 families, in random and biased order | 0.199, 3.0 | 0.198, 1.9 | 0.198, 1.9 |
| Whole numbers, likewise | 0.225, 1.2 | 0.264, 5.3 | 0.114, 1.1 |
| The families and 48 series of a dam break, in sorted order | 0.99, 15.4 | 1.37, 14.8 | 0.68, 7.5 |
| 256 series of the dam break, in sorted order | 0.80, 15.4 | 1.25, 24.8 | 0.65, 7.1 |

- **Whole numbers** were not among the prototype's families; a unit test caught them. An atom needs two markers, which took two rounds. But every
  value in a watched gap escapes, so a tie with the observed value is seen, and both markers are now placed at once.
- **In sorted order** a round's values all lie beyond the old extreme, and made one gap of a fifth of the runs. The summary now notes the extreme
  half way through them, and counts those beyond it, which gives a second exact marker. The worst cells had another cause: a new extreme that was
  an atom, as when a cell falls dry, got its marker a round late and with a loose count. Its ties are now counted too.
- **Values that close in on the median** from both ends remain as bad in the mean (20.7), and their worst cell rose from 55-61 to 67-70. Only
  [a stated error](../docs/reference/accuracy.md) helps there.
- **Rounds at growths of a third** would save a fifth of the rounds. The mean hardly moved (0.201), but the worst bound at 1,000 runs rose from
  12.8 to 15.6, where 0.2.0 had 11.7, and sorted order went back to 1.06. We kept the quarter.

## Speed

`quorra-estimator-speed` plays 4,000 runs on one thread, with 23 runs staged ahead. These are CPU nanoseconds on an otherwise idle EPYC with AVX2
and no AVX-512, as the range of three trials, with five to seven cases running at once. They are from before the last two changes in the list below.

| | 0.2.0, in epochs of 120 | Now, in epochs of 120 | Now, in epochs of 1 |
|---|---|---|---|
| Normal values, a value | 2.65-2.67 | 2.22-2.24 | 2.45-2.55 |
| The same in float64 | 5.2-5.3 | | 4.4-4.6 |
| The same with `compact` | 4.1-4.3 | | 4.4-4.5 |
| The spillway | 1.63-1.68 | 2.19-2.22 | 2.39-2.52 |
| Replay of normal values, a value | 1.78-1.94 | 1.12-1.14 | 1.26-1.36 |
| A map of five percentiles, a cell | 134-151 | 158 | 157-160 |
| The log of normal values, bytes a value | 0.553 | 0.563 | 0.563 |
| The spillway's log | 0.138 | 0.167 | 0.167 |

So one run at a time is now cheaper than 120 used to be. **We had aimed for well under 2 ns, and missed that.** About a third goes to classifying,
which on a Xeon with AVX-512 read memory at 8.6 GB/s. Another third goes to the 22 rounds, whose moves are 0.2.0's code.

The changes, on that Xeon while it was busy, so that only large differences mean anything:

- **Keys in registers.** We first took each run through a strip of tiles whose keys stayed in the first cache, expecting memory to be the limit.
  But a row then took about 75 instructions. With a tile's keys in registers while all runs pass, and a cheaper allocation for codes, epochs
  of 120 went from 2.56 ns to 1.97, beside 1.9 for 0.2.0.
- **Bit planes for similar codes.** On the spillway, packing and unpacking took a quarter of the fold, since each word waited for the length of the
  one before. Tags now come first, and two words are packed at once.
- **Overviews** take every few cells, and admitted the escapes of each tile that they touched. Gathering the cells first took every eighth cell's
  map from 42 to 36 ns for each cell of the mesh.

A single cell's time series has become slower, since each step must go through its backlog: 16 ms for 120 steps under ingest, for 9.

## Memory

`scripts/bench paced` gives each rank 2.6 GB of state, and stages 1.9 GB. Its peak comes while it hurries from one window to the next, when
staging is full and epochs are long. These trials had fewer windows than the benchmark has by default.

| | A rank's peak, GB |
|---|---|
| 0.2.0 | 20.7 |
| Frozen keys, with 24 runs staged. Former states may take an eighth, and a fifth may be doubled. | 6.37 |
| A sixteenth, and a tenth | 6.24 |
| At most 650 MB of values in an epoch, half the buffer pool's slack, and one buffer for each batch's codes | 6.31 |
| Those buffers from the pool | 5.96 |

Two steps did little because the heap kept its own peak of 0.75 GB, whatever the pool did, and the two peaks came at different times.

Dropping the last epoch's state as soon as it cost a sixteenth was a mistake for studies of few steps. In `scripts/bench query`, 8% of reads then
came an epoch late and were replayed from the disk. Until the next fold, that state may now use the room for doubling too, and 0.3% are.
