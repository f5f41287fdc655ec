# Live maps repeated the stated error, and hid that it was broken

**How it showed.** A study that had all its runs was 7.5 points off. `quorra.open` and the page gave the statement, and
no verdict.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Only an export judged the maps.

**Fix.** `/v1/accuracy` gives the verdict. Files, the report, live datasets and the page all take it from there, the
last two once the study has ended.

**Cost.** Opening a study that has ended reads every cell's bound once.

**Test.** `test_live_maps_keep_the_stated_error_if_the_largest_come_last`, `test_live_maps_and_files_state_the_same_error`, and
`test_the_page_gives_the_verdict_on_the_error_once_the_study_has_ended`.
