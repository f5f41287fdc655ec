# A fed solver that hung before its first file was never ended

**How it showed.** Without `--start-timeout`, the study waited for it without limit.

**Found by.** The first finder was not recorded. The independent review of 0.3.0 listed it among the known defects.

**Cause.** The feed lifts the launcher's limit on the time to attach, and had no default of its own.

**Fix.** A solver with one file for all its steps shows nothing until it ends. So the default is what a linked solver
could take in all: `step_timeout` for each step, and two more, but at least 30 s. The clock starts again whenever a step
is whole, even one that is not sent.

**Cost.** A slower solver needs `--start-timeout`, or a longer `step_timeout`.

**Test.** `test_solver_that_hangs_before_its_first_output_is_ended`, in `tests/system/test_feed.py`.
