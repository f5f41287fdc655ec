# A dry mark ranked as its number

**How it showed.** With `missing = -9999`, water that never came was the earliest arrival in percentiles, chances and changes. With 9999, water arrived
at once on dry ground, which was also the peak, and lay inside the flood's outline. With -1, `3 - h` had the mark 1, among its own values.

**Found by.** Model-run tests of the fixes to dry marks.

**Cause.** One number both named dry ground and gave it its place in the order.

**Fix.** A `DryMark` has a number and a place. Solvers send the number, and readers see it. Comparisons, derived fields and the ranks use the place, so
every estimator keeps its error. `dry_end_of` chooses the end when a study begins. An inherited mark takes its input's end, and ±9999 in place of a small number.

Ranking every mark as the mildest outcome was rejected. Dry ground is the worst case for a low water level, and a sent freeboard with 9999 need not say that
low is worse. So a mark keeps its number's place where nothing shows its meaning. Shifting ranks when they are read would lose the stated error.

More names now mean an arrival. A new study is refused if a sent time such as `t_wet` has weights or a negative mark, and no `low_is_worse`: it may be a duration.

**Test.** `tests/system/test_dry_ranks.py`, and `tests/reported/test_marked_arrivals.py`.

**Cost.** Format 11, for new studies with a mark. Older ones keep their order, since a summary cannot be ranked again. Such a field takes one more copy of each
step in the solver, which was not timed. Percentiles can read 100, 200, -9999. In 600 runs of 3,000 cells, an inherited mark left the mean bound at 1.25 points.
It raised the mean error of an undeclared threshold's chance from 0.42 to 0.48 points, and the worst from 6.8 to 10.3. Up to 21 of 15,000 lower bounds were true,
but far below the mark. `where(h > 100, 0, h)` with 9999 now gives the mark, since 100 may be a real level.

**Still wrong.** An arrival with neither a time's name nor its units needs `low_is_worse`. A later edit of that key moves only return levels and rates.
