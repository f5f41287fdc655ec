# An old study computed with its dry mark, in silence

**How it showed.** In a study of format 10 with `missing = 9999`, the total `depth > 0.1` counted dry cells as flooded, and `2 * depth` was 19998 there.

**Cause.** Such a study keeps its rule, because a summary cannot be ranked again, and a change midway would mix two orders. Nothing said so.

**Fix.** `study::caveats` names the mark and every field that is made from it. Each start, the report, the HTTP answers and the maps' `warning` have that text.

**Test.** `tests/system/test_doubtful_marks.py`.
