# A retry with a longer first step is refused

**How it showed.** An attempt sent 0.1 s and died. Later ones began at 0.11, and were refused until the run failed.

**Found by.** A model-run tester of the clients.

**Cause.** Any later first time was taken for a start from a checkpoint.

**Mend.** It must be later by nine tenths of an interval, as it is if a send has been missed.

**Test.** `test_a_run_that_begins_afresh_may_take_a_longer_first_step`, in `tests/reported/test_clients.py`.
