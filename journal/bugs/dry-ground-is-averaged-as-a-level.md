# The number for dry ground was averaged as a level

**How it showed.** With `missing = -9999` and levels of 12.5, the change was -10,011.5 and the mean -4,993.25. Rasters blended it with the levels at
neighbouring nodes. `level / 0.3048` gave -32,805, which was then averaged, and interpolated in time. Without `keep_values`, 95 of 4,000 estimated
percentiles lay between the mark and the levels.

**Found by.** A model-run test of the known issues.

**Cause.** Nothing after the solver's library knew that the number was only a mark.

**Fix.** `dry_mark` says that any `missing` but 0 is one. A mark has a place in the order, and whatever is computed from it is dry or unknown.

- *Expressions.* Each value on the stack carries whether it is dry. A dry result gets the field's mark, which is its input's unless it has a `missing`.
  `max(level - bed, 0)` and `where(level > -9000, ...)` give what they gave. Reading the mark as NaN would have broken both, and reading it as an
  infinity would have broken `level == -9999`, and a positive mark below the bed. At first the difference of two marks had no place in the order,
  so that depth was the mark, and not 0, where the bed was missing too. A model-run test of the fix found that.
- *Moments.* The sums are given the largest number in place of the mark, so a series' stored range shows that it had one, with no new state. The first
  fix looked at the cell's extremes, and missed a mark between real values. A mean of the wet runs alone cannot be had from the stored sums.
- *Changes.* One to or from the mark ranks beyond all others, and is shown as NaN.
- *Percentiles.* No state says where the levels begin, but the counts prove that they have begun by some marker. `Shore` moves an estimate short of that
  marker onto it, or onto the mark, and works out its bound again. The first try took a loose count of the dry runs from the stated estimator, and
  put 8 percentiles outside their stated error. That estimator counts its extremes exactly.

**Test.** `tests/system/test_dry_marks.py`, and `Expression.IsDryWhereItWouldRestOnADryMark`.

**Cost.** A field with a mark reads each tile twice for its percentiles, and its expressions take a scalar pass for each operation. Neither was timed. A
result that happens to equal an inherited mark is taken for dry. `abs(u) > 1` is false on dry ground, so `where(abs(u) > 9000, 0, u)` gives the mark
where it gave 0.

**Across an upgrade,** a study mixed old results with new. A stored -32,805 cannot be told from a real one, nor taken out again. Refusing to go on would strand
the studies, such as those of `max(level - bed, 0)`, for which both rules agree. So a study from before format 11 goes on as it began, and as its release's manual said:
its expressions compute with the mark's number. Only a new study is free of that. Unreleased builds that had the new rule also wrote format 10, so their studies would mix.
See `test_a_stored_study_goes_on_by_the_rules_that_it_began_with`.

**The compact estimator's** percentiles could still lie in the gap. Its counts prove nothing of any value but the extremes, so the rule above would
give every shore cell its maximum. A fix needs another word of state, and so another format.

A second attempt tried rules that need no state on a real study's answers: 300 runs, 1,000 cells and three percentiles, of which 1,493 were wet. The
estimator always told wet from dry. Its strays lay within 100 of the levels, with the mark at -9999, so no distance tells them from real ones.

| Rule | In the gap | Mean rank error, in points |
|---|---|---|
| As it is | 107 | 2.5 |
| The maximum, if the estimate is nearer to the mark | 107 | 2.5 |
| The maximum, if the estimate is over 1% of the way to the mark | 107 | 2.5 |
| The maximum, in every shore cell | 0 | 22.8 |

So in format 11 a marked field of a compact study is bracketed, unless it keeps its values. It takes 128 bytes a series for 40, which the plan counts. Of 30,000
percentiles, none then lay in the gap. A further word in the compact state would cost less, but needs new codes in every kernel, and was not tried. Older studies keep their strays.
