# A killed `quorra run` left its solvers running if its lock had been deleted

**How it showed.** A cleaner deleted `locks/run`, and the command was killed before it put that back. The servers and
the solvers went on.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** A missing file rightly did not count as a death, but nothing else named the process.

**Fix.** The roster names it too. A thread now keeps the lock, so it is also put back during an export.

**Test.** `test_a_killed_run_command_stops_its_jobs_though_its_lock_was_deleted`.
