# A run's own file stops a job of several nodes

**How it showed.** On a file system without times of access, the first run of a packed study of two nodes made `{home}/started`. The study then stopped, and asked for that file to be listed in `links`. In 0.5.0 it had worked. An edit of the test's script, which hid the name from the launcher, had kept the test passing.

**Cause.** Nothing shows whether a job's further nodes have tried a dead end, so each one whose name a script spells [counts as tried](../work-directories.md#uses-that-leave-no-trace). 0.5.0 gave the runs a new file that was empty, which was taken out because it gave them a trial's marker.

**Mend.** That presumption now covers only the unnamed files that were there before the first run had counted, which `launcher/unnamed-at-first` records. A run that passes over a later file has the same inputs as the first runs, whether that file is empty or not.

**Test.** `test_a_job_of_several_nodes_is_asked_only_about_files_that_were_there_at_first` and the next, whose script spells the name again, in `tests/system/test_dead_ends.py`.
