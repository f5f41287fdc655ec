# Reading a field whose state is on disk

## The problem

A [binned field](binned-fields.md) has nothing in memory. Every map read its strips' summaries from the checkpoint, and then every run in the log since. A viewer who followed one map paid for that
again at each refresh. An export asked for one step at a time, so it read and decoded each chain eight times.

Unless a section says otherwise, the figures are from a virtual machine with AVX-512, on three cores that other work kept busy (its load was about 110 on 32 cores). The values are the `valley` family at 1 cm, and a map has three percentiles.
Each is a single trial, so trust the ratios more than the times. `scripts/bench maps` repeats such reads.

## Watched maps

| Option | Why not |
|---|---|
| Keep the last answer, and update it | A percentile cannot be updated without its histogram, and the next question may be about another percentile. |
| Keep unpacked counts | Two bytes a bin, for some hundreds of bins a cell, against about 100 to 200 bytes packed. This was arithmetic, not a trial. |
| Update the kept histograms at every commit | The commit would pay for viewers who may have left, and an undone epoch would have to be taken out again. |
| **Keep packed summaries, as a private checkpoint of one strip and step** | We chose this. The code that counts a log into a checkpoint makes them, and the code that reads a checkpoint reads them. |

A kept strip has the label of the last record that it counted. A read uses it only if **its own recipe has a record with that label.** That one rule covers every case. An earlier epoch lacks the record.
So does a history that was undone. After a newer checkpoint the record is no longer in the recipe, and the checkpoint is used. A repair or a move brings records with the same labels and the same runs.
Nothing has to be told to forget.

A strip is counted again once 8 more runs have come. In between, a read adds those few runs without packing them.

A read of one step keeps its strips at once, so the second look is already quick. Any other read must be repeated first, so that an export packs nothing for nothing.
Strips that have never been used again may fill about two maps, and watched ones about eight, within the staging budget that runs are not using. A strip that was read in the last 10 s does not make way for another,
because maps that take turns would all be counted afresh each time.

| 700 runs, one rank | CPU ns a cell |
|---|---|
| `error = 2`, from memory | 312 to 380 |
| A watched map | 213 to 309 |
| A first map, which read 909 bytes a cell | 1,773 to 2,315 |

One rank then held a server's share of Lockgate's cells, 2.67 million, with 8 steps and 260 runs in records of one run each. A first map took 3.2 and 4.1 s. A watched one took 0.46 to 0.91 s, with three new runs before each read.

The simulation did not reach this code at first: its logs are shorter than 8 runs. A debugger's count of calls showed it. The 8 is now a sixteenth of the runs that make a state, which the simulation draws.

## A first map misses its aim

The aim is twice the CPU of `error = 2`. It took six times that, and now takes about four times. The figures of this section are from an Emerald Rapids virtual machine whose load was 60 to 160 on 32 cores.

### The roofline

A first map reads its summary, and its whole chain in each run of the log. With 250 such runs of `valley`, that is 140 + 250 × 8 × 0.33 = 800 bytes a cell. Lockgate's logs have 450 runs on average, which makes 1,340 bytes, or 3.6 GB on each of three servers.
**So the disk sets the time:** 1.8 s at 2 GB/s, and the bar of 5 s at 700 MB/s.

| ns a cell, with 250 runs | Floor | Before | After |
|---|---|---|---|
| The operating system | 15: 5 µs for each read of 256 kB | 340 | 110 |
| Fetching from memory and checksumming | 80: one core's 10 GB/s | 240 | 170 |
| Finding and decoding 4.5 steps of each run | 110: 8 cycles a block | 410 | 330 |
| Increments | 95 | 180 | 170 |
| Unpacking the summary, and finding five percentiles | 60 | 240 | 160 |
| Packing it for the next look, the heap, and the rest | | 210 | 160 |
| **All** | **360** | **1,620** | **1,100** |

The floors are calculated for a core alone. The other columns are shares of two profiles, on cores that were shared. `error = 2` takes about 280 ns on such a core, and less on one alone. With Lockgate's 450 runs the floor is about 600, so **no tuning can meet the aim there.**

### What each change gained

One rank had a million cells, 8 steps, 908 runs and logs of about 250 records. The old and the new program served the same files in turn, three times each. These are the medians, with the ranges.

