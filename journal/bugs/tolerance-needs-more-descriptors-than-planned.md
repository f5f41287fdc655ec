# With a tolerance, the logs had far more files than planned

**How it showed.** A small study with a `tolerance` had just the descriptors that its plan asked for. After 230 runs both ranks had 240 files open,
and died at every restart.

**Found by.** The independent review of 0.3.0, in its review of large studies.

**Cause.** A log file ended at a quarter of the shard's first state, but the log may grow to twice its present state, which sampled series enlarge.

**Fix.** Log files are sized by the present state. And [their number no longer matters](ranks-files-use-up-its-descriptors.md).

**Test.** `test_a_study_finishes_with_the_descriptors_that_its_plan_asks_for`.
