# A search of the work directory finds the script's neighbours

**How it showed.** A script gathered its output by `Path().rglob("*.out")`. It also read a trial's file that lay beside the script, and counted. In 0.4.0 it found only its own.

**Found by.** A tester of the work directories.

**Cause.** The script's neighbours were copied to `.mirror`, in the work directory. A shell's wildcards and `glob.glob` pass over a hidden folder, but `rglob`, `os.walk` and `find` do not.

**Mend.** The mirror lies [outside the work directory](../job-watcher.md#where-the-mirror-lies).

**Test.** `test_a_search_of_the_work_directory_finds_no_trials_output`, in `tests/system/test_dead_ends.py`.
