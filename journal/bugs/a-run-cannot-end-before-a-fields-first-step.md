# A run cannot end before a field's first step

**How it showed.** A field with `after_end = 0` had steps at 20 and 30 s. A run that ended at 10 was refused, so the maps lacked the shortest runs.

**Found by.** A model-run tester of the clients.

**Cause.** Every field had to be sent at least once.

**Mend.** One that was never sent is filled in, if its `after_end` is a number and its first step is after the declared end.

**Test.** `test_a_short_run_may_end_before_a_fields_first_step`, in `tests/reported/test_clients.py`.
