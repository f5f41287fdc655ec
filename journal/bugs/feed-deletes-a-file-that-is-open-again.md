# `quorra feed --delete` deleted a file that the solver had opened again

**How it showed.** A solver opened a file that had been sent, to correct it. The feed deleted it before the first write, so no check saw the
correction, and nothing kept the run from counting without it.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** The feed looked for writers before it read a file, but only at its size and time before it deleted it.

**Fix.** It looks for writers again, and deletes nothing while there is one. Afterwards it looks for one that has the deleted file, and
refuses the run. A writer on another machine [still cannot be seen](../feed.md).

**Cost.** Two more looks through `/proc` for each deletion.

**Test.** `test_a_file_that_the_solver_has_opened_again_is_not_deleted`, in `tests/system/test_feed_formats.py`.
