# An edit replaced a report that the user wrote

**How it showed.** A study had saved maps, and a `report.txt` of the user's own. After a withdrawal by `quorra reweight` or `quorra up`, Quorra's report was in its place, and no copy was left. No release had this.

**Found by.** A model-run test of [the fix that sets untrue results aside](final-maps-miss-an-edit.md).

**Cause.** Any `report.txt` was set aside with the maps, and one that has been set aside counts as Quorra's.

**Fix.** Only a report that Quorra wrote is set aside. It costs one reading of that file.

**Test.** `test_an_edit_leaves_a_report_that_the_user_wrote`.
