# A check that cannot work passes for a sound attempt

**How it showed.** Runs counted without an input after one failed `stat`, when inotify was spent, when a script cleared its work directory, and when a fed solver's container had its own `/dev/shm`. A step that was killed outright was never given what it had missed.

**Found by.** Model-run tests of the launcher, of its known issues, and of its surroundings.

**Cause.** An error was taken for absence, a missing note for an empty one, and the results of inotify's calls were ignored. Only a living watcher recorded its tripwires.

**Mend.** An error refuses the start, which is tried again. The note is also at the tree's top. Without inotify no tripwire is laid, so `finish` refuses. A fed container gets what its script is likely to try. The launcher reads the tripwires of its own machine. If a watcher was killed on another, that attempt is charged, but the run's next gets the places that it is likely to try.

**Test.** `test_a_walk_from_outside_hides_no_missed_input`, and each report's own in `tests/reported/test_launcher.py`, `test_missed_inputs.py` and `test_outside.py`.
