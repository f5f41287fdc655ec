# An expression with a peak loses a short run's last map

**How it showed.** A short run's clock ended at 39.99996. Its map of `depth` at 40 s was right, but that of `depth / peak` was 0.

**Found by.** A model-run test of the solver's library.

**Cause.** `finish` let each field's last send stand for a step that it had nearly reached. An expression that waits for a peak had no samples yet.

**Mend.** Each field does so when the run's end reaches it, which it knows by the last time's coming twice.

**Test.** `test_steps_agree_with_numpy_on_a_clock_of_single_precision`, in `tests/system/test_step_times.py`.
