# A run counts before its watcher has recorded what it did

**How it showed.** With the job's watcher stopped, a run counted although it had written a shared input and put back its time. Under `noatime`, so did one whose search had missed an input, and one that had read an edited file.

**Found by.** A model-run test of the launcher.

**Cause.** Only the watcher hears of these, by inotify, and `finish` did not wait for it.

**Mend.** `finish` and `save` connect to the watcher's abstract socket, and wait for its answer, which comes once it has read its events. That costs one local exchange, and a stopped watcher holds its run up.
A solver in a network namespace of its own cannot ask. Nor does a run wait for another machine's watcher, which alone hears of a write there.

**Test.** `test_a_run_waits_for_its_watcher_to_hear_of_a_write`, and the two after it.
