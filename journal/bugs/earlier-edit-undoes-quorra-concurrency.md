# An earlier edit of the study file undid `quorra concurrency`

**How it showed.** `concurrency` was edited to 50, and the study started with `up --no-wait`. `quorra concurrency 1` then succeeded,
and some seconds later the setting was 50.

**Found by.** A tester of the fix for [hosts that miss an edit](host-that-missed-an-edit-relabels-counted-runs.md).

**Cause.** The leader took amendments as soon as it served, but gave the ledger the file's settings only later.

**Fix.** An amendment of `concurrency` or `max_attempts` is preceded in the ledger by the file's values, if those have changed.

**Cost.** Where hosts have their own directories, the leader first calls each of them, which takes up to 2 s if one is silent.

**Test.** `test_a_command_after_a_start_that_did_not_wait_stands`, in `tests/audit/test_revisions.py`.
