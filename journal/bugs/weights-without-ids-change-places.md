# A sorted table of weights without ids gave runs each other's rates

**How it showed.** `quorra reweight` took a table of four rates in reverse, and the 100-year level went from 2 to 4.

**Found by.** A model-run test of the stated limits.

**Cause.** Weights that had changed places were refused only if there were six or more, and a column was in order.

**Fix.** At first, weights without ids might not change places, nor come to rise or fall throughout. That missed a table that was shuffled and revised at once, and one that is always kept sorted by rate.
Now a row is known only by what an edit has left in it: the columns that are as they were, but for a scale or a single row. New weights may differ only between rows that those tell apart.

The first table is still taken by position. That is its meaning, and no bug: the guide has always asked for "one row for each run, in order". Every order of a plain column is a valid study,
so only a demand for ids could catch a wrong one, and that would refuse studies which follow the guide.

**Cost.** To revise several rates of a plain column takes a column `run`, which 0.4.0 advised but did not demand. That edit is ambiguous: after 0.1, 0.2, 0.3, the column 0.9, 0.2, 0.1
is either two corrections, or one correction and a sort. The two give different maps from the same bytes.

**Test.** `WeightKeys.SortingTheFormerWeightsIsNoReweighting`, `WeightKeys.RevisedWeightsNeedSomethingThatTellsTheirRowsApart`, and `test_rates_that_are_shuffled_and_revised_at_once_need_ids`.
