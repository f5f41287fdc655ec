# Reading a field whose state is on disk

## The problem

A [binned field](binned-fields.md) has nothing in memory. Every map read its strips' summaries from the checkpoint, and then every run in the log since. A viewer who followed one map paid for that
again at each refresh. An export asked for one step at a time, so it read and decoded each chain eight times.

All figures below are from a virtual machine with AVX-512, on three cores that other work kept busy (its load was about 110 on 32 cores). The values are the `valley` family at 1 cm, and a map has three percentiles.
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

The aim was twice the CPU of `error = 2`, and it takes six times that. The profile has no single cause:

| Part of a first map | Share |
|---|---|
| The operating system: direct reads of about 100 kB, and waking from them | 27% |
| Decoding the chain up to the step | 16% |
| Checksums, which also bring the bytes into the cache | 12% |
| Adding to the counts | 10% |
| Finding each run's steps in a window | 5% |
| What a watched map does too | 12% |

All but the last grow with the log. The decoding, the checksums and the counting alone are more than the aim allows, so no tuning of reads can meet it with logs of some hundreds of runs.
A window for each step would spare 44% of the bytes on average, but changes the format, and makes a series take eight times the reads. A shorter log costs the study itself more than it saves its viewers.
A stride saves nothing unless it passes over whole strips.

## Reads that would have taken minutes at Lockgate's width

We found these by reading what each caller asks for. The shares are arithmetic.

| Caller | What it read | Now |
|---|---|---|
| An export, and Python | Each chain eight times | Whole chains, in parts of up to 48 strips |
| The page's colour range | 8,192 scattered cells at 12 steps: every strip of 12 chains, or 80% of the log | 128 cells, and what is on screen |
| `quorra status`, and the final verdict | All 58,000 sampled series, in half of the log | About 256 and 2,048 series |

A `tolerance` is still judged on the whole sample.

In a run of the whole of Lockgate, pages and 50-cell samples waited up to 12 s behind first maps. So a rank now has two queues. A read of few cells, or of a watched step, goes first, and a slow read has every ninth turn.
While two first maps took 3.4 and 5.7 s, three series took 0.03 to 0.11 s. The gatherer used to take a read that was overtaken for 5 s as a sign of a hung disk, and asked the backup too, which would now have
doubled the load of a busy study. It waits instead for as long as the rank goes on answering its oldest reads.

## Series

A series takes a directory and a window from each chain of each record. Those are announced to the operating system first, so the disk seeks them together. We did not measure that by itself.
With 120 steps and 300 runs in records of one run, after the files had been dropped from the guest's cache, a series took 0.06 to 0.17 s. That study had 32,768 cells, since a series reads one strip however wide its shard is.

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
