# Two stops at one step fail a run

**How it showed.** A signal twice made a solver leave its loop at the same step, and finish. The run failed for good, though `max_attempts` was 5.

**Found by.** A model-run test of the connectors.

**Cause.** Both refusals had the same words, and so passed for the same bad data.

**Fix.** The refusal of a `finish` that comes before every step has been sent by its number is not reported as bad data.

**Cost.** A solver that always stops early, or whose sends by time are refused in `finish`, is tried `max_attempts` times, and not twice.

**Test.** `test_two_stops_at_the_same_step_are_not_bad_data`, in `tests/system/test_partial_runs.py`.
