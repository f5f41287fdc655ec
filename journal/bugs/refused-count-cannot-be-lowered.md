# A count that the servers had refused could not be lowered

**How it showed.** `runs.count` was raised beyond the disk of another host. The start said "Ask for fewer", but fewer were
refused, since the count "may only grow". `quorra export` failed with the first refusal.

**Found by.** A tester of the operator's tools.

**Cause.** The file was stored before the leader was asked, the next was compared with that, and readers applied settings too.

**Fix.** A count may fall as far as the runs that the ledger may have. A start whose count is refused puts the earlier texts back.
A reader applies no settings, and a host that boots checks its room by the newest count that it hears of.

**Cost.** None known.

**Test.** `test_a_count_that_is_refused_can_be_lowered_again` and `test_a_count_that_is_refused_leaves_the_study_as_it_was`,
in `tests/audit/test_revisions.py`.
