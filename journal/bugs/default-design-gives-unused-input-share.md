# An input that was never used got 44% of the variance

**How it showed.** With 15 parameters and 1,000 runs, a cell's value was the product of two inputs. A third was named the main input, with a share of 0.44 ± 0.08.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** In Sobol's points of many dimensions, the leading digits of two coordinates can fix a digit of a third, and scrambling keeps that.
The margins had been measured only with independent draws.

**Fix.** The default is the Latin hypercube, whose parameters are shuffled independently. A study that asks for Sobol's points gets those of the plane for
each pair of parameters, and each pair is dealt to the runs independently. Owen calls that a Latin supercube.

**Cost.** Sobol's points no longer spread three inputs or more evenly together.

**Test.** `Design.NoTwoOfTwentyParametersSayAnythingOfAThird`, for every design, and `test_an_unused_input_gets_no_share`.
