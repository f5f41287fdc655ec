# A dry mark was a number, and each reader guessed its meaning

**Found by** a model's test of 0.6.0.

**How it showed.** All of these came from plain use, with no warning.

- With `missing = -1`, `depth + bed > 10` was true on dry hills. With `missing = 9999`, so were `level > 1250` and `freeboard < 0`.
- A freeboard's dry ground ranked as its worst value if its name ended in "level", if a peak was derived from it, or if its crest had a mark too. `low_is_worse` did not move it, and an edit of that key was accepted and ignored.
- A question and the study file disagreed about `rating < 0.5`.
- `fill_value = -3.4028235e38`, `after_end` with the fill value, and `outside = -9999` without `missing` put those numbers in the maps.
- Outside a footprint, an expression was computed at x = y = z = 1.
- "Never" leaked into expressions, the convergence figures, `.xmf` files and the page's "run Infinity". Marks leaked into `hazard_curve` and tolerances. The report overlooked cells that one run alone flooded.
- The feed computed with a mark such as -1, so `t / 3600` made dry ground the earliest arrival. An XDMF `Function` computed with marks and fill values too, and NumPy's masked arithmetic there turned an infinity into dry ground.

**Cause.** A mark had a place among the values that arithmetic could move. Its side was inferred again at every start, from names and from the text of expressions, and `is_tested_for` guessed which comparisons meant the mark's own number.

**Fix.** [One rule](../dry-ground.md), in `study/formula.cpp`. Each mark is chosen once, in `study/config/dry_keys.cpp`, and stored in the identity. `Absence` answers for every reader.

**What failed.** A one-line change of `rises_with` mended a question, but that function also chose the marks of stored studies, and so the shape of their records. A rank then took its own log for a stranger's. So the old rule is frozen in `study/old_dry_marks.cpp`.

A model's test of the fix found gaps in the feed. A small mark in under 0.1% of the cells was still computed with, so the feed now also asks if the array has no other value beyond half of the mark. It checks the operands of an XDMF `Function` too. And `max(12 - stage, 0)` was 0 on dry ground, because a field whose side was below by default put the stage's above. Such an array now has no side.

It also found that `limit - speed^2` had dry ground as its worst margin, if `limit` was a field of an unknown end. A result with no side now goes above if it only falls as its marked inputs get wetter. `distance / speed` has the form of `q / depth`, so it still needs `low_is_worse`.

**Cost.** Stored format 13. Some study files are asked for `low_is_worse`, and `arrival < 0` must be written `arrival == -1`. A stored study keeps its wrong maps, and says which they may be.

**Tests.** `test_dry_rule.py`, `test_dry_readers.py`, `test_doubtful_marks.py`, and the feed's in `test_fed_meanings.py` and `test_feed_infinities.py`.
