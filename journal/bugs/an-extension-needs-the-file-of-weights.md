# An extension needed the file of weights

**How it showed.** `quorra extend` was refused once the file that `weights.table` names had gone, though the study had recorded it, and `design.table` was untouched. No release had this.

**Found by.** A model-run test of [edits](../edits.md).

**Cause.** To see whether the spare rows had been edited, it read both tables anew.

**Fix.** It reads the weights only if `design.table` differs from the recorded one.

**Test.** `test_an_extension_of_an_untouched_table_needs_no_other_file`.
