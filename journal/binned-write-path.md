# What it costs a rank to take in and count a binned field

[The codes](binned-codes.md) and [the files](binned-fields.md) have their own entries. This one follows a value from the socket to its histogram.

## The problem

Binned fields ran from end to end, but had never been profiled, nor run at Lockgate's width. In their [first whole study](binned-fields.md#the-first-whole-study-before-any-tuning), the servers' memory had hardly fallen.
Working through Lockgate on three ranks, where a shard has 20 million series, showed four faults before any was met:

- The cap on an epoch counted floats, so every epoch would have had one run. So would every epoch with a late shard.
- Counting one shard's log would take about 30 s, over half of it waiting for a disk of 500 MB/s. A rank counted one at a time, and has 16 to count in every 256 runs at first.
- Commits waited once a log was 64 runs overdue. On a saturated rank with very wide histograms, they were then seen to stop for 30 s at a time.
- A count shared two threads with scrubbing and new copies, and [could queue behind them](bugs/commits-wait-for-queued-checkpoints.md).

## How it was measured

`scripts/bench codes` plays 4,000 unpaced runs of 334,000 cells and 16 steps into two ranks. The servers and the solvers shared six cores of an Emerald Rapids, and its disk,
with builds and other benchmarks. The load was 50 to 170 on 32 cores, and the same program's CPU time varied by a tenth. So a change is judged by the thread or the function that it touched, and not by the total.

Since the solvers never rest and counts have a low priority, the ranks were always behind. Their logs were therefore up to twice as long as in a paced study, which lowers the bytes written and raises the disk.

## Keeping wide shards from holding up commits

| Choice | Why, and what else was considered |
|---|---|
| Checkpoints, their transfers and their deletions have a lane of their own. | A job that changes lanes once it is urgent would need every loop to find queued jobs. A lane with nothing else in it needs no urgency. |
| Up to four logs are counted at once. Each further one must be another eighth of a state overdue. | Splitting one shard among threads would need its sections buffered, to keep their order. Without the eighth, shards that fall due together would take the disk together. |
| If the disk has room, a log may grow to 4.5 states before commits wait, and not 2.5. | A longer log costs less to count for each run, so a rank that is behind speeds up by itself. With no limit, an overloaded rank would fill its disk. |
| Only the budget for records limits an epoch of codes. It goes by the last records' real sizes. | The cap of 650 MB still counts the fields that are not binned. |
| A late primary's epoch must fit in a frame at the worst size, and in its memory at the usual size. | The exact sizes would have to travel with each seal. The usual size is never taken as less than an eighth of the worst. |
| A stop gives up the counts that are under way. | A start does not need them, and they would outlast a stop's patience. |
| After 10 s without a run or a reader, a rank counts what is left. | A finished study then needs a third of its peak disk, and its maps read no log. Backups must ask for these checkpoints, since no record follows to tell them. |

With 3 million cells and 8 steps, so that a shard's chain was about as wide as Lockgate's, 400 runs and 32 counts gave an `ack_p99_s` of 0.44, and each rank took 0.32 GB.

## The roofline

This is for `valley` at 1 cm. A value's code takes 0.33 bytes, and its share of the checkpoints about 0.15 bytes in each copy. The floors are calculated, at 10 GB/s for each pass over the bytes, except that of the increments, which is measured.

| ns a value | Floor | Before | After |
|---|---|---|---|
| The loop: 1.3 bytes through the cipher and the kernel, and checking each part | 0.3 | 1.27 | 1.35 |
| Making records: one copy and one checksum | 0.07 | 0.41 | 0.26 |
| Checking and syncing them, and moving them out of shared files | 0.05 | 0.32 | 0.32 |
| Counting: 0.38 to increment, 0.3 to decode and to repack, and 0.1 to read and check | 0.8 | 1.80 | 1.74 |
| **The ranks** | **1.2** | **3.88** | **3.70** |
| The coordinators and etcd, which spend 6 ms on a run whatever its size | | 1.16 | 1.24 |

*Before* is after the changes above, at a load of 58, and *after* is with those below too, at a load of 190. At other loads the ranks took from 3.3 to 3.8 ns with most of those changes. So the total shows little, and the table below is the better guide.

Two thirds of the last row is each run's key exchange, in P-384, which [is the site's choice](cost-of-a-run.md). At Lockgate's size the whole row is 0.01 ns.

