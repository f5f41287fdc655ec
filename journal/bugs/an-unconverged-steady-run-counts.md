# An unconverged steady run counts

**How it showed.** A guard against divergence stopped `simpleFoam` after three iterations. The run counted, although `fvSolution` had a `residualControl`.

**Found by.** A model-run test of the documented limits.

**Cause.** `mustConverge` was off by default, because it refused every run of a case that has no `residualControl`.

**Mend.** By default a steady run must meet its `residualControl`, or if it has none, reach its `endTime`. Nothing in OpenFOAM tells a rule that stops for convergence from one that stops for divergence, so a case with its own rule says `mustConverge no`.

**Test.** `test_must_converge_refuses_a_run_that_was_stopped`, in `tests/system/test_openfoam_mistakes.py`, which now sets nothing.
