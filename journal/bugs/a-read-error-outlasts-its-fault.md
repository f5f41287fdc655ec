# A read error that passed stopped a study, ended a snapshot, or doubled the archives

**How it showed.** After 1.5 s of EIO on a shared file system, 13 of 32 shards were still missing 100 s later. A pinned epoch that was read during such errors gave 410 for good.
Four spells on one rank left 8.5 MB of archives for 4.5 MB of values.

**Found by.** A model-run test of the ranks' files.

**Cause.** Only the routine scrub tried a file again, at 1 MB/s. A pin held no checkpoint that could not be read. Every sound archive counted as needed, even if others had its values.

**Fix.** What is set aside and needed is [tried again every second](../last-copies.md). A pin holds it, and its epoch gives 503 meanwhile. Repairs of archives go to a file of their own, and a file
whose values are all in others is removed. `kept_disk` counts every archive.

**Test.** `test_the_study_goes_on_once_read_errors_have_passed`, the scenarios `Misreading`, and `ArchiveTest.ARepairOfAnyLengthGoesIfTheFaultPasses`.
