# A damaged item of the roster stopped the study, and the error blamed something else

**How it showed.** With `roster/rank-0.duty` damaged, the rank was never started, and `--replace` knew no such rank.
With `roster/study` damaged, the error named a sound line of `study.toml`.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** An item that did not parse was taken for none, and one that parsed was believed.

**Fix.** Items have [a checksum and a spare](damaged-roster-spreads-to-every-host.md). A start writes a lost or damaged
one again, and names it. The errors that a damaged `origin` or `group` leads to now name those files.

**Test.** `test_a_damaged_small_file_is_survived_or_named`.
