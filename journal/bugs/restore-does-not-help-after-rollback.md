# `quorra restore` did not help after the data's disk was rolled back

**How it showed.** The `--data-dir` went back to a snapshot. `quorra restore` succeeded, but every start asked for the
present directories, which were gone.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The high-water mark stayed where it was.

**Fix.** A restore of the study's own directory, in place, lowers the mark to say only that the study was founded. A
backup's mark is kept, since it shows if data from an older backup was put back by mistake. The error names the command.

**Test.** `test_restore_makes_a_study_start_after_its_data_was_rolled_back`.
