# A stop on a host whose clock was ahead overrode the next start

**How it showed.** `quorra down` was given on each of three hosts with their own directories, and `quorra up` on the first a moment later. The
last host's clock was 30 s ahead. Its `quorra boot` said "the study has been stopped" at every repeat, and the study waited for its rank.

**Found by.** A tester who checked the promises.

**Cause.** Each order to start or stop took the clock as its version. Nobody was left running to hear the last stop, so the start did not count on from it.

**Fix.** A stop takes the version next after the newest that is known, and so overrides only the starts that it has heard of. `quorra down` asks the
other hosts first, and repeats the order if one that answers late knows of a newer start.

**Cost.** A stop on a host that has missed a start, and can reach none that knows of it, no longer stops the others when they next meet. `quorra down` already names
the hosts that it could not tell.

**Test.** `RosterTest.StopDoesNotOverrideALaterStartOnAHostWhoseClockIsBehind`.

A tester of this mend found that a repeated stop could still tie with the next start. So a start adds at least 1,000 to the version
(`AStartOutweighsRepeatsOfTheStopBeforeItWhateverTheClocks`, and `test_a_host_whose_fast_clock_dated_the_last_start_boots_after_the_next`).
