# A start that was refused had already opened the study to a group

**How it showed.** `quorra up --group lab --data-dir PATH` was refused for memory. The group could then read the secret, `PATH`
had a new folder, and `origin` was rewritten. A first start with a wrong `--host` left a study behind.

**Found by.** Not recorded.

**Cause.** One function both decided whether the host might start, and made the first changes. The checks of room came after it.

**Fix.** It is now two. Every check works on the roster in memory, and comes between them. A new study's `--host`, `--group` and
`--data-dir` are checked before it is created.

**Test.** `test_a_start_that_is_refused_opens_nothing_and_makes_no_folder` and `test_a_first_start_that_is_refused_creates_no_study`.
