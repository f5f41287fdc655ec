# `quorra extend` passed over corrected spare rows

**How it showed.** After a restore, or on a host that had joined, a spare row was corrected from 3 to 300. The new run got 3.

**Found by.** A model-run test of hosts with their own directories.

**Cause.** Without a record of a file from that folder, the command ignored the table.

**Fix.** Such a table is compared as [any file without a record](../edits.md) is. An extension also no longer rewrites the record of the study's first file.

At first that let a stale table replace the later one of an upgraded study, which has no records at all. There, rows that differ are refused once.

**Cost.** That one refusal.

**Test.** `test_a_restored_study_is_extended_with_the_corrected_rows`, and the next.
