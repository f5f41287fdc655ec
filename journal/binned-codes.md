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
