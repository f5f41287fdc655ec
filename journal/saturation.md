# Saturation: doing no work twice

**The problem.** In [an unpaced Lockgate](where-the-time-goes.md#what-stands-in-the-way), solvers sent every byte twice, and ranks were shed 25 times with no fault.
`scripts/bench saturated` shows the same on one machine. Each of 16 ranks has 6% of a core, less up to 60% that changes every few seconds, and 300 runs that take no time go at once.
