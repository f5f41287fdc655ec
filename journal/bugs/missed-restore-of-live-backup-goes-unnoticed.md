# A rank that missed a restore went unnoticed, if it had been killed or had lost its stamp

**How it showed.** The directory was restored from a copy that was made while the study ran. A rank's data was not put back, and
its longer ledger was adopted.

**Found by.** Not recorded.

**Cause.** The rank had neither started nor stopped since, so its [count](host-that-missed-restore-ruins-it.md) was the backup's. A
folder with no stamp was not examined at all.

**Fix.** The stamp says whether the rank stopped, and which folder it was written in. Data outside the directory, with runs beyond
the backup's high-water mark, is refused if it is that very folder and the rank never stopped, or if it has no stamp and its terms
are of an earlier timeline.

**Cost.** If the mark trails after a crash, and only the directory is put back, the second `quorra restore --force` is needed although
no run is newer. Every file is then just as in the case above.

**Test.** `test_a_rank_that_went_on_after_a_live_snapshot_is_left_out`. `test_a_backup_from_after_a_crash_is_restored_though_its_mark_trails`
had built that very case, and now puts the data back too, as the guide says.
