# An XDMF Function hides an infinity, and computes with a fill value

**How it shows.** With `SQRT($0 * $0)`, a run that has diverged counts, with that cell dry. A fill value of -9999 in a binary or XML item counts as 9999.
Each HyperSlab also read its whole dataset, so 120 steps of 500,000 nodes took 51 s.

**Found by.** A model's test of 0.6.0.

**Cause.** NumPy's masked division and root mask every result that is not finite. Only HDF items were given the field's fill value.

**Fix.** An infinite operand gives an infinite result. Every item is decoded by the code that decodes an HDF5 array, dry marks are masked before any arithmetic, and a slab reads only its own part.

**Test.** `test_a_function_keeps_infinities_and_dry_ground`.