What stands in the way of the floors is mostly not arithmetic. The kernel's share of the loop is 0.5 ns, for copies, zeroed pages and wake-ups. The rest of the loop is flat: the cipher is a fifth of it, and `reconcile` an eighth.
On a core alone, counting takes 1.0 ns without its reading, and the busy machine added about 40% to that. On noise the disk is the limit: it was saturated, at 1 GB/s of reads and writes, while half of the cores were idle.

## What each change gained

| Change | What was measured | Before | After |
|---|---|---|---|
| Staging for codes has a floor of 32 MB, and not 512 | The ranks' memory on normal values, in `throughput`'s shape. The first figure is from another machine, and includes the coordinators. The second had a floor of 48 MB. | 4.6 GB | 1.24 GB |
| A record's windows are written straight from the staged parts, which are prefetched | The compute threads, ns | 0.41 to 0.45 | 0.24 to 0.25 |
| Large reads are whole blocks, and summaries reuse their buffers | `memmove` in the counting threads, share of all CPU | 4.1% | 2.2% |
| A window is checksummed just before it is used | Splitting its entries; the checksum itself | 1.9%; 1.6% | 1.1%; 2.7% |
| The decoder prefetches as many lines as the last run's blocks took | Counting normal values in `quorra-binned-speed`, ns. The valley did not change. | 1.54 | 1.22 |
| A part's strips are checked four at a time | Checking the valley there, ns | 0.093 | 0.062 |
| Records of over 512 kB go to their shards' own files | Moving records out of shared files, ns | 0.09 | 0.00 |
| A scan holds 256 kB for each record, and transfers and checks hold less | The ranks' memory on the valley | 0.76 GB | 0.57 GB |

## The result

These are two alternated pairs of `scripts/bench codes`, at loads of 190 to 350. Both sides are the same build. Every answer passed its check.

| On the valley | `error = 2` | 1 cm | Ratio | Aim |
|---|---|---|---|---|
| All servers, ns a value | 19.6 and 22.7 | 4.9 and 5.1 | 4.0 and 4.4 | **5: missed** |
| The ranks alone | 18.0 and 20.9 | 3.7 and 3.8 | 4.9 and 5.5 | |
| The count once idle, which those leave out | | 0.3 and 0.5 | | |
| The ranks' memory, GB | 3.7 and 3.5 | 0.50 and 0.44 | 0.14 and 0.12 | 0.15 |
| Bytes sent a value | 4 | 0.33 | | 0.4 |
| Bytes written a value | 2.96 and 2.94 | 1.00 and 1.01, and 0.08 once idle | | 1.3 |
| Bytes read a value | 1.19 and 1.16 | 0.92 and 0.94 | | |
| Disk at its peak, bytes a series | 1,400 | 850 and 800 | | |
| Acknowledgments' p99, s | 6.8 and 10.3 | 1.0 and 1.1 | | |

The miss is the cost of a run, which is a quarter of the whole when a run has only 5 million values.

A trial of `paced` at Lockgate's share, with 30 runs in flight, spent 0.087 s a run in the ranks and 0.036 s in coordination. It was too short for any count. With those it would come to about 5 ns a value.

## Beside the last release

This is `scripts/bench codes`, three times on each commit in turn, on an idle EPYC of 32 cores. The old commit was given the new benchmark and solver. Every answer passed its check. The table gives the medians, with the ranges.

| On the valley | `dea97ece`, `error = 2` | `aa2a89b9`, 1 cm | Ratio | Aim |
|---|---|---|---|---|
| Million values a server CPU-second | 44.9 (44.4 to 45.5) | 212 (208 to 213) | 4.7, or 4.5 with the count once idle | **5: missed** |
| The ranks' memory, GB | 4.00 (3.96 to 4.02) | 0.61 (0.58 to 0.62) | 0.152 | **0.15: just missed** |
| The library, ns a value | 4.2 (4.2 to 4.6) | 4.6 (4.6 to 4.7) | 1.09 | **1: missed** |
| Bytes written a value | 2.97 | 0.91, and 0.08 once idle | | 1.3 |
| Disk at its peak; at the end, bytes a series | 1,400; 1,240 | 1,220; 350 | | |
| Acknowledgments' p99, s | 3.4 (3.2 to 4.2) | 0.58 (0.56 to 0.72) | | |

