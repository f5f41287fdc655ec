# Many stops by `pkill` failed a healthy run

**How it showed.** After 13 stops during one run, it had failed for good.

**Found by.** A tester who tried to break [the limit on excuses](run-is-excused-without-limit.md).

**Cause.** A signal whose sender had gone was taken for a job's, even if `quorra run` had been told to stop too.

**Fix.** The launcher waits a second for `quorra run` to pass the stop on, and goes by that signal.

**Cost.** A launcher that a job ends takes a second longer to stop.

**Test.** `test_many_stops_by_a_program_that_does_not_wait_fail_no_run`.
