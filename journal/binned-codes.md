# The codes and the histograms of a binned field

[Binned fields](../docs/internals/binned-fields.md) has the format. This page says why it is so.

## The problem

A prototype showed that a field with an error in its own units can be coded in the solver, and counted later into exact histograms. It could not be used as it was.
It rounded doubles to float32, held at most 65,535 runs, had no chains beside a dry mark, trusted its own histograms' bytes, and needed AVX2 or AVX-512 when it was compiled.

## The choices

**One definition of the bins, and one inverse.** `Scale::bin()` gives a code's first and last value. The vector code goes the other way. A test puts the edges of bins of every size through each instruction set, and requires the bin back.
The few scalar lookups, such as that of a threshold, search `Scale::bin()`, so there is no third copy of the rule.

**Levels at 1 mm.** The prototype allowed for four roundings, so its even bins ended at 512 m when the error was 1 mm. Above that, each float had a bin, which at 1,250 m is 14 times as many as are needed.
The roundings of the edges, the centre and the solver's double add up to only one step between floats, so decimal bins now go on to 2,048 m. Binary bins follow them, and are never narrower than half the error.

**Codes are signed, and dry is 0.** A change of bin is then a plain difference, and a depth that begins to rise changes by a little. A far mark, such as −9999, would make a block of changes wide whenever a cell got wet.
So each block chooses between changes and codes, and in codes the offset 0 means dry.

**A forged part must not be able to stop a rank later.** The check on arrival does not decode, since it does not have the step before. So every code must be usable: codes wrap, `Scale::bin()` clamps, and an escape counts only where the block says dry.

**Windows grow only where it pays.** The prototype let any window grow to 16,384 bins, so one far value could add thousands of empty bins. Now a window grows freely by 512 bins at a count. Beyond that, it must gain one run for every 64 bins.

**Sensitivity's sums are doubles.** Floats, as the other estimators have, would need an origin and a scale for each series, and those would depend on when the runs were counted. Doubles need neither, at 48 bytes a series for each input instead of 24.
Integers would also be the same in any order of runs, but no fixed point holds both a centimetre and a diverged run.

## How it was measured

`quorra-binned-speed` times one thread on one chain of 7,168 cells. It counts 256 runs at a time, and makes maps of five percentiles, with their bounds, from a summary and 128 later runs. A map's time is the mean over the chain's eight steps.
It leaves out all reading and checksums. The **wet flood** blends pairs of 18 ANUGA runs of a dam breach, at cells that are seldom dry, with steps 15 s apart. It is given with `--recording`.

The processor was a 2.8 GHz Ice Lake in a busy machine, without counters of instructions. Another program on the same core adds about 40%, so times fall into two groups, *alone* and *shared*.
Checking a part of the wet flood tells them apart: it takes 0.085 ns a value alone, and 0.13 to 0.15 ns shared.

## What each change gained

These are medians of four alternated trials of 2,048 runs of the wet flood at 1 cm, nearly all on a shared core. Each row adds one change to the row above. Differences of under 5% are noise.

| | Counting, ns a value | A map, ns a cell |
|---|---|---|
| One block of every run at a time, as in the prototype | 2.29 | 842 |
| Eight blocks of one run at a time, with the next runs prefetched | 1.87 | 803 |
| A table for each head, in place of shifts and tests | 1.89 | 793 |
| A cell's five ranks searched for together, and each bin's edges remembered | 1.90 | 574 |
| Running sums in whole vectors, instead of 128 bits | 1.86 | 539 |
| Far codes sifted in vector code, and old counts unpacked straight into their new windows | 1.79 | 523 |

The last two changes are for other data. These are the best of three trials:

| | Before | With sifting | And with no copy of the counts |
|---|---|---|---|
| One run in 100 diverges to 10²⁰: counting; a map | 6.95; 1,045 | 4.11; 746 | 4.08; 732 |
| Lognormal: counting; a map | 10.4; 1,541 | 8.6; 1,358 | 8.0; 1,221 |

**Wrong guesses.** Decoding the chain seemed sure to be most of a map. It was a quarter, and reading the percentiles was more: each binary search waited for its own loads, and each bin's edges took two divisions.
The table of heads was meant to save a third of the decoder's instructions, and gained nothing that could be measured. Decoding 4 or 16 blocks at a time took as long as 8.

## The roofline

This is for the wet flood at 1 cm, after 2,048 to 4,096 runs, on a core alone. The floors are calculated, from two vector operations a cycle and the prototype's bare loop of increments.

| | Floor | Measured |
|---|---|---|
| Encoding, ns a value | 0.5: about 90 vector operations for a block | 0.82 |
| Checking, ns a value | 0.1: 10 cycles from one head to the next, unless strips overlap | 0.085 |
| Counting 256 runs, ns a value | 0.8: 0.5 to increment, 0.1 to decode, and 0.2 to unpack and pack the old counts | 1.32 |
| A map, ns a cell | 170: 64 to increment, 45 to decode 4.5 steps of 128 runs, and 60 for the counts and the searches | 370 |
| The mean, ns a cell | not worked out | 1,300 |

Each later run adds about 2 ns to a cell of a map. With 350 of them, a map took 1,090 ns on a shared core. So the rank decides a first map's cost, by how many runs it leaves in the log.

## Other data

These are single trials of 4,096 runs. A star marks a row that was mostly on a shared core.

| | Part, bytes a value | Summary, bytes a series | Encoding, ns | Counting, ns | A map, ns |
|---|---|---|---|---|---|
| The wet flood at 1 cm | 0.30 | 153 | 0.8 | 1.3 | 370 |
| Counted 700 runs at a time, with maps after 350 \* | 0.30 | 153 | 1.2 | 1.7 | 1,090 |
| Renumbered at random \* | 0.43 | 154 | 1.2 | 1.9 | 540 |
| Steps seven times as far apart | 0.39 | 152 | 0.8 | 1.4 | 390 |
| At 3 mm \* | 0.36 | 338 | 1.1 | 3.1 | 720 |
| At 1 mm | 0.46 | 815 | 0.8 | 5.6 | 970 |
| In float64 | 0.30 | 153 | 2.1 | 1.4 | 410 |
| One run in 100 diverges | 0.33 | 320 | 0.7 | 4.1 | 730 |
| Sensitivity to three inputs \* | 0.30 | 297 | 0.9 | 5.0 | 510 |
| AVX2 \* | 0.30 | 153 | 1.3 | 2.8 | 620 |
| No vector instructions \* | 0.30 | 153 | 7.0 | 10.2 | 2,630 |
| Spillway \* | 0.39 | 85 | 1.1 | 1.6 | 490 |
| Normal | 1.16 | 223 | 0.8 | 2.4 | 420 |
| Student's t, with two degrees of freedom | 1.34 | 571 | 0.8 | 8.8 | 1,440 |

Long tails lose most, because every count unpacks and packs all of a cell's bins and strays. A relative error is the remedy.
