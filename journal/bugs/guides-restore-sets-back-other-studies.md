# The guide's restore set back every study on the same disk

**How it showed.** The guide said `mv /local/data /local/data.old`. Other studies in that `--data-dir` lost their data,
even while they ran.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** It named the whole `--data-dir`, and nothing told the user which folder in it was this study's.

**Fix.** `quorra down` names the study's own folders, and the guide copies and moves only those.

**Test.** `test_restoring_by_the_guide_spares_other_studies_on_the_same_disk`. The first reproduction passed as soon as
the guide's line changed, so this one runs the guide's own commands, beside a study that is running.
