# A study with over 64 gauges could not raise `runs.count`

**How it showed.** With 100 gauges, going from 100 runs to 1,000 was refused, and so was naming fewer gauges.

**Found by.** A model-run test of the operator's tools.

**Cause.** The limit falls as the count rises, and was applied at each reading of the file.

**Fix.** It goes by the layout, which has the count with which the study began.

**Test.** `test_a_study_with_many_gauges_can_grow`.
