# `mustConverge` took any early stop for convergence

**How it showed.** Runs that a guard against divergence or the `abort` function object had stopped counted, unconverged.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** It asked only whether `endTime` had been brought forward, which every orderly stop does.

**Fix.** It compares the last iteration's residuals with `residualControl`, as the SIMPLE loop does.

**Cost.** A case that converges by a `runTimeControl` of its own must do without `mustConverge`.

**Test.** `test_must_converge_refuses_a_run_that_was_stopped`, in `tests/system/test_openfoam_mistakes.py`.
