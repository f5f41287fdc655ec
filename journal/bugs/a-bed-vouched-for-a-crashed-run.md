# A bed vouched for a crashed run

**How it showed.** With `h@last` and a bed, `--ended` was not checked, and a crashed run counted.

**Found by.** A model-run test of the fixes to the feed and to dry marks.

**Cause.** Any counted field was taken to show a whole run, even one of a single step.

**Fix.** A single step shows nothing.

**Test.** `test_a_field_of_one_step_does_not_show_a_good_end` in `tests/reported/test_fed_meanings.py`.
