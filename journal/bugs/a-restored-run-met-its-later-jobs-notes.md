# A restored run met the notes of its later jobs

**How it showed.** In a backup, `runs` was two jobs ahead of the ledger. After the restore, a continued run began again at every job, and the study then stopped
because a work directory could not be prepared.

**Found by.** A model's test of [one directory for a run](../one-directory-for-a-run.md), before any release had it.

**Cause.** The ledger gave the attempts' numbers again. Each still had its `.tree-of-ATTEMPT`, so the launcher took the run's one tree for that attempt's leftover, and set it aside.

**Fix.** A new attempt's note is removed first. A run whose tree has had this attempt, or a later one, begins again once.

**Test.** `ARunWhoseNumbersAreGivenAgainAfterARestoreBeginsAgainOnlyOnce`, in `tests/unit/launcher/files/continued_runs_test.cpp`.
