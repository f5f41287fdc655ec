# Further allocations left a study that was resuming

**How it showed.** They printed "The study has ended" while its servers were still starting.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** They believed the last ending, which `quorra run` removed only once the servers were ready.

**Fix.** It removes that as soon as it has its lock, and a new allocation waits 10 s before it believes one.

**Cost.** An allocation that is not needed is given back 10 s later.

**Test.** `test_a_further_allocation_waits_for_a_study_that_is_resuming`, in `tests/system/test_launcher_endings.py`.