Of the 4.7 ns a value, counting takes 2.1, the ranks' loops 1.0, the coordinator 0.9, records 0.4 and syncing 0.2.

## What failed

**The increments cannot be made faster.** They are the largest single cost. A separate loop, on a core alone, took 0.38 ns for each, which is one store a cycle.
Working out the places two runs ahead took 0.38, and so did loading two places at once. Storing pointers took 0.42, gathering and scattering 0.42, and counts of 32 bits 0.40.

**Checking a window late only moved the wait.** The data arrives in memory, and whoever touches it first waits for it. The change stays because it costs nothing.

**The small staging at first slowed busy studies,** to 23 runs a second on normal values, where the disk allowed 33 to 50. The leader gives a batch half a second to grow to half of the staging. It reckoned with the whole budget, most of which is only for unbuffered runs,
and so waited in every epoch for more runs than any rank would stage. CPU time did not show that. The idle cores did.

**Counting later does not suit floods.** With a state taken as at least 256 runs' records, and not 128, normal values took 8.4 ns in the ranks for 9.9, and wrote 2.9 bytes for 3.4. But the peak disk rose from 1,350 bytes a series to 1,760.
A flood's state soon outgrows either floor, so it would gain little, while its first maps would cost twice as much for the first 800 runs. In a watched study those maps can cost more than all the counting. The floor stays at 128.

## Not tried

- Each checkpoint is read three times: back by its primary, again to be sent, and back by the backup. Dropping the first would save a fourteenth of the disk's traffic. But a primary would then delete its log on the word of a write that nobody had checked.

## Other data

These are single trials of `codes` with 167,000 cells, on blends of 18 ANUGA runs of a dam breach, at the cells that are seldom dry. The recording is not in the repository. The ranks' time includes about 0.4 ns more for each run's messages than at the full size.

| | Sent, bytes a value | Written | Ranks, ns | Disk at its peak, bytes a series | Once idle |
|---|---|---|---|---|---|
| At 1 cm, with steps 15 s apart | 0.30 | 1.01 | 3.9 | 850 | 320 |
| Steps seven times as far apart | 0.38 | 1.20 | 4.4 | 940 | 310 |
| Cells numbered at random | 0.46 | 1.30 | 4.4 | 1,070 | 310 |
| Turbulence: noise of 10 cm added to every value before the blending | 0.76 | 2.03 | 6.5 | 1,210 | 310 |
| At 3 mm, with the idle count included | 0.37 | 1.28 | 5.3 | 1,760 | 690 |
| Normal values, in 125,000 cells and 20 steps | 1.16 | 3.2 to 3.4 | 8.8 to 9.9 | 1,350 to 1,500 | 450 |

Roughness costs traffic and CPU, but leaves the histograms as they were. A finer error does the opposite.

## A second pass

This pass used four cores of an Emerald Rapids, at loads of 10 to 140. The kernel's figures are the least of 8 to 12 alternated trials of `quorra-binned-speed`.

A profile of the valley gave the ranks 3.1 ns a value, and it was flat. The increments took 0.48, the cipher 0.22, decoding 0.22, checksums 0.16, copies 0.17, and repacking the counts 0.12. The operating system took 0.94. Nothing else took 0.1.

| Change | What was measured | Before | After |
|---|---|---|---|
| Counts are loaded and stored as vectors. With AVX2, GCC had copied each through memory in halves, and the next load waited for both. | Counting normal values with AVX2, ns | 2.60 | 1.79 |
| The widths of 16 groups of counts are found together, with no branch for an empty group | Counting heavy tails, ns. The valley did not change. | 4.21 | 3.68 |
| Sensitivity gathers its summands from a table of the block's codes | Counting with three inputs, ns | 3.45 | 2.53 |
| Four blocks are decoded at a time, and not eight, so that 1,024 runs' rows take 512 kB | Counting the valley with a second cache of 2 MB, ns. Smaller caches were not tried. | 0.94 | 0.91 |
| Staging works out an attempt's room only when it might get a slot, and not for every sender in every pass | The share of the servers' CPU that those passes took, with 300 runs attached | 5.8% | not profiled again |

### The disk's peak

