# A start gave up on a rank that was reading its disk

**How it showed.** A rank checks all its files before it speaks, which takes minutes in a large study. If a rank that was needed took a minute
longer than the rest, the command failed with "the study cannot serve" and stopped every server. The next try began the reading again.

**Found by.** The independent review of 0.3.0, in its review of large studies.

**Cause.** The command did wait for ranks that were `recovering`. But that state was a guess, made only on the rank's own machine, and only
if no leader listed the rank. A leader lists it as `down`.

**Fix.** A rank says in the roster that it is reading, so every host sees it. The command waits for as long as that lasts, and says so.
It does not wait for a rank that has begun more than twice.

**Cost.** The roster has one more member. A start then waited for ever [for a disk that hung](start-waits-for-ever-for-hung-disk.md).

**Test.** `test_a_restart_waits_for_a_rank_that_is_reading_its_disk`.
