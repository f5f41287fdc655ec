# Old files in a run's own scratch folder counted

**How it showed.** `./solver && quorra feed` used `/scratch/run-{run}`. An attempt that converged sooner than a failed one, or than its namesake in an earlier
study, counted with that one's last file.

**Found by.** A tester of the clients.

**Cause.** A path that named the run was trusted, and [the check for old output](templates-old-output-completes-a-run.md) looked only in the work directory.

**Fix.** Wherever the files are, none from before the run's script began may follow one that was written since. A series that is wholly old, or begins with old files, may be fed.
A tester then found that the script's own copy of a trial, or its own longer try, got past that. So a series is also refused if its last files are
all over a second older than those before them, the first aside. Files that were slowly copied in the order of their names are not.

**Cost.** A script that writes only an early step again, and means the old later ones to count, needs `--own-files`. So may a slow copy of a few files in no order.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