A whole Lockgate peaked at 801 GB for two copies, against an aim of 700. The peak comes at the end, when the states are largest and the logs average one state each.
So a log that is as large as its state is now counted after 640 runs, and not 1,024. A lower ratio of log to state would also have added counts early in a study, when the disk is far from its peak. A log of wide histograms is still small at 640 runs, and is left alone.
Log files are also smaller, down to a sixteenth of a state, while they keep 128 MB. Less of the oldest file then waits for the next checkpoint.

These are single trials of `codes` with 33,000 cells and 30 runs at once. So that they behaved as wide shards do, they were built with no shared files and no floor of 128 MB.

| Counted after | Disk at its peak, bytes a series | Checkpoints | Written; read, bytes a value |
|---|---|---|---|
| 1,024 runs, with large files | 769 and 757 | 171 | 1.12; 0.97 |
| 768 runs | 694 | 188 | 1.16; 1.08 |
| **640 runs** | **647** | 207 | 1.19; 1.19 |

In proportion, Lockgate would take 680 GB, which has not been measured. The price is a fifth more checkpoints, or about 0.1 ns a value by calculation. A first map gains, since it has fewer runs to add up.
Where records are small enough to share files, the peak did not fall: it was 833 at 1,024 runs, and 835 at 768. Those files may waste whatever the plan allows.

### Other data in the kernel

These are nanoseconds to count a value, 512 runs at a time, as the least of four trials.

| The valley | Renumbered | Steps seven times as far apart | 3 mm | One run in 100 diverges | Heavy tails | AVX2 | No vectors |
|---|---|---|---|---|---|---|---|
| 1.03 | 1.06 | 0.95 | 1.77 | 2.87 | 3.80 | 1.37 | 4.71 |

On normal values, one pair of `throughput --cells 125000 --runs 2000` gave 98 million values a server CPU-second at 1 cm, and 32 million with `error = 2` in the same build. The library took 4.5 ns for 5.3.

### What else failed

**Decoding between the increments.** The increments use every store and few other instructions, so we expected the next step's decoding to hide among them, and a row to take half the time. The commit "Try decoding the next codes between a block's increments" does that.
The valley took 0.97 ns for 0.98, and normal values 1.60 for 1.53. The profile showed the time at the wide loads. They probably wait behind earlier increments whose addresses agree in the low 12 bits. Decoding one block at a time, without the mixing, was no faster either.

**A faster encoder.** Finding a block's four extremes in one reduction took 0.86 ns for 0.82. Finding them for a whole strip first, and swapping rows in place of copying them, took 0.79. The encoder is bound by its number of vector operations, so neither was kept.

**Not built.** Rows of 16-bit codes should save about 0.12 ns, but need a second decoder for levels and diverged runs, and a way to change over in the middle of a strip. By calculation, sorting networks and counting by bit planes both take more than one cycle a value, which is what an increment takes.

### Beside the last release again

