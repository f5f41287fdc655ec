# A job that dies unseen has its cut files collected

**How it showed.** A counted job was killed while its launcher was down. The next launcher moved its half-written files to the user's folder.

**Found by.** Reading the design of [jobs' endings](../after-a-run-has-counted.md).

**Cause.** An ending without an exit code passed for a good one.

**Mend.** Each watcher leaves a mark, and removes it only if the command ends by itself. A local job now has a watcher if it has a folder for results, which costs two processes. If neither a watcher nor a launcher saw a job end, its results stay in its tree, and the report says so. To watch every local job was tried, and dropped: it changed the parent of solvers that have nothing to collect.

**Test.** `test_nor_is_a_job_collected_that_died_while_no_launcher_saw_it`.
