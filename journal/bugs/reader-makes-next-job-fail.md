# A reader on the login node made the next job fail

**How it showed.** Between two batch jobs, the user looked at the study with `quorra view`. The next job found it in
use, and lost its place in the queue.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** A reader that starts the servers holds the same lock as `quorra run`.

**Fix.** `quorra run` and `up` wait for a reader, and hold `locks/waiting` meanwhile. `quorra view` sees that and ends.
An export is left to finish.

**Cost.** A start waits up to ten minutes for a reader that does not end, and is then refused as before.

**Test.** `test_a_reader_on_the_login_node_does_not_make_the_next_job_fail`.