This is `scripts/bench codes`, three times on each commit in turn, on an idle EPYC of 32 cores, as [before](#beside-the-last-release). Every answer passed its check. The table gives the medians, with the ranges.

| On the valley | `dea97ece`, `error = 2` | `cb94b0cb`, 1 cm | Ratio | Aim |
|---|---|---|---|---|
| Million values a server CPU-second | 42.2 (40.9 to 43.3) | 244 (235 to 245) | 5.8, or 5.6 with the count once idle | 5 |
| The ranks' memory, GB | 4.05 (4.01 to 4.06) | 0.55 (0.54 to 0.56) | 0.135 | 0.15 |
| The library, ns a value | 4.6 (4.4 to 5.2) | 4.1 (4.1 to 4.2) | 0.90 | 1 |
| Bytes written a value | 2.97 | 1.00, and 0.06 once idle | | 1.3 |
| Disk at its peak; at the end, bytes a series | 1,410; 1,280 | 930; 350 | | |
| Acknowledgments' p99, s | 3.5 (3.3 to 3.9) | 0.80 (0.69 to 0.83) | | |

Of the 4.1 ns a value, counting takes 2.0, the ranks' loops 1.1, records 0.4, syncing 0.3 and coordination 0.3.
**Most of the gain is the coordinator's,** which fell from 0.9 ns to 0.2 once solvers [shared their keys](cost-of-a-run.md). The ranks take 3.8 ns, for 3.7 before. But they now write more checkpoints, and the old commit was 6% slower on this machine than on the last.
Counting takes 1.2 ns on the Emerald Rapids, and we do not know why it takes 2.0 here.

## A third pass, on EPYCs

**The problem.** At Lockgate's full share and pace, on an idle Zen 5, the flood took 133 ms a run and Melissa 186. That is 1.40 times Melissa's speed, and the aim of 3 needs 62 ms.
**This pass gained 2 to 5% of a whole study, which is hardly more than the trials' own spread. The aim is still missed.**

### Why counting was slower on an EPYC

The idle EPYCs of this pass, whose counting again took 2.0 ns a value, were Zen 3s: family 25, with no AVX-512 and a second cache of 512 kB. The earlier ones probably were too.
`quorra-binned-speed` counts the valley in 1.39 ns there, and in 0.7 to 0.8 on a Zen 5. So most of the difference is in the kernel, and not in the operating system. We did not find which of its loops is slow on a Zen 3.

We had suspected stores that are forwarded to the next increment of the same bin. On the Zen 5, a bare loop took 0.33 ns for each increment whether every run had the same bin or they were spread over 200.
Counts of 8, 16 or 32 bits, loading eight places first, and places of 16 bits all took 0.30 to 0.34. Loading four counts before storing any took 0.32 to 0.37. A cycle was 0.285 ns.

### What each change gained

These are from a Zen 5 at loads of 25 to 70. Old and new ran at the same time on the same cores, and `perf` gave each function's time. Each is a single trial.
Figures in ms are for one run of `paced --family valley --absolute-error 0.01 --runs 80 --windows '' --window-s 40 --concurrency 100`. The cores were shared, so they are higher than an idle machine's.

| Change | What was measured | Before | After |
|---|---|---|---|
| A run's four blocks stay in registers, cursors lie by step, and three lines are fetched eight runs ahead | Decoding 640 runs in `quorra-binned-speed`, ns a value | 0.45 | 0.35 |
| | The same with AVX2 | 0.57 | 0.47 |
| Extremes are first sought as if no code were negative | Finding them with AVX2, ns a value | 0.22 | 0.17 |
| Ten strips of a part are checked at once, and not four | Checking, ns a value, on an idle Zen 3, three times each | 0.066 | 0.044 |
| A bundle's parts are all loaded before any is walked | Sorting by strip, and the copies that follow, ms | 7.1 | 3.7 |
| A rank's pool uses huge pages from 16 MB on, and not from 128 | Direct writes of records, ms | 3.0 | 1.6 |
| A log's windows are fetched two ahead, and their pages found eight ahead | Checksums and their caller, as a share of counting, with one run in each record. The later trial also had the huge pages. | 6.4% | 4.0% |

The walk through a part had prefetched all of it, and still spent 77% of its time waiting for each strip's size. Prefetching eight parts at once gained only an eighth. Real loads did what the prefetches had not, and we do not know why.

### Whole studies

`d2046453` and the same with these changes ran three times in turn, on idle Zen 3s. The hosts took cycles from some trials of each. Every answer passed its check.

| | Before | After |
|---|---|---|
| `paced` on the flood with `--runs 400 --windows '' --window-s 30 --concurrency 100`, million values a CPU-second | 190, 177, 200 | 203, 200, 195 |
| `codes`, million values a CPU-second | 253, 250, 215 | 255, 262, 221 |
| The ranks' memory in `codes`, GB | 0.56, 0.55, 0.55 | 0.59, 0.59, 0.57 |
| A first map in `maps --runs 1000 --cells 250000 --steps 8 --rounds 5 --absolute-error 0.01`, ns a cell | 1,416, 1,488, 1,496 | 1,336, 1,328, 1,440 |
| Counting in `quorra-binned-speed`, ns a value | 1.39, 1.41, 1.39 | 1.46, 1.47, 2.07 |

**On a Zen 3 the new kernel is 5% slower by itself,** leaving aside the last trial, in which everything was slow. Counting in a whole study was no slower there: 2.02, 1.93 and 2.21 ns, for 2.03, 1.99 and 2.25.
We tried eight variants on a Zen 3: blocks in memory or in registers, other distances for the prefetch, eight blocks at once, and the old search for extremes. Their best trials took 1.42 to 1.52 ns, and the old kernel's 1.40.
The new kernel stays for its gain on the Zen 5. **None of these changes has been timed on an Intel processor.**

### What failed

| Trial | Result on the Zen 5 |
|---|---|
| One formula, with no branch, for blocks of codes and of changes | A map took 646 ns a cell, for 615. |
| Prefetching the next step's codes between the increments | Decoding fell from 0.38 ns to 0.33, and the increments rose from 0.57 to 0.64. |
| Finding the blocks of 8 or 16 runs first, and then decoding them | Decoding for a count fell from 0.35 ns to 0.31, but a map rose from 535 ns a cell to 680. |
| Eight blocks at once | Within the noise. |
| Prefetching two lines of a run's codes, and not three | Decoding took 0.70 ns, for 0.33. |
| Frames of 16 to 64 kB from the pool | The ranks took 60 ms for 65 in one trial, with the huge pages. In the next they gained nothing over those, and had more page faults. |
| The cipher loads its text, in place of prefetching it | 6.8 ms, for 5.7. |
| The cipher prefetches into the first cache | 4.9 ms, for 5.7. It was left out, since every link uses that code, and we could not time it on an Intel processor. |

### What stands in the way

These are the idle Zen 5's figures before this pass, from the whole `paced` study. The increments are calculated from the bare loop.

| ms a run | | |
|---|---|---|
| Receiving, copying to the backup, and syncing | 50 | In a profile, the operating system had two fifths of it, and the cipher a tenth. No function of ours had more than 5%. |
| The increments | 13 | One store a cycle |
| The rest of counting, and moving checkpoints | 41 | Decoding is about 8. |
| Coordination | 29 | 14 of these are spent when idle too. |
| **All** | **133** | The aim is 62. |

The first two rows alone are 63 ms. So with free decoding, free checkpoints and no coordination, the servers would still just miss the aim on that machine.
Going further needs fewer bytes to cross the sockets and the disk, which means a change of the format or of what counts as a copy.

## Before release 0.6.0

`dea97ece` and `881c48ad` ran in turn, three times each, on an idle EPYC of 32 cores: a Zen 3, of family 25 and model 1, with no AVX-512. The old commit was given the new benchmarks and solver.
Every answer passed its check. The tables give every trial in its order, and the ratio of the medians.

| `scripts/bench codes`, whole | `dea97ece`, `error = 2` | `881c48ad`, 1 cm | Ratio | Aim |
|---|---|---|---|---|
| Million values a server CPU-second | 43.1, 42.7, 41.5 | 249, 242, 245 | 5.7, or 5.5 with the count once idle | 5 |
| The ranks' memory, GB | 4.13, 3.89, 4.04 | 0.557, 0.569, 0.597 | 0.141 | 0.15 |
| The library, ns a value | 4.85, 4.56, 4.70 | 3.97, 4.17, 4.12 | 0.88 | 1 |
| Bytes sent a value | 4.00 | 0.332 | | 0.4 |
| Bytes written a value | 2.96, 2.97, 2.96 | 1.00 in each, and 0.06 to 0.07 once idle | | 1.3 |
| Disk at its peak, bytes a series | 1,404, 1,423, 1,427 | 911, 975, 938 | | |
| Acknowledgments' p99, s | 3.6, 3.5, 3.3 | 0.72, 0.77, 0.89 | | |

These are much the same as [before the third pass](#beside-the-last-release-again). The memory has little margin: the three pairs gave 0.135, 0.146 and 0.148.

On normal values, the study was shortened to half of its cells, and kept its 4,000 runs.

| `scripts/bench throughput --cells 125000` | `dea97ece`, `error = 2` | `881c48ad`, 1 cm | Ratio | Aim |
|---|---|---|---|---|
| Million values a server CPU-second | 34.4, 36.0, 34.8 | 101, 101, 104 | 2.9 | **3: missed** |
| All servers' memory, GB | 4.67, 4.69, 4.77 | 1.08, 1.10, 1.10 | 0.23 | |
| Bytes written a value | 3.14, 3.13, 3.13 | 3.40, 3.41, 3.40 | 1.09 | |
| Acknowledgments' p99, s | 3.7, 3.6, 3.8 | 3.3, 3.2, 2.9 | | |
| The whole study, s | 31.5, 33.1, 33.9 | 37.8, 37.3, 35.4 | 1.12 | |

**On noise the codes take a third of the CPU time, but the study takes longer.** It wrote about 0.9 GB a second, so the disk is the likely limit, [as before](#the-roofline).
`throughput` stops its meter at the last acknowledgment, so the counts that were still due are left out. [The same trials](throughput.md#beside-050) also timed the other estimators.
