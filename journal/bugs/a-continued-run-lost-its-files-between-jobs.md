# A continued run lost its files between jobs, and counted

**How it showed.**

- A solver that read `out/state` if it was there started from rest in every job.
- Under the feed, files with the output's ending were withheld, even with `"kept"`, and earlier jobs' results never arrived.
- After `rm -f *.log`, a later job was taken for a first one, and got the original inputs with the checkpoint.
- Templates were newer than the kept files, so `make` put the initial state back.
- A `cp -p` of a file with the same size and time was not seen as a change.
- A full path in a checkpoint, or in a deck when `runs` was a link, led into the first job's directory.
- A new launcher had forgotten the places that the run had missed, so the run lost its checkpoint at each start.
- A read-only folder of the run's stopped the study.
- A solver that woke on a frozen host appended to its successor's restart folder.

**Found by.** A model's test of 0.6.0.

**Cause.** Each job got a new directory, rebuilt from guesses about the last. The restart folder, on the other hand, was shared even with a job that might be alive.

**Fix.** [One directory for all of a run's jobs](../one-directory-for-a-run.md), and copies under new names if a job was not seen to end. That page gives the costs.

**Tests.** `test_a_random_project_that_takes_several_jobs_is_right`, in `tests/system/test_as_by_hand.py`, compares random scripts with the same jobs by hand.
See also `tests/system/test_continued_inputs.py` and `tests/unit/launcher/files/continued_runs_test.cpp`.
