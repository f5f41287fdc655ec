# Lowering `server.ranks` does not begin a study that waits for its first ranks

**How it showed.** A study had `ranks = 3`, and the third host never came. With `ranks = 2`, `quorra up` still said that it needed "the study's first 3 ranks to join", even after `quorra down`.

**Found by.** A tester of the operator's tools.

**Cause.** A leader founds the ledger only when `home_ranks` ranks have answered. That number is part of the layout, which is fixed when the directory is made.

**Fix.** The same number guards against founding a second ledger, so it stays. A start that lowers `server.ranks` before the founding adds the missing ranks itself, as the guide had told its user to.
They drain once the ledger has accepted the file, like those of any edit that asks for fewer.

**Cost.** For a moment that host has the extra ranks, and needs the memory for them.

**Test.** `test_a_study_that_waits_for_its_first_ranks_begins_when_fewer_are_asked_for`.
