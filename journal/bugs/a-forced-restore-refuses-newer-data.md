# A forced restore refused the newer data

**How it showed.** After `D` alone was put back and restored with `--force`, as the guide says, every rank refused to start. A second restore worked.

**Found by.** A model-run test of the operator's tools.

**Cause.** `--force` accepted the ranks' data only if the directory was no copy, and a backup that has just been put back is one.

**Fix.** It also does so if some rank's `--data-dir` is from a later stop. One function now compares the stops, for this and for the refusal.

**Cost.** Whoever forces a restore for another reason, and forgets to put the data back, keeps the newer runs.

**Test.** `test_one_forced_restore_keeps_the_newer_results`.
