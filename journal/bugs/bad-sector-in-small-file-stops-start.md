# A bad sector in `roster/` or `witness/` kept a study from starting

**How it showed.** `quorra boot` and `quorra up` failed for good with "Input/output error", although the item had a sound spare.

**Found by.** Not recorded.

**Cause.** A file that could not be read was [never passed over](unreadable-mark-hides-rollback.md), even if another copy could stand in for it.

**Fix.** A roster's item that meets a bad sector is read from its spare, and written again. Each file in `witness/` now has a twin, which is written with it.
One is passed over only if the other is sound, so a failed read still cannot hide a rollback.

**Cost.** Each coordinator makes a second synced write whenever it raises the mark, at most once a second. `witness/` has twice the files.

**Test.** `test_a_bad_sector_in_a_small_file_is_survived_like_other_damage`.
