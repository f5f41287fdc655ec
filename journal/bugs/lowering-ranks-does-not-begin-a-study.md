# Lowering `server.ranks` does not begin a study that waits for its first ranks

**How it showed.** A study had `ranks = 3`, and the third host never came. With `ranks = 2`, `quorra up` still said that it needed "the study's first 3 ranks to join", even after `quorra down`.

**Found by.** A tester of the operator's tools.

**Cause.** A leader founds the ledger only when `home_ranks` ranks have answered. That number is part of the layout, which is fixed when the directory is made.

**Still open.** The same number guards against founding a second ledger: a leader that has no high-water mark takes a study for new only if that many ranks are empty.
So an edit must not simply lower it. The guide says to add a rank on any host instead. Nothing has been counted yet, so a new `--dir` does as well.

**Test.** `test_a_study_that_waits_for_its_first_ranks_begins_when_fewer_are_asked_for`, in `tests/audit/test_known_issues.py`, is expected to fail.