| | Before | After |
|---|---|---|
| A first map at step 4: CPU ns a cell | 1,300 (1,260 to 1,380) | 840 (810 to 950) |
| Its time, s | 1.75 (1.05 to 2.62) | 0.93 (0.86 to 1.02) |
| The very first, whose strips are kept in fresh memory | 2,590 (2,000 to 2,600) | 1,250 (1,080 to 1,890) |
| A first page, which is one percentile of every eighth cell, at step 5 | 1,250 (1,240 to 1,390) | 750 (720 to 840) |
| A watched map | 252 (217 to 274) | 193 (175 to 194) |
| A watched page | 129 (110 to 132) | 68 (61 to 69) |

`scripts/bench maps --runs 1000 --cells 250000 --steps 8 --rounds 5` then ran once with each kind of error, side by side. A first map took 1,096 ns a cell, and 280 with `error = 2`.
A watched one took 248 with either, counting the looks at which its strips are packed again. That benchmark reads CPU time in ticks of 10 ms, which are 40 ns a cell here.

| Change | What was measured | Before | After |
|---|---|---|---|
| Direct reads go to the disk in groups, through Linux's `io_submit` | A bare loop's CPU µs for a read of 256 kB; of 32 kB, which used the page cache | 44 to 54; 24 to 27 | 5 to 9; 3 to 5 |
| | The kernel's share of a first map | 21% | 10% |
| A run's steps are found just after its checksum, while it is in the nearest cache | That work's share | 2.9% | 0.5% |
| The next window is prefetched meanwhile | The checksum's share, with its caller | 17% | 15% |
| A narrow shard's blocks are read whole, with no read of their directories first | CPU s of seven first maps, in shards of 11,000 cells | 1.24 and 1.41 | 1.11 and 1.11 |
| A block's 32 cells are searched together, and bounds are worked out only on request | A map with 4 later runs, in `quorra-binned-speed`, ns | 179 | 135 |
| Only the cells that are asked for are unpacked and counted | A page there, beside that map | | 57 |
| Python reads the pipe from `quorra read` in one call | CPU s for 160 MB, from `dd` | 0.37 to 0.42 | 0.16 to 0.19 |

A group has at most 32 reads or about 2 MB, so that a commit's writes have little to queue behind. Reads of under 16 kB still use the page cache. Counting a log reads it by the same code.

### What failed

- **Adding up a chain's changes in 16 bits.** It needs 5 vector operations a block, for 14, and never stores the steps between. A page with 400 later runs took 461 and 502 ns, for 483 and 446. The decoder waits for its chain of loads, and not for arithmetic.
  The trial is in the history. It also gave wrong codes on AVX2, which we did not pursue.
- **The prefetch at first did nothing.** GCC drops a call of a function that only prefetches. Once it was inlined, most of the wait merely moved into it.
- **Sharing a series among four threads.** From a cold disk it took as long, and 70% more CPU.
- **Weeding out empty bins before the moments are added up.** A map of the mean still takes 1,300 to 2,000 ns a cell, since each bin takes some twenty operations on doubles.

### Other designs

These are arithmetic, for Lockgate and its viewers, who asked for 0.3 first maps for each run.

| Option | Why not |
|---|---|
| A window for each step, so that a map reads only the start of its chain | It spares at most 44% of the bytes, but changes the format, and a series takes eight times the reads. |
| Chains of 4 steps | They spare about 45% of a map's bytes and 30% of its CPU. But they change the format, send and write about 9% more, and double a series' reads, which are already near their bar. |
| Counting the log sooner while viewers read it | A count has a fixed cost of about 70 µs a cell. The best length is then about 520 runs, for 900, and saves an eighth of the sum. It would write 1.3 bytes a value. |
| Keeping all eight steps of a chain that has been read | All 120 steps take 144 GB, and on disk they are a checkpoint again. |
| Reading from both copies | Every server already answers for an equal share. |

A stride saves no bytes unless it passes over whole strips.

## Quick reads do not wait for slow ones

In a run of the whole of Lockgate, pages and 50-cell samples waited up to 12 s behind first maps. There were two causes.

**On a rank, slow reads took every thread.** At first, quick reads only went to the head of the queue, and still waited for a thread. Now at most four slow reads run at once, and there is one thread more.
A read is quick if it is of few cells, or of a watched step. A read whose viewer has left is dropped.
The gatherer used to take a read that was overtaken for 5 s as a sign of a hung disk, and asked the backup too, which would have doubled the load of a busy study. It waits instead for as long as the rank goes on answering its oldest reads.

