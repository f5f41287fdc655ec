# `--ended` was ignored with `@last` and `@times`

**How it showed.** A solver crashed with exit code 0, and its unfinished state counted as its final one.

**Found by.** A model-run test of the clients and connectors.

**Cause.** The text was looked for only if steps were lacking, and with `@last` none ever is.

**Fix.** It is looked for unless some field's count of steps shows that the run is whole. The cost: with `@times` alone, a text that only an early end writes no longer does.

**Test.** `test_a_good_end_is_needed_where_no_count_of_steps_shows_it` in `tests/reported/test_fed_meanings.py`.
