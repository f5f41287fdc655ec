# Drawn parameters followed a table's pattern

**How it showed.** A table went round four cases, and the inflow was drawn by the default design. One case got only the lower half of the inflows.
The map's p99 was 1.48 for a true 1.96, and its confidence interval excluded the truth.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Run *i* got Sobol's point *i* and row *i*. A point's leading digits are a function of the last bits of *i*.

**Fix.** Every design deals its points to the runs in a seeded random order, block by block. The first block is the count with which the study began,
so a run's parameters still never change, and any runs that are chosen by number, such as those up to a `stop_at`, are a fair sample. The default is now the Latin hypercube.

**Cost.** A study file draws other parameters than before. For a smooth model of three inputs, the real error of p99 is twice what Sobol's points gave
([the figures](../design-of-experiments.md)). Sobol's points are even only over whole blocks.

**Test.** `Design.ARunsNumberSaysNothingOfItsParameters`, for every design, and `test_drawn_parameters_are_independent_of_a_table`.