**The coordinator gathers from only two recent epochs at once,** to [bound the states that ranks keep](serving-maps.md). So two first maps held up every map of a later epoch. A binned field has no such states, and its maps are now exempt.

One rank on four cores had 180,000 cells and 120 steps. Twenty runs came one after another, while a viewer followed one step. Each column has two trials.

| s | No other viewers | 12 who ask for first maps without a pause | And with the exemption |
|---|---|---|---|
| The watched map, at its longest | 0.05 to 0.26 | 2.0 and 3.1 | 0.10 and 0.13 |
| A first map, median | | 2.2 and 1.7 | 2.1 and 2.4 |
| An acknowledgment, median | 0.04 to 0.05 | 0.08 and 0.17 | 0.07 and 0.08 |
| The longest | 0.06 to 0.27 | 0.12 and 0.31 | 0.10 and 0.12 |

## Reads that would have taken minutes at Lockgate's width

We found these by reading what each caller asks for. The shares are arithmetic.

| Caller | What it read | Now |
|---|---|---|
| An export, and Python | Each chain eight times | Whole chains, in parts of up to 48 strips |
| The page's colour range | 8,192 scattered cells at 12 steps: every strip of 12 chains, or 80% of the log | 128 cells, and what is on screen |
| `quorra status`, and the final verdict | All 58,000 sampled series, in half of the log | About 256 and 2,048 series |
| A `tolerance` | The same | About 2,048 series, if they settle it |

A tolerance's sample is thinned series by series, since the series of one shard and step are too alike to count as separate draws. If fewer than 1,024 of them vary, or if chance could explain the result, the whole sample is read after all.
So a study does not go on for more runs to save a read. A field that is mostly dry loses little, because dry strips are not read.

## Series

A series takes a directory and a window from each chain of each record. Those are announced to the operating system first, so the disk seeks them together. We did not measure that by itself.
With 120 steps and 300 runs in records of one run, after the files had been dropped from the guest's cache, a series took 0.06 to 0.17 s. That study had 32,768 cells, since a series reads one strip however wide its shard is.
With 180,000 cells and 330 records, it took 0.12 to 0.15 s at a load of 60, and 0.36 s at a load of 145. The time grows with the records, and a log may have 1,024.

For 16 cells, 100,000 steps and 100 runs, a series took 0.97 to 1.28 s. Nearly half of that went on reading the checkpoint's table, which has a row for each step, once for each of 98 parts.
With 8 parts it takes 0.33 to 0.42 s. With the default estimator and 40 runs it takes 0.21 to 0.27 s.

## Kept codes

`keep_values` with an `absolute_error` copies each strip's codes into the blocks that kept values use, with a window for each chain and strip. The counting kernel already decodes them, so no new kernel was needed.
A map without weights is read from the histograms, which know as much.

A weighted map needs bounds that hold for the values that were sent.

| Option | Why not |
|---|---|
| Work with the centres, and widen each answer to its bin | A change from a baseline is in no bin. With a relative error, one diverged run would widen every cell's margin. Thresholds would need rules of their own. |
| **Answer three times: for the centres, and for the least and the greatest values that the runs can have had** | We chose this. Percentiles, levels, rates, chances and means move one way when a value rises, so it covers them all, and changes too. It costs three passes, but only when bounds are asked for. |

The deviation, the skewness and the kurtosis get a margin from the widest bin instead. Sensitivity is the histograms' own, made from the runs that have a weight.

| 400 runs of 100,000 wet cells, one of them withdrawn | Kept values | Kept codes, one step | Kept codes, 8 steps |
|---|---|---|---|
| Bytes a value in the archives | 4.02 | 1.01 | 0.34 |
| A map of five percentiles, CPU ns a value | 25 | 17 | 21 |
| The same with bounds | 25 | 36 | 38 |

## Two wrong bounds

**A late time looked like "never".** With a 20% error, the bin of the last step's time reached up to the number that stands for "never". Its upper bound was shown as that, and the chance of never
was interpolated across the bin. An edge there would have changed the codes of stored studies, so the bin is only read as if it ended at the last time.

**A share's interval missed on a step response,** for two reasons. The plane `upper` left out the unexplained share, although the documented interval has it, and polynomials leave about a tenth of a step unexplained. That was so for every kind of field.
And the margin allowed only for the square of the rounding, as if it were noise. In a series with few values, the rounding follows the inputs, and moves a share in proportion.
The margin now has [a bound that is certain](../docs/internals/binned-fields.md#moments-and-products), and the main input respects it.
